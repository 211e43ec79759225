"""The messages of the service that copies shards between machines, and a blocking client for it."""

import contextlib
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, NamedTuple

import msgspec

from meshcut.commits.failures import BadCopy, UnreadableCopy
from meshcut.commits.log.local_copy import GetLog, KeepLog, LogPart, LogShown, ShowLog
from meshcut.commits.records import Checkpoint, Machine, Placement, Save
from meshcut.commits.shards.shard_file import SCRATCH_BYTES
from meshcut.rpc import Address, BlockingChannel, ChannelClosed, Secret, bulk, connect_blocking
from meshcut.system import transfers

CHUNK_BYTES = SCRATCH_BYTES // 2
SILENCE_S = 5.0
"""A machine that sends nothing for this long is given up, and the next copy is tried."""
OPEN_CONNECTIONS = 8
RELAY_GROUP = 8
"""This many machines in a row share one relay for each shard."""
LEAST_RELAYED_MACHINES = 4 * RELAY_GROUP

Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class GetSize(msgspec.Struct, tag=True):
    """Asks for the length of a shard file. The answer is `Size`."""

    save: Save
    rank: Count
    run: str = ""
    """The run's identifier. Runs may share a secret, and an address may pass from one's agent to another's."""


class GetBytes(msgspec.Struct, tag=True):
    """Asks for a range of a shard file. The answer is as many `Chunk`s as it takes."""

    save: Save
    rank: Count
    offset: Count
    length: Count


class GetStream(msgspec.Struct, tag=True):
    """Asks for a range of a shard file in the way of rpc/bulk.py. It is the last message on its connection."""

    save: Save
    rank: Count
    offset: Count
    length: Count
    key: bulk.Key


class GetRelayed(msgspec.Struct, tag=True):
    """Asks for what another machine answers to a request of at most one chunk (see relay.py)."""

    source: Address
    request: GetSize | GetBytes


class Pull(msgspec.Struct, tag=True):
    """Asks a machine to copy a shard from `source` to its own disk.

    It answers with `Working` every second, and with `Done` once its copy is verified and synced.
    """

    save: Save
    rank: Count
    checksum: int
    source: Machine
    run: str = ""
    is_hand_over: bool = False
    """Whether the machine is asked as an heir. Then an intact copy that it has will do, unless it is leaving too."""
    repeated_bytes: Count = 0
    """The shard's size, if a slow machine has been asked already. Then it may take no room that a save could need."""
    can_wait: bool = False
    """Whether a stand-in has the shard already. Then the machine first sends its own, for which a commit waits."""


class PinSaves(msgspec.Struct, tag=True):
    """Asks a machine to keep these saves, or all if it is None, until the connection ends. The answer is `Done`."""

    saves: tuple[Save, ...] | None


class ShowCopies(msgspec.Struct, tag=True):
    """Asks which shards of a save a machine has. The answer is `Shown`."""

    save: Save
    run: str = ""


class Shown(msgspec.Struct, tag=True):
    """The checksum of each shard on a machine's disk that is as long as its header says, by rank."""

    checksums: dict[int, int]
    directory: str
    """The identifier of the directory that holds them."""


class Chunk(msgspec.Struct, tag=True):
    """The next bytes of the range that `GetBytes` asked for."""

    data: memoryview


class Size(msgspec.Struct, tag=True):
    """The length of a shard file in bytes."""

    length: Count


class Working(msgspec.Struct, tag=True):
    """A heartbeat that says that a `Pull` is still in progress."""

    copied_bytes: Count = 0


class Done(msgspec.Struct, tag=True):
    """The answer that a request has been carried out."""


class Refusal(msgspec.Struct, tag=True):
    """The answer to any request that failed. `is_transient` says that it was a read error that may pass."""

    reason: str
    is_transient: bool = False


Request = GetSize | GetBytes | GetStream | GetRelayed | Pull | PinSaves | ShowCopies | KeepLog | ShowLog | GetLog
Reply = Size | Shown | Chunk | Working | Done | Refusal | LogShown | LogPart


class Peers:
    """A pool of connections to other machines' copy services, for one task, such as a restore.

    A machine that fails once is not tried again, so a task waits for each dead machine only once. Several threads may
    share the pool if it may keep a connection open to every machine.
    """

    def __init__(
        self, secret: Secret, open_connections: int = OPEN_CONNECTIONS, failures: dict[Address, str] | None = None
    ) -> None:
        """Opens no connection yet. Pools that are given the same `failures` share what they learn of dead machines."""
        self._secret = secret
        self._open_connections = open_connections
        self._channels: dict[Address, BlockingChannel] = {}
        self._failures = {} if failures is None else failures
        self._turns: dict[Address, threading.Lock] = {}

    def copies(self, checkpoint: Checkpoint, rank: int, save: Save | None = None) -> Iterator["RemoteCopy"]:
        """Yields every machine's copy of a shard, starting with the machines that are likeliest to have one.

        `save` may name one of the commit's bases. No machine needs to be trusted, because every copy is verified.
        """
        written = checkpoint.written or Placement(())
        present = [*(checkpoint.current.ring(rank) if checkpoint.current else ()), *checkpoint.spares]
        holders, names = {machine.name for machine in written.holders(rank)}, {machine.name for machine in present}
        present.sort(key=lambda machine: machine.name not in holders)
        # A copy that its holder could not take went to another machine, so any machine of that time may have it.
        earlier = {machine.name: machine for machine in (*written.ring(rank), *checkpoint.former)}
        for machine in [*present, *(machine for name, machine in earlier.items() if name not in names)]:
            yield RemoteCopy(self, machine, save or checkpoint.commit.save, rank, checkpoint.run)

    def relayed(self, checkpoint: Checkpoint, rank: int, save: Save, reader: int) -> Iterator["RelayedCopy"]:
        """On a large mesh, yields the likeliest copy of another rank's shard, by way of a machine near `reader`."""
        placement = checkpoint.current
        if placement and len(placement.machines) >= LEAST_RELAYED_MACHINES and rank != reader:
            first = placement.position_of(reader) // RELAY_GROUP * RELAY_GROUP
            group = placement.machines[first : first + RELAY_GROUP]
            relay = group[(rank + placement.position_of(rank)) % len(group)]
            yield RelayedCopy(next(self.copies(checkpoint, rank, save)), relay)

    def show(self, machine: Machine, request: ShowCopies) -> dict[int, int]:
        """Returns the `Shown.checksums` of a machine, or none if it does not tell."""
        with contextlib.suppress(BadCopy, ChannelClosed), self.talk(machine) as channel:
            channel.send(request)
            return dict(expect(channel.receive(), Shown).checksums)
        return {}

    def hold(self, machines: Sequence[Machine], saves: tuple[Save, ...] | None) -> None:
        """Takes or narrows a `SavePin` on each machine that answers. The pin lasts as long as the connection."""

        def ask(machine: Machine) -> None:
            with contextlib.suppress(ChannelClosed), self.talk(machine) as channel:
                channel.send(PinSaves(saves))
                expect(channel.receive(), Done)

        with ThreadPoolExecutor(32) as threads:
            list(threads.map(ask, machines))

    def pull(self, machine: Machine, request: Pull) -> str:
        """Has a machine make a copy, and returns "" once it has, or else why it has not."""
        try:
            with self.talk(machine) as channel:
                channel.send(request)
                while isinstance(reply := channel.receive(), Working):
                    transfers.check()
                expect(reply, Done)
                return ""
        except BadCopy as fault:
            return f"{machine.name}: {fault}"
        except ChannelClosed as fault:
            return str(fault)

    @contextlib.contextmanager
    def talk(self, machine: Machine) -> Iterator[BlockingChannel]:
        """Lends the connection to a machine, opening it if need be. It raises ChannelClosed if that machine fails."""
        address = machine.address
        with self._turns.setdefault(address, threading.Lock()):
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
            except transfers.CalledOff:
                self._channels.pop(address).close()  # The rest of the answer is still on its way.
                raise

    def stream(self, machine: Machine, request: GetStream) -> bulk.Receiver:
        """Gives the connection to a machine over to one long answer. It raises ChannelClosed if that machine fails."""
        with self.talk(machine) as channel:
            channel.send(request)
            del self._channels[machine.address]
            return bulk.Receiver(channel.detach(), request.key, request.length)

    def close(self) -> None:
        """Closes all connections, which releases their pins."""
        while self._channels:
            self._channels.popitem()[1].close()


class PeersPool:
    """Lends each of several threads its own `Peers`, so that they read side by side and yet reuse their connections.

    A machine that fails for one is not tried again by any.
    """

    def __init__(self, secret: Secret) -> None:
        self._secret = secret
        self._failures: dict[Address, str] = {}
        self._idle: list[Peers] = []
        self._is_closed = False
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def lend(self) -> Iterator[Peers]:
        """Yields connections that no other thread uses until the block ends."""
        with self._lock:
            others = self._idle.pop() if self._idle else Peers(self._secret, failures=self._failures)
        try:
            yield others
        finally:
            with self._lock:
                self._idle.append(others)
            if self._is_closed:
                self.close()

    def close(self) -> None:
        """Closes all connections. Those that are on loan are closed as they come back."""
        with self._lock:
            self._is_closed = True
            while self._idle:
                self._idle.pop().close()


class RemoteCopy(NamedTuple):
    """A `Source` for a shard on another machine. Its methods raise ChannelClosed if that machine does not answer."""

    peers: Peers
    machine: Machine
    save: Save
    rank: int
    run: str = ""

    @property
    def place(self) -> str:
        """The machine that has the copy, for error messages."""
        return f"the copy on {self.machine.name}"

    def size(self) -> int:
        """Returns the length of the file, or raises BadCopy."""
        with self.peers.talk(self.machine) as channel:
            channel.send(GetSize(self.save, self.rank, self.run))
            return int(expect(channel.receive(), Size).length)

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on, or raises BadCopy."""
        with self.peers.talk(self.machine) as channel:
            channel.send(GetBytes(self.save, self.rank, offset, len(buffer)))
            while buffer:
                data = expect(channel.receive(), Chunk).data
                if not 0 < len(data) <= len(buffer):
                    raise ChannelClosed("it sent a chunk of the wrong size")
                buffer[: len(data)] = data
                buffer = buffer[len(data) :]
                transfers.advance(len(data))
                del data  # Otherwise two chunks would be held at once.

    def stream(self, offset: int, length: int) -> bulk.Receiver:
        """Asks for a long range, which must then be read in order."""
        return self.peers.stream(self.machine, GetStream(self.save, self.rank, offset, length, bulk.new_key()))


class RelayedCopy(NamedTuple):
    """A `Source` for a remote copy that is read through a third machine.

    Whatever goes wrong raises BadCopy. The reader then tries the copies themselves, and only their faults count.
    """

    copy: RemoteCopy
    relay: Machine

    @property
    def place(self) -> str:
        """Both machines, for error messages."""
        return f"{self.copy.place}, by way of {self.relay.name},"

    def size(self) -> int:
        """Returns the length of the file."""
        return int(self._ask(GetSize(self.copy.save, self.copy.rank, self.copy.run), Size).length)

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on."""
        for start in range(0, len(buffer), CHUNK_BYTES):
            part = buffer[start : start + CHUNK_BYTES]
            data = self._ask(GetBytes(self.copy.save, self.copy.rank, offset + start, len(part)), Chunk).data
            if len(data) != len(part):
                raise BadCopy("came in a chunk of the wrong size")
            part[:] = data
            transfers.advance(len(data))
            del data  # Otherwise two chunks would be held at once.

    def _ask(self, request: GetSize | GetBytes, kind: type) -> Any:
        try:
            with self.copy.peers.talk(self.relay) as channel:
                channel.send(GetRelayed(self.copy.machine.address, request))
                return expect(channel.receive(), kind)
        except ChannelClosed as error:
            raise BadCopy(f"cannot be had: {error}") from None


def expect(message: Any, kind: type) -> Any:
    """Returns the message if it is of this kind. A `Refusal` raises BadCopy, and any other kind ChannelClosed."""
    if isinstance(message, Refusal):
        raise (UnreadableCopy if message.is_transient else BadCopy)(message.reason)
    if not isinstance(message, kind):
        raise ChannelClosed(f"it sent {type(message).__name__} in place of {kind.__name__}")
    return message
