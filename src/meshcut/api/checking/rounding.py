"""Measures how far a result moves on one device under rounding alone.

The function is run again on inputs that differ in their last bits, so every rounding inside it falls differently, as it
does when a mesh adds terms in another order. This is known as random rounding, or Monte Carlo arithmetic. A healthy
gradient moves by a few parts in ten million. The gradient of an attention key bias, which is zero in exact arithmetic,
moves by as much as its own size.
"""

from collections.abc import Iterable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.api.checking.comparison import distance, widened
from meshcut.frontend.jax.jaxprs import weakly_typed

ROUNDINGS = 4
"""An input moves by up to this many times the machine epsilon of the narrowest type in the function."""
LARGEST_PERTURBATION = 2.0**-8
"""This is one rounding to bfloat16. Anything larger would hide real faults."""


def perturbation_for(dtypes: Iterable[np.dtype]) -> float:
    """Returns the relative amount by which to move the inputs of a function that computes in these types."""
    return min(ROUNDINGS * max((float(jnp.finfo(dtype).eps) for dtype in dtypes), default=0.0), LARGEST_PERTURBATION)


def perturbed(tree: Any, amount: float, seed: int) -> Any:
    """Returns a copy in which each float is multiplied by a random number within `amount` of 1.

    What rounding would not change is kept. Whole numbers, such as masks and counters, stay as they are. The factor
    depends only on an element's magnitude, so equal elements stay equal and a fault in breaking ties is still seen.
    """

    def perturb(leaf: Any) -> Any:
        aval = jax.typeof(leaf)
        if not jax.dtypes.issubdtype(aval.dtype, jnp.inexact):
            return leaf
        values = widened(np.asarray(leaf, aval.dtype))
        with np.errstate(all="ignore"):
            moved = values * (1 + amount * _uniform_hash(np.abs(values), seed))
            result = np.where(values == np.round(values), values, moved).astype(aval.dtype)
        return weakly_typed(result) if aval.weak_type else result

    return jax.tree.map(perturb, tree)


def movement(result: np.ndarray, moved: np.ndarray, before: np.ndarray | None, moved_before: Any) -> float:
    """Returns how far rounding took a result, in the 2-norm.

    A leaf of the state usually carries its own perturbation forward, as in `w - rate * gradient`. That is not noise, so
    the movement of its update counts instead if that is smaller.
    """
    direct = distance(moved, result)
    if before is None or not jnp.issubdtype(result.dtype, jnp.inexact):
        return direct
    with np.errstate(all="ignore"):
        return min(direct, distance(widened(moved) - widened(moved_before), widened(result) - widened(before)))


def _uniform_hash(values: np.ndarray, seed: int) -> np.ndarray:
    """Maps each float64 to a number in [-1, 1) by multiply-xorshift hashing, with multipliers drawn from the seed."""
    bits = np.array(values, np.float64, ndmin=1).view(np.uint64)
    for multiplier in np.random.default_rng(seed).integers(2**64, size=3, dtype=np.uint64) | np.uint64(1):
        bits = (bits ^ (bits >> np.uint64(32))) * multiplier
    return (bits / 2.0**63 - 1).reshape(values.shape)
