"""Finds the file by which a submitted job has become another one.

A job reads its settings as it would read data, so they are not frozen. The trial notes the small files that it reads,
and a later start is refused if one of them is different or gone. Nothing can show that an edit is harmless, since a
late batch may be the first to use it.

What the job's own Python writes never counts (see own_writes.py). A cache may gain entries (see caches.py), and a file
among data may be its index, which may grow. Those count only if the program is different. A file that the trial did not
read may be one that only a compute node has, so it counts only if the job that is built is different.
"""

import contextlib
import os
import sys
import time
import traceback
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import CodeType
from typing import Any

from meshcut.job.caches import digest_of_entries, has_only_grown, is_cache
from meshcut.job.file_kinds import MOST_FILES, is_among_data, named_files, read_small, suffix_of
from meshcut.job.guarded_reads import is_guarding
from meshcut.job.own_writes import FILE, TIME, is_marked, mark_from_now_on
from meshcut.job.submitted import digest_of
from meshcut.own_code import is_users_file

MOST_AMONG_DATA = 32
"""Only so many of the files that lie among data are noted."""

_STEP = "<step>"
_WRITTEN = "written"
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
        self._source: list[bytes] = []
        self._step, self._among_data = 0, set[str]()
        self._is_listening = True
        sys.addaudithook(self._on_event)
        mark_from_now_on()

    def note(self, name: str, part: object, step: int) -> None:
        """Hashes a part of a job that goes on from this step. A file that its functions read counts as held."""
        from meshcut.job.held_values import hash_held_values  # This imports NumPy.

        if self._is_listening:
            read = [digest_of(self._texts[path]) for path in sorted(self._read_when_called - self._written)]
            self._job[f"<{name}>"] = hash_held_values((part, read), self._homes)
            self._step = step

    def digests(self, frozen: Mapping[str, bytes]) -> dict[str, str]:
        """Returns the hashes of the job and of its files, other than the `frozen` ones."""
        self._is_listening, self._source = False, list(frozen.values())
        modules = set(map(os.path.realpath, frozen))
        self._texts = {path: text for path, text in self._texts.items() if os.path.realpath(path) not in modules}
        files = {path: digest_of(text) for path, text in sorted(self._texts.items())}
        files |= {path: digest_of_entries(self._texts[path]) for path in files if is_cache(path)}
        for path in filter(self._is_written, sorted({*self._texts, *self._written})):
            if path in files or (os.path.isfile(path) and not self._is_foreign(path) and len(files) < 2 * MOST_FILES):
                files[path] = _WRITTEN
        named = {self._name_of(path): digest for path, digest in files.items()}
        return named | self._job | {TIME: str(time.time()), _STEP: str(self._step)}

    def find_change(self, submitted: Mapping[str, str]) -> tuple[str, str] | None:
        """Returns a file that keeps this from being the job with those digests, and what has become of it."""
        parts = {name for name, own in self._job.items() if submitted[name] != own}
        for path, fate in self._changed_files(submitted):
            if is_among_data(path) or (is_cache(path) and fate != "edited"):
                matters = "<program>" in parts
            else:
                matters = fate != "created" or bool(parts)
            if matters and not (self._is_written(path) or is_marked(path)):
                return path, fate
        return None

    def _changed_files(self, submitted: Mapping[str, str]) -> Iterator[tuple[str, str]]:
        for name, digest in submitted.items():
            if name.startswith(FILE) and digest != _WRITTEN:
                path = os.path.join(self._homes[1], name.removeprefix(FILE))
                try:
                    text = self._texts[path] if path in self._texts else Path(path).read_bytes()
                    if digest not in (digest_of(text), is_cache(path) and digest_of_entries(text)):
                        has_grown = is_cache(path) and has_only_grown(text, digest, self._source)
                        yield path, "extended" if has_grown else "edited"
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
        return FILE + (os.path.relpath(path, self._homes[1]) if Path(path).is_relative_to(self._homes[1]) else path)

    def _is_written(self, path: str) -> bool:
        return not self._written.isdisjoint((path, os.path.realpath(path)))

    def _is_foreign(self, path: str) -> bool:
        """Returns whether a file is the machine's, or is hidden as the caches and credentials of libraries are."""
        inner = next(
            (Path(path).relative_to(home).parent for home in self._homes if Path(path).is_relative_to(home)), path
        )
        is_hidden = any(part.startswith(".") for part in Path(inner).parts)
        return path.startswith(_OF_THE_MACHINE) or (is_hidden and path not in named_files())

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
                if is_users_file(path := os.path.abspath(subject.co_filename)) and not self._is_foreign(path):
                    self._texts[path] = read_small(path)
            elif event == "compile" and isinstance(subject, bytes) and (file := self._opened_code.get(_words(subject))):
                self._texts[file[0]] = file[1]

    def _on_open(self, path: str, flags: int) -> None:
        if flags & os.O_NONBLOCK or "/__pycache__/" in path or not is_users_file.__wrapped__(path):
            return
        if not is_guarding() and not (path in named_files() and suffix_of(path) == ".json"):  # A plan or a target.
            return
        if flags & (os.O_WRONLY | os.O_RDWR):
            self._written |= {path, os.path.realpath(path)}
        elif self._is_foreign(path):
            return
        elif suffix_of(path) == ".py":
            text = read_small(path)
            self._opened_code[_words(text)] = path, text
        else:
            self._on_read(path)

    def _on_read(self, path: str) -> None:
        if is_among_data(path):
            if len(self._among_data) < MOST_AMONG_DATA:
                self._texts[path] = read_small(path)
                self._among_data.add(path)
        elif sum(suffix_of(each) != ".py" for each in list(self._texts)) < MOST_FILES:
            self._texts[path] = read_small(path)
            if not any(frame.f_code.co_name == "load_job" for frame, _ in traceback.walk_stack(None)):
                self._read_when_called.add(path)


def _words(text: bytes) -> int:
    """Returns a hash that is the same whatever the line endings are, and with or without a byte order mark."""
    return hash(tuple(text.removeprefix(b"\xef\xbb\xbf").split()))
