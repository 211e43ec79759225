"""Runs the CPU backend's executables on a given transport, without tracing or compiling."""

from collections.abc import Sequence
from functools import cache

import jax
import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.host.client import CpuClient
from meshcut.backends.host.loaded import Block, LoadedFunctions
from meshcut.backends.interface import BlockIndex, Platform, Writer
from meshcut.backends.native.transport import ops  # noqa: F401  (registers the collectives' FFI handlers)
from meshcut.backends.native.transport.transport import Transport
from meshcut.errors import MeshcutError


@cache
def process_client() -> CpuClient:
    """Returns this process's one client. The platform must have prepared the process first."""
    return CpuClient()


class Runner:
    """Calls a bundle's functions as one rank of the mesh."""

    def __init__(self, bundle: Bundle, transport: Transport, platform: Platform, rank: int = 0) -> None:
        platform.prepare_worker()
        platform.check_machine(bundle)
        self.rank = rank
        self._transport = transport
        self.functions = LoadedFunctions(bundle, process_client(), platform)

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """Runs a function to its end. Donated blocks are gone afterwards, even if the call is aborted."""
        token, rank = self.put(self._transport.token), self.put(np.array(self.rank, np.int32))
        self._transport.next_invocation()
        try:
            return self.functions.call(name, [*blocks, token, rank])
        except jax.errors.JaxRuntimeError as error:
            self._transport.raise_if_failed()
            raise MeshcutError(f"Device {self.rank} could not run {name!r}: {error}") from None

    def put(self, array: np.ndarray) -> Block:
        """Copies an array to the device."""
        return self.functions.put(array)

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> Block:
        """Makes a block whose elements `write` sets in place."""
        return self.functions.fill(shape, dtype, write)

    def view(self, block: Block) -> np.ndarray:
        """Returns a block as a read-only array, without a copy."""
        return self.functions.view(block)

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]:
        """Counts the NaNs in a part of each block."""
        return self.functions.count_nans(blocks, indices)
