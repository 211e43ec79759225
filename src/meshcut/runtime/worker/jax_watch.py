"""XLA and Gloo say nothing of their progress, so the jax engine asks the kernel about their threads and sockets."""

import contextlib
import os
import socket
from collections.abc import Sequence

from meshcut.runtime.os import processes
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
        self._counts = (-1, -1)
        self._was_in_doubt = False
        self._cpu_s_at_work: dict[int, float] = {}
        """Of each thread, at the last look that found work done."""
        self._paused_s = self._idle_s = 0.0

    def look(self, now: float, is_calling: bool, calls: int = 0) -> Waits:
        """A thread that lacks a core only postpones the report of a stall. It does not start the count afresh."""
        passed_s, self._looked_at = min(now - self._looked_at, 2 * self._timing.heartbeat_s), now
        links = [link for link in jax_sockets.links() if link.peer_ip in self._ranks_by_ip]
        threads = list(processes.threads(os.getpid()))
        self._judge_pause(passed_s, threads)
        has_worked = self._has_worked(threads, links, calls)
        self._idle_s = self._idle_s + passed_s if is_calling and not has_worked else 0.0
        # A thread that has just had its turn gets one more look, by which the bytes that it sent will have shown.
        was_in_doubt, self._was_in_doubt = self._was_in_doubt, self._may_have_work(threads)
        stuck_s = 0.0 if was_in_doubt or self._was_in_doubt else self._idle_s
        # The last sign of life may have come at any time since the look before the one that saw it.
        return Waits(self._judge_links(passed_s, links) + self._timing.heartbeat_s, stuck_s)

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

    def _has_worked(self, threads: list[processes.ThreadState], links: list[jax_sockets.Link], calls: int) -> bool:
        """Returns whether the worker has begun a call, moved a byte or computed since it last did one of these."""
        counts_before, self._counts = self._counts, (calls, sum(one.acked_bytes + one.received_bytes for one in links))
        computed_s = sum(self._cpu_s_since_work(thread) for thread in threads if self._computes(thread))
        has_worked = self._counts != counts_before or computed_s >= TURN_CPU_S
        if has_worked:
            self._cpu_s_at_work = {thread.id: thread.cpu_s for thread in threads}
        return has_worked

    def _may_have_work(self, threads: list[processes.ThreadState]) -> bool:
        """Returns whether a thread may be kept from working by the lack of a core.

        That is so if one of XLA's is runnable, or if another has wanted a core since the last look and has not had
        its turn. One that has had its turn is only spinning, as Gloo's does while bytes wait for a receive.
        """
        sleeps_before, self._sleeps = self._sleeps, {}
        runnable = [one for one in threads if one.runnable and not one.name.startswith(processes.HELPER_PREFIX)]
        for thread in runnable:
            if self._cpu_s_since_work(thread) < TURN_CPU_S:
                with contextlib.suppress(OSError):
                    self._sleeps[thread.id] = processes.times_slept(thread.id)
        return any(map(self._computes, runnable)) or bool(self._sleeps.items() & sleeps_before.items())

    def _computes(self, thread: processes.ThreadState) -> bool:
        return thread.id == self._calling_thread or thread.name.startswith(XLA_THREADS)

    def _cpu_s_since_work(self, thread: processes.ThreadState) -> float:
        return thread.cpu_s - self._cpu_s_at_work.get(thread.id, 0.0)


def _ranks_by_ip(hosts: Sequence[str]) -> dict[str, int]:
    """A rank at each address. Other connections, such as a stranger's or one that fetches a shard, are no links."""
    ranks: dict[str, int] = {}
    for host in dict.fromkeys(hosts):
        with contextlib.suppress(OSError):
            ranks |= {str(address[0]): hosts.index(host) for *_, address in socket.getaddrinfo(host, None)}
    return ranks
