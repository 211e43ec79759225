"""A worker's connection to its agent, served by the worker's control thread.

The control thread sends heartbeats, keeps the lease, and halts the device when the generation is aborted. It is
separate from the compute thread, so that a worker aborts on time even in the middle of a long kernel.
"""

import contextlib
import math
import os
import select
import socket
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from meshcut.backends.additions import Addition
from meshcut.backends.interface import Device, Waits
from meshcut.rpc import BlockingChannel, ChannelClosed, frames
from meshcut.runtime.config import ChildSetup, events_dir_of
from meshcut.runtime.history.events import append_lines, encode_event
from meshcut.runtime.history.timeline import Recorder, Traced, TraceSteps
from meshcut.runtime.loader.additions import read_addition
from meshcut.runtime.os.disk_watch import DiskTimer, WriterWatchdog
from meshcut.runtime.protocol.events import AgentGone, Halt, Record, Tell, Tick
from meshcut.runtime.protocol.messages import (
    AdditionReady,
    Cause,
    Expect,
    Failed,
    Fault,
    FromChild,
    Heartbeat,
    Join,
    Load,
    NeedsRestart,
    ToWorker,
    WantsAddition,
)
from meshcut.runtime.protocol.worker_lease import LeaseEvent, WorkerLease
from meshcut.runtime.worker.device import fault_of
from meshcut.system import processes, transfers
from meshcut.system.threads import start_helper

T = TypeVar("T")

BACKLOG_BYTES = 16 << 10
"""An unsent message that is larger than this holds up the next step."""
RESTART_GRACE_S = 2.0
"""If the device may not survive an abort, the compute thread has this long to add its diagnosis and to leave.

After that the control thread asks for a restart. The agent would never find the compute thread hung, because the
threads of the device's libraries go on using processor time.
"""


class GenerationOver(Exception):
    """Raised in the compute thread when the generation that it is waiting in has been aborted."""


class AgentLink:
    """Starts the control thread, and is the compute thread's interface to it.

    The worker sets `device`, `disk_timer` and `saver` as it creates them, and heartbeats report on them from then on.
    """

    def __init__(self, sock: socket.socket, setup: ChildSetup) -> None:
        self.lease = WorkerLease(setup.timing)
        self.device: Device | None = None
        self.disk_timer: DiskTimer | None = None
        self.saver: WriterWatchdog | None = None
        self.load = Load("")
        """The latest that the compute thread has taken."""
        self._run_id = ""
        self._blocked = False
        self._socket = sock
        self._channel = BlockingChannel(sock, ToWorker | TraceSteps)
        self.recorder: Recorder | None = None
        self._setup = setup
        self._changed = threading.Condition()
        self._requests: list[Load | Expect | Join] = []
        self._wanted_serial, self._addition = 0, AdditionReady(0, "")
        self._unsent: deque[memoryview] = deque()
        self._progress_counter = 0
        self._restart_at = math.inf
        start_helper("control", self._serve_agent)

    # For the compute thread.

    def next_request(self) -> Load | Expect | Join:
        """Waits for the agent's next request."""
        request = self.wait(lambda: self._requests.pop(0) if self._requests else None)
        if isinstance(request, Load):
            self.load = request
        elif isinstance(request, Join) and request.start.identity:
            self._run_id = request.start.identity.run
        return request

    def wait(self, ready: Callable[[], T | None], generation: int | None = None) -> T:
        """Waits until `ready` returns something other than None, and returns that.

        It raises GenerationOver if `generation` is given and is aborted. The thread wakes several times a second and
        advances the progress counter, which is how the agent tells a waiting thread from a hung one.
        """
        with self._changed:
            while True:
                self._progress_counter += 1
                if generation is not None and not self.lease.holds(generation):
                    raise GenerationOver
                if (result := ready()) is not None:
                    return result
                self._changed.wait(self._setup.timing.wakeup_s)

    def fetch(self, name: str) -> Addition:
        """Waits for an addition that the running generation needs."""
        lease = self.lease.current
        if lease is None:
            raise GenerationOver
        self._wanted_serial += 1
        self.tell(WantsAddition(lease.generation, self._wanted_serial, name))
        self.wait(lambda: self._addition.serial == self._wanted_serial or None, lease.generation)
        return read_addition(self._addition)

    @contextlib.contextmanager
    def blocking_io(self) -> Iterator[None]:
        """Marks a read or a connection attempt, in which the compute thread may use no processor time without being
        hung.
        """
        self._blocked = True
        try:
            yield
        finally:
            self._blocked = False

    @property
    def has_backlog(self) -> bool:
        """Whether a large message is still unsent. The next step waits for it, so that such messages never pile up."""
        return any(len(frame.obj) > BACKLOG_BYTES for frame in self._unsent)  # type: ignore[arg-type]

    def stay(self) -> bool:
        """Keeps the control thread from asking for a restart, and returns False if it may have done so already."""
        restart_at, self._restart_at = self._restart_at, math.inf
        return time.monotonic() < restart_at

    # For any thread.

    def wake(self) -> None:
        """Makes `wait` check its condition again."""
        with self._changed:
            self._changed.notify_all()

    def tell(self, message: FromChild | Traced | None) -> None:
        """Sends a message to the agent, or with None only what is still unsent.

        It never blocks, because an agent that is paused must not keep its workers from aborting.
        """
        with self._changed:
            if message is not None:
                self._unsent.append(memoryview(frames.encode(message)))
            had_backlog = self.has_backlog
            with contextlib.suppress(OSError):
                while self._unsent:
                    sent = self._socket.send(self._unsent[0], socket.MSG_DONTWAIT)
                    self._unsent[0] = self._unsent[0][sent:]
                    if not self._unsent[0]:
                        self._unsent.popleft()
            if had_backlog and not self.has_backlog:
                self._changed.notify_all()

    def record(self, event: str, fields: dict[str, Any]) -> None:
        """Adds an event to this machine's history, if it has one."""
        if folder := events_dir_of(self._setup):
            append_lines(folder, encode_event(event, fields), self._run_id)

    def apply(self, event: LeaseEvent) -> None:
        """Passes an event to the lease's state machine, and carries out the effects."""
        with self._changed:
            before = self.lease.current
            for effect in self.lease.handle(time.monotonic(), event):
                match effect:
                    case Tell(message):
                        self.tell(message)
                    case Halt(generation, reason) if self.device:
                        self.device.halt(generation, reason)
                        if not self.device.survives_abort:
                            self._restart_at = min(self._restart_at, time.monotonic() + RESTART_GRACE_S)
                    case Record(name, fields):
                        self.record(name, fields)
            if (lease := self.lease.current) is not before:
                if lease and self.device:
                    self.device.extend_lease(max(lease.lease_until, lease.limit))
                self._changed.notify_all()

    # The thread itself.

    def _serve_agent(self) -> None:
        """Serves the agent until it hangs up, and then ends the process. An exception is a crash, and says so."""
        exit_code = 1
        try:
            self._listen()
            self.apply(AgentGone())
            exit_code = 0
        except BaseException as error:
            traceback.print_exc()
            if lease := self.lease.current:
                self.apply(Failed(lease.generation, Fault(Cause.CRASH, f"a worker's control thread failed: {error!r}")))
        finally:
            os._exit(exit_code)

    def _listen(self) -> None:
        poller = select.poll()
        heartbeat_at = time.monotonic()
        with contextlib.suppress(ChannelClosed):
            while True:
                poller.register(self._socket, select.POLLIN | (select.POLLOUT if self._unsent else 0))
                wake_at = min(heartbeat_at, lease.lease_until) if (lease := self.lease.current) else heartbeat_at
                happened = poller.poll(max(wake_at - time.monotonic(), 0) * 1000)
                if happened and happened[0][1] & ~select.POLLOUT:
                    self._receive()  # Whatever has arrived is read before the lease is judged.
                elif time.monotonic() >= wake_at:
                    heartbeat_at = time.monotonic() + self._setup.timing.heartbeat_s
                    self._send_heartbeat()
                else:
                    self.tell(None)

    def _receive(self) -> None:
        message = self._channel.receive()
        if isinstance(message, TraceSteps):
            if self.recorder:
                self.recorder.requested = range(message.first, message.last + 1)
            return
        if isinstance(message, AdditionReady):
            self._addition = message
            self.wake()
            return
        if not isinstance(message, Load | Expect):
            self.apply(message)
        if isinstance(message, Load | Expect | Join):
            with self._changed:
                self._requests.append(message)
                self._changed.notify_all()

    def _send_heartbeat(self) -> None:
        self.apply(Tick())
        if time.monotonic() >= self._restart_at:
            self.tell(NeedsRestart())
        lease, waits, looked_at = self.lease.current, Waits(), time.monotonic()
        if lease and self.device:
            waits = self.device.sample_waits(lease.generation)
            if fault := fault_of(self.device, lease.generation):
                self.apply(Failed(lease.generation, fault))
        if self._blocked and lease and not processes.is_paused(os.getpid()):  # That is the compute thread's state.
            self._progress_counter += 1
        progress_counter = self._progress_counter + (self.device.progress_counter() if self.device else 0)
        saver_hung_s = self.saver.hung_s() if self.saver else 0.0
        disk_call_s = self.disk_timer.longest_call_s() if self.disk_timer else 0.0
        saver_silence_s = max(looked_at - self.saver.confirmed_alive_at, 0.0) if self.saver else 0.0
        thread_silence_s = max(saver_silence_s, waits.thread_silence_s)
        ages_s = waits.link_silence_s, waits.stuck_s, saver_hung_s, thread_silence_s, disk_call_s
        links = waits.silent_peer, waits.sending_s
        rest = waits.may_overrun, waits.traffic
        self.tell(Heartbeat(progress_counter, looked_at, *ages_s, *links, *rest, transfers=transfers.advances()))
