"""Counts the NaNs in a worker's share of the state, which is done after every step. Infinities are not counted."""

from collections.abc import Callable, Sequence

import ml_dtypes
import numpy as np

from meshcut.backends.interface import Block
from meshcut.checkpoint import Schema
from meshcut.runtime.protocol.messages import NanChanges

CHUNK_ELEMENTS = 1 << 14
"""Arrays are counted in chunks of this size, which bounds the scratch memory."""

_SIGN_BIT_16 = 0x8000
_INFINITY_BITS_16 = {np.dtype(np.float16): 0x7C00, np.dtype(ml_dtypes.bfloat16): 0x7F80}


class NanCounter:
    """Counts NaNs in the elements that one rank would save, so that padding is skipped and replicas share the work."""

    def __init__(self, schema: Schema, rank: int, view: Callable[[Block], np.ndarray]) -> None:
        self._view = view
        self._counts: dict[str, int] = {}
        self._shares: list[tuple[int, str, tuple]] = []
        """For each floating-point leaf: its position in the state, its name, and the share's index in its block."""
        for position, leaf in enumerate(schema.leaves):
            if _is_floating(leaf.dtype) and (piece := schema.piece(leaf, rank)):
                spans = zip(piece.box, leaf.sharding.box(leaf.shape, rank), strict=True)
                index = tuple(slice(start - origin, stop - origin) for (start, stop), (origin, _) in spans)
                self._shares.append((position, leaf.name, (*index, ...)))

    def changes(self, state: Sequence[Block]) -> NanChanges:
        """Returns, for each leaf whose count differs from that at the last call, by how much."""
        changes = {}
        with np.errstate(invalid="ignore"):
            for position, name, index in self._shares:
                count = count_nans(self._view(state[position])[index])
                if change := count - self._counts.get(name, 0):
                    changes[name], self._counts[name] = change, count
        return changes


def count_nans(array: np.ndarray) -> int:
    """Returns the number of elements that are NaN. An array that has none is usually only read once."""
    if array.size == 0 or not _may_have_nan(array):
        return 0
    chunks = np.nditer(array, flags=("external_loop", "buffered"), buffersize=CHUNK_ELEMENTS)
    return sum(int(np.count_nonzero(np.isnan(chunk))) for chunk in chunks)


def _may_have_nan(array: np.ndarray) -> bool:
    """Rules out NaNs with vectorised maxima, for the dtypes that NumPy can do that for."""
    if array.dtype.char in "fd":
        largest = np.maximum.reduce(array, axis=None)  # A maximum propagates NaN.
        return bool(largest != largest)
    if infinity := _INFINITY_BITS_16.get(array.dtype):
        # As integers, positive NaNs are above +inf when read as signed, and negative ones above -inf when unsigned.
        return bool(array.view(np.int16).max() > infinity or array.view(np.uint16).max() > _SIGN_BIT_16 | infinity)
    return True


def _is_floating(dtype: str) -> bool:
    return "float" in dtype or "complex" in dtype
