"""What the planner prices differently on accelerators: overlap, a torus's links, and which collectives exist."""

import itertools
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Link
from meshcut.ir import ArrayType
from meshcut.planner.cost import transfer_seconds
from meshcut.planner.exposure import exposed_fractions
from meshcut.planner.reshard import reshard_path
from meshcut.sharding import Kind, Mesh, Sharding, Transfer
from tests.support.transfers import all_shardings

H100, V4 = TARGETS["h100"], replace(TARGETS["tpu-v4"], inside=Link(1e9, 0))
TORUS = Mesh.of({"z": 8, "y": 8, "x": 8})
X4, X2, X1 = TORUS.sub_axes_of("x")


def exposure_by_shape(target):
    def layers(x, weights):
        return jax.lax.scan(lambda x, w: (jnp.tanh(x @ w) @ w.T, x.T @ x), x, weights)

    traced = trace_function(layers, [jnp.zeros((16, 8)), jnp.zeros((3, 8, 32))], {"a": 2}, None, None)
    problem = Variant.as_written(traced, Mesh.of({"a": 2}), target).problem
    shapes = (problem.nodes[edge.producer].values[edge.producer_port].shape for edge in problem.edges)
    return dict(sorted(zip(shapes, exposed_fractions(problem, target), strict=True)))


def test_weights_and_gradients_move_unseen_inside_the_loop_but_not_outside_it():
    exposure = exposure_by_shape(H100)
    assert exposure[8, 32] == exposure[8, 8] == H100.exposed_fraction < 1
    assert exposure[3, 8, 32] == exposure[3, 8, 8] == exposure[16, 32] == 1


def test_on_cpus_everything_is_exposed():
    assert set(exposure_by_shape(TARGETS["cpu"]).values()) == {1}


@pytest.mark.parametrize(
    ("group", "links"), [((X4, X2, X1), 2), ((X2, X1), 1), ((X1,), 1), ((X4, X2), 1), ((X2,), 0.5), ((X4,), 0.5)]
)
def test_a_group_on_a_torus_is_as_fast_as_the_links_that_it_has_to_itself(group, links):
    gather = Transfer((8000,), Sharding((group,)), Sharding(((),)))
    received_bytes = 8000 - gather.source_shape[0]
    assert transfer_seconds(gather, 1, TORUS, V4) == pytest.approx(received_bytes / (links * 1e9))


def test_gpus_of_one_machine_share_a_fetch_only_if_they_are_in_one_group():
    mesh = Mesh.of({"machine": 4, "gpu": 8})
    across, everyone = (Sharding((sub_axes,)) for sub_axes in (mesh.sub_axes_of("machine"), mesh.sub_axes))
    alone, shared = (
        transfer_seconds(Transfer((1 << 30,), each, Sharding(((),))), 1, mesh, H100) for each in (across, everyone)
    )
    assert alone > 3 * shared


def test_even_reshards_need_no_exchange_of_pieces():
    mesh = Mesh.of({"x": 2, "y": 2, "z": 2})
    for source, destination in itertools.product(list(all_shardings(mesh, 2)), repeat=2):
        path = reshard_path(ArrayType((1024, 1024), np.dtype(np.float16)), source, destination, mesh, H100)
        assert Kind.EXCHANGE not in [step.kind for step in path], (source, destination)
