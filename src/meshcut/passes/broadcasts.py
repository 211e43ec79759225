"""Repeats each broadcast and iota just before each of its users, even inside loops.

These operations cost nothing once XLA has fused them into a user. If several users shared one, it would have a single
sharding, and might have to be stored or sent at its full size. This is one step of `Simplify`.
"""

from dataclasses import replace

from meshcut.ir import Loop, Op, Region, Value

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
