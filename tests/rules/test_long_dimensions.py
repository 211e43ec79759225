"""Positions along a dimension of 2^31 or more do not wrap.

Such an array is too large to hold here. So most tests make it inside the function, where XLA fuses it away, and the
others only compile, or run the last of many devices.
"""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler import Options, compile_function
from meshcut.errors import BadInput
from meshcut.frontend.trace import trace_function
from meshcut.ir.settings import own_settings
from meshcut.passes.tiling.tiles import Tiling
from meshcut.rules import ShardContext, rule_for
from meshcut.sharding import Mesh
from meshcut.sharding.mesh import divisors

LONG = 2**31 + 1001


def split(x):
    return meshcut.constrain(x, P("d"))


def counting(zero):
    return split(lax.iota(np.uint32, LONG)) + zero.astype(np.uint32)


@pytest.mark.parametrize(
    ("x64", "function", "wanted"),
    [
        (False, lambda zero: (counting(zero) != 7).sum(dtype=np.uint32), LONG - 1),
        (False, lambda zero: (split(lax.iota(np.float32, LONG - 1)) + zero).min(), 0),
        (True, lambda zero: counting(zero).argmax(), LONG - 1),
    ],
    ids=["count", "float iota", "argmax"],
)
def test_an_iota_that_is_reduced_at_once(x64, function, wanted):
    with jax.enable_x64(x64), meshcut.jit(function, {"d": 4}) as on_workers:
        assert int(on_workers(np.int32(0))) == wanted


SHARDS = 1 << 16
BLOCK = 3 << 15


def on_last_device(function, name, shapes, *blocks):
    """Runs one operation, split along its long dimension only, on the last device's blocks."""
    traced = trace_function(function, shapes, {"d": SHARDS}, None, None)
    (op,) = (op for op in traced.graph.ops if op.name == name)
    with own_settings(traced.settings):
        rule = rule_for(op)
        slot = rule.ports[0].dims[0][0]
        slots = range(len(rule.factors) + len(rule.linear))
        strategy = tuple(Mesh.of({"d": SHARDS}).sub_axes if each == slot else () for each in slots)
        context = ShardContext(op, rule, strategy, jnp.int32(SHARDS - 1), None, lambda name: None)
        return context.run(list(map(jnp.asarray, blocks)))


def test_lookups_and_slices_find_their_rows():
    table, block = jax.ShapeDtypeStruct((SHARDS * BLOCK,), np.int32), np.arange(BLOCK, dtype=np.int32)
    mine = (SHARDS - 1) * BLOCK + 5
    ids = np.array([[mine], [mine - 2**32]])
    with jax.enable_x64():
        numbers = lax.GatherDimensionNumbers((), (0,), (0,))
        (found,) = on_last_device(lambda x, i: lax.gather(x, i, numbers, (1,)), "gather", [table, ids], block, ids)
        assert found.tolist() == [5, 0]
        updates = np.int32([-1, -2])
        numbers = lax.ScatterDimensionNumbers((), (0,), (0,))
        (new,) = on_last_device(
            lambda *arrays: lax.scatter(*arrays, numbers), "scatter", [table, ids, updates], block, ids, updates
        )
        assert new[4:7].tolist() == [4, -1, 6]
        for (start,), wanted in zip(ids, (5, 0), strict=True):
            (found,) = on_last_device(
                lambda x, i: lax.dynamic_slice(x, [i], [1]), "dynamic_slice", [table, start], block, start
            )
            assert found.tolist() == [wanted]


def test_random_bits_do_not_repeat():
    shape = (SHARDS * BLOCK,)
    high, low = on_last_device(lambda: jax.random.bits(jax.random.key(0), shape), "iota_2x32_shape", [])
    assert (int(high[-1]), int(low[-1])) == divmod(shape[0] - 1, 2**32)


def test_a_tile_knows_its_positions():
    with jax.enable_x64():
        assert Tiling(0, 8, run=2**29).positions(jnp.int64(1), jnp.int32(7)) == 7 * 2**29 + 1


VECTOR = jax.ShapeDtypeStruct((LONG,), np.float32)
INDICES = jax.ShapeDtypeStruct((1 << 16,), np.int32)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_operations_compile_without_64_bit_types_from_the_user(engine):
    def function(x, ids):
        rows = lax.gather(x, ids[:, None], lax.GatherDimensionNumbers((), (0,), (0,)), (1,))
        moved = lax.scatter(jnp.flip(x), ids[:, None], rows, lax.ScatterDimensionNumbers((), (0,), (0,)))
        best, start = lax.top_k(lax.slice(x, [0], [2**31 - 1]), 2), ids[0].astype(np.uint32)
        moved = lax.dynamic_update_slice(moved, lax.dynamic_slice(x, [start], [9]), [start + 1])
        return jnp.sort(moved), jnp.vdot(x, x), best

    compile_function(function, [VECTOR, INDICES], {"d": 7}, P("d"), None, Options(cache=False, engine=engine))


def test_a_result_that_cannot_hold_a_position_is_refused_by_name():
    with pytest.raises(BadInput, match=r'(?s)test_long_dimensions.py:\d+ uses "argmax".*jax_enable_x64'):
        compile_function(lambda x: x.argmax(), [VECTOR], {"d": 7}, P("d"), None, Options(cache=False))


def test_updates_too_many_to_put_in_order_are_refused_by_name():
    ids = jax.ShapeDtypeStruct((1 << 16, 1 << 16), np.int32)
    with pytest.raises(BadInput, match='uses "scatter"'):
        function = lambda x, ids: x.at[ids].set(ids)  # noqa: E731
        compile_function(function, [INDICES, ids], {"d": 64}, P("d"), None, Options(cache=False))


def test_the_ways_to_cut_a_long_dimension_are_found_without_trying_each_count():
    assert divisors(2**40) == [2**power for power in range(1, 41)]
