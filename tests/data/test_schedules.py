"""Sources in a `Schedule` take their examples as one source would."""

import itertools

import numpy as np
import pytest

import meshcut
from meshcut.data import Examples, Schedule, Stream, TokenFiles
from meshcut.errors import BadInput
from tests.support.feeds import Run


@pytest.fixture
def files(tmp_path) -> str:
    for number in range(2):
        np.save(tmp_path / f"{number}.npy", np.arange(1000 * number, 1000 * number + 513, dtype=np.uint16))
    return str(tmp_path / "*.npy")


def taken(batch, steps: int) -> list[int]:
    return [int(token) for step in range(steps) for token in np.ravel(batch(step)["inputs"])]


@pytest.mark.parametrize("kind", ["tokens", "examples", "stream"])
def test_other_batch_sizes_take_the_same_rows_in_the_same_order(files, kind):
    def source(size: int):
        if kind == "stream":
            return Stream([{"inputs": np.arange(first, first + size)} for first in range(0, 200, size)])
        return TokenFiles(files, size, 64) if kind == "tokens" else Examples([{"inputs": n} for n in range(19)], size)

    schedule = Schedule({0: (small := source(2)), 3: (large := source(5)), 7: small, 8: large})
    assert taken(schedule, 10) == taken(source(1), 3 * 2 + 4 * 5 + 2 + 2 * 5)


@pytest.mark.parametrize("seed", [0, None])
def test_other_lengths_take_each_token_once_in_a_pass(files, seed):
    shapes = {0: (4, 8), 4: (3, 64), 7: (5, 16)}
    schedule = Schedule({first: TokenFiles(files, *shape, seed) for first, shape in shapes.items()})
    assert sorted(taken(schedule, 11)) == [*range(512), *range(1000, 1512)]
    assert all(np.array_equal(np.asarray(schedule(n)["inputs"]) + 1, schedule(n)["targets"]) for n in shapes)


def test_a_longer_row_that_is_partly_taken_is_left_out(files):
    tokens = taken(Schedule({0: TokenFiles(files, 3, 8, None), 1: TokenFiles(files, 1, 64, None)}), 2)
    assert tokens == [*range(24), *range(64, 128)]


def test_a_corpus_goes_on_where_it_stopped_before_another_had_its_turn():
    one, other = (Examples([{"inputs": first + n} for n in range(50)], 2) for first in (0, 100))
    assert [each for each in taken(Schedule({0: one, 2: other, 5: one}), 7) if each < 100] == list(range(8))


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_later_corpus_begins_at_its_first_example(is_nested):
    one, small, large = (
        Examples([{"inputs": at + n} for n in range(50)], size) for at, size in ((0, 2), (100, 2), (100, 3))
    )
    later = {3: Schedule({0: small, 5: large})} if is_nested else {3: small, 5: large}
    assert taken(Schedule({0: one, **later}), 7) == [*range(6), *range(100, 110)]


class Scaled:
    def __init__(self, factor):
        self.factor = factor

    def __len__(self):
        return 50

    def __getitem__(self, index):
        return {"inputs": self.factor * index}


@pytest.mark.parametrize("wrap", [Scaled, lambda factor: [Scaled(factor)[at] for at in range(50)]])
def test_datasets_that_may_share_examples_need_names(wrap):
    def schedule(first, second):
        return Schedule({0: Examples(wrap(1), 2, name=first), 2: Examples(wrap(10), 2, name=second)})

    with pytest.raises(BadInput, match="Name them"):
        schedule(None, None)(0)
    assert taken(schedule("a", "a"), 3) == [0, 1, 2, 3, 40, 50]
    assert taken(schedule("a", "b"), 3) == [0, 1, 2, 3, 0, 10]


def test_a_name_does_not_carry_a_place_into_another_shuffle():
    def build():
        return Schedule({at: Examples(np.arange(size), 2, shuffle=True, name="a") for at, size in ((0, 50), (9, 60))})

    with pytest.raises(BadInput, match="shuffled in another order"):
        Run().train(build, 1)


def test_the_places_that_a_commit_records_change_no_batch(files):
    def build():
        return Schedule({first: TokenFiles(files, size, 8) for first, size in {0: 2, 3: 5, 6: 2}.items()})

    run = Run(seed=7).train(build, 4).train(build, 7, may_change=True).train(build, 9)
    assert np.ravel(run.rows("inputs")).tolist() == taken(build(), 9)


@pytest.mark.parametrize("sources", [{}, {1: int}, {0: 7}, {0: int, -2: int}, {0: int, 1.5: int}, [int]])
def test_a_malformed_schedule_is_refused(sources):
    with pytest.raises(BadInput, match="from 0 on"):
        Schedule(sources)


def test_lengths_with_no_useful_common_block_are_refused(files):
    with pytest.raises(BadInput, match="blocks of 992 tokens"):
        Schedule({0: TokenFiles(files, 1, 31), 5: TokenFiles(files, 1, 32)})


def test_a_job_takes_its_changes_from_its_schedule_or_from_a_list():
    assert meshcut.Job({}, int, Schedule({0: int, 9: int, 4: int}), int).shape_changes == (4, 9)
    assert meshcut.Job({}, int, int, int, shape_changes=np.array([9, 0, 4])).shape_changes == (4, 9)
    for wrong in (5, ["5"], [-1], itertools.count()):
        with pytest.raises(BadInput, match="shape_changes"):
            meshcut.Job({}, int, int, int, shape_changes=wrong)
