// A blocked transpose. It copies lhs[batch, rows, columns], dense along the rows, to out, dense along the columns.
#pragma once

#include "gemm.h"
#include "packing.h"

namespace meshcut {
namespace {

template <class Bits>
void copy_transposed(const Contraction& contraction) {
  constexpr int64_t kSide = 256 / sizeof(Bits);
  alignas(kLineBytes) Bits square[kSide * kSide];
  Offsets from_rows, from_columns, to_rows;
  for (int64_t item = 0; item < contraction.batch.end; ++item) {
    const Bits* from =
        static_cast<const Bits*>(contraction.lhs) + Offsets::offset_of(contraction.batch, &Axis::lhs, item);
    Bits* to = static_cast<Bits*>(contraction.out) + Offsets::offset_of(contraction.batch, &Axis::out, item);
    for (int64_t column = 0; column < contraction.columns.end; column += kSide) {
      from_columns.fill(contraction.columns, &Axis::lhs, column, smaller(kSide, contraction.columns.end - column));
      for (int64_t row = 0; row < contraction.rows.end; row += kSide) {
        from_rows.fill(contraction.rows, &Axis::lhs, row, smaller(kSide, contraction.rows.end - row));
        to_rows.fill(contraction.rows, &Axis::out, row, from_rows.count);
        pack(from, from_rows.stretch<Bits>(0, kSide), from_columns.stretch<Bits>(0, kSide), square, kSide);
        for (int64_t i = 0; i < to_rows.count; ++i) {
          std::memcpy(to + to_rows.at[i] + column, square + i * kSide, from_columns.count * sizeof(Bits));
        }
      }
    }
  }
}

}  // namespace
}  // namespace meshcut
