"""Turns a certified bundle into one that CPUs can run in place of accelerators, for `meshcut train --stand-in`.

The plan, the figures and the workers' code stay as they are. Each module is lowered again, only because XLA's CPU
runtime needs its collectives chained in one order (xla/ordering.py), and has other kernels.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from meshcut.backends import mlir
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.xla.build import lower
from meshcut.jax_compat import KEEPS_NANS


def with_stand_ins(bundle: Bundle, functions: Mapping[str, DeviceFunction]) -> Bundle:
    """Returns the bundle with modules for CPUs. Its numerics say so, so that real devices cannot resume the run."""
    platform = AcceleratorPlatform(bundle.target)
    platform.name = "cpu"
    executables = {}
    for name, executable in bundle.functions.items():
        module = lower(functions[name], platform).module
        executables[name] = replace(
            executable, code=str(module).encode(), call_targets=mlir.call_targets(module), xla_options=KEEPS_NANS
        )
    return replace(bundle, functions=executables, numerics=bundle.numerics | {"device": "cpu"})
