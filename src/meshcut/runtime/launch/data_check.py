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
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.os import orphans, processes
from meshcut.runtime.protocol.batch_hashes import Totals, find_change
from meshcut.sharding import Mesh


class DataCheck:
    """Compares a job's data with that of `start`, the commit that the command is to go on from, if there is one.

    A batch may depend on the mesh. So it is enough if `compared`, the job for the run's own mesh, has that data.
    """

    def __init__(
        self,
        job: Job,
        compared: Job,
        sources: Sequence[Source],
        start: checkpoint.Checkpoint | None,
        allows_change: bool,
    ) -> None:
        with recording_sources() as made_on_demand:
            first = hashing.hash_first_batch(job)
        sources = [*sources, *made_on_demand]
        if hashing.hash_first_batch(job) != first:
            raise BadInput(
                "Two calls of batch(0) gave different values, so a resumed run would see other data. "
                "Make each batch from its step alone, as with np.random.default_rng(step)."
            )
        self._first_hash = xxhash.xxh3_64_hexdigest(repr(sorted(first.items())).encode())
        self._start, self._allows_change = start, allows_change
        self._change: str | None = None
        self._has_same_data = not allows_change
        if start and start.commit.data and not allows_change:
            commit = start.commit
            self._change = self._compare(commit, hashing.commit_totals(job, sources, commit.step))
            self._has_same_data = not self._change or start.schema.mesh == Mesh.of(job.mesh)
            if self._change and compared is not job:
                self._change = self._compare(commit, hashing.commit_totals(compared, sources, commit.step))

    def find_change(self, source: JobSource, code: JobCode | None) -> str | None:
        """Describes how the data differs from the commit's, for the job as it is built for the commit's mesh."""
        if not self._change or not self._start or code is None:
            return self._change
        commit = self._start.commit
        request = rehash.Request(msgspec.structs.replace(source, mesh=self._start.schema.mesh.sizes), code, commit.step)
        totals = _hash_as_a_loader(request)
        return self._change if totals is None else self._compare(commit, totals)

    @property
    def commit_of_other_data(self) -> checkpoint.Save | None:
        """The commit, if the run may go on from it with other batches, as those that depend on the mesh are."""
        return self._start.commit.save if self._start and not self._has_same_data else None

    def data_hash(self, recorded: checkpoint.Run | None) -> str:
        """Returns the `Invocation.data_hash` to record. It stays the run's own while the data does."""
        kept = recorded.invocation.data_hash if recorded and recorded.invocation else ""
        return kept if kept and self._start and not self._allows_change else self._first_hash

    @staticmethod
    def _compare(commit: checkpoint.Commit, totals: Totals) -> str | None:
        return find_change(dict(commit.data), totals, commit.step)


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
