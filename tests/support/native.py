"""Runs any per-device program on the native engine, in real worker processes, with all padding poisoned."""

import atexit
import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from meshcut.backends.emit import emit
from meshcut.backends.executable import Bundle, Leaf
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.jax.virtual import Disturb, poison_padding
from meshcut.backends.native import determinism
from meshcut.backends.native.backend import CpuBackend
from meshcut.hardware.target import Target
from meshcut.ir.keys import from_stored, stored_sharding, stored_type, to_stored
from meshcut.runtime import LocalPool
from meshcut.spmd import Array, Program


@functools.cache
def shared_workers(engine: str) -> LocalPool:
    """Returns worker processes that last as long as this process, because starting them costs more than a test."""
    workers = LocalPool(engine, reuses_workers=True)
    atexit.register(workers.close)
    return workers


def run_on_workers(
    program: Program, arguments: Sequence[Any], target: Target, workers: LocalPool, disturb: Disturb = poison_padding
) -> list[np.ndarray]:
    def trace(backend: Any) -> Any:
        poison = functools.partial(disturb, backend)

        def function(*blocks: Any) -> Any:
            pairs = zip(program.main.params, blocks, strict=True)
            poisoned = [to_stored(poison(param, from_stored(block, param.type))) for param, block in pairs]
            return emit(program, backend, poison)(*poisoned)

        return function

    inputs, outputs, pinned = _leaves(program.main.params), _leaves(program.main.results), determinism.detect()
    function = DeviceFunction(trace, tuple(inputs), tuple(outputs), 0, program.mesh, target)
    functions = {"call": CpuBackend().build(function, pinned).result()}
    workers.load(Bundle("plan", "program", "native", program.mesh, target, pinned, functions, 0, 0, 0, 0))
    return workers.call([to_stored(argument) for argument in arguments])


def _leaves(arrays: Sequence[Array]) -> list[Leaf]:
    stored = [(stored_type(array.type), stored_sharding(array.sharding, array.type)) for array in arrays]
    return [Leaf(str(index), type.shape, type.dtype.name, sharding) for index, (type, sharding) in enumerate(stored)]
