"""On a large mesh, the shard that every worker needs is read once for each group of machines."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from meshcut import rpc
from meshcut.commits import (
    Checkpoint,
    Commit,
    CopyService,
    Damaged,
    Machine,
    Placement,
    Save,
    Schema,
    Shards,
    Unreachable,
)
from meshcut.commits.replication import relay
from meshcut.commits.shards.peers import LEAST_RELAYED_MACHINES, RELAY_GROUP, Chunk
from meshcut.sharding import Mesh
from tests.commits.support import blocks_of, flip_byte, leaf, state_at

SECRET, SAVE, SIZE = rpc.Secret.generate(), Save(1, 5), LEAST_RELAYED_MACHINES + 3
MESH = Mesh.of({"x": SIZE})
SCHEMA = Schema.of(
    MESH, [leaf(MESH, "w", (SIZE, 4), "float32", "x", None), leaf(MESH, "norm", (200_000,), "float32", None)]
)
STATE = state_at(SCHEMA, SAVE.step)


@contextlib.asynccontextmanager
async def saved_on_machines(root):
    """Yields each machine's shards and service, and a function that has some ranks restore the save at once."""
    disks = [Shards(root / f"m{rank}") for rank in range(SIZE)]
    checksums = [disk.write(SCHEMA, SAVE, rank, blocks_of(SCHEMA, STATE, rank)) for rank, disk in enumerate(disks)]
    services = [await CopyService.start(disk, SECRET, f"m{rank}", rpc.Address()) for rank, disk in enumerate(disks)]
    placement = Placement(tuple(Machine(one.name, one.address, (rank,), one.name) for rank, one in enumerate(services)))
    await services[0].replicate(placement, SAVE, {0: checksums[0]})
    checkpoint = Checkpoint(Commit.of(SAVE, checksums), SCHEMA, placement, placement)

    def restore(rank):
        expected = blocks_of(SCHEMA, STATE, rank)
        disks[rank].restore(checkpoint, SCHEMA, rank, blocks := list(map(np.zeros_like, expected)), SECRET)
        assert all(block.tobytes() == other.tobytes() for block, other in zip(blocks, expected, strict=True))

    def restore_all(ranks):
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(restore, ranks))

    yield disks, services, lambda ranks: asyncio.to_thread(restore_all, ranks)
    for service in services:
        service.close()


def test_the_holder_is_asked_once_for_each_group(tmp_path):
    async def main():
        async with saved_on_machines(tmp_path) as (_, services, restore):
            services[0]._size = asked = mock.Mock(wraps=services[0]._size)
            await restore(range(SIZE))
            assert asked.call_count == len(range(0, SIZE, RELAY_GROUP))

    with mock.patch.object(relay, "KEEP_S", 600):
        asyncio.run(main())


@pytest.mark.parametrize("trouble", ["a dead relay", "a lying relay", "a dead holder", "a damaged copy"])
def test_a_reader_goes_to_the_holders_itself_after(trouble, tmp_path):
    async def main():
        async with saved_on_machines(tmp_path) as (disks, services, restore):

            async def lie(question, answer=services[RELAY_GROUP]._relay.answer):
                reply = await answer(question)
                is_data = isinstance(reply, Chunk) and len(reply.data) > 10_000
                return Chunk(memoryview(bytes(len(reply.data)))) if is_data else reply

            if trouble == "a lying relay":
                services[RELAY_GROUP]._relay.answer = lie
            elif trouble == "a damaged copy":
                flip_byte(disks[0].path(SAVE, 0), 400_000)
            else:
                services[RELAY_GROUP if trouble == "a dead relay" else 0].close()
            await restore([RELAY_GROUP + 1, RELAY_GROUP + 2])

    asyncio.run(main())


def test_a_relay_changes_nothing_in_whether_a_commit_is_damaged_or_out_of_reach(tmp_path):
    async def main():
        async with saved_on_machines(tmp_path) as (disks, services, restore):
            for disk in disks[:2]:
                flip_byte(disk.path(SAVE, 0), 400_000)
            with pytest.raises(Damaged):
                await restore([RELAY_GROUP + 1])
            services[0].close()
            with pytest.raises(Unreachable):
                await restore([2 * RELAY_GROUP + 1])

    asyncio.run(main())
