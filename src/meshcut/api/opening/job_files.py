"""Runs a job file in the caller's own process, and decides who makes its batches."""

import contextlib
import dataclasses
import os
from typing import Any

from meshcut import runtime
from meshcut.api.in_child import is_file
from meshcut.errors import BadInput
from meshcut.job import JobSpec, load_job
from meshcut.job.assignments import refuse_assignments
from meshcut.job.child import Surroundings
from meshcut.job.earlier_jobs import apart_from_earlier_jobs, note_closed
from meshcut.job.frozen import loaded_imports_of
from meshcut.job.jax_settings import current_jax_settings
from meshcut.job.load import forget_files, read_job_file
from meshcut.job.target_devices import on_host


def running_afresh(job: Any, until_closed: contextlib.ExitStack) -> contextlib.AbstractContextManager[None]:
    """Runs a block in which a job's file is run again, since what it reads at its top may have changed."""
    if not is_file(job):
        return contextlib.nullcontext()
    forget_files()
    until_closed.callback(note_closed, path := os.path.abspath(job))
    return apart_from_earlier_jobs(path, read_job_file(path))


def as_this_process_sees_it(training: runtime.Training) -> runtime.Training:
    """Returns a request whose batches come from the same code and settings as its step.

    Batch loaders import the job's modules afresh. If this process has assigned to one, or has an older text of it, the
    job is built here instead, and then makes its batches here, as any job that has no file does.
    """
    if not (path := training.job_file):
        return training
    try:
        refuse_assignments(loaded_imports_of(path, read_job_file(path)), Surroundings.here())
    except BadInput:
        source = training.job_source
        with on_host():
            job = load_job(JobSpec(path, source.settings, accelerator=source.accelerator), source.mesh)
        return dataclasses.replace(training, job=job)
    return dataclasses.replace(training, jax_settings=current_jax_settings())
