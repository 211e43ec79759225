"""Scatter. A device drops the updates that fall outside its block of the table.

Where the updates are split too, the result is partial, and only the first device keeps the table's old values.
Of several updates that overwrite one element, the last wins, as it does on one device.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.extend.core import ClosedJaxpr, jaxpr_as_fun

from meshcut.ir import Op
from meshcut.layout import Combiner
from meshcut.rules.addressing import Addressing, Points, on_key_data, where_rows
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.groups import Group
from meshcut.rules.local import Local, identity
from meshcut.rules.registry import expansion, rule
from meshcut.rules.routing import Routing, deliver

_KINDS: dict[str, tuple[Any, Any, Combiner]] = {
    "scatter": (lax.scatter, lambda old, new: new, Combiner.OR),
    "scatter-add": (lax.scatter_add, jnp.add, Combiner.SUM),
    "scatter-sub": (lax.scatter_sub, jnp.subtract, Combiner.SUM),
    "scatter-mul": (lax.scatter_mul, jnp.multiply, Combiner.PROD),
    "scatter-min": (lax.scatter_min, lax.min, Combiner.MIN),
    "scatter-max": (lax.scatter_max, lax.max, Combiner.MAX),
}
"""The scatter, what it does to one element, and how its partial results combine."""
_ON_BOOLS = {
    Combiner.SUM: Combiner.OR,
    Combiner.MAX: Combiner.OR,
    Combiner.PROD: Combiner.AND,
    Combiner.MIN: Combiner.AND,
}


@rule(*_KINDS)
def scatter(op: Op) -> Rule:
    addressing, (write, _, combiner) = Addressing.of(op), _KINDS[op.name]
    if addressing.table.dtype == np.bool_:
        combiner = _ON_BOOLS.get(combiner, combiner)
    routing = Routing(addressing, sum(operand.type.bytes for operand in op.operands))
    free = _free_factors(op, addressing)
    table_dims, index_dims, update_dims = routing.dims(free)

    def lower(local: Local, table: jax.Array, indices: jax.Array, updates: jax.Array) -> jax.Array:
        writers = Group(local, tuple(part for factor in free.values() if factor for part in local.parts(factor)))
        contested = op.name == "scatter"
        if writers.parts and not contested:
            table = where_rows(writers.member == 0, table, identity(combiner, table.dtype))
        placed = local.operand(2)
        padded = any(placed.shape[dim] % placed.ways(dim) for dim in addressing.free)
        if addressing.is_local(local.operand(0), placed) and not padded and not (contested and writers.parts):
            return local.apply(table, indices, updates, indices_are_sorted=False, unique_indices=False)

        points = Points(addressing, local.operand(0), placed, indices)
        wanted = routing.within_reach(local, points) & (points.inside | _clips(op))
        if contested:
            return _overwrite(writers, routing, points, wanted, table, points.to_rows(updates))
        return _send(local, routing, points, wanted, partial(points.write, write), table, points.to_rows(updates))

    linear = [[0, 2]] if combiner is Combiner.SUM else []
    return Rule([table_dims, index_dims, update_dims], [table_dims], combiner, linear, lower=lower)


def _clips(op: Op) -> bool:
    return op.params["mode"] == lax.GatherScatterMode.CLIP


def _free_factors(op: Op, addressing: Addressing) -> dict[int, Factor | None]:
    if not addressing.searched:
        return dict.fromkeys(addressing.free)
    turn_bytes = 4 * math.prod(addressing.table.shape[dim] for dim in (*addressing.searched, *addressing.paired))

    def compare_turns(ways: int) -> float:
        return 2 * turn_bytes * (ways - 1) / (addressing.indices.type.bytes + addressing.slices.type.bytes)

    moved = compare_turns if op.name == "scatter" else None
    if op.name in ("scatter-min", "scatter-max") and jnp.issubdtype(addressing.table.dtype, jnp.complexfloating):
        moved = lambda ways: math.inf  # noqa: E731 (engines do not order complex numbers)
    return {dim: Factor(addressing.slices.shape[dim], moved) for dim in addressing.free}


def _send(
    local: Local, routing: Routing, points: Points, wanted: jax.Array, write: Any, state: Any, *per_point: jax.Array
) -> Any:
    """Has the owner of each wanted point call `write(state, addresses, *per_point)`."""
    group, addresses = routing.group(local), points.addresses(wanted)
    if group.size == 1:
        return write(state, addresses, *per_point)

    def serve(chosen: jax.Array, state: Any) -> Any:
        return write(state, deliver(group, addresses, chosen, -1), *(deliver(group, x, chosen) for x in per_point))

    return routing.in_rounds(local, points, wanted, serve, state)


def _overwrite(
    writers: Group, routing: Routing, points: Points, wanted: jax.Array, table: jax.Array, rows: jax.Array
) -> jax.Array:
    """Beside each row of the table we note the latest turn that wrote it, so the order of arrival does not matter."""

    def write(state: Any, addresses: jax.Array, rows: jax.Array, turns: jax.Array) -> Any:
        table, latest = state
        latest = points.write(lax.scatter_max, latest, addresses, turns)
        wins = (points.read(latest, addresses) == turns).ravel()
        return points.write(lax.scatter, table, where_rows(wins, addresses, -1), rows), latest

    turns = points.order().reshape(-1, *[1] * len(points.row_shape))
    never = jnp.full([size if dim in points.coordinates else 1 for dim, size in enumerate(table.shape)], -1, np.int32)
    table, latest = _send(writers.local, routing, points, wanted, write, (table, never), rows, turns)
    if not writers.parts:
        return table
    overall = writers.all_reduce(latest, Combiner.MAX)
    return where_rows(jnp.where(overall < 0, writers.member == 0, latest == overall), table, 0)


@expansion(*_KINDS)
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
        new = jnp.where(inside | _clips(op), _KINDS[op.name][1](old, updates.reshape(sizes)), old)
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
