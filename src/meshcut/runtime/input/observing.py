"""Has a run's observers and the `batch` of a job object take turns, as they would in a loop.

They share a process, and may share anything in it, such as a global generator of random numbers. Nothing shows whether
they do, so each waits for the other however long that takes.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import TypeVar

from meshcut.runtime.input.pauses import PATIENCE_S

T = TypeVar("T")

LINGER_S = 0.005
"""Observers that had to wait keep their turn for up to this long, so that not every event waits for a batch."""
_POLL_S = 0.05


class Observing:
    """Whose turn it is. Observers that wait come before the next batch."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._observers_until = 0.0
        self._batch_threads: set[int] = set()
        self._ended_at = math.inf
        self._observers_clock, self._patience_s = 0, PATIENCE_S

    def end(self) -> None:
        """Notes that no further step will be trained, so that a batch which is stuck holds back no more events."""
        self._ended_at = time.monotonic()

    @contextlib.contextmanager
    def observer(self) -> Iterator[None]:
        """Runs a block in which observers are called."""
        began_at = asked_at = time.monotonic()
        try:
            with self._changed:
                self._observers_until = math.inf
                while self._batch_threads and time.monotonic() < self._ended_at + PATIENCE_S:
                    self._changed.wait(_POLL_S)
                self._observers_clock = time.pthread_getcpuclockid(threading.get_ident())
            began_at = time.monotonic()
            with taking_turns(None):  # An observer may start a run of its own, as `meshcut.evaluate` does.
                yield
        finally:
            with self._changed:
                self._observers_clock = 0
                self._observers_until = time.monotonic() + min(LINGER_S, (began_at - asked_at) / 8)
                self._changed.notify_all()

    @contextlib.contextmanager
    def batch(self, is_wanted: Callable[[], bool] = lambda: True) -> Iterator[None]:
        """Runs a block in which the job's code may run, if it `is_wanted` by then."""
        try:
            with self._changed:
                while (left_s := self._observers_until - time.monotonic()) > 0 and is_wanted():
                    self._changed.wait(min(left_s, _POLL_S))
                self._batch_threads.add(threading.get_ident())
            yield
        finally:
            with self._changed:
                self._batch_threads.discard(threading.get_ident())
                self._changed.notify_all()

    def for_a_loop(self, make: Callable[[], T]) -> T:
        """Makes a batch for a caller whose observer may be waiting for it, as for a lock that it holds.

        So it does not wait to the end, but makes the batch again if the observer has run at all meanwhile.
        """
        while True:
            until = time.monotonic() + self._patience_s
            with self.batch(lambda: time.monotonic() < until):  # noqa: B023
                before, made = self._observers_time(), make()
                if before == self._observers_time():
                    self._patience_s = _POLL_S if before else self._patience_s
                    return made
            self._patience_s = PATIENCE_S

    def _observers_time(self) -> int:
        """Returns the processor time of the thread that is inside an observer, or 0 if none is."""
        with self._changed:
            return self._observers_clock and time.clock_gettime_ns(self._observers_clock)


of_observers: ContextVar[Observing | None] = ContextVar("observing", default=None)
"""That of a run which has both observers and a job object."""


@contextlib.contextmanager
def taking_turns(turns: Observing | None) -> Iterator[None]:
    """Runs a block in which a run that begins has these turns."""
    token = of_observers.set(turns)
    try:
        yield
    finally:
        of_observers.reset(token)
