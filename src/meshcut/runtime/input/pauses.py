"""Lets a job's code run in its caller's process only while the caller waits for Meshcut.

The two may share anything, such as a scheduler or the global generators of random numbers.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar

PATIENCE_S = 2.0
"""A caller that is interrupted or leaving waits only this long for a batch, which may be stuck."""


class Pauses:
    """The times for which one caller waits."""

    def __init__(self) -> None:
        self.on_pause: Callable[[], object] = lambda: None
        self._is_paused = False
        self._is_idle = threading.Event()
        self._is_idle.set()

    @contextlib.contextmanager
    def pause(self, is_patient: bool = True) -> Iterator[None]:
        """Runs a block of the caller's in which it only waits. That ends once the job's code is not running."""
        patience_s: float | None = PATIENCE_S
        try:
            self._is_paused = True
            self.on_pause()
            yield
            patience_s = None if is_patient else PATIENCE_S
        finally:
            self._is_paused = False
            if not self._is_idle.is_set():
                self._is_idle.wait(patience_s)

    @contextlib.contextmanager
    def attempt(self) -> Iterator[bool]:
        """Yields whether the job's code may run in the block. Only one thread may use this."""
        self._is_idle.clear()  # Each side announces itself before it looks, so at least one sees the other.
        try:
            yield self._is_paused
        finally:
            self._is_idle.set()


of_caller: ContextVar[Pauses | None] = ContextVar("pauses", default=None)
"""Those of a caller that is opening a run. One that calls `train` waits all the time."""
