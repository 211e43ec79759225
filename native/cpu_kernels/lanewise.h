// A kernel without packing, for depthwise convolutions, sums of columns, a vector times a matrix, and batches
// that lie innermost in memory. There is one row, and one axis of columns, along which the left operand and the
// result are dense, and the right operand is dense or constant.
#pragma once

#include "gemm.h"
#include "packing.h"
#include "simd.h"

namespace meshcut {
namespace {

template <class Stored, class Out>
class Lanewise {
  using T = Wide<Stored>;
  static constexpr int64_t kColumnBlock = 8192 / sizeof(T), kTotals = 4 * kColumnBlock;
  static constexpr int kMostVectors = 8;  // The sums that stay in registers.
  // A longer sum of wide rows reads only a few rows at a time, since the processor prefetches only so many streams.
  static constexpr int64_t kShortDepth = 64, kStreams = 8;

 public:
  explicit Lanewise(const Contraction& contraction)
      : contraction_(contraction), is_dense_(contraction.columns.axes[0].rhs != 0) {}

  void run() {
    const Nest& batch = contraction_.batch;
    for (int64_t column = 0; column < contraction_.columns.end; column += kColumnBlock) {
      const int64_t columns = smaller(kColumnBlock, contraction_.columns.end - column);
      const int64_t group = smaller(Offsets::kCapacity, kTotals / columns);
      for (int64_t item = batch.begin; item < batch.end; item += group) {
        lhs_items_.fill(batch, &Axis::lhs, item, smaller(group, batch.end - item));
        rhs_items_.fill(batch, &Axis::rhs, item, lhs_items_.count);
        out_items_.fill(batch, &Axis::out, item, lhs_items_.count);
        sum_items(column, columns);
      }
    }
  }

 private:
  // All the items take each run of the depth in turn, since the taps of a kernel read nearly the same pixels.
  void sum_items(int64_t column, int64_t columns) {
    const Nest& depth = contraction_.depth;
    const auto* lhs = static_cast<const Stored*>(contraction_.lhs) + column;
    const auto* rhs = static_cast<const Stored*>(contraction_.rhs) + (is_dense_ ? column : 0);
    for (int64_t k = depth.begin; k < depth.end; k += kDepthBlock) {
      if (k != filled_from_) {
        lhs_depth_.fill(depth, &Axis::lhs, k, smaller(kDepthBlock, depth.end - k));
        rhs_depth_.fill(depth, &Axis::rhs, k, lhs_depth_.count);
        filled_from_ = k;
      }
      const bool is_first = k == depth.begin, is_last = k + kDepthBlock >= depth.end;
      for (int64_t item = 0; item < lhs_items_.count; ++item) {
        Out* out = static_cast<Out*>(contraction_.out) + out_items_.at[item] + column;
        T* totals = totals_ + item * columns;
        const Operands operands{lhs + lhs_items_.at[item], rhs + rhs_items_.at[item], columns};
        is_dense_ ? sum_run<true>(operands) : sum_run<false>(operands);
        if (!is_first) {
          for (int64_t i = 0; i < columns; ++i) sums_[i] = totals[i] + sums_[i];
        } else if (contraction_.accumulate) {
          for (int64_t i = 0; i < columns; ++i) sums_[i] = widen(out[i]) + sums_[i];
        }
        if (is_last) {
          for (int64_t i = 0; i < columns; ++i) narrow(sums_[i], out[i]);
        } else {
          std::memcpy(totals, sums_, columns * sizeof(T));
        }
      }
    }
  }

  struct Operands {
    const Stored *lhs, *rhs;
    int64_t columns;
  };

  template <bool Dense>
  void sum_run(Operands operands) {
    const int64_t count = lhs_depth_.count;
    const int64_t together = count <= kShortDepth || operands.columns <= kMostVectors * kLanes<T> ? count : kStreams;
    for (int64_t first = 0; first < count; first += together) {
      add_terms<Dense, kMostVectors>(operands, 0, first, smaller(first + together, count));
    }
  }

  // Adds some terms to the sums from `column` on, with as many vectors at a time as fit, and then with fewer.
  // With no vector, it takes one column at a time.
  template <bool Dense, int Vectors>
  void add_terms(Operands operands, int64_t column, int64_t first, int64_t last) {
    constexpr int64_t width = Vectors ? Vectors * kLanes<T> : 1;
    const auto read = [](const Stored* from) { return Vectors ? load(from) : splat(widen(*from)); };
    for (; column + width <= operands.columns; column += width) {
      Vector<T> sums[Vectors ? Vectors : 1] = {};
      if (first) std::memcpy(sums, sums_ + column, width * sizeof(T));
      for (int64_t term = first; term < last; ++term) {
        const Stored* lhs = operands.lhs + lhs_depth_.at[term] + column;
        const Stored* rhs = operands.rhs + rhs_depth_.at[term] + (Dense ? column : 0);
#pragma GCC unroll 8
        for (int i = 0; i < (Vectors ? Vectors : 1); ++i) {
          const Vector<T> factor = Dense ? read(rhs + i * kLanes<T>) : splat(widen(*rhs));
          sums[i] = multiply_add<T>(read(lhs + i * kLanes<T>), factor, sums[i]);
        }
      }
      std::memcpy(sums_ + column, sums, width * sizeof(T));
    }
    if constexpr (Vectors > 0) add_terms<Dense, Vectors / 2>(operands, column, first, last);
  }

  const Contraction& contraction_;
  const bool is_dense_;
  int64_t filled_from_ = -1;
  Offsets lhs_items_, rhs_items_, out_items_, lhs_depth_, rhs_depth_;
  alignas(kLineBytes) T sums_[kColumnBlock], totals_[kTotals];
};

}  // namespace
}  // namespace meshcut
