"""The checksums that the jax engine puts on Gloo's messages deliver every type unchanged, and find damage."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends.jax import axes
from meshcut.backends.jax.primitives import CheckedPrimitives, Primitives
from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, Transfer, Window
from tests.support.transfers import check_on_jax

MESH = Mesh.of({"x": 2, "y": 2})
X, Y = MESH.sub_axes
SHAPE = (8, 12)
ROWS, WHOLE, TERMS = Sharding(((X,), ())), Sharding.replicated(2), Sharding(((), ()), (X, Y))
TRANSFERS = {
    Kind.ALL_GATHER: Transfer(SHAPE, ROWS, WHOLE),
    Kind.ALL_TO_ALL: Transfer(SHAPE, ROWS, Sharding(((), (X,)))),
    Kind.PERMUTE: Transfer(SHAPE, Sharding(((X,), (Y,))), Sharding(((Y,), (X,)))),
    Kind.ALL_REDUCE: Transfer(SHAPE, TERMS, WHOLE),
    Kind.REDUCE_SCATTER: Transfer(SHAPE, TERMS, Sharding(((X,), (Y,)))),
    Kind.EXCHANGE: Transfer(SHAPE, ROWS, ROWS, (Window((1, 5), 4), Window((0,), 12))),  # Some devices get nothing.
}


def on_mesh(function, *stacks):
    return jax.jit(axes.on_stacks(function, axes.stacked(MESH, jax.devices()[: MESH.size])))(*stacks)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "int8", "uint64", "complex64", "bool"])
def test_every_kind_of_transfer_arrives_unchanged(dtype):
    assert all(transfer.kind is kind for kind, transfer in TRANSFERS.items())
    scalar = Transfer((), Sharding((), (X, Y), ReduceOp.MAX), Sharding(()))
    with jax.enable_x64():
        check_on_jax([(each, jnp.dtype(dtype)) for each in (*TRANSFERS.values(), scalar)], MESH, checksums=True)


@pytest.mark.parametrize("dtype", ["int4", "float4_e2m1fn", "float8_e4m3fn", "complex128"])
def test_unusual_types_arrive_unchanged(dtype):
    stack = (np.arange(MESH.size * 3).reshape(-1, 3) % 4).astype(jnp.dtype(dtype))
    with jax.enable_x64():
        (gathered,) = on_mesh(lambda block: [CheckedPrimitives(MESH).all_gather(block, MESH.sub_axes)], stack)
    np.testing.assert_array_equal(np.asarray(gathered)[0], stack)


@pytest.mark.parametrize("damage", [0, 1])
def test_a_gpus_large_exchange_is_checked_before_its_result_is_used(monkeypatch, damage):
    def exchange(block):
        checked = CheckedPrimitives(MESH, "cuda", run=lambda move, sent: move(sent).at[0, 0].add(damage))
        return [checked.all_to_all(block, MESH.sub_axes), checked.balance]

    monkeypatch.setattr("meshcut.backends.jax.primitives.LARGE_MESSAGE_BYTES", 0)
    stack = np.arange(4 * 4 * 3, dtype=np.uint32).reshape(4, 4, 3)
    arrived, balances = map(np.asarray, on_mesh(exchange, stack))
    assert np.array_equal(arrived, stack.swapaxes(0, 1)) == (balances.sum(dtype=np.uint32) == 0) == (not damage)
    text = str(jax.make_jaxpr(lambda each: on_mesh(exchange, each))(stack))
    assert "optimization_barrier" in text.partition("all_to_all")[2]


@pytest.mark.parametrize("kind", TRANSFERS)
@pytest.mark.parametrize("flipped_words", [[], [0], [-1], [1, 2]], ids=["none", "first", "checksum", "two top bits"])
def test_every_device_learns_of_damage_to_what_one_received(monkeypatch, kind, flipped_words):
    def damaging(deliver):
        def deliver_with_damage(self, block, group):
            arrived = deliver(self, block, group)
            if deliver is permute and all(sender == receiver for sender, receiver in group):
                return arrived
            mask = np.zeros(arrived.size, np.uint32)
            mask[flipped_words] = 1 << 31
            return jnp.where(lax.axis_index(axes.all_names(MESH)) == 1, arrived ^ mask.reshape(arrived.shape), arrived)

        return deliver_with_damage

    def function(block):
        backend = ShardMapCollectives(MESH, checksums=True)
        token, _ = backend.transfer(backend.start(), [(TRANSFERS[kind], block)])
        return backend.final_checks(token, may_diverge=False)

    permute = Primitives.permute
    for name in ("all_gather", "all_to_all", "permute"):
        monkeypatch.setattr(Primitives, name, damaging(getattr(Primitives, name)))
    agreed, intact = on_mesh(function, np.zeros((MESH.size, *TRANSFERS[kind].source_shape), np.float32))
    assert agreed.all() and intact.tolist() == [not flipped_words] * MESH.size
