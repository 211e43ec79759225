"""Has this process run a job's code in the copy of its project.

While that code runs, the working directory, `sys.executable`, PATH and PYTHONPATH lead into the copy. A command goes
back out in between, so the paths in its flags mean what the user has typed. A batch loader stays inside.
"""

import atexit
import contextlib
import glob
import os
import shutil
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

from meshcut.project.imports import CopyFinder
from meshcut.project.listings import listed_as_originals
from meshcut.project.mirror import Mirror, as_shown
from meshcut.project.writes import Writes


class Presence:
    """This process's use of a copy."""

    def __init__(self, mirror: Mirror) -> None:
        self.mirror, self.finder = mirror, CopyFinder(mirror)
        self.declared_data: set[str] = set()
        """The folders and files that the job has named as tokens or weights."""
        self._lock, self._depth = threading.RLock(), 0
        self._jobs_directory = mirror.inner(mirror.home)
        self._way_out = contextlib.ExitStack()

    @property
    def is_inside(self) -> bool:
        """Whether the job's code may be running."""
        return self._depth > 0

    def go_in(self) -> None:
        """Enters the copy, unless this process is inside already."""
        with self._lock:
            if not self._depth:
                self._change_surroundings()
            self._depth += 1

    def go_out(self) -> None:
        """Undoes one `go_in`."""
        with self._lock:
            self._depth -= 1
            if not self._depth:
                with contextlib.suppress(OSError):
                    self._jobs_directory = os.getcwd()
                self._way_out.close()

    def _change_surroundings(self) -> None:
        mirror, way_out = self.mirror, self._way_out
        way_out.callback(os.close, here := os.open(".", os.O_PATH))
        way_out.callback(os.fchdir, here)
        os.chdir(self._jobs_directory)
        python = os.path.join(mirror.place, "python", "bin", "python")
        entries = os.environ.get("PYTHONPATH", "").split(os.pathsep)
        variables = {
            "PWD": self._jobs_directory,
            "PYTHONPATH": os.pathsep.join(each and (mirror.copy_of(each) or each) for each in entries),
        }
        is_active = os.path.dirname(shutil.which("python3") or "") == os.path.dirname(sys.executable)
        own = [*[os.path.dirname(python)] * is_active, os.path.join(mirror.place, "bin")]
        variables["PATH"] = os.pathsep.join([*own, os.environ.get("PATH", os.defpath)])
        for name, value in variables.items():
            if name in os.environ:
                way_out.callback(_put_back, name, value, os.environ[name])
                os.environ[name] = value
        way_out.callback(_use_python, sys.executable)
        _use_python(python)


_present: list[Presence] = []


def current() -> Presence | None:
    """Returns this process's use of a copy, if it has one."""
    return _present[-1] if _present else None


@contextlib.contextmanager
def using(mirror: Mirror) -> Iterator[Presence]:
    """Runs a block in which imports come from a copy, writes go to its originals, and `inside` enters it."""
    presence = Presence(mirror)
    writes = Writes(mirror, lambda: presence.is_inside)
    with presence.finder.installed(), writes.installed(), listed_as_originals(mirror):
        _present.append(presence)
        try:
            yield presence
        finally:
            _present.remove(presence)


@contextlib.contextmanager
def inside() -> Iterator[None]:
    """Runs a block of the job's own code, in the copy if there is one."""
    if presence := current():
        presence.go_in()
    try:
        yield
    finally:
        if presence:
            presence.go_out()


def leave() -> None:
    """Gives a process that lives in a copy its first surroundings back, so that it can start afresh."""
    while (presence := current()) and presence.is_inside:
        presence.go_out()


def copy_of(path: str) -> str:
    """Returns the path of a file in the copy, or its own if there is no copy or that lacks the file."""
    presence = current()
    return (presence and presence.mirror.copy_of(path)) or path


def is_in_another_copy(path: str) -> bool:
    """Tells whether a path lies in a copy that this process does not use."""
    presence = current()
    return as_shown(path) != path and not (presence and presence.mirror.holds(path))


def original_of(path: str) -> str:
    """Returns the absolute path of the original, for a path that may lie in the copy."""
    presence = current()
    return presence.mirror.outer(os.path.abspath(path)) if presence else os.path.abspath(path)


def as_data(path: str) -> str:
    """Returns the original of a path or pattern that the job has named as tokens or weights. Any other stays as it is.

    Other machines and later commands read these too, when this copy is gone.
    """
    if not (presence := current()) or "://" in path:
        return path
    whole = os.path.abspath(os.path.expanduser(path))
    presence.declared_data.add(outer := presence.mirror.outer(whole))
    if outer == whole:
        return path
    # The copy and the originals must agree below the part of the path that is no pattern.
    top = next(each for each in (Path(whole), *Path(whole).parents) if each.exists())
    if presence.mirror.holds(real := os.path.realpath(top)):
        presence.mirror.give_back(real)
        pattern = os.path.relpath(whole, top) if top != Path(whole) else "*"
        for match in glob.glob(pattern, root_dir=presence.mirror.outer(real), recursive=True):
            for name in (Path(match), *Path(match).parents):
                presence.mirror.refuse_if_deleted(os.path.normpath(os.path.join(real, name)))
    return outer


def enter_as_started() -> None:
    """Is called as the copy's own `python` starts. That keeps the directory and the variables which it was given."""
    with contextlib.suppress(OSError):  # The copy is gone if its command has ended.
        if not _present:
            atexit.register(_for_good.close)
            _for_good.enter_context(using(Mirror.at(os.path.dirname(sys.prefix))))._depth = 1


_for_good = contextlib.ExitStack()


def _put_back(name: str, ours: str, before: str) -> None:
    """Restores a variable, unless the job has set it."""
    if os.environ.get(name) == ours:
        os.environ[name] = before


def _use_python(path: str) -> None:
    sys.executable = path
    if spawn := sys.modules.get("multiprocessing.spawn"):
        spawn.set_executable(path)
