"""Resolves the arguments with which `plan`, `check` and `train` name a job and its mesh.

The job is either a `meshcut.Job` (or any object with its attributes) or the path of a job file. A file needs either
a mesh or a number of devices, and may have settings for its `build` function.
"""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

from meshcut.compiler import Options, accelerator_of, choose_mesh
from meshcut.errors import BadInput
from meshcut.job import Job, JobSpec, load_job
from meshcut.job.load import expect_more_calls
from meshcut.job.target_devices import on_host
from meshcut.runtime.input.job_code import expire_job_imports, job_imports
from meshcut.sharding import Mesh


@contextmanager
def running_job_code(job: Any) -> Iterator[None]:
    """Begins a call of `plan`, `check` or `train`. A job file runs as it is now, and nothing computes on a GPU."""
    expire_job_imports()
    expect_more_calls()
    with job_imports(job if is_file(job) else None), on_host():
        yield


def resolve_job(job: Any, mesh: Any, devices: int | None, settings: Mapping[str, str] | None, options: Options) -> Job:
    """Returns the job, after building it if it is a file."""
    sizes = resolve_mesh(job, mesh, devices, settings, options)
    return load_job(_spec(job, settings, options), sizes) if is_file(job) else Job.like(job, sizes)


def resolve_mesh(
    job: Any, mesh: Any, devices: int | None, settings: Mapping[str, str] | None, options: Options
) -> dict[str, int]:
    """Returns the mesh's axis sizes. If only a number of devices is given, it searches for the best mesh."""
    if is_file(job):
        if (mesh is None) == (devices is None):
            raise BadInput('Say where to run with one of mesh={"data": 4, "model": 2} and devices=8.')
        if devices is None:
            return axis_sizes(mesh)
        return choose_mesh(_spec(job, settings, options), devices, replace(options, replay=None))
    if not hasattr(job, "step"):
        raise BadInput(f"The job is a {type(job).__name__}. Give a meshcut.Job, or the path of a job file.")
    if devices is not None or settings:
        raise BadInput("`devices` and `settings` are for build(), and this job is built already. Give its file's path.")
    return axis_sizes(mesh or getattr(job, "mesh", None))


def is_file(job: Any) -> bool:
    """Tells whether the job is given as the path of a job file."""
    return isinstance(job, str | os.PathLike)


def axis_sizes(mesh: Any) -> dict[str, int]:
    """Returns the validated axis sizes of a mesh that is given as a dict, a JAX `Mesh` or an `AbstractMesh`."""
    sizes = getattr(mesh, "shape", mesh)
    if not isinstance(sizes, Mapping):
        raise BadInput(f'The mesh is {mesh!r}. Give its axes and their sizes, like {{"data": 4, "model": 2}}.')
    return Mesh.of(sizes).sizes


def _spec(path: Any, settings: Mapping[str, str] | None, options: Options) -> JobSpec:
    return JobSpec(os.fspath(path), dict(settings or {}), accelerator=accelerator_of(options))
