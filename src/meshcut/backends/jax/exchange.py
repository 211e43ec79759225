"""Expresses any transfer as a direct exchange of pieces, in rounds of `ppermute`.

In a round, each device sends at most one piece and receives at most one. All messages of a round have the shape of its
largest piece, which fits in both the source block and the destination block. Every device runs the same code, and looks
up its own offsets in tables by its rank.

For example, 6 elements go from blocks of 3 on devices 0 and 1 to blocks of 2 on devices 0, 1 and 2. Elements 0-1 and 3
stay where they are, in a local round. In the next round, device 0 sends element 2 to device 1, and device 1 sends
elements 4-5 to device 2. Both messages have two elements, and device 1 writes only the one that it needs.
"""

import functools
from collections import defaultdict
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax.primitives import Primitives, as_bits
from meshcut.ir.settings import position_type
from meshcut.sharding import Mesh, Transfer, block_index, collective_plan, num_shards


def exchange(primitives: Primitives, transfer: Transfer, block: jax.Array, rank: jax.Array) -> jax.Array:
    """Returns this device's destination block. The transfer must have nothing left to reduce."""
    has_replicas = num_shards(transfer.destination.split_sub_axes + transfer.destination.partial) < primitives.mesh.size
    if jnp.issubdtype(block.dtype, jnp.inexact) and (has_replicas or any(transfer.windows)):
        block = primitives.materialize(block)  # Or each round could round it differently, and replicas would differ.
    return as_bits(functools.partial(_exchange, primitives, transfer, rank), block)


def _exchange(primitives: Primitives, transfer: Transfer, rank: jax.Array, block: jax.Array) -> jax.Array:
    mesh = primitives.mesh
    result = lax.full(transfer.destination_shape, 0, block.dtype)
    dtype = position_type(max((*block.shape, *result.shape), default=0))
    source_starts = _starts(Transfer(transfer.shape, transfer.source, transfer.source), mesh)
    target_starts = _starts(transfer, mesh)
    for pieces in _rounds(collective_plan.pieces(transfer, mesh, collective_plan.Phases((), (), ())), mesh):
        sender, receiver = _Table(pieces.sender, mesh, rank, dtype), _Table(pieces.receiver, mesh, rank, dtype)
        shape = pieces.extent.max(axis=0)
        # A message starts early where it would run off the end of a block, so its piece may sit further in.
        in_source, in_target = (
            pieces.start - source_starts[pieces.sender],
            pieces.start - target_starts[pieces.receiver],
        )
        read_at, write_at = np.minimum(in_source, block.shape - shape), np.minimum(in_target, result.shape - shape)
        first = in_target - write_at

        message = lax.dynamic_slice(block, sender.row(read_at), shape.tolist(), allow_negative_indices=False)
        if (pieces.sender != pieces.receiver).any():
            pairs = list(zip(pieces.sender.tolist(), pieces.receiver.tolist(), strict=True))
            message = primitives.permute(message, pairs)
        message = _rotated(message, (in_source - read_at - first) % shape, receiver)
        result = _written(result, message, receiver.row(write_at), first, pieces.extent, receiver)
    return result


class _Table(NamedTuple):
    """Looks up this device's entry in arrays that have a row for each of `devices`."""

    devices: collective_plan.Ints
    mesh: Mesh
    rank: jax.Array
    dtype: np.dtype
    """The type of the entries, which are positions in a block."""

    def entry(self, column: collective_plan.Ints, absent: int | None = None) -> jax.Array | np.integer:
        """Returns this device's entry in a column. An unlisted device gets `absent`, or by default any value."""
        table = np.full(self.mesh.size, column[0] if absent is None else absent, self.dtype)
        table[self.devices] = column
        if (table == table[0]).all():
            return table[0]
        return lax.dynamic_index_in_dim(table, self.rank, keepdims=False, allow_negative_indices=False)

    def row(self, rows: collective_plan.Ints) -> list[jax.Array | np.integer]:
        """Returns this device's row of a matrix."""
        return [self.entry(column) for column in rows.T]


def _rotated(message: jax.Array, shifts: collective_plan.Ints, receiver: _Table) -> jax.Array:
    """Rotates a message so that the piece inside it lines up with where it will be written."""
    for dim, shift in enumerate(shifts.T):
        if shift.any():
            twice = lax.concatenate([message, message], dim)
            message = lax.dynamic_slice_in_dim(
                twice, receiver.entry(shift), message.shape[dim], dim, allow_negative_indices=False
            )
    return message


def _written(
    result: jax.Array,
    message: jax.Array,
    at: list,
    first: collective_plan.Ints,
    extent: collective_plan.Ints,
    receiver: _Table,
) -> jax.Array:
    """Writes only the part of the message that is this device's piece."""
    tests = []
    if len(receiver.devices) < receiver.mesh.size:
        tests.append(lax.broadcast(receiver.entry(np.ones_like(receiver.devices), absent=0) > 0, message.shape))
    for dim in np.flatnonzero((extent != message.shape).any(axis=0)).tolist():
        positions = lax.sub(lax.broadcasted_iota(receiver.dtype, message.shape, dim), receiver.entry(first[:, dim]))
        tests += [lax.ge(positions, receiver.dtype.type(0)), lax.lt(positions, receiver.entry(extent[:, dim]))]
    if tests:
        old = lax.dynamic_slice(result, at, message.shape, allow_negative_indices=False)
        message = lax.select(functools.reduce(lax.bitwise_and, tests), message, old)
    return lax.dynamic_update_slice(result, message, at, allow_negative_indices=False)


def _rounds(pieces: collective_plan.Pieces, mesh: Mesh) -> list[collective_plan.Pieces]:
    """Puts each piece in the first round in which its sender and its receiver are free. Local pieces get their own."""
    sending, receiving = [1] * mesh.size, [1] * mesh.size  # For each device, a bit for each round that is taken.
    rows: dict[int, list[int]] = defaultdict(list)
    for row in np.argsort((pieces.receiver - pieces.sender) % mesh.size, kind="stable").tolist():
        from_device, to_device = pieces.sender[row], pieces.receiver[row]
        taken = sending[from_device] | receiving[to_device]
        free = 1 if from_device == to_device else ~taken & (taken + 1)
        sending[from_device] |= free
        receiving[to_device] |= free
        rows[free].append(row)
    return [pieces.take(np.array(chosen)) for _, chosen in sorted(rows.items())]


def _starts(transfer: Transfer, mesh: Mesh) -> collective_plan.Ints:
    """Returns where each device's destination block starts in the whole array."""
    devices = np.arange(mesh.size)
    starts = np.zeros((mesh.size, len(transfer.shape)), np.int64)
    for dim, sub_axes in enumerate(transfer.destination.dims):
        starts[:, dim] = np.array(transfer.destination_window(dim).starts)[block_index(sub_axes, devices)]
    return starts
