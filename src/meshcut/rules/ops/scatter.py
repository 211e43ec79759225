"""Scatter. A device drops the updates that fall outside its block of the table.

Where the updates are split too, the result is partial, and only the first device keeps the table's old values.
Of several updates that overwrite one element, the last wins, as it does on one device.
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
from meshcut.rules.helpers.addressing import Addressing, Points, on_key_data, where_rows
from meshcut.rules.helpers.all_to_all import Route, Routing, Stay
from meshcut.rules.helpers.groups import Group
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ReduceOp


class _Kind(NamedTuple):
    scatter: Callable[..., jax.Array]
    on_element: Callable[[jax.Array, jax.Array], jax.Array]
    reduce_op: ReduceOp
    merge: str = ""
    """The method of `x.at[i]` that makes one update out of several."""


_KINDS = {
    "scatter": _Kind(lax.scatter, lambda old, new: new, ReduceOp.OR),
    "scatter-add": _Kind(lax.scatter_add, jnp.add, ReduceOp.SUM, "add"),
    "scatter-sub": _Kind(lax.scatter_sub, jnp.subtract, ReduceOp.SUM, "add"),
    "scatter-mul": _Kind(lax.scatter_mul, jnp.multiply, ReduceOp.PROD, "multiply"),
    "scatter-min": _Kind(lax.scatter_min, lax.min, ReduceOp.MIN, "min"),
    "scatter-max": _Kind(lax.scatter_max, lax.max, ReduceOp.MAX, "max"),
}
_ON_BOOLS = {
    ReduceOp.SUM: ReduceOp.OR,
    ReduceOp.MAX: ReduceOp.OR,
    ReduceOp.PROD: ReduceOp.AND,
    ReduceOp.MIN: ReduceOp.AND,
}


@rule(*_KINDS)
def scatter(op: Op) -> Rule:
    addressing, reduce_op = Addressing.of(op), _KINDS[op.name].reduce_op
    if addressing.table.dtype == np.bool_:
        reduce_op = _ON_BOOLS.get(reduce_op, reduce_op)
    routing = Routing(addressing, sum(operand.type.bytes for operand in op.operands))
    free = _free_factors(op, addressing)
    table_dims, index_dims, update_dims = routing.dims(free)

    def lower(local: ShardContext, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
        writers = Group(
            local, tuple(sub_axis for factor in free.values() if factor for sub_axis in local.sub_axes(factor))
        )
        contested = op.name == "scatter"
        if writers.sub_axes and not contested:
            table = where_rows(writers.member == 0, table, identity(reduce_op, table.dtype))
        placed = local.operand(2)
        padded = any(placed.shape[dim] % placed.num_shards(dim) for dim in addressing.free)
        if addressing.is_local(local.operand(0), placed) and not padded and not (contested and writers.sub_axes):
            return local.apply(table, indices, updates, indices_are_sorted=False, unique_indices=False)

        points = Points(addressing, local.operand(0), placed, indices)
        route = routing.route(local, points, points.inside | _clips(op))
        if contested:
            return _overwrite(writers, route, points, table, points.to_rows(updates))
        kind = _KINDS[op.name]
        return route.write(partial(points.write, kind.scatter), table, route.merge(points.to_rows(updates), kind.merge))

    linear = [[0, 2]] if reduce_op is ReduceOp.SUM else []
    return Rule([table_dims, index_dims, update_dims], [table_dims], reduce_op, linear, lower=lower)


def _clips(op: Op) -> bool:
    return op.params["mode"] == lax.GatherScatterMode.CLIP


def _free_factors(op: Op, addressing: Addressing) -> dict[int, Factor | None]:
    if not addressing.searched:
        return dict.fromkeys(addressing.free)
    turn_bytes = 4 * math.prod(addressing.table.shape[dim] for dim in (*addressing.searched, *addressing.paired))

    def compare_turns(num_shards: int) -> float:
        return 2 * turn_bytes * (num_shards - 1) / (addressing.indices.type.bytes + addressing.slices.type.bytes)

    moved = compare_turns if op.name == "scatter" else None
    if op.name in ("scatter-min", "scatter-max") and jnp.issubdtype(addressing.table.dtype, jnp.complexfloating):
        moved = lambda num_shards: math.inf  # noqa: E731 (engines do not order complex numbers)
    return {dim: Factor(addressing.slices.shape[dim], moved) for dim in addressing.free}


def _overwrite(writers: Group, route: Route | Stay, points: Points, table: jax.Array, rows: jax.Array) -> jax.Array:
    """Beside each row of the table we note the latest turn that wrote it, so the order of arrival does not matter."""

    def write(state: Any, addresses: jax.Array, rows: jax.Array, turns: jax.Array) -> Any:
        table, latest = state
        latest = points.write(lax.scatter_max, latest, addresses, turns)
        wins = (points.read(latest, addresses) == turns).ravel()
        return points.write(lax.scatter, table, where_rows(wins, addresses, -1), rows), latest

    turns = points.order().reshape(-1, *[1] * len(points.row_shape))
    never = jnp.full([size if dim in points.coordinates else 1 for dim, size in enumerate(table.shape)], -1, np.int32)
    table, latest = route.write(write, (table, never), rows, turns)
    if not writers.sub_axes:
        return table
    overall = writers.all_reduce(latest, ReduceOp.MAX)
    return where_rows(jnp.where(overall < 0, writers.member == 0, latest == overall), table, 0)


@decomposition(*_KINDS)
def simpler_scatter(op: Op) -> Callable[..., Any] | None:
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
    """XLA loses updates whose index vector is empty. So the table gets a dimension of size 1 for them to index."""
    numbers = op.params["dimension_numbers"]
    numbers = numbers._replace(
        inserted_window_dims=(*numbers.inserted_window_dims, table.ndim), scatter_dims_to_operand_dims=(table.ndim,)
    )
    zeros = jnp.zeros((*indices.shape[:-1], 1), np.int32)
    return op.primitive.bind(table[..., None], zeros, updates, **op.params | {"dimension_numbers": numbers}).squeeze(-1)


def _apply_once_per_hit(op: Op, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
    """`x.at[i].apply(f)` has no partial form, but the number of times that it hits each element has."""
    numbers, mode = op.params["dimension_numbers"], op.params["mode"]
    hits = lax.scatter_add(
        jnp.zeros(table.shape, np.int32), indices, jnp.ones(updates.shape, np.int32), numbers, mode=mode
    )
    on_one = jaxpr_as_fun(ClosedJaxpr(op.params["update_jaxpr"], op.params["update_consts"]))
    on_all = jnp.vectorize(lambda element: on_one(element, element)[0])
    return lax.fori_loop(np.int32(0), hits.max(), lambda done, x: jnp.where(done < hits, on_all(x), x), table)
