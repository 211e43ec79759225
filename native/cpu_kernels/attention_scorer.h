// What attention and its gradient share: a thread's memory, the division into tasks, and a block's scores.
#pragma once

#include "attention.h"
#include "attention_blocks.h"
#include "attention_mask.h"

namespace meshcut {
namespace {

constexpr int64_t kMostQueryBlocks = 8, kKeySpan = 8 * kBlock, kHeadsTogether = 64;
constexpr int64_t kStateBytes = 192 << 10, kRoomWords = (kThreadBytes - kStateBytes) / sizeof(float);
// A thread has half of the workspace. What its rooms leave of that holds scores between the gradient's two sweeps.
constexpr int64_t kOwnBytes = kWorkspaceBytes / 2, kScoreWords = kBlock * kBlock;

// Returns whether scores up to `ceiling` have a weight of zero in rows whose shifts are at least `least_shift`.
bool is_negligible(float ceiling, float least_shift) { return ceiling == -INFINITY || ceiling - least_shift < -100; }

float least_of(const float* values, int64_t count) {
  float least = INFINITY;
  for (int64_t i = 0; i < count; ++i) least = values[i] < least ? values[i] : least;
  return least;
}

// Returns how many queries a task takes. The gradient needs five arrays for each block of them, and five for the keys.
int64_t query_span(const Attention& attention) {
  const int64_t features =
      attention.features > attention.value_features ? attention.features : attention.value_features;
  return smaller(kMostQueryBlocks, kRoomWords / (5 * kBlock * padded(features)) - 1) * kBlock;
}

// A task: one span of a head's queries, with one span of its keys if it is for the gradient.
struct Part {
  int64_t head, query_span, key_span;
  bool begins_queries, begins_keys;  // Whether no earlier task has written their gradients.
};

// What one thread needs in either direction.
template <class Stored>
class Scorer {
 public:
  Scorer(const Attention& attention, float* room)
      : attention_(attention), mask_(attention), free_(room), end_(room + (kOwnBytes - kStateBytes) / sizeof(float)) {}

 protected:
  static const Stored* typed(const void* array) { return static_cast<const Stored*>(array); }
  static void clear(float* block, int64_t features) {
    std::memset(block, 0, kBlock * padded(features) * sizeof *block);
  }

  float* take_room(int64_t features) { return std::exchange(free_, free_ + kBlock * padded(features)); }
  Rows rows(const auto& block, int64_t features) const { return {attention_, head_, block, features}; }

  void aim_at(Part part) {
    if (part.head != head_) {
      head_ = part.head;
      const bool may_skip = attention_.bias.data || attention_.mask.data || !attention_.ranges.empty();
      auto& [known_head, known_reach] = reaches_[head_ % kHeadsTogether];
      if (known_head != head_) known_reach = may_skip && attention_.keys > kBlock ? reach() : NAN;
      known_head = head_;
      mask_.aim_at(head_, known_reach);
    }
    const int64_t span = query_span(attention_), first = part.query_span * span;
    blocks_ = blocks_in(smaller(span, attention_.queries * attention_.groups - first), kBlock);
    for (int64_t b = 0; b < blocks_; ++b) mask_.describe(queries_[b], first + b * kBlock);
  }

  void score(const QueryBlock& queries, Right q, Left k, Allowed allowed, float* scores) {
    multiply_blocks<Stored>(k, q, keys_.count, queries.count, attention_.features,
                            [to = scores, scale = attention_.scale](int64_t key, int64_t i, Floats sums) {
                              store(to + key * kBlock + i, sums * scale);
                            });
    if (attention_.cap) apply_cap(queries, scores);
    mask_.apply(queries, keys_, allowed, scores);
  }

  const Attention& attention_;
  Mask mask_;
  float *free_, *const end_;  // What is left of the thread's memory.
  int64_t head_ = -1, blocks_;
  QueryBlock queries_[kMostQueryBlocks];
  KeyBlock keys_;
  alignas(kLineBytes) float slopes_[kScoreWords];  // The cap's derivative at each score.

  // Returns the place of a query's shift and total.
  int64_t place_of(const QueryBlock& block, int64_t i) const {
    return (head_ * attention_.groups + block.group[i]) * attention_.queries + block.position[i];
  }

 private:
  void apply_cap(const QueryBlock& queries, float* scores) {
    const float cap = attention_.cap, inverse = 1 / cap;
    for (int64_t i = 0, end = keys_.count * kBlock; i < queries.count; i += kFloatLanes) {
      for (int64_t at = i; at < end; at += kBlock) {
        const Floats squashed = hyperbolic_tangent(load(scores + at) * inverse);
        store(scores + at, squashed * cap);
        store(slopes_ + at, (1 - squashed) * (1 + squashed));
      }
    }
  }

  float reach() const {
    const Attention& a = attention_;
    const auto of_queries = [&](const void* array, int64_t features) {
      return greatest_magnitude<Stored>(array, head_, a.heads, a.queries, a.groups * features);
    };
    const auto of_keys = [&](const void* array, int64_t features) {
      return greatest_magnitude<Stored>(array, head_, a.heads, a.keys, features);
    };
    float others = of_keys(a.v, a.value_features);
    const bool is_fill_enough =
        !a.d_out && !a.bias.data && !a.adds_fill;  // A masked score is the fill, whatever it was.
    if (is_fill_enough) return others + INFINITY;
    if (a.d_out) others += of_queries(a.out, a.value_features) + of_queries(a.d_out, a.value_features);
    const float products = of_queries(a.q, a.features) * of_keys(a.k, a.features) * a.features * 1.01f;
    return others == others ? products * std::fabs(a.scale) : NAN;
  }

  // Finding a head's reach reads all its arrays, and the gradient's rounds come back to each head.
  struct {
    int64_t head = -1;
    float reach;
  } reaches_[kHeadsTogether];
};

}  // namespace
}  // namespace meshcut
