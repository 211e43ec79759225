"""Runs the XLA backend's executables in a worker."""

from collections.abc import Sequence

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Block, BlockIndex
from meshcut.backends.xla.hardware import Functions
from meshcut.errors import MeshcutError


class Diverged(MeshcutError):
    """The workers did not all issue the same collectives."""


class Corrupted(MeshcutError):
    """A message between workers did not match its checksum."""


class Runner:
    """Calls a bundle's functions as one rank of a `jax.distributed` group. Its blocks are stacks of one."""

    def __init__(self, bundle: Bundle, functions: Functions) -> None:
        self._functions = functions
        self._output_counts = {name: len(each.outputs) for name, each in bundle.functions.items()}

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """Runs a function to its end. It cannot be interrupted."""
        results, count = self._functions.call(name, blocks), self._output_counts[name]
        agreed, intact = [*map(self.view, results[count:])] or (True, True)  # See ShardMapCollectives.final_checks.
        if not agreed:
            raise Diverged(f"the workers did not all issue the same collectives in {name!r}")
        if not intact:
            raise Corrupted(
                f"a message between workers was damaged on the way in {name!r}: its checksum does not match"
            )
        return results[:count]

    def put(self, array: np.ndarray) -> Block:
        """Copies an array to the device, as this rank's entry in a stack of blocks."""
        return self._functions.put(array[None])

    def view(self, block: Block) -> np.ndarray:
        """Returns a block as a read-only array. On a CPU, that is not a copy."""
        return self._functions.view(block)[0, ...]

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]:
        """Counts the NaNs in a part of each block."""
        return self._functions.count_nans(blocks, [(0, *index) for index in indices])
