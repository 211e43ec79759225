"""Runs an accelerator's compiler in a child process, and reads how much memory the compiled program needs.

A child is needed because these compilers abort on some programs, and because libtpu and the CUDA plugin would otherwise
stay loaded in the user's process, where they may claim its devices.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from importlib import metadata
from pathlib import Path
from typing import NamedTuple

from meshcut.backends.accelerator import topology
from meshcut.errors import BadInput, MeshcutError
from meshcut.target import Target

PACKAGES = {"cuda": ("jax-cuda12-plugin", "jax-cuda13-plugin"), "tpu": ("libtpu",)}
"""This maps each platform to the packages that bring its compiler. Any one of them is enough."""

_ENVIRONMENT = {
    "JAX_PLATFORMS": "cpu",
    "JAX_ENABLE_COMPILATION_CACHE": "false",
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
    module: str, target: Target, num_devices: int, with_hlo: bool = False, environment: Mapping[str, str] | None = None
) -> Report:
    """Compiles a StableHLO module for this many of the target's devices."""
    assert target.accelerator
    request = {
        "topology": topology.topology_arguments(target, num_devices),
        "options": topology.compiler_options(target),
        "num_devices": num_devices,
        "with_hlo": with_hlo,
    }
    with tempfile.TemporaryDirectory(prefix="meshcut-") as name:
        folder = Path(name)
        (folder / "module.mlir").write_text(module)
        (folder / "request.json").write_text(json.dumps(request))
        status, log = _run_child(folder, os.environ | _ENVIRONMENT | dict(environment or {}))
        if status != 0:
            last_words = "\n".join([line for line in log.splitlines() if re.match(r"F\d{4} |\w+Error", line)][-3:])
            raise MeshcutError(
                f"The compiler for {target.accelerator.name} ended with status {status}.\n{last_words[:2000]}\n"
                "If the machine is short of memory, free some and try again. Otherwise please report this with the job."
            )
        reply = json.loads((folder / "reply.json").read_text())
    if "error" not in reply:
        return Report(**reply, log=log)
    if found := _OUT_OF_MEMORY.search(reply["error"]):
        return Report(int(float(found[1]) * _UNITS[found[2]]), was_refused=True)
    raise MeshcutError(f"The compiler for {target.accelerator.name} rejects the program: {reply['error'][:2000]}")


def _run_child(folder: Path, environment: dict[str, str]) -> tuple[int, str]:
    """Returns the exit status and the output of a child, which watches its standard input to end with this process."""
    command = [sys.executable, "-P", str(Path(__file__).with_name("compiler_process.py")), str(folder)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, env=environment, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT) as child:
        assert child.stdout
        log = child.stdout.read().decode(errors="replace")
        return child.wait(), log
