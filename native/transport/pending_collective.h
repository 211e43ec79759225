// A pending collective takes one call's buffers through the rounds of its message plan, one round after another.
#pragma once

#include "pending_round.h"

namespace meshcut {

// Objects are reused: prepare() starts a new collective, and advance() is then called until is_complete().
class PendingCollective {
 public:
  // Sets up a collective without touching its buffers. `header` is that of its messages, except for the round and the
  // size.
  void prepare(const MessagePlan& plan, Buffers buffers, const Header& header, const Channels& channels, Half half);
  // Does a bounded amount of work, and returns whether anything moved.
  bool advance(const IsFree& is_free);
  // Returns whether the collective has ended. No thread or peer uses its buffers after that.
  bool is_complete() const { return is_complete_; }

  // Returns what stopped the last advance(). It is empty if all that is left waits for an earlier collective's
  // messages.
  std::span<const Blocker> blockers() const;
  // Returns whether it has yet to receive from (kData) or send to (kRoom) the peer, in this round or a later one.
  bool needs(int peer, Need need) const;
  bool is_reading(int peer) const { return in_round_ && round_.is_reading(peer); }
  const Header& header() const { return header_; }
  size_t take_sent_bytes() { return std::exchange(sent_bytes_, 0); }

 private:
  bool wait_for_release();

  const MessagePlan* plan_ = nullptr;
  const Channels* channels_ = nullptr;
  Buffers buffers_;
  Header header_{};
  Half half_ = Half::kBoth;
  PendingRound round_;
  bool in_round_ = false, is_complete_ = false;
  std::optional<Blocker> unreleased_;
  size_t sent_bytes_ = 0;
};

}  // namespace meshcut
