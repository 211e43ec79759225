"""Refuses a job whose compiled code, or a program that it has started, opens a copied file that has changed.

Such readers cannot be given the copy's text, and only the kernel sees them. It tells this process's reads from others',
so those are watched for as long as the job runs. It cannot tell a program's reads from a stranger's, so that watch is
kept short: it covers only changed files, while a call of the job's runs programs. A file being written is a log.

A file that stays open or mapped can be read again with no event. It must not change in place while it is held.
"""

import contextlib
import importlib.util
import logging
import os
import threading
import time
from collections.abc import Iterable

from meshcut.project.code import stamp_of
from meshcut.project.copy import IF_IT_IS_DATA, ChangedMeanwhile, Copy
from meshcut.system.file_reads import OwnReadWatch, ReadWatch, held_files, is_being_written

logger = logging.getLogger(__name__)

_TIME_BETWEEN_LOOKS = 20
"""A job that starts many programs in a row waits this many times a look's length before it looks for changes again."""


class Watch:
    """The kernel's watches on a copy's files."""

    def __init__(self, copy: Copy) -> None:
        self._copy, self._lock = copy, threading.RLock()
        self._own: OwnReadWatch | None = None
        self._has_tried_own = False
        self._anyones: ReadWatch | None = None
        self._sources: dict[str, str] = {}
        """The copied file for which each path in `_anyones` stands."""
        self._suspects: set[str] = set()
        """Files that may have been read, beside those of which the kernel has yet to tell."""
        self._next_look = 0.0
        self._held: dict[str, int] = {}
        """The inode of each copied file that was open or mapped at the end of the last call."""
        self._may_hold_others = False
        os.register_at_fork(after_in_child=self._after_fork)

    def begin_call(self, was_inside: bool, is_building: bool) -> None:
        """Watches what compiled code opens. Unless the process `was_inside`, its reads so far were Meshcut's."""
        with self._lock:
            if not self._has_tried_own:
                self._has_tried_own = True
                with contextlib.suppress(OSError):
                    self._own = OwnReadWatch(self._copy.folders | set(map(os.path.dirname, self._copy.files)))
            if self._own:
                # Others can fill the kernel's queue while this process waits.
                reads = self._own_reads(self._own, if_lost=())
                self._suspects = reads if was_inside else set()
            self._copy.read_unchanged.clear()
            self._may_hold_others |= not self._own and (is_building or bool(self._held))
            if is_building and not self._own:  # Where the kernel will not name the reader, any may be the job.
                self._watch_changed_data()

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
                    self._add(path, path)
                    if path.endswith(".py"):
                        self._add(importlib.util.cache_from_source(path), path)
                except OSError:
                    self._suspects.add(path)
            self._next_look = began + _TIME_BETWEEN_LOOKS * (time.monotonic() - began)

    def check(self) -> None:
        """Raises BadInput if a changed file has been opened, or could not be watched."""
        with self._lock:
            opened = set(self._suspects)
            if self._anyones:
                opened.update(self._sources[path] for path in self._anyones.take_reads())
            if self._own:
                opened |= self._own_reads(self._own, if_lost=self._copy.files)
            for path in sorted(opened):
                if self._copy.holds(path) and self._copy.differs(path) and not is_being_written(path):
                    self._copy.refuse_if_changed(path, "Compiled code or another program has read it while the job ran")
            self._copy.refuse_if_relinked(opened & self._copy.files.keys())
            self._check_held()

    def end_call(self) -> None:
        """Ends the watch on other processes' reads."""
        with self._lock:
            if self._anyones:
                self._anyones.close()
            self._anyones, self._sources, self._suspects, self._next_look = None, {}, set(), 0.0
            self._copy.before_programs = {}

    def close(self) -> None:
        """Ends both watches."""
        with self._lock:
            self.end_call()
            if self._own:
                self._own.close()
            self._own, self._has_tried_own = None, False

    def _check_held(self) -> None:
        """Refuses a change in place to a file that was held at either end of the call."""
        copy, before = self._copy, self._held
        if self._may_hold_others or self._has_data(copy.read_unchanged):
            self._may_hold_others = False
            self._held = {path: _inode_of(path) for path in held_files() if self._has_data([path])}
        for path, inode in (self._held | before).items():
            is_changed = copy.may_differ(path) and _inode_of(path) == inode and copy.holds(path) and copy.differs(path)
            if is_changed and not is_being_written(path):
                message = f"{path} has been rewritten while the job had it open.\nRun the command again."
                copy.refuse(f"{message} {IF_IT_IS_DATA}", ChangedMeanwhile)

    def _own_reads(self, own: OwnReadWatch, if_lost: Iterable[str]) -> set[str]:
        uses = own.take_uses()
        self._may_hold_others |= uses is None or self._has_data(uses)
        return self._unexplained(set(if_lost if uses is None else filter(uses.get, uses)))

    def _has_data(self, paths: Iterable[str]) -> bool:
        return any(path in self._copy.files and not path.endswith(".py") for path in paths)

    def _unexplained(self, reads: set[str]) -> set[str]:
        """Leaves out Python source, and the files that Python has opened while they were as copied."""
        return {path for path in reads - self._copy.read_unchanged if not path.endswith(".py")}

    def _after_fork(self) -> None:
        """The events are the parent's, and so is the lock of any other thread."""
        self._lock = threading.RLock()
        self.close()

    def _watch_changed_data(self) -> None:
        for path in filter(self._copy.may_differ, self._unexplained(set(self._copy.files))):
            try:
                self._add(path, path)
            except OSError as error:
                logger.warning("Cannot tell whether compiled code reads %s: %s", path, error.strerror)

    def _add(self, path: str, source: str) -> None:
        self._anyones = self._anyones or ReadWatch()
        if os.access(path, os.R_OK):
            with contextlib.suppress(FileNotFoundError):
                self._anyones.add(path)
                self._sources[path] = source


def _inode_of(path: str) -> int:
    try:
        return os.stat(path).st_ino
    except OSError:
        return 0
