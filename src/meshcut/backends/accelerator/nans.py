"""The module that counts the state's NaNs on an accelerator.

Each rank counts another part of its blocks. The bounds of those parts are an argument, so one executable serves all.
"""

from collections.abc import Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends import lowering
from meshcut.backends.executable import Leaf, may_hold_nans
from meshcut.backends.interface import BlockIndex


def counted_blocks(state: Sequence[Leaf]) -> list[jax.ShapeDtypeStruct]:
    """Returns the types of the blocks whose NaNs are counted. Each is a stack of one."""
    floats = (leaf for leaf in state if may_hold_nans(leaf.dtype))
    return [jax.ShapeDtypeStruct((1, *leaf.block_shape), np.dtype(leaf.dtype)) for leaf in floats]


def bounds_of(blocks: Sequence[jax.Array], indices: Sequence[BlockIndex]) -> np.ndarray:
    """Returns the module's first argument, which has a start and a stop for each dimension of each block."""
    bounds = np.zeros((len(blocks), max(block.ndim for block in blocks), 2), np.int64)
    for row, index in zip(bounds, indices, strict=True):
        if index:
            row[: len(index)] = [(span.start, span.stop) for span in index]
    return bounds


def counter_module(shapes: Sequence[jax.ShapeDtypeStruct], platform_name: str) -> str:
    """Returns the text of a module that takes the bounds and the blocks, and returns a count for each block."""

    @jax.jit  # Blocks of one type are then traced only once.
    def count_one(block: jax.Array, bounds: jax.Array) -> jax.Array:
        counted = jnp.isnan(block)
        for dim in range(block.ndim):
            position = lax.broadcasted_iota(np.int64, block.shape, dim)
            counted &= (bounds[dim, 0] <= position) & (position < bounds[dim, 1])
        return counted.sum()

    def count(bounds: jax.Array, *blocks: jax.Array) -> jax.Array:
        return jnp.stack(list(map(count_one, blocks, bounds)))

    with jax.enable_x64(True):  # A block may have over 2**31 elements.
        bounds = jax.ShapeDtypeStruct((len(shapes), max(each.ndim for each in shapes), 2), np.int64)
        return str(lowering.to_stablehlo(jax.jit(count, keep_unused=True).trace(bounds, *shapes), platform_name))
