"""Judges how far a leaf is from the single-device reference, and how far it may be.

A float leaf passes if both its value and its update are within a relative tolerance, or within a few times the rounding
noise that was measured on one device. For example, if a weight goes from 1.0 to 1.001 on one device and stays at 1.0 on
the mesh, its value is off by 0.1% but its update by 100%. docs/tolerances.md gives the reasons for the numbers.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Literal

import jax.numpy as jnp
import numpy as np

DEFAULT_RTOL = {"float64": 1e-10, "float32": 5e-4, "float16": 1e-2, "bfloat16": 5e-2}
"""The tolerance for a function whose narrowest type is this one. Complex types take that of their parts."""
NARROWER_RTOL = 0.25
"""The tolerance for floats of 8 bits or fewer."""
NOISE_MARGIN = 4
"""A leaf may be this many times as far from the reference as rounding alone was seen to move it."""
PURE_NOISE, PURE_NOISE_MARGIN = 0.5, 64
"""A leaf that rounding moves by half its size gets a wider margin. Adam squares such noise, and with it the margin."""


@dataclass(frozen=True)
class Comparison:
    """The verdict on one leaf after one call."""

    stage: str
    """The call, such as "init" or "step 2"."""
    leaf: str
    type: str
    error: float
    """|got - want| in the 2-norm, relative to `quantity`. For an exact leaf, the fraction of elements that differ."""
    rtol: float | None
    """The stated tolerance, or None if the leaf is not a float."""
    quantity: Literal["value", "update"] = "value"
    """Whichever came closer to failing: the leaf's new value, or its change in this step."""
    noise: float = 0.0
    """How far rounding alone moves the leaf on one device, in the units of `error`. It is 0 unless it was needed."""
    not_finite: int = 0
    """How many elements are NaN or infinite on one device too."""
    inconclusive: bool = False
    """Whether the leaf would pass even if the mesh had not computed it, because it changes by no more than rounding."""

    @property
    def allowed(self) -> float:
        """The largest `error` that passes."""
        margin = PURE_NOISE_MARGIN if self.noise >= PURE_NOISE else NOISE_MARGIN
        return max(self.rtol or 0.0, margin * self.noise)

    @property
    def passed(self) -> bool:
        """Whether the leaf agrees with one device."""
        return self.error <= self.allowed

    @property
    def severity(self) -> float:
        """The error as a multiple of what is allowed."""
        return _ratio(self.error, self.allowed)


@dataclass(frozen=True)
class Expectation:
    """What one device computed for a leaf, and all that is needed to judge the mesh's result against it."""

    stage: str
    leaf: str
    want: np.ndarray
    default_rtol: float
    job_rtol: float | None = None
    before: np.ndarray | None = None
    """The leaf's value before the step, if it is part of the state."""

    def compare(self, got: np.ndarray, noise: float = 0.0) -> Comparison:
        """Judges the mesh's result. `noise` is how far rounding alone moves the leaf, in the 2-norm."""
        want = self.want
        if (got.shape, got.dtype) != (want.shape, want.dtype):
            return Comparison(self.stage, self.leaf, f"{_describe(got)}, not {_describe(want)}", math.inf, None)
        is_float = jnp.issubdtype(want.dtype, jnp.inexact)
        judge = self._compare_floats if is_float else self._compare_integers
        comparison = judge(got, noise)
        if not comparison.passed or not want.size or not (noise or (is_float and self.before is not None)):
            return comparison
        not_computed = np.zeros_like(want) if self.before is None else self.before
        return replace(comparison, inconclusive=judge(not_computed, noise).passed)

    def _compare_integers(self, got: np.ndarray, noise: float) -> Comparison:
        """Requires equality, unless the integers depend on floats and rounding changes them on one device too."""
        differing = int(np.count_nonzero(got != self.want)) / max(got.size, 1)
        exact = Comparison(self.stage, self.leaf, _describe(got), differing, None)
        if not (noise and differing):
            return exact
        size = max(_norm(widened(self.want)), noise)
        return replace(exact, error=distance(got, self.want) / size, noise=noise / size)

    def _compare_floats(self, got: np.ndarray, noise: float) -> Comparison:
        """Judges the value and the update, and returns the worse. NaNs and infinities must match exactly."""
        rtol = self.default_rtol if self.job_rtol is None else self.job_rtol
        epsilon = float(jnp.finfo(got.dtype).eps)
        described, got, want = _describe(got), widened(got), widened(self.want)
        finite = np.isfinite(want)
        base = Comparison(self.stage, self.leaf, described, math.inf, rtol, not_finite=int(np.count_nonzero(~finite)))
        if not (np.isfinite(got[finite]).all() and np.array_equal(got[~finite], want[~finite], equal_nan=True)):
            return base
        got, want = got[finite], want[finite]
        value = self._relative(base, np.abs(got - want), want, noise)
        if self.before is None:
            return value
        # Storing the new value rounds it, however small the update is, so the last bit is not held against the update.
        excess = np.maximum(np.abs(got - want) - epsilon * np.abs(want), 0)
        of_update = replace(base, quantity="update", rtol=max(rtol, self.default_rtol))
        update = self._relative(of_update, excess, want - widened(self.before)[finite], noise)
        return max(value, update, key=lambda comparison: comparison.severity)

    def _relative(self, base: Comparison, errors: np.ndarray, reference: np.ndarray, noise: float) -> Comparison:
        """Returns `base` with the error and the noise as fractions of the norm of `reference`."""
        size = max(_norm(reference), noise)
        # Ordinary noise is no excuse for missing a tolerance that the job has made tighter than the default.
        is_noisy = NOISE_MARGIN * noise > self.default_rtol * size
        return replace(base, error=_ratio(_norm(errors), size), noise=noise / size if is_noisy else 0.0)


def default_rtol(dtypes: Iterable[np.dtype]) -> float:
    """Returns the tolerance for the narrowest of these types, since a result is only as precise as that."""
    floats = [dtype for dtype in dtypes if jnp.issubdtype(dtype, jnp.inexact)]
    return max((DEFAULT_RTOL.get(jnp.finfo(dtype).dtype.name, NARROWER_RTOL) for dtype in floats), default=0)


def widened(array: np.ndarray) -> np.ndarray:
    """Returns the array as float64 or complex128."""
    return array.astype(np.complex128 if array.dtype.kind == "c" else np.float64)


def distance(one: np.ndarray, other: np.ndarray) -> float:
    """Returns the 2-norm of the difference, over the elements that are finite in both."""
    with np.errstate(all="ignore"):
        difference = np.abs(widened(one) - widened(other))
    if not jnp.issubdtype(one.dtype, jnp.inexact):
        difference = np.maximum(difference, one != other)  # float64 cannot tell large neighbouring integers apart.
    return _norm(difference)


def _norm(array: np.ndarray) -> float:
    """Returns the 2-norm of the finite elements. They are scaled first, so that their squares cannot overflow."""
    magnitudes = np.abs(array[np.isfinite(array)])
    largest = float(magnitudes.max(initial=0))
    return largest and largest * float(np.linalg.norm(magnitudes / largest))


def _ratio(part: float, whole: float) -> float:
    return part / whole if whole else (math.inf if part else 0.0)


def _describe(array: np.ndarray) -> str:
    return f"{array.dtype}{list(array.shape)}"
