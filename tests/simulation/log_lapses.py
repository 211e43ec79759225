"""Seeded histories in which the operator does not follow the manual, and a restoration cannot tell.

Machines of two racks train, and one rack is cut off. The side with etcd gets new machines and goes on, before or after
the operator restores the log from the other side, listing only that. Then everybody meets again, in any order.
No disk with a confirmed commit that the restored log lacks may work for it, until the operator has named a step.
"""

import asyncio
import random
from pathlib import Path

from meshcut.commits import Unreachable
from meshcut.commits.latest import judge
from meshcut.commits.replication import restoration
from meshcut.commits.replication.survivors import Known
from tests.commits.support import run_of, small_schema
from tests.simulation.log_copies import Asking, Disks, Host, Leader, MemoryEtcd, Network
from tests.simulation.log_worlds import require

WITH_ETCD, RESTORED = 0, 1


class LapseWorld:
    def __init__(self, seed: int, root: Path):
        self._draw, self._root = random.Random(seed), root
        self._hosts: list[Host] = []
        self._keepers: set[Host] = set()
        """The machines with a confirmed commit that the restored log lacks."""

    def _new_host(self, rack, side):
        number = len(self._hosts) + 1
        self._hosts.append(host := Host(f"{rack}{number}", number, self._root / f"{rack}{number}", side=side))
        return host

    async def _train(self, leader, working, commits):
        await leader.enroll()
        await leader.place(working)
        return [await leader.commit(self._draw.random() < 0.7) for _ in range(commits)]

    def _restore(self, listed, step=None):
        storage = Disks(listed[0].path, MemoryEtcd())
        restoration.restore(storage, self._asking(storage, listed), step)
        return Leader(storage, Network(self._hosts, RESTORED))

    def _asking(self, storage, listed):
        return Asking(storage, Network(self._hosts, RESTORED), listed, Known(self._run))

    async def _go_on_unseen(self, old, stayer):
        """The old leader has its lost rack replaced, perhaps several times."""
        for _ in range(self._draw.choice([0, 1, 1, 2])):
            working = [stayer, self._new_host(self._draw.choice("bc"), WITH_ETCD)]
            *_, self._lost = await self._train(old, working, self._draw.choice([1, 1, 2, 20]))
            self._keepers |= {host for host in self._hosts if host.side == WITH_ETCD}
        if not self._keepers:
            require(not await old.commit(), "fencing: one rack has confirmed a commit")

    async def run(self):
        draw, old = self._draw, Leader(Disks(self._root / "desk", MemoryEtcd()), Network(self._hosts, WITH_ETCD))
        old.log.record_run(run_of(small_schema()))
        self._run, stayer = old.log.run_id, self._new_host("a", WITH_ETCD)
        left = [self._new_host("b", WITH_ETCD) for _ in range(draw.choice([1, 2]))]
        await self._train(old, [stayer, left[0]], draw.choice([1, 3, 20]))
        for host in left:
            host.side = RESTORED
        if is_before := draw.random() < 0.5:
            await self._go_on_unseen(old, stayer)
        new = self._restore(left)
        for _ in range(draw.choice([0, 1, 2])):  # The restored run trains, and may lose its own etcd.
            await self._train(new, [left[0], partner := self._new_host("d", RESTORED)], draw.choice([1, 20]))
            left.append(partner)
            new = self._restore(left) if draw.random() < 0.4 else new
        if not is_before:
            await self._go_on_unseen(old, stayer)
        await self._meet(new, left)

    async def _meet(self, new, left):
        away = [host for host in self._hosts if host not in left]
        for host in self._draw.sample(away, len(away)):
            host.side = RESTORED
            verdict = judge(new.storage, Known(self._run), self._asking(new.storage, [*left, host]))
            is_believed = verdict.log is not None and not verdict.doubt
            require(is_believed != (host in self._keepers), f"reading: {host.name} gives the verdict {verdict}")
            await new.enroll()
        require(self._keepers <= new.refused, "deleting: a disk with a confirmed commit has joined a log without it")
        require(new.refused <= self._keepers, "rejoining: a machine that has no later commit is refused")
        if not self._keepers:
            return
        for host in self._keepers:
            host.is_up = True
        try:
            self._restore(self._hosts)
            require(False, "restoring: a second restoration has passed over the commit")
        except Unreachable:
            await self._choose(new, away)

    async def _choose(self, new, away):
        """The operator names the step of either history, and all machines go on from that."""
        step = new.log.latest.step
        if self._draw.random() < 0.5:
            new, step = self._restore(away, self._lost.step), self._lost.step
            require(new.log.latest == self._lost, "keeping: the commit that was passed over is not back")
        else:
            new.log.begin_generation("user", names_step=True)
        new.refused.clear()
        (commit,) = await self._train(new, self._hosts[:2], 1)
        require(commit and commit.step == step + 1 and not new.refused, "rejoining: a named step is not accepted")


def run_lapse(seed: int, root: Path) -> None:
    """Plays one history, and raises Broken if it breaks a promise."""
    asyncio.run(LapseWorld(seed, root / str(seed)).run())
