"""Measures a disk's room for the leader's ledger (protocol/coordinator/room.py), and makes more on a local one."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial

from meshcut import rpc
from meshcut.commits import CopyService, Machine, Placement, Shards
from meshcut.commits.failures import BadCopy
from meshcut.commits.replication.copies import HEAL_THREADS, transfer_on
from meshcut.commits.replication.hand_over import held_shards
from meshcut.commits.shards.peers import PeersPool, Pull
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Room
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system.threads import in_background

ENOUGH_SAVES = 2
"""Surplus copies stay while a disk has room for this many saves."""
PLENTY_OF_SAVES = 20
"""As a generation begins they stay only with this much, since healing has yet to take its room."""

Look = Callable[[Shards], s.RoomMeasured]


def measure(shards: Shards, order: s.MeasureRoom) -> s.RoomMeasured:
    """Returns the answer to an order. Until the size of a save on this disk is known, one is written at a time."""
    latest = order.retained.latest
    least_known = None if latest and latest.generation == order.generation else 1
    saves = shards.room_beside_commits(latest, order.open_saves, least_known)
    return s.RoomMeasured(order.generation, Room(order.retained.extent.length, saves))


def has_less(measured: s.RoomMeasured, saves: int) -> bool:
    """Returns whether a disk is known to lack the room for this many saves."""
    return measured.room.saves is not None and measured.room.saves < saves


async def measure_in_time(
    shards: Shards,
    order: s.MeasureRoom,
    after_cleanup: Callable[[Look], Awaitable[s.RoomMeasured]],
    feed: Callable[[s.Event], None],
) -> s.RoomMeasured:
    """Returns the room once the garbage is gone. Deleting may be slow, so what is free before is given out at once."""
    measured = await asyncio.wrap_future(in_background(partial(measure, shards, order), "measure-room"))
    if not has_less(measured, PLENTY_OF_SAVES):
        return measured
    if measured.room.saves:
        feed(measured)
    return await after_cleanup(partial(measure, order=order))


class LocalRoom:
    """The owner of one local disk's room. `cleanup` is the thread that deletes garbage."""

    def __init__(
        self,
        copies: CopyService,
        shards: Shards,
        cleanup: Executor,
        ask: Callable[[int], Awaitable[list[KeptCommit]]],
        service: EventLoop,
    ) -> None:
        self._copies, self._shards, self._cleanup, self._ask, self._service = copies, shards, cleanup, ask, service
        self._generation = 0
        self._next: s.MeasureRoom | None = None
        self._tending: asyncio.Task[None] | None = None

    def take(self, order: s.MeasureRoom, here: Machine) -> None:
        """Starts on an order once the one before is done. That is left at once if it is of an earlier generation."""
        is_beginning, self._generation, self._next = order.generation != self._generation, order.generation, order
        if self._tending and is_beginning:
            self._tending.cancel()
        if is_beginning or not self._tending or self._tending.done():
            self._tending = self._service.spawn(self._tend(here, PLENTY_OF_SAVES if is_beginning else ENOUGH_SAVES))

    async def made_way(self) -> None:
        """Waits until the orders so far have been carried out."""
        if self._tending:
            await asyncio.wait([self._tending])

    async def _tend(self, here: Machine, wanted_saves: int) -> None:
        """A disk that has no room for one save answers only when it has made all the room that it can."""
        feed = self._service.feed
        while order := self._next:
            self._next = None
            measured = await measure_in_time(self._shards, order, self._after_cleanup, feed)
            if has_less(measured, wanted_saves) and order.placement:
                if measured.room.saves:
                    feed(measured)
                self._cleanup.submit(self._shards.collect, order.retained)  # A reader may have let go of a save.
                with contextlib.suppress(OSError, BadCopy, rpc.ChannelClosed):  # The next order tries again.
                    await self._make_way(order.coordinator, order.placement, here)
                measured = await self._after_cleanup(partial(measure, order=order))
            feed(measured)
            wanted_saves = ENOUGH_SAVES

    async def _after_cleanup(self, look: Look) -> s.RoomMeasured:
        return await asyncio.get_running_loop().run_in_executor(self._cleanup, look, self._shards)

    async def _make_way(self, coordinator: int, placement: Placement, here: Machine) -> None:
        if not await asyncio.to_thread(self._copies.has_surplus, placement):
            return
        commits = [part.commit for part in await self._ask(coordinator) if part.commit]
        run = self._shards.owner.run if self._shards.owner else ""
        held = await asyncio.to_thread(lambda: list(held_shards(self._shards, commits, here, run)))

        def give_up(pool: PeersPool, pull: Pull) -> bool:
            with pool.lend() as others:
                return self._copies.give_up(others, pull, placement)

        threads = ThreadPoolExecutor(HEAL_THREADS, "make-way")
        try:
            with self._copies.connect() as pool:
                while held:  # A holder may have no room for a copy until it has given up some of its own.
                    gone = await asyncio.gather(*(transfer_on(threads, partial(give_up, pool, one)) for one in held))
                    held = [pull for pull, is_gone in zip(held, gone, strict=True) if not is_gone] if any(gone) else []
        finally:
            threads.shutdown(wait=False, cancel_futures=True)
