"""Leader election: decides when a standby coordinator may claim the lead.

There is no vote. A coordinator leads by appending the next generation to the commit log, and the log accepts only one
writer for each entry. Claiming too soon is therefore safe, but it aborts a healthy generation. So a standby waits until
most of the mesh reports having no leader, and standbys take turns. With the coordinators A, B and C:

    0.0 s   A's machine loses power
    5.0 s   the agents' leases expire, and they tell B and C that they have no leader
    5.5 s   B, which has index 1, appends the next generation and sends assignments
    5.6 s   the agents tell C that they are led again, so C does not claim the lead at 6.0 s

If A was only paused, the log refuses its next write, and it becomes a standby.
"""

from meshcut.runtime.protocol.messages import Status, Timing

STAGGER_S = 0.5
"""How much longer each coordinator waits before claiming the lead than the one before it in the list."""


class LeaderElection:
    """The timer with which a coordinator that does not lead decides to claim the lead."""

    def __init__(self, now: float, index: int, timing: Timing) -> None:
        self.known_generation = 0
        """The latest generation that this coordinator has heard of, from an agent or from the log."""
        self._index = index
        self._timing = timing
        self._awake_at = self._leaderless_since = now

    def awake(self, now: float) -> None:
        """Notes that the process is running.

        After a pause it waits for fresh statuses, since those it has are stale.
        """
        if now - self._awake_at > 2 * self._timing.heartbeat_s:
            self._wait_until(now + self._timing.heartbeat_s)
        self._awake_at = now

    def hear(self, now: float, status: Status) -> None:
        """Takes a status. If it reveals a new leader, the other agents get a heartbeat's time to confirm that."""
        if status.led and status.generation > self.known_generation:
            self._wait_until(now + self._timing.heartbeat_s)
        self.known_generation = max(self.known_generation, status.generation)

    def give_way(self, now: float, rival_generation: int) -> None:
        """Waits after stepping down or losing a claim, because the new leader needs time to reach the agents."""
        self.known_generation = max(self.known_generation, rival_generation)
        self._wait_until(now + self._timing.silence_s)

    def is_due(self, now: float, is_leaderless: bool) -> bool:
        """Returns whether the mesh has been without a leader for long enough that this coordinator should claim it."""
        if not is_leaderless:
            self._wait_until(now)
        return is_leaderless and now >= self._leaderless_since + self._index * STAGGER_S

    def _wait_until(self, moment: float) -> None:
        self._leaderless_since = max(self._leaderless_since, moment)
