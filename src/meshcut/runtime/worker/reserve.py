"""Passes a rank's state to the worker that replaces it, in case a base of the latest commit is lost in between.

Other planned restarts end with a whole commit. But a caller may ask for a new function when its step is committed
already, and no step can be committed twice. So each worker leaves its blocks in that commit's folder instead.
"""

import contextlib
import posixpath
from collections.abc import Sequence

import msgspec
import numpy as np
import xxhash

from meshcut.checkpoint import Save, Schema, Shards
from meshcut.errors import MeshcutError
from meshcut.runtime.worker.snapshot import hash_blocks

_HASH_BYTES = 8


class Reserve:
    """A file with a hash and then the padded blocks. Only a worker with the same rank and layout finds it."""

    def __init__(self, shards: Shards, schema: Schema, save: Save, rank: int) -> None:
        folder = posixpath.dirname(shards.local_copy(save, rank).name)
        self._shards = shards
        self._name = f"{folder}/.reserve-{rank}-{xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(schema))}"

    def write(self, blocks: Sequence[np.ndarray]) -> None:
        """Writes it if the storage allows. The commit is no worse without it."""
        with contextlib.suppress(OSError, MeshcutError):
            self._shards.claim()
            self._shards.store.put(self._name, [hash_blocks(blocks).to_bytes(_HASH_BYTES), *map(_bytes_of, blocks)])

    def read(self, blocks: Sequence[np.ndarray]) -> bool:
        """Fills the blocks, and returns whether they are the ones that were written."""
        hashed, offset = bytearray(_HASH_BYTES), 0
        try:
            for buffer in filter(None, (memoryview(hashed), *map(_bytes_of, blocks))):
                offset += self._shards.store.read_into(self._name, offset, buffer)
        except OSError:
            return False
        return hash_blocks(blocks) == int.from_bytes(hashed)

    def delete(self) -> None:
        """Deletes it, if it exists. One that stays goes with its commit."""
        with contextlib.suppress(OSError):
            self._shards.store.delete(self._name)


def _bytes_of(block: np.ndarray) -> memoryview:
    return np.ravel(block).view(np.uint8).data
