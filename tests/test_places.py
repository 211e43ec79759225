"""A source keeps its place in the corpus when a run goes on with another batch size."""

import dataclasses
import functools
import multiprocessing
from collections import UserDict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from meshcut.data import Examples, Schedule, Stream, TokenFiles
from meshcut.errors import BadInput
from meshcut.places import Offset
from tests.support.places import PaperRun

COUNT = 240
STORED_ORDERS = 1229304194542931114, 12660915079042636488
"""What the release of format 2 stored for `corpus(0, ...)` and `corpus(100, ...)`."""


class Batches:
    """Reuses its buffer, and counts how often it is started."""

    def __init__(self, size):
        self.size, self.starts = size, 0

    def __iter__(self):
        self.starts += 1
        rows = np.zeros((self.size, 1), np.int32)
        for first in range(0, 2 * COUNT, self.size):
            rows[:, 0] = np.arange(first, first + self.size)
            yield {
                "inputs": rows,
                "targets": rows,
                "names": list(map(str, rows[:, 0])),
                "epoch": 0,
                "table": np.zeros(100),
            }


@pytest.fixture(params=["tokens", "examples", "stream"])
def source(request, tmp_path):
    np.save(tokens := tmp_path / "tokens.npy", np.arange(COUNT + 1))
    return {
        "tokens": lambda size: TokenFiles(tokens, size, length=1),
        "examples": lambda size: Examples([{"inputs": np.int32([n])} for n in range(COUNT)], size),
        "stream": lambda size: Stream(Batches(size)),
    }[request.param]


def ids(batches) -> list[int]:
    return [int(each) for batch in batches for each in np.ravel(batch["inputs"])]


def corpus(first: int, size: int, count: int = 99) -> Examples:
    return Examples([{"inputs": np.int32([first + n])} for n in range(count)], size)


def run_of(batch, steps: int) -> PaperRun:
    (run := PaperRun()).train(batch, steps)
    return run


@pytest.mark.parametrize("sizes", [(4, 8, 4), (8, 3, 7), (5, 5, 6)])
def test_no_example_is_skipped_or_repeated(source, sizes):
    run = PaperRun()  # Each size is also resumed once as it is.
    seen = [each for size in sizes for steps in (3, 2) for each in ids(run.train(source(size), steps))]
    assert seen == ids(PaperRun().train(source(1), 5 * sum(sizes)))


def test_a_change_that_no_step_has_followed_leaves_no_trace(source):
    (run := run_of(source(4), 5)).train(source(16), 0)
    assert ids(run.train(source(2), 1)) == ids([source(2)(10)])


def test_a_jobs_later_phase_is_not_moved_by_a_resume(source):
    small, large = source(4), source(8)

    def batch(n):
        return small(n) if n < 10 else large(n)

    assert ids(run_of(batch, 5).train(batch, 6)[-1:]) == ids([source(8)(10)])


def test_another_corpus_begins_at_its_start_and_calls_outside_a_run_are_not_moved():
    assert ids(run_of(corpus(0, 4), 5).train(corpus(1, 2), 1)) == [1, 2]
    assert ids(run_of(corpus(0, 4), 5).train(resized := corpus(0, 2), 1)) == [20, 21]
    assert ids([resized(5)]) == [10, 11]


def test_a_corpus_that_has_grown_keeps_its_place():
    assert ids(run_of(corpus(0, 4), 5).train(corpus(0, 2, count=200), 1)) == [20, 21]


def test_a_stream_whose_place_is_inside_a_batch_is_not_started_again_for_each_step():
    (run := run_of(Stream(Batches(4)), 5)).train(Stream(Batches(7)), 0)
    run.train(Stream(batches := Batches(7)), 25, may_change=False)
    assert batches.starts == 1


def test_the_lists_of_a_joined_batch_stay_in_line_with_its_arrays():
    batch = run_of(Stream(Batches(4)), 5).train(Stream(Batches(7)), 2)[-1]
    assert batch["names"] == list(map(str, batch["inputs"][:, 0])) == list(map(str, range(27, 34)))


@pytest.mark.parametrize("evaluated", [2, 4, 6, 8])
def test_a_ramp_keeps_its_place_whatever_size_the_job_evaluates_with(source, evaluated):
    run = PaperRun()
    seen = [each for size in [4, 6, 8, 4] for each in ids(run.train(source(size), 3, eval_batch=source(evaluated)))]
    assert seen == ids(PaperRun().train(source(1), 66))


@dataclasses.dataclass
class Fields:
    inputs: np.ndarray

    def __getitem__(self, name):
        return getattr(self, name)


@pytest.mark.parametrize("container", [UserDict, Fields])
def test_a_stream_finds_the_rows_in_any_container(container):
    def stream(size):
        return Stream([container(inputs=np.arange(first, first + size)) for first in range(0, 99, size)])

    assert ids(run_of(stream(4), 5).train(stream(8), 2)) == list(range(20, 36))


def test_a_stream_whose_rows_cannot_be_counted_is_not_resized():
    def batch(size):
        stream = Stream([" ".join(map(str, range(first, first + size))) for first in range(0, 99, size)])
        return lambda n: {"inputs": np.array(stream(n).split(), int)}

    assert ids(run_of(batch(4), 5).train(batch(4), 1)) == [20, 21, 22, 23]
    with pytest.raises(BadInput, match="cannot be counted"):
        run_of(batch(4), 5).train(batch(8), 1)


def test_each_of_many_sources_keeps_its_place():
    def mixture(size):
        sources = [corpus(100 * number, size) for number in range(80)]
        return lambda n: {"inputs": np.concatenate([each(n)["inputs"] for each in sources])}

    assert [each % 100 for each in ids(run_of(mixture(1), 5).train(mixture(2), 1))] == [5, 6] * 80


@pytest.mark.parametrize("steps", [50, 500])
def test_a_wide_mixture_by_turns_may_gain_corpora(steps):
    def mixture(count):
        sources = [corpus(100 * number, 1) for number in range(count)]
        return lambda n: sources[-n % count](n // count)

    seen = ids((run := PaperRun()).train(mixture(80), steps)) + ids(run.train(mixture(150), 300))
    for number in range(150):
        assert (own := [each % 100 for each in seen if each // 100 == number]) == list(range(len(own)))


def test_a_stream_whose_rows_format_2_did_not_count_goes_on_only_as_it_was():
    def stream(size):
        return Stream([UserDict(inputs=np.arange(first, first + size)) for first in range(0, 99, size)])

    (run := run_of(stream(4), 5)).places = (Offset(*stream(4).key_in_format_2(), calls=5),)
    with pytest.raises(BadInput, match="does not record the place"):
        run.train(stream(2), 1)
    run.train(stream(4), 1, may_change=False)
    assert ids(run.train(stream(2), 1)) == [24, 25]


def test_a_commit_without_places_goes_on_only_as_it_was():
    (run := run_of(corpus(0, 4), 10)).places = ()
    with pytest.raises(BadInput, match="does not record the place"):
        run.train(corpus(0, 2), 1)
    run.train(corpus(0, 4), 1)
    assert ids(run.train(corpus(0, 2), 1)) == [44, 45]


@pytest.mark.parametrize("number", [lambda n: n + 10, lambda n: n if n < 5 else n + 10])
def test_a_job_may_skip_batches_on_purpose(number):
    source = corpus(0, 2)
    assert ids(run_of(corpus(0, 2), 5).train(lambda n: source(number(n)), 1)) == [30, 31]


def test_new_labels_are_not_parted_from_their_inputs():
    inputs, labels = corpus(0, 2), corpus(500, 2)
    with pytest.raises(BadInput, match="belong together"):
        run_of(inputs, 5).train(lambda n: [inputs(n), labels(n)], 1)


def test_another_shuffle_of_the_same_files_is_refused(tmp_path):
    np.save(files := tmp_path / "tokens.npy", np.arange(3201))
    for longer in (TokenFiles(files, 2, 32), Schedule({0: TokenFiles(files, 4, 8), 60: TokenFiles(files, 2, 32)})):
        with pytest.raises(BadInput, match="another `seed`"):
            run_of(TokenFiles(files, 4, 8), 50).train(longer, 1)
    reseeded = TokenFiles(files, 2, 32, seed=1)
    assert ids(run_of(TokenFiles(files, 4, 8), 50).train(reseeded, 1)) == ids([reseeded(0)])


def test_files_that_are_not_shuffled_go_on_at_any_length(tmp_path):
    for number in range(2):
        np.save(tmp_path / f"{number}.npy", np.arange(1000 * number, 1000 * number + 45))
    assert ids(run_of(TokenFiles(tmp_path, 1, 4, None), 13).train(TokenFiles(tmp_path, 1, 8, None), 1))[0] == 1008


def test_a_job_that_makes_batches_ahead_goes_on_only_with_the_same_data():
    def ahead(size):
        source, made = corpus(0, size), {}

        def batch(n):
            with ThreadPoolExecutor(1) as pool:
                made[n + 1] = pool.submit(source, n + 1).result()
                return made.pop(n, None) or pool.submit(source, n).result()

        return batch

    assert ids(run_of(ahead(2), 5).train(ahead(2), 2)) == [10, 11, 12, 13]
    for other in (ahead(4), corpus(0, 4), functools.cache(corpus(0, 4))):
        with pytest.raises(BadInput, match="makes them ahead"):
            run_of(ahead(2), 5).train(other, 1)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_source_that_is_called_in_another_process_is_not_resized():
    def forking(size):
        def batch(n):
            (child := multiprocessing.get_context("fork").Process(target=source, args=[n])).start()
            child.join()
            return {"inputs": np.arange(size)}

        source = corpus(0, size)
        return batch

    with pytest.raises(BadInput, match="another process"):
        run_of(forking(2), 1).train(forking(4), 1)


def test_the_places_of_format_2_are_kept_and_handed_over():
    def schedule():
        return Schedule({0: corpus(0, 4), 2: corpus(0, 8), 3: corpus(100, 2)})

    def old_run():
        first, second = STORED_ORDERS
        stored = Offset(first, 4, 2), Offset(first + 2, 8, 3, -8, 2), Offset(second, 2, 5)
        return PaperRun(stored, step=5)

    assert ids(old_run().train(schedule(), 1, may_change=False)) == ids(old_run().train(schedule(), 1)) == [110, 111]
    (run := old_run()).train(schedule(), 1, may_change=False)
    assert ids([*run.train(corpus(100, 1), 1), *run.train(corpus(0, 2), 1)]) == [112, 16, 17]
