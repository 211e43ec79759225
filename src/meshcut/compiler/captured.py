"""Warns about large arrays that a function closes over. They become part of its code, so no device can split them."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir import Region, Source, Value
from meshcut.planner.explain.advice import LARGE_BYTES
from meshcut.support.units import describe_bytes

_REMEDIES = {
    "init": "Make them inside init from its key, or load them with --init-from.",
    "call": "Pass them as arguments, or compute them with jax.numpy inside the function.",
}
_REMEDY = "Put them in the state or the batch, or compute them with jax.numpy inside the function."


def captured_warnings(functions: Mapping[str, PlannedFunction]) -> Iterator[str]:
    """Yields a sentence, with a remedy, for each function that closes over much data."""
    for name, lowered in functions.items():
        constants = _constants(lowered.function.graph)
        if (total_bytes := sum(value.type.bytes for value, _ in constants)) >= LARGE_BYTES:
            largest, source = max(constants, key=lambda each: each[0].type.bytes)
            place = f" at {source}" if source.file else ""
            yield (
                f"`{name}` closes over {describe_bytes(total_bytes)} of arrays, such as {largest.type}{place}. They "
                f"cannot be split, and each device holds all of them. {_REMEDIES.get(name, _REMEDY)}"
            )


def _constants(graph: Region) -> list[tuple[Value, Source]]:
    uses = [(value, op.source) for op in graph.walk() for value in op.operands]
    uses += [(value, Source()) for value in graph.results]
    distinct = {id(value.constant): (value, source) for value, source in reversed(uses)}
    return [(value, source) for value, source in distinct.values() if _is_stored(value.constant)]


def _is_stored(constant: Any) -> bool:
    """Returns whether XLA would store a constant in full. If all its elements are equal, it keeps just one."""
    return isinstance(constant, np.ndarray) and constant.size > 1 and bool((constant != constant.flat[0]).any())
