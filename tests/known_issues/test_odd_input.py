"""Odd but valid input, and limits that deserve a quick and clear refusal."""

import threading

import numpy as np
import pytest

import meshcut
from meshcut.errors import BadInput
from meshcut.job.user_code import user_code
from meshcut.rpc import frames
from meshcut.units import parse_bytes

pytestmark = pytest.mark.processes


@pytest.mark.parametrize("text", ["caf\udce9.npy", "x" * 10**7], ids=["not UTF-8", "huge"])
def test_any_error_of_the_jobs_fits_in_a_message(text):
    with pytest.raises(BadInput) as caught, user_code("running batch(3)"):
        raise ValueError(text)
    assert len(frames.encode(str(caught.value))) < 10_000


def test_an_absurd_amount_of_memory_is_refused():
    with pytest.raises(BadInput, match="more memory"):
        parse_bytes("1e99GB")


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
