"""An agent's Healer, with real copy services and a stand-in for the coordinator."""

import asyncio
import shutil
import threading
from unittest import mock

import pytest
from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits import CommitLog, CopyService, Save, Shards, read_saved, retries
from meshcut.commits.failures import CopyRefused, DiskFull, UnreadableCopy
from meshcut.commits.shards.shard_file import NO_FILE
from meshcut.commits.shards.shards import LocalCopy
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.protocol import Timing
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import Preparation
from meshcut.runtime.services import healing
from tests.commits.support import blocks_of, flip_byte, state_at
from tests.commits.test_copies import SCHEMA, SECRET, Machines, on_machines


async def two_commits(machines: Machines, monkeypatch) -> tuple[healing.Healer, list[Save], list[int]]:
    """Returns the healer of machine 1, the two saves, and a list that grows with each question to the coordinator."""
    commit, asked = CommitLog.commit, []
    monkeypatch.setattr(CommitLog, "commit", lambda log, step, checksums, keep: commit(log, step, checksums, None))

    async def ask(coordinator: int) -> list[KeptCommit]:
        asked.append(coordinator)
        if len(asked) == 1:
            raise rpc.ChannelClosed("the first question is lost")
        return [KeptCommit(*each) for each in machines.log.commits_to_keep()]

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
    await healer.restore_vanished(order, SCHEMA, lambda: None)
    assert not asked
    shutil.rmtree(machines.shards[1].run_dir)
    await healer.restore_vanished(order, SCHEMA, lambda: None)
    assert [machines.holders(save, rank) for save in saves for rank in (0, 1)] == [[0, 1], [1, 2]] * 2


@on_machines
async def test_a_peers_copy_that_vanishes_alone_before_any_check_is_restored(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[1].path(older, 0).unlink()
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA, lambda: None)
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
    assert await machines.heal(1) == []
    flip_byte(machines.shards[2].path(Save(1, 1), 0), 300_000)
    with pytest.raises(CopyRefused, match="in 1 of 2 failure domains"):
        await machines.heal(1)


@on_machines
async def test_copies_that_a_disk_refuses_are_restored_on_the_next_machines_which_then_keep_them(machines, monkeypatch):
    healer, saves, _ = await two_commits(machines, monkeypatch)
    shutil.rmtree(machines.shards[1].run_dir)
    fill(machines, monkeypatch, 1)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert [machines.holders(save, rank) for save in saves for rank in (0, 1)] == [[0, 2], [2, 3]] * 2
    machines.shards[3].path(saves[1], 1).unlink()
    assert await machines.heal(3) == []
    assert machines.holders(saves[1], 1) == [2, 3]
    machines.shards[3].path(saves[1], 1).unlink()
    fill(machines, monkeypatch, 0, 3)
    assert (await healer.heal(order_of(machines))).is_own_fault


@on_machines
async def test_a_copy_that_is_cut_short_under_a_running_agent_is_restored(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    machines.shards[1].path(older, 0).write_bytes(b"")
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA, lambda: None)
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
        if copy == machines.shards[1].local_copy(older, 0):
            raise UnreadableCopy("cannot be read: Input/output error")
        return size(copy)

    monkeypatch.setattr(LocalCopy, "size", failing_size)
    monkeypatch.setattr(retries, "RETRY_DELAYS_S", ())
    monkeypatch.setattr(healing, "UNREADABLE_PATIENCE_S", 0.1)
    assert await healer.heal(order_of(machines)) == s.Healed(1)


@on_machines
async def test_a_change_to_an_older_commits_data_is_repaired_in_a_later_generation_too(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    await healer.heal(order_of(machines))
    flip_byte(path := machines.shards[1].path(older, 0), 300_000)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert path.read_bytes() == machines.shards[0].path(older, 0).read_bytes()


@on_machines
async def test_an_older_copy_that_decays_with_no_change_to_its_times_is_repaired(machines, monkeypatch):
    healer, (older, _), _ = await two_commits(machines, monkeypatch)
    await healer.heal(order_of(machines))
    service, stamps = machines.services[1], dict(machines.services[1].stored)
    monkeypatch.setattr(service, "_stamp", lambda *shard: stamps[shard])
    monkeypatch.setattr(healing, "SCRUB_REST_S", 0.01)
    paths = [machines.shards[1].path(older, rank) for rank in (0, 1)]
    flip_byte(paths[0], 300_000)  # This is in the data of another machine's shard, and the next in its own header.
    flip_byte(paths[1], 20)
    scrubbing = asyncio.create_task(healer.keep_scrubbing())
    async with asyncio.timeout(60):
        while service.changed(stamps) != {(older, 0), (older, 1)}:
            await asyncio.sleep(0.01)
    scrubbing.cancel()
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA, lambda: None)
    for rank, path in enumerate(paths):
        assert path.read_bytes() == machines.shards[2 * rank].path(older, rank).read_bytes()


@on_machines
async def test_a_partners_copy_of_a_base_that_decays_is_repaired_by_the_next_save(machines, monkeypatch):
    healer, (_, base), asked = await two_commits(machines, monkeypatch)
    monkeypatch.undo()
    machines.log.commit(3, [NO_FILE] * 4, keep=1, bases=(machines.log.latest,))
    healer.retained, order = machines.log.retained, s.Replicate(machines.log.placement, Save(1, 4), {})
    service, path = machines.services[1], machines.shards[1].path(base, 0)
    for offset in None, 600_000, 5000:
        if offset:
            flip_byte(path, offset)
            service.stored[base, 0] = service._stamp(base, 0)
        await healer.restore_vanished(order, SCHEMA, lambda: None)
        assert path.read_bytes() == machines.shards[0].path(base, 0).read_bytes() and bool(asked) == bool(offset)


@on_machines
async def test_healing_reads_only_the_older_copies_that_were_lost_and_several_commits_at_a_time(machines, monkeypatch):
    healer, saves, _ = await two_commits(machines, monkeypatch)
    saves += [await machines.commit(step) for step in (3, 4, 5)]
    lost, repaired, together = [(save, 0) for save in saves[:3]], [], threading.Barrier(3, timeout=30)
    repair = CopyService._repair

    def watched_repair(service, checkpoint, rank, *others) -> str:
        if checkpoint.commit.save != saves[-1]:
            repaired.append((checkpoint.commit.save, rank))
            together.wait()
        return repair(service, checkpoint, rank, *others)

    monkeypatch.setattr(CopyService, "_repair", watched_repair)
    for shard in lost:
        machines.shards[1].path(*shard).unlink()
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    assert sorted(repaired) == lost and all(machines.holders(*shard) == [0, 1] for shard in lost)


@on_machines
async def test_an_export_finds_a_commit_that_was_healed_onto_machines_which_have_since_left(machines, monkeypatch):
    _, (older, _), _ = await two_commits(machines, monkeypatch)
    for name in ("healed", "empty"):
        for index in (0, 1):
            shards = Shards(machines.log_dir.parent / f"{name}{index}")
            if name == "healed":
                machines.shards[index].run_dir.rename(shards.run_dir)
            machines.services[index] = await CopyService.start(shards, SECRET, f"{name}{index}", rpc.Address())
        machines.place()
    await machines.export(older.step)


@on_machines
async def test_the_base_of_a_commit_is_healed_and_pinned_after_its_own_commit_is_retired(machines, _):
    async def ask(_: int) -> list[KeptCommit]:
        return [KeptCommit(*each) for each in machines.log.commits_to_keep()]

    base = await machines.commit(1)
    machines.log.commit(2, [NO_FILE] * 4, keep=1, bases=(machines.log.latest,))
    healer = healing.Healer(machines.services[1], machines.shards[1], ask, Timing())
    healer.retained = machines.log.retained
    shutil.rmtree(machines.shards[1].run_dir)
    assert await healer.heal(order_of(machines)) == s.Healed(1)
    flip_byte(machines.shards[1].path(base, 0), 300_000)
    await healer.restore_vanished(s.Replicate(machines.log.placement, Save(1, 3), {}), SCHEMA, lambda: None)
    for index in (0, 2):
        shutil.rmtree(machines.shards[index].run_dir)

    reading = read_saved(machines.log_dir, secret=SECRET)
    reader = await asyncio.to_thread(reading.__enter__)
    await machines.commit(3)
    for shards in machines.shards:
        shards.collect(machines.log.retained)
    assert (await asyncio.to_thread(reader.read_whole, "w")).tobytes() == state_at(SCHEMA, 1)["w"].tobytes()
    reading.__exit__(None, None, None)


def test_a_save_looks_at_a_bounded_number_of_files():
    stored = {(Save(1, step), rank): "stamp" for step in range(1000) for rank in (0, 3)}
    healer = healing.Healer(mock.Mock(stored=stored, decayed=[decayed := (Save(1, 7), 3)]), None, None, Timing())
    turns = [healer._due_shards() for _ in range(25)]
    assert decayed in turns[0] and all(len(turn) < 100 and (Save(1, 999), 0) in turn for turn in turns)
    assert {shard for turn in turns for shard in turn} == stored.keys()


@on_machines
async def test_a_spare_that_prepares_for_a_move_fetches_only_the_bases(machines, monkeypatch):
    healer, (base, latest), _ = await two_commits(machines, monkeypatch)
    shutil.rmtree(machines.shards[1].run_dir)
    healer.retained = replace(machines.log.retained, latest_bases=(base,))
    await healer.fetch_bases(s.FetchBases(Preparation((1, 1), machines.log.placement, ()), 0), SCHEMA)
    assert [machines.holders(save, rank) for save in (base, latest) for rank in (0, 1)] == [[0, 1], [1, 2], [0], [2]]
