// A message is a header, a payload and padding. The receiver knows the whole header beforehand, so it never
// acts on a field that it was sent: it only compares, and says what differs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace meshcut {

// What all workers of an epoch agree on. The run and the plan are hashes.
struct Identity {
  uint64_t run;
  uint64_t plan;
  uint64_t epoch;

  bool operator==(const Identity&) const = default;
};

// Which collective: `key` is a hash of what it moves, and `site` numbers the calls in the program's text.
struct Call {
  uint64_t key;
  uint32_t site;
};

struct Header {
  static constexpr uint32_t kMagic = 0x3154'434d;  // "MCT1"

  uint32_t magic = kMagic;
  int32_t sender;
  Identity identity;
  uint32_t sequence;    // How many collectives the lane has begun in this invocation, this one included.
  uint32_t invocation;  // How many times a function, such as the step, has been called in this epoch.
  uint64_t key;
  uint32_t site;
  uint32_t round;
  uint64_t payload_bytes;

  bool operator==(const Header&) const = default;
};
static_assert(sizeof(Header) == 64);

// Messages start at multiples of the widest element, so that no element straddles the end of a ring.
constexpr size_t kAlignmentBytes = 16;

constexpr size_t padding_bytes(size_t payload_bytes) { return -payload_bytes % kAlignmentBytes; }

std::string describe_difference(const Header& expected, const Header& found, int receiver);

}  // namespace meshcut
