"""`meshcut.plan`: compile a training job without running it."""

import os
from collections.abc import Mapping
from typing import Any

from meshcut.api.arguments import is_file, job_from
from meshcut.compiler import Options, compile_job
from meshcut.report.plan import Plan
from meshcut.target import Target
from meshcut.units import parse_cap


def plan(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    memory: int | str | None = "job",
    target: Target = Target(),
    engine: str = "native",
) -> Plan:
    """`job` is a `meshcut.Job`, or the path of a job file with a `mesh` or a number of `devices`.

    `memory` overrides the job's cap. Raises DoesNotFit, which says what takes the room and what would fit.
    """
    options = Options(parse_cap(memory), target, engine)
    compiled = compile_job(job_from(job, mesh, devices, settings, options), options)
    return Plan(compiled, os.path.basename(job) if is_file(job) else "job")
