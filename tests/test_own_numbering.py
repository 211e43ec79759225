"""A source's calls are moved only where that is known to be right, and rows that belong together stay together."""

import functools

import numpy as np
import pytest

import meshcut
from meshcut.data import Examples, Schedule, Stream
from meshcut.errors import BadInput
from meshcut.places import Offset, record_of
from tests.support.places import PaperRun


def corpus(first: int, size: int, count: int = 100) -> Examples:
    return Examples(np.arange(first, first + count, dtype=np.int32), size)


class Unsized:
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return iter(self.batches)


def stream(first: int, kind=list) -> Stream:
    return Stream(kind(np.arange(first, first + 100).reshape(-1, 4)))


def epochs(source, calls: int):
    return lambda n: source(n % calls)


def pair(inputs, labels):
    return lambda n: np.concatenate([inputs(n), labels(n)])


def fork(before, at: int, after, steps: int) -> list[int]:
    (run := PaperRun()).train(before, at)
    return np.concatenate(run.train(after, steps)).tolist()


def schedule(before, at: int, after, steps: int) -> list[int]:
    return np.concatenate(PaperRun().train(Schedule({0: before, at: after}), at + steps)[at:]).tolist()


def plainly(batch, at: int, steps: int) -> list[int]:
    return np.concatenate([batch(n) for n in range(at, at + steps)]).tolist()


@pytest.mark.parametrize("form", ["epochs", "another corpus", "another size", "echo"])
@pytest.mark.parametrize("at", [3, 7, 10])
def test_an_unchanged_fork_has_its_parents_batches(form, at):
    web, books, large = corpus(0, 4), corpus(1000, 4, 90), corpus(0, 8)
    batch = {
        "epochs": epochs(web, 5),
        "another corpus": lambda n: web(n) if n < 7 else books(n),
        "another size": lambda n: web(n) if n < 7 else large(n),
        "echo": lambda n: web(n // 2),
    }[form]
    assert fork(batch, at, batch, 12) == plainly(batch, at, 12)


@pytest.mark.parametrize("change", [fork, schedule])
@pytest.mark.parametrize(("calls", "at"), [(1, 7), (5, 3), (5, 10), (300, 750)])
def test_calls_that_go_back_are_not_moved(change, calls, at):
    after = epochs(corpus(0, 2, 5000), calls)
    assert change(epochs(corpus(0, 4, 5000), calls), at, after, 12) == plainly(after, at, 12)


def test_a_stage_that_was_moved_may_not_go_back():
    with pytest.raises(BadInput, match="goes back to call 0"):
        schedule(epochs(corpus(0, 2, 999), 400), 10, epochs(corpus(0, 4, 999), 200), 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A long first epoch looks like calls that count up.")
def test_a_fork_in_a_long_first_epoch_stays_within_the_epochs_rows():
    assert max(fork(epochs(corpus(0, 4, 999), 100), 10, epochs(corpus(0, 2, 999), 200), 200)) < 400


LABELLED = {
    "examples": lambda first: pair(corpus(0, 4), corpus(first, 4)),
    "captions": lambda first: pair(corpus(0, 4), Examples(np.repeat(np.arange(100), 2) + first, 8)),
    "streams": lambda first: pair(stream(0), stream(first)),
    "unsized streams": lambda first: pair(stream(0, Unsized), stream(first, Unsized)),
}


@pytest.mark.parametrize("kind", LABELLED)
def test_new_labels_stay_beside_their_inputs(kind):
    before, after = LABELLED[kind](1000), LABELLED[kind](2000)
    assert schedule(before, 5, after, 3) == plainly(after, 5, 3)
    with pytest.raises(BadInput, match="belong together"):
        fork(before, 5, after, 1)


def test_a_stages_new_labels_are_moved_with_their_inputs():
    assert schedule(corpus(0, 4), 5, pair(corpus(0, 2), corpus(1000, 2)), 1) == [20, 21, 1020, 1021]


def test_new_data_may_begin_with_the_same_label():
    before, after = (pair(corpus(first, 2, count), corpus(0, 2, count)) for first, count in [(1000, 99), (2000, 150)])
    assert fork(before, 5, after, 1) == [2000, 2001, 0, 1]


def test_a_stage_may_not_cache_a_stream():
    batch = Schedule({0: corpus(0, 4), 3: functools.lru_cache(stream(1000))})
    for _ in range(2):
        with pytest.raises(BadInput, match="keeps the batches of a Stream"):
            batch(4)


def test_telling_a_dataset_from_others_draws_none_of_the_jobs_random_numbers():
    class Noisy:
        def __len__(self):
            return 100

        def __getitem__(self, index):
            return np.random.randint(10**6)

    def batch(n):
        np.random.seed(n)
        return np.asarray(source(n))

    source = Examples(Noisy(), 4)
    assert PaperRun().train(batch, 1)[0].tolist() == plainly(batch, 0, 1)


@pytest.mark.processes
def test_a_fork_after_given_batches_goes_on_as_a_resume_does(tmp_path):
    source = corpus(0, 4)
    job = meshcut.Job({"data": 1}, lambda key: 0, source, lambda total, x: (total + x.sum(), {"first": x[0]}))
    with meshcut.open(job, run_dir=tmp_path / "run") as run:
        run.step()
        for n in range(1, 4):
            run.step(np.asarray(source(n)))
    with meshcut.open(job, run_dir=tmp_path / "fork", fork_from=tmp_path / "run") as run:
        assert run.step()["first"] == 16


@pytest.mark.processes
def test_a_dataset_that_has_grown_since_format_2_is_not_begun_again(tmp_path, monkeypatch):
    def train(count, steps):
        job = meshcut.Job({"data": 1}, lambda key: 0, corpus(0, 2, count), lambda total, x: (total + x.sum(), {}))
        meshcut.train(job, steps=steps, run_dir=tmp_path / "run", allow_changes={"data"})

    train(100, 3)
    stored = record_of((Offset(*corpus(0, 2).key_in_format_2(), calls=3),))
    monkeypatch.setattr("meshcut.runtime.launch.data_check.record_of", lambda places: stored)
    with pytest.raises(BadInput, match="does not record the place"):
        train(120, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="All datasets over one Grain source count as one corpus.")
def test_another_slice_of_a_grain_source_begins_at_its_start():
    records = pytest.importorskip("grain").MapDataset.source(np.arange(200))
    assert fork(Examples(records[:150], 2), 5, Examples(records[150:], 2), 1) == [150, 151]
