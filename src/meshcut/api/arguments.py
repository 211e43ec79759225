"""Resolves the arguments with which `plan`, `check` and `train` name a job and its mesh.

The job is either a `meshcut.Job` (or any object with its attributes) or the path of a job file. A file needs either
a mesh or a number of devices, and may have settings for its `build` function.
"""

import os
from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from meshcut.api.in_child import axis_sizes, is_file
from meshcut.compiler import Compiled, Options, accelerator_of, job_on_best_mesh
from meshcut.compiler.state_size import refusing_hopeless_state
from meshcut.errors import BadInput
from meshcut.job import Job, JobSpec, load_job
from meshcut.job.weights import Weights
from meshcut.runtime.launch.initial_weights import choose_start, compile_from
from meshcut.support.plain_numbers import as_annotated


def resolve_job(
    job: Any,
    mesh: Any,
    devices: int | None,
    settings: Mapping[str, str] | None,
    options: Options,
    is_imported: bool = False,
) -> Job:
    """Returns the job, after building it if it is a file."""
    if is_file(job) and mesh is None and devices is not None:
        spec, count = job_spec(job, settings, options, is_imported), as_annotated("devices", devices, int)
        return job_on_best_mesh(spec, count, replace(options, replay=None))
    sizes = resolve_mesh(job, mesh, devices, settings, options, is_imported)
    if is_file(job):
        return load_job(job_spec(job, settings, options, is_imported), sizes)
    return Job.like(job, sizes).for_a_command()


def resolve_mesh(
    job: Any,
    mesh: Any,
    devices: int | None,
    settings: Mapping[str, str] | None,
    options: Options,
    is_imported: bool = False,
) -> dict[str, int]:
    """Returns the mesh's axis sizes. If only a number of devices is given, it searches for the best mesh."""
    if is_file(job):
        if (mesh is None) == (devices is None):
            raise BadInput('Say where to run with one of mesh={"data": 4, "model": 2} and devices=8.')
        if devices is None:
            return axis_sizes(mesh)
        return dict(resolve_job(job, None, devices, settings, options, is_imported).mesh)
    if not hasattr(job, "step"):
        raise BadInput(f"The job is a {type(job).__name__}. Give a meshcut.Job, or the path of a job file.")
    if devices is not None or settings:
        raise BadInput("`devices` and `settings` are for build(), and this job is built already. Give its file's path.")
    return axis_sizes(mesh or getattr(job, "mesh", None))


def plan_job(job: Job, options: Options, weights: tuple[Weights, ...]) -> Compiled:
    """Compiles a job that is built already, with whatever it needs to start from these weights and its own."""
    with refusing_hopeless_state(job, options):  # Pairing the weights is what first records a PyTorch step.
        start = choose_start(job, weights, options)
    return compile_from(job, start, options)


def job_spec(path: Any, settings: Mapping[str, str] | None, options: Options, is_imported: bool = False) -> JobSpec:
    """Returns what is needed to build a job file."""
    return JobSpec(os.fspath(path), dict(settings or {}), accelerator_of(options), is_imported)
