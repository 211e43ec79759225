// One collective on its way through its rounds.
#pragma once

#include "exchange.h"

namespace meshcut {

class Flight {
 public:
  // Touches no buffer yet. `stamp` is the header of its messages, but for the round and the size.
  void prepare(const Schedule& schedule, Buffers buffers, const Header& stamp, const Channels& channels);
  // Does a bounded amount of work, and returns whether anything moved.
  bool advance(const IsFree& is_free);
  // Once it has landed, nobody uses its buffers.
  bool has_landed() const { return has_landed_; }

  // What stopped the last advance(). It may be nothing, if all that is left has to wait for its turn.
  std::span<const Blocker> blockers() const;
  // Whether it has yet to receive from (kData) or send to (kRoom) the peer, in this round or a later one.
  bool needs(int peer, Need need) const;
  bool is_reading(int peer) const { return in_round_ && exchange_.is_reading(peer); }
  const Header& stamp() const { return stamp_; }
  size_t take_sent_bytes() { return std::exchange(sent_bytes_, 0); }

 private:
  bool settle();

  const Schedule* schedule_ = nullptr;
  const Channels* channels_ = nullptr;
  Buffers buffers_;
  Header stamp_{};
  Exchange exchange_;
  bool in_round_ = false, has_landed_ = false;
  std::optional<Blocker> unsettled_;
  size_t sent_bytes_ = 0;
};

}  // namespace meshcut
