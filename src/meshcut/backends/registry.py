"""Finds the backend for a value of `--engine`. This is the only module that knows both backends."""

import importlib.util
from collections.abc import Iterable, Mapping
from importlib import metadata
from typing import TYPE_CHECKING

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Backend, LentKernels, Platform
from meshcut.errors import BadInput
from meshcut.hardware.target import Target

if TYPE_CHECKING:
    from meshcut.backends.jax.runner import Driver

ENGINES = ("native", "jax")


def check_engine(engine: str) -> None:
    """Raises BadInput unless this installation has the engine."""
    if engine not in ENGINES:
        raise BadInput(f'There is no engine "{engine}". Choose one of: {", ".join(ENGINES)}.')
    if engine == "native" and not _has_cpu_backend():
        raise BadInput(
            "This installation of Meshcut was built without the native engine's C++. "
            "Use --engine jax, or install Meshcut again with all its modules."
        )


def backend_for(engine: str, target: Target = Target()) -> Backend:
    """Imports and returns an engine's backend. That starts no thread, so workers can still be forked afterwards."""
    if target.accelerator:
        from meshcut.backends.accelerator.platform import AcceleratorPlatform
        from meshcut.backends.jax.backend import XlaBackend

        return XlaBackend(AcceleratorPlatform(target), _driver_for)
    check_engine(engine)
    if engine == "native":
        from meshcut.backends.native.backend import CpuBackend

        return CpuBackend()
    from meshcut.backends.jax.backend import XlaBackend

    return XlaBackend(_cpu_platform(), _driver_for)


def lent_kernels(platform_name: str, devices: int) -> LentKernels | None:
    """Returns faster kernels than XLA's for this many devices of the caller's process, if there are any."""
    if platform_name == "cuda":
        from meshcut.backends.accelerator.kernels.chosen import InProcessGpuKernels

        return InProcessGpuKernels()
    if platform_name != "cpu" or not _has_cpu_backend():
        return None
    from meshcut.backends.native.in_process import InProcessKernels

    return InProcessKernels(devices)


def check_devices(bundle: Bundle, workers: int) -> None:
    """Raises BadInput if the bundle is for accelerators, and this machine has no such devices for this many workers."""
    if bundle.target.accelerator:
        _driver_for(bundle).check(workers)


def kernel_faults(bundle: Bundle) -> dict[str, str] | None:
    """Returns what is wrong with each of a bundle's GPU kernels that fails here, or None if none could be tried."""
    if not (bundle.trials and bundle.target.accelerator and bundle.target.accelerator.gpu):
        return None
    from meshcut.backends.accelerator.kernels.trials import faults_on_own_gpu

    return faults_on_own_gpu(bundle.trials, bundle.target.accelerator.gpu)


def _driver_for(bundle: Bundle) -> "Driver":
    if bundle.target.accelerator:
        from meshcut.backends.accelerator.drivers import driver_for  # CPU workers' memory has no room for this.

        return driver_for(bundle)
    from meshcut.backends.jax.runner import CpuDriver

    return CpuDriver(bundle, _cpu_platform())


def numerics_differences(numerics: Mapping[str, str], extensions: Iterable[str] = ()) -> list[str]:
    """Returns the reasons why this machine would compute other bits than a run, as far as they show without JAX."""
    if "isa" in numerics and _has_cpu_backend():
        from meshcut.backends.native import determinism

        return determinism.differences(numerics, extensions)
    here = metadata.version("jaxlib")
    return (
        [] if numerics.get("jaxlib", here) == here else [f"jaxlib is {here} here, and the run has {numerics['jaxlib']}"]
    )


def can_compile_for(numerics: Mapping[str, str]) -> bool:
    """Returns whether this machine's compiler can be held to these numerics, in place of those that it would choose."""
    return "isa" in numerics and _has_cpu_backend() and not numerics_differences(numerics)


def worker_environment() -> dict[str, str]:
    """Returns the environment variables that a worker needs from before it imports NumPy or JAX."""
    if _has_cpu_backend():
        from meshcut.backends.native import determinism

        return determinism.worker_environment()
    from meshcut.backends.host import environment

    return environment.worker_environment()


def _cpu_platform() -> Platform:
    """Prefers the CPU backend's platform, whose bits do not depend on the processor and whose scratch is bounded."""
    if _has_cpu_backend():
        from meshcut.backends.native.platform import PinnedCpuPlatform

        return PinnedCpuPlatform()
    from meshcut.backends.host.platform import HostPlatform

    return HostPlatform()


def _has_cpu_backend() -> bool:
    return all(importlib.util.find_spec(f"meshcut.{name}") for name in ("_kernels", "_transport"))
