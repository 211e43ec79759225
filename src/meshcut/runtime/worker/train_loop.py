"""The main thread of a training worker, which is the process that stands for one device.

A worker loads the program once. Then, for each generation that its agent has it join, it does this:

    connect to the other workers -> restore a slot or the latest commit, or run `init` -> step, step, save, step, ...

Its lease says up to which step it may run, and after which steps it must save or fill a slot. A generation ends only
by an abort, after which the worker waits for the next one, perhaps with another rank. If its device cannot survive an
abort, it asks to be replaced instead. The process ends when its agent hangs up.
"""

import contextlib
import logging
import os
import socket
import time
from functools import partial
from typing import Literal

from meshcut import commits
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Block, Device
from meshcut.commits.shards.confirmation import Confirmation
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.errors import MeshcutError, NoPort
from meshcut.runtime.config import ChildSetup, Program
from meshcut.runtime.history.timeline import MAX_COLLECTIVES_A_CALL, Recorder, Span
from meshcut.runtime.loader.program_file import read_program
from meshcut.runtime.loader.ring import BatchReader, BatchRing
from meshcut.runtime.os.disk_watch import DiskTimer, WriterWatchdog
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.findings import FirstNan, Inspection
from meshcut.runtime.protocol.repeats import Run
from meshcut.runtime.worker.agent_link import AgentLink
from meshcut.runtime.worker.device import open_device
from meshcut.runtime.worker.nan_count import NanCounter
from meshcut.runtime.worker.nan_search import NanSearch
from meshcut.runtime.worker.participant import Participant
from meshcut.runtime.worker.repeater import Repeater, Stepper
from meshcut.runtime.worker.reporting import StepReport
from meshcut.runtime.worker.set_batches import EvaluationGivenUp, SetBatches
from meshcut.runtime.worker.slots import SlotWriter, Stopwatch, hash_blocks
from meshcut.runtime.worker.snapshot import Snapshot
from meshcut.runtime.worker.state_loader import StateLoader
from meshcut.runtime.worker.write_turns import WriteTurns
from meshcut.system import processes

logger = logging.getLogger(__name__)

CROWDED_NICENESS = 10
"""Where workers outnumber cores they compute at this niceness, so that heartbeats and the agent come first."""

Turn = Literal["save", "step", "again"] | m.Confirm | m.Returned


class Worker(Participant):
    """Holds one rank's blocks of the state, and runs the compiled functions on them."""

    def __init__(self, agent_link: AgentLink, setup: ChildSetup, device: Device, program: Program) -> None:
        super().__init__(agent_link, setup, device, program)
        bundle = program.bundle
        self._batch_file = os.open(setup.batches_path, os.O_RDONLY)
        self._feed_file = os.open(setup.feed_path, os.O_RDONLY)
        self._first_nans: tuple[FirstNan, ...] = ()
        self._slots: SlotWriter | None = None
        self._sent_bytes = 0
        """The most that any one step has sent."""
        self._busy_s = 0.0
        """A moving average of the time that a step takes, not counting waits for other workers."""
        self._recorder = agent_link.recorder = Recorder(program.traced_steps, agent_link.tell)
        self._schema = schema = commits.Schema.of(bundle.mesh, bundle.state)
        storage = commits.storage_of(setup.run_dir, program.etcd)
        agent_link.disk_timer = timer = DiskTimer(commits.UncachedDisk(is_read_again=not storage.is_shared))
        agent_link.saver = self._watchdog = WriterWatchdog(timer, setup.timing.heartbeat_s)
        self._shards = storage.shards(timer.disk)
        self._snapshot = Snapshot(schema, self._shards, self._recorder, self._saved, self._watchdog, agent_link.lease)
        cores = round(setup.slots / setup.workers_per_core)
        self._turns = WriteTurns(setup.cores_path, setup.slots, cores, self._watchdog.wait_until)
        self._loader = StateLoader(
            agent_link, device, program, schema, self._snapshot, self._shards, timer.disk, setup.secret
        )

    def _run_generation(self, generation: int, join: m.Join) -> None:
        """Trains until the generation is aborted, which raises GenerationOver or the device's own error."""
        rank, start = join.rank, join.start
        self._shards.owner = start.identity
        if join.slot_file and not self._slots:
            self._slots = SlotWriter(join.slot_file, self._snapshot.blocks)
        batches = BatchRing(self._batch_file, self._bundle, join.machine_ranks, self._setup.slots).reader(rank)
        sets = BatchRing(self._feed_file, self._bundle, join.machine_ranks, self._setup.slots, is_for_sets=True)
        self._sets = SetBatches(self._agent_link, generation, sets.reader(rank), self._program.set_lengths)
        self._recorder.rank, span = rank, self._recorder.span
        with span("connect", start.step + 1):
            self._connect(generation, join)
        with span("restore", start.step + 1):
            if join.slot:
                self._state = self._loader.rescue(commits.Save(generation, start.step), rank, join.slot)
            else:
                self._state = self._loader.load(generation, rank, start.checkpoint)
        nans = NanCounter(self._schema, rank, self._device)
        nans.changes(self._state)  # This sets the baseline, so NaNs that the state starts with are not reported.
        self._check_memory(generation, processes.memory_bytes("VmHWM"))
        self._agent_link.tell(m.HasState(generation))
        logger.info("Worker %d has its state in generation %d.", rank, generation)
        self._snapshot.prepare()
        writer = ShardWriter(self._shards, self._schema, rank, start.checkpoint, self._may_be_base, self._report_damage)
        if start.placement and start.placement.copies > 1:
            writer.take_turn = partial(self._turns.taken, is_wanted=partial(self._agent_link.lease.holds, generation))
        self._repeater = self._begin_repeating(generation, join, batches)
        step = start.step
        reserved = None  # The commit that may have been given reserves for a restart.
        if start.checkpoint and start.checkpoint.commit.bases and not start.placement:
            reserved = self._confirmation(generation, writer, start.checkpoint)
        while True:
            if reserved and step > reserved.checkpoint.commit.step:
                self._agent_link.wait(lambda: None if self._snapshot.in_use else True, generation)
                self._snapshot.release(generation, reserved, self._agent_link.wake)
                reserved = None
            with span("wait", step + 1):
                turn = self._await_turn(generation, step)
            if turn == "save":
                with span("snapshot", step):
                    views = self._views.of(self._state)
                    save = commits.Save(generation, step)
                    self._snapshot.save(writer, save, views, self._sent_bytes, self._busy_s, self._repeater.state_hash)
            elif isinstance(turn, m.Confirm):
                latest = writer.checkpoint_of(start.save_of(generation, turn.step), turn.digest, start.placement)
                confirmation = self._confirmation(generation, writer, latest)
                self._confirm(generation, confirmation, turn)
                reserved = confirmation if turn.restarts else reserved
            elif turn == "again":
                self._repeater.run_third(step)
            elif isinstance(turn, m.Returned):
                self._make_call(turn)
            else:
                if step == start.step:
                    logger.info("Worker %d begins to step in generation %d.", rank, generation)
                state_hash = self._repeater.state_hash
                with contextlib.suppress(EvaluationGivenUp):
                    self._take_step(generation, join, step + 1, batches, nans)
                    step += 1
                    continue
                self._restore_kept_state()  # Only now, since the traceback refers to the step's arrays.
                self._repeater.state_hash = state_hash

    def _take_step(self, generation: int, join: m.Join, step: int, batches: BatchReader, nans: NanCounter) -> None:
        """Runs a step with all that belongs to it, and reports it."""
        if self._program.set_lengths and (self._program.evaluates_after(step) or step == self._program.last_step):
            self._keep_state(generation, join, step - 1)
        if not (self._program.only_evaluates or (self._orders and self._orders.load_step())):
            self._functions.require(batches.ring.taker(step, "step"))  # Loading it is no part of the step's time.
        if self._slots and (index := self._agent_link.lease.slot_for(generation, step)) is not None:
            self._slots.prepare(index)
        own_began_s, network_began_s = self._clocks()
        self._first_nans = ()
        if self._program.inspection and step == self._program.last_step:
            self._first_nans = self._inspect(generation, step, batches, self._program.inspection)
        metrics = self._step(join.rank, step, batches)
        nan_changes = self._scan_state(generation, step, nans)
        own_s, network_s = self._clocks()
        spent_s = own_s - own_began_s, network_s - network_began_s
        self._check_memory(generation, processes.peak_resident_bytes())
        self._agent_link.apply(m.StepDone(generation, step, metrics, nan_changes, *spent_s))

    def _scan_state(self, generation: int, step: int, nans: NanCounter) -> m.NanChanges:
        """Counts NaNs, and fills a slot if the lease names one. A step is kept only if every worker reports that."""
        index = self._agent_link.lease.slot_for(generation, step)
        if index is None or not self._slots or self._slots.is_long_in_coming():
            return nans.changes(self._state)
        try:
            with self._recorder.span("snapshot", step):
                self._slots.allocate(index)
                stopwatch = Stopwatch()
                filled = self._slots.fill(index, self._views.of(self._state))
        except OSError:  # The machine is short of memory, and the run does without.
            return nans.changes(self._state)
        changes = nans.changes(self._state, filled.without_nans)
        if self._repeater.state_hash in (None, filled.hash):  # Otherwise a bit has changed since the step was checked.
            added_s = stopwatch.added_s(nans.cpu_s if filled.without_nans else 0.0)
            self._agent_link.tell(m.SlotFilled(generation, step, index, filled.hash, added_s))
        return changes

    def _make_room(self, bundle: Bundle) -> None:
        """Gives up the slots for good if the cap has no room for them beside an addition."""
        super()._make_room(bundle)
        if self._slots and not bundle.slot_bytes:
            self._slots.give_up()

    def _keep_state(self, generation: int, join: m.Join, step: int) -> None:
        """Has the snapshot hold the state, which is that of this step."""
        snapshot = self._snapshot
        if not snapshot.holds(join.rank, join.start.save_of(generation, step)):
            self._agent_link.wait(lambda: None if snapshot.in_use else True, generation)
            snapshot.keep(self._views.of(self._state))

    def _confirmation(self, generation: int, writer: ShardWriter, latest: commits.Checkpoint) -> Confirmation:
        def report_damage(save: commits.Save, reason: str) -> None:
            if self._agent_link.lease.holds(generation):  # Otherwise the run may have gone on, and retired the commit.
                self._agent_link.record("damaged", {"step": save.step, "reason": reason})

        open_reader = partial(self._shards.reader, secret=self._setup.secret)
        return Confirmation(self._shards, writer, latest, open_reader, report_damage, self._program.needs_reserves)

    def _confirm(self, generation: int, confirmation: Confirmation, request: m.Confirm) -> None:
        def answer(error: str) -> None:
            self._agent_link.tell(m.Confirmed(generation, request.serial, error))
            self._agent_link.wake()

        self._snapshot.confirm(generation, confirmation, request.restarts, self._setup.secret, answer)

    def _restore_kept_state(self) -> None:
        self._state = []  # It is freed first, so that the memory bound holds.
        self._state = [self._device.put(block) for block in self._snapshot.blocks]

    def _begin_repeating(self, generation: int, join: m.Join, batches: BatchReader) -> Repeater[list[Block]]:
        """Returns what runs this generation's steps. Those that it repeats start again from the snapshot."""
        device, snapshot, start = self._device, self._snapshot, join.start

        def run_with_trail(step: int, from_snapshot: bool) -> tuple[list[Block], Run]:
            if from_snapshot:
                self._restore_kept_state()
            device.begin_trail()
            try:
                results = self._run_step(step, batches)
            finally:
                trail = device.take_trail()
            state, metrics = (hash_blocks(self._views.of(blocks)) for blocks in (self._state, results))
            return results, Run(trail, state, metrics)

        run, hash_kept = partial(self._run_step, batches=batches), partial(hash_blocks, snapshot.blocks)
        stepper = Stepper(run, partial(self._keep_state, generation, join), hash_kept, run_with_trail, device.self_test)
        state_hash = snapshot.expected_hash if start.checkpoint else None
        if join.slot:
            state_hash = join.slot.hash
        return Repeater(stepper, self._agent_link.tell, generation, join.rank, start.step, state_hash)

    def _clocks(self) -> tuple[float, float]:
        """Reads a clock that stops while the device waits for other machines, and one that runs only then.

        Neither runs if the device cannot tell.
        """
        network_wait_s = self._device.network_wait_s()
        return (0.0, 0.0) if network_wait_s is None else (time.monotonic() - network_wait_s, network_wait_s)

    def _await_turn(self, generation: int, step: int) -> Turn:
        """Waits until the lease lets the worker save `step`, if that is due, or else make a call or run the next step.

        For a call it returns the report that is to follow it.
        """
        lease = self._agent_link.lease

        def turn() -> Turn | None:
            now = time.monotonic()
            if step in lease.repeats.steps:  # The leader has yet to judge it.
                return "again" if self._repeater.owes_third_run(step, lease.repeats) else None
            if lease.owes_save(step):
                return "save" if not self._snapshot.in_use and lease.begin_save(now, generation, step) else None
            if not self._snapshot.in_use and (request := lease.begin_confirmation(now, generation, step)):
                return request
            if call := lease.due_call(now, generation):
                return m.Returned(generation, call)
            return "step" if lease.allows(now, generation, step + 1) and not self._agent_link.has_backlog else None

        return self._agent_link.wait(turn, generation)

    def _step(self, rank: int, step: int, batches: BatchReader) -> m.StepMetrics | None:
        """Runs one step, and the evaluation if one is due. Rank 0 returns the metrics."""
        report = StepReport(self._functions, self._device, rank)
        report.add_step(self._repeater.step(step, self._agent_link.lease.repeats))
        if self._program.evaluates_after(step):
            self._evaluate(step, batches, report)
        return report.message(step, self._first_nans)

    def _run_step(self, step: int, batches: BatchReader) -> list[Block]:
        """Runs a step once, which replaces the state, and returns its other results."""
        device, count = self._device, len(self._state)
        sent_before, stalled_before_s, began_at = device.sent_bytes(), device.stalled_s(), time.monotonic()
        self._views.assert_returned()
        results = self._call("step", step, batches)
        self._state = results[:count]
        if self._orders:
            self._orders.give_metrics(results[count:])
        self._sent_bytes = max(self._sent_bytes, device.sent_bytes() - sent_before)
        busy_s = time.monotonic() - began_at - (device.stalled_s() - stalled_before_s)
        self._busy_s = 0.8 * self._busy_s + 0.2 * busy_s if self._busy_s else busy_s
        return results[count:]

    def _inspect(
        self, generation: int, step: int, batches: BatchReader, inspection: Inspection
    ) -> tuple[FirstNan, ...]:
        """Evaluates the state, or searches the next step for a NaN. It returns only if that step is to be taken."""
        device, report = self._device, StepReport(self._functions, self._device, batches.rank)
        found: tuple[FirstNan, ...] = ()

        def arguments() -> list[Block]:
            self._agent_link.wait(lambda: True, generation)
            return list(map(device.put, (*self._snapshot.blocks, *batches.read(step, "step", self._functions.require))))

        if inspection.gate_times is None:
            self._evaluate(step, batches, report)
        elif self._functions.latest != "step":
            return found  # The search is compiled for the first shapes alone.
        else:
            self._agent_link.wait(lambda: None if self._snapshot.in_use else True, generation)
            self._snapshot.keep(self._views.of(self._state))
            self._state = []
            found = NanSearch(self._bundle, device, arguments).run(inspection.gate_times, inspection.metrics)
            if inspection.takes_step == "always" or (inspection.takes_step != "never" and not found):
                self._restore_kept_state()
                return found
        self._check_memory(generation, processes.peak_resident_bytes())
        self._agent_link.apply(m.StepDone(generation, step, report.message(step, found, is_inspection=True)))
        return self._agent_link.wait(lambda: None, generation)  # This never returns.

    def _evaluate(self, step: int, batches: BatchReader, report: StepReport) -> None:
        """Runs the job's `evaluate` on this step's batch for it, and then goes through the data sets."""

        def call(function: str) -> list[Block]:
            arrays = self._sets.next_batch(function, step, self._functions.require)
            blocks = [self._device.put(arrays.pop(0)) for _ in range(len(arrays))]
            return self._device.call(self._functions.latest, [*self._state, *blocks])

        if "evaluate" in self._bundle.functions:
            report.add_evaluation(self._call("evaluate", step, batches))
        report.evaluate_sets(self._program, call)

    def _call(self, function: str, step: int, batches: BatchReader) -> list[Block]:
        """Calls a compiled function on the state and its batch, and records a timeline if the step is traced."""
        device = self._device
        given = self._orders.given_batch() if self._orders else None
        if given is None:
            given = list(map(device.put, batches.read(step, function, self._functions.require)))
        function, inputs = self._functions.latest, [*self._state, *given]
        if not self._recorder.wants(step):
            return device.call(function, inputs)
        device.record_collectives(MAX_COLLECTIVES_A_CALL)
        stalled_before_s, start_s = device.stalled_s(), time.monotonic()
        results = device.call(function, inputs)
        call = Span("call", step, start_s, time.monotonic(), function, waited_s=device.stalled_s() - stalled_before_s)
        collectives = [
            Span("transfer" if background else "collective", step, began_s, ended_s, function, index, waited_s, peer)
            for index, background, began_s, ended_s, waited_s, peer in device.take_collectives()
        ]
        self._recorder.add([call, *collectives])
        return results

    def _may_be_base(self, save: commits.Save) -> bool:
        """Waits, on the thread that saves, to hear what has become of an earlier save."""
        lease = self._agent_link.lease
        self._watchdog.wait_until(lambda: not lease.awaits_commit(save))
        return lease.may_be_base(save)

    def _report_damage(self, save: commits.Save, reason: str) -> None:
        if self._shards.is_shared:  # With local disks the agent fetches the file again, or has yet to fetch it.
            self._agent_link.record("damaged", {"step": save.step, "reason": reason})

    def _saved(self, saved: m.Saved) -> None:
        self._check_memory(saved.generation, saved.report.process_bytes)
        self._agent_link.tell(saved)
        self._agent_link.wake()


def _open_when_possible(agent_link: AgentLink, setup: ChildSetup) -> Device:
    """Opens the device, and waits for a port if it must. The command has checked that there were enough at first."""
    while True:
        try:
            return open_device(setup)
        except NoPort as error:
            agent_link.tell(m.NeedsPort(str(error)))
            time.sleep(setup.timing.wakeup_s)
            agent_link.wait(lambda: True)  # This shows that the thread is not hung.


def main(sock: socket.socket, setup: ChildSetup) -> None:
    """Runs a worker in a process that the fork server has just made."""
    agent_link = AgentLink(sock, setup)
    if setup.workers_per_core > 1:
        os.nice(CROWDED_NICENESS)  # This affects only this thread and those that it starts later.
    try:
        agent_link.device = device = _open_when_possible(agent_link, setup)
        agent_link.next_request()  # The first is a Load.
        while True:
            if program := read_program(setup, agent_link.load):
                (Participant if program.is_stateless else Worker)(agent_link, setup, device, program).serve()
            else:  # The agent is about to replace this worker, or to name its new program.
                agent_link.next_request()
    except MeshcutError as error:
        agent_link.tell(m.CannotLoad(str(error), error.exit_code))
        agent_link.wait(lambda: None)  # This never returns.
