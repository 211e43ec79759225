"""Gives each step the examples that a trainer's own loop would, in its order and with its short batches.

A step that accumulates gets its *parts*, which the trainer's collator makes one by one, unless they may be joined.
"""

import itertools
import random
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from torch.utils.data import DataLoader, Dataset

from meshcut.data.adapters import is_data_loader, is_stream, source_of_batches
from meshcut.data.loaders import collated
from meshcut.data.samplers import Sampling, plain_loader
from meshcut.data.sources import forget_source
from meshcut.errors import BadInput
from meshcut.frontend.torch.trainer.joining import joined, may_join_examples, may_join_rows


class TrainingBatches:
    """A trainer's loader, as one whose items are whole steps."""

    def __init__(self, trainer: Any, given: Any) -> None:
        if not is_data_loader(given) or given.batch_sampler is None:
            raise BadInput(f"The trainer's loader is a {type(given).__name__}. Give a DataLoader with a batch size.")
        self._own = own = plain_loader(given)
        self.accumulated: int = trainer.args.gradient_accumulation_steps
        counts = trainer.set_initial_training_values(trainer.args, given)
        _, self.steps_an_epoch, *_, self.batches_an_epoch, self.steps = counts
        self._joins_examples = self.accumulated == 1 or may_join_examples(trainer, own.collate_fn, self._are_even)
        self.joins_rows = not self._joins_examples and may_join_rows(trainer, self._sample)
        workers = {name: getattr(own, name) for name in ("num_workers", "prefetch_factor", "timeout", "worker_init_fn")}
        workers = workers if own.num_workers else {}
        if is_stream(own.dataset):
            size = (own.batch_size or 1) * self.accumulated
            self.loader = DataLoader(own.dataset, size, collate_fn=self._of_rows, drop_last=own.drop_last, **workers)
        else:
            self.loader = DataLoader(_Steps(own, self), None, collate_fn=self._of_groups, **workers)

    def parts_of(self, batch: Any) -> list[Any]:
        """Returns the batches for which a step calls `training_step`."""
        return [batch] if self._joins_examples or self.joins_rows else batch["parts"][: len(batch["present"])]

    def _are_even(self) -> bool:
        return is_stream(self._own.dataset) or len(set(map(len, Sampling(self._own).batches_of_a_pass()))) == 1

    def _sample(self) -> Any:
        if not is_stream(self._own.dataset):
            return collated(self._own.collate_fn, _Steps(self._own, self)[0][0], 0)
        stream: Any = source_of_batches(self._own)
        forget_source(stream)
        return collated(self._own.collate_fn, [stream.first()], 0)

    def _of_rows(self, examples: list[Any]) -> Any:
        size = len(examples) // self.accumulated
        return self._of_groups([examples[at : at + size] for at in range(0, len(examples), size)])

    def _of_groups(self, groups: Sequence[list[Any]]) -> Any:
        """The last step of an epoch may have fewer parts. Every batch needs the same leaves, so one is repeated."""
        groups = [list(itertools.chain(*groups))] if self._joins_examples else groups
        parts = [collated(self._own.collate_fn, group, random.getrandbits(63)) for group in groups]
        if self._joins_examples or self.joins_rows:
            return joined(parts) if self.joins_rows else parts[0]
        return {"parts": parts + parts[:1] * (self.accumulated - len(parts)), "present": np.ones(len(parts), np.int32)}


class _Steps(Dataset[Any]):
    """The examples of each part of each step."""

    def __init__(self, loader: DataLoader[Any], batches: TrainingBatches) -> None:
        self._dataset, self._batches, self._sampling = loader.dataset, batches, Sampling(loader)
        self._epoch = lru_cache(2)(self._sampling.batches_of_a_pass)

    def __len__(self) -> int:
        return int(self._batches.steps)

    def __getitem__(self, step: int) -> list[list[Any]]:
        epoch, place = divmod(step, self._batches.steps_an_epoch)
        groups = self._epoch(epoch)[place * self._batches.accumulated : (place + 1) * self._batches.accumulated]
        fetch = getattr(self._dataset, "__getitems__", None)
        return [fetch(group) if fetch else [self._dataset[index] for index in group] for group in groups]
