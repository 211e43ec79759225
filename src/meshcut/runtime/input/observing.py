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
from pathlib import Path
from typing import TypeVar

from meshcut.runtime.input.pauses import PATIENCE_S

T = TypeVar("T")

LINGER_S = 0.005
"""Observers that had to wait keep their turn for up to this long, so that not every event waits for a batch."""
LONGEST_WAIT_S = 60.0
"""An observer that has taken this long may be waiting for the caller's loop by any means, such as a pipe."""
_POLL_S = 0.05


class Observing:
    """Whose turn it is. Observers that wait come before the next batch."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._observers_until = 0.0
        self._batch_threads: set[int] = set()
        self._ended_at = math.inf
        self._observers_clock, self._patience_s = 0, PATIENCE_S
        self._observers_thread, self._observed_since = 0, 0.0

    @property
    def holds_up_batches(self) -> bool:
        """Whether an observer is running, and no batch is."""
        return bool(self._observers_clock) and not self._batch_threads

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
                self._observers_thread, self._observed_since = threading.get_native_id(), time.monotonic()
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

        So it passes an observer that seems to, but makes the batch again if that has run at all meanwhile.
        """
        asked_at = time.monotonic()
        while True:
            with self.batch(self._while_it_may_return(asked_at)):
                before, made = self._observers_time(), make()
                if before == self._observers_time():
                    self._patience_s = _POLL_S if before else self._patience_s
                    return made
            self._patience_s = PATIENCE_S

    def _while_it_may_return(self, asked_at: float) -> Callable[[], bool]:
        """Returns a test that holds until the observer has lain still at a lock. Work, sleep and I/O are waited for."""
        still_since, seen = time.monotonic(), self._observers_time()

        def may_return() -> bool:
            nonlocal still_since, seen
            now, earlier, seen = time.monotonic(), seen, self._observers_time()
            is_early = now < LONGEST_WAIT_S + min(asked_at, self._observed_since if seen else now)
            if is_early and (not seen or seen != earlier or not _may_be_at_a_lock(self._observers_thread)):
                still_since = now
            return now < still_since + self._patience_s

        return may_return

    def _observers_time(self) -> int:
        """Returns the processor time of the thread that is inside an observer, or 0 if none is."""
        with self._changed:
            return self._observers_clock and time.clock_gettime_ns(self._observers_clock)


def _may_be_at_a_lock(thread: int) -> bool:
    """Returns False if the kernel shows a thread to wait for anything else. Queues, events and futures are locks."""
    try:
        place = Path(f"/proc/self/task/{thread}/wchan").read_text()
    except OSError:
        return True
    return place == "0" or "futex" in place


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
