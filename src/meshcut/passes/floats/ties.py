"""Keeps exact ties exact, so that `top_k`, `argmax` and `sort` break them by position as they do on one device.

Two copies of a token have the same bits in every layer, because each operation treats all rows alike, however it is
split. A scatter-add is the exception. The two copies' terms lie at different places among the updates, so a split of
the updates groups them differently, and the sums differ in their last bits. If experts then choose among the tokens,
they take the other copy. So a scatter-add whose rows are later ranked against each other must add in the order of one
device. It can still be split along its rows, its features and its batch, but not along its list of updates.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from functools import cache
from itertools import dropwhile

import jax.numpy as jnp

from meshcut.ir import Cond, Identity, Loop, Op, Region, Value
from meshcut.passes.floats.decisions import Decisions
from meshcut.rules.factors import Factor, factors_of
from meshcut.rules.helpers.addressing import Addressing
from meshcut.rules.ops.scatter import SCATTER_IN_ORDER
from meshcut.rules.registry import RULES

Axis = tuple[Value, int]
"""A value and one of its dimensions, counted from the end so that a scan's stack and its rows agree."""


def order_ranked_scatters(graph: Region) -> None:
    """Renames each float scatter-add whose rows are ranked, by following every ranked dimension back to its origin."""
    scatters = {op for op in graph.walk() if op.name in SCATTER_IN_ORDER and _depends_on_order(op)}
    if not scatters:
        return
    decisions = Decisions(graph)
    ranked = [(op, axis) for op in graph.walk() for axis in _ranked(op)]
    # Only what follows a scatter can rank its rows. Often that is just the optimizer, after the embedding's gradient.
    parts = (list(Region([], [op], []).walk()) for op in graph.ops)
    later = (op for part in dropwhile(scatters.isdisjoint, parts) for op in part if op in decisions.examined)
    ranked += [(op, axis) for op in later for axis in _compared_across(op, decisions)]
    # An optimizer may rank a gradient's rows, but they belong to different weights, which are not copies of each other.
    # A ranking in the backward pass is one that `jax.checkpoint` repeats, and it repeats the scatter too.
    _order(graph, {op for op in scatters if not op.source.is_backward}, [axis for _, axis in ranked])
    _order(graph, scatters, [axis for op, axis in ranked if op.source.is_backward])


def _order(graph: Region, scatters: set[Op], pending: list[Axis]) -> None:
    """Renames those of the scatters whose rows lead to one of the pending dimensions."""
    if not (scatters and pending):
        return
    producers, copied_from, seen = {each: op for op in graph.walk() for each in op.results}, _copies(graph), set()
    while pending:
        value, dim = axis = pending.pop()
        if axis in seen or dim < -value.rank or not _is_float(value):
            continue
        seen.add(axis)
        pending += [(source, dim) for source in copied_from[value]]
        if (op := producers.get(value)) and op.primitive:
            pending += _origins(op, value, dim)
            has_ranked_rows = op in scatters and dim + value.rank in Addressing.of(op).looked_up
            if has_ranked_rows and not _is_uniform(op.operands[2], producers):
                op.name = SCATTER_IN_ORDER.get(op.name, op.name)


def _is_float(value: Value) -> bool:
    return jnp.issubdtype(value.dtype, jnp.floating)


def _depends_on_order(scatter: Op) -> bool:
    return _is_float(scatter.results[0]) and not scatter.params["unique_indices"]


def _is_uniform(updates: Value, producers: dict[Value, Op]) -> bool:
    """Returns whether all the updates are one whole number, as in a count, so that their sums are exact."""
    op = producers.get(updates)
    scalar = op.operands[0] if op and op.name == "broadcast_in_dim" else updates
    return scalar.rank == 0 and scalar.constant is not None and float(scalar.constant).is_integer()


def _ranked(op: Op) -> list[Axis]:
    match op.name:
        case "top_k":
            keys, dim = op.operands, op.params["axis"]
        case "argmax" | "argmin":
            keys, dim = op.operands, op.params["axes"][0]
        case "sort" if len(op.operands) > 1:  # Keys that are sorted alone leave no trace of how ties were broken.
            keys, dim = op.operands[: op.params["num_keys"]], op.params["dimension"]
        case _:
            return []
    return [(key, dim % key.rank - key.rank) for key in keys]


def _compared_across(decision: Op, decisions: Decisions) -> Iterator[Axis]:
    """Yields the dimensions along which a decision sets one row of a value against another.

    That is a ranking too, however it is written: `z >= sort(z)[-k]`, `z[:, None] > z` or `sign(z[1:] - z[:-1])`. A
    dimension's *place* is the dimension of the decision that it lines up with, or else the operation that reorders or
    reduces it on the way. Different rows meet if two paths give it different places.
    """
    cone = decisions.cone(decision)
    if all(len(users) < 2 for users in cone.values()):
        return

    @cache
    def places(value: Value, dim: int) -> frozenset[Hashable]:
        return frozenset(place for user in cone[value] for place in places_through(user, value, dim))

    def places_through(user: Op | Value, value: Value, dim: int) -> Iterable[Hashable]:
        if isinstance(user, Value):
            return places(user, dim) if dim >= -user.rank else [user]
        if cone.keys().isdisjoint(user.results):  # It is the decision itself, or a difference that may be zero.
            return [dim]
        aligned = [axis for axis in _aligned_with(user, value, dim) if axis[0] in cone]
        return [place for axis in aligned for place in places(*axis)] or [user]

    for value in (value for value, users in cone.items() if len(users) > 1):
        yield from ((value, dim) for dim in range(-value.rank, 0) if len(places(value, dim)) > 1)


def _aligned_with(op: Op, operand: Value, dim: int) -> Iterator[Axis]:
    """Yields the dimensions of an operation's results whose rows each depend only on the same row of an operand."""
    if not (rule := RULES[op.name](op) if op.name in RULES else None):
        return
    factor = rule.operands[op.operands.index(operand)][dim]
    if isinstance(factor, Factor) and not factor.comm_fraction:
        for result, dims in zip(op.results, rule.results, strict=True):
            yield from ((result, at) for at in range(-len(dims), 0) if dims[at] is factor)


def _origins(op: Op, result: Value, dim: int) -> Iterator[Axis]:
    """Yields the dimensions of the operands along which lie the rows that make up a dimension of a result."""
    rule = RULES[op.name](op) if op.name in RULES else None
    factors = set(factors_of(rule.results[op.results.index(result)][dim])) if rule else set()
    if rule and factors:
        for operand, dims in zip(op.operands, rule.operands, strict=True):
            yield from ((operand, at) for at in range(-len(dims), 0) if not factors.isdisjoint(factors_of(dims[at])))
    else:
        yield from ((operand, dim) for operand in op.operands if operand.rank == result.rank)
    if op.name == "gather" and dim + result.rank in (lookup := Addressing.of(op)).free:
        yield from ((lookup.table, at - lookup.table.rank) for at in lookup.looked_up)
    elif op.name.startswith("scatter") and dim + result.rank in (lookup := Addressing.of(op)).looked_up:
        yield from ((lookup.slices, at - lookup.slices.rank) for at in lookup.free)


def _copies(graph: Region) -> dict[Value, list[Value]]:
    """Maps each value that a loop, a branch or an identity only passes on to the values that it may come from."""
    pairs: list[tuple[Value, Value]] = []
    for op in graph.walk():
        if isinstance(op, Identity):
            pairs += zip(op.results, op.operands, strict=True)
        for region in op.regions:
            pairs += zip(region.params, op.operands[isinstance(op, Cond) :], strict=False)
            pairs += zip(op.results, region.results, strict=False)
            if isinstance(op, Loop):
                pairs += zip(op.split_operands(region.params)[1], op.body.results, strict=False)
    sources = defaultdict(list)
    for copy, source in pairs:
        sources[copy].append(source)
    return sources
