"""Runs the XLA backend's executables in a worker, without tracing or compiling."""

from collections.abc import Sequence

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.host.loaded import Block, LoadedFunctions
from meshcut.backends.interface import Platform
from meshcut.backends.xla.gloo_client import GlooClient
from meshcut.errors import MeshcutError


class Diverged(MeshcutError):
    """The workers did not all issue the same collectives."""


class Corrupted(MeshcutError):
    """A message between workers did not match its checksum."""


class Runner:
    """Calls a bundle's functions as one rank of a `jax.distributed` group.

    A process can have only one, because JAX cannot leave a group whose other members may be gone.
    """

    def __init__(self, bundle: Bundle, platform: Platform, rank: int, service_address: str, own_host: str) -> None:
        """Joins the group, and returns when every rank has joined and this one has loaded the code."""
        client = GlooClient(service_address, rank, bundle.mesh.size, own_host)
        self._functions = LoadedFunctions(bundle, client, platform)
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
        """Returns a block as a read-only array, without a copy."""
        return self._functions.view(block)[0, ...]
