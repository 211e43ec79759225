"""Takes a PyTorch `DataLoader` over a map-style dataset apart, so that any of its batches can be made directly.

The sampler gives the indices (samplers.py), the dataset the examples, and `collate_fn` the batch. The global
generators, and any that those two keep, are seeded for each example by its position, and for the collator by the
batch's. So the number of workers, the mesh and a resume change no bit.
"""

import functools
import pickle
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils import data as torch_data

from meshcut.data.corpus import hash_dataset
from meshcut.data.cursor import Form
from meshcut.data.map_style import is_plain_table
from meshcut.data.nests import leaves_in_order, map_nests
from meshcut.data.old_generators import KeptGenerators, kept_by
from meshcut.data.records import detached, hash_record
from meshcut.data.samplers import Sampling, plain_loader
from meshcut.data.seeding import generators_restored, mixed, seed_all, seeded
from meshcut.data.sources import Indexed
from meshcut.data.stacking import Column, Records, stacked
from meshcut.data.workers import Workers
from meshcut.errors import DataFault, MeshcutError

_HASHED_EXAMPLES = 32
_NOT_REPEATED = (
    "The DataLoader's {part} each time for the same {given}, so a run could not repeat a step. Have it draw only "
    "from generators of `random`, NumPy or PyTorch, which Meshcut seeds, and keep nothing else from call to call."
)
_LAZY_DTYPES = (torch.bool, torch.uint8, torch.int8, torch.int16, torch.int64, torch.float16, torch.float32)
"""A lazy leaf is one of NumPy's, and from these dtypes it comes to a PyTorch step as the same tensor."""


class LoadedExamples(Indexed):
    """The examples of a DataLoader, in its sampler's order.

    With the default collator a machine reads only its own rows. Any other sees the whole batch, on every machine.
    If the loader has `batch_size=None` and `gives_batches`, each of its items is a batch.
    """

    gives_tensors = may_be_ragged = True

    def __init__(self, loader: torch_data.DataLoader[Any], gives_batches: bool = False) -> None:
        loader = plain_loader(loader)
        self._loader, self._sampling = loader, Sampling(loader)
        self._is_batched = loader.batch_sampler is not None
        self._gives_items = gives_batches and not self._is_batched
        self.collator = own_collator(loader) if self._is_batched else None
        self.is_shuffled = not self._sampling.is_sequential
        self._reading = _Reading(loader.dataset, loader.collate_fn, self._is_batched)
        self._workers = Workers(loader, self._reading) if loader.num_workers else None
        super().__init__()

    @property
    def batch_size(self) -> int | None:  # type: ignore[override]
        return self._sampling.batch_size if self._is_batched or self._gives_items else None

    @property
    def examples_a_pass(self) -> int:
        return self._sampling.examples_a_pass

    @property
    def form(self) -> Form:
        return Form(self.examples_a_pass, shuffle=self._order if self.is_shuffled else 0)

    @functools.cached_property
    def _order(self) -> int:
        return hash_record([self._sampling.identity()])

    def hash_records(self) -> int:
        whole = hash_dataset(self._loader.dataset) if isinstance(self._loader.dataset, list) else 0
        return hash_record([self._order, whole, self._samples])

    @functools.cached_property
    def _samples(self) -> list[int]:
        """The hashes of evenly spaced examples. It refuses a dataset or a collator that would not repeat itself."""

        def hashes(indices: list[Any]) -> list[int]:
            return [*map(hash_record, self._examples(indices, [0] * len(indices), is_rare=True))]

        drawn = self._sampling.first_indices()
        indices = drawn[:: max(len(drawn) // _HASHED_EXAMPLES, 1)]
        found = hashes(indices)
        if hashes(indices[::-1])[::-1] != found:
            raise DataFault(_NOT_REPEATED.format(part="dataset gives another example", given="index"))
        if self.collator and not self._loader.worker_init_fn:
            batch = self._sampling.indices(range(self._sampling.batch_size), 0)
            require_repeated(lambda: self._reading(batch, [0] * len(batch), collates=True))
        return found

    @functools.cached_property
    def like(self) -> Any:
        return self._examples(self._sampling.first_indices()[:1], [0], is_rare=True)[0]

    def records(self, positions: Sequence[int], seed: int) -> Sequence[Any]:
        indices = self._sampling.indices(positions, seed)
        return self._examples(indices, _seeds(positions, seed), is_rare=len(positions) < 2)

    def _examples(self, indices: list[Any], seeds: list[int], is_rare: bool) -> list[Any]:
        """No worker is started for a few examples, unless the dataset may need its `worker_init_fn`."""
        if not self._workers or (is_rare and not self._loader.worker_init_fn):
            return self._reading.examples(indices, seeds)
        size = -(-len(indices) // self._workers.count)
        shares = [(indices[at : at + size], seeds[at : at + size]) for at in range(0, len(indices), size)]
        return [example for share in self._workers.run(shares) for example in pickle.loads(share)]

    def assemble(self, records: Records) -> Any:
        if not (self._is_batched or self._gives_items):
            return stacked(records)
        _ = self._samples
        is_alone = records.positions is not None
        if self._gives_items or self.collator or (is_alone and self._reading.sees_batches):
            return self._collated(records, range(len(records)))
        return self._lazy(records) or self._collated(records, range(len(records)))

    def _collated(self, records: Records, rows: range) -> Any:
        """Returns the batch of some rows. Workers begin the same rows of the following batches."""
        if records.positions is None:
            return collated(self._loader.collate_fn, list(records.load(rows)), records.seed)
        seed, first = records.run_seed, records.positions[rows.start]

        def arguments(start: int) -> tuple[Any, ...]:
            positions = range(start, start + len(rows))
            return self._sampling.indices(positions, seed), _seeds(positions, seed), True

        if not self._workers:
            return self._reading(*arguments(first))
        starts = [first + ahead * len(records) for ahead in range(self._workers.batches_ahead + 1)]
        wanted: dict[Any, Any] = {(seed, start, len(rows)): functools.partial(arguments, start) for start in starts}
        return self._workers.run_ahead((seed, first, len(rows)), wanted)

    def _lazy(self, records: Records) -> Any:
        """Returns the default collator's batch with lazy leaves, or None if it has any that cannot be such."""
        like = collated(torch_data.default_collate, [detached(records.like)], 0)
        leaves = leaves_in_order(like)
        is_plain = all(type(x) is torch.Tensor and x.dtype in _LAZY_DTYPES and not x.requires_grad for x in leaves)
        if not (records.may_be_lazy and is_plain and leaves):
            return None

        @functools.cache
        def leaves_of(rows: range) -> list[Any]:
            found = leaves_in_order(self._collated(records, rows))
            if [getattr(each, "dtype", None) for each in found] != [each.dtype for each in leaves]:
                raise DataFault(f"Row {rows.start} has other fields or dtypes than the first example. Make all alike.")
            return found

        def load(number: int, rows: range) -> Any:
            span = range(min(rows, default=0), max(rows, default=-1) + 1)
            return leaves_of(span)[number].numpy()[:: rows.step] if rows else []

        numbers = iter(range(len(leaves)))

        def column(leaf: torch.Tensor) -> Column:
            shape, rows = (len(records), *leaf.shape[1:]), functools.partial(load, next(numbers))
            return Column(shape, leaf.numpy().dtype, rows, records.same_everywhere)

        return map_nests(column, like)


class _Reading:
    """Reads examples by their indices, in this process or in a worker."""

    def __init__(self, dataset: Any, collate: Callable[[Any], Any], is_batched: bool) -> None:
        self._dataset, self._collate, self._is_batched = dataset, collate, is_batched
        inner = dataset
        while type(inner) is torch_data.Subset:
            inner = inner.dataset
        self._is_table = is_batched and is_plain_table(inner)
        self._runs_no_code = is_batched and type(inner) in (torch_data.TensorDataset, torch.Tensor, np.ndarray, list)
        self.sees_batches = is_batched and bool(getattr(inner, "__getitems__", None)) and not self._is_table
        """Whether the dataset takes a batch's indices at once, and so may make each row depend on the others."""

    def __call__(self, indices: list[Any], seeds: list[int], collates: bool = False) -> Any:
        """Returns a batch, or else the examples in one piece, since each tensor would take a file on its way."""
        if not collates:
            return pickle.dumps(self.examples(indices, seeds))
        if self.sees_batches:
            with seeded(seeds[0]), self._kept.seeded(seeds[0]):
                examples = self._dataset.__getitems__(indices)
        elif self._runs_no_code and self._collate is torch_data.default_collate:
            examples = [self._dataset[index] for index in indices]
        else:
            examples = self.examples(indices, seeds)
        return collated(self._collate, examples, mixed(seeds[0])) if self._is_batched else examples[0]

    def examples(self, indices: list[Any], seeds: list[int]) -> list[Any]:
        """Returns copies, since a collator may change its examples, and a dataset may reuse their memory."""
        if self._is_table:
            return list(self._dataset.__getitems__(indices))
        examples = []
        with generators_restored():
            for index, seed in zip(indices, seeds, strict=True):
                seed_all(seed)
                with self._kept.seeded(seed):
                    examples.append(detached(self._example(index)))
        return examples

    @functools.cached_property
    def _kept(self) -> KeptGenerators:
        return KeptGenerators([self._dataset, None if self._is_batched else self._collate])

    def _example(self, index: Any) -> Any:
        if not self._is_batched:
            return self._collate(self._dataset[index])
        if not self.sees_batches:
            return self._dataset[index]
        found = self._dataset.__getitems__([index])
        return found[0] if type(found) is list and len(found) == 1 else found


def _seeds(positions: Sequence[int], seed: int) -> list[int]:
    first = mixed(seed) >> 1
    return [first + position for position in positions]


def own_collator(loader: torch_data.DataLoader[Any]) -> Callable[[Any], Any] | None:
    """Returns a loader's `collate_fn`, unless that is PyTorch's default."""
    return None if loader.collate_fn in (torch_data.default_collate, torch_data.default_convert) else loader.collate_fn


def require_repeated(collate: Callable[[], Any]) -> None:
    """Refuses a collator whose batch depends on those that it has made before."""
    if hash_record(collate()) != hash_record(collate()):
        raise DataFault(_NOT_REPEATED.format(part="collator gives another batch", given="examples"))


def collated(collate: Callable[[Any], Any], examples: Any, seed: int) -> Any:
    """Calls a collator. It would fail on the same examples again, so its error is one in the data."""
    is_default = collate is torch_data.default_collate
    try:
        if is_default:
            return collate(examples)
        with seeded(0):
            kept = kept_by(collate, lambda: collate(detached(examples)))
        with seeded(seed), kept.seeded(seed):
            return collate(examples)
    except (OSError, MemoryError, MeshcutError):
        raise
    except Exception as error:
        advice = "Pad all examples to one shape, or give a `collate_fn` that does."
        raise DataFault(
            f"The DataLoader's collator cannot make a batch. {type(error).__name__}: {error}\n"
            + (advice if is_default else "Correct the examples or `collate_fn`.")
        ) from error
