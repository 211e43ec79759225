"""Odd but valid input, and limits that deserve a quick and clear refusal."""

import pytest

from meshcut.errors import BadInput
from meshcut.job.user_code import user_code
from meshcut.rpc import frames
from meshcut.support.units import parse_bytes


@pytest.mark.parametrize("text", ["caf\udce9.npy", "x" * 10**7], ids=["not UTF-8", "huge"])
def test_any_error_of_the_jobs_fits_in_a_message(text):
    with pytest.raises(BadInput) as caught, user_code("running batch(3)"):
        raise ValueError(text)
    assert len(frames.encode(str(caught.value))) < 10_000


def test_an_absurd_amount_of_memory_is_refused():
    with pytest.raises(BadInput, match="more memory"):
        parse_bytes("1e99GB")
