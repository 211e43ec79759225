"""Has this process run a job's code with the copy of its project.

While that code runs, the working directory is the job's, and PYTHONPATH leads the Pythons that it starts to the copy. A
command goes back out in between, so the paths in its flags mean what the user has typed. A batch loader stays inside.
"""

import atexit
import contextlib
import glob
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from meshcut.project.code import JobCode, Stamp
from meshcut.project.copy import Copy
from meshcut.project.opening import PROGRAM_EVENTS, Opening
from meshcut.project.watch import Watch
from meshcut.system.descriptors import memory_file, path_of

T = TypeVar("T")

COPY_VARIABLE = "MESHCUT_COPY"
"""Where the processes that this one starts can read its copy: the job's Pythons, and a batch loader that is early."""
_AT_START = str(Path(__file__).with_name("at_start"))


class Presence:
    """This process's use of a copy."""

    def __init__(self, copy: Copy, at_the_end: contextlib.ExitStack) -> None:
        self._at_the_end = at_the_end
        self.copy, self.opening, self._watch = copy, Opening(copy, lambda: self.is_inside), Watch(copy)
        at_the_end.callback(self._watch.close)
        self.opening.listeners.append(self._on_event)
        self._lock, self._depth, self._calls = threading.RLock(), 0, 0
        self._jobs_directory = copy.home
        self._way_out = contextlib.ExitStack()

    @property
    def is_inside(self) -> bool:
        """Whether the job's code may be running."""
        return self._depth > 0

    def go_in(self, keeps_surroundings: bool = False) -> None:
        """Takes on the job's surroundings, unless this process has them already."""
        with self._lock:
            if not self._depth and not keeps_surroundings:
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

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        """Runs a block of the job's code. A refusal takes the place of whatever the block has made of it."""
        with self._lock:
            if not self._calls:
                self._watch.begin_call(self.is_inside, building.is_set())
            self.go_in()
            self._calls += 1
        try:
            yield
        finally:
            with self._lock:
                self._calls -= 1
                self.go_out()
                try:
                    self._watch.check()
                finally:
                    if not self._calls:
                        self._watch.end_call()
            self.copy.raise_refusal()

    def share(self) -> None:
        """Offers the copy, as it is now, to the processes that this one starts from now on."""
        with open(file := memory_file("project"), "wb", closefd=False) as stream:
            stream.write(msgspec.msgpack.encode((self.copy.code, self.copy.at_start, self.copy.refusals_file)))
        self._at_the_end.callback(os.close, file)
        _set_until(self._at_the_end, COPY_VARIABLE, path_of(file))

    def _on_event(self, event: str, _: tuple[Any, ...]) -> None:
        if event in PROGRAM_EVENTS:
            self._watch.for_a_program()

    def _change_surroundings(self) -> None:
        self._way_out.callback(os.close, here := os.open(".", os.O_PATH))
        self._way_out.callback(os.fchdir, here)
        os.chdir(self._jobs_directory)
        entries = [each for each in os.environ.get("PYTHONPATH", "").split(os.pathsep) if each != _AT_START]
        _set_until(self._way_out, "PYTHONPATH", os.pathsep.join([_AT_START, *(entries if any(entries) else [])]))


_present: list[Presence] = []
_for_good = contextlib.ExitStack()
building = threading.Event()
"""Is set while a command or a batch loader builds the job and makes its first batch. See watch.py."""


def for_good(block: contextlib.AbstractContextManager[T]) -> T:
    """Enters a block that lasts as long as this process, and outlasts the job's own exit handlers."""
    atexit.register(_for_good.close)
    return _for_good.enter_context(block)


def current() -> Presence | None:
    """Returns this process's use of a copy, if it has one."""
    return _present[-1] if _present else None


@contextlib.contextmanager
def using(copy: Copy) -> Iterator[Presence]:
    """Runs a block in which Python source comes from a copy, and `inside` enters it."""
    with contextlib.ExitStack() as stack:
        presence = Presence(copy, stack)
        stack.enter_context(presence.opening.installed())
        _present.append(presence)
        stack.callback(_present.remove, presence)
        yield presence


def inside() -> contextlib.AbstractContextManager[None]:
    """Runs a block of the job's own code, with the copy if there is one."""
    presence = current()
    return presence.call() if presence else contextlib.nullcontext()


def leave() -> None:
    """Gives a process that stays inside its first surroundings back, so that it can start afresh."""
    while (presence := current()) and presence.is_inside:
        presence.go_out()


def real_path(path: str) -> str:
    """Returns the real path of a job's file on this machine. The disk may lack a file that the copy has."""
    presence = current()
    return presence.copy.resolved(presence.copy.here(os.path.abspath(path))) if presence else os.path.realpath(path)


def is_copied(path: str) -> bool:
    """Tells whether this process has a copy with a job's file in it."""
    presence = current()
    return presence is not None and real_path(path) in presence.copy.files


def as_data(path: str) -> str:
    """Returns a path or a pattern as it is, and notes that the job has named its files as tokens or weights."""
    if (presence := current()) and "://" not in path:
        whole = os.path.abspath(os.path.expanduser(path))
        for each in (whole, os.path.realpath(whole)):
            presence.copy.declared_data.update([each, *map(os.path.normpath, glob.glob(each, recursive=True))])
    return path


def shared_copy(shares_refusals: bool) -> Copy | None:
    """Returns the copy of the process that has started this one, unless that process has ended."""
    try:
        encoded = Path(os.environ.get(COPY_VARIABLE, "")).read_bytes()
        code, at_start, refusals_file = msgspec.msgpack.decode(encoded, type=tuple[JobCode, dict[bytes, Stamp], str])
    except (OSError, msgspec.DecodeError):
        return None
    copy = Copy(code, at_start)
    if shares_refusals:
        copy.refusals_file = refusals_file
    return copy


def enter_as_started() -> None:
    """Is called as a Python of the job's starts. That keeps the directory and the variables which it was given."""
    if copy := shared_copy(shares_refusals=True):
        for_good(using(copy)).go_in(keeps_surroundings=True)


def _set_until(stack: contextlib.ExitStack, name: str, value: str) -> None:
    """Sets a variable of the environment. Closing the stack restores it, unless the job has set it too."""
    before = os.environ.get(name)

    def restore() -> None:
        if os.environ.get(name) == value:
            del os.environ[name]
            os.environ.update({} if before is None else {name: before})

    stack.callback(restore)
    os.environ[name] = value
