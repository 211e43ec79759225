"""Chooses what goes into a run's charts, whichever service draws them. tensorboard.py and wandb.py only write it."""

import abc
import contextlib
import queue
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from meshcut.errors import MeshcutError
from meshcut.metrics.media import pixels_of
from meshcut.report.run_metrics import RunMetrics, scalars
from meshcut.report.uncharted import events_between, position
from meshcut.runtime.history.events import Event
from meshcut.runtime.history.location import history_of

MOST_WAITING = 10_000
"""While this many points wait to be written, so does the observer."""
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
    begins_turn: bool
    """Whether it is the first since this command began to lead. It replaces what others have written of later steps."""


class Charts(abc.ABC):
    """An observer that charts the job's metrics at every step, and the run's own figures once a second.

    It writes from a thread of its own, so that a hung disk or service costs only values. One that is only slow
    is waited for.
    """

    closing_patience_s = 10.0

    def __init__(self, run: RunMetrics) -> None:
        self._run = run
        self._waiting = queue.SimpleQueue[Point | int | None]()
        """A number is a position, before which the charts are to catch up with the history."""
        self._written = {"step": 0, "eval": 0}
        self._run_figures_at = float("-inf")
        self._begins_turn, self._dropped, self._taken_at = True, 0, time.monotonic()
        points = self._points()
        self._thread = threading.Thread(target=self.write, args=(points,), name="meshcut-charts", daemon=True)
        self._thread.start()

    @abc.abstractmethod
    def write(self, points: Iterator[Point]) -> None:
        """Writes the points as they come. It opens nothing before the first, so that a refused run leaves nothing."""

    def charted_until(self) -> int | None:
        """Returns the position of the last event that any command has written, or None if that is unknown."""
        return None

    def __call__(self, event: Event) -> None:
        kind, run = event["event"], self._run
        if not run.leads:
            self._begins_turn, self._written = True, dict.fromkeys(self._written, 0)
            return
        if kind == "failure" and self._written["step"]:
            self._add(event, {"failures": event["reason"]})
        if kind not in self._written or event["step"] <= self._written[kind]:
            return  # A step that is replayed has the same metrics again.
        if not any(self._written.values()):
            self._put(position(event["step"], kind == "eval"))
        self._written[kind] = event["step"]
        self._add(event, _values(event) | self._run_figures(event["time"]))

    def close(self) -> None:
        """Writes what is left, unless the writing is stuck. Then it says how much is missing."""
        if self._run.leads and not any(self._written.values()):
            self._put(position(self._run.last_step + 1, False))  # The run may have had no step left to take.
        self._put(None)
        is_written = self._outlast(self._thread.is_alive)
        if missing := self._dropped + (0 if is_written else self._waiting.qsize()):
            with contextlib.suppress(OSError):
                name = type(self).__name__
                print(f"meshcut: {name} lacks the values of {missing:,} events. See events.jsonl.", file=sys.stderr)

    def _points(self) -> Iterator[Point]:
        for point in iter(self._waiting.get, None):
            self._note_progress()
            yield from self._missed_before(point) if isinstance(point, int) else [point]

    def _missed_before(self, before: int) -> Iterator[Point]:
        """Yields the points of the history between the last that was written and a position, if a step is missing."""
        if before <= position(1, False) or not (run_dir := self._run.about.get("run_dir")):
            return
        with contextlib.suppress(OSError, MeshcutError):
            if (after := self.charted_until()) is not None and position(after // 2 + 1, False) < before:
                for number, event in enumerate(events_between(history_of(run_dir), after, before, self._note_progress)):
                    self._note_progress()
                    yield Point(event["step"], event["time"], _values(event), not number and event["event"] == "step")

    def _note_progress(self) -> None:
        self._taken_at = time.monotonic()

    def _put(self, point: Point | int | None) -> None:
        if self._waiting.empty():
            self._taken_at = time.monotonic()
        self._waiting.put(point)

    def _outlast(self, is_behind: Callable[[], bool]) -> bool:
        """Waits for as long as points are being written, and returns whether the writer has caught up."""
        while is_behind() and time.monotonic() - self._taken_at < self.closing_patience_s:
            time.sleep(0.01)
        return not is_behind()

    def _run_figures(self, now: float) -> dict[str, Value]:
        run = self._run
        if abs(now - self._run_figures_at) < RUN_FIGURES_EVERY_S or (step_s := run.step_s) is None:
            return {}
        self._run_figures_at = now
        figures = {
            "step_seconds": step_s,
            "examples_per_second": run.usage.examples_per_s(step_s),
            "tokens_per_second": run.usage.tokens_per_s(step_s),
            "tokens_per_device_second": run.usage.tokens_per_device_s(step_s),
            "utilization": run.usage.utilization(step_s),
            "memory_bytes": run.usage.memory_bytes,
            "machines": run.usage.machines,
            "goodput": run.goodput(now),
            "committed_step": run.committed,
            "failures": run.failures.total(),
        }
        return {f"run/{name}": value for name, value in figures.items() if value is not None}

    def _add(self, event: Event, values: dict[str, Value]) -> None:
        if values and self._outlast(lambda: self._waiting.qsize() >= MOST_WAITING):
            self._put(Point(event["step"], event["time"], values, self._begins_turn))
            self._begins_turn = False
        elif values:
            self._dropped += 1


def _values(event: Event) -> dict[str, Value]:
    group = "train" if event["event"] == "step" else "eval"
    return {f"{group}/{name}": value for name, value in {**scalars(event["metrics"]), **_media(event)}.items()}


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
