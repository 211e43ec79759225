"""How the examples that Meshcut indexes become a batch, and the batches of an evaluation one figure."""

import dataclasses

import jax
import numpy as np
import pytest

import meshcut
from meshcut.data import Examples, Feed
from meshcut.errors import BadInput, DataFault
from meshcut.frontend.jax.retracing import with_checked_batches
from meshcut.metrics.combining import Totals


def mixed(first, second):
    return np.asarray(Feed({"a": Examples(first), "b": Examples(second)}, batch_size=4)(0))


@pytest.mark.parametrize("wider", [np.float32([1000.25] * 2), np.float64([1e-8] * 2), np.int32([4097] * 2)])
def test_a_row_that_would_lose_digits_in_the_first_examples_dtype_is_refused(wider):
    with pytest.raises(DataFault, match="float16 cannot hold"):
        mixed(np.ones(2, np.float16), wider)


def test_one_that_loses_none_is_taken():
    assert set(mixed(np.float32([0.5] * 2), np.float64([0.1] * 2))) == {0.5, np.float32(0.1)}
    assert np.isnan(mixed(np.float16([0.5] * 2), np.float32([np.nan] * 2))).sum() == 2


def test_a_list_of_numbers_is_a_row_in_training_and_in_an_evaluation():
    rows = [{"ids": [3 * at, 3 * at + 1, 3 * at + 2]} for at in range(2)]
    evaluated = meshcut.Evaluation(print, rows, batch_size=2).batches.batch
    for make in (Feed(rows, batch_size=2), Examples(rows, 2), Feed(Examples(rows, 2)), evaluated):
        assert np.asarray(make(0)["ids"]).tolist() == [[0, 1, 2], [3, 4, 5]]


def test_a_feed_gives_a_pytorch_step_all_the_digits_of_a_float64_tensor():
    torch = pytest.importorskip("torch")
    from meshcut.frontend.torch.batches.delivery import Batches

    times = torch.tensor([[1.7e9, 1.7e9 + 30]] * 4, dtype=torch.float64)
    (rows,) = Batches(Feed({"times": torch.utils.data.TensorDataset(times)}, batch_size=4), "batch").raw(0)
    assert torch.equal(rows[:], times)


def test_each_element_of_a_metric_is_combined_over_the_batches_that_have_it():
    totals = Totals()
    for values, examples in (([1, 2], 1), ([4], 2), ([1, 8, 5], 1)):
        row = np.array(values)
        totals.add({"sum/#sum": row, "max/#max": -row, "mean": row}, examples)
    found = {name: each.tolist() for name, each in totals.result().items()}
    assert found == {"sum": [6, 10, 5], "max": [-1, -2, -5], "mean": [2.5, 5, 5]}


@jax.tree_util.register_dataclass
@dataclasses.dataclass
class Cut:
    tokens: np.ndarray
    width: int = dataclasses.field(metadata={"static": True})


def test_a_batch_of_an_evaluation_may_not_change_a_static_field_that_counts():
    batches = [Cut(np.ones((2, 8), np.float32), width) for width in (4, 4, 8)]
    valid = meshcut.Evaluation(lambda state, x: {"tokens": x.tokens[:, : x.width].sum()}, batches)
    job = meshcut.Job({}, lambda key: 0.0, lambda n: batches[0], lambda state, x: (state, {}), evaluations={"v": valid})
    checked = with_checked_batches(job)
    assert checked.batch_of_set("v", 1).width == 4
    with pytest.raises(BadInput, match=r"batch\(2\) differs"):
        checked.batch_of_set("v", 2)
