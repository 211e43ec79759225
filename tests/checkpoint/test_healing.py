"""An agent's Healer, with real copy services and a stand-in for the coordinator."""

import shutil

import pytest

from meshcut import rpc
from meshcut.checkpoint import CommitLog, Save, retries
from meshcut.checkpoint.failures import CopyRefused, DiskFull, UnreadableCopy
from meshcut.checkpoint.shards.shard_file import NO_FILE
from meshcut.checkpoint.shards.shards import LocalCopy
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.protocol import Timing
from meshcut.runtime.protocol import events as s
from meshcut.runtime.services import healing
from tests.checkpoint.support import blocks_of, flip_byte, state_at
from tests.checkpoint.test_copies import SCHEMA, Machines, on_machines


async def two_commits(machines: Machines, monkeypatch) -> tuple[healing.Healer, list[Save], list[int]]:
    """Returns the healer of machine 1, the two saves, and a list that grows with each question to the coordinator."""
    commit, asked = CommitLog.commit, []
    monkeypatch.setattr(CommitLog, "commit", lambda log, step, checksums, keep: commit(log, step, checksums, None))

    async def ask(coordinator: int) -> list[KeptCommit]:
        asked.append(coordinator)
        if len(asked) == 1:
            raise rpc.ChannelClosed("the first question is lost")
        return [KeptCommit(*each) for each in machines.log.intact_commits()]

    healer = healing.Healer(machines.services[1], machines.shards[1], ask, Timing(heartbeat_s=0.01))
    return healer, [await machines.commit(step) for step in (1, 2)], asked


def order_of(machines: Machines) -> s.Heal:
    return s.Heal(machines.log.checkpoint(), machines.log.generation, 0)


@on_machines
async def test_an_older_commit_is_read_to_its_end_and_repaired(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    path = machines.shards[1].path(older, 0)
    flip_byte(path, 300_000)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert path.read_bytes() == machines.shards[0].path(older, 0).read_bytes()
    path.unlink()
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert path.exists()


@on_machines
async def test_a_disk_that_is_emptied_under_a_running_agent_is_filled_before_the_next_save(machines, monkeypatch):
    healer, saves, asked = await two_commits(machines, monkeypatch)
    order = s.Replicate(machines.log.placement, Save(1, 3), {})
    await healer.restore_vanished(order, SCHEMA)
    assert not asked
    shutil.rmtree(machines.shards[1].run_dir)
    await healer.restore_vanished(order, SCHEMA)
    assert [machines.holders(save, rank) for save in saves for rank in (0, 1)] == [[0, 1], [1, 2]] * 2


@on_machines
async def test_a_peers_copy_that_vanishes_alone_before_any_check_is_restored(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[1].path(older, 0).unlink()
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA)
    assert machines.holders(older, 0) == [0, 1]


def fill(machines: Machines, monkeypatch, *indices: int) -> None:
    def refuse(*_) -> None:
        raise DiskFull("The disk is full.")

    for index in indices:
        monkeypatch.setattr(machines.shards[index], "put", refuse)


@on_machines
async def test_a_full_disk_needs_no_copies_that_the_next_machine_has_taken(machines, monkeypatch):
    fill(machines, monkeypatch, 1)
    checksum = machines.shards[0].write(SCHEMA, Save(1, 1), 0, blocks_of(SCHEMA, state_at(SCHEMA, 1), 0))
    await machines.services[0].replicate(machines.log.placement, Save(1, 1), {0: checksum})
    machines.log.commit(1, [checksum, NO_FILE, NO_FILE, NO_FILE])
    fill(machines, monkeypatch, 0, 2, 3)
    assert await machines.services[1].heal(machines.log.checkpoint()) == []
    flip_byte(machines.shards[2].path(Save(1, 1), 0), 300_000)
    with pytest.raises(CopyRefused, match="on 1 of 2 machines"):
        await machines.services[1].heal(machines.log.checkpoint())


@on_machines
async def test_copies_that_a_disk_refuses_are_restored_on_the_next_machines_which_then_keep_them(machines, monkeypatch):
    healer, saves, _ = await two_commits(machines, monkeypatch)
    shutil.rmtree(machines.shards[1].run_dir)
    fill(machines, monkeypatch, 1)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert [machines.holders(save, rank) for save in saves for rank in (0, 1)] == [[0, 2], [2, 3]] * 2
    machines.shards[3].path(saves[1], 1).unlink()
    assert await machines.services[3].heal(machines.log.checkpoint()) == []
    assert machines.holders(saves[1], 1) == [2, 3]
    machines.shards[3].path(saves[1], 1).unlink()
    fill(machines, monkeypatch, 0, 3)
    assert (await healer.heal(order_of(machines))).is_own_fault


@on_machines
async def test_a_copy_that_is_cut_short_under_a_running_agent_is_restored(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[1].path(older, 0).write_bytes(b"")
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA)
    assert machines.shards[1].path(older, 0).read_bytes() == machines.shards[0].path(older, 0).read_bytes()


@on_machines
async def test_saves_wait_for_a_working_machine_but_not_for_one_outside_the_mesh(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[1].path(older, 1).unlink()
    machines.services[2].close()
    assert "m2 does not answer" in (await healer.heal(order_of(machines))).error
    del machines.services[2]
    machines.place()
    assert await healer.heal(order_of(machines)) == s.Healed(1)


@on_machines
async def test_a_bad_sector_in_the_only_copy_of_an_older_commit_does_not_stop_the_saves(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[0].path(older, 0).unlink()
    size = LocalCopy.size

    def failing_size(copy: LocalCopy) -> int:
        if copy.path == machines.shards[1].path(older, 0):
            raise UnreadableCopy("cannot be read: Input/output error")
        return size(copy)

    monkeypatch.setattr(LocalCopy, "size", failing_size)
    monkeypatch.setattr(retries, "RETRY_DELAYS_S", ())
    monkeypatch.setattr(healing, "UNREADABLE_PATIENCE_S", 0.1)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
