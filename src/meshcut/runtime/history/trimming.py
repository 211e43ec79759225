"""Frees the room of the lines that a temporary history no longer needs, since they have reached the run's bucket.

They become a hole in the file, so every offset stays valid. Beside it, `events.start` says where the hole ends. A
follower that must miss no line locks that file's bytes from its own offset on, and the hole stops short of every lock.
Any other follower skips the hole, and is given only the last `leading` event in it.
"""

import contextlib
import ctypes
import fcntl
import os
import struct
import weakref
from pathlib import Path

from meshcut.commits.locks import first_locked_byte, set_lock

KEPT_BYTES = 1 << 17
"""This much stays before the slowest follower, for one that is about to connect again."""
_NOTE = struct.Struct("q1024s")
_PUNCH_HOLE_AND_KEEP_SIZE = 3


def allow_trimming(folder: str | Path) -> None:
    """Marks a new history as a temporary one."""
    with contextlib.suppress(OSError):
        _note_path(folder).write_bytes(bytes(_NOTE.size))


def may_be_trimmed(folder: str | Path) -> bool:
    """Tells whether a history is a temporary one."""
    return os.path.exists(_note_path(folder))


def trimmed_part(folder: str | Path) -> tuple[int, bytes]:
    """Returns where a history's hole ends, and the last `leading` event before there, if any."""
    with contextlib.suppress(OSError, struct.error):
        end, leading = _NOTE.unpack(_note_path(folder).read_bytes())
        return end, leading.rstrip(b"\0")
    return 0, b""


def trim(history: Path, uploaded: int) -> None:
    """Frees the lines before an offset, but for those that a follower holds."""
    start, leading = trimmed_part(history.parent)
    with contextlib.suppress(OSError), open(_note_path(history.parent), "r+b", 0) as note, open(history, "r+b") as file:
        most, end = first_locked_byte(note.fileno(), uploaded) - KEPT_BYTES, file.seek(start)
        while (line := file.readline()) and end + len(line) <= most:
            end += len(line)
            leading = line.lstrip() if b'"event":"leading"' in line else leading
        if end > start:
            note.write(_NOTE.pack(end, leading))
            hole = ctypes.c_int64(0), ctypes.c_int64(end)
            ctypes.CDLL(None).fallocate(file.fileno(), _PUNCH_HOLE_AND_KEEP_SIZE, *hole)


class Hold:
    """Keeps the lines from some offset on, while it exists. It does nothing in a history that is kept whole."""

    def __init__(self, folder: str | Path) -> None:
        self._file: int | None = None
        with contextlib.suppress(OSError):
            self._file = os.open(_note_path(folder), os.O_RDONLY)
            weakref.finalize(self, os.close, self._file)
            set_lock(self._file, fcntl.F_RDLCK, 0, 0)

    def move(self, offset: int) -> None:
        """Lets go of the lines before an offset."""
        if offset:
            self._unlock(offset)

    def close(self) -> None:
        """Lets go of all lines."""
        self._unlock(0)

    def _unlock(self, length: int) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):
                set_lock(self._file, fcntl.F_UNLCK, 0, length)


def _note_path(folder: str | Path) -> Path:
    return Path(folder) / "events.start"
