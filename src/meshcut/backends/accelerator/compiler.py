"""Runs an accelerator's compiler in a child process (child_compiler.py), and reads how much memory the result needs."""

import contextlib
import importlib
import math
import os
import re
import signal
import tempfile
from collections.abc import Mapping, Sequence
from concurrent.futures import wait
from functools import partial
from importlib import metadata
from pathlib import Path
from types import MappingProxyType
from typing import Any, NamedTuple

import jax
import jax.extend.backend
import msgspec
import numpy as np
from jax.experimental import topologies
from jax.extend.mlir import ir
from jax.interpreters import mlir

from meshcut.backends.accelerator import reordering, schedule, topology
from meshcut.backends.child_compiler import STILL_BUSY, Compiler, CompilerDied
from meshcut.backends.host.compiler import array_bytes
from meshcut.backends.host.environment import COMPILER_MALLOC
from meshcut.backends.jax.monitors import status  # noqa: F401  (registers the handler that a GPU's module calls)
from meshcut.backends.mlir import operations, shape
from meshcut.backends.xla_options import PINNED, XlaOptions, among, overlapped_if_possible
from meshcut.errors import BadInput, MeshcutError
from meshcut.hardware.target import Target
from meshcut.jax_compat import NEEDS_CUDNN_TO_COMPILE, xla_client
from meshcut.system.threads import in_background

PACKAGES = {"cuda": ("jax-cuda12-plugin", "jax-cuda13-plugin"), "tpu": ("libtpu",)}
"""This maps each platform to the packages that bring its compiler. Any one of them is enough."""

DEADLINE_VARIABLE, DEADLINE_S = "MESHCUT_XLA_SECONDS", 600
"""How long the compiler may take for one module. The largest published models take a tenth of that."""
LARGE_MODULE_BYTES = 400_000
"""For a longer module, a GPU's compiler is stopped once it has assigned the buffers. Generating the kernels would take
as long again, changes no buffer, and is done anew by a worker. Stopping costs the start of another compiler."""
WORKSPACE_BYTES_PER_ELEMENT = 9
"""Four bytes for a query's gradient, two each for a key's and a value's, and one for the rows' sums."""

_ENVIRONMENT = {
    "JAX_PLATFORMS": "cpu",
    "JAX_ENABLE_COMPILATION_CACHE": "false",
    "GLIBC_TUNABLES": COMPILER_MALLOC,
    # The figures must depend neither on the user's flags nor on this machine's own devices.
    "XLA_FLAGS": "",
    "LIBTPU_INIT_ARGS": "",
    "CUDA_VISIBLE_DEVICES": "",
    # These stop libtpu from looking for a cloud's metadata server, locking the machine's chips and writing logs.
    "TPU_SKIP_MDS_QUERY": "1",
    "TPU_WORKER_HOSTNAMES": "localhost",
    "ALLOW_MULTIPLE_LIBTPU_LOAD": "1",
    "TPU_LOG_DIR": "disabled",
}
_OUT_OF_MEMORY = re.compile(r"(?:Used |HLO temporaries \(|Allocation \(size=)([\d.]+)([KMGT]?)(?: of \S+ hbm|\) \w+)")
"""Matches the three ways in which libtpu says that a program exceeds the chip's memory, and captures the need."""
_BAD_OPTION = re.compile("No such compile option|While setting option")
_UNITS = {"": 1, "K": 1 << 10, "M": 1 << 20, "G": 1 << 30, "T": 1 << 40}


class Report(NamedTuple):
    """What the compiler said about one module."""

    device_bytes: int
    """The memory of one call on one device: arguments, results, temporaries and, on TPUs, the code."""
    was_refused: bool = False
    """Whether the compiler itself gave up for lack of memory. `device_bytes` is then the least that it would need."""
    hlo: str = ""
    """The optimized and scheduled program, if it was asked for."""
    log: str = ""
    options: XlaOptions = MappingProxyType({})
    """The options under which the figures hold."""
    overlaps: bool = False
    """Whether those include the ones that pipeline collectives."""
    replayed: Mapping[str, float] = MappingProxyType({})
    """The parts of a call's time on a GPU, by the compiled schedule."""


class CompilerTooSlow(MeshcutError):
    """XLA has passed its deadline."""


def compiler_version(target: Target) -> str:
    """Returns the package that compiles for the target, with its version. Raises BadInput if there is none."""
    assert target.accelerator
    for package in PACKAGES[target.platform]:
        try:
            return f"{package} {metadata.version(package)}"
        except metadata.PackageNotFoundError:
            continue
    raise BadInput(
        f"Only the compiler for {target.accelerator.name} can bound a program's memory there, and it is not installed. "
        f"It needs no device.\nRun: pip install 'meshcut[{target.platform}]'"
    )


def compile_module(
    module: str,
    target: Target,
    num_devices: int,
    with_hlo: bool = False,
    environment: Mapping[str, str] | None = None,
    numerics: Mapping[str, str] = MappingProxyType({}),
) -> Report:
    """Compiles a StableHLO module for this many of the target's devices, with the options that the numerics ask for."""
    compile_with = partial(_compile, module, target, num_devices, with_hlo, _ENVIRONMENT | dict(environment or {}))
    own = among(numerics)
    if target.platform != "cuda":
        return compile_with(own)
    report, overlaps = overlapped_if_possible(compile_with, PINNED, own, numerics, _is_rejection)
    return report._replace(overlaps=overlaps)


def _is_rejection(error: Exception) -> bool:
    """Returns whether the program is the cause. A compiler that was killed must not change a run's bits."""
    if isinstance(error, CompilerDied):
        return error.status == -signal.SIGABRT
    return isinstance(error, MeshcutError) and not isinstance(error, CompilerTooSlow)


def _deadline_s() -> float:
    given = os.environ.get(DEADLINE_VARIABLE, str(DEADLINE_S))
    if not re.fullmatch(r"\d{1,6}(\.\d*)?", given):
        raise BadInput(f'{DEADLINE_VARIABLE} is "{given}". Set it to a number of seconds below a million.')
    return float(given)


def _compile(
    module: str, target: Target, num_devices: int, with_hlo: bool, environment: Mapping[str, str], options: XlaOptions
) -> Report:
    assert target.accelerator
    deadline_s = _deadline_s()
    stops_early = target.platform == "cuda" and len(module) > LARGE_MODULE_BYTES and not with_hlo
    with tempfile.TemporaryDirectory(prefix="meshcut-xla-", ignore_cleanup_errors=True) as folder:
        try:
            reply, _, log = Compiler.acquire(__name__, environment).compile(
                module.encode(),
                deadline_s=deadline_s,
                target=msgspec.to_builtins(target),
                options=dict(options),
                num_devices=num_devices,
                with_hlo=with_hlo,
                dump=folder if stops_early and not any(name.startswith("xla_dump") for name in options) else None,
            )
        except TimeoutError:
            raise CompilerTooSlow(
                f"The compiler for {target.accelerator.name} has not finished after {deadline_s:g} s, so the plan's "
                f"memory is not certified. Its module has {len(module.splitlines()):,} lines.\n"
                f"Write long Python loops as scans, or allow more seconds with {DEADLINE_VARIABLE}."
            ) from None
    if "error" not in reply:
        return Report(**reply, log=log, options=options)
    if found := _OUT_OF_MEMORY.search(reply["error"]):
        return Report(int(float(found[1]) * _UNITS[found[2]]), was_refused=True, options=options)
    if _BAD_OPTION.search(reply["error"]):
        raise BadInput(f"XLA refuses an option: {reply['error'][:500]}\nCorrect that --xla-option, or leave it out.")
    raise MeshcutError(f"The compiler for {target.accelerator.name} rejects the program: {reply['error'][:2000]}")


def compile_options(devices: Sequence[Any], options: Mapping[str, Any]) -> tuple[Any, Any]:
    """Returns the last two arguments of a client's `compile`, for a module that is partitioned over these devices."""
    settings = jax.extend.backend.get_compile_options(1, len(devices), np.array([devices]), dict(options))
    return xla_client.DeviceList(tuple(devices)), settings


def device_bytes(executable: Any) -> int:
    """Returns the memory that one call of a compiled module needs on one device."""
    memory = executable.get_compiled_memory_stats()
    return int(array_bytes(memory) + memory.temp_size_in_bytes + memory.generated_code_size_in_bytes)


def workspace_bytes(module: ir.Module) -> int:
    """Returns the largest workspace of cuDNN's attention, which XLA takes to be empty unless it has a device.

    The backward pass sums the queries' gradient in float32, and with grouped heads it makes the gradients of the keys
    and values for every query's head.
    """
    calls = operations(module, "stablehlo.custom_call")
    backward = (op for op in calls if re.match(r'"__cudnn.fmha.*Backward', str(op.attributes["call_target_name"])))
    elements = (math.prod(map(max, *map(shape, list(op.operands)[:3]))) for op in backward)
    return WORKSPACE_BYTES_PER_ELEMENT * max(elements, default=0)


def prepare_for(module: bytes) -> None:
    """Prepares this process to compile or load a module, although another process has lowered it."""
    if b"@mosaic_gpu" in module:  # This import tells XLA, through the environment, where those kernels' runtime is.
        importlib.import_module("jax.experimental.mosaic.gpu")
    if reordering.MARK.encode() in module:
        reordering.install()


# The rest runs in the child.


def prepare_child() -> None:
    """Loads the plugins."""
    jax.devices()


def described_devices(cluster: dict[str, Any], count: int) -> list[Any]:
    """Returns devices that exist only as a description. A TPU's come in row-major order, with x the fastest axis."""
    arguments: Any = {name: tuple(each) if isinstance(each, list) else each for name, each in cluster.items()}
    devices = topologies.get_topology_desc(**arguments).devices
    if cluster["platform"] == "tpu":
        devices = sorted(devices, key=lambda chip: (getattr(chip, "slice_index", 0), chip.coords[::-1]))
    return devices[:count]


def compile_in_child(
    text: bytes, target: dict[str, Any], options: dict[str, Any], num_devices: int, with_hlo: bool, dump: str | None
) -> tuple[dict[str, Any], bytes]:
    """Returns the fields of a `Report`, and no code. With a folder to `dump` in, it answers as early as it can."""
    described = msgspec.convert(target, Target)
    devices = described_devices(topology.topology_arguments(described, num_devices), num_devices)
    prepare_for(text)
    if NEEDS_CUDNN_TO_COMPILE and b"__cudnn$fmha" in text:  # Under another name the call has the same buffers.
        text, options = (
            text.replace(b"__cudnn$fmha", b"mock__cudnn$fmha"),
            options | {"xla_gpu_mock_custom_calls": True},
        )

    def compile_whole() -> tuple[int, str]:
        settings = compile_options(devices, options | ({"xla_dump_to": dump} if dump else {}))
        with mlir.make_ir_context():
            executable = devices[0].client.compile(ir.Module.parse(text.decode()), *settings)
        needs_text = with_hlo or described.platform == "cuda"
        return device_bytes(executable), executable.hlo_modules()[0].to_string() if needs_text else ""

    compiling, early = in_background(compile_whole, "mc-xla"), None
    while dump and not early and not wait([compiling], 0.05).done:
        early = _assigned(Path(dump))
    needed_bytes, hlo = early or compiling.result()
    replayed = {}
    with contextlib.suppress(LookupError, ValueError):  # Text that a later XLA spells otherwise must not cost the plan.
        replayed = schedule.replay(hlo, described, num_devices) if described.platform == "cuda" else {}
    return {"device_bytes": needed_bytes, "hlo": hlo * with_hlo, "replayed": replayed, STILL_BUSY: bool(early)}, b""


def _assigned(dump: Path) -> tuple[int, str] | None:
    """Returns `device_bytes` and the scheduled program, once XLA has dumped its buffers.

    The dump is no interface of XLA's. So it counts only if its list of buffers adds up to its own total.
    """
    endings = "-memory-usage-report", "-buffer-assignment", ""  # They are written from the last to the first.
    files = [list(dump.glob(f"*after_optimizations{each}.txt")) for each in endings]
    if any(len(each) != 1 for each in files):
        return None
    report, assignment, hlo = (each[0].read_text() for each in files)
    buffers = re.findall(r"^allocation \d+: (?:0x\w+, )?size (\d+)(.*)", assignment, re.M)
    totals = re.findall(r"^Total bytes(?: used)?: (\d+) ", report, re.M)
    if not buffers or sum(int(size) for size, _ in buffers) != sum(map(int, totals)):
        return None
    return sum(int(size) for size, kind in buffers if not re.search(", (constant|thread-local)", kind)), hlo
