"""Bookmarks: places in `events.jsonl`, each with a note on all that comes before it, so that nobody has to read that.

The lines before a bookmark are synced. It is only a cache, and may be deleted. It is ignored unless the history still
has the same bytes at its beginning and just before that place. So a replaced or shortened one is read anew.
"""

import contextlib
import math
import os
from pathlib import Path

import msgspec
import xxhash

from meshcut.commits.disk import Disk, publish

COMPARED_BYTES = 4096
SUMMARY = ".summary"
"""The suffix of the bookmark that holds a `Summary`. No line before it is damaged."""
MIRRORED = ".mirrored"
"""The suffix of the one that says how much of each other machine's history this one has."""


class Bookmark(msgspec.Struct, frozen=True, omit_defaults=True):
    """An offset at which a line begins, a hash of the compared bytes, and an encoded note."""

    offset: int
    fingerprint: int
    note: bytes = b""
    last_time: float = math.inf
    """No event before this place has a later time."""

    def fits(self, history: Path) -> bool:
        """Returns whether this is a place in the history at that path."""
        with contextlib.suppress(OSError, OverflowError):
            return self.fingerprint == bookmark_at(history, self.offset).fingerprint
        return False


def bookmark_at(history: Path, offset: int, note: bytes = b"", last_time: float = math.inf) -> Bookmark:
    """Returns a bookmark for a place in the history, or raises OSError."""
    length = min(offset, COMPARED_BYTES)
    with open(history, "rb") as file:
        compared = os.pread(file.fileno(), length, 0) + os.pread(file.fileno(), length, offset - length)
    return Bookmark(offset, xxhash.xxh3_64_intdigest(compared, seed=offset), note, last_time)


def read_bookmark(history: Path, suffix: str = SUMMARY) -> Bookmark | None:
    """Returns a bookmark of the history at this path, if it has one that fits."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        bookmark = msgspec.msgpack.decode(history.with_suffix(suffix).read_bytes(), type=Bookmark)
        return bookmark if bookmark.fits(history) else None
    return None


def write_bookmark(history: Path, bookmark: Bookmark, suffix: str = SUMMARY) -> None:
    """Syncs the history and replaces one of its bookmarks, or raises OSError."""
    with open(history, "rb") as file:
        os.fdatasync(file.fileno())
    publish(Disk(), history.with_suffix(suffix), [msgspec.msgpack.encode(bookmark)], replace=True)
