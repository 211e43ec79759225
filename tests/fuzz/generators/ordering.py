"""Generates operations that compare elements. Inputs are small whole numbers, so there are many ties."""

import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.fuzz.draws import ANY, BOOL, FLOATS, INTEGERS, REALS, Draws, generator


def with_nan(x):
    return jnp.where(x == 3, np.nan, x) if jnp.issubdtype(x.dtype, jnp.floating) else x


def without_unspecified_signs(x):
    """`top_k` ranks by the sign of a zero or a NaN, which arithmetic does not specify."""
    x = jnp.where(x == 0, jnp.zeros_like(x), x)
    return jnp.where(jnp.isnan(x), np.nan, x) if jnp.issubdtype(x.dtype, jnp.floating) else x


@generator("argmax", "argmin", weight=1.5, differentiable=False)
def arg_extreme(d: Draws) -> None:
    x = d.array(REALS + BOOL, rank=(1, 3))
    axis, function = d.integer(0, x.rank - 1), d.choice([lax.argmax, lax.argmin])
    prepare, dtype = d.choice([with_nan, jnp.asarray]), d.choice(INTEGERS[:3] + INTEGERS[4:7])
    d.apply(lambda x: function(prepare(x), axis, dtype), x)


@generator("reduce", weight=0.7, differentiable=False)
def variadic_reduce(d: Draws) -> None:
    x = d.array(np.int32, rank=(1, 3))
    y, dims = d.array(np.uint8, x.shape), d.subset(range(x.rank)) or (0,)
    identities = (np.int32(0), np.uint8(255))
    d.apply(lambda *xs: lax.reduce(xs, identities, lambda a, b: (a[0] + b[0], a[1] & b[1]), dims), x, y)


@generator("sort", weight=1.5, differentiable=False)
def sort(d: Draws) -> None:
    first = d.array(ANY, rank=(1, 3))
    operands = [first, *(d.array(ANY, first.shape) for _ in range(d.integer(0, 2)))]
    axis, keys = d.integer(0, first.rank - 1), d.integer(1, len(operands))
    d.apply(lambda *xs: lax.sort(xs, axis, is_stable=True, num_keys=keys), *operands)


@generator("top_k", differentiable=False)
def top_k(d: Draws) -> None:
    x = d.array(REALS, rank=(1, 3))
    axis = d.integer(0, x.rank - 1)
    k = d.integer(1, x.shape[axis])
    d.apply(lambda x: lax.top_k(without_unspecified_signs(x), k, axis=axis), x)


@generator("approx_top_k", weight=0.3, differentiable=False)
def approx_top_k(d: Draws) -> None:
    """It does not say which of equals comes first, so the elements are distinct."""
    shape = d.shape((1, 2), 128)
    x = d.given(d.numpy().permutation(np.prod(shape)).reshape(shape).astype(d.choice(FLOATS)))
    axis, function = d.integer(0, x.rank - 1), d.choice([lax.approx_max_k, lax.approx_min_k])
    k = d.integer(1, shape[axis])
    d.apply(lambda x: function(x, k, axis), x)
