"""`meshcut.plan` compiles a training job without running it."""

import os
from collections.abc import Mapping
from typing import Any, Unpack

from meshcut.api.arguments import is_file, resolve_job, running_job_code
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.compiler import compile_job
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
        job: A `meshcut.Job`, or the path of a file that defines `build(mesh, **settings)`.
        mesh: The axis sizes, such as `{"data": 64, "model": 8}`. A `Job` has its own, which is the default.
        devices: A number of devices, in place of `mesh`, for a job file. Meshcut then chooses the mesh.
        settings: The further arguments of a job file's `build`, as strings.
        options: The fields of `PlanOptions`, such as `memory="32GB"`.

    Raises:
        BadInput: The job or an argument is not acceptable.
        DoesNotFit: No plan stays under the memory cap. The message lists the largest arrays, and what would fit.
    """
    chosen = compiler_options(options)
    with running_job_code(job):
        compiled = compile_job(resolve_job(job, mesh, devices, settings, chosen), chosen)
    return Plan(compiled, os.path.basename(job) if is_file(job) else "job")
