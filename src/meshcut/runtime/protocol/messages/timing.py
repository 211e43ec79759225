"""The protocol's periods and timeouts."""

import msgspec


class Timing(msgspec.Struct, frozen=True):
    """The protocol's periods and timeouts, in seconds. Together they keep the promise to abort within 10 s."""

    heartbeat_s: float = 0.5
    """The period of workers' heartbeats and of agents' statuses."""
    silence_s: float = 5.0
    """A process with no sign of life for this long has failed. A brief pause of its judge does not count."""
    link_silence_s: float = 7.5
    """A link between workers that has delivered no packet for this long is cut. A congested link needs every chance, so
    this is as long as leases allow: they end `abort_by_s` after that packet in any case.
    """
    abort_by_s: float = 9.0
    """No lease extends further than this past the oldest sign of life in the mesh. So timeouts cannot add up when a
    second fault delays the news of the first.
    """
    deadlock_s: float = 6.5
    """A step on which no worker has made progress for this long is deadlocked."""
    slow_s: float = 6.0
    """A disk call, a save or a batch that holds up the run for this long is reported in a `slow` event."""
    grace_s: float = 60.0
    """A paused worker is replaced at once, but it gets this long to wake and report its abort before it is killed."""
    successor_s: float = 8.0
    """An agent that was told to stop, and has lost its leader with steps uncommitted, waits this long for another."""
    drain_s: float = 60.0
    """An agent that was told to stop waits this long for a machine that can take its copies."""

    @property
    def wakeup_s(self) -> float:
        """How often a waiting thread wakes, so that every heartbeat finds its progress counter changed."""
        return self.heartbeat_s / 2

    def brief_pause_s(self, gap_s: float) -> float:
        """Returns how long a process was paused, given a gap between its ticks, or 0 if that is long enough to be a
        fault.
        """
        return gap_s - self.heartbeat_s if 2 * self.heartbeat_s < gap_s < self.silence_s else 0.0


STEP_DEADLINE_S = 3600.0
"""The default limit on how long a worker may stay busy without finishing a load, a restore, a step or a save."""
STALL_LIMIT_S = 60.0
"""The default for how long a machine may be stuck on its disk or on a batch before a spare takes its ranks."""
