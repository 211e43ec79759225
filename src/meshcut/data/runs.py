"""Runs a loop once, from some start: in a fork if it can, and otherwise in this process."""

import collections
import contextlib
import functools
import time
from collections.abc import Callable, Generator
from typing import Any

from meshcut.data.forks import POLL_S, Died, Fork
from meshcut.data.items import END, Aim, Given, Position
from meshcut.data.kept_generators import Drawn, global_generators, kept_by
from meshcut.data.placing import making, own_block
from meshcut.data.records import detached
from meshcut.data.variables import Variables
from meshcut.errors import DataFault

_MOST_AT_ONCE, _ENOUGH_S = 64, 0.005
"""Exchanging the generators takes 0.4 ms, so quick records are read many at a time. That changes no record."""
_MOST_TOLD = 100
_IDLE_S = 60.0
"""A fork that was wanted only for the shapes of some batches ends after so long without a request."""
_NO_MORE = "The data has no further batch."

Giving = Callable[[Aim], Generator[Given, None, None]]


class Run:
    """The items of a loop, from the first that reaches an aim. Without `here`, it runs in a fork.

    `here` has the user's data, if the loop may draw or remember anything.
    """

    def __init__(self, giving: Giving, aim: Position, is_forked: bool, here: tuple[Any, ...] = ()) -> None:
        self.aim, self._told, self._waiting = Aim(aim), 0, collections.deque[Given | Exception]()
        self.fork: Fork | None = None
        self._latest: Position | None = None
        """That after the last item which has come from a fork."""
        if is_forked:
            block = own_block()
            items = functools.partial(_in_a_fork, giving, self.aim)
            self._forked = functools.partial(Fork, items, _IDLE_S if block and block.number is None else None)
            self.fork = self._forked()
        else:
            self._items, self._at_once = giving(self.aim), 1
            self._variables = Variables(here)
            with self._variables.in_use():
                self._drawn = Drawn([*global_generators(), *kept_by(here, with_samplers=True)] if here else [])
            self._states = self._drawn.states()

    @property
    def has_forgotten(self) -> bool:
        """Whether it runs here, and the user's variables are as they were. It is exact at the end of a pass."""
        return not self.fork and self._variables.are_as_at_first

    def is_ready(self, patience_s: float = 0.0) -> bool:
        """Waits for the next item."""
        if self._waiting or not self.fork:
            return True
        try:
            while not self._waiting and self.fork.is_ready(patience_s):
                self._take_from(self.fork)
        except Died:
            if not self.fork.has_lacked_a_copy:
                raise
            if self._latest and not self.aim.is_beyond(self._latest):
                self.aim.move_to(self._latest)
            self.fork = self._forked()
        return bool(self._waiting)

    def peek(self, on_progress: Callable[[bool], None]) -> Given:
        """Returns the next item. `on_progress` hears of the records that are passed over on the way."""
        while not (self._waiting or self.is_ready(POLL_S)):
            self.tell_progress(on_progress)
        if not self._waiting:
            self.aim.on_count = functools.partial(on_progress, True)
            try:
                self._waiting.extend(self._read_here())
            finally:
                self.aim.on_count = bool
        if isinstance(first := self._waiting[0], Exception):
            raise first
        return first

    def take(self, on_progress: Callable[[bool], None]) -> Given:
        """Returns the next item, and goes on."""
        given = self.peek(on_progress)
        self._waiting.popleft()
        return given

    def tell_progress(self, on_progress: Callable[[bool], None], is_behind: bool = True) -> None:
        told, self._told = self._told, self.aim.passed_over
        if self.fork and self._told > told:
            self.fork.note_progress()
        for _ in range(min(self._told - told, _MOST_TOLD)):
            on_progress(is_behind)

    def _take_from(self, fork: Fork) -> None:
        try:
            record, digests, after, mark = fork.take()
        except StopIteration:
            raise DataFault(_NO_MORE) from None
        at = Position(*after)
        if not self._latest or self._latest.is_before(at):
            self._latest = at
            self._waiting.append(Given(record, digests, at, mark))
        elif at[:2] == self._latest[:2] and not at.agrees_with(self._latest):  # A new fork has come to the old one's.
            raise DataFault("The data gives other records when it is read again. Its files must stay the same.")

    def _read_here(self) -> list[Given | Exception]:
        """An error waits until the records before it have been given. So does the next pass."""
        found, began = list[Given | Exception](), time.monotonic()
        with self._drawn.restored(), self._variables.in_use() if self._states else contextlib.nullcontext():
            self._drawn.put(self._states)
            try:
                for given in self._items:
                    found.append(given if given.record is END else given._replace(record=detached(given.record)))
                    if given.record is END or len(found) >= self._at_once:
                        break
            except Exception as error:
                found.append(error)
            self._states = self._drawn.states()
        if self._states and time.monotonic() - began < _ENOUGH_S:
            self._at_once = min(2 * self._at_once, _MOST_AT_ONCE)
        if not found:
            raise DataFault(_NO_MORE)
        return found


def _in_a_fork(giving: Giving, aim: Aim) -> Generator[tuple[Any, ...], None, None]:
    """Plain tuples are pickled several times as fast."""
    with making(None):
        for record, digests, after, mark in giving(aim):
            yield record, digests, tuple(after), mark
