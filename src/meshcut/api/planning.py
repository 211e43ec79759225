"""`meshcut.plan`: compile a training job without running it."""

import os
from collections.abc import Mapping
from typing import Any, Literal

from meshcut.compiler import Options, choose_mesh, compile_job
from meshcut.errors import BadInput
from meshcut.job import Job, JobSpec, load_job
from meshcut.layout import Links, Mesh
from meshcut.layout.units import parse_bytes
from meshcut.report.plan import Plan


def plan(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    memory: int | str | None = "job",
    links: Links = Links(),
    engine: str = "native",
) -> Plan:
    """`job` is a `meshcut.Job`, or the path of a job file with a `mesh` or a number of `devices`.

    `memory` overrides the job's cap. Raises DoesNotFit, which says what takes the room and what would fit.
    """
    options = Options(cap_from(memory), links, engine)
    if not isinstance(job, str | os.PathLike):
        return Plan(compile_job(Job.like(job, sizes_of(mesh or job.mesh)), options), "job")
    if (mesh is None) == (devices is None):
        raise BadInput('Say where to run with one of mesh={"data": 4, "model": 2} and devices=8.')
    spec = JobSpec(os.fspath(job), dict(settings or {}))
    sizes = sizes_of(mesh) if devices is None else choose_mesh(spec, devices, options)
    return Plan(compile_job(load_job(spec, sizes), options), os.path.basename(spec.path))


def sizes_of(mesh: Any) -> dict[str, int]:
    """From a dict, or one of JAX's meshes."""
    sizes = getattr(mesh, "shape", mesh)
    if not isinstance(sizes, Mapping):
        raise BadInput(f'The mesh is {mesh!r}. Give its axes and their sizes, like {{"data": 4, "model": 2}}.')
    return Mesh.of(sizes).sizes


def cap_from(memory: int | str | None) -> int | Literal["job"] | None:
    if isinstance(memory, str):
        return "job" if memory == "job" else None if memory.lower() == "none" else parse_bytes(memory)
    return None if memory is None else int(memory)
