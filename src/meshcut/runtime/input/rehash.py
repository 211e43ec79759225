"""A short-lived process that builds a job as a batch loader does, and hashes the data that a commit has recorded.

Its argument is an in-memory file that holds a `Request`, which it replaces by the totals.
"""

import os
import sys
from pathlib import Path

import msgspec

from meshcut.corpus import recording_sources
from meshcut.errors import MeshcutError
from meshcut.frontend import JobSpec, as_target, load_job
from meshcut.runtime.config import JobSource
from meshcut.runtime.input.hashing import commit_totals, history_totals
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.os import processes


class Request(msgspec.Struct, frozen=True):
    """The job to build, and the step of the commit."""

    source: JobSource
    code: JobCode
    step: int
    history_from: int | None = None
    """The first step of the history, if that is wanted too."""


def main(file: Path) -> int:
    """Answers the request, and returns the exit code."""
    processes.die_with_parent()
    request = msgspec.msgpack.decode(file.read_bytes(), type=Request)
    source = request.source
    request.code.install()
    spec = JobSpec(source.path, source.settings, request.code.job_file.text, source.accelerator)
    try:
        with as_target(source.accelerator):
            with recording_sources() as sources:
                job = load_job(spec, source.mesh)
            totals = commit_totals(job, sources, request.step)
            if request.history_from is not None:
                totals |= history_totals(job, request.history_from, request.step)
            file.write_bytes(msgspec.msgpack.encode(totals))
    except MeshcutError:
        return 1
    return 0


if __name__ == "__main__":
    os._exit(main(Path("/proc/self/fd", sys.argv[1])))  # It must not wait for threads that the job has started.
