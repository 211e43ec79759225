"""The transport delivers what a Transfer means, over every kind of channel, and sends what was predicted."""

import functools
import itertools
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.transport import message_plan
from meshcut.backends.native.transport.ops import TOKEN, Collectives
from meshcut.backends.native.transport.transport import Tuning
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, ReduceOp, Sharding, Transfer, Window, collective_plan, num_shards
from meshcut.sharding.machine_traffic import leaving_elements
from tests.support.ranks import Ranks
from tests.support.transfers import all_shardings, assert_delivered, draw_terms, source_blocks

INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
FLOATS = ["float16", "bfloat16", "float32", "float64"]
DTYPES = ["bool", *INTEGERS, *FLOATS, "complex64", "complex128"]


def check(ranks: Ranks, buckets: list[Bucket]) -> None:
    rng = np.random.default_rng(0)
    ranks.load(buckets)
    ranks.connect()
    for bucket in buckets:
        transfers = [move.transfer for move in bucket.moves]
        terms = [draw_terms(move.transfer, np.dtype(move.dtype), rng) for move in bucket.moves]
        stacks = [source_blocks(transfer, term, ranks.mesh) for transfer, term in zip(transfers, terms, strict=True)]
        expected_bytes = ranks.sent_bytes()
        for move, term, got in zip(bucket.moves, terms, ranks.transfer(bucket, stacks), strict=True):
            assert_delivered(move.transfer, term, got, ranks.mesh)
            expected_bytes += (
                collective_plan.sent_elements(move.transfer, ranks.mesh, ranks.target) * np.dtype(move.dtype).itemsize
            )
        assert ranks.sent_bytes().tolist() == expected_bytes.tolist()


def in_buckets(moves: list[Move], size: int) -> list[Bucket]:
    return [Bucket(tuple(moves[start : start + size])) for start in range(0, len(moves), size)]


def random_transfer(mesh: Mesh, sizes: list[int], rng: np.random.Generator) -> Transfer:
    shape = tuple(int(rng.choice(sizes)) for _ in range(rng.integers(0, 4)))

    def sharding(may_be_partial) -> Sharding:
        sub_axes = [mesh.sub_axes[index] for index in rng.permutation(len(mesh.sub_axes))]
        roles = {sub_axis: rng.integers(-1 - (sub_axis in may_be_partial), len(shape)) for sub_axis in sub_axes}
        dims = tuple(tuple(sub_axis for sub_axis in sub_axes if roles[sub_axis] == dim) for dim in range(len(shape)))
        return Sharding(dims, tuple(sub_axis for sub_axis in sub_axes if roles[sub_axis] == -2))

    def window(size, sub_axes) -> Window | None:
        starts = rng.integers(-3, size + 3, num_shards(sub_axes)).tolist()
        return Window(tuple(starts), int(rng.integers(1, size + 3))) if rng.random() < 0.15 else None

    source = sharding(mesh.sub_axes if rng.random() < 0.6 else ())
    destination = sharding(source.partial)
    return Transfer(shape, source, destination, tuple(map(window, shape, destination.dims)))


def all_reduce(mesh: Mesh, size: int, reduce_op: ReduceOp = ReduceOp.SUM) -> Transfer:
    return Transfer((size,), Sharding(((),), mesh.sub_axes, reduce_op), Sharding.replicated(1))


@pytest.mark.parametrize("shape", [(12, 6), (5, 7)])
def test_every_pair_of_shardings(shape):
    mesh = Mesh.of({"x": 3, "y": 2})
    pairs = itertools.product(all_shardings(mesh, 2, partial=True), repeat=2)
    moves = [Move(Transfer(shape, old, new), "int32") for old, new in pairs if set(new.partial) <= set(old.partial)]
    with Ranks(mesh, per_machine=2) as ranks:
        check(ranks, in_buckets(moves, 8))


@pytest.mark.parametrize("shape", [(96, 72), (97, 71)])
@pytest.mark.parametrize("inner_axis", ["x", "y"])
def test_every_pair_of_shardings_when_machines_share_what_they_fetch(shape, inner_axis):
    mesh = Mesh.of({"x": 3, "y": 2})
    target = replace(Target.for_machines(mesh.sizes[inner_axis]), inner_axis=inner_axis)
    pairs = itertools.product(all_shardings(mesh, 2, partial=True), repeat=2)
    moves = [Move(Transfer(shape, old, new), "int32") for old, new in pairs if set(new.partial) <= set(old.partial)]
    with Ranks(mesh, 2, target) as ranks:
        check(ranks, in_buckets(moves, 8))


@pytest.mark.parametrize(
    ("sizes", "planned", "placed"),
    [
        ({"x": 1}, 1, 1),
        ({"x": 4, "y": 2}, 2, 4),
        ({"x": 3, "y": 4}, 4, 1),
        ({"x": 8, "y": 4}, 1, 8),
        ({"x": 11}, 1, 11),
    ],
)
@pytest.mark.parametrize("large", [False, True], ids=["as small", "as large"])
def test_random_transfers(sizes, planned, placed, large, monkeypatch):
    if large:
        monkeypatch.setattr(collective_plan, "LARGE_MESSAGE_ELEMENTS", 1)
        monkeypatch.setattr(collective_plan, "LEAST_SHARED_ELEMENTS", 1)
        monkeypatch.setattr(
            collective_plan, "sent_elements", collective_plan.sent_elements.__wrapped__
        )  # Past its cache.
    mesh, rng = Mesh.of(sizes), np.random.default_rng(planned + placed)
    dtypes = ["uint8", "int16", "float32", "int64", "complex128"]
    moves = [Move(random_transfer(mesh, [0, 1, 2, 5, 8, 12, 16, 33], rng), str(rng.choice(dtypes))) for _ in range(120)]
    with Ranks(mesh, placed, Target.for_machines(planned)) as ranks:
        check(ranks, in_buckets(moves, 5))


@pytest.mark.parametrize(("per_machine", "zero_copy"), [(1, False), (2, True), (4, True), (4, False)])
def test_messages_larger_than_the_buffers(per_machine, zero_copy):
    mesh = Mesh.of({"x": 2, "y": 2})
    x, y = mesh.sub_axes
    shardings = [Sharding(dims) for dims in [((), ()), ((x, y), ()), ((), (y, x)), ((y,), (x,))]]
    sources = [*shardings[1:], Sharding(((), ()), (x, y))]
    shapes = {"int8": (41, 100_003), "float32": (40_001, 12), "complex128": (300, 501)}
    moves = [
        Move(Transfer(shape, old, new), dtype)
        for old in sources
        for new in shardings
        for dtype, shape in shapes.items()
    ]
    with Ranks(mesh, per_machine, Target(devices_per_machine=per_machine), Tuning(zero_copy=zero_copy)) as ranks:
        check(ranks, in_buckets(moves, 3))


def test_every_reduce_op_of_every_dtype():
    mesh = Mesh.of({"x": 4})
    moves = [Move(all_reduce(mesh, 1031, reduce_op), dtype) for dtype in DTYPES for reduce_op in ReduceOp]
    # The product of complex numbers has zeros of either sign, depending on the order.
    moves = [move for move in moves if "complex" not in move.dtype or move.transfer.source.reduce_op != ReduceOp.PROD]
    with Ranks(mesh, per_machine=2) as ranks:
        check(ranks, in_buckets(moves, 9))


def reduce_on_ranks(
    terms: np.ndarray, reduce_op: ReduceOp, per_machine: int = 2, target: Target = Target()
) -> np.ndarray:
    mesh = Mesh.of({"x": len(terms)})
    bucket = Bucket((Move(all_reduce(mesh, terms.shape[1], reduce_op), terms.dtype.name),))
    with Ranks(mesh, per_machine, target) as ranks:
        ranks.load([bucket])
        ranks.connect()
        [got] = ranks.transfer(bucket, [terms])
    assert len({block.tobytes() for block in got}) == 1, "replicas differ"
    return got[0]


def test_complex_product():
    terms = np.array([[1 + 2j, 3j], [2 - 1j, 1 + 1j], [0.5j, 2]], np.complex64)
    np.testing.assert_array_equal(reduce_on_ranks(terms, ReduceOp.PROD), terms.prod(axis=0))


@pytest.mark.parametrize("dtype", ["float16", "bfloat16"])
def test_narrow_floats_are_summed_in_float32_and_rounded_once(dtype):
    rng = np.random.default_rng(0)
    every_value = np.arange(1 << 16, dtype=np.uint16).view(dtype)
    terms = np.stack([every_value, rng.permutation(every_value), np.roll(every_value, 700)])
    with np.errstate(all="ignore"):
        wide = terms.astype(np.float32)
        wide[np.abs(wide) < np.finfo(np.float32).tiny] = 0  # As in XLA's arithmetic.
        expected = functools.reduce(np.add, wide).astype(dtype).astype(np.float32)
    np.testing.assert_array_equal(reduce_on_ranks(terms, ReduceOp.SUM).astype(np.float32), expected)


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize(("reduce_op", "function"), [(ReduceOp.MAX, np.max), (ReduceOp.MIN, np.min)])
def test_max_and_min_propagate_nan(dtype, reduce_op, function):
    terms = np.array(list(itertools.product([-np.inf, -1.0, 2.0, np.inf, np.nan], repeat=3))).T
    got = reduce_on_ranks(np.ascontiguousarray(terms).astype(dtype), reduce_op)
    np.testing.assert_array_equal(got.astype(np.float64), function(terms, axis=0))


def test_the_order_of_a_sum_follows_the_plan_and_not_the_placement():
    terms = np.random.default_rng(0).standard_normal((12, 50_000)).astype(np.float32)
    by_machine = [functools.reduce(np.add, machine) for machine in terms.reshape(3, 4, -1)]
    for per_machine in (1, 3, 4, 12):
        got = reduce_on_ranks(terms, ReduceOp.SUM, per_machine, Target(devices_per_machine=4))
        assert got.tobytes() == functools.reduce(np.add, by_machine).tobytes()


@pytest.mark.parametrize("padding", [0, 0xFF])
def test_padding_is_filled(padding):
    mesh = Mesh.of({"x": 4})
    bucket = Bucket((Move(Transfer((5,), Sharding.replicated(1), Sharding((mesh.sub_axes,))), "uint8"),))
    with Ranks(mesh, per_machine=4, tuning=Tuning(padding=padding)) as ranks:
        ranks.load([bucket])
        ranks.connect()
        [got] = ranks.transfer(bucket, [np.tile(np.arange(1, 6, dtype=np.uint8), (4, 1))])
    assert got.ravel().tolist() == [1, 2, 3, 4, 5, padding, padding, padding]


def test_a_large_mesh_needs_few_connections_and_little_memory():
    mesh, target = Mesh.of({"data": 64, "model": 8}), Target(devices_per_machine=8)
    data, model = mesh.sub_axes_of("data"), mesh.sub_axes_of("model")
    gather = Transfer((256, 896), Sharding((data, model)), Sharding(((), model)))
    scatter = Transfer((256, 896), Sharding(((), model), data), Sharding((data, model)))
    buckets = [Bucket((Move(transfer, "float32"),)) for transfer in (gather, scatter, all_reduce(mesh, 1000))]
    for rank in (0, 77, 511):
        sizes = dict(
            each for bucket in buckets for each in message_plan.message_plan(bucket, mesh, target, rank).messages()
        )
        assert len(sizes) == 3 * 7
        assert sum(message_plan.channel_bytes(buckets, list(sizes.values()))) <= message_plan.buffer_bytes(
            buckets, mesh, target
        )
    assert message_plan.buffer_bytes(buckets, mesh, target) <= 4 << 20


def test_many_channels_for_tiny_messages_do_not_starve_the_few_for_large_ones():
    buckets = [Bucket((Move(all_reduce(Mesh.of({"x": 2}), 1 << 20), "float32"),))]
    granted = message_plan.channel_bytes(buckets, [1.0] * 100 + [100.0] * 7)
    assert min(granted) >= message_plan.MIN_CHANNEL_BYTES and min(granted[100:]) > 256 << 10
    assert 0.95 < sum(granted) / message_plan.BUFFER_BUDGET_BYTES <= 1


@pytest.mark.parametrize("per_machine", [1, 4])
def test_traced_collectives_in_a_loop_with_a_transfer_in_the_background(per_machine):
    mesh = Mesh.of({"x": 2, "y": 2})
    x, y = mesh.sub_axes
    gather = Transfer((256, 128), Sharding(((x,), ())), Sharding.replicated(2))
    total = Transfer((8, 128), Sharding(((), ()), (y,)), Sharding.replicated(2))
    collectives = Collectives(mesh, Target())

    def layer(carry, shard):
        token, state = carry
        token, pending = collectives.begin(token, [(gather, shard), (gather, shard.astype(jnp.bfloat16))])
        token, [state] = collectives.transfer(token, [(total, state % 5)])
        token, [wide, narrow] = collectives.finish(token, pending, after=[state])
        assert narrow.dtype == jnp.bfloat16
        return (token, state @ (wide[:128] + narrow[128:])), None

    rng = np.random.default_rng(0)
    weights = rng.integers(0, 4, (6, 256, 128)).astype(np.float32)
    expected = start = rng.integers(0, 4, (8, 128)).astype(np.float32)
    for whole in weights:
        expected = 2 * (expected % 5) @ (whole[:128] + whole[128:])
    function = jax.jit(lambda token, state, shards: jax.lax.scan(layer, (token, state), shards)[0][1])
    function.lower(TOKEN, start, weights[:, :128])

    def run(rank, transport):
        shards = np.split(weights, 2, axis=1)[x.coordinate(rank)]
        return np.asarray(function(*jax.device_put((transport.token, start, shards), jax.devices()[rank])))

    with Ranks(mesh, per_machine) as ranks:
        ranks.load(collectives.buckets)
        ranks.connect()
        for got in ranks.each(run):
            np.testing.assert_array_equal(got, expected)


def test_a_reduction_that_the_transport_lacks_is_refused_when_tracing():
    mesh = Mesh.of({"x": 2})
    block = jax.ShapeDtypeStruct((4,), jnp.float8_e4m3fn)
    with pytest.raises(BadInput, match="cannot reduce float8_e4m3fn"):
        jax.eval_shape(
            lambda token, x: Collectives(mesh, Target()).transfer(token, [(all_reduce(mesh, 4), x)]), TOKEN, block
        )


@pytest.mark.parametrize(
    ("sizes", "per_machine"), [({"a": 4, "b": 3}, 4), ({"a": 8, "b": 4}, 2), ({"a": 2, "b": 6}, 5)]
)
def test_the_bytes_that_leave_machines_are_those_of_the_messages(sizes, per_machine):
    mesh, target, rng = Mesh.of(sizes), Target.for_machines(per_machine), np.random.default_rng(0)
    machine = {device: position // per_machine for position, device in enumerate(target.placement(mesh))}
    all_to_all = Transfer((96, 96), Sharding((mesh.sub_axes, ())), Sharding(((), mesh.sub_axes)))
    for transfer in (all_to_all, *(random_transfer(mesh, [1, 5, 24, 200], rng) for _ in range(40))):
        bucket = Bucket((Move(transfer, "int8"),))
        for rank, predicted in enumerate(leaving_elements(transfer, mesh, target)):
            rounds = message_plan.message_plan(bucket, mesh, target, rank).rounds
            sends = [send for each in rounds for send in each.sends if machine[send.peer] != machine[rank]]
            assert predicted == sum(send.regions.bytes for send in sends), transfer
