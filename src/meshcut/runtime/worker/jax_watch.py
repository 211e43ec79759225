"""XLA and Gloo say nothing of their progress, so the jax engine asks the kernel about their threads and sockets."""

import contextlib
import os
import socket
from collections.abc import Sequence

from meshcut.runtime import processes
from meshcut.runtime.protocol.messages import Cause, Fault, Timing
from meshcut.runtime.worker import jax_sockets
from meshcut.runtime.worker.engine import Waits

XLA_THREADS = "tf_XLA"
"""The start of their names. They sleep until there is work, whereas Gloo's and gRPC's threads wake all the time."""
TURN_CPU_S = 0.05
"""Enough for one of Gloo's threads to read what its sockets hold, and several ticks of the kernel's count."""


class Watch:
    """Time is added up look by look, so that a pause of this machine itself blames nobody."""

    def __init__(self, now: float, timing: Timing, rank: int, hosts: Sequence[str], calling_thread: int) -> None:
        """`hosts` is by rank."""
        self.fault: Fault | None = None
        self._timing = timing
        self._rank = rank
        self._ranks_by_ip = _ranks_by_ip(hosts)
        self._calling_thread = calling_thread
        self._looked_at = now
        self._links: dict[int, tuple[jax_sockets.Link, float]] = {}
        """By inode, with the seconds for which each has been silent."""
        self._sleeps: dict[int, int] = {}
        """Of each thread that was waiting for its turn."""
        self._work_done: object = None
        self._cpu_s_at_work: dict[int, float] = {}
        """Of each thread, at the last look that found work done."""
        self._paused_s = self._stuck_s = 0.0

    def look(self, now: float, is_calling: bool) -> Waits:
        passed_s, self._looked_at = min(now - self._looked_at, 2 * self._timing.heartbeat_s), now
        links = [link for link in jax_sockets.links() if link.peer_ip in self._ranks_by_ip]
        threads = list(processes.threads(os.getpid()))
        self._judge_pause(passed_s, threads)
        is_working = self._is_working(threads, links)
        self._stuck_s = self._stuck_s + passed_s if is_calling and not is_working else 0.0
        # The last sign of life may have come at any time since the look before the one that saw it.
        return Waits(self._judge_links(passed_s, links) + self._timing.heartbeat_s, self._stuck_s)

    def _judge_links(self, passed_s: float, links: list[jax_sockets.Link]) -> float:
        """For how long the quietest has been silent. Gloo alone would wait for half an hour."""
        before, self._links = self._links, {}
        for link in links:
            earlier, silent_s = before.get(link.inode, (None, 0.0))
            silent_s = silent_s + passed_s if link == earlier else 0.0
            self._links[link.inode] = link, silent_s
            if silent_s >= self._timing.silence_s:
                reason = f"nothing came over a link from {link.peer_ip} for {silent_s:.1f} s"
                self.fault = Fault(Cause.LINK, reason, self._ranks_by_ip[link.peer_ip])
        return max((silent_s for _, silent_s in self._links.values()), default=0.0)

    def _judge_pause(self, passed_s: float, threads: list[processes.ThreadState]) -> None:
        """The pulse comes from one thread, and would go on without any of the others."""
        self._paused_s = self._paused_s + passed_s if any(thread.paused for thread in threads) else 0.0
        if self._paused_s > self._timing.silence_s:
            self.fault = Fault(Cause.HANG, f"a thread of worker {self._rank} is paused", self._rank)

    def _is_working(self, threads: list[processes.ThreadState], links: list[jax_sockets.Link]) -> bool:
        """Whether it has computed, moved a byte, or been kept from either by the lack of a core."""
        computing = [one for one in threads if one.id == self._calling_thread or one.name.startswith(XLA_THREADS)]
        moved_bytes = sum(link.acked_bytes + link.received_bytes for link in links)
        work_before, self._work_done = self._work_done, (moved_bytes, sum(thread.cpu_s for thread in computing))
        has_worked = self._work_done != work_before or any(thread.runnable for thread in computing)
        if has_worked:
            self._cpu_s_at_work = {thread.id: thread.cpu_s for thread in threads}
        is_starved = self._is_one_starved(threads)
        return has_worked or is_starved

    def _is_one_starved(self, threads: list[processes.ThreadState]) -> bool:
        """Whether a thread has wanted a core since the last look, and has not had its turn since the last work.

        One that has had its turn is only spinning, as Gloo's does while bytes wait for a receive to be posted.
        """
        sleeps_before, self._sleeps = self._sleeps, {}
        for thread in threads:
            had_its_turn = thread.cpu_s - self._cpu_s_at_work.get(thread.id, 0.0) >= TURN_CPU_S
            if thread.runnable and not had_its_turn and not thread.name.startswith(processes.HELPER_PREFIX):
                with contextlib.suppress(OSError):
                    self._sleeps[thread.id] = processes.times_slept(thread.id)
        return bool(self._sleeps.items() & sleeps_before.items())


def _ranks_by_ip(hosts: Sequence[str]) -> dict[str, int]:
    """A rank at each address. Other connections, such as a stranger's or one that fetches a shard, are no links."""
    ranks: dict[str, int] = {}
    for host in dict.fromkeys(hosts):
        with contextlib.suppress(OSError):
            ranks |= {str(address[0]): hosts.index(host) for *_, address in socket.getaddrinfo(host, None)}
    return ranks
