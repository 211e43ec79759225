"""Seeded histories of a run on local disks that loses etcd again and again, and the promises that they must keep.

Between two losses, spares join, machines go away and return, disks are emptied and entries decay. Then a rack is
destroyed or cut off with etcd, and the operator exports and restores while some other machines are down.

The operator follows the manual, and lists every machine that is left. A second lost rack is more than is promised. It
must still be noticed if its disks are listed, or if the machines that are heard were there when it joined.
"""

import asyncio
import contextlib
import random
from pathlib import Path

from meshcut.commits import Damaged, Fenced, Unreachable
from meshcut.commits.latest import judge
from meshcut.commits.replication import restoration
from meshcut.commits.replication.survivors import Known
from tests.commits.support import run_of, small_schema
from tests.simulation.log_copies import Asking, Disks, Host, Killed, Leader, MemoryEtcd, Network

LOSSES = 3
EVENTS = "join", "down", "down", "return", "empty", "stay"


class Broken(AssertionError):
    """A promise is broken. The first word says which."""


def require(is_kept, promise):
    if not is_kept:
        raise Broken(promise)


class LogWorld:
    def __init__(self, seed: int, root: Path):
        self._draw, self._root = random.Random(seed), root
        self._hosts: list[Host] = []
        self._network = Network(self._hosts, 0)
        self._has_met: set[tuple[Host, Host]] = set()
        """The pairs of machines that have been in the run at one time, since either's disk was last emptied."""
        self._confirmed = None

    def _chance(self, share):
        return self._draw.random() < share

    def _new_host(self, rack=None, side=0):
        number = len(self._hosts) + 1
        name = f"{rack or self._draw.choice('abcd')}{number}"
        self._hosts.append(host := Host(name, number, self._root / name, side=side))
        return host

    def _empty(self, host):
        host.empty()
        self._has_met = {pair for pair in self._has_met if host not in pair}

    @property
    def _left(self):
        return [host for host in self._hosts if host.side == 0]

    async def run(self):
        first = Disks(self._root / "desk", MemoryEtcd())
        self._leader = Leader(first, self._network)
        self._leader.log.record_run(run_of(small_schema()))
        for _ in range(LOSSES):
            await self._train()
            await self._lose_etcd()

    async def _gather(self, leader):
        """Has the leader go on with two racks of those that it reaches. New machines come if there are too few."""
        network = leader.network
        while len(racks := sorted({host.rack for host in network.reached})) < 2:
            self._new_host(self._draw.choice([rack for rack in "abcd" if rack not in racks]), network.side)
        await self._enroll(leader)
        in_rack = ([host for host in network.reached if host.rack == rack] for rack in self._draw.sample(racks, 2))
        await leader.place([self._draw.choice(hosts) for hosts in in_rack])

    async def _enroll(self, leader):
        try:
            await leader.enroll()
        except Damaged as error:
            raise Broken(f"rejoining: a machine has ended the run: {error}") from None
        require(not leader.refused, "rejoining: a machine that has no later commit is refused")
        self._has_met |= {(one, other) for one in leader.network.reached for other in leader.network.reached}

    async def _commit(self):
        require(commit := await self._leader.commit(), "progress: a whole mesh cannot commit")
        self._confirmed = commit

    async def _train(self):
        leader = self._leader
        await self._gather(leader)
        await self._commit()
        for _ in range(self._draw.randrange(1, 7)):
            event, host = self._draw.choice(EVENTS), self._draw.choice(self._left)
            if event == "join":
                self._new_host()
            elif event == "empty":
                self._empty(host)
            elif event != "stay":
                host.is_up = event == "return"
            if host in leader.working and event in ("down", "empty"):
                await self._gather(leader)
            await self._enroll(leader)
            for _ in range(self._draw.choice([1, 1, 3, 20])):
                await self._commit()
        if self._chance(0.3):
            for host in self._network.reached:
                host.decay(leader.log.head.milestone_at or leader.log.latest_at)
        await leader.copier.scrub()

    async def _lose_etcd(self):
        old, kept = self._leader, [commit.step for commit in self._leader.log.commits]
        rack, side = self._draw.choice(old.working).rack, len(self._hosts) + 1 + len(kept)
        side += max(host.side for host in self._hosts)
        lost = [host for host in self._left if host.rack == rack]
        second = self._draw.choice([host for host in self._left if host not in lost])
        is_known = all((one, other) in self._has_met for one in (*lost, second) for other in self._left)
        is_worse = is_known and len(self._left) > len(lost) + 1 and self._chance(0.6)
        if is_worse and self._chance(0.3):
            self._empty(second)
            second.join(old.log.identity)
        elif is_worse:
            lost.append(second)
        for host in lost:
            host.side = side
        old.network = Network(self._hosts, side)
        old.copier._lines = old.network
        for host in self._left:
            host.is_up = self._chance(0.7)
        (desk := self._draw.choice(self._left)).is_up = True
        storage = Disks(desk.path, MemoryEtcd(is_up=self._chance(0.5)))
        for listed in [], self._left:
            self._read(storage, listed)
        storage.cluster.is_up = True
        is_forced = await self._restore(storage, is_worse, kept)
        await self._return(old, lost, storage, is_forced)

    def _asking(self, storage, listed):
        return Asking(storage, self._network, listed, Known(self._leader.log.run_id))

    def _read(self, storage, listed):
        """Does what `export` and `status` do."""
        log, _, doubt, _ = judge(storage, Known(self._leader.log.run_id), self._asking(storage, listed))
        if log and not doubt:
            is_latest = log.latest and log.latest.save >= self._confirmed.save
            require(is_latest, f"reading: step {self._confirmed.step} was confirmed, and an older one is read")

    async def _restore(self, storage, is_worse, kept):
        """Restores the log as an operator would, and returns whether that took a step's name."""
        step = None
        if self._chance(0.3):
            storage.cluster.writes_left = self._draw.randrange(8)
        for attempt in range(5):
            survivors = self._asking(storage, self._left)
            try:
                if step is not None:
                    step = latest.step if (latest := survivors.open_log().latest) else 0
                log = restoration.restore(storage, survivors, step)
                break
            except Damaged as error:
                raise Broken(f"keeping: {error}") from None
            except Killed:
                if step is None:
                    self._read(storage, self._left)
            except Unreachable as refusal:
                is_all_up = all(host.is_up for host in self._left)
                require(not is_all_up or is_worse or self._has_lost_others(survivors), f"availability: {refusal}")
                if is_all_up or (self._chance(0.4) and survivors.open_log().latest):
                    step = 0
                else:
                    for host in self._left:
                        host.is_up = True
                if not survivors.open_log().extent.length and is_all_up:
                    raise _Over from None
                require(attempt < 4, f"availability: {refusal}")
        storage.cluster.writes_left = float("inf")
        if step is None:
            is_latest = log.latest and log.latest.save >= self._confirmed.save
            require(is_latest, f"restoring: step {self._confirmed.step} was confirmed, and an older one is back")
            steps = [commit.step for commit in log.commits]
            require(steps == kept and not log.damaged_steps(), f"keeping: {steps} are back of {kept}")
        require(log.generation > self._leader.log.generation, "naming: a generation's number is used again")
        self._confirmed = log.latest
        return step is not None

    def _has_lost_others(self, survivors):
        """Whether a machine is listed that was emptied while it was away, or that the run has never seen."""
        return any(not survivors.shown[host.address].has_caught_up for host in self._left)

    async def _return(self, old, lost, storage, is_forced):
        """The lost machines were only cut off. Their leader tries to go on, and then they may rejoin."""
        self._leader = Leader(storage, self._network)
        if not is_forced:
            racks = {host.rack: host for host in old.network.reached}
            if len(racks) > 1:
                await old.place(list(racks.values())[:2])
            await self._require_fenced(old)
            if self._chance(0.5):
                await self._heal_partition(old)
        await self._gather(self._leader)
        if self._chance(0.5):
            await self._commit()
            self._read(Disks(self._root / "desk", old.storage.cluster), self._network.reached)
        if self._chance(0.6):
            for host in lost:
                host.side = 0
        for host in self._left:
            host.is_up |= self._chance(0.7)

    async def _heal_partition(self, old):
        """The old leader reaches the sealed copies again, and gets new machines of which those know nothing."""
        fresh = [self._new_host(rack, old.network.side) for rack in "ab"]
        for host in fresh:
            host.join(old.log.identity)
        ask, sealed = old.network.call, self._network

        def call(address, request):
            is_sealed = any(host.address == address for host in sealed.reached)
            return sealed.call(address, request) if is_sealed else ask(address, request)

        old.network.call = call
        await old.place(old.working)
        await self._require_fenced(old)
        await old.place(fresh)
        await self._require_fenced(old)

    async def _require_fenced(self, old):
        with contextlib.suppress(Fenced):
            require(not await old.commit(), "fencing: the old run has confirmed a commit after the restoration")


class _Over(Exception):
    """Every copy is lost, which takes more than is promised."""


def run_world(seed: int, root: Path) -> None:
    """Plays one history, and raises Broken if it breaks a promise."""
    with contextlib.suppress(_Over):
        asyncio.run(LogWorld(seed, root / str(seed)).run())
