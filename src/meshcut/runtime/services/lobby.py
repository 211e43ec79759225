"""Lets agents connect to a coordinator whose command is still tracing the job.

Hundreds of handshakes take the coordinator seconds, which so are over by the time that it has a program.
"""

import asyncio
import socket

import msgspec

from meshcut import rpc
from meshcut.rpc.server import Handler
from meshcut.runtime.config import Hello
from meshcut.runtime.protocol.messages import StandingBy

SHOW_LIFE_EVERY_S = 2.0


class LobbySetup(msgspec.Struct, frozen=True):
    """What a command can tell its coordinator before it has compiled."""

    secret: rpc.Secret
    build: str


class Lobby:
    """Accepts connections and holds them until `pass_to`. It tells a caller nothing about the run."""

    def __init__(self, listener: socket.socket, incoming: object) -> None:
        self._listener, self._incoming = listener, incoming
        listener.setblocking(False)

    def open(self, encoded_setup: bytes) -> None:
        """Begins to accept connections, given a `LobbySetup`."""
        setup = msgspec.msgpack.decode(encoded_setup, type=LobbySetup)
        self._build = setup.build
        self._handler: asyncio.Future[Handler] = asyncio.Future()
        self._server = rpc.Server(self._listener, setup.secret, self._incoming, self._hold)

    def pass_to(self, handler: Handler) -> None:
        """Closes its socket, and gives each connection to the handler with its first message unread."""
        self._server.stop_listening()
        self._handler.set_result(handler)

    async def _hold(self, channel: rpc.Channel) -> None:
        first = await channel.peek()
        is_patient = isinstance(first, Hello) and first.build == self._build  # Others expect nothing but a Welcome.
        while not channel.closed:
            if (await asyncio.wait([self._handler], timeout=SHOW_LIFE_EVERY_S))[0]:
                return await self._handler.result()(channel)
            if is_patient:
                channel.send(StandingBy())
