"""Measures what saves take from the steps, by comparing the steps beside a save with the others.

The machines report an upper bound, which counts all of a save's time on their cores and links. A large save mostly uses
what the steps leave idle, and an interval that rested on the bound would be several times too long. A small save's
cost is lost in the steps' noise, so there the bound stays (journal/commit-interval.md).
"""

import math
from collections import deque

LEAST_QUIET_STEPS, RECENT_QUIET_STEPS = 3, 20
RECENT_SAVES = 3
LEAST_SHARE = 0.1
"""A save is taken to cost at least this share of the bound, whatever the steps seem to show."""


class SaveCost:
    """The times of recent steps, with and without a save beside them."""

    def __init__(self) -> None:
        self._quiet_s: deque[float] = deque(maxlen=RECENT_QUIET_STEPS)
        self._earlier: deque[tuple[float, float]] = deque(maxlen=RECENT_SAVES - 1)
        """What each save before the last has added to the steps, and the variance of that figure."""
        self._steps, self._seconds = 0, 0.0
        """The steps beside the last save."""
        self._save: int | None = None

    def time_steps(self, steps: int, seconds: float, save: int | None) -> None:
        """Takes some steps that have just finished. `save` is the step of the newest save that ran beside them."""
        if save is None:
            self._quiet_s.append(seconds / steps)
            return
        if save != self._save:
            self._earlier.extend(self._last())
            self._save, self._steps, self._seconds = save, 0, 0.0
        self._steps, self._seconds = self._steps + steps, self._seconds + seconds

    def forget_steps(self) -> None:
        """Notes that later steps may be quicker or slower, since they run on other machines."""
        self._earlier.extend(self._last())
        self._save, self._steps = None, 0
        self._quiet_s.clear()

    def within(self, bound_s: float) -> float:
        """Returns what a save costs. The measurement counts with its standard error added."""
        if not (saves := [*self._earlier, *self._last()]):
            return bound_s
        added_s, variance = map(sum, zip(*saves, strict=True))
        return min(max((added_s + math.sqrt(variance)) / len(saves), LEAST_SHARE * bound_s), bound_s)

    def _last(self) -> list[tuple[float, float]]:
        if not self._steps or (count := len(self._quiet_s)) < LEAST_QUIET_STEPS:
            return []
        usual_s = sum(self._quiet_s) / count
        variance = sum((each - usual_s) ** 2 for each in self._quiet_s) / (count - 1)
        return [(self._seconds - self._steps * usual_s, variance * (self._steps + self._steps**2 / count))]
