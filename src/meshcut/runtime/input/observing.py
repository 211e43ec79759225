"""Has the observers of `train` and the `batch` of a job object take turns, as they would in a loop.

They share a process, and may share anything in it. But an observer may also be slow, or wait for the run, and a batch
may be stuck. So each waits only briefly for the other, unless one uses a global generator of random numbers.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from meshcut import generators
from meshcut.runtime.input.pauses import PATIENCE_S

LINGER_S = 0.005
"""Observers that had to wait keep their turn for up to this long, so that not every event waits for a batch."""
_POLL_S = 0.05


class Observing:
    """Whose turn it is. Observers that wait come before the next batch."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._observers_until = 0.0
        self._observer_began_at = 0.0
        self._batch: tuple[float, Callable[[], bool]] | None = None
        self._during_observer: tuple[float, object] = math.inf, None
        self._uses_generators = False

    @contextlib.contextmanager
    def observer(self) -> Iterator[None]:
        """Runs a block in which observers are called."""
        asked_at = time.monotonic()
        try:
            with self._changed:
                self._observers_until = self._observer_began_at = math.inf
                while self._batch and self._batch[1]() and self._is_waited_for(self._batch[0]):
                    self._changed.wait(_POLL_S)
                self._observer_began_at = time.monotonic()
            yield
        finally:
            with self._changed:
                self._observers_until = time.monotonic() + min(LINGER_S, (self._observer_began_at - asked_at) / 8)
                self._changed.notify_all()

    @contextlib.contextmanager
    def batch(self, is_wanted: Callable[[], bool]) -> Iterator[None]:
        """Runs a block in which the job's code does. Observers wait for it only while somebody wants its result."""
        with self._changed:
            while (left_s := self._observers_until - time.monotonic()) > 0 and is_wanted():
                if self._watch_observer() and not self._is_waited_for(self._observer_began_at):
                    break
                self._changed.wait(min(left_s, _POLL_S))
            own = self._batch = time.monotonic(), is_wanted
        before = None if left_s > 0 or self._uses_generators else (self._observer_began_at, generators.states())
        try:
            yield
        finally:
            with self._changed:
                if before and self._observer_began_at in (before[0], math.inf):
                    self._uses_generators |= before[1] != generators.states()
                self._batch = None if self._batch is own else self._batch
                self._changed.notify_all()

    def _watch_observer(self) -> bool:
        """Notes if a global generator has changed since the last look at this call, and tells if there was one."""
        began_at, states = self._during_observer
        self._during_observer = self._observer_began_at, generators.states()
        if has_looked := began_at == self._observer_began_at < math.inf:
            self._uses_generators |= states != self._during_observer[1]
        return has_looked

    def _is_waited_for(self, began_at: float) -> bool:
        return self._uses_generators or time.monotonic() - began_at < PATIENCE_S


of_observers: ContextVar[Observing | None] = ContextVar("observing", default=None)
"""That of a call of `train` which has both observers and a job object."""
