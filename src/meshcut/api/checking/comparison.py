"""Judges how far a leaf is from the single-device reference, and how far it may be.

A float leaf passes if both its value and its update are within a relative tolerance, or within a few times the rounding
noise that was measured on one device. For example, if a weight goes from 1.0 to 1.001 on one device and stays at 1.0 on
the mesh, its value is off by 0.1% but its update by 100%. docs/tolerances.md gives the reasons for the numbers.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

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
_CHUNK = 1 << 13
"""Leaves are measured this many elements at a time. `malloc` would map larger temporaries afresh each time."""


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
        if jnp.issubdtype(want.dtype, jnp.inexact):
            comparison = self._compare_floats(norms := _measure(got, want, self.before), noise)
            is_doubtful = noise if self.before is None else self._compare_floats(_unmoved(norms, want), noise).passed
        else:
            comparison, is_doubtful = self._compare_integers(got, noise), noise
        if not (comparison.passed and want.size and is_doubtful):
            return comparison
        return replace(comparison, inconclusive=self._passes_if_not_computed(noise))

    def _passes_if_not_computed(self, noise: float) -> bool:
        got = np.zeros_like(self.want) if self.before is None else self.before
        if jnp.issubdtype(self.want.dtype, jnp.inexact):
            return self._compare_floats(_measure(got, self.want, self.before), noise).passed
        return self._compare_integers(got, noise).passed

    def _compare_integers(self, got: np.ndarray, noise: float) -> Comparison:
        """Requires equality, unless the integers depend on floats and rounding changes them on one device too."""
        differing = int(np.count_nonzero(got != self.want)) / max(got.size, 1)
        exact = Comparison(self.stage, self.leaf, _describe(got), differing, None)
        if not (noise and differing):
            return exact
        size = max(_norm(widened(self.want)), noise)
        return replace(exact, error=distance(got, self.want) / size, noise=noise / size)

    def _compare_floats(self, norms: "_Norms", noise: float) -> Comparison:
        """Judges the value and the update, and returns the worse. NaNs and infinities must match exactly."""
        rtol = self.default_rtol if self.job_rtol is None else self.job_rtol
        base = Comparison(self.stage, self.leaf, _describe(self.want), math.inf, rtol, not_finite=norms.not_finite)
        if not norms.agree_if_not_finite:
            return base
        value = self._relative(base, norms.error, norms.value, noise)
        if self.before is None:
            return value
        of_update = replace(base, quantity="update", rtol=max(rtol, self.default_rtol))
        update = self._relative(of_update, norms.excess, norms.update, noise)
        return max(value, update, key=lambda comparison: comparison.severity)

    def _relative(self, base: Comparison, error: float, reference: float, noise: float) -> Comparison:
        """Returns `base` with the error and the noise as fractions of `reference`."""
        size = max(reference, noise)
        # Ordinary noise is no excuse for missing a tolerance that the job has made tighter than the default.
        is_noisy = NOISE_MARGIN * noise > self.default_rtol * size
        return replace(base, error=_ratio(error, size), noise=noise / size if is_noisy else 0.0)


class _Norms(NamedTuple):
    """What one pass over a float leaf finds. The 2-norms are over the elements that are finite on one device."""

    not_finite: int
    agree_if_not_finite: bool
    value: float
    error: float
    update: float = 0.0
    excess: float = 0.0
    """The error beyond the last bit. Storing the new value rounds it, however small the update is."""


def _unmoved(norms: _Norms, want: np.ndarray) -> _Norms:
    """Returns lower bounds on the errors of a mesh that left a leaf as it was, by the triangle inequality."""
    excess = max(norms.update - float(jnp.finfo(want.dtype).eps) * norms.value, 0)
    return norms._replace(agree_if_not_finite=True, error=norms.update, excess=excess)


def _measure(got: np.ndarray, want: np.ndarray, before: np.ndarray | None) -> _Norms:
    flat, epsilon = [np.ravel(each) for each in (got, want, before) if each is not None], jnp.finfo(got.dtype).eps
    starts = range(0, max(want.size, 1), _CHUNK)
    chunks = (_measure_chunk(float(epsilon), *(widened(each[at : at + _CHUNK]) for each in flat)) for at in starts)
    counts, agreements, *norms = zip(*chunks, strict=True)
    return _Norms(sum(counts), all(agreements), *(math.hypot(*each) for each in norms))


def _measure_chunk(epsilon: float, got: np.ndarray, want: np.ndarray, before: np.ndarray | None = None) -> _Norms:
    finite, agrees = np.isfinite(want), True
    if not_finite := want.size - int(np.count_nonzero(finite)):
        agrees = np.array_equal(got[~finite], want[~finite], equal_nan=True)
        got, want, before = got[finite], want[finite], None if before is None else before[finite]
    errors, sizes = np.abs(got - want), np.abs(want)
    norms = _Norms(not_finite, agrees and bool(np.isfinite(got).all()), _norm(sizes), _norm(errors))
    if before is None:
        return norms
    return norms._replace(update=_norm(np.abs(want - before)), excess=_norm(np.maximum(errors - epsilon * sizes, 0)))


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
    """Returns the 2-norm of a real array's finite elements. They are scaled if their squares overflow or vanish."""
    array = np.ravel(array)
    if 1e-200 < (squares := float(np.einsum("i,i", array, array))) < math.inf or not array.any():
        return math.sqrt(squares)
    magnitudes = np.abs(array[np.isfinite(array)])
    largest = float(magnitudes.max(initial=0))
    return largest and largest * float(np.linalg.norm(magnitudes / largest))


def _ratio(part: float, whole: float) -> float:
    return part / whole if whole else (math.inf if part else 0.0)


def _describe(array: np.ndarray) -> str:
    return f"{array.dtype}{list(array.shape)}"
