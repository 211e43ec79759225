"""Reads a commit log from the machines' copies when etcd has lost it, and puts it back into etcd.

A commit is confirmed only once `copies` failure domains have its entry. So if the machines that do not answer are all
in fewer domains than that, one that answers has the latest confirmed commit. With two copies, and racks a and b:

    heard      not heard    the longest copy that was heard
    b1, b2     a1, a2       has every confirmed commit
    b1         a1, a2, b2   may lack one that only a1 and b2 have, so the user must name the step

For the same reason, sealing the copies that were heard keeps the old log's leader from confirming anything more.
"""

import contextlib
import secrets
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut.commits.disk import Disk
from meshcut.commits.failures import BadCopy, Damaged, Unreachable
from meshcut.commits.log import entries
from meshcut.commits.log.local_copy import JUMP, GetLog, KeepLog, LogPart, LogShown, ShowLog
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import LogExtent, Machine
from meshcut.commits.shards.peers import Peers, expect
from meshcut.commits.storages.directories import ROSTER_FILE, LocalDisks, etcd_log
from meshcut.errors import BadInput
from meshcut.rpc import Address, ChannelClosed, Secret

ASKED_AT_ONCE = 32
MOST_NAMED = 8

Source = Address | None
"""Where a copy is offered. None stands for this machine's own directory."""


class Survivors(LocalDisks):
    """A run on local disks as its machines' copies show it. It is also the `EntryStore` of that log, for reading.

    `servers` are the addresses to ask, by default those that the copies name. `expected` are machines that may have
    worked for the run, whether or not the copies know of them.
    """

    def __init__(
        self,
        storage: LocalDisks,
        secret: Secret | None,
        servers: Sequence[Address] = (),
        expected: Iterable[str] = (),
        run: str = "",
    ) -> None:
        super().__init__(storage.run_dir, storage.etcd)
        self._shards = storage.shards()
        self._run = run or min(self._shards.labels(), default="")
        self._peers = Peers(secret, open_connections=sys.maxsize) if secret else None
        self._servers, self._expected = servers, tuple(expected)
        self._heard: dict[Source, LogShown] = {}
        self._entries: dict[int, bytes] = {}
        self._files: dict[str, bytes] = {}
        self._length = 0
        self._is_frozen = False

    @property
    def heard(self) -> list[str]:
        """The machines whose copies have been read."""
        return sorted({shown.machine for shown in self._heard.values()})

    def close(self) -> None:
        """Closes the connections."""
        if self._peers:
            self._peers.close()

    def open_log(self, *, skip_damaged: bool = False, disk: Disk | None = None) -> CommitLog:
        """Opens the longest copy that can be found. It is empty if there is none."""
        return CommitLog(self, skip_damaged=skip_damaged, etcd_name=self.etcd.name, run_id=self._run)

    def read_file(self, name: str) -> bytes:
        if name not in self._files:
            raise FileNotFoundError(name)
        return self._files[name]

    def doubt(self, log: CommitLog) -> str:
        """Says which machines may have confirmed a later commit than this log has, if any may."""
        roster = msgspec.json.decode(self._files.get(ROSTER_FILE, b"{}"), type=dict[str, str])
        placement = log.last_placement
        domains = {name: name for name in self._expected} | roster
        domains |= {machine.name: machine.domain for machine in (placement.machines if placement else ())}
        unheard = {name: domain for name, domain in domains.items() if domain and name not in self.heard}
        if placement and len(set(unheard.values())) < placement.copies:
            return ""
        latest = f"step {log.latest.step}" if log.latest else "no commit"
        return (
            f"The copies of the commit log on {_listed(self.heard)} end with {latest}. But a later commit may be on "
            f"{_listed(sorted(unheard))}, whose copies are out of reach."
        )

    def is_in_etcd(self, copied: CommitLog) -> bool:
        """Returns whether etcd has all of the log that the copies show, and none of them has been sealed against it."""
        try:
            log = CommitLog(etcd_log(self.etcd))
            _ = log.run, log.checkpoint()
        except Damaged:
            return False
        sealed = max((shown.sealed for shown in self._heard.values()), default=0)
        return log.run_id == self._run and not (copied.extent | LogExtent(sealed)).exceeds(log.extent)

    def restore(self, step: int | None = None) -> CommitLog:
        """Seals the copies, puts the log into etcd, and returns it. It may be repeated after any failure.

        It raises Unreachable if a confirmed commit could be lost by that, unless the user has named the last `step`.
        """
        found = self.etcd_as_it_is().run_id
        if found not in ("", self._run):
            raise BadInput(f"etcd knows another run as {self.etcd.name}. Give this one a new --etcd-name.")
        self.open_certain_log(step)
        start = (self._length // JUMP + 2) * JUMP
        self._heard, self._is_frozen = self._show(self._heard, seals_below=start), True
        self._fetch()
        log = self.open_certain_log(step)
        first = _first_entry(log, start)
        extent = LogExtent(start + 1, log.extent.committed)
        for source, shown in self._heard.items():
            if shown.length == self._length:  # The next restoration then jumps further. The others catch up later.
                self._keep(source, KeepLog(self._run, shown.machine, extent, shown.length, {start: first}))
        self.refill(self._entries | {start: first}, self._files)
        return self.etcd_as_it_is()

    def open_certain_log(self, step: int | None) -> CommitLog:
        """Opens the log, provided that it has every confirmed commit, or has the step that the user has named."""
        log = self.open_log()
        if not log.extent.length:
            raise Unreachable("No machine that answers has a copy of the run's commit log.")
        if step is not None:
            log.checkpoint(step or None)
        elif doubt := self.doubt(log):
            raise Unreachable(doubt)
        return log

    # The `EntryStore`.

    def create(self, index: int, data: bytes) -> bool:
        """Refuses, since only etcd decides what an entry holds."""
        raise NotImplementedError

    def read(self, index: int) -> bytes | None:
        """Returns an entry from the copies that have been fetched."""
        return self._entries.get(index)

    def last(self) -> int:
        """Asks the machines again, and returns the highest index that any has."""
        asked: set[Source] = set()
        while not self._is_frozen and (sources := self._sources() - asked):
            self._heard |= self._show(sources)
            asked |= sources
            self._fetch()
        return self._length - 1

    def place(self, index: int) -> str:
        """Says where the entry was looked for."""
        return f"as copied to {_listed(self.heard)}"

    # Asking the machines.

    def _sources(self) -> set[Source]:
        if self._servers or not self._peers:
            return {None, *self._servers}
        placement = None
        with contextlib.suppress(Damaged):
            placement = CommitLog(_Fetched(self._entries), skip_damaged=True).last_placement
        return {None, *(one.address for one in ((*placement.machines, *placement.heirs) if placement else ()))}

    def _show(self, sources: Iterable[Source], seals_below: int = 0) -> dict[Source, LogShown]:
        def ask(source: Source) -> tuple[Source, LogShown]:
            with contextlib.suppress(BadCopy, ChannelClosed):
                return source, self._ask(source, ShowLog(self._run, seals_below), LogShown, self._shards.show_log)
            return source, LogShown()

        with ThreadPoolExecutor(ASKED_AT_ONCE) as threads:
            return {source: shown for source, shown in threads.map(ask, sources) if shown.machine}

    def _fetch(self) -> None:
        """Reads the longest copy, and then others for as long as an entry or a file is missing."""
        self._length = max([self._length, *(shown.length for shown in self._heard.values())])
        files = {name for shown in self._heard.values() for name in shown.files}
        for source in sorted(self._heard, key=lambda each: -self._heard[each].length):
            if files <= self._files.keys() and _Fetched(self._entries).has_all_commits(self._length):
                return
            with contextlib.suppress(BadCopy, ChannelClosed):
                self._fetch_from(source)

    def _fetch_from(self, source: Source) -> None:
        start = 0
        while (part := self._ask(source, GetLog(self._run, start), LogPart, self._shards.log_copy.read)).entries:
            wanted = {index: data for index, data in part.entries.items() if index < self._length}
            self._entries |= {index: data for index, data in wanted.items() if entries.is_intact(data, index)}
            is_longest = self._heard[source].length == self._length
            self._files = self._files | part.files if is_longest else part.files | self._files
            start = max(part.entries) + 1

    def _keep(self, source: Source, request: KeepLog) -> None:
        try:
            self._ask(source, request, LogShown, self._shards.keep_log)
        except (BadCopy, ChannelClosed) as fault:
            raise Unreachable(f"The copy of the commit log on {request.machine} {fault}. Try again.") from None

    def _ask(self, source: Source, request: Any, kind: type, here: Callable[[Any], Any]) -> Any:
        if source is None:
            return here(request)
        if not self._peers:
            raise BadCopy("needs the job's secret")
        with self._peers.talk(Machine(str(source), source, ())) as channel:
            channel.send(request)
            return expect(channel.receive(), kind)


class _Fetched:
    """An `EntryStore` of entries in memory, for reading."""

    def __init__(self, found: dict[int, bytes]) -> None:
        self.read = found.get
        self._last = max(found, default=-1)

    def create(self, index: int, data: bytes) -> bool:
        raise NotImplementedError

    def last(self) -> int:
        return self._last

    def place(self, index: int) -> str:
        return "a copy"

    def has_all_commits(self, length: int) -> bool:
        """Returns whether the log has this length, and all that its kept commits need."""
        try:
            log = CommitLog(self)
            _ = log.run, log.placement, log.checkpoint(), log.commits
        except Damaged:
            return False
        return log.extent.length == length


def _first_entry(log: CommitLog, index: int) -> bytes:
    """Returns the entry with which a restored log goes on. Its generation is beyond any that the old log may have."""
    if log.extent.length > index:
        raise Unreachable("Another command is restoring the commit log. Try again when it has ended.")
    head = replace(log.head, generation=log.generation + JUMP, leader="", ended_at=None)
    body = entries.NewGeneration("", "the log was restored from its copies", time_ms=int(time.time() * 1000))
    return entries.encode_readable(entries.Entry(entries.FORMAT, index, secrets.token_hex(8), 0, head, body))


def _listed(names: Sequence[str]) -> str:
    more = len(names) - MOST_NAMED
    return ", ".join(names[:MOST_NAMED]) + (f" and {more} more" if more > 0 else "") or "no machine"
