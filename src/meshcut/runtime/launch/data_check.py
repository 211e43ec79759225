"""Refuses a `batch` that is not a function of its step, and a resume whose first or last batch is not its commit's.

The batches in between are left to the audit, which runs beside the training (see job/audit.py).

The commit's hashes were made by batch loaders, whose libraries are set up to round floats alike on every machine. The
command's may round differently. So a difference that it finds counts only if a process like theirs finds it too.
"""

import contextlib
import functools
import os
import subprocess
from collections.abc import Callable, Sequence

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from meshcut import checkpoint
from meshcut.backends.registry import worker_environment
from meshcut.checkpoint.records import SlurmAllocation
from meshcut.corpus import Source, recording_sources
from meshcut.data import TokenFiles
from meshcut.epochs import Reach, with_present_epochs
from meshcut.errors import BadInput, MeshcutError
from meshcut.job import Job, hand_over, hashing
from meshcut.job.data_sample import DataSample
from meshcut.job.frozen import JobCode
from meshcut.job.hashes import CORPUS, DataRecord, Totals, leaves_in, totals_of
from meshcut.job.user_code import describe_error, user_code
from meshcut.places import Places, Record, record_of
from meshcut.runtime.config import JobSource, Program
from meshcut.runtime.input import cpu_features, rehash, unseen_errors
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.request import Training
from meshcut.runtime.os import orphans, processes
from meshcut.runtime.protocol.audit import AuditRequest, chain_ends
from meshcut.runtime.protocol.coordinator.auditing import explain_change
from meshcut.sharding import Mesh
from meshcut.turns import passing_errors

POLL_S = 0.05
FAR_BATCH_LIMIT_S = 30.0


class DataCheck:
    """Compares a job's data with that of the commit which the command is to go on from.

    `sources` are those that were made while the job was built.
    """

    def __init__(
        self, job: Job, sources: Sequence[Source], training: Training, log: checkpoint.CommitLog, beginning: Beginning
    ) -> None:
        self._given_batch = getattr(training.job, "batch", None)
        unseen_errors.raise_those_before(self._given_batch, training.steps)
        self.sample: DataSample = {}
        with recording_sources() as called:
            self.data_hash = _hash_first_batch(job, self.sample)
            """The `Invocation.data_hash` to record. It stays the run's own while the data does."""
        if _hash_first_batch(job) != self.data_hash:
            raise BadInput(
                "Two calls of batch(0) gave different values, so a resumed run would see other data. "
                "Make each batch from its step alone, as with np.random.default_rng(step)."
            )
        self._job, self._sources, self._has_file = job, [*sources, *called], bool(training.job_file)
        files = (path for each in self._sources if isinstance(each, TokenFiles) for path in each._paths)
        self.token_files = tuple(dict.fromkeys(files)) if self._has_file else ()
        self._reach = Reach(training.steps, FAR_BATCH_LIMIT_S if self._has_file else 0.0)
        recorded = beginning.run if training.from_step else log.run
        self._recorded_hash = recorded.invocation.data_hash if recorded else ""
        self._start = beginning.checkpoint
        record = self._start.commit.data if self._start else None
        self._is_new_fork = beginning.borrowed is not None and beginning.borrowed.is_copied
        self.places: Places = record.places if record else beginning.parent.places if beginning.parent else ()
        self.notes: list[str] = []
        """Where each source goes on, if the data may have changed."""
        self.commit_of_other_data: checkpoint.Save | None = None
        """The commit, if the run may go on from it with other batches."""
        self.audit = AuditRequest(
            log.generation,
            step=record.chain.last if record and not (beginning.borrowed or record.chain.is_empty) else None,
            is_waived="data" in training.allow_changes,
            waits_for_training=not training.job_file and any(source.is_sequential for source in self._sources),
            allocation=_slurm_allocation(),
        )

    def find_change(self, compared: Job, source: JobSource, code: JobCode | None) -> str | None:
        """Describes how the data differs from the run's, if it does and may not.

        A batch may depend on the mesh, so it is enough if `compared`, the job for the run's own mesh, has the run's
        data. Until a commit has recorded any, only the first batch is compared, with the last command's.
        """
        self._source, self._code = source, code
        errors: dict[int, Exception] = {}
        token = passing_errors.set(None if self._has_file else errors)
        try:
            if not (change := self._find_change(compared, source)) and self._start and isinstance(self.places, Record):
                self.places = with_present_epochs(self._job.batch, self.places, self._start.commit.step, self._reach)
        finally:
            passing_errors.reset(token)
            for number, error in errors.items():
                unseen_errors.note(self._given_batch, number, describe_error(error, f"running batch({number})"))
        unseen_errors.raise_those_before(self._given_batch, self._reach.steps)
        return change

    def _find_change(self, compared: Job, source: JobSource) -> str | None:
        if self.audit.is_waived or self._is_new_fork:
            self._begin_new_chain()
            return None
        if not self._start or not (record := self._start.commit.data):
            self._begin_new_chain()
            is_same = self._recorded_hash in ("", self.data_hash) or self._recorded_hash == _hash_first_batch(compared)
            return None if is_same else "batch(0) has other values than it had before"

        change, own_mesh = self._change_in(self._job, source.mesh, record), self._start.batch_mesh
        if change and own_mesh != Mesh.of(source.mesh):
            self._begin_new_chain()
            return self._change_in(compared, own_mesh.sizes, record)
        self.data_hash = self._recorded_hash or self.data_hash
        return change

    def _change_in(self, job: Job, mesh: dict[str, int], record: DataRecord) -> str | None:
        change = hashing.compare_ends(job, self._sources, record)
        if change and self._code:
            with contextlib.suppress(_Failed):
                return _compare_as_a_loader(rehash.Request(replace(self._source, mesh=mesh), self._code, record))
        return change

    def _begin_new_chain(self) -> None:
        """Lets the run go on with other batches. Each of the job's sources takes over the place in its corpus."""
        self.commit_of_other_data = self._start.commit.save if self._start else None
        record, data = record_of(self.places), self._start.commit.data if self._start else None
        is_empty = replace(record, disabled_features=()) == Record()
        if not self._start or not self._start.commit.step or (is_empty and not self._sources):
            return
        lacks_places = self.places == () and (data is None or data.corpus is not None)
        facts = self._is_as_before, self._may_have_same_corpus, lacks_places, self._was_given, self._has_same_corpus
        with user_code("reading the corpus", remedy=""):
            commit = hand_over.Commit(self._start.commit.step, record, *facts, self._reach)
            self.places, self.notes = hand_over.hand_over(self._job, commit, self._has_file)

    def _is_as_before(self) -> bool:
        if not (self._start and (record := self._start.commit.data)):
            return not (self.audit.is_waived or self._is_new_fork)
        with contextlib.suppress(BadInput):
            return self._change_in(self._job, self._source.mesh, record) is None
        return False

    def _was_given(self, step: int) -> bool:
        record = self._start.commit.data if self._start else None
        return record is not None and record.chain.last_given(step) >= step

    def _may_have_same_corpus(self) -> bool:
        """A commit has only one hash of all its corpora, so a job with several may share any of them."""
        if not (self._start and (record := self._start.commit.data)):
            return True
        is_mixture = len({each.order.hash for each in self._sources}) > 1 and not self.places
        return is_mixture or self._has_same_corpus() or self._has_same_start(record)

    def _has_same_corpus(self) -> bool:
        record = self._start.commit.data if self._start else None
        return record is not None and record.corpus == self._identity.get(CORPUS)

    def _has_same_start(self, record: DataRecord) -> bool:
        if record.first_row:
            return record.first_row == leaves_in(self._identity, "first_row")
        sizes = {each.batch_size for each in record_of(self.places).hand_over.offsets}
        return any(record.first_batch == self._hash_whole_first_batch(size) for size in (None, *sizes))

    def _hash_whole_first_batch(self, size: int | None) -> dict[str, int] | None:
        """Hashes batch(0) as plain arrays, which is how a job object's rows reach the loader, at some batch size."""
        with contextlib.ExitStack() as stack, contextlib.suppress(Exception):  # The job may need its own size.
            for source in (each for each in self._sources if size and not each.is_sequential):
                stack.callback(setattr, source, "batch_size", source.batch_size)
                source.batch_size = size or source.batch_size
            arrays = {name: np.asarray(each) for name, each in hashing.arrays_of(self._job.batch(0)).items()}
            return leaves_in(totals_of(hashing.hash_plain_arrays("first_batch", arrays)), "first_batch")
        return None

    @functools.cached_property
    def _identity(self) -> Totals:
        return totals_of(hashing.identify(self._job, self._sources))


def audit_alone(program: Program, log: checkpoint.CommitLog, is_stopped: Callable[[], object]) -> None:
    """Audits a finished run on this machine, for a command whose agents have all gone. It returns early if stopped."""
    log.refresh()
    for end in chain_ends(log):
        assert end.commit.data
        try:
            if program.code is None:
                raise _Failed("this machine's agent has left")
            source = replace(program.job, mesh=end.batch_mesh.sizes)
            change = _compare_as_a_loader(rehash.Request(source, program.code, end.commit.data, True), is_stopped)
        except _Failed as why:
            raise MeshcutError(f"The earlier batches could not be checked: {why}. Run the command again.") from None
        if change:
            raise MeshcutError(
                explain_change(change, min([*(log.audit.steps_held if log.audit else ()), end.commit.step]))
            )


class _Failed(Exception):
    """Says why no comparison was made."""


def _slurm_allocation() -> SlurmAllocation | None:
    job = os.environ.get("SLURM_JOB_ID")
    return SlurmAllocation(job, os.environ.get("SLURM_RESTART_COUNT", "0")) if job else None


def _hash_first_batch(job: Job, sample: DataSample | None = None) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(sorted(hashing.hash_first_batch(job, sample).items())))


def _compare_as_a_loader(request: rehash.Request, is_stopped: Callable[[], object] = bool) -> str | None:
    """Returns the change that a process with a batch loader's environment finds."""
    with contextlib.closing(processes.MemoryFile("rehash")) as file, orphans.ended_with_this_command():
        file.replace(msgspec.msgpack.encode(request))
        features = cpu_features.environment_without(record_of(request.record.places).disabled_features)
        with processes.start_module(rehash.__name__, [file.fd], worker_environment() | features) as child:
            try:
                while child.poll() is None:
                    if is_stopped():
                        return None
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        child.wait(POLL_S)
            finally:
                child.kill()
        if child.returncode:
            raise _Failed(f"the process that makes them {processes.describe_exit(child.returncode)}")
        change: str | None = msgspec.msgpack.decode(processes.map_file(file.path))
        return change
