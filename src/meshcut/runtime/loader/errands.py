"""Has the thread that called Meshcut run the user's code, whichever thread needs it run.

A job object's `batch` and a run's observers share the user's process, and may share anything in it: a lock, a global
generator, a setting of the thread. On the caller's own thread they take turns with each other and with the caller's
loop, as they would in a plain program.
"""

import contextlib
import queue
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, InvalidStateError
from typing import Any, TypeVar

T = TypeVar("T")

POLL_S = 0.05
PATIENCE_S = 10.0
"""Once a run has ended, a call that is still under way gets this long before it is interrupted."""


class _RunHasEnded(BaseException):
    """Interrupts a call whose result nobody needs any more."""


class Errands:
    """The calls that wait for one run's caller. Any thread may add one."""

    def __init__(self) -> None:
        self.is_running = False
        """Whether the caller is inside one of them."""
        self.on_submit: Callable[[], object] = lambda: None
        self._waiting = queue.Queue[tuple[Future[Any], Callable[[], Any], bool]]()
        self._is_dispensable = False

    def submit(self, function: Callable[[], T], is_dispensable: bool = False) -> Future[T]:
        """Has the caller call a function when it next waits for Meshcut. If that is interrupted, it is cancelled.

        One that `is_dispensable` is interrupted as soon as the run has ended.
        """
        self._waiting.put((result := Future[T](), function, is_dispensable))
        self.on_submit()
        return result

    @property
    def has_any(self) -> bool:
        """Whether a call is waiting."""
        return not self._waiting.empty()

    def cancel_waiting(self) -> None:
        """Gives up the calls that are waiting now."""
        while self.has_any:
            self._waiting.get()[0].cancel()

    def run_waiting(self) -> None:
        """Makes the calls that are waiting now."""
        for _ in range(self._waiting.qsize()):
            self._run_next(0)

    def run_until(self, end: Future[Any], in_between: Callable[[], object]) -> None:
        """Makes calls as they come, until a run has ended."""
        end.add_done_callback(lambda _: self.submit(lambda: None))
        with contextlib.suppress(_RunHasEnded), self._interrupted_after(end):
            while not end.done():
                self._run_next(POLL_S)
                in_between()

    def _run_next(self, patience_s: float) -> None:
        try:
            result, function, self._is_dispensable = self._waiting.get(timeout=patience_s)
        except queue.Empty:
            return
        try:
            self.is_running = True
            if not result.cancelled():
                result.set_result(function())
        except Exception as error:
            with contextlib.suppress(InvalidStateError):  # Whoever asked has given up.
                result.set_exception(error)
        finally:
            self.is_running = False
            result.cancel()

    @contextlib.contextmanager
    def _interrupted_after(self, end: Future[Any]) -> Iterator[None]:
        """A `batch` that is stuck must not keep a stopped run from returning. Only the main thread takes signals."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return

        def interrupt(*_: object) -> None:
            if self.is_running and end.done():
                raise _RunHasEnded

        def start_timer(_: object) -> None:
            timer.interval = 0.0 if self.is_running and self._is_dispensable else PATIENCE_S
            timer.start()

        timer = threading.Timer(PATIENCE_S, signal.pthread_kill, (threading.get_ident(), signal.SIGURG))
        timer.daemon = True
        previous = signal.signal(signal.SIGURG, interrupt)
        end.add_done_callback(start_timer)
        try:
            yield
        finally:
            timer.cancel()
            signal.signal(signal.SIGURG, previous)
