"""Defines the rule for scatters. helpers/addressing.py explains the terms.

Where the table is split, each device drops the updates that fall outside its block. Where the updates are split, each
device applies its own to a copy of the table, and the result is partial. Only the first of those copies starts with the
table's old values, so that they count once. If the same devices split both, the updates travel to the rows' owners
instead (helpers/all_to_all.py).

Of several updates that overwrite one element, the last wins, as it does on one CPU.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.extend.core import ClosedJaxpr, jaxpr_as_fun

from meshcut.ir import Op
from meshcut.rules.context import ShardContext, identity
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.helpers.addressing import Addressing, Lookups, on_key_data, where_rows
from meshcut.rules.helpers.all_to_all import LocalAccess, LookupFactors, RemoteAccess
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.helpers.row_sums import ADD_ROWS
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ReduceOp


class _Kind(NamedTuple):
    """Describes one of the scatter primitives."""

    scatter: Callable[..., jax.Array]
    on_element: Callable[[jax.Array, jax.Array], jax.Array]
    """Computes an element's new value from its old value and an update."""
    reduce_op: ReduceOp
    """Combines the copies of the table to which different devices have applied their updates."""
    merge: Callable[..., jax.Array] = lax.scatter_add
    """The scatter that combines several updates into one."""


_KINDS = {
    "scatter": _Kind(lax.scatter, lambda old, new: new, ReduceOp.OR),
    "scatter-add": _Kind(lax.scatter_add, jnp.add, ReduceOp.SUM),
    "scatter-sub": _Kind(lax.scatter_sub, jnp.subtract, ReduceOp.SUM),
    "scatter-mul": _Kind(lax.scatter_mul, jnp.multiply, ReduceOp.PROD, lax.scatter_mul),
    "scatter-min": _Kind(lax.scatter_min, lax.min, ReduceOp.MIN, lax.scatter_min),
    "scatter-max": _Kind(lax.scatter_max, lax.max, ReduceOp.MAX, lax.scatter_max),
}
SCATTER_IN_ORDER = {name: f"{name}-in-order" for name in ("scatter-add", "scatter-sub", "scatter-mul")}
"""The name that passes/floats/ties.py gives to a scatter whose updates must be combined in the order of one device."""
_KINDS |= {ordered: _KINDS[name] for name, ordered in SCATTER_IN_ORDER.items()}
_LONG_ROW = 8
_ON_BOOLS = {
    ReduceOp.SUM: ReduceOp.OR,
    ReduceOp.MAX: ReduceOp.OR,
    ReduceOp.PROD: ReduceOp.AND,
    ReduceOp.MIN: ReduceOp.AND,
}
"""The logical operation that each arithmetic `ReduceOp` amounts to on booleans."""


@rule(*_KINDS)
def scatter(op: Op) -> Rule:
    """Splits a scatter along any dimension of its table or its updates."""
    addressing, reduce_op = Addressing.of(op), _KINDS[op.name].reduce_op
    if addressing.table.dtype == np.bool_:
        reduce_op = _ON_BOOLS.get(reduce_op, reduce_op)
    lookup_factors = LookupFactors(addressing, sum(operand.type.bytes for operand in op.operands))
    free = _update_factors(op, addressing)
    if is_ordered := op.name in SCATTER_IN_ORDER.values():
        free, lookup_factors.factors = dict.fromkeys(free), {}
    table_dims, index_dims, update_dims = lookup_factors.dims(free)

    def lower(context: ShardContext, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
        writers = DeviceGroup(context, context.sub_axes(*filter(None, free.values())))
        overwrites = op.name == "scatter"
        if writers.sub_axes and not overwrites:
            table = where_rows(context.is_first(writers.sub_axes), table, identity(reduce_op, table.dtype))
        shard = context.operand(2)
        add_rows = context.kernel(ADD_ROWS) if _adds_long_rows(op, addressing, updates) else None
        is_special = any(map(shard.is_padded, addressing.free)) or (overwrites and writers.sub_axes) or add_rows
        if addressing.is_local(context.operand(0), shard) and not is_special:
            return context.apply(table, indices, updates, indices_are_sorted=False, unique_indices=False)

        lookups = Lookups(addressing, context.operand(0), shard, indices)
        access = lookup_factors.access(context, lookups, lookups.inside | _clips(op))
        if overwrites:
            return _overwrite(writers, access, lookups, table, lookups.to_rows(updates))
        kind = _KINDS[op.name]
        rows = access.merge(lookups.to_rows(updates), add_rows or kind.merge)
        return access.write(partial(lookups.write, add_rows or kind.scatter), table, rows)

    linear = [[0, 2]] if reduce_op is ReduceOp.SUM and not is_ordered else []
    return Rule([table_dims, index_dims, update_dims], [table_dims], reduce_op, linear, lower=lower)


def _adds_long_rows(op: Op, addressing: Addressing, updates: jax.Array) -> bool:
    """Returns whether an operation sums floats in rows of a size that is worth a platform's own kernel."""
    elements = math.prod(updates.shape[dim] for dim in addressing.full_windows.values())
    is_sum = op.name == "scatter-add" and jnp.issubdtype(updates.dtype, jnp.floating)
    return is_sum and bool(addressing.looked_up) and _LONG_ROW <= elements < updates.size


def _clips(op: Op) -> bool:
    """Returns whether an index that is out of bounds is clamped, and its update not dropped."""
    return op.params["mode"] == lax.GatherScatterMode.CLIP


def _update_factors(op: Op, addressing: Addressing) -> dict[int, Factor | None]:
    """Returns the factors that split the updates but not the table.

    Overwriting prices the all-reduce of `_overwrite`.
    """
    if not addressing.looked_up:
        return dict.fromkeys(addressing.free)
    order_bytes = 4 * math.prod(addressing.table.shape[dim] for dim in (*addressing.looked_up, *addressing.batching))

    def compare_orders(num_shards: int) -> float:
        return 2 * order_bytes * (num_shards - 1) / (addressing.indices.type.bytes + addressing.slices.type.bytes)

    comm_fraction = compare_orders if op.name == "scatter" else None
    if op.name in ("scatter-min", "scatter-max") and jnp.issubdtype(addressing.table.dtype, jnp.complexfloating):
        comm_fraction = lambda num_shards: math.inf  # noqa: E731 (backends do not order complex numbers)
    return {dim: Factor(addressing.slices.shape[dim], comm_fraction) for dim in addressing.free}


def _overwrite(
    writers: DeviceGroup, access: RemoteAccess | LocalAccess, lookups: Lookups, table: jax.Array, rows: jax.Array
) -> jax.Array:
    """Writes updates over rows so that the last in the original order wins, wherever and whenever it arrives.

    Beside each row we keep the order (`Lookups.order`) of the latest update that wrote it. If several `writers` have
    copies of the table, an all-reduce of those numbers shows whose update was last. The others zero that row, so that
    the copies can be combined by a bitwise OR.
    """

    def write(state: Any, addresses: jax.Array, rows: jax.Array, orders: jax.Array) -> Any:
        table, latest = state
        latest = lookups.write(lax.scatter_max, latest, addresses, orders)
        wins = (lookups.read(latest, addresses) == orders).ravel()
        return lookups.write(lax.scatter, table, where_rows(wins, addresses, -1), rows), latest

    orders = lookups.order().reshape(-1, *[1] * len(lookups.row_shape))
    one_for_each_row = [size if dim in lookups.coordinates else 1 for dim, size in enumerate(table.shape)]
    never = jnp.full(one_for_each_row, -1, orders.dtype)
    table, latest = access.write(write, (table, never), rows, orders)
    if not writers.sub_axes:
        return table
    overall = writers.all_reduce(latest, ReduceOp.MAX)
    return where_rows(jnp.where(overall < 0, writers.member == 0, latest == overall), table, 0)


@decomposition(*_KINDS, params="dimension_numbers mode update_jaxpr update_consts indices_are_sorted unique_indices")
def simpler_scatter(op: Op) -> Callable[..., Any] | None:
    """Rewrites scatters that the rule does not handle, such as those of typed keys, of nothing, or of one slice."""
    addressing = Addressing.of(op)
    if addressing.table.type.size == 0 or addressing.slices.type.size == 0:
        return lambda table, indices, updates: table
    if addressing.table.type.is_key:
        return on_key_data(op)
    if op.name == "scatter" and op.params["update_jaxpr"] is not None:
        return partial(_apply_once_per_hit, op)
    if addressing.batch and not addressing.indexed:
        return partial(_with_one_index, op)

    def one_window(table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
        (starts, sizes), inside = addressing.only_window(indices)
        old = lax.dynamic_slice(table, starts, sizes, allow_negative_indices=False)
        new = jnp.where(inside | _clips(op), _KINDS[op.name].on_element(old, updates.reshape(sizes)), old)
        return lax.dynamic_update_slice(table, new, starts, allow_negative_indices=False)

    return one_window if addressing.is_one_window else None


def _with_one_index(op: Op, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
    """Rewrites a scatter whose index vector is empty, since XLA loses updates of those.

    It adds a dimension to index.
    """
    numbers = op.params["dimension_numbers"]
    numbers = numbers._replace(
        inserted_window_dims=(*numbers.inserted_window_dims, table.ndim), scatter_dims_to_operand_dims=(table.ndim,)
    )
    zeros = jnp.zeros((*indices.shape[:-1], 1), np.int32)
    return op.primitive.bind(table[..., None], zeros, updates, **op.params | {"dimension_numbers": numbers}).squeeze(-1)


def _apply_once_per_hit(op: Op, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
    """Rewrites `x.at[i].apply(f)` as a count of each element's hits, and a loop that applies `f` that often.

    Partial results of an arbitrary `f` cannot be combined, but partial counts can.
    """
    numbers, mode = op.params["dimension_numbers"], op.params["mode"]
    hits = lax.scatter_add(
        jnp.zeros(table.shape, np.int32), indices, jnp.ones(updates.shape, np.int32), numbers, mode=mode
    )
    on_one = jaxpr_as_fun(ClosedJaxpr(op.params["update_jaxpr"], op.params["update_consts"]))
    on_all = jnp.vectorize(lambda element: on_one(element, element)[0])
    return lax.fori_loop(np.int32(0), hits.max(), lambda done, x: jnp.where(done < hits, on_all(x), x), table)
