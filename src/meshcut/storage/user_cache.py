"""The one way into the user's cache, which may lie in a public folder such as /scratch.

Nobody gets a folder that has not been checked, and files are replaced by renaming, which follows no link.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from meshcut.errors import BadInput
from meshcut.storage.permissions import make_own_directory


class ExposedCache(PermissionError):
    """A stranger controls the cache's path. As an OSError it makes the cache count as missing."""


def cache_folder(name: str) -> Path:
    """Returns the folder of one of Meshcut's caches, which it creates. It raises OSError if there is no safe one."""
    try:
        folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "meshcut", name)
        make_own_directory(folder, 0o700)  # If it were missing, a stranger could make it after the check.
    except RuntimeError as error:  # The user has no home.
        raise FileNotFoundError(str(error)) from None
    except BadInput as problem:
        raise ExposedCache(str(problem)) from None
    return folder


def write_cached(path: Path, data: bytes) -> None:
    """Creates or replaces a file in such a folder in one step, or raises OSError."""
    file, draft = tempfile.mkstemp(dir=path.parent, prefix=".")
    try:
        with open(file, "wb") as stream:
            stream.write(data)
        os.replace(draft, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
