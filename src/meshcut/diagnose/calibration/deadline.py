"""Ends a measuring run that stands still. A real run waits for machines or for room without limit."""

import os
import queue
import signal
import threading
from collections.abc import Callable

from meshcut.errors import MeshcutError
from meshcut.runtime.history.events import Event
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.result import TrainResult
from meshcut.runtime.launch.train import train
from meshcut.system.threads import start_helper

PATIENCE_S = 900.0
"""How long it may go without a new step or a new machine. The user starts the agents by hand meanwhile."""


def train_in_time(training: Training, cluster: Cluster, observer: Callable[[Event], None]) -> TrainResult:
    """Does what `train` does, on the main thread. If the run stands still, it stops it and raises MeshcutError."""
    goes_on, is_late = queue.Queue[bool](), threading.Event()
    seen, reason = set[object](), "no reason was reported"

    def note(event: Event) -> None:
        nonlocal reason
        if event["event"] in ("waiting", "save_failed", "abort"):
            reason = str(event.get("reason"))
        elif (field := {"step": "step", "worker_started": "host"}.get(event["event"])) and event[field] not in seen:
            seen.add(event[field])
            goes_on.put(True)

    def watch() -> None:
        try:
            while goes_on.get(timeout=PATIENCE_S):
                pass
        except queue.Empty:
            is_late.set()
            os.kill(os.getpid(), signal.SIGTERM)

    start_helper("deadline", watch)
    try:
        return train(training, cluster, [observer, note])
    finally:
        goes_on.put(False)
        if is_late.is_set():
            raise MeshcutError(
                f"Nothing has been measured for {PATIENCE_S / 60:.0f} minutes: {reason.removesuffix('.')}. Check that "
                "every other machine runs `meshcut agent`, and try again with a new --run-dir."
            )
