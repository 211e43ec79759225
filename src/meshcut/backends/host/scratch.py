"""Bounds the scratch memory that XLA's CPU kernels allocate by themselves, which its memory analysis leaves out.

The figures were measured (journal/worker-memory.md), and tests/backends/test_cpu_memory.py holds each to the kernel's.
"""

import math
from collections.abc import Collection

from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.sharding.mesh import prime_factors

MIB = 1 << 20


def scratch_bytes(module: ir.Module) -> int:
    """Returns the scratch of the module's most demanding kernel. One runs at a time, and frees its scratch."""
    return max((_SCRATCH[op.name](op) for op in mlir.operations(module, *_SCRATCH)), default=0)


def expected_opcodes(module: ir.Module) -> set[str]:
    """Returns those of `OPCODES_WITH_SCRATCH` that the operations which were matched here can turn into."""
    names = {op.name for op in mlir.operations(module, *_SCRATCH, *_EXPANDED_TO_MATMULS)}
    return _opcodes_of(names | {"chlo.top_k" for target in mlir.call_targets(module) if _is_top_k(target)})


def _opcodes_of(names: Collection[str]) -> set[str]:
    return {opcode for opcode, sources in OPCODES_WITH_SCRATCH.items() if any(name in names for name in sources)}


def _is_top_k(target: str) -> bool:
    return target.lower().endswith("topk")


def _sort_scratch(op: ir.Operation) -> int:
    """A stable sort has a buffer of 16 bytes for each operand, for each element of the sorted dimension."""
    if "is_stable" in op.attributes and not ir.BoolAttr(op.attributes["is_stable"]).value:
        return 0
    length = mlir.shape(op.operands[0])[ir.IntegerAttr(op.attributes["dimension"]).value]
    return 17 * len(op.operands) * length


def _top_k_scratch(op: ir.Operation) -> int:
    """XLA may turn a top-k into a sort of the values and their indices."""
    return 17 * 2 * mlir.shape(op.operands[0])[-1]


def _fft_scratch(op: ir.Operation) -> int:
    """An FFT copies the array and buffers up to 16 lines. Large primes need Bluestein's longer transforms."""
    largest = max(op.operands[0], op.result, key=mlir.size_bytes)
    complex_bytes = max(mlir.element_bytes(mlir.element(value)) for value in (op.operands[0], op.result))
    total = mlir.size_bytes(largest) + MIB
    for length in filter(None, mlir.integers(op, "fft_length")):
        copies = 8 if max(prime_factors(length), default=1) > 11 else 3
        lines = -(-max(mlir.size(op.operands[0]), mlir.size(op.result)) // length)
        total += copies * min(lines, 16) * length * complex_bytes
    return total


def _linear_algebra_scratch(op: ir.Operation) -> int:
    """LAPACK works on one matrix at a time. OpenBLAS packs pieces of it into a buffer of 32 MiB."""
    largest = max([*op.operands, *op.results], key=_matrix_bytes)
    packing = min(2 * _matrix_bytes(largest), 32 * MIB) + MIB
    if mlir.call_target(op).removesuffix("_ffi").endswith(_IN_PLACE_ROUTINES):
        return packing + 64 * sum(mlir.shape(largest)[-2:]) * mlir.element_bytes(mlir.element(largest))
    return packing + 8 * _matrix_bytes(largest)


def _eigen_scratch(op: ir.Operation) -> int:
    """Eigen repacks the operands of a matmul or a convolution. This is an estimate, since Eigen states no bound."""
    return 2 * sum(mlir.size_bytes(value) for value in (*op.operands, op.result))


def _matrix_bytes(value: ir.Value) -> int:
    return math.prod(mlir.shape(value)[-2:]) * mlir.element_bytes(mlir.element(value))


def _custom_call_scratch(op: ir.Operation) -> int:
    target = mlir.call_target(op)
    if target.startswith("lapack_"):
        return _linear_algebra_scratch(op)
    return _top_k_scratch(op) if _is_top_k(target) else 0


_IN_PLACE_ROUTINES = ("potrf", "getrf", "geqrf", "orgqr", "ungqr", "trsm")
"""These LAPACK routines need only a panel of columns. No other routine asks for more than eight matrices."""

_SCRATCH = {
    "stablehlo.sort": _sort_scratch,
    "chlo.top_k": _top_k_scratch,
    "stablehlo.dot_general": _eigen_scratch,
    "stablehlo.convolution": _eigen_scratch,
    "stablehlo.fft": _fft_scratch,
    "stablehlo.custom_call": _custom_call_scratch,
}

_EXPANDED_TO_MATMULS = ("stablehlo.triangular_solve", "stablehlo.cholesky")
"""JAX uses these for dtypes that LAPACK lacks. XLA expands them into matmuls of small blocks."""

OPCODES_WITH_SCRATCH = {
    "kSort": ("stablehlo.sort", "chlo.top_k"),
    "kFft": ("stablehlo.fft",),
    "kDot": ("stablehlo.dot_general", *_EXPANDED_TO_MATMULS),
    "kConvolution": ("stablehlo.convolution",),
}
"""The HLO opcodes whose kernels allocate scratch, each with the StableHLO operations that it can come from."""
