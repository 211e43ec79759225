"""Remembers where a stranger's links have led a job, so that what it reads there is judged by the name that it gave.

If /scratch/corpus is their link to their home, `Path("/scratch/corpus").resolve() / "data"` looks like a colleague's
file. It is judged as /scratch/corpus/data instead. Following a link is never refused, since libraries do that without
reading anything. Nor is a file of the user's own, or a link to / would end any job that came across it.
"""

import os
from collections.abc import Callable, Iterator
from pathlib import PurePath

from meshcut.permissions import belongs_to_a_stranger, exposure, is_open_to_strangers

_names: dict[str, set[str]] = {}
"""The exposed paths that have led to each place. They last as long as the process, since its modules keep paths too."""


def note_followed(named: str, end: str, may_be_exposed: Callable[[str], bool]) -> None:
    """Records that an absolute path has just led to `end`. A link that is gone again leaves its name exposed."""
    if end != os.path.normpath(named):
        for name in [named, *_names_of(named)]:
            # What is in a public directory of the user's or of root's is judged well enough by its own name.
            if may_be_exposed(name) and exposure(name) and (not exposure(end) or belongs_to_a_stranger(end)):
                _names.setdefault(end, set()).add(name)
                return


def is_end_of_a_link(path: str) -> bool:
    """Returns whether an exposed name has led to this very path, and not just to a folder above it."""
    return path in _names


def link_exposure(path: str, chosen_folders: Callable[[], set[str]]) -> str | None:
    """Returns how a stranger's link has led the job to another user's file, and what to do about it, or None.

    A link does not count if the user already runs code through it, from one of the folders that they have chosen.
    """
    for name in _names_of(path):
        if belongs_to_a_stranger(path) and (problem := exposure(name)):
            shared = {os.path.commonpath([name, folder]) for folder in chosen_folders()}
            if not any(map(_is_a_strangers_choice, shared)):
                return f"this process came to it by way of {name}, and {problem}"
    return None


def _is_a_strangers_choice(folder: str) -> bool:
    """A public directory itself is not, whoever owns it."""
    return belongs_to_a_stranger(folder) and bool(exposure(folder)) and is_open_to_strangers(os.path.dirname(folder))


def _names_of(path: str) -> Iterator[str]:
    """Yields what a path would be called if the links that led to it had not been followed."""
    if _names:
        for place in (whole := PurePath(path), *whole.parents):
            yield from (str(name / whole.relative_to(place)) for name in sorted(_names.get(str(place), ())))
