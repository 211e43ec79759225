"""Tells the user what a run is waiting for: once it has lasted a while, and once only."""

from meshcut.runtime.protocol.events import Effect, Record

PATIENCE_S = 2.0


class WaitNotice:
    def __init__(self, effects: list[Effect]) -> None:
        self._effects = effects
        self._reason: str | None = None
        self._say_at = float("inf")

    def because(self, now: float, reason: str) -> None:
        if reason != self._reason:
            self._reason, self._say_at = reason, now + PATIENCE_S
        elif now >= self._say_at:
            self._say_at = float("inf")
            self._effects.append(Record("waiting", {"reason": reason}))

    def over(self) -> None:
        self._reason = None
