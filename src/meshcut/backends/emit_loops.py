"""Runs a pipeline (spmd/overlap/loop_pipelining.py) as one scan, in which its three bodies are one trip apart.

    before     prefetch(0)
    trip i     prefetch(i + 1) and drain(i - 1) travel while main(i) computes
    after      drain(last)

No transfer is in flight between trips, because XLA may copy what a loop carries.
"""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.spmd import Array, AsyncDone, Body, Compute, Instruction, PipelinedScan

Block = jax.Array


class Emitter(Protocol):
    token: Any

    def step(self, instruction: Instruction, blocks: dict[Array, Any], when: Block | bool) -> None: ...


class _Run:
    """A body that is emitted bit by bit. Its transfers happen only if `when` holds."""

    def __init__(self, emitter: Emitter, body: Body, operands: Sequence[Block], when: Block | bool = True):
        self.emitter, self.body, self.when = emitter, body, when
        self.blocks: dict[Array, Any] = dict(zip(body.params, operands, strict=True))
        self.finishes = [position for position, each in enumerate(body.instructions) if isinstance(each, AsyncDone)]
        self.position = 0

    def advance(self, stop: int) -> None:
        for instruction in self.body.instructions[self.position : stop]:
            self.emitter.step(instruction, self.blocks, self.when)
        self.position = max(self.position, stop)

    def keep_pace(self, share_done: float) -> None:
        """Gives each of its buckets an equal share of the main body's work to travel in."""
        if self.finishes:
            self.advance(self.finishes[min(int(share_done * len(self.finishes)), len(self.finishes) - 1)])

    def results(self) -> list[Block]:
        self.advance(len(self.body.instructions))
        return [self.blocks[result] for result in self.body.results]


def emit_pipeline(
    loop: PipelinedScan, blocks: list[Block], token: Any, new_emitter: Callable[[Any], Emitter]
) -> tuple[Any, list[Block]]:
    prefetch, main, drain = loop.bodies
    length, reverse = loop.op.length, loop.op.reverse
    consts, carries, stacks = loop.op.split_operands(blocks)
    num_kept = len(main.results) - len(drain.params)

    def layer(trip: Any) -> Block:
        return jnp.clip(length - 1 - trip if reverse else trip, 0, length - 1)

    def inputs(trip: Any) -> list[Block]:
        return [*consts, *(lax.dynamic_index_in_dim(stack, layer(trip), keepdims=False) for stack in stacks)]

    def written(outputs: list[Block], rows: list[Block], trip: Any) -> list[Block]:
        return [lax.dynamic_update_index_in_dim(*pair, layer(trip), 0) for pair in zip(outputs, rows, strict=True)]

    def one_trip(state: Any, stacked: Any) -> tuple[Any, list[Block]]:
        (token, carried, prefetched, to_drain, outputs), (trip, rows) = state, stacked
        emitter = new_emitter(token)
        coming = _Run(emitter, prefetch, inputs(trip + 1), when=trip + 1 < length)
        going = _Run(emitter, drain, to_drain, when=trip > 0)
        results = _interleave(_Run(emitter, main, [*consts, *carried, *rows, *prefetched]), [coming, going])
        # The first trip has nothing to write. What it puts in the first layer is replaced by the second.
        prefetched, outputs = coming.results(), written(outputs, going.results(), trip - 1)
        carried, kept_rows = loop.op.split_results(results[:num_kept])
        return (emitter.token, carried, prefetched, results[num_kept:], outputs), kept_rows

    emitter = new_emitter(token)
    first_prefetched = _Run(emitter, prefetch, inputs(0)).results()
    start = (emitter.token, carries, first_prefetched, _zeros(drain.params), _zeros(loop.results[num_kept:]))
    trips = jnp.arange(length, dtype=jnp.int32)
    stacked = (trips[::-1] if reverse else trips, stacks)
    (token, carried, _, to_drain, outputs), kept = lax.scan(one_trip, start, stacked, length, reverse)
    emitter = new_emitter(token)
    outputs = written(outputs, _Run(emitter, drain, to_drain).results(), length - 1)
    return emitter.token, [*carried, *kept, *outputs]


def _interleave(main: _Run, sides: list[_Run]) -> list[Block]:
    work = [each.work_s if isinstance(each, Compute) else 0 for each in main.body.instructions]
    total, done = sum(work) or 1.0, 0.0
    for position, work_s in enumerate(work):
        for side in sides:
            side.keep_pace(done / total)
        main.advance(position + 1)
        done += work_s
    return main.results()


def _zeros(arrays: Sequence[Array]) -> list[Block]:
    return [jnp.zeros(*array.block_type) for array in arrays]
