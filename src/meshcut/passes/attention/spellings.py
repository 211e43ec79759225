"""Respells two things that libraries write around attention, so that the rest of the pass need not know them.

table[arange(rows)[:, None], arange(columns)]      ->      table
softmax(concatenate([scores, sink]))[..., :-1]     ->      the same operations on the scores and on the sink apart
"""

import itertools
from collections.abc import Callable, Hashable, Iterator
from dataclasses import replace
from typing import Any

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Constrain, Op, Region, Value
from meshcut.ir.graph import Renaming
from meshcut.passes.attention.extent import acts_in_place, seeds_behind
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.sampling import static_array
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.tracing import call

_JOINS: dict[str, Callable[..., Any]] = {"reduce_max": lax.max, "reduce_sum": lax.add}
Parts = tuple[Value, Value]
Corners = tuple[list[int], list[int]]


def respell(graph: Region) -> None:
    """Changes a graph in place, into one that computes the same up to the order of a sum."""
    index = Index(graph)
    renaming = dict(_without_gathers(index))
    for joining in sink_columns(index):
        renaming |= _Columns(index, joining).renaming
    if renaming:
        index.replace(renaming)
        remove_dead_code(graph)


def sink_columns(index: Index) -> list[Op]:
    """Returns the operations that put one more column beside what a matmul has made, on its way to an exponential."""
    joins = (op for op in index.position if op.name == "concatenate" and len(op.operands) == 2)
    return [
        op for op in joins if _scores_in(op) and seeds_behind(index, op, _scores_in(op)) and _has_softmax(index, op)
    ]


def _scores_in(joining: Op) -> int:
    """Returns the size of the wide operand, or 0 unless the other is a single column."""
    narrow, wide = sorted(joining.operands, key=lambda each: each.type.size)
    return (
        wide.type.size
        if narrow.shape[joining.params["dimension"]] == 1 < wide.type.size // max(narrow.type.size, 1)
        else 0
    )


def _has_softmax(index: Index, joining: Op) -> bool:
    front = [joining]
    for _ in range(8):
        front = [op for each in front for op in index.users(each.results[0]) if op and acts_in_place(op)]
        if any(op.name == "exp" for op in front):
            return True
    return False


def _without_gathers(index: Index) -> Iterator[tuple[Value, Value]]:
    """Replaces each gather of integers or booleans that takes all of its operand in order."""
    for op in (op for op in index.position if op.name == "gather" and op.results[0].dtype.kind in "biu"):
        (table, indices), (result,) = op.operands, op.results
        dims = tuple(range(table.rank))
        is_whole = (
            tuple(op.params["dimension_numbers"]) == ((), dims, dims, (), ()) and table.type.size == result.type.size
        )
        places = static_array(index, indices) if is_whole else None
        if places is not None and np.array_equal(
            places.reshape(-1, table.rank).T, np.indices(table.shape).reshape(table.rank, -1)
        ):
            yield result, _added(index, op, lambda array, shape=result.shape: lax.reshape(array, shape), table)


def _added(index: Index, beside: Op, function: Callable[..., Any], *operands: Value) -> Value:
    region, ops = index.home[beside.results[0]], list[Op]()
    made = call(function, [index.name_in(region, each) for each in operands], beside.source, ops)
    index.add(region, ops)
    return made


class _Columns:
    """Repeats on each of two joined arrays whatever is computed from the two, in the forward and the backward pass."""

    def __init__(self, index: Index, joining: Op):
        self._index, self._dim, self._shape = index, joining.params["dimension"], joining.results[0].shape
        self._cut = joining.operands[0].shape[self._dim]
        self._parts: dict[Hashable, Parts] = {joining.results[0]: (joining.operands[0], joining.operands[1])}
        self.renaming: Renaming = {}
        waiting, seen = [joining], {joining}
        while waiting:
            for op in index.users(waiting.pop().results[0]):
                if op and op not in seen:
                    seen.add(op)
                    waiting += [op] if acts_in_place(op) else []
                    self._end_at(op)

    def _end_at(self, op: Op) -> None:
        """Replaces the results of an operation that takes the two apart again, or reduces along both."""
        if op.name in ("slice", "split"):
            for result, bounds in zip(op.results, _bounds_of(op), strict=True):
                if bounds in (sides := [self._bounds(0), self._bounds(1)]):
                    part = self._of(op.operands[0], op)[sides.index(bounds)]
                    self.renaming[result] = self._index.name_in(self._index.home[result], part)
        elif op.name in (*_JOINS, "argmax") and tuple(op.params["axes"]) == (self._dim,):
            self.renaming[op.results[0]] = _added(self._index, op, self._reducing(op), *self._of(op.operands[0], op))

    def _reducing(self, op: Op) -> Callable[..., Any]:
        def reduced(*parts: Any) -> list[Any]:
            return [op.primitive.bind(each, **op.params) for each in parts]

        def first_largest(first: Any, second: Any) -> Any:
            tops, (early, late) = [each.max(self._dim) for each in (first, second)], reduced(first, second)
            return lax.select((tops[0] >= tops[1]) | jnp.isnan(tops[0]), early, late + self._cut)

        return first_largest if op.name == "argmax" else lambda *parts: _JOINS[op.name](*reduced(*parts))

    def _bounds(self, side: int) -> Corners:
        return _corners(self._shape, self._dim, *(0, self._cut, self._shape[self._dim])[side : side + 2])

    def _of(self, value: Value, user: Op) -> Parts:
        """Returns the two parts of an array that has the joined shape, or is broadcast against it."""
        if not value.rank or value.shape[self._dim] == 1:
            return value, value
        op = self._index.producer(value)
        key = self._index.origin(value) if op else (value, user)
        if key not in self._parts:
            self._parts[key] = self._part(value, op, user, 0), self._part(value, op, user, 1)
        return self._parts[key]

    def _part(self, value: Value, op: Op | None, user: Op, side: int) -> Value:
        (starts, ends), dim = self._bounds(side), self._dim
        shape = (*value.shape[:dim], ends[dim] - starts[dim], *value.shape[dim + 1 :])
        if op and (isinstance(op, Constrain) or (op.name == "slice" and op.operands[0].shape == value.shape)):
            return self._of(op.operands[0], op)[side]
        if op and acts_in_place(op):
            region, result = self._index.home[op.results[0]], Value(value.type._replace(shape=shape))
            operands = [self._index.name_in(region, self._of(each, op)[side]) for each in op.operands]
            self._index.add(region, [replace(op, operands=operands, results=[result], origin=object())])
            return result
        if op and op.name == "concatenate" and op.params["dimension"] == dim and op.operands[0].shape[dim] == self._cut:
            return op.operands[side] if len(op.operands) == 2 else self._sliced(value, op, side)
        if op and op.name == "pad" and (own := self._padded_side(op)) is not None:
            return (
                op.operands[0] if side == own else _added(self._index, op, lambda x: lax.full(shape, x), op.operands[1])
            )
        if op and op.name == "broadcast_in_dim":
            dims = op.params["broadcast_dimensions"]
            if dim not in dims or op.operands[0].shape[list(dims).index(dim)] == 1:
                return _added(self._index, op, lambda x: lax.broadcast_in_dim(x, shape, dims), op.operands[0])
        return self._sliced(value, op or user, side)

    def _sliced(self, value: Value, beside: Op, side: int) -> Value:
        start, end = (each[self._dim] for each in self._bounds(side))
        return _added(self._index, beside, lambda x: lax.slice_in_dim(x, start, end, axis=self._dim), value)

    def _padded_side(self, pad: Op) -> int | None:
        """Returns which of the two parts a padding's operand is, if it is one."""
        config = [tuple(each) for each in pad.params["padding_config"]]
        along, sides = config.pop(self._dim), [(0, self._shape[self._dim] - self._cut, 0), (self._cut, 0, 0)]
        return sides.index(along) if along in sides and not np.any(config) else None


def _bounds_of(op: Op) -> list[Corners | None]:
    """Returns the first and the last corner of each result of a slice or a split."""
    if op.name == "slice":
        is_dense = set(op.params["strides"] or [1]) == {1}
        return [(list(op.params["start_indices"]), list(op.params["limit_indices"])) if is_dense else None]
    shape, dim = op.operands[0].shape, op.params["axis"]
    spans = itertools.pairwise(itertools.accumulate(map(int, op.params["sizes"]), initial=0))
    return [_corners(shape, dim, start, end) for start, end in spans]


def _corners(shape: tuple[int, ...], dim: int, start: int, end: int) -> Corners:
    starts, ends = [0] * len(shape), list(shape)
    starts[dim], ends[dim] = start, end
    return starts, ends
