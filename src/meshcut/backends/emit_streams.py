"""Runs a scan whose stacks are on the move (partition.Stream): it takes rows as they come, and gives them up."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Protocol

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.spmd import ScanLoop, Stream

Block = jax.Array
Trip = Callable[[Any, list[Block]], tuple[Any, list[Block]]]
"""From the token and the body's arguments to the token and its results."""


class Streams(Protocol):
    """What an engine needs in order to stream. `opened` stands for all the stacks of one Stream."""

    def open_stream(self, token: Any, stream: Stream, sources: Sequence[Block]) -> tuple[Any, Any]:
        """A stream that leaves has no sources yet."""

    def take(self, token: Any, opened: Any, row: Block) -> tuple[Any, list[Block]]: ...

    def give(self, token: Any, opened: Any, row: Block, rows: Sequence[Block]) -> Any: ...

    def close_stream(self, token: Any, opened: Any) -> tuple[Any, list[Block]]: ...


class Flowing(NamedTuple):
    """Takes the place of a block that is part of an open stream."""

    opened: Any
    position: int


def emit_streaming_scan(
    loop: ScanLoop, blocks: list[Any], token: Any, streams: Streams, trip: Trip
) -> tuple[Any, list[Any]]:
    leaving = loop.outflow.operands if loop.outflow else []
    consts, carries, stacks = loop.op.split_operands(blocks)
    _, output_arrays = loop.op.split_results(loop.results)
    inflow = next((stack.opened for stack in stacks if isinstance(stack, Flowing)), None)
    token, outflow = streams.open_stream(token, loop.outflow, []) if loop.outflow else (token, None)

    def one_trip(state: Any, stacked: Any) -> tuple[Any, list[Block | None]]:
        (token, carried), (row, rows) = state, stacked
        token, taken = streams.take(token, inflow, row) if inflow else (token, [])
        rows = [taken[stack.position] if each is None else each for stack, each in zip(stacks, rows, strict=True)]
        token, results = trip(token, [*consts, *carried, *rows])
        carried, output_rows = loop.op.split_results(results)
        made = dict(zip(output_arrays, output_rows, strict=True))
        if outflow:
            token = streams.give(token, outflow, row, [made[array] for array in leaving])
        return (token, carried), [None if array in leaving else each for array, each in made.items()]

    held = [None if isinstance(stack, Flowing) else stack for stack in stacks]
    stacked = (jnp.arange(loop.op.length, dtype=jnp.int32), held)
    (token, carried), kept = lax.scan(one_trip, (token, carries), stacked, loop.op.length, loop.op.reverse)
    outputs = zip(output_arrays, kept, strict=True)
    return token, [
        *carried,
        *(Flowing(outflow, leaving.index(array)) if each is None else each for array, each in outputs),
    ]
