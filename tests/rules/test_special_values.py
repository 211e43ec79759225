"""Rewrites that are right in the real numbers must also be right for zeros, infinities, NaNs and overflow.

Each test is one row of the audit in journal/special-values.md.
"""

import subprocess
import sys

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.hardware.target import Target
from meshcut.rules import decomposition_for, rule_for
from tests.support import native, partitioned

FLOAT8 = [jnp.float8_e5m2, jnp.float8_e4m3fn, jnp.float8_e4m3fnuz, jnp.float8_e5m2fnuz, jnp.float8_e8m0fnu]


def assert_same(function, *arguments, shardings, devices=2, seeds=()):
    """Runs the function with shardings propagated from `shardings`, and under random strategies for each seed."""
    wanted = partitioned.run_on_one_device(function, arguments)
    problem = partitioned.problem_of(function, arguments, {"a": devices}, shardings)
    forced = [partitioned.forced_program(problem, seed) for seed in seeds]
    for program in [partitioned.propagated_program(problem), *forced]:
        partitioned.assert_all_close(partitioned.run_poisoned(program, arguments), wanted, None, "")


def assert_same_with_sums_deferred(function, terms, *others):
    """Device i holds `terms[i]`, and the sum over devices is put off for as long as the rules allow."""

    def of_sum(terms, *others):
        return function(lax.reduce_sum(terms, [0]), *others)

    arguments = [terms, *others]
    problem = partitioned.problem_of(of_sum, arguments, {"a": len(terms)}, [P("a"), *[None] * len(others)])
    got = partitioned.run_poisoned(partitioned.deferring_program(problem), arguments)
    partitioned.assert_all_close(got, partitioned.run_on_one_device(of_sum, arguments), None, "")


def defers_a_sum(function, *arguments):
    (op,) = import_jaxpr(jax.make_jaxpr(function)(*arguments), decomposition_for).ops
    return bool(rule_for(op).linear)


@pytest.mark.parametrize(
    ("function", "terms", "other"),
    [
        pytest.param(lax.div, [1, 0], 0, id="0/0"),
        pytest.param(lax.div, [3, -1], 0, id="inf-inf"),
        pytest.param(lax.mul, [1, 0], -np.inf, id="0*inf"),
        pytest.param(lambda x, y: y * x, [3, -1], np.inf, id="on the right"),
        pytest.param(lax.mul, [1e30, -1e30], 1e30, id="terms overflow"),
        pytest.param(lambda x, _: x / 0.0, [1, 0], 0, id="constant 0"),
        pytest.param(lambda x, _: x * np.inf, [1, 0], 0, id="constant inf"),
        pytest.param(lambda x, _: x * 1e30, [1e30, -1e30], 0, id="large constant"),
        pytest.param(lambda x, _: x / 1e-30, [1e30, -1e30], 0, id="small constant"),
        pytest.param(lambda x, y: jnp.convolve(x, y), [1, 0], np.inf, id="convolution"),
    ],
)
def test_a_sum_is_completed_before_it_is_scaled(function, terms, other):
    assert_same_with_sums_deferred(function, np.float32(terms)[:, None], np.float32([other]))


@pytest.mark.parametrize(
    ("dtype", "terms", "function"),
    [
        pytest.param(np.float16, [4e4, 4e4], lambda x: x.astype(np.float32), id="widened"),
        pytest.param(np.float16, [4e4, -4e4], lambda x: x + x, id="doubled"),
        pytest.param(np.float16, [1e-4, 1e-4], lambda x: x * np.float16(2.5e-4) > 0, id="underflow"),
        pytest.param(np.float32, [3e38, 3e38], lambda x: x.astype(np.float64), id="float64"),
    ],
)
def test_a_sum_overflows_in_its_own_type(dtype, terms, function):
    with jax.enable_x64():
        assert_same_with_sums_deferred(function, np.array(terms, dtype)[:, None])


def test_sums_are_still_deferred_where_that_is_safe():
    """Accumulating `gradient / microbatches` in a loop depends on this, or every trip would need an all-reduce."""
    floats, integers = np.ones(4, np.float32), np.ones(4, np.int32)
    assert defers_a_sum(lambda x: x / 8, floats)
    assert defers_a_sum(lambda x: -0.5 * x, floats.astype(jnp.bfloat16))
    assert defers_a_sum(lambda x: x.astype(np.float32), floats.astype(jnp.bfloat16))
    assert defers_a_sum(lax.mul, integers, integers)


@pytest.mark.processes
@pytest.mark.parametrize("dtype", [*FLOAT8, jnp.bfloat16, np.float16, np.float32])
def test_top_k_never_returns_padding(dtype):
    x = np.float32([1, 2, 0.5, 4, 2, 1, 0.5]).astype(dtype)
    problem = partitioned.problem_of(lambda x: lax.top_k(x, 7), [x], {"a": 2}, [P("a")])
    got = native.run_on_workers(partitioned.propagated_program(problem), [x], Target(), native.shared_workers("native"))
    partitioned.assert_all_close(got, jax.device_get(lax.top_k(x, 7)), 0, "")


def test_top_k_prefers_minus_infinity_and_nan_to_padding():
    x = np.float32([-np.inf, -np.nan, np.nan, -np.inf, 0.0, -0.0, -np.inf])
    assert_same(lambda x: lax.top_k(x, 7), x, shardings=[P("a")], devices=3)


@pytest.mark.parametrize("dtype", FLOAT8)
@pytest.mark.parametrize(
    "function",
    [
        pytest.param(lambda x, i: x[i], id="gather"),
        pytest.param(lambda x, i: x.at[i].set(x[:3]), id="scatter"),
        pytest.param(lambda x, i: lax.dynamic_slice(x, i[:1], [1]), id="one element"),
        pytest.param(lambda x, i: lax.dynamic_slice(x, i[:1], [2]), id="slice"),
    ],
)
def test_elements_of_any_type_survive_being_combined_by_or(function, dtype):
    """float8_e8m0fnu has no zero, so 0.0 becomes its NaN, in which every bit is set."""
    x = np.float32([1, 2, 0.5, 4, 8, 0.25, 16]).astype(dtype)
    assert_same(function, x, np.int32([5, 0, 2]), shardings=[P("a"), None], seeds=range(2))


@pytest.mark.parametrize("dilation", [1, 2])
@pytest.mark.parametrize("place", [0, 3, 7, 11])
def test_padding_in_a_filter_meets_no_input(place, dilation):
    """As in the gradient of a filter, the long filter is split. Zeros in its padding would turn an infinity to NaN."""
    image = np.ones((1, 1, 12), np.float32)
    image[0, 0, place] = np.inf
    taps = np.ones((1, 1, 7 if dilation == 1 else 19), np.float32)

    def convolve(image, taps):
        return lax.conv_general_dilated(image, taps, [2], [(0, 0)], lhs_dilation=[dilation])

    assert_same(convolve, image, taps, shardings=[P(None, None, "a"), None], devices=4)


def test_a_cumulative_product_does_not_multiply_an_infinity_by_complex_one():
    x = np.complex64([complex(np.inf, 0), 2])
    assert_same(lambda x: lax.cumprod(x)[:1].imag, x, shardings=[P("a")])


@pytest.mark.parametrize("devices", [2, 3, 8])
def test_the_initial_value_of_a_reduction_counts_once(devices):
    x = np.arange(20, dtype=np.int32).reshape(4, 5)
    assert_same(lambda x: lax.reduce(x, 3, lax.add, [1]), x, shardings=[P(None, "a")], devices=devices)


def test_a_long_maximum_keeps_its_nan_on_virtual_devices():
    x = np.ones(1 << 14, np.float32)
    x[100] = np.nan
    program = partitioned.propagated_program(partitioned.problem_of(jnp.max, [x], {"a": 2}, [P("a")]))
    assert np.isnan(VirtualMesh(program)(x))


def sprinkled(shape, dtype=np.float32, seed=0):
    """Whole numbers, whose sums are exact in any order, with one of each special value among them."""
    rng = np.random.default_rng(seed)
    values = rng.integers(-1, 2, shape).astype(np.float32)
    values.flat[rng.choice(values.size, 4, replace=False)] = [np.inf, -np.inf, np.nan, -0.0]
    return values.astype(dtype)


def checkpointed_layers(x, weights):
    @jax.checkpoint
    def layer(h, weight):
        return jnp.clip(h @ weight.astype(jnp.bfloat16).astype(np.float32), -1, 1), None

    return jax.grad(lambda x: lax.scan(layer, x, weights * 3.4e38)[0].sum())(x)


ON_WORKERS = {
    "long sums in stages": (lambda x: x.sum(1), [sprinkled((8, 4099))]),
    "column sums as products with ones": (lambda x: x.sum(0), [sprinkled((131, 33))]),
    "column maxima in windows": (lambda x: [x.max(0), x.min(0)], [sprinkled((131, 33))]),
    "products with ragged tiles": (lambda x, w: x @ w, [sprinkled((37, 19)), sprinkled((19, 21), seed=1)]),
    "products that absorb an addition": (lambda x, w: x.T @ x + w, [sprinkled((67, 33)), sprinkled((33, 33), seed=1)]),
    "small products as fused sums": (lambda x, w: x.T @ w, [sprinkled((5, 7)), sprinkled((5, 6), seed=1)]),
    "bfloat16 moved as integers": (lambda x: jnp.pad(x[::-1], 1), [sprinkled((7, 5), jnp.bfloat16)]),
    "narrow reductions in the transport": (
        lambda *xs: [reduce(x, [0]) for x in xs for reduce in (lax.reduce_sum, lax.reduce_max, lax.reduce_prod)],
        [sprinkled((5, 9), jnp.bfloat16), sprinkled((5, 9), np.float16)],
    ),
    "sums that overflow in the transport": (
        lambda *xs: [lax.reduce_sum(x, [0]) for x in xs],
        [np.full((2, 3), jnp.finfo(dtype).max, dtype) for dtype in (jnp.bfloat16, np.float16, np.float32)],
    ),
    "casts moved out of loops": (checkpointed_layers, [sprinkled((9, 4)), np.eye(4, dtype=np.float32)[None]]),
}


@pytest.mark.processes
@pytest.mark.parametrize("name", ON_WORKERS)
def test_kernels_and_transport_keep_special_values(name):
    function, arguments = ON_WORKERS[name]
    shardings = [P("a") if x.shape[0] == arguments[0].shape[0] else None for x in arguments]
    problem = partitioned.problem_of(function, arguments, {"a": 2}, shardings, keeps_activations=True)
    program = partitioned.propagated_program(problem)
    got = native.run_on_workers(program, arguments, Target(), native.shared_workers("native"))
    partitioned.assert_all_close(got, partitioned.run_on_one_device(function, arguments), 0, name)


@pytest.mark.processes
def test_a_slice_folded_into_a_product_clamps_a_huge_unsigned_index():
    def function(stack, index, x):
        return x @ lax.dynamic_index_in_dim(stack, index, keepdims=False)

    arguments = [np.arange(3 * 256.0).reshape(3, 16, 16), np.uint64(1 << 63), np.ones((16, 16))]
    with jax.enable_x64():
        program = partitioned.propagated_program(partitioned.problem_of(function, arguments, {"a": 2}))
        got = native.run_on_workers(program, arguments, Target(), native.shared_workers("native"))
        partitioned.assert_all_close(got, partitioned.run_on_one_device(function, arguments), 0, "")


def test_the_singular_vectors_of_an_infinity_are_nan_and_take_no_time():
    """LAPACK would never return, so this runs in a process of its own."""
    script = """
import jax, numpy as np, meshcut
x = np.random.default_rng(0).normal(size=(2, 5, 5)).astype(np.float32)
x[0, 0, 0] = np.inf
u, s, v = map(np.asarray, meshcut.jit(jax.numpy.linalg.svd, mesh=jax.make_mesh((1,), ("a",)))(x))
assert np.isnan(s[0]).all() and np.allclose(u[1] * s[1] @ v[1], x[1], atol=1e-5)
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=600)
