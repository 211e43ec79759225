"""Sends large metrics to the leader on a connection of their own, which carries each step's only once."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from meshcut import rpc
from meshcut.runtime.protocol.coordinator.pacing import MAX_STEPS_AHEAD
from meshcut.runtime.protocol.messages import LargeMetrics

FIRST_PATIENCE_S = 2.5
"""A connection that has carried nothing for this long, while metrics are unacknowledged, may be dark or garbled. It is
replaced, and the next gets twice as long, so that a congested link still makes progress."""
CALM_S = 30.0
"""The patience goes back to its first value once no connection has been replaced for this long."""


class MetricsSender:
    """Keeps one connection for each generation. If that fails, the agent's next repetition opens another."""

    def __init__(self, secret: rpc.Secret, spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[Any]]) -> None:
        self._secret = secret
        self._spawn = spawn
        self._task: asyncio.Task[Any] | None = None
        self._channel: rpc.Channel | None = None
        self._generation = 0
        self._patience_s, self._replaced_at = FIRST_PATIENCE_S, 0.0
        self._acked_bytes, self._moved_at = 0, 0.0
        self._queue: asyncio.Queue[LargeMetrics] = asyncio.Queue()
        self._queued_steps: deque[int] = deque(maxlen=2 * MAX_STEPS_AHEAD)

    def send(self, leader: rpc.Address, message: LargeMetrics) -> None:
        """Queues the metrics, unless the present connection has been given them already."""
        is_stuck = self._is_stuck(is_repeated=message.metrics.step in self._queued_steps)
        if self._task is None or self._task.done() or message.generation != self._generation or is_stuck:
            self._channel, self._moved_at = None, time.monotonic()
            if self._task:
                self._task.cancel()
            self._generation, self._queue = message.generation, asyncio.Queue()
            self._queued_steps.clear()
            self._task = self._spawn(self._deliver(leader, self._queue))
        if message.metrics.step not in self._queued_steps:
            self._queued_steps.append(message.metrics.step)
            self._queue.put_nowait(message)

    def _is_stuck(self, is_repeated: bool) -> bool:
        now, acked_bytes = time.monotonic(), self._channel.acked_bytes if self._channel else 0
        if acked_bytes != self._acked_bytes or not is_repeated:
            self._acked_bytes, self._moved_at = acked_bytes, now
        if now - self._moved_at < self._patience_s:
            if now - self._replaced_at > CALM_S:
                self._patience_s = FIRST_PATIENCE_S
            return False
        self._patience_s, self._replaced_at = min(2 * self._patience_s, CALM_S), now
        return True

    async def _deliver(self, leader: rpc.Address, queue: asyncio.Queue[LargeMetrics]) -> None:
        """Sends what is queued until the connection closes. The leader never answers, so receiving only finds that."""
        with contextlib.suppress(rpc.ChannelClosed):
            self._channel = channel = await rpc.connect(leader, self._secret, None)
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
