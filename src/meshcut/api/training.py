"""`meshcut.train`: the command of the same name, from Python."""

import contextlib
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from meshcut import runtime
from meshcut.api.planning import cap_from, sizes_of
from meshcut.errors import BadInput
from meshcut.job import Job
from meshcut.layout import Links
from meshcut.runtime.events import Observer
from meshcut.runtime.progress import Progress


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
    training = runtime.Training(
        job, sizes_of(mesh or job.mesh), steps, run_dir, compiler_options=compiler_options, **choices
    )
    with contextlib.closing(Progress(steps)) as progress:
        return runtime.train(training, cluster or runtime.Cluster(), [progress] if observers is None else observers)
