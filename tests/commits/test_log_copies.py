"""The machines' copies of a log in etcd: what they confirm, what they refuse, and what is restored from them."""

import asyncio
import contextlib
import itertools
import json
import random
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from meshcut import commits, rpc
from meshcut.commits import CopyService, Machine, Placement, Save, Shards
from meshcut.commits.log.local_copy import FILE_NAME, JUMP, ShowLog
from meshcut.commits.replication import restoration
from meshcut.commits.replication.lines import Lines
from meshcut.commits.replication.log_copier import LogCopier
from meshcut.commits.replication.survivors import Known, Survivors
from meshcut.commits.storages.directories import ROSTER_FILE
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import run_of, small_schema, write_step
from tests.support.needs import needs_etcd

pytestmark = [needs_etcd, pytest.mark.processes]
SECRET = rpc.Secret.generate()
NAMES = "a1", "a2", "b1", "b2"
"""A machine's letter is its rack."""
numbers = itertools.count()


def restore(found, step=None):
    return restoration.restore(commits.storage_of(found.run_dir, found.etcd), found, step)


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with TrialCluster(tmp_path_factory.mktemp("etcd"), size=1) as cluster:
        yield cluster


class Racks:
    """A leader, and four machines with a copy service each."""

    def __init__(self, root, etcd):
        self.root, self._etcd, self.services, self.step = root, etcd, {}, 0
        self.storage = self.new_storage()

    def new_storage(self):
        return commits.storage_of(self.root / "desk", self._etcd.settings(0, name=f"run{next(numbers)}"))

    async def begin(self):
        self.lead(self.storage)
        self.log.record_run(run_of(small_schema()))
        for name in NAMES:
            await self.boot(name)
        self.place()
        return self

    def lead(self, storage):
        self.storage, self.log = storage, storage.open_log()
        self.log.begin_generation("leader")
        self.copier = LogCopier(storage, self.log.run_id, Lines(SECRET))

    async def boot(self, name):
        (shards := Shards(self.root / name)).owner = self.log.identity
        shards.claim()
        shards.log_copy.enroll(self.log.run_id, name)
        self.services[name] = await CopyService.start(shards, SECRET, name, rpc.Address())

    def stop(self, *names, destroys=False):
        for name in names:
            self.services.pop(name).close()
            if destroys:
                shutil.rmtree(self.root / name)

    def place(self, names=NAMES):
        machines = (Machine(name, self.services[name].address, (at,), name[0]) for at, name in enumerate(names))
        self.log.record_placement(Placement(tuple(machines)))
        self.copier.place(self.log.placement)

    def tell_of_spares(self):
        present = [Machine(name, service.address, (), name[0]) for name, service in self.services.items()]
        self.log.record_roster(present)
        self.copier.include(present)

    async def commit(self, **kept):
        """Returns why the commit is not confirmed, or None."""
        self.step += 1
        self.log.commit(self.step, [self.step] * 4, **kept)
        self.copier.offer(self.log.extent, self.log.recent_writes)
        shortfall = await self.copier.confirm()
        await self.copier.settle()
        return shortfall and shortfall.reason

    async def survivors(self, use, storage=None, names=None):
        def run():
            servers = [self.services[name].address for name in names or self.services]
            found = Survivors(storage or self.new_storage(), SECRET, servers, Known(self.log.run_id))
            with contextlib.closing(found):
                return use(found)

        return await asyncio.to_thread(run)

    def rows(self, name, query, *values):
        with contextlib.closing(sqlite3.connect(self.root / name / FILE_NAME)) as database, database:
            return database.execute(query, values).fetchall()


@pytest.fixture
def play(tmp_path, etcd):
    async def main(story):
        await story(await Racks(tmp_path, etcd).begin())

    return lambda story: asyncio.run(main(story))


def test_a_commit_is_confirmed_only_by_two_domains(play):
    async def story(racks):
        racks.stop("a1", "b1")
        assert await racks.commit() is None
        racks.stop("b2")
        assert "the copy of the commit log on b1 gives no answer" in await racks.commit()

    play(story)


@pytest.mark.parametrize("is_same_etcd", [False, True])
def test_the_old_logs_leader_confirms_and_deletes_nothing_after_a_restoration(play, is_same_etcd):
    """Rack a is only cut off, and has the old etcd. Its leader then reaches everybody again."""

    async def story(racks):
        await racks.commit(keep=1)
        write_step(disk := Shards(racks.root / "b1"), small_schema(), save := racks.log.latest.save)
        storage = racks.storage if is_same_etcd else None
        restored = await racks.survivors(restore, storage, ["b1", "b2"])
        assert restored.latest.save == save and restored.generation > JUMP
        if is_same_etcd:
            with pytest.raises(commits.Fenced):
                await racks.commit(keep=1)
        else:
            assert "has been restored since" in await racks.commit(keep=1)
            disk.collect(racks.log.retained)
        assert disk.saves() == [save]

    play(story)


def test_a_commit_is_kept_until_its_successor_is_confirmed(play):
    async def story(racks):
        await racks.commit(keep=1)
        write_step(disk := Shards(racks.root / "b1"), small_schema(), save := racks.log.latest.save)
        racks.log.commit(2, [1] * 4, keep=1)
        disk.collect(replace(racks.log.retained, is_confirmed=False))
        assert disk.saves() == [save] and not disk.log_extent().committed
        disk.collect(racks.log.retained)
        assert not disk.saves()

    play(story)


@pytest.mark.parametrize("unheard", ["b2", "spare"])
def test_nothing_is_sealed_or_restored_while_a_second_domain_may_have_a_later_commit(play, unheard):
    async def story(racks):
        racks.storage.write_file(ROSTER_FILE, json.dumps({unheard: "b", "dismissed": ""}).encode())
        await racks.commit()
        racks.stop("a1", "a2", *{unheard} & {*NAMES})
        with pytest.raises(commits.Unreachable, match=f"may be on a1, a2, {unheard},"):
            await racks.survivors(restore)
        assert not Shards(racks.root / "b1").show_log(ShowLog(racks.log.run_id)).sealed
        assert (await racks.survivors(lambda found: restore(found, step=1))).latest.step == 1

    play(story)


def test_damaged_copies_make_up_for_each_other_and_are_mended(play):
    async def story(racks):
        await racks.commit()
        racks.rows("b1", "UPDATE entries SET data = 'decayed' WHERE at = ?", racks.log.latest_at)
        racks.rows("b2", "DELETE FROM entries WHERE at = 1")
        (racks.root / "a1" / FILE_NAME).write_bytes(b"garbage" * 1000)
        assert await racks.survivors(
            lambda found: restoration.require_certain(found, None).checkpoint().commit.step, None, ["b1", "b2"]
        )
        racks.place()
        for _ in range(2):
            assert await racks.commit() is None
        for name in NAMES:
            log = await racks.survivors(Survivors.open_log, names=[name])
            assert log.checkpoint() == racks.log.checkpoint()

    play(story)


def test_a_log_that_has_gone_back_does_not_overwrite_the_copies(play):
    async def story(racks):
        for _ in range(3):
            await racks.commit()
        earlier = racks.new_storage()
        earlier.refill(racks.storage.read_entries(0, racks.log.latest_at - 1), {})
        racks.lead(earlier)
        for _ in range(3):
            racks.place(random.sample(NAMES, 4))
            racks.log.record_heartbeat()
            racks.copier.offer(racks.log.extent, racks.log.recent_writes)
            await racks.copier.settle()
        assert (await racks.survivors(Survivors.open_log)).latest.step == 3

    play(story)


def test_a_copy_stays_small_and_a_late_machine_catches_up_with_a_compacted_log(play):
    async def story(racks):
        racks.place(NAMES[:3])
        for _ in range(200):
            await racks.commit(older=2, keep_every=70)
        racks.place()
        await racks.commit(older=2, keep_every=70)
        assert all(racks.rows(name, "SELECT count(*) FROM entries")[0][0] < 100 for name in NAMES)
        for name in "b1", "b2":
            assert (await racks.survivors(Survivors.open_log, names=[name])).commits == racks.log.commits

    play(story)


@pytest.mark.parametrize("seed", range(6))
def test_no_confirmed_commit_is_lost_however_often_a_rack_and_etcd_are(play, seed):
    chooser = random.Random(seed)

    async def story(racks):
        last_save = Save(0, 0)
        for _ in range(3):
            racks.tell_of_spares()
            for _ in range(chooser.randrange(1, 50)):
                if chooser.random() < 0.2:
                    racks.log.begin_generation("leader")
                    racks.place([*chooser.sample(NAMES[:2], chooser.randint(1, 2)), chooser.choice(NAMES[2:])])
                assert await racks.commit(older=2, keep_every=20) is None
            kept, lost = racks.log.commits, chooser.choice([NAMES[:2], NAMES[2:]])
            assert kept[-1].save > last_save
            racks.log.commit(racks.step + 1, [1] * 4)  # Its leader dies before it has sent this one.
            racks.stop(*lost, destroys=chooser.random() < 0.7)
            await racks.survivors(restore, storage := racks.new_storage())
            racks.lead(storage)
            assert racks.log.commits == kept and all(racks.log.checkpoint(commit.step) for commit in kept)
            for name in lost:
                await racks.boot(name)
            racks.place()
            last_save = kept[-1].save

    play(story)
