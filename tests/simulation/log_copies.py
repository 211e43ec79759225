"""The machines' copies of a log in etcd, with the real log, copier, verdict and restoration on a simulated network.

etcd is a dictionary, and a request is a call. Each machine's copy is a real database in a directory of its own.
"""

import asyncio
import contextlib
import shutil
import sqlite3
from dataclasses import dataclass, field
from pathlib import Path

from meshcut import rpc
from meshcut.commits import Etcd, LogUnavailable, Machine, Placement, Shards
from meshcut.commits.log.local_copy import FILE_NAME, GetLog, KeepLog
from meshcut.commits.replication import passed_over, restoration
from meshcut.commits.replication.log_copier import LogCopier
from meshcut.commits.replication.survivors import Known, Survivors
from meshcut.commits.storages.directories import LocalDisks
from tests.commits.support import run_of, small_schema

SECRET = rpc.Secret.generate()


class Killed(BaseException):
    """The operator's command has died."""


@dataclass
class MemoryEtcd:
    """One cluster, with the methods of an `EtcdLog`."""

    entries: dict[int, bytes] = field(default_factory=dict)
    files: dict[str, bytes] = field(default_factory=dict)
    is_up: bool = True
    writes_left: float = float("inf")
    """After so many writes, the command that makes them is killed."""
    lowest: int = 0

    def _write(self):
        self.writes_left -= 1
        if self.writes_left < 0:
            self.writes_left = float("inf")
            raise Killed

    def await_founding(self):
        if not self.is_up:
            raise LogUnavailable("etcd does not answer")

    def create(self, index, data):
        self._write()
        return index >= self.lowest and self.entries.setdefault(index, data) is data

    def put(self, index, data):
        self._write()
        self.entries[index] = data

    def compact(self, floor, unneeded):
        self._write()
        self.lowest = max(self.lowest, floor)
        for index in unneeded:
            self.entries.pop(index, None)

    def read(self, index):
        self.await_founding()
        return self.entries.get(index)

    def last(self):
        self.await_founding()
        return max([*self.entries, self.lowest or -1])

    def floor(self):
        return self.lowest

    def scan(self, start, stop, most):
        return sorted(each for each in self.entries.items() if start <= each[0] < stop)[:most]

    def place(self, index):
        return f"key {index}"


class Disks(LocalDisks):
    """A machine's directory, with a simulated cluster."""

    def __init__(self, run_dir: Path, cluster: MemoryEtcd):
        super().__init__(run_dir, Etcd(("https://etcd",), "run"))
        self.cluster = cluster

    def _connect(self):
        return self.cluster

    def read_file(self, name):
        if name not in self.cluster.files:
            raise FileNotFoundError(name)
        return self.cluster.files[name]

    def write_file(self, name, data):
        self.cluster.files[name] = data


@dataclass(eq=False)
class Host:
    """A machine. Its rack is its name's letter, and it reaches those that are up on its `side`."""

    name: str
    number: int
    path: Path
    is_up: bool = True
    side: int = 0

    @property
    def rack(self):
        return self.name[0]

    @property
    def address(self):
        return rpc.Address("10.0.0.1", self.number)

    @property
    def shards(self):
        return Shards(self.path)

    def machine(self, *ranks):
        return Machine(self.name, self.address, ranks, self.rack)

    def join(self, identity):
        """Does what an agent does once it has found the run."""
        (shards := self.shards).owner = identity
        shards.claim()
        shards.log_copy.enroll(identity.run, self.name)

    def empty(self):
        shutil.rmtree(self.path, ignore_errors=True)

    def decay(self, index):
        with contextlib.closing(sqlite3.connect(self.path / FILE_NAME)) as database, database:
            database.execute("UPDATE entries SET data = 'decayed' WHERE at = ?", [index])


class Network:
    """What one side reaches. It also stands in for a leader's `Lines`."""

    def __init__(self, hosts: list[Host], side: int):
        self._hosts, self.side = hosts, side

    @property
    def reached(self):
        return [host for host in self._hosts if host.is_up and host.side == self.side]

    def call(self, address, request):
        if not (host := next((each for each in self.reached if each.address == address), None)):
            raise rpc.ChannelClosed("no answer")
        if isinstance(request, GetLog):
            return host.shards.log_copy.read(request)
        return (host.shards.keep_log if isinstance(request, KeepLog) else host.shards.show_log)(request)

    async def ask(self, address, request, kind, patience_s=0):
        return self.call(address, request)

    def keep_only(self, addresses):
        pass


class Asking(Survivors):
    """An operator's command on one machine."""

    def __init__(self, storage: Disks, network: Network, listed: list[Host], known: Known):
        super().__init__(storage, SECRET, [host.address for host in listed], known)
        self._network = network

    def _ask(self, source, request, kind, here):
        return here(request) if source is None else self._network.call(source, request)


class Leader:
    """A coordinator, as far as the log goes. It makes the calls of `LogKeeper`, in that order."""

    def __init__(self, storage: Disks, network: Network):
        self.storage, self.network, self.working = storage, network, []
        self.refused: set[Host] = set()
        """The machines whose agents have refused this log, because it would delete a commit."""
        self.log = storage.etcd_as_it_is()
        self.log.begin_generation("leader")
        self.copier = LogCopier(storage, self.log.run_id, network)

    async def _send(self):
        self.copier.offer(self.log.extent, self.log.recent_writes)
        await self.copier.settle()

    async def enroll(self):
        """Admits the machines that it reaches. It raises Damaged if one knows more than the log, as the run would."""
        for host in self.network.reached:
            if passed_over.find_here(host.shards, self.log.identity):
                self.refused.add(host)
                host.is_up = False
                continue
            self.log.require(host.shards.log_extent())
            host.join(self.log.identity)
        present = [host.machine() for host in self.network.reached]
        self.log.record_roster(present)
        self.copier.include(present)
        await self._send()

    async def place(self, working: list[Host]):
        self.working, machines = working, tuple(host.machine(rank) for rank, host in enumerate(working))
        self.log.begin_generation("leader")
        self.log.record_roster(machines)
        self.log.record_placement(Placement(machines))
        self.copier.place(self.log.placement)
        await self._send()
        await self.copier.look_for_restoration(self.log.own_roster)

    async def commit(self, is_noted=True):
        """Returns the commit if it is confirmed, and so reported. The power may fail before it `is_noted`."""
        if self.copier.restored_on:
            return None
        step = self.log.latest.step + 1 if self.log.latest else 1
        commit = self.log.commit(step, [step] * 4, keep=2, keep_every=5)
        await self._send()
        if await self.copier.confirm():
            return None
        for host in set(self.working) & set(self.network.reached) if is_noted else ():
            host.shards.note_log_extent(self.log.extent)
        return commit


class Story:
    """Machines in three racks, for a history that is written out."""

    def __init__(self, root):
        self.a, self.b, self.c = self.hosts = [Host(name, at, root / name) for at, name in enumerate("abc", 1)]
        self.network, self.storage = Network(self.hosts, 0), Disks(root / "desk", MemoryEtcd())
        (log := Leader(self.storage, self.network).log).record_run(run_of(small_schema()))
        self.run = log.run_id

    def only(self, *up):
        for host in self.hosts:
            host.is_up = host in up

    def train(self, commits, *working):
        async def train():
            await (leader := Leader(self.storage, self.network)).enroll()
            await leader.place(working)
            return [await leader.commit() for _ in range(commits)]

        self.only(*working)
        return asyncio.run(train())

    def restore(self, *listed, step=None, cluster=None):
        self.storage = Disks(listed[0].path, cluster or MemoryEtcd())
        return restoration.restore(self.storage, Asking(self.storage, self.network, listed, Known(self.run)), step)
