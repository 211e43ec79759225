"""Rewrites a region as the loops that a `Split` describes.

Operations that no cut reaches stay where they are. Each loop is a scan over the trips. It takes whole arrays
as consts, stacks the pieces that it closes, and carries the sums. A value that closes inside an opened scan leaves the
loop as a stack, with a row for each iteration of that scan, and enters later code in the same way.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import ArrayType, Identity, Op, Region, Scan, Source, Value
from meshcut.ir.control_flow import Carry, Const, Input, Output
from meshcut.ir.graph import Renaming
from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.operation import TRIP, piece_type
from meshcut.passes.pieces.sites import Site
from meshcut.passes.pieces.split import Split
from meshcut.passes.pieces.tracing import call, constant, inline
from meshcut.rules import identity
from meshcut.rules.context import COMBINE
from meshcut.rules.ops.elementwise import ROUND_TERMS
from meshcut.sharding import ReduceOp


def write_loops(split: Split) -> None:
    """Replaces the region's operations that the split reaches. It may leave dead code."""
    region, wholes = split.sites.region, Renaming()
    added: dict[Op, list[Op]] = defaultdict(list)
    for level in split.levels:
        closed = split.closed_by(level)
        last = split.sites.producers[closed[-1]]
        added[last.outermost] += _write_loop(split, level, last.op.source, wholes)
    replaced = {site.outermost for site in split.piecewise}
    # Even a scan or barrier with nothing cut must be taken apart if a loop lies between the uses of its results.
    opened = {site.outermost for site in split.sites.all if site.is_link}
    replaced |= {op for op in opened if len({split.needed_at[result] for result in op.results}) > 1}
    for op in filter(replaced.__contains__, region.ops):
        added[op] += write_uncut_results(split, op, wholes)
    region.ops = [each for op in region.ops for each in (added[op] if op in replaced else [op])]
    region.substitute(wholes)
    region.ops = _in_dependency_order(region.ops)


def _write_loop(split: Split, level: int, source: Source, wholes: Renaming) -> list[Op]:
    """Returns one loop with the operations around it, and adds the values that it closes to `wholes`."""
    closed, consts = split.closed_by(level), list[Const]()

    def from_outside(value: Value) -> Value:
        outer = wholes.get(value, value)
        consts.append(Const(outer, Value(outer.type)))
        return consts[-1].param

    body = Writer(split, split.sites_for(closed, level), closed, from_outside)
    body.add_all(split.sites.region.ops)
    before, after, carries, outputs = list[Op](), list[Op](), list[Carry](), list[Output]()
    for value in closed:
        site, piece = split.sites.producers[value], body.pieces[value]
        if cut := split.made[value]:
            outputs.append(Output(piece, Value(piece.type.stacked(split.trips))))
            join = partial(cut.shifted(piece.rank - value.rank).join, size=value.shape[cut.dim])
            wholes[value] = call(join, [outputs[-1].stack], site.op.source, after)
        else:
            reduce_op = split.piecewise[site].reduce_op or ReduceOp.SUM
            total = accumulator_type(piece.type, reduce_op)
            fill = partial(lax.full, total.shape, identity(reduce_op, total.dtype), total.dtype)
            initial, param = call(fill, [], site.op.source, before), Value(total)
            update = call(partial(_accumulate, reduce_op), [param, piece], site.op.source, body.ops)
            carries.append(Carry(initial, param, update, Value(total)))
            wholes[value] = rounded(carries[-1].final, value.dtype, site.op.source, after)
    trips = [Input(constant(np.arange(split.trips, dtype=TRIP.dtype)), body.trip)]
    loop = Scan.build(split.trips, body.ops, source, consts=consts, carries=carries, inputs=trips, outputs=outputs)
    return [*before, loop, *after]


def accumulator_type(term: ArrayType, reduce_op: ReduceOp) -> ArrayType:
    """Narrow floats are added up in float32, so that the error does not grow with the number of trips."""
    is_narrow = jnp.issubdtype(term.dtype, jnp.floating) and term.dtype.itemsize < 4
    return term._replace(dtype=np.dtype(np.float32)) if is_narrow and reduce_op is ReduceOp.SUM else term


def _accumulate(reduce_op: ReduceOp, total: jax.Array, term: jax.Array) -> jax.Array:
    return COMBINE[reduce_op](total, lax.convert_element_type(term, total.dtype))


def _in_first_trip(whole: jax.Array, trip: jax.Array) -> jax.Array:
    """Returns a trip's term of an array that is already complete."""
    return lax.select(trip == 0, whole, lax.full_like(whole, 0))


def rounded(total: Value, dtype: Any, source: Source, ops: list[Op]) -> Value:
    """Converts an accumulator back. Each device may round its own term, so that what it then sends is narrow."""
    if total.dtype == dtype:
        return total
    narrow = call(partial(lax.convert_element_type, new_dtype=dtype), [total], source, ops)
    ops[-1].name = ROUND_TERMS
    return narrow


def write_uncut_results(split: Split, op: Op, wholes: Renaming) -> list[Op]:
    """Returns code for the results of an opened scan or barrier that are not cut, such as gradients of weights.

    Results that different loops wait for are computed apart, since one may need a loop that needs the other.
    """
    by_level: dict[int, list[Value]] = defaultdict(list)
    for result in op.results:
        if result not in split.made and (len(split.sites.ports[result]) > 1 or result in split.sites.region.results):
            by_level[split.needed_at[result]].append(result)
    ops = []
    for level, results in by_level.items():
        writer = Writer(split, split.sites_for(results, level), (), lambda value: wholes.get(value, value))
        writer.trip = constant(np.int32(0))
        writer.add_all([op])
        wholes.update((result, writer.wholes[result]) for result in results)
        ops += writer.ops
    return ops


class Writer:
    """Writes a copy of one region's code that runs only some of its sites, on one trip's pieces."""

    def __init__(self, split: Split, sites: set[Site], closed: Collection[Value], fetch: Callable[[Value], Value]):
        self.split, self.sites, self.closed = split, sites, closed
        self.fetch = fetch
        """Brings in a whole array that this code does not compute."""
        self.trip = Value(TRIP)
        self.ops: list[Op] = []
        self.pieces: Renaming = {}
        self.wholes: Renaming = {}
        self._taken: dict[Hashable, Value] = {}

    def add_all(self, ops: Sequence[Op]) -> None:
        """Adds those of the old region's operations that are needed."""
        needed = {op for site in self.sites for op in (site.op, *site.within)}
        for op in filter(needed.__contains__, ops):
            site = self.split.sites.producers[op.results[0]]
            if isinstance(op, Scan):
                self._add_scan(op)
            elif isinstance(op, Identity):
                self._add_identity(op)
            elif (piecewise := self.split.piecewise.get(site)) and piecewise.code:
                results = inline(piecewise.code, [self.trip, *self._operands(site)], op.source, self.ops, op.origin)
                self.pieces.update(zip(op.results, results, strict=True))
            else:
                self.ops.append(op.clone(dict(zip(op.operands, self._operands(site), strict=True))))
                self.wholes.update(zip(op.results, self.ops[-1].results, strict=True))

    def whole(self, value: Value) -> Value:
        """Returns the new value that holds all of an old one."""
        if value.constant is None and value not in self.wholes:
            self.wholes[value] = self.fetch(value)
        return self.wholes.get(value, value)

    def _read(self, value: Value, cut: Cut | None, source: Source) -> Value:
        if cut is None:
            return self.whole(value)
        if value in self.pieces and self.split.made[value] == cut:
            return self.pieces[value]
        if (value, cut) not in self._taken:
            self._taken[value, cut] = call(cut.take, [self.whole(value), self.trip], source, self.ops)
        return self._taken[value, cut]

    def operand(self, site: Site, port: int) -> Value:
        """Returns what a site reads at one port: a piece, a term or a whole array."""
        value, piecewise, source = site.operands[port], self.split.piecewise.get(site), site.op.source
        if piecewise is None or port not in piecewise.linear:
            return self._read(value, piecewise.cuts[port] if piecewise else None, source)
        if value in self.pieces and self.split.is_term(value):
            return self.pieces[value]
        return call(_in_first_trip, [self.whole(value), self.trip], source, self.ops)

    def _operands(self, site: Site) -> list[Value]:
        return [self.operand(site, port) for port in range(len(site.operands))]

    def define(self, old: Value) -> Value:
        """Returns a new value for the result of a link."""
        new = Value(piece_type(old, self.split.made.get(old)))
        (self.pieces if old in self.split.made else self.wholes)[old] = new
        return new

    def links(self, results: Sequence[Value]) -> list[Site]:
        """Returns those of the links that define these values which this code needs."""
        return [site for result in results if (site := self.split.sites.producers[result]) in self.sites]

    def _add_identity(self, op: Identity) -> None:
        links = self.links(op.results)
        operands = [self.operand(link, 0) for link in links]
        self.ops.append(replace(op, operands=operands, results=[self.define(link.results[0]) for link in links]))

    def _add_scan(self, scan: Scan) -> None:
        inputs: list[Input] = []

        def row_of(value: Value) -> Value:
            stack = self.whole(value)
            inputs.append(Input(stack, Value(ArrayType(stack.shape[1:], stack.dtype))))
            return inputs[-1].row

        body = Writer(self.split, self.sites, self.closed, row_of)
        const_links, carry_links, input_links = map(self.links, scan.split_operands(scan.body.params))
        consts = [Const(self.operand(link, 0), body.define(link.results[0])) for link in const_links]
        inputs += [Input(self.operand(link, 0), body.define(link.results[0])) for link in input_links]
        entering = [(self.operand(link, 0), body.define(link.results[0])) for link in carry_links]
        body.add_all(scan.body.ops)
        carries = [
            Carry(initial, param, body.operand(link, 1), self.define(link.results[1]))
            for (initial, param), link in zip(entering, carry_links, strict=True)
        ]
        output_links = self.links(scan.split_results(scan.results)[1])
        outputs = [Output(body.operand(link, 0), self.define(link.results[0])) for link in output_links]
        for value in filter(body.pieces.__contains__, self.closed):
            self.pieces[value] = Value(body.pieces[value].type.stacked(scan.length))
            outputs.append(Output(body.pieces[value], self.pieces[value]))
        consts.append(Const(self.trip, body.trip))
        groups: dict[str, Any] = {"consts": consts, "carries": carries, "inputs": inputs, "outputs": outputs}
        self.ops.append(Scan.build(scan.length, body.ops, scan.source, reverse=scan.reverse, **groups))


def _in_dependency_order(ops: list[Op]) -> list[Op]:
    """Keeps the order, except that an operation moves ahead of the first one that needs it.

    It ends even if there is a cycle, which the verifier then reports.
    """
    producers = Region([], ops, []).producers()
    ordered: dict[Op, None] = {}
    waiting, visited = ops[::-1], set[Op]()
    while waiting:
        needs = (producers[value] for value in reversed(waiting[-1].operands) if value in producers)
        if waiting[-1] not in visited and (missing := [op for op in needs if op not in ordered]):
            visited.add(waiting[-1])
            waiting += missing
        else:
            ordered[waiting.pop()] = None
    return list(ordered)
