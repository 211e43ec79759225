// Attention and its gradient, by blocks as in FlashAttention, so that the scores are never stored whole.
// src/meshcut/rules/attention/operation.py defines what they compute.
//
// As in gemm.h, the order of every sum depends only on the arguments, and not on the instruction set or the threads.
#pragma once

#include <cstdint>
#include <span>

#include "gemm.h"

namespace meshcut {

inline constexpr int64_t kMostFeatures = 256, kMostRanges = 6;

// A dense array with the dimensions of the scores, [batch..., head, group, query, key], or 1 where it is broadcast.
template <class T>
struct ScoreArray {
  const T* data = nullptr;
  std::span<const int64_t> dims;
};

// A query may see a key only if low <= position <= high.
struct Range {
  ScoreArray<int32_t> low, high, position;
};

struct Attention {
  Element type;  // It is grouped only with `rounds_weights`.
  std::span<const int64_t> batch;
  int64_t heads, groups, queries, keys, features, value_features;
  const void *q, *k, *v;  // [batch..., query, head, group, feature], and twice [batch..., key, head, feature].
  void* out;
  float *shift, *total;  // [batch..., head, group, query]. A weight is exp(score - shift) / total.

  float scale, fill, cap;
  bool adds_fill, biases_fill, zeroes_empty_rows, rounds_weights;
  ScoreArray<float> bias, sink;
  ScoreArray<int8_t> mask;
  std::span<const Range> ranges;

  // With `d_out`, the kernel reads `out`, `shift` and `total`, and writes the three gradients.
  const void* d_out;
  float *d_q, *d_k, *d_v;
  // Room for the weighted mean of the gradients of each row's weights, laid out as `shift`.
  float* means;
};

void attend_portable(const Attention& attention, const Workspace& workspace);
void attend_avx2(const Attention& attention, const Workspace& workspace);
void attend_avx512(const Attention& attention, const Workspace& workspace);
void attend_avx512_bf16(const Attention& attention, const Workspace& workspace);  // Only for rounded bfloat16.
void attend_amx(const Attention& attention, const Workspace& workspace);          // Only for grouped bfloat16.

}  // namespace meshcut
