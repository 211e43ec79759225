"""Puts loaded values into the graph of `init`, and repeats the operations that follow from them.

A loaded leaf fixes its own value in the graph, and each value that it was cast, transposed or reshaped from. Every
operation that reads a fixed value, however indirectly, is repeated on the new one. Nothing passes through a PRNG key,
so two leaves that have only their key in common are unrelated.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.frontend.derivation.forms import is_rounding
from meshcut.frontend.derivation.init_graph import InitGraph
from meshcut.ir import Op, Source, Value
from meshcut.ir.graph import Renaming
from meshcut.ir.settings import own_settings
from meshcut.passes.tracing import call

Step = Callable[[Any], Any]


class Fix(NamedTuple):
    """How a value of the graph is computed from a loaded leaf."""

    name: str
    steps: tuple[Step, ...] = ()


class Substitution:
    """The graph's operations, followed by those that compute its values again from the `inputs` that are loaded.

    `copies` gives the loaded leaves of which each further leaf is known to be a copy.
    """

    def __init__(self, graph: InitGraph, inputs: Mapping[str, Value], copies: Mapping[str, Sequence[str]]) -> None:
        self.ops, values = list(graph.region.ops), graph.values
        self.fixes: dict[Value, list[Fix]] = {}
        """The fixes of each value. If there are several, the nearest comes first and is used, so they must agree."""
        producers = graph.region.producers()
        self._fix(producers, [(values[name], Fix(name)) for name in inputs if not values[name].type.is_key])
        casts = {name: partial(_cast, values[name].dtype) for name in copies}
        self._fix(producers, [(values[name], Fix(each, (casts[name],))) for name in copies for each in copies[name]])
        self.new: Renaming = {}
        """The replacement of each value that changes."""
        with own_settings(graph.settings):
            for value, (fix, *_) in self.fixes.items():
                self.new[value] = inputs[fix.name]
                for step in fix.steps:
                    self.new[value] = call(step, [self.new[value]], Source(), self.ops)
        self.follows = {value: {value} for value in self.fixes}
        """For each value that changes, the fixed values that it follows from."""
        for op in graph.region.ops:
            self._repeat(op)

    def _fix(self, producers: Mapping[Value, Op], frontier: list[tuple[Value, Fix]]) -> None:
        while frontier:
            for value, fix in frontier:
                self.fixes.setdefault(value, []).append(fix)
            frontier = [
                (op.operands[0], Fix(fix.name, (*fix.steps, inverse)))
                for value, fix in frontier
                if (op := producers.get(value)) and (inverse := _inverse(op))
            ]

    def _repeat(self, op: Op) -> None:
        follows = set[Value]().union(*(self.follows.get(operand, ()) for operand in op.operands))
        if follows and (changed := [each for each in op.results if not (each in self.fixes or each.type.is_key)]):
            copy = op.clone({operand: self.new[operand] for operand in op.operands if operand in self.new})
            self.ops.append(copy)
            self.new.update(pair for pair in zip(op.results, copy.results, strict=True) if pair[0] in changed)
            self.follows.update(dict.fromkeys(changed, follows))


def _cast(dtype: Any, array: Any) -> Any:
    return array.astype(dtype)


def _inverse(op: Op) -> Step | None:
    """Returns the function that undoes an operation, up to rounding, if it only casts or rearranges its operand."""
    if len(op.operands) != 1 or (operand := op.operands[0]).type.is_key:
        return None
    if is_rounding(op):
        return partial(_cast, operand.dtype)
    if op.name == "transpose":
        return partial(jnp.transpose, axes=np.argsort(op.params["permutation"]).tolist())
    if op.name == "squeeze" or (op.name == "reshape" and op.params["dimensions"] is None):
        return partial(jnp.reshape, shape=operand.shape)
    return None
