"""Helpers that turn real datasets into a job's `batch` function.

A batch is a pure function of its step, so a run resumes at the right batch. Each commit records how far each source has
come, so that one with another batch size can go on from there (see places.py).

    batch = TokenFiles("corpus/*.npy", batch_size=1024, length=4096)
    batch = Examples(grain.MapDataset.source(records).shuffle(seed=0).repeat().map(parse), batch_size=256)
    batch = Schedule({0: TokenFiles(files, 256, 4096), 2000: TokenFiles(files, 1024, 4096)})
"""

import contextlib
import copy
import functools
import itertools
import statistics
import sys
from collections.abc import Iterable
from typing import Any

import jax
import numpy as np

from meshcut import kinship, places
from meshcut.corpus import (
    Source,
    aside_from_random_numbers,
    hash_dataset,
    hashes_at_other_lengths,
    is_from_grain,
)
from meshcut.corpus import shuffled as shuffled
from meshcut.errors import BadInput
from meshcut.nests import leaves_in, map_nests
from meshcut.places import Key, Order, Place
from meshcut.plain_numbers import as_annotated
from meshcut.rows import Rows as Rows
from meshcut.schedules import Schedule as Schedule
from meshcut.token_files import TokenFiles as TokenFiles

_TELLING_EXAMPLES = 4
"""This much of its start tells a corpus from others of its size."""
_FURTHEST_WINDOW = 100_000
_WITHOUT_ROWS = hash_dataset([[]])


class Examples(Source):
    """A `batch` function for a dataset with `len` and indexing, such as a Grain MapDataset. It repeats the dataset.

    An example is a pytree of arrays or numbers, and the batch is the same tree with one more dimension.
    `same_everywhere` is as for `Rows`. A list or an array is compared whole, and so does not need it.
    """

    _working_state: tuple[str, ...] = ("_hand_over", "_evidence", "_first")
    _shuffle = False
    """Whether a subclass takes the records in an order of its own."""
    _is_read_late = False
    """Whether a subclass must not touch its dataset before it is called."""

    # `Rows` says what `same_everywhere` gains, why it is off and when to turn it on (journal/audit.md).
    def __init__(self, dataset: Any, batch_size: int, same_everywhere: bool = False) -> None:
        self._same_everywhere = same_everywhere or type(dataset) in (list, tuple, np.ndarray, np.memmap)
        self._dataset, self.batch_size = dataset, as_annotated("batch_size", batch_size, int)
        if not self._is_read_late:
            _ = self._first
        super().__init__()

    @functools.cached_property
    def _first(self) -> tuple[list[np.ndarray], Any]:
        """The leaves and the form of the first example."""
        leaves, tree = jax.tree.flatten(self._example(0))
        return [np.array(leaf) for leaf in leaves], tree

    @property
    def _like(self) -> list[np.ndarray]:
        return self._first[0]

    @property
    def examples_a_pass(self) -> int:
        """How many examples there are before they repeat."""
        return len(self._dataset)

    def hash_corpus(self) -> int:
        """Returns a hash of the dataset's records."""
        return hash_dataset(self._dataset)

    def hash_order(self) -> int:
        """Returns a hash of the dataset's length and its first example."""
        return hash_dataset([len(self._dataset), self._like])

    def hashes_before_growing(self) -> Iterable[tuple[int, int]]:
        return hashes_at_other_lengths(count, self._like) if (count := len(self._dataset)) < sys.maxsize else ()

    def describe_order(self) -> Order:
        """A dataset is still the same if whole examples or its records are (see kinship.py)."""
        length = len(self._dataset) % sys.maxsize  # Grain gives that length to an endless one.
        with aside_from_random_numbers():
            firsts = sorted({1, max(min(len(self._dataset) // 2, _FURTHEST_WINDOW), 1)})
            windows = {0: [self._like]} | {first: self._window(first) for first in firsts}
            found = self._evidence = kinship.of_dataset(self._dataset, length, windows, self._shuffle)
        telling = windows[1][: _TELLING_EXAMPLES - 1]
        return Order(hash_dataset([self.order_hash, telling]), (*found.own, *found.hints), 1, length)

    @functools.cached_property
    def kin(self) -> frozenset[int]:
        return frozenset(self.order.kin).difference(self._evidence.hints).union(self._evidence.former)

    def may_be(self, order: Order) -> bool:
        return not set(self.order.kin).isdisjoint(order.kin)

    def former_kin(self) -> tuple[int, ...]:
        return kinship.former_kin(self._dataset)

    def _window(self, first: int) -> list[list[np.ndarray]]:
        examples = []
        with contextlib.suppress(Exception):  # A bad example is reported by its batch.
            for position in range(first, first + kinship.WINDOW):
                examples += [[np.array(leaf) for leaf in jax.tree.leaves(self._example(position))]]
        return examples

    def __call__(self, step: int) -> Any:
        tree, positions = self._first[1], self._positions(step)

        @functools.cache
        def leaves_of(row: int) -> list[np.ndarray]:
            """Copies the leaves, because the dataset may reuse their memory for the next example."""
            return [np.array(leaf) for leaf in tree.flatten_up_to(self._example(positions[row]))]

        def column(index: int, like: np.ndarray) -> Rows:
            return Rows(
                (self.batch_size, *like.shape), like.dtype, lambda row: leaves_of(row)[index], self._same_everywhere
            )

        return tree.unflatten(itertools.starmap(column, enumerate(self._like)))

    def _example(self, position: int) -> Any:
        example = self._dataset[position % len(self._dataset)]
        if example is None:
            raise BadInput(f"Example {position} was filtered out. Use meshcut.data.Stream for a dataset with gaps.")
        return example


class Stream(Source):
    """A `batch` function for whole batches that can only be iterated, such as a Grain IterDataset that packs.

    Each `iter` must yield the same batches. Every machine makes all of each batch, and a new process replays
    those before the one that it needs, so prefer `Examples` where it will do.

    Its examples are the rows of its leaves, going by the first dimension that most of them have.
    """

    is_sequential = True
    _working_state = (
        "_hand_over",
        "_has_hidden_rows",
        "_iterator",
        "_position",
        "_bookmarks",
        "_first_rows",
        "_later_rows",
        "is_kept",
        "_begun",
        "batch_size",
        "has_given_samples",
    )
    BOOKMARK_EVERY = 256
    """The iterator's state is saved this often, if it has `get_state`, so that rewinding replays little."""

    def __init__(self, batches: Iterable[Any]) -> None:
        self._batches = batches
        self._iterator: Any = None
        self._position = 0
        self._bookmarks: dict[int, Any] = {}
        self._first_rows: list[np.ndarray] | None = None
        self._later_rows: tuple[int, ...] = ()
        """The `Order.kin` that its first batch gives."""
        self._has_hidden_rows: bool | None = None
        """Whether its rows are all in containers that JAX does not open, or None if it has none."""
        self._begun: tuple[int, Any] | None = None
        """The number and a copy of a batch of which the last call took only the first rows."""
        super().__init__()

    def hash_corpus(self) -> int:
        """Returns a hash of the records behind the batches, as far as they can be reached without iterating."""
        return hash_dataset(self._batches) if is_from_grain(self._batches) or isinstance(self._batches, list) else 0

    def hash_order(self) -> int:
        """Returns a hash of the first example."""
        self._measure()
        return hash_dataset([self._first_rows])

    def describe_order(self) -> Order:
        own = self.order_hash
        kin = kinship.of_records(self._batches) if is_from_grain(self._batches) else ()
        return Order(own, (_WITHOUT_ROWS,) if self._has_hidden_rows is None else kin + self._later_rows)

    def former_kin(self) -> tuple[int, ...]:
        return kinship.former_kin(self._batches)

    def calls_a_pass(self) -> float | None:
        with contextlib.suppress(TypeError, NotImplementedError):  # A DataLoader has a length only if its dataset does.
            return len(self._batches)  # type: ignore[arg-type]
        return None

    def key_in_format_2(self) -> Key:
        own = self.key()
        return own if self._has_hidden_rows is False else (_WITHOUT_ROWS, 1)

    def follows(self, order: Order) -> bool:
        return super().follows(order) or order.kin == self.order.kin == (_WITHOUT_ROWS,)

    def take_over(self, place: Place) -> int:
        if _WITHOUT_ROWS in place.order.kin and place.order.hash != self.order.hash:
            raise BadInput(
                "A Stream's batches hold no arrays, so its examples cannot be counted, and another Stream cannot go on "
                "where it has stopped. Have it yield arrays with a row for each example."
            )
        return super().take_over(place)

    def __call__(self, step: int) -> Any:
        if (block := places.current()) and block.calls is not None and not self.is_kept:
            return self._answer_probe(block, step)
        if step or self._first_rows is not None:
            self._measure()
            positions = self._positions(step)
            number, skipped = divmod(positions[0], self.batch_size)
            return (
                self._straddling(number, positions[-1] // self.batch_size, skipped) if skipped else self._batch(number)
            )
        batch = self._batch(0)  # Making it also measures the stream.
        return self(0) if self._positions(0)[0] else batch

    def _answer_probe(self, block: places.Placing, step: int) -> Any:
        self._measure()
        self._positions(step)
        if block.streams == "fail":
            raise LookupError("The batch is made only to learn what it calls.")
        if block.streams == "read":
            return self._batch(step if block.only_call is None else block.only_call)
        if self not in block.samples:
            block.samples[self] = self._batch(0)
        self.has_given_samples = True
        return copy.deepcopy(block.samples[self])

    def _measure(self) -> None:
        if self._first_rows is None:
            self._batch(0)

    def _note_first(self, batch: Any) -> None:
        self.batch_size, self._first_rows = 1, [np.asarray(hash_dataset(leaves_in(batch)))]
        with contextlib.suppress(TypeError, ValueError):  # The job may yet turn it into arrays.
            plain = [leaf for leaf in jax.tree.leaves(batch) if getattr(leaf, "shape", ())]
            leaves = plain or [leaf for leaf in leaves_in(batch) if getattr(leaf, "shape", ())]
            self.batch_size = statistics.mode(leaf.shape[0] for leaf in leaves) or 1
            count = min(self.batch_size, kinship.WINDOW + 1)
            rows = [[_row(leaf, row) for leaf in leaves if self._has_rows(leaf)] for row in range(count)]
            self._first_rows, self._later_rows = rows[0], kinship.of_window(1, rows[1:])
            self._has_hidden_rows = not plain

    def _has_rows(self, leaf: Any) -> bool:
        """A list of numbers or strings has rows too, which the job may yet turn into an array."""
        if isinstance(leaf, list | tuple):
            return len(leaf) == self.batch_size and all(map(np.isscalar, leaf))
        return tuple(getattr(leaf, "shape", ()))[:1] == (self.batch_size,)

    def _straddling(self, number: int, following: int, skipped: int) -> Any:
        """Returns the end of one batch and the start of the next, which a place that lies inside a batch needs."""

        def writable(leaf: Any) -> Any:
            if not self._has_rows(leaf):
                return leaf
            if isinstance(leaf, list | tuple):
                return list(leaf)
            return np.array(leaf) if isinstance(leaf, jax.Array | Rows) else copy.deepcopy(leaf)

        def copy_of(number: int) -> Any:
            return map_nests(writable, self._batch(number), is_leaf=self._has_rows)

        def joined(one: Any, other: Any) -> Any:
            if self._has_rows(rows := writable(one)):
                rows[:-skipped], rows[-skipped:] = one[skipped:], other[:skipped]
            return rows

        first = self._begun[1] if self._begun and self._begun[0] == number else copy_of(number)
        self._begun = following, copy_of(following)
        return map_nests(joined, first, self._begun[1], is_leaf=self._has_rows)

    def _batch(self, step: int) -> Any:
        if self._iterator is None or step < self._position:
            self._rewind(step)
        while self._position < step:
            self._next()
        return self._next()

    def _rewind(self, step: int) -> None:
        self._iterator = iter(self._batches)
        if self._iterator is self._batches:
            raise BadInput("A Stream must be able to start over after a failure. Give it a dataset, not an iterator.")
        self._position = max((position for position in self._bookmarks if position <= step), default=0)
        if self._position:
            self._iterator.set_state(self._bookmarks[self._position])

    def _next(self) -> Any:
        iterator, self._iterator = self._iterator, None  # If it raises, its position is no longer known.
        if self._position % self.BOOKMARK_EVERY == 0 and hasattr(iterator, "get_state"):
            self._bookmarks[self._position] = iterator.get_state()
        try:
            batch = next(iterator)
        except StopIteration:
            raise BadInput(f"The data ends after {self._position} batches. Repeat it, or train fewer steps.") from None
        self._iterator, self._position = iterator, self._position + 1
        if self._first_rows is None:
            self._note_first(batch)
        return batch


def _row(leaf: Any, row: int) -> np.ndarray:
    try:
        return np.asarray(leaf[row : row + 1]).copy()
    except TypeError:  # NumPy has no such dtype.
        return np.array(leaf[row : row + 1].tolist())
