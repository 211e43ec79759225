"""A direct block exchange, as rounds of `ppermute`.

In a round each device sends at most one piece and receives at most one. All messages of a round have the shape of
its largest piece, which fits in both the source block and the target block. Offsets come from a table, by rank.
"""

import functools
from collections import defaultdict

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.engines.jax import axes
from meshcut.engines.jax.collectives import as_bits
from meshcut.layout import Mesh, Transfer, block_index, flows


def exchange(transfer: Transfer, block: jax.Array, mesh: Mesh, rank: jax.Array) -> jax.Array:
    """`transfer` must have nothing left to combine."""
    return as_bits(functools.partial(_exchange, transfer, mesh, rank), block)


def _exchange(transfer: Transfer, mesh: Mesh, rank: jax.Array, block: jax.Array) -> jax.Array:
    result = jnp.zeros(transfer.target_shape, block.dtype)
    source_starts = _starts(Transfer(transfer.shape, transfer.source, transfer.source), mesh)
    target_starts = _starts(transfer, mesh)
    for pieces in _rounds(flows.pieces(transfer, mesh, flows.Route((), (), ())), mesh):
        shape = pieces.extent.max(axis=0)
        # A message starts early where it would run off the end of a block, so its piece may sit further in.
        in_source, in_target = pieces.start - source_starts[pieces.holder], pieces.start - target_starts[pieces.owner]
        read_at, write_at = np.minimum(in_source, block.shape - shape), np.minimum(in_target, result.shape - shape)
        first = in_target - write_at
        shift = (in_source - read_at - first) % shape

        message = lax.dynamic_slice(block, _mine(read_at, pieces.holder, mesh, rank), shape.tolist())
        if (pieces.holder != pieces.owner).any():
            pairs = list(zip(pieces.holder.tolist(), pieces.owner.tolist(), strict=True))
            message = lax.ppermute(message, axes.all_names(mesh), pairs)
        at, shifts, low, high = (
            _mine(table, pieces.owner, mesh, rank) for table in (write_at, shift, first, first + pieces.extent)
        )
        wanted = jnp.ones(message.shape, bool)
        for dim in range(message.ndim):
            if shift[:, dim].any():
                message = jnp.roll(message, -shifts[dim], dim)
            positions = lax.broadcasted_iota(np.int32, message.shape, dim)
            wanted &= (positions >= low[dim]) & (positions < high[dim])
        merged = lax.select(wanted, message, lax.dynamic_slice(result, at, message.shape))
        result = lax.dynamic_update_slice(result, merged, at)
    return result


def _rounds(pieces: flows.Pieces, mesh: Mesh) -> list[flows.Pieces]:
    """Each piece takes the first round in which both of its ends are free. What stays in place has its own."""
    sending, receiving = [1] * mesh.size, [1] * mesh.size  # For each device, a bit for each round that is taken.
    rows: dict[int, list[int]] = defaultdict(list)
    for row in np.argsort((pieces.owner - pieces.holder) % mesh.size, kind="stable").tolist():
        holder, owner = pieces.holder[row], pieces.owner[row]
        taken = sending[holder] | receiving[owner]
        free = 1 if holder == owner else ~taken & (taken + 1)
        sending[holder] |= free
        receiving[owner] |= free
        rows[free].append(row)
    return [pieces[np.array(chosen)] for _, chosen in sorted(rows.items())]


def _starts(transfer: Transfer, mesh: Mesh) -> flows.Ints:
    """Where each device's target block starts in the whole array."""
    devices = np.arange(mesh.size)
    starts = np.zeros((mesh.size, len(transfer.shape)), np.int64)
    for dim, parts in enumerate(transfer.target.dims):
        starts[:, dim] = np.array(transfer.target_window(dim).starts)[block_index(parts, devices)]
    return starts


def _mine(rows: flows.Ints, devices: flows.Ints, mesh: Mesh, rank: jax.Array) -> list[jax.Array]:
    """This device's row, or zeros if it is not among `devices`."""
    table = np.zeros((mesh.size, rows.shape[1]), np.int32)
    table[devices] = rows
    return [
        lax.dynamic_index_in_dim(column, rank, keepdims=False, allow_negative_indices=False)
        if column.any()
        else jnp.int32(0)
        for column in table.T
    ]
