"""Tells whether a history has an event already, and reads no more of it than that takes.

Two events are the same if their lines are. Several leaders may report one commit, each at its own time, so two `commit`
events are the same if they name the same entry of a run's log.
"""

import contextlib
import io
import math
import re
from collections import OrderedDict
from collections.abc import Sequence
from pathlib import Path

from meshcut.runtime.history.bookmark import read_bookmark
from meshcut.runtime.history.events import ERASED, EventTail, events_path
from meshcut.runtime.history.trimming import trimmed_part

LOOK_BACK_BYTES = 1 << 16
MOST_FOLLOWED_BYTES = 16 << 20
"""Once the history has grown by this much, it is better to begin again at its bookmark."""

_COMMIT = re.compile(rb'\{"time":[^,]*,"event":"commit","step":\d+,"digest":"\w*","entry":(\d+),"run":"\w*"')


def key_of(line: bytes) -> int:
    """Returns a number that two lines share if they are the same event."""
    commit = _COMMIT.match(line)
    return hash(commit[0].partition(b",")[2] if commit else line)


class KnownLines:
    """Remembers the end of a history, and reads backwards from there while an event could still be earlier."""

    def __init__(self, run_dir: str | Path, run_id: str) -> None:
        self._path = events_path(run_dir)
        self._bookmark = read_bookmark(self._path)
        offset = self._bookmark.offset if self._bookmark else trimmed_part(run_dir)[0]
        self._tail = EventTail(run_dir, run_id=run_id, offset=offset)
        self._start, self._origin = offset if self._bookmark else 0, offset
        self._keys: set[int] = set()
        self._first_entry = math.inf
        """The least entry among the commits that have been read."""

    @property
    def is_full(self) -> bool:
        """Whether it should make way for a new one, so that a run of months does not fill the memory."""
        with contextlib.suppress(OSError):
            if self._path.stat().st_size - self._origin > MOST_FOLLOWED_BYTES:
                is_trimmed = trimmed_part(self._path.parent)[0] > self._origin
                return is_trimmed or (read_bookmark(self._path) or self._bookmark) != self._bookmark
        return False

    @property
    def offset(self) -> int:
        """Where the next `catch_up` begins."""
        return self._tail.offset

    def catch_up(self, commits: Sequence[bytes] = ()) -> list[bytes]:
        """Reads the lines that have been appended, and returns those of `commits` that repeat an earlier event."""
        repeats = []
        for lines in self._tail.blocks():
            for at in sorted(lines.index(line) for line in commits if line in lines):
                self._remember(lines[:at])
                repeats += [lines[at]] if key_of(lines[at]) in self._keys else []
            self._remember(lines)
        return repeats

    def has(self, line: bytes, time: float) -> bool:
        """Returns whether the history had this event, which happened at `time`, as of the last `catch_up`."""
        key, commit = key_of(line), _COMMIT.match(line)
        is_old = self._bookmark is not None and time <= self._bookmark.last_time
        while key not in self._keys and self._start and (int(commit[1]) < self._first_entry if commit else is_old):
            self._look_back()
        return key in self._keys

    def _look_back(self) -> None:
        stop, self._start, length = self._start, 0, LOOK_BACK_BYTES
        with contextlib.suppress(OSError), open(self._path, "rb") as file:
            while (start := file.seek(max(stop - length, 0))) and (start := start + len(file.readline())) >= stop:
                length *= 2  # The last line is longer.
            self._start = start
            self._remember([line.lstrip(ERASED) for line in io.BytesIO(file.read(stop - start))])

    def _remember(self, lines: list[bytes]) -> None:
        self._keys.update(map(key_of, lines))
        entries = (int(commit[1]) for commit in map(_COMMIT.match, lines) if commit)
        self._first_entry = min([self._first_entry, *entries])


class RecentLines:
    """Spares a follower repeats. A mirror can bring back a line that was trimmed, and a paused leader a commit."""

    MOST = 20_000

    def __init__(self) -> None:
        self._keys: dict[bool, OrderedDict[int, None]] = {False: OrderedDict(), True: OrderedDict()}
        """Steps have their own, so that they do not push out the rare events, which can come back much later."""

    def is_new(self, line: bytes) -> bool:
        """Returns whether it is first asked about this event."""
        keys = self._keys[b'"event":"step"' in line]
        if is_new := (key := key_of(line)) not in keys:
            keys[key] = None
            if len(keys) > self.MOST:
                keys.popitem(last=False)
        return is_new
