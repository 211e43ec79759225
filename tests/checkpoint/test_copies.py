import asyncio
import errno
import shutil
import socket
import time
from unittest import mock

import pytest

from meshcut import rpc
from meshcut.checkpoint import (
    CopyService,
    Damaged,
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
from meshcut.checkpoint.replication import peers
from meshcut.checkpoint.replication.disks import Location, locate, name_disks
from meshcut.checkpoint.replication.recount import ask_all, recount
from meshcut.runtime.protocol.coordinator.membership import RETURN_S, Membership
from meshcut.runtime.protocol.messages import Status
from meshcut.sharding import Mesh
from tests.checkpoint.support import FragileDisk, assert_holds_step, blocks_of, flip_byte, leaf, start_run, state_at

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
        self.place(copies)
        return self

    async def serve(self, index):
        return await CopyService.start(self.shards[index], SECRET, f"m{index}", rpc.Address())

    def place(self, copies=2):
        machines = (Machine(s.name, s.address, (rank,)) for rank, s in enumerate(self.services))
        self.log.record_placement(Placement(tuple(machines), copies))

    async def commit(self, step):
        save, state, checksums = Save(self.log.generation, step), state_at(SCHEMA, step), []
        for rank, (shards, service) in enumerate(zip(self.shards, self.services, strict=True)):
            checksums.append(shards.write(SCHEMA, save, rank, blocks_of(SCHEMA, state, rank)))
            await service.replicate(self.log.placement, save, {rank: checksums[-1]})
        return self.log.commit(step, checksums, keep=1).save

    async def recount(self):
        placement, commit = self.log.placement, self.log.latest
        request = peers.ShowCopies(commit.save, tuple(commit.shards.values()))
        return await asyncio.to_thread(recount, placement, request, ask_all(SECRET, placement, request, lambda: True))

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
    with pytest.raises(SaveFailed, match="on 4 of 5 machines"):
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
async def test_two_machines_in_one_directory_count_as_one_disk(machines, _):
    machines.shards[1] = Shards(machines.shards[0].run_dir)
    machines.services[1] = await machines.serve(1)
    machines.place()
    await machines.commit(1)
    assert "a directory that another machine shares" in (await machines.recount()).reason

    membership = Membership((0, 1, 2, 3), copies=2)
    for service, shards in zip(machines.services, machines.shards, strict=True):
        membership.hear(0, Status(service.name, service.name, 1, copy_address=service.address, location=locate(shards)))
    membership.assign()
    assert "m0 and m1 use one directory" in membership.cannot_keep_copies(4)
    machines.log.record_placement(Placement(membership.machines()))
    save = await machines.commit(2)
    assert machines.shards[2].path(save, 0).exists() and await machines.recount() is None
    assert machines.services[1].ranks_to_keep(machines.log.checkpoint()) == [1]


def test_directories_on_one_device_are_one_disk_unless_there_are_too_few_devices(tmp_path):
    machines = [
        ("a", Location("1", "x")),
        ("b", Location("1", "y")),
        ("c", Location("2", "z")),
        ("d", Location("3", "z")),
    ]
    assert name_disks(machines, copies=2) == ["a", "a", "c", "c"]
    assert name_disks(machines, copies=3) == ["a", "b", "c", "c"]
    (tmp_path / "a").mkdir()
    original = locate(Shards(tmp_path / "a"))
    assert locate(Shards(shutil.copytree(tmp_path / "a", tmp_path / "b"))).directory != original.directory


def placement_on(devices: str, copies: int) -> Placement:
    """Each machine has one rank, and a directory of its own on the device that its letter names."""
    located = [(f"{device}{rank}", Location(device, str(rank))) for rank, device in enumerate(devices)]
    named = enumerate(zip(located, name_disks(located, copies), strict=True))
    return Placement(tuple(Machine(name, rpc.Address(), (rank,), disk) for rank, ((name, _), disk) in named), copies)


def test_every_device_gets_a_copy_although_there_are_fewer_devices_than_copies():
    placement = placement_on("aaaab", copies=3)
    for rank in range(5):
        assert sorted(machine.name[0] for machine in placement.holders(rank)) == ["a", "a", "b"]


def test_the_devices_of_one_host_are_one_disk_unless_there_are_too_few_hosts():
    """They may be partitions of one drive, or what two containers see of it."""
    devices = ["h:1", "h:1", "h:2", "i:1", "i:2"]
    machines = [(name, Location(device, name)) for name, device in zip("abcde", devices, strict=True)]
    assert ["".join(name_disks(machines, copies)) for copies in (2, 3, 4, 5)] == ["aaadd", "aacdd", "aacde", "abcde"]
    assert name_disks(machines[:3], copies=2) == ["a", "a", "c"]


@pytest.mark.parametrize("devices", [["h:1", "h:1", "i:1"], ["h:1", "h:2", "i:1"], ["h:1", "h:1", "h:2"]])
@pytest.mark.parametrize("slots", [1, 2])
@pytest.mark.parametrize("is_late", [False, True])
def test_the_mesh_does_not_stay_in_one_place_while_a_spare_is_in_another(devices, slots, is_late):
    membership = Membership(tuple(range(2 * slots)), copies=2)
    for name, device in zip("abc", devices, strict=True):
        if is_late:
            membership.assign()
        membership.hear(0, Status(name, name, slots, location=Location(device, name)))
    membership.assign()
    machines = membership.machines()
    assert sorted(rank for machine in machines for rank in machine.ranks) == [*range(2 * slots)]
    for rank in range(2 * slots):
        assert "c" in [machine.name for machine in Placement(machines, 2).holders(rank)]
    assert not membership.assign() and membership.machines() == machines


def test_a_rank_that_is_held_back_for_two_other_hosts_goes_to_one_of_them():
    membership = Membership((0, 1, 2), copies=3)
    for name in "abc":
        membership.hear(0, Status(name, name, 1, location=Location("h:1", name)))
    membership.assign()
    for name, device in zip("de", ["i:1", "j:1"], strict=True):
        membership.hear(0, Status(name, name, 1, location=Location(device, name)))
    while membership.assign():
        pass
    assert [machine.name for machine in membership.machines()] == ["a", "e", "d"]


def in_places(places: list[tuple[str, str]], ranks: int, copies: int) -> Membership:
    """Agents on these devices and directories, of which the first have a rank each."""
    membership = Membership(tuple(range(ranks)), copies)
    for number, place in enumerate(places):
        member = membership.hear(0, Status(str(number), str(number), 1, location=Location(*place)))
        member.ranks = (number,) if number < ranks else ()
    return membership


def test_a_leader_soon_finds_that_none_of_many_spares_has_another_directory():
    """All use one shared directory without `--copies 1`. A leader that is silent for seconds is taken for hung."""
    membership = in_places([(f"h{number}:1", "shared") for number in range(512)], ranks=256, copies=2)
    began_at = time.thread_time()
    assert "use one directory" in membership.cannot_keep_copies(2) and not membership.move_to_another_directory()
    assert time.thread_time() - began_at < 2


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_three_copies_on_two_hosts_are_not_all_on_mounts_of_one_file_system():
    """The two spares show that only b:2 is another file system."""
    places = [("a:1", "0"), ("a:2", "1"), ("b:1", "2"), ("b:2", "3"), ("b:1", "0"), ("b:1", "1")]
    membership = in_places(places, ranks=4, copies=3)
    holders = Placement(membership.machines(), 3).holders(0)
    assert membership.cannot_keep_copies(3) or "3" in [machine.name for machine in holders]


def test_no_generation_is_ended_for_a_spare_that_could_not_be_given_a_rank_yet():
    membership = Membership((0, 1), copies=2)
    for name, device, ranks in [("a", "h:1", (0,)), ("b", "h:1", (1,)), ("c", "i:1", ())]:
        facts = {"generation": 1, "program": "p", "led": True, "is_loaded": True, "location": Location(device, name)}
        spare = membership.hear(0, Status(name, name, 1, ranks=ranks, **facts))
        membership.assign()
    assert not spare.ranks and not membership.giver_to_ready_spare("p")  # More agents of the last leader may return.
    membership.lift_bars(RETURN_S)
    assert membership.giver_to_ready_spare("p") and membership.assign() == [spare]


def test_a_machine_that_was_blamed_keeps_a_rank_if_it_has_the_only_other_device():
    membership = Membership((0, 1), copies=2)
    for name, device in zip("abc", ["h:1", "h:1", "i:1"], strict=True):
        last = membership.hear(0, Status(name, name, 1, location=Location(device, name)))
    membership.assign()
    membership.spread = membership.next_spread
    assert not membership.spares_for([last], committed=1)
    membership.hand_over([last], [], committed=1)
    membership.assign()
    assert last.ranks and not membership.missing_machines


@pytest.mark.xfail(strict=True, reason="One host rehearses a cluster in this way (README, Known issues).")
def test_agents_on_the_only_device_are_one_disk():
    assert len({machine.disk for machine in placement_on("aa", copies=2).machines}) == 1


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
    machines.shards[1]._disk = FragileDisk(fail_at=4, failure=OSError)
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
