"""`plan`, `check` and `train` name a job and its mesh in the same ways."""

import os
from collections.abc import Mapping
from typing import Any

from meshcut.compiler import Options, choose_mesh
from meshcut.errors import BadInput
from meshcut.frontend import Job, JobSpec, load_job
from meshcut.sharding import Mesh


def job_from(job: Any, mesh: Any, devices: int | None, settings: Mapping[str, str] | None, options: Options) -> Job:
    sizes = mesh_for(job, mesh, devices, settings, options)
    return load_job(_spec(job, settings), sizes) if is_file(job) else Job.like(job, sizes)


def mesh_for(
    job: Any, mesh: Any, devices: int | None, settings: Mapping[str, str] | None, options: Options
) -> dict[str, int]:
    if is_file(job):
        if (mesh is None) == (devices is None):
            raise BadInput('Say where to run with one of mesh={"data": 4, "model": 2} and devices=8.')
        return sizes_of(mesh) if devices is None else choose_mesh(_spec(job, settings), devices, options)
    if not hasattr(job, "step"):
        raise BadInput(f"The job is a {type(job).__name__}. Give a meshcut.Job, or the path of a job file.")
    if devices is not None or settings:
        raise BadInput("`devices` and `settings` are for build(), and this job is built already. Give its file's path.")
    return sizes_of(mesh or getattr(job, "mesh", None))


def is_file(job: Any) -> bool:
    return isinstance(job, str | os.PathLike)


def sizes_of(mesh: Any) -> dict[str, int]:
    """From a dict, or one of JAX's meshes."""
    sizes = getattr(mesh, "shape", mesh)
    if not isinstance(sizes, Mapping):
        raise BadInput(f'The mesh is {mesh!r}. Give its axes and their sizes, like {{"data": 4, "model": 2}}.')
    return Mesh.of(sizes).sizes


def _spec(path: Any, settings: Mapping[str, str] | None) -> JobSpec:
    return JobSpec(os.fspath(path), dict(settings or {}))
