"""Records which files and folders a job's code reads, since Meshcut cannot otherwise tell where its data comes from.

Python's audit events show what is opened through Python, and /proc shows what a library in C opens and keeps open.
"""

import contextlib
import fcntl
import functools
import importlib.util
import os
import stat
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from meshcut.corpus import Stamp, stamp_of
from meshcut.ir.graph import installed_path

_NOT_DATA = ("/proc/", "/sys/", "/etc/", "/usr/lib/", "/usr/share/", "/memfd:")
_CODE = (".py", ".pyc", ".so")
_EVENTS = ("open", "os.listdir", "os.scandir", "os.rename")


@dataclass(eq=False)
class OpenedFiles:
    """The absolute paths that some code has used."""

    read: dict[str, Stamp] = field(default_factory=dict)
    """The files and folders that it read, with their stamps from when it first did."""
    written: set[str] = field(default_factory=set)
    made: set[str] = field(default_factory=set)
    """What it has written from the start, or moved into place."""
    code: dict[str, Stamp] = field(default_factory=dict)
    """The same for files of code, which are not among those read."""
    loaded: set[str] = field(default_factory=set)
    """Those of them that Python's own loaders have read, to run them as modules."""
    missing: set[str] = field(default_factory=set)
    """What it tried to read, and was not there."""

    def add(self, other: "OpenedFiles") -> None:
        """Takes in another record."""
        self.read = other.read | self.read
        self.written |= other.written
        self.made |= other.made
        self.code = other.code | self.code
        self.loaded |= other.loaded
        self.missing |= other.missing


_recordings: list[OpenedFiles] = []


@contextlib.contextmanager
def recording_files(opened: OpenedFiles) -> Iterator[OpenedFiles]:
    """Adds to `opened` what any thread opens during the block. It raises BadInput if a stranger controls any of it."""
    _listen()
    held_before = _held_files()
    _recordings.append(opened)
    try:
        yield opened
        for path, flags in _held_files() - held_before:
            _note(path, flags)
    finally:
        _recordings.remove(opened)


def count_as_opened(earlier: OpenedFiles) -> None:
    """Adds an earlier record to those being made, for code whose result is reused."""
    for opened in list(_recordings):
        opened.add(earlier)


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if not _recordings or event not in _EVENTS or isinstance(arguments[0], int):
        return
    with contextlib.suppress(OSError, TypeError, ValueError):  # An error here would fail the job's own call.
        caller = sys._getframe(1).f_globals.get("__name__", "")
        if (path := os.fsdecode(arguments[event == "os.rename"] or ".")).endswith(_CODE):
            source = os.path.abspath(importlib.util.source_from_cache(path) if path.endswith(".pyc") else path)
            is_written = path.endswith(".py") and (event == "os.rename" or bool(arguments[2] & os.O_ACCMODE))
            _note_code(source, is_written, is_loaded=caller.endswith(("_bootstrap_external", "_importlib_external")))
        elif "importlib" in caller or caller in (__name__, "meshcut.corpus"):
            return
        elif event == "os.rename":
            for opened in list(_recordings):
                opened.made.add(os.path.abspath(path))
        else:
            _note(path, arguments[2] if event == "open" else os.O_RDONLY)


def _note_code(path: str, is_written: bool, is_loaded: bool) -> None:
    for opened in [] if installed_path(path) else list(_recordings):
        if is_written:
            opened.written.add(path)
        if is_loaded:
            opened.loaded.add(path)
        try:
            opened.code.setdefault(path, stamp_of(path))
        except FileNotFoundError:
            opened.missing.add(path)


def _note(path: str, flags: int) -> None:
    path, access = os.path.abspath(path), flags & os.O_ACCMODE
    if path.startswith(_NOT_DATA) or path.endswith(_CODE) or installed_path(path):
        return
    for opened in list(_recordings):
        if flags & (os.O_TRUNC | os.O_EXCL):
            opened.made.add(path)
        if access == os.O_WRONLY or flags & os.O_CREAT:
            opened.written.add(path)
        try:
            if access != os.O_WRONLY and stat.S_IFMT(os.stat(path).st_mode) in (stat.S_IFREG, stat.S_IFDIR):
                opened.read.setdefault(path, stamp_of(path))
        except OSError:
            opened.missing.add(path)


def _held_files() -> set[tuple[str, int]]:
    """Returns the path and the access mode of each file that this process has open."""
    held = set()
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.path.isabs(path := os.readlink(f"/proc/self/fd/{number}")):
                held.add((path, fcntl.fcntl(int(number), fcntl.F_GETFL) & os.O_ACCMODE))
    return held
