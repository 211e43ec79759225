"""Reads one lane of a stream from a place, and says which place it has come to.

A place has a running hash of all that its pass has read. To get back there, a lane tries the stream's own state from a
little earlier, and reads on. If that gives another hash, it reads the pass from its start. If that does too, the stream
has changed. A shuffle stays inside a window of records, so no buffer has to be saved.

A stream may hide a passing error by ending early. So a pass has ended only once a second reading ends there too.
"""

import abc
import contextlib
import itertools
import logging
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import xxhash

from meshcut.data import packing
from meshcut.data.cursor import Bookmark, Place
from meshcut.data.records import count_rows, detached, digests_of_rows, hash_record, joined
from meshcut.data.sources import Streamed
from meshcut.errors import DataFault, MeshcutError

logger = logging.getLogger(__name__)

PROVING_RECORDS = 32
"""A stream's state has to give at least this many records as they were."""
MOST_STATE_BYTES = 1 << 16
"""A larger state, even when it is compressed, is not kept."""
STATE_BYTES_A_RECORD = 32
"""A large state is saved less often, so that it costs no more than this."""
MOST_RECORDS_CHECKED, MOST_CHECKING_S = 64, 0.5
"""A check before a run reads a stream again until it has passed both of these."""
CALLED = "the Stream"
"""The name of one that a function calls."""
_END = object()


class StreamChanged(DataFault):
    """A lane does not give the records that led to its place."""

    def __init__(self, name: str) -> None:
        rule = "Each pass must give the same ones whenever it is read."
        advice = f"Put the data back, or say where it goes on, with --place {name}=keep, {name}=start or {name}=N."
        subject, advice = ("A Stream", "") if name == CALLED else (f'"{name}"', f" {advice}")
        super().__init__(f"{subject} does not give the records that the run has read from it. {rule}{advice}")


class TooFar(MeshcutError):
    """A lane has to be read from its start, and that takes too long for a check."""


def impatient() -> Callable[[bool], None]:
    """Returns the `on_progress` of a check before a run, which raises TooFar. The loaders then make that check."""
    began_at, count = time.monotonic(), itertools.count()

    def give_up_if_far(is_behind: bool) -> None:
        if is_behind and next(count) > MOST_RECORDS_CHECKED and time.monotonic() - began_at > MOST_CHECKING_S:
            raise TooFar

    return give_up_if_far


@dataclass(frozen=True)
class Track:
    """Says which lane is read, and for whom."""

    source: Streamed
    name: str
    lane: int = 0
    seed: int = 0
    on_progress: Callable[[bool], None] = lambda is_behind: None
    """It is called for each record that no batch takes yet, and told whether the run has already had that record."""


class Lane(abc.ABC):
    """An open lane."""

    def __init__(self, track: Track, place: Place) -> None:
        self.track = track
        self._token = object()
        self._length: int | None = None
        """The length of the latest pass that is known to be whole."""
        if place.digest is None:
            self._open(place.passes)
            self._skip(place)
            return
        if place.bookmark:
            try:
                self._open(place.passes, place.bookmark)
                if self._read_up_to(place, is_behind=False):
                    return
            except Exception as error:  # The pass is read from its start, and an error in the data comes again there.
                logger.info('The saved state of "%s" cannot be used: %s', track.name, error)
        self._open(place.passes)
        if not self._read_up_to(place, is_behind=True):
            raise StreamChanged(track.name)

    @property
    def is_disturbed(self) -> bool:
        """Whether the stream has been opened again, and cannot be trusted to go on with this pass."""
        return self.track.source.has_one_iterator and self.track.source.opened_by is not self._token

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

    @abc.abstractmethod
    def _digests_of(self, record: Any, digest: int) -> list[int]:
        """Returns the running hash after each of the things in a record that a place counts."""

    def _open_source(self, passes: int, bookmark: Bookmark | None) -> None:
        source, state = self.track.source, zlib.decompress(bookmark.state) if bookmark else None
        source.opened_by = self._token
        self._records, self._save = source.open(self.track.lane, passes, self.track.seed, state)

    def _next_record(self, read: int) -> Any:
        """Returns the record that follows so many, or `_END` if the pass is known to end there."""
        record = next(self._records, _END)
        if record is _END and read != self._length and self.track.source.may_end_early:
            self._read_again(read)
            record = next(self._records, _END)
            if record is _END:
                self._length = read
            else:
                logger.warning(
                    '"%s" has ended early, after %d records. A second reading goes on.', self.track.name, read
                )
        return record

    def _read_again(self, wanted: int) -> None:
        """Opens the pass anew, and reads up to where it stood."""
        for bookmark in dict.fromkeys([self._bookmark_before(wanted), None]):
            read, digest = (bookmark.read, bookmark.digest) if bookmark else (0, 0)
            with contextlib.suppress(Exception) if bookmark else contextlib.nullcontext():
                self._open_source(self._passes, bookmark)
                for record in self._records if read < wanted else ():
                    digests = self._digests_of(record, digest)
                    read, digest = read + len(digests), digests[-1]
                    if read >= wanted:
                        break
                    self.track.on_progress(not bookmark)
                if (read, digest) == (wanted, self._digest):
                    return
        raise StreamChanged(self.track.name)

    def _open(self, passes: int, bookmark: Bookmark | None = None) -> None:
        self._open_source(passes, bookmark)
        self._passes, self._read, self._digest = passes, 0, 0
        self._bookmarks: list[Bookmark] = []
        if bookmark:
            self._read, self._digest, self._bookmarks = bookmark.read, bookmark.digest, [bookmark]
        self._next_bookmark_at = self._read + PROVING_RECORDS

    def _open_next_pass(self) -> None:
        if not self._read:
            advice = "Give it fewer lanes" if self.track.source.lanes > 1 else "It must start over when it is iterated"
            raise DataFault(f'Lane {self.track.lane} of "{self.track.name}" has no records. {advice}.')
        self._open(self._passes + 1)

    def _save_state(self) -> None:
        if not self._save or self._read < self._next_bookmark_at:
            return
        saved = self._save()
        state = zlib.compress(saved, 1)
        self._next_bookmark_at = self._read + max(PROVING_RECORDS, len(state) // STATE_BYTES_A_RECORD)
        if saved and len(state) <= MOST_STATE_BYTES:
            self._bookmarks = [*self._bookmarks[-2:], Bookmark(self._read, self._digest, state)]

    def _bookmark_before(self, read: int) -> Bookmark | None:
        return next((each for each in reversed(self._bookmarks) if each.read + PROVING_RECORDS <= read), None)


class RecordLane(Lane):
    """A lane of examples or documents."""

    def _open(self, passes: int, bookmark: Bookmark | None = None) -> None:
        super()._open(passes, bookmark)
        self._window: list[Any] = []
        self._taken, self._tokens = self._read, 0
        self._document: np.ndarray | None = None

    def _digests_of(self, record: Any, digest: int) -> list[int]:
        return [hash_record(record, digest)]

    def _read_window(self, is_behind: bool = False) -> bool:
        """Reads the next window, which without a shuffle is a single record. Returns whether the pass had one."""
        source, window = self.track.source, list[Any]()
        self._save_state()
        while len(window) < (source.window if source.is_shuffled else 1):
            record = self._next_record(self._read + len(window))
            if record is _END:
                break
            window.append(detached(record))
            self._digest = hash_record(record, self._digest)
            if is_behind or source.is_shuffled:
                self.track.on_progress(is_behind)
        if len(window) > 1:
            key = hash_record([self.track.seed, self.track.lane, self._passes, self._read])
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
        if self.track.source.is_shuffled and place.read and (self._passes, self._read) != (place.passes, place.read):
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
                raise DataFault(f'All documents in lane {self.track.lane} of "{self.track.name}" are empty.')
            self._advance()

    def place(self, step: int) -> Place:
        bookmark = self._bookmark_before(self._read)
        return Place(step, self._passes, self._taken, self._tokens, self._read, self._digest, bookmark)


class BatchLane(Lane):
    """A stream of whole batches. Its place counts rows, so that one with another batch size can go on from there."""

    def _open(self, passes: int, bookmark: Bookmark | None = None) -> None:
        super()._open(passes, bookmark)
        self._batch: Any = None
        self._digests: list[int] = []
        """The running hash after each row of the last batch."""
        self._left = 0
        """How many rows of that batch have not been given, if the place lies inside it."""

    def _digests_of(self, record: Any, digest: int) -> list[int]:
        return digests_of_rows(record, digest)

    def _read_batch(self) -> bool:
        self._save_state()
        batch = self._next_record(self._read)
        if batch is _END:
            return False
        self._batch, self._digests = batch, digests_of_rows(batch, self._digest)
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
            wanted -= count_rows(self._next_batch())
            self.track.on_progress(True)
        self._stop_at(-wanted)

    def take(self, length: int | None) -> Any:
        if not self._left:
            return self._next_batch()
        begun, skipped = self._batch, len(self._digests) - self._left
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
