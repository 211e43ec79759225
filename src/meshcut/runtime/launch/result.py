"""What `train` returns, and prints with --json."""

from collections import Counter
from dataclasses import dataclass

from meshcut.runtime.telemetry.events import Event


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
        self._first_step_s: float | None = None
        self._stepped_at: float | None = None
        self._gaps_s: Counter[float] = Counter()
        """To four digits, so that it stays small however long the run."""

    def __call__(self, event: Event) -> None:
        if event["event"] == "step":
            if self._stepped_at is None:
                self._first_step_s = event["time"] - self._started_at
            else:
                self._gaps_s[float(f"{event['time'] - self._stepped_at:.4g}")] += 1
            self._stepped_at, self.metrics = event["time"], event["metrics"]
        elif event["event"] == "failure":
            self.failures += 1
            self.damaged = event["cause"] == "damage"

    def step_times(self) -> dict[str, float | None]:
        count = self._gaps_s.total()
        return {
            "first_step_s": self._first_step_s,
            "median_step_s": (self._gap_s((count - 1) // 2) + self._gap_s(count // 2)) / 2 if count else None,
            "worst_step_s": max(self._gaps_s, default=None),
        }

    def _gap_s(self, position: int) -> float:
        """In sorted order."""
        for gap_s, count in sorted(self._gaps_s.items()):
            position -= count
            if position < 0:
                return gap_s
        raise IndexError(position)
