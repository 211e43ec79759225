"""Upper bounds on a worker's memory. They are computed from the program alone, so every machine gets the same figures.

XLA's buffer assignment covers arrays and temporaries. The rest is here; docs/memory.md says how each term was found.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

from jax.extend.mlir import ir

from meshcut import _kernels  # type: ignore[attr-defined]
from meshcut.engines.bundle import Bucket, Executable
from meshcut.engines.native import schedule, xla
from meshcut.engines.native.rewrite import hlo
from meshcut.layout import Links, Mesh

MIB = 1 << 20

IDLE_BYTES = 200 * MIB
"""A worker with nothing loaded: Python, JAX, and the pages of their libraries that a worker comes to touch."""

LAPACK_BYTES = 40 * MIB
"""The same for SciPy and its OpenBLAS, which are loaded only for a program that uses them."""

ARRAY_OVERHEAD_BYTES = 6 << 10
"""Rounding up to a page, and the objects that describe an array."""

CODE_EXPANSION = 8
"""Loaded, an executable is its machine code, its HLO, its thunks, and copies of its constants."""


def call_bytes(code: xla.Code, arrays: int, scratch_bytes: int) -> int:
    """What is held only while a function runs."""
    return code.array_bytes + code.temp_bytes + (arrays + 1) * ARRAY_OVERHEAD_BYTES + scratch_bytes


def loaded_bytes(codes: Iterable[bytes], buckets: Sequence[Bucket], mesh: Mesh, links: Links) -> int:
    """What is held from loading on, whichever function runs."""
    code_bytes = CODE_EXPANSION * sum(len(code) for code in codes)
    return code_bytes + _kernels.WORKSPACE_BYTES + schedule.buffer_bytes(buckets, mesh, links)


def peak_bytes(functions: Mapping[str, Executable], mesh: Mesh, links: Links) -> int:
    """For a worker that has all these functions loaded and runs one at a time."""
    executables = functions.values()
    running = max(each.peak_bytes - loaded_bytes([each.code], each.collectives, mesh, links) for each in executables)
    buckets = [bucket for each in executables for bucket in each.collectives]
    return running + loaded_bytes([each.code for each in executables], buckets, mesh, links)


def process_bytes(peak_bytes: int, functions: Mapping[str, Executable]) -> int:
    """The bound on VmHWM, given the bound on all that the worker holds beyond an idle one."""
    return peak_bytes + IDLE_BYTES + LAPACK_BYTES * any(uses_lapack(each) for each in functions.values())


def uses_lapack(executable: Executable) -> bool:
    return b"lapack_" in executable.code


def scratch_bytes(module: ir.Module) -> int:
    """What kernels allocate behind XLA's back. One runs at a time, and frees its scratch when it ends."""
    return max((_SCRATCH[op.name](op) for op in hlo.operations(module, *_SCRATCH)), default=0)


def _sort_scratch(op: ir.Operation) -> int:
    """A stable sort's buffer has 16 bytes for each operand, for each element of the sorted dimension."""
    length = hlo.shape(op.operands[0])[ir.IntegerAttr(op.attributes["dimension"]).value]
    return 17 * len(op.operands) * length


def _top_k_scratch(op: ir.Operation) -> int:
    """XLA may turn it into a sort of the values and their indices."""
    return 17 * 2 * hlo.shape(op.operands[0])[-1]


def _fft_scratch(op: ir.Operation) -> int:
    """A copy of the larger side, and tables and buffers that grow with each length, most for large primes."""
    lengths = hlo.integers(op, "fft_length")
    largest = max(op.operands[0], op.result, key=hlo.size_bytes)
    return hlo.size_bytes(largest) + 2 * MIB + 64 * sum(lengths) * hlo.element_bytes(hlo.element(largest))


def _linear_algebra_scratch(op: ir.Operation) -> int:
    """LAPACK works on one matrix at a time, and no routine asks for more than eight of the largest."""
    values = [*op.operands, *op.results]
    return 8 * max(math.prod(hlo.shape(value)[-2:]) * hlo.element_bytes(hlo.element(value)) for value in values) + MIB


def _custom_call_scratch(op: ir.Operation) -> int:
    target = hlo.call_target(op)
    if target.startswith("lapack_"):
        return _linear_algebra_scratch(op)
    return _top_k_scratch(op) if target.lower().endswith("topk") else 0


_SCRATCH = {
    "stablehlo.sort": _sort_scratch,
    "chlo.top_k": _top_k_scratch,
    "stablehlo.fft": _fft_scratch,
    "stablehlo.custom_call": _custom_call_scratch,
}
