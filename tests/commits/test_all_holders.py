"""A spare reads its shard from every machine that holds it, and none of them can spoil or hold up the read."""

import asyncio
import contextlib
import socket
from collections import Counter
from concurrent.futures import wait

import numpy as np
import pytest
from msgspec.structs import replace

from meshcut import rpc
from meshcut.commits import Checkpoint, Commit, CopyService, Damaged, Machine, Placement, Save, Schema, Shards
from meshcut.commits.failures import BadCopy
from meshcut.commits.shards import all_holders, peers
from meshcut.commits.shards.peers import RemoteCopy
from meshcut.sharding import Mesh
from tests.commits.support import blocks_of, flip_byte, leaf, state_at

SECRET, SAVE, MESH = rpc.Secret.generate(), Save(1, 5), Mesh.of({"x": 2})
SCHEMA = Schema.of(MESH, [leaf(MESH, name, (2, 1_200_000), "float32", "x", None) for name in "uw"])
BLOCKS = blocks_of(SCHEMA, state_at(SCHEMA, SAVE.step), 0)


def restore_on_a_spare(root, prepare=lambda disks, checkpoint: checkpoint):
    """Rank 0 has moved from "old" to "spare". "old" and "partner" hold its shard."""

    async def main():
        disks = {name: Shards(root / name) for name in ("old", "partner", "spare")}
        (checksum,) = {disks[name].write(SCHEMA, SAVE, 0, BLOCKS) for name in ("old", "partner")}
        services = [await CopyService.start(disk, SECRET, name, rpc.Address()) for name, disk in disks.items()]
        old, partner, spare = (
            Machine(one.name, one.address, (int(one.name == "partner"),), one.name) for one in services
        )
        places = Placement((old, partner)), Placement((spare, partner)), (replace(old, ranks=()),)
        checkpoint = prepare(disks, Checkpoint(Commit.of(SAVE, [checksum, 1]), SCHEMA, *places))
        blocks = list(map(np.zeros_like, BLOCKS))
        try:
            await asyncio.to_thread(disks["spare"].restore, checkpoint, SCHEMA, 0, blocks, SECRET)
        finally:
            for service in services:
                service.close()
        assert all(block.tobytes() == other.tobytes() for block, other in zip(blocks, BLOCKS, strict=True))

    asyncio.run(main())


@pytest.fixture
def sent(monkeypatch) -> Counter:
    """The bytes that each machine has sent. Every holder has answered by the time that the first byte is read."""
    counts, read_into, size = Counter(), RemoteCopy.read_into, all_holders.AllHolders.size

    def counting(copy, offset, buffer):
        read_into(copy, offset, buffer)
        counts[copy.machine.name] += len(buffer)

    def once_all_have_answered(source):
        found = size(source)
        wait(source._others.values())
        return found

    monkeypatch.setattr(RemoteCopy, "read_into", counting)
    monkeypatch.setattr(all_holders.AllHolders, "size", once_all_have_answered)
    return counts


def test_both_holders_send_a_part_and_no_byte_comes_twice(tmp_path, sent):
    restore_on_a_spare(tmp_path)
    assert sent.keys() == {"old", "partner"}
    assert sent.total() == Shards(tmp_path / "old").path(SAVE, 0).stat().st_size


@pytest.mark.parametrize("slow", ["old", "partner"])
def test_a_slow_holder_gets_little_to_do(tmp_path, sent, monkeypatch, slow):
    read_into = all_holders._Holder.read_into

    def at_its_rate(holder, offset, buffer):
        read_into(holder, offset, buffer)
        holder.range_bytes = all_holders.LEAST_RANGE_BYTES if holder.copy.machine.name == slow else 1 << 21

    monkeypatch.setattr(all_holders._Holder, "read_into", at_its_rate)
    restore_on_a_spare(tmp_path)
    assert 0 < sent[slow] < sent.total() / 10


@pytest.mark.parametrize("name", ["old", "partner"])
@pytest.mark.parametrize("fault", ["gone", "decayed", "fails half way"])
def test_one_bad_holder_costs_only_time(tmp_path, sent, monkeypatch, name, fault):
    read_into = RemoteCopy.read_into

    def failing(copy, offset, buffer):
        if fault == "fails half way" and copy.machine.name == name and sent.total() > 1 << 19:
            buffer[:] = b"x" * len(buffer)
            raise BadCopy("cannot be read")
        read_into(copy, offset, buffer)

    def spoil(disks, checkpoint):
        path = disks[name].path(SAVE, 0)
        if fault == "gone":
            path.unlink()
        elif fault == "decayed":
            content = path.read_bytes()
            path.write_bytes(content[:100_000] + bytes(len(content) - 100_000))
        return checkpoint

    monkeypatch.setattr(RemoteCopy, "read_into", failing)
    restore_on_a_spare(tmp_path, spoil)


def test_a_holder_that_never_answers_is_not_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "SILENCE_S", 10**6)
    with contextlib.closing(socket.create_server(("127.0.0.1", 0))) as silent:
        old = Machine("old", rpc.Address(*silent.getsockname()), ())
        restore_on_a_spare(tmp_path, lambda _, checkpoint: replace(checkpoint, spares=(old,)))


def test_a_shard_with_no_good_copy_is_damaged(tmp_path):
    def spoil(disks, checkpoint):
        for name in ("old", "partner"):
            flip_byte(disks[name].path(SAVE, 0), 5_000_000)
        return checkpoint

    with pytest.raises(Damaged):
        restore_on_a_spare(tmp_path, spoil)


@pytest.mark.parametrize("has_decayed", [False, True])
def test_restored_blocks_are_stored_only_if_they_make_the_committed_file(tmp_path, has_decayed):
    old, spare, blocks = Shards(tmp_path / "old"), Shards(tmp_path / "spare"), list(map(np.copy, BLOCKS))
    checkpoint = Checkpoint(Commit.of(SAVE, [old.write(SCHEMA, SAVE, 0, BLOCKS), 1]), SCHEMA)
    blocks[1][0, -1] += has_decayed
    spare.put_restored(checkpoint, 0, blocks)
    assert [path.read_bytes() for path in tmp_path.glob("spare/shards/*/*")] == (
        [] if has_decayed else [old.path(SAVE, 0).read_bytes()]
    )
