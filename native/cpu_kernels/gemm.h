// A general matrix multiplication (GEMM) whose rows, columns and depth are each a nest of strided loops.
//
// Any dot_general, with its operands and result in any dimension order, is such a contraction. So is a convolution of a
// padded input: its window and its output position are two axes that stride over the same dimension.
//
// Every element is summed in one order, whatever the instruction set or cache size: the depth is cut into runs of
// kDepthBlock, each run is a chain of fused multiply-adds from zero, and the runs are added in turn.
// A run of bfloat16 takes its terms in the order 1, 0, 3, 2 and so on, as the processor's dot product does.
//
// Or it takes them in the grouped order, as AMX does: in each group of 32 terms, the even ones and the odd ones are
// each a chain from zero, and the sum of the two chains is added to the run's. Every instruction set can follow both
// orders.
#pragma once

#include <cstdint>

namespace meshcut {

inline constexpr int64_t kDepthBlock = 512, kGroupTerms = 32;
// The workspace holds the f32 sums of a 16-bit result, and the packed operands of each of the two threads.
inline constexpr int64_t kSumsBytes = 1 << 20, kThreadBytes = 1344 << 10;
inline constexpr int64_t kWorkspaceBytes = kSumsBytes + 2 * kThreadBytes;

enum class Element { kF16, kBF16, kGroupedBF16, kF32, kF64, kInt8, kInt32, kInt64 };

// One loop, with its stride in each array. Strides are in elements, and are zero for an array that lacks the axis.
struct Axis {
  int64_t size, lhs, rhs, out;
};

// Several axes that are counted as one index, the last one fastest. Only positions from begin up to end take part.
struct Nest {
  const Axis* axes;
  int64_t rank, begin, end;
};

// The arguments of out[batch, rows, columns] = sum over depth of lhs[batch, rows, depth] * rhs[batch, depth, columns].
struct Contraction {
  Element operand_type, out_type;  // These are equal, or narrow operands have a result of 32 bits.
  const void* lhs;
  const void* rhs;
  void* out;
  Nest batch, rows, columns, depth;  // With no depth axis, this is the copy in transpose.h.
  bool accumulate;                   // Whether to add to what `out` holds. It must be false for 16-bit results.
};

// The scratch memory that a contraction may use.
struct Workspace {
  char* memory;         // kWorkspaceBytes, aligned to a cache line.
  int64_t cache_bytes;  // The size of the second-level cache. It affects only speed.
};

// These compute the same bits, each with a different instruction set.
void gemm_portable(const Contraction& contraction, const Workspace& workspace);
void gemm_avx2(const Contraction& contraction, const Workspace& workspace);
void gemm_avx512(const Contraction& contraction, const Workspace& workspace);
void gemm_avx512_vnni(const Contraction& contraction, const Workspace& workspace);  // Only for int8.
void gemm_avx512_bf16(const Contraction& contraction, const Workspace& workspace);  // Only for bfloat16.
void gemm_amx(const Contraction& contraction, const Workspace& workspace);          // Only for grouped bfloat16.

}  // namespace meshcut
