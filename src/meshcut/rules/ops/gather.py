"""Gather. Where the table is split, each device reads the rows that it owns and leaves zeros for the rest.

Those terms combine by OR on their bits, which suits every dtype and keeps -0.0.
"""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.helpers.addressing import Addressing, Points, on_key_data, where_rows
from meshcut.rules.helpers.all_to_all import Routing
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ReduceOp


@rule("gather")
def gather(op: Op) -> Rule:
    addressing = Addressing.of(op)
    routing = Routing(addressing, addressing.table.type.bytes + addressing.indices.type.bytes)
    table_dims, index_dims, slice_dims = routing.dims(
        {dim: Factor(op.results[0].shape[dim]) for dim in addressing.free}
    )

    def lower(local: ShardContext, table: jax.Array, indices: jax.Array) -> jax.Array:
        if addressing.is_local(local.operand(0), local.result()):
            sizes = tuple(map(min, op.params["slice_sizes"], table.shape))
            return local.apply(table, indices, slice_sizes=sizes, indices_are_sorted=False, unique_indices=False)
        points = Points(addressing, local.operand(0), local.result(), indices)
        rows = routing.route(local, points).read(table)
        return points.from_rows(where_rows(points.inside, rows, op.params["fill_value"]) if _fills(op) else rows)

    return Rule([table_dims, index_dims], [slice_dims], ReduceOp.OR, lower=lower)


def _fills(op: Op) -> bool:
    return op.params["mode"] == lax.GatherScatterMode.FILL_OR_DROP


@decomposition("gather")
def simpler_gather(op: Op) -> Callable[..., Any] | None:
    addressing, result = Addressing.of(op), op.results[0]
    if result.type.is_key:
        return on_key_data(op)
    if result.type.size == 0:
        return lambda table, indices: jnp.zeros(result.shape, result.dtype)

    def one_window(table: jax.Array, indices: jax.Array) -> jax.Array:
        window, inside = addressing.only_window(indices)
        found = lax.dynamic_slice(table, *window, allow_negative_indices=False).reshape(result.shape)
        return where_rows(inside, found, op.params["fill_value"]) if _fills(op) else found

    return one_window if addressing.is_one_window else None
