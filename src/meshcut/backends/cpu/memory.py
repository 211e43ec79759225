"""Upper bounds on a worker's memory. They are computed from the program alone, so every machine gets the same figures.

XLA's buffer assignment covers arrays and temporaries. The rest is here; journal/worker-memory.md has the measurements.
"""

import math
import re
from collections.abc import Iterable, Mapping, Sequence

from jax.extend.mlir import ir

from meshcut import _kernels
from meshcut.backends.cpu import xla
from meshcut.backends.cpu.hlo import util
from meshcut.backends.cpu.transport import message_plan
from meshcut.backends.executable import Bucket, Executable
from meshcut.sharding import Mesh
from meshcut.sharding.mesh import prime_factors
from meshcut.target import Target

MIB = 1 << 20

IDLE_BYTES = 136 * MIB
"""A forked worker with nothing loaded: Python, JAX, and the pages of their libraries that it comes to touch."""

LAPACK_BYTES = 40 * MIB
"""The same for SciPy and its OpenBLAS, which are loaded only for a program that uses them."""

CALL_OVERHEAD_BYTES = 256 << 10
"""Stacks, and the executor's own state."""

ARRAY_OVERHEAD_BYTES = 10 << 10
"""Rounding up to a page, and the objects that describe an array."""

EMBEDDED_COPIES = 4
"""How many copies a worker keeps of an array that is part of the code: the bundle's, the HLO's and the runtime's, and
one for what malloc cannot return. Large arrays are arguments instead (engines/constants.py)."""
LOADING_COPIES = 5
"""How many more copies of such an array exist while XLA loads the code."""


def scratch_bytes(module: ir.Module) -> int:
    """What kernels allocate behind XLA's back. One runs at a time, and frees its scratch when it ends."""
    return max((_SCRATCH[op.name](op) for op in util.operations(module, *_SCRATCH)), default=0)


def certify(
    code: xla.Code, scratch_bytes: int, arrays: int, buckets: Sequence[Bucket], mesh: Mesh, target: Target
) -> tuple[int, int]:
    """An executable's `peak_bytes` and `loaded_bytes`."""
    running = code.array_bytes + code.temp_bytes + scratch_bytes + CALL_OVERHEAD_BYTES + arrays * ARRAY_OVERHEAD_BYTES
    peak = running + _shared_bytes([code.serialized], buckets, mesh, target)
    return peak, _code_bytes(code)


def _code_bytes(code: xla.Code) -> int:
    """Loaded code keeps its HLO and its buffer assignment, and gives each kernel pages of its own.

    This is at least 1.14 times what each executable that was measured took (journal/worker-memory.md).
    """
    return 4400 * code.instructions + 2800 * code.unfused_instructions + 15_000 * code.kernels + MIB // 2


def peak_bytes(functions: Mapping[str, Executable], mesh: Mesh, target: Target) -> int:
    """For a worker that has all these functions loaded and runs one at a time."""
    executables = functions.values()
    own = max(each.peak_bytes - _shared_bytes([each.code], each.collectives, mesh, target) for each in executables)
    buckets = [bucket for each in executables for bucket in each.collectives]
    loading = LOADING_COPIES * max(each.embedded_bytes for each in executables)
    shared = _shared_bytes([each.code for each in executables], buckets, mesh, target)
    return max(own, loading) + shared + _constant_bytes(list(executables))


def _constant_bytes(executables: Sequence[Executable]) -> int:
    """Returns the memory of the arrays that the functions close over, which stay loaded while any of them runs."""
    hoisted = {constant.identity: constant.data.nbytes for each in executables for constant in each.constants}
    embedded = sum(each.embedded_bytes for each in executables)
    return sum(hoisted.values()) + len(hoisted) * ARRAY_OVERHEAD_BYTES + EMBEDDED_COPIES * embedded


def process_bytes(peak_bytes: int, functions: Mapping[str, Executable]) -> int:
    """The bound on VmHWM, given the bound on all that the worker holds beyond an idle one."""
    loaded = [each.loaded_bytes for each in functions.values()]
    lapack = LAPACK_BYTES if any(uses_lapack(each) for each in functions.values()) else 0
    # Loading takes about as much again, for a moment, but the worker has no arrays yet.
    return IDLE_BYTES + lapack + sum(loaded) + max(peak_bytes, max(loaded) * 5 // 4)


def _shared_bytes(codes: Iterable[bytes], buckets: Sequence[Bucket], mesh: Mesh, target: Target) -> int:
    """The buffers for messages and for packing, which outlast a call and serve every function."""
    multiplies = any(re.search(rb"meshcut_(contract|ragged_contract|transpose)", code) for code in codes)
    return message_plan.buffer_bytes(buckets, mesh, target) + (_kernels.WORKSPACE_BYTES if multiplies else 0)


def uses_lapack(executable: Executable) -> bool:
    return b"lapack_" in executable.code


def _sort_scratch(op: ir.Operation) -> int:
    """A stable sort's buffer has 16 bytes for each operand, for each element of the sorted dimension."""
    if "is_stable" in op.attributes and not ir.BoolAttr(op.attributes["is_stable"]).value:
        return 0
    length = util.shape(op.operands[0])[ir.IntegerAttr(op.attributes["dimension"]).value]
    return 17 * len(op.operands) * length


def _top_k_scratch(op: ir.Operation) -> int:
    """XLA may turn it into a sort of the values and their indices."""
    return 17 * 2 * util.shape(op.operands[0])[-1]


def _fft_scratch(op: ir.Operation) -> int:
    """A copy of the array, and buffers for up to 16 lines at once. Large primes need Bluestein's longer transforms."""
    largest = max(op.operands[0], op.result, key=util.size_bytes)
    complex_bytes = max(util.element_bytes(util.element(value)) for value in (op.operands[0], op.result))
    total = util.size_bytes(largest) + MIB
    for length in filter(None, util.integers(op, "fft_length")):
        copies = 8 if max(prime_factors(length), default=1) > 11 else 3
        lines = -(-max(util.size(op.operands[0]), util.size(op.result)) // length)
        total += copies * min(lines, 16) * length * complex_bytes
    return total


def _linear_algebra_scratch(op: ir.Operation) -> int:
    """LAPACK works on one matrix at a time. OpenBLAS packs pieces of it into a buffer of 32 MiB."""
    largest = max([*op.operands, *op.results], key=_matrix_bytes)
    packing = min(2 * _matrix_bytes(largest), 32 * MIB) + MIB
    if util.call_target(op).removesuffix("_ffi").endswith(_IN_PLACE_ROUTINES):
        return packing + 64 * sum(util.shape(largest)[-2:]) * util.element_bytes(util.element(largest))
    return packing + 8 * _matrix_bytes(largest)


def _matrix_bytes(value: ir.Value) -> int:
    return math.prod(util.shape(value)[-2:]) * util.element_bytes(util.element(value))


def _custom_call_scratch(op: ir.Operation) -> int:
    target = util.call_target(op)
    if target.startswith("lapack_"):
        return _linear_algebra_scratch(op)
    return _top_k_scratch(op) if target.lower().endswith("topk") else 0


_IN_PLACE_ROUTINES = ("potrf", "getrf", "geqrf", "orgqr", "ungqr", "trsm")
"""These need only a panel. No other asks for more than eight matrices."""

_SCRATCH = {
    "stablehlo.sort": _sort_scratch,
    "chlo.top_k": _top_k_scratch,
    "stablehlo.fft": _fft_scratch,
    "stablehlo.custom_call": _custom_call_scratch,
}
