"""Carries out an agent's effects on its child processes, and turns what they say and suffer into its events."""

import asyncio
import contextlib
import functools
import mmap
import signal
from collections.abc import Callable

from meshcut import rpc
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.history.timeline import Traced
from meshcut.runtime.os.fork_client import Exited, Forked, ForkServer, Notice
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import BatchesReady, FromChild, SetBatchReady
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system import processes
from meshcut.system.threads import in_background


class Children:
    """A fork server, and the connections to the processes that it has made.

    If the server dies, they all go with it, and `on_loss` is told whether it crashed by itself.
    """

    def __init__(
        self,
        setup: ChildSetup,
        service: EventLoop,
        on_loss: Callable[[bool], None],
        on_trace: Callable[[Traced], None] = lambda _: None,
        has_slots: bool = False,
    ) -> None:
        self.forks = ForkServer(setup, self._on_notice)
        self._service, self._on_loss, self._on_trace = service, on_loss, on_trace
        self._channels: dict[int, rpc.Channel] = {}
        self._sockets: dict[int, asyncio.Task[rpc.Channel]] = {}
        self._workers: set[int] = set()
        self._has_slots = has_slots
        self._slot_files: dict[str, processes.MemoryFile] = {}
        self._stop_signals = 0

    def workers(self) -> dict[int, rpc.Channel]:
        """Returns the connection to each worker that is running, by its process id."""
        running = self._workers & self._channels.keys() & self.forks.pids.keys()
        return {self.forks.pids[child]: self._channels[child] for child in running}

    def perform(self, effect: s.Effect) -> None:
        """Carries out one effect, unless its child has gone."""
        match effect:
            case s.ToChild(child, message) if child in self._channels:
                self._channels[child].send(message)
            case s.Probe(child) if child in self.forks.pids:
                pid = self.forks.pids[child]
                self._service.feed(s.Probed(child, *processes.activity(pid), paused=processes.is_paused(pid)))
            case s.Spawn(child, role):
                adopting = rpc.adopt(self.forks.fork(child, role.value), FromChild | Traced)
                self._sockets[child] = self._service.spawn(adopting)
                if role is s.Role.WORKER:
                    self._workers.add(child)
            case s.HangUp(child) if child in self._channels:
                self._channels[child].close()
            case s.Kill(child):
                self.forks.kill(child)
            case s.FreeSlots(file):
                in_background(functools.partial(_free, self._slot_files.pop(file)), "free-slots")

    def close(self) -> None:
        """Ends the server and every child."""
        self.forks.close()
        for channel in self._channels.values():
            channel.close()

    def _on_notice(self, notice: Notice | None) -> None:
        match notice:
            case Forked(child) | Exited(child) if child < 0:
                pass  # A rechecker's keeper goes by its channel.
            case Forked(child, pid):
                self._service.spawn(self._listen_to(child, pid))
            case Exited(child, how):
                self._service.feed(s.ChildExited(child, how))
            case None:
                self._on_loss(not self.forks.was_killed())

    def _count_stop_signals(self) -> int:
        """Returns how many have reached this process, and so its children too. They are blocked here, and wait."""
        for number in signal.sigpending().intersection(processes.STOP_SIGNALS):
            signal.sigtimedwait([number], 0)
            self._stop_signals += signal.getsignal(number) is not signal.SIG_IGN
        return self._stop_signals

    async def _listen_to(self, child: int, pid: int) -> None:
        self._channels[child] = channel = await self._sockets.pop(child)
        signals_before = 0 if child in self._workers else self._count_stop_signals()
        slot_file = ""
        if self._has_slots and child in self._workers:
            file = processes.MemoryFile("slots")
            slot_file, self._slot_files[file.path] = file.path, file
        self._service.feed(s.ChildStarted(child, pid, slot_file))
        async for message in channel:
            if isinstance(message, Traced):
                self._on_trace(message)
            elif isinstance(message, BatchesReady | SetBatchReady) and self._count_stop_signals() > signals_before:
                self.forks.kill(child)  # The job has kept it alive, but the signal may have cut this batch short.
            else:
                self._service.feed(s.ChildSaid(child, message))
        del self._channels[child]
        self._workers.discard(child)


def _free(file: processes.MemoryFile) -> None:
    """Gives a file's pages back, which takes a while. A paused worker may still have the file mapped.

    So the file keeps its size. Otherwise that worker would crash as it woke, and never report its abort.
    """
    with contextlib.suppress(OSError, ValueError), mmap.mmap(file.fd, 0) as pages:  # It may be empty.
        pages.madvise(mmap.MADV_REMOVE)
    file.close()
