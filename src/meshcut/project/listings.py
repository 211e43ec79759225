"""Has a copied folder list as its original did.

`os.walk` and `Path.rglob` do not follow links, so they would pass over a folder of data in silence. And a job that does
not sort a listing would get another order on each machine. So the copy's own links show as what they stand for, and
names come in the original's order.
"""

import contextlib
import functools
import glob
import os
import pathlib
import stat
import sys
import traceback
from collections.abc import Iterator
from typing import Any

from meshcut.project.mirror import Mirror

_active: list[Mirror] = []
_scandir, _listdir, _lstat = os.scandir, os.listdir, os.lstat


@contextlib.contextmanager
def listed_as_originals(mirror: Mirror) -> Iterator[None]:
    """Runs a block in which Python's listings of a copy are those of the originals."""
    _replace_functions()
    _active.append(mirror)
    try:
        yield
    finally:
        _active.remove(mirror)


class _AsOriginal:
    """The entry of a link, which answers for the name that the link stands for."""

    def __init__(self, entry: "os.DirEntry[Any]") -> None:
        self.name, self.path, self.inode, self._target = entry.name, entry.path, entry.inode, os.readlink(entry.path)

    def __fspath__(self) -> Any:
        return self.path

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self._target, follow_symlinks=follow_symlinks)

    def is_symlink(self) -> bool:
        return os.path.islink(self._target)

    def is_junction(self) -> bool:
        return False

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return os.path.exists(self._target) and stat.S_ISDIR(self.stat(follow_symlinks=follow_symlinks).st_mode)

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return os.path.exists(self._target) and stat.S_ISREG(self.stat(follow_symlinks=follow_symlinks).st_mode)


class _Entries(contextlib.AbstractContextManager["_Entries"]):
    """What `os.scandir` returns."""

    def __init__(self, entries: list[Any]) -> None:
        self._rest = iter(entries)

    def __iter__(self) -> "_Entries":
        return self

    def __next__(self) -> Any:
        return next(self._rest)

    def __exit__(self, *_: object) -> None:
        pass

    def close(self) -> None:
        pass


def _in_copy(folder: Any) -> str | None:
    """Returns the inner path of a folder of the copy."""
    if _active and not isinstance(folder, int):
        whole = os.path.abspath(os.fsdecode(folder or "."))
        if _active[-1].holds(whole) and _active[-1].holds(real := os.path.realpath(whole)):
            return real
    return None


def _stands_for_original(folder: str, name: Any) -> bool:
    with contextlib.suppress(OSError):
        return os.readlink(inner := os.path.join(folder, os.fsdecode(name))) == _active[-1].outer(inner)
    return False


def _ordered(folder: str, names: list[Any]) -> list[Any]:
    """A link that was declared ahead of its file is left out until that is there."""
    mirror = _active[-1]
    places = {name: at for at, name in enumerate(mirror.folders.get(folder[len(mirror.prefix) :], ()))}
    original = functools.partial(os.path.join, mirror.outer(folder))
    there = (x for x in names if not _stands_for_original(folder, x) or os.path.lexists(original(os.fsdecode(x))))
    return sorted(there, key=lambda name: (places.get(os.fsdecode(name), len(places)), name))


def listdir(path: Any = None) -> list[Any]:
    """Stands in for `os.listdir`."""
    folder = _in_copy(path)
    return _ordered(folder, _listdir(path)) if folder else _listdir(path)


def scandir(path: Any = None) -> Any:
    """Stands in for `os.scandir`."""
    if not (folder := _in_copy(path)):
        return _scandir(path)
    with _scandir(path) as listing:
        found = {entry.name: entry for entry in listing}
    names = _ordered(folder, list(found))
    return _Entries([_AsOriginal(found[x]) if _stands_for_original(folder, x) else found[x] for x in names])


def lstat(path: Any, *, dir_fd: int | None = None) -> os.stat_result:
    """Stands in for `os.lstat`, and so decides what `islink`, `realpath` and `tarfile` see."""
    found = _lstat(path, dir_fd=dir_fd)
    if stat.S_ISLNK(found.st_mode) and dir_fd is None and not _is_for_meshcut():
        parent, name = os.path.split(path)
        folder = _in_copy(parent)
        if folder and _stands_for_original(folder, name):
            return _lstat(os.readlink(path))
    return found


def _is_for_meshcut() -> bool:
    """Tells whether the caller of `lstat` works for Meshcut itself, which must know a copy from a link."""
    frames = traceback.walk_stack(sys._getframe(2))
    packages = (str(frame.f_globals.get("__name__")).partition(".")[0] for frame, _ in frames)
    return next((each for each in packages if each not in sys.stdlib_module_names), "") == "meshcut"


@functools.cache
def _replace_functions() -> None:
    os.supports_fd.update((scandir, listdir))
    os.supports_dir_fd.add(lstat)
    os.scandir, os.listdir, os.lstat = scandir, listdir, lstat
    pathlib.Path.lstat = functools.partialmethod(lstat)  # type: ignore[assignment]
    if globber := getattr(glob, "_StringGlobber", None):  # Python 3.13's `Path.glob` has kept the function.
        globber.scandir = staticmethod(scandir) if globber.scandir is _scandir else vars(globber)["scandir"]
