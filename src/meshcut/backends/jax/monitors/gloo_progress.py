"""Measures for how long a worker's call has made no progress.

A deadlock must abort within 10 seconds, but a long kernel or a slow link must not. XLA and Gloo report no progress, so
this module asks the kernel. The coordinator declares a deadlock when every worker has been stalled for long enough.

It makes two assumptions, and tests/runtime/test_xla_gloo_progress.py holds real Gloo to each:

1. XLA computes on the calling thread or on threads whose names begin with `XLA_THREAD_PREFIX`, and those threads use no
   processor time while they wait in a collective. Gloo's and gRPC's own threads do, so they are not counted.
2. Gloo's bytes travel over TCP sockets of this process, to the peers' hosts.

The first does not hold on an accelerator, where the reports of the module itself take its place (xla/reports.py).
"""

import contextlib
import os
from collections.abc import Container, Iterator, Sequence

from meshcut import _gloo
from meshcut.rpc import Address
from meshcut.rpc.tcp import TcpInfo, ip_and_port, own_connections, resolve, tcp_info
from meshcut.system.threads import HELPER_PREFIX, ThreadState, thread_states, times_slept

XLA_THREAD_PREFIX = "tf_XLA"
TIME_SLICE_S = 0.05
"""The processor time in which a thread can do whatever was waiting for it. It spans several clock ticks."""


def computes(thread: ThreadState, calling_thread: int | None) -> bool:
    """Returns whether XLA may compute on a thread, given the id of the one that calls it."""
    return thread.id == calling_thread or thread.name.startswith(XLA_THREAD_PREFIX)


class GlooProgress:
    """Tells a call that is stalled from one that computes, moves bytes or waits for a core."""

    def __init__(self, addresses: Sequence[Address], calling_thread: int | None) -> None:
        """`addresses` are the workers' announced ports, and `calling_thread` is the id of the thread that calls XLA.

        Without that thread, none is looked at, and only bytes and the call's own position count as progress.
        """
        ips = {host: resolve(host) for host in {address.host for address in addresses}}
        self._peer_ips = set().union(*ips.values())
        self._announced = {(ip, port) for host, port in addresses for ip in ips[host]}
        self._calling_thread = calling_thread
        self._idle_s = 0.0
        self._counts: object = None
        """The position of the call and the bytes moved, at the last sample."""
        self._cpu_s_at_progress: dict[int, float] = {}
        """The processor time of each thread, at the last sample that found progress."""
        self._sleeps: dict[int, int] = {}
        """How often each thread had slept, of those that were waiting for a core at the last sample."""
        self._was_starved = False

    def stalled_s(self, elapsed_s: float, call: object, may_need_gloo: bool = True) -> float:
        """Takes a sample, `elapsed_s` after the last, and returns for how long the worker has made no progress.

        `call` names the running call and how far it has got, or is None if none runs. The result is zero while a thread
        is starved of a core, since it may have work. If it turns out to have had none, the whole time counts after all.
        Without `may_need_gloo` the call is outside any collective, so only XLA's threads can be what it waits for.
        """
        in_gloo = _gloo.sleeping_threads()
        threads = list(thread_states(os.getpid())) if self._calling_thread else []
        in_gloo += _gloo.sleeping_threads()  # A thread that has just woken is soon back.
        threads = [thread for thread in threads if may_need_gloo or self._computes(thread)]
        is_idle = call is not None and not self._has_progressed(threads, call)
        self._idle_s = self._idle_s + elapsed_s if is_idle else 0.0
        # A thread that has just had a core gets one more sample, by which any bytes that it sent will have shown.
        was_starved, self._was_starved = self._was_starved, self._is_starved(threads, in_gloo)
        return 0.0 if was_starved or self._was_starved else self._idle_s

    def moved_bytes(self) -> tuple[int, int]:
        """Returns the bytes that Gloo has sent so far, and those that it has received, including its headers."""
        counters = list(self._connections())
        return sum(each.acked_bytes for each in counters), sum(each.received_bytes for each in counters)

    def _has_progressed(self, threads: list[ThreadState], position: object) -> bool:
        """Returns whether the worker has begun a call, reported, moved a byte or computed since it last did so."""
        counts_before, self._counts = self._counts, (position, self.moved_bytes())
        computed_s = sum(self._cpu_s_since_progress(thread) for thread in threads if self._computes(thread))
        if self._counts == counts_before and computed_s < TIME_SLICE_S:
            return False
        self._cpu_s_at_progress = {thread.id: thread.cpu_s for thread in threads}
        return True

    def _is_starved(self, threads: list[ThreadState], in_gloo: Container[int]) -> bool:
        """Returns whether the lack of a core may be all that keeps the worker from making progress.

        That is so if one of XLA's threads is runnable, or if another thread has been runnable since the last sample
        and has not had a time slice. One that has had its slice is only spinning, as Gloo's does while bytes wait for
        a receive to be posted. A thread of XLA's that waits in Gloo counts as such another thread, because it wakes
        regularly with nothing to do. On a busy machine, some worker's would nearly always be runnable.
        """
        runnable = [each for each in threads if each.runnable and not each.name.startswith(HELPER_PREFIX)]
        sleeps_before, self._sleeps = self._sleeps, {}
        for thread in runnable:
            if self._cpu_s_since_progress(thread) < TIME_SLICE_S:
                with contextlib.suppress(OSError):
                    self._sleeps[thread.id] = times_slept(thread.id)
        has_work = any(self._computes(thread) and thread.id not in in_gloo for thread in runnable)
        return has_work or bool(self._sleeps.items() & sleeps_before.items())

    def _computes(self, thread: ThreadState) -> bool:
        return computes(thread, self._calling_thread)

    def _cpu_s_since_progress(self, thread: ThreadState) -> float:
        return thread.cpu_s - self._cpu_s_at_progress.get(thread.id, 0.0)

    def _connections(self) -> Iterator[TcpInfo]:
        """Yields the counters of the connections to peers. Those at an announced port are not Gloo's."""
        for connection in own_connections():
            with contextlib.suppress(OSError):
                near, far = ip_and_port(connection.getsockname()), ip_and_port(connection.getpeername())
                if far[0] in self._peer_ips and self._announced.isdisjoint((near, far)):
                    yield tcp_info(connection)
