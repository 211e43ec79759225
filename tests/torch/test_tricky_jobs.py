"""Each job that an independent review wrote to break the front end matches eager PyTorch, or is refused with a line."""

import pytest

from meshcut import BadInput

pytest.importorskip("torch")
from tests.torch.eager_loop import assert_matches_eager
from tests.torch.tricky_jobs import CASES, batch

REFUSED = {
    "branch_on_data_inside_try",
    "counter_in_a_numpy_array",
    "counter_of_itertools",
    "counter_that_goes_to_numpy",
    "counter_that_is_a_key",
    "counter_that_is_a_string",
    "counter_that_is_an_index",
    "counter_that_is_in_a_set",
    "counter_that_is_text",
    "counter_that_seeds_a_generator",
    "layers_that_take_turns",
    "loss_that_is_parsed_from_text",
    "unfreezing_after_a_few_steps",
}


@pytest.mark.parametrize("name", CASES)
def test_it_matches_eager_or_is_refused(name):
    make, step, schedule = CASES[name]()
    if name in REFUSED:
        with pytest.raises(BadInput, match=r"tricky_jobs.py:\d+"):
            assert_matches_eager(make, step, batch, schedule, steps=8)
    else:
        assert_matches_eager(make, step, batch, schedule, steps=8)
