"""The caller's service, which runs on a thread of the user's process and serves the run's agents and coordinator.

It connects the `Caller` state machine to their connections. So the steps since the last commit are replayed after a
failure even while the user's own code is at work.
"""

import asyncio
import contextlib
import queue
import selectors
import socket
import threading
from collections import deque
from collections.abc import Iterable
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from meshcut import rpc
from meshcut.errors import MeshcutError
from meshcut.runtime.config import Hello
from meshcut.runtime.loader.parcels import Parcels, leaves_in
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.caller import Action, Caller, Reply, Request, SendOrder
from meshcut.runtime.protocol.calls import Attending, LargeResults, Piece, Standing, Wishes
from meshcut.runtime.services.caller_links import receive_large, send_pieces
from meshcut.system.threads import in_background

Replies = queue.Queue[Reply | BaseException]
"""Where a request is answered. A `concurrent.futures.Future` would not do, since Ctrl-C can leave its lock held."""


class HashedBatch(NamedTuple):
    """The arguments of a step, and what a batch loader would report of them."""

    arrays: list[np.ndarray]
    hashes: BatchHashes


class CallerService:
    """Carries out the actions of a `Caller`. Any thread may use the public methods, and read `machine`."""

    def __init__(self, listener: socket.socket, secret: rpc.Secret, parcels: Parcels) -> None:
        self.machine = Caller()
        self.parcels = parcels
        self._leader: rpc.Channel | None = None
        self._waiting: deque[Replies] = deque()
        self._failure: BaseException | None = None
        self._sending: dict[rpc.Channel, asyncio.Task[None]] = {}
        # A forked child would share an epoll instance, and unregister this process's sockets when it cleans up.
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector())
        self._closed = asyncio.Event()
        self._thread = threading.Thread(target=self._run, args=(listener, secret), name="meshcut-caller", daemon=True)
        self._thread.start()

    def ask(self, request: Request) -> Replies:
        """Passes on a request. It is carried out even if nobody waits for the reply."""
        self._loop.call_soon_threadsafe(self._ask, request, replies := Replies())
        return replies

    def end(self) -> None:
        """Has the run end with the steps so far."""
        self._loop.call_soon_threadsafe(lambda: self._perform(self.machine.end()))

    def fail(self, failure: BaseException) -> None:
        """Answers every request with this exception from now on."""
        self._loop.call_soon_threadsafe(self._fail, failure)

    def close(self) -> None:
        """Closes the connections, and ends the thread."""
        self._loop.call_soon_threadsafe(self._closed.set)
        self._thread.join()

    def _run(self, listener: socket.socket, secret: rpc.Secret) -> None:
        async def serve() -> None:
            listener.setblocking(False)
            incoming = Hello | Standing | Attending | Piece | LargeResults
            with contextlib.closing(rpc.Server(listener, secret, incoming, self._serve)):
                await self._closed.wait()

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(serve())

    def _ask(self, request: Request, replies: Replies) -> None:
        if self._failure:
            replies.put(self._failure)
        else:
            self._waiting.append(replies)
            self._perform(self.machine.ask(request))

    def _fail(self, failure: BaseException) -> None:
        self._failure = self._failure or failure
        while self._waiting:
            self._waiting.popleft().put(self._failure)

    async def _serve(self, channel: rpc.Channel) -> None:
        results = bytearray()
        try:
            async for message in channel:
                match message:
                    case Hello():
                        self._leader = channel
                        channel.send(self.machine.wishes)
                    case Standing() if channel is self._leader:
                        self._perform(self.machine.hear_leader(message))
                    case LargeResults():
                        return await self._receive_large(channel, message)
                    case Attending():
                        self._perform(self.machine.hear_agent(channel, message))
                    case Piece(order, data, is_first, is_last):
                        results = bytearray() if is_first else results
                        results += data
                        if is_last:
                            self._perform(self.machine.hear_results(channel, order, results))
                            results = bytearray()
        except Exception as error:  # Otherwise the program would wait for ever.
            self._fail(error)
        finally:
            self.machine.lose_agent(channel)
            self._stop_sending(channel)

    async def _receive_large(self, channel: rpc.Channel, results: LargeResults) -> None:
        """Takes results as if they had come on their agent's own connection, which is ended if they are lost.

        Leaves of the state count at once, as a future, so that the workers can write the next while these travel.
        """
        if not (link := self.machine.link_of(Attending(results.order.generation, results.ranks))):
            return
        try:
            data: Any = in_background(partial(receive_large, channel.detach(), results), "receive-results")
            if not leaves_in(results.order.function):
                data = await asyncio.wrap_future(data)
        except OSError:
            link.abort()
        else:
            self._perform(self.machine.hear_results(link, results.order, data))

    def _perform(self, actions: Iterable[Action]) -> None:
        for action in () if self._failure else actions:
            match action:
                case Wishes() if self._leader:
                    self._leader.send(action)
                case Reply():
                    self._waiting.popleft().put(MeshcutError(action.error) if action.error else action)
                case SendOrder(channel, ranks, order, arguments):
                    arrays, hashes = arguments if isinstance(arguments, HashedBatch) else (arguments or (), None)
                    blocks = self.parcels.of(order, ranks).arguments.blocks(arrays)
                    parts = (block.reshape(-1).view(np.uint8).data for block in blocks)
                    sending = send_pieces(channel, order, parts, hashes)
                    self._stop_sending(channel)
                    self._sending[channel] = task = self._loop.create_task(sending)
                    task.add_done_callback(self._sent)

    def _stop_sending(self, channel: rpc.Channel) -> None:
        if task := self._sending.pop(channel, None):
            task.cancel()

    def _sent(self, task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._fail(error)
