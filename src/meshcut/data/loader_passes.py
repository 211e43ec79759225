"""Reads the first epoch of a `DataLoader`'s own loop, for an evaluation."""

import itertools
from collections.abc import Iterator, Sized
from typing import Any

from torch.utils import data as torch_data

from meshcut.data.collating import own_collator
from meshcut.data.items import END, Item, Start
from meshcut.data.loader_loop import LoaderLoop, is_plain
from meshcut.data.one_pass import OnePass
from meshcut.data.placing import own_block
from meshcut.data.records import arrays_in
from meshcut.data.skipping import Spot
from meshcut.errors import DataFault


class LoaderPass(OnePass):
    """The batches of one pass over a loader."""

    def __init__(self, loader: Any) -> None:
        self._own = _Skipping(loader, gives_batches=True)
        super().__init__(self._own)

    def count_examples(self, most: int | None) -> list[int | None]:
        """Returns how many examples each batch has, or None where only the user's code knows that."""
        if not (most or not self._own.is_indexed or has_a_length(self._own.loader)):
            raise DataFault("The DataLoader's sampler has no `len`, so it may never end. Give it one, to evaluate.")
        counts = OnePass(_Counting(self._own.loader, gives_batches=True))
        return [count or None for count in itertools.islice(counts, most)]

    def batch(self, number: int) -> Any:
        block = own_block()
        is_far = number > 1 + (self._open[0] if self._open else 0)
        return self.any_batch(number) if is_far and block and block.number is None else super().batch(number)

    def any_batch(self, number: int) -> Any:
        """Returns a batch from a fresh fork that has skipped to it, and so the same in every process."""
        return self._next_of(self._opened(Start(lane=number)), number)


def has_a_length(loader: Any) -> bool:
    """Returns whether the samplers of a loader say how long its pass is."""
    own = loader._index_sampler
    return isinstance(own.sampler if type(own) is torch_data.BatchSampler else own, Sized)


class _Skipping(LoaderLoop):
    """Lane n of this loop begins at the loader's batch n."""

    def loop(self, start: Start) -> Iterator[Item | None]:
        for item, _ in self.with_counts(start._replace(mark=Spot(0, start.lane))):
            yield item and Item(item.batch)

    def digests(self, record: Any, digest: int) -> list[int]:
        return [0]  # It has no place, and the machines compare its batches.


class _Counting(_Skipping):
    """Its records are the numbers of examples in the loader's batches, or 0."""

    def loop(self, start: Start) -> Iterator[Item | None]:
        is_default = is_plain(self.loader) and not own_collator(self.loader)
        if is_default and self.is_indexed and self.loader.batch_sampler is not None and _has_plain_fetch(self.loader):
            self.begin_epoch(loader := self.prepared(start), 0, start)
            yield from (Item(len(indices)) for indices in self.draw_indices(loader))
            yield Item(END)
        for item, counts in self.with_counts(start):
            if item:
                # A collator may drop examples, or join them. So a count holds only if an array bears it out.
                sizes = {size for leaf in arrays_in(item.batch) for size in leaf.shape}
                count = next((x for x in reversed(counts or ()) if x in sizes or is_default), 0)
                yield Item(END if item.batch is END else count)


def _has_plain_fetch(loader: Any) -> bool:
    """Returns whether each index gives one example."""
    dataset = loader.dataset
    while type(dataset) is torch_data.Subset:
        dataset = dataset.dataset
    return not getattr(dataset, "__getitems__", None)
