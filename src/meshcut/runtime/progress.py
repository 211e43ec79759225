"""The plainest observer: a line that is redrawn on a terminal, and a line now and then elsewhere."""

import sys
from typing import TextIO

from meshcut.layout.units import describe_bytes
from meshcut.runtime.events import Event

BAR_WIDTH = 24
REDRAW_EVERY_S = 0.1
LINE_EVERY_S = 2.0
METRICS_SHOWN = 3


class Progress:
    def __init__(self, last_step: int, stream: TextIO | None = None, standby_on: str | None = None) -> None:
        """A coordinator that has standbys names its machine, and shows the run only while it leads."""
        self._machine = standby_on
        self._shows_run = standby_on is None
        self._last_step = last_step
        self._stream = stream or sys.stderr
        self._on_terminal = self._stream.isatty()
        self._committed: int | None = None
        self._shown: tuple[float, int] | None = None
        self._bar = ""

    def __call__(self, event: Event) -> None:
        match event["event"]:
            case "leading" if self._machine is not None:
                self._shows_run = event["host"] == self._machine
                self._say(f"The coordinator on {event['host']} leads.")
            case "step" | "eval" | "failure" | "resume" | "save_failed" if not self._shows_run:
                pass
            case "step":
                self._show_step(event)
            case "commit":
                self._committed = event["step"]
            case "compiled":
                self._say(f"Plan {event['plan_hash'][:12]} needs {describe_bytes(event['peak_bytes'])} a worker.")
            case "eval":
                self._say(f"step {event['step']}  evaluation: {_describe(event['metrics'], len(event['metrics']))}")
            case "failure":
                self._say(f"Step {event['step']} was aborted: {event['reason'].splitlines()[0]}")
            case "resume":
                self._shown = None
                self._say(f"Resuming from step {event['step']}.")
            case "save_failed":
                self._say(f"Step {event['step']} was not saved: {event['reason']}")
            case "waiting":
                self._say(f"Waiting: {event['reason']}")
            case "note":
                self._say(event["text"])

    def close(self) -> None:
        if self._bar:
            self._write("\n")

    def _show_step(self, event: Event) -> None:
        now, step = event["time"], event["step"]
        every_s = REDRAW_EVERY_S if self._on_terminal else LINE_EVERY_S
        if self._shown and now - self._shown[0] < every_s and step < self._last_step:
            return
        parts = [f"step {step}/{self._last_step}", _describe(event["metrics"], METRICS_SHOWN)]
        if self._shown and step > self._shown[1]:
            parts.append(f"{(now - self._shown[0]) / (step - self._shown[1]):.3g} s a step")
        if self._committed is not None:
            parts.append(f"committed {self._committed}")
        self._shown = now, step
        if self._on_terminal:
            filled = BAR_WIDTH * step // self._last_step
            self._bar = f"{'━' * filled}{'·' * (BAR_WIDTH - filled)} {'  '.join(parts)}"
            self._write(f"\r\x1b[K{self._bar}")
        else:
            self._say("  ".join(parts))

    def _say(self, line: str) -> None:
        self._write(f"\r\x1b[K{line}\n{self._bar}" if self._on_terminal else f"{line}\n")

    def _write(self, text: str) -> None:
        self._stream.write(text)
        self._stream.flush()


def _describe(metrics: dict[str, object], most: int) -> str:
    names = sorted(
        (name for name in metrics if not isinstance(metrics[name], list)), key=lambda name: "loss" not in name
    )
    return "  ".join(f"{name} {_number(metrics[name])}" for name in names[:most])


def _number(value: object) -> str:
    return f"{value:.4g}" if isinstance(value, float) else str(value)
