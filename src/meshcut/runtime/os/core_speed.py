"""Measures how much work a machine's cores get done, whatever slows them: a host, a neighbour, a quota or the heat."""

import hashlib
import os
import time

from meshcut.system.threads import in_background

TEST_S = 1.0
_BLOCK_BYTES = 1 << 20
"""Hashing this much leaves the interpreter's lock free nearly all the time."""


def measure_rate(workers: int, seconds: float = TEST_S) -> float:
    """Keeps as many cores busy as this many workers would, and returns the blocks hashed in a second. It blocks."""
    block, began_at = bytes(_BLOCK_BYTES), time.monotonic()

    def work() -> int:
        count = 0
        while not count or time.monotonic() < began_at + seconds:
            hashlib.sha256(block)
            count += 1
        return count

    threads = [in_background(work, "time-cores") for _ in range(min(workers, len(os.sched_getaffinity(0))))]
    return sum(thread.result() for thread in threads) / (time.monotonic() - began_at)
