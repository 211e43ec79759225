"""Keeps a job's code from reading a file that a stranger has put in its way, and so from training on their data.

Python's audit events show each file that is opened through Python, and permissions.py judges it.
"""

import contextlib
import functools
import os
import re
import stat
import sys
from collections.abc import Iterator
from typing import Any

from meshcut.errors import BadInput
from meshcut.ir.graph import installed_path
from meshcut.permissions import belongs_to_a_stranger, exposure, is_open_to_strangers, refuse_if_exposed

_METADATA = re.compile(r"\.(dist|egg)-info(/|$)")
_OF_THE_KERNEL = re.compile(r"/(proc|sys|dev(?!/shm))/")

_refusals: dict[object, list[BadInput]] = {}
"""What has been refused during each open block."""


@contextlib.contextmanager
def guarding_reads() -> Iterator[None]:
    """Makes `open` raise BadInput, in any thread, for a file that a stranger controls.

    The block raises it again if the job has caught it, since the job would otherwise go on without that data.
    So does each later block inside an outer one, since a thread of the job's may have been refused in between.
    """
    _listen()
    if not _refusals:
        _is_open.cache_clear()
    if earlier := next(filter(None, list(_refusals.values())), None):
        raise earlier[0]
    refused = _refusals.setdefault(block := object(), [])
    try:
        yield
    finally:
        del _refusals[block]
        if refused:
            raise refused[0] from None


def check_read(path: str, flags: int, found: os.stat_result) -> None:
    """Raises BadInput if opening an absolute path with these flags would read what a stranger has chosen.

    `found` is its `lstat`. A stranger's name is refused whatever it leads to, since they can change that at any time.
    """
    if flags & os.O_ACCMODE == os.O_WRONLY or flags & (os.O_TRUNC | os.O_EXCL) or _OF_THE_KERNEL.match(path):
        return
    in_the_open = _is_open(os.path.dirname(path))
    if not found.st_mode & stat.S_IWOTH and not in_the_open:
        return  # Every link has that bit. This spares most of a dataset's files a walk along their path.
    is_lock = flags & os.O_CREAT and stat.S_ISREG(found.st_mode) and not found.st_size
    if is_lock or (stat.S_ISDIR(found.st_mode) and not (in_the_open and belongs_to_a_stranger(path))):
        return  # `tempfile` calls `open` on its directory.
    if exposure(path) and not _belongs_to_a_library(path):
        refuse_if_exposed(path)


_is_open = functools.lru_cache(maxsize=4096)(is_open_to_strangers)


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" or not _refusals or isinstance(arguments[0], int):
        return
    name, mode, flags = arguments
    try:
        if sys._getframe(1).f_globals.get("__name__", "").startswith(("importlib", "zipimport")):
            return  # See guarded_imports.py.
        path = os.path.join("/" if os.path.isabs(name) else os.getcwd(), os.fsdecode(name))
    except (OSError, TypeError, ValueError):
        return
    try:
        found = os.lstat(path)
    except OSError:
        # A stranger's could appear before the call goes on. `os.open` has no mode, and may start at another directory.
        if mode and not flags & os.O_CREAT and _is_open(os.path.dirname(path)):
            raise
        return
    except ValueError:
        return
    try:
        if mode or not os.path.isdir(path):  # Only `os.open` can open a directory, as `shutil.rmtree` does.
            check_read(path, flags, found)
    except BadInput as refusal:
        for refused in list(_refusals.values()):
            refused[:1] = [refusal]
        raise


def _belongs_to_a_library(path: str) -> bool:
    """Returns whether a file is part of code that the user already runs, as from a colleague's folder on PYTHONPATH."""
    files = (vars(module).get("__file__") for module in list(sys.modules.values()) if hasattr(module, "__dict__"))
    places = (file.removesuffix("__init__.py") for file in files if isinstance(file, str) and os.path.isabs(file))
    return bool(installed_path(path) or _METADATA.search(path)) or path.startswith(tuple(places))
