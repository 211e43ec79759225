import errno
import fcntl
import os
import random

import pytest

from meshcut.checkpoint.disk import UncachedDisk, publish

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
