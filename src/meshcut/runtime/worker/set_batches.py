"""Waits, in a worker, for the batches of the data sets that it evaluates on."""

import time
from collections.abc import Mapping

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.input.evaluation_feed import LONGEST_POLL_S, FeedReader
from meshcut.runtime.input.ring import BatchReader
from meshcut.runtime.worker.agent_link import AgentLink, GenerationOver


class SetBatches:
    """Reads the feed. While it waits, the worker shows signs of life and heeds an abort."""

    def __init__(self, agent_link: AgentLink, setup: ChildSetup, lengths: Mapping[str, int]) -> None:
        self._agent_link, self._setup = agent_link, setup
        self._feed = FeedReader(setup.feed_path, setup.slots, lengths) if lengths else None

    def next_batch(self, bundle: Bundle, own: BatchReader) -> list[np.ndarray]:
        """Returns the next batch's blocks for the rank that reads the steps' batches through `own`."""
        assert self._feed
        if (lease := self._agent_link.lease.current) is None:
            raise GenerationOver
        began_at, is_reported = time.monotonic(), own.rank != own.ring.ranks[0]
        while (blocks := self._feed.poll(lease.generation, bundle, own.ring.ranks, own.rank)) is None:
            self._agent_link.wait(lambda: True, lease.generation)
            if (waited_s := time.monotonic() - began_at) > self._setup.timing.slow_s and not is_reported:
                reason, is_reported = f"the workers have waited {waited_s:.0f} s for a batch to evaluate on", True
                self._agent_link.record("slow", {"host": self._setup.machine, "reason": reason})
            time.sleep(min(waited_s / 4, LONGEST_POLL_S))
        return blocks
