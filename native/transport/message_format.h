// The format of a message:
//
//     | header: 64 bytes | payload | trailer: an 8-byte checksum, and zeros up to a multiple of 16 bytes |
//
// The receiver knows the whole header beforehand, so it never acts on a field that it was sent: it only compares, and
// says what differs. The trailer's checksum covers all that the channel has carried before it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "fault.h"

namespace meshcut {

// The values that all workers of a generation must agree on. The run and the plan are hashes.
struct Identity {
  uint64_t run;
  uint64_t plan;
  uint64_t generation;

  bool operator==(const Identity&) const = default;
};

// A pipeline's hop may be done in two calls. The first sends the messages of the first round, and the second does the
// rest. Other collectives may come in between, if they involve other peers.
enum class Half { kBoth, kSend, kReceive };

// Identifies a collective: `key` is a hash of what it moves, and `site` is the number of its call in the program's
// text.
struct Call {
  uint64_t key;
  uint32_t site;
  Half half = Half::kBoth;
};

// The start of every message. It says where the sender is in its program, which reveals a worker that has diverged.
struct Header {
  // The checksum of the other fields tells a damaged header from one that a diverged peer sent.
  uint32_t checksum;
  int32_t sender;
  Identity identity;
  // The number of collectives that the queue has begun in this invocation, including this one. It is 0 for a half.
  uint32_t sequence;
  // The number of times that a function, such as the step, has been called in this generation. In the foreground,
  // each Generation::rejoin() counts as a call too. For a half, it counts the halves of that kind.
  uint32_t invocation;
  uint64_t key;
  uint32_t site;
  uint32_t round;
  uint64_t payload_bytes;

  // Returns a copy with the right checksum.
  Header sealed() const;
  bool is_intact() const { return checksum == sealed().checksum; }
  bool operator==(const Header&) const = default;
};
static_assert(sizeof(Header) == 64);

// Messages start at multiples of the widest element, so that no element straddles the end of a ring.
constexpr size_t kAlignmentBytes = 16;

// This has room for the longest trailer. A message uses the first trailer_bytes() of it.
using Trailer = std::array<uint64_t, 3>;

constexpr size_t trailer_bytes(size_t payload_bytes) {
  return sizeof(uint64_t) + -(payload_bytes + sizeof(uint64_t)) % kAlignmentBytes;
}

// Returns the fault that `receiver` raises when a message from `sender` fails a checksum.
Fault corrupt_message(int sender, int receiver);
// Returns the fault that `receiver` raises when it finds another header than it expected.
Fault unexpected_header(const Header& expected, const Header& found, int receiver);

}  // namespace meshcut
