"""Lets the workers of one machine write large shards a few at a time, on local disks.

All at once they would take half of the cores from one step, and no shard could be copied before the last was written.
A turn is a lock on one byte of a file that they share, so it ends with its process. It is only advice: a worker that
has waited for as long as a slow disk needs for all the shards goes ahead without.
"""

import contextlib
import fcntl
import math
import os
import time
from collections.abc import Callable, Iterator

LEAST_BYTES = 1 << 25
LEAST_TURNS = 2
"""One worker can then hash while another waits for the disk."""
SLOW_DISK_BYTES_PER_S = 3e8


class WriteTurns:
    """One worker's view. `wait_until` is how its saving thread waits for others."""

    def __init__(self, path: str, workers: int, cores: int, wait_until: Callable[[Callable[[], bool]], None]) -> None:
        self._path, self._workers, self._wait_until = path, workers, wait_until
        self._turns = max(math.ceil(cores / 2), LEAST_TURNS)

    @contextlib.contextmanager
    def taken(self, size: int, is_wanted: Callable[[], bool]) -> Iterator[None]:
        """Waits for a turn to write this many bytes, for as long as they are wanted, and holds it through the block."""
        if size < LEAST_BYTES or self._workers <= self._turns:
            yield
            return
        file, until = os.open(self._path, os.O_RDWR), time.monotonic() + self._workers * size / SLOW_DISK_BYTES_PER_S
        try:
            self._wait_until(lambda: self._try(file) or time.monotonic() >= until or not is_wanted())
            yield
        finally:
            os.close(file)

    def _try(self, file: int) -> bool:
        for turn in range(self._turns):
            with contextlib.suppress(OSError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, turn)
                return True
        return False
