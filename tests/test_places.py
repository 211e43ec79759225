"""A source keeps its place in the corpus when a run goes on with another batch size."""

import numpy as np
import pytest

from meshcut.data import Examples, Stream, TokenFiles
from meshcut.places import furthest, handed_over, offsets_of, placing

COUNT = 240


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


def train(sources, calls, places=(), first=0):
    """Resumes with these sources, and returns the examples that the first gave, and the places afterwards.

    `first` is the one that batch(0) calls.
    """
    places, seen = handed_over(places, {each.key() for each in sources}, [sources[first].key()]), []
    for call in calls:
        with placing(offsets_of(places)) as block:
            seen += np.asarray(sources[0](call)["inputs"])[:, 0].tolist()
        places = furthest([*places, *block.reached])
    return seen, places


@pytest.mark.parametrize("sizes", [(4, 8, 4), (8, 3, 7), (5, 5, 6)])
def test_no_example_is_skipped_or_repeated(source, sizes):
    seen, places = [], ()
    for command, size in enumerate(sizes):
        for first in (0, 3):  # Each size is also resumed once as it is.
            more, places = train([source(size)], range(5 * command + first, 5 * command + (5 if first else 3)), places)
            seen += more
    assert seen == train([source(1)], range(5 * sum(sizes)))[0]


def test_a_change_that_no_step_has_followed_leaves_no_trace(source):
    _, places = train([source(4)], range(5))
    _, places = train([source(16)], [], places)
    assert train([source(2)], [5], places)[0] == train([source(1)], [20, 21])[0]


def test_a_jobs_later_phase_is_not_moved_by_a_resume(source):
    _, places = train([small := source(4), large := source(8)], range(5))
    assert train([large, small], [10], places, first=1)[0] == train([source(8)], [10])[0]


def test_a_source_that_only_evaluates_with_the_old_batch_size_does_not_keep_the_place(source):
    _, places = train([source(4), source(4)], range(5))
    assert train([source(2), source(4)], [5], places)[0] == train([source(1)], [20, 21])[0]


def test_another_corpus_and_calls_outside_a_run_are_not_moved():
    rows = [{"inputs": np.int32([n])} for n in range(99)]
    _, places = train([Examples(rows, 4)], range(5))
    assert train([Examples(rows[1:], 2)], [5], places)[0] == [11, 12]
    assert train([resized := Examples(rows, 2)], [5], places)[0] == [20, 21]
    assert np.asarray(resized(5)["inputs"]).tolist() == [[10], [11]]


def test_a_stream_whose_place_is_inside_a_batch_is_not_started_again_for_each_step():
    _, places = train([Stream(Batches(4))], range(5))
    train([Stream(batches := Batches(7))], range(5, 30), places)
    assert batches.starts == 1


def test_the_lists_of_a_joined_batch_stay_in_line_with_its_arrays():
    _, places = train([Stream(Batches(4))], range(5))
    with placing(handed_over(places, {(stream := Stream(Batches(7))).key()})):
        batch = stream(6)
    assert batch["names"] == list(map(str, batch["inputs"][:, 0])) == list(map(str, range(27, 34)))


@pytest.mark.parametrize("evaluated", [2, 4, 6, 8])
def test_a_ramp_keeps_its_place_whatever_size_the_job_evaluates_with(source, evaluated):
    seen, places = [], ()
    for command, size in enumerate([4, 6, 8, 4]):
        more, places = train([source(size), source(evaluated)], range(3 * command, 3 * command + 3), places)
        seen += more
    assert seen == train([source(1)], range(66))[0]
