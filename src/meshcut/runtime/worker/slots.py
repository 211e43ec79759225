"""A worker's two slots, which are the halves of an in-memory file of its agent's (see protocol/messages/slots.py).

The file is written and never mapped. So its pages are no part of the worker's memory, and a machine that has none left
refuses a write, where it would kill a process that touched a mapping (journal/slots.md).
"""

import os
import time
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import xxhash

from meshcut.runtime.protocol.messages import Slot

_PIECE_BYTES = 256 << 10
"""Each piece is hashed right after it is copied, while it is still in the processor's cache."""


class SlotLost(Exception):
    """A slot does not hold the step that its label names."""


class SlotWriter:
    """Fills the slots of one worker. It opens the file at once, since the path is the worker's only while it lives."""

    def __init__(self, path: str, state_bytes: int) -> None:
        self._file, self._state_bytes = os.open(path, os.O_WRONLY), state_bytes
        self._allocated: set[int] = set()

    def fill(self, index: int, state: Iterable[np.ndarray]) -> tuple[int, float]:
        """Copies the state into a slot, and returns its `hash_blocks` and the time that this will take from now on."""
        offset, hashed = index * self._state_bytes, xxhash.xxh3_64()
        if self._state_bytes and index not in self._allocated:
            os.posix_fallocate(self._file, offset, self._state_bytes)
            self._allocated.add(index)
        began_at = time.monotonic()
        for piece in _pieces(state):
            if os.pwrite(self._file, piece, offset) < len(piece):
                raise OSError("the slot has taken only part of a write")
            hashed.update(piece)
            offset += len(piece)
        return hashed.intdigest(), time.monotonic() - began_at


def read_slot(slot: Slot, blocks: Sequence[np.ndarray]) -> None:
    """Fills contiguous blocks from a slot, which may be another worker's, or raises SlotLost."""
    offset, hashed = slot.index * sum(block.nbytes for block in blocks), xxhash.xxh3_64()
    try:
        with open(slot.file, "rb", buffering=0) as file:
            file.seek(offset)
            for piece in _pieces(blocks):
                if file.readinto(piece) != len(piece):
                    raise SlotLost("is too short")
                hashed.update(piece)
    except OSError as error:
        raise SlotLost(f"cannot be read: {error.strerror}") from None
    if hashed.intdigest() != slot.hash:
        raise SlotLost("fails its hash")


def _pieces(blocks: Iterable[np.ndarray]) -> Iterator[memoryview]:
    for block in blocks:
        data = np.ravel(block).view(np.uint8).data
        for start in range(0, len(data), _PIECE_BYTES):
            yield data[start : start + _PIECE_BYTES]
