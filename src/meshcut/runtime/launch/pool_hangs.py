"""Finds a hang among a `LocalPool`'s workers, by the rules and the timeouts of a training run."""

import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from meshcut.errors import MeshcutError
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.messages import Heartbeat, Timing

HEARTBEATS_AFTER_A_PAUSE = 3
"""How many it takes until the workers have shown whether they go on. The first may count the pause as a wait."""


@dataclass
class _Busy:
    """A worker that has yet to reply."""

    heartbeat: Heartbeat | None = None
    signs_of_life: object = None
    """Its progress counter and its processor time, at the last check."""
    lifeless_s: float = 0.0


class HangDetector:
    """Watches the workers during one request.

    A worker hangs if it is paused, or neither computes nor wakes in a wait. The workers are deadlocked if all that have
    yet to reply are waiting. Time in which this process did not run counts for neither, since Ctrl-Z stops them all.
    """

    def __init__(self, ranks: Iterable[int], timing: Timing) -> None:
        self._busy, self._timing = {rank: _Busy() for rank in ranks}, timing
        self._checked_at = time.monotonic()
        self._patience_s = timing.deadlock_s
        """For how much longer the workers' waits prove nothing, because one has replied or this process was paused."""

    def hear(self, rank: int, heartbeat: Heartbeat) -> None:
        self._busy[rank].heartbeat = heartbeat

    def finish(self, rank: int) -> None:
        """Notes that a worker has replied."""
        del self._busy[rank]
        self._patience_s = self._timing.deadlock_s

    def check(self, pids: Mapping[int, int]) -> None:
        """Takes the process of each rank that has one, and raises if there is a hang. Call it once a heartbeat."""
        before, self._checked_at = self._checked_at, time.monotonic()
        elapsed_s = min(self._checked_at - before, 2 * self._timing.heartbeat_s)
        for rank in self._busy.keys() & pids.keys():
            self._check_worker(rank, pids[rank], elapsed_s)
        waits_s = [each.heartbeat.stuck_s if each.heartbeat else 0.0 for each in self._busy.values()]
        self._patience_s -= elapsed_s
        if self._checked_at - before > elapsed_s:
            self._patience_s = max(self._patience_s, HEARTBEATS_AFTER_A_PAUSE * self._timing.heartbeat_s)
        if self._patience_s <= 0 and min(waits_s, default=0.0) >= self._timing.deadlock_s:
            raise MeshcutError("No worker can go on with the call, so one has diverged or is blocked.")

    def _check_worker(self, rank: int, pid: int, elapsed_s: float) -> None:
        worker, is_paused = self._busy[rank], processes.is_paused(pid)
        is_runnable, cpu_s = processes.activity(pid)
        counter = worker.heartbeat.progress_counter if worker.heartbeat else None
        before, worker.signs_of_life = worker.signs_of_life, (counter, cpu_s)
        # Before its first heartbeat, a worker may be waiting for a slow disk as it imports or loads.
        is_alive = is_runnable or worker.signs_of_life != before or counter is None
        worker.lifeless_s = 0.0 if is_alive and not is_paused else worker.lifeless_s + elapsed_s
        if worker.lifeless_s >= self._timing.silence_s:
            symptom = "has been paused" if is_paused else "is hung: it has used no processor time"
            raise MeshcutError(f"Worker {rank} {symptom} for {worker.lifeless_s:.0f} s.")
