"""Defines what a feed needs of a source of records, which either can be indexed or can only be iterated."""

import abc
import contextlib
import copy
import functools
import itertools
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, Self

from meshcut.data.cursor import Form, Offset, Place
from meshcut.data.items import END, Given, Item, Start
from meshcut.data.looping import Home, Looping, Track
from meshcut.data.placing import calling_block
from meshcut.data.records import detached, digests_of_rows, hash_record, without_first_rows
from meshcut.data.seeding import salted
from meshcut.data.stacking import Records, stacked
from meshcut.errors import BadInput, DataFault
from meshcut.support.plain_numbers import as_annotated

_COMPARED_RECORDS = 3

_recordings: dict[object, tuple[int, list["Source"]]] = {}
"""Each open block of `recording_sources`, with its thread."""


class Source(abc.ABC):
    """Records in an order. A feed reads any source. One that knows its batch size is also a `batch` function."""

    _working_state = ("opened_by", "home", "waited_s", "_first", "_first_state", "_collating")
    """The attributes that change as it is used, which job/assignments.py must not take for the caller's."""
    name: str | None = None
    """What a Schedule and `--place` know it by. In a Feed, its key counts."""
    batch_size: int | None = None
    is_shuffled = False
    follows_runs_seed = True
    same_everywhere = False
    """Whether no second machine needs to load its rows."""
    lanes = 1
    may_be_ragged = False
    """Whether it is a library's dataset, which is often written for batches of any shape."""
    gives_tensors = False
    """Whether its batches may hold PyTorch's tensors."""
    collator: Callable[[list[Any]], Any] | None = None
    """The function of the user's with which `assemble` makes a batch, if there is one."""
    is_for_evaluation = False
    """Whether a PyTorch job evaluates on it. A resume may change such a source."""
    is_in_a_feed = is_in_a_schedule = False
    """Whether a Feed, or a Schedule of sources, has it. A function that calls those is known by their stages."""
    start: Offset | None = None
    """Where its calls begin, if `starting` has said so."""
    seed_of_calls = 0
    """What its calls have in place of a run's seed."""

    def __init__(self) -> None:
        for _, sources in list(_recordings.values()):
            sources.append(self)

    @abc.abstractmethod
    def hash_records(self) -> int:
        """Returns its fingerprint: a hash of which records it has in which order, whatever the batch size and seed."""

    @property
    @abc.abstractmethod
    def form(self) -> Form:
        """What gives its places their meaning."""

    @abc.abstractmethod
    def cut(self, lengths: Collection[int]) -> dict[int, "Source"]:
        """Returns the source that a feed reads for each length of its rows. A Streamed one has documents to pack."""

    def hash_corpus(self) -> int:
        """Returns a hash of the data that all its records come from, for a source that a function calls."""
        return self.hash_records()

    @functools.cached_property
    def order_hash(self) -> int:
        """A hash of how it begins, which is cheap. It tells the sources of a function apart, and commits hold it."""
        return self.hash_records()

    def has_order_of(self, other: "Source") -> bool:
        """Returns whether another source has the same records in the same order."""
        return other is self or other.hash_records() == self.hash_records()

    def is_apart_from(self, other: "Source") -> bool:
        """Returns whether it is certain that another source is not this one in a new form."""
        return False

    def among(self, others: Sequence["Source"]) -> Self:
        """Returns a source like this, whose order can be shared by those stages of a schedule that have its data."""
        return self

    def assemble(self, records: Records) -> Any:
        """Returns the batch of some records."""
        return stacked(records)

    def starting(self, call: int, example: int, seed: int = 0) -> Self:
        """Returns the source for a function to call. `source(call)` begins at this example, and later calls go on.

        `seed` gives it the order that it has had in a run with that seed, as the job's `batch` or in a Feed.
        """
        call, example = as_annotated("call", call, int), as_annotated("example", example, int)
        if min(call, example) < 0:
            raise BadInput(f"source.starting(call={call}, example={example}) has a negative number. Count from 0.")
        moved, size = copy.copy(self), self.rows_a_call
        moved.start = Offset(0, size, offset=example - call * size, offset_from=call)
        moved.seed_of_calls = as_annotated("seed", seed, int)
        forget_source(self)
        Source.__init__(moved)
        return moved

    @property
    def rows_a_call(self) -> int:
        """How many examples it gives when it is called."""
        if self.batch_size is None:
            raise BadInput(f"The {type(self).__name__} has no batch size. Give it one, or put it in a Feed.")
        return self.batch_size

    def offset_of(self, call: int) -> Offset:
        """Notes that a function has called the source, and returns where its calls begin."""
        self.note_call()
        block = calling_block()
        if block and not block.feed:
            return block.note(self.order_hash, self.rows_a_call, call, self.start, self.seed_of_calls)
        return self.start or Offset(0, self.rows_a_call)

    def note_call(self) -> None:
        """Records a source that was made earlier, as a notebook's is. Other threads may be serving other jobs."""
        for thread, sources in list(_recordings.values()):
            if thread == threading.get_ident() and self not in sources:
                sources.append(self)


class Indexed(Source):
    """A source that can read the record at any position. Position `examples_a_pass` is the first of the second pass."""

    @property
    @abc.abstractmethod
    def examples_a_pass(self) -> int:
        """How many records there are before they repeat."""

    @abc.abstractmethod
    def records(self, positions: Sequence[int], seed: int) -> Sequence[Any]:
        """Returns the records at these positions of its order, which the seed may choose. They share no memory."""

    @property
    def form(self) -> Form:
        size = self.examples_a_pass
        if not size:
            raise DataFault("The dataset has no examples. Check where it reads them from.")
        return Form(size, shuffle=hash_record(size) if self.is_shuffled else 0)

    @functools.cached_property
    def like(self) -> Any:
        """A record that shows the form of the others."""
        return self.records([0], 0)[0]

    def cut(self, lengths: Collection[int]) -> dict[int, Source]:
        return dict.fromkeys(lengths, Dealt(self))

    def taken_over(self, taken: int, form: Form) -> int:
        """Returns how far a pass has come that had given so many records of another form."""
        return taken

    def __call__(self, step: int) -> Any:
        positions = self.offset_of(int(step)).examples(int(step))

        def load(rows: Sequence[int]) -> Sequence[Any]:
            return self.records([positions[row] for row in rows], self.seed_of_calls)

        seed, in_a_row = hash_record([0, int(step), 0]), positions if isinstance(positions, range) else None
        rest = self.same_everywhere, seed, self.seed_of_calls, in_a_row
        return self.assemble(Records(len(positions), load, lambda: self.like, *rest))


class Streamed(Source):
    """A source that can only be iterated. It has a fixed number of `lanes`, which are disjoint parts of the data."""

    window = 1024
    """If it `is_shuffled`, so many records of a lane are shuffled at a time."""
    gives_batches = False
    """Whether it yields whole batches, even in a Feed."""
    joins_batches = False
    """Whether the rest of a batch in which its place lies is filled from the next, so that all keep their size."""
    may_end_early = True
    """Whether nothing but its own iterator says where a pass ends."""
    home = Home.FORK
    waited_s = 0.0
    """How long it has waited for replays."""
    opened_by: object = None
    """Whatever has opened it last in this process."""
    _first: Sequence[Given] = ()

    @abc.abstractmethod
    def loop(self, start: Start) -> Iterator[Item | None]:
        """Yields its records from a start on, pass after pass (see items.py)."""

    def digests(self, record: Any, digest: int) -> list[int]:
        """Returns the running hash after each of the things in a record that a place counts."""
        return digests_of_rows(record, digest) if self.gives_batches else [hash_record(record, digest)]

    def rest(self, batch: Any, rows: int) -> Any:
        """Returns a batch without its first rows."""
        return without_first_rows(batch, rows)

    def place_of_old(self, place: Place, form: Form) -> Place:
        """Returns where it goes on from a place of release 0.3.0's, which did not run its loop."""
        return Place(place.step, place.passes, place.taken, place.tokens, digest=None)

    @property
    def users_data(self) -> Any:
        """The user's object that its loop iterates."""
        return None

    @property
    def marks_apart(self) -> int:
        """It can skip only to a multiple of this many records."""
        return self.window if self.is_shuffled else 1

    @property
    def has_one_iterator(self) -> bool:
        """Whether opening it may disturb a pass that is still open."""
        return self.home is Home.HERE

    @property
    def form(self) -> Form:
        return Form(lanes=self.lanes, shuffle=hash_record(self.window) if self.is_shuffled else 0)

    def cut(self, lengths: Collection[int]) -> dict[int, Source]:
        return dict.fromkeys(lengths, self)

    def hash_of_first(self) -> int:
        """Returns the hash of the first record or row. It refuses a stream that begins otherwise in another fork."""
        count = 1 if self.gives_batches else _COMPARED_RECORDS
        first, again = (self._first_ones(count) for _ in range(2))
        if [each.digests for each in first] != [each.digests for each in again]:
            raise DataFault(
                "The data gives other records each time that it starts over, so a run could not go on after a failure. "
                "Have it draw from `random`, `np.random` or `torch`, which Meshcut seeds, or from a generator with a "
                "seed. Meshcut calls `set_epoch` before each pass."
            )
        self._first = first[:1]
        return first[0].digests[0]

    def first(self) -> Any:
        """Reads the first record of the first lane."""
        self._first = self._first or self._first_ones(1)
        return detached(self._first[0].record)

    def _first_ones(self, count: int) -> list[Given]:
        looping, found = Looping(self, Track(), confirms_ends=False), list[Given]()
        while len(found) < count and (given := looping.next()).record is not END:
            found.append(given)
        if not found:
            raise DataFault(f"The {type(self).__name__} yields nothing. Check where it reads from.")
        return found


class Dealt(Streamed):
    """The documents of an indexed source, dealt out to its lanes in turn, since packing has to read them in order."""

    may_end_early, home = False, Home.ANYWHERE

    def __init__(self, source: Indexed) -> None:
        self.source, self.lanes, self.same_everywhere = source, source.lanes, source.same_everywhere
        self.is_in_a_feed = True

    def hash_records(self) -> int:
        return self.source.hash_records()

    @property
    def form(self) -> Form:
        own = self.source.form
        return Form(own.size, self.lanes, own.shuffle)

    def loop(self, start: Start) -> Iterator[Item | None]:
        size, first, seed = self.source.examples_a_pass, start.mark or start.lane, salted(start.seed, start.salt)
        for passes in itertools.count(start.passes):
            for index in range(first, size, self.lanes):
                yield Item(self.source.records([passes * size + index], seed)[0], index + self.lanes)
            yield Item(END)
            first = start.lane


def has_own_call(batch: object) -> bool:
    """Returns whether a subclass of the user's has replaced the `__call__` of a source, a Schedule or a Feed.

    Such an object is a plain function, since Meshcut does not know what that does.
    """
    return callable(batch) and not str(getattr(type(batch).__call__, "__module__", "")).startswith("meshcut.")


@contextlib.contextmanager
def recording_sources() -> Iterator[list[Source]]:
    """Yields a list that gains each source which is made or called inside the block, however the job wraps it."""
    block = object()
    _recordings[block] = threading.get_ident(), []
    try:
        yield _recordings[block][1]
    finally:
        del _recordings[block]


def forget_source(source: object) -> None:
    """Takes a source out of the open recordings, since training does not use it. If it is called, it comes back."""
    for _, sources in list(_recordings.values()):
        sources[:] = [each for each in sources if each is not source]


@contextlib.contextmanager
def unrecorded() -> Iterator[None]:
    """Runs a block whose calls of sources are not training's, and so stay out of this thread's open recordings."""
    own = [(sources, len(sources)) for thread, sources in list(_recordings.values()) if thread == threading.get_ident()]
    yield
    for sources, count in own:
        del sources[count:]


def positive(name: str, value: Any) -> int:
    """Returns an argument as a whole number above 0, or raises BadInput."""
    number: int = as_annotated(name, value, int)
    if number < 1:
        raise BadInput(f"`{name}` is {value!r}. Give a whole number above 0.")
    return number
