"""The copy service's messages, and its blocking client."""

import contextlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, NamedTuple

import msgspec

from meshcut.checkpoint.failures import BadCopy, UnreadableCopy
from meshcut.checkpoint.records import Checkpoint, Machine, Placement, Save
from meshcut.checkpoint.shards.shard_file import SCRATCH_BYTES
from meshcut.rpc import Address, BlockingChannel, ChannelClosed, Secret, connect_blocking

CHUNK_BYTES = SCRATCH_BYTES // 2
SILENCE_S = 5.0
"""A machine that says nothing for this long is passed over for the next copy."""
OPEN_CONNECTIONS = 8

Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class GetSize(msgspec.Struct, tag=True):
    """Answered by Size."""

    save: Save
    rank: Count


class GetBytes(msgspec.Struct, tag=True):
    """Answered by as many Chunks as it takes."""

    save: Save
    rank: Count
    offset: Count
    length: Count


class Pull(msgspec.Struct, tag=True):
    """Asks for a copy to be made. Answered by Working now and then, and by Done once it is verified and synced."""

    save: Save
    rank: Count
    checksum: int
    source: Machine


class PinSaves(msgspec.Struct, tag=True):
    """Pins every save, or narrows the pin to one, until the connection ends. Answered by Done."""

    save: Save | None


class Chunk(msgspec.Struct, tag=True):
    data: memoryview


class Size(msgspec.Struct, tag=True):
    length: Count


class Working(msgspec.Struct, tag=True):
    pass


class Done(msgspec.Struct, tag=True):
    pass


class Refusal(msgspec.Struct, tag=True):
    reason: str
    is_transient: bool = False


Request = GetSize | GetBytes | Pull | PinSaves
Reply = Size | Chunk | Working | Done | Refusal


class Peers:
    """Connections to copy services, for one thread and one task. A machine that fails is not tried again."""

    def __init__(self, secret: Secret, open_connections: int = OPEN_CONNECTIONS) -> None:
        self._secret = secret
        self._open_connections = open_connections
        self._channels: dict[Address, BlockingChannel] = {}
        self._failures: dict[Address, str] = {}

    def copies(self, checkpoint: Checkpoint, rank: int) -> Iterator["RemoteCopy"]:
        """The likeliest first. Any machine's copy will do, since the commit's checksum is what vouches for it."""
        written = checkpoint.written or Placement(())
        present = [*(checkpoint.current.ring(rank) if checkpoint.current else ()), *checkpoint.spares]
        holders, names = {machine.name for machine in written.holders(rank)}, {machine.name for machine in present}
        present.sort(key=lambda machine: machine.name not in holders)
        # A holder that could not take its copy was passed over, so any machine of that time may have it.
        absent = [machine for machine in written.ring(rank) if machine.name not in names]
        for machine in [*present, *absent]:
            yield RemoteCopy(self, machine, checkpoint.commit.save, rank)

    def hold(self, machines: Sequence[Machine], save: Save | None) -> None:
        """Takes or narrows a `locks.SavePin` on each machine that answers. It lasts as long as the connection."""

        def ask(machine: Machine) -> None:
            with contextlib.suppress(ChannelClosed), self.talk(machine) as channel:
                channel.send(PinSaves(save))
                expect(channel.receive(), Done)

        with ThreadPoolExecutor(32) as threads:
            list(threads.map(ask, machines))

    @contextlib.contextmanager
    def talk(self, machine: Machine) -> Iterator[BlockingChannel]:
        address = machine.address
        if address in self._failures:
            raise ChannelClosed(self._failures[address])
        try:
            channel = self._channels.pop(address, None) or connect_blocking(address, self._secret, Reply, SILENCE_S)
            self._channels[address] = channel
            if len(self._channels) > self._open_connections:
                self._channels.pop(next(iter(self._channels))).close()
            yield channel
        except ChannelClosed as error:
            self._failures[address] = f"{machine.name} does not answer ({error})"
            raise ChannelClosed(self._failures[address]) from None

    def close(self) -> None:
        while self._channels:
            self._channels.popitem()[1].close()


class RemoteCopy(NamedTuple):
    peers: Peers
    machine: Machine
    save: Save
    rank: int

    @property
    def place(self) -> str:
        return f"the copy on {self.machine.name}"

    def size(self) -> int:
        with self.peers.talk(self.machine) as channel:
            channel.send(GetSize(self.save, self.rank))
            return expect(channel.receive(), Size).length

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with self.peers.talk(self.machine) as channel:
            channel.send(GetBytes(self.save, self.rank, offset, len(buffer)))
            while buffer:
                data = expect(channel.receive(), Chunk).data
                if not 0 < len(data) <= len(buffer):
                    raise ChannelClosed("it sent a chunk of the wrong size")
                buffer[: len(data)] = data
                buffer = buffer[len(data) :]
                del data  # Or two chunks would be held at once.


def expect(message: Any, kind: type) -> Any:
    if isinstance(message, Refusal):
        raise (UnreadableCopy if message.is_transient else BadCopy)(message.reason)
    if not isinstance(message, kind):
        raise ChannelClosed(f"it sent {type(message).__name__} in place of {kind.__name__}")
    return message
