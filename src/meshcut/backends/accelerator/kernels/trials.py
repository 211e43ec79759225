"""Tries each GPU kernel at a program's own shapes before the program relies on it.

A trial is a small module that is lowered along with the program. It runs the kernel and plain operations on the same
random operands, and is called twice to compare the bits. The command that plans runs the trials in a child process,
where a crash or a hang does no harm, and plans without a kernel that fails. Without a free GPU, workers run them.
"""

import os
import re
import subprocess
import sys
from collections.abc import Callable, Hashable, Iterable, Sequence
from contextvars import ContextVar
from functools import cache
from typing import Any, NamedTuple, TypeVar

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import xxhash
from jax import lax

from meshcut.backends import lowering
from meshcut.backends.accelerator import compiler, cuda
from meshcut.backends.accelerator.machine_code import compile_and_load, library_versions
from meshcut.backends.disk_cache import DiskCache
from meshcut.backends.executable import Trial
from meshcut.backends.host.client import LocalDevice
from meshcut.backends.xla_options import PINNED
from meshcut.errors import BadInput
from meshcut.hardware.target import Gpu
from meshcut.support.contexts import setting
from meshcut.support.units import describe_bytes

T = TypeVar("T")

PASSED = DiskCache("kernel-trials", most_files=200)
TIME_LIMIT_S = 300
"""How long a trial may take, with its compiling, before its kernel counts as hung."""
LEAST_FREE_BYTES = 8 << 30
"""A GPU with less free memory is another process's."""
WHOLE_TOLERANCE, ROW_TOLERANCE = 0.02, 0.2
"""The relative error that a result may have, and that one row of it may. Rounding to bfloat16 causes about 0.004."""
_SPARE_BYTES = 1 << 20
"""What cuDNN's workspace may take beyond its estimate, for alignment."""
_CUDNN_WORKSPACE = re.compile(r"u8\[(\d+)\]\S*\) custom-call\(.*__cudnn")


class Use(NamedTuple):
    """One way in which a program calls a kernel."""

    kernel: str
    both_ways: Callable[..., Sequence[Sequence[jax.Array]]]
    """Takes the types and the settings, and returns the kernel's results and those of plain operations."""
    types: tuple[jax.ShapeDtypeStruct, ...]
    settings: tuple[Hashable, ...]


_uses: ContextVar[dict[Use, None]] = ContextVar("uses")


def with_trials(lower: Callable[[], T]) -> tuple[T, Iterable[Trial]]:
    """Calls a function that traces a program, and also returns the trials of the kernels which that program calls.

    Each trial is lowered only as it is read, which takes up to a second.
    """
    uses = dict[Use, None]()
    with setting(_uses, uses):
        lowered = lower()
    return lowered, map(trial_of, uses)


def note_use(kernel: str, both_ways: Callable[..., Any], operands: Sequence[jax.Array], *settings: Hashable) -> None:
    """Records that the program which is being traced calls a kernel on arrays like these."""
    types = tuple(jax.ShapeDtypeStruct(each.shape, each.dtype) for each in operands)
    _uses.get({})[Use(kernel, both_ways, types, settings)] = None


@cache
def trial_of(use: Use, platform_name: str = "cuda") -> Trial:
    """Returns a module with no arguments, whose results are a checksum and the two kinds of error."""

    def compare() -> list[jax.Array]:
        ours, theirs = use.both_ways(use.types, *use.settings)
        words = [lax.bitcast_convert_type(each.astype(np.float32), np.uint32) for each in ours]
        checksums = [(each ^ (each >> 15)).sum(dtype=np.uint32) for each in words]
        return [jnp.stack(checksums), jnp.stack(list(map(_errors, ours, theirs))).max(0)]

    module = lowering.to_stablehlo(jax.jit(compare).trace(), platform_name)
    shapes = " and ".join(f"{each.dtype}{list(each.shape)}" for each in use.types[:2])
    return Trial(use.kernel, shapes, str(module).encode(), compiler.workspace_bytes(module))


def _errors(ours: jax.Array, theirs: jax.Array) -> jax.Array:
    """Returns the relative errors of the whole array and of its worst row. An unexpected NaN counts as infinite."""
    wanted = jnp.nan_to_num(theirs.astype(np.float32))
    differences = jnp.where(jnp.isnan(ours) == jnp.isnan(theirs), jnp.nan_to_num(ours) - wanted, np.inf)
    errors, sizes = jnp.square(differences).sum(-1), jnp.square(wanted).sum(-1)
    typical = jnp.maximum(sizes.mean(), 1e-12)
    return jnp.sqrt(jnp.stack([errors.mean() / typical, (errors / jnp.maximum(sizes, typical)).max()]))


def fault_in(trial: Trial, executable: Any, device: LocalDevice) -> str:
    """Runs a trial, and returns a sentence on what is wrong with the kernel, or "" if nothing is."""
    place = f'The kernel "{trial.kernel}", on {trial.shapes},'
    needed_bytes = max(map(int, _CUDNN_WORKSPACE.findall(executable.hlo_modules()[0].to_string())), default=0)
    if needed_bytes > trial.workspace_bytes + _SPARE_BYTES:
        needed, allowed = map(describe_bytes, (needed_bytes, trial.workspace_bytes))
        return f"{place} needs a workspace of {needed}, and the plan has {allowed}. cuDNN 9.25 or later needs less."
    (bits, (whole, row)), (again, _) = (map(device.read, device.execute(executable, [])) for _ in range(2))
    if not (whole <= WHOLE_TOLERANCE and row <= ROW_TOLERANCE):
        return f"{place} differs from plain operations by {whole:.1%}, and by {row:.0%} in one row."
    return "" if np.array_equal(bits, again) else f"{place} gave other bits the second time."


def faults_on_own_gpu(trials: Sequence[Trial], gpu: Gpu) -> dict[str, str] | None:
    """Returns what is wrong with each kernel that fails, or None if this machine has no such GPU with room to try."""
    try:
        own = cuda.visible_gpus()[:1]
    except BadInput:
        return None
    if not own or own[0].compute_capability != gpu.compute_capability:
        return None
    machine, faults = repr((own[0].model, cuda.driver_version(), library_versions())).encode(), dict[str, str]()
    for kernel in dict.fromkeys(each.kernel for each in trials):
        due = {xxhash.xxh3_128_hexdigest(each.code + machine): each for each in trials if each.kernel == kernel}
        due = {key: each for key, each in due.items() if not PASSED.get(key)}
        if not due:
            continue
        fault = None if cuda.unused_bytes(0) < LEAST_FREE_BYTES else fault_in_child(list(due.values()), "cuda")
        if fault is None:
            return faults or None
        faults |= {kernel: fault} if fault else {}
        for key in () if fault else due:
            PASSED.put(key, b"passed")
    return faults


def fault_in_child(trials: Sequence[Trial], platform_name: str) -> str | None:
    """Returns the first fault in one kernel's trials, "" if there is none, or None if the device had no room."""
    environment = {"JAX_PLATFORMS": platform_name, "XLA_PYTHON_CLIENT_PREALLOCATE": "false", "XLA_FLAGS": ""}
    environment["JAX_CUDA_VISIBLE_DEVICES"] = "0"
    command, given = [sys.executable, "-P", "-m", __name__], msgspec.msgpack.encode(trials)
    limit_s = TIME_LIMIT_S * len(trials)
    try:
        child = subprocess.run(command, input=given, env=os.environ | environment, capture_output=True, timeout=limit_s)
    except subprocess.TimeoutExpired:
        return f'The kernel "{trials[0].kernel}" did not end within {limit_s} s.'
    log = child.stderr.decode(errors="replace")
    if not child.returncode:
        return child.stdout.decode().rpartition("\0")[2]
    if "out of memory" in log.lower():
        return None
    last_words = [f"status {child.returncode}", *re.findall(r"^(?:F\d{4} |[\w.]+Error: ).*", log, re.MULTILINE)][-1]
    return f'The kernel "{trials[0].kernel}" could not run: {last_words[:500]}'


def _first_fault(trials: Sequence[Trial]) -> str:
    for trial in trials:
        compiler.prepare_for(trial.code)
    device = LocalDevice(jax.devices()[0].client)
    own = device.pjrt.local_devices()[:1]
    faults = (fault_in(each, compile_and_load(device.pjrt, each.code.decode(), own, PINNED), device) for each in trials)
    return next(filter(None, faults), "")


if __name__ == "__main__":
    print("\0" + _first_fault(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=list[Trial])), end="")
