"""Remembers which of a submission's compared files its own job has written, since such a change is no edit.

A batch loader may add to a file days after the job has read it (see configuration.py). The marks are in the user's
cache. A start that does not find them refuses the file, as it would refuse an edit.
"""

import contextlib
import os
import sys
from pathlib import Path
from typing import Any

from meshcut.job.guarded_reads import is_guarding
from meshcut.job.submitted import digest_of, submitted_code
from meshcut.storage import cache_folder

FILE, TIME = "file:", "<time>"
"""Among a submission's digests, the start of each file's name, and the name of the time at which they were taken."""


def mark_from_now_on() -> None:
    """Marks each compared file that the job's code writes in this process, if the run was submitted."""
    names = (name.removeprefix(FILE) for name in submitted_code().digests if name.startswith(FILE))
    compared = set(map(os.path.realpath, names))
    last_names = set(map(os.path.basename, compared))

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.rename" or (event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)):
            with contextlib.suppress(OSError, TypeError, ValueError):
                name = os.fsdecode(arguments[event == "os.rename"])
                if is_guarding() and os.path.basename(name) in last_names and os.path.realpath(name) in compared:
                    (mark := _mark_of(name)).parent.mkdir(parents=True, exist_ok=True)
                    mark.touch()

    if compared:
        sys.addaudithook(on_event)


def is_marked(path: str) -> bool:
    """Returns whether this submission's job has written a file."""
    with contextlib.suppress(OSError):
        return _mark_of(path).exists()
    return False


def _mark_of(path: str) -> Path:
    return cache_folder("written") / digest_of(os.fsencode(submitted_code().digests[TIME] + os.path.realpath(path)))
