"""A leaving machine's hand-over, between real copy services."""

import asyncio
import shutil

from meshcut.commits import CopyService, Identity, Machine, Placement, ownership
from meshcut.runtime.config import KeptCommit
from meshcut.runtime.services.hand_over import hand_over_all
from tests.commits.support import flip_byte
from tests.commits.test_copies import Machines, on_machines


async def leave(machines: Machines, index: int, heirs: list[int]) -> str:
    async def kept() -> list[KeptCommit]:
        return [KeptCommit(*each) for each in machines.log.commits_to_keep()]

    here, *staying = (machines.log.placement.machines[each] for each in (index, *heirs))
    service, shards = machines.services[index], machines.shards[index]
    return await hand_over_all(service, shards, here, Placement(tuple(staying)), kept, lambda _: False)


@on_machines
async def test_machines_that_leave_together_do_not_count_on_each_other(machines, _):
    save = await machines.commit(1)
    assert await asyncio.gather(leave(machines, 0, [1, 2, 3]), leave(machines, 1, [0, 2, 3])) == ["", ""]
    for index in (0, 1):
        shutil.rmtree(machines.shards[index].run_dir)
    assert [machines.holders(save, rank) for rank in range(4)] == [[2, 3]] * 4
    assert "is in 1 of 2 failure domains (m1: it is leaving too)" in await leave(machines, 2, [1, 3])


@on_machines
async def test_a_bad_copy_is_neither_counted_nor_handed_over(machines, _):
    save = await machines.commit(1)
    intact = [machines.shards[rank].path(save, rank).read_bytes() for rank in (0, 1)]
    flip_byte(machines.shards[1].path(save, 1), 300_000)
    flip_byte(machines.shards[0].path(save, 0), 300_000)
    assert await leave(machines, 1, [0, 2, 3]) == ""
    for rank in (0, 1):
        copies = [machines.shards[index].path(save, rank) for index in (0, 2, 3)]
        assert [path.read_bytes() for path in copies if path.exists()] == [intact[rank]] * 2


@on_machines
async def test_an_heir_that_is_lost_after_it_has_answered_is_not_counted(machines, monkeypatch):
    save, take = await machines.commit(1), CopyService._take
    loop = asyncio.get_running_loop()

    def take_and_die(service, pull, others) -> str:
        if service.name == "m2":
            loop.call_soon_threadsafe(service._server.close)
        return take(service, pull, others)

    monkeypatch.setattr(CopyService, "_take", take_and_die)
    assert await leave(machines, 0, [1, 2, 3]) == ""
    assert {1, 3} <= set(machines.holders(save, 0)) & set(machines.holders(save, 3))


@on_machines
async def test_an_export_reads_from_heirs_that_have_no_ranks(machines, _):
    await machines.commit(1)
    everyone = machines.log.placement.machines
    alone = Machine("m0", everyone[0].address, (0, 1, 2, 3), "a")
    machines.log.record_placement(Placement((alone,)))
    machines.log.record_heirs(everyone)
    length = machines.log.extent.length
    machines.log.record_heirs(everyone[1:])
    assert machines.log.extent.length == length and len(machines.log.placement.heirs) == 3
    machines.log.commit(1, list(machines.log.latest.shards.values()))
    machines.services[0].close()
    await machines.export()


@on_machines
async def test_a_disk_that_is_unmounted_is_not_said_to_hold_nothing(machines, monkeypatch):
    await machines.commit(1)
    (shards := machines.shards[1]).owner = Identity("aa", 0, "", etcd_name="ours")
    shutil.rmtree(shards.run_dir)
    assert await leave(machines, 1, [0, 2, 3]) == ""
    monkeypatch.setattr(ownership, "unmounted", lambda *_: shards.run_dir)
    assert "no longer mounted" in await leave(machines, 1, [0, 2, 3])
