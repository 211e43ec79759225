"""Runs a local function through the native engine, as the only device of a mesh."""

from collections.abc import Callable, Sequence

import jax
import numpy as np

from meshcut.engines.bundle import Bundle, Executable, Leaf
from meshcut.engines.native import build, memory, numerics
from meshcut.engines.native.device import Device
from meshcut.engines.native.transport import Transport
from meshcut.layout import Layout, Links, Mesh

MESH, LINKS = Mesh.of({"x": 1}), Links()


def leaves(arrays: Sequence) -> list[Leaf]:
    return [Leaf(str(i), a.shape, np.dtype(a.dtype).name, Layout.replicated(a.ndim)) for i, a in enumerate(arrays)]


def compile_local(function: Callable, arguments: Sequence, donated: int = 0, pinned: dict | None = None) -> Executable:
    """`function` returns a list of arrays."""
    results = jax.eval_shape(function, *arguments)
    pinned = pinned or numerics.detect()
    return build.build(lambda _: function, leaves(arguments), leaves(results), donated, MESH, LINKS, pinned)


def bundle_of(**functions: Executable) -> Bundle:
    peak = memory.peak_bytes(functions, MESH, LINKS)
    process = memory.process_bytes(peak, functions)
    return Bundle("0" * 16, "0" * 16, "native", MESH, LINKS, numerics.detect(), functions, peak, process, 0, 0)


def device_for(bundle: Bundle) -> Device:
    return Device(bundle, Transport(b"secret" * 6, machine="here"))


def run(executable: Executable, arguments: Sequence[np.ndarray]) -> list[np.ndarray]:
    transport = Transport(b"secret" * 6, machine="here")
    try:
        device = Device(bundle_of(call=executable), transport)
        return [device.view(block) for block in device.call("call", [device.put(array) for array in arguments])]
    finally:
        transport.close()
