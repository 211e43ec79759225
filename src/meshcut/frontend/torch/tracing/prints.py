"""Lets a PyTorch step call `jax.debug.print` on its tensors.

The tensors are recorded as further metrics, and the translated step takes those out again to print them.
"""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from functools import partial, reduce
from typing import Any, NamedTuple
from unittest import mock

import jax
import jax.numpy as jnp
import torch

from meshcut.frontend.torch.batches.delivery import map_leaves
from meshcut.frontend.torch.symbolic import conditionals, wide
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.values import Value

PRINTED = "(printed)/"


class _Metric(str):
    """The name of the metric that stands for a printed tensor."""


class Print(NamedTuple):
    """One call of `jax.debug.print`."""

    fmt: str
    arguments: Any
    """The positional and the named ones, with a `_Metric` in place of each tensor."""
    conditions: list[str]
    """The metrics that say whether the enclosing branches are taken."""


@contextlib.contextmanager
def recording_prints(value_of: Callable[[torch.Tensor], Value]) -> Iterator[tuple[list[Print], dict[str, Value]]]:
    """Yields the prints that the block makes, and the metrics that they need."""
    prints, metrics = list[Print](), dict[str, Value]()

    def recorded(_: str, leaf: Any) -> Any:
        if not isinstance(leaf, Number | torch.Tensor):
            return leaf
        metrics[name := f"{PRINTED}{len(metrics)}"] = value_of(leaf.tensor if isinstance(leaf, Number) else leaf)
        return _Metric(name)

    def record(fmt: str, *positional: Any, ordered: bool = False, **named: Any) -> None:
        conditions = [recorded("", each) for each in conditionals.enclosing.get()]
        prints.append(Print(fmt, map_leaves(recorded, (positional, named)), conditions))

    with mock.patch.object(jax.debug, "print", record):
        yield prints, metrics


def emit_prints(prints: Sequence[Print], metrics: dict[str, Any]) -> None:
    """Makes the recorded calls in JAX, and removes their arrays from `metrics`."""

    def restored(_: str, leaf: Any) -> Any:
        if not isinstance(leaf, _Metric):
            return leaf
        array = metrics.pop(leaf)
        return wide.converted(array, jax.dtypes.canonicalize_dtype(array.dtype))

    for fmt, arguments, conditions in prints:
        positional, named = map_leaves(restored, arguments)
        call = partial(jax.debug.print, fmt, *positional, **named)
        if conditions:
            jax.lax.cond(reduce(jnp.logical_and, map(metrics.pop, conditions)).all(), call, lambda: None)
        else:
            call()
