"""Defines `Rows`, which users import from meshcut.data."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Any

import jax
import numpy as np

from meshcut.errors import DataFault
from meshcut.support.plain_numbers import as_annotated

CANNOT_HOLD = "Row {number} has {found} values that {dtype} cannot hold. Give all examples one dtype."
surroundings: ContextVar[Callable[[], AbstractContextManager[object]]] = ContextVar("surroundings", default=nullcontext)
"""Opens the block in which a leaf that is made now will load its rows. They may call the sources of its stage."""


class Rows:
    """A lazy leaf of a batch: `row(i)` is called only when row i is needed, so each machine loads only its own rows.

    It can be sliced and passed to `np.asarray`, like an array of this shape and dtype.

    On several machines a second one loads each row too, since nobody else would notice a stale copy of the data.
    `same_everywhere` vouches that there is none, as on a shared file system, and so halves the loading.
    """

    def __init__(
        self,
        shape: Sequence[int],
        dtype: Any,
        row: Callable[[int], Any],
        # `same_everywhere` halves the rows that are loaded; the time that saves was not measured. It is off because a
        # stale copy would then go unnoticed. Turn it on if all machines read the very same files (journal/audit.md).
        same_everywhere: bool = False,
    ) -> None:
        self.same_everywhere = same_everywhere
        self.shape = tuple(as_annotated("shape", size, int) for size in shape)
        self.dtype = np.dtype(jax.dtypes.canonicalize_dtype(dtype))
        self.ndim = len(self.shape)
        self._row, self._surroundings = row, surroundings.get()

    def __getitem__(self, index: Any) -> np.ndarray:
        first, *rest = index if isinstance(index, tuple) and index else (index,)
        if not isinstance(first, slice):
            return np.asarray(self)[index]  # type: ignore[no-any-return]
        with self._surroundings():
            return self._load(range(*first.indices(self.shape[0])))[(slice(None), *rest)]

    def _load(self, numbers: range) -> np.ndarray:
        return self._stack(numbers, map(self._row, numbers))

    def _stack(self, numbers: range, given: Iterable[Any]) -> np.ndarray:
        rows = np.empty((len(numbers), *self.shape[1:]), self.dtype)
        if isinstance(given, np.ndarray) and given.shape == rows.shape:
            rows[...] = given
            if given.dtype == self.dtype or (rows == given).all():
                return rows
        for place, (number, row) in enumerate(zip(numbers, map(np.asarray, given), strict=True)):
            if row.shape != self.shape[1:]:
                raise DataFault(f"Row {number} has the shape {row.shape}, not {self.shape[1:]}. Pad examples alike.")
            rows[place] = row
            if self.dtype.kind in "biu" and row.dtype != self.dtype and (rows[place] != row).any():
                raise DataFault(CANNOT_HOLD.format(number=number, found=row.dtype, dtype=self.dtype))
        return rows

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.asarray(self[:], dtype)
