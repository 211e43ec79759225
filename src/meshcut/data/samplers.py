"""Gives the indices that a `DataLoader`'s sampler yields at any position, epoch after epoch, without reading examples.

The user's sampler is never advanced. A copy of it is, with `set_epoch` called and its generators seeded. A sampler
that remembers nothing from one pass to the next can begin at any pass. Any other is replayed from its first.
"""

import copy
import io
import itertools
import pickle
import random
import sys
import types
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from functools import cached_property
from typing import Any

import numpy as np
import torch
from torch.utils import data as torch_data

from meshcut.data.records import hash_record
from meshcut.data.seeding import Generators, mixed
from meshcut.errors import DataFault

_DRAWN_AT_ONCE = 1024
_FIRST_DRAWS = 1 << 14
"""So many of a sampler's first indices, or batches, tell its order from another."""
_KEPT_INDICES = 1 << 17
_MOST_WALKS = 3
"""Training and its recheck are at different positions."""
_LONGEST_PASS = 1 << 40
"""An endless sampler may give `sys.maxsize` as its length."""
_WITHOUT_MEMORY = (
    torch_data.SequentialSampler,
    torch_data.RandomSampler,
    torch_data.SubsetRandomSampler,
    torch_data.WeightedRandomSampler,
    torch_data.DistributedSampler,
    list,
    range,
)


class Sampling:
    """The order of a `DataLoader` over a map-style dataset. Every batch of it is whole.

    Without `drop_last`, the next pass fills a short last batch. A batch sampler's whole batches stay as they are, and
    its short ones are put together until they make a whole one.
    """

    def __init__(self, loader: torch_data.DataLoader[Any]) -> None:
        loader = plain_loader(loader)
        self._loader = loader
        batches: Any = loader.batch_sampler
        is_plain = type(batches) is torch_data.BatchSampler
        self._is_grouped = batches is not None and not is_plain
        self._sampler: Any = loader.sampler if batches is None else batches.sampler if is_plain else batches
        self._plain_size: int = batches.batch_size if is_plain else 1
        self._drops_last: bool = is_plain and batches.drop_last
        self.is_sequential = type(self._sampler) is torch_data.SequentialSampler
        self._walks: list[_Walk] = []
        self._latest: tuple[int, Any, torch.Generator | None, Generators] | None = None
        """The pass before which the sampler of `batches_of_a_pass` stands, with that copy and its generators."""
        for sampler in _layers(self._sampler):
            _require_whole_dataset(sampler)

    @cached_property
    def batch_size(self) -> int:
        """That of a batch sampler is the size of most of its batches."""
        if not self._is_grouped:
            return self._plain_size
        sizes = [len(batch) for batch in self._first_draws]
        if not any(sizes):
            raise _no_examples()
        if sizes.count(max(sizes)) * 2 < len(sizes):
            raise _uneven(min(sizes), max(sizes))
        return max(sizes)

    @property
    def examples_a_pass(self) -> int:
        """If passes may differ in their length, this is only the unit in which the place is given."""
        dataset = self._loader.dataset
        return self._pass_length or (max(len(dataset), 1) if isinstance(dataset, Sized) else _LONGEST_PASS)

    def identity(self) -> list[Any]:
        """Returns what tells this order from another. It refuses a sampler that would not give its order again."""
        if hash_record(self._draw_first()) != hash_record(self._first_draws):
            raise DataFault(
                f"The DataLoader's {type(self._sampler).__name__} gives another order each time that it starts over, "
                "so a resumed run could not go on where it was. Seed its generator, and keep that in the sampler."
            )
        length = len(self._sampler) if isinstance(self._sampler, Sized) else None
        # Where a replayed pass ends depends on the batch size, and so does every later position.
        size = 0 if self._pass_length else self._plain_size if self._drops_last else 1
        return [self._first_draws, length, size]

    def first_indices(self) -> list[Any]:
        """Returns some of the dataset's indices, which depend on neither the run's seed nor the loader's batch size."""
        drawn = self._first_draws
        if not drawn:
            raise _no_examples()
        return [index for batch in drawn for index in batch] if self._is_grouped else drawn

    def batches_of_a_pass(self, passes: int = 0, start: Generators | None = None) -> list[list[Any]]:
        """Returns the batches of one pass as the loader yields them, even if one is short.

        `start` has the global generators as they are before the first pass. Only the loader then draws from them.
        """
        if not isinstance(self._sampler, Sized):
            raise DataFault("The DataLoader's sampler has no `len`, so it may never end. Give it one, to evaluate.")
        jump = passes if type(self._sampler).__name__ == "SeedableRandomSampler" else 0
        if jump or not self._latest or self._latest[0] > passes:
            self._latest = jump, *self._thawed(jump, seed=0), copy.copy(start) or Generators.of_seed(0)
        (first, sampler, generator, generators), self._latest = self._latest, None
        for number in range(first, passes + 1):
            _set_epoch(sampler, number)
            if start and generator is None:
                with generators.in_use():  # A DataLoader draws its workers' seed first.
                    torch.empty((), dtype=torch.int64).random_()
            drawn = list(itertools.islice(_draws(sampler, generator, generators), len(self._sampler) + 1))
        self._latest, drawn = (passes + 1, sampler, generator, generators), drawn[: len(self._sampler)]
        if self._is_grouped:
            return drawn
        size = self._plain_size
        return [drawn[at : at + size] for at in range(0, len(drawn) - (size - 1) * self._drops_last, size)]

    def indices(self, positions: Sequence[int], seed: int) -> list[Any]:
        """Returns the dataset's index for each position."""
        if not positions:
            return []
        start, stop = min(positions), max(positions) + 1
        indices = self._walk_to(start, seed).take(start, stop)
        return [indices[position - start] for position in positions]

    def _walk_to(self, position: int, seed: int) -> "_Walk":
        passes = position // self._pass_length if self._pass_length else 0
        start = passes * (self._pass_length or 0)
        usable = [each for each in self._walks if each.seed == seed and each.first <= position and start <= each.end]
        walk = max(usable, key=lambda each: each.end, default=None) or _Walk(seed, start, self._chunks(passes, seed))
        self._walks = [walk, *(each for each in self._walks if each is not walk)][:_MOST_WALKS]
        return walk

    @cached_property
    def _frozen(self) -> "_Frozen":
        return _Frozen(self._sampler, self._loader.dataset)

    @cached_property
    def _pass_length(self) -> int | None:
        """The number of indices in each pass, if a pass can be drawn without those before it."""
        sampler = self._sampler
        if not isinstance(sampler, Sized) or len(sampler) > _LONGEST_PASS:
            return None
        if type(sampler) not in _WITHOUT_MEMORY or self._is_grouped:
            for passes in range(2):
                twin, generator = self._thawed(passes, seed=0)
                _set_epoch(twin, passes)
                before = _Frozen(twin, self._loader.dataset).state
                drawn = list(itertools.islice(_draws(twin, generator, Generators.of_seed(passes)), len(sampler) + 1))
                is_even = not self._is_grouped or all(len(batch) == self.batch_size for batch in drawn)
                if len(drawn) != len(sampler) or not is_even or _Frozen(twin, self._loader.dataset).state != before:
                    return None
        if self._is_grouped:
            return len(sampler) * self.batch_size
        if not (count := len(sampler) - len(sampler) % self._plain_size * self._drops_last):
            raise _no_examples()
        return count

    @cached_property
    def _first_draws(self) -> list[Any]:
        return self._draw_first()

    def _draw_first(self) -> list[Any]:
        sampler, generator = self._thawed(0, seed=0)
        _set_epoch(sampler, 0)
        return list(itertools.islice(_draws(sampler, generator, Generators.of_seed(0)), _FIRST_DRAWS))

    def _thawed(self, passes: int, seed: int) -> tuple[Any, torch.Generator | None]:
        """Returns a copy of the sampler, and its copy of the loader's generator if it has one."""
        generators: dict[torch.Generator, torch.Generator] = {}

        def reseeded(original: torch.Generator) -> torch.Generator:
            own = original.initial_seed()
            return generators.setdefault(
                original, torch.Generator().manual_seed(mixed(own, seed, passes) if seed or passes else own)
            )

        sampler = self._frozen.thaw(reseeded)
        for each in _layers(sampler):
            if isinstance(each, torch_data.DistributedSampler) and seed:
                each.seed = mixed(each.seed, seed)
        return sampler, generators.get(self._loader.generator)

    def _chunks(self, first_pass: int, seed: int) -> Iterator[list[Any]]:
        """Yields the indices from the start of a pass on, for ever."""
        waiting: list[Any] = []
        for passes in itertools.count(first_pass):
            if self._pass_length or passes == first_pass:
                sampler, generator = self._thawed(passes, seed)
            _set_epoch(sampler, passes)
            count, draws = 0, _draws(sampler, generator, Generators.of_seed(mixed(seed, passes)))
            while drawn := list(itertools.islice(draws, _DRAWN_AT_ONCE)):
                chunk = self._whole_batches(drawn, waiting)
                count += sum(map(len, drawn)) if self._is_grouped else len(chunk)
                if self._pass_length and count > self._pass_length:
                    break
                yield chunk
            if self._drops_last:
                waiting.clear()
            if not count:
                raise _no_examples()
            if self._pass_length not in (None, count):
                raise DataFault(
                    f"In pass {passes + 1}, the DataLoader's {type(sampler).__name__} does not yield as many as its "
                    "`len` says. Correct its `__len__`, or remove that."
                )

    def _whole_batches(self, drawn: list[Any], waiting: list[Any]) -> list[Any]:
        """Returns the indices that are certain to be used. Those of a short batch are added to `waiting`."""
        size = self.batch_size
        if not self._is_grouped:
            waiting += drawn
            chunk = waiting[: len(waiting) - len(waiting) % size * self._drops_last]
            del waiting[: len(chunk)]
            return chunk
        chunk = []
        for batch in drawn:
            if len(batch) > size:
                raise _uneven(size, len(batch))
            (chunk if len(batch) == size else waiting).extend(batch)
            if len(waiting) >= size:
                chunk += waiting[:size]
                del waiting[:size]
        return chunk


def plain_loader(loader: Any) -> torch_data.DataLoader[Any]:
    """Returns a loader, or the one inside Accelerate's, which in a single process only moves batches to a device.

    It refuses a subclass that makes its batches in its own way, since taking it apart would leave that code out.
    """
    if type(loader).__module__ == "accelerate.data_loader" and type(loader).__name__.startswith("DataLoader"):
        if loader.skip_batches or sys.modules["accelerate"].PartialState().num_processes > 1:
            raise DataFault(
                "Accelerate's loader skips batches, or gives one process's share. Meshcut shares out each batch, and "
                "resumes by itself. Use no launcher and no skip_first_batches."
            )
        loader = loader.base_dataloader
    for method in ("__iter__", "_get_iterator"):
        if getattr(type(loader), method, None) is not getattr(torch_data.DataLoader, method):
            raise DataFault(
                f"The loader is a {type(loader).__name__}, which has its own `{method}`. Meshcut takes a DataLoader "
                "apart, and would not run that code. Give a plain DataLoader, with any changes to its batches in "
                "`collate_fn`. If a library has wrapped your loader, give the one that you made."
            )
    return loader  # type: ignore[no-any-return]


def _require_whole_dataset(sampler: Any) -> None:
    """Refuses a sampler that gives only one process's share of the data."""
    if isinstance(sampler, torch_data.DistributedSampler) and sampler.num_replicas > 1:
        raise DataFault(
            f"The DataLoader's DistributedSampler gives one of {sampler.num_replicas} parts of the data, but a job is "
            "written for one device, and Meshcut shares out each batch. Give shuffle=True in its place, and the "
            "batch size of all the processes together."
        )


class _Walk:
    """Goes forward through the indices, and keeps the latest."""

    def __init__(self, seed: int, first: int, chunks: Iterator[list[Any]]) -> None:
        self.seed, self.first, self._chunks = seed, first, chunks
        self._kept: list[Any] = []

    @property
    def end(self) -> int:
        return self.first + len(self._kept)

    def take(self, start: int, stop: int) -> list[Any]:
        while self.end < stop:
            if (old := min(start, self.end) - self.first - _KEPT_INDICES) > _KEPT_INDICES:
                del self._kept[:old]
                self.first += old
            try:
                self._kept += next(self._chunks)
            except BaseException:
                self.seed = -1  # Its generator has ended, so the next request needs another walk.
                raise
        return self._kept[start - self.first : stop - self.first]


class _Frozen:
    """A sampler's state in memory, from which copies are made. They share its datasets, its code and global generators.

    Unlike `copy.deepcopy`, this also shows whether two states are equal. Nothing of it is ever stored.
    """

    def __init__(self, sampler: Any, dataset: Any) -> None:
        self._shared: list[Any] = []
        if isinstance(sampler, Iterator) and not isinstance(sampler, torch_data.Sampler):
            raise DataFault("The DataLoader's sampler is an iterator, and cannot start over. Give a list or a Sampler.")
        own = {id(dataset), id(random.random.__self__), id(np.random.random.__self__)}  # type: ignore[attr-defined]
        table = getattr(sys.modules.get("datasets"), "Dataset", ())
        kinds = (type, types.FunctionType, types.ModuleType, torch.Generator, torch_data.Dataset, table)
        shared = self._shared

        class Pickler(pickle.Pickler):
            def persistent_id(self, thing: Any) -> int | None:
                if id(thing) not in own and (not isinstance(thing, kinds) or thing is sampler):
                    return None
                shared.append(thing)
                return len(shared) - 1

        try:
            Pickler(stream := io.BytesIO()).dump(sampler)
        except (TypeError, pickle.PicklingError) as error:
            raise DataFault(
                f"The DataLoader's {type(sampler).__name__} cannot be copied ({error}), so it could not start over "
                "after a failure. Have it make such things in its `__iter__`."
            ) from None
        self.state = stream.getvalue()

    def thaw(self, reseeded: Callable[[torch.Generator], torch.Generator]) -> Any:
        """Returns a copy, with `reseeded(generator)` for each of PyTorch's generators but the global one."""
        shared = self._shared

        class Unpickler(pickle.Unpickler):
            def persistent_load(self, number: int) -> Any:
                thing = shared[number]
                is_own = isinstance(thing, torch.Generator) and thing is not torch.default_generator
                return reseeded(thing) if is_own else thing

        return Unpickler(io.BytesIO(self.state)).load()


def _layers(sampler: Any) -> list[Any]:
    """Returns a sampler, and the one inside it if it is a batch sampler."""
    inner = getattr(sampler, "sampler", None)
    return [sampler] if inner is None else [sampler, inner]


def _set_epoch(sampler: Any, passes: int) -> None:
    for each in _layers(sampler):
        if hasattr(each, "set_epoch"):
            each.set_epoch(passes)


def _draws(sampler: Iterable[Any], generator: torch.Generator | None, generators: Generators) -> Iterator[Any]:
    """Yields what a sampler yields in one pass. A batch is copied, since the sampler may reuse its list."""
    if generator is not None:  # A DataLoader draws its workers' seed first.
        torch.empty((), dtype=torch.int64).random_(generator=generator)
    with generators.in_use():
        drawing = (list(each) if type(each) is list else each for each in sampler)
    while True:
        with generators.in_use():
            drawn = list(itertools.islice(drawing, _DRAWN_AT_ONCE))
        if not drawn:
            return
        yield from drawn


def _no_examples() -> DataFault:
    return DataFault("The DataLoader yields no batch. Check its dataset, its sampler and `drop_last`.")


def _uneven(smaller: int, larger: int) -> DataFault:
    return DataFault(
        f"The DataLoader's batch sampler yields batches of {smaller} and of {larger} examples, but the step is "
        "compiled for one size. Have it yield one size. Only a few batches of a pass may be shorter."
    )
