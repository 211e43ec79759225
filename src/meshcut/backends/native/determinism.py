"""Pins everything besides the program that decides a run's bits, so that different machines compute the same ones.

A run records its numerics: the instruction set, and the versions of the libraries that compute. Every worker compares
them with its own. Matmuls need only a version number and the order of bfloat16's sums, which Meshcut's kernel follows
on every instruction set. This module does not import JAX, because workers need their environment before they do.
"""

import ctypes
import hashlib
import os
import platform
import struct
from collections.abc import Iterable, Mapping
from functools import cache
from importlib import metadata
from pathlib import Path

from meshcut.backends.host import environment
from meshcut.backends.kernels_version import KERNELS_VERSION, REVISION
from meshcut.errors import BadInput

_AVX2 = {"avx2", "fma", "f16c", "bmi2", "movbe"}
_CPU_FLAGS = {"avx512": _AVX2 | {"avx512f", "avx512cd", "avx512vl", "avx512bw", "avx512dq"}, "avx2": _AVX2}
"""The instruction sets that XLA's code can be held to, best first, with the processor flags that each needs."""
# With "avx2", machines without AVX-512 can join a run. It is off because that cost 3 to 7% of a step. Set it if the
# machine that compiles is newer than some that will join (journal/pinned-numerics.md).
MAX_ISA_VARIABLE = "MESHCUT_MAX_ISA"
"""Holds a new run to an older instruction set, for a mixed pool whose oldest machine cannot be the one to compile."""


def detect() -> dict[str, str]:
    """Returns the numerics for a new run that is compiled on this machine."""
    limit, known = os.environ.get(MAX_ISA_VARIABLE), _instruction_sets()
    if limit and limit not in _CPU_FLAGS:
        raise BadInput(f"{MAX_ISA_VARIABLE} is {limit!r}. Set it to {' or '.join(_CPU_FLAGS)}, or unset it.")
    grouped = {"bf16": "grouped"} if "amx_bf16" in processor_flags() and not limit else {}
    return {
        "isa": limit if limit and limit in known else known[0],
        "revision": str(REVISION),
        **grouped,
        **_libraries(),
    }


def groups_bf16(numerics: Mapping[str, str]) -> bool:
    """Returns whether bfloat16 matmuls sum in the order of Intel's matrix unit, which any processor can follow."""
    return numerics.get("bf16") == "grouped"


def differences(numerics: Mapping[str, str], extensions: Iterable[str] = ()) -> list[str]:
    """Returns a phrase for each reason why this machine would compute other bits, or meet an unknown instruction."""
    problems = [
        f"{name} is {here} here, and the run has {numerics.get(name)}"
        for name, here in _libraries().items()
        if numerics.get(name) != here
    ]
    if numerics.get("revision", "0") not in map(str, range(REVISION + 1)):
        problems.append(f"the kernels' revision is {REVISION} here, and the run has {numerics['revision']}")
    if "bf16" in numerics and not groups_bf16(numerics):
        problems.append(f"the run sums bfloat16 in an order that this version lacks: {numerics['bf16']}")
    if numerics["isa"] not in _instruction_sets():
        problems.append(f"the run's code needs {numerics['isa']}, and this processor has {_instruction_sets()[0]}")
    elif missing := sorted(set(extensions) - processor_flags()):
        problems.append(f"the run's code uses {', '.join(missing)}, which this processor lacks")
    return problems


def worker_environment() -> dict[str, str]:
    """Returns the variables for a worker. They fix LAPACK's kernels, which OpenBLAS would choose by processor model."""
    openblas = {"OPENBLAS_CORETYPE": "Haswell"} if "avx2" in _instruction_sets() else {}
    return environment.worker_environment() | openblas


def compiler_environment(numerics: Mapping[str, str]) -> dict[str, str]:
    """Returns the variables for the process in which XLA compiles, which hold it to the run's instruction set."""
    flags = ["--xla_disable_hlo_passes=tree_reduction_rewriter"]  # hlo/reduction.py takes its place.
    if numerics["isa"] in _CPU_FLAGS:
        flags.append(f"--xla_cpu_max_isa={numerics['isa'].upper()}")
    if numerics["isa"] == "avx512":
        flags.append("--xla_cpu_prefer_vector_width=512")
    return environment.compiler_environment(*flags)


@cache
def processor_flags() -> frozenset[str]:
    """Returns this processor's features, as /proc/cpuinfo names them."""
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    return frozenset(flag for line in lines if line.startswith(("flags", "Features")) for flag in line.split())


@cache
def _instruction_sets() -> list[str]:
    """Returns the instruction sets that this processor can run, best first. An unknown one matches only itself."""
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
    """Hashes results of the system's libm, which XLA's code calls. Most releases agree, so versions are too strict."""
    libm = ctypes.CDLL("libm.so.6")
    digest = hashlib.sha256()
    for suffix, kind in (("f", ctypes.c_float), ("", ctypes.c_double)):
        for name in ("sin", "cos", "tan", "exp", "expm1", "log", "log1p", "tanh", "erf", "cbrt", "pow", "atan2"):
            function = ctypes.CFUNCTYPE(kind, kind, kind)((name + suffix, libm))  # Most ignore the second argument.
            results = [function(index * index / 997, 1.7) for index in range(1, 257)]
            digest.update(struct.pack("256d", *results))
    return digest.hexdigest()[:12]
