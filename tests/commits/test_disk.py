import contextlib
import errno
import fcntl
import os
import random
from pathlib import Path

import pytest

from meshcut.commits.disk import CopyingDisk, Disk, UncachedDisk, publish

BUFFER = UncachedDisk.BUFFER_BYTES


def refuse(*_):
    raise OSError(errno.EINVAL, "Invalid argument")


@pytest.mark.parametrize("refuses", ["nothing", "the flag", "direct writes"])
def test_an_uncached_file_is_whole_however_it_is_cut(tmp_path, monkeypatch, refuses):
    write, control = os.write, fcntl.fcntl
    if refuses == "the flag":
        monkeypatch.setattr(fcntl, "fcntl", refuse)
    if refuses == "direct writes":
        is_direct = lambda file: control(file, fcntl.F_GETFL) & os.O_DIRECT  # noqa: E731
        monkeypatch.setattr(os, "write", lambda file, data: (refuse if is_direct(file) else write)(file, data))
    disk, rng = UncachedDisk(), random.Random(0)
    for sizes in ([], [1], [4096], [BUFFER], [BUFFER - 1, 2], [13, 3 * BUFFER, 0, BUFFER - 13], [70_001] * 20):
        chunks = [rng.randbytes(size) for size in sizes]
        publish(disk, tmp_path / "file", chunks, replace=True)
        assert (tmp_path / "file").read_bytes() == b"".join(chunks)


def test_a_failed_file_leaves_nothing_in_the_next(tmp_path):
    def failing():
        yield b"stale"
        raise OSError(errno.EIO, "Input/output error")

    disk = UncachedDisk()
    with pytest.raises(OSError):
        publish(disk, tmp_path / "first", failing(), replace=True)
    publish(disk, tmp_path / "second", [b"fresh"], replace=True)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"second": b"fresh"}


def test_an_agents_disk_writes_files_side_by_side_and_reads_any_range(tmp_path, monkeypatch):
    monkeypatch.setattr(CopyingDisk, "BUFFER_BYTES", 1 << 14)
    monkeypatch.setattr(CopyingDisk, "CACHED_BYTES", 1 << 15)
    disk, rng = CopyingDisk(), random.Random(0)
    data = rng.randbytes(200_001)

    def interrupted():
        yield data[:70_001]
        publish(disk, tmp_path / "inner", [data[::-1]], replace=True)
        yield data[70_001:]

    publish(disk, tmp_path / "outer", interrupted(), replace=True)
    assert (tmp_path / "inner").read_bytes() == data[::-1]
    for _ in range(200):
        offset, buffer = rng.randrange(210_000), memoryview(bytearray(rng.randrange(60_000)))
        assert buffer[: disk.read_into(tmp_path / "outer", offset, buffer)] == data[offset : offset + len(buffer)]


@pytest.mark.parametrize("flips", [False, True])
def test_a_file_that_crosses_a_network_gets_its_name_only_if_it_arrives_whole(flips, tmp_path):
    class Remote(Disk):
        def may_be_remote(self, directory):
            return True

        def append(self, file, data):
            super().append(file, bytes([data[0] ^ flips]) + bytes(data[1:]))

    with pytest.raises(OSError, match="reads back otherwise") if flips else contextlib.nullcontext():
        publish(Remote(), tmp_path / "shard", [bytes(300_000), b"end"], replace=True)
    assert [path.name for path in tmp_path.iterdir()] == ["shard"] * (not flips)
    assert Disk().may_be_remote(Path("/proc")) and not Disk().may_be_remote(tmp_path / "missing")
