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
  static constexpr int64_t kColumnBlock = 8192 / sizeof(T);

 public:
  explicit Lanewise(const Contraction& contraction)
      : contraction_(contraction), rhs_step_(contraction.columns.axes[0].rhs) {}

  void run() {
    const Nest& batch = contraction_.batch;
    for (int64_t item = batch.begin; item < batch.end; ++item) {
      const auto* lhs = static_cast<const Stored*>(contraction_.lhs) + Offsets::offset_of(batch, &Axis::lhs, item);
      const auto* rhs = static_cast<const Stored*>(contraction_.rhs) + Offsets::offset_of(batch, &Axis::rhs, item);
      auto* out = static_cast<Out*>(contraction_.out) + Offsets::offset_of(batch, &Axis::out, item);
      for (int64_t column = 0; column < contraction_.columns.end; column += kColumnBlock) {
        const int64_t columns = smaller(kColumnBlock, contraction_.columns.end - column);
        sum_columns(lhs + column, rhs + column * rhs_step_, out + column, columns);
      }
    }
  }

 private:
  void sum_columns(const Stored* lhs, const Stored* rhs, Out* out, int64_t columns) {
    const Nest& depth = contraction_.depth;
    if (contraction_.accumulate) {
      for (int64_t i = 0; i < columns; ++i) totals_[i] = widen(out[i]);
    }
    for (int64_t k = depth.begin; k < depth.end; k += kDepthBlock) {
      if (k != filled_from_) {
        lhs_depth_.fill(depth, &Axis::lhs, k, smaller(kDepthBlock, depth.end - k));
        rhs_depth_.fill(depth, &Axis::rhs, k, lhs_depth_.count);
        filled_from_ = k;
      }
      for (int64_t i = 0; i < columns; ++i) sums_[i] = 0;
      for (int64_t i = 0; i < lhs_depth_.count; ++i) add_term(lhs + lhs_depth_.at[i], rhs + rhs_depth_.at[i], columns);
      const bool add = contraction_.accumulate || k > depth.begin;
      for (int64_t i = 0; i < columns; ++i) totals_[i] = add ? totals_[i] + sums_[i] : sums_[i];
    }
    for (int64_t i = 0; i < columns; ++i) narrow(totals_[i], out[i]);
  }

  void add_term(const Stored* lhs, const Stored* rhs, int64_t columns) {
    const bool dense = rhs_step_ != 0;
    const Vector<T> constant = splat(widen(*rhs));
    int64_t i = 0;
    for (; i + kLanes<T> <= columns; i += kLanes<T>) {
      store(sums_ + i, multiply_add<T>(load(lhs + i), dense ? load(rhs + i) : constant, load(sums_ + i)));
    }
    for (; i < columns; ++i) {
      const Vector<T> factor = dense ? splat(widen(rhs[i])) : constant;
      sums_[i] = multiply_add<T>(splat(widen(lhs[i])), factor, splat(sums_[i]))[0];
    }
  }

  const Contraction& contraction_;
  const int64_t rhs_step_;
  int64_t filled_from_ = -1;
  Offsets lhs_depth_, rhs_depth_;
  alignas(kLineBytes) T sums_[kColumnBlock], totals_[kColumnBlock];
};

}  // namespace
}  // namespace meshcut
