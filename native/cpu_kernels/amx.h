// Multiplies bfloat16 with Intel's Advanced Matrix Extensions (AMX), which have eight registers of 16 by 16 words.
// One instruction adds a group of 32 terms to 16 by 16 sums, in the order that gemm.h calls grouped.
#pragma once

#include "packing.h"
#include "simd.h"

namespace meshcut {
namespace {

// A thread must hold one of these while it multiplies. Without AMX it does nothing.
struct MatrixRegisters {
  MatrixRegisters();
  ~MatrixRegisters();
};

#if defined(__AMX_BF16__)

constexpr int kSide = 16, kSquareSide = 2 * kSide;

MatrixRegisters::MatrixRegisters() {
  struct Shapes {
    uint8_t palette = 1, reserved[15] = {};
    uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64, 64, 64};
    uint8_t rows[16] = {16, 16, 16, 16, 16, 16, 16, 16};
  };
  static constexpr Shapes shapes;
  asm volatile("ldtilecfg %0" ::"m"(shapes));
}

MatrixRegisters::~MatrixRegisters() { _tile_release(); }

// Words in memory, `pitch` apart from one row to the next.
struct WordRows {
  const float* start;
  int64_t pitch;
};

// GCC's intrinsics for these two do not tell the compiler that they touch memory.
template <int Register, bool Streams = false>
void load_register(const float* from, int64_t pitch) {
  if constexpr (Streams) {
    asm volatile("tileloaddt1 (%0,%1,4), %%tmm%c2" ::"r"(from), "r"(pitch), "i"(Register) : "memory");
  } else {
    asm volatile("tileloadd (%0,%1,4), %%tmm%c2" ::"r"(from), "r"(pitch), "i"(Register) : "memory");
  }
}

template <int Register>
void store_register(float* to, int64_t pitch) {
  asm volatile("tilestored %%tmm%c2, (%0,%1,4)" ::"r"(to), "r"(pitch), "i"(Register) : "memory");
}

// Adds one group of the depth to the four registers of sums. `Streams` keeps the right operand out of the first cache.
template <bool Streams>
[[gnu::always_inline]] inline void add_group(WordRows left, WordRows right) {
  load_register<4>(left.start, left.pitch);
  load_register<6, Streams>(right.start, right.pitch);
  _tile_dpbf16ps(0, 4, 6);
  load_register<7, Streams>(right.start + kSide, right.pitch);
  _tile_dpbf16ps(1, 4, 7);
  load_register<5>(left.start + kSide * left.pitch, left.pitch);
  _tile_dpbf16ps(2, 5, 6);
  _tile_dpbf16ps(3, 5, 7);
}

// Adds a group of fewer than 16 words, which it completes with zeros.
[[gnu::noinline]] inline void add_short_group(WordRows left, WordRows right, int64_t words) {
  alignas(kLineBytes) float lefts[kSquareSide][kSide], rights[kSide][kSquareSide] = {};
  for (int row = 0; row < kSquareSide; ++row) {
    store(lefts[row], _mm512_maskz_loadu_ps((1 << words) - 1, left.start + row * left.pitch));
  }
  for (int k = 0; k < words; ++k) std::memcpy(rights[k], right.start + k * right.pitch, sizeof rights[k]);
  add_group<false>({lefts[0], kSide}, {rights[0], kSquareSide});
}

// Writes the sums of 32 rows by 32 columns, all of which must be readable. It calls `meanwhile` after each whole group.
template <bool Streams>
[[gnu::always_inline]] inline void sum_square(float* sums, int64_t pitch, WordRows left, WordRows right, int64_t words,
                                              auto meanwhile) {
  _tile_zero(0);
  _tile_zero(1);
  _tile_zero(2);
  _tile_zero(3);
  for (; words >= kSide; words -= kSide, left.start += kSide, right.start += kSide * right.pitch) {
    add_group<Streams>(left, right);
    meanwhile();
  }
  if (words) add_short_group(left, right, words);
  store_register<0>(sums, pitch);
  store_register<1>(sums + kSide, pitch);
  store_register<2>(sums + kSide * pitch, pitch);
  store_register<3>(sums + kSide * pitch + kSide, pitch);
}

#else

MatrixRegisters::MatrixRegisters() {}
MatrixRegisters::~MatrixRegisters() {}

#endif

}  // namespace
}  // namespace meshcut
