// Copies blocks of strided operands into the dense, widened form that a tile reads.
// As in TBLIS (Matthews, 2018), element (i, j) of a block lies at offsets_i[i] + offsets_j[j].
#pragma once

#include "gemm.h"
#include "simd.h"

namespace meshcut {
namespace {

constexpr int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }
constexpr int64_t blocks_in(int64_t length, int64_t block) { return (length + block - 1) / block; }

// A range of positions within an Offsets.
struct OffsetSpan {
  const int64_t* at;
  int64_t count;
  int64_t dense;  // This many leading positions come in whole, dense vectors.
};

// The offsets in one array of some consecutive positions of a nest.
struct Offsets {
  static constexpr int64_t kCapacity = 1024;

  int64_t count;
  int64_t at[kCapacity];

  void fill(const Nest& nest, int64_t Axis::* stride, int64_t first, int64_t wanted) {
    const Axis& inner = nest.axes[nest.rank - 1];
    for (count = 0; count < wanted;) {
      const int64_t position = first + count, run = smaller(wanted - count, inner.size - position % inner.size);
      const int64_t start = offset_of(nest, stride, position), step = inner.*stride;
      int64_t* to = at + count;
      for (int64_t i = 0; i < run; ++i) to[i] = start + i * step;
      count += run;
    }
  }

  bool is_dense(int64_t first, int64_t length) const {
    if (first + length > count) return false;
    int64_t gaps = 0;
    for (int64_t i = 0; i < length; ++i) gaps |= (at[first + i] - i) ^ at[first];
    return gaps == 0;
  }

  template <class T>
  OffsetSpan stretch(int64_t first, int64_t length) const {
    OffsetSpan stretch{at + first, smaller(length, count - first), 0};
    while (stretch.dense + kLanes<T> <= stretch.count && is_dense(first + stretch.dense, kLanes<T>)) {
      stretch.dense += kLanes<T>;
    }
    return stretch;
  }

  static int64_t offset_of(const Nest& nest, int64_t Axis::* stride, int64_t position) {
    int64_t offset = 0;
    for (int64_t i = nest.rank - 1; i > 0; --i) {
      offset += position % nest.axes[i].size * nest.axes[i].*stride;
      position /= nest.axes[i].size;
    }
    return offset + position * nest.axes[0].*stride;
  }
};

// Writes element (row, column) to to[row * pitch + column], and pads each row with zeros to whole vectors.
template <class Stored, class T = Wide<Stored>>
void pack(const Stored* from, OffsetSpan rows, OffsetSpan columns, T* to, int64_t pitch) {
  constexpr int lanes = kLanes<T>;
  for (int64_t row = 0; columns.dense && row < rows.count; ++row) {
    const Stored* source = from + rows.at[row];
    for (int64_t column = 0; column < columns.dense; column += lanes) {
      store(to + row * pitch + column, load(source + columns.at[column]));
    }
  }
  for (int64_t column = columns.dense; column < columns.count; column += lanes) {
    const int64_t present = smaller(lanes, columns.count - column);
    const int64_t* starts = columns.at + column;
    const auto copy_squares = [&](int64_t wanted) __attribute__((always_inline)) {
      for (int64_t row = 0; row < rows.dense; row += lanes) {
        Vector<T> square[lanes];
#pragma GCC unroll 16
        for (int i = 0; i < lanes; ++i) square[i] = i < wanted ? load(from + starts[i] + rows.at[row]) : Vector<T>{};
        transpose<T>(square);
#pragma GCC unroll 16
        for (int i = 0; i < lanes; ++i) store(to + (row + i) * pitch + column, square[i]);
      }
    };
    present == lanes ? copy_squares(lanes) : copy_squares(present);  // The first needs no test for each load.
    for (int64_t row = rows.dense; row < rows.count; ++row) {
      store(to + row * pitch + column, Vector<T>{});
      for (int i = 0; i < present; ++i) to[row * pitch + column + i] = widen(from[starts[i] + rows.at[row]]);
    }
  }
}

// Prefetches the cache lines that will be needed next. Tiles fetch a few at a time, between their multiplies.
class Prefetcher {
 public:
  struct Share {
    const void* const* lines;
    int64_t count;

    Share take(int64_t most) {
      const Share taken{lines, smaller(most, count)};
      *this = {lines + taken.count, count - taken.count};
      return taken;
    }
  };

  // Spreads a block's cache lines over the next few tiles.
  template <class Stored>
  void spread(const Stored* from, OffsetSpan one, OffsetSpan other, int64_t tiles) {
    const auto [across, along] = other.dense ? std::pair(one, other) : std::pair(other, one);
    constexpr int64_t step = kLineBytes / sizeof(Stored);
    const bool is_worthwhile = along.dense && across.count * (along.count / step + 1) <= kCapacity;
    const void** to = lines_;
    for (int64_t i = 0; is_worthwhile && i < across.count; ++i) {
      for (int64_t j = 0; j < along.count; j += step) *to++ = from + across.at[i] + along.at[j];
    }
    share_out(to - lines_, tiles);
  }

  void spread(const void* from, int64_t bytes, int64_t tiles) {
    const int64_t count = smaller(bytes / kLineBytes, kCapacity);
    for (int64_t i = 0; i < count; ++i) lines_[i] = static_cast<const char*>(from) + i * kLineBytes;
    share_out(count, tiles);
  }

  Share take(int64_t most) { return rest_.take(smaller(most, share_)); }

 private:
  void share_out(int64_t count, int64_t tiles) {
    rest_ = {lines_, count};
    share_ = blocks_in(count, tiles);
  }

  static constexpr int64_t kCapacity = 4096;
  const void* lines_[kCapacity + 1];  // A tile may read one beyond its share.
  Share rest_{};
  int64_t share_ = 0;
};

}  // namespace
}  // namespace meshcut
