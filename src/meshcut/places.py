"""Records how far a run has come in each of its corpora.

Call k of a source begins at example k * batch_size. If a run has made 4 calls for 4 examples and goes on with 8, call 4
would begin at example 32 and skip 16. So each commit records each source's *place*, here 16. A command that may change
the data makes a `HandOver` of those places (job/hand_over.py), here with an offset of -16 from call 4 on. That stays in
force until the next change, and every batch is made under it.
"""

import contextlib
import functools
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

MOST_PLACES = 4096
"""A commit has room for this many. Only a job that keeps making new sources needs more, and its oldest are dropped."""

Key = tuple[int, int]
"""Tells a source from the job's others: a hash of its order and its stage in a schedule, and its batch size."""

Streams = Literal["sample", "read", "fail"]
"""What a sequential source does in a probe: give its first batch, read on to the true one, or end the batch."""


class Order(msgspec.Struct, frozen=True, array_like=True):
    """Identifies a corpus and the order in which it is taken, whatever the size and the length of the batches."""

    hash: int
    kin: tuple[int, ...] = ()
    """Hashes of which it keeps at least one when it is edited, extended or cut differently."""
    block: int = 1
    """How many tokens stay together."""
    length: int = 0
    """How many examples or tokens a pass has, or 0 if that is not known."""


class Place(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """How far one source has come."""

    key: Key
    order: Order
    position: int
    """The next example, or for files of tokens the next token."""
    calls: int
    """One more than the highest number that training has called it with."""
    is_threaded: bool = False
    """Whether another thread made that call, which may have been for a later batch."""
    is_unproven: bool = False
    """Whether a schedule made that call without having seen where earlier stages left the order. No commit has this."""


class Offset(msgspec.Struct, frozen=True, omit_defaults=True):
    """Where one source's calls begin."""

    order: int
    batch_size: int
    calls: int = 0
    """Before format 3 a commit held nothing but offsets, each with its `Place.calls`."""
    offset: int = 0
    offset_from: int = 0
    """The first call to which the offset applies."""
    epoch: int = 0
    """If the calls go back once they reach this number, as in `source(n % 100)`, the offset wraps around there too."""

    @staticmethod
    def of(key: Key, call: int, example: int) -> "Offset":
        """Returns the offset with which this call begins at this example."""
        return Offset(*key, 0, example - call * key[1], call)

    @property
    def key(self) -> Key:
        return self.order, self.batch_size

    def position(self, call: int) -> int:
        """Returns the number of the first example of a call."""
        if self.epoch:
            unmoved = call * self.batch_size
            return (unmoved + self.offset) % (self.epoch * self.batch_size) if call <= self.epoch else unmoved
        return call * self.batch_size + (self.offset if call >= self.offset_from else 0)

    def examples(self, call: int) -> Sequence[int]:
        """Returns the numbers of a call's examples."""
        call, size = int(call), int(self.batch_size)
        first = call * size if 0 < self.epoch <= call else int(self.position(call))
        numbers = range(first, first + size)
        return [each % (self.epoch * size) for each in numbers] if first < self.epoch * size < numbers.stop else numbers


class HandOver(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """All that decides a run's batches, other than its job. Unlike the places, it stays the same as the run goes on."""

    step: int = 0
    """The commit after which the data last changed."""
    left: tuple[Place, ...] = ()
    """The place in every order that the run had used by then. Any source of that order takes it over."""
    offsets: tuple[Offset, ...] = ()
    """Those of the sources that were in use then, since only the job knows the number of each one's next call."""
    reached: tuple[Place, ...] = ()
    """Only `offsets_of` fills this in. A stage that has begun stays where the run has put it, by whatever rules."""

    @functools.cached_property
    def reached_by_name(self) -> dict[tuple[Key, int], Place]:
        return {(each.key, each.order.hash): each for each in self.reached}

    @functools.cached_property
    def by_key(self) -> dict[Key, Offset]:
        return {each.key: each for each in self.offsets}


class Record(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a commit holds."""

    reached: tuple[Place, ...] = ()
    """The place of each source that has been called since the hand-over."""
    hand_over: HandOver = HandOver()
    is_whole: bool = True
    """Whether no place has ever been dropped."""
    disabled_features: tuple[str, ...] = ()
    """Those of the processor that NumPy may not use for a batch, since machines have rounded differently by them."""

    def is_contradicted_by(self, place: Place) -> bool:
        """Returns whether a stage's first call of a source has missed the place that the run has recorded for it."""
        if not place.is_unproven or place.key in self.hand_over.by_key:
            return False
        known = [each for each in self.reached if each.order.hash == place.order.hash]
        if not known or any(each.key == place.key for each in known):
            return False
        return max(each.position for each in known) * place.calls != place.position * (place.calls - 1)

    def after(self, reached: Iterable[Place]) -> "Record":
        """Returns the record after one more batch."""
        kept = (replace(each, is_unproven=False) if each.is_unproven else each for each in reached)
        if len(self.reached) > MOST_PLACES // 4:  # A commit must fit in one request to etcd.
            kept = (replace(each, order=replace(each.order, kin=each.order.kin[:1])) for each in kept)
        places = furthest([*self.reached, *kept])
        is_whole = self.is_whole and len(places) <= MOST_PLACES
        return Record(places[-MOST_PLACES:], self.hand_over, is_whole, self.disabled_features)


Places = Record | tuple[Offset, ...]
_MOST_IN_FORMAT_2 = 64


def record_of(places: Places) -> Record:
    """Returns the record that a commit of any format stands for."""
    if isinstance(places, Record):
        return places
    return Record((), HandOver(offsets=places), len(places) < _MOST_IN_FORMAT_2)


def offsets_of(places: Places) -> HandOver:
    """Returns the hand-over that is in force."""
    record = record_of(places)
    return replace(record.hand_over, reached=record.reached)


def furthest(places: Iterable[Place]) -> tuple[Place, ...]:
    """Returns the furthest place of each source. Those that came last stay last."""
    found: dict[tuple[Key, int], Place] = {}
    for place in places:
        known = found.pop(name := (place.key, place.order.hash), place)
        found[name] = place if place.calls >= known.calls else known
    return tuple(found.values())


@dataclass(eq=False)
class Placing:
    """The hand-over under which a training batch is being made, and the places that its calls have reached."""

    hand_over: HandOver
    calls: list[tuple[Any, int]] | None = None
    """If the batch is made only to learn what it calls, each turn and number (see turns.py)."""
    reached: list[Place] = field(default_factory=list)
    samples: dict[object, Any] = field(default_factory=dict)
    """What sequential sources then give, in place of reading on."""
    streams: Streams = "sample"
    only_call: int | None = None
    """The call whose rows every source then gives, whatever it is asked for."""
    thread: int = field(default_factory=threading.get_ident)


_own: ContextVar[Placing | None] = ContextVar("placing")
"""It is not set on the threads that a job starts."""
_shared: list[Placing] = []


@contextlib.contextmanager
def placing(block: Placing) -> Iterator[Placing]:
    """Runs a block in which this thread, and any that the job starts, make one of a run's training batches."""
    token = _own.set(block)
    _shared.append(block)
    try:
        yield block
    finally:
        _shared.remove(block)
        _own.reset(token)


@contextlib.contextmanager
def not_a_jobs_thread() -> Iterator[None]:
    """Runs a block in which this thread takes part in no other's batch, as when it makes one to evaluate on."""
    token = _own.set(current())
    try:
        yield
    finally:
        _own.reset(token)


def current() -> Placing | None:
    """Returns this thread's own block."""
    return _own.get(None)


def open_to_this_thread() -> list[Placing] | None:
    """Returns the blocks that this thread may be working for, or None if it cannot be one of a job's."""
    is_known = _own.get(False) is not False or threading.current_thread() is threading.main_thread()
    return None if is_known else list({block.thread: block for block in list(_shared)}.values())
