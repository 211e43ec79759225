"""Keeps a job's code from reading a file that a stranger has put in its way, and so from training on their data.

Python's audit events show each file that is opened through Python. One is refused if it is another user's, or is
reached through their link, and permissions.py finds that anyone could have put it there. What compiled code opens by
itself is not seen, so the files that a setting names, or that another program is given, are checked beforehand.
"""

import contextlib
import functools
import os
import stat
import sys
from collections.abc import Iterator
from typing import Any

from meshcut.errors import BadInput
from meshcut.job.guarded_imports import is_in_chosen_folder
from meshcut.storage.permissions import TRUSTED_VARIABLE, is_trusted, refuse_if_exposed

_refusals: dict[object, list[BadInput]] = {}
"""What has been refused during each open block."""


@contextlib.contextmanager
def guarding_reads() -> Iterator[None]:
    """Makes `open` raise BadInput, in any thread, for a stranger's file.

    The block raises it again if the job has caught it, since the job would otherwise go on without that data.
    """
    _listen()
    refused = _refusals.setdefault(block := object(), [])
    try:
        yield
    finally:
        del _refusals[block]
    if refused:
        raise refused[0]


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


@functools.cache
def _is_trusted(uid: int, *_settings: object) -> bool:
    """Asks once for all of a data set's files, since a user's groups may come from a server."""
    return is_trusted(uid)


def _has_only_trusted_owners(path: str, owner: int) -> bool:
    """Returns False also if it cannot tell, since a stranger can make a link that is too long to follow."""
    with contextlib.suppress(OSError):
        settings = os.geteuid(), os.environ.get(TRUSTED_VARIABLE)
        return all(_is_trusted(each, *settings) for each in {owner, *_owners_of_links(path)})
    return False


def _owners_of_links(path: str) -> Iterator[int]:
    """Yields the owner of each link on the way to an existing file, and of those on the ways to their targets."""
    while (parent := os.path.dirname(path)) != path:
        if stat.S_ISLNK((found := os.lstat(path)).st_mode):
            yield found.st_uid
            with contextlib.suppress(FileNotFoundError):  # A link in /proc may name no file.
                yield from _owners_of_links(os.path.join(os.path.realpath(parent), os.readlink(path)))
        path = parent


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if not _refusals:
        return
    if event == "open":
        if not isinstance(arguments[0], int) and not arguments[2] & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL):
            check_read(arguments[0])
    elif event == "sqlite3.connect":
        check_read(arguments[0])
    elif event == "subprocess.Popen":
        for word in arguments[1][1:]:
            check_read(word)


def check_read(name: Any) -> None:
    """Raises BadInput if this is the path of a stranger's file."""
    try:
        found, path = os.stat(name), os.path.join(os.getcwd(), os.fsdecode(name))
        has_data = stat.S_ISFIFO(found.st_mode) or (stat.S_ISREG(found.st_mode) and found.st_size)
        if has_data and not _has_only_trusted_owners(path, found.st_uid):
            refuse_if_exposed(os.path.abspath(path))
    except (OSError, TypeError, ValueError):  # The call itself reports it.
        return
    except BadInput as refusal:
        if is_in_chosen_folder(path):
            return
        for refused in list(_refusals.values()):
            refused[:] = [refusal]
        raise
