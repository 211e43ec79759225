// The inner loop of a Scan. This file is compiled once for each instruction set, and all give the same sums.

#include <cstring>

#include "scan.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace meshcut {
namespace {

constexpr size_t kPrefetchBytes = 4096;

// An ordinary store would first read the line that it replaces, which doubles the time of a copy.
#if defined(__AVX512F__)
using Words = uint64_t __attribute__((vector_size(64)));
void stream(std::byte* to, Words words) { _mm512_stream_si512(reinterpret_cast<__m512i*>(to), (__m512i)words); }
#elif defined(__AVX2__)
using Words = uint64_t __attribute__((vector_size(32)));
void stream(std::byte* to, Words words) { _mm256_stream_si256(reinterpret_cast<__m256i*>(to), (__m256i)words); }
#elif defined(__x86_64__)
using Words = uint64_t __attribute__((vector_size(16)));
void stream(std::byte* to, Words words) { _mm_stream_si128(reinterpret_cast<__m128i*>(to), (__m128i)words); }
#else
using Words = uint64_t __attribute__((vector_size(16)));
void stream(std::byte* to, Words words) { std::memcpy(to, &words, sizeof words); }
#endif

constexpr size_t kParts = kLineBytes / sizeof(Words);

}  // namespace

void MESHCUT_SCAN_LINES(const std::byte* from, size_t bytes, std::byte* to, FloatFormat format, Sums& sums) {
  // Adding this to a float's magnitude sets its sign bit exactly if the magnitude is above infinity's.
  const uint64_t magnitudes = ~format.signs, headroom = magnitudes - format.infinities;
  Words whole[kOrders][kParts], high[kOrders][kParts], nans{};
  std::memcpy(whole, sums.whole, sizeof whole);
  std::memcpy(high, sums.high, sizeof high);
  for (size_t line = 0; line < bytes; line += kLineBytes) {
    __builtin_prefetch(from + line + kPrefetchBytes, 0, 2);
    for (size_t part = 0; part < kParts; ++part) {
      Words words;
      std::memcpy(&words, from + line + part * sizeof words, sizeof words);
      whole[2][part] += whole[1][part] += whole[0][part] += words;
      high[2][part] += high[1][part] += high[0][part] += words >> 32;
      nans |= (words & magnitudes) + headroom;
      if (to) stream(to + line + part * sizeof words, words);
    }
  }
  std::memcpy(sums.whole, whole, sizeof whole);
  std::memcpy(sums.high, high, sizeof high);
  for (size_t lane = 0; lane < kLanes / kParts; ++lane) sums.has_nan |= (nans[lane] & format.signs) != 0;
#if defined(__x86_64__)
  if (to) _mm_sfence();
#endif
}

}  // namespace meshcut
