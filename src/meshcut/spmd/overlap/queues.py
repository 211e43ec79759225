"""Streams a pipeline's microbatches into its first stage and out of its last one, while it runs.

Outside the pipeline each stage holds an equal run of the microbatches. Moving them all to one stage beforehand takes as
long as all of that stage's hops together, while every other link is idle. In an open chain no hop arrives at the first
stage or leaves the last, so the microbatches can take their place. With 6 microbatches on 3 stages:

    in     slab    0 1    2 3    4 5            out    slab    0 1    2 3    4 5
           route   0->0   1->0   2->0                  route   2->0   2->1   2->2

The first slab in and the last slab out stay where they are, so neither end waits for the network.
"""

from collections.abc import Iterator
from dataclasses import replace

from meshcut.ir import ArrayType, Value
from meshcut.sharding import Window, ceil_div, num_shards
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Compute,
    Instruction,
    QueueStream,
    ScanLoop,
    applies,
)

COPIES = 3
"""How many more copies of the queue are held, since each of its two streams has a source and a destination."""


def stream_queues(body: Body, estimates: Estimates) -> None:
    """Gives a stream to each "to_stage" and "from_stage" of the body for which that is possible and worthwhile."""
    room_bytes = estimates.room_bytes
    for entry in [each for each in body.instructions if applies(each, "to_stage")]:
        (queue,), added_bytes = entry.results, COPIES * entry.results[0].block_type.bytes
        is_plain = not (entry.op.params["is_ring"] or queue.type.is_key or queue.type.is_packed)
        is_slow = sum(estimates.costs.travel_s(entry.transfers)) >= estimates.least_work_s
        has_own_devices = num_shards(queue.sharding.dims[0]) == queue.type.shape[0]
        if is_plain and is_slow and has_own_devices and added_bytes <= room_bytes and (loop := _loop_of(queue, body)):
            room_bytes -= added_bytes
            entry.stream = _stream(entry, queue, loop)
            for exit in _exits(queue, loop, body):
                exit.stream = entry.stream.exit = _stream(exit, queue, loop)
            _overtake(entry, loop, body)


def _users(array: Array, body: Body) -> list[Instruction]:
    return [each for each in body.instructions if array in each.operands]


def _loop_of(queue: Array, body: Body) -> ScanLoop | None:
    """Returns the scan over ticks, if it only reads and writes rows of the queue, in the queue's own sharding."""
    loops = [each for each in _users(queue, body) if not applies(each, "read_row")]
    if len(loops) != 1 or not isinstance(loop := loops[0], ScanLoop) or loop.operands.count(queue) != 1:
        return None
    (tick,), position = loop.bodies, loop.operands.index(queue)
    # Stages give the same microbatch in different ticks, so they would disagree on its order among other transfers.
    if loop.outflow or any(isinstance(each, AsyncStart) for each in tick.walk()):
        return None
    users = _users(tick.params[position], tick)
    names = [each.op.name if isinstance(each, Compute) else None for each in users]
    if position < loop.op.num_consts:
        return loop if names == ["read_row"] else None
    updated, final = (results[position - loop.op.num_consts] for results in (tick.results, loop.results))
    if names != ["read_row", "update_row"] or users[1].results != [updated] or _users(updated, tick):
        return None
    return loop if [applies(each, "from_stage") for each in _users(final, body)] == [True] else None


def _exits(queue: Array, loop: ScanLoop, body: Body) -> Iterator[Compute]:
    if (carry := loop.operands.index(queue) - loop.op.num_consts) >= 0:
        yield from (each for each in _users(loop.results[carry], body) if isinstance(each, Compute))


def _stream(end: Compute, queue: Array, loop: ScanLoop) -> QueueStream:
    stages, microbatches, *shape = queue.type.shape
    stage_axes, _, *dims = queue.sharding.dims
    stack = Value(ArrayType((microbatches, stages, *shape), queue.type.dtype))
    source, destination = (Array(stack, replace(queue.sharding, dims=((), stage_axes, *dims))) for _ in range(2))
    is_outgoing, run, slabs, routes = end.op.name == "from_stage", ceil_div(microbatches, stages), [], []
    for holder, first in enumerate(range(0, microbatches, run)):
        sender, receiver = (end.op.params["stage"], holder)[:: 1 if is_outgoing else -1]
        slabs.append(range(first, min(first + run, microbatches)))
        routes.append(Window(tuple(sender if stage == receiver else stages for stage in range(stages)), 1))
    step = -1 if loop.op.reverse else 1
    return QueueStream([source], [destination], [end.source], tuple(slabs[::step]), is_outgoing, tuple(routes[::step]))


def _overtake(entry: Compute, loop: ScanLoop, body: Body) -> None:
    """Puts the background transfers that are needed only after the loop behind the entry, since they go in order."""
    position, order = body.instructions.index(entry), body.instructions
    awaited_later = {each.operands[0] for each in order[order.index(loop) :] if isinstance(each, AsyncDone)}
    later = [each for each in order[:position] if type(each) is AsyncStart and each.results[0] in awaited_later]
    order[: position + 1] = [*(each for each in order[: position + 1] if each not in later), *later]
