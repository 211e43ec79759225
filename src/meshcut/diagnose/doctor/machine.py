"""Checks this machine's software and devices, without starting a worker."""

import os
import platform
from collections import Counter
from collections.abc import Iterator

import jax

import meshcut
from meshcut.backends.accelerator import compiler, cuda
from meshcut.backends.registry import check_engine
from meshcut.diagnose.doctor.findings import Finding
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.jax_compat import is_tested
from meshcut.support.units import describe_bytes

RACES, RIVALS = 10, 8
CPU_WORKERS = 4
"""How many workers the doctor starts on a machine of CPUs, unless it is told."""


def examine(target: Target, engine: str, uses_gpus: bool) -> Iterator[Finding]:
    """Yields a finding about the versions, and one about the devices."""
    for check, look in (("versions", lambda: _versions(target, engine)), ("devices", _gpus if uses_gpus else _cores)):
        try:
            yield look()
        except BadInput as error:
            yield Finding(check, "failed", str(error))


def examine_bucket(url: str) -> Finding:
    """Returns whether the store lets just one of several writers create an object, and will then keep it."""
    from meshcut.commits.storages.bucket import bucket_storage, check_creation  # These need an extra.
    from meshcut.storage.cloud.bucket import Bucket

    try:
        with (bucket := Bucket(url)).first_contact():
            check_creation(bucket / "leases", RACES, RIVALS)
        bucket_storage(url).refuse_if_expiring()
    except BadInput as error:
        return Finding("bucket", "failed", str(error))
    return Finding("bucket", "ok", f"it refused every second creation, in {RACES} races among {RIVALS} writers")


def default_workers(uses_gpus: bool) -> int:
    """Returns how many workers to try on each machine."""
    return len(cuda.visible_gpus()) if uses_gpus else CPU_WORKERS


def _versions(target: Target, engine: str) -> Finding:
    check_engine(engine)
    found = f"Meshcut {meshcut.__version__}, Python {platform.python_version()}, JAX {jax.__version__}"
    if target.accelerator:
        found += f", {compiler.compiler_version(target)}"
    if is_tested():
        return Finding("versions", "ok", found)
    return Finding("versions", "warning", f"{found}. This JAX has not been tested; see docs/jax.md.")


def _cores() -> Finding:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    cores = len(os.sched_getaffinity(0))
    return Finding("devices", "ok", f"{cores} {platform.machine()} cores, and {describe_bytes(memory_bytes)} of memory")


def _gpus() -> Finding:
    kinds = Counter(cuda.visible_gpus())
    found = ", ".join(f"{count} x {gpu.model} with {describe_bytes(gpu.memory_bytes)}" for gpu, count in kinds.items())
    return Finding.judged("devices", len(kinds) == 1, found or "no GPU", "Choose like GPUs with CUDA_VISIBLE_DEVICES.")
