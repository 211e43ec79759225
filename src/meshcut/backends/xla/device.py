"""The worker's side: joins `jax.distributed`, and calls a bundle's executables without tracing or compiling."""

from collections.abc import Sequence

import numpy as np

from meshcut.backends.cpu import device as native_device
from meshcut.backends.cpu import memory
from meshcut.backends.executable import Bundle
from meshcut.backends.loaded import Block, LoadedFunctions
from meshcut.errors import MeshcutError
from meshcut.jax_compat import GlooRuntime


class Diverged(MeshcutError):
    """The workers did not all issue the same collectives."""


class Corrupted(MeshcutError):
    """A message between two workers did not match its checksum."""


class Device:
    """One for a process's whole life: JAX cannot leave a group whose other members may be gone."""

    def __init__(self, bundle: Bundle, rank: int, service_address: str, own_host: str) -> None:
        """Returns when every rank has joined."""
        native_device.enlarge_loader_stacks()
        self._runtime = GlooRuntime(service_address, rank, bundle.mesh.size, own_host)
        if any(memory.uses_lapack(executable) for executable in bundle.functions.values()):
            self._runtime.load_lapack()
        self._functions = LoadedFunctions(self._runtime)
        for name, executable in bundle.functions.items():
            self._functions.load(name, executable)
        self._output_counts = {name: len(each.outputs) for name, each in bundle.functions.items()}

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """It cannot be interrupted."""
        results, count = self._functions.call(name, blocks), self._output_counts[name]
        agreed, intact = map(self.view, results[count:])  # See Backend.final_checks.
        if not agreed:
            raise Diverged(f"the workers did not all issue the same collectives in {name!r}")
        if not intact:
            raise Corrupted(
                f"a message between workers was damaged on the way in {name!r}: its checksum does not match"
            )
        return results[:count]

    def put(self, array: np.ndarray) -> Block:
        return self._functions.put(array[None])

    def view(self, block: Block) -> np.ndarray:
        return self._functions.view(block)[0, ...]
