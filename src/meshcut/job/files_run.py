"""Notes which of the user's Python files a job runs by their paths, as with `runpy` or `exec`, and what they held.

Such a file is not frozen, since the job reads it as it would read data. A submitted run compares it instead.
"""

import contextlib
import hashlib
import os
import sys
from pathlib import Path
from types import CodeType
from typing import Any

from meshcut.own_code import is_users_file


class FilesRun:
    """Listens to Python's audit events from its creation until `digests` is called."""

    def __init__(self) -> None:
        self._texts: dict[str, bytes] = {}
        self._opened: dict[int, tuple[str, bytes]] = {}
        self._written: set[str] = set()
        self._is_listening = True
        sys.addaudithook(self._on_event)

    def digests(self) -> dict[str, str]:
        """Returns a hash of each file that was run, by its real path. The imported modules are among them."""
        self._is_listening = False
        paths = self._texts.keys() - self._written  # What the job has generated may differ each time.
        return {path: hashlib.sha256(self._texts[path]).hexdigest()[:16] for path in sorted(paths)}

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_listening or event not in ("open", "exec", "compile"):
            return
        subject = arguments[0]
        with contextlib.suppress(OSError):
            if event == "open" and _is_users(subject) and arguments[2] & (os.O_WRONLY | os.O_RDWR):
                self._written.add(os.path.realpath(subject))
            elif event == "open" and _is_users(subject) and not arguments[2] & os.O_NONBLOCK:
                text = _read(subject)
                self._opened[_words(text)] = os.path.realpath(subject), text
            elif event == "exec" and isinstance(subject, CodeType) and _is_users(subject.co_filename):
                self._texts[os.path.realpath(subject.co_filename)] = _read(subject.co_filename)
            elif event == "compile" and isinstance(subject, bytes) and (file := self._opened.get(_words(subject))):
                self._texts[file[0]] = file[1]


def _is_users(path: object) -> bool:
    return isinstance(path, str | Path) and str(path).endswith(".py") and is_users_file(os.path.abspath(path))


def _read(path: str) -> bytes:
    """Reads a file with a flag by which the hook knows its own reading."""
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read() or b""


def _words(text: bytes) -> int:
    """Returns a hash that is the same whatever the line endings are, and with or without a byte order mark."""
    return hash(tuple(text.removeprefix(b"\xef\xbb\xbf").split()))
