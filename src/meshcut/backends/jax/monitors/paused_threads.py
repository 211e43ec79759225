"""Finds a thread of this process that has stopped while the others run on.

The worker's heartbeats come from one thread, and would continue although XLA or its collectives had stopped. A
thread counts as paused if a signal or a debugger has stopped it, or if it sleeps on inside Gloo although it was due to
wake (native/gloo/waits.h). One that only waits for a core does not.
"""

import os
import time

from meshcut import _gloo
from meshcut.system.threads import thread_states

SAMPLE_EVERY_S = 0.02


class PausedThreads:
    """Measures for how long, without a break, some thread of this process has been paused."""

    def __init__(self) -> None:
        self._paused_s = 0.0
        self.all_ran_at = time.monotonic()
        """The latest time at which no thread was paused. Leases rest on this, so it leaves nothing out."""

    def sample(self, elapsed_s: float) -> float:
        """Looks at every thread, `elapsed_s` after the last sample, and returns the length of the pause so far."""
        overdue, threads = _gloo.overdue_threads(), thread_states(os.getpid())
        is_paused = any(thread.paused or (thread.id in overdue and not thread.runnable) for thread in threads)
        self._paused_s = self._paused_s + elapsed_s if is_paused else 0.0
        if not is_paused:
            self.all_ran_at = time.monotonic()
        return self._paused_s

    def stays_paused(self, seconds: float) -> bool:
        """Returns whether every sample finds a paused thread for this long.

        One sample proves nothing. A thread that was overdue for want of a core may have run, and gone to sleep again,
        by the time that its state is read.
        """
        deadline = time.monotonic() + seconds
        while (is_paused := self.sample(SAMPLE_EVERY_S) > 0) and time.monotonic() < deadline:
            time.sleep(SAMPLE_EVERY_S)
        return is_paused
