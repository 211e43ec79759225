"""Holds what several families of translations need."""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.frontend.torch.symbolic.registry import require
from meshcut.ir.settings import LONG_DIMENSION

Array = jax.Array
Dims = int | Sequence[int] | None


def axis(x: Array, dim: int) -> int:
    """Returns a dimension counted from the front. PyTorch lets a scalar have the dimensions 0 and -1."""
    return dim % max(x.ndim, 1)


def axes(x: Array, dims: Dims) -> tuple[int, ...]:
    """Returns the dimensions to reduce, which are all of them if none is given."""
    listed = [dims] if isinstance(dims, int) else dims or range(x.ndim)
    return tuple(dim % x.ndim for dim in listed) if x.ndim else ()


def per_dimension(numbers: int | Sequence[int], rank: int) -> tuple[int, ...]:
    """Repeats a kernel size, a stride or the like that was given once for all dimensions."""
    listed = [numbers] if isinstance(numbers, int) else list(numbers)
    return tuple(listed * rank if len(listed) == 1 else listed)


def iota(shape: Sequence[int], dim: int) -> Array:
    return lax.broadcasted_iota(np.int32 if shape[dim] < LONG_DIMENSION else np.int64, shape, dim % len(shape))


def positions(index: Array, size: int, may_be_negative: bool = False) -> Array:
    """Returns indices into a dimension in 32 bits if they fit, and fails the step if one is out of range."""
    index = index.astype(np.int32) if index.dtype.itemsize < 4 else index
    require((index >= (-size if may_be_negative else 0)) & (index < size), f"an index is out of range for size {size}")
    index = index.astype(np.int32) if size < LONG_DIMENSION else index
    return jnp.where(index < 0, index + size, index) if may_be_negative else index


def require_probabilities(x: Array) -> None:
    """Allows for rounding, since a mean of ones may be exactly 1 in eager PyTorch and a little more here."""
    slack = 16 * float(np.finfo(np.float32).eps)
    require((x >= -slack) & (x <= 1 + slack), "a probability or a label is not between 0 and 1")


def transposed(linear: Callable[[Array], Array], shape: Sequence[int], cotangent: Array) -> Array:
    """Returns the gradient of a linear function of an array of this shape."""
    gradient: Array = jax.linear_transpose(linear, jax.ShapeDtypeStruct(tuple(shape), cotangent.dtype))(cotangent)[0]
    return gradient


def unsupported_if(condition: Any, what: str) -> None:
    """Refuses a rare form of an operator. `what` completes "has no translation for this call: ..."."""
    if condition:
        raise NotImplementedError(what)


def real_only(x: Array) -> Array:
    """Refuses complex numbers, where JAX would take another branch of a logarithm or break a tie differently."""
    unsupported_if(jnp.iscomplexobj(x), "it has complex numbers")
    return x
