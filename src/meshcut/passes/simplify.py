"""Applies the clean-ups that change no result and never cost anything, so that the planner is freer to choose.

Each broadcast and iota is repeated just before each of its users, even inside loops.
These operations cost nothing once XLA has fused them into a user. If several users shared one, it would have a single
sharding, and might have to be stored or sent at its full size.

Narrowing casts are moved and merged, so that the forward and backward passes share one narrow copy of each weight.
With mixed precision, both passes cast the float32 weights to bfloat16 inside their loops over layers:

    scan(w32) { w16 = cast(w32); ... }              w16 = cast(w32)
    scan(w32) { w16 = cast(w32); ... }      ->      scan(w16) { ... }
                                                    scan(w16) { ... }

The planner can then gather `w16` once for both, and sends half the bytes of `w32`.
"""

from collections.abc import Hashable
from dataclasses import replace

import jax.numpy as jnp

from meshcut.ir import Barrier, Loop, Op, Region, Scan, Value
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass
from meshcut.passes.dead_code import bypass_unchanged_stacks, remove_dead_code
from meshcut.passes.floats.ties import order_ranked_scatters


class Simplify(Pass, frozen=True):
    """Removes dead code, narrows arrays as early as possible, and broadcasts them as late as possible."""

    def apply(self, graph: Region) -> None:
        remove_dead_code(graph)
        hoist_narrowing_casts(graph)
        bypass_unchanged_stacks(graph)
        merge_narrowing_casts(graph)
        sink_broadcasts(graph)
        remove_dead_code(graph)
        order_ranked_scatters(graph)


_FREE_TO_REPEAT = ("broadcast_in_dim", "iota")


def sink_broadcasts(region: Region) -> None:
    """Gives every user of a broadcast or an iota a copy of its own."""
    producers = {op.results[0]: op for op in region.ops if op.name in _FREE_TO_REPEAT}
    ops: list[Op] = []

    def repeat(value: Value) -> Value:
        if (producer := producers.get(value)) is None:
            return value
        operands = [repeat(operand) for operand in producer.operands]
        ops.append(replace(producer, operands=operands, results=[Value(value.type)]))
        return ops[-1].results[0]

    for op in region.ops:
        if op.results and op.results[0] in producers:
            continue
        if isinstance(op, Loop):
            _sink_into_loop(op, producers)
        for inner in op.regions:
            sink_broadcasts(inner)
        op.operands = [repeat(operand) for operand in op.operands]
        ops.append(op)
    region.results = [repeat(result) for result in region.results]
    region.ops = ops


def _sink_into_loop(loop: Loop, producers: dict[Value, Op]) -> None:
    """Moves into the loop each broadcast or iota that makes one of its loop-invariant operands.

    The loop then takes the smaller array that was broadcast. For an iota or a broadcast constant it takes nothing.
    """
    for position in reversed(range(loop.num_consts)):
        while producer := producers.get(loop.operands[position]):
            needed = [operand for operand in producer.operands if operand.constant is None]
            for inner in loop.regions:
                params = [Value(operand.type) for operand in needed]
                copy = replace(producer, operands=params or producer.operands, results=[inner.params[position]])
                inner.ops.insert(0, copy)
                inner.params[position : position + 1] = params
            loop.operands[position : position + 1] = needed
            if not needed:
                loop.num_consts -= 1
                break


_CAST = "convert_element_type"


def hoist_narrowing_casts(region: Region) -> None:
    """Moves a cast ahead of the scan or barrier that its operand comes through, if nothing needs the wide array."""
    for op in region.ops:
        for inner in op.regions:
            hoist_narrowing_casts(inner)
    users, ops, hoisted = region.users(), [], list[Op]()
    for op in region.ops:
        if isinstance(op, Barrier):
            ops += _hoist(op, list(enumerate(op.results)), users, hoisted)
        elif isinstance(op, Scan):
            consts, _, inputs = op.split_operands(list(enumerate(op.body.params)))
            hoisted_from_body: list[Op] = []
            ops += _hoist(op, [*consts, *inputs], op.body.users(), hoisted_from_body)
            _bypass(op.body, hoisted_from_body)
        ops.append(op)
    region.ops = ops
    _bypass(region, hoisted)


def merge_narrowing_casts(region: Region) -> None:
    """Lets equal narrowing casts share a result. Merging any other work could keep a large array alive for longer."""
    first: dict[Hashable, Op] = {}
    merged: Renaming = {}
    for op in region.ops:
        op.operands = renamed(op.operands, merged)
        for inner in op.regions:
            merge_narrowing_casts(inner)
        if op.name == _CAST and op.results[0].dtype.itemsize < op.operands[0].dtype.itemsize:
            earlier = first.setdefault((op.operands[0], op.results[0].dtype), op)
            merged[op.results[0]] = earlier.results[0]
    region.substitute(merged)


def _hoist(op: Op, passed: list[tuple[int, Value]], users: dict[Value, list[Op | None]], hoisted: list[Op]) -> list[Op]:
    """Returns the casts to put before `op`, and adds those that they replace to `hoisted`.

    `passed` pairs the position of an operand with the value that it becomes behind or inside `op`.
    """
    before = []
    for position, inside in passed:
        if casts := _narrowing_casts(inside, users.get(inside, [])):
            dtype = casts[0].results[0].dtype
            narrowed = Value(op.operands[position].type._replace(dtype=dtype))
            before.append(replace(casts[0], operands=[op.operands[position]], results=[narrowed]))
            op.operands[position], inside.type = narrowed, inside.type._replace(dtype=dtype)
            hoisted += casts
    return before


def _narrowing_casts(value: Value, users: list[Op | None]) -> list[Op]:
    """Returns the users of `value` if all of them cast it to the same narrower float, and otherwise nothing."""
    casts = [user for user in users if user and user.name == _CAST]
    if len(casts) < len(users) or len({cast.results[0].dtype for cast in casts}) != 1:
        return []
    narrow = casts[0].results[0].dtype
    is_float = jnp.issubdtype(narrow, jnp.floating) and jnp.issubdtype(value.dtype, jnp.floating)
    return casts if is_float and narrow.itemsize < value.dtype.itemsize else []


def _bypass(region: Region, casts: list[Op]) -> None:
    """Removes casts whose operands have the right type already."""
    removed = set(casts)
    region.substitute({cast.results[0]: cast.operands[0] for cast in casts})
    region.ops = [op for op in region.ops if op not in removed]
