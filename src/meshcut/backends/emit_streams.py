"""Emits a scan whose stacked inputs or outputs are transferred a few rows at a time while it runs (spmd.Stream)."""

from collections.abc import Callable
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.interface import Streams
from meshcut.spmd import ScanLoop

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
