"""Refuses a `batch` that is not a function of its step, and a resume whose first or last batch is not its commit's.

The batches in between are left to the recheck, which runs beside the training (see job/recheck.py).

The commit's hashes were made by batch loaders, whose libraries are set up to round floats alike on every machine. The
command's may round differently. So a difference that it finds counts only if a process like theirs finds it too.
"""

import contextlib
import dataclasses
import functools
import os
import subprocess
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import xxhash
from msgspec.structs import replace

from meshcut import commits
from meshcut.backends.registry import worker_environment
from meshcut.commits.records import SlurmAllocation
from meshcut.data import TokenFiles
from meshcut.data.answers import parse_answers
from meshcut.data.converting import converted
from meshcut.data.cursor import DISPROVED, Cursor, Cursors
from meshcut.data.old_places import OldPlaces
from meshcut.data.reading import Reading, Through, feed_of
from meshcut.data.resuming import fingerprints_of
from meshcut.data.seeding import mixed
from meshcut.data.sources import Source, Streamed, recording_sources
from meshcut.errors import BadInput, MeshcutError, Refusals
from meshcut.job import Job, hashing
from meshcut.job.data_sample import DataSample
from meshcut.job.first_batches import require_steady_leaves
from meshcut.job.going_on import GoingOn, Old
from meshcut.job.hashes import DataRecord
from meshcut.job.user_code import user_code
from meshcut.project.code import JobCode
from meshcut.runtime.config import JobSource, Program
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.request import Training
from meshcut.runtime.loader import cpu_features, rehash, unseen_errors
from meshcut.runtime.protocol.coordinator.rechecking import explain_change
from meshcut.runtime.protocol.recheck import RecheckRequest, chain_ends
from meshcut.sharding import Mesh
from meshcut.system import orphans, processes

POLL_S = 0.05


class DataCheck:
    """Compares a job's data with that of the commit which the command is to go on from, and finds its cursor.

    `sources` are those that were made while the job was built.
    """

    def __init__(
        self, job: Job, sources: Sequence[Source], training: Training, log: commits.CommitLog, beginning: Beginning
    ) -> None:
        unseen_errors.raise_those_before(getattr(training.job, "batch", None), training.steps)
        self.sample: DataSample = {}
        is_new, checked = not (beginning.step or training.caller_port or training.inspect), list[object]()

        def check(batch: Callable[[int], Any], refusals: Refusals) -> None:
            """A front end's own batches take long to begin, so it lends those that they are made of."""
            checked.append(lent := dataclasses.replace(job, batch=Through(job.batch, batch)))
            with refusals.part():
                _require_same(_hash_first_batch(lent), _hash_first_batch(lent))
            with refusals.part():
                require_steady_leaves(lent, training.steps)

        with recording_sources() as called:
            if is_new:
                with user_code("running batch(0)", remedy=""):
                    job.frontend.prepare_batches(check)
            self.data_hash = _hash_first_batch(job, self.sample)
            """The `Invocation.data_hash` to record. It stays the run's own while the data does."""
        with Refusals() as refusals:
            with refusals.part():
                _require_same(self.data_hash, _hash_first_batch(job))
            if is_new and feed_of(job.batch):
                with refusals.part():
                    hashing.require_repeated_streams(job)
            if is_new and not checked:
                with refusals.part():
                    require_steady_leaves(job, training.steps)
        self._job, self._training, self._beginning, self._feed = job, training, beginning, feed_of(job.batch)
        self._sources = [*sources, *called]
        every = [*self._sources, *(self._feed.given if self._feed else ())]
        files = (path for each in every if isinstance(each, TokenFiles) for path in each._paths)
        self.token_files = tuple(dict.fromkeys(files)) if training.job_file else ()
        recorded = beginning.run if training.from_step else log.run
        self._recorded_hash = recorded.invocation.data_hash if recorded else ""
        self._start, self._step = beginning.checkpoint, beginning.step
        self._record = record = self._start.commit.data if self._start else None
        self._answers = parse_answers(training.place)
        self._going_on = GoingOn(
            job, self._sources, range(self._step, training.steps), self._answers, self._fingerprints
        )
        self._own_fingerprints: dict[str, set[int]] = {}
        self.cursors = Cursors()
        failure, latest = log.recheck.failure if log.recheck else "", log.latest and log.latest.data
        was_unproven = bool(failure and latest and latest.cursors and latest.cursors.is_unproven)
        self._skip_was_wrong = DISPROVED in failure or was_unproven
        self.disabled_features = record.disabled_features if record else ()
        self.notes: list[str] = []
        """Where each source goes on, if the data may have changed."""
        self.commit_of_other_data: commits.Save | None = None
        """The commit, if the run may go on from it with other batches."""
        shares_iterator = any(isinstance(each, Streamed) and each.has_one_iterator for each in every)
        self.recheck = RecheckRequest(
            log.generation,
            step=record.chain.last if record and not (beginning.borrowed or record.chain.is_empty) else None,
            is_waived="data" in training.allow_changes,
            waits_for_training=not training.job_file and shares_iterator,
            allocation=_slurm_allocation(),
        )

    @property
    def placed(self) -> dict[str, tuple[str, list[int]]]:
        """The `Program.placed`."""
        return {name: (answer, sorted(self._fingerprints(name))) for name, answer in self._answers.items()}

    def find_change(self, compared: Job, source: JobSource, code: JobCode | None) -> str | None:
        """Finds the cursors. It describes how the data differs from the run's, if it does and may not.

        A batch may depend on the mesh, so it is enough if `compared`, the job for the run's own mesh, has the run's
        data. Until a commit has recorded any, only the first batch is compared, with the last command's.
        """
        self._source, self._code = source, code
        if not (change := self._find_change(compared)):
            self._confirm_next_step()
        return change

    def _confirm_next_step(self) -> None:
        """Refuses the next step if an unbroken run would, for something that the commit's step has left in Python."""
        record, step, job = self._record, self._step, self._job
        if not (record and record.cursors and record.chain.last == step < self._training.steps):
            return
        is_due = not (record.chain.is_empty or record.chain.was_given(step) or self._training.like)
        if is_due and job.frontend.may_leave_notes(step - 1) and self._is_as_before():
            for number, cursor in ((step - 1, record.cursors.before_last), (step, self.cursors.now)):
                with user_code(f"running batch({number})", remedy=""), Reading(job.batch, cursor).batch(number):
                    job.batch(number)
                job.frontend.confirm_step(number)

    def _find_change(self, compared: Job) -> str | None:
        source = self._source
        borrowed, record = self._beginning.borrowed, self._record
        if self._training.like:
            self._begin_new_chain(self._as_the_run_went_on())
            return None
        stored = self._stored
        if self._going_on.is_told_to_move(stored.now):
            self.recheck = replace(self.recheck, is_waived=True)
        if self.recheck.is_waived or borrowed:
            self._allow_change()
            return None
        if not self._start or not record:
            self._begin_new_chain(self._going_on.as_before(stored.now))
            is_same = self._recorded_hash in ("", self.data_hash) or self._recorded_hash == _hash_first_batch(compared)
            return None if is_same else "batch(0) has other values than it had before"

        own_mesh = self._start.batch_mesh
        if own_mesh == Mesh.of(source.mesh):
            self._going_on.require_same_sources(stored.now)
        elif self._change:
            if not (change := self._change_in(compared, own_mesh.sizes, record)):
                self._allow_change()
            return change
        if self._change:
            self._going_on.require_own_loops(stored.now, self._change)
            return self._change
        self.cursors = replace(
            stored, now=self._going_on.as_before(stored.now), first=self._going_on.renamed(stored.first)
        )
        self.data_hash = self._recorded_hash or self.data_hash
        if not record.cursors and stored.first.since:  # An earlier release has moved it, by rules that are gone.
            self.recheck = replace(self.recheck, is_waived=True)
            self._begin_new_chain(self.cursors.now)
        return None

    @functools.cached_property
    def _old_places(self) -> OldPlaces | None:
        """What the commit holds, if an earlier release has written it."""
        parent = self._beginning.parent
        if self._record:
            return None if self._record.cursors else self._record.places
        if not self._step or (parent and parent.cursor):
            return None
        return parent.places if parent else ()

    @functools.cached_property
    def _stored(self) -> Cursors:
        found = self._of_commit()
        return replace(found, now=replace(found.now, replays=True)) if self._skip_was_wrong else found

    def _of_commit(self) -> Cursors:
        """Returns the commit's cursors. Those of an earlier format are only right for a job that is as it was."""
        places, parent = self._old_places, self._beginning.parent
        if places is not None:
            return hashing.reading_data(self._job, lambda: converted(self._job.batch, places, self._step))
        if self._record and self._record.cursors:
            return self._record.cursors
        if self._step and parent and parent.cursor:  # A fork's first commit has no data of its own.
            return Cursors.beginning(self._step, parent.cursor)
        seed, own_seeds = self._training.seed, self._job.frontend.seeds()
        return Cursors.beginning(self._step, Cursor(mixed(seed, *own_seeds) if own_seeds else seed))

    def _as_the_run_went_on(self) -> Cursor:
        """Returns the cursor for a look into a run, which repeats what that did. Its job's data may differ."""
        later, origin, cursor = self._training.replayed_data, self._training.origin, self._stored.now
        forked = self._training.like and self._training.like.parent
        if later and later.chain.first == self._step + 1 and (later.cursors or not (self._feed and self._step)):
            cursor = hashing.first_cursor(self._job, later)
        elif origin and not origin.held and forked and forked.cursor:  # The commit is the parent's.
            cursor = forked.cursor
        elif later and not self._step:
            cursor = Cursor(later.cursors.now.seed if later.cursors else 0)
        sources = {name: replace(standing, fingerprint=None) for name, standing in cursor.sources.items()}
        return replace(cursor, sources=sources, replaced=())

    def _allow_change(self) -> None:
        record, places = self._record, self._old_places

        def has_same_corpus() -> bool:
            return record is not None and hashing.has_old_corpus(self._job, self._sources, record)

        old = None if places is None else Old(places, not record or record.corpus is not None, has_same_corpus)
        cursor = self._stored.now
        if self._beginning.borrowed:  # A new fork carries out its own answers, whatever its parent was told.
            cursor = replace(cursor, sources={name: replace(each, answer="") for name, each in cursor.sources.items()})
        self._begin_new_chain(self._going_on.after_a_change(cursor, old, self._is_as_before))
        self.notes = self._going_on.describe(self.cursors.now) if self._step or self._answers else []

    def _begin_new_chain(self, cursor: Cursor) -> None:
        self.commit_of_other_data = self._start.commit.save if self._start else None
        self.cursors = Cursors.beginning(self._step, cursor)

    def _is_as_before(self) -> bool:
        try:
            return self._record is not None and self._change is None
        except BadInput:
            return False

    @functools.cached_property
    def _change(self) -> str | None:
        assert self._record
        return self._change_in(self._job, self._source.mesh, self._record)

    def _change_in(self, job: Job, mesh: dict[str, int], record: DataRecord) -> str | None:
        change = rehash.compare_ends(job, self._sources, record)
        if change and self._code:
            with contextlib.suppress(_Failed):
                return _ask_as_a_loader(rehash.Request(replace(self._source, mesh=mesh), self._code, record)).change
        return change

    def _fingerprints(self, name: str) -> set[int]:
        """Returns those of a name's sources. If the commit has none of them, a process like a loader's adds its own."""
        assert self._feed
        if name not in self._own_fingerprints:
            self._own_fingerprints[name] = fingerprints_of(self._feed, name)
        own, known = self._own_fingerprints[name], {each.fingerprint for each in self._stored.now.sources.values()}
        return own if own & known or known <= {None} else own | self._loaders_fingerprints.get(name, set())

    @functools.cached_property
    def _loaders_fingerprints(self) -> dict[str, set[int]]:
        with contextlib.suppress(_Failed):
            if self._code and self._record:
                request = rehash.Request(self._source, self._code, self._record, "fingerprints")
                return _ask_as_a_loader(request).fingerprints
        return {}


def recheck_alone(program: Program, log: commits.CommitLog, is_stopped: Callable[[], object]) -> None:
    """Rechecks a finished run on this machine, for a command whose agents have all gone. A stop ends it early."""
    log.refresh()
    for end in chain_ends(log):
        assert end.commit.data
        try:
            if program.code is None:
                raise _Failed("this machine's agent has left")
            source = replace(program.job, mesh=end.batch_mesh.sizes)
            change = _ask_as_a_loader(
                rehash.Request(source, program.code, end.commit.data, "recheck"), is_stopped
            ).change
        except _Failed as why:
            raise MeshcutError(f"The earlier batches could not be checked: {why}. Run the command again.") from None
        if change:
            raise MeshcutError(
                explain_change(change, min([*(log.recheck.steps_held if log.recheck else ()), end.commit.step]))
            )


class _Failed(Exception):
    """Says why no comparison was made."""


def _slurm_allocation() -> SlurmAllocation | None:
    job = os.environ.get("SLURM_JOB_ID")
    return SlurmAllocation(job, os.environ.get("SLURM_RESTART_COUNT", "0")) if job else None


def _require_same(first: str, again: str) -> None:
    if first != again:
        raise BadInput(
            "Two calls of batch(0) gave different values, so a resumed run would see other data. "
            "Make each batch from its step alone, as with np.random.default_rng(step)."
        )


def _hash_first_batch(job: Job, sample: DataSample | None = None) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(sorted(hashing.hash_first_batch(job, sample).items())))


def _ask_as_a_loader(request: rehash.Request, is_stopped: Callable[[], object] = bool) -> rehash.Answer:
    """Returns what a process with a batch loader's environment finds."""
    with contextlib.closing(processes.MemoryFile("rehash")) as file, orphans.ended_with_this_command():
        file.replace(msgspec.msgpack.encode(request))
        features = cpu_features.environment_without(request.record.disabled_features)
        with processes.start_module(rehash.__name__, [file.fd], worker_environment() | features) as child:
            try:
                while child.poll() is None:
                    if is_stopped():
                        return rehash.Answer()
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        child.wait(POLL_S)
            finally:
                child.kill()
        if child.returncode:
            raise _Failed(f"the process that makes them {processes.describe_exit(child.returncode)}")
        return msgspec.msgpack.decode(processes.map_file(file.path), type=rehash.Answer)
