"""A commit log in a real etcd, which must stay small, lose nothing that is kept, and go on fencing."""

import base64
import os
import random
import shutil
import subprocess
from unittest import mock

import pytest

from meshcut.commits import CommitLog, Damaged, Fenced, Machine, Nan, Placement, open_log
from meshcut.commits.etcd.client import EtcdCluster, EtcdLog
from meshcut.commits.log import compaction
from meshcut.commits.records import Recheck
from meshcut.deploy.etcd import snapshots, wal
from meshcut.deploy.etcd.data_dir import DataDir
from meshcut.deploy.etcd.members import has_majority
from meshcut.rpc import Address
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import flip_byte, run_of, small_schema, start_run
from tests.commits.test_etcd import CHECKSUMS, commit_what_only_member_1_keeps, steps
from tests.commits.test_etcd_recovery import decide, flip_in_every_copy, supervised
from tests.runtime.commands import eventually
from tests.support.needs import needs_etcd

pytestmark = needs_etcd


@pytest.fixture(scope="module")
def lone_member(tmp_path_factory):
    with TrialCluster(tmp_path_factory.mktemp("etcd"), size=1) as cluster:
        yield cluster


@pytest.fixture
def etcd(lone_member, request, monkeypatch):
    monkeypatch.setattr(compaction, "TAIL_ENTRIES", 3)
    monkeypatch.setattr(compaction, "SWEPT_ENTRIES", 20)
    return lone_member.settings(0, name=request.node.name)


def commit_more(log, count, **retention):
    for _ in range(count):
        log.commit(log.latest.step + 1 if log.latest else 1, CHECKSUMS, **retention)


def entries_in(etcd):
    return EtcdLog(etcd)._from(0, count_only=True).count


@pytest.mark.parametrize("keep_every", [None, 1], ids=["its last entry is gone", "its last entry is kept"])
def test_a_leader_that_has_slept_through_a_compaction_is_fenced(etcd, tmp_path, keep_every):
    old = start_run(tmp_path, small_schema(), etcd=etcd)
    commit_more(old, 1, keep_every=keep_every)
    new = open_log(tmp_path, etcd)
    new.begin_generation("new")
    commit_more(new, 30)
    store, wanted = EtcdLog(etcd), old.extent.length
    for act in (old.confirm_lead, lambda: old.commit(2, CHECKSUMS), lambda: old.begin_generation("old")) * 2:
        with pytest.raises(Fenced):
            act()
    assert not store.create(wanted, b"a request that was held up") and store.read(wanted) is None
    store.compact(2, [])  # One that arrives late does not lower the floor.
    assert not store.create(wanted, b"") and steps(tmp_path, etcd) == [1] * bool(keep_every) + [30, 31]


def test_a_reader_or_a_rival_that_has_fallen_behind_catches_up(etcd, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=etcd)
    commit_more(log, 3)
    reader, view, rival = open_log(tmp_path, etcd), open_log(tmp_path, etcd).as_rechecked(), open_log(tmp_path, etcd)
    commit_more(log, 4)
    log.record_recheck(Recheck(1), holds_latest=True)
    commit_more(log, 23)
    assert [commit.step for commit in reader.commits] == [7, 29, 30]
    assert [commit.step for commit in view.commits] == [29, 30]
    assert rival.begin_generation("rival") == 2 and rival.latest.step == 30


@pytest.mark.parametrize("seed", range(4))
def test_a_compacted_log_answers_as_a_whole_one_does(etcd, tmp_path, seed):
    def play(run_dir, **options):
        rng, log, proposals = random.Random(seed), start_run(run_dir, small_schema(), **options), []
        for turn in range(12):
            retention = {"keep": rng.choice((1, 2, 9)), "older": rng.choice((0, 3)), "keep_every": rng.choice((0, 11))}
            commit_more(log, rng.randint(1, 14), **retention)
            match rng.randrange(5):
                case 0:
                    log.record_placement(Placement((Machine(f"m{turn}", Address(), (0,)),)))
                case 1:
                    log.record_nan(Nan(log.latest.step + 1, "w"))
                case 2:
                    log.record_recheck(Recheck(log.generation), holds_latest=rng.random() < 0.7)
                case 3:
                    log.begin_generation("leader")
                    log.record_run(run_of(small_schema(), b"plan %d" % turn), rng.choice(log.commits).step)
                    log.roll_back()
                    proposals += filter(None, [log.proposal_at])
            fresh = open_log(run_dir, **options)
            kept = [fresh.checkpoint(commit.step) for commit in fresh.commits]
            yield [(each.commit, each.schema, each.written, each.current, each.former) for each in kept]
            yield fresh.run, fresh.recheck, fresh.extent, bool(fresh.started_at), list(map(fresh.stage_of, proposals))

    assert list(play(tmp_path / "compacted", etcd=etcd)) == list(play(tmp_path / "whole"))
    assert entries_in(etcd) < 0.7 * open_log(tmp_path / "whole").extent.length


def test_a_long_log_shrinks_and_a_lost_record_below_the_floor_is_still_damage(etcd, tmp_path):
    log = start_run(tmp_path, small_schema(), etcd=etcd)
    with mock.patch.object(CommitLog, "_compact"):
        commit_more(log, 100)
    retired = log.latest.save
    commit_more(log, 30)
    assert entries_in(etcd) < 12 and open_log(tmp_path, etcd).retired_checkpoint(retired) is None
    EtcdCluster(etcd).call("/kv/deleterange", {"key": base64.b64encode(EtcdLog(etcd)._key(1)).decode()})
    with pytest.raises(Damaged, match="entry 1,"):
        open_log(tmp_path, etcd).checkpoint()
    commit_more(log, 30)
    assert open_log(tmp_path, etcd).checkpoint().commit.step == 160


@pytest.fixture
def aged(tmp_path, monkeypatch):
    """Three members that have each taken a snapshot, and stored their files beside it."""
    with monkeypatch.context() as patch:
        patch.setattr("meshcut.deploy.etcd.members.ENTRIES_PER_SNAPSHOT", 40)
        trial = TrialCluster(tmp_path)
    with trial as cluster:
        commit_more(start_run(tmp_path / "aged", small_schema(), etcd=cluster.settings(name="aged")), 40)
        for index in range(3):
            eventually(lambda index=index: wal.snapshot_end(cluster.data_dir(index)).exists)
            snapshots.keep_up(EtcdCluster(cluster.settings(index)), cluster.data_dir(index))
        yield cluster


def assert_all_have(cluster, expected, name="aged"):
    cluster.wait_for(0, 1, 2)
    assert [steps(cluster.root / name, cluster.settings(index, name=name)) for index in range(3)] == [expected] * 3


def test_damaged_databases_are_built_again_after_a_snapshot_and_a_rejoin_leaves_nothing_behind(aged):
    history = wal.history_id(aged.data_dir(0))
    aged.kill(0, 1, 2)
    for index in range(3):
        flip_in_every_copy(aged.data_dir(index) / "member" / "snap" / "db", rb"aged/log/000000041")
    with supervised(aged, 0, 1, 2):
        assert_all_have(aged, [39, 40])
        eventually(lambda: all(os.listdir(aged.data_dir(index)) == ["member"] for index in range(3)))
    assert sorted(wal.history_id(aged.data_dir(index)) for index in range(3)) == [0, history, history]
    for index, address in enumerate(aged.members.addresses):
        end = DataDir(aged.data_dir(index)).log_end()
        assert (end.history, end.voters) == (history, 3) and not wal.is_damaged(aged.data_dir(index))
        assert wal.writer_url(aged.data_dir(index)) == aged.members._peer_url(address)


def test_an_old_disk_and_a_lagging_member_cannot_outvote_a_commit_after_a_snapshot(aged, tmp_path):
    commit_what_only_member_1_keeps(aged, tmp_path)
    with supervised(aged, 0, 2):
        me, waiting = aged.members.addresses[1], set(aged.members.addresses[::2])
        eventually(lambda: set(aged.members._ends_of_others(me)) & waiting)
        assert not has_majority(aged.members.client(waiting))
        with supervised(aged, 1):
            assert_all_have(aged, [1, 2], name="run")


def test_one_member_rebuilds_the_cluster_from_its_snapshot(aged):
    aged.kill(0, 1, 2)
    shutil.rmtree(aged.data_dir(1))
    DataDir(aged.data_dir(2)).begin_rejoin()
    aged.processes[0] = subprocess.Popen(decide(aged, wal.NO_LOG, wal.GIVEN_UP), stderr=subprocess.DEVNULL)
    aged.wait_for(0)
    open_log(aged.root / "aged", aged.settings(0, name="aged")).begin_generation("alone")
    assert wal.count_voters(aged.data_dir(0)) == 1
    with supervised(aged, 1, 2):
        assert_all_have(aged, [39, 40])
        eventually(lambda: not DataDir(aged.data_dir(1)).is_rejoining())
    joined = aged.data_dir(1)
    assert not wal.is_damaged(joined) and not snapshots.is_damaged(joined)
    flip_byte(wal.snapshot_files(joined)[-1], 100)
    flip_byte(next(joined.glob("member/*.database")), 100)
    assert wal.is_damaged(joined) and snapshots.is_damaged(joined)
