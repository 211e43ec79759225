"""Feeds a run's events to the views that the user asked for: progress, charts and Prometheus."""

import contextlib
import sys
import threading
import time
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.report.progress import PlainProgress
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.tensorboard import TensorBoard
from meshcut.report.wandb import WeightsAndBiases
from meshcut.rpc import Address
from meshcut.runtime.history.events import Event, Observer


class Monitor(contextlib.ExitStack):
    """An observer that updates the `RunMetrics` with each event, and then passes the event to every view.

    It is a context manager that closes the views. Each view imports its library only if it is asked for.
    """

    def __init__(
        self,
        run: RunMetrics,
        progress: bool = True,
        # Each of these three shows the run in another tool. They are off because they need an extra, and write files,
        # open a port or send metrics away. Turn on those that you use (journal/switches.md).
        tensorboard: str | Path | None = None,
        metrics_port: str | int | None = None,
        wandb: str | None = None,
    ) -> None:
        super().__init__()
        self._lock = threading.Lock()
        self._observers: list[Observer] = [run]
        with contextlib.ExitStack() as views:
            if tensorboard is not None:
                self._add(views, TensorBoard(run, Path(tensorboard)))
            if wandb is not None:
                self._add(views, WeightsAndBiases(run, wandb))
            if metrics_port is not None:
                views.callback(self._open_port(run, str(metrics_port)).close)
            if progress and sys.stderr.isatty():
                from meshcut.report.dashboard import Dashboard

                self._add(views, Dashboard(run, self._lock))
            elif progress:
                self._add(views, PlainProgress(run))
            self.push(views.pop_all())

    def __call__(self, event: Event) -> None:
        with self._lock:
            for observer in list(self._observers):
                try:
                    observer(event)
                except Exception as error:  # A full disk, a closed pipe or a bug ends that view, and not the run.
                    self._observers.remove(observer)
                    _say_stopped(observer, error)

    def say(self, text: str) -> None:
        """Shows the user a line of text, in order with the events."""
        self({"time": time.time(), "event": "note", "text": text})

    def _add(self, views: contextlib.ExitStack, view: Any) -> None:
        views.callback(_close, view)
        self._observers.append(view)

    def _open_port(self, run: RunMetrics, text: str) -> Any:
        try:
            from meshcut.report.prometheus import MetricsPort
        except ImportError:
            raise BadInput("--metrics-port needs prometheus-client. Run: pip install 'meshcut[monitoring]'") from None
        return MetricsPort(run, self._lock, Address.parse(text if ":" in text else f":{text}"))


def _close(view: Any) -> None:
    try:
        view.close()
    except Exception as error:
        _say_stopped(view, error)


def _say_stopped(view: object, error: Exception) -> None:
    with contextlib.suppress(OSError):
        print(f"meshcut: {type(view).__name__} has stopped: {error}", file=sys.stderr)
