"""The user's `lax.optimization_barrier` stops the simplifications that it stops under `jax.jit`."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.experimental import pallas as pl
from jax.lax import optimization_barrier as barrier
from jax.sharding import PartitionSpec as P

import meshcut

MAGIC = 1.5 * 2**23
X = np.random.default_rng(0).normal(0, 10, (8, 8)).astype(np.float32)


def rounded(x):
    return barrier(x + MAGIC) - MAGIC


def in_a_kernel(x, function=rounded):
    def kernel(x, out):
        out[...] = function(x[...])

    rows = pl.BlockSpec((2, 8), lambda i: (i, 0))
    shape = jax.ShapeDtypeStruct(x.shape, x.dtype)
    return pl.pallas_call(kernel, shape, grid=(4,), in_specs=[rows], out_specs=rows, interpret=True)(x)


def guarded(x):
    narrow = x.astype(jnp.bfloat16)
    lost = barrier(narrow * narrow).astype(np.float32) - narrow.astype(np.float32) ** 2
    others = barrier((x.astype(jnp.float4_e2m1fn), x * 1j, x[:0], x > 0))
    return rounded(x), in_a_kernel(x), barrier(x * 2.0**100 * 2.0**-80) * 2.0**-80, lost, others


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_barrier_forces_a_rounding(engine):
    wanted = jax.jit(guarded)(X)
    assert (wanted[0] == X.round()).all() and wanted[3].any()
    with meshcut.jit(guarded, {"d": 2}, P("d"), engine=engine) as split:
        jax.tree.map(np.testing.assert_array_equal, split(X), wanted)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_it_holds_in_the_functions_and_loops_that_a_kernel_calls(engine):
    helpers = jax.jit(rounded), lambda x: jax.lax.fori_loop(0, 2, lambda _, x: jax.jit(rounded)(x / 2), 2 * x)

    def function(x):
        return [in_a_kernel(x, helper) for helper in helpers]

    with meshcut.jit(function, {"d": 2}, P("d"), engine=engine) as split:
        np.testing.assert_array_equal(split(X), [X.round(), (X.round() / 2).round()])


@pytest.mark.parametrize("options", [{"microbatches": 2}, {"stages": 2}], ids=str)
def test_it_outlasts_rewrites(options):
    def function(weights, x):
        return jax.lax.scan(lambda x, w: (rounded(x @ w / 16), None), x, weights)[0]

    weights, x = np.stack([X.round()] * 4), X.round()
    with meshcut.jit(function, {"d": 2}, **options) as split:
        np.testing.assert_array_equal(split(weights, x), jax.jit(function)(weights, x))


def test_a_transform_of_what_lapack_left_in_column_major_order():
    """The rule for FFTs has barriers of its own, without which XLA gives the transform a layout that it cannot take."""

    def function(x):
        return jnp.fft.fft(jax.scipy.linalg.solve_triangular(x + 100 * jnp.eye(8), x))

    x = X.astype(np.complex64)
    with meshcut.jit(function, {"d": 2}) as split:
        np.testing.assert_allclose(split(x), np.fft.fft(np.linalg.solve(np.triu(x + 100 * np.eye(8)), x)), atol=1e-5)
