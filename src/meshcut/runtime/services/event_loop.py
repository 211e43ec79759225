"""Drives a protocol state machine from asyncio, for the agent's and the coordinator's services.

The state machines do no I/O. A service turns what happens into events, and carries out the effects that come back.
"""

import asyncio
import contextlib
import logging
import random
import sys
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

from meshcut import rpc
from meshcut.rpc import tcp
from meshcut.runtime.os.supervisor import Done, StopRequest
from meshcut.runtime.protocol.events import Effect, Stop, Tick

logger = logging.getLogger(__name__)

TICK_S = 0.1
ADJUST_WINDOWS_EVERY_S = 0.5
ADJUST_WINDOWS_SHARE = 0.02
"""With hundreds of connections it is done less often, so that it takes at most this share of a core."""
FIRST_REDIAL_S = 0.02
LAST_REDIAL_S = 0.5
FEW_MACHINES = 64
"""This many can all dial a coordinator at once. Each handshake takes it about 3 ms."""


class EventLoop:
    """The base class of a service. It feeds a state machine one event at a time, and performs its effects in order."""

    def __init__(self, handle: Callable[[float, Any], list[Effect]]) -> None:
        self.done: asyncio.Future[Done] = asyncio.get_running_loop().create_future()
        self._handle = handle
        self._pending: deque[Any] = deque()
        self._tasks: set[asyncio.Task[Any]] = set()

    def perform(self, effect: Effect) -> None:
        """Carries out one effect.

        It must not block, so slow work is started as a task that feeds an event when it is done.
        """
        raise NotImplementedError

    def feed(self, event: Any) -> None:
        """Passes an event to the state machine with the current time, and carries out the effects."""
        self._pending.append(event)
        if len(self._pending) > 1:
            return  # An effect caused this event, and the effects after it come first.
        while self._pending:
            for effect in [] if self.done.done() else self._handle(time.monotonic(), self._pending[0]):
                self.perform(effect)
            self._pending.popleft()

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Starts a task. If the task raises an exception, so does `run`."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)
        return task

    def finish(self, done: Done) -> None:
        """Makes `run` return this result, unless it has one already. Later events are ignored."""
        if not self.done.done():
            self.done.set_result(done)

    async def run(self, stop: StopRequest) -> Done:
        """Feeds ticks, and a Stop once `stop` is set, until the service finishes."""
        self.spawn(self._tick())
        self.spawn(self._pass_on(stop))
        self.spawn(self._limit_bytes_in_flight())
        return await self.done

    def _finished(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) and not self.done.done():
            self.done.set_exception(error)

    async def _tick(self) -> None:
        while True:
            self.feed(Tick())
            await asyncio.sleep(TICK_S)
            # If this process stalled, handle the heartbeats that arrived meanwhile before a tick checks any timeout.
            await asyncio.sleep(0)

    async def _limit_bytes_in_flight(self) -> None:
        """Keeps shards and programs from filling a slow link's queue, in which heartbeats would have to wait."""
        windows = tcp.SendWindows(tcp.remote_connections, tcp.SERVICE_SHARE, tcp.tune_for_control)
        cost_s = 0.0
        while True:
            await asyncio.sleep(max(ADJUST_WINDOWS_EVERY_S, cost_s / ADJUST_WINDOWS_SHARE))
            began_s = time.thread_time()
            windows.adjust()
            cost_s = time.thread_time() - began_s

    async def _pass_on(self, stop: StopRequest) -> None:
        await stop.wait()
        self.feed(Stop(stop.hands_over, stop.reported, stop.is_replacement, stop.has_led))


async def connections(address: rpc.Address, secret: rpc.Secret, incoming: Any) -> AsyncIterator[rpc.Channel]:
    """Yields a connection to the address, and a new one each time the caller asks again. It redials with backoff.

    `incoming` is the type of the messages that the connection will receive.
    """
    delay_s, warned = FIRST_REDIAL_S, False
    while True:
        try:
            with contextlib.closing(await rpc.connect(address, secret, incoming)) as channel:
                yield channel
            delay_s = FIRST_REDIAL_S
        except rpc.ChannelClosed as failure:
            logger.debug("No connection to the coordinator at %s: %s", address, failure)
            if isinstance(failure, rpc.WrongSecret) and not warned:
                warned = True
                print(f"meshcut: {failure}. Copy the job's secret file to this machine.", file=sys.stderr)
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, LAST_REDIAL_S)


async def give_way(machines: float, seconds_each: float) -> None:
    """Puts off a connection that all machines make at once, so that it delays no start. Few machines do not wait."""
    if machines > FEW_MACHINES:
        await asyncio.sleep((machines - FEW_MACHINES) * seconds_each * random.uniform(1 / 3, 1))
