"""Odd but valid input, and limits that deserve a quick and clear refusal."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import meshcut
from meshcut.errors import BadInput
from meshcut.job.user_code import user_code
from meshcut.permissions import write_own_file
from meshcut.rpc import frames
from meshcut.tokens.documents import read_chunks
from meshcut.units import parse_bytes
from tests.runtime.commands import JOB

pytestmark = pytest.mark.processes


@pytest.mark.parametrize("text", ["caf\udce9.npy", "x" * 10**7], ids=["not UTF-8", "huge"])
def test_any_error_of_the_jobs_fits_in_a_message(text):
    with pytest.raises(BadInput) as caught, user_code("running batch(3)"):
        raise ValueError(text)
    assert len(frames.encode(str(caught.value))) < 10_000


def test_an_absurd_amount_of_memory_is_refused():
    with pytest.raises(BadInput, match="more memory"):
        parse_bytes("1e99GB")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An absurd number ends with a traceback")
@pytest.mark.parametrize("flag", ["--keep=" + "9" * 20, "--commit-every=" + "9" * 20, "--audit=1e-320"])
def test_an_absurd_number_gives_no_traceback(tmp_path, flag):
    words = "train", JOB, "--mesh=data=1,model=1", "--steps=2", flag, "--run-dir", tmp_path
    done = subprocess.run([Path(sys.executable).with_name("meshcut"), *words], capture_output=True, text=True)
    assert "Traceback" not in done.stderr


@pytest.mark.xfail(strict=True, raises=OSError, reason="`plan --save` on a full disk ends with a traceback")
def test_a_full_disk_under_a_named_file_is_a_clear_error():
    with pytest.raises(meshcut.MeshcutError, match="No space"):
        write_own_file("/dev/full", b"plan")


@pytest.mark.xfail(strict=True, raises=BadInput, reason="`tokenize` calls a pipe damaged")
def test_text_can_be_read_from_a_pipe():
    reading, writing = os.pipe()
    with open(reading), open(writing, "w") as pipe:
        pipe.write("Some text.")
        pipe.close()
        assert list(read_chunks(f"/proc/self/fd/{reading}", "text", "text", "utf-8", int))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A job object's stuck batch is never tried again")
def test_a_job_objects_stuck_batch_is_tried_again(tmp_path):
    is_retried, tries = threading.Event(), []

    def batch(n):
        tries.append(n)
        if n == 1:
            is_retried.set() if tries.count(1) > 1 else tries.append(is_retried.wait(8) and "retried")
        return np.int32(n)

    job = meshcut.Job({"data": 1}, lambda key: 0, batch, lambda total, x: (total + x, {}))
    meshcut.train(job, steps=2, run_dir=tmp_path, stall_limit_s=1)
    assert "retried" in tries
