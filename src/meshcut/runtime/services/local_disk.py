"""The agent's part for a run on local disks: it serves, copies, heals, deletes and hands over this machine's shards."""

import asyncio
import contextlib
import functools
import math
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec

from meshcut import rpc
from meshcut.backends.executable import Bundle
from meshcut.commits import (
    CopyService,
    Machine,
    Placement,
    Save,
    SaveFailed,
    Schema,
    Shards,
    Storage,
)
from meshcut.commits.failures import BadCopy, CopyRefused, WrongDirectory
from meshcut.commits.locks import allow_pins
from meshcut.commits.replication.noted_address import remember_address, remembered_address
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc.pacer import Pacer
from meshcut.runtime.config import (
    AgentSetup,
    FetchCommits,
    KeptCommit,
    Network,
)
from meshcut.runtime.os.addresses import listen_somewhere
from meshcut.runtime.protocol import events as s
from meshcut.runtime.services.downloads import CommitsAsker
from meshcut.runtime.services.etcd_on_disk import etcd_on_disk
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.runtime.services.hand_over import hand_over_all, has_saves
from meshcut.runtime.services.healing import Healer
from meshcut.runtime.services.room import LocalRoom

Update = s.BeginCopies | s.Replicate | s.CallOff | s.Heal | s.FetchBases | s.Collect | s.Discard | s.MeasureRoom
DiskEffect = Update | s.HandOver


class LocalDisk:
    """Carries out an `Agent`'s effects on its disk, and feeds the results to `service`."""

    def __init__(
        self,
        setup: AgentSetup,
        network: Network,
        shards: Shards,
        service: EventLoop,
        asker: CommitsAsker,
        pacer: Pacer,
    ) -> None:
        self._pacer = pacer
        self._asker = asker
        self.is_serving = asyncio.Event()
        self._setup, self._network, self._shards, self._service = setup, network, shards, service
        self._cleanup_thread = ThreadPoolExecutor(1)
        self._copies: CopyService | None = None
        self._healer: Healer | None = None
        self._own_room: LocalRoom | None = None
        self._copying: asyncio.Task[None] | None = None
        self._serving: asyncio.Task[None] | None = None
        self._healing: asyncio.Task[None] | None = None
        self._handing_over: asyncio.Task[None] | None = None
        self._schema: Schema | None = None
        self._placement: Placement | None = None
        self._shard_transfer_s = 0.0
        """How long the described links take to carry one shard from each worker."""

    @property
    def holds_copies(self) -> bool:
        """Whether this process has stored or verified any shard that is still kept."""
        return bool(self._copies and self._copies.stored)

    @property
    def _address(self) -> rpc.Address:
        assert self._copies
        return rpc.Address(self._network.advertise, self._copies.address.port)

    async def serve(self, storage: Storage, bundle: Bundle) -> rpc.Address:
        """Offers the shards to other machines, unless it does so already, and returns the address."""
        self._serving = self._serving or self._service.spawn(self._serve_copies(storage))
        await asyncio.shield(self._serving)  # It goes on to the end, whatever becomes of this call.
        self._schema = Schema.of(bundle.mesh, bundle.state)
        state_bytes = sum(math.prod(leaf.shape) * leaf.itemsize for leaf in self._schema.leaves)
        self._shard_transfer_s = state_bytes / bundle.mesh.size / bundle.target.between.bytes_per_s
        return self._address

    def perform(self, effect: DiskEffect) -> None:
        """Starts carrying out an effect. Until `serve` the disk may be a shared one, and so is left alone."""
        if isinstance(effect, s.HandOver):
            if self._handing_over:
                self._handing_over.cancel()
            self._handing_over = self._service.spawn(self._hand_over(effect))
        elif self._healer and self._own_room:
            self._update_disk(self._healer, self._own_room, effect)

    async def close(self) -> None:
        """Waits for the deletions that have been started."""
        await asyncio.to_thread(self._cleanup_thread.shutdown)

    async def _serve_copies(self, storage: Storage) -> None:
        setup = self._setup
        with contextlib.suppress(
            OSError, MeshcutError, BadCopy
        ):  # The disk may be full, and each write claims it anyway.
            await asyncio.to_thread(self._shards.claim)
            await asyncio.to_thread(storage.remember)
            await asyncio.to_thread(allow_pins, self._shards.run_dir)
            if owner := self._shards.owner:
                await asyncio.to_thread(self._shards.log_copy.enroll, owner.run, setup.machine)
        start = functools.partial(CopyService.start, self._shards, setup.secret, setup.machine)
        noted = None
        with contextlib.suppress(BadInput):  # The log may go on naming the last port, and `meshcut serve` needs that.
            noted = await asyncio.to_thread(remembered_address, setup.run_dir)
            if not setup.ports or setup.ports[0] <= noted.port <= setup.ports[1]:
                self._copies = await start(rpc.Address(self._network.bind, noted.port))
        self._copies = self._copies or await listen_somewhere(self._network, start)
        self._copies.is_leaving = self._handing_over is not None
        self._copies.pacer = self._pacer
        self._copies.placer.on_slow = lambda name: self._service.feed(s.ReceiverLate(name))
        self._healer = Healer(self._copies, self._shards, self._fetch_commits, setup.timing)
        self._own_room = LocalRoom(self._copies, self._shards, self._cleanup_thread, self._asker.fetch, self._service)
        self._service.spawn(self._healer.keep_trying())
        self._service.spawn(self._healer.keep_scrubbing())
        self.is_serving.set()
        if noted is None:
            self._cleanup_thread.submit(self._note_address)

    def _note_address(self) -> None:
        """Notes the address for `meshcut serve`, once the log names it. An error is dropped with the future."""
        assert self._copies
        self._shards.claim()
        remember_address(self._setup.run_dir, self._copies.address)

    async def _fetch_commits(self, index: int) -> list[KeptCommit]:
        """Returns the kept commits as far as healing needs them: with the ranks whose shards belong here."""
        assert self._copies and self._schema and self._placement
        size, machines = self._schema.mesh.size, len(self._placement.machines)
        request = FetchCommits(tuple(self._copies.ranks_of_interest(self._placement, size)), size)
        return await self._asker.fetch(index, request, machines)

    def _update_disk(self, healer: Healer, room: LocalRoom, effect: Update) -> None:
        if isinstance(effect, s.Replicate | s.Heal):
            self._placement = effect.placement if isinstance(effect, s.Replicate) else effect.checkpoint.current
            self._cleanup_thread.submit(self._note_address)  # Each time, since the disk may have been emptied.
        match effect:
            case s.Replicate(placement, save, checksums) if self._copies:
                self._copying = asyncio.create_task(self._copies.replicate(placement, save, checksums))
                self._service.spawn(self._replicate(healer, effect, self._copying))
            case s.BeginCopies(placement, save, checksums) if self._copies:
                self._copies.begin_copying(placement, save, checksums)
            case s.CallOff() if self._copies:
                self._copies.stop_copying()
                if self._copying:
                    self._copying.cancel()
            case s.MeasureRoom():
                room.take(effect, Machine(self._setup.machine, self._address, ()))
            case s.Heal():
                if self._healing:
                    self._healing.cancel()
                self._healing = self._service.spawn(self._heal(healer, room, effect))
            case s.FetchBases(preparation):
                if self._healing:
                    self._healing.cancel()
                self._placement = preparation.placement
                self._healing = self._service.spawn(self._fetch_bases(healer, effect))
            case s.Collect(retained) if self._copies:
                healer.retained, self._copies.latest = retained, retained.latest
                self._cleanup_thread.submit(self._shards.collect, retained)
            case s.Discard(save):
                self._cleanup_thread.submit(self._shards.discard, save)

    async def _replicate(self, healer: Healer, order: s.Replicate, copying: asyncio.Task[None]) -> None:
        """Has a save copied. Most of the time that this takes is waiting, which costs training nothing."""
        assert self._schema
        error, is_own_fault, began_at, cpu_began_s = None, False, time.monotonic(), time.process_time()
        try:
            await asyncio.wait([copying])
            if not copying.cancelled():
                copying.result()
                on_begin = functools.partial(self._service.feed, s.Refilling(order.save.generation))
                await healer.restore_vanished(order, self._schema, on_begin)
        except SaveFailed as failure:
            error, is_own_fault = str(failure), isinstance(failure, CopyRefused)
        cpu_s = (time.process_time() - cpu_began_s) / self._setup.slots
        link_s = self._shard_transfer_s * (order.placement.copies - 1)
        cost_s = min(cpu_s + link_s, time.monotonic() - began_at)
        room = await self._room(healer, order.save)
        self._service.feed(s.Replicated(order.save, error, cost_s, is_own_fault, room, copying.cancelled()))

    async def _heal(self, healer: Healer, own_room: LocalRoom, order: s.Heal) -> None:
        await own_room.made_way()
        healed = await healer.heal(order)
        room = await self._room(healer, order.checkpoint.commit.save) if healed.error else None
        self._service.feed(msgspec.structs.replace(healed, room=room))

    async def _fetch_bases(self, healer: Healer, order: s.FetchBases) -> None:
        assert self._schema
        await healer.fetch_bases(order, self._schema)
        self._service.feed(s.BasesFetched(order.preparation.serial))

    async def _room(self, healer: Healer, save: Save) -> int | None:
        """Returns how many more saves this disk can take. Unlike this one, the latest commit has all its copies."""
        latest = healer.retained.latest if healer.retained else None
        return await asyncio.to_thread(self._shards.room, filter(None, (save, latest)))

    async def _hand_over(self, order: s.HandOver) -> None:
        problem = "it has not joined the run"
        if self._copies and self._healer:
            here = Machine(self._setup.machine, self._address, ())
            fetch = functools.partial(self._asker.fetch, order.coordinator)
            problem = await hand_over_all(self._copies, self._shards, here, order.heirs, fetch, self._healer.is_garbage)
        else:
            with contextlib.suppress(OSError, WrongDirectory):
                problem = problem if await asyncio.to_thread(has_saves, self._shards) else ""
        etcd_dir = await asyncio.to_thread(etcd_on_disk, self._setup.run_dir)
        self._service.feed(s.HandedOver(order.attempt, problem, etcd_dir))
