"""The leader's part in keeping a copy of the commit log on every machine that holds shards (see log/local_copy.py).

A commit is confirmed once its entry is synced in as many failure domains as its shards. The other machines get it a
moment later, and other entries hold nothing up. A machine that is new, or whose disk is old, first catches up.
Spares keep a copy too, so that as many machines as possible know who else may take over. A scrub compares each copy
with etcd, and sends again whatever has decayed.
"""

import asyncio
import contextlib
import itertools
import zlib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import cast

from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits.failures import BadCopy, Damaged, Fenced, LogUnavailable
from meshcut.commits.log.local_copy import KeepLog, LogShown, ShowLog
from meshcut.commits.records import LogExtent, Machine, Placement, Roster
from meshcut.commits.replication.lines import Lines
from meshcut.commits.replication.recount import CHECK_WANTED_EVERY_S, Shortfall
from meshcut.commits.shards.peers import SILENCE_S
from meshcut.commits.storages.interface import CopiedLog

SLOWEST_BYTES_PER_S = 100_000
"""A long message gets the time that it would take at this rate, besides the usual silence."""
CATCHING_UP_AT_ONCE = 8
FIRST_MACHINES = 32
OTHERS_WAIT_S = 0.004
"""This many machines get an entry at once. The others would delay a recovery, and wait this long for each machine."""
SCRUB_SHARE, LONGEST_PAUSE_S = 0.02, 10.0
"""The share of the time in which a scrub of a long log works, and its longest pause."""


@dataclass
class _Link:
    """What the leader knows of one machine's copy."""

    machine: Machine
    shown: LogShown | None = None
    """Its last answer, or None until it has verified its copy under the present placement."""
    length: int = 0
    """How much of the log it has confirmed."""
    problem: str = ""
    task: asyncio.Task[None] | None = None
    unchecked: Mapping[int, bytes] = field(default_factory=dict)
    """The entries that the scrub has yet to compare with its copy."""

    @property
    def is_busy(self) -> bool:
        return self.task is not None and not self.task.done()


class LogCopier:
    """Sends the log's entries to the machines that are present. It belongs to one event loop."""

    def __init__(self, log: CopiedLog, run: str, lines: Lines) -> None:
        self.confirmed = 0
        """The greatest `LogExtent.committed` that has had all its copies."""
        self.restored_on: LogShown | None = None
        """A copy that has been seen to belong to a restored log. This one has then been given up."""
        self._log, self._run, self._lines = log, run, lines
        self._placement = Placement(())
        self._present: tuple[Machine, ...] = ()
        self._links: dict[tuple[str, rpc.Address], _Link] = {}
        self._extent = LogExtent()
        self._recent: Mapping[int, bytes] = {}
        self._parts: dict[tuple[int, int], asyncio.Future[dict[int, bytes]]] = {}
        self._files: dict[str, bytes] | None = None
        self._checksums: dict[str, int] = {}
        self._reading_files = asyncio.Lock()
        self._catching_up = asyncio.Semaphore(CATCHING_UP_AT_ONCE)
        self._news = asyncio.Event()
        self._first: list[_Link] = []
        self._others_due: asyncio.TimerHandle | None = None

    def place(self, placement: Placement) -> None:
        """Takes the machines whose copies confirm commits from now on. Each verifies what it has."""
        self._placement = placement
        self._link(keeps_links=False)

    def include(self, present: Iterable[Machine]) -> None:
        """Takes all the machines that can keep a copy now, with or without ranks."""
        if (present := tuple(present)) != self._present:
            self._present = present
            self._link(keeps_links=True)

    def _link(self, keeps_links: bool) -> None:
        placed = (*self._placement.heirs, *self._placement.machines)
        taken = {one.address for one in placed} | {one.name for one in self._placement.machines}
        spares = (Machine(one.name, one.address, ()) for one in self._present if not {one.name, one.address} & taken)
        machines, earlier = {(one.name, one.address): one for one in (*spares, *placed)}, self._links
        kept = {key: earlier.pop(key) for key in machines.keys() & earlier.keys() if keeps_links}
        self._links = {key: kept.get(key) or _Link(machine) for key, machine in machines.items()}
        by_domain: dict[str, list[_Link]] = {}
        for link in self._links.values():
            by_domain.setdefault(link.machine.domain, []).append(link)
        in_turn = itertools.chain.from_iterable(itertools.zip_longest(*by_domain.values()))
        self._first = list(filter(None, in_turn))[:FIRST_MACHINES]
        for link in earlier.values():
            if link.task:
                link.task.cancel()
        self._lines.keep_only(address for _, address in machines)

    def offer(self, extent: LogExtent, recent: Mapping[int, bytes]) -> None:
        """Starts sending the log as far as it has come. `recent` spares reading its last entries back from etcd."""
        if extent != self._extent:
            self._extent, self._recent, self._parts = extent, recent, {}
        self._start(self._first)
        if len(self._links) > FIRST_MACHINES and not self._others_due:
            self._others_due = asyncio.get_running_loop().call_later(OTHERS_WAIT_S * len(self._links), self._start_all)

    def _start_all(self) -> None:
        if self._others_due:
            self._others_due.cancel()
            self._others_due = None
            self._start(self._links.values())

    def _start(self, links: Iterable[_Link]) -> None:
        for link in links:
            if (link.length < self._extent.length or link.unchecked) and not link.is_busy:
                link.task = asyncio.create_task(self._update(link))

    async def confirm(self, is_wanted: Callable[[], bool] = lambda: True) -> Shortfall | None:
        """Returns None as soon as the latest commit's entry has all its copies, or else which machine lacks it."""
        committed, working = self._extent.committed, [link for link in self._links.values() if link.machine.ranks]

        def domains() -> set[str]:
            return {link.machine.domain for link in working if link.length >= committed} - {""}

        def lacking() -> list[_Link]:
            covered = domains()
            is_enough = len(covered) >= self._placement.copies
            return [] if is_enough else [link for link in working if link.machine.domain not in {"", *covered}]

        def is_pending() -> bool:
            return is_wanted() and any(link.is_busy or self._others_due for link in lacking())

        await self._wait(is_pending, SILENCE_S)
        if not (links := lacking()):
            self.confirmed = max(self.confirmed, committed)
            return None
        machine, why = links[0].machine, links[0].problem or "is not up to date yet"
        return Shortfall(min(machine.ranks), f"the copy of the commit log on {machine.name} {why}", False)

    async def settle(self, patience_s: float = SILENCE_S) -> None:
        """Waits until every machine has the whole log, or has failed to take it."""
        self._start_all()
        await self._wait(lambda: any(link.is_busy for link in self._links.values()), patience_s)

    async def scrub(self) -> None:
        """Compares every copy with the whole log, a part at a time. If etcd is away, the rest is left for next time."""
        start, loop = 0, asyncio.get_running_loop()
        with contextlib.suppress(LogUnavailable, Damaged, Fenced):
            while self._links and start < (length := self._extent.length):
                began_at, part = loop.time(), await asyncio.to_thread(self._log.read_entries, start, length)
                for link in self._links.values():
                    link.unchecked = part
                self._start(self._links.values())
                await self.settle()
                if (start := max(part, default=length) + 1) < length:
                    await asyncio.sleep(min((loop.time() - began_at) / SCRUB_SHARE, LONGEST_PAUSE_S))

    async def look_for_restoration(self, roster: Roster) -> None:
        """Asks the machines that are missing whether they have gone on with a restored log, and sets `restored_on`.

        Otherwise a leader that was only cut off could go on with new machines, of which no restoration could know.
        """

        async def ask(machine: Machine) -> None:
            with contextlib.suppress(BadCopy, rpc.ChannelClosed, TimeoutError):
                shown = await self._lines.ask(machine.address, ShowLog(self._run), LogShown)
                if shown.sealed >= self._extent.length > 0:
                    self.restored_on = replace(shown, machine=shown.machine or machine.name)

        sound = {key for key, link in self._links.items() if not link.problem}
        await asyncio.gather(*(ask(one) for one in roster.machines if (one.name, one.address) not in sound))

    async def _wait(self, is_pending: Callable[[], bool], patience_s: float) -> None:
        deadline = asyncio.get_running_loop().time() + patience_s
        while is_pending() and asyncio.get_running_loop().time() < deadline:
            self._news.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._news.wait(), CHECK_WANTED_EVERY_S)

    async def _update(self, link: _Link) -> None:
        """Brings one copy up to date, or gives up until the log next grows."""
        try:
            link.problem = ""
            while link.length < self._extent.length or await self._check(link) or await self._send_files(link):
                await self._send_entries(link)
                self._news.set()
        except BadCopy as fault:
            link.problem = str(fault)
        except (rpc.ChannelClosed, TimeoutError) as error:
            link.problem = f"gives no answer ({str(error) or 'timed out'})"
        except (LogUnavailable, Damaged, Fenced) as error:
            link.problem = f"cannot catch up: {error}"
        finally:
            self._news.set()

    async def _send_entries(self, link: _Link) -> None:
        extent, known = self._extent, link.shown
        after = min(known.length, extent.length) if known else extent.length
        wanted = range(max(after - 1, 0), extent.length)
        async with contextlib.AsyncExitStack() as turn:
            if all(index in self._recent for index in wanted):
                entries = {index: self._recent[index] for index in wanted}
            else:
                await turn.enter_async_context(self._catching_up)
                entries = await self._part(wanted.start, wanted.stop)
            request = KeepLog(self._run, link.machine.name, extent, after, entries, verifies=known is None)
            link.shown = await self._ask(link, request)
        link.length = min(link.shown.length, extent.length)
        if link.length == after < extent.length:
            raise BadCopy(f"cannot catch up, since etcd lacks entry {extent.length - 1}")

    async def _check(self, link: _Link) -> bool:
        """Mends the entries that the scrub finds wanting, and returns whether the copy is behind the log now."""
        if not (part := link.unchecked):
            return False
        link.unchecked, name = {}, link.machine.name
        checksums = {index: zlib.crc32(data) for index, data in part.items()}
        link.shown = await self._ask(link, KeepLog(self._run, name, self._extent, link.length, {}, checksums=checksums))
        if entries := {index: part[index] for index in link.shown.lacks if link.shown.length >= link.length}:
            link.shown = await self._ask(link, KeepLog(self._run, name, self._extent, link.length, entries))
        link.length = min(link.length, link.shown.length)
        return link.length < self._extent.length

    async def _send_files(self, link: _Link) -> bool:
        """Sends the files that the copy lacks, and returns whether the log has grown meanwhile."""
        async with self._reading_files:
            if self._files is None:
                self._files = await asyncio.to_thread(self._log.files_to_copy, self._run)
                self._checksums = {name: zlib.crc32(data) for name, data in self._files.items()}
        held = link.shown.files if link.shown else {}
        if files := {name: data for name, data in self._files.items() if held.get(name) != self._checksums[name]}:
            async with self._catching_up:
                request = KeepLog(self._run, link.machine.name, self._extent, link.length, {}, files)
                link.shown = await self._ask(link, request)
        return link.length < self._extent.length

    async def _part(self, start: int, stop: int) -> dict[int, bytes]:
        """Reads entries from etcd, once for all the machines that need them now."""
        if (start, stop) not in self._parts:
            self._parts[start, stop] = asyncio.ensure_future(asyncio.to_thread(self._log.read_entries, start, stop))
            if len(self._parts) > CATCHING_UP_AT_ONCE:
                del self._parts[next(iter(self._parts))]
        try:
            return await asyncio.shield(self._parts[start, stop])
        except LogUnavailable:
            self._parts.pop((start, stop), None)
            raise

    async def _ask(self, link: _Link, request: KeepLog) -> LogShown:
        size = sum(map(len, (*request.entries.values(), *request.files.values())))
        patience_s = SILENCE_S + size / SLOWEST_BYTES_PER_S
        return cast(LogShown, await self._lines.ask(link.machine.address, request, LogShown, patience_s))
