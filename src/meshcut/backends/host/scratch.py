"""Bounds the scratch memory that XLA's CPU kernels allocate by themselves, which its memory analysis leaves out.

The figures were measured (journal/worker-memory.md), and tests/backends/test_cpu_memory.py holds each to the kernel's.
"""

import functools
import math
import operator
from collections.abc import Collection

from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.jax_compat import SORTS_IN_PLACE
from meshcut.sharding.mesh import prime_factors

MIB = 1 << 20


def scratch_bytes(module: ir.Module) -> int:
    """Returns the scratch of the module's most demanding kernel. One runs at a time, and frees its scratch."""
    return max((_SCRATCH[op.name](op) for op in mlir.operations(module, *_SCRATCH)), default=0)


def concurrent_scratch_bytes(module: ir.Module) -> int:
    """Returns the scratch of a module that runs on many threads, where independent operations run at once.

    A block's operations are covered by chains, in each of which one waits for the other. A chain needs only its largest
    scratch, and the chains add up. A matmul takes all the threads for itself, so only the largest counts.
    """
    functions = ir.SymbolTable(module.operation)

    @functools.cache
    def of_function(name: str) -> int:
        return of_operation(functions[name].operation)

    def of_operation(op: ir.Operation) -> int:
        if op.name == "func.call":
            return of_function(ir.FlatSymbolRefAttr(op.attributes["callee"]).value)
        if op.name in _SCRATCH:
            return 0 if op.name in _MATMULS else _SCRATCH[op.name](op)
        return max((of_block(block) for region in op.regions for block in region.blocks), default=0)

    def of_block(block: ir.Block) -> int:
        chains: dict[int, int] = {}  # The largest scratch of each, by the bit of its last operation.
        waits_for: dict[ir.Value, int] = {}
        for index, op in enumerate(each.operation for each in block.operations):
            earlier = functools.reduce(operator.or_, (waits_for.get(operand, 0) for operand in op.operands), 0)
            if size := of_operation(op):
                last = max((bit for bit in chains if bit & earlier), key=chains.__getitem__, default=0)
                chains[1 << index] = max(chains.pop(last, 0), size)
                earlier |= 1 << index
            waits_for |= dict.fromkeys(op.results, earlier)
        return sum(chains.values())

    return of_function("main") + max(map(_eigen_scratch, mlir.operations(module, *_MATMULS)), default=0)


def kept_bytes(module: ir.Module) -> dict[str, int]:
    """Returns what the module's kernels never free, by name: OpenBLAS's buffer, and the tables of each FFT length."""
    kept = {}
    if calls := [op for op in mlir.operations(module, "stablehlo.custom_call") if _is_lapack(op)]:
        # OpenBLAS packs pieces of two matrices into a buffer of 32 MiB, whose pages stay once they are touched.
        kept["OpenBLAS"] = min(2 * max(_matrix_bytes(_largest_matrix(op)) for op in calls), 32 * MIB) + MIB
    for op in mlir.operations(module, "stablehlo.fft"):
        element_bytes, lengths = _complex_bytes(op), mlir.integers(op, "fft_length")
        is_real = mlir.element(op.operands[0]) != mlir.element(op.result)
        for axis, length in enumerate(lengths, 1):
            kind = "real" if is_real and axis == len(lengths) else "complex"
            copies = 2.5 if _needs_bluestein(length) else 1
            kept[f"{kind} FFT of {length} x {element_bytes}"] = int(copies * length * element_bytes)
    return kept


def expected_opcodes(module: ir.Module) -> set[str]:
    """Returns those of `OPCODES_WITH_SCRATCH` that the operations which were matched here can turn into."""
    names = {op.name for op in mlir.operations(module, *_SCRATCH, *_EXPANDED_TO_MATMULS)}
    return _opcodes_of(names | {"chlo.top_k" for target in mlir.call_targets(module) if _is_top_k(target)})


def _opcodes_of(names: Collection[str]) -> set[str]:
    return {opcode for opcode, sources in OPCODES_WITH_SCRATCH.items() if any(name in names for name in sources)}


def _is_top_k(target: str) -> bool:
    return target.lower().endswith("topk")


def _sort_scratch(op: ir.Operation) -> int:
    """A stable sort has 16 bytes for each operand and element of a line. An unstable one may copy and index it."""
    length = mlir.shape(op.operands[0])[ir.IntegerAttr(op.attributes["dimension"]).value]
    if "is_stable" not in op.attributes or ir.BoolAttr(op.attributes["is_stable"]).value:
        return 17 * len(op.operands) * length
    return 0 if SORTS_IN_PLACE else (9 + sum(mlir.element_bytes(mlir.element(each)) for each in op.operands)) * length


def _top_k_scratch(op: ir.Operation) -> int:
    """XLA may turn a top-k into a sort of the values and their indices."""
    return 17 * 2 * mlir.shape(op.operands[0])[-1]


def _fft_scratch(op: ir.Operation) -> int:
    """An FFT copies the array and buffers up to 16 lines. Large primes need Bluestein's longer transforms."""
    largest = max(op.operands[0], op.result, key=mlir.size_bytes)
    total = mlir.size_bytes(largest) + MIB
    for length in filter(None, mlir.integers(op, "fft_length")):
        copies = 8 if _needs_bluestein(length) else 3
        lines = -(-max(mlir.size(op.operands[0]), mlir.size(op.result)) // length)
        total += copies * min(lines, 16) * length * _complex_bytes(op)
    return total


def _complex_bytes(fft: ir.Operation) -> int:
    return max(mlir.element_bytes(mlir.element(value)) for value in (fft.operands[0], fft.result))


def _needs_bluestein(length: int) -> bool:
    return length > 1 and max(prime_factors(length)) > 11


def _linear_algebra_scratch(op: ir.Operation) -> int:
    """LAPACK works on one matrix at a time."""
    largest, routine = _largest_matrix(op), mlir.call_target(op).removesuffix("_ffi")
    element_bytes = mlir.element_bytes(mlir.element(largest))
    if routine.endswith(_IN_PLACE_ROUTINES):
        rows, columns = (1, 1, *mlir.shape(largest))[-2:]
        return (64 * columns + min(64, columns) * rows) * element_bytes
    panel_bytes = 0
    if routine.endswith(_REFLECTING_ROUTINES):
        rows, columns = mlir.shape(op.results[0])[-2:]
        is_from_the_left = mlir.shape(op.operands[0])[-2] == rows
        panel_bytes = 64 * (columns if is_from_the_left else rows) * element_bytes
    return max(8 * _matrix_bytes(largest), panel_bytes)


def _eigen_scratch(op: ir.Operation) -> int:
    """Eigen repacks the operands of a matmul or a convolution. This is an estimate, since Eigen states no bound."""
    return 2 * sum(mlir.size_bytes(value) for value in (*op.operands, op.result))


def _is_lapack(call: ir.Operation) -> bool:
    return mlir.call_target(call).startswith("lapack_")


def _largest_matrix(call: ir.Operation) -> ir.Value:
    return max([*call.operands, *call.results], key=_matrix_bytes)


def _matrix_bytes(value: ir.Value) -> int:
    return math.prod(mlir.shape(value)[-2:]) * mlir.element_bytes(mlir.element(value))


def _custom_call_scratch(op: ir.Operation) -> int:
    if _is_lapack(op) or mlir.call_target(op) == "tridiagonal_solve_perturbed_ffi":
        return _linear_algebra_scratch(op)
    return _top_k_scratch(op) if _is_top_k(mlir.call_target(op)) else 0


_IN_PLACE_ROUTINES = ("potrf", "getrf", "geqrf", "orgqr", "ungqr", "trsm")
"""These LAPACK routines need only a panel of columns. The others ask for at most eight matrices, except the next."""

_REFLECTING_ROUTINES = ("geqp3", "ormqr", "unmqr")
"""These reserve a row of a panel for each vector that they reflect, however short that is."""

_MATMULS = ("stablehlo.dot_general", "stablehlo.convolution")

_SCRATCH = {
    "stablehlo.sort": _sort_scratch,
    "chlo.top_k": _top_k_scratch,
    **dict.fromkeys(_MATMULS, _eigen_scratch),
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
