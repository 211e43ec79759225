"""Spares a large block a transpose, by moving the small blocks at the other end of its gather or scatter.

With the mesh data=512, device j of machine m holds piece 8 m + j of a weight. A gather between machines then gives it
every eighth piece, and the gather inside the machine leaves the whole weight out of order. So the pieces first change
places, and that device gets piece 64 j + m. This sends 1/512 of the weight, and saves copying all of it.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import jax
import jax.numpy as jnp

from meshcut.backends.jax import collectives
from meshcut.backends.jax.messages import split_columns
from meshcut.backends.jax.primitives import Primitives
from meshcut.sharding import SubAxes, Transfer

SMALLEST_BYTES = 16 << 20
"""Copying a smaller block takes only a few microseconds."""
LEAST_RATIO = 32
"""With fewer pieces than this, sending one between machines takes longer than copying them all."""


def with_inside_first(transfer: Transfer, item_bytes: int, inside: SubAxes) -> tuple[Transfer, Transfer | None]:
    """Returns a gather or a scatter that needs no transpose, and the permute that goes before or after it, if any."""
    is_scatter = bool(transfer.reduced)
    fine, coarse = (transfer.destination, transfer.source) if is_scatter else (transfer.source, transfer.destination)
    piece, whole = (math.prod(each.block_shape(transfer.shape)) for each in (fine, coarse))
    splits = (sorted(each, key=lambda sub_axis: sub_axis not in inside) for each in collectives.beyond(fine, coarse))
    middle = replace(fine, dims=tuple((*kept, *more) for kept, more in zip(coarse.dims, splits, strict=True)))
    if middle == fine or whole * item_bytes < SMALLEST_BYTES or whole < LEAST_RATIO * piece:
        return transfer, None
    first, second = replace(transfer, destination=middle), replace(transfer, source=middle)
    return (first, second) if is_scatter else (second, first)


def renumber(primitives: Primitives, blocks: list[jax.Array], permutes: Sequence[Transfer | None]) -> list[jax.Array]:
    """Carries out the permutes. Blocks that go the same way share a message."""
    alike: dict[object, tuple[Transfer, list[int]]] = {}
    for position, permute in enumerate(permutes):
        if permute:
            way = frozenset(zip(permute.source.split_sub_axes, permute.destination.split_sub_axes, strict=True))
            alike.setdefault((way, permute.source.partial), (permute, []))[1].append(position)
    blocks = list(blocks)
    for permute, positions in alike.values():
        message = collectives.permute(
            primitives, permute, jnp.concatenate([blocks[each].ravel() for each in positions])
        )
        for position, part in zip(
            positions, split_columns(message, [blocks[each].size for each in positions]), strict=True
        ):
            blocks[position] = part.reshape(blocks[position].shape)
    return blocks
