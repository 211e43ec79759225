"""The thread on which a job object makes its batches, in the process that called `train` (see remote_job.py)."""

import contextlib
import ctypes
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")


class _GivenUp(BaseException):
    """Unwinds a batch that was stuck, once it wakes."""


class JobThread:
    """Runs functions in order. It is always the same thread, since a job may hold a connection that is tied to one."""

    def __init__(self) -> None:
        self.has_woken = False
        """Whether it has left the call that was last given up."""
        self._calls = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]()
        self._thread = threading.Thread(target=self._run, name="meshcut-batch", daemon=True)
        self._thread.start()
        self._clock = time.pthread_getcpuclockid(self._thread.ident or 0)
        self._worked_ns, self._worked_at = self.worked_ns(), time.monotonic()

    def submit(self, function: Callable[[], T]) -> Future[T]:
        """Has the thread call a function."""
        self._calls.put((result := Future[T](), function))
        return result

    def worked_ns(self) -> int | None:
        """Returns the processor time that the thread has had, or None once it has ended."""
        with contextlib.suppress(OSError):
            return time.clock_gettime_ns(self._clock) if self._thread.is_alive() else None
        return None

    def blocked_s(self) -> float:
        """Returns for how long the thread has not run at all, as far as the calls of this method show."""
        if (worked_ns := self.worked_ns()) != self._worked_ns:
            self._worked_ns, self._worked_at = worked_ns, time.monotonic()
        return time.monotonic() - self._worked_at

    def close(self) -> None:
        """Ends the thread once it is idle."""
        self._calls.put(None)

    def give_up(self) -> None:
        """Ends the call by an exception as soon as it wakes, so that it runs none of the job's code but clean-ups."""
        self.has_woken = False
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(self._thread.ident or 0), ctypes.py_object(_GivenUp))
        self.submit(bool)  # The call may just have ended.

    def _run(self) -> None:
        while True:
            with contextlib.suppress(_GivenUp):
                return self._serve()
            self.has_woken = True

    def _serve(self) -> None:
        for result, function in iter(self._calls.get, None):
            if result.set_running_or_notify_cancel():
                try:
                    result.set_result(function())
                except _GivenUp:
                    raise
                except BaseException as error:
                    result.set_exception(error)
