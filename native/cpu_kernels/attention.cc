// The kernels of attention.h. A task keeps a few blocks of queries packed, and takes blocks of keys past them.
//
// A block is skipped only if all its weights are sure to be exactly zero, and the head's arrays are finite. So a row
// whose keys are all masked, a mild fill and a NaN behind the mask give what the plain program gives.
#include "attention.h"

#include <new>

#include "attention_scorer.h"
#include "spare_thread.h"

namespace meshcut {
namespace {

template <class Stored>
class Forward : Scorer<Stored> {
  using Base = Scorer<Stored>;
  using Base::attention_, Base::mask_, Base::blocks_, Base::queries_, Base::keys_;
  using Base::rows, Base::typed, Base::take_room;

 public:
  Forward(const Attention& attention, float* room)
      : Base(attention, room), k_room_(take_room(attention.features)), v_room_(take_room(attention.value_features)) {
    for (int64_t b = 0; b < query_span(attention) / kBlock; ++b) {
      states_[b].q_room = take_room(attention.features);
      states_[b].sums = take_room(attention.value_features);
    }
  }

  // Blocks whose scores are all very low are put off, until the rows' maxima show whether they count. If any does, its
  // queries begin again with all the keys in order, so that copies of a query get the same bits in whichever block.
  void run(Part part) {
    Base::aim_at(part);
    for (int64_t b = 0; b < blocks_; ++b) begin(queries_[b], states_[b]);
    const auto is_put_off = [](float ceiling) { return is_negligible(ceiling, -100); };
    sweep([&](int64_t b, float ceiling) {
      if (is_put_off(ceiling) && ceiling > states_[b].put_off) states_[b].put_off = ceiling;
      return !is_put_off(ceiling);
    });
    bool counts[kMostQueryBlocks], any_counts = false;
    for (int64_t b = 0; b < blocks_; ++b) {
      any_counts |= counts[b] = !is_negligible(states_[b].put_off, least_of(states_[b].maxima, queries_[b].count));
      if (counts[b]) begin(queries_[b], states_[b]);
    }
    if (any_counts) sweep([&](int64_t b, float) { return counts[b]; });
    for (int64_t b = 0; b < blocks_; ++b) finish(queries_[b], states_[b]);
  }

 private:
  // The softmax of a block of queries over the keys so far.
  struct State {
    alignas(kLineBytes) float maxima[kBlock], totals[kBlock];
    float *q_room, *sums;
    Right q;
    float put_off;  // The highest ceiling of the blocks that were put off.
  };

  void begin(const QueryBlock& block, State& state) {
    state.q = rows(block, attention_.features).transposed_as_right(typed(attention_.q), state.q_room);
    Base::clear(state.sums, attention_.value_features);
    for (int64_t i = 0; i < kBlock; ++i) {
      const float sink = state.maxima[i] = mask_.sink(block, i);
      state.totals[i] = sink == -INFINITY ? 0 : 1 + (sink - sink);  // It is NaN for a sink that is not finite.
    }
    state.put_off = -INFINITY;
  }

  void sweep(auto is_wanted) {
    for (int64_t first = 0; first < attention_.keys; first += kBlock) {
      mask_.describe(keys_, first);
      Left k{};
      Right v{};
      for (int64_t b = 0; b < blocks_; ++b) {
        const Allowed allowed = mask_.allowed(queries_[b], keys_);
        if (!is_wanted(b, mask_.ceiling(queries_[b], keys_, allowed))) continue;
        if (!k.words) {
          k = rows(keys_, attention_.features).as_left(typed(attention_.k), k_room_);
          v = rows(keys_, attention_.value_features).as_right(typed(attention_.v), v_room_);
        }
        Base::score(queries_[b], states_[b].q, k, allowed, scores_);
        for (int64_t i = 0; i < queries_[b].count; i += kFloatLanes) weigh(states_[b], i);
        multiply_blocks<Stored>(ScoresAsLeft<true>{scores_}, v, queries_[b].count, attention_.value_features,
                                keys_.count,
                                [to = states_[b].sums, v, decays = decays_](int64_t i, int64_t j, Floats sums) {
                                  float* place = to + i * v.pitch + j;
                                  store(place, multiply_add<float>(load(place), broadcast(decays + i), sums));
                                });
      }
    }
  }

  // Replaces the scores of a vector of queries by their weights, as words along the keys.
  void weigh(State& state, int64_t i) {
    float* const column = scores_ + i;
    const int64_t keys = keys_.count;
    const Floats before = load(state.maxima + i);
    Floats maximum = before, total{};
    for (int64_t key = 0; key < keys; ++key) {
      const Floats score = load(column + key * kBlock);
      maximum = greater_of(score, maximum);
    }
    const Floats shift = maximum == -INFINITY ? Floats{} : maximum, decay = exponential(before - shift);
#pragma GCC unroll 4
    for (int64_t key = 0; key < keys; key += kTerms<Stored>) {
      Floats weights[kTerms<Stored>] = {};
      for (int term = 0; term < kTerms<Stored> && key + term < keys; ++term) {
        total += weights[term] = exponential(load(column + (key + term) * kBlock) - shift);
      }
      store(column + key / kTerms<Stored> * kBlock, as_words<Stored>(weights));
    }
    store(state.maxima + i, maximum);
    store(state.totals + i, multiply_add<float>(load(state.totals + i), decay, total));
    store(decays_ + i, decay);
  }

  void finish(const QueryBlock& block, State& state) {
    const int64_t features = attention_.value_features;
    for (int64_t i = 0; i < block.count; ++i) {
      const float total = state.totals[i] == 0 && attention_.zeroes_empty_rows ? 1 : state.totals[i];
      attention_.shift[Base::place_of(block, i)] = state.maxima[i] == -INFINITY ? 0 : state.maxima[i];
      attention_.total[Base::place_of(block, i)] = canonical<float>(total);
      float* sums = state.sums + i * padded(features);
      for (int64_t j = 0; j < features; j += kFloatLanes) store(sums + j, load(sums + j) * (1 / total));
    }
    rows(block, features).write(state.sums, static_cast<Stored*>(attention_.out));
  }

  float *const k_room_, *const v_room_;
  State states_[kMostQueryBlocks];
  alignas(kLineBytes) float scores_[kScoreWords], decays_[kBlock];
};

template <class Stored>
class Backward : Scorer<Stored> {
  using Base = Scorer<Stored>;
  using Base::attention_, Base::mask_, Base::blocks_, Base::queries_, Base::keys_;
  using Base::rows, Base::typed, Base::take_room, Base::clear;

 public:
  Backward(const Attention& attention, float* room)
      : Base(attention, room), features_(attention.features), value_features_(attention.value_features) {
    for (float** each : {&k_rooms_[0], &k_rooms_[1], &d_k_}) *each = take_room(features_);
    for (float** each : {&v_room_, &d_v_}) *each = take_room(value_features_);
    for (State& state : std::span(states_, query_span(attention) / kBlock)) {
      for (float** each : {&state.q_rooms[0], &state.q_rooms[1], &state.d_q}) *each = take_room(features_);
      for (float*& each : state.d_out_rooms) each = take_room(value_features_);
    }
    places_ = attention.cap ? 0 : (Base::end_ - Base::free_) / (sizeof(Scores) / sizeof(float));
  }

  void run(Part part) {
    Base::aim_at(part);
    for (int64_t b = 0; b < blocks_; ++b) begin(queries_[b], states_[b]);
    if (part.begins_queries) find_means(part.key_span);
    const int64_t end = smaller(attention_.keys, (part.key_span + 1) * kKeySpan);
    for (int64_t first = part.key_span * kKeySpan; first < end; first += kBlock) take_keys(first, part.begins_keys);
    for (int64_t b = 0; b < blocks_; ++b) {
      write(queries_[b], features_, states_[b].d_q, attention_.d_q, states_[b].is_packed, part.begins_queries);
    }
  }

 private:
  // A block's exponentials and their gradients. They become its weights, and the gradients of its dot products.
  struct Scores {
    alignas(kLineBytes) float weights[kScoreWords], gradients[kScoreWords];
  };

  struct State {
    Scores* kept[kKeySpan / kBlock];  // By the block of keys in the task's span, if the first sweep had room for them.
    alignas(kLineBytes) float shifts[kBlock], inverse_totals[kBlock], means[kBlock];
    float least_shift;
    bool is_packed, is_transposed;
    float *q_rooms[2], *d_out_rooms[2], *d_q;
    Right q, q_transposed, d_out, d_out_transposed;
  };

  void begin(const QueryBlock& block, State& state) {
    for (int64_t i = 0; i < block.count; ++i) {
      state.shifts[i] = attention_.shift[Base::place_of(block, i)];
      state.inverse_totals[i] = 1 / attention_.total[Base::place_of(block, i)];
    }
    state.least_shift = least_of(state.shifts, block.count);
    state.is_packed = state.is_transposed = false;
    for (Scores*& each : state.kept) each = nullptr;
  }

  void pack_transposed(const QueryBlock& block, State& state) {
    if (std::exchange(state.is_transposed, true)) return;
    const Stored *q = typed(attention_.q), *d_out = typed(attention_.d_out);
    state.q_transposed = rows(block, features_).transposed_as_right(q, state.q_rooms[1]);
    state.d_out_transposed = rows(block, value_features_).transposed_as_right(d_out, state.d_out_rooms[1]);
  }

  void pack_queries(const QueryBlock& block, State& state) {
    pack_transposed(block, state);
    state.q = rows(block, features_).as_right(typed(attention_.q), state.q_rooms[0]);
    state.d_out = rows(block, value_features_).as_right(typed(attention_.d_out), state.d_out_rooms[0]);
    for (int64_t i = 0; i < block.count; ++i) state.means[i] = attention_.means[Base::place_of(block, i)];
    clear(state.d_q, features_);
    state.is_packed = true;
  }

  // Sweeps all the keys for `Attention::means`. `means` in rules/attention/plain.py says why.
  void find_means(int64_t own_span) {
    Scores* const places = reinterpret_cast<Scores*>(Base::free_);
    int64_t used = 0;
    for (int64_t b = 0; b < blocks_; ++b) {
      pack_transposed(queries_[b], states_[b]);
      std::memset(states_[b].means, 0, sizeof states_[b].means);
    }
    for (int64_t first = 0; first < attention_.keys; first += kBlock) {
      visit_blocks(
          first, [] {},
          [&](const QueryBlock& block, State& state, Allowed allowed) {
            const bool keeps = first / kKeySpan == own_span && used < places_;
            Scores& scores = keeps ? places[used++] : passing_;
            if (keeps) state.kept[first % kKeySpan / kBlock] = &scores;
            score_twice(block, state, allowed, scores);
            for (int64_t i = 0; i < block.count; i += kFloatLanes) add_to_means(state, i, scores);
          });
    }
    for (int64_t b = 0; b < blocks_; ++b) {
      for (int64_t i = 0; i < queries_[b].count; ++i) {
        attention_.means[Base::place_of(queries_[b], i)] = states_[b].means[i] * states_[b].inverse_totals[i];
      }
    }
  }

  void add_to_means(State& state, int64_t i, Scores& scores) {
    const Floats shift = load(state.shifts + i);
    Floats sum{};
#pragma GCC unroll 4
    for (int64_t at = i, end = keys_.count * kBlock; at < end; at += kBlock) {
      const Floats term = exponential(load(scores.weights + at) - shift);
      store(scores.weights + at, term);
      sum = multiply_add<float>(term, load(scores.gradients + at), sum);
    }
    store(state.means + i, load(state.means + i) + sum);
  }

  // Visits the blocks of queries that give some weight to a block of keys. Returns whether there were any.
  bool visit_blocks(int64_t first_key, auto pack, auto visit) {
    mask_.describe(keys_, first_key);
    has_left_keys_ = false;
    bool is_packed = false;
    for (int64_t b = 0; b < blocks_; ++b) {
      const Allowed allowed = mask_.allowed(queries_[b], keys_);
      if (is_negligible(mask_.ceiling(queries_[b], keys_, allowed), states_[b].least_shift)) continue;
      if (!std::exchange(is_packed, true)) pack();
      visit(queries_[b], states_[b], allowed);
    }
    return is_packed;
  }

  // Computes a block's scores, and the gradients of its weights.
  void score_twice(const QueryBlock& block, const State& state, Allowed allowed, Scores& scores) {
    pack_keys_as_left();
    Base::score(block, state.q_transposed, k_left_, allowed, scores.weights);
    multiply_blocks<Stored>(
        v_, state.d_out_transposed, keys_.count, block.count, value_features_,
        [to = scores.gradients](int64_t key, int64_t i, Floats sums) { store(to + key * kBlock + i, sums); });
  }

  void pack_keys_as_left() {
    if (std::exchange(has_left_keys_, true)) return;
    k_left_ = rows(keys_, features_).as_left(typed(attention_.k), k_rooms_[0]);
    v_ = rows(keys_, value_features_).as_left(typed(attention_.v), v_room_);
  }

  void pack_keys() {
    k_right_ = rows(keys_, features_).as_right(typed(attention_.k), k_rooms_[1]);
    clear(d_k_, features_);
    clear(d_v_, value_features_);
  }

  void take_keys(int64_t first, bool begins) {
    const bool is_packed = visit_blocks(
        first, [&] { pack_keys(); },
        [&](const QueryBlock& block, State& state, Allowed allowed) {
          if (!state.is_packed) pack_queries(block, state);
          add_block(block, state, allowed);
        });
    write(keys_, features_, d_k_, attention_.d_k, is_packed, begins);
    write(keys_, value_features_, d_v_, attention_.d_v, is_packed, begins);
  }

  void add_block(const QueryBlock& block, const State& state, Allowed allowed) {
    const int64_t queries = block.count, keys = keys_.count;
    const bool has_replaced = allowed != Allowed::kAll && !attention_.adds_fill;
    Scores* const kept = state.kept[keys_.first % kKeySpan / kBlock];
    Scores& scores = kept ? *kept : passing_;
    if (!kept) score_twice(block, state, allowed, scores);
    if (kept && has_replaced) mask_.flag(block, keys_);
    for (int64_t i = 0; i < queries; i += kFloatLanes) {
      kept ? differentiate<true>(state, i, has_replaced, scores) : differentiate<false>(state, i, has_replaced, scores);
    }
    for (int64_t key = 0; queries % kTerms<Stored> && key < keys; ++key) {  // Completes the last word with a zero.
      for (float* words : {scores.weights, scores.gradients})
        store(reinterpret_cast<Stored*>(words + key * kBlock) + queries, Stored{});
    }
    add_product(ScoresAsLeft<false>{scores.weights}, state.d_out, keys, value_features_, queries, d_v_);
    add_product(ScoresAsLeft<false>{scores.gradients}, state.q, keys, features_, queries, d_k_);
    const float* along_keys = kTerms<Stored> == 1 ? scores.gradients : gradients_along_keys_;
    add_product(ScoresAsLeft<true>{along_keys}, k_right_, queries, features_, keys, state.d_q);
  }

  // Replaces a vector of queries' scores by their weights, and the weights' gradients by those of the dot products.
  template <bool HasExponentials>
  void differentiate(const State& state, int64_t i, bool has_replaced, Scores& scores) {
    const Floats shift = load(state.shifts + i), inverse = load(state.inverse_totals + i), mean = load(state.means + i);
    const float scale = attention_.scale;
    const bool has_cap = attention_.cap;
#pragma GCC unroll 2
    for (int64_t key = 0, keys = keys_.count; key < keys; key += kTerms<Stored>) {
      Floats gradients[kTerms<Stored>] = {};
      for (int term = 0; term < kTerms<Stored> && key + term < keys; ++term) {
        const int64_t row = (key + term) * kBlock;
        const Floats found = load(scores.weights + row + i);
        const Floats weight = (HasExponentials ? found : exponential(found - shift)) * inverse;
        Floats gradient = weight * ((load(scores.gradients + row + i) - mean) * scale);
        if (has_cap) gradient *= load(Base::slopes_ + row + i);
        gradients[term] = has_replaced ? mask_.where_allowed(row + i, gradient, Floats{}) : gradient;
        store_terms<Stored>(scores.weights + row, i, weight);
        store_terms<Stored>(scores.gradients + row, i, gradients[term]);
      }
      if (kTerms<Stored> > 1) store(gradients_along_keys_ + key / 2 * kBlock + i, as_words<Stored>(gradients));
    }
  }

  static void add_product(auto left, Right right, int64_t rows, int64_t columns, int64_t terms, float* to) {
    multiply_blocks<Stored>(left, right, rows, columns, terms, [to, right](int64_t i, int64_t j, Floats sums) {
      store(to + i * right.pitch + j, load(to + i * right.pitch + j) + sums);
    });
  }

  void write(const auto& block, int64_t features, float* sums, float* gradient, bool has_sums, bool begins) {
    if (begins && !has_sums) clear(sums, features);
    if (begins || has_sums) rows(block, features).write(sums, gradient, !begins);
  }

  const int64_t features_, value_features_;
  State states_[kMostQueryBlocks];
  float *k_rooms_[2], *v_room_, *d_k_, *d_v_;
  Left k_left_, v_;
  Right k_right_;
  bool has_left_keys_;
  int64_t places_;  // For how many blocks' scores there is room.
  Scores passing_;
  alignas(kLineBytes) float gradients_along_keys_[kScoreWords / 2];
};

// Runs sets of independent parts on the calling thread and the spare one.
template <class Kernel>
class Threads {
 public:
  Threads(const Attention& attention, const Workspace& workspace) {
    static_assert(sizeof(Kernel) <= kStateBytes && std::is_trivially_destructible_v<Kernel>);
    for (int i = 0; i < 2; ++i) {
      char* own = workspace.memory + i * kOwnBytes;
      kernels_[i] = new (own) Kernel(attention, reinterpret_cast<float*>(own + kStateBytes));
    }
  }

  template <class PartOf>
  void run(int64_t parts, int64_t multiplies_each, PartOf part_of) {
    using State = std::pair<Kernel*, PartOf*>;
    State caller{kernels_[0], &part_of}, spare{kernels_[1], &part_of};
    const auto run = [](void* state, int64_t task, int64_t) {
      const auto [kernel, part_of] = *static_cast<State*>(state);
      const MatrixRegisters registers;
      kernel->run((*part_of)(task));
    };
    run_tasks({parts, multiplies_each, run, &caller, &spare});
  }

 private:
  Kernel* kernels_[2];
};

template <class Stored>
void attend(const Attention& attention, const Workspace& workspace) {
  int64_t heads = attention.heads;
  for (const int64_t size : attention.batch) heads *= size;
  const int64_t queries = attention.queries * attention.groups, span = smaller(queries, query_span(attention));
  const int64_t query_spans = blocks_in(queries, span), key_spans = blocks_in(attention.keys, kKeySpan);
  const int64_t multiplies_per_key = span * (attention.features + attention.value_features);
  if (!attention.d_out) {
    const auto part_of = [&](int64_t task) { return Part{task / query_spans, task % query_spans, 0, true, true}; };
    Threads<Forward<Stored>> threads(attention, workspace);
    return threads.run(heads * query_spans, multiplies_per_key * attention.keys, part_of);
  }
  Threads<Backward<Stored>> threads(attention, workspace);
  // Parts that run together must share neither queries nor keys, so a round takes one diagonal of the grid of spans.
  // A head with a long diagonal is finished before the next, while it is in the cache.
  const int64_t diagonal = smaller(query_spans, key_spans), rounds = query_spans + key_spans - diagonal;
  const int64_t together = diagonal < 4 ? kHeadsTogether : 1;
  for (int64_t first = 0; first < heads; first += together) {
    const int64_t parts = smaller(together, heads - first) * diagonal;
    for (int64_t round = 0; round < rounds; ++round) {
      threads.run(parts, 2 * multiplies_per_key * smaller(attention.keys, kKeySpan), [&](int64_t task) {
        const int64_t head = first + task / diagonal, staying = task % diagonal, moving = (staying + round) % rounds;
        const bool is_new = round == 0 || (staying == diagonal - 1 && moving > staying);
        if (query_spans <= key_spans) return Part{head, staying, moving, round == 0, is_new};
        return Part{head, moving, staying, is_new, round == 0};
      });
    }
  }
}

}  // namespace

void MESHCUT_ATTEND(const Attention& attention, const Workspace& workspace) {
#if defined(MESHCUT_ONLY)
  attend<MESHCUT_ONLY>(attention, workspace);
#else
  if (attention.type == Element::kGroupedBF16) return attend<GroupedBFloat16>(attention, workspace);
  if (attention.type == Element::kBF16 && attention.rounds_weights) return attend<BFloat16>(attention, workspace);
  if (attention.type == Element::kBF16) return attend<WidenedBFloat16>(attention, workspace);
  if (attention.type == Element::kF16) return attend<Float16>(attention, workspace);
  attend<float>(attention, workspace);
#endif
}

}  // namespace meshcut
