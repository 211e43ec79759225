// The arithmetic on attention's blocks: packing them, multiplying them with the tiles of tile.h, and the exponential.
#pragma once

#include "attention_mask.h"
#include "tile.h"

namespace meshcut {
namespace {

// Returns e to the power x, by Cephes's polynomial. Results that would be subnormal are zero.
[[gnu::always_inline]] inline Floats exponential(Floats x) {
  const auto fma = [](Floats a, Floats b, Floats c) { return multiply_add<float>(a, b, c); };
  constexpr float kRounder = 0x1.8p23f + 127;  // Adding this leaves a biased exponent in the low bits.
  const Floats bounded = lesser_of(splat(88.0f), x);
  const Floats shifted = fma(bounded, splat(1.44269504089f), splat(kRounder)), twos = shifted - kRounder;
  const Floats rest = fma(twos, splat(2.12194440e-4f), fma(twos, splat(-0.693359375f), bounded));
  Floats sum = splat(1.9875691500e-4f);
  constexpr float coefficients[] = {1.3981999507e-3f, 8.3334519073e-3f, 4.1665795894e-2f, 1.6666665459e-1f, 0.5f, 1, 1};
#pragma GCC unroll 8
  for (const float coefficient : coefficients) sum = fma(sum, rest, splat(coefficient));
  const Floats result = sum * reinterpret_cast<Floats>(reinterpret_cast<Vector<uint32_t>>(shifted) << 23);
  return x < -87.4f ? Floats{} : result;
}

// Returns tanh(x), by Cephes's polynomial near zero and by the exponential elsewhere.
[[gnu::always_inline]] inline Floats hyperbolic_tangent(Floats x) {
  const auto fma = [](Floats a, Floats b, Floats c) { return multiply_add<float>(a, b, c); };
  const Floats square = x * x, size = x < 0 ? -x : x;
  Floats sum = splat(-5.70498872745e-3f);
  constexpr float coefficients[] = {2.06390887954e-2f, -5.37397155531e-2f, 1.33314422036e-1f, -3.33332819422e-1f};
  for (const float coefficient : coefficients) sum = fma(sum, square, splat(coefficient));
  const Floats far = 1 - 2 / (exponential(size + size) + 1);
  return size >= 0.625f ? (x < 0 ? -far : far) : fma(sum * square, x, x);
}

// A left operand whose rows are `pitch` words apart.
struct Left {
  const float* words;
  int64_t pitch;

  const float* at(int64_t row, int64_t k) const { return words + row * pitch + k; }
};

// A left operand that is a block of scores, or its transpose. With constant strides, a tile needs fewer registers.
template <bool Transposed>
struct ScoresAsLeft {
  const float* words;

  const float* at(int64_t row, int64_t k) const { return words + (Transposed ? k * kBlock + row : row * kBlock + k); }
};

// Word k of column j of a right operand is at words[k * pitch + j].
struct Right {
  const float* words;
  int64_t pitch;
};

#if defined(__AMX_BF16__)

// Multiplies two packed blocks, and calls `finish(row, column, sums)` with each vector of the result.
template <class Stored>
[[gnu::noinline]] void multiply_blocks(auto left, Right right, int64_t rows, int64_t columns, int64_t terms,
                                       auto finish) {
  const int64_t words = words_in<Stored>(terms);
  alignas(kLineBytes) float sums[kBlock][kBlock], turned[kBlock][kBlock / 2];
  WordRows lefts{left.words, left.at(1, 0) - left.words};
  if constexpr (std::is_same_v<decltype(left),
                               ScoresAsLeft<true>>) {  // A matrix register takes a row's words side by side.
    for (int64_t row = 0; row < rows; row += kSide) {
      for (int64_t k = 0; k < words; k += kSide) {
        Floats square[kSide];
        for (int i = 0; i < kSide; ++i) square[i] = load(left.at(row, k + i));
        transpose<float>(square);
        for (int i = 0; i < kSide; ++i) store(turned[row + i] + k, square[i]);
      }
    }
    lefts = {turned[0], kBlock / 2};
  }
  for (int64_t first = 0; first < columns; first += kBlock) {
    const int64_t count = smaller(kBlock, columns - first);
    for (int64_t row = 0; row < rows; row += kSquareSide) {
      for (int64_t j = 0; j < count; j += kSquareSide) {
        sum_square<false>(sums[row] + j, kBlock, {lefts.start + row * lefts.pitch, lefts.pitch},
                          {right.words + first + j, right.pitch}, words, [] {});
      }
    }
    for (int64_t row = 0; row < rows; ++row) {
#pragma GCC unroll 4
      for (int64_t j = 0; j < kBlock && j < count; j += kSide) finish(row, first + j, load(sums[row] + j));
    }
  }
}

#else

// Multiplies two packed blocks, and calls `finish(row, column, sums)` with each vector of the result.
// Few shapes of tile are compiled, so it may go on into the block's padding, where the sums mean nothing.
template <class Stored>
[[gnu::noinline]] void multiply_blocks(auto left, Right right, int64_t rows, int64_t columns, int64_t terms,
                                       auto finish) {
  static_assert(kTileRows == 6 && kBlock % kTileRows == 4);
  for (int64_t column = 0; column < columns; column += kTileColumns<float>) {
    for (int64_t row = 0; row < rows; row += kTileRows) {
      const auto tile = [&]<int Rows, int Vectors>() __attribute__((always_inline)) {
        Floats sums[Rows][Vectors] = {};
        const float* lefts[Rows];
        for (int i = 0; i < Rows; ++i) lefts[i] = left.at(row + i, 0);
        sum_tile<Stored>(
            sums, [&](int i, int64_t k) { return lefts[i] + (left.at(0, k) - left.words); },
            [&](int64_t k) { return right.words + k * right.pitch + column; }, words_in<Stored>(terms));
#pragma GCC unroll 32
        for (int i = 0; i < Rows * Vectors; ++i) {
          finish(row + i / Vectors, column + i % Vectors * kFloatLanes, sums[i / Vectors][i % Vectors]);
        }
      };
      if (columns - column > 2 * kFloatLanes) {
        rows - row > 4 ? tile.template operator()<6, kTileVectors>() : tile.template operator()<4, kTileVectors>();
      } else {
        rows - row > 4 ? tile.template operator()<6, 2>() : tile.template operator()<4, 2>();
      }
    }
  }
}

#endif

// Returns the words whose terms are these vectors, each rounded as an operand of this type is.
template <class Stored>
Floats as_words(const Floats (&terms)[kTerms<Stored>]) {
  if constexpr (std::is_same_v<Stored, BFloat16> || std::is_same_v<Stored, GroupedBFloat16>) {
#if defined(__AVX512BF16__)
    const auto halves = reinterpret_cast<Vector<uint16_t>>(_mm512_cvtne2ps_pbh(terms[1], terms[0]));
    return reinterpret_cast<Floats>([&]<size_t... Lane>(std::index_sequence<Lane...>) {
      return __builtin_shuffle(halves, Vector<uint16_t>{Lane / 2 + Lane % 2 * 16 ...});
    }(std::make_index_sequence<32>()));
#else
    return reinterpret_cast<Floats>(rounded_to_upper_half(terms[0]) & 0xffff0000);
#endif
  }
  return terms[0];
}

// Stores a vector of consecutive terms, from `first` on, in a row of words.
template <class Stored>
void store_terms(float* words, int64_t first, Floats terms) {
  if constexpr (kTerms<Stored> == 1) {
    store(words + first, as_words<Stored>({terms}));
  } else {
    store_rounded(reinterpret_cast<Stored*>(words) + first, terms);
  }
}

// Rounds up to whole vectors of any instruction set.
constexpr int64_t padded(int64_t features) { return blocks_in(features, 32) * 32; }

// The places of a block's queries or keys in an array, each of which is a dense run of features.
class Rows {
 public:
  Rows(const Attention& attention, int64_t head, const QueryBlock& block, int64_t features)
      : count_(block.count), features_(features) {
    const int64_t heads = attention.heads, first = head / heads * attention.queries * heads + head % heads;
    for (int64_t i = 0; i < count_; ++i) {
      at_[i] = ((first + block.position[i] * heads) * attention.groups + block.group[i]) * features;
    }
  }

  Rows(const Attention& attention, int64_t head, const KeyBlock& block, int64_t features)
      : count_(block.count), features_(features) {
    const int64_t heads = attention.heads, first = (head / heads * attention.keys + block.first) * heads + head % heads;
    for (int64_t i = 0; i < count_; ++i) at_[i] = (first + i * heads) * features;
  }

  int64_t operator[](int64_t i) const { return at_[i]; }

  // Each of these packs the rows into room for kBlock * padded(features) words.
  Left as_left(const auto* array, float* room) const {
    pack_left(array, rows(), columns(), room, padded(features_));
    return {room, padded(features_)};
  }
  Right as_right(const auto* array, float* room) const {
    pack_right(array, rows(), columns(), room, padded(features_));
    return {room, padded(features_)};
  }
  Right transposed_as_right(const auto* array, float* room) const {
    pack_right(array, columns(), rows(), room, kBlock);
    return {room, kBlock};
  }

  // Writes a block of sums, whose rows are padded, or adds it to what the array holds.
  template <class Out>
  void write(const float* sums, Out* array, bool add = false) const {
    const int64_t features = features_, whole = columns().dense;
    for (int64_t i = 0; i < count_; ++i, sums += padded(features)) {
      Out* to = array + at_[i];
      for (int64_t j = 0; j < whole; j += kFloatLanes) {
        store_rounded(to + j, add ? load(to + j) + load(sums + j) : load(sums + j));
      }
      for (int64_t j = whole; j < features; ++j) narrow(add ? widen(to[j]) + sums[j] : sums[j], to[j]);
    }
  }

 private:
  struct Counting {
    int64_t at[kMostFeatures];
  };
  static constexpr Counting kCounting = [] {
    Counting counting{};
    for (int64_t i = 0; i < kMostFeatures; ++i) counting.at[i] = i;
    return counting;
  }();

  OffsetSpan rows() const { return {at_, count_, 0}; }
  OffsetSpan columns() const { return {kCounting.at, features_, features_ / kFloatLanes * kFloatLanes}; }

  int64_t at_[kBlock], count_, features_;
};

// Returns the greatest magnitude in one head of an array [batch..., positions, heads, run], or NaN if it is not finite.
template <class Stored>
float greatest_magnitude(const void* array, int64_t head, int64_t heads, int64_t positions, int64_t run) {
  using Bits = std::conditional_t<sizeof(Stored) == 2, int16_t, int32_t>;
  constexpr Bits kMagnitude = sizeof(Stored) == 2 ? INT16_MAX : INT32_MAX;
  const Bits* row = static_cast<const Bits*>(array) + (head / heads * positions * heads + head % heads) * run;
  const auto greater = [](auto a, auto b) { return a > b ? a : b; };
  const int64_t whole = run / kLanes<Bits> * kLanes<Bits>;
  Vector<Bits> lanes{};
  Bits most = 0;
  for (int64_t position = 0; position < positions; ++position, row += heads * run) {
    for (int64_t i = 0; i < run; i += kLineBytes / sizeof(Bits)) __builtin_prefetch(row + 8 * heads * run + i);
    for (int64_t i = 0; i < whole; i += kLanes<Bits>) lanes = greater(lanes, load(row + i) & kMagnitude);
    for (int64_t i = whole; i < run; ++i) most = greater(most, from_bytes<Bits>(row + i) & kMagnitude);
  }
  for (int lane = 0; lane < kLanes<Bits>; ++lane) most = greater(most, lanes[lane]);
  const float magnitude = widen(from_bytes<Stored>(&most));
  return magnitude < INFINITY ? magnitude : NAN;
}

}  // namespace
}  // namespace meshcut
