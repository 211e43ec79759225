"""What `train` returns, and prints with --json."""

import itertools
import statistics
from dataclasses import dataclass

from meshcut.runtime.events import Event


@dataclass(frozen=True)
class TrainResult:
    """Byte figures are for one step on the worst device. Measured ones are None if no step was run."""

    fits: bool
    mesh: dict[str, int]
    plan_hash: str
    peak_bytes: int
    process_bytes: int
    sent_bytes: int
    collectives: int
    predicted_step_s: float | None
    committed_step: int | None
    state_digest: str | None
    metrics: dict[str, object] | None
    """Of the last step."""
    first_step_s: float | None
    median_step_s: float | None
    worst_step_s: float | None
    measured_sent_bytes: int | None
    measured_process_bytes: int | None
    failures: int
    stopped_by: int | None
    """The signal that ended the run early."""


class Tally:
    """An observer that keeps what a result needs."""

    def __init__(self, started_at: float) -> None:
        self.metrics: dict[str, object] | None = None
        self.failures = 0
        self.damaged = False
        self._started_at = started_at
        self._step_ends: list[float] = []

    def __call__(self, event: Event) -> None:
        if event["event"] == "step":
            self._step_ends.append(event["time"])
            self.metrics = event["metrics"]
        elif event["event"] == "failure":
            self.failures += 1
            self.damaged = event["cause"] == "damage"

    def step_times(self) -> dict[str, float | None]:
        gaps = [later - earlier for earlier, later in itertools.pairwise(self._step_ends)]
        return {
            "first_step_s": self._step_ends[0] - self._started_at if self._step_ends else None,
            "median_step_s": statistics.median(gaps) if gaps else None,
            "worst_step_s": max(gaps, default=None),
        }
