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
        if name in ("", ".", "..") or name.startswith(".meshcut-") or "__pycache__" in path:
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

    def prepare(self, inner: str, replaces: bool) -> str:
        """Returns a name's original, which by then has all that was written to the name.

        A job that `replaces` a file has decided on that from what the copy showed. If the original has another text by
        now, as from another run, that is kept beside it.
        """
        mirror = self._mirror
        mirror.give_back(inner)
        make_folders(os.path.dirname(outer := mirror.outer(inner)))
        if not replaces:
            mirror.refuse_if_deleted(inner)
            return outer
        is_newer = os.path.isfile(outer) and not mirror.shows_original(inner) and not mirror.is_written(inner)
        kept = f"{outer}.before-job-{int(mirror.frozen_at)}"
        if is_newer and not os.path.exists(kept):
            shutil.copy2(outer, kept)
            print(f"meshcut: the job replaces a file that is newer than its copy. See {kept}.", file=sys.stderr)
        return outer

    def follow(self, inner: str, is_coming: bool = False) -> None:
        """Has a name in the copy stand for its original, which may be gone or yet to come."""
        self._mirror.note_written(inner)
        (self._mirror.link if is_coming or os.path.lexists(self._mirror.outer(inner)) else self._mirror.drop)(inner)

    def change(self, function: Callable[..., Any], folders: tuple[str, ...], *given: Any, **options: Any) -> Any:
        """Calls a function whose first arguments are paths. `folders` names their `dir_fd` arguments."""
        arguments, names, kind = list(given), [], function.__name__
        for at, folder in enumerate(folders[: len(given)]):
            if inner := self.inner_of(given[at], options.get(folder), follows=kind == "open"):
                if kind == "mkdir" and os.path.exists(inner):
                    break
                replaces = at == 1 or (kind == "open" and len(given) > 1 and given[1] & os.O_TRUNC)
                if self._is_inner(given[at]) or options.get(folder) is not None:
                    arguments[at] = self.prepare(inner, bool(replaces))
                names.append(inner)
        try:
            result = function(*arguments, **options)
        except FileExistsError:  # The job could not see that name. It may be a folder that its other machine has made.
            is_own_folder = kind == "mkdir" and names and self._mirror.is_written(names[0])
            if kind == "mkdir" and names:
                self._mirror.link(names[0])
            if not is_own_folder:
                raise
            result = None
        for inner in names:
            self.follow(inner)
        return result

    def before_opening(self, path: Any, replaces: bool = False) -> None:
        """Puts the link in place for a file that Python is about to open for writing."""
        if (inner := self.inner_of(path, follows=True)) and not os.path.isdir(inner):
            if self._is_inner(path):
                self.prepare(inner, replaces)
            self.follow(inner, is_coming=True)

    def _is_inner(self, path: Any) -> bool:
        return self._mirror.holds(os.path.abspath(os.fsdecode(path)))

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
            _active[-1].before_opening(arguments[0], replaces=bool(arguments[2] & os.O_TRUNC))
    elif event == "os.remove" and _active:
        _active[-1].before_removing(*arguments)
    elif event == "sqlite3.connect" and _active and not str(arguments[0]).startswith((":memory:", "file:")):
        _active[-1].before_opening(arguments[0])
