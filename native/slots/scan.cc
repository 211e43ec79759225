#include "scan.h"

#include <cstring>

namespace meshcut {
namespace {

ScanLines* fastest_loop() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return scan_lines_avx512;
  if (__builtin_cpu_supports("avx2")) return scan_lines_avx2;
#endif
  return scan_lines_portable;
}

// The finalizer of SplitMix64, which is a bijection.
uint64_t mix(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

void Scan::add(const std::byte* from, size_t bytes, std::byte* to) {
  static ScanLines* const scan_lines = fastest_loop();
  const size_t rest = bytes % kLineBytes, whole = bytes - rest;
  scan_lines(from, whole, to, format_, sums_);
  if (rest) {
    std::byte padded[kLineBytes] = {};
    std::memcpy(padded, from + whole, rest);
    scan_lines(padded, kLineBytes, nullptr, format_, sums_);
    if (to) std::memcpy(to + whole, padded, rest);
  }
  bytes_ += bytes;
}

uint64_t Scan::hash(uint64_t earlier) const {
  uint64_t hash = mix(earlier + bytes_);
  for (size_t order = 0; order < kOrders; ++order)
    for (size_t lane = 0; lane < kLanes; ++lane)
      hash = mix(mix(hash + sums_.whole[order][lane]) + sums_.high[order][lane]);
  return hash;
}

}  // namespace meshcut
