#include "pooling.h"

#include <cstring>

namespace meshcut {
namespace {

namespace ffi = xla::ffi;

using Numbers = ffi::Span<const int64_t>;
using Floats = float __attribute__((vector_size(16)));
using Integers = int32_t __attribute__((vector_size(16)));

// Takes a row of windows, which begin `step` elements apart. It compares four at a time, and so needs no branch.
void unpool_row(const float* image, const float* gradient, float* out, int64_t windows, int64_t step, Numbers taps,
                float sign) {
  const int64_t *const offsets = taps.begin(), count = taps.size();
  for (int64_t first = 0; first < windows; first += 4) {
    const int64_t more = windows - first - 1;
    const float *a = image + first * step, *b = more > 0 ? a + step : a;
    const float *c = more > 1 ? b + step : b, *d = more > 2 ? c + step : c;
    Floats best = Floats{a[*offsets], b[*offsets], c[*offsets], d[*offsets]} * sign;
    Integers chosen{};
    for (int32_t tap = 1; tap < count; ++tap) {
      const int64_t at = offsets[tap];
      const Floats elements = Floats{a[at], b[at], c[at], d[at]} * sign;
      const Integers stays = best >= elements;  // As in XLA, a NaN takes the lead, and loses it to the next element.
      best = stays ? best : elements;
      chosen = stays ? chosen : tap - Integers{};
    }
    for (int64_t i = 0; i < 4 && i <= more; ++i) out[(first + i) * step + offsets[chosen[i]]] += gradient[first + i];
  }
}

// Adds each window's gradient to the first greatest of its elements times `sign`, in the order of the windows.
// In the image, windows begin `steps` apart along each dimension, and have their elements at the offsets `taps`.
ffi::Error unpool(ffi::Buffer<ffi::F32> image, ffi::Buffer<ffi::F32> gradient, ffi::ResultBuffer<ffi::F32> out,
                  Numbers steps, Numbers taps, float sign) {
  std::memset(out->typed_data(), 0, out->size_bytes());
  const auto shape = gradient.dimensions();
  const int64_t windows = shape.back(), rows = gradient.element_count() / windows;
  for (int64_t row = 0; row < rows; ++row) {
    int64_t start = 0;
    for (int64_t dim = shape.size() - 2, rest = row; dim >= 0; rest /= shape[dim--]) {
      start += rest % shape[dim] * steps[dim];
    }
    unpool_row(image.typed_data() + start, gradient.typed_data() + row * windows, out->typed_data() + start, windows,
               steps.back(), taps, sign);
  }
  return ffi::Error::Success();
}

}  // namespace

XLA_FFI_DEFINE_HANDLER_SYMBOL(MeshcutUnpool, unpool,
                              ffi::Ffi::Bind()
                                  .Arg<ffi::Buffer<ffi::F32>>()
                                  .Arg<ffi::Buffer<ffi::F32>>()
                                  .Ret<ffi::Buffer<ffi::F32>>()
                                  .Attr<Numbers>("steps")
                                  .Attr<Numbers>("taps")
                                  .Attr<float>("sign"));

}  // namespace meshcut
