"""A source's calls are moved only where that is known to be right, and rows that belong together stay together."""

import functools
import types

import numpy as np
import pytest

import meshcut
from meshcut.data import Examples, Schedule, Stream, TokenFiles
from meshcut.errors import BadInput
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


@pytest.mark.parametrize("change", [fork, schedule])
@pytest.mark.parametrize("kind", ["examples", "stream", "tokens"])
@pytest.mark.parametrize(("old", "new"), [(4, 2), (2, 4), (6, 4)])
def test_a_change_in_a_long_first_epoch_goes_on_within_the_epochs_rows(tmp_path, change, kind, old, new):
    def batch(size):
        np.save(tokens := tmp_path / f"{size}.npy", np.arange(1200))
        files = TokenFiles(tokens, size, 1, seed=None)
        kinds = {"examples": corpus(0, size, 1200), "stream": Stream(list(np.arange(1200).reshape(-1, size)))}
        return epochs(kinds.get(kind) or (lambda n: np.ravel(files(n)["inputs"])), 600 // size)

    assert change(batch(old), 11, batch(new), 1400 // new) == [(11 * old + n) % 600 for n in range(1400)]


@pytest.mark.parametrize("change", [fork, schedule])
def test_each_source_of_a_mixture_keeps_to_its_own_epoch(change):
    def batch(size):
        sources = epochs(corpus(0, size, 999), 400 // size), epochs(corpus(1000, size, 998), 600 // size)
        return lambda n: sources[n % 2](n // 2)

    seen = change(batch(4), 10, batch(2), 1000)
    assert [each for each in seen if each < 1000] == [(20 + n) % 400 for n in range(1000)]
    assert [each for each in seen if each >= 1000] == [1000 + (20 + n) % 600 for n in range(1000)]


@pytest.mark.parametrize("first", [185, 195, 205, 395])
def test_a_stage_that_was_moved_gives_the_same_wherever_a_process_begins(first):
    batch = Schedule({0: corpus(0, 4, 999), 10: epochs(corpus(0, 2, 999), 200)})
    assert plainly(batch, first, 20) == [(20 + 2 * first + n) % 400 for n in range(40)]


def test_a_batch_that_takes_ever_longer_is_not_made_far_ahead(monkeypatch):
    def batch(n):
        clock.append(clock[-1] + n / 1000)
        return source(n)

    clock, source = [0.0], corpus(0, 2)
    monkeypatch.setattr("meshcut.epochs.time", types.SimpleNamespace(monotonic=lambda: clock[-1]))
    assert fork(corpus(0, 4), 5, batch, 1) == [20, 21] and clock[-1] < 5
    with pytest.raises(BadInput, match="takes ever longer"):
        fork(corpus(0, 4), 5, batch, 10_000)
    assert clock[-1] < 15


def test_an_epoch_is_found_although_each_far_batch_loads_a_shard(monkeypatch):
    def batch(n):
        clock.append(clock[-1] + 5 * (n > 20))
        return source(n % 200)

    clock, source = [0.0], corpus(0, 2, 999)
    monkeypatch.setattr("meshcut.epochs.time", types.SimpleNamespace(monotonic=lambda: clock[-1]))
    assert fork(corpus(0, 4, 999), 5, batch, 250) == [(20 + n) % 400 for n in range(500)]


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


@pytest.mark.parametrize("resumed_at", [1, 4, 11, 14])
@pytest.mark.parametrize("begins", [0, 3])
@pytest.mark.parametrize("shift", [0, 3, -3])
def test_a_stage_may_cache_a_stream(resumed_at, begins, shift):
    def batch():
        cached = functools.lru_cache(stream(1000))
        return Schedule({0: corpus(0, 4)} | {begins: lambda n: cached(max(n + shift, 0)), 12: corpus(500, 4)})

    made = (run := PaperRun()).train(batch(), resumed_at) + run.train(batch(), 16 - resumed_at, may_change=False)
    cached = [1000 + 4 * max(n + shift, 0) for n in range(begins, 12)]
    assert [each[0] for each in made] == [*range(0, 4 * begins, 4), *cached, 500, 504, 508, 512]


def test_an_unchanged_fork_may_cache_a_stream():
    assert fork(functools.cache(stream(0)), 5, functools.cache(stream(0)), 3) == list(range(20, 32))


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
