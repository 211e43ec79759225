"""Emits the scans that `lax.scan` cannot express: one that idle pipeline stages skip, and a software-pipelined one.

The three bodies of the latter (spmd/overlap/loop_pipelining.py) run one iteration apart.

    before the loop   prefetch(0)
    iteration i       prefetch(i + 1) and drain(i - 1) communicate while main(i) computes
    after the loop    drain(last)

No transfer is in flight between iterations, because XLA may copy what a loop carries.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Protocol

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.emit_streams import Iteration
from meshcut.spmd import Array, AsyncDone, Body, Compute, Instruction, PipelinedScan, ScanLoop

Block = jax.Array


def emit_skippable_scan(loop: ScanLoop, blocks: list[Block], token: Any, iteration: Iteration) -> tuple[Any, list[Any]]:
    """Emits a scan that makes no trips unless its stage is busy. Under a `cond`, XLA would copy its carries."""
    assert loop.only_if
    length, (consts, carries, stacks) = loop.op.length, loop.op.split_operands(blocks)

    def one_iteration(number: Block, state: Any) -> Any:
        (token, carried, outputs), row = state, length - 1 - number if loop.op.reverse else number
        rows = [lax.dynamic_index_in_dim(each, row, keepdims=False, allow_negative_indices=False) for each in stacks]
        token, results = iteration(token, [*consts, *carried, *rows])
        carried, made = loop.op.split_results(results)
        write = partial(lax.dynamic_update_index_in_dim, index=row, axis=0, allow_negative_indices=False)
        return token, carried, list(map(write, outputs, made))

    trips = jnp.where(blocks[loop.only_if.position][0], jnp.int32(length), jnp.int32(0))
    start = token, carries, _zeros(loop.op.split_results(loop.results)[1])
    token, carried, outputs = lax.fori_loop(jnp.int32(0), trips, one_iteration, start)
    return token, [*carried, *outputs]


class Emitter(Protocol):
    """The part of `emit`'s emitter that this module needs."""

    token: Any

    def step(self, instruction: Instruction, blocks: dict[Array, Any], when: Block | bool) -> None:
        """Emits one instruction, and adds its results to `blocks`. Its transfers are needed only if `when` holds."""


class _PartialBody:
    """A body that is emitted a few instructions at a time. Its transfers are needed only if `when` holds."""

    def __init__(self, emitter: Emitter, body: Body, operands: Sequence[Block], when: Block | bool = True):
        self.emitter, self.body, self.when = emitter, body, when
        self.blocks: dict[Array, Any] = dict(zip(body.params, operands, strict=True))
        self.finishes = [position for position, each in enumerate(body.instructions) if isinstance(each, AsyncDone)]
        self.position = 0

    def advance(self, stop: int) -> None:
        """Emits the instructions before position `stop` that have not been emitted yet."""
        for instruction in self.body.instructions[self.position : stop]:
            self.emitter.step(instruction, self.blocks, self.when)
        self.position = max(self.position, stop)

    def keep_pace(self, fraction_done: float) -> None:
        """Advances in step with the main body, so that each collective overlaps an equal part of that body's work."""
        if self.finishes:
            self.advance(self.finishes[min(int(fraction_done * len(self.finishes)), len(self.finishes) - 1)])

    def results(self) -> list[Block]:
        """Emits the rest of the body, and returns its results."""
        self.advance(len(self.body.instructions))
        return [self.blocks[result] for result in self.body.results]


def emit_pipelined_scan(
    loop: PipelinedScan, blocks: list[Block], token: Any, new_emitter: Callable[[Any], Emitter]
) -> tuple[Any, list[Block]]:
    """Emits the loop with its prologue and epilogue, and returns the token and the loop's results."""
    prefetch, main, drain = loop.bodies
    length, reverse = loop.op.length, loop.op.reverse
    consts, carries, stacks = loop.op.split_operands(blocks)
    num_kept = len(main.results) - len(drain.params)

    def row_of(iteration: Any) -> Block:
        return jnp.clip(length - 1 - iteration if reverse else iteration, 0, length - 1)

    def inputs(iteration: Any) -> list[Block]:
        return [*consts, *(lax.dynamic_index_in_dim(stack, row_of(iteration), keepdims=False) for stack in stacks)]

    def written(outputs: list[Block], rows: list[Block], iteration: Any) -> list[Block]:
        return [
            lax.dynamic_update_index_in_dim(*pair, row_of(iteration), 0) for pair in zip(outputs, rows, strict=True)
        ]

    def one_iteration(state: Any, stacked: Any) -> tuple[Any, list[Block]]:
        (token, carried, prefetched, to_drain, outputs), (iteration, rows) = state, stacked
        emitter = new_emitter(token)
        prefetching = _PartialBody(emitter, prefetch, inputs(iteration + 1), when=iteration + 1 < length)
        draining = _PartialBody(emitter, drain, to_drain, when=iteration > 0)
        results = _interleave(
            _PartialBody(emitter, main, [*consts, *carried, *rows, *prefetched]), [prefetching, draining]
        )
        # The first iteration has nothing to write. What it puts in the first layer is replaced by the second.
        prefetched, outputs = prefetching.results(), written(outputs, draining.results(), iteration - 1)
        carried, kept_rows = loop.op.split_results(results[:num_kept])
        return (emitter.token, carried, prefetched, results[num_kept:], outputs), kept_rows

    emitter = new_emitter(token)
    first_prefetched = _PartialBody(emitter, prefetch, inputs(0)).results()
    start = (emitter.token, carries, first_prefetched, _zeros(drain.params), _zeros(loop.results[num_kept:]))
    iterations = jnp.arange(length, dtype=jnp.int32)
    stacked = (iterations[::-1] if reverse else iterations, stacks)
    (token, carried, _, to_drain, outputs), kept = lax.scan(one_iteration, start, stacked, length, reverse)
    emitter = new_emitter(token)
    outputs = written(outputs, _PartialBody(emitter, drain, to_drain).results(), length - 1)
    return emitter.token, [*carried, *kept, *outputs]


def _interleave(main: _PartialBody, sides: list[_PartialBody]) -> list[Block]:
    """Emits the main body with the side bodies spread evenly over its work, and returns the main body's results."""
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
