"""A few values of the first batch as the command saw it, which each batch loader must reproduce.

The step was traced from the command's build of the job, and the batches come from the loaders' builds. Those differ if
building draws random numbers or iterates over a set, and then a table in the step may not fit the batches. Hashes
cannot show that, because the command's libraries may round floats differently from a loader's.
"""

from collections.abc import Sequence

import ml_dtypes
import numpy as np

from meshcut.backends.executable import Leaf

DataSample = dict[str, bytes]
"""By leaf name, evenly spaced elements as float64."""

VALUES_PER_LEAF = 256
TOLERATED_FRACTION = 0.02
"""This share of a leaf's sampled values may differ, because rounding can tip an integer over to the next."""
LEAST_TOLERANCE = 1e-5


def find_other_leaf(expected: DataSample, found: DataSample, leaves: Sequence[Leaf]) -> str | None:
    """Returns the name of the first leaf whose samples differ by more than rounding in its dtype would explain."""
    for leaf in leaves:
        old, new = np.frombuffer(expected.get(leaf.name, b"")), np.frombuffer(found.get(leaf.name, b""))
        if old.shape != new.shape:
            return leaf.name
        largest = np.abs(old[np.isfinite(old)]).max(initial=0.0)
        is_close = np.isclose(new, old, rtol=0, atol=_tolerance(leaf.dtype, largest), equal_nan=True)
        if np.count_nonzero(~is_close) > TOLERATED_FRACTION * old.size:
            return leaf.name
    return None


def sample_of(values: np.ndarray) -> bytes:
    """Returns evenly spaced elements of an array."""
    positions = np.linspace(0, values.size - 1, min(values.size, VALUES_PER_LEAF)).round().astype(np.int64)
    return np.real(values.flat[positions]).astype(np.float64).tobytes()


def _tolerance(dtype: str, largest: float) -> float:
    """Returns the difference that is put down to rounding, given the largest value."""
    if "float" not in dtype and "complex" not in dtype:
        return 0.0
    return max(float(ml_dtypes.finfo(dtype).eps) * largest, LEAST_TOLERANCE * max(largest, 1))
