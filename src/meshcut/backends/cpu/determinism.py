"""What decides the bits that a run computes, besides its program. A run records it, and every machine must match it.

Products need no entry but their version: our kernel sums in one order on every instruction set. This module does not
import JAX, because workers need their environment before that.
"""

import ctypes
import hashlib
import platform
import struct
from collections.abc import Iterable, Mapping
from functools import cache
from importlib import metadata
from pathlib import Path

from meshcut.errors import BadInput

KERNELS_VERSION = "3"
"""To be raised by any change to the rewrites, the kernels or XLA's options that changes a result's bits."""

_AVX2 = {"avx2", "fma", "f16c", "bmi2", "movbe"}
_CPU_FLAGS = {"avx512": _AVX2 | {"avx512f", "avx512cd", "avx512vl", "avx512bw", "avx512dq"}, "avx2": _AVX2}
"""The instruction sets that XLA's code can be held to, best first."""

_COMPILER_MALLOC = ":".join(
    f"glibc.malloc.{setting}"
    for setting in ("hugetlb=1", "top_pad=0x4000000", "arena_max=1", "mxfast=0", "tcache_count=4096")
)
"""XLA's passes chase pointers among millions of small objects: give them huge pages, and do not merge free chunks."""


def detect() -> dict[str, str]:
    """For a new run that is compiled on this machine."""
    return {"isa": _instruction_sets()[0], **_libraries()}


def check(numerics: Mapping[str, str], extensions: Iterable[str] = ()) -> None:
    """Refuses a machine that would not compute the same bits, or would stop at an instruction that it lacks."""
    problems = [
        f"{name} is {here} here, and the run has {numerics.get(name)}"
        for name, here in _libraries().items()
        if numerics.get(name) != here
    ]
    if numerics["isa"] not in _instruction_sets():
        problems.append(f"the run's code needs {numerics['isa']}, and this processor has {_instruction_sets()[0]}")
    elif missing := sorted(set(extensions) - processor_flags()):
        problems.append(f"the run's code uses {', '.join(missing)}, which this processor lacks")
    if problems:
        raise BadInput(
            f"{platform.node()} cannot reproduce this run's results bit for bit: {'; '.join(problems)}.\n"
            "Use a machine that matches, or start a new run from the oldest machine that will take part."
        )


def worker_environment() -> dict[str, str]:
    """For a worker, from before it imports NumPy or JAX. The number of threads changes the order of sums."""
    environment = {
        "JAX_PLATFORMS": "cpu",
        "PJRT_NPROC": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "XLA_FLAGS": "",
        # XLA logs an error for each feature of the compiling processor that this one lacks, used or not.
        "TF_CPP_MIN_LOG_LEVEL": "3",
    }
    if "avx2" in _instruction_sets():
        environment["OPENBLAS_CORETYPE"] = "Haswell"  # For LAPACK, which would otherwise choose by processor model.
    return environment


def compiler_environment(numerics: Mapping[str, str]) -> dict[str, str]:
    """For the process in which XLA compiles."""
    flags = [
        "--xla_cpu_enable_platform_dependent_math=false",
        # YNNPACK chooses its kernels at run time, and allocates scratch that XLA does not report.
        "--xla_cpu_experimental_ynn_fusion_type=",
        "--xla_disable_hlo_passes=tree_reduction_rewriter",  # See rewrite/reduce.py.
        "--xla_cpu_scheduler_type=CPU_SCHEDULER_TYPE_MEMORY_OPTIMIZED",
    ]
    if numerics["isa"] in _CPU_FLAGS:
        flags.append(f"--xla_cpu_max_isa={numerics['isa'].upper()}")
    return worker_environment() | {"XLA_FLAGS": " ".join(flags), "GLIBC_TUNABLES": _COMPILER_MALLOC}


@cache
def processor_flags() -> frozenset[str]:
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    return frozenset(flag for line in lines if line.startswith(("flags", "Features")) for flag in line.split())


@cache
def _instruction_sets() -> list[str]:
    """Best first. A processor that has none of the known ones can only match its own kind."""
    flags = processor_flags()
    known = [name for name, needed in _CPU_FLAGS.items() if needed <= flags]
    return known or [f"{platform.machine()}-{hashlib.sha256(' '.join(sorted(flags)).encode()).hexdigest()[:8]}"]


@cache
def _libraries() -> dict[str, str]:
    return {
        "kernels": KERNELS_VERSION,
        "jaxlib": metadata.version("jaxlib"),
        "scipy": metadata.version("scipy"),
        "libm": _libm_fingerprint(),
    }


def _libm_fingerprint() -> str:
    """XLA's code calls the system's libm. Most releases of it agree, so compare what it computes, not its version."""
    libm = ctypes.CDLL("libm.so.6")
    digest = hashlib.sha256()
    for suffix, kind in (("f", ctypes.c_float), ("", ctypes.c_double)):
        for name in ("sin", "cos", "tan", "exp", "expm1", "log", "log1p", "tanh", "erf", "cbrt", "pow", "atan2"):
            function = ctypes.CFUNCTYPE(kind, kind, kind)((name + suffix, libm))  # Most ignore the second argument.
            results = [function(index * index / 997, 1.7) for index in range(1, 257)]
            digest.update(struct.pack("256d", *results))
    return digest.hexdigest()[:12]
