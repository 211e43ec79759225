// An ordered stream of bytes each way between two workers. Nothing here blocks, and one thread uses it at a time.
#pragma once

#include <poll.h>

#include <memory>
#include <optional>

#include "fault.h"
#include "regions.h"

namespace meshcut {

enum class Need { kData, kRoom };

// Every operation may throw a Fault if the peer has gone.
class Channel {
 public:
  explicit Channel(int peer) : peer_(peer) {}
  virtual ~Channel() = default;
  int peer() const { return peer_; }

  // Takes some bytes from the cursor, and returns how many. They may be held back until flush().
  virtual size_t write(Cursor& from) = 0;
  // Whether all that was written is on its way.
  virtual bool flush() = 0;
  // Whether the memory that was written from may be changed again.
  virtual bool settled() { return true; }
  // After a fault: the peer must not trust what it reads from our memory any more.
  virtual void withdraw() {}

  // The bytes that come next, or none if fewer than `at_least` have arrived. They last until the next call.
  virtual ConstBytes peek(size_t at_least) = 0;
  virtual void consume(size_t bytes) = 0;
  // Moves some bytes to the cursor, and returns how many.
  virtual size_t read(Cursor& into) {
    size_t bytes = into.scatter(peek(1));
    if (bytes > 0) consume(bytes);
    return bytes;
  }

  // The checksums of all the bytes that have been written, and that have been consumed or read. They are always zero
  // on a channel that does not leave the machine.
  virtual uint64_t sent_checksum() const { return 0; }
  virtual uint64_t received_checksum() const { return 0; }

  // Whether trying again costs so little that it can beat going to sleep.
  virtual bool worth_spinning() const { return false; }
  // To sleep: prepare_wait(), try once more, poll(), and pass the result to end_wait().
  virtual pollfd prepare_wait(Need need) = 0;
  virtual void end_wait(short /*events*/) {}

  // A number that changes while the link works, whatever the peer is doing. None if silence would prove nothing
  // now. This alone may be called from any thread.
  virtual std::optional<uint32_t> sign_of_life() const { return std::nullopt; }

 protected:
  Fault closed() const { return {"closed", "rank " + std::to_string(peer_) + " closed its connection", peer_}; }

 private:
  int peer_;
};

// Each holds at most `budget_bytes` of memory.
std::unique_ptr<Channel> tcp_channel(int peer, File socket, size_t budget_bytes);

// Both ends map the same zeroed `memory`, of shared_bytes(budget_bytes).
size_t shared_bytes(size_t budget_bytes);
struct SharedOptions {
  size_t budget_bytes;
  bool first;   // True at exactly one end.
  bool borrow;  // Whether to read long runs straight from the peer's memory, where the kernel allows it.
};
std::unique_ptr<Channel> shared_channel(int peer, File socket, std::shared_ptr<Mapping> memory, SharedOptions options);

}  // namespace meshcut
