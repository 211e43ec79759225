"""The lowering for accelerators, on virtual CPU devices against NumPy, and as the StableHLO that it exports."""

import re
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends import mlir
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.accelerator.traffic import sent_bytes
from meshcut.backends.xla import axes
from meshcut.backends.xla.tiled import TiledCollectives
from meshcut.hardware import TARGETS
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, Transfer
from tests.support.transfers import all_shardings, check_routes_on_jax

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.sub_axes
ONE_MACHINE, TWO_MACHINES = (replace(TARGETS["h100"], devices_per_machine=count) for count in (12, 6))


def check(moves, over_gloo=False):
    routes = [(transfer, [transfer], jnp.dtype(dtype)) for transfer, dtype in moves]
    check_routes_on_jax(routes, MESH, backend=TiledCollectives(MESH, TWO_MACHINES, "cpu", over_gloo))


def some_transfers(kind, shape, count):
    shardings = list(all_shardings(MESH, len(shape), partial=True))
    pairs = ((old, new) for old in shardings for new in shardings if set(new.partial) <= set(old.partial))
    of_kind = [transfer for old, new in pairs if (transfer := Transfer(shape, old, new)).kind is kind]
    return [of_kind[index] for index in np.random.default_rng(0).choice(len(of_kind), count)]


def exported(transfer, dtype, trips=1, target=ONE_MACHINE):
    def move(block):
        collectives = TiledCollectives(MESH, target, "cuda")
        step = lambda _, rows: (None, collectives.transfer(collectives.start(), [(transfer, rows)])[1])  # noqa: E731
        return jax.lax.scan(step, None, block)[1]

    stack = jax.ShapeDtypeStruct((MESH.size, trips, *transfer.source_shape), dtype, sharding=axes.stacked(MESH))
    return AcceleratorPlatform(TARGETS["h100"]).lower(axes.on_stacks(move, axes.stacked(MESH)), [stack], 0).module


@pytest.mark.parametrize("kind", [kind for kind in Kind if kind is not Kind.SLICE])
@pytest.mark.parametrize("shape", [(12, 12, 12), (7, 1, 10)])
def test_each_kind_where_several_dimensions_change(kind, shape):
    check([(transfer, jnp.bfloat16) for transfer in some_transfers(kind, shape, 15)])


@pytest.mark.parametrize("over_gloo", [False, True])
@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "complex64", "int8", "bool"])
def test_every_reduction(dtype, over_gloo):
    sources = [Sharding(((), (Z,)), (X, Y), reduce_op) for reduce_op in ReduceOp]
    pairs = [(old, new) for old in sources for new in (replace(old, partial=()), Sharding(((Y, X), (Z,))))]
    check([(Transfer((7, 5), old, new), dtype) for old, new in pairs], over_gloo)


@pytest.mark.parametrize("kind", [Kind.ALL_GATHER, Kind.REDUCE_SCATTER, Kind.ALL_TO_ALL, Kind.ALL_REDUCE])
def test_a_transfer_is_one_collective_in_its_own_dtype_with_groups_in_mesh_order(kind):
    for transfer in some_transfers(kind, (12, 12), 6):
        if transfer.source.reduce_op is ReduceOp.SUM:
            module = exported(transfer, jnp.bfloat16)
            (collective,) = mlir.operations(module, f"stablehlo.{kind.value}")
            assert not re.search(r"xf32>|xui16>", str(module))
            assert (np.diff(np.array(collective.attributes["replica_groups"])) > 0).all()


def test_a_gather_in_mesh_order_moves_nothing_locally():
    module = exported(Transfer((8, 12), Sharding(((), (X, Y))), Sharding(((), ()))), jnp.bfloat16)
    assert "all_gather_dim = 1" in str(module) and not mlir.operations(module, "stablehlo.transpose")


@pytest.mark.parametrize(
    ("source", "destination", "elements"),
    [
        (Sharding(((X, Y),)), Sharding(((),)), 20),
        (Sharding(((),), (X, Y)), Sharding(((X, Y),)), 20),
        (Sharding(((),), (X, Y)), Sharding(((),)), 40),
        (Sharding(((X,),)), Sharding(((Z,),)), 12),
    ],
)
def test_the_bytes_of_a_module_count_every_trip(source, destination, elements):
    assert sent_bytes(exported(Transfer((24,), source, destination), jnp.bfloat16, trips=5), MESH.size) == 10 * elements
