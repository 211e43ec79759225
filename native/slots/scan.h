// One pass over an array that takes its checksum, looks for NaNs, and may copy it.
//
// A worker reads all of its state after each step anyway, to look for NaNs. One core reads so slowly that the sums
// and the copy add only about half to that (journal/slots.md).
#pragma once

#include <cstddef>
#include <cstdint>

namespace meshcut {

// Copies must begin at a multiple of this, and so must every part of an array.
constexpr size_t kLineBytes = 64;
constexpr size_t kLanes = kLineBytes / sizeof(uint64_t), kOrders = 3;

// How to recognize a NaN in a word of 64 bits that holds one float or several.
struct FloatFormat {
  uint64_t signs, infinities;
};

// Fletcher's checksum of the third order, over words of 32 bits with sums of 64. It depends on where each word is.
// A lane has two words, whose sums follow from those of the whole lane and of its high half.
struct Sums {
  uint64_t whole[kOrders][kLanes], high[kOrders][kLanes];
  bool has_nan;
};

using ScanLines = void(const std::byte* from, size_t bytes, std::byte* to, FloatFormat format, Sums& sums);
ScanLines scan_lines_portable, scan_lines_avx2, scan_lines_avx512;

class Scan {
 public:
  explicit Scan(FloatFormat format = {}) : format_(format) {}

  // Takes the array's next part, and copies it past the caches unless `to` is null.
  void add(const std::byte* from, size_t bytes, std::byte* to);
  bool has_nan() const { return sums_.has_nan; }
  // Returns the hash of this array and those before it, given theirs.
  uint64_t hash(uint64_t earlier) const;

 private:
  FloatFormat format_;
  Sums sums_{};
  uint64_t bytes_ = 0;
};

}  // namespace meshcut
