"""Reads a map-style dataset of PyTorch's or of Hugging Face's, whose examples may be augmented at random."""

import functools
import sys
from collections.abc import Sequence
from typing import Any

from meshcut.data.examples import Examples
from meshcut.data.kept_generators import Drawn, kept_by
from meshcut.data.seeding import generators_restored, mixed, seed_apart


class SeededExamples(Examples):
    """The global generators, and any that the dataset keeps, are seeded for each example by its position."""

    may_be_ragged = True

    def records(self, positions: Sequence[int], seed: int) -> Sequence[Any]:
        if positions and self.examples_a_pass and is_plain_table(self._dataset):
            indices = [self._index(position, seed) for position in positions]
            return [self._as_record(example) for example in self._dataset.__getitems__(indices)]
        with generators_restored(), self._kept.restored():
            return super().records(positions, seed)

    def _read(self, index: int, position: int, seed: int) -> Any:
        seed_apart(own := mixed(seed, position) if seed else position)
        self._kept.seed(own)
        return self._as_record(super()._read(index, position, seed))

    def hash_records(self) -> int:
        with self._kept.restored():
            return super().hash_records()

    @functools.cached_property
    def _kept(self) -> Drawn:
        return Drawn(kept_by(self._dataset))

    def _as_record(self, example: Any) -> Any:
        return example


def is_plain_table(dataset: Any) -> bool:
    """Tells whether a dataset is a table of Hugging Face's that runs none of the user's code when it is read."""
    return type(dataset) is getattr(sys.modules.get("datasets"), "Dataset", None) and dataset.format["type"] != "custom"
