"""Keeps a data source's place in its corpus when a run goes on with another batch size.

Call k of a source begins at example k * batch_size. If a run has made 4 calls for 4 examples and goes on with 8, call 4
would begin at example 32 and skip 16. So each commit records how far each source has come, and the source that takes
over gets an offset, here of -16 from call 4 on. It counts the source's own calls, since a job may make two in a step.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

MOST_PLACES = 64
"""Only this many sources keep their places, so that commits stay small even if every batch makes a source."""

Key = tuple[int, int]
"""A hash of the order in which a source takes its examples, and its batch size."""


class Place(msgspec.Struct, frozen=True, omit_defaults=True):
    """How far one source has come."""

    order: int
    batch_size: int
    calls: int = 0
    """One more than the highest number that training has called it with."""
    offset: int = 0
    offset_from: int = 0
    """The first call to which the offset applies."""

    @property
    def key(self) -> Key:
        return self.order, self.batch_size

    @property
    def is_taken(self) -> bool:
        """Whether training has called the source. One that was only handed a place may be the job's for evaluation."""
        return self.calls > self.offset_from

    def position(self, call: int) -> int:
        """Returns the number of the first example of a call."""
        return call * self.batch_size + (self.offset if call >= self.offset_from else 0)

    def resized(self, batch_size: int) -> "Place":
        """Returns the place of a source that goes on from here with another batch size."""
        offset = self.position(self.calls) - self.calls * batch_size
        return Place(self.order, batch_size, self.calls, offset, offset_from=self.calls)


Places = tuple[Place, ...]


def furthest(places: Iterable[Place]) -> Places:
    """Returns one place for each source, which is its furthest."""
    found: dict[Key, Place] = {}
    for place in places:
        found[place.key] = max(place, found.get(place.key, place), key=lambda each: each.calls)
    return tuple(found.values())[:MOST_PLACES]


def handed_over(recorded: Places, present: set[Key], called: Collection[Key] = ()) -> Places:
    """Gives the place of each source that training no longer uses to those that differ only in their batch size.

    `present` are all of the job's sources, and `called` those of its first batch. If one of those is new, it replaces
    an old one even if the job still has that, as for its evaluation.
    """
    orders_taken = {place.order for place in recorded if place.is_taken}
    places = [place for place in recorded if not place.is_taken and place.order in orders_taken]
    recorded = tuple(place for place in recorded if place not in places)
    old = {place.key for place in recorded}
    new, orders_gone = sorted(present - old), {order for order, _ in old - present}
    replacing = {key[0] for key in called if key not in old} - orders_gone
    present = {key for key in present if key in called or key[0] not in replacing}
    for place in recorded:
        sizes = [] if place.key in present else [size for order, size in new if order == place.order]
        places += [place.resized(size) for size in sizes] or [place]
    return furthest(places)


def offsets_of(places: Places) -> Places:
    """Returns just what decides the sources' batches. Unlike the places, it stays the same as a run goes on."""
    return tuple(replace(place, calls=0) for place in places if place.offset)


@dataclass
class Placing:
    """The offsets under which a batch is being made, and the places that its calls have reached."""

    offsets: Places
    reached: list[Place] = field(default_factory=list)


current: ContextVar[Placing | None] = ContextVar("placing", default=None)


@contextlib.contextmanager
def placing(offsets: Places) -> Iterator[Placing]:
    """Runs a block in which this thread makes one of a run's training batches."""
    token = current.set(block := Placing(offsets))
    try:
        yield block
    finally:
        current.reset(token)


def position_of(call: int, batch_size: int, hash_order: Callable[[], int]) -> int:
    """Returns the example at which a source's call begins. Outside a run, no offset applies."""
    if current.get() is None:
        return call * batch_size
    return reach(in_force(Place(hash_order(), batch_size)), call)


def in_force(own: Place) -> Place:
    """Returns the place that the run has handed to a source, or else the source's own."""
    block = current.get()
    return next((each for each in (block.offsets if block else ()) if each.key == own.key), own)


def reach(place: Place, call: int) -> int:
    """Notes that a call is being made from a place, and returns the example at which it begins."""
    if block := current.get():
        block.reached.append(replace(place, calls=int(call) + 1))
    return place.position(call)
