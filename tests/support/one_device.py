"""Runs a local function through the native engine, as the only device of a mesh."""

from collections.abc import Callable, Sequence

import jax
import numpy as np

from meshcut.backends.cpu import build, determinism, memory
from meshcut.backends.cpu.device import Device
from meshcut.backends.cpu.transport.transport import Transport
from meshcut.backends.executable import Bundle, Executable, Leaf
from meshcut.sharding import Mesh, Sharding
from meshcut.target import Target

MESH, LINKS = Mesh.of({"x": 1}), Target()


def leaves(arrays: Sequence) -> list[Leaf]:
    return [Leaf(str(i), a.shape, np.dtype(a.dtype).name, Sharding.replicated(a.ndim)) for i, a in enumerate(arrays)]


def compile_local(function: Callable, arguments: Sequence, donated: int = 0, pinned: dict | None = None) -> Executable:
    """`function` returns a list of arrays."""
    results = jax.eval_shape(function, *arguments)
    pinned = pinned or determinism.detect()
    return build.build(lambda _: function, leaves(arguments), leaves(results), donated, MESH, LINKS, pinned)


def bundle_of(**functions: Executable) -> Bundle:
    peak = memory.peak_bytes(functions, MESH, LINKS)
    process = memory.process_bytes(peak, functions)
    return Bundle("0" * 16, "0" * 16, "native", MESH, LINKS, determinism.detect(), functions, peak, process, 0, 0)


def device_for(bundle: Bundle) -> Device:
    return Device(bundle, Transport(b"secret" * 6, machine="here"))


def run(executable: Executable, arguments: Sequence[np.ndarray]) -> list[np.ndarray]:
    transport = Transport(b"secret" * 6, machine="here")
    try:
        device = Device(bundle_of(call=executable), transport)
        return [device.view(block) for block in device.call("call", [device.put(array) for array in arguments])]
    finally:
        transport.close()
