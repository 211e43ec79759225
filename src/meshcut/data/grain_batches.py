"""Takes a Grain pipeline that ends in batches as a job's `batch`."""

from collections.abc import Iterator
from typing import Any

import jax
import msgspec
import numpy as np

from meshcut.data.records import hash_record
from meshcut.data.sources import Opened, Source, Streamed
from meshcut.data.streams import Stream
from meshcut.errors import DataFault


def source_of_batches(pipeline: Any) -> Source:
    """Returns the source of a pipeline's batches. If those are rows of arrays, the next pass fills a short last one."""
    stream = Stream(pipeline).of_batches
    size = _count_rows(stream.first())
    return _RowsOfBatches(stream, size) if size else stream


class _RowsOfBatches(Streamed):
    """The rows of some batches, one after another."""

    def __init__(self, batches: Stream, batch_size: int) -> None:
        self._batches, self.batch_size, self.has_one_iterator = batches, batch_size, batches.has_one_iterator
        super().__init__()

    def hash_records(self) -> int:
        return hash_record([self._batches.hash_corpus(), self.first()])

    def open(self, lane: int, passes: int, seed: int, state: bytes | None) -> Opened:
        before_batch, given = msgspec.msgpack.decode(state) if state else (b"", 0)
        batches, save = self._batches.open(lane, passes, seed, before_batch)

        def rows() -> Iterator[Any]:
            nonlocal before_batch, given
            for batch in batches:
                leaves, tree = jax.tree.flatten(batch)
                count = _count_rows(batch)
                if count is None:
                    raise DataFault("The arrays of one of Grain's batches differ in their rows, unlike the first's.")
                while given < count:
                    given += 1
                    yield jax.tree.unflatten(tree, [leaf[given - 1] for leaf in leaves])
                before_batch, given = save() if save else b"", 0

        return Opened(rows(), save and (lambda: msgspec.msgpack.encode([before_batch, given])))


def _count_rows(batch: Any) -> int | None:
    """Returns the first dimension of a batch's leaves, if all are arrays of numbers that agree on it."""
    leaves = jax.tree.leaves(batch)
    if not all(isinstance(leaf, np.ndarray) and leaf.ndim and leaf.dtype.kind not in "OSU" for leaf in leaves):
        return None
    counts = {len(leaf) for leaf in leaves}
    return counts.pop() if len(counts) == 1 else None
