"""Converts between whole arrays and every device's block, on the host. Only checks and tests hold whole arrays."""

from collections.abc import Sequence

import jax.numpy as jnp
import numpy as np

from meshcut.errors import MeshcutError
from meshcut.sharding import Box, Mesh, Sharding


class ReplicasDiffer(MeshcutError):
    """Devices that should hold the same bits do not, so their branches and loops could diverge."""


def split(whole: np.ndarray, sharding: Sharding, mesh: Mesh, poison: bool = False) -> np.ndarray:
    """Returns the padded blocks of an array, stacked by rank. With `poison`, padding is `poisonous` and not zero."""
    shape = (mesh.size, *sharding.block_shape(whole.shape))
    stack = poisonous(shape, whole.dtype) if poison else np.zeros(shape, whole.dtype)
    for device in range(mesh.size):
        box = sharding.box(whole.shape, device)
        stack[(slice(device, device + 1), *_in_block(box))] = whole[_in_whole(box)]
    return stack


def join(blocks: Sequence[np.ndarray] | np.ndarray, shape: Sequence[int], sharding: Sharding) -> np.ndarray:
    """Assembles a whole array from the blocks of all ranks, and checks that replicas agree bit for bit."""
    whole = np.zeros(shape, blocks[0].dtype)
    first_holder: dict[Box, int] = {}
    for device, block in enumerate(blocks):
        box = sharding.box(shape, device)
        piece = np.asarray(block)[_in_block(box)]
        if first_holder.setdefault(box, device) == device:
            whole[_in_whole(box)] = piece
        elif whole[_in_whole(box)].tobytes() != piece.tobytes():
            raise ReplicasDiffer(
                f"Devices {first_holder[box]} and {device} hold different copies of an array sharded as "
                f"{sharding.describe(shape)}. This is a fault in Meshcut or in a custom rule; please report it."
            )
    return whole


def poisonous(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    """Returns values that would spoil any result that depended on them: NaNs, or random integers."""
    if jnp.issubdtype(dtype, jnp.inexact):
        return np.full(shape, complex(np.nan, np.nan) if dtype.kind == "c" else np.nan, dtype)
    noise = np.random.default_rng(0).integers(0, 1 << 64, shape, np.uint64)
    return np.asarray(noise & 1 if dtype == np.bool_ else noise).astype(dtype)


def _in_whole(box: Box) -> tuple[slice, ...]:
    return tuple(slice(start, stop) for start, stop in box)


def _in_block(box: Box) -> tuple[slice, ...]:
    return tuple(slice(stop - start) for start, stop in box)
