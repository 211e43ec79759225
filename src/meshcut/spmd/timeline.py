"""Predicts how long a per-device program takes, by simulating one call on three lanes.

    arithmetic         ███████████░░░░███████████░░░░░░████
    inside machines               ████
    between machines    ━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━━

Every device runs the same instructions, so one device stands for all. A synchronous reshard holds the arithmetic up. An
asynchronous one travels beside it, one after another on each link, but takes some of the device's time too. A loop is
simulated as one trip in which everything takes as many times as long as there are trips.

This is the compiler's model of time: it ranks the last candidates, tells overlap what each instruction costs, and is
the predicted step that is reported. The solver adds up the same costs without their order, which lets it search.
"""

import enum
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import compress, takewhile
from typing import NamedTuple

import numpy as np

from meshcut.hardware.target import KERNEL_S, Target
from meshcut.planner.buffers import FUSED_FRACTION
from meshcut.planner.cost import transfer_seconds
from meshcut.planner.exposure import straggling
from meshcut.sharding import Kind, SubAxes, Transfer, collective_plan, num_shards
from meshcut.sharding.machine_traffic import leaving_elements, machines_of
from meshcut.spmd.memory import stored_arrays
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Branch,
    Compute,
    Control,
    Instruction,
    PipelinedScan,
    Program,
    Reshard,
    ScanLoop,
    Stream,
    TypedTransfer,
)

TRAFFIC_S_PER_BYTE = 7e-9
"""The processor time that a byte between machines takes on CPUs, in the kernel and the transport. It was measured."""
MOST_TAIL_FRACTION = 0.5
"""A small collective's tail is at most this part of the time of its bytes, since it fills no queue. It was measured."""


class Lane(enum.StrEnum):
    """A resource that does one thing at a time."""

    ARITHMETIC = "arithmetic"
    INSIDE = "inside machines"
    BETWEEN = "between machines"


class Interval(NamedTuple):
    """The time for which an instruction has a lane, over all its trips."""

    lane: Lane
    start_s: float
    stop_s: float
    instruction: Instruction


@dataclass(frozen=True)
class Timeline:
    """One simulated call."""

    seconds: float
    intervals: list[Interval] = field(repr=False)

    def busy_s(self, lane: Lane) -> float:
        """Returns how long a lane is in use. Lanes overlap, so these may add up to more than `seconds`."""
        return math.fsum(each.stop_s - each.start_s for each in self.intervals if each.lane is lane)


def simulate(program: Program, target: Target) -> Timeline:
    """Returns the timeline of one call."""
    simulation = _Simulation(Costs(program, target))
    simulation.run(program.main, trips=1)
    return Timeline(simulation.now_s, simulation.intervals)


class Costs:
    """The time that each instruction of a program takes by itself."""

    def __init__(self, program: Program, target: Target):
        self.mesh, self.target = program.mesh, target
        self._inside = target.inside_sub_axes(program.mesh)
        self._instant = replace(
            target, inside=replace(target.inside, latency_s=0), between=replace(target.between, latency_s=0)
        )
        self._stored = stored_arrays(program.main)
        self._transfer_s: dict[TypedTransfer, tuple[float, float]] = {}

    def compute_s(self, instruction: Instruction, only_heavy: bool = False) -> float:
        """Returns the time of an instruction's arithmetic, reads and writes, with all that is nested inside it."""
        if isinstance(instruction, Control):
            inner = (each for body in instruction.bodies for each in body.instructions)
            return instruction.due_trips * math.fsum(self.compute_s(each, only_heavy) for each in inner)
        if not isinstance(instruction, Compute) or (only_heavy and not instruction.rule.is_heavy):
            return 0.0
        # On an accelerator, the arithmetic of a fused operation hides behind its kernel's reads and writes.
        rule, fused = instruction.rule, 0 if self.target.accelerator else FUSED_FRACTION
        sizes = (max(factor.size, 1) for factor in rule.factors)
        shares = (-(-size // num_shards(each)) / size for size, each in zip(sizes, instruction.strategy, strict=False))
        touched_bytes = math.fsum(
            array.block_type.bytes * rule.touched.get(port, 1 if array in self._stored else fused)
            for port, array in enumerate((*instruction.operands, *instruction.results))
        )
        starting_s = 0 if self._stored.isdisjoint(instruction.results) else KERNEL_S
        work_s = self.target.seconds(rule.work) * math.prod(shares)
        return work_s + touched_bytes / self.target.memory_bytes_per_s + starting_s

    def travel_s(self, bucket: Iterable[TypedTransfer]) -> tuple[float, float]:
        """Returns the time of one collective's bytes, and of its rounds, which its transfers share."""
        for move in (bucket := list(bucket)):
            if move not in self._transfer_s:
                whole_s, bulk_s = (
                    transfer_seconds(move[0], move[1].itemsize, self.mesh, each)
                    for each in (self.target, self._instant)
                )
                self._transfer_s[move] = max(bulk_s, self._leaving_s(move)), max(whole_s - bulk_s, 0)
        found = [self._transfer_s[move] for move in bucket]
        return math.fsum(bulk_s for bulk_s, _ in found), max((rounds_s for _, rounds_s in found), default=0)

    def tail_s(self, bucket: Sequence[TypedTransfer]) -> float:
        """Returns how long a collective's slowest flow goes on alone. In the background, others fill that time."""
        link = self.target.between if self.lane(bucket) is Lane.BETWEEN else self.target.inside
        return min(link.tail_s, MOST_TAIL_FRACTION * self.travel_s(bucket)[0])

    def _leaving_s(self, move: TypedTransfer) -> float:
        """Returns the time of the bytes that leave the busiest machine. The solver's estimate assumes an even load."""
        (transfer, dtype), target = move, self.target
        if target.accelerator or not target.has_slow_links(self.mesh) or self.lane([move]) is Lane.INSIDE:
            return 0.0
        elements = np.bincount(machines_of(self.mesh, target), leaving_elements(transfer, self.mesh, target)).max()
        return float(elements) * dtype.itemsize / (target.devices_per_machine * target.between.bytes_per_s)

    def lane(self, bucket: Iterable[TypedTransfer]) -> Lane:
        """Returns the slowest level of link that a collective uses."""
        return Lane.BETWEEN if any(self._crosses(transfer) for transfer, _ in bucket) else Lane.INSIDE

    def sharing_a_machine(self, sub_axes: SubAxes) -> int:
        """Returns how many of the blocks along some sub-axes are in each machine."""
        return num_shards(tuple(each for each in sub_axes if each in self._inside))

    def _crosses(self, transfer: Transfer) -> bool:
        windowed = (each for dim in compress(transfer.source.dims, transfer.windows) for each in dim)
        active = (*collective_plan.active_sub_axes(transfer), *windowed)
        return transfer.kind is not Kind.SLICE and any(each not in self._inside for each in active)

    def displaced_s(self, bulk_s: float) -> float:
        """Returns the device's own time that a transfer takes although it runs in the background."""
        if self.target.exposed_fraction < 1 or self.target.accelerator:
            return self.target.exposed_fraction * bulk_s
        return min(TRAFFIC_S_PER_BYTE * self.target.between.bytes_per_s, 1) * bulk_s


@dataclass(eq=False)
class _Flight:
    """A transfer in the background."""

    stop_s: float
    seconds: float = 0.0
    """The time that it takes by itself."""
    slabs: int = 1


class _Running(NamedTuple):
    """A scan that is being simulated."""

    length: int
    start_s: float
    body: Body


class _Simulation:
    def __init__(self, costs: Costs):
        self.costs, self.now_s = costs, 0.0
        self.intervals: list[Interval] = []
        self.flights: dict[Array, _Flight] = {}
        """The transfer that each array has yet to arrive by."""
        self.queues = {Lane.INSIDE: [_Flight(0)], Lane.BETWEEN: [_Flight(0)]}
        """The transfers that each link has been given, in order."""
        if costs.target.platform == "cuda":  # One stream runs all collectives.
            self.queues[Lane.INSIDE] = self.queues[Lane.BETWEEN]
        self.made_s: dict[Array, float] = {}
        self.scans: list[_Running] = []
        self.straggling = 1.0
        self.schedules_itself = costs.target.exposed_fraction < 1
        """Whether the platform's compiler starts every collective as soon as its operands exist, as on GPUs."""

    def run(self, body: Body, trips: float) -> None:
        self.made_s.update(dict.fromkeys(body.params, self.now_s))
        for instruction in body.instructions:
            if isinstance(instruction, Stream):
                self._start_stream(instruction, trips)
            elif isinstance(instruction, Reshard):
                self._reshard(instruction, trips)
            elif isinstance(instruction, ScanLoop):
                self._scan(instruction, trips)
            else:
                self._wait_for(instruction.operands)
                self._execute(instruction, trips)
            self.made_s.update(dict.fromkeys(instruction.results, self.now_s))
        self._wait_for(body.results)

    def _execute(self, instruction: Instruction, trips: float) -> None:
        if isinstance(instruction, Compute) and instruction.op.name == "hop" and self._is_split(instruction):
            self._split_hop(instruction, trips)
        elif isinstance(instruction, Compute):
            for bucket in instruction.buckets:
                self._send_now(instruction, bucket, trips, self._hidden_s(instruction, bucket, trips))
            self._work(instruction, trips * self.costs.compute_s(instruction))
        elif isinstance(instruction, PipelinedScan):
            self._pipelined_scan(instruction, trips)
        elif isinstance(instruction, Branch):
            self.run(max(instruction.bodies, key=self._seconds_alone), trips)
        elif isinstance(instruction, Control):
            for body in instruction.bodies:
                self.run(body, trips * instruction.trips)

    def _is_split(self, hop: Compute) -> bool:
        return hop.split is not None and not self.costs.target.accelerator

    def _split_hop(self, hop: Compute, trips: float) -> None:
        """Only the first microbatch is waited for at each hop, unless the link is slower than the stage's work."""
        assert hop.split
        costs, sends = self.costs, trips * hop.split.busy_fraction
        bulk_s, rounds_s = costs.travel_s(hop.transfers)
        # Where a machine has several stages, only one of their hops leaves it, and that one has the link to itself.
        lane = costs.lane(hop.transfers)
        sharing = costs.sharing_a_machine(hop.strategy[0]) if lane is Lane.BETWEEN else 1
        slot_s = math.fsum(map(costs.compute_s, self.scans[-1].body.instructions))
        each_s = max(costs.displaced_s(bulk_s), bulk_s / sharing - slot_s)
        seconds = (trips - sends) * (bulk_s / sharing + rounds_s) / sharing + sends * each_s
        self.intervals.append(Interval(lane, self.now_s, self.now_s + seconds, hop))
        self.now_s += seconds

    def _hidden_s(self, compute: Compute, bucket: Sequence[TypedTransfer], trips: float) -> float:
        """Returns how much of a pipeline's own traffic travels beside its arithmetic."""
        if self.costs.target.accelerator:  # It has no streams, and its hops wait for both ends.
            return 0
        bulk_s, rounds_s = (trips * seconds for seconds in self.costs.travel_s(bucket))
        free_s = bulk_s - self.costs.displaced_s(bulk_s)
        if compute.stream:
            return free_s + rounds_s
        if compute.op.name != "hop" or compute.op.params["is_ring"]:
            return 0
        # In an open chain, only the hops of the first microbatch are waited for, unless the link is the slower part.
        (ticks, start_s, _), stages = self.scans[-1], compute.results[0].type.shape[0]
        return max(1 - (stages - 1) / ticks, 0) * (min(free_s, self.now_s - start_s) + rounds_s)

    def _seconds_alone(self, body: Body) -> float:
        alone = _Simulation(self.costs)
        alone.run(body, trips=1)
        return alone.now_s

    def _reshard(self, reshard: Reshard, trips: float) -> None:
        earlier = self._last_flight(reshard.operands)
        if reshard.is_local:
            self._pass_on(reshard)
        elif self.schedules_itself:
            ready_s = max(self.made_s.get(array, 0) for array in reshard.operands)
            self._send_later(reshard, trips, max(ready_s, earlier.stop_s if earlier else 0))
        else:
            self._wait_for(reshard.operands)
            if isinstance(reshard, AsyncStart):
                self._send_later(reshard, trips, self.now_s)
            else:
                self._send_now(reshard, reshard.transfers, trips)

    def _start_stream(self, stream: Stream, trips: float) -> None:
        if not stream.is_outgoing:  # An outgoing one has started with its scan.
            self._wait_for(stream.operands)
            self._send_later(stream, trips, self.now_s)

    def _scan(self, scan: ScanLoop, trips: float) -> None:
        """A scan starts once the first slab of its streams has arrived, and a slab leaves once it has been written."""
        arriving = {self.flights[array] for array in scan.operands if array in self.flights}
        for each in arriving:
            self.now_s = max(self.now_s, each.stop_s - each.seconds * (1 - 1 / each.slabs))
        start_s = self.now_s
        self.scans.append(_Running(scan.trips, start_s, scan.bodies[0]))
        outside = self.straggling
        names = (each.op.name for each in scan.bodies[0].instructions if isinstance(each, Compute))
        if scan.only_if or "unless_idle" in names:
            self.straggling = straggling(self.costs.target, self.costs.mesh)
        if scan.only_if and scan.fills_bubbles:
            trips *= scan.only_if.busy_fraction
        self.run(scan.bodies[0], trips * scan.due_trips)
        self.straggling = outside
        self.scans.pop()
        scan_s = self.now_s - start_s
        for each in (each for each in arriving if each.slabs > 1):
            self.now_s = max(self.now_s, each.stop_s + scan_s / each.slabs)
        if stream := scan.outflow:
            flight = self._send_later(stream, trips, start_s + scan_s / len(stream.slabs))
            flight.stop_s = max(flight.stop_s, self.now_s + flight.seconds / flight.slabs)

    def _pipelined_scan(self, scan: PipelinedScan, trips: float) -> None:
        """The first prefetch and the last drain overlap nothing. All the others travel beside the main body."""
        prefetch, main, drain = scan.bodies
        self.run(prefetch, trips)
        sides = [each for body in (prefetch, drain) for each in body.instructions if not isinstance(each, AsyncDone)]
        for instruction in sides:
            if isinstance(instruction, AsyncStart):
                self._send_later(instruction, trips * (scan.trips - 1), self.now_s)
            elif isinstance(instruction, Reshard):
                self._send_now(instruction, instruction.transfers, trips * (scan.trips - 1))
            else:
                self._execute(instruction, trips * (scan.trips - 1))
        self.run(main, trips * scan.trips)
        self._wait_for([array for each in sides if isinstance(each, AsyncStart) for array in each.results])
        self.run(drain, trips)

    def _work(self, instruction: Instruction, seconds: float) -> None:
        if seconds > 0:
            self.intervals.append(Interval(Lane.ARITHMETIC, self.now_s, self.now_s + seconds, instruction))
            self.now_s += seconds

    def _send_now(
        self, instruction: Instruction, bucket: Sequence[TypedTransfer], trips: float, hidden_s: float = 0
    ) -> None:
        """Holds the arithmetic up for a collective. It goes ahead of those in the background, which it delays."""
        if seconds := self.straggling * trips * sum(self.costs.travel_s(bucket)) - hidden_s:
            lane = self.costs.lane(bucket)
            for flight in takewhile(lambda each: each.stop_s > self.now_s, reversed(self.queues[lane])):
                flight.stop_s += seconds
            seconds += 0 if hidden_s else trips * self.costs.tail_s(bucket)
            self.intervals.append(Interval(lane, self.now_s, self.now_s + seconds, instruction))
            self.now_s += seconds

    def _send_later(self, reshard: Reshard, trips: float, ready_s: float) -> _Flight:
        """Queues a reshard on its link. The device pays its own part at once, since only the sum matters."""
        times = [self.costs.travel_s(bucket) for bucket in reshard.buckets]
        lane, seconds = self.costs.lane(reshard.transfers), trips * math.fsum(map(sum, times))
        start_s = max(ready_s, self.queues[lane][-1].stop_s)
        self.queues[lane].append(flight := _Flight(start_s + seconds, seconds, len(times)))
        self.flights.update(dict.fromkeys(reshard.results, flight))
        self.intervals.append(Interval(lane, start_s, flight.stop_s, reshard))
        self.now_s += self.costs.displaced_s(trips * math.fsum(bulk_s for bulk_s, _ in times))
        return flight

    def _last_flight(self, arrays: Sequence[Array]) -> _Flight | None:
        flights = (self.flights[array] for array in arrays if array in self.flights)
        return max(flights, key=lambda each: each.stop_s, default=None)

    def _pass_on(self, instruction: Instruction) -> None:
        """Lets an instruction that takes no time leave the waiting to whatever uses its results."""
        if flight := self._last_flight(instruction.operands):
            self.flights.update(dict.fromkeys(instruction.results, flight))

    def _wait_for(self, arrays: Sequence[Array]) -> None:
        if flight := self._last_flight(arrays):
            self.now_s = max(self.now_s, flight.stop_s)
