"""Moves blocks between processes of one machine through an in-memory file.

Training's batches travel this way (ring.py), and so do the arguments and results of calls (parcels.py). Both ends
use system calls instead of mapping the file, so a worker's resident memory includes only the blocks that it is using.
"""

import os
from typing import Any

import numpy as np

from meshcut.backends.executable import Leaf


def block_of(whole: Any, leaf: Leaf, rank: int) -> np.ndarray:
    """Returns a rank's padded block of an array. `whole` is only sliced, so it may load its rows on demand."""
    part = whole[tuple(slice(*span) for span in leaf.sharding.box(leaf.shape, rank))]
    block = np.zeros(leaf.block_shape, leaf.dtype)
    block[tuple(slice(size) for size in np.shape(part))] = np.asarray(part)  # NumPy narrows no scalar.
    return block


def write_block(file: int, offset: int, block: np.ndarray) -> None:
    """Writes an array, straight from its memory if it is contiguous."""
    data, done = _bytes_of(np.ascontiguousarray(block)), 0
    while done < len(data):
        done += os.pwrite(file, data[done:], offset + done)


def read_block(file: int, offset: int, block: np.ndarray) -> None:
    """Reads straight into the memory of a contiguous array."""
    data, done = _bytes_of(block), 0
    while done < len(data):
        if not (count := os.preadv(file, [data[done:]], offset + done)):
            raise EOFError(f"A block of {len(data):,} bytes ends after {done:,}.")
        done += count


def _bytes_of(block: np.ndarray) -> memoryview:
    assert block.flags.c_contiguous
    return block.reshape(-1).view(np.uint8).data
