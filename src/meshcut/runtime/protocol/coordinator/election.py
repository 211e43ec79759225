"""When a coordinator that has rivals may claim the lead. Claiming too soon is safe, but aborts a healthy generation."""

from meshcut.runtime.protocol.messages import Status, Timing

STAGGER_S = 0.5
"""Between one index and the next."""


class LeaderElection:
    def __init__(self, now: float, index: int, timing: Timing) -> None:
        self.known_generation = 0
        """The latest that it has heard of, from an agent or from the log."""
        self._index = index
        self._timing = timing
        self._awake_at = self._leaderless_since = now

    def awake(self, now: float) -> None:
        """After a pause, what it knows and what it reads next are old, and no reason to take over."""
        if now - self._awake_at > 2 * self._timing.heartbeat_s:
            self._wait_until(now + self._timing.heartbeat_s)
        self._awake_at = now

    def hear(self, now: float, status: Status) -> None:
        """The first agent to follow a new leader speaks for the others, until they have had time to say so."""
        if status.led and status.generation > self.known_generation:
            self._wait_until(now + self._timing.heartbeat_s)
        self.known_generation = max(self.known_generation, status.generation)

    def give_way(self, now: float, rival_generation: int) -> None:
        """Whoever leads now needs time to reach the agents."""
        self.known_generation = max(self.known_generation, rival_generation)
        self._wait_until(now + self._timing.silence_s)

    def is_due(self, now: float, is_leaderless: bool) -> bool:
        if not is_leaderless:
            self._wait_until(now)
        return is_leaderless and now >= self._leaderless_since + self._index * STAGGER_S

    def _wait_until(self, moment: float) -> None:
        self._leaderless_since = max(self._leaderless_since, moment)
