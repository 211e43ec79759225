"""Remembers what a run's folder of shards holds, so that a commit's cost does not grow with the commits that are kept.

A listing takes time in proportion to the folder's size. So a large folder is listed only once in as many commits as
make up for that, and whenever a generation begins. In between, the commits themselves say which saves there are.
Whatever this misses is only deleted a little later.
"""

import bisect
import re
import threading

from meshcut.commits.records import Retained, Save
from meshcut.commits.store import ShardStore

NAMES_PER_COMMIT = 32
"""A commit pays for listing this many names, so a folder with fewer is listed every time."""

Note = tuple[str, int]
"""The name of a field of `LogExtent`, and its value."""


class Listing:
    """The saves and the notes in one store. Its methods raise OSError if the store cannot be listed."""

    def __init__(self, store: ShardStore) -> None:
        self.notes: list[Note] = []
        """The notes of the log's extent, as last listed or written."""
        self._store = store
        self._saves: list[Save] = []
        self._uses_left = self._generation = 0
        self._lock = threading.Lock()

    def refresh(self, generation: int | None = None) -> None:
        """Lists the store again, if that is due."""
        with self._lock:
            self._uses_left -= 1
            if self._uses_left < 0 or generation not in (None, self._generation):
                names = self._store.names()
                self._saves, self.notes = saves_among(names), notes_among(names)
                self._uses_left, self._generation = len(names) // NAMES_PER_COMMIT, generation or self._generation

    def take_garbage(self, retained: Retained) -> list[Save]:
        """Returns the saves that are garbage, and forgets them. Any that stays is found by the next listing."""
        with self._lock:
            passed_over = [save for gap in retained.gaps for save in self._take_between(*gap)]
            saves, latest = self._saves, retained.latest
            recent_from = bisect.bisect_left(saves, retained.oldest) if retained.oldest else 0
            open_from = max(bisect.bisect_right(saves, latest), recent_from) if latest else recent_from
            older, later = saves[:recent_from], saves[open_from:]
            garbage = [save for save in (*older, *later) if retained.is_garbage(save)]
            new = [latest] if latest and latest not in saves[max(open_from - 1, 0) : open_from] else []
            saves[open_from:] = new + [save for save in later if not retained.is_garbage(save)]
            saves[:recent_from] = [save for save in older if save in retained.protected]  # Milestones stay for good.
            return garbage + passed_over

    def _take_between(self, before: Save, after: Save) -> list[Save]:
        between = slice(bisect.bisect_right(self._saves, before), bisect.bisect_left(self._saves, after))
        taken, self._saves[between] = self._saves[between], []
        return taken


def saves_among(names: list[str]) -> list[Save]:
    """Returns the saves that have a folder among these names, oldest first."""
    matches = (re.fullmatch(r"step-([0-9]+)\.epoch-([0-9]+)", name) for name in names)
    return sorted(Save(int(match[2]), int(match[1])) for match in matches if match)


def notes_among(names: list[str]) -> list[Note]:
    """Returns the notes of the log's extent among these names."""
    matches = (re.fullmatch(r"\.log-(length|committed)-([0-9]{9})", name) for name in names if name[0] == ".")
    return [(match[1], int(match[2])) for match in matches if match]
