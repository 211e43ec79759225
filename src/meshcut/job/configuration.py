"""Notes the files from which a job takes its configuration while it is built, and what they held.

They are the settings that it reads, as from YAML, and the Python files that it runs by their paths, as with `runpy` or
`exec`. They are not frozen, since the job reads them as it would read data. A submitted run compares them instead.
Data and its indexes, caches, and whatever the job writes itself do not count.
"""

import contextlib
import functools
import hashlib
import itertools
import os
import sys
from pathlib import Path
from types import CodeType
from typing import Any

from meshcut.own_code import is_users_file

MOST_BYTES = 256 << 10
"""A larger file is data."""
MOST_FILES = 500
"""So is a folder with as many files as this."""

_SETTINGS = {".yaml", ".yml", ".toml", ".gin", ".ini", ".cfg", ".conf", ".json5", ".jsonc", ".flags"}
_SETTINGS_OR_DATA = {".json", ".txt"}
_BESIDE_SETTINGS = _SETTINGS | {".json", ".py", ".md", ".sh"}
_OF_THE_MACHINE = ("/etc/", "/usr/lib/", "/usr/share/", "/usr/local/", "/proc/", "/sys/", "/run/", "/var/lib/")


class Configuration:
    """Listens to Python's audit events from its creation until `digests` is called."""

    def __init__(self) -> None:
        self._digests: dict[str, str] = {}
        self._opened_code: dict[int, tuple[str, str]] = {}
        self._written: set[str] = set()
        self._is_listening = True
        sys.addaudithook(self._on_event)

    def stop(self) -> None:
        """Notes nothing more."""
        self._is_listening = False

    def digests(self, job_folder: str) -> dict[str, str]:
        """Returns a hash of each file, by its absolute path. The imported modules are among them."""
        self.stop()
        homes = job_folder, os.getcwd()
        return {
            path: digest
            for path, digest in sorted(self._digests.items())
            if _is_configuration(Path(path), homes) and os.path.realpath(path) not in self._written
        }

    def digest_on_disk(self, path: str) -> str | None:
        """Returns the hash of a file that the trial noted and this start did not, or None if it does not count.

        A file outside the working directory may be missing because it belongs to the submitting machine.
        """
        if os.path.realpath(path) in self._written:
            return None
        try:
            return _digest(_read(path))
        except OSError:
            return None if os.path.isabs(path) else "missing"

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_listening or event not in ("open", "exec", "compile", "os.rename"):
            return
        subject = arguments[0]
        with contextlib.suppress(OSError, ValueError):
            if event == "open" and isinstance(subject, str | Path):
                self._on_open(os.path.abspath(subject), arguments[2])
            elif event == "os.rename":
                self._written.add(os.path.realpath(os.fsdecode(arguments[1])))
            elif event == "exec" and isinstance(subject, CodeType) and subject.co_filename.endswith(".py"):
                if is_users_file(path := os.path.abspath(subject.co_filename)):
                    self._digests[path] = _digest(_read(path))
            elif event == "compile" and isinstance(subject, bytes) and (file := self._opened_code.get(_words(subject))):
                self._digests[file[0]] = file[1]

    def _on_open(self, path: str, flags: int) -> None:
        suffix = _suffix(path)
        if suffix not in _SETTINGS | _SETTINGS_OR_DATA | {".py"} or flags & os.O_NONBLOCK or not is_users_file(path):
            return
        if flags & (os.O_WRONLY | os.O_RDWR):
            self._written.add(os.path.realpath(path))
        elif suffix == ".py":
            text = _read(path)
            self._opened_code[_words(text)] = path, _digest(text)
        elif not path.startswith(_OF_THE_MACHINE) and (suffix in _SETTINGS or _may_be_settings(path)):
            self._digests[path] = _digest(_read(path))


def _may_be_settings(path: str) -> bool:
    """Judges a file whose format also holds data. It must be named in the command, or lie among code and settings."""
    folder = os.path.dirname(path)
    return path in _named_files() or folder in (os.getcwd(), *sys.path) or _has_only_settings(folder)


@functools.cache
def _named_files() -> set[str]:
    return {os.path.abspath(os.path.expanduser(word.rpartition("=")[2])) for word in sys.argv}


@functools.cache
def _has_only_settings(folder: str) -> bool:
    """A data set's index lies beside its shards, or beside their folders."""
    with os.scandir(folder) as entries:
        names = [each.name for each in itertools.islice(entries, MOST_FILES)]
    shown = (name for name in names if not name.startswith((".", "__")))
    return len(names) < MOST_FILES and all(_suffix(name) in _BESIDE_SETTINGS for name in shown)


def _is_configuration(path: Path, homes: tuple[str, ...]) -> bool:
    """Leaves out what is called a cache, and the hidden folders in which libraries keep theirs."""
    inner = next((path.relative_to(home) for home in homes if path.is_relative_to(home)), path)
    is_cache = _suffix(path.name) in _SETTINGS_OR_DATA and "cache" in inner.parent.name.lower() + path.stem.lower()
    is_hidden = any(part.startswith(".") for part in inner.parent.parts)
    return str(path) in _named_files() or not (is_cache or is_hidden)


def _suffix(path: str) -> str:
    return path[path.rfind(".") :].lower()


def _read(path: str) -> bytes:
    """Reads a small file, with a flag by which the hook knows its own reading. It raises OSError for anything else."""
    if not os.path.isfile(path) or os.path.getsize(path) > MOST_BYTES:
        raise OSError
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read()


def _digest(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()[:16]


def _words(text: bytes) -> int:
    """Returns a hash that is the same whatever the line endings are, and with or without a byte order mark."""
    return hash(tuple(text.removeprefix(b"\xef\xbb\xbf").split()))
