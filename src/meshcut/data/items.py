"""Defines the *loop* of a source that can only be iterated, and counts and hashes what it yields.

A loop is a generator that goes through pass after pass, as the user's own would:

    for epoch in count(start.passes):
        dataset.set_epoch(epoch)
        for record in dataset:
            yield Item(record)
        yield Item(END)

It is right by definition when it runs from its very start in a fresh fork. It may *skip* to a later start in any way
that is likely to be right, since looping.py proves that.
"""

import contextlib
import enum
import mmap
from collections.abc import Callable, Generator, Iterator
from typing import Any, NamedTuple, Protocol

from meshcut.data import states
from meshcut.data.records import hash_record

PROVING_RECORDS = 32
"""A mark has to give at least this many records as they were, before a run trains on what follows."""
MARK_BYTES_A_RECORD = 32
"""A large mark is taken less often, so that it costs no more than this."""


class Sign(enum.Enum):
    END = enum.auto()


END = Sign.END
"""Stands in an `Item` after the last record of a pass."""


class Start(NamedTuple):
    """Where a loop begins."""

    seed: int = 0
    mark: Any = None
    """That of the item after which it goes on, or None at the start of a pass."""
    passes: int = 0
    lane: int = 0
    salt: int = 0
    """Keeps what a source draws from the global generators apart from what the feed's other sources draw."""
    is_in_a_fork: bool = True
    """If it is not, the loop must leave libraries as they are, and the user's objects may have been used."""


class Item(NamedTuple):
    """A record or a batch. In place of one, a loop may yield None to show that it is busy with a skip."""

    batch: Any
    mark: Any = None
    """Plain data from which the loop can go on with the next item, or a function that returns such data, or None."""


class Looper(Protocol):
    """What has a loop."""

    @property
    def marks_apart(self) -> int: ...
    def loop(self, start: Start) -> Iterator[Item | None]: ...
    def digests(self, record: Any, digest: int) -> list[int]: ...


class Position(NamedTuple):
    """How far a loop has come, and what it has given on the way."""

    passes: int = 0
    read: int = 0
    """How many records of the pass, or rows of its batches."""
    digest: int = 0
    """A running hash of those."""
    earlier: int = 0
    """A running hash of the earlier passes, from the anchor on."""
    length: int = 0
    """How many records the last pass had, or 0 if that is not known."""

    def is_before(self, other: "Position") -> bool:
        return self[:2] < other[:2]

    def agrees_with(self, other: "Position") -> bool:
        return self[:4] == other[:4]


Anchor = tuple[int, int, int]
"""The passes, the records and the digest from which on a loop is hashed. The data may have changed before there."""


class Given(NamedTuple):
    """An item with its hashes."""

    record: Any
    digests: list[int]
    """The running hash after each thing in it that a place counts."""
    after: Position
    mark: bytes


class Aim:
    """The position before which a loop gives nothing, and a count of what it has passed over. A fork shares both."""

    def __init__(self, position: Position) -> None:
        self._numbers = memoryview(mmap.mmap(-1, 24)).cast("Q")
        self.on_count: Callable[[], object] = bool
        """Hears of each record that a loop in this process passes over."""
        self.move_to(position)

    def move_to(self, position: Position) -> None:
        """A fork that looks in the meantime sees an aim that is too near, which does no harm."""
        self._numbers[1] = position.read if self._numbers[0] == position.passes else 0
        self._numbers[0], self._numbers[1] = position[:2]

    def is_beyond(self, position: Position) -> bool:
        return position[:2] < (self._numbers[0], self._numbers[1])

    @property
    def passed_over(self) -> int:
        return self._numbers[2]

    def count(self) -> None:
        self._numbers[2] += 1
        self.on_count()


def given_by(source: Looper, start: Start, at: Position, anchor: Anchor, aim: Aim) -> Generator[Given, None, None]:
    """Runs a loop that stands at a position, and yields its items from the first that reaches the aim."""
    mark_at, has_arrived = at.read + PROVING_RECORDS, False
    for item in source.loop(start):
        if item is None:
            aim.count()
            continue
        digests = [] if item.batch is END else source.digests(item.batch, at.digest)
        if digests:
            at = Position(at.passes, at.read + len(digests), digests[-1], at.earlier, at.length)
        else:
            at, mark_at = Position(at.passes + 1, 0, 0, hash_record(at[1:4]), at.read), 0
        if at[:2] == anchor[:2]:
            at = Position(*anchor)
        elif at.passes == anchor[0] and not digests:
            at = Position(at.passes)
        if not (has_arrived := has_arrived or not aim.is_beyond(at)):
            aim.count()
            continue
        mark = b""
        if item.mark is not None and at.read >= mark_at and not at.read % source.marks_apart:
            mark = _encoded(item.mark)
            mark_at = at.read + max(PROVING_RECORDS, len(mark) // MARK_BYTES_A_RECORD)
        yield Given(item.batch, digests, at, mark)


def _encoded(mark: Any) -> bytes:
    """A state that is more than plain data is of no use."""
    with contextlib.suppress(TypeError, NotImplementedError, OverflowError):
        plain = mark() if callable(mark) else mark
        return b"" if plain is None else states.encode(plain)
    return b""
