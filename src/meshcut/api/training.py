"""`meshcut.train`: the command of the same name, from Python."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from meshcut import runtime
from meshcut.api.planning import cap_from, sizes_of
from meshcut.errors import BadInput
from meshcut.job import Job
from meshcut.layout import Links
from meshcut.report.monitor import Monitor
from meshcut.report.trace import tracing_to
from meshcut.report.vitals import Vitals
from meshcut.runtime.events import Observer


def train(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int,
    run_dir: str | Path,
    memory: int | str | None = "job",
    links: Links = Links(),
    cluster: runtime.Cluster | None = None,
    observers: Sequence[Observer] | None = None,
    tensorboard: str | Path | None = None,
    metrics_port: str | int | None = None,
    trace: str | Path | None = None,
    trace_steps: tuple[int, int] | None = None,
    **choices: Any,
) -> runtime.TrainResult:
    """Trains until `steps` is committed in `run_dir`, recovering from failures. Call it again to resume.

    `job` is a `meshcut.Job`, or the path of a job file with a `mesh`. Each of the `observers` is called with every
    event; by default one shows the progress. `choices` are the other fields of `runtime.Training`, such as `settings`,
    `seed` and `commit_every`.
    """
    if not isinstance(job, str | os.PathLike):
        job = Job.like(job, sizes_of(mesh or job.mesh))
    elif mesh is None:
        raise BadInput('Say where the job file should run, with mesh={"data": 4, "model": 2}.')
    compiler_options = {"memory": cap_from(memory), "links": links}
    with Monitor(Vitals(steps), observers is None, tensorboard, metrics_port) as monitor:
        tracing = None if trace is None else tracing_to(Path(trace), trace_steps, monitor.say)
        training = runtime.Training(
            job,
            sizes_of(mesh or job.mesh),
            steps,
            run_dir,
            compiler_options=compiler_options,
            tracing=tracing,
            **choices,
        )
        return runtime.train(training, cluster, [monitor, *(observers or ())])
