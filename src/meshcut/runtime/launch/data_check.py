"""Refuses a `batch` that is not a function of its step, and finds out whether a resume has the data of its commit.

The commit's hashes were made by batch loaders, whose libraries are set up to round floats alike on every machine. The
command's may round differently. So a difference that it finds counts only if a process like theirs finds it too.

Only making every earlier batch again can show that none has changed, which may take as long as the run's loading did.
So that is done if a file that the job reads has changed, or its code, or a setting. A comment, a path or the
environment may differ whenever a job is requeued, so after a change to those it is done only if it is quick.
"""

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Literal

import msgspec
import xxhash

from meshcut import checkpoint
from meshcut.backends.registry import worker_environment
from meshcut.corpus import Source, recording_sources
from meshcut.errors import BadInput
from meshcut.job import Job
from meshcut.job.opened_files import OpenedFiles, recording_files
from meshcut.runtime.config import JobSource
from meshcut.runtime.input import data_files, hashing, rehash
from meshcut.runtime.input.batch_code import hash_batch_code
from meshcut.runtime.input.data_sample import DataSample
from meshcut.runtime.input.job_code import JobCode, text_of_module
from meshcut.runtime.input.job_syntax import (
    hash_syntax,
    modules_beside_main_script,
    modules_named_by_main_script,
    texts_of_main_script,
)
from meshcut.runtime.launch.policy import starts_afresh
from meshcut.runtime.launch.request import Training
from meshcut.runtime.os import orphans, processes
from meshcut.runtime.protocol.batch_hashes import (
    CODE,
    FILES,
    IMPORT,
    LATER_FILES,
    LATER_SYNTAX,
    MOST_IMPORTS,
    SOURCE,
    SYNTAX,
    History,
    Totals,
    find_change,
)
from meshcut.sharding import Mesh

QUICK_S = 10.0
"""A job that nobody has edited must go on, so another environment may delay a resume only by this much."""
REPORT_EVERY_S = 600.0
_FILE_CHANGED = "file that the job reads has changed, or been copied anew"
_JOB_EDITED = "setting or a line of the job's code has changed"


class DataCheck:
    """Compares a job's data with that of the commit which the command is to go on from.

    Until a commit has recorded any, only the first batch is compared, with the last command's. A batch may depend on
    the mesh, so it is enough if `compared`, the job for the run's own mesh, has the run's data.
    """

    def __init__(
        self,
        job: Job,
        compared: Job,
        path: str,
        text: bytes | None,
        sources: Sequence[Source],
        opened: OpenedFiles,
        training: Training,
        log: checkpoint.CommitLog,
    ) -> None:
        self.commit_of_other_data: checkpoint.Save | None = None
        """The commit, if the run may go on from it with other batches."""
        self.sample: DataSample = {}
        self._functions = hash_batch_code(job.batch) if text is None else 0
        with recording_sources() as made_on_demand, recording_files(opened):
            self.data_hash = _hash_first_batch(job, self.sample)
            """The `Invocation.data_hash` to record. It stays the run's own while the data does."""
        if _hash_first_batch(job) != self.data_hash:
            raise BadInput(
                "Two calls of batch(0) gave different values, so a resumed run would see other data. "
                "Make each batch from its step alone, as with np.random.default_rng(step)."
            )
        sources = [*sources, *made_on_demand]
        self.origin: Totals = {FILES: data_files.hash_contents(opened, sources)}
        """What commits are to record of the job's files, and once `find_change` has been called, of its code."""
        self._may_have_made_a_cache = any(os.path.isfile(path) or os.path.isdir(path) for path in opened.made)
        self._scripts = data_files.read_scripts(opened, has_job_file=text is not None)
        # A later batch may import more, and only a resume makes one.
        code = None if text is None else JobCode.capture(path, text)
        self._texts = code.reachable_texts() if code else texts_of_main_script()
        self.named_modules = code.named_modules() if code else modules_named_by_main_script()
        """The modules that `SYNTAX` always covers, so that commits need not list them."""
        beside = modules_beside_main_script() if text is None else {}
        for name in sorted(beside.keys() - self.named_modules)[:MOST_IMPORTS]:
            self.origin[IMPORT, name] = xxhash.xxh3_64_intdigest(beside[name])
        self._compared = compared
        recorded_hash = log.run.invocation.data_hash if log.run and log.run.invocation else ""
        start = None if starts_afresh(training, log) else log.checkpoint(training.from_step)
        is_compared = start and start.commit.data and "data" not in training.allow_changes
        self._start = start if is_compared else None
        self._change: str | None = None
        if "data" in training.allow_changes:
            self.commit_of_other_data = start.commit.save if start else None
        elif start and self._start:
            commit = start.commit
            self._change = _compare(commit, hashing.commit_totals(job, sources, commit.step))
            if self._change and start.schema.mesh != Mesh.of(job.mesh):
                self.commit_of_other_data = commit.save
                self._change = _compare(commit, hashing.commit_totals(compared, sources, commit.step))
            else:
                self.data_hash = recorded_hash or self.data_hash
        elif recorded_hash not in ("", self.data_hash) and recorded_hash != _hash_first_batch(compared):
            self._change = "batch(0) has other values than it had before"

    def find_change(
        self, source: JobSource, code: JobCode | None, say: Callable[[str], None], check_the_rest: Callable[[], None]
    ) -> str | None:
        """Describes how the data differs from the run's, if it does. It calls `check_the_rest` before long work."""
        committed = dict(self._start.commit.data) if self._start else {}
        self._hash_code(source, code, committed)
        if code:
            self._hash_with_caches(source, code, committed)
        imports = self._compare_imports(committed)
        if not self._start:
            return self._change
        commit = self._start.commit
        on_own_mesh = msgspec.structs.replace(source, mesh=self._start.schema.mesh.sizes)

        def confirmed(change: str | None, history_from: int | None) -> str | None:
            if not change or code is None:
                return change
            totals = _hash_as_a_loader(rehash.Request(on_own_mesh, code, commit.step, history_from))
            return change if totals is None else _compare(commit, totals)

        history = History.in_commit(committed)
        has_same_files = self.origin[FILES] in (committed.get(FILES), committed.get(LATER_FILES))
        has_same_code = CODE in committed and committed[CODE] == self.origin.get(CODE)
        is_same = has_same_files and has_same_code
        if (change := confirmed(self._change, None)) or not history or (is_same and not imports):
            return change
        subject = SYNTAX if SYNTAX in committed else SOURCE  # An older commit may have neither.
        is_edited = subject in committed and self.origin[subject] not in (
            committed[subject],
            committed.get(LATER_SYNTAX),
        )
        cause = _FILE_CHANGED if not has_same_files else _JOB_EDITED if is_edited or "edited" in imports else ""
        steps = range(history.first, commit.step + 1)
        try:
            totals = remake_history(self._compared, steps, cause, say, check_the_rest)
        except _CannotRemake as error:
            return None if is_same and not cause else str(error)  # Nothing is known to have changed.
        return confirmed(_compare(commit, totals), history.first)

    def _hash_code(self, source: JobSource, code: JobCode | None, committed: Totals) -> None:
        self.origin[SOURCE] = self._functions
        if code:
            hashed = set(code.own_texts())
            others = (xxhash.xxh3_64_intdigest(text) for text in self._texts if text not in hashed)
            parts = code.hash, sorted(source.settings.items()), sorted(self._scripts), *others
            self.origin[SOURCE] = xxhash.xxh3_64_intdigest(repr(parts).encode())
            self.origin[CODE] = xxhash.xxh3_64_intdigest(repr((*parts, *code.variables_named_in(os.environ))).encode())
        if code and SYNTAX in committed and committed[SOURCE] == self.origin[SOURCE]:
            self.origin[SYNTAX] = committed[SYNTAX]  # Another release of Python may parse the same text differently.
        else:
            self.origin[SYNTAX] = self._functions ^ hash_syntax(self._texts, [*self._scripts.values()], source.settings)

    def _compare_imports(self, committed: Totals) -> set[Literal["edited", "not found"]]:
        """Hashes the modules that the commit names, and returns how any of them differ.

        One that is not found may be in a folder that only a later batch puts on `sys.path`. A list that is full may
        have left some out.
        """
        listed = [subject for subject in committed if subject[0] == IMPORT]
        differences: set[Literal["edited", "not found"]] = {"not found"} if len(listed) >= MOST_IMPORTS else set()
        for subject in listed:
            if (text := text_of_module(subject[1])) is None:
                differences.add("not found")
                continue
            self.origin[subject] = xxhash.xxh3_64_intdigest(text)
            if self.origin[subject] != committed[subject]:
                differences.add("edited")
        return differences

    def _hash_with_caches(self, source: JobSource, code: JobCode, committed: Totals) -> None:
        """Records what the next command will find once the job's caches are there, unless the commit already says."""
        for subject, later in ((FILES, LATER_FILES), (SYNTAX, LATER_SYNTAX)):
            if later in committed and committed[subject] == self.origin[subject]:
                self.origin[later] = committed[later]
        if self._may_have_made_a_cache and not self.origin.keys() >= {LATER_FILES, LATER_SYNTAX}:
            self.origin |= _hash_as_a_loader(rehash.Request(source, code, step=None)) or {}


def remake_history(
    job: Job, steps: range, cause: str, say: Callable[[str], None], check_the_rest: Callable[[], None]
) -> Totals:
    """Makes the batches of these steps again, and returns their history, or nothing if that is slow and has no cause.

    `cause` says what has changed. It goes by the time that they really take, since the first may come from a cache.
    """
    expected_s = len(steps) * min(_seconds_to_make(job, steps[0]) for _ in range(2))
    if expected_s > QUICK_S and not cause:
        return {}
    began_at, report_after_s = time.monotonic(), QUICK_S
    for count, history in enumerate(_remade(job, steps), 1):
        if count == len(steps):
            return history.totals
        if (elapsed_s := time.monotonic() - began_at) < report_after_s:
            continue
        if not cause:
            break
        check_the_rest()
        remaining_s = elapsed_s / count * (len(steps) - count)
        work = f"{cause}, so its {len(steps):,} earlier batches"
        if remaining_s > _slurm_time_limit_s():
            raise _CannotRemake(
                f"a {work} must be compared. That takes {remaining_s:,.0f} s, over the job's time limit"
            )
        say(
            f"A {work} are made again and compared. "
            f"That takes about {remaining_s:,.0f} s more. To go on without it, add --allow-change data."
        )
        report_after_s = elapsed_s + REPORT_EVERY_S
    return {}


class _CannotRemake(Exception):
    """Says why the earlier batches cannot be compared."""


def _remade(job: Job, steps: range) -> Iterator[History]:
    try:
        yield from hashing.histories(job, steps[0], steps[-1])
    except BadInput as error:
        raise _CannotRemake(f"an earlier batch can no longer be made. {error}") from None


def _seconds_to_make(job: Job, step: int) -> float:
    began_at = time.monotonic()
    next(_remade(job, range(step, step + 1)))
    return time.monotonic() - began_at


def _slurm_time_limit_s() -> float:
    """Returns the length of this allocation. A longer check would begin anew in each one, and the run never go on."""
    start, end = (os.environ.get(f"SLURM_JOB_{name}_TIME", "") for name in ("START", "END"))
    return int(end) - int(start) if start.isdigit() and end.isdigit() and int(end) > int(start) else math.inf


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
