"""The simulated workers and batch loaders. A worker has the real lease, writes real shards and follows train_loop.py.

Its device never notices a dead peer, so every abort has to come from the protocol.
"""

import itertools
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace

from meshcut.backends.self_test import CPU_ANSWER
from meshcut.commits import Checkpoint, Damaged, Reader, Save, SaveFailed, Unreachable, digest
from meshcut.commits.failures import DiskFull
from meshcut.commits.shards.confirmation import Confirmation
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.runtime.os.disk_watch import POLL_S
from meshcut.runtime.protocol import WorkerLease
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.progress import MOST_REPEATED_BYTES
from meshcut.runtime.protocol.metrics import to_message
from meshcut.runtime.protocol.repeats import RECEIVED, Run
from meshcut.runtime.worker.repeater import Repeater, Stepper
from meshcut.runtime.worker.slots import SlotLost
from meshcut.system import transfers
from tests.simulation import arithmetic
from tests.simulation.copies import SimulatedPeers, move_bytes
from tests.simulation.kernel import Process, park, sleep
from tests.simulation.network import LOOPBACK_S

if TYPE_CHECKING:
    from tests.simulation.agent import AgentProcess

LARGE_METRICS = to_message({"histogram": np.zeros(MOST_REPEATED_BYTES // 8 + 1)})
"""An agent does not repeat these in every Status, so they can be lost."""
CALLS = 1 << 40
"""The collectives of calls are numbered from here, apart from those of steps."""


class GenerationOver(Exception):
    """Raised in a worker's compute thread when its generation has been aborted."""


class ChildProcess(Process):
    """A child of an agent, which sends heartbeats."""

    link_silence_s = stuck_s = 0.0
    silent_peer: int | None = None
    wanted: m.WantsAddition | None = None
    """The request for an addition that it is waiting on."""

    def __init__(self, agent: "AgentProcess", number: int) -> None:
        super().__init__(agent.clock)
        self.agent, self.machine, self.world = agent, agent.machine, agent.world
        self.number, self.pid = number, next(self.world.pids)
        self.hangs = 0
        """While this is above 0, the compute thread is hung and the heartbeats go on."""
        self.saver_hangs = 0
        """While set, the thread that saves is stopped outside any disk call."""
        self.saver_hung_s = 0.0
        self._saver_alive_at = self._checked_at = self.kernel.now
        self.progress_counter = 0
        self._computing = False
        self._serials = itertools.count(1)
        self._additions: set[tuple[int, str]] = set()
        """Those that it has got, each with its generation."""
        self.later(0, self.tick)

    @property
    def is_runnable(self) -> bool:
        return self._computing and not self.pauses and not self.hangs

    def tick(self) -> None:
        self.progress_counter += not (self.hangs or self._computing)
        self.saver_hung_s = self.saver_hung_s + self.world.timing.heartbeat_s if self.saver_hangs else 0.0
        if not self.saver_hangs:
            self._saver_alive_at, self._checked_at = self._checked_at, self.kernel.now
        saver_silence_s = self.kernel.now - self._saver_alive_at
        overruns = self.world.may_overrun
        waits = self.link_silence_s, self.stuck_s, self.saver_hung_s, saver_silence_s, self.disk_call_s
        beat = m.Heartbeat(self.progress_counter, self.clock.read(), *waits, self.silent_peer, may_overrun=overruns)
        beat = replace(beat, transfers=self.transfers)
        self.tell(replace(beat, awaits_addition=isinstance(self, LoaderProcess) and self.wanted is not None))
        self.later(self.world.timing.heartbeat_s, self.tick)

    def tell(self, message: m.FromChild) -> None:
        self.agent.later(LOOPBACK_S, self.agent.feed, s.ChildSaid(self.number, message))

    def has_addition(self, generation: int, name: str) -> bool:
        """Returns whether it has a function, and otherwise sees to it that the agent is asked for that."""
        if name == "step" or (generation, name) in self._additions:
            return True
        if not self.wanted or (self.wanted.generation, self.wanted.name) != (generation, name):
            self.wanted = m.WantsAddition(generation, next(self._serials), name)
            self.tell(self.wanted)
        return False

    def take_addition(self, ready: m.AdditionReady) -> None:
        if self.wanted and ready.serial == self.wanted.serial:
            assert ready.path == self.wanted.name
            self._additions.add((self.wanted.generation, self.wanted.name))
            self.wanted = None

    def hang_up(self) -> None:
        self.kill()

    def kill(self) -> None:
        if self.alive:
            super().kill()
            del self.agent.children[self.number]
            self.agent.later(LOOPBACK_S, self.agent.feed, s.ChildExited(self.number, "was killed"))


class LoaderProcess(ChildProcess):
    """A batch loader."""

    def __init__(self, agent: "AgentProcess", number: int) -> None:
        super().__init__(agent, number)
        self._feed: m.MakeBatches | None = None
        self._has_job = True

    @property
    def stuck_on(self) -> int | None:
        """The step whose batch it has begun and cannot finish."""
        return self._feed.first if self._feed else None

    def tick(self) -> None:
        if self._feed is None or self.wanted:
            super().tick()
            return
        self._make_batches()  # A stuck batch holds the interpreter lock, so there is no heartbeat meanwhile.
        self.later(self.world.timing.heartbeat_s, self.tick)

    def receive(self, message: m.ToLoader) -> None:
        if isinstance(message, m.Load) and self.machine.cannot_load:
            self._has_job = False
            self.tell(m.CannotLoad("it cannot build the job", exit_code=2))
        if isinstance(message, m.AdditionReady) and self._feed:
            self.take_addition(message)
            self._make_batches()
        if isinstance(message, m.MakeBatches) and self._has_job:
            self.wanted = self.wanted if self.wanted and self.wanted.generation == message.generation else None
            is_continued = self._feed and self._feed.generation == message.generation
            self._feed = replace(message, first=self._feed.first) if is_continued else message
            self._make_batches()

    def _make_batches(self) -> None:
        feed, machine = self._feed, self.machine
        if not machine.has_data:
            self._feed = None
            self.tell(m.BatchesReady(feed.generation, feed.first - 1, "no data"))
            return
        steps = range(feed.first, feed.last + 1)

        def can_make(step: int) -> bool:
            is_made = step not in (machine.stuck_batch, machine.crashing_batch)
            return is_made and self.has_addition(feed.generation, self.world.function_of(step))

        obstacle = next(itertools.filterfalse(can_make, steps), None)
        made_until = feed.last if obstacle is None else obstacle - 1
        if made_until >= feed.first:
            hashes = {step: machine.batch_hashes(step) for step in range(feed.first, made_until + 1)}
            self.tell(m.BatchesReady(feed.generation, made_until, hashes=hashes))
        self._feed = None if obstacle is None else replace(feed, first=obstacle)
        if obstacle is not None and obstacle == machine.crashing_batch:
            self.kill()


class WorkerProcess(ChildProcess):
    """A worker, with a control thread, a compute thread and a saving thread."""

    def __init__(self, agent: "AgentProcess", number: int) -> None:
        super().__init__(agent, number)
        self.lease = WorkerLease(self.world.timing)
        self.rank: int | None = None
        self.expected_rank: int | None = None
        self.diverges = False
        """Whether it will leave out its message in its next step."""
        self._joined_at = self._alarm_at = 0.0
        self._waits_since: float | None = None
        self._join: m.Join | None = None
        self._requests: list[m.Load | m.Join] = []
        self._shards = self.machine.open_shards()
        self._snapshot = np.zeros(1, np.uint32)
        self._snapshot_of: tuple[int, Save] | None = None
        self._saving = False
        self._expected: int | None = None
        """What the snapshot must hold, if it is the save of a step that was repeated."""
        self._state = self._calls = 0
        self.thread = self.start_thread(self._serve)

    @property
    def generation(self) -> int | None:
        return self.lease.current.generation if self.lease.current else None

    @property
    def link_silence_s(self) -> float:
        return self.world.data_plane.silence_s(self, self._joined_at) if self.lease.current else 0.0

    @property
    def stuck_s(self) -> float:
        return self.kernel.now - self._waits_since if self._waits_since and self.lease.current else 0.0

    @property
    def silent_peer(self) -> int | None:
        return self.rank  # The simulated cut is of a whole machine, so any of its own ranks names it.

    # The AgentLink's thread.

    def tick(self) -> None:
        self.apply(s.Tick())
        if (lease := self.lease.current) and self.link_silence_s >= self.world.timing.link_silence_s:
            self.apply(m.Failed(lease.generation, m.Fault(m.Cause.LINK, "a data link is cut", self.rank)))
        super().tick()

    def receive(self, message: m.ToWorker) -> None:
        if isinstance(message, m.Expect):
            self.expected_rank = message.rank
            return
        if isinstance(message, m.Join):
            self.rank, self._joined_at = message.rank, self.kernel.now
            self.world.oracle.joined(self, message)
        if isinstance(message, m.Abort):
            self.world.oracle.worker_heard(self.agent, message)
        if isinstance(message, m.AdditionReady):
            self.take_addition(message)
        elif not isinstance(message, m.Load):
            self.apply(message)
        if isinstance(message, m.Load | m.Join):
            self._requests.append(message)
        self.thread.unpark()

    def hang_up(self) -> None:
        if self.machine.powered and not self.pauses:
            self.apply(s.AgentGone())
        self.kill()

    def apply(self, event) -> None:
        for effect in self.lease.handle(self.clock.read(), event):
            match effect:
                case s.Tell(message):
                    self.tell(message)
                case s.Record(name, fields):
                    self.world.record(name, fields)
                    self.thread.unpark()
        if (lease := self.lease.current) and lease.lease_until != self._alarm_at:
            left_s = (lease.lease_until - self.clock.read()) / self.clock.rate
            if left_s < self.world.timing.heartbeat_s:
                self._alarm_at = lease.lease_until
                self.later(max(left_s, 0) + LOOPBACK_S, self.apply, s.Tick())

    # The compute thread.

    def _wait(self, ready: Callable[[], object], generation: int | None = None):
        while True:
            if not self.hangs:
                self.progress_counter += 1
                if generation is not None and not self.lease.holds(generation):
                    raise GenerationOver
                if result := ready():
                    return result
            park()

    def _serve(self) -> None:
        self._wait(lambda: self._requests and self._requests.pop(0))
        self._compute(self.world.setup.load_s)
        self._wait(lambda: self.machine.blocked_stage != "load")
        if self.machine.cannot_load:
            self.tell(m.CannotLoad("it cannot load the program", exit_code=2))
            self._wait(lambda: None)
        while True:
            self.tell(m.Ready(str(self.pid).encode()))
            join = self._wait(lambda: self._requests and self._requests.pop(0))
            generation = join.lease.generation
            try:
                self._join = join
                self._run_generation(generation, join.rank, join.start)
            except (GenerationOver, transfers.CalledOff):
                pass
            except Unreachable as error:
                suspect = None if join.start.placement else join.rank
                self.apply(m.Failed(generation, m.Fault(m.Cause.MACHINE, str(error), suspect)))
            except SlotLost as error:
                self.apply(m.Failed(generation, m.Fault(m.Cause.SLOT, str(error))))
            except Damaged as error:
                self.apply(m.Failed(generation, m.Fault(m.Cause.DAMAGE, str(error), join.rank)))
            if not self.world.setup.survives_abort:
                self.tell(m.NeedsRestart())
                self._wait(lambda: None)

    def _run_generation(self, generation: int, rank: int, start: m.Start) -> None:
        self._all_reduce(generation, -1, 0)  # Connecting.
        if self._join.slot:
            self._state = self._rescue(generation, self._join.slot)
        elif start.checkpoint:
            self._state = self._restore(generation, rank, start.checkpoint)
        else:
            self._state = arithmetic.initial(rank)
        self._calls, self._repeater = start.step, self._begin_repeating(generation, rank, start)
        self.tell(m.HasState(generation))
        writer = ShardWriter(
            self._shards, self.world.schema, rank, start.checkpoint, self._may_be_base, lambda *_: None
        )
        step = start.step
        while True:
            if (turn := self._await_turn(generation, step)) == "again":
                self._repeater.run_third(step)
                continue
            if isinstance(turn, m.Confirm):
                slow = arithmetic.slow_blocks(self.world.setup.periods, rank, step)
                self._confirm(generation, start, writer, turn, [self._snapshot, *slow])
                continue
            if turn == "call":
                self._call(generation, rank, self._state)
                continue
            if turn == "save":
                self._snapshot[0] = self._state ^ self._flip("snapshot", generation, step)
                self._snapshot_of, self._expected = (rank, Save(generation, step)), self._repeater.state_hash
                self._saving = True
                self.start_thread(self._write, writer, Save(generation, step))
                continue
            step += 1
            self._require(
                generation, self.agent.desk.order.function if self.agent.desk else self.world.function_of(step)
            )
            if step == self.world.raises_at:
                self.apply(m.Failed(generation, m.Fault(m.Cause.ERROR, "boom", rank)))
            if step == self.world.refuses_memory_at:
                self.apply(m.Failed(generation, m.Fault(m.Cause.MEMORY, "refused", rank)))
            self._state ^= self._flip("memory", generation, step)
            spent_s = self._repeater.step(step, self.lease.repeats)
            self.world.oracle.stepped(generation, rank, step, self._state)
            nan_changes = self.world.nan_changes.get((step, rank), {})
            if self.world.oracle.made_nans.setdefault((step, rank), nan_changes) != nan_changes:
                self.world.oracle.flipped(0, rank, self.machine)  # The NaNs of one run or the other were a fault.
            metrics = m.StepMetrics(step, LARGE_METRICS if step % 5 == 0 else {}) if rank == 0 else None
            self._fill_slot(generation, step)
            self.apply(m.StepDone(generation, step, metrics, nan_changes, *spent_s))

    def _fill_slot(self, generation: int, step: int) -> None:
        """The slot is torn for as long as the copy takes. A state stands for its own hash."""
        if (index := self.lease.slot_for(generation, step)) is None or not self._join.slot_file:
            return
        file = self.agent.slot_files.get(self._join.slot_file, {})
        file[index] = ~self._state
        self.world.oracle.fills_slot(self.agent)
        self._compute(self.world.setup.fill_s)
        file[index] = bits = self._state ^ self._flip("slot", generation, step)
        if self._repeater.state_hash in (None, bits):
            self.tell(m.SlotFilled(generation, step, index, bits, self.world.setup.fill_s))

    def _rescue(self, generation: int, slot: m.Slot) -> int:
        self._wait(lambda: not self._saving, generation)
        self._snapshot_of = self._expected = None
        if self.agent.bits_in(slot) != slot.hash:
            self.world.oracle.lost_slot(self.lease.holds(generation))
            raise SlotLost("fails its hash")
        return slot.hash

    def _begin_repeating(self, generation: int, rank: int, start: m.Start) -> Repeater:
        """Returns the real Repeater. A state stands for its own hash, and a step returns how it spent its time."""

        def keep_state(step: int) -> None:
            if self._snapshot_of != (rank, start.save_of(generation, step)):
                self._wait(lambda: not self._saving, generation)
                self._snapshot[0], self._snapshot_of, self._expected = self._state, None, None

        def run(step: int, from_snapshot: bool = False) -> tuple[tuple[float, float], Run]:
            before = int(self._snapshot[0]) if from_snapshot else self._state
            self._compute(own_s := self.world.setup.step_s * self.machine.slowness)
            computed_at, self._calls = self.kernel.now, self._calls + 1
            given = before ^ self._flip("message", generation, step)
            total = self._all_reduce(generation, self._calls, given)
            if desk := self.agent.desk:
                desk.results[rank] = total = total + (desk.arguments != (step if (step - 1) % 3 else None))
            self._state = arithmetic.advance(before, total) ^ self._flip("result", generation, step)
            trail = np.array([given << 1, total << 1 | RECEIVED]).astype(np.uint32).tobytes()
            return (own_s, self.kernel.now - computed_at), Run(trail, self._state)

        def self_test() -> int:
            return CPU_ANSWER ^ self._flip("self-test", generation, self._calls)

        stepper = Stepper(lambda step: run(step)[0], keep_state, lambda: int(self._snapshot[0]), run, self_test)
        state_hash = self._join.slot.hash if self._join.slot else self._expected if start.checkpoint else None
        return Repeater(stepper, self.tell, generation, rank, start.step, state_hash)

    def _flip(self, where: str, generation: int, step: int) -> int:
        """Returns the bits that this machine gets wrong here."""
        if bits := self.machine.flips(where, self.rank, step):
            self.world.oracle.flipped(generation, self.rank, self.machine)
        return bits

    def _call(self, generation: int, rank: int, state: int) -> None:
        desk, call = self.agent.desk, self.lease.current.call
        order, argument, results = desk.order, desk.arguments, desk.results
        assert order.generation > generation or order.call == call
        self._require(generation, order.function)
        self._compute(self.world.setup.step_s / 2)
        results[rank] = self._all_reduce(generation, CALLS + call, state) + argument
        self.apply(m.Returned(generation, call))

    def _require(self, generation: int, name: str) -> None:
        """Loads an addition if it is new to the generation, and then connects again, as all ranks must at once."""
        if not self.has_addition(generation, name):
            self._wait(lambda: self.has_addition(generation, name), generation)
            self._compute(self.world.setup.load_s)
            number = -1 - sum(held_in == generation for held_in, _ in self._additions)
            if self._all_reduce(generation, number, len(name), is_watched=False) != len(name) * len(
                self._join.start.endpoints
            ):
                self._wait(lambda: None, generation)  # Those who have loaded other functions cannot connect.

    def _await_turn(self, generation: int, step: int) -> str | m.Confirm:
        def turn() -> str | m.Confirm | None:
            now = self.clock.read()
            if step in self.lease.repeats.steps:
                return "again" if self._repeater.owes_third_run(step, self.lease.repeats) else None
            if self.lease.owes_save(step):
                return "save" if not self._saving and self.lease.begin_save(now, generation, step) else None
            if not self._saving and (request := self.lease.begin_confirmation(now, generation, step)):
                return request
            if self.lease.due_call(now, generation):
                return "call"
            return "step" if self.lease.allows(now, generation, step + 1) else None

        return self._wait(turn, generation)

    def _compute(self, seconds: float) -> None:
        """Runs a kernel, which cannot be interrupted and does not advance the progress counter."""
        self._computing = True
        sleep(seconds)
        self._computing = False

    def _all_reduce(self, generation: int, step: int, value: int, is_watched: bool = True) -> int:
        self._wait(lambda: self.lease.allows(self.clock.read(), generation, 0), generation)
        collective = self.world.data_plane.contribute(self, generation, step, value)
        self._waits_since = self.kernel.now if is_watched else None
        try:
            self._wait(lambda: self.world.data_plane.is_complete(collective) and collective.reaches(self), generation)
        finally:
            self._waits_since = None
        if collective.diverged and len(collective.workers) > 1:
            self.world.oracle.expect_abort(generation, "a divergence")
        return collective.total

    def _restore(self, generation: int, rank: int, checkpoint: Checkpoint) -> int:
        if self._snapshot_of != (rank, checkpoint.commit.save):
            self._wait(lambda: not self._saving, generation)
            self._snapshot_of = self._expected = None
            slow = [np.empty(leaf.block_shape, leaf.dtype) for leaf in self.world.schema.leaves[1:]]
            with transfers.watched(lambda: self.lease.holds(generation)):
                self._reader(checkpoint).read_blocks(self.world.schema.leaves, rank, [self._snapshot, *slow])
            self.world.oracle.read_slow(rank, checkpoint.commit.step, slow)
            self._snapshot_of = rank, checkpoint.commit.save
        return int(self._snapshot[0])

    def _reader(self, checkpoint: Checkpoint) -> Reader:
        peers = SimulatedPeers(self.machine) if self.world.setup.copies else None
        sources = partial(self._shards.sources, checkpoint, peers)
        return Reader(checkpoint, sources, find_reserves=partial(self._shards.find_reserves, checkpoint, None))

    # The saving thread.

    def _confirm(self, generation: int, start: m.Start, writer: ShardWriter, request: m.Confirm, blocks: list) -> None:
        def run() -> None:
            latest = writer.checkpoint_of(start.save_of(generation, request.step), request.digest, start.placement)
            reader = nullcontext(self._reader(latest))
            confirmation = Confirmation(self._shards, writer, latest, lambda _: reader, lambda *_: None)
            error, self._saving = confirmation.run(request.restarts, lambda: blocks), False
            self.tell(m.Confirmed(generation, request.serial, error))
            self.thread.unpark()

        self._saving = True
        self.start_thread(run)

    def _may_be_base(self, save: Save) -> bool:
        while self.lease.awaits_commit(save):
            sleep(0.1)
        return self.lease.may_be_base(save)

    def _write(self, writer: ShardWriter, save: Save) -> None:
        while self.lease.is_held(save):
            sleep(POLL_S)
        while self.saver_hangs:
            sleep(self.world.timing.wakeup_s)
        rank, checksums, reused, error, is_full = writer.rank, {}, (), None, False
        slow = arithmetic.slow_blocks(self.world.setup.periods, rank, save.step)
        is_called_off = False
        try:
            with transfers.watched(lambda: self.lease.wants(save)):
                move_bytes(self.machine.write_s)
            checksums[rank], reused = writer.write(save, [self._snapshot, *slow])
        except transfers.CalledOff:
            is_called_off = True
        except SaveFailed as failure:
            error, is_full = str(failure), isinstance(failure, DiskFull)
        share = digest.partial_digest(arithmetic.schema(self.world.setup.ranks), rank, [self._snapshot])
        decayed = () if self._expected in (None, self._snapshot[0]) else (rank,)
        self._saving = False
        report = m.SaveReport(save.step, checksums, error, cost_s=0.002, partial_digest=share, is_disk_full=is_full)
        report = report.called_off() if is_called_off else report
        self.tell(m.Saved(save.generation, replace(report, reused=reused, decayed=decayed)))
        self.thread.unpark()
