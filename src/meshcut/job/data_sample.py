"""A few values of the first batch as the command saw it, which each batch loader must reproduce.

The step was traced from the command's build of the job, and the batches come from the loaders' builds. Those differ if
building draws random numbers or iterates over a set, and then a table in the step may not fit the batches. Hashes
cannot show that, because the command's libraries may round floats differently from a loader's.
"""

from collections.abc import Sequence

import jax
import ml_dtypes
import numpy as np

from meshcut.backends.executable import Leaf

DataSample = dict[str, bytes]
"""By leaf name, evenly spaced elements as float64."""

FURTHER = "\0"
"""Parts the name, the dtype and the origin of a further sample, which counts only if both sides could take it."""
VALUES_PER_LEAF = 256
_VALUES_PER_ROW = 8
TOLERATED_FRACTION = 0.02
"""This share of a leaf's sampled values may differ, because rounding can tip an integer over to the next."""
LEAST_TOLERANCE = 1e-5


def find_other_leaf(expected: DataSample, found: DataSample, leaves: Sequence[Leaf]) -> str | None:
    """Describes the first leaf whose samples differ by more than rounding in its dtype would explain."""
    further = {name: name.split(FURTHER)[1] for name in sorted(expected.keys() & found.keys()) if FURTHER in name}
    for name, dtype in ({leaf.name: leaf.dtype for leaf in leaves} | further).items():
        old, new = np.frombuffer(expected.get(name, b"")), np.frombuffer(found.get(name, b""))
        if old.shape != new.shape:
            return _described(name)
        largest = np.abs(old[np.isfinite(old)]).max(initial=0.0)
        is_close = np.isclose(new, old, rtol=0, atol=_tolerance(dtype, largest), equal_nan=True)
        if np.count_nonzero(~is_close) > TOLERATED_FRACTION * old.size:
            return _described(name)
    return None


def _described(key: str) -> str:
    name, *rest = key.split(FURTHER)
    return f'an example of "{name}"' if rest and rest[1] else f'the leaf "{name}" of batch(0)'


def sample_of(values: np.ndarray) -> bytes:
    """Returns evenly spaced elements of an array."""
    positions = np.linspace(0, values.size - 1, min(values.size, VALUES_PER_LEAF)).round().astype(np.int64)
    return np.real(values.flat[positions]).astype(np.float64).tobytes()


def add_further(sample: DataSample, name: str, origin: str, rows: Sequence[np.ndarray]) -> None:
    """Adds some rows of a leaf. Each has its own values in the sample, since even spacing may hit only padding."""
    rows = [row for row in rows if row.size and row.dtype.kind not in "OSUMm" and not row.dtype.names]
    if rows:
        flat = [row.ravel() for row in rows]
        values = [sample_of(x[:_VALUES_PER_ROW]) + sample_of(x[:: -(-x.size // _VALUES_PER_ROW)]) for x in flat]
        sample[FURTHER.join([name, jax.dtypes.canonicalize_dtype(rows[0].dtype).name, origin])] = b"".join(values)


def _tolerance(dtype: str, largest: float) -> float:
    """Returns the difference that is put down to rounding, given the largest value."""
    if "float" not in dtype and "complex" not in dtype:
        return 0.0
    return max(float(ml_dtypes.finfo(dtype).eps) * largest, LEAST_TOLERANCE * max(largest, 1))
