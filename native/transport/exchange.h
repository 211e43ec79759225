// One round in flight: all its messages advance as far as their channels allow, in whatever order they can.
//
// Arrival order never shows in the result. A reduction takes a stretch of elements only once every term has it.
// Elements are used as they arrive, but the round is not done until every checksum has matched. So damaged data is
// never passed on in a later round, and never returned to the program.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "channel.h"
#include "frame.h"
#include "schedule.h"

namespace meshcut {

using Channels = std::map<int, std::unique_ptr<Channel>>;  // By peer.

struct Blocker {
  Channel* channel;
  Need need;
};

// Whether a channel is free to receive (kData) or to send (kRoom) our next message.
using IsFree = std::function<bool(int peer, Need need)>;

class Exchange {
 public:
  // `stamp` is the header of our messages, but for the size.
  void start(const Round& round, Buffers buffers, const Header& stamp, const Channels& channels);
  // Does a bounded amount of work, and returns whether anything moved.
  bool advance(const IsFree& is_free);
  bool done() const { return unfinished_ == 0; }
  // What stopped the last advance().
  std::span<const Blocker> blockers() const { return blockers_; }
  // Whether its message from (kData) or to (kRoom) the peer is unfinished.
  bool needs(int peer, Need need) const;
  bool is_reading(int peer) const;

 private:
  struct Message {
    Channel* channel;
    Header header;
    Trailer trailer;
    Cursor head, tail;
    bool has_turn, finished;
  };
  struct Outgoing : Message {
    Cursor payload;
  };
  struct Incoming : Message {
    bool header_checked;
    uint64_t expected_checksum;
    std::span<const size_t> receives;  // That are yet to be fed.
  };
  struct Filling {
    Cursor target, local;
  };

  void open(Message& message, const Channels& channels, int peer, size_t payload_bytes);
  bool push(Outgoing& message);
  bool pull(Incoming& message);
  bool check_trailer(Incoming& message);
  bool feed(size_t receive, Incoming& message);
  bool combine(size_t receive);
  bool copy_local();
  Incoming& from(int peer);
  bool blocked(Channel* channel, Need need);
  void finish(Message& message);

  const Round* round_ = nullptr;
  Header stamp_{};
  // These keep their capacity from round to round, so a step allocates nothing.
  std::vector<Outgoing> outgoing_;  // Both are sorted by peer.
  std::vector<Incoming> incoming_;
  std::vector<Filling> fillings_;
  std::vector<size_t> local_copies_;
  std::vector<Blocker> blockers_;
  std::vector<const std::byte*> terms_;
  size_t unfinished_ = 0;
};

}  // namespace meshcut
