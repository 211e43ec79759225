"""The ring buffer that holds a machine's batches for the next few steps, in one in-memory file.

Step n uses entry n % depth. An entry holds each distinct block that the machine's ranks need, once. If ranks 0 to 3
of the mesh data=2,model=2 share a machine, and the leaves x and y are sharded over `data` and replicated:

    | label | x[0:B/2] (ranks 0, 1) | x[B/2:B] (ranks 2, 3) | y (all ranks) | the evaluation batch, likewise |

The batch loader and the workers each compute this arrangement for themselves, so the label names the plan and the ranks
that the blocks were cut for, as well as n. There is no lock, because the agent asks for step n + depth only once every
worker on the machine has finished step n.

A batch of other shapes than the bundle's lies far off in the file, where only the pages that are written take memory.
It follows the name of the function that is to take it, and its usual place has only the length of that name.

The batches of whole data sets have a second ring, each of whose entries holds one batch of any of them.
"""

import functools
import os
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash

from meshcut.backends.executable import Bundle, Leaf, own_name
from meshcut.runtime.loader.block_files import block_of, read_block, write_block
from meshcut.sharding import Box

RING_BYTES = 1 << 26
"""The depth is chosen to make the ring about this large, within the two limits below."""
MIN_BATCHES_AHEAD = 3
MAX_BATCHES_AHEAD = 64

_LABEL = struct.Struct("<qQ")
_NAME_BYTES = struct.Struct("<Q")
_FAR_BYTES = 1 << 36
_MOST_LAYOUTS = 256


def batches_ahead(bundle: Bundle, workers: int) -> int:
    """Returns the depth of the ring, in steps, on a machine with this many workers."""
    return _depth(workers * sum(leaf.block_bytes for leaf in (*bundle.batch, *eval_leaves(bundle))))


def set_batches_ahead(bundle: Bundle, workers: int) -> int:
    """Returns the depth of the ring for the batches of whole data sets."""
    sizes = (sum(leaf.block_bytes for leaf in bundle.batch_of(function)) for function in bundle.evaluations)
    return _depth(workers * max(sizes, default=0))


def _depth(entry_bytes: int) -> int:
    return min(max(RING_BYTES // max(entry_bytes, 1), MIN_BATCHES_AHEAD), MAX_BATCHES_AHEAD)


def eval_leaves(bundle: Bundle) -> tuple[Leaf, ...]:
    """Returns the leaves of the evaluation batch, or none if the job does not evaluate."""
    return bundle.functions["evaluate"].inputs[len(bundle.state) :] if "evaluate" in bundle.functions else ()


class BlockLayout:
    """The places of the distinct blocks that some ranks need of one batch."""

    def __init__(self, leaves: Sequence[Leaf], ranks: Sequence[int]) -> None:
        self.size_bytes = 0
        self._leaves = leaves
        self._distinct: list[tuple[int, int]] = []
        """For each block in turn, the position of its leaf and one of the ranks that hold it."""
        self.of_rank: dict[int, list[tuple[Leaf, int]]] = {rank: [] for rank in ranks}
        """Each leaf, with the offset of the rank's block of it."""
        for index, leaf in enumerate(leaves):
            offsets: dict[Box, int] = {}
            for rank in ranks:
                if (box := leaf.sharding.box(leaf.shape, rank)) not in offsets:
                    offsets[box] = self.size_bytes
                    self._distinct.append((index, rank))
                    self.size_bytes += leaf.block_bytes
                self.of_rank[rank].append((leaf, offsets[box]))

    def write(self, file: int, start: int, arrays: Mapping[str, Any]) -> None:
        """Copies the blocks of a batch, which is given as whole arrays by leaf name."""
        self.write_in_order(file, start, [arrays[leaf.name] for leaf in self._leaves])

    def write_in_order(self, file: int, start: int, arrays: Sequence[Any]) -> None:
        """Does the same for arrays in the order of the leaves."""
        for block in self.blocks(arrays):
            write_block(file, start, block)
            start += block.nbytes

    def blocks(self, arrays: Sequence[Any]) -> Iterator[np.ndarray]:
        """Yields the blocks as they follow each other in the file."""
        return (block_of(arrays[index], self._leaves[index], rank) for index, rank in self._distinct)

    def read(self, file: int, start: int, rank: int) -> list[np.ndarray]:
        """Returns one rank's blocks, in the order of the leaves."""
        arrays = []
        for leaf, offset in self.of_rank[rank]:
            arrays.append(np.empty(leaf.block_shape, leaf.dtype))
            read_block(file, start + offset, arrays[-1])
        return arrays


class BatchRing:
    """A view of the ring for the ranks that a machine has in one generation."""

    def __init__(
        self, file: int, bundle: Bundle, ranks: Sequence[int], workers: int, is_for_sets: bool = False
    ) -> None:
        self.ranks = tuple(ranks)
        self._file = file
        self._cut = xxhash.xxh3_64_intdigest(f"{bundle.plan_hash} {self.ranks}".encode())
        self.depth = (set_batches_ahead if is_for_sets else batches_ahead)(bundle, workers)
        self._layouts: dict[str, tuple[int, BlockLayout]] = {}
        """For each function, the offset of its batch in an entry, and the places of its blocks."""
        self._entry_bytes = _LABEL.size
        of_sets = {function: bundle.batch_of(function) for function in bundle.evaluations}
        for function, leaves in (
            of_sets if is_for_sets else {"step": bundle.batch, "evaluate": eval_leaves(bundle)}
        ).items():
            start, layout = _LABEL.size if is_for_sets else self._entry_bytes, BlockLayout(leaves, ranks)
            self._layouts[function] = start, layout
            self._entry_bytes = max(self._entry_bytes, start + _NAME_BYTES.size + layout.size_bytes)
        self._other_layout = functools.lru_cache(_MOST_LAYOUTS)(lambda leaves: BlockLayout(leaves, ranks))

    def write(self, step: int, name: str, leaves: tuple[Leaf, ...], arrays: Mapping[str, Any]) -> None:
        """Copies this machine's blocks of a batch, given as whole arrays by leaf name, for its `taker`."""
        os.pwrite(self._file, _LABEL.pack(step, self._cut), step % self.depth * self._entry_bytes)
        (usual, far), encoded = self._places(step, own_name(name)), b"" if name in self._layouts else name.encode()
        os.pwrite(self._file, _NAME_BYTES.pack(len(encoded)), usual)
        os.pwrite(self._file, encoded, far)
        start, layout = self._blocks_of(step, name, leaves)
        layout.write(self._file, start, arrays)

    def taker(self, step: int, function: str) -> str:
        """Returns the name of what is to take a step's batch for one of the bundle's functions."""
        usual, far = self._places(step, function)
        length = os.pread(self._file, _NAME_BYTES.size, usual)
        self._require_label(step)
        name = os.pread(self._file, _NAME_BYTES.unpack(length)[0], far)
        self._require_label(step)
        return name.decode() or function

    def read(self, step: int, name: str, leaves: tuple[Leaf, ...], rank: int) -> list[np.ndarray]:
        """Returns a rank's blocks of a step's batch, in the order of the leaves of its `taker`."""
        start, layout = self._blocks_of(step, name, leaves)
        arrays = layout.read(self._file, start, rank)
        self._require_label(step)
        return arrays

    def _places(self, step: int, function: str) -> tuple[int, int]:
        """Returns the usual place of a step's batch for a function, and the one that is far off."""
        entry, (offset, _) = step % self.depth, self._layouts[function]
        return entry * self._entry_bytes + offset, (1 + 2 * entry + (function == "evaluate")) * _FAR_BYTES

    def _blocks_of(self, step: int, name: str, leaves: tuple[Leaf, ...]) -> tuple[int, BlockLayout]:
        usual, far = self._places(step, own_name(name))
        if name in self._layouts:
            return usual + _NAME_BYTES.size, self._layouts[name][1]
        return far + len(name.encode()), self._other_layout(leaves)

    def _require_label(self, step: int) -> None:
        """As in a seqlock, the label is written first and read last, so it vouches for everything that was read."""
        if os.pread(self._file, _LABEL.size, step % self.depth * self._entry_bytes) != _LABEL.pack(step, self._cut):
            raise RuntimeError(f"The batch of step {step} was overwritten, or was cut for another plan.")

    def reader(self, rank: int) -> "BatchReader":
        """Returns a reader of one rank's blocks."""
        return BatchReader(self, rank)


class BatchReader(NamedTuple):
    """Reads one rank's blocks from the ring."""

    ring: BatchRing
    rank: int

    def read(self, step: int, function: str, require: Callable[[str], Bundle]) -> list[np.ndarray]:
        """Returns the blocks of a step's batch. `require` gets the name of its taker, and gives a bundle with that."""
        name = self.ring.taker(step, function)
        return self.ring.read(step, name, require(name).batch_of(name), self.rank)
