// Issues nothing but multiply-adds on every core that it may use, until it is killed. No matmul is faster.
// It logs a step for each 100 GFLOP, so that turns.py can time it beside a training.
//
//     c++ -O2 -std=c++20 -march=native -pthread instruction_peak.cc -o instruction_peak
//     ./instruction_peak float32 --run-dir RUN
#include <immintrin.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#if defined(__AVX512F__)
using Floats = __m512;
#else
using Floats = __m256;
#endif

constexpr int64_t kStepFlops = 100'000'000'000, kTrips = 100'000;

// Each of these issues instructions for a moment, and returns their number of floating-point operations.

int64_t on_vectors(int terms, auto instruction) {
  constexpr int kChains = 12;  // Independent chains hide the instruction's latency.
  Floats sums[kChains] = {};
  for (int trip = 0; trip < kTrips; ++trip) {
#pragma GCC unroll 12
    for (Floats& sum : sums) instruction(sum, Floats{});
  }
  return 2 * terms * sizeof(Floats) / sizeof(float) * kChains * kTrips;
}

int64_t multiply_adds() {
  return on_vectors(1, [](Floats& sum, Floats x) { asm volatile("vfmadd231ps %1, %1, %0" : "+v"(sum) : "v"(x)); });
}

int64_t bfloat16_products() {
#if defined(__AMX_BF16__)
  static const bool is_allowed = syscall(SYS_arch_prctl, 0x1023, 18) == 0;
  static constexpr struct {
    uint8_t palette = 1, reserved[15] = {};
    uint16_t row_bytes[16] = {64, 64, 64, 64, 64, 64};
    uint8_t rows[16] = {16, 16, 16, 16, 16, 16};
  } kShapes;
  if (!is_allowed) return multiply_adds();
  asm volatile("ldtilecfg %0" ::"m"(kShapes));
  for (int trip = 0; trip < kTrips / 10; ++trip) {
    _tile_dpbf16ps(0, 4, 5);
    _tile_dpbf16ps(1, 4, 5);
    _tile_dpbf16ps(2, 4, 5);
    _tile_dpbf16ps(3, 4, 5);
  }
  return 2 * 16 * 16 * 32 * 4 * kTrips / 10;
#elif defined(__AVX512BF16__)
  return on_vectors(2, [](Floats& sum, Floats x) { asm volatile("vdpbf16ps %1, %1, %0" : "+v"(sum) : "v"(x)); });
#else
  return multiply_adds();
#endif
}

int main(int count, char** arguments) {
  const auto issue = arguments[1] == std::string("bfloat16") ? bfloat16_products : multiply_adds;
  const std::filesystem::path folder = arguments[count - 1];
  std::filesystem::create_directories(folder);
  FILE* events = std::fopen((folder / "events.jsonl").c_str(), "w");
  std::atomic<int64_t> done = 0;
  const auto work = [&] {
    while (true) {
      const int64_t flops = issue(), before = done.fetch_add(flops), step = (before + flops) / kStepFlops;
      if (step == before / kStepFlops) continue;
      const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
      std::fprintf(events, "{\"event\": \"step\", \"step\": %ld, \"time\": %f, \"metrics\": {}}\n", step, now.count());
      std::fflush(events);
    }
  };
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  std::vector<std::jthread> threads;
  for (int core = 0; core < CPU_COUNT(&cores); ++core) threads.emplace_back(work);
}
