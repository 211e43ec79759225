"""Notes the files that a job reads through Python as its command builds it.

The copy keeps the texts of those that it has. The others lie outside the project, or among its data. A submitted job
may start days later, and is refused if one of them has changed. Nothing is inferred from a file's name or contents.
Small files count. A large one counts only in a copied folder, since the copies of its neighbours may describe it.
"""

import contextlib
import importlib.util
import os
import stat
import sys
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.project.code import MOST_FILE_BYTES, digest_of_file
from meshcut.project.copy import IF_IT_IS_DATA, Copy
from meshcut.project.opening import LISTING_EVENTS, WRITING
from meshcut.project.own_code import is_users_file
from meshcut.project.packing import Ignored
from meshcut.storage.kinds import Medium, medium_of

MOST_FILES = 500
_OF_THE_MACHINE = ("/etc/", "/usr/lib/", "/usr/share/", "/usr/local/", "/proc/", "/sys/", "/run/", "/var/lib/")


class Reads:
    """What the job's code has read in this process."""

    def __init__(self, copy: Copy) -> None:
        self._copy = copy
        self.copied: set[str] = set()
        """The real paths of the copied files that the job has read."""
        self.listed: set[str] = set()
        """The real paths of the folders that it has listed."""
        self.written: set[str] = set()
        self.digests: dict[str, str] = {}
        """The other files that it has read."""
        self._seen: set[str] = set()

    def outside(self) -> dict[str, str]:
        """Returns the digests of the files to compare. The job's own output and its declared data are left out."""
        copy, ignored = self._copy, Ignored()
        for folder in (copy.code.directory, os.path.dirname(copy.code.job_file)):
            ignored.read(folder)
        skipped = {*self.written, *copy.all_written(), *copy.files}
        others = {path: digest for path, digest in self.digests.items() if copy.resolved(path) not in skipped}
        return {path: digest for path, digest in others.items() if path not in ignored and not copy.is_data(path)}

    def on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Takes one of the job's audit events."""
        if event == "open":
            self._note(arguments[0], arguments[2])
        elif event == "subprocess.Popen":
            for word in arguments[1][1:]:
                self._note(word, os.O_RDONLY)
        elif event in LISTING_EVENTS and not isinstance(arguments[0], int):
            self.listed.add(os.path.realpath(os.fsdecode(arguments[0] or ".")))

    def _note(self, name: Any, flags: int) -> None:
        with contextlib.suppress(OSError, TypeError, ValueError):  # It is a descriptor, or the call itself reports it.
            path = os.path.join(os.getcwd(), os.fsdecode(name))
            if "/__pycache__/" in path and not flags & WRITING:  # Python reads this in place of the source.
                path = importlib.util.source_from_cache(path)
            if flags & WRITING:
                self.written.add(os.path.realpath(path))
            elif path not in self._seen and is_users_file.__wrapped__(path):
                self._note_read(os.path.abspath(path), self._copy.resolved(path))
                self._seen.add(path)

    def _note_read(self, path: str, real: str) -> None:
        if real in self._copy.files:
            self.copied.add(real)
            return
        found, is_python = os.stat(real), real.endswith(".py")
        is_small, is_beside_copies = found.st_size <= MOST_FILE_BYTES, os.path.dirname(real) in self._copy.folders
        if not stat.S_ISREG(found.st_mode) or self._is_the_machines(real):
            return
        # A file that is younger than the command is the product of something that the job has started. A file server
        # has a clock of its own, so all of its files count.
        if not is_python and found.st_ctime > self._copy.code.frozen_at and medium_of(real) is not Medium.UNKNOWN:
            return
        has_room = is_python or len(self.digests) < MOST_FILES
        if (is_small or is_beside_copies) and has_room and (path + real).isprintable():
            self.digests[path if os.path.realpath(path) == real else real] = digest_of_file(real)

    def _is_the_machines(self, path: str) -> bool:
        """Libraries keep their caches and credentials in hidden folders."""
        if os.path.dirname(path) in self._copy.folders or any(word.endswith(path) for word in sys.argv):
            return False
        below = Path(path).parent.relative_to(os.path.commonpath([os.path.dirname(path), self._copy.home]))
        return path.startswith(_OF_THE_MACHINE) or any(part.startswith(".") for part in below.parts)


def refuse_changes(copy: Copy, digests: dict[str, str]) -> None:
    """Raises BadInput if one of the files from outside the copy is not as it was, and the job has not written it."""
    for path, digest in digests.items():
        here = copy.here(path)
        if digest_of_file(here) != digest and not copy.is_written(os.path.realpath(here)):
            raise BadInput(
                f"{path} has changed since the run's project was copied, or differs on this machine. The copy does not "
                f"have it.\nStart the run again. To have such a file copied, keep it in the project. {IF_IT_IS_DATA}"
            )
