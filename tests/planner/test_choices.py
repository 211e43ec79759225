"""Optimisations that are outcomes of the search. Each is checked in the program, and for the right answer."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.hardware.target import Target
from meshcut.planner import repeats
from meshcut.planner.solver import Solver
from meshcut.sharding import Mesh
from meshcut.spmd import Compute, Reshard
from meshcut.spmd.traffic import sendings, traffic
from tests.support.partitioned import assert_all_close, planned_program, problem_of, run_on_one_device, run_poisoned


def array(*shape):
    return jax.ShapeDtypeStruct(shape, jnp.float32)


def products_in(program):
    return sum(isinstance(each, Compute) and each.op.name == "dot_general" for each in program.main.walk())


def layer(x, w):
    return x + jnp.tanh(jnp.tanh(x @ w) @ w.T)


def scanned_gradient(x, weights):
    return jax.grad(lambda ws: jax.lax.scan(jax.checkpoint(lambda x, w: (layer(x, w), None)), x, ws)[0].sum())(weights)


def unrolled_gradient(x, weights):
    def loss(weights):
        y = x
        for w in weights:
            y = jax.checkpoint(layer)(y, w)
        return jnp.square(y).sum()

    return jax.grad(loss)(weights)


@pytest.mark.parametrize(("gradient", "repeated"), [(scanned_gradient, 2), (unrolled_gradient, 6)])
def test_spare_memory_keeps_products_and_changes_no_result(gradient, repeated):
    rng = np.random.default_rng(0)
    arguments = [rng.normal(size=shape).astype(np.float32) / 16 for shape in ((10, 128), (3, 128, 128))]
    recomputing, keeping = (
        planned_program(problem_of(gradient, arguments, {"x": 3}, [P("x"), None], keeps_activations=keeps))
        for keeps in (False, True)
    )
    assert products_in(keeping) == products_in(recomputing) - repeated
    assert_all_close(run_poisoned(keeping, arguments), run_on_one_device(gradient, arguments), None, "")


def test_products_of_different_scans_over_different_data_are_not_confused():
    def gradient(x, weights):
        return scanned_gradient(x, weights) + scanned_gradient(x, weights[::-1] * 2) + scanned_gradient(x * 3, weights)

    rng = np.random.default_rng(1)
    arguments = [rng.normal(size=shape).astype(np.float32) / 16 for shape in ((4, 128), (3, 128, 128))]
    program = planned_program(problem_of(gradient, arguments, {"x": 2}, keeps_activations=True))
    assert_all_close(run_poisoned(program, arguments), run_on_one_device(gradient, arguments), None, "")


def test_small_independent_reductions_share_one_collective():
    def norms(*leaves):
        return [jnp.sqrt(jnp.square(leaf).sum()) for leaf in leaves]

    program = planned_program(problem_of(norms, [array(4096, 512)] * 20, {"x": 8}, [P("x")] * 20))
    assert traffic(program, Target()).collectives == 1
    assert len(list(sendings(program, Target()))) == 20


def test_large_gathers_are_not_bucketed_and_so_are_not_all_held_at_once():
    def chain(x, *weights):
        for w in weights:
            x = jnp.tanh(x @ w)
        return x

    arguments = [array(1 << 20, 2048), *[array(2048, 2048)] * 6]
    program = planned_program(problem_of(chain, arguments, {"x": 8}, [P("x")] * 7, [P("x")]))
    assert [len(each.operands) for each in program.main.walk() if isinstance(each, Reshard)] == [1] * 6


def test_unrolled_layers_are_solved_once(monkeypatch):
    monkeypatch.setattr(repeats, "SOLVED_SEPARATELY_UP_TO", 0)

    def distinct_sites(layers):
        weights = [array(256, 256)] * layers
        return len(Solver(problem_of(unrolled_gradient, [array(1024, 256), weights], {"x": 4}), Target()).nodes)

    assert distinct_sites(24) == distinct_sites(48)


def test_heavy_traffic_stays_inside_machines():
    """At this size the best plan splits the hidden units over one axis. It should be the one inside machines."""

    def mlp(x, up, down):
        return jnp.tanh(x @ up) @ down

    mesh, arguments = {"x": 4, "y": 4}, [array(16384, 1024), array(1024, 8192), array(8192, 1024)]
    for outer, inner in ("xy", "yx"):
        target = Target.for_machines(4)
        target = Target(4, target.inside, target.between, inner_axis=inner)
        problem = problem_of(mlp, arguments, mesh, [P((outer, inner))] * 3, [P((outer, inner))])
        reduced = {
            sub_axis
            for each in sendings(planned_program(problem, target), target)
            for sub_axis in each.transfer.reduced
        }
        assert reduced and reduced <= set(Mesh.of(mesh).sub_axes_of(inner))
