"""Carries a generation's `Start` from the leader to the agents: encoded once, and sent once on each connection.

The protocol repeats the start in every assignment until a machine has joined, since any message may be lost. But it
names every worker, so for 512 machines one round of assignments would be 200 MB. A connection that lasts loses nothing,
so the leader takes the start out of its assignments, and the agent puts it back.
"""

import functools
import weakref
import zlib

import msgspec
from msgspec.structs import replace

from meshcut import rpc
from meshcut.runtime.protocol.messages import Assignment, FromCoordinator, Message, Start


class PackedStart(Message, frozen=True):
    """A compressed `Start`. It belongs to the generation's assignments with a grant that follow on its connection."""

    generation: int
    data: bytes


class StartSender:
    """The leader's end, for all its agents."""

    def __init__(self) -> None:
        self._packed = PackedStart(0, b"")
        self._informed: weakref.WeakSet[rpc.Channel] = weakref.WeakSet()

    def send(self, agent: rpc.RedundantChannel, message: FromCoordinator) -> None:
        """Sends any message to an agent."""
        if not (isinstance(message, Assignment) and message.start):
            agent.send(message)
            return
        if message.generation != self._packed.generation:
            self._packed = PackedStart(message.generation, zlib.compress(msgspec.msgpack.encode(message.start), 1))
            self._informed.clear()
        for channel in agent.routes():
            if channel not in self._informed:
                self._informed.add(channel)
                channel.send(self._packed)
            channel.send(replace(message, start=None))


class StartReceiver:
    """An agent's end of one connection."""

    def __init__(self) -> None:
        self._packed = PackedStart(0, b"")

    def restore(self, message: FromCoordinator | PackedStart) -> FromCoordinator | None:
        """Returns a message as the leader's state machine made it, or None if it is only a part of later ones."""
        if isinstance(message, PackedStart):
            self._packed = message
            return None
        if isinstance(message, Assignment) and message.grant and message.generation == self._packed.generation:
            return replace(message, start=_unpack(self._packed.data))
        return message


@functools.lru_cache(maxsize=1)
def _unpack(data: bytes) -> Start:
    return msgspec.msgpack.decode(zlib.decompress(data), type=Start)
