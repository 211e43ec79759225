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

// What all workers of a generation agree on. The run and the plan are hashes.
struct Identity {
  uint64_t run;
  uint64_t plan;
  uint64_t generation;

  bool operator==(const Identity&) const = default;
};

// Which collective: `key` is a hash of what it moves, and `site` numbers the calls in the program's text.
struct Call {
  uint64_t key;
  uint32_t site;
};

struct Header {
  uint32_t checksum;  // Of the other fields. It tells a header that was damaged from one that a diverged peer sent.
  int32_t sender;
  Identity identity;
  uint32_t sequence;    // How many collectives the lane has begun in this invocation, this one included.
  uint32_t invocation;  // How many times a function, such as the step, has been called in this generation.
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

// Room for the longest trailer. A message uses the first trailer_bytes() of it.
using Trailer = std::array<uint64_t, 3>;

constexpr size_t trailer_bytes(size_t payload_bytes) {
  return sizeof(uint64_t) + -(payload_bytes + sizeof(uint64_t)) % kAlignmentBytes;
}

// The fault that `receiver` raises when a message from `sender` fails a checksum.
Fault corrupt_message(int sender, int receiver);
// The fault that `receiver` raises when it finds another header than it expected.
Fault unexpected_header(const Header& expected, const Header& found, int receiver);

}  // namespace meshcut
