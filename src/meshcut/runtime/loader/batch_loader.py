"""The batch loader: the process that runs the job's `batch` on one machine, a few steps ahead of the workers.

Its agent first sends `Load`, and then ranges of steps to make. The loader reports each batch as soon as it is in the
ring buffer. It holds no state that matters, so the agent replaces one that dies or is stuck without aborting a step.
"""

import contextlib
import gc
import itertools
import logging
import os
import signal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from meshcut.backends.executable import SET_PREFIX, Bundle, Leaf
from meshcut.commits.retries import with_retries
from meshcut.data import Rows
from meshcut.data.reading import Reading
from meshcut.data.sources import Source, recording_sources
from meshcut.data.tokens.listing import as_listed
from meshcut.errors import BadInput, BrokenRule, DataFault, MeshcutError
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.job import Job, JobSpec, as_target, hashing, load_job
from meshcut.job.data_sample import DataSample, find_other_leaf
from meshcut.job.hashes import Kind, Parts, add, find_change
from meshcut.job.jax_settings import set_jax_settings
from meshcut.job.user_code import user_code
from meshcut.project import command, entering
from meshcut.project.code import JobCode
from meshcut.rpc import BlockingChannel, ChannelClosed, Secret
from meshcut.runtime.config import ChildSetup, JobSource, Program
from meshcut.runtime.loader import cpu_features
from meshcut.runtime.loader.additions import MeshTooSmall, Superseded, Takers
from meshcut.runtime.loader.outages import through_outages
from meshcut.runtime.loader.program_file import read_program
from meshcut.runtime.loader.remote_job import RemoteJob
from meshcut.runtime.loader.ring import BatchRing
from meshcut.runtime.os.request_queue import RequestQueue
from meshcut.runtime.protocol.batch_hashes import ADVICE, BatchHashes
from meshcut.runtime.protocol.messages import (
    AdditionReady,
    BatchesReady,
    CannotLoad,
    Cause,
    Heartbeat,
    Load,
    MakeBatches,
    MakeSetBatches,
    SetBatchReady,
    ToLoader,
)
from meshcut.runtime.protocol.set_batches import place_in_sets
from meshcut.system import orphans, processes
from meshcut.system.streams import drop_unwritable_output
from meshcut.system.threads import start_helper

logger = logging.getLogger(__name__)


class BatchLoader:
    """Builds the job, and makes the batches that the agent asks for."""

    def __init__(self, channel: BlockingChannel, setup: ChildSetup) -> None:
        self._channel = channel
        self._setup = setup
        self._newest_generation = self._told_generation = 0
        self._failed_generation = self._failed_to_evaluate = 0
        self._ring_file = os.open(setup.batches_path, os.O_RDWR)
        self._ring: BatchRing | None = None
        self._feed_file = os.open(setup.feed_path, os.O_RDWR)
        self._set_ring: BatchRing | None = None
        self._wanted_sets: deque[MakeSetBatches] = deque()
        """These overtake the other requests, since workers are waiting for them."""
        self._job: Any = None
        self._sources: list[Source] = []
        self._reading: Reading | None = None
        self._reading_generation = 0
        self._records_read = 0
        """How many records streams have read only to get to others."""
        self._identity: Parts | None = None
        self._unlike_the_commands: str | None = None
        """A leaf of batch(0) that the command saw with other values."""
        self._has_made_a_batch = False
        self._is_needed = threading.Event()
        self._takers = Takers(channel.send)
        self._requests = RequestQueue[ToLoader](channel, on_arrival=self._note_generation)

    def run(self) -> None:
        """Serves the agent until it hangs up."""
        start_helper("heartbeat", self._send_heartbeats)
        try:
            # The fork server would end the job's processes too, unless it is killed as well.
            with orphans.ended_with_this_process(), recording_sources() as self._sources:
                program = self._load()
        except MeshcutError as error:
            self._channel.send(CannotLoad(f"This machine cannot build the job: {error}", exit_code=2))
            while True:
                signal.pause()
        with as_target(program.job.accelerator):
            while request := self._requests.next():
                if isinstance(request, MakeBatches):
                    with contextlib.suppress(Superseded):
                        self._make_set_batches(program, request.generation)
                        if not isinstance(request, MakeSetBatches):
                            self._make_batches(program, request)
                elif isinstance(request, Load):  # The same job goes on with another plan.
                    program, self._ring, self._set_ring = self._read_program(request), None, None

    def _send_heartbeats(self) -> None:
        """Shows only that the process is not paused, because loading data may block for as long as it likes."""
        with contextlib.suppress(ChannelClosed):
            told = 0
            for count in itertools.count():
                read = self._records_read - told
                told += read
                is_held = isinstance(self._job, RemoteJob) and self._job.is_held
                waits = {"is_held": is_held, "awaits_addition": self._takers.is_waiting}
                self._channel.send(replace(Heartbeat(count, time.monotonic(), records_read=read), **waits))
                time.sleep(self._setup.timing.heartbeat_s)

    def _note_progress(self, is_behind: bool) -> None:
        self._records_read += 1

    def _reading_for(self, request: MakeBatches) -> Reading:
        self._reading = self._reading or Reading(self._job.batch, request.cursor, self._note_progress)
        if self._reading_generation != request.generation:
            self._reading_generation = request.generation
            self._reading.go_on_from(request.cursor)
        return self._reading

    def _note_generation(self, request: ToLoader) -> None:
        if isinstance(request, MakeSetBatches):
            self._wanted_sets.append(request)
        if isinstance(request, MakeBatches):
            self._newest_generation = self._takers.newest_generation = request.generation
            self._is_needed.set()
        if isinstance(request, AdditionReady):
            self._takers.answers.put(request)

    def _load(self) -> Program:
        """Waits for the program, and builds its job.

        To shorten the time to the first step, a loader that starts before there is a program builds the job with its
        command's copy meanwhile. It can go on only if that turns out to be the program's copy.
        """
        entering.building.set()
        early_source = None if os.path.getsize(self._setup.program_path) else self._setup.likely_job
        early_copy = self._build_early(early_source) if early_source else None
        program, secret = self._read_program(self._requests.next()), self._setup.secret
        if early_source is None:
            if program.caller_port:  # A caller that gives every batch itself never needs the job here.
                self._is_needed.wait()
            # The job's data may be on a network file system, whose errors often pass.
            build = partial(build_job, program.job, program.code, secret, program.token_files)
            self._job = with_retries(build, may_pass=lambda _: True)
            _prepare_batches(self._job, program.job)
        elif self._job is None or early_source != program.job or early_copy != (program.code and program.code.identity):
            logger.info("The job that was built early is not the program's, so the batch loader starts again.")
            os._exit(0)  # Imports cannot be undone, so a new process has to build the job.
        elif program.code:
            command.move_in(program.code)
        return program

    def _read_program(self, request: ToLoader) -> Program:
        """Returns the program of a Load. If the agent has replaced that, all requests up to the next Load are void."""
        while not (isinstance(request, Load) and (program := read_program(self._setup, request))):
            request = self._requests.next()
        return program

    def _build_early(self, source: JobSource) -> str | None:
        """Builds the job, and returns the identity of the copy that it used."""
        with contextlib.suppress(Exception):  # The command builds the same job, and explains what is wrong with it.
            if source.served_at:
                self._job = build_job(source, None, self._setup.secret)
            elif identity := command.move_in_early():
                job = _load(source)
                _prepare_batches(job, source)
                self._job = job
                gc.collect()  # Now, while the command plans. The first scans of all that is new take seconds.
                return identity
        return None

    def _make_batches(self, program: Program, request: MakeBatches) -> None:
        """Makes a range of batches. It gives up at the first error, or when a later generation has begun."""
        generation = request.generation
        if self._ring is None or self._ring.ranks != request.ranks:
            self._ring = BatchRing(self._ring_file, program.bundle, request.ranks, self._setup.slots)
        for step in range(request.first, request.last + 1):
            self._make_set_batches(program, generation)
            if generation < self._newest_generation or generation == self._failed_generation:
                return
            try:
                is_new = not self._has_made_a_batch and self._reading_for(request).can_make(step - 2)
                if is_new and request.known.get(step - 1):  # It must go on with the same data.
                    self._make_step(program, request, step - 1, ring=None)
                hashes = self._make_step(program, request, step, self._ring)
            except Superseded:
                raise
            except MeshcutError as error:
                if command.needs_a_new_process():
                    logger.warning("The batch loader starts again. %s", error)
                    os._exit(1)
                self._failed_generation = generation
                reason = f"cannot make the batch of step {step}: {error}"
                self._channel.send(BatchesReady(generation, step - 1, reason, cause=_cause_of(error)))
                return
            if self._told_generation != generation and not program.job.served_at:
                self._told_generation, hashes = generation, replace(hashes, features=cpu_features.IN_USE)
            # Each batch is reported at once, because the next one may block or crash.
            self._channel.send(BatchesReady(generation, step, hashes={step: hashes}))
            self._has_made_a_batch = True
            entering.building.clear()

    def _make_set_batches(self, program: Program, generation: int) -> None:
        """Makes the batches to evaluate on that a generation has asked for. A later one may have another program."""
        while self._wanted_sets and self._wanted_sets[0].generation <= generation:
            request = self._wanted_sets.popleft()
            for number in range(request.first, request.last + 1):
                if request.generation == self._newest_generation != self._failed_to_evaluate:
                    self._channel.send(self._make_set_batch(program, request, number))

    def _make_set_batch(self, program: Program, request: MakeSetBatches, number: int) -> SetBatchReady:
        bundle, (name, within) = program.bundle, place_in_sets(number - 1, program.set_lengths)
        if self._set_ring is None or self._set_ring.ranks != request.ranks:
            self._set_ring = BatchRing(self._feed_file, bundle, request.ranks, self._setup.slots, is_for_sets=True)
        try:
            with user_code("reading its data", remedy=""):
                made, write = self._job.batch_of_set(name, within), partial(self._set_ring.write, number)
                hashes = self._take_in(made, bundle, SET_PREFIX + name, request, write)
        except Superseded:
            raise
        except MeshcutError as error:
            self._failed_to_evaluate = request.generation
            return SetBatchReady(request.generation, number, BatchHashes({}), str(error), _cause_of(error))
        return SetBatchReady(request.generation, number, hashes)

    def _make_step(self, program: Program, request: MakeBatches, step: int, ring: BatchRing | None) -> BatchHashes:
        """Makes a step's batches, and returns their hashes. It raises if the machine has had others for that step.

        Each batch is copied into the ring before the job's code runs again, because that may reuse its buffers.
        """
        if self._identity is None:
            self._identity = self._identify(program)
        make, made_all = partial(self._make_batch, program.bundle, step, request, ring), [BatchHashes(self._identity)]
        has_evaluate = "evaluate" in program.bundle.functions
        if program.only_evaluates:
            return _joined([*made_all, make("eval_batch", step - 1)] if has_evaluate else made_all)
        if isinstance(self._job, RemoteJob):
            self._job.feeds_workers = True
        with self._reading_for(request).batch(step - 1, settles=step == program.last_step) as made:
            made_all.append(make("batch", step - 1))
        self._job.frontend.confirm_step(step - 1)
        if program.evaluates_after(step) and has_evaluate:
            made_all.append(make("eval_batch", step))
        hashes = replace(_joined(made_all), reached=made.reached())
        if change := find_change(request.known.get(step, {}), hashes.totals, step):
            raise BadInput(f"{change}. {ADVICE}")
        if self._unlike_the_commands is not None:
            raise BadInput(
                f"on {self._setup.machine}, {self._unlike_the_commands} has other values than "
                "when the command started. Its files must stay the same on every machine, and building the job must "
                "give the same in every process, so seed its generators and sort its sets."
            )
        return hashes

    def _make_batch(
        self, bundle: Bundle, step: int, request: MakeBatches, ring: BatchRing | None, maker: str, number: int
    ) -> BatchHashes:
        function, write = "step" if maker == "batch" else "evaluate", partial(ring.write, step) if ring else None
        with user_code(f"running {maker}({number})", remedy=""):
            return self._take_in(getattr(self._job, maker)(number), bundle, function, request, write, step == 1)

    def _take_in(
        self,
        batch: Any,
        bundle: Bundle,
        function: str,
        request: MakeBatches,
        write: Callable[..., None] | None,
        is_first: bool = False,
    ) -> BatchHashes:
        """Finds the function for any kind of batch, and writes the batch. Returns the hashes of what it has loaded."""
        arrays = hashing.arrays_of(batch)
        kind: Kind = "batch" if function == "step" else "eval_batch"
        taker = self._takers.of(bundle, request.generation, function, arrays, is_first)
        own, checked = hashing.hash_plain_arrays(kind, arrays), Parts()
        lazy = [(leaf, arrays[leaf.name]) for leaf in taker.leaves if isinstance(arrays[leaf.name], Rows)]
        for leaf, rows in lazy:
            arrays[leaf.name] = loaded = _LoadedRows(rows, _spans(leaf, request.ranks))
            own |= loaded.hashes(kind, leaf)
        if write:
            write(taker.name, taker.leaves, arrays)
        for leaf, rows in lazy:
            if write and not rows.same_everywhere:
                others = _spans(leaf, request.checked_ranks) - _spans(leaf, request.ranks)
                with contextlib.suppress(Exception):  # A machine need not have the files of another's rows.
                    checked |= _LoadedRows(rows, others).hashes(kind, leaf)
        steps = dict(taker.record)
        return BatchHashes(own, checked, functions=taker.hash, steps=steps)

    def _identify(self, program: Program) -> Parts:
        """Returns the hashes that every step repeats, and compares the first batch with the command's."""
        sample: DataSample = {}
        identity = hashing.identify(self._job, self._sources, sample)
        if program.data_sample:
            self._unlike_the_commands = find_other_leaf(program.data_sample, sample, program.bundle.batch)
        return identity


def build_job(source: JobSource, code: JobCode | None, secret: Secret, token_files: Sequence[str] = ()) -> Any:
    """Returns the job that a project's copy builds, or else a stand-in for the one that its caller serves."""
    if source.served_at:
        return RemoteJob(source.served_at, secret)
    with as_listed(token_files, code.frozen_at if code else 0.0):
        return through_outages(lambda: build_from_file(source, code) if code else _load(source))


def build_from_file(source: JobSource, code: JobCode) -> Job:
    """Builds a job with its project's copy, which this process keeps."""
    command.move_in(code)
    return _load(replace(source, path=code.job_file))


def _load(source: JobSource) -> Job:
    set_jax_settings(source.jax_settings)
    return with_checked_batches(load_job(JobSpec(source.path, source.settings, source.accelerator), source.mesh))


def _cause_of(error: MeshcutError) -> Cause:
    if isinstance(error, MeshTooSmall):
        return Cause.MESH
    if isinstance(error, DataFault):
        return Cause.DATA
    return Cause.RULE if isinstance(error, BrokenRule) else Cause.ERROR


def _joined(parts: Sequence[BatchHashes]) -> BatchHashes:
    """Returns the hashes of a step, given those of each of its batches."""
    own = {part: value for each in parts for part, value in each.own.items()}
    checked = {part: value for each in parts for part, value in each.checked.items()}
    steps = {name: value for each in parts for name, value in each.steps.items()}
    return BatchHashes(own, checked, functions=add(each.functions for each in parts), steps=steps)


def _spans(leaf: Leaf, ranks: Sequence[int]) -> set[tuple[int, int]]:
    """Returns the ranges of a leaf's rows that these ranks hold."""
    return {leaf.sharding.box(leaf.shape, rank)[0] for rank in ranks}


class _LoadedRows:
    """The rows of a lazy leaf that some ranks hold. They are loaded once, so what is hashed is what is trained on."""

    def __init__(self, rows: Rows, spans: set[tuple[int, int]]) -> None:
        self._none = rows[:0]
        self._by_first_row = {first: rows[first:stop] for first, stop in sorted(spans) if first < stop}

    def hashes(self, kind: Kind, leaf: Leaf) -> Parts:
        parts = (hashing.hash_loaded_rows(kind, leaf.name, rows, first) for first, rows in self._by_first_row.items())
        return {part: value for each in parts for part, value in each.items()}

    def __getitem__(self, box: tuple[slice, ...]) -> Any:
        span, *rest = box
        return (self._by_first_row[span.start] if span.start < span.stop else self._none)[(slice(None), *rest)]


def _prepare_batches(job: Any, source: JobSource) -> None:
    if isinstance(job, Job):
        with as_target(source.accelerator):
            job.frontend.prepare_batches()


def die_at_stop_signals() -> None:
    """Lets a stop signal end this process. The agent starts another for whatever the stop still needs.

    Such a signal also ends the processes that the job's code has started, so the batch being made may be cut short.
    """
    for number in processes.STOP_SIGNALS:
        if signal.getsignal(number) is not signal.SIG_IGN:  # Under `nohup`, those processes ignore SIGHUP too.
            signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, processes.STOP_SIGNALS)


def main(sock: socket.socket, setup: ChildSetup) -> None:
    """Runs a batch loader in a process that the fork server has just made."""
    die_at_stop_signals()
    drop_unwritable_output()
    with contextlib.suppress(ChannelClosed):
        BatchLoader(cpu_features.RestartingChannel(sock, ToLoader, __name__, setup), setup).run()
