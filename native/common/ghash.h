// GHASH, the polynomial hash inside AES-GMAC, for processors that multiply without carries in wide vectors.
// OpenSSL 3.0 uses only 128 bits, and takes about twice as long. The arithmetic is that of RFC 8452's appendix A.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace meshcut {

using HashBlock = std::array<uint64_t, 2>;

#if defined(__x86_64__)

inline bool has_wide_ghash() { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq"); }

#define MESHCUT_WIDE_GHASH [[gnu::target("avx2,pclmul,vpclmulqdq")]]

class Ghash {
 public:
  // The key is the encryption of a block of zeros.
  MESHCUT_WIDE_GHASH void set_key(const HashBlock& key) {
    const uint64_t high = __builtin_bswap64(key[0]), low = __builtin_bswap64(key[1]), carry = -(high >> 63);
    __m128i* power = &powers_[kBlocks - 1];
    *power = _mm_set_epi64x((high << 1 | low >> 63) ^ (carry & kPolynomial), low << 1 ^ (carry & 1));
    for (; power > powers_; --power) power[-1] = multiply(*power, powers_[kBlocks - 1]);
  }

  MESHCUT_WIDE_GHASH void add(std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      const size_t held = bytes_ % kBlockBytes;
      size_t taken = held ? 0 : std::min(bytes.size() / (2 * kBlockBytes) * 2 * kBlockBytes, sizeof powers_);
      if (taken == sizeof powers_ && __builtin_cpu_supports("avx512bw")) {
        add_longest_run(bytes.data());
      } else if (taken) {
        add_run(bytes.data(), taken / kBlockBytes);
      } else {
        taken = std::min(bytes.size(), kBlockBytes - held);
        std::memcpy(partial_ + held, bytes.data(), taken);
        if (held + taken == kBlockBytes) add_block(reversed(partial_));
      }
      bytes_ += taken;
      bytes = bytes.subspan(taken);
    }
  }

  // Returns the hash of the bytes so far, as GCM's associated data with no ciphertext, and begins again.
  MESHCUT_WIDE_GHASH HashBlock finish() {
    if (const size_t held = bytes_ % kBlockBytes) {
      std::memset(partial_ + held, 0, kBlockBytes - held);
      add_block(reversed(partial_));
    }
    add_block(_mm_set_epi64x(8 * bytes_, 0));
    const HashBlock hash{__builtin_bswap64(sum_[1]), __builtin_bswap64(sum_[0])};
    sum_ = __m128i{};
    bytes_ = 0;
    return hash;
  }

 private:
  static constexpr int kBlocks = 32;
  static constexpr size_t kBlockBytes = 16;
  static constexpr uint64_t kPolynomial = 0xc2ull << 56;

  MESHCUT_WIDE_GHASH static __m128i backwards() { return _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f); }
  MESHCUT_WIDE_GHASH static __m128i swapped(__m128i halves) { return _mm_shuffle_epi32(halves, 0x4e); }
  MESHCUT_WIDE_GHASH static __m128i joined(__m256i two) {
    return _mm256_castsi256_si128(two) ^ _mm256_extracti128_si256(two, 1);
  }
  MESHCUT_WIDE_GHASH static __m256i pair_at(const void* at) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(at));
  }
  MESHCUT_WIDE_GHASH static __m128i reversed(const void* block) {
    return _mm_shuffle_epi8(_mm_loadu_si128(static_cast<const __m128i*>(block)), backwards());
  }

  // Brings a product of 256 bits back to 128, by two steps of Montgomery's reduction.
  MESHCUT_WIDE_GHASH static __m128i reduce(__m128i low, __m128i middle, __m128i high) {
    const __m128i polynomial = _mm_set1_epi64x(kPolynomial);
    middle ^= swapped(low) ^ _mm_clmulepi64_si128(low, polynomial, 0x00);
    return high ^ swapped(middle) ^ _mm_clmulepi64_si128(middle, polynomial, 0x00);
  }

  MESHCUT_WIDE_GHASH static __m128i multiply(__m128i a, __m128i b) {
    const __m128i middle = _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10);
    return reduce(_mm_clmulepi64_si128(a, b, 0x00), middle, _mm_clmulepi64_si128(a, b, 0x11));
  }

  MESHCUT_WIDE_GHASH void add_block(__m128i block) { sum_ = multiply(sum_ ^ block, powers_[kBlocks - 1]); }

  // Each block of a run is multiplied by its own power of the key, and the products are reduced together.
  MESHCUT_WIDE_GHASH void add_run(const std::byte* run, int blocks) {
    const __m128i* powers = powers_ + kBlocks - blocks;
    __m256i low{}, middle{}, high{};
    for (int i = blocks - 2; i >= 0; i -= 2) {  // The sum so far is needed last.
      __m256i two = _mm256_shuffle_epi8(pair_at(run + i * kBlockBytes), _mm256_broadcastsi128_si256(backwards()));
      if (i == 0) two ^= _mm256_zextsi128_si256(sum_);
      const __m256i keys = pair_at(powers + i);
      low ^= _mm256_clmulepi64_epi128(two, keys, 0x00);
      middle ^= _mm256_clmulepi64_epi128(two, keys, 0x01) ^ _mm256_clmulepi64_epi128(two, keys, 0x10);
      high ^= _mm256_clmulepi64_epi128(two, keys, 0x11);
    }
    sum_ = reduce(joined(low), joined(middle), joined(high));
  }

  // Does the same for a run of the greatest length, with AVX-512.
  [[gnu::target("avx512bw,pclmul,vpclmulqdq")]] void add_longest_run(const std::byte* run) {
    const __m512i order = _mm512_maskz_broadcast_i32x4(0xffff, backwards());
    __m512i sums[3] = {};
    for (int i = kBlocks - 4; i >= 0; i -= 4) {
      __m512i four = _mm512_shuffle_epi8(_mm512_loadu_si512(run + i * kBlockBytes), order);
      if (i == 0) four ^= __m512i{sum_[0], sum_[1]};
      const __m512i keys = _mm512_loadu_si512(powers_ + i);
      sums[0] ^= _mm512_clmulepi64_epi128(four, keys, 0x00);
      sums[1] ^= _mm512_clmulepi64_epi128(four, keys, 0x01) ^ _mm512_clmulepi64_epi128(four, keys, 0x10);
      sums[2] ^= _mm512_clmulepi64_epi128(four, keys, 0x11);
    }
    __m128i parts[3];
    for (int i = 0; i < 3; ++i) {
      parts[i] =
          joined(_mm512_maskz_extracti64x4_epi64(15, sums[i], 0) ^ _mm512_maskz_extracti64x4_epi64(15, sums[i], 1));
    }
    sum_ = reduce(parts[0], parts[1], parts[2]);
  }

  alignas(64) __m128i powers_[kBlocks];  // The highest comes first.
  __m128i sum_{};
  std::byte partial_[kBlockBytes];
  uint64_t bytes_ = 0;
};

#undef MESHCUT_WIDE_GHASH

#else

inline bool has_wide_ghash() { return false; }

struct Ghash {
  void set_key(const HashBlock&) {}
  void add(std::span<const std::byte>) {}
  HashBlock finish() { return {}; }
};

#endif

}  // namespace meshcut
