"""Asks the kernel which files are opened for reading, by this process or by any of this machine's."""

import contextlib
import ctypes
import os
import struct
from collections import defaultdict

from meshcut.system.descriptors import checked, libc

_CLOSED_AFTER_WRITING, _CLOSED_AFTER_READING, _OPENED, _OVERFLOW = 0x8, 0x10, 0x20, 0x4000
_EVENT = struct.Struct("iIII")
"""The event of a watched file has no name after it."""
_FAN_CLOEXEC, _FAN_NONBLOCK, _FAN_REPORT_FID, _FAN_MARK_ADD = 0x1, 0x2, 0x200, 0x1
_AT_FDCWD, _AT_SYMLINK_FOLLOW, _MOST_HANDLE_BYTES = -100, 0x400, 128
_FAN_EVENT = struct.Struct("I4xQ4xi")
"""An event's length, mask and process. The file's handle follows, after the 12 bytes that name its file system."""
_HANDLE = struct.Struct("Ii")
"""A handle's length and type, which its bytes follow."""


class ReadWatch:
    """Watches all processes, with inotify. Making one, or adding a file, raises OSError at the user's limit."""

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


class OwnReadWatch:
    """Watches the reads of this process alone, with fanotify.

    Making one raises OSError before Linux 5.13 and in most containers, and adding a file on some file systems.
    """

    def __init__(self) -> None:
        self._descriptor = checked(libc.fanotify_init(_FAN_CLOEXEC | _FAN_NONBLOCK | _FAN_REPORT_FID, os.O_RDONLY))
        self._paths: defaultdict[bytes, set[str]] = defaultdict(set)

    def add(self, path: str) -> None:
        """Watches the file that is at a path now."""
        name, mount = os.fsencode(path), ctypes.c_int()
        handle = ctypes.create_string_buffer(_HANDLE.pack(_MOST_HANDLE_BYTES, 0), _HANDLE.size + _MOST_HANDLE_BYTES)
        checked(libc.name_to_handle_at(_AT_FDCWD, name, handle, ctypes.byref(mount), _AT_SYMLINK_FOLLOW))
        mask = ctypes.c_uint64(_OPENED | _CLOSED_AFTER_READING | _CLOSED_AFTER_WRITING)
        checked(libc.fanotify_mark(self._descriptor, _FAN_MARK_ADD, mask, _AT_FDCWD, name))
        self._paths[_handle_at(handle.raw, 0)].add(path)

    def take_reads(self) -> set[str]:
        """Returns the files that have been opened since the last call, other than those known to be only written."""
        seen: defaultdict[bytes, int] = defaultdict(int)
        with contextlib.suppress(BlockingIOError):
            while True:
                events = os.read(self._descriptor, 4096)
                while events:
                    length, mask, process = _FAN_EVENT.unpack_from(events)
                    if mask & _OVERFLOW:
                        seen.update(dict.fromkeys(self._paths, _CLOSED_AFTER_READING))
                    elif process == os.getpid():
                        seen[_handle_at(events, _FAN_EVENT.size + 12)] |= mask
                    events = events[length:]
        return {path for handle, mask in seen.items() if _may_be_read(mask) for path in self._paths[handle]}

    def close(self) -> None:
        """Ends all the watches."""
        os.close(self._descriptor)


def is_being_written(path: str) -> bool:
    """Tells whether a visible process has a real path open only for writing, as a log is."""
    import psutil  # Every Python that a job starts imports this module.

    files = (file for process in psutil.process_iter(["open_files"]) for file in process.info["open_files"] or ())
    return any(file.path == path and file.mode in ("w", "a") for file in files)


def _handle_at(data: bytes, offset: int) -> bytes:
    return data[offset : offset + _HANDLE.size + _HANDLE.unpack_from(data, offset)[0]]


def _may_be_read(mask: int) -> bool:
    is_still_open = mask & _OPENED and not mask & _CLOSED_AFTER_WRITING
    return bool(mask & _CLOSED_AFTER_READING or is_still_open)
