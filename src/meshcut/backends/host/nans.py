"""Counts the NaNs in an array that is in the host's memory."""

import ml_dtypes
import numpy as np

CHUNK_ELEMENTS = 1 << 14
"""Arrays are counted in chunks of this size, which bounds the scratch memory."""

_SIGN_BIT_16 = 0x8000
_INFINITY_BITS_16 = {np.dtype(np.float16): 0x7C00, np.dtype(ml_dtypes.bfloat16): 0x7F80}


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
