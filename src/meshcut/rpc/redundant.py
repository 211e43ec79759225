"""Several connections to one peer, for messages that may be lost, duplicated or reordered but must not be late.

An overloaded link loses a third of all packets, small ones included. TCP then tries a connection's oldest message about
once a second, and holds back all that follow it, so now and then a lease would run out. Connections are unlucky
independently, so while one is retransmitting, each message is sent on all of them. Otherwise the others stay idle.
"""

import asyncio
import time
from typing import Any

from meshcut.rpc.channel import Channel

CONNECTIONS = 3
COPY_FOR_S = 30.0
"""Messages are sent on every connection for this long after a loss, since more losses are then likely."""
INTRODUCE_FOR_S = 2.0
"""The same after a connection has been added. It spans several heartbeats."""
LONGEST_WAIT_S = 0.5


class RedundantChannel:
    """One end of such a group of connections. The peer is lost when the last of them has been removed."""

    def __init__(self) -> None:
        self.channels: list[Channel] = []
        """The first is the one on which a message came last."""
        self._copy_until = self._heard_at = 0.0

    def add(self, channel: Channel) -> None:
        """Makes a connection part of the group. The peer learns of that from the next message, which goes on all."""
        if channel not in self.channels:
            self.channels.append(channel)
            self._copy_until = max(self._copy_until, time.monotonic() + INTRODUCE_FOR_S)

    def heard(self, channel: Channel) -> None:
        """Notes that news has come on this connection, which makes it the best."""
        self.add(channel)
        if channel is not self.channels[0]:
            self.channels.sort(key=lambda each: each is not channel)
        self._heard_at = time.monotonic()

    def routes(self) -> list[Channel]:
        """Returns the connections for the next message: the best, or all if that one has lately been in trouble."""
        now = time.monotonic()
        if len(self.channels) > 1 and self.channels[0].is_retransmitting:
            self._copy_until = now + COPY_FOR_S
        return self.channels if now < self._copy_until else self.channels[:1]

    def send(self, message: Any) -> None:
        """Queues a message on each of the `routes`."""
        for channel in self.routes():
            channel.send(message)

    async def receive(self, channel: Channel, silence_s: float) -> Any:
        """Returns the next message on one connection. It raises TimeoutError once all have been silent for so long.

        It counts in short waits, so that a pause of this process adds at most one of them to the peer's silence.
        """
        silent_s = 0.0
        while True:
            try:
                async with asyncio.timeout(wait_s := min(LONGEST_WAIT_S, silence_s - silent_s)):
                    message = await channel.receive()
            except TimeoutError:
                if (silent_s := min(silent_s + wait_s, time.monotonic() - self._heard_at)) >= silence_s:
                    raise
            else:
                self.heard(channel)
                return message

    def close(self) -> None:
        """Closes every connection."""
        for channel in self.channels:
            channel.close()
