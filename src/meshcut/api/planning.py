"""`meshcut.plan` compiles a training job without running it."""

import os
from collections.abc import Mapping
from typing import Any, Unpack

from meshcut.api.arguments import resolve_job
from meshcut.api.file_plan import FilePlan, Request
from meshcut.api.in_child import JobFile, axis_sizes, is_file
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.compiler import compile_job
from meshcut.job.target_devices import on_host
from meshcut.report.plan import Plan


def plan(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    **options: Unpack[PlanOptions],
) -> Plan:
    """Compiles a job from shapes alone, and returns a plan that says what it holds and sends, and why.

    Args:
        job: A `meshcut.Job`, or the path of a file that defines `build(mesh, **settings)`. A file runs in a
            fresh process.
        mesh: The axis sizes, such as `{"data": 64, "model": 8}`. A `Job` has its own, which is the default.
        devices: A number of devices, in place of `mesh`, for a job file. Meshcut then chooses the mesh.
        settings: The further arguments of a job file's `build`, as strings.
        options: The fields of `PlanOptions`, such as `memory="32GB"`.

    Raises:
        BadInput: The job or an argument is not acceptable.
        DoesNotFit: No plan stays under the memory cap. The message lists the largest arrays, and what would fit.
    """
    chosen = compiler_options(options)
    if is_file(job):
        sizes = None if mesh is None else axis_sizes(mesh)
        request = Request(os.fspath(job), os.path.basename(job), sizes, devices, dict(settings or {}), chosen)
        return FilePlan(request, JobFile.named(job))
    with on_host():
        return Plan(compile_job(resolve_job(job, mesh, devices, settings, chosen), chosen), "job")
