"""A short-lived process that builds a job as a batch loader does, and compares its data with a commit's record.

Its argument is an in-memory file that holds a `Request`, which it replaces by a description of the change, or by None.
"""

import os
import sys
import time
from pathlib import Path
from typing import Any

import msgspec

from meshcut.corpus import recording_sources
from meshcut.errors import MeshcutError
from meshcut.job import as_target, hashing
from meshcut.job.audit import ChainAudit, describe_change
from meshcut.job.frozen import JobCode
from meshcut.job.hashes import DataRecord, hash_of_batch
from meshcut.runtime.config import JobSource
from meshcut.runtime.input.loader import build_from_file
from meshcut.runtime.os import processes
from meshcut.runtime.os.streams import drop_unwritable_output
from meshcut.runtime.protocol.coordinator.auditing import REPORT_EVERY_S


class Request(msgspec.Struct, frozen=True):
    """The job to build, and what to compare it with."""

    source: JobSource
    code: JobCode
    record: DataRecord
    is_audit: bool = False
    """Whether to compare every batch, and not only the first and the last."""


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
            change = _audit(job, record) if request.is_audit else hashing.compare_ends(job, sources, record)
    except MeshcutError as error:
        change = f"an earlier batch can no longer be made. {error}"
    file.write_bytes(msgspec.msgpack.encode(change))


def _audit(job: Any, record: DataRecord) -> str | None:
    audit, reported_at = ChainAudit(record.chain, record.chain.first - 1, 0), time.monotonic()
    while not audit.changed and (steps := audit.hand_out(began_at := time.monotonic())):
        totals = (hashing.batch_totals(job, step, record) for step in range(steps[0], steps[1] + 1))
        audit.answer(steps[0], list(map(hash_of_batch, totals)), time.monotonic() - began_at)
        if time.monotonic() - reported_at >= REPORT_EVERY_S:
            reported_at = time.monotonic()
            print(f"The batches are checked up to step {audit.checked:,} of {record.chain.last:,}.", file=sys.stderr)
    return describe_change(audit.changed) if audit.changed else None


if __name__ == "__main__":
    main(Path("/proc/self/fd", sys.argv[1]))
    os._exit(0)  # It must not wait for threads that the job has started.
