"""The lowering for accelerators, on virtual CPU devices against NumPy, and as the StableHLO that it exports."""

import itertools
import re
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends import mlir
from meshcut.backends.accelerator.platform import AcceleratorPlatform
from meshcut.backends.jax import axes, renumbering
from meshcut.backends.jax.tiled import TiledCollectives
from meshcut.backends.jax.traffic import sent_bytes
from meshcut.hardware.catalogue import TARGETS
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, Transfer
from tests.support.partitioned import QUICK_COMPILE
from tests.support.transfers import all_shardings, assert_delivered, draw_terms, source_blocks

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.sub_axes
WHOLE = Sharding.replicated(2)
ONE_MACHINE, TWO_MACHINES = (replace(TARGETS["h100"], devices_per_machine=count) for count in (12, 6))


def check(moves, target=TWO_MACHINES, over_gloo=False):
    """Moves all the blocks in one bucket, so that those which can share a collective do."""
    rng, collectives = np.random.default_rng(0), TiledCollectives(MESH, target, "cpu", over_gloo)
    transfers, sharding = [transfer for transfer, _ in moves], axes.stacked(MESH, jax.devices()[: MESH.size])
    terms = [draw_terms(transfer, jnp.dtype(dtype), rng) for transfer, dtype in moves]

    def move(*blocks):
        return collectives.transfer(collectives.start(), list(zip(transfers, blocks, strict=True)))[1]

    stacks = jax.device_put([source_blocks(*each, MESH) for each in zip(transfers, terms, strict=True)], sharding)
    results = jax.jit(axes.on_stacks(move, sharding), compiler_options=QUICK_COMPILE)(*stacks)
    for each in zip(transfers, terms, jax.device_get(results), strict=True):
        assert_delivered(*each, MESH)


def some_transfers(kind, shape, count):
    shardings = list(all_shardings(MESH, len(shape), partial=True))
    pairs = ((old, new) for old in shardings for new in shardings if set(new.partial) <= set(old.partial))
    of_kind = [transfer for old, new in pairs if (transfer := Transfer(shape, old, new)).kind is kind]
    return [of_kind[index] for index in np.random.default_rng(0).choice(len(of_kind), count)]


def first_group(collective):
    """Returns the devices that communicate with device 0, in order. JAX 0.12 gives them by the names of their axes."""
    groups, by_name = (
        collective.attributes["replica_groups"],
        dict(zip(axes.all_names(MESH), MESH.sub_axes, strict=True)),
    )
    named = [by_name[name] for name in re.findall(r'name = "(.*?)"', str(groups))]
    steps = [range(0, each.size * each.stride, each.stride) for each in named]
    return list(map(sum, itertools.product(*steps))) if named else np.array(groups)[0].tolist()


def exported(transfer, dtype, trips=1, target=ONE_MACHINE, copies=1):
    def move(block):
        collectives = TiledCollectives(MESH, target, "cuda")
        step = lambda _, rows: (None, collectives.transfer(collectives.start(), [(transfer, rows)] * copies)[1])  # noqa: E731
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
    check([(Transfer((7, 5), old, new), dtype) for old, new in pairs], over_gloo=over_gloo)


@pytest.mark.parametrize("kind", [Kind.ALL_GATHER, Kind.REDUCE_SCATTER, Kind.ALL_TO_ALL, Kind.ALL_REDUCE])
def test_a_transfer_travels_in_its_own_dtype_with_groups_in_mesh_order(kind):
    for transfer in some_transfers(kind, (12, 12), 6):
        if transfer.source.reduce_op is ReduceOp.SUM:
            module = exported(transfer, jnp.bfloat16)
            found = mlir.operations(module, f"stablehlo.{kind.value}")
            assert not re.search(r"xf32>|xui16>", str(module))
            assert found and all((np.diff(first_group(each)) > 0).all() for each in found)


@pytest.mark.parametrize("kind", [Kind.ALL_GATHER, Kind.REDUCE_SCATTER])
@pytest.mark.parametrize("name", ["h100", "tpu-v6e"])
@pytest.mark.parametrize("shape", [(12, 24), (5, 7)])
def test_a_bucket_of_matrices_across_machines(kind, name, shape):
    target = replace(TARGETS[name], devices_per_machine=2)
    check([(transfer, jnp.float32) for transfer in some_transfers(kind, shape, 30)], target)


@pytest.mark.parametrize("kind", [Kind.ALL_GATHER, Kind.REDUCE_SCATTER])
@pytest.mark.parametrize("shape", [(12, 24), (11, 7)])
def test_large_blocks_are_renumbered_at_their_small_end(monkeypatch, kind, shape):
    monkeypatch.setattr(renumbering, "SMALLEST_BYTES", 0)
    monkeypatch.setattr(renumbering, "LEAST_RATIO", 0)
    check([(transfer, jnp.float32) for transfer in some_transfers(kind, shape, 30)])
    module = exported(Transfer((24, 5), Sharding(((X, Y, Z), ())), WHOLE), jnp.bfloat16, 1, TWO_MACHINES, 3)
    assert len(mlir.operations(module, "stablehlo.collective_permute")) == 1
    assert not mlir.operations(module, "stablehlo.transpose")


def test_a_bucket_crosses_between_machines_in_one_collective():
    gather = Transfer((24, 5), Sharding(((X, Y, Z), ())), Sharding(((), ())))
    found = mlir.operations(module := exported(gather, jnp.bfloat16, 1, TWO_MACHINES, 3), "stablehlo.all_gather")
    assert [first_group(each) for each in found] == [[0, 6], *[[*range(6)]] * 3]
    assert sent_bytes(module, MESH) == 3 * 22 * 5 * 2


def test_a_gather_in_mesh_order_moves_nothing_locally():
    by_rows, by_columns = (Transfer((12, 12), Sharding(dims), WHOLE) for dims in (((X, Y), ()), ((), (X, Y))))
    assert not mlir.operations(exported(by_rows, jnp.bfloat16), "stablehlo.transpose")
    module = exported(by_columns, jnp.bfloat16, target=TARGETS["tpu-v4"])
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
    assert sent_bytes(exported(Transfer((24,), source, destination), jnp.bfloat16, trips=5), MESH) == 10 * elements


def maximum_over(devices):
    mesh = Mesh.of({"x": devices})
    return mesh, Transfer((4,), Sharding(((),), mesh.sub_axes, ReduceOp.MAX), Sharding.replicated(1))


def test_the_module_of_a_maximum_does_not_grow_with_the_mesh():
    def operations(devices):
        (mesh, transfer), target = maximum_over(devices), TARGETS["h100"]
        collectives, sharding = TiledCollectives(mesh, target, "cuda", checksums=True), axes.stacked(mesh)
        move = axes.on_stacks(lambda block: collectives.transfer(collectives.start(), [(transfer, block)])[1], sharding)
        stack = jax.ShapeDtypeStruct((devices, 4), np.float32, sharding=sharding)
        return len(mlir.walk(AcceleratorPlatform(target).lower(move, [stack], 0, sharding).module))

    assert operations(4096) < operations(64) + 50


@pytest.mark.parametrize("reduce_op", [ReduceOp.MAX, ReduceOp.MIN, ReduceOp.XOR])
def test_a_tall_stack_of_terms_is_folded_whole(reduce_op):
    check([(Transfer((5, 3), Sharding(((), ()), MESH.sub_axes, reduce_op), WHOLE), "int32")])
