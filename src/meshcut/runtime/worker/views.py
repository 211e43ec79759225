"""Lends out views of a worker's state, and makes sure that none is left when a step is given that state.

On a CPU a view is the leaf's own memory. XLA copies a donated leaf that is still viewed, which the memory bound has no
room for. So a view is used and dropped on the compute thread, and other threads are given only addresses.
"""

import gc
import weakref
from collections.abc import Iterable, Iterator

import numpy as np

from meshcut.backends.interface import Block, Device


class Views:
    """The views that have been made since the last step."""

    def __init__(self, device: Device) -> None:
        self._device = device
        self._lent: list[weakref.ref[np.ndarray]] = []

    def of(self, blocks: Iterable[Block]) -> Iterator[np.ndarray]:
        """Returns the blocks as read-only arrays, each of which is made only when it is needed."""
        self._lent = [each for each in self._lent if each() is not None]
        return map(self._lend, blocks)

    def forget(self) -> None:
        """Notes that the state has been replaced."""
        self._lent = []

    def assert_returned(self) -> None:
        """Checks that no view is alive, nor any slice of one."""
        if any(each() is not None for each in self._lent):
            gc.collect()
            assert all(each() is None for each in self._lent), "a view of the state is still held as a step begins"
        self._lent = []

    def _lend(self, block: Block) -> np.ndarray:
        """Every slice of the result keeps `root` alive, and nothing else does, whatever JAX may cache."""
        view = self._device.view(block)
        if not (view.size and view.flags.c_contiguous):  # A leaf's own memory is contiguous.
            return view
        root = np.frombuffer(view.reshape(-1).view(np.uint8).data, np.uint8)
        self._lent.append(weakref.ref(root))
        return root.view(view.dtype).reshape(view.shape)
