"""A bundle's executables and constants, loaded in a worker."""

from collections.abc import Sequence
from typing import NamedTuple

import jax
import numpy as np

from meshcut.backends import constants, sub_byte
from meshcut.backends.executable import Executable
from meshcut.jax_compat import CpuRuntime


class Block(NamedTuple):
    """One device's block of an array. `dtype` differs from the buffer's if the elements are narrower than a byte."""

    buffer: jax.Array
    dtype: np.dtype


class LoadedFunctions:
    """Loads executables, and calls them with their constants. Functions that close over the same array share it."""

    def __init__(self, runtime: CpuRuntime) -> None:
        self._runtime = runtime
        self._functions: dict[str, tuple[object, list[jax.Array], list[np.dtype]]] = {}
        self._constants: dict[str, jax.Array] = {}

    def load(self, name: str, executable: Executable) -> None:
        """Makes the executable callable under `name`."""
        code = self._runtime.load(executable.code)
        for constant in executable.constants:
            if constant.identity not in self._constants:
                array = constants.unpack(constant).view(sub_byte.boundary_dtype(constant.dtype))
                self._constants[constant.identity] = self._runtime.put(array, copy=False)
        own = [self._constants[constant.identity] for constant in executable.constants]
        self._functions[name] = code, own, [np.dtype(leaf.dtype) for leaf in executable.outputs]

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """Runs a function to its end, without the GIL. Results beyond its declared outputs come last."""
        code, own_constants, dtypes = self._functions[name]
        buffers = self._runtime.execute(code, [*(block.buffer for block in blocks), *own_constants])
        dtypes = [*dtypes, *(buffer.dtype for buffer in buffers[len(dtypes) :])]
        return list(map(Block, buffers, dtypes))

    def put(self, array: np.ndarray) -> Block:
        """Copies an array to the device."""
        return Block(self._runtime.put(array.view(sub_byte.boundary_dtype(array.dtype))), array.dtype)

    def view(self, block: Block) -> np.ndarray:
        """Returns the block as a read-only NumPy array, without copying it."""
        return self._runtime.view(block.buffer).view(block.dtype)
