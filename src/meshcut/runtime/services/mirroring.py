"""Copies events between machines that share no disk: from each agent to the coordinators, and between coordinators.

The receiver remembers how far it has come in each sender's history, and says so when that connects. It is the one to
remember, because it may come back with an empty disk.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable

from meshcut import rpc
from meshcut.runtime.config import CoordinatorSetup, EventLines, HistoryPlace, Welcome, events_dir_of
from meshcut.runtime.history.bookmark import Bookmark, bookmark_at
from meshcut.runtime.history.events import BLOCK_BYTES, EventTail, events_path
from meshcut.runtime.history.trimming import Hold
from meshcut.runtime.protocol.messages import StandingBy
from meshcut.runtime.services.admission import greet
from meshcut.runtime.services.event_loop import connections

MIRROR_EVERY_S = 0.1
MIRROR_PART_BYTES = 1 << 17
"""A standby answers only whole messages, so even a slow link must deliver each in a few seconds."""


async def mirror_events(
    run_dir: str,
    run_id: str,
    known: HistoryPlace | None,
    channel: rpc.Channel,
    wanted: Callable[[bytes], bool] | None = None,
) -> None:
    """Sends the wanted lines of this machine's history that come after the `known` place, until the channel closes."""
    path, hold = events_path(run_dir), await asyncio.to_thread(Hold, run_dir)
    sent_offset = await asyncio.to_thread(lambda: known[0] if known and Bookmark(*known).fits(path) else 0)
    tail = EventTail(run_dir, run_id=run_id, offset=sent_offset)

    def next_parts() -> list[EventLines]:
        lines = list(filter(wanted, tail.read_block()))
        hold.move(tail.offset)
        if not lines and tail.offset - sent_offset < BLOCK_BYTES:
            return []
        placed = zip(itertools.accumulate(map(len, lines)), lines, strict=True)
        groups = itertools.groupby(placed, key=lambda each: each[0] // MIRROR_PART_BYTES)
        *earlier, last = [[line for _, line in part] for _, part in groups] or [[]]
        up_to = None
        with contextlib.suppress(OSError):
            up_to = tail.offset, bookmark_at(path, tail.offset).fingerprint
        return [*map(EventLines, earlier), EventLines(last, up_to)]

    with contextlib.suppress(rpc.ChannelClosed), contextlib.closing(hold):
        while not channel.closed:
            offset = tail.offset
            for part in await asyncio.to_thread(next_parts):
                sent_offset = tail.offset
                channel.send(part)
                await channel.drain()
            if tail.offset - offset < BLOCK_BYTES // 2:  # It has caught up.
                await asyncio.sleep(MIRROR_EVERY_S)


class CoordinatorMirrors:
    """Keeps the other coordinators' histories up to date with this one's."""

    def __init__(self, setup: CoordinatorSetup) -> None:
        self._setup, self._timing = setup, setup.config.timing
        self._loop = asyncio.get_running_loop()
        self._channels: dict[rpc.Address, rpc.Channel] = {}

    async def keep(self, address: rpc.Address) -> None:
        """Mirrors the history to one coordinator, for ever."""
        setup, patience_s = self._setup, 2 * self._timing.silence_s
        async for channel in connections(address, setup.secret, Welcome | StandingBy):
            with contextlib.suppress(rpc.ChannelClosed, TimeoutError), contextlib.ExitStack() as senders:
                welcome = await greet(channel, patience_s, f"the coordinator on {setup.machine}")
                self._channels[address] = channel
                mirror = mirror_events(events_dir_of(setup), setup.welcome.identity.run, welcome.mirrored, channel)
                for sender in mirror, self._ping(channel):
                    senders.callback(asyncio.create_task(sender).cancel)
                while True:  # Every message is answered. An answer that was left unread would hide the peer's end.
                    async with asyncio.timeout(patience_s):
                        await channel.receive()

    def send_refused(self, lines: list[bytes]) -> None:
        """Sends the events that this machine's disk has refused. Any thread may call it."""
        for channel in list(self._channels.values()) if lines else ():
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(channel.send, EventLines(lines))

    async def _ping(self, channel: rpc.Channel) -> None:
        while True:
            channel.send(EventLines([]))
            await asyncio.sleep(self._timing.heartbeat_s)
