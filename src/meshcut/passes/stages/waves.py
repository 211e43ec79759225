"""Runs a forward pipeline, the loss and the backward pipeline as one loop over *waves*, which is 1F1B by groups.

A wave is a group of at least one microbatch for each stage. Its activations are freed by the backward pass that
follows at once, so a stage's memory does not grow with the batch. Neither pipeline drains between waves. These are
three stages, and two waves of three microbatches, which go forward in lower case and backward in capitals:

    stage 0   a b c d e | loss | . . C      f . . | loss | B A F E D
    stage 1   . a b c d | loss | . C B      e f . | loss | A F E D .
    stage 2   . . a b c | loss | C B A      d e f | loss | F E D . .

So the stages are idle for as long as if all had gone forward first. All stages share a wave's loss, as ordinary code
on the whole mesh, and so none has more work than the others. A step in which some gradient needs a sum over the whole
batch's forward pass, as with most balancing losses, can have only one wave.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import partial
from itertools import pairwise

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Region, Scan, Value
from meshcut.ir.build import DependencyCycle, ScanBuilder, constant, in_dependency_order, slice_for
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.stages.layers import Layers
from meshcut.passes.stages.schedule import WaveSchedule
from meshcut.passes.stages.ticks import Flow, PipelineWriter, Shared
from meshcut.passes.tiling import Site, Sites, Split, Tiling
from meshcut.passes.tiling.loops import Guests, Writer, write_loops, zeros
from meshcut.passes.tiling.tiles import tile_type

NEEDS_WHOLE_BATCH = "its backward pass needs something of the whole batch's forward pass, so it can have only one wave"


def find_pair(found: list[Layers]) -> tuple[Scan, Scan, Region]:
    """Returns the last forward scan, and the backward scan that follows it in the same region."""
    for (forward, region), (backward, other) in pairwise(found):
        is_mirrored = region is other and forward.length == backward.length and forward.reverse != backward.reverse
        if is_mirrored and backward.source.is_backward and not forward.source.is_backward:
            return forward, backward, region
    raise PassDoesNotApply("it has no scan over layers that its own backward pass follows, and so only one wave")


@dataclass
class _Pair:
    """What the writers of the two pipelines share."""

    loss: Split
    passing: set[Value]
    """The forward scan's results that only the backward scan reads."""
    inside: dict[Value, Value] = field(default_factory=dict)
    """For each final carry of the loop over waves, what it holds in the present wave."""


def write_waves(
    found: list[Layers], splits: Mapping[Scan, Split], schedule: Callable[[Scan], WaveSchedule], shared: Shared
) -> list[Op]:
    """Takes the loss out of its region, and returns the loop with the code around it. The caller orders the region."""
    forward, backward, region = find_pair(found)
    if len(splits[forward].levels) != 1 or len(splits[backward].levels) != 1:
        raise PassDoesNotApply(NEEDS_WHOLE_BATCH)
    waves, users = schedule(forward).waves, region.users()
    ends = [(carry.final, splits[forward].made.get(carry.param)) for carry in forward.carries]
    starts = [(carry.initial, splits[backward].made.get(carry.param)) for carry in backward.carries]
    seeds = [(value, replace(tiling, trips=waves)) for value, tiling in (*ends, *starts) if tiling]
    code = _loss_between(forward, backward, region, {value for value, _ in seeds}, [scan for scan, _ in found])
    results = list(code.results)
    tilings = {stack: splits[forward].made.get(row) for row, stack in forward.outputs}
    passing = {stack for stack, row in backward.inputs if splits[backward].made.get(row) == tilings.get(stack)}
    passing &= {value for value in tilings if len(users.get(value, ())) == 1 and value not in region.results}
    shared = replace(shared, saved={})  # No other pipeline has its slots in this order.
    pair = _Pair(Split(Sites(code, opens=True), waves, [seed for seed in seeds if seed[0] in users]), passing)
    if not pair.loss.levels:
        raise PassDoesNotApply("it has no loss that can work on a part of the batch, and so only one wave")
    before, after = list[Op](), list[Op]()

    def add(scan: Scan, loop: ScanBuilder, loss: Writer) -> None:
        writer = _WaveWriter(scan, splits[scan], schedule(scan), shared, pair, loop, loss)
        writer.write()
        before.extend(writer.before)
        after.extend(writer.after)

    taken = set(code.ops)
    region.ops = [op for op in region.ops if op not in taken]
    with _refusing_cycles():
        write_loops(pair.loss, Guests(partial(add, forward), partial(add, backward)))
    shared.wholes.update(zip(results, code.results, strict=True))
    return [*before, *code.ops, *after]


def in_order(ops: list[Op]) -> list[Op]:
    """Puts a region's operations in order, once its pipelines have been written."""
    with _refusing_cycles():
        return in_dependency_order(ops)


@contextmanager
def _refusing_cycles() -> Iterator[None]:
    """The loop over waves depends on itself if a wave reads anything that is complete only after the last one."""
    try:
        yield
    except DependencyCycle:
        raise PassDoesNotApply(NEEDS_WHOLE_BATCH) from None


def _loss_between(forward: Scan, backward: Scan, region: Region, flows: set[Value], scans: list[Scan]) -> Region:
    """Returns the operations that may run wave by wave: those that no pipeline needs whole, and that need no more of
    the two scans than the microbatches which leave the first.
    """
    ended = _descendants([*backward.results, *(each for each in forward.results if each not in flows)], region.ops)
    first = (value for scan in scans if scan is backward or scan not in ended for value in scan.operands)
    initial = {carry.initial for carry in backward.carries} & flows
    outside = {*ended, *scans, *slice_for(region.ops, (value for value in first if value not in initial))}
    near = {*region.ops[: region.ops.index(backward)], *_descendants(forward.results, region.ops)}
    ops = [op for op in region.ops if op in near and op not in outside]
    members = set(ops)
    read = {*region.results, *(value for op in region.ops if op not in members for value in op.operands)}
    return Region([], ops, [value for op in ops for value in op.results if value in read])


def _descendants(values: Iterable[Value], ops: list[Op]) -> set[Op]:
    reached, found = set(values), set[Op]()
    for op in ops:
        if not reached.isdisjoint(op.operands):
            reached.update(op.results)
            found.add(op)
    return found


class _WaveWriter(PipelineWriter):
    """Writes a wave's ticks of one pipeline into the loop over waves.

    The ticks meet microbatches of two waves, so a queue has two halves. In each wave new microbatches fill the second
    half, and the first half leaves. Going forward, it is the next wave's that are new and the present one's that
    leave. Going backward, it is the present one's and the last one's.
    """

    schedule: WaveSchedule

    def __init__(
        self,
        scan: Scan,
        split: Split,
        schedule: WaveSchedule,
        shared: Shared,
        pair: _Pair,
        waves: ScanBuilder,
        loss: Writer,
    ):
        self.pair, self.waves, self.loss = pair, waves, loss
        self._halves: dict[Site, tuple[Value, Value]] = {}
        """For each carry, the first half of its queue: before the first wave, and in the present one."""
        self._is_due = Value(constant(np.True_).type)
        super().__init__(scan, split, split.levels[0], schedule, shared)
        self.beside = waves.ops
        self.queue_row = self._per_tick(schedule.queue_row)

    def _table(self, table: np.ndarray) -> Value:
        row = self.waves.input(constant(table.reshape(self.schedule.waves, -1, *table.shape[1:])))
        return self.shared.lifter.declare(row, table.ndim - 1)

    def _brought(self, outer: Value) -> Value:
        if outer not in self.pair.inside:
            inner = self.pair.inside[outer] = self.waves.const(outer)
            if outer in self.shared.lifter.stage_dims:
                self.shared.lifter.declare(inner, self.shared.lifter.stage_dims[outer])
        return self.pair.inside[outer]

    def _carry(self, initial: Value, param: Value, update: Value) -> Value:
        declare = self.shared.lifter.declare
        in_wave = declare(Value(initial.type))
        final = declare(self.waves.carry(initial, in_wave, updated := super()._carry(in_wave, param, update)))
        self.pair.inside[final] = updated
        return final

    def _is_passing(self, value: Value) -> bool:
        return value in self.pair.passing

    def _packs(self, value: Value) -> bool:
        return True

    def _blank(self, like: Value) -> Value:
        return self.shared.lifter.declare(self._call(partial(zeros, like.type), [], self.before))

    def _queue(self, link: Site) -> Value:
        initial, tiling = link.operands[0], self._by_wave(link.results[0])
        if self.schedule.is_backward:
            new = self._to_stage(link, self.loss.read(initial, tiling, self.scan.source), self.beside)
            first = self._blank(new)
        else:
            last, own = self.schedule.waves - 1, [initial, self._brought(initial)]
            if tiling:
                own[0] = self._call(lambda whole: tiling.take(whole, jnp.int32(0)), own[:1], self.before)
                operands = [own[1], self.loss.trip]
                own[1] = self._call(
                    lambda whole, n: tiling.take(whole, jnp.minimum(n + 1, last)), operands, self.beside
                )
            first, new = self._to_stage(link, own[0], self.before), self._to_stage(link, own[1], self.beside)
        self._halves[link] = first, (old := self.shared.lifter.declare(Value(new.type)))
        return self._staged(lambda old, new: lax.concatenate([old, new], 0), [old, new], self.beside)

    def _first_held(self, queue: Value) -> Value:
        stages, _, *shape = queue.shape
        return self._blank(Value(queue.type._replace(shape=(stages, *shape))))

    def _next_held(self, hopped: Value, held: Value, ops: list[Op]) -> Value:
        return self._call(lax.select, [self._is_due, hopped, held], ops)

    def _write_tick(self, flows: list[Flow], updates: list[Value]) -> list[Value]:
        queues = super()._write_tick(flows, updates)
        self.ticks.input(self.waves.input(constant(self.schedule.is_due)), self._is_due)
        self.ticks.due_fraction = Fraction(self.schedule.all_ticks, self.schedule.waves * self.schedule.ticks)
        return queues

    def _empty_queue(self, link: Site, queue: Value) -> None:
        final, count = link.results[1], self.schedule.in_a_wave
        leaving = self._staged(lambda both: both[:count], [queue], self.beside)
        staying = self._staged(lambda both: both[count:], [queue], self.beside)
        rest = self.waves.carry(*self._halves[link], staying)
        if final not in self.live_outs or not (tiling := self._by_wave(final)):
            return
        length = tile_type(final, tiling).shape[tiling.dim]
        tiles = self.waves.output(tile := self._from_stage(leaving, tiling, length, self.beside))
        if self.schedule.is_backward:
            last = self._from_stage(rest, tiling, length, self.after)
            tiles = self._call(_shifted, [tiles, last], self.after)
        else:
            self.loss.give(final, tiling, tile)
        self.shared.wholes[final] = self._call(partial(tiling.join, size=final.shape[tiling.dim]), [tiles], self.after)

    def _by_wave(self, value: Value) -> Tiling | None:
        return replace(tiling, trips=self.schedule.waves) if (tiling := self.split.made.get(value)) else None

    def _staged(self, function: Callable[..., jax.Array], operands: list[Value], ops: list[Op]) -> Value:
        return self.shared.lifter.call(function, operands, self.scan.source, ops)


def _shifted(tiles: jax.Array, last: jax.Array) -> jax.Array:
    return lax.concatenate([lax.slice_in_dim(tiles, 1, None), lax.broadcast(last, (1,))], 0)
