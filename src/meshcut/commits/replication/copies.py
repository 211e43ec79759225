"""Replicates each shard on several machines, when machines have only local disks.

The machine that is to keep a copy pulls it, and verifies it against the shard's checksum as it arrives. So nothing that
an old or corrupt disk serves is ever believed, and a bad copy never replaces a good one.

    writer's machine                      its partner, in another failure domain
          | --- Pull(save, rank, checksum) ---> |
          | <-- GetSize, GetBytes ------------- |
          | --- Size, Chunk, Chunk ... -------> |  verifies, writes, syncs
          | <-- Done -------------------------- |
"""

import asyncio
import contextlib
import contextvars
import functools
import socket
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from meshcut import rpc
from meshcut.commits import locks, ownership
from meshcut.commits.disk import Bytes, Content
from meshcut.commits.failures import (
    BadCopy,
    CopyRefused,
    Damaged,
    SaveFailed,
    Unreachable,
    Unreadable,
    UnreadableCopy,
)
from meshcut.commits.log.local_copy import GetLog, KeepLog, ShowLog
from meshcut.commits.records import Checkpoint, Machine, Placement, Save
from meshcut.commits.replication import streams
from meshcut.commits.replication.placing import PULL_THREADS, Placer
from meshcut.commits.replication.relay import Relay
from meshcut.commits.replication.sites import identify_directory
from meshcut.commits.replication.surplus import Deletions, is_held_as_placed
from meshcut.commits.retries import with_retries
from meshcut.commits.shards import peers
from meshcut.commits.shards.peers import (
    Chunk,
    Done,
    GetBytes,
    GetSize,
    GetStream,
    Peers,
    PeersPool,
    PinSaves,
    Pull,
    Refusal,
    RemoteCopy,
    ShowCopies,
    Shown,
    Size,
    Working,
)
from meshcut.commits.shards.reserves import FIRST_NUMBER
from meshcut.commits.shards.shard_file import NO_FILE, SCRATCH_BYTES, ShardFile
from meshcut.commits.shards.shards import Shards
from meshcut.errors import MeshcutError
from meshcut.rpc.pacer import Pacer
from meshcut.system import transfers
from meshcut.system.threads import in_background

HEAL_THREADS = 8
"""Healing a long history mostly waits, for round trips and syncs, so it copies more shards at a time."""
WORKING_EVERY_S = 0.5
MOST_OPEN_SAVES = 3
"""A repeated copy leaves the room for this many saves, which is two slow ones and a stop's."""
LEAVING_TOO = "it is leaving too"

T = TypeVar("T")


class CopyService:
    """Serves one machine's shards to the others, and fetches the copies that this machine should keep.

    It runs on the agent's event loop, and does all disk work on threads so that heartbeats are never held up.
    """

    def __init__(self, shards: Shards, secret: rpc.Secret, name: str) -> None:
        self.name = name
        self.placer, self.pacer = Placer(secret, name), Pacer()
        self.latest: Save | None = None
        """The latest commit, as far as this machine has heard."""
        self.stored: dict[tuple[Save, int], str | None] = {}
        """The stamp of each shard, by save and rank, as of when it was written here or last read to its end."""
        self.decayed: list[tuple[Save, int]] = []
        """The shards that the scrub has found bad, until healing takes them."""
        self.is_leaving = False
        """Whether this machine has begun to hand its copies over, and so is nobody's heir."""
        self._checksums: dict[tuple[Save, int], int] = {}
        self._turns = weakref.WeakValueDictionary[tuple[Save, int], asyncio.Lock]()
        """Healing and a hand-over often want the same shard at once. They take turns, so that only one fetches it."""
        self._deletions = Deletions()
        self._begun: dict[tuple[Save, int, int], asyncio.Task[str]] = {}
        self._sending: set[asyncio.Task[str]] = set()
        self._copied_bytes: dict[tuple[Save, int], int] = {}
        """How far each shard has come that is being fetched."""
        self._repeats: dict[tuple[Save, int], int] = {}
        """The size of each repeated copy of an open save that has been given room here."""
        self._shards = shards
        self._secret = secret
        # These are separate pools, because pulls wait for other machines' reads and would otherwise deadlock.
        self._reading = ThreadPoolExecutor(PULL_THREADS, "serve-shards")
        self._pulling = ThreadPoolExecutor(PULL_THREADS, "pull-shards")
        self._healing = ThreadPoolExecutor(HEAL_THREADS, "heal-shards")
        self._streams = weakref.WeakSet[socket.socket]()
        self._relay = Relay(secret)
        self._server: rpc.Server

    @classmethod
    async def start(cls, shards: Shards, secret: rpc.Secret, name: str, address: rpc.Address) -> "CopyService":
        """Starts a service that listens at `address`. `name` is this machine's name in a `Placement`."""
        service = cls(shards, secret, name)
        service._server = await rpc.listen(address, secret, peers.Request, service._serve)
        return service

    @property
    def address(self) -> rpc.Address:
        """The address at which the service listens."""
        return self._server.address

    @property
    def _run(self) -> str:
        return self._shards.owner.run if self._shards.owner else ""

    def close(self) -> None:
        """Stops listening, and drops the work that has not begun."""
        self._server.close()
        self._relay.close()
        self.stop_copying()
        for connection in list(self._streams):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        for threads in (self._reading, self._pulling, self._healing):
            threads.shutdown(wait=False, cancel_futures=True)

    def connect(self) -> contextlib.closing[PeersPool]:
        """Returns a pool of connections to other machines, for several calls of `heal`."""
        return contextlib.closing(PeersPool(self._secret))

    def begin_copying(self, placement: Placement, save: Save, checksums: Mapping[int, int]) -> None:
        """Starts on some of the shards that `replicate` will be given, since they are written before the others."""
        here = next(machine for machine in placement.machines if machine.name == self.name)
        if not self._begun:
            self.placer.leave_outrun()
        for rank, checksum in checksums.items():
            if checksum != NO_FILE and (save, rank, checksum) not in self._begun:
                copying = self._copy_out(placement, Pull(save, rank, checksum, here, self._run))
                self._begun[save, rank, checksum] = task = asyncio.create_task(copying)
                self._sending.add(task)
                task.add_done_callback(self._sending.discard)

    def stop_copying(self) -> None:
        """Leaves the copies that have been begun, and that `replicate` has not been called for."""
        self.placer.leave_outrun()
        while self._begun:
            self._begun.popitem()[1].cancel()

    async def replicate(self, placement: Placement, save: Save, checksums: Mapping[int, int]) -> None:
        """Has other machines copy these local shards, and returns once each is synced in enough failure domains.

        It raises SaveFailed if a shard cannot be given all its copies.
        """
        self.begin_copying(placement, save, checksums)
        copying = [self._begun.pop((save, *shard)) for shard in checksums.items() if shard[1] != NO_FILE]
        if any(problems := await asyncio.gather(*copying)):
            raise SaveFailed(next(filter(None, problems)))

    async def _copy_out(self, placement: Placement, pull: Pull) -> str:
        def look() -> tuple[str | None, int]:
            with contextlib.suppress(BadCopy):
                return self._stamp(*shard), self._shards.local_copy(*shard).size()
            return None, 0

        shard = pull.save, pull.rank
        self.stored[shard], size = await self._read(look)
        self._checksums[shard] = pull.checksum
        return await self.placer.place(placement, pull, [pull.source], size)

    async def heal(self, checkpoint: Checkpoint, pool: PeersPool, trusts_stamps: bool = False) -> list[str]:
        """Fetches the shards of a commit that belong on this machine and are missing or damaged.

        As in a save, a copy that this disk refuses goes to the next machine in the ring.

        It returns a message for each one that has no good copy anywhere. If one may have, it raises as `_repair` does.
        With `trusts_stamps`, a local copy that was intact and has not changed since is not read again.
        """

        async def repair(rank: int) -> str:
            try:
                async with self._turns.setdefault((checkpoint.commit.save, rank), asyncio.Lock()):
                    return await self._with_peers(pool, lambda others: self._repair(checkpoint, rank, others))
            except CopyRefused as refusal:
                if problem := await self._keep_elsewhere(checkpoint, rank, pool):
                    raise CopyRefused(f"{refusal} {problem}") from None
                return ""

        assert checkpoint.current is not None
        ranks = self.ranks_to_keep(checkpoint)
        if trusts_stamps:
            changed = await asyncio.to_thread(self.changed, [(checkpoint.commit.save, rank) for rank in ranks])
            ranks = sorted(rank for _, rank in changed)
        own = {rank for one in checkpoint.current.machines if one.name == self.name for rank in one.ranks}
        ranks.sort(key=own.__contains__)  # A worker stores the shard that it has restored, so that may yet come.
        results = await asyncio.gather(*map(repair, ranks), return_exceptions=True)
        if errors := [result for result in results if isinstance(result, BaseException)]:
            raise min(errors, key=lambda error: (isinstance(error, Unreachable), not isinstance(error, Unreadable)))
        return [str(problem) for problem in results if problem]

    def is_whole_with_reserves(self, checkpoint: Checkpoint) -> bool:
        """Returns whether a commit has reserves, which make up for the lost shards that belong here. It blocks."""
        with contextlib.closing(Peers(self._secret)) as others, contextlib.suppress(Damaged, Unreachable):
            if self._shards.find_reserves(checkpoint, others):
                with self._shards.reader(checkpoint, self._secret) as reader:
                    reader.verify({rank for part in checkpoint.parts for rank in self.ranks_to_keep(part)})
                return True
        return False

    def changed(self, shards: Iterable[tuple[Save, int]]) -> set[tuple[Save, int]]:
        """Returns those shards whose files are gone, were written to, or were never checked. It calls the disk."""
        return {shard for shard in shards if (stamp := self._stamp(*shard)) is None or stamp != self.stored.get(shard)}

    def scrub_bases(self, shards: Iterable[tuple[Save, int]]) -> None:
        """Reads each of these stored shards from the disk. A bad one then counts as `changed`."""
        for shard in shards:
            if self.stored.get(shard) and (checksum := self._checksums.get(shard)):
                try:
                    (copy := self._shards.local_copy(*shard)).drop_cache()
                    ShardFile(copy, checksum).verify(streams.BATCH_BYTES)
                except BadCopy:
                    self.stored[shard] = None

    def scrub(self) -> Iterator[None]:
        """Reads every stored shard from the disk, and yields after each part. A bad one then counts as `changed`.

        A disk can decay with no change to a file's stamp.
        """
        for shard, checksum in self._checksums.copy().items():
            if shard not in self.stored:
                del self._checksums[shard]
                continue
            try:
                self._shards.local_copy(*shard).drop_cache()
                for _ in ShardFile(self._shards.local_copy(*shard), checksum).content(SCRATCH_BYTES):
                    yield
            except BadCopy:
                if shard in self.stored:
                    self.stored[shard] = None
                    self.decayed.append(shard)

    def _stamp(self, save: Save, rank: int) -> str | None:
        return self._shards.local_copy(save, rank).version()

    def ranks_of_interest(self, placement: Placement, mesh_size: int) -> list[int]:
        """Returns all that `ranks_to_keep` can return under a placement, for a commit on a mesh of this size."""
        stored = {rank for _, rank in self.stored.copy() if rank < mesh_size}
        return sorted(stored | _placed_on(self.name, placement, mesh_size - 1))

    def ranks_to_keep(self, checkpoint: Checkpoint) -> list[int]:
        """Returns the ranks whose shards of a commit belong here, by the placement or in another machine's stead."""
        assert checkpoint.current is not None
        save, shards = checkpoint.commit.save, checkpoint.commit.shards
        placed = _placed_on(self.name, checkpoint.current, max(shards, default=0))
        return [rank for rank in shards if rank in placed or (save, rank) in self.stored]

    def has_surplus(self, placement: Placement) -> bool:
        """Returns whether this disk has a shard that the placement puts elsewhere. It may raise BadCopy or OSError."""
        ranks = {rank for save in self._shards.saves() for rank in self._shards.ranks(save)}
        return any(self._is_surplus(placement, rank) for rank in ranks)

    def give_up(self, others: Peers, held: Pull, placement: Placement) -> bool:
        """Deletes a copy if it is surplus and its holders have theirs, and returns whether it did. It blocks."""
        shard = held.save, held.rank

        def is_safe() -> bool:
            return is_held_as_placed(others, held, placement, identify_directory(self._shards) or self.name)

        def delete() -> bool:
            self.stored.pop(shard, None)
            return self._shards.give_up_copy(*shard)

        return self._is_surplus(placement, held.rank) and self._deletions.carry_out(shard, is_safe, delete)

    def _is_surplus(self, placement: Placement, rank: int) -> bool:
        return rank < FIRST_NUMBER and all(machine.name != self.name for machine in placement.holders(rank))

    async def _with_peers(self, pool: PeersPool, work: Callable[[Peers], T]) -> T:
        """Does work that reads from other machines on a thread. It must not wait for their pulls."""

        def run() -> T:
            with pool.lend() as others:
                return work(others)

        return await transfer_on(self._healing, run)

    async def _keep_elsewhere(self, checkpoint: Checkpoint, rank: int, pool: PeersPool) -> str:
        """Gets a shard all its copies on the other working machines, and returns an error message or "" on success."""
        placement, commit = checkpoint.current, checkpoint.commit
        assert placement is not None
        working = {machine.name: machine for machine in placement.machines if machine.name != self.name}
        if len({machine.domain for machine in working.values()} - {""}) < placement.copies:
            return "No other machine can take the copy."

        def find_intact(others: Peers) -> list[Machine]:
            found: list[Machine] = []
            for source in others.copies(checkpoint, rank):
                with contextlib.suppress(BadCopy, rpc.ChannelClosed):
                    if source.machine.name != self.name and len(found) < placement.copies:
                        ShardFile(source, commit.shards[rank]).verify()
                        found.append(source.machine)
            return found

        if not (intact := await self._with_peers(pool, find_intact)):
            return "No intact copy was found for another machine to take."
        pull = Pull(commit.save, rank, commit.shards[rank], intact[0], self._run)
        return await self.placer.place(placement, pull, [working[one.name] for one in intact if one.name in working])

    def _repair(self, checkpoint: Checkpoint, rank: int, others: Peers) -> str:
        """Fetches a shard unless the local copy is intact. Returns "", or a message if no copy anywhere is.

        It raises CopyRefused if this disk cannot take it, SaveFailed if a working machine does not answer, Unreadable
        after read errors, and Unreachable if only a machine outside the mesh may have it. That one may never come back.
        """
        save, checksum = checkpoint.commit.save, checkpoint.commit.shards[rank]
        own = self._shards.local_copy(save, rank)
        working = {machine.name for machine in checkpoint.current.machines} if checkpoint.current else set()
        problems, silent, is_unreadable = [], set(), False
        self._deletions.withdraw((save, rank))
        try:
            self._verify_own(save, rank, checksum)
            return ""
        except BadCopy as fault:
            problems.append(f"{own.place} on {self.name} {fault}")
            is_unreadable = _is_unreadable(fault)
        for source in others.copies(checkpoint, rank):
            try:
                if source.machine.name != self.name:
                    with_retries(functools.partial(self._copy, save, rank, checksum, source), _is_unreadable)
                    return ""
            except BadCopy as fault:
                problems.append(f"{source.place} {fault}")
                is_unreadable |= _is_unreadable(fault)
            except rpc.ChannelClosed as fault:
                problems.append(str(fault))
                silent.add(source.machine.name)
            except SaveFailed as failure:
                raise CopyRefused(str(failure)) from None
        message = f"shard {rank} of step {save.step}: {'; '.join(problems[:5])}"
        if silent or is_unreadable:
            error = SaveFailed if silent & working else Unreadable if is_unreadable else Unreachable
            raise error(f"Cannot restore a copy of {message}.")
        return message

    def _verify_own(self, save: Save, rank: int, checksum: int) -> None:
        """Reads the local copy of a shard to its end, and raises BadCopy unless it is intact."""
        stamp = self._stamp(save, rank)  # It is taken first, so that it cannot hide a change during the check.
        with_retries(
            lambda: ShardFile(self._shards.local_copy(save, rank), checksum).verify(streams.BATCH_BYTES), _is_unreadable
        )
        self.stored[save, rank], self._checksums[save, rank] = stamp, checksum

    async def _serve(self, channel: rpc.Channel) -> None:
        with contextlib.ExitStack() as stack:
            pin = None
            async for request in channel:
                try:
                    match request:
                        case GetSize():
                            channel.send(Size(await self._read(self._size, request)))
                        case GetBytes():
                            await self._send_bytes(channel, request)
                        case GetStream():
                            return self._send_stream(channel.detach(), request)
                        case Pull() if request.run != self._run:
                            raise BadCopy("it does not work for this run")
                        case Pull() if request.repeated_bytes and not await self._admit_repeat(request):
                            raise BadCopy("it has no room to spare")
                        case Pull():
                            await self._pull(channel, request)
                        case peers.GetRelayed():
                            channel.send(await self._relay.answer(request))
                        case ShowCopies():
                            channel.send(await self._read(self._show, request))
                        case KeepLog():
                            channel.send(await self._read(self._shards.keep_log, request))
                        case ShowLog():
                            channel.send(await self._read(self._shards.show_log, request))
                        case GetLog():
                            channel.send(await self._read(self._shards.log_copy.read, request))
                        case PinSaves(saves):
                            pin = pin or stack.enter_context(contextlib.closing(await self._read(self._pin)))
                            if saves:
                                pin.narrow(saves)
                            channel.send(Done())
                except BadCopy as fault:
                    channel.send(Refusal(str(fault), isinstance(fault, UnreadableCopy)))

    def _pin(self) -> locks.SavePin:
        """Pins every save. It writes only if there is no lock file, as on a disk that has been emptied."""
        if (pin := locks.SavePin(self._shards.run_dir)).holds:
            return pin
        with contextlib.suppress(OSError, MeshcutError):  # Where this may not write, nothing is collected either.
            self._shards.claim()
            locks.allow_pins(self._shards.run_dir)
        return locks.SavePin(self._shards.run_dir)

    def _size(self, request: GetSize) -> int:
        self._check_run(request.run)
        return self._shards.local_copy(request.save, request.rank).size()

    def _show(self, request: ShowCopies) -> Shown:
        self._check_run(request.run)
        return Shown(self._shards.show(request.save), identify_directory(self._shards) or self.name)

    def _check_run(self, run: str) -> None:
        if ownership.is_another_runs(self._shards.run_dir, run):
            raise UnreadableCopy("is not there, since that directory belongs to another run")
        with contextlib.suppress(OSError):
            if ownership.unmounted(self._shards.run_dir, run):
                raise UnreadableCopy("is not there, since its disk is no longer mounted")

    async def _read(self, function: Callable[..., T], *args: object) -> T:
        work = functools.partial(function, *args)
        return await asyncio.get_running_loop().run_in_executor(self._reading, self._shards.timed, work)

    async def _send_bytes(self, channel: rpc.Channel, request: GetBytes) -> None:
        copy, stop = self._shards.local_copy(request.save, request.rank), request.offset + request.length
        for start in range(request.offset, stop, peers.CHUNK_BYTES):
            data = memoryview(bytearray(min(peers.CHUNK_BYTES, stop - start)))
            await self._read(copy.read_into, start, data)
            channel.send(Chunk(data))
            await channel.drain()

    def _send_stream(self, connection: socket.socket, request: GetStream) -> None:
        """Answers on a thread of its own, since a receiver that is paused must not hold up the others."""
        self._streams.add(connection)
        copy = self._shards.local_copy(request.save, request.rank)
        in_background(functools.partial(streams.send, connection, request, copy, self.pacer), "send-shard")

    async def _admit_repeat(self, pull: Pull) -> bool:
        """Gives a repeated copy its room, unless fewer saves would then fit than the leader may have admitted."""
        spare_bytes = await self._read(self._shards.spare_bytes, latest := self.latest, MOST_OPEN_SAVES)
        self._repeats = {shard: size for shard, size in self._repeats.items() if latest and shard[0] > latest}
        wanted = self._repeats | {(pull.save, pull.rank): pull.repeated_bytes}
        if has_room := sum(wanted.values()) <= spare_bytes:
            self._repeats = wanted
        return has_room

    async def _pull(self, channel: rpc.Channel, pull: Pull) -> None:
        def copy() -> str:
            with contextlib.closing(Peers(self._secret)) as others:
                return self._take(pull, others)

        async def copy_in_turn() -> str:
            while pull.can_wait and self._sending:
                await asyncio.wait(self._sending)
            async with self._turns.setdefault((pull.save, pull.rank), asyncio.Lock()):
                is_apart = pull.is_hand_over or pull.repeated_bytes  # Neither may queue with a save's other copies.
                return await transfer_on(self._healing if is_apart else self._pulling, copy)

        copying = asyncio.create_task(copy_in_turn())
        while not (await asyncio.wait([copying], timeout=WORKING_EVERY_S))[0]:
            if channel.closed:
                copying.cancel()
                return
            channel.send(Working(self._copied_bytes.get((pull.save, pull.rank), 0)))
        problem = LEAVING_TOO if pull.is_hand_over and self.is_leaving else copying.result()
        channel.send(Refusal(problem) if problem else Done())

    def _take(self, pull: Pull, others: Peers) -> str:
        """Makes the copy that another machine has asked for, and returns an error message or "" on success."""
        shard = pull.save, pull.rank
        if pull.is_hand_over:
            if self.is_leaving:
                return LEAVING_TOO
            self._deletions.withdraw(shard)
            with contextlib.suppress(BadCopy, OSError):
                if self._checksums.get(shard) != pull.checksum or self.changed([shard]):
                    self._verify_own(*shard, pull.checksum)
                self._shards.sync(pull.save)  # Healing may have put the file there a moment ago.
                return ""
        source = RemoteCopy(others, pull.source, *shard, pull.run)
        try:
            with_retries(functools.partial(self._copy, *shard, pull.checksum, source), _is_unreadable)
            return ""
        except BadCopy as fault:
            return f"{source.place} {fault}"
        except (rpc.ChannelClosed, SaveFailed) as failure:
            return str(failure)

    def _copy(self, save: Save, rank: int, checksum: int, source: RemoteCopy) -> None:
        def counted(parts: Iterable[Bytes]) -> Iterator[Bytes]:
            for part in parts:
                yield part
                self._copied_bytes[save, rank] = self._copied_bytes.get((save, rank), 0) + len(part)

        try:
            with streams.verified_content(source, checksum) as content:
                self._shards.put(save, rank, Content(content.size, counted(content)))
        finally:
            self._copied_bytes.pop((save, rank), None)
        self.stored[save, rank], self._checksums[save, rank] = self._stamp(save, rank), checksum


async def transfer_on(threads: ThreadPoolExecutor, work: Callable[[], T]) -> T:
    """Does work on a thread, which leaves its transfers once the caller is cancelled."""
    is_over = threading.Event()

    def run() -> T:
        with transfers.watched(lambda: not is_over.is_set()):
            return work()

    try:
        return await asyncio.get_running_loop().run_in_executor(threads, contextvars.copy_context().run, run)
    finally:
        is_over.set()


@functools.lru_cache(maxsize=8)
def _placed_on(name: str, placement: Placement, last_rank: int) -> frozenset[int]:
    """Returns the ranks whose shards a machine should keep. Healing asks this for each of many commits."""
    return frozenset(rank for rank in range(last_rank + 1) if any(one.name == name for one in placement.holders(rank)))


def _is_unreadable(error: Exception) -> bool:
    return isinstance(error, UnreadableCopy)
