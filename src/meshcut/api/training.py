"""`meshcut.train`: the command of the same name, from Python."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from meshcut import runtime
from meshcut.api.arguments import is_file, mesh_for
from meshcut.compiler import Options
from meshcut.frontend import Job
from meshcut.report.monitor import Monitor
from meshcut.report.run_metrics import Vitals
from meshcut.report.trace import tracing_to
from meshcut.runtime.telemetry.events import Observer
from meshcut.target import Target
from meshcut.units import parse_cap


def train(
    job: Any,
    mesh: Mapping[str, int] | None = None,
    *,
    steps: int,
    run_dir: str | Path,
    devices: int | None = None,
    settings: Mapping[str, str] | None = None,
    memory: int | str | None = "job",
    target: Target = Target(),
    engine: str = "native",
    cluster: runtime.Cluster | None = None,
    observers: Sequence[Observer] | None = None,
    tensorboard: str | Path | None = None,
    metrics_port: str | int | None = None,
    trace: str | Path | None = None,
    trace_steps: tuple[int, int] | None = None,
    **choices: Any,
) -> runtime.TrainResult:
    """Trains until `steps` is committed in `run_dir`, recovering from failures. Call it again to resume.

    The job and its mesh are given as for `meshcut.plan`. Each of the `observers` is called with every event; by default
    one shows the progress. `choices` are the other fields of `runtime.Training`, such as `seed` and `commit_every`.
    """
    options = Options(parse_cap(memory), target, engine)
    sizes = mesh_for(job, mesh, devices, settings, options)
    with Monitor(Vitals(steps), observers is None, tensorboard, metrics_port) as monitor:
        training = runtime.Training(
            job if is_file(job) else Job.like(job, sizes),
            sizes,
            steps,
            run_dir,
            settings=settings or {},
            engine=engine,
            compiler_options={"memory": options.memory, "target": target},
            tracing=None if trace is None else tracing_to(Path(trace), trace_steps, monitor.say),
            **choices,
        )
        return runtime.train(training, cluster, [monitor, *(observers or ())])
