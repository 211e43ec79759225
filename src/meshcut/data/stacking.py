"""Makes a batch of lazy leaves from records, so that each machine reads only the records of its own rows."""

import functools
from collections.abc import Callable, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import jax
import numpy as np

from meshcut.data.nests import in_order_of
from meshcut.data.records import is_list_of_numbers
from meshcut.data.rows import CANNOT_HOLD
from meshcut.data.rows import Rows as Rows
from meshcut.errors import DataFault


@dataclass(frozen=True, eq=False)
class Records:
    """The records of one batch, of which none has been read yet."""

    count: int
    load: Callable[[Sequence[int]], Sequence[Any]]
    """Reads the records of these rows."""
    sample: Callable[[], Any]
    """Returns a record of the same form, without reading any of the batch's."""
    same_everywhere: bool = False
    seed: int = 0
    """For a collator that draws random numbers. Each batch has its own."""
    run_seed: int = 0
    positions: range | None = None
    """Where the records lie in the order of an indexed source, if they all come from that, one after the other."""

    def __len__(self) -> int:
        return self.count

    @property
    def like(self) -> Any:
        """A record of the same form."""
        return self.sample()


class Column(Rows):
    """A lazy leaf whose rows are read in bulk."""

    def __init__(self, shape: Sequence[int], dtype: Any, rows: Callable[[range], Sequence[Any]], same: bool) -> None:
        super().__init__(shape, dtype, lambda row: rows(range(row, row + 1))[0], same)
        self._rows = rows

    def _load(self, numbers: range) -> np.ndarray:
        given = self._rows(numbers)
        rows = self._stack(numbers, given)
        for number, row, cast in zip(numbers, given, rows, strict=True) if self.dtype.kind not in "biu" else ():
            if (own := np.asarray(row)).dtype != self.dtype:
                own = own.astype(jax.dtypes.canonicalize_dtype(own.dtype))  # As it would be by itself.
                if ((own != cast) & (own == own)).any():
                    raise DataFault(CANNOT_HOLD.format(number=number, found=own.dtype, dtype=self.dtype))
        return rows


ExactColumn = Callable[[Any, Callable[..., Column]], Rows | None]
exact_columns: ContextVar[ExactColumn | None] = ContextVar("exact_columns", default=None)
"""A front end's way to make the column of a leaf that NumPy would narrow. It is given what makes any `Column`."""


def stacked(records: Records, keeps_containers: bool = False) -> Any:
    """Returns a batch with the tree of a record, whose leaves have one more dimension.

    A list of numbers, which is how tokenizers return ids, is one array. Any mapping becomes a dict, unless the batch
    `keeps_containers`, which are then those of JAX.
    """
    plain = _with_tables if keeps_containers else _with_arrays
    tree: Any
    like = plain(records.like)
    paths, tree = jax.tree.flatten_with_path(like)
    leaves, is_same = dict[int, list[Any]](), records.same_everywhere

    def column(index: int, numbers: range) -> list[Any]:
        missing = [row for row in numbers if row not in leaves]
        for row, record in zip(missing, records.load(missing) if missing else (), strict=True):
            try:
                leaves[row] = tree.flatten_up_to(plain(record))
            except ValueError as error:
                raise DataFault(f"Row {row} has other fields than the first example. {error}") from None
        return [leaves[row][index] for row in numbers]

    def lazy(index: int, path: Any, leaf: Any) -> Rows:
        def converted(shape: Sequence[int], dtype: Any, convert: Callable[[Any], Any]) -> Column:
            return Column((len(records), *shape), dtype, lambda x: [*map(convert, column(index, x))], is_same)

        if (of_front_end := exact_columns.get()) and (exact := of_front_end(leaf, converted)):
            return exact
        row = np.asarray(leaf)
        if row.dtype.kind in "OSU" and not keeps_containers:
            raise DataFault(
                f'The field "{jax.tree_util.keystr(path, simple=True, separator="/")}" of an example is a '
                f"{type(leaf).__name__}, which cannot be a row of an array. Leave it out, or give the Feed a `collate`."
            )
        rows = functools.partial(column, index)
        return Column((len(records), *row.shape), row.dtype, rows, records.same_everywhere)

    batch = tree.unflatten([lazy(index, path, leaf) for index, (path, leaf) in enumerate(paths)])
    return batch if keeps_containers else in_order_of(like, batch)


def _with_tables(record: Any) -> Any:
    if isinstance(record, np.ndarray | np.generic):
        return record
    return jax.tree.map(lambda leaf: np.asarray(leaf) if type(leaf) is list else leaf, record, is_leaf=_is_table)


def _with_arrays(record: Any) -> Any:
    if is_list_of_numbers(record):
        return np.asarray(record)
    if isinstance(record, dict | Mapping):
        return {key: _with_arrays(value) for key, value in record.items()}
    if type(record) is tuple:
        return tuple(map(_with_arrays, record))
    return np.asarray(record) if _is_table(record) else record


def _is_table(value: Any) -> bool:
    """Returns whether a value is a list of numbers, or a list of such tables that have one length."""
    if is_list_of_numbers(value):
        return True
    is_nested = type(value) is list and bool(value) and all(map(_is_table, value))
    return is_nested and len({len(each) for each in value}) == 1


def in_parts(part: Callable[[int], Any], count: int, like: Any, same_everywhere: bool) -> Any:
    """Returns a batch of lazy leaves that are joined from `count` smaller batches. `like` is one of those."""
    tree: Any
    likes, tree = jax.tree.flatten(like)
    leaves_of = functools.cache(lambda number: [np.array(leaf) for leaf in tree.flatten_up_to(part(number))])

    def lazy(index: int, leaf: Any) -> Column:
        array = np.asarray(leaf)
        if not array.ndim:
            raise DataFault("With `parts`, every leaf of a batch needs a first dimension, along which they are joined.")
        size = len(array)

        def row_of(row: int) -> Any:
            rows = leaves_of(row // size)[index]
            if len(rows) != size:
                raise DataFault(f"One part of a batch has a leaf of {len(rows)} rows, and the first has {size}.")
            return rows[row % size]

        return Column((size * count, *array.shape[1:]), array.dtype, lambda x: [*map(row_of, x)], same_everywhere)

    return in_order_of(like, tree.unflatten([lazy(index, leaf) for index, leaf in enumerate(likes)]))
