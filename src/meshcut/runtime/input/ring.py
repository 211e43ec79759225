"""The batches of the next few steps, in one memory file for each machine.

The feeder writes each distinct block once. Workers read theirs with a system call instead of mapping the
file, so however far ahead the feeder is, a worker holds only the batch that it is using.
"""

import os
import struct
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from meshcut.backends.executable import Bundle, Leaf
from meshcut.sharding import Box

RING_BYTES = 1 << 26
MIN_BATCHES_AHEAD = 3
MAX_BATCHES_AHEAD = 64

_STAMP = struct.Struct("<q")


def block_of(whole: Any, leaf: Leaf, rank: int) -> np.ndarray:
    """The padded block of `rank`. `whole` is only sliced, so it may load its rows on demand."""
    part = whole[tuple(slice(*span) for span in leaf.sharding.box(leaf.shape, rank))]
    block = np.zeros(leaf.block_shape, leaf.dtype)
    block[tuple(slice(size) for size in np.shape(part))] = part
    return block


def batches_ahead(bundle: Bundle, slots: int) -> int:
    leaves = (*bundle.batch, *eval_leaves(bundle))
    slot_bytes = slots * sum(leaf.block_bytes for leaf in leaves)
    return min(max(RING_BYTES // max(slot_bytes, 1), MIN_BATCHES_AHEAD), MAX_BATCHES_AHEAD)


class BatchRing:
    """A slot has a step's number, then its training batch, then its evaluation batch."""

    def __init__(self, file: int, bundle: Bundle, ranks: Sequence[int], slots: int) -> None:
        self._file = file
        self._depth = batches_ahead(bundle, slots)
        self._leaves = {"step": bundle.batch, "evaluate": eval_leaves(bundle)}
        self._places: dict[tuple[str, str], dict[Box, tuple[int, int]]] = {}
        """For each function, leaf and distinct block: a rank that holds it, and its offset in a slot."""
        self._slot_bytes = _STAMP.size
        for function, leaves in self._leaves.items():
            for leaf in leaves:
                places = self._places[function, leaf.name] = {}
                for box, rank in {leaf.sharding.box(leaf.shape, rank): rank for rank in ranks}.items():
                    places[box] = rank, self._slot_bytes
                    self._slot_bytes += leaf.block_bytes

    def write(self, step: int, function: str, arrays: Mapping[str, Any]) -> None:
        """Copies this machine's blocks of one function's batch, given as whole arrays by leaf name."""
        start = self._start(step)
        os.pwrite(self._file, _STAMP.pack(step), start)
        for leaf in self._leaves[function]:
            for rank, offset in self._places[function, leaf.name].values():
                rest = _bytes_of(block_of(arrays[leaf.name], leaf, rank))
                while len(rest):
                    rest = rest[os.pwrite(self._file, rest, start + offset + leaf.block_bytes - len(rest)) :]

    def reader(self, rank: int) -> "BatchReader":
        places = {
            function: [
                (leaf, self._places[function, leaf.name][leaf.sharding.box(leaf.shape, rank)][1]) for leaf in leaves
            ]
            for function, leaves in self._leaves.items()
        }
        return BatchReader(self._file, self._depth, self._slot_bytes, places)

    def _start(self, step: int) -> int:
        return step % self._depth * self._slot_bytes


class BatchReader:
    def __init__(self, file: int, depth: int, slot_bytes: int, places: dict[str, list[tuple[Leaf, int]]]) -> None:
        self._file, self._depth, self._slot_bytes, self._places = file, depth, slot_bytes, places

    def read(self, step: int, function: str) -> list[np.ndarray]:
        start = step % self._depth * self._slot_bytes
        blocks = []
        for leaf, offset in self._places[function]:
            blocks.append(np.empty(leaf.block_shape, leaf.dtype))
            rest = _bytes_of(blocks[-1])
            while len(rest) and (count := os.preadv(self._file, [rest], start + offset + leaf.block_bytes - len(rest))):
                rest = rest[count:]
        # The number is written first and read last, so it vouches for everything that was read.
        if os.pread(self._file, _STAMP.size, start) != _STAMP.pack(step):
            raise RuntimeError(f"The batch of step {step} was overwritten before it was used.")
        return blocks


def eval_leaves(bundle: Bundle) -> tuple[Leaf, ...]:
    return bundle.functions["evaluate"].inputs[len(bundle.state) :] if "evaluate" in bundle.functions else ()


def _bytes_of(block: np.ndarray) -> memoryview:
    return block.reshape(-1).view(np.uint8).data
