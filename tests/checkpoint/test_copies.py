import asyncio
import shutil
import socket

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
    read_saved,
)
from meshcut.checkpoint.replication import peers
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
async def test_a_copy_that_vanishes_before_the_commit_is_found_unless_another_machine_has_one(machines, monkeypatch):
    monkeypatch.setattr(peers, "RECOUNT_PATIENCE_S", 60.0)
    save, placement = await machines.commit(1), machines.log.placement
    checksums = list(machines.log.latest.shards.values())

    async def recount() -> tuple[int, str] | None:
        return await asyncio.to_thread(peers.find_vanished, SECRET, placement, save, checksums, "")

    assert await recount() is None
    elsewhere = machines.shards[2].path(save, 1).rename(machines.shards[0].path(save, 1))
    assert await recount() is None
    elsewhere.unlink()
    assert await recount() == (1, "shard 1 of step 1 has vanished from the disk of m2")
    machines.services[2].close()
    assert await recount() is None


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
        assert await machines.services[1].heal(machines.log.checkpoint()) == []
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
    assert "shard 1 of step 1" in (await machines.services[2].heal(machines.log.checkpoint()))[0]


@on_machines
async def test_a_silent_machine_is_passed_over(machines, monkeypatch):
    monkeypatch.setattr(peers, "SILENCE_S", 2.0)
    await machines.commit(1)
    machines.services[1].close()
    with socket.create_server(tuple(machines.services[1].address)):
        await machines.read_on(3)


@on_machines
async def test_an_export_pins_its_commit_on_every_machine(machines, _):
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
