"""Refuses a `batch` that is not a function of its step, and finds out whether a resume has the data of its commit.

The commit's hashes were made by batch loaders, whose libraries are set up to round floats alike on every machine. The
command's may round differently. So a difference that it finds counts only if a process like theirs finds it too.
"""

import contextlib
from collections.abc import Sequence

import msgspec
import xxhash

from meshcut import checkpoint
from meshcut.backends.registry import worker_environment
from meshcut.corpus import Source, recording_sources
from meshcut.errors import BadInput
from meshcut.frontend import Job
from meshcut.runtime.config import JobSource
from meshcut.runtime.input import hashing, rehash
from meshcut.runtime.input.data_sample import DataSample
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.launch.policy import starts_afresh
from meshcut.runtime.launch.request import Training
from meshcut.runtime.os import orphans, processes
from meshcut.runtime.protocol.batch_hashes import Totals, find_change
from meshcut.sharding import Mesh


class DataCheck:
    """Compares a job's data with that of the commit which the command is to go on from.

    Until a commit has recorded any, only the first batch is compared, with the last command's. A batch may depend on
    the mesh, so it is enough if `compared`, the job for the run's own mesh, has the run's data.
    """

    def __init__(
        self, job: Job, compared: Job, sources: Sequence[Source], training: Training, log: checkpoint.CommitLog
    ) -> None:
        self.commit_of_other_data: checkpoint.Save | None = None
        """The commit, if the run may go on from it with other batches."""
        self.sample: DataSample = {}
        with recording_sources() as made_on_demand:
            self.data_hash = _hash_first_batch(job, self.sample)
            """The `Invocation.data_hash` to record. It stays the run's own while the data does."""
        if _hash_first_batch(job) != self.data_hash:
            raise BadInput(
                "Two calls of batch(0) gave different values, so a resumed run would see other data. "
                "Make each batch from its step alone, as with np.random.default_rng(step)."
            )
        recorded_hash = log.run.invocation.data_hash if log.run and log.run.invocation else ""
        start = None if starts_afresh(training, log) else log.checkpoint(training.from_step)
        self._start = start if start and start.commit.data else None
        self._change: str | None = None
        if "data" in training.allow_changes:
            self.commit_of_other_data = start.commit.save if start else None
        elif start and self._start:
            sources, commit = [*sources, *made_on_demand], start.commit
            self._change = _compare(commit, hashing.commit_totals(job, sources, commit.step))
            if self._change and start.schema.mesh != Mesh.of(job.mesh):
                self.commit_of_other_data = commit.save
                self._change = _compare(commit, hashing.commit_totals(compared, sources, commit.step))
            else:
                self.data_hash = recorded_hash or self.data_hash
        elif recorded_hash not in ("", self.data_hash) and recorded_hash != _hash_first_batch(compared):
            self._change = "batch(0) has other values than it had before"

    def find_change(self, source: JobSource, code: JobCode | None) -> str | None:
        """Describes how the data differs from the run's, if it does."""
        if not self._change or not self._start or code is None:
            return self._change
        commit = self._start.commit
        request = rehash.Request(msgspec.structs.replace(source, mesh=self._start.schema.mesh.sizes), code, commit.step)
        totals = _hash_as_a_loader(request)
        return self._change if totals is None else _compare(commit, totals)


def _compare(commit: checkpoint.Commit, totals: Totals) -> str | None:
    return find_change(dict(commit.data), totals, commit.step)


def _hash_first_batch(job: Job, sample: DataSample | None = None) -> str:
    return xxhash.xxh3_64_hexdigest(repr(sorted(hashing.hash_first_batch(job, sample).items())).encode())


def _hash_as_a_loader(request: rehash.Request) -> Totals | None:
    """Returns the totals that a process with a batch loader's environment comes to, or None if it fails."""
    with contextlib.closing(processes.MemoryFile("rehash")) as file, orphans.ended_with_this_command():
        file.replace(msgspec.msgpack.encode(request))
        with processes.start_module(rehash.__name__, [file.fd], worker_environment()) as child:
            try:
                if child.wait():
                    return None
            finally:
                child.kill()
        return msgspec.msgpack.decode(processes.map_file(file.path), type=Totals)
