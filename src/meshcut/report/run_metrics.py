"""Keeps the live figures of a run, such as step time and goodput. They are computed once for all the views."""

import contextlib
import statistics
import time
from collections import Counter, deque
from typing import Any

import msgspec

from meshcut.runtime.history.events import Event
from meshcut.runtime.history.usage import Usage

RECENT_STEPS = 50
NOT_FINITE = ("nan", "inf", "-inf")


class RunMetrics:
    """An observer that updates the run's figures with each event.

    Where there are standby coordinators, each passes the name of its `machine`, and `leads` then says whether that one
    is the leader. Views report steps only while it is.
    """

    def __init__(self, last_step: int, started_at: float | None = None, machine: str | None = None) -> None:
        self.last_step = last_step
        self.has_standbys = machine is not None
        self.leads = machine is None
        self.step: int | None = None
        self.committed: int | None = None
        self.metrics: dict[str, float] = {}
        self.evaluation: dict[str, float] = {}
        self.failures: Counter[str] = Counter()
        self.failed_saves = 0
        self.waiting: str | None = None
        self.stepped_at: float | None = None
        self.usage = Usage()
        self._after_new_shapes: dict[str, Any] = {}
        """The fields of `usage` that other shapes have outdated. Rates hold only for the first shapes."""
        self.about: dict[str, Any] = {}
        """The run's identifier, directory, mesh and settings."""
        self._machine = machine
        self._started_at = started_at or time.time()
        self._gaps_s: deque[float] = deque(maxlen=RECENT_STEPS)
        self._gap_from: float | None = None
        self._useful_s = 0.0
        self._useful_at_commit_s = 0.0
        self._useful_by_step: deque[tuple[int, float]] = deque()

    def __call__(self, event: Event) -> None:
        match event["event"]:
            case "step":
                self._stepped(event)
            case "eval":
                self.evaluation = scalars(event["metrics"])
            case "commit":
                self.committed = event["step"]
                while self._useful_by_step and self._useful_by_step[0][0] <= event["step"]:
                    self._useful_at_commit_s = self._useful_by_step.popleft()[1]
            case "resume":
                self.step, self.committed = event["step"], event["step"] or self.committed
                self.waiting = self._gap_from = None
                self._useful_s = self._useful_at_commit_s
                self._useful_by_step.clear()
            case "failure":
                self.failures[event["cause"]] += 1
            case "save_failed":
                self.failed_saves += 1
            case "waiting":
                self.waiting = event["reason"]
            case "leading" if self.has_standbys:
                self.leads = event["host"] == self._machine
            case "shapes" | "resized":
                self._gaps_s.clear()
            case "compiled":
                self.usage, self.about = msgspec.convert(event, Usage), event.get("about", {})
            case "usage":
                with contextlib.suppress(msgspec.ValidationError):
                    self.usage = msgspec.convert({**event, **self._after_new_shapes}, Usage)
            case "shapes_compiled":
                self._after_new_shapes["process_bytes"] = event["process_bytes"]
                self._after_new_shapes["device_bytes"] = self.usage.device_bytes and event["peak_bytes"]
                if event["function"] == "step":
                    self._after_new_shapes |= {"examples_per_step": None, "tokens_per_step": None, "model_flops": 0.0}
                self.usage = msgspec.structs.replace(self.usage, **self._after_new_shapes)

    @property
    def step_s(self) -> float | None:
        """The median time of the recent steps."""
        return statistics.median(self._gaps_s) if self._gaps_s else None

    @property
    def remaining_s(self) -> float | None:
        """The time that the remaining steps will take at the current speed."""
        step_s = self.step_s
        return None if step_s is None else max(self.last_step - (self.step or 0), 0) * step_s

    def goodput(self, now: float) -> float | None:
        """Returns the fraction of the time since the command started that went into steps which were not lost."""
        return min(self._useful_s / max(now - self._started_at, 1e-9), 1.0) if self._gaps_s else None

    def _stepped(self, event: Event) -> None:
        self.step, self.metrics, self.waiting = event["step"], scalars(event["metrics"]), None
        if self._gap_from is not None:
            self._gaps_s.append(max(event["time"] - self._gap_from, 0.0))
        if self._gaps_s:  # A step that was held up by a pause counts as an ordinary one.
            self._useful_s += min(self._gaps_s[-1], 2 * (self.step_s or 0.0))
        self._gap_from = self.stepped_at = event["time"]
        self._useful_by_step.append((event["step"], self._useful_s))


def scalars(metrics: dict[str, Any]) -> dict[str, float]:
    """Returns the metrics that are a single real number, with any loss first."""
    names = sorted(metrics, key=lambda name: "loss" not in name)
    values = ((name, metrics[name]) for name in names)
    return {name: float(value) for name, value in values if isinstance(value, int | float) or value in NOT_FINITE}
