"""Checks hard cases of the operations that exchange halos, with the whole mesh on the dimension that they act on."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut import sharding
from meshcut.backends.jax.virtual import VirtualMesh, poison_padding
from meshcut.hardware.target import Target
from meshcut.spmd import partition
from meshcut.spmd.verifier import verify
from tests.support import partitioned


def numbers(*shape, dtype=np.float32):
    return np.random.default_rng(shape).integers(-9, 10, shape).astype(dtype)


def acting_strategy(rule, sub_axes):
    """Gives as many sub-axes as possible to the largest factor that must communicate, or that a result lacks."""
    strategy = [()] * (len(rule.factors) + len(rule.linear))
    acting = [
        slot for slot, factor in enumerate(rule.factors) if factor.comm_fraction or slot in rule.ports[-1].partial
    ]
    if acting:
        chosen = max(acting, key=lambda slot: rule.factors[slot].size)
        majors = [slot for dim in rule.compound_dims if chosen in dim for slot in dim[: dim.index(chosen)]]
        for sub_axis in sub_axes:
            slot = next(
                (slot for slot in majors if sharding.num_shards(strategy[slot]) < rule.factors[slot].size), chosen
            )
            strategy[slot] += (sub_axis,)
    return tuple(strategy)


def split_where_it_acts(function, arguments, num_shards):
    problem = partitioned.problem_of(function, arguments, {"x": num_shards})
    strategies = [acting_strategy(node.rule, problem.mesh.sub_axes) for node in problem.nodes]
    assert any(map(any, strategies))
    program = partition(problem.sharded(strategies, Target()))
    verify(program)
    return VirtualMesh(program, poison_padding, partitioned.QUICK_COMPILE)


def with_gradients(function):
    def both(*arguments):
        result, pull_back = jax.vjp(function, *arguments)
        return result, pull_back(numbers(*result.shape))

    return both


def convolution(stride=1, padding="SAME", **settings):
    return with_gradients(partial(lax.conv_general_dilated, window_strides=(stride,), padding=padding, **settings))


def pooling(window, stride, padding):
    return with_gradients(lambda x: lax.reduce_window(x, -np.inf, lax.max, (window,), (stride,), padding))


CASES = {
    "merge ragged rows": (jnp.ravel, numbers(7, 4)),
    "merge ragged columns": (jnp.ravel, numbers(3, 29)),
    "divide into few rows": (lambda x: x.reshape(3, 29), numbers(87)),
    "reshape without common factors": (lambda x: x.reshape(2, 5, 7), numbers(7, 1, 10)),
    "reshape keys": (jnp.ravel, jax.random.split(jax.random.key(0), (7, 3))),
    "strided slice": (lambda x: x[3:40:7], numbers(41)),
    "empty slice": (lambda x: lax.slice(x, (5,), (5,)), numbers(41)),
    "pad inside and crop": (lambda x, value: lax.pad(x, value, [(-4, 9, 2)]), numbers(17), np.float32(7)),
    "pad nothing": (lambda x, value: lax.pad(x, value, [(4, 9, 2)]), numbers(0), np.float32(7)),
    "roll": (lambda x: jnp.roll(x, 3), numbers(23, dtype=np.bool_)),
    "flip": (jnp.flip, numbers(23, dtype=np.complex64)),
    "halo over several neighbours": (convolution(rhs_dilation=(4,)), numbers(2, 2, 24), numbers(3, 2, 5)),
    "strided and cropped": (convolution(3, [(-2, 4)]), numbers(2, 2, 41), numbers(3, 2, 4)),
    "transposed": (convolution(1, [(2, 3)], lhs_dilation=(3,)), numbers(2, 2, 13), numbers(3, 2, 4)),
    "many groups": (convolution(feature_group_count=7), numbers(2, 14, 4), numbers(21, 2, 3)),
    "few groups": (convolution(feature_group_count=2), numbers(2, 14, 4), numbers(22, 7, 3)),
    "overlapping pool with ties": (pooling(5, 2, "SAME"), numbers(37) // 6),
    "pool with gaps": (pooling(2, 5, "VALID"), numbers(37)),
    "sum backwards": (partial(lax.cumsum, reverse=True), numbers(14, dtype=np.int32)),
    "running maximum": (lax.cummax, numbers(100)),
}


@pytest.mark.parametrize("num_shards", [5, 12])
@pytest.mark.parametrize("name", CASES)
def test_matches_one_device_exactly(name, num_shards):
    function, *arguments = CASES[name]
    got = split_where_it_acts(function, arguments, num_shards)(*map(partitioned.to_stored, arguments))
    partitioned.assert_all_close(got, partitioned.run_on_one_device(function, arguments), 0, name)


def test_a_cropping_convolution_equals_cropping_and_then_convolving():
    """XLA's CPU kernel gets this one wrong on one device, so it cannot be the reference."""
    x, w = numbers(2, 3, 3, 3), numbers(4, 3, 2, 2)
    wanted = lax.conv(lax.pad(x, np.float32(0), [(0, 0, 0)] * 3 + [(-1, 1, 0)]), w, (1, 1), "VALID")
    cropping = partial(lax.conv_general_dilated, window_strides=(1, 1), padding=[(0, 0), (-1, 1)])
    problem = partitioned.problem_of(cropping, [x, w], {"x": 2})
    for seed in range(4):
        (got,) = partitioned.run_poisoned(partitioned.forced_program(problem, seed), [x, w])
        np.testing.assert_array_equal(got, wanted)


@pytest.mark.parametrize("num_shards", [5, 12])
@pytest.mark.parametrize("length", [1, 3, 8, 9, 30])
def test_dynamic_slices_keep_every_bit_at_every_start(length, num_shards):
    def swap(x, update, start):
        return (
            lax.dynamic_slice_in_dim(x, start, length, allow_negative_indices=False),
            lax.dynamic_update_slice_in_dim(x, update, start, 0, allow_negative_indices=False),
        )

    x, update = numbers(37, 2), numbers(length, 2)
    x[::2, 0], x[::3, 1], update[0] = -0.0, np.nan, -0.0
    with jax.enable_x64():
        run, alone = split_where_it_acts(swap, [x, update, np.int64(0)], num_shards), jax.jit(swap)
        for start in map(np.int64, [*range(-1, 39), 1 << 32, -(1 << 32) + 5]):
            got, wanted = run(x, update, start), alone(x, update, start)
            assert [each.tobytes() for each in got] == [np.asarray(each).tobytes() for each in wanted], start


@pytest.mark.parametrize(("start", "length"), [(0, 30), (1, 35), (9, 3), (20, 9), (33, 9), (-40, 8)])
def test_a_constant_position_is_clamped_like_any_other(start, length):
    def swap(x, update):
        position = (2 * jnp.int32(start) - start, 1)
        return lax.dynamic_slice(x, position, update.shape), lax.dynamic_update_slice(x, update, position)

    partitioned.assert_matches_one_device(swap, numbers(37, 6), numbers(length, 4), rtol=0, seeds=range(3))
