"""A partial sum of floats is at least float32, and is rounded once, whether devices or a loop's trips hold its terms.

In each case the terms nearly cancel. Shares that were rounded to bfloat16 would be far off, and in float16 overflow.
"""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import tpu as pltpu
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler.proposals.microbatches import with_microbatches
from meshcut.hardware.target import Link, Target
from meshcut.planner.explain.traffic import reshard_bytes
from meshcut.planner.solver import Solver
from meshcut.spmd import Compute, Reshard
from meshcut.spmd.lowering import lower
from meshcut.spmd.traffic import traffic
from tests.passes.support import as_written
from tests.support.partitioned import (
    assert_all_close,
    assert_matches_one_device,
    deferring_program,
    outline,
    planned_program,
    problem_of,
    propagated_program,
    run_poisoned,
)

ROWS, COLUMNS = 256, 16
HALVES = np.arange(ROWS) < ROWS // 2
ALTERNATE = np.arange(ROWS) % 2 == 0
"""Devices hold runs of rows, and trips every other row."""
NARROW = pytest.mark.parametrize("dtype", [jnp.bfloat16, np.float16])


def opposed(is_positive, dtype):
    """Returns rows of inputs and of gradients, where the gradients of some rows pull against those of the others."""
    rng = np.random.default_rng(0)
    x = np.tile(rng.uniform(1, 2, COLUMNS), (ROWS, 1))
    g = 8 * rng.normal(size=(ROWS, COLUMNS)) + np.where(is_positive, 700, -700)[:, None]
    return x.astype(dtype), g.astype(dtype)


def assert_is_rounded_once(got, function, arguments, story=""):
    exact = jax.jit(function)(*(each.astype(np.float32) for each in arguments))
    dtype = arguments[0].dtype
    assert_all_close(got, [np.asarray(exact).astype(dtype)], 2 * float(jnp.finfo(dtype).eps), story)


def matmul(x, g):
    return x.T @ g


def total(x, g):
    return lax.reduce_sum(g, (0,))


def convolution(x, g):
    forward = lambda w: lax.conv(x.reshape(ROWS, 2, 8), w, (1,), "SAME")  # noqa: E731
    return jax.vjp(forward, jnp.zeros((2, 2, 3), x.dtype))[1](g.reshape(ROWS, 2, 8))[0]


def ragged(x, g):
    forward = lambda w: lax.ragged_dot(x, w, jnp.array([ROWS, 0]))  # noqa: E731
    return jax.vjp(forward, jnp.zeros((2, COLUMNS, COLUMNS), x.dtype))[1](g)[0]


def scatter(x, g):
    return jnp.zeros((3, COLUMNS), g.dtype).at[(x[:, 0] > 0).astype(np.int32)].add(g)


def kernel_call(kernel, x, g, scratch=()):
    rows, whole = pl.BlockSpec((ROWS // 4, COLUMNS), lambda i: (i, 0)), pl.BlockSpec((COLUMNS,) * 2, lambda i: (0, 0))
    result = jax.ShapeDtypeStruct((COLUMNS, COLUMNS), x.dtype)
    specs = {"grid": (4,), "in_specs": [rows, rows], "out_specs": whole, "scratch_shapes": scratch}
    return pl.pallas_call(kernel, result, **specs, interpret=True)(x, g)


def kernel_with_scratch(x, g):
    def kernel(x, g, out, acc):
        pl.when(pl.program_id(0) == 0)(lambda: acc.__setitem__(..., jnp.zeros_like(acc)))
        acc[...] += jnp.dot(x[...].T, g[...], preferred_element_type=np.float32)
        pl.when(pl.program_id(0) == 3)(lambda: out.__setitem__(..., acc[...].astype(out.dtype)))

    return kernel_call(kernel, x, g, [pltpu.VMEM((COLUMNS, COLUMNS), np.float32)])


def kernel_in_place(x, g):
    def kernel(x, g, out):
        pl.when(pl.program_id(0) == 0)(lambda: out.__setitem__(..., jnp.zeros_like(out)))
        out[...] = (out[...] + jnp.dot(x[...].T, g[...], preferred_element_type=np.float32)).astype(out.dtype)

    return kernel_call(kernel, x, g)


@NARROW
@pytest.mark.parametrize(
    "function", [matmul, total, convolution, ragged, scatter, kernel_with_scratch, kernel_in_place]
)
def test_shares_of_devices_are_not_rounded(function, dtype):
    arguments = opposed(HALVES, dtype)
    program = propagated_program(problem_of(function, arguments, {"x": 2}, [P("x")] * 2, [P()]))
    assert any(array.sharding.partial for each in program.main.walk() for array in each.results)
    assert_is_rounded_once(run_poisoned(program, arguments), function, arguments, outline(program))


def test_shares_stay_wide_through_linear_operations():
    def function(g):
        totals = lax.reduce_sum(g, (0,))
        return jnp.cumsum(jnp.pad((totals * 0.75 + 1).reshape(4, 4).T[::-1], 1) / 3, 0)

    _, g = opposed(HALVES, jnp.bfloat16)
    program = deferring_program(problem_of(function, [g], {"x": 2}, [P("x")]))
    assert [each for each in program.main.walk() if isinstance(each, Compute)][-1].results[0].sharding.partial
    assert_is_rounded_once(run_poisoned(program, [g]), function, [g], outline(program))


@NARROW
def test_the_totals_of_a_split_cumulative_sum_are_not_rounded(dtype):
    def function(g):
        return lax.cumsum(g)[-1]

    _, g = opposed(HALVES, dtype)
    program = propagated_program(problem_of(function, [g], {"x": 2}, [P("x")]))
    assert_is_rounded_once(run_poisoned(program, [g]), function, [g], outline(program))


def test_shares_of_a_product_do_not_overflow():
    x = np.array([256, 512, 1 / 256, 1 / 256], np.float16)
    program = propagated_program(problem_of(lambda x: lax.reduce_prod(x, (0,)), [x], {"x": 2}, [P("x")]))
    assert run_poisoned(program, [x]) == [2]


def test_a_scatter_does_not_stall_where_it_is_not_split():
    def count(ones, indices):
        return jnp.zeros(2, ones.dtype).at[indices].add(ones)

    arguments = np.ones(1024, jnp.bfloat16), np.zeros(1024, np.int32)
    (got,) = run_poisoned(planned_program(problem_of(count, arguments, {"x": 1})), arguments)
    assert got.tolist() == [1024, 0]  # In bfloat16, 256 + 1 is 256.


def shared_weights(x, g):
    """Adds up a gradient in a scan's carry, as for weights that all layers share."""
    return lax.scan(lambda sofar, _: (sofar * 0.5 + x.T @ g, None), jnp.ones((COLUMNS,) * 2, x.dtype), length=2)[0]


@NARROW
@pytest.mark.parametrize("function", [matmul, total, convolution, scatter, shared_weights])
def test_shares_of_microbatches_are_not_rounded(function, dtype):
    arguments = opposed(ALTERNATE, dtype)
    program = with_microbatches(as_written(function, *arguments), 2).candidate(None).lower().program
    assert_is_rounded_once(run_poisoned(program, arguments), function, arguments, outline(program))


@pytest.mark.parametrize("is_shared", [False, True])
def test_shares_of_a_pipelines_microbatches_are_not_rounded(is_shared):
    def gradient(w, x, g):
        def layers(w):
            return lax.scan(lambda x, row: (x + x @ (w[0] if is_shared else row), None), x, w)[0]

        return jax.vjp(layers, w)[1](g)[0]

    arguments = np.zeros((2, COLUMNS, COLUMNS), jnp.bfloat16), *opposed(ALTERNATE, jnp.bfloat16)
    with meshcut.jit(gradient, {"x": 2}, (None, P("x"), P("x")), stages=2, microbatches=2) as staged:
        assert_is_rounded_once([np.asarray(staged(*arguments))], gradient, arguments)


@pytest.mark.parametrize("target", ["h100", "tpu-v4"])
def test_accelerators_add_in_float32(target):
    """Their collectives add in the type that they are given, and round at every hop."""
    arguments = opposed(HALVES, jnp.bfloat16)
    mesh = jax.make_mesh((4,), ("x",), devices=jax.devices()[:4])
    split = meshcut.jit(matmul, mesh, P("x"), P(), target=target)
    assert_is_rounded_once([np.asarray(split(*arguments))], matmul, arguments)


def test_a_sum_is_wide_only_while_it_is_partial_and_the_planner_knows():
    size, target = 1024, Target(inside=Link(1e9, 0), between=Link(1e9, 0))
    square = jax.ShapeDtypeStruct((size, size), jnp.bfloat16)
    whole = propagated_program(problem_of(jnp.matmul, [square] * 2, {"x": 4}, [P("x"), P()]))
    assert {array.type.dtype for each in whole.main.walk() for array in each.results} == {square.dtype}

    tall = jax.ShapeDtypeStruct((64 * size, size), jnp.bfloat16)
    solver = Solver(problem_of(matmul, [tall] * 2, {"x": 4}, [P("x")] * 2, [P()]), target)
    solution = solver.solve(solver.seeds(), None, sweeps=2)
    program = lower(solver.problem.sharded(solver.strategies(solution.choice), target), overlaps=False)
    steps = [step for each in program.main.walk() if isinstance(each, Reshard) for step in each.transfers]
    assert [(step.kind.value, dtype.name) for step, dtype in steps] == [
        ("reduce_scatter", "float32"),
        ("all_gather", "bfloat16"),
    ]
    sent_bytes = (4 + 2) * size * size * 3 // 4
    assert traffic(program, target).sent_bytes == reshard_bytes(solver, solution.choice) == sent_bytes
    assert solution.reshard_seconds == pytest.approx(sent_bytes / 1e9, rel=0.1)
    assert 4 * size * size in solver.measure(solution.choice).port_bytes


@pytest.mark.parametrize(
    ("left", "right", "result"),
    [
        (np.int8, jnp.int4, np.int16),
        (np.float32, np.float32, np.int32),
        (jnp.bfloat16, jnp.bfloat16, np.int32),
        (jnp.float8_e4m3fn, jnp.float8_e4m3fn, jnp.bfloat16),
    ],
)
def test_a_matmul_of_mixed_types_converts_only_its_complete_result(left, right, result):
    def function(a, b):
        return lax.dot(a.astype(left), b.astype(right), preferred_element_type=result)

    a, b = np.full((2, 6), 1.5, np.float32), np.full((6, 2), 1.5, np.float32)
    assert_matches_one_device(function, a, b, mesh={"x": 3, "y": 2})
