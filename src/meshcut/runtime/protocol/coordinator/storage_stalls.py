"""Limits how long those who have been told to stop wait for storage that makes no progress.

A run waits for a hung mount or an absent bucket with no limit, since it loses nothing by that. A stop needs one more
commit, and so would wait for ever too. A save that is only slow is always waited for.
"""

from collections.abc import Iterator

from meshcut.runtime.protocol.coordinator.decisions import Decision, End
from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.messages import Slowdown

LIMITS_OF_A_STOP = 2
"""A stop of the whole run waits for this many stall limits. By default that is the time that `submit` gives it."""


class StorageStalls:
    """The leader's view of the longest wait for the commit log or for a working machine's disk."""

    def __init__(self, lead: Leadership, membership: Membership, log_queue: LogWriteQueue) -> None:
        self.worst: Slowdown | None = None
        """That wait as of the last tick, if it had lasted long enough to report."""
        self.disk_stuck_at = float("-inf")
        """When a working machine last reported such a wait for its disk."""
        self._lead, self._membership, self._log_queue = lead, membership, log_queue

    def has_lasted(self, seconds: float, since: float) -> bool:
        """Returns whether one wait has gone on for this long after the given time."""
        return self.worst is not None and min(self.worst.lasted_s, self._lead.now - since) >= seconds

    def watch(self) -> Iterator[Decision]:
        """Finds the longest wait, and ends a stop that it has held up for too long."""
        lead = self._lead
        waits = [stall for member in self._membership.working if (stall := member.status.disk_stall)]
        if waits:
            self.disk_stuck_at = lead.now
        if (log_s := self._log_queue.stuck_s(lead.now)) >= lead.config.timing.slow_s:
            waits.append(Slowdown("the coordinator has waited for the commit log", log_s, is_stuck=True))
        self.worst = max(waits, key=lambda wait: wait.lasted_s, default=None)
        is_confirmed = lead.running is not None and lead.running.confirming.allows(restarts=False)
        is_waiting = lead.is_stopping and not (lead.has_last_commit and is_confirmed and self._log_queue.idle)
        if is_waiting and self.has_lasted(LIMITS_OF_A_STOP * lead.config.stall_limit_s, lead.stopped_at):
            what = "check the last commit" if lead.has_last_commit and not is_confirmed else "commit"
            yield End(f"Could not {what} before stopping: {self.worst}. Run the same command again to resume.")
