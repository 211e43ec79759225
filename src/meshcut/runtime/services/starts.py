"""Carries a generation's `Start` from the leader to the agents: encoded once, and sent once on each connection.

The protocol repeats the start in every assignment until a machine has joined, since any message may be lost. But it
names every worker, so for 512 machines one round of assignments would be 200 MB. A connection that lasts loses nothing,
so the leader takes the start out of its assignments, and the agent puts it back.

A start is compressed with the connection's last one as the dictionary, so a recovery sends little but its checksums.
"""

import functools
import weakref

import msgspec
import zstandard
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
        self._generation, self._encoded = 0, b""
        self._last_sent = weakref.WeakKeyDictionary[rpc.Channel, tuple[int, bytes]]()
        self._packed: dict[int, PackedStart] = {}
        """The present start, by the generation of the one that it is compressed with."""

    def send(self, agent: rpc.RedundantChannel, message: FromCoordinator) -> None:
        """Sends any message to an agent."""
        if not (isinstance(message, Assignment) and message.start):
            agent.send(message)
            return
        if message.generation != self._generation:
            self._generation, self._encoded = message.generation, msgspec.msgpack.encode(message.start)
            self._packed = {}
        for channel in agent.routes():
            self.bring_up_to_date(channel)
            channel.send(replace(message, start=None))

    def bring_up_to_date(self, channel: rpc.Channel) -> None:
        """Sends the latest start, unless the connection has it. A backup that has one needs little in a recovery."""
        generation, known = self._last_sent.get(channel, (0, b""))
        if generation != self._generation:
            if generation not in self._packed:
                data = zstandard.ZstdCompressor(dict_data=_dictionary(known)).compress(self._encoded)
                self._packed[generation] = PackedStart(self._generation, data)
            self._last_sent[channel] = self._generation, self._encoded
            channel.send(self._packed[generation])


class StartReceiver:
    """An agent's end of one connection."""

    def __init__(self) -> None:
        self._generation, self._encoded = 0, b""
        self._start: Start | None = None

    def restore(self, message: FromCoordinator | PackedStart) -> FromCoordinator | None:
        """Returns a message as the leader's state machine made it, or None if it is only a part of later ones."""
        if isinstance(message, PackedStart):
            self._generation, (self._encoded, self._start) = message.generation, _unpack(message.data, self._encoded)
            return None
        if isinstance(message, Assignment) and message.grant and message.generation == self._generation:
            return replace(message, start=self._start)
        return message


def _dictionary(known: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(known, zstandard.DICT_TYPE_RAWCONTENT)


@functools.lru_cache(maxsize=1)
def _unpack(data: bytes, known: bytes) -> tuple[bytes, Start]:
    encoded = zstandard.ZstdDecompressor(_dictionary(known)).decompress(data)
    return encoded, msgspec.msgpack.decode(encoded, type=Start)
