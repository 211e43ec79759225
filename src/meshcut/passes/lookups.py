"""Drops the indices of a lookup that only count its rows, so that a loop can tile the table together with them.

    log_probabilities[arange(n), labels]      ->      take_along_axis(log_probabilities, labels)

As written, any index might name any row, so every tile of the gradient would have to wait for all the losses.
"""

import math

import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op, Region, Value
from meshcut.passes.attention.index import Index
from meshcut.passes.attention.integers import Digit, Integers
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.simplify import Simplify
from meshcut.passes.tracing import call
from meshcut.rules.helpers.addressing import Addressing

_Counted = tuple[Region, Op, list[Value], dict[int, int]]
"""A lookup, the columns of its indices, and for each counted dimension of its table the dimension that counts it."""


class LookUpByRow(Pass, frozen=True):
    """Lets each row of a table be read, or added to, by its own indices alone."""

    activity = "matching lookups with their rows"

    def apply(self, graph: Region) -> None:
        if not (found := _find_lookups(graph)):
            raise PassDoesNotApply("The program has no lookup whose indices count its rows.")
        for each in found:
            _drop_counting_columns(*each)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(op.source) for _, op, _, _ in _find_lookups(graph))
        return f"make the lookup at {', '.join(places)} in each row by itself"

    @staticmethod
    def applies_to(graph: Region) -> bool:
        return bool(_find_lookups(graph))


def _find_lookups(graph: Region) -> list[_Counted]:
    lookups = [op for op in graph.walk() if op.name in ("gather", "scatter-add") and _picks_from_rows(op)]
    if not lookups:
        return []
    index, found = Index(graph), []
    integers = Integers(index, ())
    for op in lookups:
        region, joined = index.home[op.results[0]], index.producer(op.operands[1])
        if not joined or joined.name != "concatenate" or index.home[joined.results[0]] is not region:
            continue
        are_columns = all(each.shape[-1] == 1 for each in joined.operands)
        if are_columns and 0 < len(counted := _counted_dims(op, joined.operands, integers)) < len(joined.operands):
            found.append((region, op, joined.operands, counted))
    return found


def _picks_from_rows(op: Op) -> bool:
    addressing = Addressing.of(op)
    is_float = jnp.issubdtype(addressing.table.dtype, jnp.floating)
    return is_float and len(addressing.indexed) > 1 and addressing.table.type.size > addressing.slices.type.size


def _counted_dims(op: Op, columns: list[Value], integers: Integers) -> dict[int, int]:
    table, shape = op.operands[0], op.operands[1].shape[:-1]
    _, collapsed, indexed, _, taken = op.params["dimension_numbers"]
    counts = {Digit(math.prod(shape[dim + 1 :]), size): dim for dim, size in enumerate(shape) if dim not in taken}
    try:
        digits = [integers.of(column).digit for column in columns]
    except RecursionError:
        return {}
    counted = {}
    for dim, digit in zip(indexed, digits, strict=True):
        if digit and digit in counts and digit.base == table.shape[dim] and dim in collapsed:
            counted[dim] = counts.pop(digit)
    return counted


def _drop_counting_columns(region: Region, op: Op, columns: list[Value], counted: dict[int, int]) -> None:
    windows, collapsed, indexed, *batching = numbers = op.params["dimension_numbers"]
    kept, ops = [column for dim, column in zip(indexed, columns, strict=True) if dim not in counted], list[Op]()
    op.operands[1] = call(lambda *each: lax.concatenate(each, each[0].ndim - 1), kept, op.source, ops)
    place = region.ops.index(op)
    region.ops[place:place] = ops
    others = (tuple(dim for dim in dims if dim not in counted) for dims in (collapsed, indexed))
    pairs = sorted([*zip(*batching, strict=True), *counted.items()])
    numbers = type(numbers)(windows, *others, *zip(*pairs, strict=True))
    op.params = op.params | {"dimension_numbers": numbers, "indices_are_sorted": False, "unique_indices": False}
