"""Temporary directories that do not pile up when their processes are killed."""

import contextlib
import fcntl
import re
import secrets
import shutil
from collections.abc import Iterator
from pathlib import Path

from meshcut.commits.disk import Disk
from meshcut.storage.permissions import exposure


@contextlib.contextmanager
def private_folder(parent: Path, prefix: str, mode: int) -> Iterator[Path]:
    """Yields a new directory, which is deleted afterwards.

    A process that is killed cannot do that. So it holds a lock there, and the next call with the same prefix deletes
    the directories that nobody holds.
    """
    for name in Disk().names(parent):
        if re.fullmatch(rf"{re.escape(prefix)}-[0-9a-f]{{12}}", name) and not exposure(parent / name):
            with contextlib.suppress(OSError), open(parent / name / "lock", "r+b") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(parent / name)
    directory = parent / f"{prefix}-{secrets.token_hex(6)}"
    try:
        directory.mkdir(mode)
        with open(directory / "unlocked", "wb") as lock:
            with contextlib.suppress(OSError):  # Without locks it has no `lock`, and nobody else deletes it.
                fcntl.flock(lock, fcntl.LOCK_EX)
                (directory / "unlocked").rename(directory / "lock")
            yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)
