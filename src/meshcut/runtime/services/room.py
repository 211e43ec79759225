"""Measures a disk's room for the leader's ledger (protocol/coordinator/room.py), and makes more on a local one."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, ThreadPoolExecutor

from meshcut import rpc
from meshcut.commits import CopyService, Machine, Placement, Shards
from meshcut.commits.failures import BadCopy
from meshcut.commits.replication.copies import HEAL_THREADS
from meshcut.commits.replication.hand_over import held_shards
from meshcut.commits.shards.peers import PeersPool, Pull
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Room

ENOUGH_SAVES = 2
"""Surplus copies stay while a disk has room for this many saves."""
PLENTY_OF_SAVES = 16
"""As a generation begins they stay only with this much, since healing has yet to take its room."""


def measure(shards: Shards, order: s.MeasureRoom) -> s.RoomMeasured:
    """Returns the answer to an order. Until the size of a save on this disk is known, one is written at a time."""
    latest = order.retained.latest
    least_known = None if latest and latest.generation == order.generation else 1
    saves = shards.room_beside_commits(latest, order.open_saves, least_known)
    return s.RoomMeasured(order.generation, Room(order.retained.extent.length, saves))


def wants_more(measured: s.RoomMeasured, is_beginning: bool) -> bool:
    """Returns whether a local disk should give up its surplus copies."""
    saves = measured.room.saves
    return saves is not None and saves < (PLENTY_OF_SAVES if is_beginning else ENOUGH_SAVES)


class LocalRoom:
    """The owner of one local disk's room. `cleanup` is the thread that deletes garbage."""

    def __init__(
        self,
        copies: CopyService,
        shards: Shards,
        cleanup: Executor,
        ask: Callable[[int], Awaitable[list[KeptCommit]]],
        feed: Callable[[s.Event], None],
    ) -> None:
        self._copies, self._shards, self._cleanup, self._ask, self._feed = copies, shards, cleanup, ask, feed
        self._generation = 0
        self._order: s.MeasureRoom | None = None
        self._turn = asyncio.Lock()

    async def tend(self, order: s.MeasureRoom, here: Machine) -> None:
        """Carries out an order, unless a later one has come by its turn. A full disk answers once it has made way."""
        self._order = order
        async with self._turn:
            if order is not self._order:
                return
            is_beginning, self._generation = order.generation != self._generation, order.generation
            measured = await self._measure(order)
            if not (wants_more(measured, is_beginning) and order.placement):
                return self._feed(measured)
            if measured.room.saves:
                self._feed(measured)
            with contextlib.suppress(OSError, BadCopy, rpc.ChannelClosed, TimeoutError):  # The next order tries again.
                await self._make_way(order, order.placement, here)
            self._feed(await self._measure(order))

    async def made_way(self) -> None:
        """Waits until the orders so far have been carried out."""
        async with self._turn:
            pass

    async def _measure(self, order: s.MeasureRoom) -> s.RoomMeasured:
        return await asyncio.get_running_loop().run_in_executor(self._cleanup, measure, self._shards, order)

    async def _make_way(self, order: s.MeasureRoom, placement: Placement, here: Machine) -> None:
        if not await asyncio.to_thread(self._copies.has_surplus, placement):
            return
        commits = [part.commit for part in await self._ask(order.coordinator) if part.commit]
        run = self._shards.owner.run if self._shards.owner else ""
        held = await asyncio.to_thread(lambda: list(held_shards(self._shards, commits, here, run)))

        def give_up(pool: PeersPool, pull: Pull) -> bool:
            with pool.lend() as others:
                is_current = self._order is not None and self._order.generation == order.generation
                return is_current and self._copies.give_up(others, pull, placement)

        threads, loop = ThreadPoolExecutor(HEAL_THREADS, "make-way"), asyncio.get_running_loop()
        try:
            with self._copies.connect() as pool:
                while held:  # A holder may have no room for a copy until it has given up some of its own.
                    gone = await asyncio.gather(*(loop.run_in_executor(threads, give_up, pool, one) for one in held))
                    held = [pull for pull, is_gone in zip(held, gone, strict=True) if any(gone) and not is_gone]
        finally:
            threads.shutdown(wait=False, cancel_futures=True)
