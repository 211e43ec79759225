"""Gives each step the examples that a trainer's own loop would, in its order and with its short batches.

A step that accumulates gets its *parts*, which the trainer's collator makes one by one, unless they may be joined.
"""

import itertools
import random
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from torch.utils.data import DataLoader, Dataset

from meshcut.data.adapters import is_data_loader, is_stream
from meshcut.data.loader_streams import LoadedStream
from meshcut.data.loaders import collated
from meshcut.data.samplers import Sampling, plain_loader
from meshcut.data.schedules import as_feed
from meshcut.data.seeding import seeded
from meshcut.data.sources import Opened, forget_source
from meshcut.data.stacking import Records
from meshcut.errors import BadInput
from meshcut.frontend.torch.trainer.joining import joined, may_join_examples, may_join_rows


class TrainingBatches:
    """A trainer's loader, as one whose items are whole steps."""

    def __init__(self, trainer: Any, given: Any) -> None:
        if not is_data_loader(given) or given.batch_sampler is None:
            raise BadInput(f"The trainer's loader is a {type(given).__name__}. Give a DataLoader with a batch size.")
        self._own = own = plain_loader(given)
        self.accumulated: int = trainer.args.gradient_accumulation_steps
        self.seed: int = trainer.args.seed
        counts = trainer.set_initial_training_values(trainer.args, given)
        _, self.steps_an_epoch, *_, self.batches_an_epoch, self.steps = counts
        self._joins_examples = self.accumulated == 1 or may_join_examples(trainer, own.collate_fn, self._are_even)
        self.joins_rows = not self._joins_examples and may_join_rows(trainer, self._sample)
        workers = {name: getattr(own, name) for name in ("num_workers", "prefetch_factor", "timeout", "worker_init_fn")}
        if is_stream(own.dataset):
            self.loader: Any = as_feed(_StreamedSteps(own, self))
        else:
            self.loader = DataLoader(
                _Steps(own, self), None, collate_fn=self.collate, **workers if own.num_workers else {}
            )

    def parts_of(self, batch: Any) -> list[Any]:
        """Returns the batches for which a step calls `training_step`."""
        return [batch] if self._joins_examples or self.joins_rows else batch["parts"][: len(batch["present"])]

    def _are_even(self) -> bool:
        return is_stream(self._own.dataset) or len(set(map(len, Sampling(self._own).batches_of_a_pass()))) == 1

    def _sample(self) -> Any:
        if not is_stream(self._own.dataset):
            return collated(self._own.collate_fn, _Steps(self._own, self)[0][0], 0)
        stream = LoadedStream(self._own)
        forget_source(stream)
        return collated(self._own.collate_fn, [stream.first()], 0)

    def collate(self, groups: Sequence[list[Any]]) -> Any:
        """Makes a step's batch. If an epoch's last step has fewer parts, one is repeated, so the leaves stay."""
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
        groups = self._epoch(epoch, self._batches.seed)[
            place * self._batches.accumulated : (place + 1) * self._batches.accumulated
        ]
        fetch = getattr(self._dataset, "__getitems__", None)
        return [fetch(group) if fetch else [self._dataset[index] for index in group] for group in groups]


class _StreamedSteps(LoadedStream):
    """A stream whose records are the examples of each part of a step. So a pass ends as a trainer's does."""

    keeps_workers_batches, follows_runs_seed = True, False

    def __init__(self, loader: DataLoader[Any], batches: TrainingBatches) -> None:
        super().__init__(loader)
        self._batches, self.batch_size = batches, 1

    def open(self, lane: int, passes: int, seed: int, state: bytes | None) -> Opened:
        records, save = super().open(lane, passes, seed, state)
        parts = records if self._loader.num_workers else _in_lists(records, self._loader.batch_size or 1)
        return Opened(_in_lists(parts, self._batches.accumulated), save)

    def assemble(self, records: Records) -> Any:
        with seeded(records.seed):
            return self._batches.collate(records.load([0])[0])


def _in_lists(items: Iterator[Any], size: int) -> Iterator[list[Any]]:
    return itertools.takewhile(bool, (list(itertools.islice(items, size)) for _ in itertools.count()))
