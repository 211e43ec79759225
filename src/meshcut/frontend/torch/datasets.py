"""Makes a batch function of a map-style dataset. Each machine reads only the examples that it needs.

Nothing here touches a dataset until a batch is asked for, which is after `make`. Even its `len` may fill a cache.
"""

import contextlib
import random
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from functools import cache, cached_property, partial
from typing import Any

import numpy as np
import torch

from meshcut.corpus import hash_dataset
from meshcut.data import Examples, Rows, Schedule
from meshcut.data.sources import Source
from meshcut.data.stacking import Records
from meshcut.errors import BadInput
from meshcut.frontend.torch import wide
from meshcut.frontend.torch.batches import ARRAYS, WideRows, leaves_of, map_leaves, requires_grad
from meshcut.frontend.torch.dtypes import array_of
from meshcut.frontend.torch.private_attributes import Unsent, hidden
from meshcut.job.evaluation import Evaluation, Pass
from meshcut.job.user_code import user_code

_HASHED_EXAMPLES = 64


def as_batch_function(
    source: Any, batch_size: int | Mapping[int, int] | None, shuffle: bool, name: str
) -> Callable[[int], Any]:
    """Returns a batch function as it is, and makes one of a map-style dataset."""
    if isinstance(source, torch.utils.data.DataLoader | torch.utils.data.IterableDataset):
        raise BadInput(
            f"`{name}` is a {type(source).__name__}, which cannot go to the batch of a given step after a failure. "
            "Give a map-style dataset with batch_size=, or wrap this in meshcut.data.Stream."
        )
    if callable(source):
        return source  # type: ignore[no-any-return]
    if not (hasattr(source, "__getitem__") and hasattr(source, "__len__")):
        raise BadInput(f"`{name}` is a {type(source).__name__}. Make it a function of the step's number, or a dataset.")
    if not batch_size:
        raise BadInput(f"`{name}` is a dataset. Say how many examples make a batch, with batch_size=.")
    if isinstance(batch_size, Mapping):
        return Schedule({first: _Batches(source, size, shuffle, name) for first, size in batch_size.items()})
    return _Batches(source, batch_size, shuffle, name)


def one_pass(given: Evaluation, name: str) -> Callable[[], Pass]:
    """Returns what gives an evaluation's batches. Its data may also be a map-style dataset or a `DataLoader` of one."""
    data = given.data
    is_loader = isinstance(data, torch.utils.data.DataLoader) and data.batch_size
    if is_loader and not isinstance(data.dataset, torch.utils.data.IterableDataset):
        return cache(partial(_pass_of_loader, data, given.count))
    if given.batch_size and isinstance(data, (Mapping, tuple, *ARRAYS)):
        of_columns = partial(_batch_of_columns, data, given.batch_size)
        return lambda: given.batches._replace(batch=of_columns)
    if given.batch_size and not callable(data):
        given = replace(given, data=as_batch_function(data, given.batch_size, False, name))
    if isinstance(given.data, Source):
        given.data.is_for_evaluation = True
        given.data.note_call()
    if isinstance(given.data, _Batches):
        return lambda: given.batches._replace(batch=given.data.of_first_pass)
    return lambda: given.batches


def _batch_of_columns(columns: Any, size: int, number: int) -> Any:
    """Returns some rows of a nest of arrays. Unlike JAX, it keeps the order of a dict."""
    columns = dict(columns) if isinstance(columns, Mapping) else columns
    return map_leaves(lambda _, x: None if x is None else x[number * size : (number + 1) * size], columns)


def _pass_of_loader(loader: Any, count: int | None) -> Pass:
    with _seeded(0):
        indices = list(loader.sampler)
    examples = len(indices) - len(indices) % loader.batch_size * loader.drop_last
    return Pass.cut(partial(_batch_of_loader, loader, indices), examples, loader.batch_size).at_most(count)


def _batch_of_loader(loader: Any, indices: list[Any], number: int) -> Any:
    """Returns what a `DataLoader` yields if its sampler gives these indices."""
    chosen = indices[number * loader.batch_size : (number + 1) * loader.batch_size]
    with _seeded(number):
        fetch = getattr(loader.dataset, "__getitems__", None)
        return loader.collate_fn(fetch(chosen) if fetch else [loader.dataset[index] for index in chosen])


class _Batches(Examples):
    """The batches of a dataset. Random augmentations are seeded by the example's position, so a replay is the same."""

    _is_read_late = True

    def __init__(self, dataset: Any, batch_size: int, shuffle: bool, name: str) -> None:
        self._name = name
        super().__init__(dataset, batch_size, shuffle=shuffle)

    @cached_property
    def _form(self) -> Any:
        remedy = "Each example must be a nest of arrays or numbers."
        with user_code(f"reading the dataset `{self._name}`", remedy):
            _ = self.like
            return self._seeded_example(0, seed=0)

    def hash_corpus(self) -> int:
        """Returns a hash of some examples. PyTorch's are not arrays, and may be random."""
        count = len(self._dataset)
        return hash_dataset([count, *self.records(range(0, count, max(count // _HASHED_EXAMPLES, 1)), 0)])

    def assemble(self, records: Records) -> Any:
        form, columns = self._form, super().assemble(records)

        def column(name: str, leaf: Any) -> Any:
            if name not in columns:
                return None if leaf is None else Unsent(name)
            rows: Any = WideRows(columns[name]) if _is_wide(leaf) else columns[name]
            rows.requires_grad = requires_grad(leaf)
            return rows

        return map_leaves(column, form, private=hidden)

    def of_first_pass(self, number: int) -> Any:
        """Returns a batch without the examples of the second pass. Its containers need not be JAX's."""
        batch, rows = self(number), self.examples_a_pass - number * self.rows_a_call
        return map_leaves(lambda _, x: x[:rows] if isinstance(x, Rows) and rows < self.rows_a_call else x, batch)

    def _read(self, index: int, position: int, seed: int) -> dict[str, Any]:
        leaves = leaves_of(self._seeded_example(index, position))
        arrays = {name: leaf for name, leaf in leaves.items() if isinstance(leaf, ARRAYS)}
        return {name: _as_array(x) for name, x in arrays.items()}

    def _seeded_example(self, index: int, seed: int) -> Any:
        with _seeded(seed):
            return _with_arrays(self._dataset[index])


def _is_wide(leaf: Any) -> bool:
    return isinstance(leaf, torch.Tensor) and leaf.dtype == torch.float64


def _as_array(leaf: Any) -> np.ndarray:
    array = array_of(leaf) if isinstance(leaf, torch.Tensor) else np.asarray(leaf)
    return wide.bits_of(array) if _is_wide(leaf) else array


def _with_arrays(example: Any) -> Any:
    """Makes an array of each list of numbers, which is how tokenizers return ids."""
    if isinstance(example, Mapping):
        return {key: _with_arrays(value) for key, value in example.items()}
    if isinstance(example, list) and example and all(isinstance(each, int | float) for each in example):
        return np.asarray(example)
    return example


@contextlib.contextmanager
def _seeded(seed: int) -> Iterator[None]:
    states = random.getstate(), np.random.get_state(), torch.get_rng_state()
    random.seed(seed)
    np.random.seed(seed % 2**32)
    torch.default_generator.manual_seed(seed)
    try:
        yield
    finally:
        random.setstate(states[0])
        np.random.set_state(states[1])
        torch.set_rng_state(states[2])
