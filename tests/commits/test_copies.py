import asyncio
import contextlib
import errno
import os
import shutil
import socket
from unittest import mock

import pytest

from meshcut import rpc
from meshcut.commits import (
    CopyService,
    Damaged,
    Disk,
    Machine,
    Placement,
    Save,
    SaveFailed,
    Schema,
    Shards,
    Unreachable,
    locks,
    read_saved,
)
from meshcut.commits.replication.hand_over import copy_reserves, held_reserves
from meshcut.commits.replication.lines import Lines
from meshcut.commits.replication.recount import Census, recount
from meshcut.commits.replication.sites import identify_directory
from meshcut.commits.shards import peers
from meshcut.commits.shards.reserves import Label
from meshcut.commits.store import FileStore
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.os.disk_watch import DiskTimer
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.events import Heal
from meshcut.runtime.protocol.messages import Status, Timing
from meshcut.runtime.services.hand_over import hand_over_all
from meshcut.runtime.services.healing import Healer
from meshcut.sharding import Mesh
from tests.commits.support import FragileDisk, assert_holds_step, blocks_of, flip_byte, leaf, start_run, state_at

SECRET = rpc.Secret.generate()
MESH = Mesh.of({"x": 4})
SCHEMA = Schema.of(MESH, [leaf(MESH, "w", (700, 1001), "float32", None, "x"), leaf(MESH, "n", (), "int32")])


class Machines:
    """Four machines with a rank each. The log is apart from all of them, as it would be in etcd."""

    async def start(self, root, copies=2):
        self.log_dir = root / "coordinator"
        self.log = start_run(self.log_dir, SCHEMA)
        self.shards = [Shards(root / f"m{index}") for index in range(4)]
        self.services = [await self.serve(index) for index in range(4)]
        self.census = Census(Lines(SECRET))
        self.place(copies)
        return self

    async def serve(self, index):
        return await CopyService.start(self.shards[index], SECRET, f"m{index}", rpc.Address())

    def place(self, copies=2, domains="abcd"):
        machines = (Machine(s.name, s.address, (rank,), domains[rank]) for rank, s in enumerate(self.services))
        self.log.record_placement(Placement(tuple(machines), copies))

    async def commit(self, step):
        save, state, checksums = Save(self.log.generation, step), state_at(SCHEMA, step), []
        for rank, (shards, service) in enumerate(zip(self.shards, self.services, strict=True)):
            checksums.append(shards.write(SCHEMA, save, rank, blocks_of(SCHEMA, state, rank)))
            await service.replicate(self.log.placement, save, {rank: checksums[-1]})
        return self.log.commit(step, checksums, keep=1).save

    async def recount(self):
        placement, commit = self.log.placement, self.log.latest
        request = peers.ShowCopies(commit.save)
        answers = self.census.ask_all(placement, request, lambda: True)
        return await asyncio.to_thread(recount, placement, commit, answers)

    async def heal(self, index):
        with self.services[index].connect() as pool:
            return await self.services[index].heal(self.log.checkpoint(), pool)

    async def export(self, step=None):
        def read():
            with read_saved(self.log_dir, step, secret=SECRET) as reader:
                assert_holds_step(reader)

        await asyncio.to_thread(read)

    def holders(self, save, rank):
        return [index for index, shards in enumerate(self.shards) if shards.path(save, rank).exists()]

    async def read_on(self, index):
        def read():
            with self.shards[index].reader(self.log.checkpoint(), SECRET) as reader:
                assert_holds_step(reader)

        await asyncio.to_thread(read)


def on_machines(test):
    """Runs an async test that takes the machines."""

    def run(tmp_path, monkeypatch):
        async def main():
            await test(await Machines().start(tmp_path), monkeypatch)

        asyncio.run(main())

    return run


@on_machines
async def test_each_shard_is_on_as_many_machines_as_asked(machines, _):
    save = await machines.commit(1)
    assert [machines.holders(save, rank) for rank in range(4)] == [[0, 1], [1, 2], [2, 3], [0, 3]]
    machines.place(copies=3)
    assert machines.holders(await machines.commit(2), 3) == [0, 1, 3]
    machines.place(copies=5)
    with pytest.raises(SaveFailed, match="in 4 of 5 failure domains"):
        await machines.commit(3)


@on_machines
async def test_a_copy_that_vanishes_before_the_commit_is_found_unless_another_machine_has_one(machines, _):
    save = await machines.commit(1)
    assert await machines.recount() is None
    elsewhere = machines.shards[2].path(save, 1).rename(machines.shards[0].path(save, 1))
    assert await machines.recount() is None
    elsewhere.unlink()
    assert await machines.recount() == (1, "shard 1 of step 1 has vanished from the disk of m2", True)


@on_machines
async def test_neither_another_ranks_shard_nor_a_damaged_header_counts_as_a_copy(machines, _):
    save = await machines.commit(1)
    path, intact = machines.shards[2].path(save, 1), machines.shards[1].path(save, 1).read_bytes()
    flipped = [intact[:at] + bytes([intact[at] ^ 1]) + intact[at + 1 :] for at in range(0, 120, 3)]
    for content in machines.shards[2].path(save, 2).read_bytes(), b"\2" + bytes(7) + b"{}", b"", *flipped:
        path.write_bytes(content)
        assert await machines.recount() == (1, "shard 1 of step 1 has vanished from the disk of m2", True)


@on_machines
async def test_neither_a_silent_machine_nor_a_short_file_counts_as_a_copy(machines, _):
    save = await machines.commit(1)
    whole = (path := machines.shards[2].path(save, 1)).read_bytes()
    for length in (0, len(whole) - 1):
        path.write_bytes(whole[:length])
        assert (await machines.recount()).is_certain
        assert machines.shards[2].find_missing(save, [0, machines.log.latest.shards[1]])
    path.write_bytes(whole)
    machines.services[2].close()
    rank, reason, is_certain = await machines.recount()
    assert (rank, is_certain) == (2, False) and "m2 does not answer" in reason


@on_machines
async def test_a_recount_dials_only_the_machines_whose_connections_have_ended(machines, _):
    await machines.commit(1)
    assert await machines.recount() is None
    machines.services[2].close()
    machines.services[2] = await CopyService.start(machines.shards[2], SECRET, "m2", machines.services[2].address)
    with mock.patch.object(rpc, "connect", wraps=rpc.connect) as connect:
        assert [await machines.recount() for _ in range(3)] == [None] * 3
    assert [call.args[0] for call in connect.call_args_list] == [machines.services[2].address]


@on_machines
async def test_two_machines_in_one_directory_count_as_one_disk(machines, _):
    machines.shards[1] = Shards(machines.shards[0].run_dir)
    machines.services[1] = await machines.serve(1)
    machines.place()
    await machines.commit(1)
    assert "a directory that another machine shares" in (await machines.recount()).reason

    membership = Membership((0, 1, 2, 3), copies=2)
    for service, shards in zip(machines.services, machines.shards, strict=True):
        site = {"failure_domain": service.name, "directory": identify_directory(shards)}
        membership.hear(0, Status(service.name, service.name, 1, copy_address=service.address, **site))
    membership.assign()
    membership.copies = 4
    assert membership.is_short and "m0 and m1 use one directory" in membership.describe_shortage()
    machines.log.record_placement(Placement(membership.machines()))
    save = await machines.commit(2)
    assert machines.shards[2].path(save, 0).exists() and await machines.recount() is None
    assert machines.services[1].ranks_to_keep(machines.log.checkpoint()) == [1]


def test_a_copy_of_a_directory_is_another_directory(tmp_path):
    (tmp_path / "a").mkdir()
    original = identify_directory(Shards(tmp_path / "a"))
    assert identify_directory(Shards(shutil.copytree(tmp_path / "a", tmp_path / "b"))) != original


@on_machines
async def test_copies_count_only_in_distinct_domains(machines, _):
    await machines.commit(1)
    machines.place(domains="aabb")
    assert await machines.recount() == (0, "shard 0 of step 1 has vanished from the disk of m2", True)
    assert [await machines.heal(index) for index in range(4)] == [[]] * 4 and await machines.recount() is None
    save = await machines.commit(2)
    assert [machines.holders(save, rank) for rank in range(4)] == [[0, 2], [1, 2], [0, 2], [0, 3]]


@on_machines
async def test_a_machine_with_no_domain_keeps_no_copy_that_counts(machines, _):
    await machines.commit(1)
    machines.place(domains=["", "b", "c", "d"])
    assert (await machines.recount()).is_certain
    save = await machines.commit(2)
    assert [machines.holders(save, rank) for rank in (0, 3)] == [[0, 1, 2], [1, 3]] and not await machines.recount()


@on_machines
async def test_a_copy_that_a_machine_refuses_goes_to_another_of_a_domain_that_has_none(machines, _):
    machines.place(copies=3, domains="abbc")
    machines.services[1].close()
    save = Save(1, 1)
    checksum = machines.shards[0].write(SCHEMA, save, 0, blocks_of(SCHEMA, state_at(SCHEMA, 1), 0))
    await machines.services[0].replicate(machines.log.placement, save, {0: checksum})
    assert machines.holders(save, 0) == [0, 2, 3]


@on_machines
async def test_a_second_export_writes_nothing_and_so_cannot_wait_for_a_frozen_disk(machines, monkeypatch):
    await machines.commit(1)
    await machines.export()
    monkeypatch.setattr(locks, "allow_pins", mock.Mock())
    await machines.export()
    locks.allow_pins.assert_not_called()


@on_machines
async def test_a_read_only_disk_offers_its_copies(machines, monkeypatch):
    await machines.commit(1)
    shutil.rmtree(machines.shards[0].run_dir)
    (machines.shards[1].run_dir / "lock").unlink(missing_ok=True)
    monkeypatch.setattr(locks, "open_lock_file", mock.Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    machines.services[1] = await machines.serve(1)
    machines.place()
    await machines.export()


@on_machines
async def test_a_failing_disk_is_passed_over_and_a_bad_original_is_not_copied(machines, _):
    save = Save(1, 1)
    checksum = machines.shards[0].write(SCHEMA, save, 0, blocks_of(SCHEMA, state_at(SCHEMA, 1), 0))
    machines.shards[1].store = FileStore(machines.shards[1].run_dir, FragileDisk(fail_at=4, failure=OSError))
    await machines.services[0].replicate(machines.log.placement, save, {0: checksum})
    assert machines.holders(save, 0) == [0, 2]

    flip_byte(machines.shards[0].path(save, 0), -5)
    with pytest.raises(SaveFailed, match="fails its checksum"):
        await machines.services[0].replicate(machines.log.placement, save, {0: checksum})
    assert machines.shards[2].path(save, 0).read_bytes() != machines.shards[0].path(save, 0).read_bytes()


@on_machines
async def test_an_empty_old_or_corrupt_disk_is_not_believed_and_is_mended(machines, _):
    old, save = await machines.commit(1), await machines.commit(2)
    for damage in ("empty", "old", "corrupt"):
        for rank in (0, 1):
            path = machines.shards[1].path(save, rank)
            if damage == "old":
                shutil.copy(machines.shards[rank * 2].path(old, rank), path)
            elif damage == "corrupt":
                flip_byte(path, 300_000)
        if damage == "empty":
            shutil.rmtree(machines.shards[1].run_dir)
        machines.services[1].close()
        machines.services[1] = await machines.serve(1)
        machines.place()
        await machines.read_on(1)
        await machines.read_on(3)
        assert await machines.heal(1) == []
        for rank in (0, 1):
            assert (
                machines.shards[1].path(save, rank).read_bytes()
                == machines.shards[rank * 2].path(save, rank).read_bytes()
            )


@on_machines
async def test_a_shard_is_called_damaged_only_when_every_machine_has_answered(machines, _):
    save = await machines.commit(1)
    machines.shards[1].path(save, 1).unlink()
    machines.services[2].close()
    with pytest.raises(Unreachable, match=r"shard 1: .*m2 does not answer"):
        await machines.read_on(0)
    shutil.rmtree(machines.shards[2].run_dir)
    machines.services[2] = await machines.serve(2)
    machines.place()
    with pytest.raises(Damaged, match=r"shard 1: .*the copy on m2 is missing"):
        await machines.read_on(0)
    assert "shard 1 of step 1" in (await machines.heal(2))[0]


@on_machines
async def test_a_silent_machine_is_passed_over(machines, monkeypatch):
    monkeypatch.setattr(peers, "SILENCE_S", 2.0)
    await machines.commit(1)
    machines.services[1].close()
    with socket.create_server(tuple(machines.services[1].address)):
        await machines.read_on(3)


@on_machines
async def test_an_export_pins_its_commit_on_every_machine_even_one_whose_disk_was_emptied(machines, _):
    shutil.rmtree(machines.shards[1].run_dir, ignore_errors=True)
    first = await machines.commit(1)
    reading = read_saved(machines.log_dir, secret=SECRET)
    reader = await asyncio.to_thread(reading.__enter__)
    await machines.commit(2)
    last = await machines.commit(3)
    for shards in machines.shards:
        shards.collect(machines.log.retained)
        assert shards.saves() == [first, last]
    await asyncio.to_thread(assert_holds_step, reader)
    reading.__exit__(None, None, None)


def test_a_hang_anywhere_in_showing_the_copies_counts_as_the_disks(tmp_path):
    """The leader leaves a machine that reports a stuck disk to the stall limit, and aborts for any other."""
    timer = DiskTimer(Disk())
    os.mkfifo(stuck := tmp_path / "directory-id")

    async def reported_s():
        service = await CopyService.start(Shards(tmp_path, timer.disk), SECRET, "m0", rpc.Address())
        channel = await rpc.connect(service.address, SECRET, peers.Reply, 5)
        channel.send(peers.ShowCopies(Save(1, 1)))
        with await asyncio.to_thread(open, stuck, "wb"):
            await asyncio.sleep(0.2)
            waited_s = timer.longest_call_s()
        assert isinstance(await channel.receive(), peers.Shown)
        channel.close(), service.close()
        return waited_s

    assert asyncio.run(reported_s()) >= 0.2


async def heal_with_only_a_reserve(root, harm=lambda _: None):
    """Replaces every copy of a shard by one reserve, and returns what each machine then finds."""
    machines = await Machines().start(root)
    save = await machines.commit(1)
    blocks = blocks_of(SCHEMA, state_at(SCHEMA, 1), 1)
    machines.shards[1].write_reserve(save, Label(machines.log.latest.digest, SCHEMA, 1), blocks)
    harm(next(root.glob("m1/shards/*/reserve-*")))
    for shards in machines.shards:
        shards.path(save, 1).unlink(missing_ok=True)
    order = Heal(generation=1, checkpoint=machines.log.checkpoint(), coordinator=0)
    pairs = zip(machines.services, machines.shards, strict=True)
    try:
        return await asyncio.gather(
            *(Healer(*pair, mock.AsyncMock(return_value=[]), Timing()).heal(order) for pair in pairs)
        )
    finally:
        for service in machines.services:
            service.close()


def test_a_shard_is_not_lost_while_its_reserve_is_intact(tmp_path):
    assert not any(each.lost for each in asyncio.run(heal_with_only_a_reserve(tmp_path / "intact")))
    found = asyncio.run(heal_with_only_a_reserve(tmp_path / "flipped", lambda file: flip_byte(file, -1)))
    assert any(each.lost for each in found)


def test_a_reserve_gets_as_many_copies_as_the_shard_had(tmp_path):
    asyncio.run(heal_with_only_a_reserve(tmp_path))
    assert len(list(tmp_path.glob("m?/shards/*/reserve-*"))) == 2


@on_machines
async def test_a_machine_that_leaves_hands_its_reserves_over(machines, _):
    save, commit = await machines.commit(1), machines.log.latest
    machines.shards[1].write_reserve(save, Label(commit.digest, SCHEMA, 1), blocks_of(SCHEMA, state_at(SCHEMA, 1), 1))
    for shards in machines.shards:
        shards.path(save, 1).unlink(missing_ok=True)
    first, here, *others = machines.log.placement.machines
    leaver, kept = (machines.services[1], machines.shards[1], here), mock.AsyncMock(return_value=[KeptCommit(commit)])
    assert not await hand_over_all(*leaver, Placement((first, *others)), kept, lambda _: False)
    for index in 1, 2:
        shutil.rmtree(machines.shards[index].run_dir / "shards")
    await machines.export()


@on_machines
async def test_a_reserve_that_cannot_be_copied_is_reported_unless_it_is_damaged(machines, _):
    save, shards, placement = await machines.commit(1), machines.shards[1], machines.log.placement
    shards.write_reserve(save, Label("digest", SCHEMA, 1), blocks_of(SCHEMA, state_at(SCHEMA, 1), 1))
    for index in 0, 2, 3:
        machines.services[index].close()

    def copy():
        with contextlib.closing(peers.Peers(SECRET)) as others:
            return copy_reserves(others, shards, held_reserves(shards, save, placement.machines[1]), placement)

    assert "a reserve of step 1 is in 1 of 2 failure domains" in await asyncio.to_thread(copy)
    with mock.patch.object(machines.services[1], "is_leaving", True):
        assert not await asyncio.to_thread(copy)
    flip_byte(next(shards.run_dir.glob("shards/*/reserve-*")), -1)
    assert not await asyncio.to_thread(copy)
