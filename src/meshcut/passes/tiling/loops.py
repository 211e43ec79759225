"""Rewrites a region as the loops that a `Split` describes.

Operations that no tiling reaches stay where they are. Each loop is a scan over the trips. It takes whole arrays as
consts, carries the reductions, and stacks the tiles of its other live-outs. A live-out that is made inside an opened
scan leaves as a stack, with a row for each iteration of that scan, and enters later code in the same way. One that is
made inside a branch becomes another result of the `cond`, for which the other branches return zeros that nothing reads.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import jax
import numpy as np
from jax import lax

from meshcut.ir import ArrayType, Cond, Op, Region, Scan, Source, Value, While
from meshcut.ir.build import ScanBuilder, constant, in_dependency_order
from meshcut.ir.graph import Renaming
from meshcut.ir.keys import from_stored, stored_type
from meshcut.passes.tiling.sites import Site
from meshcut.passes.tiling.split import Split
from meshcut.passes.tiling.tiles import TRIP, Tiling, tile_type
from meshcut.passes.tracing import call, instantiate
from meshcut.rules import identity
from meshcut.rules.context import COMBINE
from meshcut.rules.ops.elementwise import ROUND_TERMS
from meshcut.sharding import ReduceOp


class Guests(NamedTuple):
    """Functions that add code of their own to the last loop: at the start of its body, and at the end."""

    first: Callable[[ScanBuilder, "Writer"], None] = lambda *_: None
    last: Callable[[ScanBuilder, "Writer"], None] = lambda *_: None


def write_loops(split: Split, guests: Guests = Guests()) -> None:
    """Replaces the region's operations that the split reaches. It may leave dead code."""
    region, wholes = split.sites.region, Renaming()
    added: dict[Op, list[Op]] = defaultdict(list)
    for level in split.levels:
        live_outs = split.live_outs_of(level)
        last = split.sites.producers[live_outs[-1]]
        own = guests if level == split.levels[-1] else Guests()
        added[last.outermost] += _write_loop(split, level, last.op.source, wholes, own)
    replaced = {site.outermost for site in split.tiled}
    # Even a scan or barrier with nothing tiled must be taken apart if a loop lies between the uses of its results.
    opened = {site.outermost for site in split.sites.all if site.is_link}
    replaced |= {op for op in opened if len({split.needed_at[result] for result in op.results}) > 1}
    for op in filter(replaced.__contains__, region.ops):
        added[op] += write_untiled_results(split, op, wholes)
    region.ops = [each for op in region.ops for each in (added[op] if op in replaced else [op])]
    region.substitute(wholes)
    region.ops = in_dependency_order(region.ops)


def _write_loop(split: Split, level: int, source: Source, wholes: Renaming, guests: Guests) -> list[Op]:
    """Returns one loop with the operations around it, and adds its live-outs to `wholes`."""
    live_outs, loop = split.live_outs_of(level), ScanBuilder(split.trips, source)
    body = Writer(
        split, split.sites_for(live_outs, level), live_outs, lambda value: loop.const(wholes.get(value, value))
    )
    loop.input(constant(np.arange(split.trips, dtype=TRIP.dtype)), body.trip)
    loop.ops, before, after = body.ops, list[Op](), list[Op]()
    guests.first(loop, body)
    body.add_all(split.sites.region.ops)
    for value in live_outs:
        site, tile = split.sites.producers[value], body.tiles[value]
        if tiling := split.made[value]:
            join = partial(tiling.shifted(tile.rank - value.rank).join, size=value.shape[tiling.dim])
            wholes[value] = call(join, [loop.output(tile)], site.op.source, after)
        else:
            reduce_op = split.tiled[site].reduce_op or ReduceOp.SUM
            fill = partial(lax.full, tile.shape, identity(reduce_op, tile.dtype), tile.dtype)
            initial, param = call(fill, [], site.op.source, before), Value(tile.type)
            update = call(COMBINE[reduce_op], [param, tile], site.op.source, body.ops)
            wholes[value] = rounded(loop.carry(initial, param, update), value.dtype, site.op.source, after)
    guests.last(loop, body)
    return [*before, loop.build(), *after]


def _in_first_trip(whole: jax.Array, trip: jax.Array) -> jax.Array:
    """Returns a trip's term of an array that is already complete."""
    return lax.select(trip == 0, whole, lax.full_like(whole, 0))


def rounded(total: Value, dtype: Any, source: Source, ops: list[Op]) -> Value:
    """Converts the sum of all the trips' terms to the type that the user wrote."""
    if total.dtype == dtype:
        return total
    narrow = call(partial(lax.convert_element_type, new_dtype=dtype), [total], source, ops)
    ops[-1].name = ROUND_TERMS
    return narrow


def write_untiled_results(split: Split, op: Op, wholes: Renaming) -> list[Op]:
    """Returns code for the results of an opened operation that are not tiled, such as gradients of weights.

    Results that different loops wait for are computed apart, since one may need a loop that needs the other.
    """
    ops = []
    for level, results in split.untiled_results(op).items():
        writer = Writer(split, split.sites_for(results, level), (), lambda value: wholes.get(value, value))
        writer.trip = constant(np.int32(0))
        writer.add_all([op])
        wholes.update((result, writer.wholes[result]) for result in results)
        ops += writer.ops
    return ops


class Writer:
    """Writes a copy of one region's code that runs only some of its sites, on one trip's tiles."""

    def __init__(self, split: Split, sites: set[Site], live_outs: Collection[Value], fetch: Callable[[Value], Value]):
        self.split, self.sites, self.live_outs = split, sites, live_outs
        self.fetch = fetch
        """Brings in a whole array that this code does not compute."""
        self.trip = Value(TRIP)
        self.ops: list[Op] = []
        self.tiles: Renaming = {}
        self.wholes: Renaming = {}
        self._taken: dict[Hashable, Value] = {}

    def add_all(self, ops: Sequence[Op]) -> None:
        """Adds those of the old region's operations that are needed."""
        needed = {op for site in self.sites for op in (site.op, *site.within)}
        for op in filter(needed.__contains__, ops):
            site = self.split.sites.producers[op.results[0]]
            if site.link:
                self._add_opened(op)
            elif (tiled := self.split.tiled.get(site)) and tiled.code:
                wanted = zip(self._operands(site), tiled.code.params[1:], strict=True)
                operands = [self._converted(value, param.dtype, op.source) for value, param in wanted]
                results = instantiate(tiled.code, [self.trip, *operands], op.source, self.ops, op.origin)
                self.tiles.update(zip(op.results, results, strict=True))
            else:
                self.ops.append(op.clone(dict(zip(op.operands, self._operands(site), strict=True))))
                self.wholes.update(zip(op.results, self.ops[-1].results, strict=True))

    def whole(self, value: Value) -> Value:
        """Returns the new value that holds all of an old one."""
        if value.constant is None and value not in self.wholes:
            self.wholes[value] = self.fetch(value)
        return self.wholes.get(value, value)

    def give(self, value: Value, tiling: Tiling, tile: Value) -> None:
        """Supplies this trip's tile of an array from outside, which then need not exist whole."""
        self._taken[value, tiling] = tile

    def read(self, value: Value, tiling: Tiling | None, source: Source) -> Value:
        """Returns this trip's tile of an old value, or with no tiling, all of it."""
        if tiling is None:
            return self.whole(value)
        if value in self.tiles and self.split.made[value] == tiling:
            return self.tiles[value]
        if (value, tiling) not in self._taken:
            self._taken[value, tiling] = call(tiling.take, [self.whole(value), self.trip], source, self.ops)
        return self._taken[value, tiling]

    def operand(self, site: Site, port: int) -> Value:
        """Returns what a site reads at one port: a tile, a term or a whole array."""
        value, tiled, source = site.operands[port], self.split.tiled.get(site), site.op.source
        if tiled is None or port not in tiled.linear:
            return self.read(value, tiled.tilings[port] if tiled else None, source)
        if value in self.tiles and self.split.is_term(value):
            return self.tiles[value]
        term = self._converted(self.whole(value), value.type.as_terms().dtype, source)
        return call(_in_first_trip, [term, self.trip], source, self.ops)

    def _converted(self, value: Value, dtype: Any, source: Source) -> Value:
        """Widens an array that meets the terms of a sum. A constant stays one, since rules look at its value."""
        if value.dtype == dtype:
            return value
        if value.constant is not None:
            return constant(np.asarray(value.constant, dtype))
        return call(partial(lax.convert_element_type, new_dtype=dtype), [value], source, self.ops)

    def _operands(self, site: Site) -> list[Value]:
        return [self.operand(site, port) for port in range(len(site.operands))]

    def define(self, old: Value) -> Value:
        """Returns a new value for the result of a link."""
        new = Value(old.type.as_terms() if self.split.is_term(old) else tile_type(old, self.split.made.get(old)))
        (self.tiles if old in self.split.made else self.wholes)[old] = new
        return new

    def links(self, results: Sequence[Value]) -> list[Site]:
        """Returns the links that define `results`, leaving out those that this copy of the code does not use."""
        return [site for result in results if (site := self.split.sites.producers[result]) in self.sites]

    def _add_opened(self, op: Op) -> None:
        match op:
            case Scan():
                self._add_scan(op)
            case While():
                self._add_while(op)
            case Cond():
                self._add_cond(op)
            case _:
                links = self.links(op.results)
                operands = [self.operand(link, 0) for link in links]
                self.ops.append(
                    replace(op, operands=operands, results=[self.define(link.results[0]) for link in links])
                )

    def _nested(self, fetch: Callable[[Value], Value]) -> "Writer":
        return Writer(self.split, self.sites, self.live_outs, fetch)

    def _add_scan(self, scan: Scan) -> None:
        loop = ScanBuilder(scan.length, scan.source, scan.reverse)
        body = self._nested(lambda value: loop.input(self.whole(value)))
        loop.ops = body.ops
        consts, carries, inputs = map(self.links, scan.split_operands(scan.body.params))
        for links, add in ((consts, loop.const), (inputs, loop.input)):
            for link in links:
                add(self.operand(link, 0), body.define(link.results[0]))
        entering = [(self.operand(link, 0), body.define(link.results[0])) for link in carries]
        body.add_all(scan.body.ops)
        for (initial, param), link in zip(entering, carries, strict=True):
            loop.carry(initial, param, body.operand(link, 1), self.define(link.results[1]))
        for link in self.links(scan.split_results(scan.results)[1]):
            loop.output(body.operand(link, 0), self.define(link.results[0]))
        for value in filter(body.tiles.__contains__, self.live_outs):
            self.tiles[value] = loop.output(body.tiles[value])
        loop.const(self.trip, body.trip)
        self.ops.append(loop.build())

    def _add_while(self, loop: While) -> None:
        """An opened `while` makes no live-out, so its regions need nothing from outside but their parameters."""
        test, body = self._nested(self.whole), self._nested(self.whole)
        consts, carries, _ = map(self.links, loop.split_operands(loop.body.params))
        links = [*consts, *carries]
        operands = [self.trip, *(self.operand(link, 0) for link in links)]
        test_params = [test.trip, *(test.define(link.results[-1]) for link in links)]
        body_params = [body.trip, *(body.define(link.results[0]) for link in links)]
        test.add_all(loop.test.ops)
        body.add_all(loop.body.ops)
        regions = (
            Region(test_params, test.ops, [test.whole(loop.test.results[0])]),
            Region(body_params, body.ops, [body.operand(link, 1) for link in carries]),
        )
        results = [self.define(link.results[1]) for link in carries]
        copy = replace(loop, operands=operands, results=results, regions=regions)
        copy.num_consts, copy.num_carry = 1 + len(consts), len(carries)
        copy.origin = (loop.origin, *(loop.results.index(link.results[1]) for link in carries))
        self.ops.append(copy)

    def _add_cond(self, cond: Cond) -> None:
        entries, exits = self.links(cond.regions[0].params), self.links(cond.results)
        operands = [self.trip, *(self.operand(link, 0) for link in entries)]
        fetched: Renaming = {}

        def fetch(value: Value) -> Value:
            return fetched.setdefault(value, Value(self.whole(value).type))

        writers, regions = [self._nested(fetch) for _ in cond.regions], []
        for number, (writer, old) in enumerate(zip(writers, cond.regions, strict=True)):
            params = [writer.trip, *(writer.define(link.results[number]) for link in entries)]
            writer.add_all(old.ops)
            regions.append(Region(params, writer.ops, [writer.operand(link, number) for link in exits]))
        live_outs = {value: each.tiles[value] for each in writers for value in self.live_outs if value in each.tiles}
        for writer, region in zip(writers, regions, strict=True):
            region.params += [writer.wholes.get(value) or Value(param.type) for value, param in fetched.items()]
            region.results += [
                writer.tiles.get(value) or call(partial(zeros, tile.type), [], cond.source, region.ops)
                for value, tile in live_outs.items()
            ]
        self.tiles.update((value, Value(tile.type)) for value, tile in live_outs.items())
        results = [*(self.define(link.results[0]) for link in exits), *(self.tiles[value] for value in live_outs)]
        operands = [self.whole(cond.operands[0]), *operands, *map(self.whole, fetched)]
        self.ops.append(Cond(operands, results, source=cond.source, regions=tuple(regions)))


def zeros(array: ArrayType) -> jax.Array:
    """Returns an array of any type, even one of keys, whose stored bits are zero."""
    stored = stored_type(array)
    return from_stored(lax.full(stored.shape, 0, stored.dtype), array)
