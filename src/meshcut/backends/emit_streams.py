"""Emits a scan whose stacked inputs or outputs are transferred a few rows at a time while it runs (spmd.Stream).

A pipeline's queue of microbatches is streamed in the same way (spmd.QueueStream).
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.interface import Streams
from meshcut.sharding import block_index
from meshcut.spmd import Compute, ScanLoop

Block = jax.Array
Iteration = Callable[[Any, list[Block]], tuple[Any, list[Block]]]
"""Emits a scan's body. It takes the token and the body's arguments, and returns the token and the results."""


class Streamed(NamedTuple):
    """A placeholder for the block at `position` among the arrays of an open stream."""

    opened: Any
    position: int


def emit_streaming_scan(
    loop: ScanLoop, blocks: list[Any], token: Any, streams: Streams, iteration: Iteration
) -> tuple[Any, list[Any]]:
    """Emits the scan, and returns the token and its results.

    Each iteration takes its rows of the streamed inputs from the backend, and hands over its rows of the outputs.
    """
    outgoing = loop.outflow.operands if loop.outflow else []
    consts, carries, stacks = loop.op.split_operands(blocks)
    _, output_arrays = loop.op.split_results(loop.results)
    inflow = next((stack.opened for stack in stacks if isinstance(stack, Streamed)), None)
    token, outflow = streams.open_stream(token, loop.outflow, []) if loop.outflow else (token, None)

    def one_iteration(state: Any, stacked: Any) -> tuple[Any, list[Block | None]]:
        (token, carried), (row, rows) = state, stacked
        token, taken = streams.take(token, inflow, row) if inflow else (token, [])
        rows = [taken[stack.position] if each is None else each for stack, each in zip(stacks, rows, strict=True)]
        token, results = iteration(token, [*consts, *carried, *rows])
        carried, output_rows = loop.op.split_results(results)
        made = dict(zip(output_arrays, output_rows, strict=True))
        if outflow:
            token = streams.give(token, outflow, row, [made[array] for array in outgoing])
        return (token, carried), [None if array in outgoing else each for array, each in made.items()]

    held = [None if isinstance(stack, Streamed) else stack for stack in stacks]
    stacked = (jnp.arange(loop.op.length, dtype=jnp.int32), held)
    (token, carried), kept = lax.scan(one_iteration, (token, carries), stacked, loop.op.length, loop.op.reverse)
    outputs = zip(output_arrays, kept, strict=True)
    return token, [
        *carried,
        *(Streamed(outflow, outgoing.index(array)) if each is None else each for array, each in outputs),
    ]


@jax.tree_util.register_static
@dataclass(eq=False)
class StreamedQueue:
    """A placeholder for a pipeline's queue, which the backend holds. A loop can carry it, since it has no arrays.

    Its methods stand in for the operations of rules/ops/stages.py. Each takes the token and returns the next.
    """

    streams: Streams
    arriving: Any
    leaving: Any
    is_in_loop: bool = False

    @staticmethod
    def to_stage(token: Any, entry: Compute, own: Block, streams: Streams) -> tuple[Any, "StreamedQueue"]:
        """Starts the microbatches on their way. Every slab of the source repeats this stage's own run of them."""
        assert entry.stream
        microbatches, stages = entry.stream.operands[0].type.shape[:2]
        source = jnp.concatenate([own] * stages)[:microbatches, None]
        token, arriving = streams.open_stream(token, entry.stream, [source])
        token, leaving = streams.open_stream(token, entry.stream.exit, []) if entry.stream.exit else (token, None)
        return token, StreamedQueue(streams, arriving, leaving)

    def read_row(self, token: Any, read: Compute, row: Block) -> tuple[Any, Block]:
        """Before the loop, a read only supplies a value of the right type."""
        if not self.is_in_loop:
            return token, jnp.zeros(*read.results[0].block_type)
        token, (taken,) = self.streams.take(token, self.arriving, row[0])
        return token, taken

    def update_row(self, token: Any, row: Block, is_wanted: Block, new: Block) -> Any:
        """Every stage gives every microbatch, to start its part in the collective. Only the last one sends."""
        return lax.cond(
            is_wanted[0], lambda it: self.streams.give(it, self.leaving, row[0], [new]), lambda it: it, token
        )

    def leave_loop(self, token: Any) -> Any:
        return self.streams.close_stream(token, self.arriving)[0]

    def from_stage(self, token: Any, exit: Compute, rank: Block) -> tuple[Any, Block]:
        """Waits for the microbatches to have left, and returns this stage's run of them."""
        token, (stack,) = self.streams.close_stream(token, self.leaving)
        run, stages = exit.results[0].block_type.shape[0], exit.strategy[0]
        padded = jnp.pad(stack[:, 0], [(0, -len(stack) % run)] + [(0, 0)] * (stack.ndim - 2))
        return token, lax.dynamic_slice_in_dim(padded, block_index(stages, rank) * run, run)
