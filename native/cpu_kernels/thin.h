// A contraction of a few rows with a matrix whose depth is adjacent in memory, as in decoding a token.
//
// Its time is that of reading the matrix. Packing would read it in pieces, and would leave the memory idle meanwhile.
// So this reads it once from end to end, and transposes each square in registers. It sums in the order of gemm.h.
#pragma once

#include "packing.h"
#include "simd.h"
#include "spare_thread.h"

namespace meshcut {
namespace {

template <class Stored, class Out>
class Thin {
  static constexpr bool kIsGrouped = std::is_same_v<Stored, GroupedBFloat16>;
  static constexpr int kWidth = kLanes<float>, kMostRows = kIsGrouped ? 8 : 16;
  static constexpr int64_t kTaskBytes = 1 << 20, kAheadBytes = 8 << 10;
  static constexpr int kSwaps = std::is_same_v<Stored, BFloat16>;

 public:
  static bool suits(const Contraction& c) {
    const int64_t steps = c.depth.end - c.depth.begin;
    const bool is_plain =
        c.depth.rank == 1 && c.depth.axes->rhs == 1 && c.columns.rank == 1 && c.columns.axes->out == 1;
    const bool is_whole = steps % (kIsGrouped ? kGroupTerms : kWidth) == 0 && c.columns.end - c.columns.begin >= kWidth;
    return is_plain && is_whole && c.rows.end - c.rows.begin <= kMostRows && steps * kMostRows * 4 <= kSumsBytes;
  }

  Thin(const Contraction& contraction, const Workspace& workspace)
      : c_(contraction),
        left_(reinterpret_cast<float*>(workspace.memory)),
        rows_(c_.rows.end - c_.rows.begin),
        steps_(c_.depth.end - c_.depth.begin),
        task_columns_(blocks_in(kTaskBytes, steps_ * sizeof(Stored) * kWidth) * kWidth) {}

  template <int Rows = kMostRows>
  void run() {
    if constexpr (Rows > 1) {
      if (rows_ <= Rows / 2) return run<Rows / 2>();
    }
    const auto task = [](void* self, int64_t index, int64_t) {
      static_cast<Thin*>(self)->template multiply<Rows>(index);
    };
    for (int64_t item = c_.batch.begin; item < c_.batch.end; ++item) {
      aim_at<Rows>(item);
      const int64_t tasks = blocks_in(c_.columns.end - c_.columns.begin, task_columns_);
      run_tasks({tasks, Rows * task_columns_ * steps_, task, this, this});
    }
  }

 private:
  // Packs the rows by depth. The last row stands in for those that are missing.
  template <int Rows>
  void aim_at(int64_t item) {
    const auto offset = [&](int64_t Axis::* stride, int64_t row) {
      return Offsets::offset_of(c_.batch, stride, item) + Offsets::offset_of(c_.rows, stride, c_.rows.begin + row);
    };
    right_ = static_cast<const Stored*>(c_.rhs) + Offsets::offset_of(c_.batch, &Axis::rhs, item) + c_.depth.begin;
    const int64_t step = c_.depth.axes->lhs;
    for (int row = 0; row < Rows; ++row) {
      const Stored* from = static_cast<const Stored*>(c_.lhs) + offset(&Axis::lhs, smaller(row, rows_ - 1));
      for (int64_t k = 0; k < steps_; ++k) left_[k * Rows + row] = widen(from[(c_.depth.begin + k) * step]);
      out_[row] = static_cast<Out*>(c_.out) + offset(&Axis::out, smaller(row, rows_ - 1));
    }
  }

  template <int Rows>
  void multiply(int64_t task) const {
    const int64_t first = c_.columns.begin + task * task_columns_, end = smaller(first + task_columns_, c_.columns.end);
    for (int64_t wanted = first; wanted < end; wanted += kWidth) {
      const int64_t column = smaller(wanted, c_.columns.end - kWidth);  // The last vector overlaps the one before.
      Vector<float> totals[Rows] = {};
      for (int64_t k = 0; k < steps_; k += kDepthBlock) {
        Vector<float> sums[Rows] = {};
        sum_run<Rows>(sums, column, k, smaller(k + kDepthBlock, steps_));
        for (int row = 0; row < rows_; ++row) {
          if constexpr (std::is_same_v<Out, float>) {
            if (k == 0 && c_.accumulate) sums[row] += load_from(out_[row], column, wanted);
          }
          totals[row] = k ? sums[row] + totals[row] : sums[row];
        }
      }
      for (int row = 0; row < rows_; ++row) {
        Out rounded[kWidth];
        store_rounded(column == wanted ? out_[row] + column : rounded, totals[row]);
        for (int64_t i = wanted; column != wanted && i < end; ++i) out_[row][i] = rounded[i - column];
      }
    }
  }

  // Reads a vector of the result, but not the lanes before `wanted`, which another thread may be writing.
  static Vector<float> load_from(const float* row, int64_t column, int64_t wanted) {
    Vector<float> lanes{};
    for (int64_t i = wanted - column; i < kWidth; ++i) lanes[i] = row[column + i];
    return lanes;
  }

  template <int Rows>
  [[gnu::noinline]] void sum_run(Vector<float> (&result)[Rows], int64_t column, int64_t k, int64_t end) const {
    const int64_t pitch = c_.columns.axes->rhs;
    const Stored* from = right_ + column * pitch;
    // Squares go across the next columns' memory, but those are fetched in the order in which they lie.
    const char* ahead = reinterpret_cast<const char*>(from + kWidth * pitch + k * kWidth) + kAheadBytes;
    Vector<float> sums[Rows] = {}, chains[2][Rows] = {};
    for (; k < end; k += kWidth) {
      Vector<float> square[kWidth];
#pragma GCC unroll 16
      for (int i = 0; i < kWidth; ++i) square[i] = load(from + i * pitch + k);
      transpose<float>(square);
#pragma GCC unroll 16
      for (int i = 0; i < kWidth; ++i) {
        if (i * kWidth * sizeof(Stored) % kLineBytes == 0)
          __builtin_prefetch(ahead + i * kWidth * sizeof(Stored), 0, 2);
#pragma GCC unroll 16
        for (int row = 0; row < Rows; ++row) {
          Vector<float>& sum = kIsGrouped ? chains[i % 2][row] : sums[row];
          sum = multiply_add<float>(broadcast(left_ + (k + (i ^ kSwaps)) * Rows + row), square[i ^ kSwaps], sum);
        }
      }
      if (kIsGrouped && (k + kWidth) % kGroupTerms == 0) {
#pragma GCC unroll 16
        for (int row = 0; row < Rows; ++row) {
          sums[row] += std::exchange(chains[0][row], Vector<float>{}) + std::exchange(chains[1][row], Vector<float>{});
        }
      }
      ahead += kWidth * kWidth * sizeof(Stored);
    }
    for (int row = 0; row < Rows; ++row) result[row] = sums[row];
  }

  const Contraction& c_;
  float* const left_;
  const int64_t rows_, steps_, task_columns_;
  const Stored* right_;
  Out* out_[kMostRows];
};

}  // namespace
}  // namespace meshcut
