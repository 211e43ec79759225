"""Puts a gate behind each operation of a per-device program that can make a NaN or an infinity.

A gate replaces the NaNs that its operation has made by 1, unless a further argument of the program allows them. NaNs
that came in through the operands always pass. So one executable can answer, for any point of the step, whether the
NaNs that are made up to there reach the state, and runtime/worker/nan_search.py bisects with it.

The plan stays as it is, and since real NaNs flow through the real program, one that a `where`, a slice, padding or an
idle pipeline stage discards is never blamed.

Each run of a gate has a *time*. A scan's trips get consecutive ranges of times, and a `while` loop's all get the same.
"""

import bisect
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.ir import Source
from meshcut.rules import ShardInfo
from meshcut.rules.rounding import Arithmetic, arithmetic_of, is_elementwise, is_float, name_of
from meshcut.sharding import block_index
from meshcut.spmd import Array, Compute, Constant, Control, Instruction, PipelinedScan, Program, ScanLoop
from meshcut.spmd.program import bodies_of

MOST_TIMES = 1 << 26
"""The trips of a scan that would need more times than this share theirs, so that all times fit in 32 bits."""
_FILLS_IN = ("bitcast_convert_type", "gather")
"""These round nothing, yet can make a NaN. A gather does so for an index that is out of range."""


class Gate(NamedTuple):
    """Something that can bring a NaN or an infinity into a step."""

    kind: str
    """"batch", "constant", or the name of an operation."""
    array: Array
    source: Source

    def block_of(self, rank: Any) -> Any:
        """Returns a number that is the same on the devices that compute the same part of the array."""
        sharding = self.array.sharding
        return block_index([*(each for dim in sharding.dims for each in dim), *sharding.partial], rank)


class Trip(NamedTuple):
    """One trip of a scan."""

    loop: ScanLoop | PipelinedScan
    row: int


@dataclass(eq=False)
class _Period:
    """The times of the whole program, or of one trip of a scan."""

    loop: ScanLoop | PipelinedScan | None = None
    starts: list[int] = field(default_factory=list)
    parts: list["Gate | _Period"] = field(default_factory=list)
    length: int = 0

    @property
    def timed_trips(self) -> int:
        return self.loop.op.length if self.loop and self.loop.op.length * self.length <= MOST_TIMES else 1

    def add(self, part: "Gate | _Period") -> int:
        """Appends a gate or a scan, and returns its first time within this period."""
        self.starts.append(self.length)
        self.parts.append(part)
        self.length += 1 if isinstance(part, Gate) else part.length * part.timed_trips
        return self.starts[-1]


class Timetable:
    """The gates of a program, in the order in which they run."""

    def __init__(self, program: Program, batch: Sequence[int]) -> None:
        self.whole = _Period()
        self.places: dict[Instruction, tuple[_Period, int, Gate | _Period]] = {}
        """For each instruction that takes time: the period that it is in, its start there, and what it is."""
        leaves = {at: Gate("batch", program.main.params[at], Source()) for at in batch}
        self.batch = {at: (self.whole.add(gate), gate) for at, gate in leaves.items() if is_float(gate.array.type)}
        self._add(program.main.instructions, self.whole)

    def _add(self, instructions: Iterable[Instruction], period: _Period) -> None:
        for each in instructions:
            inside = [inner for body in bodies_of(each) for inner in body.instructions]
            part = _Period(each) if isinstance(each, ScanLoop | PipelinedScan) else _gate_of(each)
            self._add(inside, part if isinstance(part, _Period) else period)
            if part:
                self.places[each] = period, period.add(part), part

    def at(self, time: int) -> tuple[Gate, list[Trip]]:
        """Returns the gate that runs at a time, and the trips that it is in, outermost first."""
        period, trips = self.whole, []
        while True:
            trip, time = divmod(time, period.length)
            if (loop := period.loop) and period.timed_trips > 1:
                trips.append(Trip(loop, loop.op.length - 1 - trip if loop.op.reverse else trip))
            index = bisect.bisect_right(period.starts, time) - 1
            if isinstance(part := period.parts[index], Gate):
                return part, trips
            period, time = part, time - period.starts[index]


def _gate_of(instruction: Instruction) -> Gate | None:
    result = next((each for each in instruction.results if is_float(each.type)), None)
    match instruction:
        case Constant() if result and not np.isfinite(result.value.constant).all():
            return Gate("constant", result, instruction.source)
        case Compute(op=op) if result and op.primitive and any(map(is_float, op.operands)) | (op.name in _FILLS_IN):
            if arithmetic_of(op) is not Arithmetic.EXACT or name_of(op) in _FILLS_IN:
                return Gate(name_of(op), result, instruction.source)
    return None


class Gates:
    """Emits the gates of one trace. `allowed` holds the fields of a `nan_search.Allowed`."""

    def __init__(self, timetable: Timetable, allowed: jax.Array, rank: jax.Array) -> None:
        self._timetable, self._allowed, self._rank = timetable, list(allowed), rank
        self._rows: dict[_Period, Array] = {}
        self._now: dict[_Period, Any] = {timetable.whole: np.int32(0)}
        """When the present trip of each scan began."""

    def enter(self, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Returns the program's arguments, with the batch behind its gates."""
        now, batch = self._now[self._timetable.whole], self._timetable.batch
        gated = {at: self._pass(gate, now, start, blocks[at], [], []) for at, (start, gate) in batch.items()}
        return [gated.get(at, block) for at, block in enumerate(blocks)]

    def follow(self, instruction: Instruction, blocks: Mapping[Array, Any]) -> None:
        """Reads the time from the parameters of the body that an instruction is in, if that is a scan's."""
        for period, row in self._rows.items():
            if row in blocks:
                self._now[period] = blocks[row]
            elif isinstance(period.loop, PipelinedScan) and _is_beside(period.loop, instruction):
                outer, start, _ = self._timetable.places[period.loop]
                is_late = instruction in period.loop.bodies[2].instructions
                self._now[period] = self._now[outer] + start + is_late * period.length * (period.timed_trips - 1)

    def timed(self, control: Control, blocks: list[Any]) -> tuple[Control, list[Any]]:
        """Returns a scan and its operands with one more stacked input: the time at which each trip begins."""
        if not isinstance(control, ScanLoop | PipelinedScan):
            return control, blocks
        outer, start, period = self._timetable.places[control]
        assert isinstance(period, _Period)
        trips = jnp.arange(control.op.length, dtype=np.int32)[:: -1 if control.op.reverse else 1]
        times = self._now[outer] + start + jnp.minimum(trips, period.timed_trips - 1) * period.length
        # The emitter only looks the row up, so any array can name it.
        row = self._rows[period] = replace(control.results[0])
        bodies, main, count = list(control.bodies), int(isinstance(control, PipelinedScan)), len(blocks)
        bodies[main] = replace(bodies[main], params=[*bodies[main].params[:count], row, *bodies[main].params[count:]])
        if main:
            bodies[0] = replace(bodies[0], params=[*bodies[0].params, replace(row)])
        return replace(control, bodies=bodies), [*blocks, times]

    def behind(self, instruction: Instruction, operands: Sequence[Any], results: Sequence[Any]) -> Sequence[Any]:
        """Returns an instruction's results behind its gate, if it has one."""
        period, start, gate = self._timetable.places.get(instruction, (None, 0, None))
        if not (period and isinstance(gate, Gate)):
            return results
        aligned, others = [], []
        for array, block in zip(instruction.operands, operands, strict=True):
            if is_float(array.type):
                assert isinstance(instruction, Compute)
                if is_elementwise(instruction.op) and block.shape in ((), results[0].shape):
                    aligned.append(block)
                else:
                    shard = ShardInfo(array.type.shape, array.sharding, self._rank)
                    others.append(shard.mask(block, range(block.ndim), 0))
        now = self._now[period]
        return [self._pass(gate, now, start, block, aligned, others) if is_float(block) else block for block in results]

    def _pass(self, gate: Gate, now: Any, start: int, block: Any, aligned: list[Any], others: list[Any]) -> jax.Array:
        times = self._allowed, now, np.int32(start), gate.block_of(self._rank)
        gated: jax.Array = _gated(*times, block, aligned, others)
        return gated


@jax.jit  # A large step has thousands of gates, but few different ones, and each is then traced only once.
def _gated(allowed: Any, now: Any, start: Any, number: Any, block: Any, aligned: list[Any], others: list[Any]) -> Any:
    """Returns a block behind its gate. An element comes from those in its place in `aligned`, and any in `others`."""

    def is_inherited(test: Any) -> Any:
        return reduce(jnp.logical_or, [*map(test, aligned), *(test(each).any() for each in others)], jnp.array(False))

    (first, last, last_block, last_infinity), time = allowed, now + start
    allows_nan = (first <= time) & ((time < last) | ((time == last) & (number <= last_block)))
    # Later infinities all go, since two could meet in a collective's sum, where there is no gate.
    allows_infinity = (time <= last_infinity) | ((time <= last) & is_inherited(jnp.isinf))
    is_stopped = (jnp.isnan(block) & ~(allows_nan | is_inherited(jnp.isnan))) | (jnp.isinf(block) & ~allows_infinity)
    return jnp.where(is_stopped, np.ones((), block.dtype), block)


def _is_beside(loop: PipelinedScan, instruction: Instruction) -> bool:
    """Returns whether an instruction runs a trip before or after the loop's main body, and so has no trip's time."""
    return instruction in loop.bodies[0].instructions or instruction in loop.bodies[2].instructions
