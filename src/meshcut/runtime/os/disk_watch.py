"""Tells a disk that is stuck from a thread that is hung. The first is reported and waited for; the second aborts."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar, cast

from meshcut.commits import Disk
from meshcut.system import processes, transfers

T = TypeVar("T")

POLL_S = 0.01
MIN_PROGRESS_CPU_S = 0.002
"""A thread that only wakes to go back to sleep uses less processor time than this between two heartbeats."""


class DiskTimer:
    """Wraps a Disk, and knows for how long each thread has been inside one of its calls."""

    def __init__(self, disk: Disk) -> None:
        self.disk = cast(Disk, self)
        """The timed disk, to be used in place of the wrapped one."""
        self.calls_finished = 0
        self._wrapped = disk
        self._began_at: dict[int, float] = {}

    def __getattr__(self, name: str) -> Callable[..., Any]:
        method = getattr(self._wrapped, name)

        def timed(*arguments: Any, **keywords: Any) -> Any:
            thread = threading.get_native_id()
            is_nested = thread in self._began_at  # Then it shows that the outer call is getting further.
            self._began_at[thread] = time.monotonic()
            try:
                return method(*arguments, **keywords)
            finally:
                if not is_nested:
                    del self._began_at[thread]
                self.calls_finished += 1
                transfers.advance(0)  # A sync that has returned is progress too.

        return timed

    def is_calling(self, thread: int) -> bool:
        """Returns whether the thread with this kernel id has begun a call that has not returned."""
        return thread in self._began_at

    def longest_call_s(self) -> float:
        """Returns the age of the oldest call that has not returned, or 0 if there is none."""
        now = time.monotonic()
        return now - min(self._began_at.copy().values(), default=now)


class WriterWatchdog:
    """Measures for how long a thread that writes to a disk has been hung, which means stopped outside the disk.

    The thread is making progress if it wakes in `take`, finishes a disk call or uses processor time. It is excused
    while it waits for a core or for the disk. Any other time counts as hung, even when it has nothing to write: an idle
    thread wakes several times a second, so a hang is found before the next save needs the thread.
    """

    def __init__(self, timer: DiskTimer, heartbeat_s: float) -> None:
        self._timer = timer
        self._heartbeat_s = heartbeat_s
        self._thread: processes.OwnThread | None = None
        self._ticks = 0
        self._progress = -1
        self._cpu_s = self._hung_s = 0.0
        self._checked_at = self.confirmed_alive_at = time.monotonic()
        """The latest time at which the thread was certainly not hung, as of the last call of `hung_s`."""

    def take(self, jobs: queue.Queue[T]) -> T:
        """Waits for the next job. The thread that calls this is the one that is watched."""
        self._thread = self._thread or processes.OwnThread()
        while True:
            self._ticks += 1
            with contextlib.suppress(queue.Empty):
                return jobs.get(timeout=self._heartbeat_s / 2)

    def wait_until(self, condition: Callable[[], bool]) -> None:
        """Lets the watched thread wait for other machines, which is no hang of its own."""
        while not condition():
            self._ticks += 1
            time.sleep(POLL_S)

    def hung_s(self) -> float:
        """Returns a lower bound on how long the thread has been hung. Another thread calls this with each heartbeat."""
        now, last_checked_at = time.monotonic(), self._checked_at
        # A longer gap means that the whole process was paused, which the agent judges for itself.
        elapsed_s, self._checked_at = min(now - self._checked_at, 1.5 * self._heartbeat_s), now
        if self._thread is None:
            self.confirmed_alive_at = now
            return 0.0
        progress, cpu_s = self._ticks + self._timer.calls_finished, self._thread.cpu_s()
        if progress != self._progress or cpu_s - self._cpu_s >= MIN_PROGRESS_CPU_S:
            self._hung_s, self.confirmed_alive_at = 0.0, last_checked_at
        elif self._is_excused(self._thread):
            self.confirmed_alive_at = now
        else:
            self._hung_s += elapsed_s
        self._progress, self._cpu_s = progress, cpu_s
        return self._hung_s

    def _is_excused(self, thread: processes.OwnThread) -> bool:
        activity = thread.activity()
        if activity is processes.Activity.SLEEPING:  # This is how NFS, FUSE and libraries that retry wait for a disk.
            return self._timer.is_calling(thread.id)
        return activity is not processes.Activity.INTERRUPTED
