"""Checks the shortcuts that keep the planner quick on large problems."""

import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_function
from meshcut.hardware.target import Target
from meshcut.planner import repeats
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.mixture import Mixture
from meshcut.planner.solver import Solver
from meshcut.sharding import Mesh
from tests.support.strategies import random_strategies

MESH = {"data": 2, "model": 2}


def problem_of(function, *arguments):
    traced = trace_function(function, arguments, MESH, None, None)
    return Variant.as_written(traced, Mesh.of(MESH), Target()).problem


def test_the_kinds_of_node_do_not_grow_with_the_rows_of_a_stack(monkeypatch):
    monkeypatch.setattr(repeats, "SOLVED_SEPARATELY_UP_TO", 0)

    def kinds(rows):
        leaves = [jax.ShapeDtypeStruct((8, 8), np.float32)] * rows
        problem = problem_of(lambda leaves: jnp.stack([jnp.tanh(each) for each in leaves]), leaves)
        return len(set(repeats.representatives(problem)))

    assert kinds(12) == kinds(4)


@pytest.mark.parametrize("seed", range(5))
def test_a_mixture_costs_what_the_solver_says(seed):
    def function(x, weights):
        for w in weights:
            x = jnp.tanh(x @ w)
        return x

    square, rng = jax.ShapeDtypeStruct((16, 16), np.float32), random.Random(seed)
    solver = Solver(problem_of(function, square, [square] * 8), Target())
    first, second = (solver.choice_of(random_strategies(solver.problem, rng)) for _ in range(2))
    base = solver.evaluate(first)
    other = solver.evaluate([rng.choice(pair) for pair in zip(first, second, strict=True)])
    groups = MemoryBudgetSearch(solver)._changed_groups(base, other)
    assert len(groups) > 1
    mixture, current = Mixture(solver, base, other), base
    for group in groups:
        mixed = solver.evaluate([other.choice[n] if n in group else each for n, each in enumerate(current.choice)])
        assert mixture.saved_s(group) == pytest.approx(current.seconds - mixed.seconds, abs=1e-12 * base.seconds)
        mixture.take_if_it_fits(group, mixed.peak_bytes - 1)
        assert mixture.choice == current.choice
        mixture.take_if_it_fits(group, mixed.peak_bytes)
        assert mixture.choice == mixed.choice
        current = mixed
