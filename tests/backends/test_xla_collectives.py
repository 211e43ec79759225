"""The jax engine's collectives, against NumPy."""

import re
from dataclasses import replace
from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

from meshcut.backends.emit import emit
from meshcut.backends.executable import Leaf
from meshcut.backends.host.platform import HostPlatform
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.jax import axes, build
from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.hardware.target import Target
from meshcut.ir import constrain
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, Transfer, Window, num_shards
from tests.support.partitioned import planned_program, problem_of
from tests.support.transfers import all_shardings, check_on_jax

MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.sub_axes
DTYPES = ["float32", "bfloat16", "float16", "float64", "complex64", "int8", "uint16", "int32", "uint64", "bool"]


@pytest.mark.parametrize("dtype", DTYPES)
def test_every_reduce_op_on_every_dtype(dtype):
    moves = []
    for reduce_op in ReduceOp:
        source = Sharding(((), (Z,)), (X, Y), reduce_op)
        destinations = [replace(source, partial=()), Sharding(((Y, X), (Z,))), Sharding(((Z,), (X,)), (Y,), reduce_op)]
        moves += [(Transfer((7, 5), source, destination), jnp.dtype(dtype)) for destination in destinations]
    assert {transfer.kind for transfer, _ in moves} == {Kind.ALL_REDUCE, Kind.REDUCE_SCATTER, Kind.EXCHANGE}
    with jax.enable_x64():
        check_on_jax(moves, MESH)


@pytest.mark.parametrize("kind", Kind)
@pytest.mark.parametrize("shape", [(12, 12, 12), (7, 1, 10)])
def test_each_kind_where_several_dimensions_change(kind, shape):
    shardings, rng = list(all_shardings(MESH, 3, partial=True)), np.random.default_rng(0)
    transfers = [
        Transfer(shape, old, new) for old in shardings for new in shardings if set(new.partial) <= set(old.partial)
    ]
    of_kind = [transfer for transfer in transfers if transfer.kind is kind]
    check_on_jax([(of_kind[i], jnp.dtype(jnp.bfloat16)) for i in rng.choice(len(of_kind), 15)], MESH)


def test_windows_that_overlap_and_leave_the_array():
    shardings, rng = list(all_shardings(MESH, 2)), np.random.default_rng(0)
    moves = []
    for _ in range(20):
        source, destination = (shardings[index] for index in rng.choice(len(shardings), 2))
        windows = tuple(
            Window(tuple(rng.integers(-4, 12, num_shards(sub_axes)).tolist()), int(rng.integers(1, 8)))
            for sub_axes in destination.dims
        )
        moves.append((Transfer((11, 9), source, destination, windows), np.dtype(np.int32)))
    check_on_jax(moves, MESH)


def test_scalars_and_empty_arrays():
    scalars = [Transfer((), Sharding((), (X, Y), reduce_op), Sharding(())) for reduce_op in ReduceOp]
    empty = Transfer((0, 5), Sharding(((X,), (Y,))), Sharding(((Y,), ())))
    check_on_jax([(transfer, np.dtype(np.int32)) for transfer in (*scalars, empty)], MESH)


def run_one(transfer):
    backend = ShardMapCollectives(MESH)
    sharding = axes.stacked(MESH, jax.devices()[: MESH.size])
    return jax.jit(axes.on_stacks(lambda block: backend.transfer(backend.start(), [(transfer, block)])[1], sharding))


@pytest.mark.parametrize("reduce_op", [ReduceOp.MAX, ReduceOp.MIN])
def test_extremes_keep_a_nan_from_any_device(reduce_op):
    terms = np.where(np.eye(MESH.size), np.nan, 1).astype(np.float32)
    transfer = Transfer((MESH.size,), Sharding(((),), MESH.sub_axes, reduce_op), Sharding.replicated(1))
    assert np.isnan(run_one(transfer)(terms)[0]).all()


def test_a_dimension_smaller_than_its_axis_is_not_padded_out():
    transfer = Transfer((1, 1, 50_000), Sharding((MESH.sub_axes, (), ())), Sharding(((), MESH.sub_axes, ())))
    assert transfer.kind is Kind.ALL_TO_ALL
    compiled = run_one(transfer).lower(jax.ShapeDtypeStruct((MESH.size, 1, 1, 50_000), np.float32)).compile()
    assert compiled.memory_analysis().temp_size_in_bytes < 3 * 4 * 50_000


def test_collectives_that_share_no_data_still_wait_for_each_other():
    """In the optimised code. Otherwise XLA may run them in a different order on each device, and deadlock."""
    backend, swap = ShardMapCollectives(MESH), Transfer((8, 8), Sharding(((X,), (Z,))), Sharding(((Z,), (X,))))

    def trip(_, carry):
        token, (block,) = backend.transfer(carry[0], [(swap, carry[1])])
        return token, block + 1

    def function(first, second, third):
        token, first = jax.lax.fori_loop(0, 4, trip, (backend.start(), first))
        token, second = trip(0, (token, second))
        return first, second, jax.lax.fori_loop(0, 5, trip, (token, third))[1]

    jitted = jax.jit(axes.on_stacks(function, axes.stacked(MESH, jax.devices()[: MESH.size])))
    code = jitted.lower(*np.zeros((3, MESH.size, 4, 4), np.int32)).compile().as_text().partition("ENTRY")[2]
    longest_chain: dict[str, int] = {}
    for name, definition in re.findall(r"(%\S+) = (.*)", code):
        before = max((longest_chain.get(used, 0) for used in re.findall(r"%[\w.-]+", definition)), default=0)
        longest_chain[name] = before + bool(re.search(r" (while|collective-permute)\(", definition))
    assert max(longest_chain.values()) == 3


@pytest.mark.parametrize("gathers_weights", [False, True])
@pytest.mark.parametrize("platform", ["cuda", "tpu"])
def test_a_program_for_512_accelerators_needs_only_standard_collectives(platform, gathers_weights):
    """Left to itself, the planner may find a plan that gathers nothing."""

    def gradient(w, x):
        return jax.grad(lambda w: jnp.tanh(x @ w).sum())(constrain(w, P(None, "model")) if gathers_weights else w)

    shapes, mesh = [jax.ShapeDtypeStruct((1 << 14, 1 << 14), jnp.bfloat16)] * 2, {"data": 64, "model": 8}
    program = planned_program(problem_of(gradient, shapes, mesh, [P("data", "model"), P("data")], [P("data", "model")]))
    inputs = [Leaf("", each.type.shape, "bfloat16", each.sharding) for each in program.main.params]
    function = DeviceFunction(partial(emit, program), inputs, inputs[:1], 1, program.mesh, Target())
    code = str(build.export(function, platform))
    assert "stablehlo.reduce_scatter" in code and "custom_call" not in code
    gathers = any(
        transfer.kind == Kind.ALL_GATHER
        for each in program.main.walk()
        for transfer, _ in getattr(each, "transfers", ())
    )
    assert gathers >= gathers_weights and ("stablehlo.all_gather" in code) >= gathers
    on_cpus = str(build.lower(function, HostPlatform()).module)
    assert "stablehlo.reduce_scatter" not in on_cpus, "Gloo's gives a wrong sum now and then"
