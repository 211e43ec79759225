"""The search against an exact solver, on the same cost model."""

import jax
import jax.numpy as jnp
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.hardware.target import Target
from meshcut.planner.memory_budget import MemoryBudgetSearch
from meshcut.planner.solver import Solver
from tests.planner.exact import optimum
from tests.support.partitioned import problem_of


def array(*shape):
    return jax.ShapeDtypeStruct(shape, jnp.float32)


def mlp_update(x, up, down):
    grads = jax.grad(lambda weights: jnp.square(jnp.tanh(x @ weights[0]) @ weights[1]).sum())((up, down))
    return up - grads[0], down - grads[1]


def layers_update(x, weights):
    def loss(weights):
        return jax.lax.scan(jax.checkpoint(lambda x, w: (jnp.tanh(x @ w), None)), x, weights)[0].sum()

    return weights - jax.grad(loss)(weights)


def attention(x, wq, wk):
    return jax.nn.softmax((x @ wq) @ (x @ wk).T) @ x


def mlp_case(batch):
    weights = [P("x", "y"), P("y", "x")]
    return mlp_update, [array(batch, 1024), array(1024, 4096), array(4096, 1024)], [P("x"), *weights], weights


CASES = {
    "mlp, small batch": mlp_case(32),
    "mlp, middling batch": mlp_case(2048),
    "mlp, large batch": mlp_case(32768),
    "scanned layers": (
        layers_update,
        [array(4096, 1024), array(12, 1024, 1024)],
        [P("x"), P(None, "x", "y")],
        [P(None, "x", "y")],
    ),
    "attention": (
        attention,
        [array(2048, 512), array(512, 512), array(512, 512)],
        [P("x"), P("y"), P(None, "x")],
        [P(None, "y")],
    ),
}


def search_for(name, mesh, target=Target()):
    function, arguments, shardings, out_shardings = CASES[name]
    return Solver(problem_of(function, arguments, mesh, shardings, out_shardings), target)


def gap(search, budget_bytes=None):
    found, best = MemoryBudgetSearch(search).within(budget_bytes), optimum(search, budget_bytes)
    assert found.peak_bytes <= (budget_bytes or found.peak_bytes)
    assert best.seconds <= found.seconds * 1.002, "the exact solver is not exact"
    return found.seconds / best.seconds - 1


@pytest.mark.parametrize("mesh", [{"x": 2, "y": 2}, {"x": 5, "y": 3}], ids=str)
@pytest.mark.parametrize("name", CASES)
def test_within_two_percent_of_the_optimum(name, mesh):
    # Slow links, so that the choices being tested are most of the time and the 2% is not hidden in arithmetic.
    assert gap(search_for(name, mesh, Target(flops_per_s=1e13, memory_bytes_per_s=1e12))) <= 0.02


@pytest.mark.parametrize("name", ["mlp, small batch", "mlp, middling batch"])
def test_within_two_percent_with_three_parts_on_two_kinds_of_link(name):
    assert gap(search_for(name, {"x": 4, "y": 2}, Target.for_machines(2))) <= 0.02


@pytest.mark.parametrize("name", ["mlp, middling batch", "mlp, large batch", "scanned layers"])
@pytest.mark.parametrize("tightness", [0.3, 0.7])
def test_within_two_percent_under_a_cap(name, tightness):
    search = search_for(name, {"x": 2, "y": 2})
    budgeted = MemoryBudgetSearch(search)
    most, least = budgeted.fastest.peak_bytes, budgeted.within(0).peak_bytes
    assert least < most, "this cap would not bind"
    assert gap(search, most - tightness * (most - least)) <= 0.02
