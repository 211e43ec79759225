"""Leader election: decides when a standby coordinator may claim the lead.

There is no vote. A coordinator leads by appending the next generation to the commit log, and the log accepts only one
writer for each entry. Claiming too soon is therefore safe, but it aborts a healthy generation. So a standby waits until
most of the mesh reports having no leader, and standbys take turns. With the coordinators A, B and C:

    0.0 s   A's machine loses power
    5.0 s   the agents' leases expire, and they tell B and C that they have no leader
    5.5 s   B, which has index 1, appends the next generation and sends assignments
    5.6 s   the agents tell C that they are led again, so C does not claim the lead at 6.0 s

If A was only paused, the log refuses its next write, and it becomes a standby.

A leader that is cut off from only a few machines keeps most of the mesh, and cannot run it. So a standby also claims
the lead once it has seen a whole mesh stand idle for 10 s, of which some machine has no leader.

Two coordinators may each reach a whole mesh, and see nothing of the other's. They would take turns for ever, so one
that is replaced again and again, with no commit of its own in between, waits twice as long each time. That wait ends
as soon as an agent of the rival's says that it has lost its leader, or else once the log has stood still for 8 s. For
that, a coordinator that has taken the lead back unseen writes heartbeats to the log while its rival may be waiting.
"""

from meshcut.runtime.protocol.messages import Status, Timing

STAGGER_S = 0.5
"""How much longer each coordinator waits before claiming the lead than the one before it in the list."""
IDLE_MESH_S = 10.0
"""How long the leader has to get the run going without the machines that it cannot reach."""
MOST_DOUBLINGS = 8
LOG_HEARTBEAT_S = 3.0
"""How long a leader with an unseen rival lets the log stand still."""
QUIET_LOG_S = 8.0
"""How long that rival must see the log stand still to take the leader for dead. It doubles each time that was wrong."""


class LeaderElection:
    """The timer with which a coordinator that does not lead decides to claim the lead."""

    def __init__(self, now: float, index: int, timing: Timing) -> None:
        self.known_generation = 0
        """The latest generation that this coordinator has heard of, from an agent or from the log."""
        self._index = index
        self._timing = timing
        self._awake_at = self._not_before = self._leaderless_since = self._idle_since = now
        self._defeats = 0
        """How often it has been replaced since it last committed."""
        self._replaced_generation, self._backs_off_until = 0, now
        """Its generation when it was last replaced, and the end of the longer wait that followed."""
        self._has_claimed_early = False
        """Whether its last claim cut that wait short."""
        self._has_unseen_rival = False
        """Whether it has been replaced, and no agent has told it since that the other is gone."""
        self._log_length, self._quiet_s, self._looks_at = 0, QUIET_LOG_S, now
        """The log's length at the last claim that was refused, and after how long and when to try again."""
        self._beats_until = now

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
            self._not_before = max(self._not_before, now + self._timing.heartbeat_s)
        if not status.led and status.generation > self._replaced_generation:
            self._backs_off_until, self._has_unseen_rival = min(self._backs_off_until, self._not_before), False
        self.known_generation = max(self.known_generation, status.generation)

    def committed(self) -> None:
        """Notes that this coordinator has led for long enough to commit."""
        self._defeats, self._quiet_s, self._has_claimed_early = 0, QUIET_LOG_S, False

    def claim(self, now: float, is_wary: bool = False) -> int | None:
        """Notes a claim. If it is wary or cuts the longer wait short, it returns the length that the log must keep."""
        self._has_claimed_early = now < self._backs_off_until
        longest_wait_s = self._timing.silence_s * 2**MOST_DOUBLINGS
        self._beats_until = now + longest_wait_s * self._has_unseen_rival
        return self._log_length if self._has_claimed_early or is_wary else None

    def needs_heartbeats(self, now: float) -> bool:
        """Returns whether the coordinator that this one has replaced may be waiting for the log to stand still."""
        return now < self._beats_until

    def give_way(self, now: float, rival_generation: int, replaced_generation: int, log_length: int) -> None:
        """Waits after stepping down or losing a claim, because the new leader needs time to reach the agents.

        `replaced_generation` is its own if it led until the rival took over, and otherwise 0.
        """
        self.known_generation = max(self.known_generation, rival_generation)
        self._wait_until(now + self._timing.silence_s)
        if replaced_generation:
            self._replaced_generation, self._has_unseen_rival = replaced_generation, True
            self._backs_off_until = now + self._timing.silence_s * 2 ** min(self._defeats, MOST_DOUBLINGS)
            self._defeats += 1
            self._quiet_s *= 2 if self._has_claimed_early else 1
        self._log_length, self._looks_at = log_length, now + self._quiet_s

    def is_due(self, now: float, is_leaderless: bool, is_idle: bool, is_wary: bool = False) -> bool:
        """Returns whether this coordinator should claim the lead, because the mesh has been without a leader, or idle
        for want of machines that the leader cannot reach, for long enough.

        It `is_wary` if the leader may be training a smaller mesh out of its sight.
        """
        if not is_leaderless:
            self._leaderless_since = max(self._leaderless_since, now)
        if not is_idle:
            self._idle_since = max(self._idle_since, now)
        waits_until = min(self._backs_off_until, self._looks_at)
        turn, idle_since = now - self._index * STAGGER_S, max(self._idle_since, waits_until)
        has_lasted = (is_leaderless and turn >= self._leaderless_since) or turn >= idle_since + IDLE_MESH_S
        return has_lasted and turn >= max(self._not_before, self._looks_at if is_wary else waits_until)

    def _wait_until(self, moment: float) -> None:
        self._not_before, self._idle_since = max(self._not_before, moment), max(self._idle_since, moment)
