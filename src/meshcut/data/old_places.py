"""Defines what commits of formats 2 and 3 hold of a run's place in its data. Format 1 holds nothing.

Those releases knew a source by its `order_hash` plus the first batch of its stage, and by its batch size.
"""

import msgspec

from meshcut.data.cursor import Offset


class Order(msgspec.Struct, frozen=True, array_like=True):
    """A corpus, and the order in which it was taken."""

    hash: int
    kin: tuple[int, ...] = ()
    block: int = 1
    """How many tokens stayed together, or 1 for examples."""
    length: int = 0


class OldPlace(msgspec.Struct, frozen=True, array_like=True):
    """How far one source had come."""

    key: tuple[int, int]
    order: Order
    position: int
    """The next example, or for files of tokens the next token."""
    calls: int
    """One more than the highest number that training had called it with."""


class HandOver(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where the sources had been put when the data last changed."""

    step: int = 0
    left: tuple[OldPlace, ...] = ()
    offsets: tuple[Offset, ...] = ()


class Record(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a commit of format 3 holds."""

    reached: tuple[OldPlace, ...] = ()
    """The place of each source that had been called since the hand-over."""
    hand_over: HandOver = HandOver()
    disabled_features: tuple[str, ...] = ()


OldPlaces = Record | tuple[Offset, ...]


def record_of(places: OldPlaces) -> Record:
    """Returns the record that a commit of any earlier format stands for."""
    return places if isinstance(places, Record) else Record((), HandOver(offsets=places))
