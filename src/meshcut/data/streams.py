"""Defines `Stream`, which users import from meshcut.data."""

import copy
import functools
from collections.abc import Callable, Iterable, Iterator
from fractions import Fraction
from typing import Any

import numpy as np
from msgspec.structs import replace

from meshcut.data.corpus import hash_dataset, is_from_grain
from meshcut.data.cursor import Cursor, Form, Offset, Place, Standing
from meshcut.data.lanes import CALLED
from meshcut.data.mixture import Stage
from meshcut.data.nests import leaves_in
from meshcut.data.passes import SeededPass, for_pass, is_huggingface_stream, known_shuffles, open_plainly
from meshcut.data.reader import Reader
from meshcut.data.records import arrays_in, count_rows, digests_of_rows, has_rows, hash_record
from meshcut.data.seeding import Generators, mixed, seeded
from meshcut.data.sources import Opened, Streamed, positive
from meshcut.errors import BadInput


class Stream(Streamed):
    """Data that can only be iterated, and that gives the same again each time. When it ends, it starts over.

    In a `Feed` it yields examples or documents. As a job's `batch` it yields whole batches, and every machine makes all
    of each.

    Args:
        data: A dataset, or a function that takes a lane and the number of lanes, and returns that part of one.
        lanes: How many disjoint parts it has, whatever the mesh. A machine reads only the lanes of its own rows.
        shuffle: Whether each lane is shuffled, `window` records at a time. The order follows the run's seed.
        same_everywhere: As for `Rows`.
    """

    def __init__(
        self,
        data: Iterable[Any] | Callable[[int, int], Iterable[Any]],
        lanes: int = 1,
        *,
        shuffle: bool = False,
        window: int = 1024,
        # `Rows` says what `same_everywhere` gains, why it is off and when to turn it on (journal/audit.md).
        same_everywhere: bool = False,
        name: str | None = None,
    ) -> None:
        self._data: Any = data
        self.lanes, self.window = positive("lanes", lanes), positive("window", window)
        self.is_shuffled, self.same_everywhere, self.name = bool(shuffle), same_everywhere, name
        self._is_function = callable(data) and not hasattr(data, "__iter__")
        if self.lanes > 1 and not (self._is_function or hasattr(data, "shard")):
            raise BadInput(
                f"A {type(data).__name__} cannot be split into {lanes} lanes. Give the Stream a function that takes a "
                "lane and the number of lanes, and returns that part of the data."
            )
        if self.lanes > 1 and is_huggingface_stream(data):
            from meshcut.data import huggingface

            huggingface.require_lanes(data, self.lanes)
        self.has_one_iterator = not (self._is_function or self.lanes > 1 or isinstance(data, list | tuple))
        self.has_one_iterator &= not (is_from_grain(data) or hasattr(data, "load_state_dict"))
        self.may_be_ragged = is_huggingface_stream(data)
        self._first_state: bytes | None = None
        """Where the data begins, if it is an iterator that can be set back, as Grain's can."""
        if isinstance(data, Iterator) and hasattr(data, "set_state"):
            save = open_plainly(data, None).save
            self._first_state, self.has_one_iterator = save() if save else None, True
        super().__init__()

    def open(self, lane: int, passes: int, seed: int, state: bytes | None) -> Opened:
        if self._first_state:
            return open_plainly(self._data, state or self._first_state)
        if isinstance(self._data, Iterator) and iter(self._data) is self._data:
            raise BadInput("A Stream must be able to start over after a failure. Give it a dataset, not an iterator.")
        dataset = self._data
        if self._is_function:
            with seeded(mixed(seed, passes)):
                dataset = self._data(lane, self.lanes)
        elif self.lanes > 1:
            dataset = dataset.shard(self.lanes, lane)
        dataset = for_pass(dataset, passes, seed, sets_epoch=not self.gives_batches)
        if self.gives_batches:
            return open_plainly(dataset, state)
        # The user's own lanes may shuffle the files and then take their share, so all of those need the same seeds.
        own = lane if is_huggingface_stream(self._data) else 0
        return SeededPass(dataset, Generators.of_seed(mixed(seed, passes, own)), state).opened()

    @property
    def form(self) -> Form:
        own = super().form
        return replace(own, shuffle=hash_record([own.shuffle, self._shuffles])) if self._shuffles else own

    @functools.cached_property
    def _shuffles(self) -> list[Any]:
        return known_shuffles(self._data)

    def hash_corpus(self) -> int:
        """Returns a hash of the records behind the stream, as far as they can be reached without iterating."""
        return hash_dataset(self._data) if is_from_grain(self._data) or isinstance(self._data, list) else 0

    def hash_records(self) -> int:
        """The rest of the records are vouched for by each lane's place."""
        corpus = self.hash_corpus() if is_from_grain(self._data) else 0
        start = digests_of_rows(self.first(), 0)[0] if self.gives_batches else self.hash_of_first()
        return hash_record([corpus, start])

    @functools.cached_property
    def of_batches(self) -> "Stream":
        """The stream as a job's `batch` takes it."""
        if self.lanes > 1 or self.is_shuffled:
            raise BadInput("A Stream of whole batches has no lanes or shuffle. Have it yield examples, in a Feed.")
        whole = copy.copy(self)
        whole.gives_batches = True
        return whole

    @functools.cached_property
    def _beginning(self) -> tuple[int, int]:
        """The rows of its first batch, and the hash of its first example that commits hold."""
        batch = self.of_batches.first()
        count, first_row = 1, [np.asarray(hash_dataset(leaves_in(batch)))]
        if arrays := arrays_in(batch):
            count = count_rows(batch)
            first_row = [_first_row(leaf) for leaf in arrays if has_rows(leaf, count)]
        return count, hash_dataset([first_row])

    @property
    def rows_a_call(self) -> int:
        return self._beginning[0]

    @functools.cached_property
    def order_hash(self) -> int:
        return self.hash_records() if self.is_in_a_feed and not self.gives_batches else self._beginning[1]

    def __call__(self, step: int) -> Any:
        step, offset = int(step), self.offset_of(int(step))
        is_moved = offset.offset and step >= offset.offset_from
        ((batch,), _) = self._reader_for(offset if is_moved else None).lane(CALLED, 0).read(step)
        return batch

    @functools.cached_property
    def _reader_for(self) -> Callable[[Offset | None], Reader]:
        """Returns what reads the stream for a function whose calls begin at an offset."""
        name, whole = CALLED, self.of_batches
        stages = [Stage(0, {name: whole}, {name: Fraction(1)}, None)]

        def reader(offset: Offset | None) -> Reader:
            if offset is None:
                return Reader(stages, Cursor(self.seed_of_calls))
            place = Place(offset.offset_from, taken=offset.examples(offset.offset_from)[0], digest=None)
            return Reader(stages, Cursor(self.seed_of_calls, sources={name: Standing(None, whole.form, {0: place})}))

        return functools.cache(reader)


def _first_row(leaf: Any) -> np.ndarray:
    try:
        return np.asarray(leaf[:1]).copy()
    except TypeError:  # NumPy has no such dtype.
        return np.array(leaf[:1].tolist())
