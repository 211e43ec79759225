"""Finds where the calls of a source first go back, as those of `source(n % 100)` do after call 99.

A source that is moved to its place must still take only the rows that the job names. If the run has had 40 rows, and
goes on at call 10 with 2 rows a call, the calls 10 to 89 take the rows 40 to 199. Call 90 then begins again at row 0.
"""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from meshcut.errors import BadInput
from meshcut.places import Offset, Record
from meshcut.turns import MOST_PROBED, Calls, Name, Placed, Probed, probe

LONGEST_EPOCH = 2**32
SLOW_S = 1.0
SLOWING, GROWTH = 8, 1.4
"""A command looks no further once a batch takes `SLOW_S` and 8 times as long as the first, and each look takes more."""
NOT_SEEN = (
    "A source is moved to its place, which is right only if its calls never go back, as in source(n % 1000), before "
    "the run ends. That is not known from batch({number}) on, which {does}. Give --steps {steps} or fewer for now, or "
    "change the batch size in a meshcut.data.Schedule, which looks ahead only as the run goes."
)


class Reach(NamedTuple):
    """How far a command looks."""

    steps: int = LONGEST_EPOCH
    limit_s: float = 0.0
    """If it is not 0, a batch that takes this much longer than the first is interrupted. It may wait for its data."""


def with_present_epochs(batch: Callable[[int], object], record: Record, step: int, reach: Reach) -> Record:
    """Returns a record with the epochs that a job has now, wherever that changes none of the run's past batches."""
    old = record.hand_over
    moved = [(x, offset) for x in record.reached if (offset := old.by_key.get(x.key)) and offset.offset]
    epochs, offsets = Epochs(batch, old.step, [(step, each.calls) for each in record.reached]), dict(old.by_key)
    for place, offset in () if isinstance(batch, Placed) else moved:
        used = max(place.calls + 1, place.calls - (-offset.offset // offset.batch_size))
        if not offset.calls and not 0 < offset.epoch < used:
            epoch = epochs.of((place.key, place.order.hash), offset, reach)
            offsets[place.key] = offset if 0 < epoch < used else replace(offset, epoch=epoch)
    return record if offsets == old.by_key else replace(record, hand_over=replace(old, offsets=tuple(offsets.values())))


class _TooLate(BaseException):
    """Unwinds a batch that is taking too long."""


@contextlib.contextmanager
def _interrupted_after(limit_s: float) -> Iterator[None]:
    def interrupt(*_: object) -> None:
        raise _TooLate

    with contextlib.ExitStack() as stack:
        if limit_s and threading.current_thread() is threading.main_thread():
            stack.callback(signal.signal, signal.SIGURG, signal.signal(signal.SIGURG, interrupt))
            (timer := threading.Timer(limit_s, signal.pthread_kill, [threading.get_ident(), signal.SIGURG])).start()
            stack.callback(timer.cancel)
        yield


class Epochs:
    """Looks ever further ahead from one batch. Each look goes twice as far as the last, so it passes over no end."""

    def __init__(self, batch: Callable[[int], object], first: int, called: Collection[tuple[int, int]]) -> None:
        """`called` has the number of a batch and of its call for each source, which shows how rare they are."""
        self.found: dict[Name, int] = {}
        """The `Offset.epoch` of each source that has been seen to go back."""
        self._batch, self._first = batch, first
        self._rarest = max((-(-number // call) for number, call in called if call > 0), default=1)
        self._longest_gap = 16 + max(8 * len(called), min(8 * self._rarest, MOST_PROBED))
        self._latest: dict[Name, Calls | None] = {}
        self._passed: dict[tuple[Name, int], int] = {}
        """The batch that `look_past` has last looked past."""
        self._limit_s = 0.0
        self._probed: dict[int, Probed] = {}
        self._times_s: dict[int, float] = {}
        self._unreadable: set[int] = set()

    def _look(self, name: Name, is_far_enough: Callable[[Calls], bool], last: int = LONGEST_EPOCH) -> None:
        if name not in self._latest:
            self._latest[name] = self._next_calls(name, self._first)
        while (latest := self._latest[name]) and latest.batch < last and not is_far_enough(latest):
            number = min(max(2 * latest.batch - self._first, latest.batch + 1), last)
            if not (later := self._next_calls(name, number)) or later.first < latest.first:
                risen, later = self._last_rise(name, latest, number), None
                if (after := self._next_calls(name, risen.batch + 1)) and after.first < risen.first:
                    self.found[name] = risen.stop
            self._latest[name] = later

    def look_past(self, name: Name, batch: int, more: int) -> None:
        """Looks as far as a batch, and then until a source has had so many more calls."""
        if self._latest.get(name, True) and self._passed.get((name, more), -1) < batch:
            self._look(name, lambda calls: calls.batch >= batch)
            later = (each[name] for number, each in sorted(self._probed.items()) if number >= batch and name in each)
            if reached := next(later, None):
                self._look(name, lambda calls: calls.stop >= reached.stop + more)
                self._passed[name, more] = reached.batch

    def of(self, name: Name, offset: Offset, reach: Reach) -> int:
        """Returns a source's `Offset.epoch`, if its end matters to a command. It raises if it cannot look that far."""

        def refusal(number: int, does: str) -> BadInput:
            return BadInput(NOT_SEEN.format(number=number, does=does, steps=max(number - ahead, self._first)))

        def require_no_slowing(calls: Calls) -> bool:
            looks.append(self._times_s[calls.batch])
            is_slow = looks[-1] > max(SLOW_S, SLOWING * self._times_s[self._first])
            if is_slow and looks[3:] and all(GROWTH * one < later for one, later in itertools.pairwise(looks[-4:])):
                raise refusal(calls.batch + 1, "takes ever longer")
            return False

        looks: list[float] = []
        ahead = (offset.offset // offset.batch_size + 2) * self._rarest + 1 if offset.offset > 0 else 0
        self._limit_s = 0.0
        self._probe(self._first)
        self._limit_s = reach.limit_s and reach.limit_s + SLOWING * self._times_s[self._first]
        try:
            self._look(name, require_no_slowing, min(reach.steps + ahead - 1, LONGEST_EPOCH))
        except _TooLate:
            latest = self._latest.get(name)
            raise refusal(latest.batch + 1 if latest else self._first, "may have to wait for its data") from None
        stop = 1 + max((number for number, calls in self._probed.items() if name in calls), default=-1)
        if name not in self.found and stop < reach.steps and stop in self._unreadable:
            raise refusal(stop, "cannot read its data yet")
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

    def _make(self, number: int) -> object:
        try:
            return self._batch(number)
        except OSError:
            self._unreadable.add(number)
            raise

    def _probe(self, number: int) -> Probed:
        if number not in self._probed:
            began_at = time.monotonic()
            with _interrupted_after(self._limit_s):
                self._probed[number] = probe(self._make, [number])
            self._times_s[number] = time.monotonic() - began_at
        return self._probed[number]
