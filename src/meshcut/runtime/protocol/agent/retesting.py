"""Finds out whether a machine that was replaced for being slow has recovered. As a spare it runs no step to show that.

So it times its cores as soon as it has been replaced, and then once a minute. What counts is how much faster they have
become, which needs no comparison between processors. Slowness of any other kind lasts until its agent is restarted.
"""

import math
from collections import deque

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m

EVERY_S = 60.0
TESTS_IN_A_ROW = 3
"""The worst of this many counts, since slowness comes and goes."""


class Retesting:
    """The agent's policy for `Status.speedup`. It appends to the agent's `effects`."""

    def __init__(self, effects: list[s.Effect]) -> None:
        self._effects = effects
        self._first_rate: float | None = None
        self._rates = deque[float](maxlen=TESTS_IN_A_ROW)
        self._due_at = -math.inf

    @property
    def speedup(self) -> float:
        """How many times as fast its cores are as when it was replaced."""
        if not self._first_rate or len(self._rates) < TESTS_IN_A_ROW:
            return 1.0
        return min(self._rates) / self._first_rate

    def follow(self, now: float, assignment: m.Assignment) -> None:
        """Asks for a test if one is due."""
        if assignment.ranks or assignment.slowness == 1:
            self._first_rate, self._due_at = None, -math.inf
            self._rates.clear()
        elif now >= self._due_at:
            self._due_at = now + EVERY_S
            self._effects.append(s.TimeCores())

    def timed(self, result: s.CoresTimed) -> None:
        """Takes a test's result, unless the machine has got ranks since it was asked for."""
        if self._first_rate:
            self._rates.append(result.rate)
        elif self._due_at > -math.inf:
            self._first_rate = result.rate
