#include "threefry.h"

#include <bit>
#include <cstdint>

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

using Key = ffi::BufferR0<ffi::U32>;
using Words = ffi::Buffer<ffi::U32>;

#if defined(__x86_64__)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
void hash_in_place(uint32_t key0, uint32_t key1, uint32_t* __restrict firsts, uint32_t* __restrict seconds,
                   size_t count) {
  constexpr int kRotations[] = {13, 15, 26, 6, 17, 29, 16, 24};
  const uint32_t keys[] = {key0, key1, key0 ^ key1 ^ 0x1BD11BDA};
  for (size_t i = 0; i < count; ++i) {
    uint32_t first = firsts[i] + key0, second = seconds[i] + key1;
#pragma GCC unroll 20
    for (int round = 0; round < 20; ++round) {
      first += second;
      second = std::rotl(second, kRotations[round % 8]) ^ first;
      if (round % 4 == 3) {
        const int injection = round / 4 + 1;
        first += keys[injection % 3];
        second += keys[(injection + 1) % 3] + injection;
      }
    }
    firsts[i] = first;
    seconds[i] = second;
  }
}

// The counters share their memory with the results.
ffi::Error threefry(Key key0, Key key1, ffi::RemainingArgs, ffi::Result<Words> firsts, ffi::Result<Words> seconds) {
  hash_in_place(*key0.typed_data(), *key1.typed_data(), firsts->typed_data(), seconds->typed_data(),
                firsts->element_count());
  return ffi::Error::Success();
}

}  // namespace

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutThreefry, threefry,
                              ffi::Ffi::Bind().Arg<Key>().Arg<Key>().RemainingArgs().Ret<Words>().Ret<Words>());

}  // namespace meshcut
