"""Makes a job's writes on the originals, so that a log or a cache beside the job lands where the user looks for it.

There is one rule: a call that changes a name in the copy is made on the original, and the name becomes a link to that.
So a folder that the job makes is a real one, in which any program may write. What compiled code or another program
writes straight into a copied folder is given back later (see `Mirror.give_back`).
"""

import contextlib
import functools
import os
import shutil
import sys
from collections.abc import Callable, Iterator
from typing import Any

from meshcut.project.mirror import Mirror, make_folders

WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

_active: list["Writes"] = []
_unlink = os.unlink


class Writes:
    """Follows one process's writes."""

    def __init__(self, mirror: Mirror, is_jobs_turn: Callable[[], bool]) -> None:
        """Unless it `is_jobs_turn`, a write to an original is Meshcut's own, and does not concern the copy."""
        self._mirror, self._is_jobs_turn = mirror, is_jobs_turn
        self._folders, self._compared = set(mirror.folders), set(mirror.compared)

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        """Runs a block in which the rule holds."""
        _replace_functions()
        _active.append(self)
        try:
            yield
        finally:
            _active.remove(self)

    def inner_of(self, path: Any, folder: int | None = None, follows: bool = False) -> str | None:
        """Returns the name in the copy that a write to a path concerns, if there is one."""
        if not isinstance(path, str | bytes | os.PathLike):
            return None
        mirror, path = self._mirror, os.fsdecode(path).rstrip("/")
        parent, name = os.path.split(path if folder is None else os.path.join(f"/proc/self/fd/{folder}", path))
        if name in ("", ".", "..") or "__pycache__" in path:
            return None
        real = os.path.realpath(os.path.join(parent, name)) if follows else os.path.join(os.path.realpath(parent), name)
        inner = mirror.inner(real)
        if not mirror.holds(real):
            name = inner[len(mirror.prefix) :]
            if name in self._compared and self._is_jobs_turn():
                mirror.note_written(inner)
            if os.path.dirname(name) not in self._folders or not self._is_jobs_turn():
                return None
        is_in_copy = os.path.realpath(parent := os.path.dirname(inner)) == parent and os.path.isdir(parent)
        return inner if is_in_copy else None

    def prepare(self, inner: str) -> str:
        """Returns a name's original, which by then has all that was written to the name."""
        self._mirror.give_back(inner)
        make_folders(os.path.dirname(outer := self._mirror.outer(inner)))
        return outer

    def follow(self, inner: str, is_coming: bool = False) -> None:
        """Has a name in the copy stand for its original, which may be gone or yet to come."""
        self._mirror.note_written(inner)
        (self._mirror.link if is_coming or os.path.lexists(self._mirror.outer(inner)) else self._mirror.drop)(inner)

    def change(self, function: Callable[..., Any], folders: tuple[str, ...], *given: Any, **options: Any) -> Any:
        """Calls a function whose first arguments are paths. `folders` names their `dir_fd` arguments."""
        arguments, names = list(given), []
        for at, folder in enumerate(folders[: len(given)]):
            if inner := self.inner_of(given[at], options.get(folder), follows=function.__name__ == "open"):
                if function.__name__ == "mkdir" and os.path.lexists(inner) and os.path.exists(inner):
                    break
                arguments[at] = self.prepare(inner)
                names.append(inner)
        try:
            result = function(*arguments, **options)
        except FileExistsError:  # Another machine may have made the folder, which the job could not see.
            if not (function.__name__ == "mkdir" and names and os.path.isdir(arguments[0])):
                raise
            result = None
        for inner in names:
            self.follow(inner)
        return result

    def before_opening(self, path: Any) -> None:
        """Puts the link in place for a file that Python is about to open for writing."""
        if (inner := self.inner_of(path, follows=True)) and not os.path.isdir(inner):
            self.prepare(inner)
            self.follow(inner, is_coming=True)

    def before_removing(self, path: Any, folder: int) -> None:
        """Removes the original too, for code that had `os.unlink` before it was replaced, as `tempfile` does."""
        if isinstance(path, str) and folder == -1 and self._mirror.holds(os.path.abspath(path)):
            with contextlib.suppress(OSError):
                if os.readlink(path) == self._mirror.outer(os.path.abspath(path)):
                    _unlink(os.readlink(path))


@functools.cache
def _replace_functions() -> None:
    """Python announces `open` beforehand, which is enough. For the other calls, the path itself must change."""
    one, two = ("dir_fd",), ("src_dir_fd", "dst_dir_fd")
    for name in ("open", "mkdir", "rmdir", "remove", "unlink", "rename", "replace"):
        _replace(os, name, two if name in ("rename", "replace") else one)
    _replace(shutil, "rmtree", one)
    sys.addaudithook(_on_event)


def _replace(module: Any, name: str, folders: tuple[str, ...]) -> None:
    function = getattr(module, name)

    @functools.wraps(function)
    def on_the_original(*given: Any, **options: Any) -> Any:
        flags = given[1] if len(given) > 1 else options.get("flags", 0)
        if not _active or (name == "open" and (not flags & WRITING or flags & os.O_DIRECTORY)):
            return function(*given, **options)
        return _active[-1].change(function, folders, *given, **options)

    on_the_original.__module__ = module.__name__  # Pickle finds a function by its name.
    for abilities in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
        if function in abilities:
            abilities.add(on_the_original)
    setattr(module, name, on_the_original)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and _active:
        # Only `os.open` has no mode. A link would make `open(path, "x")` fail, so that file is given back later.
        if arguments[1] is not None and arguments[2] & WRITING and not arguments[2] & os.O_EXCL:
            _active[-1].before_opening(arguments[0])
    elif event == "os.remove" and _active:
        _active[-1].before_removing(*arguments)
    elif event == "sqlite3.connect" and _active and not str(arguments[0]).startswith((":memory:", "file:")):
        _active[-1].before_opening(arguments[0])
