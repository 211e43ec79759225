"""The thread on which a job object makes its batches, in the process that called `train` (see remote_job.py)."""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from meshcut.errors import BadInput

T = TypeVar("T")

LEFT_BEHIND_S = 60.0
"""A run waits this long for a call that an earlier run of the same job has left behind."""


class JobThread(threading.Thread):
    """Runs all of a job's calls, in order. A second call beside a stuck one would find the job's state half updated."""

    _batch: object
    _is_closed: bool

    def __init__(self, batch: object) -> None:
        """`batch` is the job's own function, which tells its threads from those of other jobs."""
        for other in threading.enumerate():
            if isinstance(other, JobThread) and other._is_closed and other._batch is batch:
                other.join(LEFT_BEHIND_S)
                if other.is_alive():
                    raise BadInput(
                        "An earlier run of this job has ended, but its last call for a batch has not returned, and a "
                        "second call beside it could give wrong data. Wait for it, or build the job anew."
                    )
        super().__init__(name="meshcut-batch", daemon=True)
        self._batch, self._is_closed = batch, False
        self._calls = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]()
        self.start()

    def submit(self, function: Callable[[], T]) -> Future[T]:
        """Has the thread call a function."""
        self._calls.put((result := Future[T](), function))
        return result

    def close(self) -> None:
        """Ends the thread once it is idle."""
        self._is_closed = True
        self._calls.put(None)

    def run(self) -> None:
        for result, function in iter(self._calls.get, None):
            if result.set_running_or_notify_cancel():
                try:
                    result.set_result(function())
                except BaseException as error:
                    result.set_exception(error)
