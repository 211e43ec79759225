"""Lets a job find a settings file that its copy has, and that was renamed or deleted before this process began.

`open` gives the copy's text. But a job may look for a file first, and take its defaults if that is not there. So
`os.stat`, `os.lstat` and `os.access` show the file too. A listing of its folder cannot, and is refused.
"""

import functools
import os
import sys
from collections.abc import Callable
from contextvars import ContextVar
from stat import S_IFREG
from types import FrameType
from typing import Any

from meshcut.project.code import Kind, stat
from meshcut.project.copy import Copy
from meshcut.support.contexts import setting

_is_resolving = ContextVar("is_resolving", default=False)


def missing_settings(copy: Copy) -> list[str]:
    """Returns the real paths of the files that the job has read as it was built, and that this process never had."""
    gone = (os.fsdecode(name) for name, stamp in copy.at_start.items() if not stamp and copy.code.is_complete)
    return [path for path in gone if copy.holds(path) and copy.files[path].kind is Kind.TEXT]


def status_of(copy: Copy, real_path: Callable[[], str]) -> os.stat_result | None:
    """Returns the status of such a file, or None if the path is another. Finding a path takes looks of its own."""
    if _is_resolving.get() or all(copy.at_start.values()):
        return None
    with setting(_is_resolving, True):
        if not (path := real_path()) or path not in missing_settings(copy):
            return None
    folder, (size, modified_ns, _) = stat(os.path.dirname(path)), copy.files[path].stamp
    fields = S_IFREG | 0o644, hash(path) % 2**63, folder.st_dev, 1, *folder[4:6], size, *[modified_ns // 10**9] * 3
    others: Any = folder.__reduce__()[1][1]
    return os.stat_result(fields, others | {"st_mtime": modified_ns / 1e9, "st_mtime_ns": modified_ns})


def refuse_listing(copy: Copy, folder: Any) -> None:
    """Takes the argument of a listing, and raises BadInput if the result would lack such a file."""
    if all(copy.at_start.values()) or _is_for_an_import():
        return
    listed = os.path.realpath(f"/proc/self/fd/{folder}" if isinstance(folder, int) else os.fsdecode(folder or "."))
    for path in (each for each in missing_settings(copy) if os.path.dirname(each) == listed):
        copy.refuse_if_changed(path, "It is missing, and the job lists its folder")


def _is_for_an_import() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and (name := str(frame.f_globals.get("__name__"))).startswith("meshcut.project."):
        frame = frame.f_back
    return name.startswith(("importlib", "_frozen_importlib", "pkgutil"))


@functools.cache
def replace_other_looks(find: Callable[[Any], os.stat_result | None]) -> None:
    """Has `os.lstat` and `os.access` agree with `os.stat`. Only a process that lacks a file pays for that."""
    pythons_lstat, pythons_access = os.lstat, os.access

    def lstat(path: Any, *, dir_fd: int | None = None) -> os.stat_result:
        try:
            return pythons_lstat(path, dir_fd=dir_fd)
        except FileNotFoundError:
            if dir_fd is None and (found := find(path)):
                return found
            raise

    def access(path: Any, mode: int, **options: Any) -> bool:
        is_allowed = pythons_access(path, mode, **options)
        return is_allowed or (not mode & os.X_OK and options.get("dir_fd") is None and bool(find(path)))

    os.lstat, os.access = lstat, access
