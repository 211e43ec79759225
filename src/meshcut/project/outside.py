"""Notes the files that a job reads as it is built, and that its copy cannot freeze.

Those are named by an absolute path, or lie outside the project, or are reached through a link. A submitted job may
start days later, and is refused if one of them has changed. Nothing is inferred from a file's name or contents. Small
files count. A large one counts only in a copied folder, since the copies of its neighbours may describe it.
"""

import contextlib
import fnmatch
import functools
import importlib.util
import os
import stat
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.project.code import JobCode, digest_of
from meshcut.project.entering import Presence
from meshcut.project.mirror import Mirror, is_within
from meshcut.project.own_code import is_users_file
from meshcut.project.packing import IGNORE_FILE, MOST_FILE_BYTES, Ignored
from meshcut.project.unpacking import NOT_AS_SUBMITTED
from meshcut.project.writes import WRITING
from meshcut.storage.kinds import Medium, medium_of

MOST_FILES = 500
_OF_THE_MACHINE = ("/etc/", "/usr/lib/", "/usr/share/", "/usr/local/", "/proc/", "/sys/", "/run/", "/var/lib/")

_active: list["Reads"] = []


class Reads:
    """What the job's code has read in this process."""

    def __init__(self, presence: Presence) -> None:
        self._presence, self._mirror = presence, presence.mirror
        self.copied: set[str] = set()
        """The files that it has read from the copy, by the paths of their originals."""
        self.written: set[str] = set()
        self._digests: dict[str, str] = {}
        self._seen: set[str] = set()

    @contextlib.contextmanager
    def noted(self) -> Iterator[None]:
        """Runs a block in which reads are noted."""
        _listen()
        _active.append(self)
        try:
            yield
        finally:
            _active.remove(self)

    def outside(self, code: JobCode, frozen_modules: Iterable[str]) -> dict[str, str]:
        """Returns the digests of the files to compare. The job's own output and its declared data are left out."""
        ignored, skipped = Ignored(), {*self.written, *self._mirror.all_written(), *frozen_modules}
        for folder in (code.directory, os.path.dirname(code.job_file)):
            ignored.read(folder)

        def is_data(path: str) -> bool:
            names = self._presence.declared_data
            return path in ignored or any(is_within(path, x) or fnmatch.fnmatch(path, f"{x}*") for x in names)

        return {path: digest for path, digest in self._digests.items() if path not in skipped and not is_data(path)}

    def note(self, name: Any, flags: int) -> None:
        """Takes a path that the job's code is about to open. Meshcut's own looks do not block, and do not count."""
        if not self._presence.is_inside or flags & os.O_NONBLOCK or not isinstance(name, str | bytes | os.PathLike):
            return
        path = os.path.join(os.getcwd(), os.fsdecode(name))
        if "/__pycache__/" in path:  # Python reads this in place of the source.
            path = importlib.util.source_from_cache(path)
        if flags & WRITING:
            self.written.add(os.path.realpath(path))
        elif path not in self._seen and is_users_file.__wrapped__(path):
            self._note_read(path, os.path.realpath(path))
            self._seen.add(path)

    def _note_read(self, path: str, real: str) -> None:
        mirror = self._mirror
        if real.startswith(NOT_AS_SUBMITTED):
            raise BadInput(f"This machine has another {real[len(NOT_AS_SUBMITTED) :]} than was submitted.")
        if mirror.holds(real):
            self.copied.add(real[len(mirror.prefix) :])
            return
        found, path = os.stat(real), os.path.abspath(mirror.outer(os.path.abspath(path)))
        is_small, is_beside_copies = found.st_size <= MOST_FILE_BYTES, os.path.dirname(real) in mirror.folders
        if not stat.S_ISREG(found.st_mode) or self._is_the_machines(real):
            return
        # A file that is younger than the command is the product of something that the job has started. A file server
        # has a clock of its own, so all of its files count.
        if found.st_ctime > mirror.frozen_at and medium_of(real) is not Medium.UNKNOWN:
            return
        if (is_small or is_beside_copies) and len(self._digests) < MOST_FILES and (path + real).isprintable():
            self._digests[path if os.path.realpath(path) == real else real] = digest_of_file(real)

    def _is_the_machines(self, path: str) -> bool:
        """Libraries keep their caches and credentials in hidden folders."""
        if os.path.dirname(path) in self._mirror.folders or any(word.endswith(path) for word in sys.argv):
            return False
        below = Path(path).parent.relative_to(os.path.commonpath([os.path.dirname(path), self._mirror.home]))
        return path.startswith(_OF_THE_MACHINE) or any(part.startswith(".") for part in below.parts)


def refuse_changes(mirror: Mirror, digests: dict[str, str]) -> None:
    """Raises BadInput if one of the files is not as it was, and the job has not written it."""
    written = mirror.all_written()
    for path, digest in digests.items():
        if digest_of_file(mirror.here(path)) != digest and written.isdisjoint((path, os.path.realpath(path))):
            raise BadInput(
                f"{path} has changed since the run's project was copied, or differs on this machine. The job reads "
                "it past that copy.\nStart the run again. To have such a file copied, keep it in the project, and name "
                f"it from `__file__` or the working directory. If it is data that may change, list it in {IGNORE_FILE}."
            )


def digest_of_file(path: str) -> str:
    """Returns a hash of a file's size and its start, or "" if it cannot be read."""
    with contextlib.suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return digest_of(b"%d %b" % (os.fstat(file.fileno()).st_size, file.read(MOST_FILE_BYTES) or b""))
    return ""


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and _active:
        with contextlib.suppress(OSError, ValueError):  # The call itself reports it.
            _active[-1].note(arguments[0], arguments[2])
    elif event == "subprocess.Popen" and _active:
        for word in arguments[1][1:]:
            with contextlib.suppress(OSError, ValueError):
                _active[-1].note(word, os.O_RDONLY)
