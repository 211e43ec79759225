"""Compares a harness's results with those of one device.

Integers must be equal, and floats must be close with their infinities and NaNs in the same places. The only exceptions
are results that JAX leaves unspecified. Each function below that makes one has a row in docs/tolerances.md.
"""

from collections.abc import Sequence
from typing import Any

import jax.numpy as jnp
import numpy as np

from tests.support.partitioned import assert_all_close, without_complex_infinities


def operands_that_may_be_special(harness: Any, count: int) -> range:
    """Returns the operands in which infinities and NaNs have a specified effect on the results."""
    if harness.group_name in ("approx_top_k", "eig", "eigh", "svd"):
        return range(0)
    if harness.group_name == "conv_general_dilated":
        return range(1)  # A kernel may or may not multiply the filter by the zeros that pad or dilate the input.
    return range(count)


def assert_agree(
    harness: Any, operands: Sequence[Any], got: Sequence[np.ndarray], wanted: Sequence[np.ndarray], details: str
) -> None:
    """Asserts that one split's results agree with those of one device."""
    if harness.group_name == "approx_top_k":
        _assert_indices_hold_the_values(operands[0], *got, details)
        got, wanted = got[:1], wanted[:1]
    if harness.group_name == "sort" and not harness.params["is_stable"] and len(got) > 1:
        keys = harness.params["num_keys"]
        assert_all_close(got[:keys], wanted[:keys], 0, details)
        got, wanted = (_with_ties_in_order(side, harness.params["dimension"]) for side in (got, wanted))
    rtol = None
    if harness.group_name in ("eig", "eigh", "svd"):
        # Close eigenvalues magnify rounding in their vectors, so these get the full tolerance of docs/tolerances.md.
        rtol = 5e-4 if jnp.finfo(operands[0].dtype).bits == 32 else 1e-10
    if harness.group_name in ("eig", "eigh"):
        pairs = zip(got, wanted, strict=True)
        got = [_in_phase_with(one, other) if one.ndim == operands[0].ndim else one for one, other in pairs]
    got, wanted = ([without_complex_infinities(array) for array in side] for side in (got, wanted))
    assert_all_close(got, wanted, rtol, details)


def _in_phase_with(vectors: np.ndarray, wanted: np.ndarray) -> np.ndarray:
    """Gives each eigenvector the sign or phase of the wanted one. LAPACK's choice depends on its kernels' rounding."""
    overlap = (vectors.conj() * wanted).sum(-2, keepdims=True)
    return vectors * np.divide(overlap, abs(overlap), out=np.ones_like(overlap), where=overlap != 0)


def _with_ties_in_order(arrays: Sequence[np.ndarray], axis: int) -> list[np.ndarray]:
    """Sorts by all the arrays, since an unstable sort leaves open the order of the elements that have equal keys."""
    order = np.lexsort(arrays[::-1], axis)
    return [np.take_along_axis(array, order, axis) for array in arrays]


def _assert_indices_hold_the_values(operand: Any, values: np.ndarray, indices: np.ndarray, details: str) -> None:
    """Checks `approx_max_k`, which does not say which of several equal elements it returns, or in what order."""
    assert (jnp.take_along_axis(operand, indices, axis=-1) == values).all(), details
    assert np.diff(np.sort(indices)).all(), f"an index is repeated in {details}"
