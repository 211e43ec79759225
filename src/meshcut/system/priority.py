"""Decides which of a machine's threads get a core first: heartbeats and the agent, then steps and saves."""

import contextlib
import os

CROWDED_NICENESS = 10
"""Where workers outnumber cores they compute at this niceness, so that heartbeats and the agent come first."""


def workers_niceness(workers_per_core: float) -> int:
    """Returns how much nicer than their agent the workers compute."""
    return CROWDED_NICENESS if workers_per_core > 1 else 0


def stay_behind_steps(niceness: int = 0) -> None:
    """Makes the calling thread, and those that it starts, this much nicer, and keeps them from preempting on waking.

    Copies are as nice as the workers. If nicer, a busy machine's would hold up commits (journal/copies-give-way.md).
    """
    with contextlib.suppress(OSError):  # A thread of idle priority may not leave that.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(niceness)
