"""Packs blocks into the messages of one stage of a gather or a scatter on GPUs, and unpacks what arrives.

NCCL needs each member's piece to be contiguous. So a message is a matrix with a row for each member of the group, or
with one row for a device's own piece. Small blocks share a message, side by side. A large one has a message to itself,
which costs no copy if a matmul can write or read the block in that order. cuBLAS can transpose a matrix, but cannot put
one of its dimensions between the parts of the other. So the dimensions are *rotated* until the split one is first:

    [5120, 40/model, 128]   travels as   [40/model, 128, 5120]   and not as   [40/model, 5120, 128]
"""

import itertools
import math
from collections.abc import Callable, Hashable, Sequence
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax.tile_layout import Stage
from meshcut.sharding import num_shards

JOIN_BYTES = 128 << 20
"""A block up to this size shares a message. An H100 copies it in 0.1 ms, which a collective is assumed to lose anyway
to its launch and to waiting for the slowest member."""
SHORTEST_LAST_DIM = 64
"""A rotation that would leave a shorter dimension last, such as a batch of two, makes every kernel slow."""

Stages = Sequence[Stage | None]
"""The stage of each block or message. One with None stays on its device."""


class Packing(NamedTuple):
    """How some blocks were packed. It holds no array, so it can be used in another trip of a loop."""

    stages: Stages
    """The stage of each message."""
    unpack: Callable[[Sequence[jax.Array]], list[jax.Array]] = list
    """Turns the messages that arrive into blocks."""


class _Part(NamedTuple):
    """One block's place in a message."""

    position: int
    order: tuple[int, ...]
    """The block's dimensions as they lie in memory."""
    split: int
    """The place in that order of the dimension that is split."""
    piece: tuple[int, ...]
    """The shape of one member's piece, in that order."""

    def to_rows(self, block: jax.Array) -> jax.Array:
        grid = block.transpose(self.order).reshape(*self.piece[: self.split], -1, *self.piece[self.split :])
        return jnp.moveaxis(grid, self.split, 0).reshape(-1, math.prod(self.piece))

    def from_rows(self, rows: jax.Array) -> jax.Array:
        grid = jnp.moveaxis(rows.reshape(-1, *self.piece), 0, self.split)
        return lax.collapse(grid, self.split, self.split + 2).transpose(np.argsort(self.order).tolist())


def pack(
    blocks: Sequence[jax.Array], stages: Stages, scatters: bool, join_bytes: int = JOIN_BYTES
) -> tuple[list[jax.Array], Packing]:
    """Packs blocks of one dtype. If the stage `scatters`, they hold every member's piece, and otherwise only one."""
    contents: dict[tuple[Stage, Hashable], list[_Part]] = {}
    for position, (block, stage) in enumerate(zip(blocks, stages, strict=True)):
        if stage:
            order, count = _order(block.shape, stage), num_shards(stage.group)
            piece = tuple(block.shape[dim] // (count if scatters and dim == stage.dim else 1) for dim in order)
            part = _Part(position, order, order.index(stage.dim), piece)
            is_small = count * math.prod(part.piece) * block.dtype.itemsize <= join_bytes
            contents.setdefault((Stage(stage.group, 0), None if is_small else position), []).append(part)
    staying = [position for position, stage in enumerate(stages) if not stage]

    def unpack(messages: Sequence[jax.Array]) -> list[jax.Array]:
        arrived = dict(zip(staying, messages[len(contents) :], strict=True))
        for message, parts in zip(messages, contents.values(), strict=False):
            columns = split_columns(message, [math.prod(part.piece) for part in parts])
            arrived |= {part.position: part.from_rows(rows) for part, rows in zip(parts, columns, strict=True)}
        return [arrived[position] for position in range(len(arrived))]

    messages = [
        jnp.concatenate([part.to_rows(blocks[part.position]) for part in parts], axis=1) for parts in contents.values()
    ]
    packing = Packing([*(stage for stage, _ in contents), *[None] * len(staying)], unpack)
    return [*messages, *(blocks[position] for position in staying)], packing


def split_columns(matrix: jax.Array, widths: Sequence[int]) -> list[jax.Array]:
    """Cuts an array along its last dimension."""
    return jnp.split(matrix, list(itertools.accumulate(widths[:-1])), axis=-1)


def _order(shape: Sequence[int], stage: Stage) -> tuple[int, ...]:
    """Returns the order in which a block's dimensions lie in memory. A stage between machines keeps the other's."""
    first = stage.dim if stage.follows is None else stage.follows
    before, after = range(first), range(first + 1, len(shape))
    return (first, *after, *before) if first and shape[first - 1] >= SHORTEST_LAST_DIM else (first, *before, *after)
