"""The history's bookmark, `events.summary`: a place in `events.jsonl`, with a summary of all that comes before it.

The lines before it are synced and undamaged. It is only a cache, and may be deleted. It is ignored unless the history
still has the same bytes at its beginning and just before that place. So a replaced or shortened one is read anew.
"""

import contextlib
import os
from pathlib import Path

import msgspec
import xxhash

from meshcut.checkpoint.disk import Disk, publish

COMPARED_BYTES = 4096


class Bookmark(msgspec.Struct, frozen=True):
    """An offset at which a line begins, a hash of the compared bytes, and an encoded `Summary`."""

    offset: int
    fingerprint: int
    summary: bytes


def read_bookmark(history: Path) -> Bookmark | None:
    """Returns the bookmark of the history at this path, if it has one that fits."""
    with contextlib.suppress(OSError, msgspec.DecodeError, OverflowError):
        bookmark = msgspec.msgpack.decode(_path_beside(history).read_bytes(), type=Bookmark)
        with open(history, "rb") as file:
            return bookmark if bookmark.fingerprint == _fingerprint(file.fileno(), bookmark.offset) else None
    return None


def write_bookmark(history: Path, offset: int, summary: bytes) -> None:
    """Syncs the history and replaces its bookmark, or raises OSError."""
    with open(history, "rb") as file:
        os.fdatasync(file.fileno())
        bookmark = Bookmark(offset, _fingerprint(file.fileno(), offset), summary)
    publish(Disk(), _path_beside(history), [msgspec.msgpack.encode(bookmark)], replace=True)


def _path_beside(history: Path) -> Path:
    return history.with_suffix(".summary")


def _fingerprint(file: int, offset: int) -> int:
    length = min(offset, COMPARED_BYTES)
    return xxhash.xxh3_64_intdigest(os.pread(file, length, 0) + os.pread(file, length, offset - length), seed=offset)
