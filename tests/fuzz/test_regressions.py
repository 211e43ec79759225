"""Checks small cases of the faults that the program fuzzer has found (journal/fuzzing.md)."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.compiler import compile_function
from meshcut.hardware.target import Link, Target
from tests.support.partitioned import assert_all_close, forced_program, problem_of, run_on_one_device, run_poisoned


@pytest.mark.parametrize("seed", [9, 22, 27, 29, 34, 53])
def test_replicas_get_the_same_bits_from_an_exchange(seed):
    """Running it checks that they agree."""

    def function(x):
        return lax.lgamma(jnp.minimum(abs(x), 4) + 1)

    x = np.random.default_rng(0).integers(-4, 5, (3, 7, 3)).astype(np.float32)
    program = forced_program(problem_of(function, [x], {"x": 8}), seed, Target(1, Link(1e9, 0), Link(1e8, 0)))
    assert_all_close(run_poisoned(program, [x], disturb=None), run_on_one_device(function, [x]), None, "")


def test_an_operation_whose_parameters_are_numpy_integers():
    def function(x):
        return lax.slice(x, [np.int64(3000)], [np.int64(60000)], [np.int64(2)])

    assert compile_function(function, [np.ones(1 << 16, np.float32)], {"a": 3}, (P("a"),), P("a")).sent_bytes > 0


def test_a_reduce_scatter_of_what_a_branch_returns():
    """XLA crashed while it compiled this."""

    def function(x, votes, indices, updates, other):
        numbers = lax.ScatterDimensionNumbers((1,), (0,), (0, 2), (1,), (1,))
        branches = [lambda: lax.scatter_add(x, indices, updates, numbers, mode="drop"), lambda: other]
        return lax.switch(jnp.maximum(votes.sum() % 5 - 2, 0), [*branches, lambda: jnp.zeros_like(other)])

    rng = np.random.default_rng(0)
    types = {(13, 24, 1): complex, (12, 2): np.int32, (5, 24, 2): np.uint8, (5, 1, 24): complex}
    arrays = [rng.integers(0, 4, shape).astype(dtype) for shape, dtype in types.items()]
    arrays.append(-arrays[0])
    with jax.enable_x64():
        program = forced_program(
            problem_of(function, arrays, {"x": 8, "z": 2}), 0, Target(1, Link(1e9, 0), Link(1e8, 0))
        )
        assert_all_close(run_poisoned(program, arrays, disturb=None), run_on_one_device(function, arrays), 0, "")


@pytest.mark.parametrize("seed", [0, 1])
def test_an_fft_beside_a_triangular_solve(seed):
    """XLA gave the FFT's operand a column-major layout, as the solve has, and the FFT then refused to run."""

    def function(signals, matrices, vectors, other):
        spectra = jnp.fft.rfft(signals)
        solved = lax.linalg.triangular_solve(matrices, vectors, lower=True, transpose_a=True)
        return spectra, solved.transpose(2, 0, 1, 3), other.sum(1)

    rng = np.random.default_rng(0)
    arrays = [
        rng.uniform(1, 2, shape).astype(np.float32)
        for shape in [(7, 6, 6, 6), (7, 9, 3, 3), (7, 9, 4, 3), (12, 4, 16, 1)]
    ]
    out_shardings = [P(P.UNCONSTRAINED, None, "x", None), None, P(None, "x", None)]
    problem = problem_of(function, arrays, {"x": 2, "y": 5}, None, out_shardings)
    program = forced_program(problem, seed, Target(6, Link(1e9, 5e-6), Link(1e8, 5e-6)))
    assert_all_close(run_poisoned(program, arrays, disturb=None), run_on_one_device(function, arrays), None, "")
