"""Deletes the entries that nobody needs any more, from a store that can refuse to create them again.

Fencing rests on "create entry N if absent", and a deleted entry is absent. So the store also keeps a floor, which rises
in the transaction that deletes, and creates nothing below it:

    entry 7    A commits step 100, and is then paused
    entry 8    B begins generation 3, and goes on to entry 100
               B raises the floor to 68, and deletes entry 8 among others
    entry 8    A wakes and tries to commit step 110; that is below the floor, so A gets `Compacted`, a kind of `Fenced`

What is needed is judged by the head at the floor, so a reader whose head is no older finds all that it looks for. A
later head points only to those entries and to later ones. So a deletion does no harm however late it lands.
"""

import itertools
from collections.abc import Sequence
from typing import Protocol, runtime_checkable

from meshcut.commits.log import entries, heads
from meshcut.commits.log.entries import Entry, Rollback, RunPart
from meshcut.commits.records import Commit, Placement, Retained

TAIL_ENTRIES = 32
"""The floor stays this far behind the newest entry, and rises once in as many entries."""
SWEPT_ENTRIES = 3 * TAIL_ENTRIES
"""How many old entries are looked at each time. That is more than were added, so a long log shrinks too."""


@runtime_checkable
class Compactable(Protocol):
    """An `EntryStore` whose `create` returns False for any index below its floor."""

    def floor(self) -> int:
        """Returns the index below which entries may have been deleted. It never falls."""

    def scan(self, start: int, stop: int, most: int) -> list[tuple[int, bytes]]:
        """Returns the first entries that exist in a range, with their indices, in order."""

    def compact(self, floor: int, unneeded: Sequence[int]) -> None:
        """Atomically raises the floor, and deletes these entries below it."""


class Sweeper:
    """Goes round and round the entries below the floor, a few at a time, so that no commit waits for a long log."""

    def __init__(self, store: Compactable, floor: int = 0, start: int = 0) -> None:
        self._store = store
        self._floor = floor
        self._next = start

    def due_floor(self, length: int) -> int | None:
        """Returns the index to which the floor of a log of this length should rise, or None if it is too soon."""
        floor = length - 1 - TAIL_ENTRIES
        return floor if floor >= self._floor + TAIL_ENTRIES else None

    def sweep(self, floor: Entry) -> int:
        """Raises the floor to this entry, deletes what it can of the next few, and returns where to go on.

        It may raise LogUnavailable.
        """
        self._floor, retained = floor.index, heads.retained(floor.head)
        found = self._store.scan(self._next, floor.index + 1, SWEPT_ENTRIES)
        pairs = itertools.pairwise(_decoded(*each) for each in found)
        unneeded = [entry.index for entry, after in pairs if entry and after and not _is_needed(entry, after, retained)]
        self._store.compact(floor.index, [index for index in unneeded if index != floor.head.roster_at])
        self._next = found[-1][0] if len(found) == SWEPT_ENTRIES else 0
        return self._next


def _is_needed(entry: Entry, after: Entry, retained: Retained) -> bool:
    """Returns whether a reader may ask for an entry, given the next that exists.

    The first tells when the run began. A reader steps from a commit or a placement to the one before it by the head of
    the entry just before it.
    """
    is_recent = entry.head.latest and retained.oldest and entry.head.latest >= retained.oldest
    is_link = after.index == entry.index + 1 and _is_kept(after, retained)
    return entry.index == 0 or bool(is_recent) or _is_kept(entry, retained) or is_link


def _is_kept(entry: Entry, retained: Retained) -> bool:
    """The records other than commits are kept for good, since there is one only for each change of a run's setup."""
    if isinstance(entry.body, Commit):
        return not retained.is_garbage(entry.body.save)
    return isinstance(entry.body, RunPart | Placement | Rollback)


def _decoded(index: int, data: bytes) -> Entry | None:
    """Returns None for a damaged entry, which stays. Another member of etcd may have it intact."""
    try:
        return entries.decode(data, index)
    except ValueError:
        return None
