"""Has a job make its batches as a run does, from the run's cursor.

reading = Reading(job.batch, cursor)
with reading.batch(n) as made:
    batch = job.batch(n)
    ...                             # load the rows that this machine needs
reached = made.reached()
"""

import contextlib
import functools
import itertools
import secrets
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from meshcut.data import looping
from meshcut.data.cursor import Cursor, Reached, furthest
from meshcut.data.feed import Feed
from meshcut.data.placing import Making, making
from meshcut.data.reader import Draw, Reader, was_taken_apart
from meshcut.data.sources import Source, has_own_call
from meshcut.errors import DataFault


@dataclass(frozen=True, eq=False)
class Through:
    """One of Meshcut's own wrappers of a `batch` function. It makes batch n from that function's batch n."""

    inner: Callable[[int], Any]
    wrapper: Callable[[int], Any]

    @property
    def shape_changes(self) -> Any:
        """Those of the function that it wraps."""
        return getattr(self.inner, "shape_changes", ())

    def __call__(self, step: int) -> Any:
        return self.wrapper(step)


def unwrapped(batch: object) -> object:
    """Returns the `batch` that the user has given to a job."""
    return unwrapped(batch.inner) if isinstance(batch, Through) else batch


def feed_of(batch: object) -> Feed | None:
    """Returns the feed that is a job's `batch`, or None if that is a plain function."""
    inner = unwrapped(batch)
    return inner if isinstance(inner, Feed) and not has_own_call(inner) else None


class Reading:
    """Makes a run's batches from a cursor on. It keeps its streams open, apart from those of any other reading."""

    def __init__(self, batch: object, cursor: Cursor, on_progress: Callable[[bool], None] | None = None) -> None:
        self.cursor, self._feed, self._on_progress = cursor, feed_of(batch), on_progress
        self.key = secrets.token_hex(8)
        """Tells it from other readings, for a process that makes its batches for it."""
        self._reader: Reader | None = None
        self._fingerprint = functools.cache(lambda source: source.hash_records())
        self._checked: set[str] = set()

    def go_on_from(self, cursor: Cursor) -> None:
        """Takes another cursor of the same run. A lane that has recently been at its place need not be opened again."""
        if self._reader:
            self._reader.go_on_from(cursor)
        self.cursor, self._checked = cursor, set()

    def settle(self) -> None:
        """Waits until any skip that has led to its batches is proved. It raises if one was wrong."""
        for each in looping.loops_of(self.key):
            each.settle()

    def can_make(self, number: int) -> bool:
        """Returns whether a batch does not lie before the cursor."""
        return number >= self.cursor.last_read

    @contextlib.contextmanager
    def batch(self, number: int, settles: bool = False) -> Iterator["Made"]:
        """Runs a block in which the job's `batch(number)` is the run's. If it `settles`, it ends only after that."""
        draws: list[Draw] = []

        def make() -> Any:
            assert self._feed
            self._reader = self._reader or Reader(self._feed.stages, self.cursor, self._on_progress)
            for name in self._reader.slots(number):
                self._fingerprint(self._reader.stage_of(number).sources[name])  # This is where a job may read its data.
                if name not in self._checked:
                    self._require_same_records(self._feed, name)
            draws.append(Draw(self._reader, number))
            return self._feed.batch_of(draws[-1], self.cursor.seed)

        block = Making(number, self.cursor, self._feed, make, self._on_progress, self.key, settles)
        with making(block):
            yield Made(block, draws, self._fingerprint)
            if settles:
                self.settle()

    def _require_same_records(self, feed: Feed, name: str) -> None:
        standing = self.cursor.sources.get(name)
        known = itertools.chain([None], map(self._fingerprint, feed.sources_of(name)))
        is_old = standing and was_taken_apart(standing.form, feed.sources_of(name)[0])
        if standing and not is_old and standing.fingerprint not in known:
            raise DataFault(f'"{name}" has other records than it had before. Its files must stay the same.')
        self._checked.add(name)


@dataclass(frozen=True)
class Made:
    """One batch of a reading."""

    block: Making
    _draws: list[Draw]
    _fingerprint: Callable[[Source], int]

    def reached(self) -> Reached:
        """Returns the places that the rows which have been loaded have come to."""
        drawn = (Reached(draw.reached(self._fingerprint)) for draw in self._draws)
        both = Cursor().after([*drawn, *self.block.elsewhere])
        is_unproven = any(x.is_unproven for x in looping.loops_of(self.block.reading))
        is_unproven |= any(x.is_unproven for x in self.block.elsewhere)
        return Reached(both.sources, furthest([*both.called, *self.block.called]), is_unproven)


class Interleaved:
    """Makes a job's batches in turn for a caller, who gives other batches in between. Those take nothing from a feed.

    It begins at the batch `first`.
    """

    def __init__(self, batch: object, cursor: Cursor, first: int) -> None:
        self._reading, self._cursor, self._next = Reading(batch, cursor), cursor, first
        self._latest: tuple[int, Reached] | None = None
        """The latest batch that has been made, which counts once the run has gone past it."""

    def note_given(self, number: int) -> None:
        """Notes that the caller gives this batch, perhaps after the job's own was refused."""
        if self._latest and self._latest[0] == number:
            self._latest = None

    @contextlib.contextmanager
    def batch(self, number: int) -> Iterator[Made]:
        """Does what `Reading.batch` does."""
        if self._latest and self._latest[0] < number:
            self._cursor, self._next = self._cursor.after([self._latest[1]]), self._latest[0] + 1
        self._latest = None
        if self._next < number:
            self._cursor, self._next = self._cursor.idle_until(number), number
            self._reading.go_on_from(self._cursor)
        with self._reading.batch(number) as made:
            yield made
        self._latest = number, made.reached()


class Readings:
    """The readings that a process keeps for others, such as a batch loader and a rechecker, whose job it serves."""

    MOST_KEPT = 4

    def __init__(self, batch: object) -> None:
        self.records_read = 0
        """How many records their streams have read only to get to others."""
        self._batch = batch
        self._by_key: dict[str, Reading] = {}

    def of(self, key: str, cursor: Cursor) -> Reading:
        """Returns the reading that stands for another process's."""
        reading = self._by_key.pop(key, None) or Reading(self._batch, cursor, self._note_progress)
        self._by_key = dict([*self._by_key.items(), (key, reading)][-self.MOST_KEPT :])
        if reading.cursor != cursor:
            reading.go_on_from(cursor)
        return reading

    def _note_progress(self, is_behind: bool) -> None:
        self.records_read += 1
