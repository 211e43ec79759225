// A channel is an ordered stream of bytes in each direction between two workers, over TCP or shared memory. No
// operation blocks, and only one thread may use a channel at a time.
#pragma once

#include <poll.h>

#include <memory>

#include "../common/mac.h"
#include "fault.h"
#include "regions.h"

namespace meshcut {

// What a blocked message is waiting for: bytes to read, or room to write.
enum class Need { kData, kRoom };

// The interface of both kinds of channel. Any operation may throw a Fault if the peer has gone.
class Channel {
 public:
  explicit Channel(int peer) : peer_(peer) {}
  virtual ~Channel() = default;
  int peer() const { return peer_; }

  // Takes some bytes from the cursor, and returns how many. They may be held back until flush().
  virtual size_t write(Cursor& from) = 0;
  // Sends what write() held back, and returns whether all of it is on its way.
  virtual bool flush() = 0;
  // Returns whether the memory that was written from may be changed again. A zero-copy write holds it until the peer
  // has read it.
  virtual bool is_released() { return true; }
  // Tells the peer, after a fault, that it must no longer trust what it reads from this process's memory.
  virtual void withdraw() {}

  // Returns the bytes that come next, or none if fewer than `at_least` have arrived. They are valid until the next
  // call. consume() then moves past some of them.
  virtual ConstBytes peek(size_t at_least) = 0;
  virtual void consume(size_t bytes) = 0;
  // Moves some bytes to the cursor, and returns how many.
  virtual size_t read(Cursor& into) {
    size_t bytes = into.scatter(peek(1));
    if (bytes > 0) consume(bytes);
    return bytes;
  }

  // These return the MACs of all the bytes that have been written, and that have been consumed or read. They are
  // always zero on a channel that does not leave the machine.
  virtual uint64_t sent_checksum() { return 0; }
  virtual uint64_t received_checksum() { return 0; }
  // Returns whether what has been consumed or read has matched every mark so far (tcp_channel.cc).
  virtual bool is_intact() const { return true; }

  // Returns whether the peer is on this machine. Polling such a channel is cheaper than going to sleep.
  virtual bool is_shared_memory() const { return false; }
  // A caller that wants to sleep calls prepare_wait(), tries the operation once more, calls poll(), and passes the
  // result to end_wait().
  virtual pollfd prepare_wait(Need need) = 0;
  virtual void end_wait(short /*events*/) {}

 protected:
  Fault closed() const { return {"closed", "rank " + std::to_string(peer_) + " closed its connection", peer_}; }

 private:
  int peer_;
};

// Makes a channel over a connected TCP socket. Its buffers take at most `budget_bytes`.
std::unique_ptr<Channel> tcp_channel(int peer, File socket, size_t budget_bytes, const LinkKeys& keys);

// Returns how much of a shared-memory channel's budget is the memory that both ends map.
size_t shared_bytes(size_t budget_bytes);
struct SharedOptions {
  size_t budget_bytes;
  // This is true at exactly one of the two ends.
  bool first;
  // Whether this end may read long runs straight from the peer's memory, where the kernel allows it.
  bool zero_copy;
};
// Makes a channel to a worker on this machine. Both ends map the same zeroed `memory`, of shared_bytes(budget_bytes).
std::unique_ptr<Channel> shared_channel(int peer, File socket, std::shared_ptr<Mapping> memory, SharedOptions options);

}  // namespace meshcut
