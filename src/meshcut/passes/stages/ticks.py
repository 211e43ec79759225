"""Writes the pipeline that replaces a scan over layers. Each stage runs

    for tick in ticks:
        x = queue[microbatch] if one starts here else x          only the first stage's queue is filled
        for layer in the slot's layers:
            x, saved[tick, layer], term = body(x, weights[row])
            totals[row] += term, unless the slot is idle         such as gradients, which are sums over the batch
        queue[microbatch] = x, unless the slot is idle           only the last stage's queue is kept
        x = hop(x)

A reversed scan hops the other way. An idle slot may compute on whatever it holds, or not at all, because its results
are dropped. What comes before and after the scan still sees whole arrays, spread over the whole mesh.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import ArrayType, Op, Scan, Source, Value
from meshcut.ir.build import ScanBuilder, constant
from meshcut.ir.graph import Renaming
from meshcut.passes.stages.lifting import Lifter, stage_op
from meshcut.passes.stages.schedule import Schedule
from meshcut.passes.tiling import Site, Split, Tiling
from meshcut.passes.tiling.loops import Writer, rounded, zeros
from meshcut.passes.tiling.tiles import tile_type
from meshcut.passes.tracing import call
from meshcut.rules import identity
from meshcut.sharding import ReduceOp


@dataclass
class Shared:
    """What the pipelines of one region share, so that the backward pass finds its arrays on the right stages."""

    lifter: Lifter
    wholes: Renaming = field(default_factory=dict)
    """Maps each result of the old scan to its replacement. A value from the scan's body maps to a stack over layers."""
    weights: Renaming = field(default_factory=dict)
    """For each stack with a row for each layer, the array in which each stage has its own rows."""
    saved: dict[tuple[Value, Tiling | None], Value] = field(default_factory=dict)
    """The data of each stacked output of a scan, stacked by slot instead. Its tiling is part of the key."""
    passing: set[Value] = field(default_factory=set)
    """Those of the stacks in `saved` whose rows are used again once the backward pipeline has read them."""


@dataclass
class Flow:
    """A carry of the old scan, which now travels from stage to stage with each microbatch."""

    link: Site
    queue: Value
    """The carry of every microbatch: its initial value until that has entered, and its final value once it has left."""
    in_layer: Value


class PipelineWriter:
    """Writes one pipeline, which computes the live-outs of one level of a scan's `Split`."""

    def __init__(self, scan: Scan, split: Split, level: int, schedule: Schedule, shared: Shared):
        self.scan, self.split, self.schedule, self.shared = scan, split, schedule, shared
        self.live_outs = split.live_outs_of(level)
        self.before: list[Op] = []
        self.after: list[Op] = []
        self.beside = self.before
        """The list that the scan over ticks joins."""
        self._saved_rows: dict[bool, Value] = {}
        self.ticks = ScanBuilder(schedule.ticks, scan.source, scan.reverse)
        self.layers = ScanBuilder(schedule.depth, scan.source, scan.reverse)
        self.body = Writer(split, split.sites_for(self.live_outs, level), self.live_outs, self._completed_earlier)
        self.layers.ops = self.body.ops
        self.queue_row = self._per_tick(schedule.microbatch)
        self.layers.const(self.queue_row, self.body.trip)
        self.is_busy = self._per_tick(schedule.is_busy)
        self.row, self.is_real = self._per_layer(schedule.row), self._per_layer(schedule.is_real)

    def write(self) -> list[Op]:
        """Returns the pipeline with the operations around it, and adds its live-outs to `shared`."""
        flows = self._add_parameters()
        self.body.add_all(self.scan.body.ops)
        updates = [self._update_of(flow) for flow in flows]
        finishers = [
            self._collect(value) for value in self.live_outs if all(value not in f.link.results[1:] for f in flows)
        ]
        queues = self._write_tick(flows, updates)
        self.beside += self.shared.lifter.lift([self.ticks.build()])
        for flow, queue in zip(flows, queues, strict=True):
            self._empty_queue(flow.link, queue)
        for finish in finishers:
            finish()
        return [*self.before, *self.after]

    def _call(self, function: Callable[..., Any], operands: list[Value], ops: list[Op]) -> Value:
        return call(function, operands, self.scan.source, ops)

    def _stage_op(self, name: str, operands: list[Value], result: ArrayType, ops: list[Op], **params: Any) -> Value:
        return stage_op(name, operands, result, self.scan.source, ops, **params)

    def _per_tick(self, table: np.ndarray) -> Value:
        """Returns one stage's entry of a schedule's table in the present tick."""
        return self.ticks.input(self._table(table), Value(ArrayType(table.shape[1:-1], table.dtype)))

    def _table(self, table: np.ndarray) -> Value:
        return self.shared.lifter.declare(constant(table), table.ndim - 1)

    def _brought(self, outer: Value) -> Value:
        """Returns the name that a value has beside the scan over ticks."""
        return outer

    def _carry(self, initial: Value, param: Value, update: Value) -> Value:
        """Carries a value through all ticks, and returns what it is after them."""
        return self.ticks.carry(initial, param, update)

    def _per_layer(self, table: np.ndarray) -> Value:
        return self.layers.input(self._per_tick(table))

    def _everywhere(self, outer: Value, inside: ArrayType) -> Value:
        return self.layers.const(self.ticks.const(self._brought(outer), Value(inside)))

    def _row_of(self, stack: Value) -> Value:
        """Returns the present layer's row of a whole stack, which each stage holds its part of throughout."""
        shared, row = self.shared, ArrayType(stack.shape[1:], stack.dtype)
        if stack not in shared.weights:
            shared.weights[stack] = shared.lifter.declare(self._call(self.schedule.by_stage, [stack], self.before))
        own = self._everywhere(shared.weights[stack], row.stacked(self.schedule.rows))
        return self._stage_op("read_row", [own, self.row], row, self.body.ops)

    def _saved_row(self, is_passing: bool) -> Value:
        if is_passing not in self._saved_rows:
            self._saved_rows[is_passing] = self._per_layer(self.schedule.saved_row(is_passing))
        return self._saved_rows[is_passing]

    def _is_passing(self, value: Value) -> bool:
        return False

    def _packs(self, value: Value) -> bool:
        """Returns whether a stacked output has rows only for busy slots. One of keys is stacked by tick."""
        return not value.type.is_key

    def _saved_tile(self, saved: Value, tile: ArrayType) -> Value:
        """Returns what an earlier pipeline saved for the present layer and microbatch."""
        if not self._packs(saved):
            return self.layers.input(self.ticks.input(saved, Value(tile.stacked(self.schedule.depth))))
        own = self._everywhere(saved, _without_dim(saved.type, 0))
        return self._stage_op("read_row", [own, self._saved_row(saved in self.shared.passing)], tile, self.body.ops)

    def _completed_earlier(self, value: Value) -> Value:
        return self._row_of(self.shared.wholes[value])

    def _add_parameters(self) -> list[Flow]:
        """Gives the layer's code its consts, its rows and its carries, and returns the carries that flow."""
        body, made = self.body, self.split.made
        consts, carries, inputs = map(body.links, self.scan.split_operands(self.scan.body.params))
        for link in (*consts, *inputs):
            (outer,), (param,) = link.operands, link.results
            if link in inputs and (saved := self.shared.saved.get((outer, made.get(param)))):
                body.tiles[param] = self._saved_tile(saved, tile_type(param, made[param]))
                continue
            whole = self._row_of(outer) if link in inputs else self._everywhere(outer, param.type)
            if tiling := made.get(param):
                body.tiles[param] = self._call(tiling.take, [whole, body.trip], body.ops)
            else:
                body.wholes[param] = whole
        flows = []
        for link in carries:
            if self.split.is_term(param := link.results[0]):  # Each stage adds up its own terms, in `_collect`.
                zeros = partial(lax.full, param.shape, 0, param.type.as_terms().dtype)
                body.tiles[param] = self._call(zeros, [], body.ops)
            else:
                flows.append(self._add_flow(link))
        return flows

    def _add_flow(self, link: Site) -> Flow:
        queue, inside = self._queue(link), self.body.define(link.results[0])
        flow = Flow(link, queue, Value(inside.type))
        ticks = self.schedule.busy_ticks, self.schedule.all_ticks
        operands = [flow.in_layer, self.layers.const(self.is_busy)]
        self._stage_op("unless_idle", operands, inside.type, self.body.ops, busy_ticks_of=ticks)
        self.body.ops[-1].results = [inside]
        return flow

    def _end(self, is_last: bool) -> dict[str, Any]:
        return {"stage": self.schedule.stage_at(is_last), "is_ring": self.schedule.is_ring}

    def _queue(self, link: Site) -> Value:
        return self._to_stage(link, link.operands[0], self.before)

    def _to_stage(self, link: Site, initial: Value, ops: list[Op]) -> Value:
        """Returns a queue that has a wave's microbatches of a carry at the stage where they start."""
        tiling, count = self.split.made.get(link.results[0]), self.schedule.in_a_wave
        deal = replace(tiling, trips=count).stack if tiling else partial(lax.broadcast, sizes=(count,))
        tiles, first = self._call(deal, [initial], ops), self._end(is_last=self.scan.reverse)
        queue = self._stage_op("to_stage", [tiles], tiles.type.stacked(self.schedule.stages), ops, **first)
        return self.shared.lifter.declare(queue)

    def _empty_queue(self, link: Site, queue: Value) -> None:
        if (final := link.results[1]) in self.live_outs and (tiling := self.split.made[final]):
            self.shared.wholes[final] = self._from_stage(queue, tiling, final.shape[tiling.dim], self.after)

    def _from_stage(self, queue: Value, tiling: Tiling, size: int, ops: list[Op]) -> Value:
        """Joins a wave's microbatches that have left the pipeline, into an array whose examples have this size."""
        last = self._end(is_last=not self.scan.reverse)
        tiles = self._stage_op("from_stage", [queue], _without_dim(queue.type, 0), ops, **last)
        return self._call(partial(replace(tiling, trips=self.schedule.in_a_wave).join, size=size), [tiles], ops)

    def _update_of(self, flow: Flow) -> Value:
        update = self.body.operand(flow.link, 1)
        if self.schedule.stages * self.schedule.rows == self.schedule.layers:
            return update
        return self._call(lax.select, [self.is_real, update, flow.in_layer], self.body.ops)

    def _write_tick(self, flows: list[Flow], updates: list[Value]) -> list[Value]:
        """Writes the body of the scan over ticks around the scan over a slot's layers. Returns the final queues."""
        ops, is_reversed, after_layers, queues = self.ticks.ops, self.scan.reverse, list[Op](), []
        enters = self._per_tick(self.schedule.at_end(is_last=is_reversed))
        direction = {"step": -1 if is_reversed else 1, "is_ring": self.schedule.is_ring}
        for flow, update in zip(flows, updates, strict=True):
            tile, tiling = flow.in_layer.type, self.split.made.get(flow.link.results[0])
            held, queue = Value(tile), Value(_without_dim(flow.queue.type, 0))
            waiting = self._stage_op("read_row", [queue, self.queue_row], tile, ops)
            x = self.layers.carry(self._call(lax.select, [enters, waiting, held], ops), flow.in_layer, update)
            operands = [queue, self.queue_row, self.is_busy, x]
            filled = self._stage_op("update_row", operands, queue.type, after_layers, reduce_op=None)
            x = self._stage_op("hop", [x], tile, after_layers, examples_dim=tiling and tiling.dim + 1, **direction)
            self._carry(self._first_held(flow.queue), held, self._next_held(x, held, after_layers))
            queues.append(self.ticks.carry(flow.queue, queue, filled))
        ops += [self.layers.build(), *after_layers]
        return queues

    def _first_held(self, queue: Value) -> Value:
        """Returns what the stages hold at first. It is never used, so any row of the queue will do."""
        operands = [queue, constant(np.zeros(self.schedule.stages, np.int32))]
        return self.shared.lifter.declare(
            self._stage_op("read_row", operands, _without_dim(queue.type, 1), self.before)
        )

    def _next_held(self, hopped: Value, held: Value, ops: list[Op]) -> Value:
        return hopped

    def _collect(self, value: Value) -> Callable[[], None]:
        """Makes the loops collect a live-out. Returns the function that writes the code to make it whole."""
        site, tiling = self.split.sites.producers[value], self.split.made[value]
        is_result = value in self.scan.results
        tile = self.body.operand(site, len(site.operands) - 1) if is_result else self.body.tiles[value]
        if tiling:
            if self._packs(tile):
                is_passing = self._is_passing(value)
                update = [self._saved_row(is_passing), constant(np.True_), tile]
                saved = self._fill_rows(
                    int(self.schedule.saved_row(is_passing).max()) + 1, update, None, site.op.source
                )
                self.shared.passing.update([saved] if is_passing else [])
            else:
                saved = self.ticks.output(self.layers.output(tile))
            if is_result:
                self.shared.saved[value, tiling.shifted(-1)] = saved
            in_tile = tiling.shifted(tile.rank - value.rank)
            if saved in self.shared.passing:
                return lambda: None
            return partial(self._join, value, saved, in_tile, value.shape[tiling.dim])
        reduce_op = self.split.tiled[site].reduce_op or ReduceOp.SUM
        rows, row = (1, constant(np.int32(0))) if is_result else (self.schedule.rows, self.row)
        totals = self._fill_rows(rows, [row, self.is_real, tile], reduce_op, site.op.source)
        return partial(self._add_to_carry if is_result else self._order_totals, value, totals)

    def _fill_rows(self, rows: int, update: list[Value], reduce_op: ReduceOp | None, source: Source) -> Value:
        """Carries a stack through both loops, and returns it. `update` has the other operands of its "update_row"."""
        stack = update[-1].type.stacked(rows)
        staged = stack.stacked(self.schedule.stages)
        fill = partial(lax.full, staged.shape, identity(reduce_op, stack.dtype), stack.dtype) if reduce_op else None
        initial = self.shared.lifter.declare(self._call(fill or partial(zeros, staged), [], self.before))
        in_tick, in_layer = Value(stack), Value(stack)
        updated = stage_op("update_row", [in_layer, *update], stack, source, self.body.ops, reduce_op=reduce_op)
        return self._carry(initial, in_tick, self.layers.carry(in_tick, in_layer, updated))

    def _busy_slots(self, by_tick: Value) -> Value:
        """Drops each stage's idle slots from tiles that are stacked by tick."""
        schedule, lifter = self.schedule, self.shared.lifter
        busy_ticks = partial(lax.dynamic_slice_in_dim, slice_size=schedule.busy_ticks, allow_negative_indices=False)
        first_ticks = lifter.declare(constant(np.arange(schedule.stages, dtype=np.int32)))
        return lifter.call(busy_ticks, [by_tick, first_ticks], self.scan.source, self.after)

    def _join(self, value: Value, saved: Value, tiling: Tiling, size: int) -> None:
        """Makes a whole stack of tiles that are stacked by slot. It is dead code if only pipelines read them."""
        schedule, is_packed = self.schedule, self._packs(saved)

        def join(busy: jax.Array) -> jax.Array:
            if is_packed:
                slots = schedule.stages, schedule.busy_ticks, schedule.depth
                busy = lax.reshape(lax.slice_in_dim(busy, 0, -1, axis=1), (*slots, *busy.shape[2:]))
            return tiling.shifted(1).join(jnp.swapaxes(schedule.by_layer(schedule.by_row(busy)), 0, 1), size)

        self.shared.wholes[value] = self._call(join, [saved if is_packed else self._busy_slots(saved)], self.after)

    def _order_totals(self, value: Value, totals: Value) -> None:
        source = self.split.sites.producers[value].op.source
        narrow = rounded(totals, value.dtype, source, self.after)
        self.shared.wholes[value] = call(self.schedule.by_layer, [narrow], source, self.after)

    def _add_to_carry(self, final: Value, totals: Value) -> None:
        initial = self.split.sites.producers[final].operands[0]

        def add(initial: jax.Array, totals: jax.Array) -> jax.Array:
            return lax.add(lax.convert_element_type(initial, totals.dtype), lax.reduce_sum(totals, (0, 1)))

        total = self._call(add, [initial, totals], self.after)
        self.shared.wholes[final] = rounded(total, final.dtype, self.scan.source, self.after)


def _without_dim(array: ArrayType, dim: int) -> ArrayType:
    return array._replace(shape=(*array.shape[:dim], *array.shape[dim + 1 :]))
