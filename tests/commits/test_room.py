"""The room on real disks: reserving it, giving up surplus copies, and leaving transfers that are not wanted."""

import asyncio
import contextlib
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut.commits import Disk, Identity, Machine, Placement, Save, SaveFailed, Shards, UncachedDisk
from meshcut.commits.disk import Content
from meshcut.commits.failures import BadCopy, DiskFull
from meshcut.commits.replication.surplus import Deletions
from meshcut.commits.shards import log_room
from meshcut.commits.shards.peers import Peers, Pull, RemoteCopy
from meshcut.rpc import Address
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.train import preview
from meshcut.runtime.protocol.coordinator.room import find_lack
from meshcut.runtime.protocol.events import MeasureRoom
from meshcut.runtime.services.room import LocalRoom
from meshcut.system import transfers
from tests.commits.support import flip_byte, save_step, small_schema, start_run, write_step
from tests.commits.test_copies import SECRET, Machines, on_machines
from tests.commits.test_hand_over import leave
from tests.commits.test_streams import SAVE, write_large


async def make_way(machines: Machines, index: int, monkeypatch) -> None:
    async def kept(_) -> list[KeptCommit]:
        return [KeptCommit(*each) for each in machines.log.commits_to_keep()]

    log, service = machines.log, SimpleNamespace(spawn=asyncio.create_task, feed=lambda _: None)
    monkeypatch.setattr(machines.shards[index].store, "free_bytes", lambda: 0)
    with ThreadPoolExecutor(1) as cleanup:
        room = LocalRoom(machines.services[index], machines.shards[index], cleanup, kept, service)
        room.take(MeasureRoom(log.generation, log.retained, (), log.placement), log.placement.machines[index])
        await room.made_way()
        room._tending.result()


@on_machines
async def test_a_surplus_copy_goes_only_once_its_holders_have_intact_ones(machines, monkeypatch):
    save = await machines.commit(1)
    intact = machines.shards[1].path(save, 1).read_bytes()
    assert await leave(machines, 1, [0, 2, 3]) == ""
    (extra,) = set(machines.holders(save, 1)) - {1, 2}
    await make_way(machines, extra, monkeypatch)
    assert extra in machines.holders(save, 1), "a machine that is leaving vouches for nothing"

    machines.services[1].is_leaving = False
    for holder in (1, 2):
        flip_byte(machines.shards[holder].path(save, 1), 300_000)
    for index in range(4):
        await make_way(machines, index, monkeypatch)
    assert [machines.holders(save, rank) for rank in range(4)] == [[0, 1], [1, 2], [2, 3], [0, 3]]
    assert [machines.shards[holder].path(save, 1).read_bytes() for holder in (1, 2)] == [intact] * 2


@on_machines
async def test_a_copy_is_not_given_up_for_itself_in_a_directory_that_a_holder_shares(machines, monkeypatch):
    save = await machines.commit(1)
    machines.services[3].close()
    machines.shards[3] = Shards(machines.shards[1].run_dir)
    machines.services[3] = await machines.serve(3)
    await make_way(machines, 3, monkeypatch)
    assert machines.shards[1].ranks(save) == [0, 1]


def test_a_machine_that_has_vouched_for_a_copy_meanwhile_keeps_it():
    deletions, shard = Deletions(), (SAVE, 0)
    assert not deletions.carry_out(shard, lambda: deletions.withdraw(shard) or True, pytest.fail)
    assert not deletions.carry_out(shard, lambda: False, pytest.fail)
    assert deletions.carry_out(shard, lambda: True, lambda: True)


def test_a_file_takes_its_room_before_its_first_byte(tmp_path):
    def parts():
        (draft,) = (tmp_path / "shards").glob("*/.*")
        assert draft.stat().st_blocks * 512 >= 1 << 20
        yield bytes(1 << 20)
        yield b"end"

    (shards := Shards(tmp_path, UncachedDisk())).put(SAVE, 0, Content(1 << 20, parts()))
    assert shards.path(SAVE, 0).read_bytes() == bytes(1 << 20) + b"end"


@on_machines
async def test_a_full_disk_refuses_a_copy_before_it_is_sent(machines, monkeypatch):
    def reserve(file, size):
        assert size > 10_000_000
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    checksums = write_large(machines)
    monkeypatch.setattr(machines.shards[0].store, "read_into", pytest.fail)
    for shards in machines.shards[1:]:
        monkeypatch.setattr(shards._disk, "reserve", reserve)
    with pytest.raises(SaveFailed, match="No space left"):
        await machines.services[0].replicate(machines.log.placement, SAVE, checksums)


@on_machines
async def test_a_write_a_restore_and_a_copy_can_each_be_left(machines, _):
    def assert_is_left(work):
        before = transfers.advances()
        with pytest.raises(transfers.CalledOff), transfers.watched(lambda: False):
            work()
        assert transfers.advances() > before

    await asyncio.to_thread(assert_is_left, lambda: write_large(machines))
    assert not list(machines.shards[0].path(SAVE, 0).parent.iterdir())
    checksum, source = write_large(machines)[0], machines.log.placement.machines[0]
    await asyncio.to_thread(assert_is_left, machines.shards[0].open(SAVE, 0, checksum).verify)
    with contextlib.closing(Peers(SECRET)) as others:
        pull, size = Pull(SAVE, 0, checksum, source), machines.shards[0].path(SAVE, 0).stat().st_size
        remote = RemoteCopy(others, source, SAVE, 0)
        await asyncio.to_thread(assert_is_left, lambda: remote.read_into(0, memoryview(bytearray(size))))
        await asyncio.to_thread(assert_is_left, lambda: machines.services[1]._take(pull, others))
        assert machines.holders(SAVE, 0) == [0]
        assert await asyncio.to_thread(machines.services[1]._take, pull, others) == ""


def test_a_save_that_two_commits_have_passed_over_is_deleted_whenever_it_is_found(tmp_path):
    log, shards = start_run(tmp_path, small_schema()), Shards(tmp_path)
    save_step(log, shards, 10, keep=None)
    aborted = Save(log.generation, 20)
    log.begin_generation("leader")
    for step in (20, 30, 40):
        save_step(log, shards, step, keep=None)
    write_step(shards, small_schema(), aborted)
    Shards(tmp_path).collect(log.retained)
    assert shards.saves() == [commit.save for commit in log.commits]


def test_recent_commits_are_retired_only_down_to_what_the_flags_ask_for(tmp_path):
    log, shards = start_run(tmp_path, small_schema()), Shards(tmp_path)
    for step in range(1, 6):
        save_step(log, shards, step, keep=None)
    while log.retire_recent(keep=1, keep_every=2):
        shards.collect(log.retained)
    assert [save.step for save in shards.saves()] == [commit.step for commit in log.commits] == [2, 4, 5]


def test_a_local_disk_keeps_room_for_its_copy_of_the_log(tmp_path, monkeypatch):
    def add(*_):
        if (tmp_path / log_room.FILE_NAME).exists():
            raise BadCopy("is full")
        return "added"

    def no_room(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (shards := Shards(tmp_path)).owner = Identity("aa", 0, "", etcd_name="ours")
    shards.put(SAVE, 0, [b"shard"])
    assert (tmp_path / log_room.FILE_NAME).stat().st_size == log_room.ROOM_BYTES
    monkeypatch.setattr(shards.log_copy, "add", add)
    assert shards.keep_log(SimpleNamespace(run="aa")) == "added"
    monkeypatch.setattr(os, "posix_fallocate", no_room)
    with pytest.raises(DiskFull):
        shards.put(Save(1, 2), 0, [b"shard"])


@pytest.mark.processes
def test_a_new_run_without_the_room_to_go_on_committing_is_refused_but_frozen_leaves_count_once(tmp_path, monkeypatch):
    def step(state, x):
        return {"frozen": state["frozen"] + 0 * jnp.ones(9000), "trained": state["trained"] + x}, {}

    job = meshcut.Job({"d": 1}, lambda _: {"frozen": jnp.ones(9000), "trained": jnp.ones(1000)}, np.float32, step)
    flags = {"steps": 9, "commit_every": 1, "run_dir": tmp_path / "run", "observers": []}
    monkeypatch.setattr(Disk, "free_bytes", lambda *_: 56_000)
    with pytest.raises(meshcut.BadInput, match=r"has room for 56.* kB, and the run needs 60.* kB"):
        meshcut.train(job, keep=5, **flags)
    assert not (tmp_path / "run").exists()
    assert meshcut.train(job, keep=4, **flags).committed_step == 9


@pytest.mark.processes
def test_a_launchers_trial_does_not_judge_the_room_of_the_machine_that_submits(tmp_path, monkeypatch):
    job = meshcut.Job({"d": 1}, lambda _: jnp.ones(1000), np.float32, lambda state, x: (state + x, {}))
    monkeypatch.setattr(Disk, "free_bytes", lambda *_: 100)
    trial = Training(job, {"d": 1}, 9, str(tmp_path / "run"), commit_every=1), Cluster(), print
    assert preview(*trial, workers=1)
    with pytest.raises(meshcut.BadInput, match="has room for 100 B"):
        preview(*trial)


def test_local_disks_are_judged_by_their_share_of_the_copies_unless_a_spare_can_stand_in():
    machines = tuple(Machine(f"m{rank}", Address(), (rank,), f"d{rank}") for rank in range(3))
    free = {"m0": 200, "m1": None, "m2": 199}
    assert "The disk of m2 has room for 199 B" in find_lack(Placement(machines), 300, free)
    assert find_lack(Placement(machines), 300, free | {"spare": 199})
    assert not find_lack(Placement(machines), 300, free | {"spare": 200})
    assert not find_lack(Placement(machines), 300, free | {"m2": 200})


@on_machines
async def test_healing_that_nobody_waits_for_is_no_progress(machines, _):
    await machines.commit(1)
    before = transfers.advances()
    with transfers.watched(lambda: True, is_awaited=False), machines.services[0].connect() as pool:
        await machines.services[0].heal(machines.log.checkpoint(), pool)
    assert transfers.advances() == before
    with machines.services[0].connect() as pool:
        await machines.services[0].heal(machines.log.checkpoint(), pool)
    assert transfers.advances() > before


@on_machines
async def test_a_save_that_a_reader_had_pinned_makes_way_with_no_further_commit(machines, monkeypatch):
    retired = await machines.commit(1)
    for step in (2, 3):
        await machines.commit(step)
    assert machines.log.retained.is_garbage(retired) and retired in machines.shards[0].saves()
    await make_way(machines, 0, monkeypatch)
    assert retired not in machines.shards[0].saves()
