"""Defines `Stream`, which users import from meshcut.data."""

import copy
import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator
from fractions import Fraction
from typing import Any

import numpy as np
from msgspec.structs import replace

from meshcut.data.corpus import hash_dataset, is_from_grain
from meshcut.data.cursor import Cursor, Form, Offset, Place, Standing
from meshcut.data.items import END, Item, Start
from meshcut.data.kept_generators import Drawn, global_generators, kept_by
from meshcut.data.looping import CALLED, Home
from meshcut.data.mixture import Stage
from meshcut.data.nests import leaves_in
from meshcut.data.passes import FirstState, is_huggingface_stream, iterate, known_shuffles, parts_of_loader
from meshcut.data.reader import Reader
from meshcut.data.records import arrays_in, count_rows, has_rows, hash_record
from meshcut.data.seeding import mixed, salted, seed_apart
from meshcut.data.sources import Streamed, positive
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

    joins_batches = True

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
        self.may_be_ragged = is_huggingface_stream(data)
        if type(data) in (list, tuple, range, np.ndarray):
            self.home, self.may_end_early = Home.ANYWHERE, False
        self._first_state = FirstState(data)
        self._iterators_state = data.get_state() if isinstance(data, Iterator) and hasattr(data, "set_state") else None  # type: ignore[attr-defined]
        """Where the data begins, if it is an iterator that can be set back, as Grain's can."""
        super().__init__()

    @property
    def has_one_iterator(self) -> bool:
        is_made_anew = self._is_function or self.lanes > 1 or is_huggingface_stream(self._data)
        is_made_anew |= is_from_grain(self._data) and self._iterators_state is None
        return super().has_one_iterator and not is_made_anew

    @property
    def users_data(self) -> Any:
        return self._data

    def loop(self, start: Start) -> Iterator[Item | None]:
        data, mark = self._data, start.mark
        if isinstance(data, Iterator) and self._iterators_state is None and iter(data) is data:
            raise BadInput("A Stream must be able to start over after a failure. Give it a dataset, not an iterator.")
        self._first_state.note() if start.is_in_a_fork else self._first_state.rewind()
        is_plain = self.home is Home.ANYWHERE
        kept, is_kept = Drawn([] if is_plain else kept_by(data)), not (self._is_function or self.lanes > 1)
        for passes in itertools.count(start.passes):
            dataset = data if is_plain else self._for_pass(start, passes)
            drawn = Drawn([] if is_plain else global_generators())
            own, of_globals, of_kept = mark or (None, {}, {})
            if not mark or of_globals is None:  # The pass is at its start.
                kept.apply(of_kept)
            records = iterate(dataset, self._iterators_state if own is None else own)
            if mark and of_globals is not None:
                drawn.apply(of_globals)
                kept.apply(of_kept)
            save = getattr(records, "get_state", None) or getattr(dataset, "state_dict", None)
            in_pass, is_empty = save and functools.partial(_mark, save, drawn, kept), True
            for record in records:
                is_empty = False
                yield Item(record, in_pass)
            if is_empty and passes and is_kept and (not mark or of_globals is None) and self._first_state.rewind():
                yield from (Item(record, in_pass) for record in dataset)
            remembers = is_kept and dataset is data and hasattr(data, "load_state_dict")
            yield Item(END, functools.partial(_mark, save if remembers else None, None, kept))
            mark = None

    def _for_pass(self, start: Start, passes: int) -> Any:
        """Returns the dataset to iterate, and seeds the global generators for it."""
        dataset, seed = self._data, salted(start.seed, start.salt)
        if self._is_function:
            seed_apart(mixed(seed, passes))
            dataset = self._data(start.lane, self.lanes)
        elif self.lanes > 1:
            dataset = dataset.shard(self.lanes, start.lane)
        # The user's own lanes may shuffle the files and then take their share, so all of those need the same seeds.
        lane = start.lane if is_huggingface_stream(self._data) else 0
        seed_apart(mixed(seed, passes, lane))
        if is_huggingface_stream(dataset):
            from meshcut.data import huggingface

            return huggingface.for_pass(dataset, passes, start.seed, start.lane)
        is_loader = isinstance(dataset, getattr(sys.modules.get("torch.utils.data"), "DataLoader", ()))
        if is_loader and start.is_in_a_fork and dataset is self._data and passes == start.passes:
            dataset._iterator = None  # Its workers are the parent's.
        for each in parts_of_loader(dataset) if is_loader and not hasattr(dataset, "set_epoch") else [dataset]:
            if hasattr(each, "set_epoch") and not is_huggingface_stream(each):
                each.set_epoch(passes)
        return dataset

    @property
    def form(self) -> Form:
        return self._form

    @functools.cached_property
    def _form(self) -> Form:
        own, shuffles = super().form, known_shuffles(self._data)
        return replace(own, shuffle=hash_record([own.shuffle, shuffles])) if shuffles else own

    def hash_corpus(self) -> int:
        """Returns a hash of the records behind the stream, as far as they can be reached without iterating."""
        return hash_dataset(self._data) if is_from_grain(self._data) or isinstance(self._data, list) else 0

    def hash_records(self) -> int:
        """The rest of the records are vouched for by each lane's place."""
        corpus = self.hash_corpus() if is_from_grain(self._data) else 0
        return hash_record([corpus, self.hash_of_first()])

    @functools.cached_property
    def of_batches(self) -> "Stream":
        """The stream as a job's `batch` takes it."""
        if self.lanes > 1 or self.is_shuffled:
            raise BadInput("A Stream of whole batches has no lanes or shuffle. Have it yield examples, in a Feed.")
        whole = copy.copy(self)
        whole.gives_batches, whole._first = True, ()
        return whole

    @functools.cached_property
    def _beginning(self) -> tuple[int, int]:
        """The rows of its first batch, and the hash of its first example that commits hold."""
        self.of_batches.hash_of_first()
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


class GrainBatches(Stream):
    """A Grain pipeline that ends in batches, as a job's `batch`. They stay as they are."""

    joins_batches = False

    @property
    def form(self) -> Form:
        return Form(lanes=1, batch_size=-1)


def _mark(save: Callable[[], Any] | None, drawn: Drawn | None, kept: Drawn) -> Any:
    """Returns a dataset's own state, and those of the generators that have changed. A new pass has no `drawn`."""
    found = save() if save else None, drawn.changes() if drawn else None, kept.changes()
    return found if found[0] is not None or (found[2] and not drawn) else None


def _first_row(leaf: Any) -> np.ndarray:
    try:
        return np.asarray(leaf[:1]).copy()
    except TypeError:  # NumPy has no such dtype.
        return np.array(leaf[:1].tolist())
