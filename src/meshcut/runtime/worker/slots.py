"""A worker's two slots, which are the halves of an in-memory file of its agent's (see protocol/messages/slots.py).

One pass over the state copies it, hashes it and looks for NaNs (native/slots). The last has to be done after every step
anyway, so keeping a step costs only about a third of that pass (journal/slots.md).
"""

import itertools
import os
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, wait
from functools import partial
from typing import NamedTuple

import ml_dtypes
import numpy as np

from meshcut import _slots
from meshcut.backends.executable import aligned_bytes
from meshcut.runtime.protocol.messages import Slot
from meshcut.system.threads import in_background

_FLOAT_FORMATS = {
    np.dtype(dtype): tuple(int(np.full(8, value, dtype).view(np.uint64)[0]) for value in (-0.0, np.inf))
    for dtype in (np.float16, ml_dtypes.bfloat16, np.float32, np.float64)
}
"""For each dtype whose NaNs the pass can find, 64 bits of sign bits and 64 bits of infinities."""
LEAST_COST_SHARE = 0.15
"""However slow the search for NaNs has seemed, a fill is taken to add this share of its own time to a step."""
LARGE_SLOT_BYTES = 16 << 20
"""A smaller slot gets its memory so quickly that no thread is started for that."""
HUGE_SLOT_BYTES = 64 << 20
"""No step waits for the memory of a larger one, which a virtual machine may take seconds to provide."""


class SlotLost(Exception):
    """A slot does not hold the step that its label names."""


class Filled(NamedTuple):
    """What the pass that filled a slot has found."""

    hash: int
    """The state's `hash_blocks`."""
    without_nans: set[int]
    """The positions of the blocks that certainly have none."""


class Stopwatch:
    """Times a fill, together with any search for NaNs that it leaves to be done."""

    def __init__(self) -> None:
        self._began_at, self._cpu_began_s = time.monotonic(), time.thread_time()

    def added_s(self, replaced_cpu_s: float) -> float:
        """Returns the time so far, less the share that the replaced work would have taken of it."""
        share = 1 - replaced_cpu_s / max(time.thread_time() - self._cpu_began_s, 1e-9)
        return (time.monotonic() - self._began_at) * max(share, LEAST_COST_SHARE)


class SlotWriter:
    """Fills the slots of one worker. It opens the file at once, since the path is the worker's only while it lives."""

    def __init__(self, path: str, blocks: Sequence[np.ndarray]) -> None:
        """Takes blocks of the state's sizes."""
        self._descriptor = os.open(path, os.O_RDWR)
        *self._offsets, self._slot_bytes = offsets_of(block.nbytes for block in blocks)
        self._file: _slots.SlotFile | None = None
        self._allocated: set[int] = set()
        self._preparing: list[Future[None]] = []
        self._is_given_up = False

    def give_up(self) -> None:
        """Frees the slots, and takes no more steps."""
        wait(self._preparing)
        self._is_given_up = True
        os.ftruncate(self._descriptor, 0)

    def prepare(self, index: int) -> None:
        """Begins to `allocate` a slot beside the step that will fill it. Any error is left for that call to meet."""
        is_idle = all(each.done() for each in self._preparing)
        if is_idle and index not in self._allocated and self._slot_bytes >= LARGE_SLOT_BYTES:
            self._preparing = [in_background(partial(self._allocate, index), "allocate-slot")]

    def is_long_in_coming(self) -> bool:
        """Returns whether `allocate` would have to wait for much memory."""
        return self._slot_bytes >= HUGE_SLOT_BYTES and not all(each.done() for each in self._preparing)

    def allocate(self, index: int) -> None:
        """Gives a slot its memory unless it has that, or raises OSError if the machine is short of any."""
        wait(self._preparing)
        self._allocate(index)

    def _allocate(self, index: int) -> None:
        if self._is_given_up:
            raise OSError("the cap has no room for slots")
        if self._file is None:
            os.ftruncate(self._descriptor, _file_bytes(self._slot_bytes))
            self._file = _slots.SlotFile(self._descriptor, _file_bytes(self._slot_bytes), True)
        if index not in self._allocated:
            self._file.allocate(index * self._slot_bytes, self._slot_bytes)
            self._allocated.add(index)

    def fill(self, index: int, state: Iterable[np.ndarray]) -> Filled:
        """Copies the state into a slot that has been allocated, or raises OSError if the agent has freed the file."""
        assert self._file and index in self._allocated
        self._file.check()
        hashed, without_nans = 0, set()
        for position, (offset, block) in enumerate(zip(self._offsets, state, strict=True)):
            floats = _FLOAT_FORMATS.get(block.dtype)
            place = index * self._slot_bytes + offset
            hashed, has_nan = self._file.write(place, _bytes_of(block), hashed, *(floats or (0, 0)))
            if floats and not has_nan:
                without_nans.add(position)
        return Filled(hashed, without_nans)


def read_slot(slot: Slot, blocks: Sequence[np.ndarray]) -> None:
    """Fills contiguous and aligned blocks from a slot, which may be another worker's, or raises SlotLost."""
    *offsets, slot_bytes = offsets_of(block.nbytes for block in blocks)
    hashed = 0
    try:
        with open(slot.file, "rb", buffering=0) as opened:
            file = _slots.SlotFile(opened.fileno(), _file_bytes(slot_bytes), False)
            for offset, block in zip(offsets, blocks, strict=True):
                hashed = file.read(slot.index * slot_bytes + offset, _bytes_of(block), hashed)
    except OSError as error:
        raise SlotLost(f"cannot be read: {error.strerror}") from None
    if hashed != slot.hash:
        raise SlotLost("fails its hash")


def hash_blocks(blocks: Iterable[np.ndarray]) -> int:
    """Returns a hash of all the blocks' bytes, which finds damage. It is no defence against a forger."""
    hashed = 0
    for block in blocks:
        hashed = _slots.hash(_bytes_of(block), hashed)
    return hashed


def offsets_of(sizes: Iterable[int]) -> list[int]:
    """Returns where each block begins in a copy of the state, and lastly the size of that copy."""
    return list(itertools.accumulate(map(aligned_bytes, sizes), initial=0))


def _file_bytes(slot_bytes: int) -> int:
    return max(2 * slot_bytes, 1)


def _bytes_of(block: np.ndarray) -> np.ndarray:
    return np.ravel(block).view(np.uint8)
