"""Bounds the memory of a worker on CPUs. The figures follow from the program alone, so every machine gets the same.

`peak_bytes` is a bound: XLA's buffer assignment, plus what this module and `scratch` add. The rest of `process_bytes`
is an estimate of an idle worker, fitted to measurements (journal/worker-memory.md). A worker compares the estimate with
the kernel's figure once it has loaded the program, and refuses to take a step if the estimate was too low.
"""

import math
import os
from collections.abc import Collection

from meshcut.backends.executable import Executable
from meshcut.backends.host.compiler import Code
from meshcut.backends.interface import MemoryBounds
from meshcut.errors import BadInput
from meshcut.jax_compat import HAS_LARGER_IMPORTS

MIB = 1 << 20

IDLE_BYTES = (160 if HAS_LARGER_IMPORTS else 136) * MIB
"""The estimate for a worker with nothing loaded: Python, JAX, and the pages of their libraries that it touches."""

LAPACK_BYTES = 40 * MIB
"""The same for SciPy and its OpenBLAS, which are loaded only for a program that uses them."""

CALL_OVERHEAD_BYTES = 256 << 10
"""What a call needs for stacks and for the executor's own state."""

ARRAY_OVERHEAD_BYTES = 10 << 10
"""What each array needs for being rounded up to a page, and for the objects that describe it."""

EMBEDDED_COPIES = 4
"""How many copies a worker keeps of an array that is part of the code: the bundle's, the HLO's and the runtime's, and
one for what malloc cannot return. Large arrays are arguments instead (see `constants`)."""

LOADING_COPIES = 5
"""How many more copies of such an array exist while XLA loads the code."""

ALIAS_BYTES = 330
"""What loaded code keeps for each of `Code.aliases`."""

DEPENDENCY_BYTES = 32
"""What XLA needs, while it loads a sequence of operations, for each pair of them that use the same buffer."""


def call_bytes(code: Code, scratch_bytes: int, num_arrays: int) -> int:
    """Bounds the arguments, results, temporaries and scratch of one call."""
    return code.array_bytes + code.temp_bytes + scratch_bytes + CALL_OVERHEAD_BYTES + num_arrays * ARRAY_OVERHEAD_BYTES


def code_bytes(code: Code, kernels: int) -> tuple[int, int]:
    """Estimates the memory of loaded code, and how much more it takes while it loads.

    The code keeps its HLO and gives each kernel pages of its own, and loading briefly takes about as much again. That
    part is a linear regression over 29 executables, scaled up to at least 1.14 times what each of them took. The other
    two grow with the square of a program's length. In a long chain, every pair of operations can share a buffer.
    """
    linear = 4400 * code.instructions + 2800 * code.unfused_instructions + 15_000 * kernels + MIB // 2
    return linear + ALIAS_BYTES * code.aliases, linear * 5 // 4 + DEPENDENCY_BYTES * math.comb(code.thunks, 2)


def worker_bounds(executables: Collection[Executable], held_bytes: int) -> MemoryBounds:
    """Bounds a worker that has loaded these executables, runs one at a time, and holds `held_bytes` besides."""
    running = max(each.peak_bytes for each in executables)
    loading_constants = LOADING_COPIES * max(each.embedded_bytes for each in executables)
    constants = _constant_bytes(executables)
    peak_bytes = max(running, loading_constants) + constants + _kept_bytes(executables) + held_bytes

    code = sum(each.loaded_bytes for each in executables)
    idle = idle_bytes() + (LAPACK_BYTES if any(each.uses_lapack for each in executables) else 0) + code
    # Of `peak_bytes`, the constants and some of the objects that describe arrays exist as soon as the code is loaded.
    descriptions = ARRAY_OVERHEAD_BYTES * max(len(each.inputs) + len(each.outputs) for each in executables)
    loaded = constants + descriptions // 2
    # A worker has no state yet while it loads.
    process_bytes = idle + max(peak_bytes, loaded + max(each.loading_bytes for each in executables))
    return MemoryBounds(peak_bytes, process_bytes, process_bytes - peak_bytes + loaded)


def idle_bytes(usual_bytes: int = IDLE_BYTES) -> int:
    """Returns the estimate for a worker with nothing loaded, which `MESHCUT_IDLE_MIB` overrides."""
    # Raising it lets workers start whose Python or libraries are unusually large, and gains no speed. It is unset
    # because it loosens the bound. Set it when a worker's refusal says so (journal/switches.md).
    given = os.environ.get("MESHCUT_IDLE_MIB", str(usual_bytes // MIB))
    if not given.isdecimal():
        raise BadInput(f"MESHCUT_IDLE_MIB is {given!r}. Set it to a whole number of MiB, such as 200.")
    return int(given) * MIB


def _kept_bytes(executables: Collection[Executable]) -> int:
    """Returns what libraries keep after the calls of all these functions."""
    names = {name for each in executables for name in each.kept_bytes}
    return sum(max(each.kept_bytes.get(name, 0) for each in executables) for name in names)


def _constant_bytes(executables: Collection[Executable]) -> int:
    """Returns the memory of the arrays that the functions close over, which stay loaded while any of them runs."""
    hoisted = {constant.identity: constant.data.nbytes for each in executables for constant in each.constants}
    embedded = sum(each.embedded_bytes for each in executables)
    return sum(hoisted.values()) + len(hoisted) * ARRAY_OVERHEAD_BYTES + EMBEDDED_COPIES * embedded
