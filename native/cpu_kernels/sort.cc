#include "sort.h"

#include <algorithm>
#include <cstdint>
#include <numeric>

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

constexpr int kDigits = 4, kDigitBits = 8, kBase = 1 << kDigitBits;

struct Line {
  uint32_t *keys, *positions;
};

uint32_t digit_of(uint32_t key, int digit) { return key >> (digit * kDigitBits) & (kBase - 1); }

// Sorts by each digit in turn, from the lowest. A digit that all keys share needs no pass.
template <bool kHasPositions>
void sort_line(const Line line, const Line room, uint32_t length) {
  uint32_t counts[kDigits][kBase] = {};
  for (uint32_t i = 0; i < length; ++i) {
    for (int digit = 0; digit < kDigits; ++digit) ++counts[digit][digit_of(line.keys[i], digit)];
  }
  if (kHasPositions) std::iota(line.positions, line.positions + length, 0u);
  Line from = line, to = room;
  for (int digit = 0; digit < kDigits; ++digit) {
    uint32_t* const places = counts[digit];
    if (places[digit_of(from.keys[0], digit)] == length) continue;
    std::exclusive_scan(places, places + kBase, places, 0u);
    for (uint32_t i = 0; i < length; ++i) {
      const uint32_t key = from.keys[i], place = places[digit_of(key, digit)]++;
      to.keys[place] = key;
      if (kHasPositions) to.positions[place] = from.positions[i];
    }
    std::swap(from, to);
  }
  if (from.keys == line.keys) return;
  std::copy_n(from.keys, length, line.keys);
  if (kHasPositions) std::copy_n(from.positions, length, line.positions);
}

using Words = ffi::ResultBuffer<ffi::U32>;

ffi::Error sort(ffi::Buffer<ffi::U32>, Words keys, Words positions, Words room) {
  const size_t length = keys->dimensions().back();
  for (size_t first = 0; first < keys->element_count(); first += length) {
    uint32_t *const line = keys->typed_data() + first, *const spare = room->typed_data();
    if (positions->element_count()) {
      sort_line<true>({line, positions->typed_data() + first}, {spare, spare + length}, length);
    } else {
      sort_line<false>({line, nullptr}, {spare, nullptr}, length);
    }
  }
  return ffi::Error::Success();
}

}  // namespace

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutSort, sort,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::Buffer<ffi::U32>>()
                                  .Ret<ffi::Buffer<ffi::U32>>()
                                  .Ret<ffi::Buffer<ffi::U32>>()
                                  .Ret<ffi::Buffer<ffi::U32>>());

}  // namespace meshcut
