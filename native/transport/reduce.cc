#include "reduce.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <type_traits>

namespace meshcut {
namespace {

// Replaces every NaN by the same one. Which NaN an operation returns depends on the instruction, and so on where a
// message happened to be cut.
template <typename T>
T canonical(T value) {
  if constexpr (std::is_floating_point_v<T>) return value == value ? value : std::numeric_limits<T>::quiet_NaN();
  return value;
}

// A format says how elements are stored, and in which type they are reduced.
template <typename T>
struct Plain {
  using Stored = T;
  static T widen(T value) { return value; }
  static T narrow(T value) { return canonical(value); }
};

struct BFloat16 {
  using Stored = uint16_t;
  static float widen(uint16_t bits) { return std::bit_cast<float>(uint32_t{bits} << 16); }
  static uint16_t narrow(float value) {
    uint32_t bits = std::bit_cast<uint32_t>(canonical(value));
    return (bits + 0x7fff + (bits >> 16 & 1)) >> 16;  // To nearest, ties to even.
  }
};

struct Float16 {
  using Stored = uint16_t;
  static constexpr uint32_t kRebias = (127 - 15) << 23;

  static float widen(uint16_t bits) {
    uint32_t magnitude = bits & 0x7fff;
    float value = magnitude < 0x400    ? static_cast<float>(magnitude) * 0x1p-24f
                  : magnitude < 0x7c00 ? std::bit_cast<float>((magnitude << 13) + kRebias)
                                       : std::bit_cast<float>(magnitude << 13 | 0x7f800000);
    return bits & 0x8000 ? -value : value;
  }

  static uint16_t narrow(float value) {
    if (value != value) return 0x7e00;
    uint32_t packets = std::signbit(value) ? 0x8000 : 0;
    float magnitude = std::fabs(value);
    if (magnitude >= 65520.0f) return packets | 0x7c00;
    // Floats next to one half are 2^-24 apart, as subnormal halves are, so the addition does the rounding.
    if (magnitude < 0x1p-14f) return packets | (std::bit_cast<uint32_t>(magnitude + 0.5f) & 0x7ff);
    uint32_t bits = std::bit_cast<uint32_t>(magnitude) - kRebias;
    return packets | (bits + 0xfff + (bits >> 13 & 1)) >> 13;
  }
};

// Unlike std::complex, this multiplies by the textbook formula and has an order, as in XLA.
template <typename T>
struct Complex {
  T real, imag;

  using Stored = Complex;
  static Complex widen(Complex value) { return value; }
  static Complex narrow(Complex value) { return {canonical(value.real), canonical(value.imag)}; }

  Complex operator+(Complex other) const { return {real + other.real, imag + other.imag}; }
  Complex operator*(Complex other) const {
    return {real * other.real - imag * other.imag, real * other.imag + imag * other.real};
  }
  bool operator==(const Complex&) const = default;
  bool operator<(Complex other) const { return real == other.real ? imag < other.imag : real < other.real; }
};

// Integers wrap. They are widened first, because C++ would promote small ones to a signed int.
template <typename T>
using Arithmetic = std::conditional_t<std::is_integral_v<T>, uint64_t, T>;

template <typename T>
bool is_nan(T value) {
  return !(value == value);
}

// -0 counts as less than +0, so that the order of the terms does not matter.
template <typename T>
bool less(T a, T b) {
  if constexpr (std::is_floating_point_v<T>) return a < b || (a == b && std::signbit(a));
  return a < b;
}

constexpr auto kSum = []<typename T>(T a, T b) { return T(Arithmetic<T>(a) + Arithmetic<T>(b)); };
constexpr auto kProd = []<typename T>(T a, T b) { return T(Arithmetic<T>(a) * Arithmetic<T>(b)); };
constexpr auto kMax = []<typename T>(T a, T b) { return less(a, b) || is_nan(b) ? b : a; };
constexpr auto kMin = []<typename T>(T a, T b) { return less(b, a) || is_nan(b) ? b : a; };
constexpr auto kAnd = [](uint8_t a, uint8_t b) { return uint8_t(a & b); };
constexpr auto kOr = [](uint8_t a, uint8_t b) { return uint8_t(a | b); };
constexpr auto kXor = [](uint8_t a, uint8_t b) { return uint8_t(a ^ b); };

// Reduces the terms in tiles that stay in the first-level cache, so that memory sees each term and the result once.
template <typename Format, auto op>
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__SANITIZE_THREAD__)  // It would choose too early for that.
[[gnu::target_clones("avx2", "default")]]
#endif
void reduce(std::byte* out, std::span<const std::byte* const> terms, size_t bytes) {
  using Stored = typename Format::Stored;
  constexpr size_t kTile = 1024 / sizeof(Stored);
  decltype(Format::widen({})) totals[kTile];
  for (size_t start = 0, elements = bytes / sizeof(Stored); start < elements; start += kTile) {
    size_t count = std::min(kTile, elements - start);
    auto load = [start](const std::byte* term, size_t index) {
      Stored value;
      std::memcpy(&value, term + (start + index) * sizeof value, sizeof value);
      return Format::widen(value);
    };
    const std::byte *first = terms[0], *second = terms[1];
    for (size_t i = 0; i < count; ++i) totals[i] = op(load(first, i), load(second, i));
    for (const std::byte* term : terms.subspan(2)) {
      for (size_t i = 0; i < count; ++i) totals[i] = op(totals[i], load(term, i));
    }
    for (size_t i = 0; i < count; ++i) {
      Stored value = Format::narrow(totals[i]);
      std::memcpy(out + (start + i) * sizeof value, &value, sizeof value);
    }
  }
}

template <typename Format>
ReduceFunction arithmetic(std::string_view reduce_op) {
  if (reduce_op == "sum") return reduce<Format, kSum>;
  if (reduce_op == "prod") return reduce<Format, kProd>;
  if (reduce_op == "max") return reduce<Format, kMax>;
  if (reduce_op == "min") return reduce<Format, kMin>;
  return nullptr;
}

}  // namespace

ReduceFunction find_reduce_function(std::string_view dtype, std::string_view reduce_op) {
  if (reduce_op == "and") return reduce<Plain<uint8_t>, kAnd>;
  if (reduce_op == "or") return reduce<Plain<uint8_t>, kOr>;
  if (reduce_op == "xor") return reduce<Plain<uint8_t>, kXor>;
  if (dtype == "bool") return arithmetic<Plain<uint8_t>>(reduce_op == "sum" ? "max" : reduce_op);
  if (dtype == "int8") return arithmetic<Plain<int8_t>>(reduce_op);
  if (dtype == "int16") return arithmetic<Plain<int16_t>>(reduce_op);
  if (dtype == "int32") return arithmetic<Plain<int32_t>>(reduce_op);
  if (dtype == "int64") return arithmetic<Plain<int64_t>>(reduce_op);
  if (dtype == "uint8") return arithmetic<Plain<uint8_t>>(reduce_op);
  if (dtype == "uint16") return arithmetic<Plain<uint16_t>>(reduce_op);
  if (dtype == "uint32") return arithmetic<Plain<uint32_t>>(reduce_op);
  if (dtype == "uint64") return arithmetic<Plain<uint64_t>>(reduce_op);
  if (dtype == "float16") return arithmetic<Float16>(reduce_op);
  if (dtype == "bfloat16") return arithmetic<BFloat16>(reduce_op);
  if (dtype == "float32") return arithmetic<Plain<float>>(reduce_op);
  if (dtype == "float64") return arithmetic<Plain<double>>(reduce_op);
  if (dtype == "complex64") return arithmetic<Complex<float>>(reduce_op);
  if (dtype == "complex128") return arithmetic<Complex<double>>(reduce_op);
  return nullptr;
}

}  // namespace meshcut
