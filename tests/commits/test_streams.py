"""Large shards, which travel between agents on a connection of their own."""

import asyncio
import errno
import random
import socket
import threading
from unittest import mock

import numpy as np
import pytest

from meshcut import rpc
from meshcut.commits import Save, SaveFailed, Schema, read_saved
from meshcut.commits.shards import peers
from meshcut.rpc import bulk
from tests.commits.support import blocks_of, flip_byte, leaf, run_of, state_at
from tests.commits.test_copies import MESH, SECRET, on_machines

SAVE = Save(1, 1)
LARGE = Schema.of(MESH, [leaf(MESH, "w", (4 * 3500, 1001), "float32", "x"), leaf(MESH, "n", (3,), "int8")])


def write_large(machines):
    return {0: machines.shards[0].write(LARGE, SAVE, 0, blocks_of(LARGE, state_at(LARGE, 1), 0))}


async def assert_is_copied(machines, checksums):
    await machines.services[0].replicate(machines.log.placement, SAVE, checksums)
    assert machines.holders(SAVE, 0) == [0, 1]
    assert machines.shards[1].path(SAVE, 0).read_bytes() == machines.shards[0].path(SAVE, 0).read_bytes()


@on_machines
async def test_a_large_shard_is_streamed_and_a_damaged_one_is_not_kept(machines, monkeypatch):
    checksums, sender = write_large(machines), machines.services[0]
    monkeypatch.setattr(sender, "_send_bytes", mock.Mock(wraps=sender._send_bytes))
    await assert_is_copied(machines, checksums)
    assert sum(call.args[1].length for call in sender._send_bytes.call_args_list) < 10_000

    machines.shards[1].discard(SAVE)
    flip_byte(machines.shards[0].path(SAVE, 0), 9_000_000)
    with pytest.raises(SaveFailed, match="fails its checksum"):
        await sender.replicate(machines.log.placement, SAVE, checksums)
    assert machines.holders(SAVE, 0) == [0]


@on_machines
async def test_a_read_error_in_a_stream_is_explained(machines, monkeypatch):
    checksums, read_into = write_large(machines), machines.shards[0].store.read_into

    def failing(name, offset, buffer):
        if offset > 5_000_000:
            raise OSError(errno.EACCES, "Permission denied")
        return read_into(name, offset, buffer)

    monkeypatch.setattr(machines.shards[0].store, "read_into", failing)
    with pytest.raises(SaveFailed, match="the copy on m0 cannot be read: Permission denied"):
        await machines.services[0].replicate(machines.log.placement, SAVE, checksums)


@on_machines
async def test_a_disk_that_is_too_slow_for_a_stream_still_gives_its_shard(machines, monkeypatch):
    checksums, read_into, released = write_large(machines), machines.shards[0].store.read_into, threading.Event()

    def slow(name, offset, buffer):
        if len(buffer) > peers.CHUNK_BYTES:
            released.wait(60)
        return read_into(name, offset, buffer)

    monkeypatch.setattr(peers, "SILENCE_S", 2.0)
    monkeypatch.setattr(machines.shards[0].store, "read_into", slow)
    await assert_is_copied(machines, checksums)
    released.set()


@on_machines
async def test_an_export_streams_a_large_range_and_keeps_its_pins(machines, monkeypatch):
    state, log = state_at(LARGE, 1), machines.log
    log.record_run(run_of(LARGE))
    log.commit(
        1, [on.write(LARGE, SAVE, rank, blocks_of(LARGE, state, rank)) for rank, on in enumerate(machines.shards)]
    )
    monkeypatch.setattr(bulk, "send", mock.Mock(wraps=bulk.send))

    def export():
        with read_saved(machines.log_dir, secret=SECRET) as reader:
            reader.read("w", ((7, 6999), (0, 1001)), out := np.empty((6992, 1001), np.float32))
            assert out.tobytes() == state["w"][7:6999].tobytes() and machines.shards[0].is_pinned(SAVE)

    await asyncio.to_thread(export)
    assert bulk.send.call_count == 2


TAMPERINGS = {
    "nothing": lambda records: records,
    "a flipped bit": lambda records: [records[0], bytes([records[1][0] ^ 1]) + records[1][1:], records[2]],
    "an exchange": lambda records: [records[1], records[0], records[2]],
    "a repeat": lambda records: [records[0], records[0], records[2]],
    "an early end": lambda records: records[:2],
}


@pytest.mark.parametrize("tampering", TAMPERINGS)
def test_bulk_bytes_are_hidden_and_cannot_be_changed(tampering, monkeypatch):
    monkeypatch.setattr(bulk, "RECORD_BYTES", 100)
    key, data, records = bulk.new_key(), (random.Random(0).randbytes(100) * 3)[:250], []
    bulk.send(mock.Mock(sendall=lambda record: records.append(bytes(record))), key, [memoryview(data)])
    assert data[:8] not in b"".join(records) and records[0][:8] != records[1][:8]
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(b"".join(TAMPERINGS[tampering](records)))
        theirs.close()
        receiver, out = bulk.Receiver(ours, key, len(data)), memoryview(bytearray(len(data)))
        if tampering == "nothing":
            receiver.read_into(out[:130])
            receiver.read_into(out[130:])
            assert out == data
        else:
            with pytest.raises(rpc.ChannelClosed):
                receiver.read_into(out)
