"""Measures for how long storage has made no progress, which limits the wait of those who have been told to stop.

A run waits for a hung mount or an absent bucket with no limit, since it loses nothing by that. A stop needs one more
commit, and so would wait for ever too. A save that is only slow is always waited for.
"""

from meshcut.runtime.protocol.coordinator.leadership import Leadership
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.events import WriteCommit
from meshcut.runtime.protocol.messages import Slowdown


class StorageStalls:
    """The leader's view of the longest wait for the commit log or for a working machine's disk."""

    def __init__(self, lead: Leadership, membership: Membership, log_queue: LogWriteQueue) -> None:
        self.worst: Slowdown | None = None
        """That wait as of the last tick, if it had lasted long enough to report."""
        self.disk_stuck_at = float("-inf")
        """When a working machine last reported such a wait for its disk."""
        self.is_transferring = False
        """Whether some machine's save, copy or restore was getting further at the last tick."""
        self._lead, self._membership, self._log_queue = lead, membership, log_queue

    def has_lasted(self, seconds: float, since: float) -> bool:
        """Returns whether one wait has gone on for this long after the given time."""
        return self.worst is not None and min(self.worst.lasted_s, self._lead.now - since) >= seconds

    @property
    def is_log_idle(self) -> bool:
        """Whether nothing is being asked of the log."""
        return self._log_queue.idle

    @property
    def is_log_at_work(self) -> bool:
        """Whether a commit is being written."""
        return self._log_queue.has(WriteCommit)

    def watch(self) -> None:
        """Finds the longest wait."""
        lead = self._lead
        self.is_transferring = any(member.status.is_transferring for member in self._membership.members.values())
        waits = [stall for member in self._membership.working if (stall := member.status.disk_stall)]
        if waits:
            self.disk_stuck_at = lead.now
        if (log_s := self._log_queue.stuck_s(lead.now)) >= lead.config.timing.slow_s:
            waits.append(Slowdown("the coordinator has waited for the commit log", log_s, is_stuck=True))
        self.worst = max(waits, key=lambda wait: wait.lasted_s, default=None)
