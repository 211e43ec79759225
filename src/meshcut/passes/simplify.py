"""Rewrites that change no result, and leave the planner freer to choose."""

from collections.abc import Hashable
from dataclasses import replace

import jax.numpy as jnp

from meshcut.ir.graph import Op, Region, Value


def simplify(region: Region) -> None:
    remove_dead(region)
    _narrow_early(region)
    _merge_duplicates(region)
    _broadcast_late(region)
    remove_dead(region)


def _invariant_operands(op: Op) -> list[int]:
    """The operands that an operation hands inwards or onwards, unchanged but for being unstacked."""
    if op.name in ("scan", "while"):
        first_carry = op.params["num_consts"]
        return [*range(first_carry), *range(first_carry + op.params["num_carry"], len(op.operands))]
    return list(range(len(op.operands))) if op.name == "barrier" else []


def remove_dead(region: Region) -> None:
    live, kept = set(region.results), []
    for op in reversed(region.ops):
        if not any(result in live for result in op.results):
            continue
        if op.name == "barrier":
            pairs = [pair for pair in zip(op.operands, op.results, strict=True) if pair[1] in live]
            op.operands, op.results = [operand for operand, _ in pairs], [result for _, result in pairs]
        elif op.regions:
            _trim_control_flow(op, live)
        live.update(op.operands)
        kept.append(op)
    region.ops = kept[::-1]


def _trim_control_flow(op: Op, live: set[Value]) -> None:
    carries = op.params.get("num_carry", 0)
    for index in reversed(range(carries, len(op.results))):
        if op.results[index] not in live:
            del op.results[index]
            for inner in op.regions:
                del inner.results[index]
    for inner in op.regions:
        remove_dead(inner)
    users = [inner.users() for inner in op.regions]
    for index in reversed(_invariant_operands(op)):
        if not any(inner.params[index] in used for inner, used in zip(op.regions, users, strict=True)):
            del op.operands[index]
            for inner in op.regions:
                del inner.params[index]
            op.params["num_consts"] -= index < op.params["num_consts"]


def _narrow_early(region: Region) -> None:
    """Moves a narrowing cast ahead of the loop or barrier that its operand comes through.

    The forward and backward passes then share one narrow copy of a weight, which may be gathered once for both.
    """
    for op in region.ops:
        for inner in op.regions:
            _narrow_early(inner)
    users, ops = region.users(), []
    for op in region.ops:
        if op.name in ("barrier", "scan"):
            inside_users = op.regions[0].users() if op.regions else users
            for index in _invariant_operands(op):
                inside = op.regions[0].params[index] if op.regions else op.results[index]
                if casts := _only_narrowed(inside, inside_users.get(inside, [])):
                    ops.append(_move_cast_outside(op, index, inside, casts))
        ops.append(op)
    region.ops = ops
    for inner in (region, *(op.regions[0] for op in ops if op.name == "scan")):
        _drop_copies(inner)


def _only_narrowed(value: Value, users: list[Op | None]) -> list[Op]:
    casts = [user for user in users if user and user.name == "convert_element_type"]
    if len(casts) < len(users) or len({cast.results[0].dtype for cast in casts}) != 1:
        return []
    narrow = casts[0].results[0].dtype
    is_float = jnp.issubdtype(narrow, jnp.floating) and jnp.issubdtype(value.dtype, jnp.floating)
    return casts if is_float and narrow.itemsize < value.dtype.itemsize else []


def _move_cast_outside(op: Op, index: int, inside: Value, casts: list[Op]) -> Op:
    dtype = casts[0].results[0].dtype
    narrowed = Value(op.operands[index].type._replace(dtype=dtype))
    moved = replace(casts[0], operands=[op.operands[index]], results=[narrowed])
    op.operands[index], inside.type = narrowed, inside.type._replace(dtype=dtype)
    for cast in casts:
        cast.name = "copy"
    return moved


def _drop_copies(region: Region) -> None:
    region.substitute({op.results[0]: op.operands[0] for op in region.ops if op.name == "copy"})
    region.ops = [op for op in region.ops if op.name != "copy"]


def _merge_duplicates(region: Region) -> None:
    first: dict[Hashable, Op] = {}
    merged: dict[Value, Value] = {}
    for op in region.ops:
        op.operands = [merged.get(operand, operand) for operand in op.operands]
        for inner in op.regions:
            _merge_duplicates(inner)
        # Only narrowing is merged: sharing other work could keep a large array alive for much longer.
        if op.name == "convert_element_type" and op.results[0].dtype.itemsize < op.operands[0].dtype.itemsize:
            earlier = first.setdefault((op.operands[0], op.results[0].dtype), op)
            merged[op.results[0]] = earlier.results[0]
    region.substitute(merged)


def _broadcast_late(region: Region) -> None:
    """Gives each user of a broadcast or iota its own, even inside a loop. None is then stored or sent."""
    makers = {op.results[0]: op for op in region.ops if op.name in ("broadcast_in_dim", "iota")}
    ops: list[Op] = []

    def remake(value: Value) -> Value:
        if (maker := makers.get(value)) is None:
            return value
        ops.append(
            replace(maker, operands=[remake(operand) for operand in maker.operands], results=[Value(value.type)])
        )
        return ops[-1].results[0]

    for op in region.ops:
        if op.results and op.results[0] in makers:
            continue
        if op.name in ("scan", "while"):
            _sink_into_loop(op, makers)
        for inner in op.regions:
            _broadcast_late(inner)
        op.operands = [remake(operand) for operand in op.operands]
        ops.append(op)
    region.results = [remake(result) for result in region.results]
    region.ops = ops


def _sink_into_loop(loop: Op, makers: dict[Value, Op]) -> None:
    for index in reversed(range(loop.params["num_consts"])):
        while maker := makers.get(loop.operands[index]):
            needed = [operand for operand in maker.operands if operand.constant is None]
            for inner in loop.regions:
                params = [Value(operand.type) for operand in needed]
                inner.ops.insert(0, replace(maker, operands=params or maker.operands, results=[inner.params[index]]))
                inner.params[index : index + 1] = params
            loop.operands[index : index + 1] = needed
            if not needed:
                loop.params["num_consts"] -= 1
                break
