"""Decides which commits a run keeps beyond its most recent ones. Everything here is a pure function.

Damage that nothing detects, such as a bad batch or a flipped bit, may be noticed only long after it was committed. So
by default a run keeps a few older commits, whose ages grow about geometrically however long the run is. With a commit
every step, these are kept:

    at step 100          58     82     94     98     99    100
    at step 10,000    8,670  9,650  9,956  9,986  9,999 10,000
"""

from collections.abc import Iterable

from meshcut.commits.records import Milestones, Save

RECENT_COMMITS = 2
OLDER_COMMITS = 4
"""By default a run keeps this many of each."""

MAX_BASES = 4
"""A commit may use this many earlier saves (see shards/reuse.py). Each keeps a whole save on disk."""

Located = tuple[int, Save]
"""The index of a commit's entry, and its save."""


def least_room(*rooms: int | None) -> int | None:
    """Returns the least of those figures for a disk's room that are known."""
    return min((room for room in rooms if room is not None), default=None)


def affordable(most: int, kept: int, room: int | None) -> int:
    """Returns how many older commits to keep, given that `kept` are, and that the disks have `room` for more saves.

    Older commits must never crowd out new ones, so they leave room for the two saves that may be open at once.
    """
    return most if room is None else max(min(most, kept + room - 1), 0)


def thin(older: Iterable[Located], most: int, oldest_recent: Save, latest: Save) -> tuple[Located, ...]:
    """Returns at most `most` of the older commits, oldest first.

    The one that goes is the one whose neighbours have the closest ratio of ages. The run's start is the first's
    neighbour, and the oldest of the recent commits is the last's.
    """
    kept = sorted({save: (at, save) for at, save in sorted(older) if save < oldest_recent}.values())
    while len(kept) > most:
        steps = 0, *(save.step for _, save in kept), oldest_recent.step
        ages = [max(latest.step - step, 1) for step in steps]
        ratios = [before / after for before, after in zip(ages, ages[2:], strict=False)]
        del kept[ratios.index(min(ratios))]
    return tuple(kept)


def with_milestone(series: tuple[Milestones, ...], save: Save, every: int) -> tuple[Milestones, ...]:
    """Returns the series with one more commit that is kept for good. They grow only when `every` changes."""
    if series and series[-1].every == every:
        return (*series[:-1], series[-1]._replace(last=save))
    return (*series, Milestones(save, save, every))
