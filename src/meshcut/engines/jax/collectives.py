"""The classic collectives. Several dimensions may change at once, so blocks travel as a stack of equal pieces."""

import functools
import math
from collections import defaultdict
from collections.abc import Callable

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.engines.jax import axes
from meshcut.engines.jax.primitives import Primitives, is_narrow_float
from meshcut.layout import Combiner, Layout, Parts, Transfer, block_index, ways

_ARITHMETIC = {Combiner.PROD: lax.mul, Combiner.MAX: lax.max, Combiner.MIN: lax.min}
_BITWISE = {Combiner.AND: lax.bitwise_and, Combiner.OR: lax.bitwise_or, Combiner.XOR: lax.bitwise_xor}
_ON_BOOLEANS = {
    Combiner.SUM: Combiner.OR,
    Combiner.MAX: Combiner.OR,
    Combiner.PROD: Combiner.AND,
    Combiner.MIN: Combiner.AND,
}


def all_gather(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    removed = _flat(_beyond(transfer.source, transfer.target))
    return _join(transfer, primitives.all_gather(block, removed), removed)


def all_to_all(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    added = _flat(_beyond(transfer.target, transfer.source))
    return _join(transfer, primitives.all_to_all(_cut(transfer, block), added), added)


def reduce_scatter(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    added = _flat(_beyond(transfer.target, transfer.source))
    return _combine_pieces(primitives, _cut(transfer, block), added, transfer.source.combiner)


def all_reduce(primitives: Primitives, block: jax.Array, parts: Parts, combiner: Combiner) -> jax.Array:
    if combiner is Combiner.SUM and block.dtype != np.bool_ and not primitives.is_checked:
        return lax.psum(_widened(block), axes.names(parts)).astype(block.dtype)
    padded = jnp.pad(block.ravel(), (0, -block.size % ways(parts)))
    share = _combine_pieces(primitives, padded.reshape(ways(parts), -1), parts, combiner)
    whole = primitives.all_gather(share, parts).ravel()
    return whole[: block.size].reshape(block.shape)


def permute(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Pairs the holders of each block with the devices that want it. One that is both keeps its own."""
    holders, wanters = defaultdict(set), defaultdict(set)
    for device in range(primitives.mesh.size):
        holders[block_index(transfer.source.split_parts + transfer.source.partial, device)].add(device)
        wanters[block_index(transfer.target.split_parts + transfer.target.partial, device)].add(device)
    pairs: list[tuple[int, int]] = []
    for index, have in holders.items():
        want = wanters[index]
        pairs += [(device, device) for device in sorted(have & want)]
        pairs += zip(sorted(have - want), sorted(want - have), strict=True)
    return primitives.permute(block, pairs)


def staged_elements(transfer: Transfer) -> int:
    """The size of the stack of pieces, padding included."""
    changed = {*_flat(_beyond(transfer.source, transfer.target)), *_flat(_beyond(transfer.target, transfer.source))}
    return ways(changed) * math.prod(_piece_shape(transfer))


def _combine_pieces(primitives: Primitives, pieces: jax.Array, parts: Parts, combiner: Combiner) -> jax.Array:
    """Device i of the group ends with all the i-th pieces combined. JAX's `pmax` would lose NaNs on CPUs."""
    dtype = pieces.dtype
    if dtype == np.bool_:
        combiner = _ON_BOOLEANS.get(combiner, combiner)
    if combiner is Combiner.SUM:
        return _sum_pieces(primitives, pieces, parts)
    terms = primitives.all_to_all(pieces, parts)
    if combiner in _ARITHMETIC:
        return functools.reduce(_ARITHMETIC[combiner], _widened(terms)).astype(dtype)
    return _combine_bits(terms, _BITWISE[combiner])


def _sum_pieces(primitives: Primitives, pieces: jax.Array, parts: Parts) -> jax.Array:
    """Gloo's reduce-scatter overwrites data that it is still sending (JAX's issue 40830), so CPUs do without it."""

    def add_locally() -> jax.Array:
        return _widened(primitives.all_to_all(pieces, parts)).sum(0, promote_integers=False)

    def add_on_the_way() -> jax.Array:
        return lax.psum_scatter(_widened(pieces), axes.names(parts))

    total = add_locally() if primitives.is_checked else lax.platform_dependent(cpu=add_locally, default=add_on_the_way)
    return total.astype(pieces.dtype)


def _combine_bits(terms: jax.Array, combine: Callable[[jax.Array, jax.Array], jax.Array]) -> jax.Array:
    if jnp.issubdtype(terms.dtype, jnp.complexfloating):
        return lax.complex(_combine_bits(terms.real, combine), _combine_bits(terms.imag, combine))
    if jnp.issubdtype(terms.dtype, jnp.floating):
        return _combine_bits(terms.view(f"uint{8 * terms.dtype.itemsize}"), combine).view(terms.dtype)
    return functools.reduce(combine, terms)


def _cut(transfer: Transfer, block: jax.Array) -> jax.Array:
    """A stack with one piece for each device that the target splits this block among."""
    counts = [ways(parts) for parts in _beyond(transfer.target, transfer.source)]
    piece = _piece_shape(transfer)
    padding = [(0, count * size - held) for count, size, held in zip(counts, piece, block.shape, strict=True)]
    grid = jnp.pad(block, padding).reshape([size for pair in zip(counts, piece, strict=True) for size in pair])
    return grid.transpose([*range(0, grid.ndim, 2), *range(1, grid.ndim, 2)]).reshape(-1, *piece)


def _join(transfer: Transfer, pieces: jax.Array, order: Parts) -> jax.Array:
    """Lays out a stack of pieces, which is indexed by its senders' coordinates along `order`."""
    removed, piece = _beyond(transfer.source, transfer.target), pieces.shape[1:]
    grid = pieces.reshape(*(part.size for part in order), *piece)
    permutation = [axis for dim, parts in enumerate(removed) for axis in (*map(order.index, parts), len(order) + dim)]
    joined = grid.transpose(permutation).reshape(
        [ways(parts) * size for parts, size in zip(removed, piece, strict=True)]
    )
    return lax.slice(joined, [0] * joined.ndim, transfer.target_shape)


def _piece_shape(transfer: Transfer) -> tuple[int, ...]:
    return tuple(map(min, transfer.source_shape, transfer.target_shape))


def _beyond(layout: Layout, other: Layout) -> list[Parts]:
    """For each dimension, the minor parts that `layout` has and `other` lacks."""
    return [parts[len(fewer) :] for parts, fewer in zip(layout.dims, other.dims, strict=True)]


def _flat(dims: list[Parts]) -> Parts:
    return tuple(part for parts in dims for part in parts)


def _widened(block: jax.Array) -> jax.Array:
    return block.astype(np.float32) if is_narrow_float(block) else block
