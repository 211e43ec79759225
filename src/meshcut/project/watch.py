"""Refuses a job whose compiled code, or a program that it has started, opens a copied file that has changed.

Such readers cannot be given the copy's text, and only the kernel sees them. It tells this process's reads from others',
but not a program's from a stranger's. So a watch is kept short: it lasts while the job is built, and while a call of
the job's runs programs. Nothing is watched unless it has changed, and a file that is still being written is a log.
"""

import contextlib
import importlib.util
import logging
import os
import threading
import time

from meshcut.project.code import stamp_of
from meshcut.project.copy import Copy
from meshcut.system.file_reads import OwnReadWatch, ReadWatch, is_being_written

logger = logging.getLogger(__name__)

_TIME_BETWEEN_LOOKS = 20
"""A job that starts many programs in a row waits this many times a look's length before it looks for changes again."""


class Watch:
    """The changed files that are being watched."""

    def __init__(self, copy: Copy) -> None:
        self._copy, self._lock = copy, threading.RLock()
        self._kernel: dict[type[ReadWatch | OwnReadWatch], ReadWatch | OwnReadWatch] = {}
        self._sources: dict[str, str] = {}
        """The copied file for which each watched one stands."""
        self._unwatched: set[str] = set()
        self._next_look = 0.0
        os.register_at_fork(after_in_child=self._after_fork)

    def for_compiled_code(self) -> None:
        """Watches the changed files other than Python source."""
        copy = self._copy
        with self._lock:
            for path in copy.files:
                if not path.endswith(".py") and copy.may_differ(path):
                    try:
                        self._add_for_this_process(path)
                    except OSError as error:
                        logger.warning("Cannot tell whether compiled code reads %s: %s", path, error.strerror)

    def for_a_program(self) -> None:
        """Watches every changed file, and the bytecode that Python would read in its place."""
        copy, began = self._copy, time.monotonic()
        if began < self._next_look:
            return
        with self._lock:
            stamps = {path: stamp_of(path) for path in copy.files}
            copy.before_programs = copy.before_programs or stamps
            for path in (path for path, stamp in stamps.items() if stamp != copy.files[path].stamp):
                try:
                    self._add(path, path, ReadWatch)
                    if path.endswith(".py"):
                        self._add(importlib.util.cache_from_source(path), path, ReadWatch)
                except OSError:
                    self._unwatched.add(path)
            self._next_look = began + _TIME_BETWEEN_LOOKS * (time.monotonic() - began)

    def check(self) -> None:
        """Raises BadInput if a changed file has been opened, or could not be watched."""
        with self._lock:
            opened = {self._sources[path] for watch in self._kernel.values() for path in watch.take_reads()}
            for path in sorted(opened | self._unwatched):
                if self._copy.holds(path) and self._copy.differs(path) and not is_being_written(path):
                    self._copy.refuse_if_changed(path, "Compiled code or another program has read it while the job ran")

    def close(self) -> None:
        """Ends the watch, until the next one begins."""
        with self._lock:
            for watch in self._kernel.values():
                watch.close()
            self._kernel, self._sources, self._unwatched, self._next_look = {}, {}, set(), 0.0
            self._copy.before_programs = {}

    def _after_fork(self) -> None:
        """The events are the parent's, and so is the lock of any other thread."""
        self._lock = threading.RLock()
        self.close()

    def _add_for_this_process(self, path: str) -> None:
        try:
            self._add(path, path, OwnReadWatch)
        except OSError:  # Where the kernel will not name the reader, any may be the job.
            self._add(path, path, ReadWatch)

    def _add(self, path: str, source: str, kind: type[ReadWatch | OwnReadWatch]) -> None:
        if kind not in self._kernel:
            self._kernel[kind] = kind()
        if os.access(path, os.R_OK):
            with contextlib.suppress(FileNotFoundError):
                self._kernel[kind].add(path)
                self._sources[path] = source
