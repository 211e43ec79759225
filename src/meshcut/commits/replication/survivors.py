"""Reads a commit log from the machines' copies, and says whether those are sure to have every confirmed commit.

A commit is confirmed only once `copies` failure domains have its entry. So if the machines that cannot vouch for their
copies are all in fewer domains than that, one that can has the latest confirmed commit. With two copies, and racks
a and b:

    heard      not heard    the longest copy that was heard
    b1, b2     a1, a2       has every confirmed commit
    b1         a1, a2, b2   may lack one that only a1 and b2 have, so the user must name the step

The log's `Roster` says which machines there are. But a copy that is old knows nothing of those that joined while it was
away. So unless every machine that it names is heard, the user or the launcher must list all that are left, and each of
those must answer.
"""

import contextlib
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import msgspec

from meshcut.commits import last_seen
from meshcut.commits.disk import Disk
from meshcut.commits.failures import BadCopy, Damaged
from meshcut.commits.log import entries
from meshcut.commits.log.local_copy import GetLog, KeepLog, LogPart, LogShown, ShowLog
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import LogExtent, Machine, Placement
from meshcut.commits.replication import passed_over
from meshcut.commits.shards.peers import Peers, expect
from meshcut.commits.storages.directories import ROSTER_FILE, LocalDisks
from meshcut.rpc import Address, ChannelClosed, Secret

ASKED_AT_ONCE = 32
MOST_NAMED = 8
LIST_THEM = "Run `meshcut serve` on every machine that is left, spares included, and list their addresses in --from."

Source = Address | None
"""Where a copy is offered. None stands for this machine's own directory."""


class Known(NamedTuple):
    """What a launcher knows of a run, besides the log and its copies."""

    run: str = ""
    seen: LogExtent = LogExtent()
    """How far the log has come at least."""
    machines: Sequence[str] = ()
    """Machines that may have worked for the run, whether or not the copies know of them."""
    names: Mapping[Address, str] = {}
    """Which machine is at each address that is listed."""
    loss: str = ""
    """Why etcd is not even to be asked, if so."""


class Survivors(LocalDisks):
    """A run on local disks as its machines' copies show it. It is also the `EntryStore` of that log, for reading.

    `servers` are the addresses of all the machines that are left. Without them, it asks those that the copies name.
    """

    def __init__(
        self, storage: LocalDisks, secret: Secret | None, servers: Sequence[Address] = (), known: Known = Known()
    ) -> None:
        super().__init__(storage.run_dir, storage.etcd)
        self.run = known.run or storage.run_id
        self.shown: dict[Source, LogShown] = {}
        self.entries: dict[int, bytes] = {}
        self.files: dict[str, bytes] = {}
        self._shards = storage.shards()
        self._peers = Peers(secret, open_connections=sys.maxsize) if secret else None
        self.servers, self._known = servers, known
        self._silent: dict[Source, str] = {}
        self._refusals: dict[Source, str] = {}
        self._length = 0
        self._is_sealed = False

    @property
    def heard(self) -> list[str]:
        """The machines whose copies have been read."""
        return sorted({shown.machine for shown in self.shown.values()} - {""})

    @property
    def extent(self) -> LogExtent:
        """How far the run's latest log has come at least, by all that the launcher and the machines have said."""
        extent = self._known.seen
        for shown in self.shown.values():
            extent |= shown.extent
        return extent

    def close(self) -> None:
        """Closes the connections."""
        if self._peers:
            self._peers.close()

    def open_log(self, *, skip_damaged: bool = False, disk: Disk | None = None) -> CommitLog:
        """Opens the longest copy that can be found. It is empty if there is none."""
        return CommitLog(self, skip_damaged=skip_damaged, etcd_name=self.etcd.name, run_id=self.run)

    def read_file(self, name: str) -> bytes:
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    def doubt(self, log: CommitLog) -> str:
        """Says why a later commit than this log has may have been confirmed, or returns "" if none can have been."""
        ending = f"The copies of the commit log on {_listed(self.heard)} end with {describe_latest(log)}."
        if silence := self.silence():
            return f"{ending} But a later commit may be on a machine that is listed: {silence}"
        if found := self.find_passed_over(log):
            return f"{ending} But {found}."
        missing, placement = self._missing(log), log.last_placement
        if missing and (not placement or len(set(missing.values())) >= placement.copies):
            why = "".join(f" The copy at {source or self.run_dir} {fault}." for source, fault in self._refusals.items())
            return (
                f"{ending} But a later commit may be on {_listed(sorted(missing))}, whose copies are out of reach.{why}"
            )
        if missing and not self.servers:
            return f"{ending} But they may be behind those of machines that have joined since."
        is_noted = last_seen.recall(self.run_dir, self.run).is_beyond(last_seen.Seen.of(log))
        if is_noted or self.extent.committed > log.extent.committed:
            return f"{ending} But the run is known to have gone on since, on machines that are out of reach."
        return ""

    def find_passed_over(self, log: CommitLog) -> str:
        """Names a machine that has a commit which this log was restored without, or returns "" if none was heard."""
        found = ((shown.machine, passed_over.describe(shown, log.head.jumped)) for shown in self.shown.values())
        return max((f"{machine or 'a machine'} {what}" for machine, what in found if what), default="")

    def silence(self) -> str:
        """Names the listed addresses that give no answer. Their machines may be any, and so may know anything."""
        silent = [self._known.names.get(address, str(address)) for address in self.servers if address in self._silent]
        return f"{_listed(silent)} {'gives' if len(silent) == 1 else 'give'} no answer." if silent else ""

    def _missing(self, log: CommitLog) -> dict[str, str]:
        """Returns the failure domain of each machine that may have confirmed a commit which no copy here shows."""
        launchers = msgspec.json.decode(self.files.get(ROSTER_FILE, b"{}"), type=dict[str, str])
        placed = {one.name for one in (log.last_placement or Placement(())).machines}
        domains = {name: name for name in self._known.machines} | launchers
        domains |= {
            one.name: one.domain for one in log.roster.machines if launchers.get(one.name) != "" or one.name in placed
        }
        for source in self.servers:
            shown = self.shown.get(source, LogShown())
            if not shown.has_caught_up:  # It may have been emptied.
                name = shown.machine or self._known.names.get(source, str(source))
                domains.setdefault(name, name)
        vouching = {shown.machine for shown in self.shown.values() if shown.has_caught_up}
        return {name: domain for name, domain in domains.items() if domain and name not in vouching}

    # The `EntryStore`.

    def create(self, index: int, data: bytes) -> bool:
        """Refuses, since only etcd decides what an entry holds."""
        raise NotImplementedError

    def read(self, index: int) -> bytes | None:
        """Returns an entry from the copies that have been fetched."""
        return self.entries.get(index)

    def last(self) -> int:
        """Asks the machines again, and returns the highest index that any has."""
        asked: set[Source] = set()
        while not self._is_sealed and (sources := self._sources() - asked):
            self._show(sources)
            asked |= sources
            self._fetch()
        return self._length - 1

    def place(self, index: int) -> str:
        """Says where the entry was looked for."""
        return f"as copied to {_listed(self.heard)}"

    # Asking the machines.

    def survey(self, machines: Iterable[Machine]) -> None:
        """Asks only how far the copies go: those that are listed, or else those of these machines."""
        if self._peers:
            self._show({*self.servers} or {machine.address for machine in machines})

    def has_notes(self, source: Source) -> bool:
        """Returns whether a machine has answered with notes of the log's extent, which an emptied disk lacks."""
        return source in self.shown and bool(self.shown[source].seen.length)

    def seal(self, below: int) -> str:
        """Has the copies that were heard take nothing more from the log, and reads them again. Returns any failure."""
        names, self._is_sealed = {source: one.machine for source, one in self.shown.items() if one.machine}, True
        self._show(names, below)
        for source, name in names.items():
            if source in self._silent or source in self._refusals:
                return f"The copy of the commit log on {name} {self._refusals.get(source, 'no longer answers')}."
        self._fetch()
        return ""

    def keep(self, source: Source, request: KeepLog) -> LogShown:
        """Adds to one copy. It raises BadCopy or ChannelClosed."""
        shown: LogShown = self._ask(source, request, LogShown, self._shards.keep_log)
        return shown

    def _sources(self) -> set[Source]:
        if self.servers or not self._peers:
            return {None, *self.servers}
        machines: list[Machine] = []
        with contextlib.suppress(Damaged):
            log = CommitLog(Fetched(self.entries), skip_damaged=True)
            machines += placement.heirs if (placement := log.last_placement) else ()
            machines += log.roster.machines
        return {None, *(machine.address for machine in machines)}

    def _show(self, sources: Iterable[Source], seals_below: int = 0) -> None:
        def ask(source: Source) -> None:
            self._silent.pop(source, None)
            self._refusals.pop(source, None)
            try:
                self.shown[source] = self._ask(source, ShowLog(self.run, seals_below), LogShown, self._shards.show_log)
            except BadCopy as fault:
                self._refusals[source] = str(fault)
            except ChannelClosed as error:
                self._silent[source] = str(error)

        with ThreadPoolExecutor(ASKED_AT_ONCE) as threads:
            list(threads.map(ask, sources))

    def _fetch(self) -> None:
        """Reads the longest copy, and then others for as long as an entry or a file is missing."""
        self._length = max([self._length, *(shown.length for shown in self.shown.values())])
        files = {name for shown in self.shown.values() for name in shown.files}
        for source in sorted(self.shown, key=lambda each: (-self.shown[each].length, self.shown[each].machine)):
            if files <= self.files.keys() and Fetched(self.entries).has_all_commits(self._length):
                return
            with contextlib.suppress(BadCopy, ChannelClosed):
                self._fetch_from(source)

    def _fetch_from(self, source: Source) -> None:
        """Two copies that differ in an entry are of two histories. The shorter must then fill no gap of the other."""
        found: dict[int, bytes] = {}
        files: dict[str, bytes] = {}
        start = 0
        while (part := self._ask(source, GetLog(self.run, start), LogPart, self._shards.log_copy.read)).entries:
            wanted = {index: data for index, data in part.entries.items() if index < self._length}
            found |= {index: data for index, data in wanted.items() if entries.is_intact(data, index)}
            files, start = files | part.files, max(part.entries) + 1
        is_longer = max(found, default=-1) > max(self.entries, default=-1)
        if all(self.entries.get(index, data) == data for index, data in found.items()):
            self.entries |= found
        elif is_longer:
            self.entries = found
        self.files = self.files | files if is_longer else files | self.files

    def _ask(self, source: Source, request: Any, kind: type, here: Callable[[Any], Any]) -> Any:
        if source is None:
            return here(request)
        if not self._peers:
            raise BadCopy("needs the job's secret")
        with self._peers.talk(Machine(str(source), source, ())) as channel:
            channel.send(request)
            return expect(channel.receive(), kind)


class Fetched:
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
            _ = log.run, log.placement, log.roster, log.commits
            return log.extent.length == length and not log.damaged_steps()
        except Damaged:
            return False


def describe_latest(log: CommitLog) -> str:
    """Returns the words for a log's latest commit."""
    return f"step {latest.step}" if (latest := log.retained.latest) else "no commit"


def _listed(names: Sequence[str]) -> str:
    more = len(names) - MOST_NAMED
    return ", ".join(names[:MOST_NAMED]) + (f" and {more} more" if more > 0 else "") or "no machine"
