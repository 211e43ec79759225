"""A short-lived process that builds a job as a batch loader does, and hashes the data that a commit has recorded.

Its argument is an in-memory file that holds a `Request`, which it replaces by the totals.
"""

import os
import sys
from collections import deque
from pathlib import Path

import msgspec

from meshcut.corpus import recording_sources
from meshcut.errors import MeshcutError
from meshcut.job import JobSpec, as_target, load_job
from meshcut.job.opened_files import OpenedFiles, recording_files
from meshcut.runtime.config import JobSource
from meshcut.runtime.input.data_files import hash_contents, read_scripts
from meshcut.runtime.input.hashing import commit_totals, hash_first_batch, histories
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.input.job_syntax import hash_syntax
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.batch_hashes import LATER_FILES, LATER_SYNTAX


class Request(msgspec.Struct, frozen=True):
    """The job to build, and the step of the commit."""

    source: JobSource
    code: JobCode
    step: int | None
    """None asks only for the hashes of the files that it reads and of the code that it runs."""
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
            with recording_sources() as sources, recording_files(OpenedFiles()) as opened:
                job = load_job(spec, source.mesh)
                if request.step is None:
                    hash_first_batch(job)
            if request.step is None:
                totals = {LATER_FILES: hash_contents(opened, sources)}
                texts = JobCode.capture(source.path, request.code.job_file.text).reachable_texts()
                scripts = read_scripts(opened, has_job_file=True)
                totals[LATER_SYNTAX] = hash_syntax(texts, [*scripts.values()], source.settings)
            else:
                totals = commit_totals(job, sources, request.step)
                if request.history_from is not None:
                    totals |= deque(histories(job, request.history_from, request.step), maxlen=1)[0].totals
            file.write_bytes(msgspec.msgpack.encode(totals))
    except MeshcutError:
        return 1
    return 0


if __name__ == "__main__":
    os._exit(main(Path("/proc/self/fd", sys.argv[1])))  # It must not wait for threads that the job has started.
