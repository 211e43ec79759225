"""Writes a run's metrics for TensorBoard."""

import importlib.util
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.report.run_metrics import Vitals
from meshcut.runtime.telemetry.events import Event

FLUSH_EVERY_S = 5
HEALTH_EVERY_S = 1.0


class TensorBoard:
    def __init__(self, vitals: Vitals, directory: Path) -> None:
        if importlib.util.find_spec("tensorboardX") is None:
            raise BadInput("--tensorboard needs tensorboardX. Install it with: pip install 'meshcut[monitoring]'")
        if directory.exists() and not directory.is_dir():
            raise BadInput(f"--tensorboard {directory} is not a directory. Name another.")
        self._vitals = vitals
        self._directory = directory
        self._writer: Any = None
        self._written = {"step": 0, "eval": 0}
        self._health_at = float("-inf")

    def __call__(self, event: Event) -> None:
        kind, vitals = event["event"], self._vitals
        if not vitals.leads:
            return
        if kind == "failure" and self._writer:
            self._writer.add_text("failures", event["reason"], event["step"], event["time"])
        if kind not in self._written or event["step"] <= self._written[kind]:
            return  # A step that is replayed has the same metrics again.
        self._written[kind] = event["step"]
        group, metrics = ("train", vitals.metrics) if kind == "step" else ("eval", vitals.evaluation)
        values = {f"{group}/{name}": value for name, value in metrics.items()} | self._health(event["time"])
        for tag, value in values.items():
            self._writer_from(event["step"]).add_scalar(tag, value, event["step"], event["time"])

    def close(self) -> None:
        if self._writer:
            self._writer.close()

    def _health(self, now: float) -> dict[str, float]:
        vitals = self._vitals
        if abs(now - self._health_at) < HEALTH_EVERY_S or vitals.step_s is None:
            return {}
        self._health_at = now
        figures = {
            "step_seconds": vitals.step_s,
            "examples_per_second": vitals.examples_per_s,
            "goodput": vitals.goodput(now),
            "committed_step": vitals.committed,
            "failures": vitals.failures.total(),
        }
        return {f"run/{name}": value for name, value in figures.items() if value is not None}

    def _writer_from(self, step: int) -> Any:
        """Opened at the first step, so that a refused run leaves nothing, and a resumed one hides what it redoes."""
        if self._writer is None:
            from tensorboardX import SummaryWriter

            self._writer = SummaryWriter(
                str(self._directory), purge_step=step, flush_secs=FLUSH_EVERY_S, max_queue=10_000
            )
        return self._writer
