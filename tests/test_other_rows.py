"""Rows that go by the batch's number keep a source from being moved, unless they are shown not to be stored."""

import cProfile
import functools
import itertools
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import jax
import numpy as np
import pytest
from numpy.random import RandomState, default_rng

from meshcut import seeds
from meshcut.data import Examples, Rows, Schedule, Stream
from meshcut.errors import BadInput
from tests.support.places import PaperRun
from tests.test_own_numbering import corpus, fork, schedule

KEY, POOL = functools.partial(jax.random.key, 0), ThreadPoolExecutor(2)
both = pytest.mark.parametrize("change", [fork, schedule])


@pytest.fixture(autouse=True)
def _as_in_the_command_of_a_job_file():
    with seeds.on_a_copy():
        yield


def torch():
    return pytest.importorskip("torch")


@functools.partial(jax.jit, static_argnums=1)
def jitted(n, size):
    return jax.random.uniform(jax.random.fold_in(KEY(), n), (size,))


COMPUTED = {
    "numpy": lambda n, size: default_rng([7, n]).integers(0, 1000, size),
    "a mask": lambda n, size: default_rng(n).random(size) < 0.5,
    "spawned": lambda n, size: default_rng(np.random.SeedSequence(0, spawn_key=(n,))).random(size),
    "legacy": lambda n, size: RandomState(n).randn(size),
    "global": lambda n, size: np.random.seed(n) or np.random.rand(size),
    "philox": lambda n, size: np.random.Generator(np.random.Philox(key=n)).random(size),
    "jumped": lambda n, size: np.random.Generator(np.random.PCG64(0).jumped(n)).random(size),
    "each row": lambda n, size: Rows((size,), "float32", lambda row: default_rng((n, row)).random()),
    "in a pool": lambda n, size: list(POOL.map(lambda row: default_rng((n, row)).random(), range(size))),
    "random": lambda n, size: random.Random(f"seed {n}").sample(range(1000), size),
    "global random": lambda n, size: random.seed(n) or [random.gauss(0, 1) for _ in range(size)],
    "jax": lambda n, size: jax.random.normal(jax.random.PRNGKey(n), (size,)),
    "jitted": jitted,
    "beta": lambda n, size: jax.random.beta(jax.random.key(n), 2.0, 2.0, (size,)),
    "keys": lambda n, size: jax.random.key_data(jax.random.split(jax.random.fold_in(KEY(), n), size))[:, 0],
    "torch": lambda n, size: torch().randn(size, generator=torch().Generator().manual_seed(n)),
    "global torch": lambda n, size: torch().manual_seed(n) and torch().randint(1000, (size,)),
    "annealed": lambda n, size: default_rng(n).normal(size=size) / (1 + n),
    "fading": lambda n, size: default_rng(n).normal(0, 1 - n / 10_000, size),
    "cosine": lambda n, size: default_rng(n).normal(size=size) * np.cos(n / 100),
    "curriculum": lambda n, size: RandomState(n).randint(0, min(10 + 9 * n, 1000), size),
    "negatives": lambda n, size: np.arange(500, 600)[default_rng(n).integers(0, 100, size)],
    "a seed a row": lambda n, size: n * size + np.arange(size),
    "a ramp": lambda n, size: np.arange(size) * min(n / 50, 1),
    "a rate": lambda n, size: np.full(size, np.cos(n)),
}


def beside(other, source):
    return lambda n: [np.asarray(source(n), float), np.asarray(np.asarray(other(n, source.batch_size)), float)]


@both
@pytest.mark.parametrize("kind", COMPUTED)
def test_computed_rows_go_on_beside_a_source_of_another_size(change, kind):
    other = COMPUTED[kind]
    before = np.asarray(np.asarray(other(5, 4)), float).tolist()
    assert change(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1) == [[10, 11, 12, 13], before]


def positions(n, size):
    return (n * size + np.arange(size)) % 100


STORED = {
    "cut": lambda load, n, size: load()[n * size :][:size],
    "wrapped": lambda load, n, size: load()[positions(n, size)],
    "noisy": lambda load, n, size: load()[positions(n, size)] + default_rng(n).random(size),
    "noisy in jax": lambda load, n, size: load()[positions(n, size)] + jitted(n, size),
    "dropped": lambda load, n, size: load()[positions(n, size)] * (default_rng(n).random(size) < 0.9),
    "shuffled": lambda load, n, size: load()[default_rng(n * size // 100).permutation(100)[positions(n, size)]],
}


@both
@pytest.mark.parametrize("values", [np.arange(100), default_rng(0).integers(0, 2, 100)], ids=["sorted", "binary"])
@pytest.mark.parametrize("kind", STORED)
def test_rows_from_a_file_are_not_parted_from_a_source_of_another_size(tmp_path, change, kind, values):
    np.save(path := tmp_path / "labels.npy", values)
    other = functools.partial(STORED[kind], lambda: np.load(path))
    with pytest.raises(BadInput, match="go by the batch's number"):
        change(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1)


SHAPES = {
    "a column": lambda source, rows, n: np.stack([source(n), rows], axis=1),
    "microbatches": lambda source, rows, n: [np.reshape(source(n), (2, -1)), rows.reshape(2, -1)],
    "time first": lambda source, rows, n: [source(n), np.tile(rows, (3, 1))],
    "by turns": lambda source, rows, n: [source(n // 2), rows] if n % 2 else [0 * rows, 0 * rows],
}


@pytest.mark.parametrize("kind", SHAPES)
@pytest.mark.parametrize("is_stream", [False, True])
def test_stored_rows_are_found_wherever_they_lie_and_under_a_profiler(kind, is_stream):
    def batch(size):
        source = Stream(list(np.arange(400).reshape(-1, size))) if is_stream else corpus(0, size)
        return lambda n: SHAPES[kind](source, positions(n, size), n)

    (run := PaperRun()).train(batch(2), 6)
    with cProfile.Profile(), pytest.raises(BadInput, match="go by the batch's number"):
        run.train(batch(4), 2)


@both
def test_each_way_on_that_the_refusal_names_works(change):
    before, source, new, apart = beside(positions, corpus(0, 2)), corpus(0, 4), corpus(1000, 4), corpus(500, 4, 77)
    joined = Examples([[np.int32(n), np.int32(500 + n)] for n in range(100)], 4)
    for refused, advice, after, firsts in [
        (source, "in one dataset", joined, [10, 510]),
        (source, "through a source too", lambda n: [source(n), apart(n)], [10, 500]),
        (new, r"source\(n - 5\)", lambda n: [new(n - 5), positions(n, 4)], [1000, 20]),
    ]:
        with pytest.raises(BadInput, match=advice):
            change(before, 5, beside(positions, refused), 1)
        assert [each[0] for each in change(before, 5, after, 1)] == firsts


@pytest.mark.parametrize("kind", ["shifted", "in a stage", "moved before"])
def test_any_source_that_is_away_from_its_calls_is_examined(kind):
    def batch(size, other=positions):
        source = corpus(0, size)
        if kind == "shifted":
            return lambda n: [source(n + 3), other(n + 3, size)]
        return Schedule({0: source, 2: beside(other, source)}) if kind == "in a stage" else beside(other, source)

    (run := PaperRun()).train(batch(2), 5)
    if kind == "moved before":
        run.train(corpus(0, 4), 1)
    with pytest.raises(BadInput, match="go by the batch's number"):
        run.train(batch(4), 1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="An augmentation may go by the number too.")
def test_stored_rows_that_are_added_to_a_sources_own_are_an_obstacle():
    def batch(size):
        source = corpus(0, size)
        return lambda n: np.asarray(source(n)) + positions(n, size)

    with pytest.raises(BadInput):
        fork(batch(2), 5, batch(4), 1)


@both
@pytest.mark.parametrize("kind", ["cut", "wrapped", "by epochs"])
def test_held_rows_that_are_mixed_with_a_sources_own_are_an_obstacle(change, kind):
    def batch(size):
        source, table = corpus(0, size), default_rng(0).integers(1, 3, 100)
        if kind == "by epochs":
            return lambda n: [(np.asarray(source(n)) + 1) * table[n % (100 // size) * size :][:size]]
        return lambda n: [(np.asarray(source(n)) + 1) * STORED[kind](lambda: table, n, size)]

    with pytest.raises(BadInput, match="go by the batch's number"):
        change(batch(2), 5, batch(6), 1)


AUGMENTED = {
    "flipped": lambda x, n: x[:: (-1) ** n],
    "rolled": lambda x, n: np.roll(x, n),
    "in a cycle": lambda x, n: x + n % 5,
    "by a coin": lambda x, n: x * default_rng(n).choice([-1, 1]),
    "rarely": lambda x, n: x * (n != 5 and default_rng(n).random() < 0.95),
    "fading": lambda x, n: x + default_rng(n).normal(0, 1 - n / 20, len(x)),
}


@both
@pytest.mark.parametrize("size", [4, 5, 6])
@pytest.mark.parametrize("kind", AUGMENTED)
def test_an_augmentation_goes_on_beside_a_table(change, kind, size):
    def batch(size):
        source, table = corpus(0, size), np.arange(1, 101.0)
        return lambda n: [AUGMENTED[kind](table[np.asarray(source(n))], n)]

    assert change(batch(2), 5, batch(size), 1) == [AUGMENTED[kind](np.arange(11.0, 11 + size), 5).tolist()]


DECAYS = {
    "a scale for each step": lambda n, steps: np.linspace(1, 0.1, steps)[n],
    "a root": lambda n, steps: math.sqrt(1 - n / steps),
    "restarted": lambda n, steps: 1 - n % steps / steps,
}


@both
@pytest.mark.xfail(strict=True, raises=BadInput, reason="Weights that fade with an example's age give such batches.")
@pytest.mark.parametrize("kind", DECAYS)
def test_a_decay_over_one_pass_goes_on_beside_a_table(change, kind):
    def batch(size):
        source, table = corpus(0, size), np.arange(100.0)
        return lambda n: [table[np.asarray(source(n))] * DECAYS[kind](n, 100 // size)]

    assert change(batch(2), 5, batch(4), 1) == [(np.arange(10.0, 14) * DECAYS[kind](5, 25)).tolist()]


@both
@pytest.mark.parametrize("size", [1, 4])
@pytest.mark.parametrize(
    "weights",
    [np.linspace(1, 2, 100), np.arange(100) // 8 + 1, np.arange(100) // 4 + 1, 0.99 ** np.arange(100)],
    ids=["rising", "by class", "a class to a batch", "fading"],
)
def test_sorted_weights_of_examples_are_no_decay(change, weights, size):
    def batch(size):
        source = corpus(0, size)
        return lambda n: [np.outer((np.asarray(source(n)) + 1) * weights[np.arange(size) + n * size], [1, 2])]

    with pytest.raises(BadInput, match="go by the batch's number"):
        change(batch(2), 5, batch(size), 1)


def test_an_error_in_a_batch_of_the_next_pass_is_raised_when_that_is_due():
    source, table, faults = corpus(0, 1, 2000), np.arange(2000), [OSError("once")]

    def stage(n):
        if n == 2001 and faults:
            raise faults.pop()
        return table[np.asarray(source(n))] + n % 3

    (batch := Schedule({0: corpus(0, 2, 2000), 5: stage}))(5)
    assert not faults
    with pytest.raises(OSError, match="once"):
        batch(2001)


def test_the_experiment_reaches_no_cache_and_no_thread_of_the_users():
    def noise(n, size):
        (thread := threading.Thread(target=lambda: drawn.add((default_rng(5).random(), RandomState(5).rand())))).start()
        thread.join()
        return default_rng(n).random(size) + of_epoch(n // 10**6)

    drawn, of_epoch = set(), functools.lru_cache(1)(lambda epoch: default_rng(epoch).random())
    made = Schedule({0: corpus(0, 2), 5: beside(noise, corpus(0, 4))})(5)[1]
    assert made.tolist() == (default_rng(5).random(4) + default_rng(0).random()).tolist()
    assert drawn == {(default_rng(5).random(), RandomState(5).rand())}


def test_a_cache_whose_keys_are_drawn_keeps_no_false_draw():
    teacher = functools.cache(lambda task: default_rng(task).random())
    stage = beside(lambda n, size: list(map(teacher, default_rng(n).integers(0, 500, size).tolist())), corpus(0, 4))
    Schedule({0: corpus(0, 2), 5: stage})(5)
    assert all(teacher(task) == default_rng(task).random() for task in range(500))


@both
@pytest.mark.parametrize("labels", [np.arange(100) // 80, np.arange(100) == 93], ids=["sorted", "rare"])
def test_held_labels_that_seldom_change_are_found(change, labels):
    def other(n, size):
        return labels[positions(n, size)]

    with pytest.raises(BadInput, match="go by the batch's number"):
        change(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1)


@both
def test_a_warm_up_goes_on_beside_a_table_that_the_sources_rows_index(change):
    def batch(size):
        source, weights = corpus(0, size), np.arange(100) * 2
        return lambda n: [weights[np.asarray(source(n))], np.full(size, min(n, 50))]

    assert change(batch(2), 5, batch(4), 1) == [[20, 22, 24, 26], [5] * 4]


@pytest.mark.parametrize("cut", ["wrapped", "sliced", "clamped"])
def test_sorted_labels_with_one_class_a_batch_are_no_warm_up(cut):
    labels = jax.numpy.arange(100) // 4 if cut == "clamped" else np.arange(100) // 4

    def other(n, size):
        rows = positions(n, size) if cut == "wrapped" else n * size + np.arange(size)
        return labels[n * size :][:size] if cut == "sliced" else labels[rows]

    with pytest.raises(BadInput, match="go by the batch's number"):
        fork(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1)


@both
def test_labels_for_an_uneven_mixture_are_found(change):
    def batch(scale):
        sources = corpus(0, 3 * scale), corpus(1000, 2 * scale, 70)
        return lambda n: [np.concatenate([each(n) for each in sources]), positions(n, 5 * scale)]

    with pytest.raises(BadInput, match="go by the batch's number"):
        change(batch(1), 5, batch(2), 1)


def in_a_dictionary(function):
    kept = {}
    return lambda *key: kept[key] if key in kept else kept.setdefault(key, function(*key))


KEEPS_ITS_SEED = pytest.mark.xfail(strict=True, raises=BadInput, reason="Only functools' caches can be emptied.")


@pytest.mark.parametrize(
    "cached",
    [functools.lru_cache(2), functools.cache, pytest.param(in_a_dictionary, marks=KEEPS_ITS_SEED)],
    ids=["lru_cache", "cache", "dictionary"],
)
@pytest.mark.parametrize("kind", ["numpy", "annealed"])
def test_noise_that_the_job_caches_is_no_obstacle(cached, kind):
    noise = cached(COMPUTED[kind])
    made = fork(beside(noise, corpus(0, 2)), 5, beside(noise, corpus(0, 4)), 1)
    assert made == [[10, 11, 12, 13], COMPUTED[kind](5, 4).tolist()]
    assert all((noise(n, 4) == COMPUTED[kind](n, 4)).all() for n in range(30_000, -1, -1) if n < 99 or n > 20_000)


@pytest.mark.parametrize("kind", [kind for kind in STORED if "jax" not in kind])
def test_stored_rows_that_the_job_caches_are_not_taken_for_noise(tmp_path, kind):
    np.save(path := tmp_path / "labels.npy", default_rng(0).integers(0, 2, 100))
    other = functools.cache(lambda n, size: STORED[kind](lambda: np.load(path), n, size))
    with pytest.raises(BadInput, match="go by the batch's number"):
        fork(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1)


def test_a_cache_that_hides_a_reader_is_not_emptied_into_noise():
    def batch(size):
        rows = itertools.count()
        return beside(functools.cache(lambda n, _: default_rng(n).random(size) + next(rows)), corpus(0, size))

    with pytest.raises(BadInput, match="go by the batch's number"):
        fork(batch(2), 5, batch(4), 1)


@pytest.mark.parametrize("kind", COMPUTED)
def test_a_build_that_is_trained_on_gets_no_false_seed(kind):
    def other(n, size):
        drawn.add(default_rng(5).random())
        return COMPUTED[kind](n, size)

    drawn = set()
    with seeds.on_a_copy(False):
        assert schedule(corpus(0, 2), 5, beside(other, corpus(0, 4)), 1)[0] == [10, 11, 12, 13]
    assert drawn == {default_rng(5).random()}


NEEDS_FALSE_SEEDS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only false seeds would tell.")


@pytest.mark.parametrize("kind", ["cut", "wrapped", pytest.param("noisy", marks=NEEDS_FALSE_SEEDS)])
def test_a_job_objects_stored_rows_are_found_beside_noise(kind):
    def other(n, size):
        default_rng(n).random()
        return STORED[kind](lambda: np.arange(100) ** 2, n, size)

    with seeds.on_a_copy(False), pytest.raises(BadInput, match="go by the batch's number"):
        fork(beside(other, corpus(0, 2)), 5, beside(other, corpus(0, 4)), 1)


@pytest.mark.parametrize("length", [4000, 400_000])
def test_sorted_rows_do_not_pass_for_a_counter_whatever_the_length_of_a_pass(length):
    def other(n, size):
        return (n * size + np.arange(size)) % length

    with pytest.raises(BadInput, match="go by the batch's number"):
        fork(beside(other, corpus(0, 8, length)), 5, beside(other, corpus(0, 4, length)), 1)
