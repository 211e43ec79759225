"""How far a leaf is from the single-device reference, and how far it may be. docs/tolerances.md gives the reasons."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import jax.numpy as jnp
import numpy as np

DEFAULT_RTOL = {"float64": 1e-10, "float32": 5e-4, "float16": 1e-2, "bfloat16": 5e-2}
"""Complex types take that of their parts."""
NARROWER_RTOL = 0.25


@dataclass(frozen=True)
class Comparison:
    stage: str
    """Such as "init" or "step 2"."""
    leaf: str
    type: str
    error: float
    """|got - want| / |want| in the 2-norm. For a leaf that must be exact, the share of its elements that differ."""
    rtol: float | None
    """None if it must be exact."""
    not_finite: int = 0
    """How many elements are NaN or infinite on one device too."""

    @property
    def passed(self) -> bool:
        return self.error <= (self.rtol or 0)


def default_rtol(dtypes: Iterable[np.dtype]) -> float:
    """A result is only as precise as the narrowest type that it was computed in."""
    floats = [dtype for dtype in dtypes if jnp.issubdtype(dtype, jnp.inexact)]
    return max((DEFAULT_RTOL.get(jnp.finfo(dtype).dtype.name, NARROWER_RTOL) for dtype in floats), default=0)


def compare(stage: str, leaf: str, got: np.ndarray, want: np.ndarray, rtol: float) -> Comparison:
    described = f"{want.dtype}{list(want.shape)}"
    if (got.shape, got.dtype) != (want.shape, want.dtype):
        return Comparison(stage, leaf, f"{got.dtype}{list(got.shape)}, not {described}", math.inf, None)
    if not jnp.issubdtype(want.dtype, jnp.inexact):
        return Comparison(stage, leaf, described, int(np.count_nonzero(got != want)) / max(want.size, 1), None)
    got, want = (array.astype(np.complex128 if array.dtype.kind == "c" else np.float64) for array in (got, want))
    finite = np.isfinite(want)
    agree = np.isfinite(got[finite]).all() and np.array_equal(got[~finite], want[~finite], equal_nan=True)
    error = _relative_error(got[finite], want[finite]) if agree else math.inf
    return Comparison(stage, leaf, described, error, rtol, int(np.count_nonzero(~finite)))


def _relative_error(got: np.ndarray, want: np.ndarray) -> float:
    largest = np.abs(want).max(initial=0)
    if largest == 0:
        return math.inf if got.any() else 0.0
    return float(np.linalg.norm((got - want) / largest) / np.linalg.norm(want / largest))
