"""Each job that an independent review wrote to break the front end matches eager PyTorch, or is refused with a line."""

import pytest

from meshcut import BadInput

pytest.importorskip("torch")
from tests.torch.eager_loop import assert_matches_eager
from tests.torch.tricky_jobs import CASES, batch

REFUSED = set()


@pytest.mark.parametrize("name", CASES)
def test_it_matches_eager_or_is_refused(name):
    make, step, schedule = CASES[name]()
    if name in REFUSED:
        with pytest.raises(BadInput, match=r"tricky_jobs.py:\d+"):
            assert_matches_eager(make, step, batch, schedule, steps=8)
    else:
        assert_matches_eager(make, step, batch, schedule, steps=8)
