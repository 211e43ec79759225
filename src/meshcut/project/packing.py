"""Chooses which of a project's names are copied. The others are data.

The project is the job's folder, the working directory and the user's own folders on `sys.path`. Sizes and declarations
decide what is data, and a file's name or use never does. The work is bounded, so a job may lie in a home folder: the
walk goes outwards from those folders, and whatever it has not reached when the copy is full is data too.
"""

import contextlib
import heapq
import itertools
import os
import stat
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from meshcut.errors import BadInput
from meshcut.project.code import MOST_FILE_BYTES, Entry, JobCode, Kind, entry_of_file
from meshcut.project.copy import IGNORE_FILE
from meshcut.project.own_code import is_users_code, is_users_file
from meshcut.storage.permissions import exposure, is_public, is_trusted, refuse_if_exposed
from meshcut.support.builds import PACKAGE

DATA_FOLDER_BYTES, DATA_FOLDER_NAMES = 10_000_000, 2_000
"""A folder with no Python in it is data if it holds more than either."""
MOST_BYTES, MOST_NAMES = 30_000_000, 10_000
"""The copy is full at either. Files other than Python get half of the bytes."""
MOST_LOOKS = 100_000
"""It is also full once so many names have been looked at."""

_NEVER_COPIED = ("pyvenv.cfg", "conda-meta", "events.jsonl")
"""A folder that holds one of these is an environment or a run directory."""


def pack(job_file: str) -> JobCode:
    """Copies a job's project as it is now."""
    require_job_file(job_file)
    job, directory = os.path.realpath(job_file), os.getcwd()
    search_path = own_search_path()
    empty = JobCode(job, directory, time.time(), memoryview(b""), "", search_path).with_entries([])
    packer = _Packer(empty)
    try:
        packer.add_text(job)
    except OSError as error:
        raise BadInput(f"Cannot read the job file {job_file}: {error.strerror}. Check its permissions.") from None
    is_meshcuts = Path(job).is_relative_to(PACKAGE.resolve())  # The jobs of `doctor` and `calibrate` have no project.
    return packer.with_folders([] if is_meshcuts else [os.path.dirname(job), directory, *search_path])


def extend(code: JobCode, modules: Sequence[str]) -> JobCode:
    """Returns the copy with more modules, and with their folders. What it has already stays as it is."""
    packer = _Packer(code)
    for module in modules:
        packer.add_child(module, 0)
    return packer.with_folders(map(os.path.dirname, modules))


def require_job_file(path: str) -> None:
    """Raises BadInput unless there is a file at a path, and no stranger controls it."""
    if not os.path.isfile(path):
        raise BadInput(f"There is no job file at {path}. Give the path of a Python file that defines build(mesh).")
    refuse_if_exposed(path)


def own_search_path() -> tuple[str, ...]:
    """Returns the folders on `sys.path` that hold no installed packages."""
    folders = dict.fromkeys(os.path.realpath(entry) for entry in sys.path if os.path.isdir(entry or "."))
    return tuple(each for each in folders if each.isprintable() and is_users_file(os.path.join(each, "module.py")))


class Ignored:
    """The paths that .meshcutignore files declare to be data. Their lines are those of a .gitignore."""

    def __init__(self) -> None:
        self._tests: dict[str, Callable[[str], bool] | None] = {}
        self._named: list[str] = []
        """The lines that are plain paths. Unlike a pattern, one may lead out of its folder."""

    def __contains__(self, path: str) -> bool:
        """Tells whether a file in any folder above a path lists it. A folder's path ends with a slash."""
        tests = ((str(folder), self.read(str(folder))) for folder in Path(path).parents)
        return any(test(path[len(folder) :].lstrip("/")) for folder, test in tests if test) or self._is_named(path)

    def read(self, folder: str) -> Callable[[str], bool] | None:
        """Returns the test of a folder's own file, if it has one."""
        if folder not in self._tests:
            self._tests[folder] = self._parse(os.path.join(folder, IGNORE_FILE))
        return self._tests[folder]

    @property
    def is_empty(self) -> bool:
        """Whether none of the folders that were read has such a file."""
        return not any(self._tests.values())

    def _is_named(self, path: str) -> bool:
        return any(Path(path).is_relative_to(each) for each in self._named)

    def _parse(self, file: str) -> Callable[[str], bool] | None:
        if not os.path.isfile(file) or exposure(file):
            return None
        from pathspec import GitIgnoreSpec

        try:
            lines = Path(file).read_text(encoding="utf-8-sig").splitlines()
            spec = GitIgnoreSpec.from_lines(lines)
        except (OSError, ValueError) as error:
            raise BadInput(f"Cannot read {file}: {error}. Give it lines as in a .gitignore, in UTF-8.") from None
        plain = (line.strip().strip("/") for line in lines if set(line).isdisjoint("#!*?[\\"))
        self._named += [os.path.normpath(os.path.join(os.path.dirname(file), line)) for line in plain if line]
        return spec.match_file


class _Packer:
    """Adds folders to an archive, the nearest first."""

    def __init__(self, code: JobCode) -> None:
        self._code, self._entries = code, {entry.path: entry for entry in code.entries}
        self._cut, self._ignored = set(code.cut), Ignored()
        self._waiting: list[tuple[int, str]] = []
        self._bytes = self._other_bytes = self._names = self._looks = 0

    def with_folders(self, folders: Iterable[str]) -> JobCode:
        roots = [folder for folder in dict.fromkeys(folders) if folder != "/"]
        for folder in roots:
            for above in (*Path(folder).parents, folder):
                self._ignored.read(str(above))
            self._add_folder(folder, 0)
        while self._waiting:
            depth, folder = heapq.heappop(self._waiting)
            if self._is_copied(folder):
                continue
            if self._bytes < MOST_BYTES and self._names < MOST_NAMES and self._looks < MOST_LOOKS:
                self._add_folder_unless_data(folder, depth)
            elif folder.isprintable():
                self._cut.add(folder)
        return replace(self._code, cut=tuple(sorted(self._cut))).with_entries(self._entries.values())

    def add_text(self, path: str) -> None:
        self._entries[path] = entry_of_file(path)
        self._bytes += len(self._entries[path].content)

    def _add(self, path: str, kind: Kind, content: bytes = b"") -> None:
        self._entries[path] = Entry(os.fsencode(path), kind, content)

    def _is_copied(self, folder: str) -> bool:
        return folder in self._entries and self._entries[folder].kind is Kind.FOLDER

    def _add_folder_unless_data(self, folder: str, depth: int) -> None:
        name = os.path.basename(folder)
        is_installed = not is_users_code(name, os.path.join(folder, "module.py"))
        is_apart = name.startswith(".") or name == "node_modules"
        if is_installed or is_apart or any(os.path.exists(os.path.join(folder, mark)) for mark in _NEVER_COPIED):
            return
        with contextlib.suppress(OSError):
            if not self._is_strangers(folder, os.stat(folder)) and not self._is_data(folder):
                self._add_folder(folder, depth)

    def _add_folder(self, folder: str, depth: int) -> None:
        if self._is_copied(folder):
            return
        try:
            with os.scandir(folder) as listing:
                children = list(listing)
        except OSError:
            return
        self._add(folder, Kind.FOLDER)
        self._cut.discard(folder)
        self._ignored.read(folder)
        self._names += len(children)
        for child in sorted(children, key=lambda child: child.name):
            if child.name != "__pycache__" and child.path not in self._entries:
                self.add_child(child.path, depth)

    def add_child(self, path: str, depth: int, is_linked_to: bool = False) -> None:
        with contextlib.suppress(OSError):
            found = os.lstat(path)
            is_folder = stat.S_ISDIR(found.st_mode)
            if not self._ignored.is_empty and path + "/" * os.path.isdir(path) in self._ignored:
                return
            if is_folder:  # A package counts as no further away than the folder that holds it.
                if os.path.exists(f"{path}/__init__.py"):
                    heapq.heappush(self._waiting, (depth, path))
                elif is_linked_to or not is_public(Path(path).parent):  # The folders in /tmp are no one project.
                    heapq.heappush(self._waiting, (depth + 1, path))
            elif self._is_strangers(path, found):  # The job is refused it if it reads it.
                return
            elif stat.S_ISLNK(found.st_mode):
                self._add_link(path, depth)
            elif stat.S_ISREG(found.st_mode) and not _is_own_output(found):
                self._add_file(path, found.st_size)

    def _add_link(self, path: str, depth: int) -> None:
        target = os.path.realpath(path, strict=True)
        if not exposure(path) and not target.startswith(("/proc/", "/sys/", "/dev/")):
            self._add(path, Kind.LINK, os.fsencode(target))
            if target not in self._entries and target != "/":
                self.add_child(target, depth, is_linked_to=True)

    def _add_file(self, path: str, size: int) -> None:
        has_room = size <= MOST_FILE_BYTES and self._other_bytes + size <= MOST_BYTES // 2
        if path.endswith(".py"):
            self.add_text(path)
        elif has_room and not os.path.basename(path).startswith("."):
            self.add_text(path)
            self._other_bytes += size

    @staticmethod
    def _is_strangers(path: str, found: os.stat_result) -> bool:
        is_open = found.st_mode & stat.S_IWOTH and not stat.S_ISLNK(found.st_mode)
        return bool((is_open or (found.st_uid != os.geteuid() and not is_trusted(found.st_uid))) and exposure(path))

    def _is_data(self, folder: str) -> bool:
        """Tells whether a folder is large, and has no Python among the first names below it."""
        waiting, files, room = deque([folder]), list[os.DirEntry[str]](), DATA_FOLDER_NAMES
        while waiting and room >= 0:
            with contextlib.suppress(OSError), os.scandir(waiting.popleft()) as listing:
                for child in itertools.islice(listing, room + 1):
                    room, self._looks = room - 1, self._looks + 1
                    if child.name.endswith(".py"):
                        return False
                    if child.is_dir(follow_symlinks=False):
                        waiting.append(child.path)
                    elif child.is_file():
                        files.append(child)
        return room < 0 or sum(file.stat().st_size for file in files) > DATA_FOLDER_BYTES


def _is_own_output(found: os.stat_result) -> bool:
    """Tells whether a file is the log to which the shell has redirected this command."""
    with contextlib.suppress(OSError):
        return any(os.path.samestat(found, os.fstat(descriptor)) for descriptor in (1, 2))
    return False
