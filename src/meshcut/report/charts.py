"""Chooses what goes into a run's charts, whichever service draws them. tensorboard.py and wandb.py only write it."""

import abc
import queue
import threading
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from meshcut.media import pixels_of
from meshcut.report.run_metrics import RunMetrics
from meshcut.runtime.telemetry.events import Event

MOST_WAITING = 10_000
"""While this many points wait to be written, further ones are dropped."""
RUN_FIGURES_EVERY_S = 1.0


class Bins(NamedTuple):
    """A histogram."""

    counts: list[int]
    edges: list[float]
    sum: float
    sum_squares: float


Value = float | str | Bins | np.ndarray
"""A number, a text, a histogram, or an image with its channels last."""


class Point(NamedTuple):
    """The values of one event, by tag."""

    step: int
    time: float
    values: dict[str, Value]


class Charts(abc.ABC):
    """An observer that charts the job's metrics at every step, and the run's own figures once a second.

    It writes from a thread of its own, so that a hung disk or service costs only values.
    """

    closing_patience_s = 10.0

    def __init__(self, run: RunMetrics) -> None:
        self._run = run
        self._waiting = queue.SimpleQueue[Point | None]()
        self._written = {"step": 0, "eval": 0}
        self._run_figures_at = float("-inf")
        points = iter(self._waiting.get, None)
        self._thread = threading.Thread(target=self.write, args=(points,), name="meshcut-charts", daemon=True)
        self._thread.start()

    @abc.abstractmethod
    def write(self, points: Iterator[Point]) -> None:
        """Writes the points as they come. It opens nothing before the first, so that a refused run leaves nothing."""

    def __call__(self, event: Event) -> None:
        kind, run = event["event"], self._run
        if not run.leads:
            return
        if kind == "failure" and self._written["step"]:
            self._add(event, {"failures": event["reason"]})
        if kind not in self._written or event["step"] <= self._written[kind]:
            return  # A step that is replayed has the same metrics again.
        self._written[kind] = event["step"]
        group, numbers = ("train", run.metrics) if kind == "step" else ("eval", run.evaluation)
        values = {f"{group}/{name}": value for name, value in {**numbers, **_media(event)}.items()}
        self._add(event, values | self._run_figures(event["time"]))

    def close(self) -> None:
        """Writes what is left, if that can be done in time."""
        self._waiting.put(None)
        self._thread.join(self.closing_patience_s)

    def _run_figures(self, now: float) -> dict[str, Value]:
        run = self._run
        if abs(now - self._run_figures_at) < RUN_FIGURES_EVERY_S or (step_s := run.step_s) is None:
            return {}
        self._run_figures_at = now
        figures = {
            "step_seconds": step_s,
            "examples_per_second": run.usage.examples_per_s(step_s),
            "tokens_per_second": run.usage.tokens_per_s(step_s),
            "utilization": run.usage.utilization(step_s),
            "memory_bytes": run.usage.memory_bytes,
            "machines": run.usage.machines,
            "goodput": run.goodput(now),
            "committed_step": run.committed,
            "failures": run.failures.total(),
        }
        return {f"run/{name}": value for name, value in figures.items() if value is not None}

    def _add(self, event: Event, values: dict[str, Value]) -> None:
        if values and self._waiting.qsize() < MOST_WAITING:
            self._waiting.put(Point(event["step"], event["time"], values))


def _media(event: Event) -> dict[str, Value]:
    texts = event.get("texts", {}).items()
    found: dict[str, Value] = {name: "\n\n".join(lines).encode(errors="replace").decode() for name, lines in texts}
    for name, value in event["metrics"].items():
        match value:
            case {"histogram": bins} if any(bins["counts"]):
                edges = np.linspace(bins["min"], bins["max"], len(bins["counts"]) + 1).tolist()
                found[name] = Bins(bins["counts"], edges, bins["sum"], bins["sum_squares"])
            case {"image": image}:
                found[name] = pixels_of(image)
    return found
