"""A plain `batch` function means what Python says. If its sources change, it has to say where they go on."""

import functools
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from meshcut.data import Examples, Feed, Rows, Schedule, Stream
from meshcut.errors import BadInput
from tests.support.feeds import Run, assert_equal

NUMBERS = np.arange(1000, dtype=np.int32)


def in_a_thread(source):
    def batch(n):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(source, n).result()

    return batch


def in_a_process(source):
    def batch(n):
        receiving, sending = multiprocessing.Pipe()
        child = multiprocessing.get_context("fork").Process(target=lambda: sending.send(np.asarray(source(n))))
        child.start()
        child.join()
        return receiving.recv()

    return batch


def joined(*parts):
    return np.concatenate([np.asarray(part) for part in parts])


FUNCTIONS = {
    "wrapped": lambda source: lambda n: source(n),
    "by turns": lambda source: lambda n: source(n // 2) if n % 2 else np.zeros(source.rows_a_call, np.int32),
    "rare": lambda source: lambda n: source(n // 4) if n % 4 == 0 else np.zeros(source.rows_a_call, np.int32),
    "twice a step": lambda source: lambda n: joined(source(2 * n), source(2 * n + 1)),
    "shifted": lambda source: lambda n: source(n + 10),
    "epochs": lambda source: lambda n: source(n % 4),
    "fixed call": lambda source: lambda n: joined(source(n), source(0)),
    "two paces": lambda source: lambda n: joined(source(2 * n), source(n // 4)),
    "last batch too": lambda source: lambda n: joined(source(max(n - 1, 0)), source(n)),
    "labels by number": lambda source: lambda n: joined(source(n), NUMBERS[n * source.rows_a_call :][:2]),
    "mixed with rows": lambda source: lambda n: np.asarray(source(n)) + NUMBERS[::-1][n * source.rows_a_call],
    "noise": lambda source: lambda n: np.asarray(source(n)) + np.random.default_rng(n).integers(0, 9, dtype=np.int32),
    "cached": lambda source: functools.cache(lambda n: np.array(source(n))),
    "lazy": lambda source: lambda n: Rows((source.rows_a_call,), np.int32, lambda row: np.asarray(source(n))[row]),
    "thread": in_a_thread,
    "process": in_a_process,
}
SOURCES = {
    "examples": lambda size, first=0: Examples(NUMBERS + first, size),
    "stream": lambda size, first=0: Stream([NUMBERS[at : at + size] + first for at in range(0, 900, size)]),
}
each_function = pytest.mark.parametrize("function", FUNCTIONS.values(), ids=FUNCTIONS)
each_source = pytest.mark.parametrize("source", SOURCES.values(), ids=SOURCES)
pytestmark = pytest.mark.filterwarnings("ignore:.*fork")


def plainly(batch, numbers):
    return [np.asarray(batch(number)) for number in numbers]


@each_source
@each_function
def test_a_function_that_is_as_it_was_goes_on_as_python_says(function, source):
    def build():
        return function(source(2))

    run = Run().train(build, 3).train(build, 6, may_change=True).fork().train(build, 9, may_change=True)
    assert_equal(run.batches, plainly(build(), range(9)))


@pytest.mark.parametrize("change", [{"size": 3}, {"size": 2, "first": 5000}], ids=["size", "data"])
@each_source
@each_function
def test_a_function_whose_source_has_changed_is_refused_until_it_says_where_that_goes_on(function, source, change):
    run = Run().train(lambda: function(source(2)), 5)
    with pytest.raises(BadInput, match=r"source\.starting\(call=K, example=N\)"):
        run.train(lambda: function(source(**change)), 8, may_change=True)

    def build():
        return function(source(**change).starting(call=5, example=10))

    assert_equal(run.train(build, 8, may_change=True).batches[5:], plainly(build(), range(5, 8)))


@each_source
def test_starting_says_where_a_call_begins(source):
    moved = source(3).starting(call=5, example=10)
    assert joined(moved(0), moved(5), moved(6)).tolist() == [0, 1, 2, *range(10, 16)]
    with pytest.raises(BadInput, match="Count from 0"):
        source(3).starting(5, -1)


def test_the_refusal_says_how_far_the_run_has_come():
    run = Run().train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 2)), 5)
    with pytest.raises(BadInput, match="had come to example 10"):
        run.train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 3)), 8, may_change=True)


def test_a_new_source_that_is_numbered_from_its_start_needs_no_more():
    def build(has_second):
        first, second = Examples(NUMBERS, 2), has_second and Examples(NUMBERS + 5000, 2)
        return lambda n: first(n) if n < 3 else second(n - 3)

    run = Run().train(lambda: build(False), 3).train(lambda: build(True), 5, may_change=True)
    assert run.rows() == [*range(6), *range(5000, 5004)]


def test_a_rare_source_that_a_notebook_has_made_is_refused_at_its_first_call():
    def build(source):
        return lambda: lambda n: source(n // 9) if n % 9 == 0 else np.zeros(source.batch_size, np.int32)

    run = Run().train(build(Examples(NUMBERS, 2)), 12)
    with pytest.raises(BadInput, match="had come to example 4"):
        run.train(build(Examples(NUMBERS, 3)), 20, may_change=True)
    assert run.cursors.step <= 18


@pytest.mark.parametrize("name", ["wrapped", "shifted", "lazy", "thread"])
def test_a_later_stages_function_must_say_where_its_source_goes_on(name):
    def build(moved):
        return Schedule({0: Examples(NUMBERS, 2), 3: FUNCTIONS[name](moved(Examples(NUMBERS, 3)))})

    with pytest.raises(BadInput, match="stage of the Schedule from batch 3"):
        Run().train(lambda: build(lambda source: source), 1)
    first = 13 if name == "shifted" else 3
    assert Run().train(lambda: build(lambda source: source.starting(first, 6)), 5).rows() == list(range(12))


def test_a_feed_takes_over_from_a_function_once_it_is_told_to():
    run = Run().train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 2)), 5)
    with pytest.raises(BadInput, match="web=keep to go on with example 10"):
        run.train(lambda: Feed({"web": Examples(NUMBERS)}, batch_size=3), 7, may_change=True)
    run.train(lambda: Feed({"web": Examples(NUMBERS)}, batch_size=3), 7, place={"web": "keep"})
    with pytest.raises(BadInput, match="had come to example 16"):
        run.train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 3)), 9, may_change=True)
    run.train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 3).starting(7, 16)), 9, may_change=True)
    assert run.rows() == list(range(22))


def test_a_shuffle_stays_the_same_between_a_function_and_a_feed():
    def feed():
        return Feed(Examples(NUMBERS[:60], shuffle=True), batch_size=4)

    def function(*start, **options):
        return lambda: FUNCTIONS["wrapped"](Examples(NUMBERS[:60], 4, shuffle=True).starting(*start, **options))

    run = Run(seed=7).train(function(0, 0), 5).train(feed, 15, place={"data": "keep"})
    assert sorted(run.rows()) == list(range(60))
    run = Run(seed=7).train(feed, 5)
    with pytest.raises(BadInput, match="Add seed=7"):
        run.train(function(5, 20), 10, may_change=True)
    run.train(function(5, 20, seed=7), 10, may_change=True).train(feed, 15, place={"data": "keep"})
    assert sorted(run.rows()) == list(range(60))


@pytest.mark.parametrize("base", [Examples, Feed, Schedule])
def test_a_subclass_that_has_its_own_call_is_a_function(base):
    class Negated(base):
        def __call__(self, step):
            return -np.asarray(super().__call__(step + 1))

    given = {Examples: (NUMBERS, 2), Feed: (NUMBERS, None, 2), Schedule: ({0: Examples(NUMBERS, 2)},)}[base]
    assert Run().train(lambda: Negated(*given), 2).rows() == [-2, -3, -4, -5]
    assert Run().train(lambda: Schedule({0: Negated(*given)}), 2).rows() == [-2, -3, -4, -5]


def test_a_feed_that_a_function_calls_is_not_moved_and_may_not_change():
    def build(weight):
        feed = Feed({"a": Examples(NUMBERS), "b": Examples(NUMBERS + 5000)}, {"a": 1, "b": weight}, 4)
        return lambda n: feed(n)

    run = Run().train(lambda: build(1), 3).train(lambda: build(1), 6, may_change=True)
    assert_equal(run.batches, plainly(build(1), range(6)))
    with pytest.raises(BadInput, match="Feed the job's `batch`"):
        run.train(lambda: build(3), 9, may_change=True)


@pytest.mark.parametrize("step", [2, 3, 4, 5])
def test_a_function_may_call_a_feed_of_streams_or_a_schedule_through_its_stages(step):
    def build():
        stream = Stream(lambda lane, lanes: NUMBERS[lane::lanes], lanes=2, shuffle=True)
        feed = Feed({"a": stream, "b": Examples(NUMBERS + 5000)}, batch_size={0: 4, 4: 8})
        schedule = Schedule({0: Examples(NUMBERS, 2), 4: Examples(NUMBERS, 3)})
        return lambda n: joined(feed(n), schedule(n))

    assert_equal(Run().train(build, step).train(build, 8, may_change=True).batches, plainly(build(), range(8)))


def test_place_is_not_for_a_function():
    with pytest.raises(BadInput, match="plain function"):
        Run().train(lambda: FUNCTIONS["wrapped"](Examples(NUMBERS, 2)), 1, place={"data": "start"})
