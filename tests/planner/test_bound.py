"""Checks that the lower bound behind `optimality_gap` never exceeds the truth."""

import dataclasses
import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Link, Target
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.prices import _maximise_last
from meshcut.planner.solver import MOST_TRACKED, Solver
from tests.planner.exact import optimum
from tests.planner.test_optimality import CASES, search_for
from tests.support.partitioned import problem_of
from tests.support.strategies import random_strategies, relaxed_edge_seconds

SIZES = (1, 2, 3, 6, 64, 100, 512, 2048)
MESHES = (*[{"x": 2, "y": 2}, {"x": 4}, {"x": 3, "y": 2}, {"x": 5}] * 3, {"x": 4, "y": 2})
FAST_DEVICES = Target(flops_per_s=1e13, memory_bytes_per_s=1e12)
LINKS = {
    "uniform": FAST_DEVICES,
    "machines of two": Target.for_machines(2),
    "machines of four": Target.for_machines(4),
    "no latency": dataclasses.replace(FAST_DEVICES, devices_per_machine=2, inside=Link(4e9, 0), between=Link(1e9, 0)),
    "GPUs": dataclasses.replace(TARGETS["h100"], devices_per_machine=2),
    "a torus": TARGETS["tpu-v4"],
}
OPERATIONS = (
    lambda x, w: x @ w @ w.T,
    lambda x, w: x @ w,
    lambda x, w: x.T @ x,
    lambda x, w: x - x.max(1, keepdims=True),
    lambda x, w: x * x.sum(0),
    lambda x, w: x.reshape(x.shape[::-1]),
    lambda x, w: jnp.cumsum(x, 0),
    lambda x, w: jnp.pad(x, ((1, 0), (0, 0)))[:-1] + x,
    lambda x, w: jnp.sort(x, 1),
    lambda x, w: jax.lax.scan(lambda total, _: (total + x @ w, None), x @ w, length=3)[0],
)


def small_problem(rng: random.Random) -> Solver:
    """Draws an operation or two on arrays of any size, with any annotations, on any kind of network."""
    mesh, (rows, inner, columns) = rng.choice(MESHES), rng.choices(SIZES, k=3)
    first, last = rng.choice(OPERATIONS), rng.choice([jnp.tanh, jnp.transpose, lambda x: x])

    def annotation():
        return rng.choice([None, P(*rng.sample([None, None, *mesh], 2))])

    shapes = [jax.ShapeDtypeStruct(shape, np.float32) for shape in ((rows, inner), (inner, columns))]
    problem = problem_of(lambda x, w: last(first(x, w)), shapes, mesh, [annotation(), annotation()], [annotation()])
    return Solver(problem, rng.choice([*LINKS.values()]), most_tracked=rng.choice([MOST_TRACKED, MOST_TRACKED, 1]))


@pytest.mark.parametrize("seed", range(10))
def test_the_bound_never_exceeds_the_exact_optimum_of_twenty_small_problems(seed):
    rng, gaps = random.Random(seed), []
    for _ in range(20):
        search = MemoryBudgetSearch(small_problem(rng))
        most_bytes, least_bytes = search.fastest.peak_bytes, search.within(0).peak_bytes
        budget_bytes = rng.uniform(least_bytes, most_bytes) + 1
        if rng.random() < 0.5 or search.solver.problem.mesh.size == 8:  # There a cap takes HiGHS minutes.
            budget_bytes = None
        search.within(budget_bytes)
        best_s = optimum(search.solver, budget_bytes, tolerance=1e-7).seconds
        assert search.least_seconds(budget_bytes) <= best_s * (1 + 1e-5)
        gaps.append(1 - search.least_seconds(budget_bytes) / best_s)
    assert sorted(gaps)[5] < 0.01, "a bound of zero would pass too"


@pytest.mark.parametrize("links", LINKS)
@pytest.mark.parametrize("mesh", [{"x": 4, "y": 2}, {"x": 6, "y": 4}, {"x": 64, "y": 8}], ids=str)
def test_no_edge_costs_more_in_the_relaxation_than_it_really_does(mesh, links):
    """The relaxation restates the cost of a reshard, so a change to one of the two could make the bound false."""
    rng = random.Random(0)
    for name in CASES:
        solver = search_for(name, mesh, dataclasses.replace(LINKS[links], memory_bytes_per_s=1e30))
        for _ in range(20):
            choice = solver.choice_of(random_strategies(solver.problem, rng))
            relaxed, true = (
                np.array(relaxed_edge_seconds(solver, choice)),
                np.array(solver.measure(choice).edge_seconds),
            )
            assert np.all(relaxed <= true * (1 + 1e-9)) and relaxed.any()


def test_a_plan_reports_its_gap_and_a_replay_reports_the_same():
    function, arguments, shardings, _ = CASES["mlp, middling batch"]
    plan = meshcut.jit(function, {"x": 2, "y": 2}, tuple(shardings)).plan(*arguments)
    assert 0 <= plan.optimality_gap == plan.compiled.bundle.figures["optimality_gap"] < 0.02
    assert "No other sharding" in str(plan)
    again = meshcut.compiler.compile_function(
        function,
        arguments,
        {"x": 2, "y": 2},
        tuple(shardings),
        None,
        meshcut.compiler.Options(replay=plan.compiled.plan_file),
    )
    assert again.bundle.optimality_gap == plan.optimality_gap


def test_the_linear_program_for_prices_agrees_with_a_library():
    from scipy.optimize import linprog

    rng = np.random.default_rng(0)
    for _ in range(50):
        count, unknowns = rng.integers(1, 12, 2)
        rows = np.block([[rng.integers(-3, 3, (count, unknowns)), np.ones((count, 1))], [np.ones(unknowns), 0]])
        limits = np.array([*rng.integers(0, 3, count), 1.0])
        found = np.array(_maximise_last(rows, limits))
        assert np.all(rows @ found <= limits + 1e-9)
        assert found[-1] == pytest.approx(linprog([0] * unknowns + [-1], rows, limits).x[-1], abs=1e-9)
