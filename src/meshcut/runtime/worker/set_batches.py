"""A worker's end of the supply of the batches that it evaluates on (see protocol/set_batches.py)."""

import time
from collections.abc import Callable

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.runtime.loader.ring import BatchReader
from meshcut.runtime.protocol.messages import WantsSetBatches
from meshcut.runtime.worker.agent_link import AgentLink


class EvaluationGivenUp(Exception):
    """The leader will grant no further batch in this generation."""


class SetBatches:
    """Reads one rank's blocks in one generation. While it waits, the worker shows signs of life and heeds an abort."""

    def __init__(self, agent_link: AgentLink, generation: int, reader: BatchReader, lengths: dict[str, int]) -> None:
        self._agent_link, self._generation, self._reader = agent_link, generation, reader
        self._lengths = lengths
        self._used = self._last = 0

    def next_batch(self, function: str, step: int, require: Callable[[str], Bundle]) -> list[np.ndarray]:
        """Returns the blocks of the next batch for a step's evaluation, or raises EvaluationGivenUp."""
        if self._used == self._last:
            self._last += sum(self._lengths.values())
            self._report(self._lengths, step)
        if not self._agent_link.wait(self._may_read, self._generation):
            raise EvaluationGivenUp
        self._used += 1
        blocks = self._reader.read(self._used, function, require)
        self._report({}, step)
        return blocks

    def _may_read(self) -> bool | None:
        lease = self._agent_link.lease
        if not (lease.current and lease.allows(time.monotonic(), self._generation, 0)):
            return None
        granted = lease.current.sets
        return True if self._used < granted.last else False if granted.is_final else None

    def _report(self, lengths: dict[str, int], step: int) -> None:
        ring, rank = self._reader
        wish = WantsSetBatches(self._generation, rank, self._used, self._last, ring.depth, lengths, step)
        self._agent_link.tell(wish)
