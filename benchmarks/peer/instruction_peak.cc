// Prints the GFLOP/s of one core that issues nothing but multiply-adds, in float32 and in bfloat16. No matmul is faster.
//
//     c++ -O2 -march=native instruction_peak.cc -o instruction_peak && ./instruction_peak
#include <immintrin.h>

#include <chrono>
#include <cstdio>

#if defined(__AVX512F__)
using Floats = __m512;
#else
using Floats = __m256;
#endif

template <class Instruction>
double gflops(int terms, Instruction instruction) {
  constexpr int kChains = 12, kTrips = 100'000'000;  // Independent chains hide the instruction's latency.
  Floats sums[kChains] = {};
  const auto start = std::chrono::steady_clock::now();
  for (int trip = 0; trip < kTrips; ++trip) {
#pragma GCC unroll 12
    for (Floats& sum : sums) instruction(sum, Floats{});
  }
  const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
  return 2.0 * terms * sizeof(Floats) / sizeof(float) * kChains * kTrips / taken.count();
}

int main() {
  const double f32 = gflops(1, [](Floats& sum, Floats x) { asm volatile("vfmadd231ps %1, %1, %0" : "+v"(sum) : "v"(x)); });
  double bf16 = f32;
#if defined(__AVX512BF16__)
  bf16 = gflops(2, [](Floats& sum, Floats x) { asm volatile("vdpbf16ps %1, %1, %0" : "+v"(sum) : "v"(x)); });
#endif
  std::printf("{\"float32\": %.1f, \"bfloat16\": %.1f}\n", f32, bf16 > f32 ? bf16 : f32);
}
