"""Turns a certified bundle into one that CPUs can run in place of accelerators, for `meshcut train --stand-in`.

The plan, the device's figures and the workers' code stay as they are. Each module is lowered again, only because XLA's
CPU runtime needs its collectives chained in one order (xla/ordering.py), and has other kernels.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from meshcut.backends import mlir
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.executable import Bundle, Executable
from meshcut.backends.interface import DeviceFunction, Lowered
from meshcut.backends.jax.build import lower
from meshcut.backends.jax.greeting import lower_greeting
from meshcut.jax_compat import KEEPS_NANS


def with_stand_ins(bundle: Bundle, functions: Mapping[str, DeviceFunction]) -> Bundle:
    """Returns the bundle with modules for CPUs. Its numerics say so, so that real devices cannot resume the run."""
    platform = AcceleratorPlatform(bundle.target)
    platform.name = "cpu"
    executables = {}
    for name, executable in bundle.functions.items():
        lowered = lower(functions[name], platform)
        greeting, described = lower_greeting(lowered, functions[name], platform)
        blank = Executable(b"", described.inputs, described.outputs, donated=0, collectives=(), peak_bytes=0)
        executables[name] = replace(_with_code(executable, lowered), greeting=_with_code(blank, greeting))
    # The arrays are now in the host's memory, where XLA widens 16-bit floats.
    process_bytes, numerics = bundle.process_bytes + 2 * bundle.peak_bytes, bundle.numerics | {"device": "cpu"}
    return replace(bundle, functions=executables, process_bytes=process_bytes, numerics=numerics)


def _with_code(executable: Executable, lowered: Lowered) -> Executable:
    code, call_targets = str(lowered.module).encode(), mlir.call_targets(lowered.module)
    return replace(executable, code=code, call_targets=call_targets, xla_options=KEEPS_NANS, trials=())
