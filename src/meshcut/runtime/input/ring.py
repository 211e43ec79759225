"""The ring buffer that holds a machine's batches for the next few steps, in one in-memory file.

Step n uses entry n % depth. An entry holds each distinct block that the machine's ranks need, once. If ranks 0 to 3
of the mesh data=2,model=2 share a machine, and the leaves x and y are sharded over `data` and replicated:

    | n | x[0:B/2] (ranks 0, 1) | x[B/2:B] (ranks 2, 3) | y (all ranks) | the evaluation batch, likewise |

The batch loader and the workers each compute this arrangement for themselves. There is no lock, because the agent
asks for step n + depth only once every worker on the machine has finished step n.
"""

import os
import struct
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from meshcut.backends.executable import Bundle, Leaf
from meshcut.runtime.input.block_files import block_of, read_block, write_block
from meshcut.sharding import Box

RING_BYTES = 1 << 26
"""The depth is chosen to make the ring about this large, within the two limits below."""
MIN_BATCHES_AHEAD = 3
MAX_BATCHES_AHEAD = 64

_STEP_NUMBER = struct.Struct("<q")


def batches_ahead(bundle: Bundle, workers: int) -> int:
    """Returns the depth of the ring, in steps, on a machine with this many workers."""
    entry_bytes = workers * sum(leaf.block_bytes for leaf in (*bundle.batch, *eval_leaves(bundle)))
    return min(max(RING_BYTES // max(entry_bytes, 1), MIN_BATCHES_AHEAD), MAX_BATCHES_AHEAD)


def eval_leaves(bundle: Bundle) -> tuple[Leaf, ...]:
    """Returns the leaves of the evaluation batch, or none if the job does not evaluate."""
    return bundle.functions["evaluate"].inputs[len(bundle.state) :] if "evaluate" in bundle.functions else ()


class _StoredBlock(NamedTuple):
    leaf: Leaf
    rank: int
    """One of the ranks that hold this block."""
    offset: int
    """Its position from the start of an entry, in bytes."""


class BatchRing:
    """A view of the ring for the ranks that a machine has in one generation."""

    def __init__(self, file: int, bundle: Bundle, ranks: Sequence[int], workers: int) -> None:
        self.ranks = tuple(ranks)
        self._file = file
        self._depth = batches_ahead(bundle, workers)
        self._blocks: dict[str, dict[tuple[str, Box], _StoredBlock]] = {}
        """For each function, its blocks by leaf name and by the part of the array that they cover."""
        self._entry_bytes = _STEP_NUMBER.size
        for function, leaves in (("step", bundle.batch), ("evaluate", eval_leaves(bundle))):
            blocks = self._blocks[function] = {}
            for leaf in leaves:
                for box, rank in {leaf.sharding.box(leaf.shape, rank): rank for rank in ranks}.items():
                    blocks[leaf.name, box] = _StoredBlock(leaf, rank, self._entry_bytes)
                    self._entry_bytes += leaf.block_bytes

    def write(self, step: int, function: str, arrays: Mapping[str, Any]) -> None:
        """Copies this machine's blocks of one function's batch, which is given as whole arrays by leaf name."""
        start = step % self._depth * self._entry_bytes
        os.pwrite(self._file, _STEP_NUMBER.pack(step), start)
        for leaf, rank, offset in self._blocks[function].values():
            write_block(self._file, start + offset, block_of(arrays[leaf.name], leaf, rank))

    def reader(self, rank: int) -> "BatchReader":
        """Returns a reader of one rank's blocks."""
        own = {
            function: [
                block for (_, box), block in blocks.items() if box == block.leaf.sharding.box(block.leaf.shape, rank)
            ]
            for function, blocks in self._blocks.items()
        }
        return BatchReader(self._file, self._depth, self._entry_bytes, own)


class BatchReader:
    """Reads one rank's blocks from the ring."""

    def __init__(self, file: int, depth: int, entry_bytes: int, blocks: dict[str, list[_StoredBlock]]) -> None:
        self._file, self._depth, self._entry_bytes, self._blocks = file, depth, entry_bytes, blocks

    def read(self, step: int, function: str) -> list[np.ndarray]:
        """Returns the rank's blocks of a step's batch for "step" or "evaluate", in the order of its leaves."""
        start = step % self._depth * self._entry_bytes
        arrays = []
        for leaf, _, offset in self._blocks[function]:
            arrays.append(np.empty(leaf.block_shape, leaf.dtype))
            read_block(self._file, start + offset, arrays[-1])
        # As in a seqlock, the number is written first and read last, so it vouches for everything that was read.
        if os.pread(self._file, _STEP_NUMBER.size, start) != _STEP_NUMBER.pack(step):
            raise RuntimeError(f"The batch of step {step} was overwritten before it was used.")
        return arrays
