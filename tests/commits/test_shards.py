import contextlib
import errno
import threading
import time
import tracemalloc
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from meshcut.commits import (
    SCRATCH_BYTES,
    Checkpoint,
    Commit,
    Damaged,
    Disk,
    Save,
    SavedLeaf,
    SaveFailed,
    Schema,
    Shards,
    digest,
    safetensors_header,
    schema,
)
from meshcut.commits.shards import shard_file
from meshcut.commits.shards.shard_file import ReadAhead
from meshcut.errors import BadInput
from meshcut.sharding import Mesh, Sharding, boxes
from tests.commits.support import (
    MESH,
    FragileDisk,
    assert_holds_step,
    blocks_of,
    flip_byte,
    leaf,
    pieces_of,
    small_schema,
    state_at,
    write_step,
)

SAVE = Save(1, 5)
DTYPES = ["float32", "bfloat16", "bool", "int8", "uint32", "complex128", "float8_e4m3fn", "int64"]


def saved(shards, saved_schema):
    return Checkpoint(Commit.of(SAVE, write_step(shards, saved_schema, SAVE)), saved_schema)


@st.composite
def schemas(draw, arrays):
    mesh = Mesh.of({"a": draw(st.integers(1, 4)), "b": draw(st.sampled_from([1, 2, 3, 6]))})
    leaves = []
    for index, (shape, dtype) in enumerate(arrays):
        dims = [() for _ in shape]
        for part in draw(st.permutations(mesh.sub_axes)):
            if (dim := draw(st.integers(-1, len(shape) - 1))) >= 0:
                dims[dim] += (part,)
        leaves.append(SavedLeaf(f"leaf{index}", shape, dtype, Sharding(tuple(dims))))
    return Schema.of(mesh, leaves)


ARRAYS = st.lists(st.tuples(st.lists(st.integers(0, 11), max_size=3).map(tuple), st.sampled_from(DTYPES)), max_size=4)


@settings(max_examples=200, deadline=None)
@given(ARRAYS.flatmap(lambda arrays: st.tuples(schemas(arrays), schemas(arrays))))
def test_any_sharding_is_saved_exactly_once_and_restored_under_any_other(pair):
    old, new = pair
    with mock.patch.object(schema, "MIN_PORTION_BYTES", 16), mock.patch.object(shard_file, "STRIP_BYTES", 64):
        for array in old.leaves:
            times = np.zeros(array.shape, int)
            for piece in filter(None, (old.piece(array, rank) for rank in range(old.mesh.size))):
                boxes.view(times, boxes.whole(array.shape), piece.box)[...] += 1
            assert (times == 1).all()
        shards = Shards("/run", FragileDisk())
        checkpoint = saved(shards, old)
        state = state_at(old, SAVE.step)
        for rank in range(new.mesh.size):
            out = [np.zeros(array.block_shape, array.dtype) for array in new.leaves]
            shards.restore(checkpoint, new, rank, out)
            assert [block.tobytes() for block in out] == [block.tobytes() for block in blocks_of(new, state, rank)]
        with shards.reader(checkpoint) as reader:
            reader.verify()


def test_replicas_share_the_writing_evenly():
    mesh = Mesh.of({"data": 64, "model": 8})
    leaves = [leaf(mesh, f"w{i}", (3, 5120, 20480), "float32", None, None, "model") for i in range(9)]
    leaves += [leaf(mesh, f"norm{i}", (5120,), "float32") for i in range(96)]
    big = Schema.of(mesh, leaves)
    sizes = [sum(boxes.volume(piece.box) for piece in pieces_of(big, rank)) for rank in range(mesh.size)]
    assert max(sizes) < 1.06 * np.mean(sizes)
    assert sum(any("norm" in piece.name for piece in pieces_of(big, rank)) for rank in range(mesh.size)) == 2


def test_checksums_follow_the_values_but_not_padding_step_or_generation(tmp_path):
    shards, small = Shards(tmp_path), small_schema()

    def checksums(save, padding=0):
        return write_step(shards, small, save, padding)

    assert checksums(Save(1, 5)) == checksums(Save(2, 5), padding=7) != checksums(Save(1, 6))


def test_the_safetensors_library_reads_a_shard(tmp_path):
    shards = Shards(tmp_path)
    checkpoint = saved(shards, small_schema())
    tensors = safetensors.numpy.load_file(shards.path(SAVE, 3))
    assert tensors["params/w[5:9,4:7]"].tobytes() == state_at(checkpoint.schema, 5)["params/w"][5:, 4:].tobytes()


def test_saving_and_restoring_padded_blocks_stay_within_the_scratch_bound(tmp_path):
    mesh = Mesh.of({"x": 2})
    uneven = Schema.of(mesh, [leaf(mesh, "w", (2000, 4001), "float32", None, "x")])
    shards = Shards(tmp_path)
    checkpoint = saved(shards, uneven)
    blocks = blocks_of(uneven, state_at(uneven, SAVE.step), 1)
    tracemalloc.start()
    shards.write(uneven, SAVE, 1, blocks)
    digest.partial_digest(uneven, 1, blocks)
    shards.restore(checkpoint, uneven, 1, blocks)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < SCRATCH_BYTES


def test_a_box_needs_only_the_shards_that_hold_it(tmp_path):
    shards = Shards(tmp_path)
    checkpoint = saved(shards, small_schema())
    for rank in (0, 1, 2):
        shards.path(SAVE, rank).unlink()
    out = np.empty((2, 2), "float32")
    with shards.reader(checkpoint) as reader:
        reader.read("params/w", ((6, 8), (4, 6)), out)
    assert out.tobytes() == state_at(checkpoint.schema, 5)["params/w"][6:8, 4:6].tobytes()


def test_every_bad_shard_is_named_with_its_fault(tmp_path):
    shards = Shards(tmp_path)
    checkpoint = saved(shards, small_schema())
    write_step(shards, checkpoint.schema, Save(1, 6))
    shards.path(SAVE, 0).unlink()
    flip_byte(shards.path(SAVE, 1), -1)
    shards.path(SAVE, 2).write_bytes(shards.path(SAVE, 2).read_bytes()[:-3])
    shards.path(Save(1, 6), 3).replace(shards.path(SAVE, 3))
    with pytest.raises(Damaged) as damage, shards.reader(checkpoint) as reader:
        reader.verify()
    faults = ["is missing", "fails its checksum in params/b[4:7]", "has ", "is damaged, or is not the shard"]
    for rank, fault in enumerate(faults):
        assert f"{shards.path(SAVE, rank)} {fault}" in str(damage.value)


def test_a_leaf_that_changed_type_is_refused(tmp_path):
    shards = Shards(tmp_path)
    with shards.reader(saved(shards, small_schema())) as reader, pytest.raises(BadInput, match=r"saved as int32\[\]"):
        reader.read_block(SavedLeaf("count", (), "float32", Sharding(())), 0, np.empty((), "float32"))


@settings(max_examples=300, deadline=None)
@given(st.integers(0, 500), st.integers(0, 9), st.binary(max_size=9))
def test_any_change_to_a_shard_is_detected(start, length, noise):
    disk = FragileDisk()
    shards = Shards("/run", disk)
    checkpoint = saved(shards, small_schema())
    data = disk._node(shards.path(SAVE, 0)).now
    before = bytes(data)
    data[start : start + length] = noise
    with (
        shards.reader(checkpoint) as reader,
        contextlib.nullcontext() if data == before else pytest.raises(Damaged),
    ):
        assert_holds_step(reader)


@given(st.integers(0, 120), st.integers(0, 9), st.binary(max_size=9))
def test_any_header_decodes_or_is_a_value_error(start, length, noise):
    text = bytearray(safetensors_header.encode_header([("w", "float32", (2, 3))], {"a": "b"})[8:])
    text[start : start + length] = noise
    with contextlib.suppress(ValueError):
        safetensors_header.decode_header(text)


@given(st.integers(0, 120), st.lists(st.tuples(st.integers(0, 100), st.integers(0, 100)), max_size=8))
def test_reading_ahead_gives_the_bytes_of_the_source_in_any_order(ahead_bytes, ranges):
    class Counting:
        place = "here"
        size = staticmethod(lambda: 100)

        def read_into(self, offset, buffer):
            buffer[:] = bytes(range(100))[offset : offset + len(buffer)]

    source = ReadAhead(Counting(), ahead_bytes)
    for start, stop in map(sorted, ranges):
        source.read_into(start, buffer := memoryview(bytearray(stop - start)))
        assert bytes(buffer) == bytes(range(start, stop))


def test_a_rank_with_nothing_to_save_still_notices_a_failing_disk(tmp_path):
    replicated = Schema.of(MESH, [leaf(MESH, "count", (), "int32")])
    idle = next(rank for rank in range(MESH.size) if not pieces_of(replicated, rank))
    (tmp_path / "shards").write_text("not a directory")
    with pytest.raises(SaveFailed):
        Shards(tmp_path).write(replicated, Save(1, 1), idle, [np.zeros((), np.int32)])


def test_it_notices_a_disk_that_fails_only_when_data_is_synced(tmp_path, monkeypatch):
    def fail(disk, file):
        raise OSError(errno.EIO, "Input/output error")

    replicated = Schema.of(MESH, [leaf(MESH, "count", (), "int32")])
    idle = next(rank for rank in range(MESH.size) if not pieces_of(replicated, rank))
    monkeypatch.setattr(Disk, "sync", fail)
    with pytest.raises(SaveFailed):
        Shards(tmp_path).write(replicated, Save(1, 1), idle, [np.zeros((), np.int32)])
    assert not any(path.is_file() for path in tmp_path.rglob("*"))

    local = Shards(tmp_path)
    local.is_shared = False  # The fault would then be no other machine's, and this rank does not need the disk.
    local.write(replicated, Save(1, 1), idle, [np.zeros((), np.int32)])


def test_shards_on_slow_storage_are_looked_for_side_by_side(tmp_path, monkeypatch):
    mesh, shards, save, threads = Mesh.of({"x": 24}), Shards(tmp_path), Save(1, 1), set()
    checksums = write_step(shards, Schema.of(mesh, [leaf(mesh, "w", (24,), "int32", "x")]), save)
    size = shards.store.size
    monkeypatch.setattr(
        shards.store, "size", lambda name: threads.add(threading.get_ident()) or time.sleep(0.02) or size(name)
    )
    assert shards.find_missing(save, checksums) is None and len(threads) > 3
    for rank in (23, 9, 1):
        shards.path(save, rank).unlink()
        assert shards.find_missing(save, checksums)[0] == rank
