"""Finds where the calls of a source first go back, as those of `source(n % 100)` do after call 99.

A source that is moved to its place must still take only the rows that the job names. If the run has had 40 rows, and
goes on at call 10 with 2 rows a call, the calls 10 to 89 take the rows 40 to 199. Call 90 then begins again at row 0.
"""

import time
from collections.abc import Callable, Collection

from meshcut.places import HandOver
from meshcut.turns import LEAST_PROBED, MOST_PROBED, Calls, Name, Probed, probe

LONGEST_EPOCH = 2**32
SLOW_S = 0.25
SLOWING = 8
"""A command looks no further once batches take `SLOW_S`, and this many times as long as the first."""


class Epochs:
    """Looks ever further ahead from one batch. Each look goes twice as far as the last, so it passes over no end."""

    def __init__(
        self, batch: Callable[[int], object], first: int, called: Collection[Calls], hand_over: HandOver | None = None
    ) -> None:
        self.found: dict[Name, int] = {}
        """The `Offset.epoch` of each source that has been seen to go back."""
        self._batch, self._hand_over = batch, hand_over
        rarest = max((each.batch // each.first for each in called if each.first > 0), default=0)
        self._first, self._longest_gap = first, LEAST_PROBED + max(8 * len(called), min(4 * rarest, MOST_PROBED))
        self._latest: dict[Name, Calls | None] = {}
        self._passed: dict[tuple[Name, int], int] = {}
        """The batch that `look_past` has last looked past."""
        self._probed: dict[int, Probed] = {}
        self._times_s: dict[int, float] = {}

    def _look(self, name: Name, is_far_enough: Callable[[Calls], bool]) -> Calls | None:
        """Returns the furthest calls of a source that it has seen, or None if they have gone back or ceased."""
        if name not in self._latest:
            self._latest[name] = self._next_calls(name, self._first)
        while (latest := self._latest[name]) and latest.batch < LONGEST_EPOCH and not is_far_enough(latest):
            number = max(2 * latest.batch - self._first, latest.batch + 1)
            if (later := self._next_calls(name, number)) and later.first < latest.first:
                self.found[name], later = self._last_rise(name, latest, number).stop, None
            self._latest[name] = later
        return latest

    def look_past(self, name: Name, batch: int, more: int) -> None:
        """Looks as far as a batch, and then until a source has had so many more calls."""
        if self._latest.get(name, True) and self._passed.get((name, more), -1) < batch:
            self._look(name, lambda calls: calls.batch >= batch)
            later = (each[name] for number, each in sorted(self._probed.items()) if number >= batch and name in each)
            if reached := next(later, None):
                self._look(name, lambda calls: calls.stop >= reached.stop + more)
                self._passed[name, more] = reached.batch

    def look_far(self, name: Name) -> int:
        """Returns a source's `Offset.epoch`. It gives up on a `batch` that takes ever longer as its number grows."""

        def is_slow(calls: Calls) -> bool:
            limit_s = max(SLOW_S, SLOWING * self._times_s[self._first])
            looks.append(self._times_s[calls.batch] > limit_s)
            return all(looks[-2:])  # One slow batch may have been a pause.

        looks = [False]
        self._look(name, is_slow)
        return self.found.get(name, 0)

    def _last_rise(self, name: Name, risen: Calls, fallen: int) -> Calls:
        while fallen - risen.batch > 1:
            calls = self._next_calls(name, middle := (risen.batch + fallen) // 2)
            if calls and calls.batch < fallen and calls.first >= risen.first:
                risen = calls
            else:
                fallen = middle
        return risen

    def _next_calls(self, name: Name, first: int) -> Calls | None:
        found = (self._probe(number).get(name) for number in range(first, first + self._longest_gap))
        return next(filter(None, found), None)

    def _probe(self, number: int) -> Probed:
        if number not in self._probed:
            began_at = time.monotonic()
            self._probed[number] = probe(self._batch, [number], self._hand_over)
            self._times_s[number] = time.monotonic() - began_at
        return self._probed[number]
