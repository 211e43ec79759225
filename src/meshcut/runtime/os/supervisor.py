"""Keeps a command's coordinator and agent running. Each is a process of its own, and so can be replaced."""

import asyncio
import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Any

import msgspec

from meshcut.errors import MeshcutError
from meshcut.rpc import BlockingChannel, Channel, ChannelClosed, adopt
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.messages import Message, Outcome, Timing

POLL_S = 0.05
EXIT_PATIENCE_S = 15.0
BUSY_PATIENCE_S = 60.0
MAX_QUICK_DEATHS = 10
QUICK_DEATH_S = 2.0


class Begin(Message, frozen=True):
    """The setup has been written to the memory file."""


class PleaseStop(Message, frozen=True):
    pass


class Alive(Message, frozen=True):
    pass


class Done(Message, frozen=True):
    outcome: Outcome | None = None
    """Of the run, if it is over."""
    error: str | None = None
    exit_code: int = 0


class Supervised:
    """Started before its setup is known, so that its imports overlap whatever makes that setup."""

    def __init__(self, name: str, listener: socket.socket | None = None) -> None:
        self.name = name
        self.done: Done | None = None
        self._listener = listener
        self._setup = processes.MemoryFile(f"{name}-setup")
        self._told: list[Message] = []
        self._quick_deaths = 0
        self._age_s = self._silent_s = 0.0
        self._start()

    def begin(self, setup: msgspec.Struct) -> None:
        with open(self._setup.fd, "wb", closefd=False) as file:
            file.write(msgspec.msgpack.encode(setup))
        self._tell(Begin())

    def stop(self) -> None:
        self._tell(PleaseStop())

    def fileno(self) -> int:
        return self._socket.fileno()

    def check(self, awake_s: float, silence_s: float) -> None:
        """`awake_s` has passed since the last check, not counting time for which this process was paused."""
        self._age_s += awake_s
        self._silent_s += awake_s
        try:
            while self.done is None and select.select([self], [], [], 0)[0]:
                message = self._channel.receive()
                self._silent_s, self.done = 0.0, message if isinstance(message, Done) else None
        except ChannelClosed:
            return self._replace()
        if self.done is None and self._silent_s > silence_s:
            runnable, _ = processes.activity(self._process.pid)
            if not runnable or self._silent_s > BUSY_PATIENCE_S:
                self._replace()

    def wait(self, timeout_s: float) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(timeout_s)

    def close(self) -> None:
        """Hanging up lets an agent take its workers with it. One that does not react is killed."""
        self._channel.close()
        self.wait(EXIT_PATIENCE_S if self.done else 1.0)
        self._process.kill()
        self._process.wait()
        self._setup.close()

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair()
        with theirs:
            fds = [theirs.fileno(), self._setup.fd, *([self._listener.fileno()] if self._listener else [])]
            self._process = processes.start_module(f"meshcut.runtime.services.{self.name}", fds)
        self._channel = BlockingChannel(self._socket, Alive | Done)
        self._age_s = self._silent_s = 0.0

    def _tell(self, message: Message) -> None:
        self._told.append(message)
        with contextlib.suppress(ChannelClosed):
            self._channel.send(message)

    def _replace(self) -> None:
        self._process.kill()
        how = processes.describe_exit(self._process.wait())
        self._channel.close()
        self._quick_deaths = self._quick_deaths + 1 if self._age_s < QUICK_DEATH_S else 0
        if self._quick_deaths >= MAX_QUICK_DEATHS:
            raise MeshcutError(f"The {self.name} keeps dying as it starts. The last one {how}; see its output above.")
        self._start()
        told, self._told = self._told, []
        for message in told:
            self._tell(message)


class Interrupted(BaseException):
    """A signal that came while there was nothing to commit, or that will not wait."""


class Signals:
    """Ctrl-C or SIGTERM asks for a commit and an exit. Ctrl-C again ends the run without waiting."""

    def __init__(self) -> None:
        self.received: int | None = None
        self.deferred = False
        self._received_at = 0.0

    @contextlib.contextmanager
    def caught(self) -> Iterator[None]:
        numbers = processes.STOP_SIGNALS if threading.current_thread() is threading.main_thread() else ()
        previous = {number: signal.signal(number, self._on_signal) for number in numbers}
        previous_hook, sys.unraisablehook = sys.unraisablehook, partial(self._on_unraisable, sys.unraisablehook)
        try:
            yield
        finally:
            sys.unraisablehook = previous_hook
            for number, handler in previous.items():
                signal.signal(number, handler)

    def _on_unraisable(self, otherwise: Callable[[Any], object], unraisable: Any) -> None:
        """Python drops what a destructor or a garbage collector's callback raises, so the signal is sent again."""
        if isinstance(unraisable.exc_value, Interrupted) and (number := self.received):
            self.received = None
            threading.Timer(POLL_S, signal.pthread_kill, (threading.main_thread().ident, number)).start()
        else:
            otherwise(unraisable)

    def _on_signal(self, number: int, _: Any) -> None:
        if self.received is None:
            self.received, self._received_at = number, time.monotonic()
            if not self.deferred:
                raise Interrupted
        elif number == signal.SIGINT and time.monotonic() - self._received_at > 1.0:  # Not one signal, passed on twice.
            raise Interrupted


def supervise(children: Sequence[Supervised], signals: Signals, timing: Timing) -> Iterator[None]:
    """Yields after each look at the children, for as long as the caller cares to go on."""
    signals.deferred, stopping = True, False
    checked_at = time.monotonic()
    while True:
        select.select([child for child in children if child.done is None], [], [], POLL_S)
        if signals.received and not stopping:
            stopping = True
            for child in children:
                child.stop()
        now = time.monotonic()
        for child in children:
            # Later than the leases, so that workers abort and report before their agent is replaced.
            child.check(min(now - checked_at, timing.heartbeat_s), timing.silence_s + timing.heartbeat_s)
        checked_at = now
        yield


def run_supervised(setup_type: type, serve: Callable[[Any, asyncio.Event], Awaitable[Done]]) -> None:
    """The child's side. `serve` gets the setup, and an event that is set when it should commit and stop."""
    processes.die_with_parent()
    processes.allow_many_files()
    asyncio.run(_serve_parent(setup_type, serve))


async def _serve_parent(setup_type: type, serve: Callable[[Any, asyncio.Event], Awaitable[Done]]) -> None:
    parent = await adopt(socket.socket(fileno=int(sys.argv[1])), Begin | PleaseStop)
    stop = asyncio.Event()
    tasks = [asyncio.create_task(_send_heartbeats(parent))]

    async def serve_and_exit() -> None:
        setup_fd = int(sys.argv[2])
        setup: Any = msgspec.msgpack.decode(os.pread(setup_fd, os.fstat(setup_fd).st_size, 0), type=setup_type)
        try:
            parent.send(await serve(setup, stop))
        except MeshcutError as error:
            parent.send(Done(error=str(error), exit_code=error.exit_code))
        except Exception:
            sys.excepthook(*sys.exc_info())
            os._exit(1)
        os._exit(0)  # A thread that waits on a dead disk or log must not hold up the exit.

    asyncio.get_running_loop().set_exception_handler(_crash)
    async for message in parent:
        if isinstance(message, Begin):
            tasks.append(asyncio.create_task(serve_and_exit()))
        else:
            stop.set()
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    os._exit(0)


async def _send_heartbeats(parent: Channel) -> None:
    while True:
        parent.send(Alive())
        await asyncio.sleep(0.25)


def _crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """After a bug, being replaced is safe and carrying on is not."""
    if isinstance(context.get("exception"), OSError | None):
        return
    loop.default_exception_handler(context)
    os._exit(1)
