"""`meshcut.plan` compiles a training job without running it."""

import os
from collections.abc import Mapping
from typing import Any, Unpack

from meshcut.api.arguments import plan_job, resolve_job
from meshcut.api.file_plan import FilePlan, Request
from meshcut.api.in_child import JobFile, axis_sizes, is_file
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.job.target_devices import on_host
from meshcut.job.weights import Patterns, Renamings, Sources, parse_sources
from meshcut.report.plan import Plan


def plan(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    init_from: Sources = None,
    rename: Renamings = (),
    ignore_weights: Patterns = (),
    **options: Unpack[PlanOptions],
) -> Plan:
    """Compiles a job from shapes alone, and returns a plan that says what it holds and sends, and why.

    Args:
        job: A `meshcut.Job`, or the path of a file that defines `build(mesh, **settings)`. A file runs in a
            fresh process.
        mesh: The axis sizes, such as `{"data": 64, "model": 8}`. A `Job` has its own, which is the default.
        devices: A number of devices, in place of `mesh`, for a job file. Meshcut then chooses the mesh.
        settings: The further arguments of a job file's `build`, as strings.
        init_from: Weights to start from: a path, "PREFIX=PATH", a `meshcut.Weights`, or a list of those.
        rename: Regular expressions and their replacements, for the names in those weights.
        ignore_weights: Regular expressions for the names of arrays there that are not to be loaded.
        options: The fields of `PlanOptions`, such as `memory="32GB"`.

    Raises:
        BadInput: The job or an argument is not acceptable.
        DoesNotFit: No plan stays under the memory cap. The message lists the largest arrays, and what would fit.
    """
    chosen, weights = compiler_options(options), parse_sources(init_from, rename, ignore_weights)
    if is_file(job):
        sizes = None if mesh is None else axis_sizes(mesh)
        request = Request(os.fspath(job), os.path.basename(job), sizes, devices, dict(settings or {}), chosen, weights)
        return FilePlan(request, JobFile.named(job))
    with on_host():
        return Plan(plan_job(resolve_job(job, mesh, devices, settings, chosen), chosen, weights), "job")
