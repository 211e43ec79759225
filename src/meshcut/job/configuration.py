"""Finds the file by which a submitted job has become another one.

A job reads its settings as it would read data, so they are not frozen. The trial notes the small files that it reads,
and a hash of the job that it builds. A later start is refused if one of those files is different, gone or new, *and*
the job is different. Neither is enough: a cache changes no job, and a job may suit itself to its machine.

Two kinds of file are judged by themselves. What can only be settings, such as YAML and the Python that is run by its
path, must stay as it is. Data and its indexes, and whatever the job writes itself, may change.
"""

import contextlib
import functools
import hashlib
import itertools
import json
import os
import sys
import time
import traceback
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from types import CodeType
from typing import Any

from meshcut.job.guarded_reads import is_guarding
from meshcut.own_code import is_users_file

MOST_BYTES = 256 << 10
"""A larger file is data."""
MOST_FILES = 500
"""So is a folder with as many files as this."""
TIME = "<time>"
"""Among the digests, the name of the time at which they were taken."""

_FILE, _STEP = "file:", "<step>"
_WRITTEN = "written"
_SETTINGS = {".yaml", ".yml", ".toml", ".gin", ".ini", ".cfg", ".conf", ".json5", ".jsonc", ".flags", ".py"}
_BESIDE_SETTINGS = _SETTINGS | {".json", ".md", ".sh"}
_OF_THE_MACHINE = ("/etc/", "/usr/lib/", "/usr/share/", "/usr/local/", "/proc/", "/sys/", "/run/", "/var/lib/")


class Configuration:
    """Listens to Python's audit events from its creation until `digests` is called."""

    def __init__(self, job_file: str) -> None:
        self._homes = os.path.dirname(os.path.realpath(job_file)), os.getcwd()
        self._texts: dict[str, bytes] = {}
        self._read_when_called: set[str] = set()
        self._opened_code: dict[int, tuple[str, bytes]] = {}
        self._written: set[str] = set()
        self._job: dict[str, str] = {}
        self._step, self._room = 0, MOST_FILES
        self._is_listening = True
        sys.addaudithook(self._on_event)

    def note(self, name: str, part: object, step: int) -> None:
        """Hashes a part of a job that goes on from this step. A file that its functions read counts as held."""
        from meshcut.job.held_values import hash_held_values  # This imports NumPy.

        if self._is_listening:
            documents = {path: _parsed(text) for path, text in list(self._texts.items())}
            held = part, [documents[path] for path in sorted(self._read_when_called) if not self._is_written(path)]
            self._job[f"<{name}>"] = ",".join(hash_held_values(held, list(documents.values()), self._homes))
            self._step = step

    def digests(self, frozen: Collection[str]) -> dict[str, str]:
        """Returns the hashes of the job and of its files, other than the `frozen` ones."""
        self._is_listening = False
        modules = set(map(os.path.realpath, frozen))
        self._texts = {path: text for path, text in self._texts.items() if os.path.realpath(path) not in modules}
        files = {path: _digest(text) for path, text in sorted(self._texts.items())}
        for path in filter(self._is_written, sorted({*self._texts, *self._written})):
            with contextlib.suppress(OSError):
                files |= {path: _WRITTEN} if path in files or _text_of_settings(path) is not None else {}
        named = {self._name_of(path): digest for path, digest in files.items()}
        return named | self._job | {TIME: str(time.time()), _STEP: str(self._step)}

    def find_change(self, submitted: Mapping[str, str]) -> tuple[str, str] | None:
        """Returns a file that keeps this from being the job with those digests, and what has become of it."""
        is_same_job = all({*submitted[name].split(",")} <= {*own.split(",")} for name, own in self._job.items())
        for path, fate in self._changed_files(submitted):
            if not self._is_written(path) and (not is_same_job or (fate != "created" and self._is_settings(path))):
                return path, fate
        return None

    def _changed_files(self, submitted: Mapping[str, str]) -> Iterator[tuple[str, str]]:
        for name, digest in submitted.items():
            if name.startswith(_FILE) and digest != _WRITTEN:
                path = os.path.join(self._homes[1], name.removeprefix(_FILE))
                try:
                    if _digest(self._texts[path] if path in self._texts else Path(path).read_bytes()) != digest:
                        yield path, "edited"
                except OSError:  # One that is elsewhere may belong to the submitting machine.
                    if any(map(Path(path).is_relative_to, self._homes)):
                        yield path, "removed"
        if str(self._step) == submitted[_STEP]:  # Once the run has gone on, its own batches may have made a file.
            for path in (path for path in self._texts if self._name_of(path) not in submitted):
                with contextlib.suppress(OSError):
                    if max(os.stat(path).st_ctime, os.lstat(path).st_ctime) > float(submitted[TIME]):
                        yield path, "created"

    def _name_of(self, path: str) -> str:
        """An image has the working directory's files under its own."""
        return _FILE + (os.path.relpath(path, self._homes[1]) if Path(path).is_relative_to(self._homes[1]) else path)

    def _is_written(self, path: str) -> bool:
        return not self._written.isdisjoint((path, os.path.realpath(path)))

    def _is_settings(self, path: str) -> bool:
        """Leaves out the hidden folders in which libraries keep their caches."""
        inner = next((Path(path).relative_to(home) for home in self._homes if Path(path).is_relative_to(home)), path)
        is_hidden = any(part.startswith(".") for part in Path(inner).parent.parts)
        return _suffix(path) in _SETTINGS and (path in _named_files() or not is_hidden)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_listening or event not in ("open", "exec", "compile", "os.rename"):
            return
        subject = arguments[0]
        with contextlib.suppress(OSError, ValueError):
            if event == "open" and isinstance(subject, str | Path):
                self._on_open(os.path.abspath(subject), arguments[2])
            elif event == "os.rename":
                self._on_open(os.path.abspath(os.fsdecode(arguments[1])), os.O_WRONLY)
            elif event == "exec" and isinstance(subject, CodeType) and subject.co_filename.endswith(".py"):
                if is_users_file(path := os.path.abspath(subject.co_filename)):
                    self._texts[path] = _read(path)
            elif event == "compile" and isinstance(subject, bytes) and (file := self._opened_code.get(_words(subject))):
                self._texts[file[0]] = file[1]

    def _on_open(self, path: str, flags: int) -> None:
        if flags & os.O_NONBLOCK or _suffix(path) == ".pyc" or not is_users_file.__wrapped__(path):
            return
        is_for_the_job = is_guarding() or (path in _named_files() and _suffix(path) in _BESIDE_SETTINGS)
        if flags & (os.O_WRONLY | os.O_RDWR):
            self._written |= {path, os.path.realpath(path)}
        elif _suffix(path) == ".py":
            if is_guarding():  # Meshcut itself compiles a text only to find its imports.
                text = _read(path)
                self._opened_code[_words(text)] = path, text
        elif is_for_the_job and self._room and (settings := _text_of_settings(path)) is not None:
            self._room -= path not in self._texts
            self._texts[path] = settings
            if not any(frame.f_code.co_name == "load_job" for frame, _ in traceback.walk_stack(None)):
                self._read_when_called.add(path)


def _text_of_settings(path: str) -> bytes | None:
    """Returns a file's text if its format is one for settings, or the command names it, or it lies among those."""
    folder = os.path.dirname(path)
    if path.startswith(_OF_THE_MACHINE):
        return None
    is_beside_code = folder in (os.getcwd(), *sys.path)
    if _suffix(path) in _SETTINGS or path in _named_files() or is_beside_code or _has_only_settings(folder):
        return None if b"\0" in (text := _read(path)) else text
    return None


@functools.cache
def _named_files() -> set[str]:
    return {os.path.abspath(os.path.expanduser(word.rpartition("=")[2])) for word in sys.argv}


@functools.cache
def _has_only_settings(folder: str) -> bool:
    """A data set's index lies beside its shards, or beside their folders. A backup counts as what it is a copy of."""
    with os.scandir(folder) as entries:
        names = [each.name for each in itertools.islice(entries, MOST_FILES)]
    shown = (Path(name.rstrip("~")) for name in names if not name.startswith((".", "__")))
    return len(names) < MOST_FILES and all(_BESIDE_SETTINGS.intersection(each.suffixes) for each in shown)


def _suffix(path: str) -> str:
    return path[path.rfind(".") :].lower()


def _read(path: str) -> bytes:
    """Reads a small file, with a flag by which the hook knows its own reading. It raises OSError for anything else."""
    if not os.path.isfile(path) or os.path.getsize(path) > MOST_BYTES:
        raise OSError
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read()


def _parsed(text: bytes) -> object:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return _digest(text)


def _digest(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()[:16]


def _words(text: bytes) -> int:
    """Returns a hash that is the same whatever the line endings are, and with or without a byte order mark."""
    return hash(tuple(text.removeprefix(b"\xef\xbb\xbf").split()))
