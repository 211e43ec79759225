"""Moves a slice that drops a few rows of the logits to after the loss, so that one loop can tile all of it.

A shifted loss has arrays of two lengths, whose tiles do not correspond. So the dropped rows are computed too:

    losses = f(logits[:, :-1], labels)            losses = f(logits, pad(labels))[:, :-1]
    gradient = pad(g(...))                ->      gradient = where(is_kept, g(...), 0)

Every operation in between treats each row alone, so the other rows keep their values, whatever the added ones hold.
"""

import math
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Region, Value
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.passes.simplify import Simplify
from meshcut.passes.tiling.tiles import Shape, dims_sharing
from meshcut.passes.tracing import call
from meshcut.rules import rule_for
from meshcut.rules.rounding import is_elementwise

MOST_DROPPED = 1 / 8
"""The largest fraction of the rows that may be computed in vain."""
_ROW_BY_ROW = "argmax argmin broadcast_in_dim gather reduce_max reduce_min reduce_sum scatter-add squeeze transpose"
_SHAPES = ("new_sizes", "shape")


class DelaySlices(Pass, frozen=True):
    """Goes on computing the few rows that a slice drops from a large product, and drops them from the small results."""

    activity = "delaying slices"

    def apply(self, graph: Region) -> None:
        if not (found := _find_cuts(graph)):
            raise PassDoesNotApply("The program drops no rows from the result of a matmul.")
        for region, op, dim in found:
            _Widener(region, op, dim).run()
        remove_dead_code(graph)
        decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(op.source) for _, op, _ in _find_cuts(graph))
        return f"drop the rows that are sliced off at {', '.join(places)} only from the results"

    @staticmethod
    def applies_to(graph: Region) -> bool:
        return bool(_find_cuts(graph))


def _find_cuts(graph: Region) -> list[tuple[Region, Op, int]]:
    """Returns each region's largest slice of what a matmul has expanded, and the dimension that it cuts."""
    found = []
    for region in graph.walk_regions():
        producers, cuts = region.producers(), []
        for op in (op for op in region.ops if op.name == "slice" and max(op.params["strides"] or [1]) == 1):
            whole, part = op.operands[0], op.results[0]
            dims = [dim for dim in range(whole.rank) if whole.shape[dim] != part.shape[dim]]
            maker = producers.get(whole)
            while maker and (is_elementwise(maker) or maker.name == "reshape"):
                maker = producers.get(max(maker.operands, key=lambda each: each.type.size))
            is_product = maker and maker.name == "dot_general" and whole.type.size > 4 * maker.operands[0].type.size
            if is_product and len(dims) == 1 and part.type.size >= (1 - MOST_DROPPED) * whole.type.size:
                cuts.append((region, op, dims[0]))
        found += sorted(cuts, key=lambda each: -each[1].results[0].type.size)[:1]
    return found


class _Cut(NamedTuple):
    """Keeps `kept` of every `full` rows, from `start` on. After a reshape, one dimension may hold several such runs."""

    start: int
    kept: int
    full: int

    def widened(self, shape: Shape, dim: int) -> Shape:
        return (*shape[:dim], shape[dim] // self.kept * self.full, *shape[dim + 1 :])

    def narrow(self, dim: int, x: jax.Array) -> jax.Array:
        runs = x.reshape(*x.shape[:dim], -1, self.full, *x.shape[dim + 1 :])
        return lax.collapse(lax.slice_in_dim(runs, self.start, self.start + self.kept, axis=dim + 1), dim, dim + 2)

    def padding(self, dim: int, rank: int) -> list[tuple[int, int, int]]:
        return [
            (self.start, self.full - self.kept - self.start, 0) if each == dim else (0, 0, 0) for each in range(rank)
        ]

    def pad(self, dim: int, x: jax.Array) -> jax.Array:
        runs = x.reshape(*x.shape[:dim], -1, self.kept, *x.shape[dim + 1 :])
        return lax.collapse(lax.pad(runs, jnp.zeros((), x.dtype), self.padding(dim + 1, runs.ndim)), dim, dim + 2)

    def fill(self, dim: int, x: jax.Array, value: jax.Array) -> jax.Array:
        rows = lax.broadcasted_iota(np.int32, x.shape, dim)
        return lax.select((rows >= self.start) & (rows < self.start + self.kept), x, lax.broadcast(value, x.shape))


class _Widener:
    """Rewrites one region. Each operation that it widens is followed by slices, for the users that stay as they are."""

    def __init__(self, region: Region, first: Op, dim: int):
        self.region, self.first, self.producers, self.ops = region, first, region.producers(), list[Op]()
        self.cut = _Cut(first.params["start_indices"][dim], first.results[0].shape[dim], first.operands[0].shape[dim])
        self.wide: dict[Value, tuple[Value, int]] = {first.results[0]: (first.operands[0], dim)}
        """For a value, one that has the dropped rows too, and their dimension."""
        self.renaming: dict[Value, Value] = {}

    def run(self) -> None:
        for op in self.region.ops:
            port = next((port for port, each in enumerate(op.operands) if each in self.wide), None)
            if port is None or not (self._restore(op) or self._widen(op, port, self.wide[op.operands[port]][1])):
                self.ops.append(op)
                continue
            for result in filter(self.wide.__contains__, op.results):
                wide, dim = self.wide[result]
                self.renaming[result] = call(partial(self.cut.narrow, dim), [wide], op.source, self.ops)
        self.region.ops = self.ops
        self.region.substitute(self.renaming)

    def _restore(self, op: Op) -> bool:
        """Replaces a pad that puts the dropped rows back, if this is one."""
        if op.name != "pad":
            return False
        wide, dim = self.wide[op.operands[0]]
        if wide.shape != op.results[0].shape or list(op.params["padding_config"]) != self.cut.padding(dim, wide.rank):
            return False
        self.renaming[op.results[0]] = call(partial(self.cut.fill, dim), [wide, op.operands[1]], op.source, self.ops)
        return True

    def _widen(self, op: Op, port: int, dim: int) -> bool:
        """Adds a copy of an operation that has the dropped rows, unless it does not treat each row alone."""
        dims = self._dims_of(op, port, dim)
        given, made = dims[: len(op.operands)], [each for each in dims[len(op.operands) :] if each is not None]
        if len(made) < len(op.results) or any(each.type.is_key for each in op.operands):
            return False
        operands = [x if dim is None else self._widened(x, dim) for x, dim in zip(op.operands, given, strict=True)]
        shapes = list(map(self.cut.widened, (each.shape for each in op.results), made))
        results = [Value(each.type._replace(shape=shape)) for each, shape in zip(op.results, shapes, strict=True)]
        params = op.params | {name: shapes[0] for name in _SHAPES if name in op.params}
        params |= {name: False for name in ("indices_are_sorted", "unique_indices") if name in params}
        self.ops.append(replace(op, operands=operands, results=results, params=params))
        self.wide.update(zip(op.results, zip(results, made, strict=True), strict=True))
        return True

    def _dims_of(self, op: Op, port: int, dim: int) -> list[int | None]:
        """Returns the dimension of the rows in each operand and result, or nothing if they meet."""
        if op.name == "iota":
            return [] if op.params["dimension"] == dim else [dim]
        if op.name == "reshape" and op.params["dimensions"] is None:
            own, other = ((*op.operands, *op.results)[each].shape for each in (port, 1 - port))
            ends = (each for each in range(len(other)) if math.prod(other[each + 1 :]) == math.prod(own[dim + 1 :]))
            found = next((each for each in ends if other[each] % self.cut.kept == 0), None)
            return [] if found is None else [found, dim] if port else [dim, found]
        if not (is_elementwise(op) or op.name in _ROW_BY_ROW.split()) or not (rule := rule_for(op)):
            return []
        dims = dims_sharing(op, rule, port, dim)
        is_window = op.name == "gather" and dims and dims[-1] in op.params["dimension_numbers"].offset_dims
        return [] if is_window else dims

    def _widened(self, value: Value, dim: int) -> Value:
        """Returns a value with rows added. They are added as early as possible, where the arrays are still small."""
        if value not in self.wide and (maker := self.producers.get(value)):
            self._widen(maker, len(maker.operands) + maker.results.index(value), dim)
        if value in self.wide and self.wide[value][1] == dim:
            return self.wide[value][0]
        return call(partial(self.cut.pad, dim), [value], self.first.source, self.ops)
