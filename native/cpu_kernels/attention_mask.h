// Applies attention's bias and masks to a block of scores, and bounds a block's scores without computing them.
//
// A block is laid out [key][query]. Each query then has a lane to itself, so no sum depends on a vector's width.
#pragma once

#include <cmath>

#include "attention.h"
#include "packing.h"
#include "simd.h"

namespace meshcut {
namespace {

constexpr int64_t kBlock = 64;
using Floats = Vector<float>;
constexpr int kFloatLanes = kLanes<float>;

// The least and the greatest of some integers.
struct Extent {
  int32_t least = INT32_MAX, most = INT32_MIN;

  void include(int32_t value) {
    least = value < least ? value : least;
    most = value > most ? value : most;
  }
};

// The values that one array of a Range has for the queries or keys of a block.
struct Bounds {
  int32_t at[kBlock];
  Extent extent;
};

// Consecutive queries of one head. They are numbered by position and then by group, so that groups share their keys.
struct QueryBlock {
  int64_t count;
  int32_t position[kBlock], group[kBlock];
  Bounds low[kMostRanges], high[kMostRanges];
  int64_t bias_rows[kBlock], mask_rows[kBlock];
};

struct KeyBlock {
  int64_t first, count;
  Bounds position[kMostRanges];
};

enum class Allowed { kNone, kSome, kAll };

// One head's part of a ScoreArray.
template <class T>
struct HeadArray {
  const T* data = nullptr;
  int64_t group_stride, query_stride, key_stride;

  HeadArray() = default;
  HeadArray(const Attention& attention, ScoreArray<T> array, int64_t head) : data(array.data) {
    if (!data) return;
    int64_t dim = array.dims.size(), elements = 1;
    const auto next_stride = [&] {
      const int64_t size = array.dims[--dim];
      return size == 1 ? 0 : std::exchange(elements, elements * size);
    };
    key_stride = next_stride();
    query_stride = next_stride();
    group_stride = next_stride();
    data += head % attention.heads * next_stride();
    for (int64_t item = head / attention.heads; dim > 0; item /= attention.batch[dim]) {
      const int64_t stride = next_stride();
      data += item % attention.batch[dim] * stride;
    }
  }

  int64_t row(const QueryBlock& block, int64_t i) const {
    return block.group[i] * group_stride + block.position[i] * query_stride;
  }
};

class Mask {
 public:
  explicit Mask(const Attention& attention) : attention_(attention), ranges_(attention.ranges.size()) {}

  // No score of the head is further than `reach` from zero before its bias. NaN means that no block may be skipped.
  void aim_at(int64_t head, float reach) {
    reach_ = reach;
    bias_ = {attention_, attention_.bias, head};
    mask_ = {attention_, attention_.mask, head};
    sink_ = {attention_, attention_.sink, head};
    for (int r = 0; r < ranges_; ++r) {
      low_[r] = {attention_, attention_.ranges[r].low, head};
      high_[r] = {attention_, attention_.ranges[r].high, head};
      position_[r] = {attention_, attention_.ranges[r].position, head};
    }
  }

  void describe(QueryBlock& block, int64_t first) const {
    const int64_t groups = attention_.groups;
    block.count = smaller(kBlock, attention_.queries * groups - first);
    for (int64_t i = 0, position = first / groups, group = first % groups; i < block.count; ++i) {
      block.position[i] = position;
      block.group[i] = group;
      if (++group == groups) group = 0, ++position;
      if (bias_.data) block.bias_rows[i] = bias_.row(block, i);
      if (mask_.data) block.mask_rows[i] = mask_.row(block, i);
    }
    for (int r = 0; r < ranges_; ++r) {
      gather(block.low[r], block.count, [&](int64_t i) { return low_[r].data[low_[r].row(block, i)]; });
      gather(block.high[r], block.count, [&](int64_t i) { return high_[r].data[high_[r].row(block, i)]; });
    }
  }

  void describe(KeyBlock& block, int64_t first) const {
    block.first = first;
    block.count = smaller(kBlock, attention_.keys - first);
    for (int r = 0; r < ranges_; ++r) {
      const HeadArray<int32_t>& array = position_[r];
      gather(block.position[r], block.count, [&](int64_t i) { return array.data[(first + i) * array.key_stride]; });
    }
  }

  // Returns the score of a query's sink, which is minus infinity if there is none.
  float sink(const QueryBlock& block, int64_t i) const {
    return sink_.data && i < block.count ? sink_.data[sink_.row(block, i)] : -INFINITY;
  }

  // Returns which pairs of a block are allowed. It may say kSome of a block that has none.
  Allowed allowed(const QueryBlock& queries, const KeyBlock& keys) const {
    bool all = true;
    for (int r = 0; r < ranges_; ++r) {
      const Extent low = queries.low[r].extent, high = queries.high[r].extent, at = keys.position[r].extent;
      if (at.most < low.least || at.least > high.most) return Allowed::kNone;
      all &= low.most <= at.least && at.most <= high.least;
    }
    int8_t any = !mask_.data, every = 1;
    for_each(mask_, queries.mask_rows, queries.count, keys, [&](int8_t flag) { any |= flag, every &= flag; });
    return !any ? Allowed::kNone : all && every ? Allowed::kAll : Allowed::kSome;
  }

  // Returns a number that no score of the block exceeds, or NaN. It rounds as `apply` does, which keeps order.
  float ceiling(const QueryBlock& queries, const KeyBlock& keys, Allowed allowed) const {
    if (reach_ != reach_) return reach_;
    if (allowed == Allowed::kNone && !attention_.adds_fill && !attention_.biases_fill) return attention_.fill;
    const float bias = bias_.data ? greatest_bias(queries, keys) : 0, open = reach_ + bias;
    const float before = attention_.biases_fill ? reach_ : open, after = attention_.biases_fill ? bias : 0;
    const float filled = ((attention_.adds_fill ? before : 0) + attention_.fill) + after;
    if (allowed == Allowed::kSome) return filled > open ? filled : open;
    return allowed == Allowed::kAll ? open : filled;
  }

  void apply(const QueryBlock& queries, const KeyBlock& keys, Allowed allowed, float* scores) {
    if (bias_.data && !attention_.biases_fill) add_bias(queries, keys, scores);
    if (allowed != Allowed::kAll) hide(queries, keys, scores);
    if (bias_.data && attention_.biases_fill) add_bias(queries, keys, scores);
  }

  // Finds which pairs of a block are allowed. `apply` does so too, unless all are.
  void flag(const QueryBlock& queries, const KeyBlock& keys) {
    if (mask_.data) {
      transpose_block(mask_, queries.mask_rows, queries.count, keys, flags_);
    } else {
      for_each_vector(queries, keys, [&](int64_t at) { store(flags_ + at, splat(1u)); });
    }
    for (int r = 0; r < ranges_; ++r) {
      for (int64_t i = 0; i < queries.count; i += kFloatLanes) {
        const Vector<int32_t> low = load(queries.low[r].at + i), high = load(queries.high[r].at + i);
        for (int64_t key = 0, count = keys.count; key < count; ++key) {
          const Vector<int32_t> position = splat(keys.position[r].at[key]);
          const Vector<uint32_t> so_far = low <= position ? load(flags_ + key * kBlock + i) : 0;
          store(flags_ + key * kBlock + i, position <= high ? so_far : 0);
        }
      }
    }
  }

  // Chooses by the block that was last flagged.
  Floats where_allowed(int64_t at, Floats value, Floats otherwise) const {
    return load(flags_ + at) != 0 ? value : otherwise;
  }

 private:
  void add_bias(const QueryBlock& queries, const KeyBlock& keys, float* scores) {
    transpose_block(bias_, queries.bias_rows, queries.count, keys, biases_);
    for_each_vector(queries, keys, [&](int64_t at) { store(scores + at, load(scores + at) + load(biases_ + at)); });
  }

  void hide(const QueryBlock& queries, const KeyBlock& keys, float* scores) {
    flag(queries, keys);
    for_each_vector(queries, keys, [&, fill = splat(attention_.fill), adds = attention_.adds_fill](int64_t at) {
      const Floats score = load(scores + at);
      store(scores + at, where_allowed(at, score, adds ? score + fill : fill));
    });
  }

  static void gather(Bounds& bounds, int64_t count, auto value) {
    for (int64_t i = 0; i < count; ++i) bounds.at[i] = value(i);
    Extent extent;
    for (int64_t i = 0; i < count; ++i) extent.include(bounds.at[i]);
    bounds.extent = extent;
  }

  static void for_each_vector(const QueryBlock& queries, const KeyBlock& keys, auto function) {
    for (int64_t i = 0, end = keys.count * kBlock; i < queries.count; i += kFloatLanes) {
      for (int64_t at = i; at < end; at += kBlock) function(at);
    }
  }

  // Calls a function at least once with each distinct element that an array has in a block.
  template <class T>
  static void for_each(const HeadArray<T>& array, const int64_t* rows, int64_t count, const KeyBlock& keys,
                       auto function) {
    for (int64_t i = 0; array.data && i < count; ++i) {
      if (i > 0 && rows[i] == rows[i - 1]) continue;
      const T* row = array.data + rows[i] + keys.first * array.key_stride;
      for (int64_t key = 0, end = array.key_stride ? keys.count : 1; key < end; ++key) function(row[key]);
    }
  }

  // Compares the floats as integers in the same order, with every NaN on top, so that the loop is vectorized.
  float greatest_bias(const QueryBlock& queries, const KeyBlock& keys) const {
    const auto flipped = [](int32_t bits) { return bits < 0 ? bits ^ INT32_MAX : bits; };
    Extent extent;
    for_each(bias_, queries.bias_rows, queries.count, keys, [&](const float& bias) {
      const auto bits = from_bytes<int32_t>(&bias);
      extent.include((bits & INT32_MAX) > 0x7f800000 ? INT32_MAX : flipped(bits));
    });
    const int32_t bits = flipped(extent.most);
    return from_bytes<float>(&bits);
  }

  template <class T>
  static void transpose_block(const HeadArray<T>& array, const int64_t* rows, int64_t count, const KeyBlock& keys,
                              Wide<T>* to) {
    int64_t columns[kBlock];
    for (int64_t key = 0; key < kBlock; ++key) columns[key] = (keys.first + key) * array.key_stride;
    const int64_t dense = array.key_stride ? keys.count / kFloatLanes * kFloatLanes : 0;
    pack(array.data, {columns, keys.count, dense}, {rows, count, 0}, to, kBlock);
  }

  const Attention& attention_;
  const int ranges_;
  float reach_;
  HeadArray<float> bias_, sink_;
  HeadArray<int8_t> mask_;
  HeadArray<int32_t> low_[kMostRanges], high_[kMostRanges], position_[kMostRanges];
  alignas(kLineBytes) float biases_[kBlock * kBlock];
  alignas(kLineBytes) uint32_t flags_[kBlock * kBlock];
};

}  // namespace
}  // namespace meshcut
