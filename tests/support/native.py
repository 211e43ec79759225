"""Runs any per-device program on the native engine, in real worker processes, with all padding poisoned."""

import atexit
import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from meshcut.engines.bundle import Bundle, Leaf
from meshcut.engines.emit import emit
from meshcut.engines.jax.virtual import Disturb, poison_padding
from meshcut.engines.native import build, numerics
from meshcut.ir.keys import from_stored, stored_layout, stored_type, to_stored
from meshcut.layout import Links
from meshcut.partition import Array, Program
from meshcut.runtime import Workers


@functools.cache
def shared_workers(engine: str) -> Workers:
    """Returns worker processes that last as long as this process, because starting them costs more than a test."""
    workers = Workers(engine)
    atexit.register(workers.close)
    return workers


def run_on_workers(
    program: Program, arguments: Sequence[Any], links: Links, workers: Workers, disturb: Disturb = poison_padding
) -> list[np.ndarray]:
    def trace(backend: Any) -> Any:
        poison = functools.partial(disturb, backend)

        def function(*blocks: Any) -> Any:
            pairs = zip(program.main.params, blocks, strict=True)
            poisoned = [to_stored(poison(param, from_stored(block, param.type))) for param, block in pairs]
            return emit(program, backend, poison)(*poisoned)

        return function

    inputs, outputs, pinned = _leaves(program.main.params), _leaves(program.main.results), numerics.detect()
    functions = {"call": build.build(trace, inputs, outputs, 0, program.mesh, links, pinned)}
    workers.load(Bundle("plan", "program", "native", program.mesh, links, pinned, functions, 0, 0, 0, 0))
    return workers.call([to_stored(argument) for argument in arguments])


def _leaves(arrays: Sequence[Array]) -> list[Leaf]:
    stored = [(stored_type(array.type), stored_layout(array.layout, array.type)) for array in arrays]
    return [Leaf(str(index), type.shape, type.dtype.name, layout) for index, (type, layout) in enumerate(stored)]
