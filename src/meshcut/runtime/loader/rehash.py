"""A short-lived process that builds a job as a batch loader does, and compares its data with a commit's record.

Its argument is an in-memory file that holds a `Request`, which it replaces by an `Answer`.
"""

import os
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

from meshcut.data.lanes import StreamChanged, TooFar, impatient
from meshcut.data.reading import Reading, feed_of
from meshcut.data.sources import Source, recording_sources
from meshcut.errors import MeshcutError
from meshcut.job import as_target, hashing
from meshcut.job.hashes import DataRecord, hash_of_batch
from meshcut.job.recheck import ChainRecheck, describe_change
from meshcut.project.code import JobCode
from meshcut.runtime.config import JobSource
from meshcut.runtime.loader.batch_loader import build_from_file
from meshcut.runtime.protocol.coordinator.rechecking import REPORT_EVERY_S
from meshcut.system import processes
from meshcut.system.streams import drop_unwritable_output


class Request(msgspec.Struct, frozen=True):
    """The job to build, and what to compare it with."""

    source: JobSource
    code: JobCode
    record: DataRecord
    task: Literal["ends", "recheck", "fingerprints"] = "ends"
    """Whether to compare the first and the last batch, or all of them, or only to hash the sources of the feed."""


class Answer(msgspec.Struct, frozen=True):
    """A description of the change, if there is one, or the fingerprints by name."""

    change: str | None = None
    fingerprints: dict[str, set[int]] = {}


def main(file: Path) -> None:
    """Answers the request."""
    processes.die_with_parent()
    drop_unwritable_output()
    request = msgspec.msgpack.decode(file.read_bytes(), type=Request)
    source, record = request.source, request.record
    try:
        with as_target(source.accelerator):
            with recording_sources() as sources:
                job = build_from_file(source, request.code)
            if request.task == "fingerprints":
                answer = Answer(fingerprints=hashing.fingerprints_of(job))
            else:
                answer = Answer(
                    _recheck(job, record) if request.task == "recheck" else compare_ends(job, sources, record)
                )
    except MeshcutError as error:
        answer = Answer(f"an earlier batch can no longer be made. {error}")
    file.write_bytes(msgspec.msgpack.encode(answer))


def compare_ends(job: Any, sources: Iterable[Source], record: DataRecord) -> str | None:
    """Does what `hashing.compare_ends` does, but leaves it to the loaders to check a long stream that has no state."""
    on_progress = impatient() if record.cursors and feed_of(job.batch) else None
    try:
        return hashing.compare_ends(job, sources, record, on_progress)
    except TooFar:
        return None
    except StreamChanged as changed:
        return str(changed).removesuffix(".")


def _recheck(job: Any, record: DataRecord) -> str | None:
    recheck, reported_at = ChainRecheck(record.chain, record.chain.first - 1, 0), time.monotonic()
    reading = Reading(job.batch, hashing.first_cursor(job, record))
    while not recheck.changed and (steps := recheck.hand_out(began_at := time.monotonic())):
        totals = (hashing.batch_totals(job, step, reading, record.chain) for step in range(steps[0], steps[1] + 1))
        recheck.answer(steps[0], list(map(hash_of_batch, totals)), time.monotonic() - began_at)
        if time.monotonic() - reported_at >= REPORT_EVERY_S:
            reported_at = time.monotonic()
            print(f"The batches are checked up to step {recheck.checked:,} of {record.chain.last:,}.", file=sys.stderr)
    return describe_change(recheck.changed) if recheck.changed else None


if __name__ == "__main__":
    main(Path("/proc/self/fd", sys.argv[1]))
    os._exit(0)  # It must not wait for threads that the job has started.
