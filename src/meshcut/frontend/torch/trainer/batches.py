"""Gives each step the examples that a trainer's own loop would, in its order and with its short batches.

A step that accumulates gets its *parts*, which the trainer's collator makes one by one.
"""

import itertools
import random
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from torch.utils.data import DataLoader, Dataset

from meshcut.data.adapters import is_data_loader, is_stream
from meshcut.data.loader_streams import LoadedStream
from meshcut.data.loaders import collated
from meshcut.data.samplers import Sampling, plain_loader
from meshcut.data.schedules import as_feed
from meshcut.data.seeding import Generators, seeded
from meshcut.data.sources import Opened
from meshcut.data.stacking import Records
from meshcut.errors import BadInput


class TrainingBatches:
    """A trainer's loader, as one whose items are whole steps."""

    def __init__(self, trainer: Any, given: Any, generators: Generators | None = None) -> None:
        """`generators` are the global ones, as `train` would find them. By default they have the trainer's seed."""
        if not is_data_loader(given) or given.batch_sampler is None:
            raise BadInput(f"The trainer's loader is a {type(given).__name__}. Give a DataLoader with a batch size.")
        own = plain_loader(given)
        self._collator = own.collate_fn
        self.accumulated: int = trainer.args.gradient_accumulation_steps
        self.generators = generators or Generators.of_seed(trainer.args.seed)
        counts = trainer.set_initial_training_values(trainer.args, given)
        _, self.steps_an_epoch, *_, self.batches_an_epoch, self.steps = counts
        workers = {name: getattr(own, name) for name in ("num_workers", "prefetch_factor", "timeout", "worker_init_fn")}
        if is_stream(own.dataset):
            self.loader: Any = as_feed(_StreamedSteps(own, self))
        else:
            self.loader = DataLoader(
                _Steps(own, self), None, collate_fn=self.collate, **workers if own.num_workers else {}
            )

    def parts_of(self, batch: Any) -> list[Any]:
        """Returns the batches for which a step calls `training_step`."""
        return list(batch["parts"][: len(batch.get("present", batch["parts"]))])

    def epoch_after(self, steps: Any, batch: Any) -> Any:
        """Returns the trainer's `state.epoch` after so many steps, the last of which has had this batch."""
        if "passes" in batch:
            return batch["passes"] + batch["parts_read"] / self.batches_an_epoch
        epochs, steps = divmod(steps, self.steps_an_epoch)
        return epochs + steps * self.accumulated / self.batches_an_epoch

    def collate(self, groups: Sequence[list[Any]]) -> dict[str, Any]:
        """Makes a step's batch. If an epoch's last step has fewer parts, one is repeated, so the leaves stay."""
        parts = [collated(self._collator, group, random.getrandbits(63)) for group in groups]
        batch: dict[str, Any] = {"parts": parts + parts[:1] * (self.accumulated - len(parts))}
        return batch if self.accumulated == 1 else batch | {"present": np.ones(len(parts), np.int32)}


class _Steps(Dataset[Any]):
    """The examples of each part of each step."""

    def __init__(self, loader: DataLoader[Any], batches: TrainingBatches) -> None:
        self._dataset, self._batches, self._sampling = loader.dataset, batches, Sampling(loader)
        self._epoch = lru_cache(2)(self._sampling.batches_of_a_pass)

    def __len__(self) -> int:
        return int(self._batches.steps)

    def __getitem__(self, step: int) -> list[list[Any]]:
        epoch, place = divmod(step, self._batches.steps_an_epoch)
        groups = self._epoch(epoch, self._batches.generators)[
            place * self._batches.accumulated : (place + 1) * self._batches.accumulated
        ]
        fetch = getattr(self._dataset, "__getitems__", None)
        return [fetch(group) if fetch else [self._dataset[index] for index in group] for group in groups]


class _StreamedSteps(LoadedStream):
    """A stream whose records are steps, with their place in the pass. So a pass ends as a trainer's does."""

    keeps_workers_batches, follows_runs_seed = True, False

    def __init__(self, loader: DataLoader[Any], batches: TrainingBatches) -> None:
        super().__init__(loader)
        self._batches, self.batch_size = batches, 1

    def open(self, lane: int, passes: int, seed: int, state: bytes | None) -> Opened:
        read, inner = msgspec.msgpack.decode(state) if state else (0, None)
        records, save = super().open(lane, passes, seed, inner)
        parts = records if self._loader.num_workers else _in_lists(records, self._loader.batch_size or 1)

        def steps() -> Iterator[tuple[list[Any], int, int]]:
            nonlocal read
            for groups in _in_lists(parts, self._batches.accumulated):
                read += len(groups)
                yield groups, passes, read

        def save_with_count() -> bytes:
            inner = save() if save else b""
            return inner and msgspec.msgpack.encode((read, inner))

        return Opened(steps(), save and save_with_count)

    def assemble(self, records: Records) -> Any:
        groups, passes, read = records.load([0])[0]
        with seeded(records.seed):
            return self._batches.collate(groups) | {"passes": passes, "parts_read": read}


def _in_lists(items: Iterator[Any], size: int) -> Iterator[list[Any]]:
    return itertools.takewhile(bool, (list(itertools.islice(items, size)) for _ in itertools.count()))
