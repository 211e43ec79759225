// Words, which are what a tile multiplies. A word fills one lane of a vector, and holds consecutive terms of the depth.
//
// Most words are a single widened element. Where the instruction set has dot products, a word is two bfloat16 or four
// int8 elements as they are stored, and one instruction multiplies and adds them all.
#pragma once

#include "packing.h"
#include "simd.h"

namespace meshcut {
namespace {

// The number of terms in a word.
template <class Stored>
constexpr int kTerms = 1;

// Returns `sums` plus the products of two words' terms, in each lane.
template <class Stored, class V = Vector<Wide<Stored>>>
V add_products(V left, V right, V sums) {
#if defined(__AVX2__)
  if constexpr (std::is_same_v<Wide<Stored>, float>) {  // GCC would move sums among the registers, and then spill some.
    asm("vfmadd231ps %2, %1, %0" : "+v"(sums) : "v"(left), "v"(right));
    return sums;
  }
#endif
  return multiply_add<Wide<Stored>>(left, right, sums);
}

#if defined(__AVX512BF16__)
template <>
constexpr int kTerms<BFloat16> = 2;

template <>
inline Vector<float> add_products<BFloat16>(Vector<float> left, Vector<float> right, Vector<float> sums) {
  return _mm512_dpbf16_ps(sums, from_bytes<__m512bh>(&left), from_bytes<__m512bh>(&right));
}
#endif

#if defined(__AMX_BF16__)
template <>
constexpr int kTerms<GroupedBFloat16> = 2;
#endif

#if defined(__AVX512VNNI__)
template <>
constexpr int kTerms<int8_t> = 4;

template <>
inline Vector<uint32_t> add_products<int8_t>(Vector<uint32_t> left, Vector<uint32_t> right, Vector<uint32_t> sums) {
  const __m512i total =
      _mm512_dpbusd_epi32(from_bytes<__m512i>(&sums), from_bytes<__m512i>(&right), from_bytes<__m512i>(&left));
  return from_bytes<Vector<uint32_t>>(&total);
}
#endif

// The int8 instruction takes its right operand as unsigned, so 128 is added to each of its terms when it is packed.
template <class Stored>
constexpr uint32_t kRightBias = kTerms<Stored> == 4 ? 0x80808080 : 0;

template <class Stored>
constexpr int64_t words_in(int64_t terms) {
  return blocks_in(terms, kTerms<Stored>);
}

// Returns what kRightBias adds to every sum of one row of the left operand.
template <class Stored>
uint32_t excess_of(const uint32_t* row, int64_t words) {
  constexpr int lanes = kLanes<uint32_t>;
  Vector<uint32_t> rest{};
  std::memcpy(&rest, row + words / lanes * lanes, words % lanes * sizeof *row);
  Vector<uint32_t> sums = add_products<Stored>(rest, splat(kRightBias<Stored>), Vector<uint32_t>{});
  for (int64_t i = 0; i + lanes <= words; i += lanes) {
    sums = add_products<Stored>(load(row + i), splat(kRightBias<Stored>), sums);
  }
  uint32_t total = 0;
  for (int lane = 0; lane < lanes; ++lane) total += sums[lane];
  return total;
}

// Gathers a block of narrow elements into words, a square of vectors at a time.
template <class Stored>
class WordPacker {
  using Words = Vector<uint32_t>;
  static constexpr int kSide = kLanes<uint32_t>, kSquareTerms = kSide * kTerms<Stored>;
  using Bits = std::conditional_t<sizeof(Stored) == 2, uint16_t, uint8_t>;
  using Run = Vector<Bits, kSide>;

 public:
  WordPacker(const Stored* from, OffsetSpan depth, OffsetSpan across) : from_(from), depth_(depth), across_(across) {}

  // Writes word w of position p to to[w * pitch + p] if `DepthFirst`, and otherwise to to[p * pitch + w].
  template <bool DepthFirst>
  void write(Wide<Stored>* to, int64_t pitch, uint32_t bias) const {
    for (int64_t k = 0; k < depth_.count; k += kSquareTerms) {
      for (int64_t p = 0; p < across_.count; p += kSide) {
        const bool reads_across = p < across_.dense;
        const bool is_whole = reads_across ? k + kSquareTerms <= depth_.count
                                           : k + kSquareTerms <= depth_.dense && p + kSide <= across_.count;
        Wide<Stored>* corner = DepthFirst ? to + k / kTerms<Stored> * pitch + p : to + p * pitch + k / kTerms<Stored>;
        if (is_whole) {
          write_square<DepthFirst, true>(k, p, reads_across, corner, pitch, bias);
        } else {
          write_square<DepthFirst, false>(k, p, reads_across, corner, pitch, bias);
        }
      }
    }
  }

 private:
  template <bool DepthFirst, bool Whole>
  void write_square(int64_t k, int64_t p, bool reads_across, Wide<Stored>* to, int64_t pitch, uint32_t bias) const {
    const int64_t lines = Whole ? kSide : DepthFirst ? words_in<Stored>(depth_.count - k) : across_.count - p;
    const auto copy = [&](bool transposes, auto read) __attribute__((always_inline)) {
      Words square[kSide];
#pragma GCC unroll 16
      for (int i = 0; i < kSide; ++i) square[i] = read(i) ^ bias;
      if (transposes) transpose<uint32_t>(square);
#pragma GCC unroll 16
      for (int i = 0; i < kSide; ++i) {
        if (i < lines) store(to + i * pitch, square[i]);
      }
    };
    if (reads_across) {
      copy(!DepthFirst, [&](int i) { return read_across<Whole>(k + i * kTerms<Stored>, p); });
    } else {
      copy(DepthFirst, [&](int i) { return read_along<Whole>(k, p + i); });
    }
  }

  // Returns the word that begins with term `k`, for the positions from `p` on.
  template <bool Whole>
  Words read_across(int64_t k, int64_t p) const {
    Words words{};
    for (int term = 0; term < kTerms<Stored> && (Whole || k + term < depth_.count); ++term) {
      words |= zero_extended(from_bytes<Run>(from_ + depth_.at[k + term] + across_.at[p])) << 8 * sizeof(Bits) * term;
    }
    return words;
  }

  // Returns the words of position `p`, from term `k` on.
  template <bool Whole>
  Words read_along(int64_t k, int64_t p) const {
    if (!Whole && p >= across_.count) return Words{};
    const auto run = [&](int index) { return read_run<Whole>(from_ + across_.at[p], k + index * kSide); };
    if constexpr (kTerms<Stored> == 2) {
      return reinterpret_cast<Words>(joined(run(0), run(1)));
    } else {
      return reinterpret_cast<Words>(joined(joined(run(0), run(1)), joined(run(2), run(3))));
    }
  }

  template <bool Whole>
  Run read_run(const Stored* line, int64_t k) const {
    return Whole || k < depth_.dense ? from_bytes<Run>(line + depth_.at[k]) : gather_run(line, k);
  }

  [[gnu::noinline]] Run gather_run(const Stored* line, int64_t k) const {
    Run run{};
    for (int64_t i = 0; i < smaller(kSide, depth_.count - k); ++i) run[i] = from_bytes<Bits>(line + depth_.at[k + i]);
    return run;
  }

  const Stored* const from_;
  const OffsetSpan depth_, across_;
};

// Packs a left operand: word w of a row goes to to[row * pitch + w].
template <class Stored>
void pack_left(const Stored* from, OffsetSpan rows, OffsetSpan depth, Wide<Stored>* to, int64_t pitch) {
  if constexpr (kTerms<Stored> == 1) {
    pack(from, rows, depth, to, pitch);
  } else {
    WordPacker(from, depth, rows).template write<false>(to, pitch, 0);
  }
}

// Packs a right operand: word w of a column goes to to[w * pitch + column].
template <class Stored>
void pack_right(const Stored* from, OffsetSpan depth, OffsetSpan columns, Wide<Stored>* to, int64_t pitch) {
  if constexpr (kTerms<Stored> == 1) {
    pack(from, depth, columns, to, pitch);
  } else {
    WordPacker(from, depth, columns).template write<true>(to, pitch, kRightBias<Stored>);
  }
}

}  // namespace
}  // namespace meshcut
