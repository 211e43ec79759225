"""Stores what one pass of a loop computes for a later pass, which could compute it with other last bits.

    scan { h = f(x); m = max(m, h) }                    hs = scan { h = f(x); m = max(m, h); yield h }
    scan { h_again = f(x); h_again == m }       ->      scan(hs) { h = hs[trip]; h == m }

A recomputed region needs none of this. It decides again from its own floats, as `jax.checkpoint` does.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from functools import partial
from typing import NamedTuple

import jax
from jax import lax

from meshcut.ir import Barrier, Cond, Op, Region, Scan, Source, Value, While
from meshcut.ir.control_flow import Const, Input, Output
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decisions import Decisions, has_copies
from meshcut.passes.float_flow import Nest
from meshcut.passes.tracing import call
from meshcut.rules.rounding import name_of


class Conflict(NamedTuple):
    """Two copies of a rounded value."""

    first: Value
    second: Value


def store_copies(graph: Region) -> None:
    """Reads each rounded value from its first copy, or raises PassDoesNotApply if no path leads from there.

    The caller vouches that copies in different loops are equal in the trips that handle the same row.
    """
    while has_copies(graph.walk()):
        remove_dead_code(graph)
        decisions = Decisions(graph)
        firsts = {second: first for first, second in _copies(decisions)}
        if not firsts:
            return
        router = _Router(decisions)
        for second, first in firsts.items():
            read_by = (user.results if isinstance(user, Op) else [user] for user in decisions.users[second])
            if not all(results[0] in firsts for results in read_by) or not decisions.users[second]:
                router.resolve(Conflict(first, second))


def _copies(decisions: Decisions) -> Iterator[Conflict]:
    earlier: dict[Hashable, list[Value]] = defaultdict(list)
    used = {value for region in decisions.graph.walk_regions() for value in region.users()}
    for op in (op for op in decisions.nests if op.origin is not None):
        for position, value in enumerate(op.results):
            if value in used and decisions.is_rounded(value):
                copies = earlier[op.origin, position]
                if first := next((each for each in copies if decisions.both_run(each, value)), None):
                    yield Conflict(first, value)
                else:
                    copies.append(value)


class _Router:
    """Carries values out of the loops and branches around one copy, and into those around another."""

    def __init__(self, decisions: Decisions):
        self.decisions = decisions
        self._stored: dict[tuple[Value, int], Value] = {}
        """What holds each first copy outside of this many of its loops."""
        self._replaced_loops: set[Op] = set()

    def resolve(self, conflict: Conflict) -> None:
        first, second = (self.decisions.producers[value] for value in (conflict.first, conflict.second))
        if not _is_copy(conflict.second, second, conflict.first, first):
            raise PassDoesNotApply(f"the values from {first.source} and {second.source} are not known to be equal")
        outer, inner = self.decisions.nests[first], self.decisions.nests[second]
        common = self.decisions.graph
        while outer and inner and outer[0][1] is inner[0][1]:
            common, outer, inner = outer[0][1], outer[1:], inner[1:]
        # The trips of a `while` cannot be stacked, so the second loop gives way to the results of the first.
        if (depth := next((n for n, (op, _) in enumerate(outer) if isinstance(op, While)), None)) is not None:
            other = depth + len(inner) - len(outer)
            _require(other >= 0 and _are_alike(outer[depth], inner[other]), conflict)
            (first, _), (second, _), outer, inner = outer[depth], inner[other], outer[:depth], inner[:other]
            pairs = [] if second in self._replaced_loops else list(zip(first.results, second.results, strict=True))
            self._replaced_loops.add(second)
        else:
            pairs = [(conflict.first, conflict.second)]
        aligned = min(len(outer), len(inner))
        _require(all(map(_are_alike, outer[::-1], inner[::-1])), conflict)
        _require(all(isinstance(op, Scan) for op, _ in outer[: len(outer) - aligned]), conflict)
        _require(not any(isinstance(op, While) for op, _ in inner), conflict)
        for value, again in pairs:
            _require(value.type == again.type, conflict)
            self._route(value, again, (first, second), common, outer, inner)

    def _route(self, value: Value, again: Value, ops: tuple[Op, Op], common: Region, outer: Nest, inner: Nest) -> None:
        (first, second), home = ops, inner[-1][1] if inner else common
        start, end = outer[0][0] if outer else first, inner[0][0] if inner else second
        between = common.ops[common.ops.index(start) : common.ops.index(end)]
        barrier = next((op for op in reversed(between) if isinstance(op, Barrier)), None)
        if not (outer or inner or barrier):
            common.substitute({again: value})
            return
        if (value, len(outer)) not in self._stored:
            self._stored[value, len(outer)] = _carry_out(value, outer)
        stored = self._stored[value, len(outer)]
        if barrier:  # Otherwise XLA would merge the cheap work that follows with the forward pass.
            barrier.operands.append(stored)
            barrier.results.append(stored := Value(stored.type))
        for _ in range(len(outer) - len(inner)):
            stored = _insert(partial(lax.index_in_dim, index=0, keepdims=False), stored, common, end, second.source)
        for depth, (op, region) in enumerate(inner):
            stored = _carry_in(stored, op, region, is_stacked=depth >= len(inner) - len(outer))
        home.substitute({again: stored})


def _is_copy(again: Value, second: Op, value: Value, first: Op) -> bool:
    """Returns whether two values are the same result of two operations that have one origin.

    Nothing else permits a replacement. It reads only the two operations, and shares nothing with the analysis.
    """
    has_one_origin = first.origin is not None and first.origin == second.origin and name_of(first) == name_of(second)
    return first is not second and has_one_origin and first.results.index(value) == second.results.index(again)


def _are_alike(one: tuple[Op, Region], other: tuple[Op, Region]) -> bool:
    (first, region), (second, other_region) = one, other
    if isinstance(first, Scan) and isinstance(second, Scan):
        return first.length == second.length
    is_same_part = first.regions.index(region) == second.regions.index(other_region)
    has_same_results = isinstance(first, Cond) or first.origin == second.origin  # A copy may lack some carries.
    return type(first) is type(second) and is_same_part and has_same_results


def _require(holds: bool, conflict: Conflict) -> None:
    if not holds:
        raise PassDoesNotApply(f"a {conflict.first.type} cannot be handed from one of its passes to the next")


def _carry_out(value: Value, nest: Nest) -> Value:
    """Returns a value outside of `nest` that holds this one, with a leading dimension for each scan."""
    for op, region in reversed(nest):
        if isinstance(op, Scan):
            op.rewire(outputs=[*op.outputs, Output(value, Value(value.type.stacked(op.length)))])
        else:
            zeros = partial(lax.full, value.shape, 0, value.dtype)
            for branch in op.regions:
                branch.results.append(value if branch is region else call(zeros, [], op.source, branch.ops))
            op.results.append(Value(value.type))
        value = op.results[-1]
    return value


def _carry_in(value: Value, op: Op, region: Region, is_stacked: bool) -> Value:
    """Hands a value to a scan or a conditional, and returns its name inside `region`."""
    if isinstance(op, Cond):
        op.add_operand(value)
        return region.params[-1]
    assert isinstance(op, Scan)
    param = Value(value.type._replace(shape=value.shape[1:]) if is_stacked else value.type)
    if is_stacked:
        op.rewire(inputs=[*op.inputs, Input(value, param)])
    else:
        op.rewire(consts=[*op.consts, Const(value, param)])
    return param


def _insert(function: partial[jax.Array], operand: Value, region: Region, before: Op, source: Source) -> Value:
    ops: list[Op] = []
    result, position = call(function, [operand], source, ops), region.ops.index(before)
    region.ops[position:position] = ops
    return result
