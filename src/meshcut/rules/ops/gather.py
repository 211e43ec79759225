"""Defines the rule for gather, which includes embedding lookups. helpers/addressing.py explains the terms.

Where the table is split, each device reads the rows that it owns and leaves zeros for the rest. The result is then
partial, and is combined by a bitwise OR, which suits every dtype and keeps -0.0. If the same devices split the indices
too, the lookups travel to the rows' owners instead (helpers/all_to_all.py).
"""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.helpers.addressing import Addressing, Lookups, on_key_data, where_rows
from meshcut.rules.helpers.all_to_all import LookupFactors
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ReduceOp


@rule("gather")
def gather(op: Op) -> Rule:
    """Splits a gather along any dimension of its table or its result."""
    addressing = Addressing.of(op)
    lookup_factors = LookupFactors(addressing, addressing.table.type.bytes + addressing.indices.type.bytes)
    free: dict[int, Factor | None] = {dim: Factor(op.results[0].shape[dim]) for dim in addressing.free}
    table_dims, index_dims, slice_dims = lookup_factors.dims(free)

    def lower(context: ShardContext, table: jax.Array, indices: jax.Array) -> jax.Array:
        if addressing.is_local(context.operand(0), context.result()):
            sizes = tuple(map(min, op.params["slice_sizes"], table.shape))
            return context.apply(table, indices, slice_sizes=sizes, indices_are_sorted=False, unique_indices=False)
        lookups = Lookups(addressing, context.operand(0), context.result(), indices)
        rows = lookup_factors.access(context, lookups).read(table)
        return lookups.from_rows(where_rows(lookups.inside, rows, op.params["fill_value"]) if _fills(op) else rows)

    return Rule([table_dims, index_dims], [slice_dims], ReduceOp.OR, lower=lower)


def _fills(op: Op) -> bool:
    """Returns whether an index that is out of bounds gives the fill value, and is not clamped."""
    return op.params["mode"] == lax.GatherScatterMode.FILL_OR_DROP


@decomposition("gather", params="dimension_numbers slice_sizes mode fill_value indices_are_sorted unique_indices")
def simpler_gather(op: Op) -> Callable[..., Any] | None:
    """Rewrites the gathers that the rule does not handle: those of typed keys, of nothing, and of one slice."""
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
