"""Receives a child process's requests on a helper thread, and ends the process when its parent hangs up."""

import contextlib
import os
import queue
from collections.abc import Callable
from typing import Generic, TypeVar

from meshcut.rpc import BlockingChannel, ChannelClosed
from meshcut.system.threads import start_helper

R = TypeVar("R")


class RequestQueue(Generic[R]):
    """The requests that have arrived on a channel, in order.

    A thread does the reading, so the process exits with its parent even if the main thread is stuck in a collective
    or in the user's code. That thread also calls `on_arrival`, with which a new request can cancel older work.
    """

    def __init__(self, channel: BlockingChannel, on_arrival: Callable[[R], None] = lambda _: None) -> None:
        self._requests: queue.Queue[R] = queue.Queue()
        start_helper("listen", lambda: self._listen(channel, on_arrival))

    def next(self) -> R:
        """Waits for the next request."""
        return self._requests.get()

    def _listen(self, channel: BlockingChannel, on_arrival: Callable[[R], None]) -> None:
        with contextlib.suppress(ChannelClosed):
            while True:
                request = channel.receive()
                on_arrival(request)
                self._requests.put(request)
        os._exit(0)
