// A pending round moves the messages of one round. Each advances as far as its channel allows, in any order.
//
// The order of arrival never shows in the result, because a reduction takes a range of elements only once every term
// has delivered it. Elements are used as they arrive, but the round is not done until every checksum has matched. So
// damaged data is never passed on in a later round, and never returned to the program.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "channel.h"
#include "message_format.h"
#include "message_plan.h"

namespace meshcut {

// A queue's channels, by the peer's rank.
using Channels = std::map<int, std::unique_ptr<Channel>>;

// A channel that a message is waiting on, and what it is waiting for.
struct Blocker {
  Channel* channel;
  Need need;
};

// Says whether earlier collectives have finished receiving from (kData) or sending to (kRoom) a peer, so that our
// message may use the channel.
using IsFree = std::function<bool(int peer, Need need)>;

// Objects are reused: start() begins a round, and advance() is then called until done().
class PendingRound {
 public:
  // Begins a round. `header` is that of the outgoing messages, except for the size.
  void start(const Round& round, Buffers buffers, const Header& header, const Channels& channels, Half half);
  // Does a bounded amount of work, and returns whether anything moved.
  bool advance(const IsFree& is_free);
  bool done() const { return unfinished_ == 0; }
  // Returns what stopped the last advance().
  std::span<const Blocker> blockers() const { return blockers_; }
  // Returns whether the message from (kData) or to (kRoom) the peer is unfinished.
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
    // The receives that this message has yet to feed.
    std::span<const size_t> receives;
  };
  struct ReceiveCursors {
    Cursor destination, local;
  };

  void open(Message& message, const Channels& channels, int peer, size_t payload_bytes);
  bool push(Outgoing& message);
  bool pull(Incoming& message);
  bool check_trailer(Incoming& message);
  bool feed(size_t receive, Incoming& message);
  bool reduce(size_t receive);
  bool copy_local();
  Incoming& from(int peer);
  bool blocked(Channel* channel, Need need);
  void finish(Message& message);

  const Round* round_ = nullptr;
  Header header_{};
  // These keep their capacity from round to round, so a step allocates nothing.
  // Both lists of messages are sorted by peer.
  std::vector<Outgoing> outgoing_;
  std::vector<Incoming> incoming_;
  std::vector<ReceiveCursors> receive_cursors_;
  std::vector<size_t> local_copies_;
  std::vector<Blocker> blockers_;
  std::vector<const std::byte*> terms_;
  size_t unfinished_ = 0;
};

}  // namespace meshcut
