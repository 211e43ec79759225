"""Tells the user what a run is waiting for, such as missing machines or an unreachable commit log."""

from meshcut.runtime.protocol.events import Effect, Record

PATIENCE_S = 2.0
"""A wait that is shorter than this is routine, and is not reported."""


class WaitNotice:
    """Records one `waiting` event for each reason that persists."""

    def __init__(self, effects: list[Effect]) -> None:
        self._effects = effects
        self._reason: str | None = None
        self._say_at = float("inf")

    def because(self, now: float, reason: str) -> None:
        """Notes that the run is waiting for this reason now. Call it repeatedly while the wait lasts."""
        if reason != self._reason:
            self._reason, self._say_at = reason, now + PATIENCE_S
        elif now >= self._say_at:
            self._say_at = float("inf")
            self._effects.append(Record("waiting", {"reason": reason}))

    def over(self) -> None:
        """Notes that the run is no longer waiting."""
        self._reason = None
