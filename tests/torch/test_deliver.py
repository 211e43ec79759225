"""`deliver` is the boundary between a batch and the step, in a run as in the loop that a job stands for."""

import collections
import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")
from meshcut import BadInput  # noqa: E402
from meshcut.torch import deliver  # noqa: E402
from tests.torch.eager_loop import initial_state  # noqa: E402
from tests.torch.sharing_jobs import reading  # noqa: E402
from tests.torch.stateful_jobs import batch  # noqa: E402
from tests.torch.test_python_state import assert_as_eager, built  # noqa: E402


def test_each_tensor_becomes_a_contiguous_clone():
    data = batch(0)
    given = deliver({"x": data, "again": data, "transposed": data.T, "exact": data.double() + 1e-12})
    assert torch.equal(given["transposed"], data.T) and given["transposed"].is_contiguous()
    assert torch.equal(given["exact"], data.double() + 1e-12)
    given["x"].zero_()
    assert torch.equal(data, batch(0)) and torch.equal(given["again"], batch(0))


def test_arrays_become_tensors_and_numbers_stay_numbers():
    *arrays, count, flag, rate = deliver([np.ones(1, np.int32), np.ones(1), np.uint8(1), 7, True, 0.1])
    assert [each.dtype for each in arrays] == [torch.int64, torch.float32, torch.uint8]
    assert (count, rate) == (7, float(np.float32(0.1))) and type(count) is int and flag is True


def test_containers_keep_their_classes_and_all_else_stays_as_it_is():
    pair, item = collections.namedtuple("Pair", "x names"), dataclasses.make_dataclass("Item", ["pair", "notes"])
    given = deliver(original := item(pair(batch(0), np.array(["a.png"])), SimpleNamespace()))
    assert type(given) is item and type(given.pair) is pair and given.pair.x is not original.pair.x
    assert given.pair.names is original.pair.names and given.notes is original.notes


UNFAITHFUL = {
    "sparse": lambda: torch.eye(2).to_sparse(),
    "masked": lambda: np.ma.masked_less(np.ones(2), 0),
    "32 bits": lambda: torch.tensor(1 << 40),
}


@pytest.mark.parametrize("words", UNFAITHFUL)
def test_what_cannot_travel_is_refused_by_both(words):
    with pytest.raises(BadInput, match=words):
        deliver({"it": UNFAITHFUL[words]()})
    with pytest.raises(BadInput, match=words):
        initial_state(job := built(**reading(lambda _: 1, lambda _: {"it": UNFAITHFUL[words]()})()))
        job.batch(0)


def test_what_does_not_travel_may_differ_if_the_arithmetic_does_not():
    def collated(n):
        words = [["a"] * (n + row) for row in range(2)]
        return {"x": batch(n), "words": words, "files": np.array([f"{n}.png"]), "notes": SimpleNamespace(n=n)}

    assert_as_eager(reading(lambda it: it["x"].abs().mean() * len(it["words"]), collated))


@pytest.mark.parametrize(
    "make_batch, factor, words",
    [
        (lambda n: {"task": "ab"[n % 2]}, lambda it: 1 + (it["task"] == "a"), r'batch\(1\).*"task"'),
        (lambda n: SimpleNamespace(x=batch(n)), lambda it: it.x.mean(), r"batch\(1\)"),
        (lambda n: {"mask": batch(n) if n < 2 else None}, lambda _: 1, r'batch\(2\) has no array at "mask"'),
    ],
    ids=["text", "hidden_tensor", "missing_tensor"],
)
def test_what_decides_the_arithmetic_and_does_not_travel_is_refused_before_the_first_step(make_batch, factor, words):
    with pytest.raises(BadInput, match=words):
        initial_state(built(**reading(factor, make_batch)()))
