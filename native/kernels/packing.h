// Copies blocks of strided operands into the dense, widened form that a tile reads.
// As in TBLIS (Matthews, 2018), element (i, j) of a block lies at offsets_i[i] + offsets_j[j].
#pragma once

#include "gemm.h"
#include "simd.h"

namespace meshcut {
namespace {

constexpr int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

// Where a stretch of a nest's positions lie in one array.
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

  // How many leading positions come in dense groups of this length.
  int64_t dense_groups_end(int64_t length) const {
    int64_t end = 0;
    while (is_dense(end, length)) end += length;
    return end;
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

// Writes element (line, k) to panels[line / Width][k][line % Width]. Lines are padded with zeros to whole vectors.
template <int Width, class Stored, class T = Wide<Stored>>
void pack_panels(const Stored* from, const Offsets& lines, const Offsets& depth, T* panels) {
  constexpr int lanes = kLanes<T>;
  const int64_t steps = depth.count;
  const auto place = [&](int64_t line) { return panels + line / Width * Width * steps + line % Width; };

  const int64_t copied = lines.dense_groups_end(lanes);
  for (int64_t k = 0; copied && k < steps; ++k) {
    const Stored* source = from + depth.at[k];
    for (int64_t line = 0; line < copied; line += lanes) store(place(line) + k * Width, load(source + lines.at[line]));
  }

  const int64_t transposed = copied < lines.count ? depth.dense_groups_end(lanes) : 0;
  for (int64_t line = copied; line < lines.count; line += lanes) {
    const int64_t present = smaller(lanes, lines.count - line);
    const int64_t* starts = lines.at + line;
    T* to = place(line);
    for (int64_t k = 0; k < transposed; k += lanes) {
      Vector<T> square[lanes];
#pragma GCC unroll 16
      for (int i = 0; i < lanes; ++i) square[i] = i < present ? load(from + starts[i] + depth.at[k]) : Vector<T>{};
      transpose<T>(square);
#pragma GCC unroll 16
      for (int i = 0; i < lanes; ++i) store(to + (k + i) * Width, square[i]);
    }
    for (int64_t k = transposed; k < steps; ++k) {
      store(to + k * Width, Vector<T>{});
      for (int i = 0; i < present; ++i) to[k * Width + i] = widen(from[starts[i] + depth.at[k]]);
    }
  }
}

// Writes element (line, k) to rows[line * pitch + k].
template <class Stored, class T = Wide<Stored>>
void pack_rows(const Stored* from, const Offsets& lines, const Offsets& depth, T* rows, int64_t pitch) {
  const int64_t copied = depth.dense_groups_end(kLanes<T>), steps = depth.count;
  for (int64_t line = 0; line < lines.count; ++line, rows += pitch) {
    const Stored* source = from + lines.at[line];
    for (int64_t k = 0; k < copied; k += kLanes<T>) store(rows + k, load(source + depth.at[k]));
    for (int64_t k = copied; k < steps; ++k) rows[k] = widen(source[depth.at[k]]);
  }
}

}  // namespace
}  // namespace meshcut
