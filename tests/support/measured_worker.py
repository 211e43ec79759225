"""Runs the functions of a one-device bundle in a fresh process with a worker's environment, and reports on each."""

import hashlib
import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

from meshcut import _kernels
from meshcut.backends.executable import Bundle, Leaf
from meshcut.backends.native import determinism
from meshcut.backends.native.platform import PinnedCpuPlatform
from meshcut.backends.native.runner import Runner
from meshcut.backends.native.transport.transport import Transport


def measure(bundle: Bundle, calls: int = 2, cores: int | None = None) -> dict[str, dict]:
    """For each function: `growth_bytes`, `digest`, and after each call `resident_bytes` and `mappings_made`.

    `loading_bytes` is the most by which the process grew while it loaded them all.
    """
    finished = subprocess.run(
        [sys.executable, __file__, str(calls), str(cores or 0)],
        input=msgspec.msgpack.encode(bundle),
        env=os.environ | determinism.worker_environment(),
        stdout=subprocess.PIPE,
        check=True,
    )
    return json.loads(finished.stdout)


def _status_bytes(field: str) -> int:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) * 1024


def _growth_bytes(idle_bytes: int, library_bytes: int) -> int:
    """The pages of libraries are part of the idle process. They stay in the peak if the kernel evicts them later."""
    return _status_bytes("VmHWM") - max(library_bytes, _status_bytes("RssFile")) - idle_bytes


def _random_block(leaf: Leaf) -> np.ndarray:
    return np.random.default_rng(0).uniform(0, 100, leaf.block_shape).astype(leaf.dtype)


def _run(device: Runner, bundle: Bundle, name: str, calls: int) -> dict:
    executable = bundle.functions[name]
    arrays = [_random_block(leaf) for leaf in executable.inputs]
    _kernels.return_free_memory()
    Path("/proc/self/clear_refs").write_text("5")  # Starts a new high-water mark.
    idle_bytes, library_bytes = _status_bytes("RssAnon"), _status_bytes("RssFile")
    blocks = [device.put(array) for array in arrays]
    report: dict = {"resident_bytes": [], "mappings_made": []}
    for _ in range(calls):
        results = device.call(name, blocks)
        library_bytes = max(library_bytes, _status_bytes("RssFile"))
        blocks[: executable.donated] = results[: executable.donated]
        digest = hashlib.sha256()
        for index in range(len(results)):
            digest.update(device.view(results[index]).reshape(-1).view(np.uint8))
        del results
        report["resident_bytes"].append(_status_bytes("RssAnon"))
        report["mappings_made"].append(_kernels.pool_usage().mappings_made)
    return report | {"growth_bytes": _growth_bytes(idle_bytes, library_bytes), "digest": digest.hexdigest()}


def _main(calls: int, cores: int) -> None:
    if cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])
    bundle = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Bundle)
    idle_bytes, library_bytes = _status_bytes("RssAnon"), _status_bytes("RssFile")
    device = Runner(bundle, Transport(b"secret" * 6, machine="here"), PinnedCpuPlatform())
    loading = {"loading_bytes": _growth_bytes(idle_bytes, library_bytes)}
    json.dump({name: loading | _run(device, bundle, name, calls) for name in bundle.functions}, sys.stdout)


if __name__ == "__main__":
    _main(int(sys.argv[1]), int(sys.argv[2]))
