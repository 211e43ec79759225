"""Runs a local function through the native engine, as the only device of a mesh."""

from collections.abc import Callable, Sequence

import jax
import numpy as np

from meshcut.backends.executable import Bundle, Executable, Leaf
from meshcut.backends.interface import DeviceFunction, HeldBytes
from meshcut.backends.native import build, determinism
from meshcut.backends.native.backend import CpuBackend
from meshcut.backends.native.runner import Runner
from meshcut.backends.native.transport.transport import Transport
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding

MESH, TARGET, BACKEND = Mesh.of({"x": 1}), Target(), CpuBackend()


def leaves(arrays: Sequence) -> tuple[Leaf, ...]:
    return tuple(
        Leaf(str(i), a.shape, np.dtype(a.dtype).name, Sharding.replicated(a.ndim)) for i, a in enumerate(arrays)
    )


def device_function(function: Callable, arguments: Sequence, donated: int = 0) -> DeviceFunction:
    """Wraps a function that returns a list of arrays."""
    results = jax.eval_shape(function, *arguments)
    return DeviceFunction(lambda _: function, leaves(arguments), leaves(results), donated, MESH, TARGET)


def lowered_text(function: DeviceFunction) -> str:
    """Returns the function's StableHLO after the rewrites."""
    return str(build.lower(function, BACKEND.platform).module)


ORDERS = ("chained", "grouped")


def summing(order: str) -> dict[str, str]:
    """Returns this machine's numerics, with one of the orders of bfloat16's sums."""
    numerics = {key: value for key, value in determinism.detect().items() if key != "bf16"}
    return numerics | {"bf16": order} if order == "grouped" else numerics


def compile_local(function: Callable, arguments: Sequence, donated: int = 0, pinned: dict | None = None) -> Executable:
    """Compiles a function that returns a list of arrays."""
    return BACKEND.build(device_function(function, arguments, donated), pinned or determinism.detect()).result()


def bundle_of(**functions: Executable) -> Bundle:
    peak, process, _ = BACKEND.memory(functions, MESH, TARGET, HeldBytes())
    return Bundle("0" * 16, "0" * 16, "native", MESH, TARGET, determinism.detect(), functions, peak, process, 0, 0)


def device_for(bundle: Bundle) -> Runner:
    return Runner(bundle, Transport(b"secret" * 6, machine="here"), BACKEND.platform)


def run(executable: Executable, arguments: Sequence[np.ndarray]) -> list[np.ndarray]:
    transport = Transport(b"secret" * 6, machine="here")
    try:
        device = Runner(bundle_of(call=executable), transport, BACKEND.platform)
        return [device.view(block) for block in device.call("call", [device.put(array) for array in arguments])]
    finally:
        transport.close()
