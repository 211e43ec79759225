"""Counts the NaNs in a worker's share of the state, which is done after every step. Infinities are not counted."""

import time
from collections.abc import Container, Sequence

from meshcut.backends.executable import may_hold_nans
from meshcut.backends.interface import Block, BlockIndex, Device
from meshcut.commits import Schema
from meshcut.runtime.protocol.messages import NanChanges


class NanCounter:
    """Counts NaNs in the elements that one rank would save, so that padding is skipped and replicas share the work."""

    def __init__(self, schema: Schema, rank: int, device: Device) -> None:
        self.cpu_s = 0.0
        """The processor time that the last count of all the leaves took."""
        self._device = device
        self._counts: dict[str, int] = {}
        self._leaves: list[tuple[int, str]] = []
        """For each floating-point leaf: its position in the state, and its name."""
        self._shares: list[BlockIndex] = []
        for position, leaf in enumerate(schema.leaves):
            if may_hold_nans(leaf.dtype):
                index = None
                if piece := schema.piece(leaf, rank):
                    spans = zip(piece.box, leaf.sharding.box(leaf.shape, rank), strict=True)
                    index = tuple(slice(start - origin, stop - origin) for (start, stop), (origin, _) in spans)
                self._leaves.append((position, leaf.name))
                self._shares.append(index)

    def changes(self, state: Sequence[Block], without_nans: Container[int] = ()) -> NanChanges:
        """Returns, for each leaf whose count differs from that at the last call, by how much.

        `without_nans` has the positions of blocks that need not be read.
        """
        changes, cpu_began_s = {}, time.thread_time()
        blocks = [state[position] for position, _ in self._leaves]
        places = zip(self._leaves, self._shares, strict=True)
        shares = [None if position in without_nans else share for (position, _), share in places]
        is_needed = any(share is not None for share in shares)
        counts = self._device.count_nans(blocks, shares) if is_needed else [0] * len(blocks)
        if not without_nans:
            self.cpu_s = time.thread_time() - cpu_began_s
        for (_, name), count in zip(self._leaves, counts, strict=True):
            if change := count - self._counts.get(name, 0):
                changes[name], self._counts[name] = change, count
        return changes
