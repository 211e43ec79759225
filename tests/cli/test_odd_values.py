"""Odd values and places get their result or a clear error, and never a traceback."""

import errno
import gzip
import os
import threading
import time

import pytest

import meshcut
from meshcut.data.tokens.documents import read_chunks
from meshcut.runtime import Training
from meshcut.storage.permissions import write_own_file
from tests.runtime.commands import train


@pytest.mark.processes
@pytest.mark.parametrize(
    "flag", [*(f"--{name}={10**20}" for name in ("keep", "commit-every", "copies")), "--audit=1e-320"]
)
def test_an_absurd_number_is_refused(tmp_path, flag):
    with train(tmp_path / "run", flag, mesh="data=1,model=1", steps=2) as run:
        assert flag.partition("=")[0] in run.refusal()


@pytest.mark.parametrize("given", [["seed", "plan"], ("seed", "plan"), {"seed", "plan"}, "seed,plan"])
def test_the_allowed_changes_may_be_any_collection(given):
    training = Training("job.py", {"data": 1}, 1, "run", allow_changes=given, readmit="alpha")
    assert training.allow_changes == {"seed", "plan"} and training.readmit == {"alpha"}


def test_a_full_disk_under_a_named_file_is_a_clear_error_and_loses_nothing(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    for data in (b"the first plan", b"plan"):
        write_own_file(tmp_path / "old", data)
    monkeypatch.setattr(os, "posix_fallocate", refuse)
    for path in ("/dev/full", tmp_path / "old", tmp_path / "new"):
        with pytest.raises(meshcut.MeshcutError, match="No space"):
            write_own_file(path, b"a longer plan")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"old": b"plan"}


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_text_can_be_read_from_a_pipe_that_gives_it_in_pieces(pack):
    (reading, writing), data = os.pipe(), pack(b"Some text.")

    def feed():
        with open(writing, "wb", 0) as pipe:
            pipe.write(data[:1])
            time.sleep(0.2)
            pipe.write(data[1:])

    threading.Thread(target=feed).start()
    with open(reading):
        chunks = read_chunks(f"/proc/self/fd/{reading}", "text", "text", "utf-8", (sizes := []).append)
        assert [chunk.text for chunk in chunks] == ["Some text."] and sum(sizes) == len(data)
