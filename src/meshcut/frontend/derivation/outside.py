"""Finds the leaves that may follow from a weight which was drawn outside JAX, as with NumPy.

Such a weight is a constant of `init`, and so is whatever Python has computed from it. A count of its zeros looks just
like a number that was typed. So a leaf is known to be independent only if no constant goes into it, or if it is a draw.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import jax
import jax.numpy as jnp

from meshcut.frontend.derivation.init_graph import InitGraph
from meshcut.ir.build import slice_for

_FILLERS = ("zeros", "zeros_like", "ones", "ones_like")
"""They take no value, so what they make follows from no weight."""


def made_without_constants(trace: Callable[[], InitGraph]) -> set[str]:
    """Returns the leaves into which no number from Python goes. `trace` must trace `init` anew."""
    with _fillers_without_constants():
        graph = trace()
    found = set()
    for name, value in graph.leaves.items():
        ops = [inner for op in slice_for(graph.region.ops, [value]) for inner in _with_inner(op)]
        results = (result for op in ops for region in op.regions for result in region.results)
        if all(each.constant is None for each in (value, *results, *(x for op in ops for x in op.operands))):
            found.add(name)
    return found


def _with_inner(op: Any) -> Iterator[Any]:
    yield op
    for region in op.regions:
        yield from region.walk()


@contextlib.contextmanager
def _fillers_without_constants() -> Iterator[None]:
    """Returns a context in which zeros and ones are made from a counter, and so differ from those of Python."""

    def without_constants(fill: Callable[..., jax.Array], number: int) -> Callable[..., jax.Array]:
        def filled(*args: Any, **kwargs: Any) -> jax.Array:
            like = fill(*args, **kwargs)
            if not (jnp.issubdtype(like.dtype, jnp.number) or like.dtype == bool):
                return like
            counter = jax.lax.index_in_dim(jax.lax.iota("int32", 2), number, keepdims=False)
            return jnp.broadcast_to(counter.astype(like.dtype), like.shape)

        return filled

    substitutes = {name: without_constants(getattr(jnp, name), int("ones" in name)) for name in _FILLERS}
    with mock.patch.dict(vars(jnp), substitutes):
        yield
