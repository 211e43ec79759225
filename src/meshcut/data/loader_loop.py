"""Runs the user's own loop over a PyTorch `DataLoader`, with PyTorch's own iterators and workers:

    for epoch in count():
        sampler.set_epoch(epoch)
        for batch in loader: ...

This process never uses the loader, so each fork begins with it as the job has left it.
"""

import copy
import functools
import itertools
import sys
from collections.abc import Iterator, Sized
from typing import Any, NamedTuple

import torch
from torch.utils import data as torch_data
from torch.utils.data.dataloader import _MultiProcessingDataLoaderIter

from meshcut.data import states
from meshcut.data.collating import Collating, own_collator
from meshcut.data.corpus import hash_dataset
from meshcut.data.cursor import Form
from meshcut.data.items import END, Item, Start
from meshcut.data.loops import Loop
from meshcut.data.passes import FirstState, is_huggingface_stream, known_shuffles, parts_of_loader
from meshcut.data.records import detached, hash_record
from meshcut.data.seeding import mixed, seed_apart, seeded
from meshcut.data.skipping import Skipper, Spot
from meshcut.data.sources import Streamed, forget_source
from meshcut.data.stacking import Records, stacked
from meshcut.errors import DataFault

_FIRST_INDICES = 1 << 14
"""So many of a sampler's first indices tell its order from another."""
_LONGEST_PASS = 1 << 40
"""An endless sampler may give `sys.maxsize` as its length."""
_ACCELERATE = "accelerate.data_loader"
NO_BATCH = "The DataLoader yields no batch. Check its dataset, its sampler and `drop_last`."


class LoaderLoop(Loop):
    """A loader's batches. Unless it `gives_batches`, they are left uncollated, and a Feed takes their rows."""

    def __init__(self, loader: Any, gives_batches: bool) -> None:
        if type(loader).__module__ == _ACCELERATE:
            if loader.skip_batches or sys.modules["accelerate"].PartialState().num_processes > 1:
                raise DataFault(
                    "Accelerate's loader skips batches, or gives one process's share. Meshcut shares out each batch, "
                    "and resumes by itself. Use no launcher and no skip_first_batches."
                )
            loader = loader if gives_batches else loader.base_dataloader
        self.loader, self.gives_batches = loader, gives_batches
        self._has_rows = not gives_batches and loader.batch_sampler is not None
        if self._has_rows and not is_plain(loader):
            raise DataFault(
                f"A Feed takes the examples of a loader, and a {type(loader).__name__} makes batches in its own "
                "`__iter__`. Give a plain DataLoader, with any changes to its batches in `collate_fn`."
            )
        if any(
            isinstance(x, _MultiProcessingDataLoaderIter) for name, x in vars(loader).items() if name != "_iterator"
        ):
            raise DataFault(
                f"The {type(loader).__name__} has started its workers already, so its loop could not start over after "
                "a failure. Give a DataLoader with persistent_workers=True."
            )
        self.is_indexed = not isinstance(loader.dataset, torch_data.IterableDataset)
        self.may_end_early = not self.is_indexed
        self.collator = own_collator(loader) if self._has_rows else None
        self._collating, self._first_state = Collating(loader.collate_fn), FirstState(loader.dataset)
        for each in _samplers(loader):
            _require_whole_dataset(each)
        super().__init__()

    @property
    def users_data(self) -> Any:
        return self.loader

    @property
    def batch_size(self) -> int | None:  # type: ignore[override]
        if not self._has_rows:
            return None
        return getattr(self.loader.batch_sampler, "batch_size", None) or self._outline.batch_size

    @functools.cached_property
    def form(self) -> Form:
        """An iterable's workers take turns, so their number and the batch size are part of its order."""
        loader = self.loader
        if self.is_indexed:
            size, order, batch_size, _ = self._outline
            return Form(size, 1, order, batch_size=batch_size if self.gives_batches else -1)
        shuffles = known_shuffles(loader.dataset)
        shuffles += [loader.num_workers, loader.batch_size or 0] if loader.num_workers > 1 else []
        size = (loader.batch_size or -1) if self.gives_batches else -1
        return Form(0, 1, hash_record(shuffles) if shuffles else 0, batch_size=size)

    def hash_records(self) -> int:
        """It is taken from before the collator, whose padding would make it depend on the batch size."""
        first = self.hash_of_first()
        if self.gives_batches and self.loader.batch_sampler is not None and is_plain(self.loader):
            forget_source(rows := LoaderLoop(self.loader, gives_batches=False))
            rows.home = self.home
            first = hash_record(rows.first())
        return hash_record([first, self._outline.corpus, self._outline.order]) if self.is_indexed else first

    @functools.cached_property
    def _outline(self) -> "_Outline":
        forget_source(probe := _Indices(self))
        probe.hash_of_first()
        return _Outline(*probe.first())

    def assemble(self, records: Records) -> Any:
        if not self._has_rows:
            return stacked(records)
        return self._collating(list(records.load(range(len(records)))), records.seed, records.sample)

    def loop(self, start: Start) -> Iterator[Item | None]:
        for item, _ in self.with_counts(start):
            if item and self._has_rows and item.batch is not END:
                if not isinstance(item.batch, list):
                    raise DataFault("A Feed takes a loader's examples, so have its `__getitems__` return a list.")
                yield from map(Item, item.batch[:-1])
                yield from (Item(last, item.mark) for last in item.batch[-1:])
            else:
                yield item

    def with_counts(self, start: Start) -> Iterator[tuple[Item | None, tuple[int, int] | None]]:
        """Yields the loader's own items, each with its `Skipper.examples`."""
        spot = Spot(*start.mark) if start.mark else Spot(start.passes)
        loader, seed = self.prepared(start), mixed(start.seed, start.salt)
        # Otherwise the user's own seeds decide what the workers draw.
        is_seeded = self.is_indexed and not (loader.num_workers and (loader.generator or loader.worker_init_fn))
        has_state = hasattr(loader, "load_state_dict") and _has_own(loader, "_get_iterator")  # As torchdata's has.
        skipper = None
        if start.is_in_a_fork:
            # A subclass's epoch need not be its sampler's, so it is replayed.
            is_known = is_plain(loader.base_dataloader if type(loader).__module__ == _ACCELERATE else loader)
            skipper = Skipper(loader, spot if is_known else Spot(), seed if is_seeded else None)
        for epoch in itertools.count():
            self.begin_epoch(loader, epoch, start)
            count = skipper.begin(epoch) if skipper else 0
            if epoch < spot.epoch:
                drawn = self.draw_indices(loader) if self.is_indexed else ()
                yield from ((None, None) for _ in (loader if skipper and not has_state else drawn))
                yield None, None
                continue
            if has_state and epoch == spot.epoch and spot.state:
                loader.load_state_dict(states.decode(spot.state))
                count = spot.batches
            batches = _with_seeded_fetches(loader, seed, epoch) if is_seeded and not skipper else loader
            for batch in self._first_state.pass_over(batches, may_rewind=epoch > 0 and not count):
                count += 1
                if (epoch, count) <= spot[:2]:
                    yield None, None
                    continue
                mark = functools.partial(_spot_of, loader, epoch, count) if has_state else None
                mark = mark or (functools.partial(skipper.spot, count) if skipper else None)
                yield Item(batch, mark), skipper.examples if skipper else None
            if not (count or epoch):
                raise DataFault(NO_BATCH)
            yield Item(END, skipper.spot_of_next_epoch if skipper and not has_state else None), None

    def draw_indices(self, loader: Any) -> Iterator[Any]:
        """Draws what an epoch of the loader would, other than in its dataset."""
        torch.empty((), dtype=torch.int64).random_(generator=loader.generator)
        yield from loader._index_sampler

    def prepared(self, start: Start) -> Any:
        """Returns the loader to iterate. With the run's seed 0, the user's generators stay as they are."""
        loader = self.loader
        self._first_state.note()
        if not start.is_in_a_fork:
            self._first_state.rewind()
            loader = copy.copy(loader) if self._has_rows else loader
            loader._iterator = None
        if self._has_rows:
            loader.collate_fn = detached
        owners = [loader, *_samplers(loader)] if start.seed else []
        for generator in {x for each in owners if isinstance(x := getattr(each, "generator", None), torch.Generator)}:
            if generator is not torch.default_generator:
                generator.manual_seed(mixed(generator.initial_seed(), start.seed))
        for each in owners if start.is_in_a_fork else ():
            if isinstance(each, torch_data.DistributedSampler):
                each.seed = mixed(each.seed, start.seed)
        return loader

    def begin_epoch(self, loader: Any, epoch: int, start: Start) -> None:
        """Does what the user's loop would before an epoch."""
        seed_apart(mixed(start.seed, start.salt, epoch))
        for each in [loader] if hasattr(loader, "set_epoch") else parts_of_loader(loader):
            if is_huggingface_stream(each):
                from meshcut.data import huggingface

                each.set_epoch(huggingface.epoch_of(each, self._first_state.epoch, epoch, start.seed))
            elif hasattr(each, "set_epoch"):
                each.set_epoch(epoch)


class _Outline(NamedTuple):
    size: int
    """The examples of a pass, or 0 if they cannot be counted."""
    order: int
    """A hash of the sampler's order, or 0 if it is the dataset's own."""
    batch_size: int
    corpus: int
    """A hash of the dataset's length, or of all of it if it is a list."""


class _Indices(Streamed):
    """Has one record, the `_Outline` of a loader over a map-style dataset. It reads no example."""

    may_end_early = False

    def __init__(self, source: LoaderLoop) -> None:
        self._source, self.home = source, source.home

    @property
    def users_data(self) -> Any:
        return self._source.loader

    def hash_records(self) -> int:
        return self.hash_of_first()

    def loop(self, start: Start) -> Iterator[Item | None]:
        loader = self._source.prepared(start)
        self._source.begin_epoch(loader, 0, start)
        batches, size = loader.batch_sampler, 0
        indices: list[Any]
        if batches is None or type(batches) is torch_data.BatchSampler:
            sampler = loader.sampler if batches is None else batches.sampler
            indices, batch_size = [*itertools.islice(sampler, _FIRST_INDICES)], getattr(batches, "batch_size", -1)
            length = len(sampler) if isinstance(sampler, Sized) else 0
            if batches is not None and length < _LONGEST_PASS:
                size = length - length % batch_size * batches.drop_last
            is_in_order = type(sampler) is torch_data.SequentialSampler
        else:
            indices = [list(each) for each in itertools.islice(batches, _FIRST_INDICES // 16)]
            batch_size, length, is_in_order = max((len(each) for each in indices), default=1), 0, False
        order = 0 if is_in_order else hash_record([indices, length, len(indices)])
        dataset = loader.dataset
        corpus = (
            hash_dataset(dataset) if isinstance(dataset, list) else len(dataset) if isinstance(dataset, Sized) else 0
        )
        yield from [Item((size, order, batch_size, corpus)), Item(END)]


def is_plain(loader: Any) -> bool:
    """Returns whether a loader iterates as PyTorch's own does."""
    return not (_has_own(loader, "__iter__") or _has_own(loader, "_get_iterator"))


def _has_own(loader: Any, method: str) -> bool:
    pytorchs = getattr(torch_data.DataLoader, method)
    return getattr(type(loader), method, pytorchs) is not pytorchs


def _with_seeded_fetches(loader: Any, seed: int, epoch: int) -> Iterator[Any]:
    """Iterates a loader in this process with the seeds that it would have in a fork, which another process may use."""
    batches, numbers = iter(loader), itertools.count(1)
    if fetcher := getattr(batches, "_dataset_fetcher", None):

        def fetch(indices: Any) -> Any:
            with seeded(mixed(seed, epoch, next(numbers)), is_apart=True):
                return type(fetcher).fetch(fetcher, indices)

        fetcher.fetch = fetch
    yield from batches


def _spot_of(loader: Any, epoch: int, count: int) -> Spot:
    return Spot(epoch, count, states.encode(loader.state_dict()))


def _samplers(loader: Any) -> list[Any]:
    """Returns a loader's samplers, and those that they hold."""
    found = {id(each): each for each in parts_of_loader(loader)[1:]}
    for each in (waiting := list(found.values())):
        for part in getattr(each, "__dict__", {}).values():
            if isinstance(part, torch_data.Sampler) and id(part) not in found:
                waiting.append(found.setdefault(id(part), part))
    return waiting


def _require_whole_dataset(sampler: Any) -> None:
    """Refuses a sampler that gives only one process's share of the data."""
    if isinstance(sampler, torch_data.DistributedSampler) and sampler.num_replicas > 1:
        raise DataFault(
            f"The DataLoader's DistributedSampler gives one of {sampler.num_replicas} parts of the data, but a job is "
            "written for one device, and Meshcut shares out each batch. Give shuffle=True in its place, and the "
            "batch size of all the processes together."
        )
