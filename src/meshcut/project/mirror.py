"""A project's copy on this machine's disk.

Its folder `files` mirrors the whole file system, so a path in the copy is the original's path behind a prefix, and `..`
leads where it would have led. An *inner* path is one in the copy, and an *outer* path is its original.
"""

import contextlib
import filecmp
import json
import os
import re
import shutil
import stat
import sys
from dataclasses import dataclass, field
from os import listdir, mkdir, rename, symlink, unlink  # These stay Python's own when this package replaces them.

from meshcut.errors import BadInput

COPIES_FOLDER = "meshcut-copies"
ABOUT_FILE = "about.json"

_PREFIX = re.compile(rf"(?:/[^/\s\"':,]+)*?/{COPIES_FOLDER}-[^/\s]+/[^/\s]+/files(?=/)")


@dataclass
class Mirror:
    """What every process that uses a copy knows about it. The fields but the first are in its about.json."""

    place: str
    identity: str
    frozen_at: float
    directory: str
    """The command's working directory."""
    home: str
    """Where this machine has that directory. It differs in an image, which has the same files under its own."""
    ledger: str
    """A file in the user's cache that lists what the job has written, for its later starts and its other machines."""
    folders: dict[str, list[str]]
    """The names in each copied folder. Above them, the mirror has a link for each name."""
    stamps: dict[str, list[int]]
    """The size and time of each file and link that the archive has put there."""
    cut: list[str]
    modules: dict[str, str]
    search_path: list[str]
    compared: list[str]
    written: set[str] = field(default_factory=set)

    @staticmethod
    def at(place: str) -> "Mirror":
        """Opens the copy in a folder."""
        with open(os.path.join(place, ABOUT_FILE), encoding="utf-8") as file:
            return Mirror(place, **json.load(file))

    @property
    def prefix(self) -> str:
        """What an inner path begins with."""
        return os.path.join(self.place, "files")

    def holds(self, path: str) -> bool:
        """Tells whether an absolute path is an inner one."""
        return is_within(path, self.prefix)

    def inner(self, path: str) -> str:
        """Returns the copy's path for an absolute one, whether or not anything is there."""
        return path if self.holds(path) else self.prefix + _moved(path, self.home, self.directory)

    def outer(self, path: str) -> str:
        """Returns the original's path on this machine for an absolute one."""
        return self.here(path[len(self.prefix) :] or "/") if self.holds(path) else path

    def here(self, path: str) -> str:
        """Returns where this machine has a path of the command's machine."""
        return _moved(path, self.directory, self.home)

    def copy_of(self, path: str) -> str | None:
        """Returns the inner path of a file or folder, if the copy has one of its own."""
        for spelling in (os.path.abspath(path), os.path.realpath(path)):
            inner = os.path.realpath(self.inner(spelling))
            name = inner[len(self.prefix) :]
            if self.holds(inner) and (name in self.stamps or name in self.folders):
                return inner
        return None

    def link(self, inner: str) -> None:
        """Makes a name in the copy a link to its original. A process that reads the name meanwhile finds either."""
        with contextlib.suppress(OSError):
            if os.readlink(inner) == self.outer(inner):
                return
        symlink(self.outer(inner), draft := os.path.join(self.place, f"link-{os.urandom(8).hex()}"))
        if os.path.isdir(inner) and stat.S_ISDIR(os.lstat(inner).st_mode):
            self.drop(inner)
        rename(draft, inner)

    def drop(self, inner: str) -> None:
        """Takes a name out of the copy, and leaves its original."""
        with contextlib.suppress(FileNotFoundError):
            is_folder = stat.S_ISDIR(os.lstat(inner).st_mode)
            rename(inner, os.path.join(self.place, f"dropped-{os.urandom(8).hex() * is_folder}"))

    def note_written(self, inner: str) -> None:
        """Adds a path to the ledger."""
        name = inner[len(self.prefix) :]
        if name not in self.written:
            self.written.add(name)
            with contextlib.suppress(OSError):  # A later start then misses the file, as it misses one of the user's.
                make_folders(os.path.dirname(self.ledger))
                with open(self.ledger, "ab") as file:
                    file.write(os.fsencode(name) + b"\0")

    def all_written(self) -> set[str]:
        """Returns what any process of this copy's job has written, by the paths of the command's machine."""
        with contextlib.suppress(OSError), open(self.ledger, "rb") as file:
            self.written.update(map(os.fsdecode, file.read().split(b"\0")[:-1]))
        return set(self.written)

    def is_written(self, inner: str) -> bool:
        """Tells whether any process of this copy's job has written a name."""
        name = inner[len(self.prefix) :]
        return name in self.written or name in self.all_written()

    def shows_original(self, inner: str) -> bool:
        """Tells whether reading a name gives the present text of its original, which is a file."""
        return os.path.isfile(inner) and filecmp.cmp(inner, self.outer(inner))

    def refuse_if_deleted(self, inner: str) -> None:
        """Raises BadInput if another program has deleted a name from the copy, whose original would now come back.

        The original is never deleted for that, since a cleaner of /tmp removes names too.
        """
        folder, name = os.path.split(inner[len(self.prefix) :])
        above, own = os.path.split(folder)
        is_made_anew = folder not in self.folders and own in self.folders.get(above, ())
        was_there = name != "__pycache__" and (is_made_anew or name in self.folders.get(folder, ()))
        is_only_outside = os.path.lexists(self.outer(inner)) and not os.path.lexists(inner)
        if was_there and is_only_outside and not self.is_written(inner):
            raise BadInput(
                f"A program of the job's has deleted {self.outer(inner)}, but only from the project's copy, and "
                "the job now needs that place again. Delete it from Python, as with shutil.rmtree, or by hand."
            )

    def give_back(self, inner: str = "") -> None:
        """Copies to the originals what has been written into the copy, below a path or anywhere. It may raise OSError.

        Only compiled code and other programs write there (see writes.py).
        """
        inner = inner or self.prefix
        with contextlib.suppress(FileNotFoundError):
            found = os.lstat(inner)
            if stat.S_ISDIR(found.st_mode):
                for name in set(listdir(inner)) - {"__pycache__"}:
                    self.give_back(os.path.join(inner, name))
            elif self.stamps.get(inner[len(self.prefix) :]) != stamp_of(found):
                if stat.S_ISLNK(found.st_mode):
                    self._give_back_link(inner)
                elif stat.S_ISREG(found.st_mode):
                    self._give_back_file(inner)
                    self.stamps[inner[len(self.prefix) :]] = stamp_of(found)

    def _give_back_link(self, inner: str) -> None:
        target, outer = os.readlink(inner), self.outer(inner)
        if self.outer(target) != outer and not os.path.lexists(outer):
            make_folders(os.path.dirname(outer))
            symlink(self.outer(target), outer)

    def _give_back_file(self, inner: str) -> None:
        """An original that somebody else has changed since the copy stays, and the job's text goes beside it."""
        outer = os.path.realpath(self.outer(inner))
        if os.path.isfile(outer) and filecmp.cmp(inner, outer):
            return
        is_the_jobs = self.is_written(inner)
        if is_the_jobs and os.path.exists(outer) and os.stat(outer).st_mtime > os.stat(inner).st_mtime:
            return  # The user or another machine has written it later.
        if os.path.exists(outer) and os.stat(outer).st_ctime > self.frozen_at and not is_the_jobs:
            outer += f".from-job-{int(self.frozen_at)}"
            if os.path.isfile(outer) and filecmp.cmp(inner, outer):
                return
            print(f"meshcut: the job wrote a file that has been edited since. Its text is in {outer}.", file=sys.stderr)
        else:
            self.note_written(inner)
        make_folders(os.path.dirname(outer))
        draft = os.path.join(os.path.dirname(outer), f".meshcut-{os.urandom(8).hex()}")
        try:
            shutil.copy2(inner, draft)
            rename(draft, outer)
        finally:
            with contextlib.suppress(OSError):
                unlink(draft)


def as_shown(text: str) -> str:
    """Returns a message or a path with the user's own paths in place of those in a copy."""
    return _PREFIX.sub("", text) if COPIES_FOLDER in text else text


def stamp_of(found: os.stat_result) -> list[int]:
    """Returns what changes when a file is written."""
    return [found.st_size, found.st_mtime_ns]


def is_within(path: str, folder: str) -> bool:
    """Tells whether a path is a folder or lies below it. Both are absolute."""
    return f"{path}/".startswith(f"{folder.rstrip('/')}/")


def make_folders(path: str) -> None:
    """Creates a folder and those above it, unless they are there."""
    if path and not os.path.isdir(path):
        make_folders(os.path.dirname(path))
        with contextlib.suppress(FileExistsError):
            mkdir(path)


def _moved(path: str, old: str, new: str) -> str:
    if old == new or not is_within(path, old):
        return path
    return os.path.normpath(os.path.join(new, os.path.relpath(path, old)))
