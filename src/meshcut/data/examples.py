"""Defines `Examples`, which users import from meshcut.data."""

import functools
from collections.abc import Sequence
from typing import Any

import jax
import numpy as np

from meshcut.data.corpus import hash_dataset
from meshcut.data.corpus import shuffled as shuffled
from meshcut.data.records import detached, hash_record
from meshcut.data.seeding import seeded
from meshcut.data.sources import Indexed, Source, positive
from meshcut.data.stacking import Records, stacked
from meshcut.errors import BadInput, DataFault

_IN_MEMORY = (list, tuple, np.ndarray, np.memmap)
_FIRST_EXAMPLES, _SPACED_EXAMPLES, _FURTHEST_EXAMPLE = 8, 16, 1 << 20
"""The order of a dataset shows in so many of its first examples, and of evenly spaced ones."""


class Examples(Indexed):
    """A dataset with `len` and indexing, such as a list or a Grain MapDataset, which is repeated for ever.

    An example is a pytree of arrays or numbers, in which a list of numbers is an array. With a batch size this is a
    `batch` function, whose batches are the same tree with one more dimension. Without one it is a source for a `Feed`.

    `shuffle` gives each pass a new order, which follows the run's seed. `same_everywhere` is as for `Rows`; a list or
    an array is compared whole, and so does not need it. If a Feed packs its examples, they are dealt out to `lanes`.
    """

    _is_read_late = False
    """Whether a subclass must not touch its dataset before it is called."""

    def __init__(
        self,
        dataset: Any,
        batch_size: int | None = None,
        # `Rows` says what `same_everywhere` gains, why it is off and when to turn it on (journal/audit.md).
        same_everywhere: bool = False,
        *,
        shuffle: bool = False,
        name: str | None = None,
        lanes: int = 1,
    ) -> None:
        if not (hasattr(dataset, "__getitem__") and hasattr(dataset, "__len__")):
            raise BadInput(f"Examples needs `len` and indexing, which a {type(dataset).__name__} lacks. Use a Stream.")
        self._dataset, self.name, self.is_shuffled, self.lanes = dataset, name, bool(shuffle), positive("lanes", lanes)
        self.batch_size = None if batch_size is None else positive("batch_size", batch_size)
        self.same_everywhere = same_everywhere or type(dataset) in _IN_MEMORY
        if self.batch_size and not self._is_read_late:
            _ = self.like
        super().__init__()

    @property
    def examples_a_pass(self) -> int:
        return len(self._dataset)

    def records(self, positions: Sequence[int], seed: int) -> Sequence[Any]:
        if not self.examples_a_pass:
            raise DataFault("The dataset has no examples. Check where it reads them from.")
        return [detached(self._read(self._index(position, seed), position, seed)) for position in positions]

    def _index(self, position: int, seed: int) -> int:
        """Returns which of the dataset's examples comes at a position."""
        passes, index = divmod(position, self.examples_a_pass)
        key = f"{seed} {passes}" if seed else str(passes)
        return shuffled(index, self.examples_a_pass, key) if self.is_shuffled else index

    def _read(self, index: int, position: int, seed: int) -> Any:
        example = self._dataset[index]
        if example is None:
            raise DataFault(f"Example {position} was filtered out. Use meshcut.data.Stream for a dataset with gaps.")
        return example

    def assemble(self, records: Records) -> Any:
        return stacked(records, keeps_containers=self.batch_size is not None)

    def hash_corpus(self) -> int:
        return hash_dataset(self._dataset)

    def hash_records(self) -> int:
        """Hashes some examples as they come out too, since a dataset may mix, shuffle or map the records behind it."""
        count = self.examples_a_pass
        with seeded(0, leaves_no_trace=True):  # A trace would pass for the user's own setting.
            facts: list[Any] = [count, self.is_shuffled, self.hash_corpus()]
            reach = min(count, _FURTHEST_EXAMPLE)
            indices = {*range(min(count, _FIRST_EXAMPLES)), *range(0, reach, max(reach // _SPACED_EXAMPLES, 1))}
            facts += [self._hash_example(index) for index in sorted(indices)]
        return hash_record(facts)

    def _hash_example(self, index: int) -> int:
        try:
            return hash_record(self._read(index, index, 0))
        except OSError:
            raise  # It may pass, and must not leave another fingerprint.
        except Exception:
            return 0  # A bad example is reported by its batch, which the run may never reach.

    @functools.cached_property
    def order_hash(self) -> int:
        return hash_dataset([self.examples_a_pass, [np.array(leaf) for leaf in jax.tree.leaves(self.like)]])

    def has_order_of(self, other: Source) -> bool:
        if isinstance(other, Examples) and other._dataset is self._dataset:
            return other.is_shuffled == self.is_shuffled
        return super().has_order_of(other)

    def is_apart_from(self, other: Source) -> bool:
        """Two datasets in memory can be shown to share no example."""
        if not isinstance(other, Examples):
            return False
        is_in_memory = type(self._dataset) in _IN_MEMORY and type(other._dataset) in _IN_MEMORY
        return is_in_memory and set(map(hash_record, self._dataset)).isdisjoint(map(hash_record, other._dataset))
