"""Evaluates a run's last step if that was committed before it was the last, as after a stop and a smaller `--steps`."""

from collections.abc import Sequence

from meshcut.runtime.history.events import Observer, decode_events
from meshcut.runtime.history.location import history_of
from meshcut.runtime.launch import train as launching
from meshcut.runtime.launch.inspecting.evaluating import evaluate
from meshcut.runtime.launch.inspecting.scratch import Subject
from meshcut.runtime.launch.reporter import Reporter
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.result import TrainResult


def train(
    training: Training,
    cluster: Cluster | None = None,
    observers: Sequence[Observer] = (),
    started_at: float | None = None,
) -> TrainResult:
    """Does what `launch.train.train` does, and evaluates the last step even if it has none to take."""
    return launching.train(training, cluster, observers, started_at, _catch_up)


def _catch_up(training: Training, cluster: Cluster, reporter: Reporter) -> None:
    step, blocks = training.steps, history_of(training.run_dir).blocks()
    events = decode_events(line for lines in blocks for line in lines if b'"event":"eval"' in line)
    if any(event.get("step") == step for event in events):
        return
    if cluster.needs_other_machines(training) or not cluster.storage(training.run_dir).is_shared:
        reporter.note(f"Step {step} was committed without an evaluation. `meshcut eval` makes one.")
        return
    metrics = evaluate(Subject(training.job, training.run_dir, training.settings), step, lambda _: None).metrics
    reporter.record_and_tell("eval", step=step, metrics=metrics)
