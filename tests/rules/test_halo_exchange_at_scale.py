"""Checks that on 512 devices each holds about a 512th of an operation with halos. These tests only compile."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from tests.support.at_scale import assert_holds_a_share, split_on

MATRIX, UNEVEN, START = (65536, 32768), (64007, 32003), ()
SIGNALS, FILTERS = (1024, 512, 4096), (512, 512, 3)
SLACK = 4
"""Beside its operands and results, a device holds their windows and what the local kernel needs."""


def gradients(function):
    def both(*arguments):
        result, pull_back = jax.vjp(function, *arguments)
        return result, pull_back(result)

    return both


def convolution(stride=1, **settings):
    return partial(lax.conv_general_dilated, window_strides=(stride,), padding=[(1, 1)], **settings)


def max_pool(x):
    return lax.reduce_window(x, -np.inf, lax.max, (3, 3), (2, 2), "SAME")


def two_pools(x):
    return lax.reduce_window((x, x), (0.0, 1.0), lambda a, b: (a[0] + b[0], a[1] * b[1]), (3, 3), (1, 1), "SAME")


CASES = {
    "merge": (jnp.ravel, MATRIX),
    "merge unevenly": (jnp.ravel, UNEVEN),
    "divide": (lambda x: x.reshape(128, 512, 128, 256), MATRIX),
    "reshape without common factors": (lambda x: x.reshape(UNEVEN[::-1]), UNEVEN),
    "slice": (lambda x: x[5:-3:2, 100:], MATRIX),
    "pad": (lambda x: lax.pad(x, 1.0, [(7, -3, 1), (-9, 500, 0)]), MATRIX),
    "concatenate": (lambda x: jnp.concatenate([x, x[:5000] * 2]), MATRIX),
    "split": (lambda x: jnp.split(x, [3000, 9000]), MATRIX),
    "reverse": (jnp.flip, UNEVEN),
    "stack": (lambda x: jnp.unstack(jnp.stack([x, -x]) * 2), MATRIX),
    "tile": (lambda x: jnp.tile(x, (3, 1)), MATRIX),
    "cumsum": (partial(lax.cumsum, axis=0), UNEVEN),
    "cumlogsumexp": (partial(lax.cumlogsumexp, axis=1, reverse=True), MATRIX),
    "dynamic row": (lambda x, at: lax.dynamic_index_in_dim(x, at), MATRIX, START),
    "dynamic slab": (lambda x, at: lax.dynamic_slice(x, (at, at), (10, 10)), MATRIX, START),
    "dynamic slice": (lambda x, at: lax.dynamic_slice(x, (at, at), (39000, 19000)), MATRIX, START),
    "update row": (lambda x, at: lax.dynamic_update_index_in_dim(x, x[0], at, 0), MATRIX, START),
    "update": (lambda x, at: lax.dynamic_update_slice(x, x[:39000, :19000], (at, at)), MATRIX, START),
    "max pool": (max_pool, UNEVEN),
    "max pool gradient": (gradients(max_pool), MATRIX),
    "max pool tangent": (lambda x: jax.jvp(max_pool, [x], [x])[1], MATRIX),
    "variadic pool": (two_pools, MATRIX),
    "convolution": (convolution(2, rhs_dilation=(3,)), SIGNALS, FILTERS),
    "transposed convolution": (convolution(lhs_dilation=(2,)), SIGNALS, FILTERS),
    "convolution gradients": (gradients(convolution(2)), SIGNALS, FILTERS),
    "depthwise gradients": (gradients(convolution(feature_group_count=512)), SIGNALS, (512, 1, 3)),
    "grouped gradients": (gradients(convolution(feature_group_count=4)), SIGNALS, (512, 128, 3)),
}


def check(function, shapes, dim):
    arguments = [jax.ShapeDtypeStruct(shape, np.float32 if shape else np.int32) for shape in shapes]
    assert_holds_a_share(function, *arguments, shardings=[split_on(dim), *[None] * (len(shapes) - 1)], slack=SLACK)


@pytest.mark.parametrize(("name", "dim"), [(name, dim) for name in CASES for dim in range(len(CASES[name][1]))])
def test_whichever_dimension_is_split(name, dim):
    function, *shapes = CASES[name]
    check(function, shapes, dim)


@pytest.mark.parametrize("name", ["merge", "cumsum", "reverse", "concatenate"])
def test_with_no_other_dimension_to_move_to(name):
    check(CASES[name][0], [(1_000_000_007,)], 0)


@pytest.mark.parametrize("shape", [(3, 1 << 29), (1 << 29, 3)])
def test_reshapes_with_a_dimension_smaller_than_the_mesh(shape):
    check(jnp.ravel, [shape], int(np.argmax(shape)))
    check(lambda x: x.reshape(shape), [(3 << 29,)], 0)
    check(lambda x: x.reshape(2, -1), [shape], int(np.argmax(shape)))


def test_a_long_signal_and_its_gradients():
    check(gradients(convolution(2)), [(1, 2, 1 << 29), (3, 2, 5)], 2)
    check(gradients(convolution(lhs_dilation=(3,))), [(1, 2, 200_000_033), (3, 2, 5)], 2)
    check(lambda x, at: lax.dynamic_slice(x, [at], [1 << 28]), [(1 << 30,), START], 0)
    check(lambda x, at: lax.dynamic_update_slice(x, -x[: 1 << 28], [at]), [(1 << 30,), START], 0)


def test_updating_the_interior_in_a_loop_sends_only_edges():
    def smooth(x):
        return lax.fori_loop(0, 4, jax.checkpoint(lambda _, x: x.at[1:-1].add(x[2:] - x[:-2])), x)

    field = jax.ShapeDtypeStruct((1 << 30,), np.float32)
    compiled = assert_holds_a_share(gradients(smooth), field, shardings=[split_on(0)], slack=2 * SLACK)
    assert compiled.sent_bytes < 1000
