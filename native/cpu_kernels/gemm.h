// A matrix product whose rows, columns and depth are each a nest of strided axes.
//
// Any dot_general, with its operands and result in any dimension order, is such a product. So is a convolution of a
// padded input: its window and its output position are two axes that stride over the same dimension.
//
// Every element is summed in one order, whatever the instruction set or cache size: the depth is cut into runs of
// kDepthBlock, each run is a chain of fused multiply-adds from zero, and the runs are added in turn.
#pragma once

#include <cstdint>

namespace meshcut {

inline constexpr int64_t kDepthBlock = 512;
// The wide sums of a 16-bit result, and what each of the two threads packs.
inline constexpr int64_t kSumsBytes = 1 << 20, kThreadBytes = 1344 << 10;
inline constexpr int64_t kWorkspaceBytes = kSumsBytes + 2 * kThreadBytes;

enum class Element { kF16, kBF16, kF32, kF64, kInt32, kInt64 };

// Strides are in elements, and are zero for an array that does not have the axis.
struct Axis {
  int64_t size, lhs, rhs, out;
};

// Axes counted as one index, the last one fastest. Only positions from begin up to end take part.
struct Nest {
  const Axis* axes;
  int64_t rank, begin, end;
};

struct Product {
  Element operand_type, out_type;  // The same, or 16-bit operands with an f32 result.
  const void* lhs;
  const void* rhs;
  void* out;
  Nest batch, rows, columns, depth;  // With no depth at all, it is the copy of transpose.h.
  bool accumulate;                   // Add to what `out` holds. Not for 16-bit results.
};

struct Workspace {
  char* memory;         // kWorkspaceBytes, aligned to a cache line.
  int64_t cache_bytes;  // The second-level cache. It decides speed only.
};

void gemm_portable(const Product& product, const Workspace& workspace);
void gemm_avx2(const Product& product, const Workspace& workspace);
void gemm_avx512(const Product& product, const Workspace& workspace);

}  // namespace meshcut
