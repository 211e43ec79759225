"""The worker's side: loads a bundle's executables, without tracing or compiling, and calls them.

Importing this starts no thread and creates no backend, so workers can be forked afterwards.
"""

import os
from collections.abc import Sequence
from functools import cache

import jax
import numpy as np

from meshcut import _kernels
from meshcut.backends.cpu import determinism, kernels, memory  # noqa: F401  (two register FFI targets)
from meshcut.backends.cpu.transport import ops  # noqa: F401  (two register FFI targets)
from meshcut.backends.cpu.transport.transport import Transport
from meshcut.backends.executable import Bundle
from meshcut.backends.loaded import Block, LoadedFunctions
from meshcut.errors import MeshcutError
from meshcut.jax_compat import CpuRuntime


@cache
def _runtime() -> CpuRuntime:
    enlarge_loader_stacks()
    return CpuRuntime()


def enlarge_loader_stacks() -> None:
    """Lets clients that are created from now on load programs with thousands of kernels (native/cpu_kernels/stacks.h)."""  # noqa: E501
    _kernels.enlarge_loader_stacks("libjax_common.so")


def warm() -> None:
    """Does what needs no bundle, and takes over XLA's memory for the rest of the process's life."""
    _kernels.route_to_pool("libjax_common.so")
    _runtime()


def share_cores(table_path: str, transport: Transport) -> None:
    """Lends this worker's core while it waits, and borrows one for its products, among all who name this file."""
    if (os.cpu_count() or 1) <= _kernels.MOST_CORES:
        with open(table_path, "r+b") as table:
            table.truncate(_kernels.CORE_TABLE_BYTES)
            transport.offer_cores(_kernels.share_cores(table.fileno()))


class Device:
    """Runs a bundle's functions as one rank of the mesh."""

    def __init__(self, bundle: Bundle, transport: Transport, rank: int = 0) -> None:
        determinism.check(bundle.numerics, bundle.extensions)
        warm()
        _kernels.return_free_memory()  # What an earlier bundle left is not part of this one's bound.
        self.rank = rank
        self._transport = transport
        if any(memory.uses_lapack(executable) for executable in bundle.functions.values()):
            _runtime().load_lapack()
        self._functions = LoadedFunctions(_runtime())
        for name, executable in bundle.functions.items():
            self._functions.load(name, executable)
            _kernels.return_free_memory()

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """Waits for the end, without the GIL. Donated blocks are gone afterwards, even if the call is aborted."""
        extras = [self.put(self._transport.token), self.put(np.array(self.rank, np.int32))]
        self._transport.next_invocation()
        try:
            return self._functions.call(name, [*blocks, *extras])
        except jax.errors.JaxRuntimeError as error:
            self._transport.raise_if_failed()
            raise MeshcutError(f"Device {self.rank} could not run {name!r}: {error}") from None

    def put(self, array: np.ndarray) -> Block:
        """A copy, with the same dtype even if it has 64 bits."""
        return self._functions.put(array)

    def view(self, block: Block) -> np.ndarray:
        """Read-only, and not a copy. Drop it before donating the block, or XLA will copy the block to keep it valid."""
        return self._functions.view(block)
