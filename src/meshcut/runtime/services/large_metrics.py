"""Sends large metrics to the leader on a connection of their own, which carries each step's only once."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Coroutine

from meshcut import rpc
from meshcut.runtime.protocol.coordinator.pacing import MAX_STEPS_AHEAD
from meshcut.runtime.protocol.messages import LargeMetrics


class MetricsSender:
    """Keeps one connection for each generation. If that fails, the agent's next repetition opens another."""

    def __init__(self, secret: rpc.Secret, spawn: Callable[[Coroutine], asyncio.Task]) -> None:
        self._secret = secret
        self._spawn = spawn
        self._task: asyncio.Task | None = None
        self._generation = 0
        self._queue: asyncio.Queue[LargeMetrics] = asyncio.Queue()
        self._queued_steps: deque[int] = deque(maxlen=2 * MAX_STEPS_AHEAD)

    def send(self, leader: rpc.Address, message: LargeMetrics) -> None:
        """Queues the metrics, unless the present connection has been given them already."""
        if self._task is None or self._task.done() or message.generation != self._generation:
            if self._task:
                self._task.cancel()
            self._generation, self._queue = message.generation, asyncio.Queue()
            self._queued_steps.clear()
            self._task = self._spawn(self._deliver(leader, self._queue))
        if message.metrics.step not in self._queued_steps:
            self._queued_steps.append(message.metrics.step)
            self._queue.put_nowait(message)

    async def _deliver(self, leader: rpc.Address, queue: asyncio.Queue[LargeMetrics]) -> None:
        """Sends what is queued until the connection closes. The leader never answers, so receiving only finds that."""
        with contextlib.suppress(rpc.ChannelClosed):
            channel = await rpc.connect(leader, self._secret, None)
            with contextlib.closing(channel):
                sending = self._spawn(_send_all(queue, channel))
                try:
                    await channel.receive()
                finally:
                    sending.cancel()


async def _send_all(queue: asyncio.Queue[LargeMetrics], channel: rpc.Channel) -> None:
    with contextlib.suppress(rpc.ChannelClosed):
        while True:
            channel.send(await queue.get())
            await channel.drain()
