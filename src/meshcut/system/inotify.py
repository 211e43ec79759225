"""Asks the kernel which files are opened for reading, by any process of this machine."""

import contextlib
import ctypes
import os
import struct
from collections import defaultdict

from meshcut.system.descriptors import checked, libc

_CLOSED_AFTER_WRITING, _CLOSED_AFTER_READING, _OPENED, _OVERFLOW = 0x8, 0x10, 0x20, 0x4000
_EVENT = struct.Struct("iIII")
"""The event of a watched file has no name after it."""


class ReadWatch:
    """An inotify instance. Making one, or adding a file, raises OSError at the user's limit."""

    def __init__(self) -> None:
        self._descriptor = checked(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
        self._paths: defaultdict[int, set[str]] = defaultdict(set)

    def add(self, path: str) -> None:
        """Watches the file that is at a path now."""
        mask = ctypes.c_uint32(_OPENED | _CLOSED_AFTER_READING | _CLOSED_AFTER_WRITING)
        self._paths[checked(libc.inotify_add_watch(self._descriptor, os.fsencode(path), mask))].add(path)

    def take_reads(self) -> set[str]:
        """Returns the files that have been opened since the last call, other than those known to be only written."""
        seen: defaultdict[int, int] = defaultdict(int)
        with contextlib.suppress(BlockingIOError):
            while True:
                for watch, mask, _, _ in _EVENT.iter_unpack(os.read(self._descriptor, 4096)):
                    for each in self._paths if mask & _OVERFLOW else [watch]:
                        seen[each] |= _CLOSED_AFTER_READING if mask & _OVERFLOW else mask
        return {path for watch, mask in seen.items() if _may_be_read(mask) for path in self._paths[watch]}

    def close(self) -> None:
        """Ends all the watches."""
        os.close(self._descriptor)


def _may_be_read(mask: int) -> bool:
    is_still_open = mask & _OPENED and not mask & _CLOSED_AFTER_WRITING
    return bool(mask & _CLOSED_AFTER_READING or is_still_open)
