"""Makes a PyTorch job's batch function of a dataset or a `DataLoader`. Each machine reads only what it needs.

Nothing here touches a dataset until a batch is asked for, which is after `make`. Even its `len` may fill a cache.
"""

import copy
import dataclasses
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache, cached_property, partial
from typing import Any

import numpy as np
import torch

from meshcut.data import Feed, Rows, Schedule, Stream
from meshcut.data.adapters import eval_batches_of, is_data_loader, is_map_style, is_stream, source_of_batches
from meshcut.data.corpus import hash_dataset
from meshcut.data.loader_passes import LoaderPass
from meshcut.data.map_style import SeededExamples
from meshcut.data.schedules import as_feed
from meshcut.data.seeding import seeded
from meshcut.data.sources import Source
from meshcut.data.stacking import Records, stacked
from meshcut.errors import BadInput, DataFault
from meshcut.frontend.torch.batches.delivery import ARRAYS, WideRows, leaves_of, map_leaves, requires_grad
from meshcut.frontend.torch.symbolic import wide
from meshcut.frontend.torch.symbolic.dtypes import array_of
from meshcut.frontend.torch.symbolic.unsent import Unsent, hidden
from meshcut.job.evaluation import Evaluation, Pass
from meshcut.job.user_code import user_code

_HASHED_EXAMPLES = 64
_NUMBERS = (int, float, np.number, np.bool_)


def as_batch_function(
    source: Any, batch_size: int | Mapping[int, int] | None, shuffle: bool, name: str
) -> Callable[[int], Any]:
    """Returns a batch function as it is, and makes one of any kind of dataset."""
    if callable(source):
        return source  # type: ignore[no-any-return]
    if is_data_loader(source):
        if name == "batch":
            return _of_loader(source, batch_size, shuffle)
        return eval_batches_of(source) or _of_loader(source, None, False)
    if not (is_map_style(source) or is_stream(source)):
        advice = 'Give a split, such as dataset["train"].' if isinstance(source, Mapping) and "train" in source else ""
        advice = advice or "Make it a function of the step's number, a dataset or a DataLoader."
        raise BadInput(f"`{name}` is a {type(source).__name__}. {advice}")
    if not batch_size:
        batches = None if shuffle else source_of_batches(source)
        if batches:
            return as_feed(batches)  # type: ignore[no-any-return]
        advice = " If it yields whole batches, wrap it in meshcut.data.Stream." * is_stream(source)
        raise BadInput(f"`{name}` is a dataset. Say how many examples make a batch, with batch_size=.{advice}")
    if is_stream(source):
        return Feed(_StreamedBatches(source, shuffle=shuffle), batch_size=batch_size)
    if isinstance(batch_size, Mapping):
        return Schedule({first: _Batches(source, size, shuffle, name) for first, size in batch_size.items()})
    return _Batches(source, batch_size, shuffle, name)


def _of_loader(loader: Any, batch_size: int | Mapping[int, int] | None, shuffle: bool) -> Callable[[int], Any]:
    if isinstance(batch_size, Mapping) and not shuffle:
        return Feed(loader, batch_size=batch_size)
    if shuffle or batch_size not in (None, loader.batch_size):
        raise BadInput(
            "`batch` is a DataLoader, which has its own batch size and order. Leave out the job's batch_size= and "
            "shuffle=, and give any `eval_batch` a DataLoader too."
        )
    return as_feed(source_of_batches(loader))  # type: ignore[no-any-return]


def one_pass(given: Evaluation, name: str) -> Callable[[], Pass]:
    """Returns what gives an evaluation's batches. Its data may also be a map-style dataset or a `DataLoader` of one."""
    data = given.data
    if is_data_loader(data):
        return cache(lambda: _pass_of_loader(data, name, given.count))
    if given.batch_size and isinstance(data, (Mapping, tuple, *ARRAYS)):
        of_columns = partial(_batch_of_columns, data, given.batch_size)
        return lambda: given.batches._replace(batch=of_columns)
    if given.batch_size and is_map_style(data) and not (callable(data) or is_stream(data)):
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


def _pass_of_loader(loader: Any, name: str, most: int | None) -> Pass:
    own = LoaderPass(loader)
    if not (counts := own.count_examples(most)):
        raise DataFault(f'The evaluation "{name}" has no examples. Check where it reads them from.')
    return Pass(own.batch, len(counts), None if None in counts else tuple(map(int, filter(None, counts))))


class _Batches(SeededExamples):
    """The batches of a map-style dataset."""

    _is_read_late = True

    def __init__(self, dataset: Any, batch_size: int, shuffle: bool, name: str) -> None:
        self._name = name
        super().__init__(dataset, batch_size, shuffle=shuffle)

    @cached_property
    def _form(self) -> Any:
        remedy = "Each example must be a nest of arrays or numbers."
        with user_code(f"reading the dataset `{self._name}`", remedy):
            _ = self.like
            with seeded(0), self._kept.restored():
                return _with_arrays(self._dataset[0])

    def hash_corpus(self) -> int:
        """Returns a hash of some examples. PyTorch's are not arrays, and may be random."""
        count = len(self._dataset)
        return hash_dataset([count, *self.records(range(0, count, max(count // _HASHED_EXAMPLES, 1)), 0)])

    def assemble(self, records: Records) -> Any:
        return _in_form_of(self._form, super().assemble(records))

    def of_first_pass(self, number: int) -> Any:
        """Returns a batch without the examples of the second pass. Its containers need not be JAX's."""
        batch, rows = self(number), self.examples_a_pass - number * self.rows_a_call
        return map_leaves(lambda _, x: x[:rows] if isinstance(x, Rows) and rows < self.rows_a_call else x, batch)

    def _as_record(self, example: Any) -> dict[str, np.ndarray]:
        return _arrays_of(example)


class _StreamedBatches(Stream):
    """The examples of an iterable dataset, which are put together like those of a map-style one."""

    def assemble(self, records: Records) -> Any:
        like = records.like
        flat = replace(
            records, load=lambda rows: [*map(_arrays_of, records.load(rows))], sample=lambda: _arrays_of(like)
        )
        return _in_form_of(_with_arrays(like), stacked(flat))


def _arrays_of(example: Any) -> dict[str, np.ndarray]:
    leaves = leaves_of(_with_arrays(example))
    return {name: _as_array(leaf) for name, leaf in leaves.items() if isinstance(leaf, ARRAYS)}


def _in_form_of(example: Any, columns: Mapping[str, Rows]) -> Any:
    """Returns a batch that has an example's containers, and the columns of `_arrays_of` as its leaves."""

    def column(name: str, leaf: Any) -> Any:
        if name not in columns:
            return None if leaf is None else Unsent(name)
        rows: Any = WideRows(columns[name]) if _is_wide(leaf) else columns[name]
        rows.requires_grad = requires_grad(leaf)
        return rows

    return map_leaves(column, example, private=hidden)


def _is_wide(leaf: Any) -> bool:
    return isinstance(leaf, torch.Tensor) and leaf.dtype == torch.float64


def _as_array(leaf: Any) -> np.ndarray:
    array = array_of(leaf) if isinstance(leaf, torch.Tensor) else np.asarray(leaf)
    return wide.bits_of(array) if _is_wide(leaf) else array


def _with_arrays(example: Any, is_whole: bool = True) -> Any:
    """Makes an array of each list of numbers, which is how tokenizers return ids, in any container and at any depth.

    Such lists that have one length are joined too, unless they make up the `is_whole` example, like `[ids, mask]`.
    """
    inside = partial(_with_arrays, is_whole=False)
    if isinstance(example, Mapping):
        return {key: inside(value) for key, value in example.items()}
    if isinstance(example, list) and example and all(isinstance(each, _NUMBERS) for each in example):
        return np.asarray(example)
    if type(example) is list:
        items = [inside(each) for each in example]
        is_table = all(type(each) is list for each in example) and all(isinstance(x, np.ndarray) for x in items)
        return np.stack(items) if is_table and not is_whole and len({x.shape for x in items}) == 1 else items
    if type(example) is tuple:
        return tuple(map(inside, example))
    if isinstance(example, tuple) and hasattr(example, "_fields"):
        result = type(example)(*map(inside, example))
        getattr(result, "__dict__", {}).update(getattr(example, "__dict__", {}))
        return result
    if dataclasses.is_dataclass(example) and not isinstance(example, type):
        example = copy.copy(example)
        for field in dataclasses.fields(example):
            object.__setattr__(example, field.name, inside(getattr(example, field.name)))
    return example
