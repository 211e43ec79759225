"""Runs a pipeline (spmd/overlap/loop_pipelining.py) as one scan, in which its three bodies are one trip apart.

    before     ahead(0)
    trip i     ahead(i + 1) and behind(i - 1) travel while main(i) computes
    after      behind(last)

No transfer is in flight between trips, because XLA may copy what a loop carries.
"""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.spmd import Array, AsyncDone, Body, Compute, Control, Instruction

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
    loop: Control, blocks: list[Block], token: Any, new_emitter: Callable[[Any], Emitter]
) -> tuple[Any, list[Block]]:
    ahead, main, behind = loop.bodies
    params, length = loop.op.params, loop.op.params["length"]
    num_consts, num_carry, num_kept = params["num_consts"], params["num_carry"], len(main.results) - len(behind.params)
    consts, carries = blocks[:num_consts], blocks[num_consts : num_consts + num_carry]
    stacks = blocks[num_consts + num_carry :]

    def layer(trip: Any) -> Block:
        return jnp.clip(length - 1 - trip if params["reverse"] else trip, 0, length - 1)

    def inputs(trip: Any) -> list[Block]:
        return [*consts, *(lax.dynamic_index_in_dim(stack, layer(trip), keepdims=False) for stack in stacks)]

    def written(outputs: list[Block], rows: list[Block], trip: Any) -> list[Block]:
        return [lax.dynamic_update_index_in_dim(*pair, layer(trip), 0) for pair in zip(outputs, rows, strict=True)]

    def one_trip(state: Any, stacked: Any) -> tuple[Any, list[Block]]:
        (token, carried, fed, passed, outputs), (trip, rows) = state, stacked
        emitter = new_emitter(token)
        coming = _Run(emitter, ahead, inputs(trip + 1), when=trip + 1 < length)
        going = _Run(emitter, behind, passed, when=trip > 0)
        results = _interleave(_Run(emitter, main, [*consts, *carried, *rows, *fed]), [coming, going])
        # The first trip has nothing to write. What it puts in the first layer is replaced by the second.
        fed, outputs = coming.results(), written(outputs, going.results(), trip - 1)
        return (emitter.token, results[:num_carry], fed, results[num_kept:], outputs), results[num_carry:num_kept]

    emitter = new_emitter(token)
    first_fed = _Run(emitter, ahead, inputs(0)).results()
    start = (emitter.token, carries, first_fed, _zeros(behind.params), _zeros(loop.results[num_kept:]))
    trips = jnp.arange(length, dtype=jnp.int32)
    stacked = (trips[::-1] if params["reverse"] else trips, stacks)
    (token, carried, _, passed, outputs), kept = lax.scan(one_trip, start, stacked, length, params["reverse"])
    emitter = new_emitter(token)
    outputs = written(outputs, _Run(emitter, behind, passed).results(), length - 1)
    return emitter.token, [*carried, *kept, *outputs]


def _interleave(main: _Run, sides: list[_Run]) -> list[Block]:
    work = [each.rule.flops if isinstance(each, Compute) else 0 for each in main.body.instructions]
    total, done = max(sum(work), 1), 0.0
    for position, flops in enumerate(work):
        for side in sides:
            side.keep_pace(done / total)
        main.advance(position + 1)
        done += flops
    return main.results()


def _zeros(arrays: Sequence[Array]) -> list[Block]:
    return [jnp.zeros(*array.block_type) for array in arrays]
