"""Asks the kernel which files are opened for reading, by this process or by any of this machine's."""

import contextlib
import ctypes
import os
import re
import struct
from collections import defaultdict
from collections.abc import Collection, Iterator

from meshcut.system.descriptors import checked, libc

_CLOSED_AFTER_WRITING, _CLOSED_AFTER_READING, _OPENED, _OVERFLOW = 0x8, 0x10, 0x20, 0x4000
_USED = _OPENED | _CLOSED_AFTER_READING | _CLOSED_AFTER_WRITING
_EVENT = struct.Struct("iIII")
"""The event of a watched file has no name after it."""
_FAN_CLOEXEC, _FAN_NONBLOCK, _FAN_REPORT_DFID_NAME, _FAN_MARK_ADD = 0x1, 0x2, 0xC00, 0x1
_FAN_ON_CHILD, _FAN_ON_FOLDERS, _FOLDER_GONE = 0x8000000, 0x40000000, 0xC00
_AT_FDCWD, _AT_SYMLINK_FOLLOW, _MOST_HANDLE_BYTES = -100, 0x400, 128
_FAN_EVENT = struct.Struct("I4xQ4xi")
"""An event's length, mask and process."""
_HANDLE_OFFSET = _FAN_EVENT.size + 12
"""The folder's handle and the name in it follow the 12 bytes that name the file system."""
_HANDLE = struct.Struct("Ii")
"""A handle's length and type, which its bytes follow."""


class ReadWatch:
    """Watches all processes, with inotify. Making one, or adding a file, raises OSError at the user's limit."""

    def __init__(self) -> None:
        self._descriptor = checked(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
        self._paths: defaultdict[int, set[str]] = defaultdict(set)

    def add(self, path: str) -> None:
        """Watches the file that is at a path now."""
        mask = ctypes.c_uint32(_USED)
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
    """Watches which names in some folders this process opens, with fanotify. A name may get another file meanwhile.

    Making one raises OSError before Linux 5.13, in most containers, and on some file systems.
    """

    def __init__(self, folders: Collection[str]) -> None:
        flags = _FAN_CLOEXEC | _FAN_NONBLOCK | _FAN_REPORT_DFID_NAME
        self._descriptor = checked(libc.fanotify_init(flags, os.O_RDONLY))
        self._all, self._missing = frozenset(folders), set(folders)
        self._folders: dict[bytes, str] = {}
        try:
            self._add_missing()
        except OSError:
            self.close()
            raise

    def take_uses(self) -> dict[str, bool] | None:
        """Returns what has been opened or closed since the last call, and whether each was opened to be read.

        It returns None if the kernel has lost events.
        """
        seen: defaultdict[str, int] = defaultdict(int)
        masks = 0
        for mask, process, handle, name in self._events():
            masks |= mask
            if process == os.getpid() and handle in self._folders:
                seen[os.path.join(self._folders[handle], name)] |= mask
        if masks & (_FOLDER_GONE | _OVERFLOW):
            self._missing = set(self._all)
        self._add_missing()
        if masks & _OVERFLOW:
            return None
        return {path: bool(mask & _OPENED) and _may_be_read(mask) for path, mask in seen.items()}

    def close(self) -> None:
        """Ends all the watches."""
        os.close(self._descriptor)

    def _add_missing(self) -> None:
        mask = ctypes.c_uint64(_USED | _FOLDER_GONE | _FAN_ON_CHILD | _FAN_ON_FOLDERS)
        for folder in tuple(self._missing):
            with contextlib.suppress(FileNotFoundError, PermissionError, NotADirectoryError):
                name, mount = os.fsencode(folder), ctypes.c_int()
                handle = ctypes.create_string_buffer(_HANDLE.pack(_MOST_HANDLE_BYTES, 0), 2 * _MOST_HANDLE_BYTES)
                checked(libc.name_to_handle_at(_AT_FDCWD, name, handle, ctypes.byref(mount), _AT_SYMLINK_FOLLOW))
                checked(libc.fanotify_mark(self._descriptor, _FAN_MARK_ADD, mask, _AT_FDCWD, name))
                self._folders[_handle_at(handle.raw, 0)] = folder
                self._missing.remove(folder)

    def _events(self) -> Iterator[tuple[int, int, bytes, str]]:
        """Yields the mask, the process, the folder's handle and the name of each waiting event."""
        with contextlib.suppress(BlockingIOError):
            while True:
                events = os.read(self._descriptor, 4096)
                while events:
                    length, mask, process = _FAN_EVENT.unpack_from(events)
                    handle = b"" if mask & _OVERFLOW else _handle_at(events, _HANDLE_OFFSET)
                    name = events[_HANDLE_OFFSET + len(handle) : length].partition(b"\0")[0]
                    yield mask, process, handle, os.fsdecode(name)
                    events = events[length:]


def held_files() -> set[str]:
    """Returns the real paths of the files that this process has open or mapped. One that was replaced has none."""
    with open(os.open("/proc/self/maps", os.O_RDONLY | os.O_NONBLOCK), "rb") as maps:
        paths = set(map(os.fsdecode, set(re.findall(rb" (/.*)", maps.read()))))
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            paths.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return paths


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
