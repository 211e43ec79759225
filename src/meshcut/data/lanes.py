"""Reads one lane of a stream from a place, and says which place it has come to.

A place has a running hash of all that its pass has read. To get back there, a lane skips to a bookmark from a little
earlier, and reads on. If that gives another hash, it skips to the start of the pass, and then it replays all passes. If
that gives another too, the stream has changed. looping.py proves a skip. A shuffle stays inside a window of records, so
no buffer has to be saved.
"""

import abc
import itertools
import logging
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import xxhash

from meshcut.data import packing
from meshcut.data.cursor import Bookmark, Place
from meshcut.data.items import END, PROVING_RECORDS, Given
from meshcut.data.looping import Home, Looping, Track
from meshcut.data.looping import StreamChanged as StreamChanged
from meshcut.data.records import detached, hash_record, joined
from meshcut.data.seeding import salted
from meshcut.data.sources import Streamed
from meshcut.errors import DataFault, MeshcutError

logger = logging.getLogger(__name__)

MOST_STATE_BYTES = 1 << 18
"""A larger state, even when it is compressed, is not kept."""
MOST_RECORDS_CHECKED, MOST_CHECKING_S = 64, 0.5
"""A check before a run reads a stream again until it has passed both of these."""


class TooFar(MeshcutError):
    """A lane has to be read from its start, and that takes too long for a check."""


def impatient() -> Callable[[bool], None]:
    """Returns the `on_progress` of a check before a run, which raises TooFar. The loaders then make that check."""
    began_at, count = time.monotonic(), itertools.count()

    def give_up_if_far(is_behind: bool) -> None:
        if is_behind and next(count) > MOST_RECORDS_CHECKED and time.monotonic() - began_at > MOST_CHECKING_S:
            raise TooFar

    return give_up_if_far


class Lane(abc.ABC):
    """An open lane."""

    def __init__(self, source: Streamed, track: Track, place: Place) -> None:
        self.source, self.track = source, track
        if place.digest is None:
            self._open(place.passes)
            self._skip(place)
            return
        may_remember = place.passes and source.home is not Home.ANYWHERE and track.may_skip
        ways = [*[(place.bookmark, True)] * bool(place.bookmark), (None, True), *[(None, False)] * bool(may_remember)]
        for way in ways:
            try:
                self._open(place.passes, *way)
                if self._read_up_to(place, is_behind=not self._read):
                    return
            except Exception as error:  # An error in the data comes again in the last way.
                if way == ways[-1] or isinstance(error, TooFar):
                    raise
                logger.info('"%s" cannot skip to its place: %s', track.name, error)
        raise StreamChanged(track.name)

    @property
    def is_disturbed(self) -> bool:
        """Whether the stream has been opened again, and cannot be trusted to go on with this pass."""
        return self._looping.is_disturbed

    @abc.abstractmethod
    def take(self, length: int | None) -> Any:
        """Returns what comes next: a record, a whole batch, or with a length a packed row."""

    @abc.abstractmethod
    def place(self, step: int) -> Place:
        """Returns where it stands, as the place at which this batch begins."""

    @abc.abstractmethod
    def _read_up_to(self, place: Place, is_behind: bool) -> bool:
        """Goes on to a place of the open pass, and returns whether the records on the way had its hash."""

    @abc.abstractmethod
    def _skip(self, place: Place) -> None:
        """Goes from the start of a pass to a place that has no hash."""

    def _open(self, passes: int, bookmark: Bookmark | None = None, may_skip: bool = True) -> None:
        vars(self).pop("_looping", None)
        self._looping = Looping(self.source, self.track, passes, bookmark, may_skip)
        self._begin_pass()

    def _begin_pass(self) -> None:
        self._passes, self._read, self._digest = self._looping.at[:3]
        self._bookmarks: list[Bookmark] = []
        self._has_ended = False
        self._save_state()

    def _next(self) -> Given | None:
        """Returns the next record of the pass, if it has one."""
        if self._has_ended:
            return None
        given = self._looping.next()
        self._has_ended = given.record is END
        return None if self._has_ended else given

    def _open_next_pass(self) -> None:
        if not self._read:
            advice = "Give it fewer lanes" if self.source.lanes > 1 else "It must start over when it is iterated"
            raise DataFault(f'Lane {self.track.start.lane} of "{self.track.name}" has no records. {advice}.')
        self._begin_pass()

    def _save_state(self) -> None:
        if self._has_ended or (self._bookmarks and self._bookmarks[-1].read == self._read):
            return
        if 0 < len(state := self._looping.state()) <= MOST_STATE_BYTES:
            self._bookmarks = [*self._bookmarks[-2:], Bookmark(self._read, self._digest, state)]

    def _bookmark_before(self, read: int) -> Bookmark | None:
        return next((x for x in reversed(self._bookmarks) if not x.read or x.read + PROVING_RECORDS <= read), None)


class RecordLane(Lane):
    """A lane of examples or documents."""

    def _begin_pass(self) -> None:
        super()._begin_pass()
        self._window: list[Any] = []
        self._taken, self._tokens = self._read, 0
        self._document: np.ndarray | None = None

    def _read_window(self, is_behind: bool = False) -> bool:
        """Reads the next window, which without a shuffle is a single record. Returns whether the pass had one."""
        source, window = self.source, list[Any]()
        self._save_state()
        while len(window) < (source.window if source.is_shuffled else 1):
            if not (given := self._next()):
                break
            window.append(given.record)
            self._digest = given.after.digest
            if is_behind or source.is_shuffled:
                self.track.on_progress(is_behind)
        if len(window) > 1:
            start = self.track.start
            key = hash_record([salted(start.seed, start.salt), start.lane, self._passes, self._read])
            order = sorted(range(len(window)), key=lambda at: xxhash.xxh3_64_intdigest(b"%d" % at, key))
            window = [window[at] for at in order]
        self._window, self._read = window, self._read + len(window)
        return bool(window)

    def _read_up_to(self, place: Place, is_behind: bool) -> bool:
        while self._read < place.read and self._read_window(is_behind):
            self.track.on_progress(False)
        self._taken, self._tokens = place.taken, place.tokens
        return (self._read, self._digest) == (place.read, place.digest)

    def _skip(self, place: Place) -> None:
        for _ in range(place.taken):
            self.take(None)
            self.track.on_progress(True)
        if place.read > place.taken:
            self._peek()
        if self.source.is_shuffled and place.read and (self._passes, self._read) != (place.passes, place.read):
            if place.read > place.taken:
                raise DataFault(
                    f'"{self.track.name}" is shuffled, and has grown or shrunk where its place lies. So the rest of '
                    "its pass would repeat some examples and skip others. Leave it as it was, and add any new files "
                    f"as a second source. Or give --place {self.track.name}=start."
                )
            self._open(place.passes + 1)  # It had given all of its pass.
        self._tokens = place.tokens

    def _peek(self) -> Any:
        while self._taken == self._read and not self._read_window():
            self._open_next_pass()
        return self._window[self._taken - self._read]

    def _advance(self) -> None:
        self._taken, self._tokens, self._document = self._taken + 1, 0, None

    def take(self, length: int | None) -> Any:
        if length:
            return self._pack(length)
        record = self._peek()
        self._advance()
        return record

    def _pack(self, length: int) -> dict[str, np.ndarray]:
        """The row's last target stays, as the first input of the next."""
        tokens, starts = np.empty((2, length + 1), np.int32), np.zeros(length + 1, bool)
        filled, filled_in = 0, self._passes
        while True:
            if self._document is None:
                self._document = packing.tokens_of(self._peek(), self.track.name)
            part = self._document[:, self._tokens : self._tokens + length + 1 - filled]
            if part.size:
                tokens[:, filled : filled + part.shape[1]], starts[filled] = part, True
                filled, filled_in = filled + part.shape[1], self._passes
            if filled > length:
                self._tokens += part.shape[1] - 1
                return packing.rows_of(tokens[0], starts, tokens[1])
            if self._passes > filled_in + 1:
                raise DataFault(f'All documents in lane {self.track.start.lane} of "{self.track.name}" are empty.')
            self._advance()

    def place(self, step: int) -> Place:
        bookmark = self._bookmark_before(self._read)
        return Place(step, self._passes, self._taken, self._tokens, self._read, self._digest, bookmark)


class BatchLane(Lane):
    """A stream of whole batches. Its place counts rows, so that one with another batch size can go on from there."""

    def _begin_pass(self) -> None:
        super()._begin_pass()
        self._batch: Any = None
        self._digests: list[int] = []
        """The running hash after each row of the last batch."""
        self._left = 0
        """How many rows of that batch have not been given, if the place lies inside it."""

    def _read_batch(self) -> bool:
        self._save_state()
        if not (given := self._next()):
            return False
        self._batch, self._digests = given.record, given.digests
        self._read, self._digest = self._read + len(self._digests), self._digests[-1]
        return True

    def _next_batch(self) -> Any:
        while not self._read_batch():
            self._open_next_pass()
        return self._batch

    def _stop_at(self, left: int) -> None:
        self._left = left
        self._batch = detached(self._batch) if left else None

    def _read_up_to(self, place: Place, is_behind: bool) -> bool:
        while self._read < place.read and self._read_batch():
            self.track.on_progress(is_behind)
        if self._read < place.read:
            return False
        self._stop_at(self._read - place.read)
        return self.place(place.step).digest == place.digest

    def _skip(self, place: Place) -> None:
        wanted = place.taken
        while wanted > 0:
            self._next_batch()
            wanted -= len(self._digests)
            self.track.on_progress(True)
        self._stop_at(-wanted)

    def take(self, length: int | None) -> Any:
        if not self._left:
            return self._next_batch()
        begun, skipped = self._batch, len(self._digests) - self._left
        if not self.source.joins_batches:
            self._stop_at(0)
            return self.source.rest(begun, skipped)
        following = self._next_batch()
        if len(self._digests) < skipped:
            raise DataFault(
                f'The place in "{self.track.name}" lies inside one of its batches, and a later batch is too short to '
                "be joined to the one before. Give all its batches one size."
            )
        batch = joined(begun, skipped, following)
        self._stop_at(len(self._digests) - skipped)
        return batch

    def place(self, step: int) -> Place:
        read = self._read - self._left
        digest = self._digests[-1 - self._left] if self._left else self._digest
        return Place(step, self._passes, read, 0, read, digest, self._bookmark_before(read))
