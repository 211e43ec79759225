"""Expresses the standard kinds of transfer as JAX collectives.

A transfer may change several dimensions at once, so a block is cut into equal pieces, which travel as a stack. In an
all-to-all from [4/x, 6] to [4, 6/x] with x = 2, a device cuts its [2, 6] block into a stack of two [2, 3] pieces. It
sends piece i to device i, and joins the two pieces that it then has into a [4, 3] block.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Callable

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax import axes
from meshcut.backends.jax.primitives import MOST_UNROLLED_TERMS, Primitives
from meshcut.ir.graph import is_narrow_float
from meshcut.sharding import ReduceOp, Sharding, SubAxes, Transfer, block_index, num_shards

_ARITHMETIC = {ReduceOp.PROD: lax.mul, ReduceOp.MAX: lax.max, ReduceOp.MIN: lax.min}
_BITWISE = {ReduceOp.AND: lax.bitwise_and, ReduceOp.OR: lax.bitwise_or, ReduceOp.XOR: lax.bitwise_xor}
_ON_BOOLEANS = {
    ReduceOp.SUM: ReduceOp.OR,
    ReduceOp.MAX: ReduceOp.OR,
    ReduceOp.PROD: ReduceOp.AND,
    ReduceOp.MIN: ReduceOp.AND,
}


def all_gather(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Gathers the blocks along the sub-axes that the destination no longer splits over."""
    removed = _flat(beyond(transfer.source, transfer.destination))
    return _join(transfer, primitives.all_gather(block, removed), removed)


def all_to_all(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Moves sub-axes from some dimensions to others."""
    added = _flat(beyond(transfer.destination, transfer.source))
    return _join(transfer, primitives.all_to_all(_cut(transfer, block), added), added)


def reduce_scatter(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Reduces partial values, and leaves each device with its piece of the result."""
    added = _flat(beyond(transfer.destination, transfer.source))
    return _combine_pieces(primitives, _cut(transfer, block), added, transfer.source.reduce_op)


def all_reduce(primitives: Primitives, block: jax.Array, sub_axes: SubAxes, reduce_op: ReduceOp) -> jax.Array:
    """Reduces partial values over `sub_axes`, and gives every device the whole result."""
    if reduce_op is ReduceOp.SUM and block.dtype != np.bool_ and not primitives.is_checked:
        return lax.psum(widened(block), axes.names(sub_axes)).astype(block.dtype)
    padded = jnp.pad(block.ravel(), (0, -block.size % num_shards(sub_axes)))
    share = _combine_pieces(primitives, padded.reshape(num_shards(sub_axes), -1), sub_axes, reduce_op)
    whole = primitives.all_gather(share, sub_axes).ravel()
    return whole[: block.size].reshape(block.shape)


def permute(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Sends whole blocks from the devices that have them to those that need them. A device that is both sends none."""
    senders, receivers = defaultdict(set), defaultdict(set)
    for device in range(primitives.mesh.size):
        senders[block_index(transfer.source.split_sub_axes + transfer.source.partial, device)].add(device)
        receivers[block_index(transfer.destination.split_sub_axes + transfer.destination.partial, device)].add(device)
    pairs: list[tuple[int, int]] = []
    for index, have in senders.items():
        want = receivers[index]
        pairs += [(device, device) for device in sorted(have & want)]
        pairs += zip(sorted(have - want), sorted(want - have), strict=True)
    return primitives.permute(block, pairs)


def staged_elements(transfer: Transfer) -> int:
    """Returns the number of elements in the stack of pieces, including padding."""
    changed = {
        *_flat(beyond(transfer.source, transfer.destination)),
        *_flat(beyond(transfer.destination, transfer.source)),
    }
    return num_shards(changed) * math.prod(piece_shape(transfer))


def _combine_pieces(primitives: Primitives, pieces: jax.Array, sub_axes: SubAxes, reduce_op: ReduceOp) -> jax.Array:
    """Leaves device i of the group with the reduction of all the i-th pieces. JAX's `pmax` would lose NaNs on CPUs."""
    dtype = pieces.dtype
    if dtype == np.bool_:
        reduce_op = _ON_BOOLEANS.get(reduce_op, reduce_op)
    if reduce_op is ReduceOp.SUM:
        return _sum_pieces(primitives, pieces, sub_axes)
    terms = primitives.all_to_all(pieces, sub_axes)
    if reduce_op in _ARITHMETIC:
        return _fold(_ARITHMETIC[reduce_op], widened(terms)).astype(dtype)
    return _combine_bits(terms, _BITWISE[reduce_op])


def _sum_pieces(primitives: Primitives, pieces: jax.Array, sub_axes: SubAxes) -> jax.Array:
    """Sums the pieces. CPUs avoid Gloo's reduce-scatter, which overwrites data that it is sending (JAX issue 40830)."""

    def add_locally() -> jax.Array:
        return widened(primitives.all_to_all(pieces, sub_axes)).sum(0, promote_integers=False)

    def add_on_the_way() -> jax.Array:
        return lax.psum_scatter(widened(pieces), axes.names(sub_axes))

    total = add_locally() if primitives.is_checked else lax.platform_dependent(cpu=add_locally, default=add_on_the_way)
    return total.astype(pieces.dtype)


def _combine_bits(terms: jax.Array, combine: Callable[[jax.Array, jax.Array], jax.Array]) -> jax.Array:
    if jnp.issubdtype(terms.dtype, jnp.complexfloating):
        return lax.complex(_combine_bits(terms.real, combine), _combine_bits(terms.imag, combine))
    if jnp.issubdtype(terms.dtype, jnp.floating):
        return _combine_bits(terms.view(f"uint{8 * terms.dtype.itemsize}"), combine).view(terms.dtype)
    return _fold(combine, terms)


def _fold(combine: Callable[[jax.Array, jax.Array], jax.Array], terms: jax.Array) -> jax.Array:
    """Combines a stack's rows. A tall stack is halved first, since XLA takes minutes to fuse a chain of thousands."""
    while len(terms) > MOST_UNROLLED_TERMS:
        half = len(terms) // 2
        terms = jnp.concatenate([combine(terms[:half], terms[half : 2 * half]), terms[2 * half :]])
    return functools.reduce(combine, terms)


def _cut(transfer: Transfer, block: jax.Array) -> jax.Array:
    """Returns a stack with one piece for each device that the destination splits this block among."""
    counts = [num_shards(sub_axes) for sub_axes in beyond(transfer.destination, transfer.source)]
    piece = piece_shape(transfer)
    padding = [(0, count * size - held) for count, size, held in zip(counts, piece, block.shape, strict=True)]
    grid = jnp.pad(block, padding).reshape([size for pair in zip(counts, piece, strict=True) for size in pair])
    return grid.transpose([*range(0, grid.ndim, 2), *range(1, grid.ndim, 2)]).reshape(-1, *piece)


def _join(transfer: Transfer, pieces: jax.Array, order: SubAxes) -> jax.Array:
    """Assembles the destination block from a stack of pieces, indexed by their senders' coordinates along `order`."""
    removed, piece = beyond(transfer.source, transfer.destination), pieces.shape[1:]
    grid = pieces.reshape(*(sub_axis.size for sub_axis in order), *piece)
    permutation = [
        axis for dim, sub_axes in enumerate(removed) for axis in (*map(order.index, sub_axes), len(order) + dim)
    ]
    joined = grid.transpose(permutation).reshape(
        [num_shards(sub_axes) * size for sub_axes, size in zip(removed, piece, strict=True)]
    )
    return lax.slice(joined, [0] * joined.ndim, transfer.destination_shape)


def piece_shape(transfer: Transfer) -> tuple[int, ...]:
    """Returns the shape of what one device sends to one other."""
    return tuple(map(min, transfer.source_shape, transfer.destination_shape))


def beyond(sharding: Sharding, other: Sharding) -> list[SubAxes]:
    """Returns, for each dimension, the minor sub-axes that `sharding` has and `other` lacks."""
    return [sub_axes[len(fewer) :] for sub_axes, fewer in zip(sharding.dims, other.dims, strict=True)]


def _flat(dims: list[SubAxes]) -> SubAxes:
    return tuple(sub_axis for sub_axes in dims for sub_axis in sub_axes)


def widened(block: jax.Array) -> jax.Array:
    """Returns a block in the type in which it is added, which is float32 for narrower floats."""
    return block.astype(np.float32) if is_narrow_float(block.dtype) else block
