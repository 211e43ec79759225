"""A source goes on from its place while it has its records. One that has changed is refused until `--place` answers."""

import contextlib
import dataclasses

import numpy as np
import pytest

from meshcut.data import Examples, Feed, Schedule, Stream, TokenFiles
from meshcut.data.answers import parse_answers
from meshcut.data.nests import leaves_in
from meshcut.data.reading import Reading
from meshcut.data.schedules import as_feed
from meshcut.errors import BadInput
from tests.support.feeds import Counted, Run

NUMBERS = np.arange(100, dtype=np.int32)


def batches_of(size, numbers=NUMBERS):
    return Stream([numbers[first : first + size] for first in range(0, len(numbers) - size + 1, size)])


@pytest.fixture
def tokens(tmp_path):
    def files(*firsts, name="tokens"):
        for first in firsts:
            np.save(tmp_path / f"{name}-{first:04}.npy", np.arange(first, first + 129, dtype=np.uint16))
        return str(tmp_path / f"{name}-*.npy")

    return files


@pytest.mark.parametrize("source", [lambda size: Examples(NUMBERS, size), batches_of], ids=["examples", "stream"])
@pytest.mark.parametrize("sizes", [(2, 8, 3), (7, 1, 5), (4, 4, 6)])
def test_another_batch_size_skips_and_repeats_nothing(source, sizes):
    run = Run()
    for at, size in enumerate(sizes, 1):
        run.train(lambda size=size: source(size), 3 * at, may_change=True, faults=[3 * at - 1])
    assert run.rows() == list(range(3 * sum(sizes)))
    assert run.notes == [f"The data goes on with example {3 * sum(sizes[:2])}."]


@dataclasses.dataclass
class Batch:
    ids: np.ndarray
    names: list


def test_a_batch_that_is_joined_from_two_keeps_its_fields_in_line():
    def stream(size):
        return Stream([Batch(ids, list(map(str, ids))) for ids in NUMBERS[: 12 * size].reshape(12, size)])

    feed = as_feed(Schedule({0: stream(2), 1: stream(3)}))
    for step, wanted in enumerate([[0, 1], [2, 3, 4], [5, 6, 7]]):
        assert (feed(step).ids.tolist(), feed(step).names) == (wanted, list(map(str, wanted)))


def test_a_stream_whose_rows_cannot_be_counted_is_not_resized():
    def build(size):
        return as_feed(Stream([[f"text {first + row}" for row in range(size)] for first in range(0, 40, size)]))

    run = Run()
    with Reading(feed := build(2), run.cursors.now).batch(0) as made:
        assert leaves_in(feed(0)) == ["text 0", "text 1"]
    run.cursors = run.cursors.after(1, [made.reached()])
    with pytest.raises(BadInput, match="--place"):
        run.train(lambda: build(4), 2, may_change=True)


EDITS = {
    "corrected": np.where(NUMBERS == 50, -1, NUMBERS),
    "first corrected": np.where(NUMBERS == 0, -1, NUMBERS),
    "extended": np.arange(150, dtype=np.int32),
    "augmented": NUMBERS * 2,
    "other": NUMBERS + 1000,
}


@pytest.mark.parametrize("answer", ["keep", "start", "7"])
@pytest.mark.parametrize("edited", EDITS.values(), ids=EDITS)
def test_a_dataset_that_has_changed_goes_on_where_it_is_told_to(edited, answer):
    run = Run().train(lambda: Examples(NUMBERS, 4), 5)
    for may_change in (False, True):
        with pytest.raises(BadInput, match="--place data=keep to go on with example 20, data=start"):
            run.train(lambda: Examples(edited, 4), 7, may_change=may_change)
    for steps in (7, 9):  # A requeued job gives its answer again.
        run.train(lambda: Examples(edited, 4), steps, place={"data": answer})
    first = {"keep": 20, "start": 0, "7": 7}[answer]
    assert run.rows()[20:] == edited[first : first + 16].tolist()


def test_an_answer_counts_again_after_a_command_without_it():
    run = Run()
    for steps, place in enumerate([{}, {"data": "40"}, {"data": "40"}, {}, {"data": "40"}], 1):
        run.train(lambda: Examples(NUMBERS, 2), steps, place=place)
    assert run.rows() == [0, 1, *range(40, 46), 40, 41]


def test_what_is_added_at_the_end_of_a_pass_comes_next():
    run = Run().train(lambda: Examples(NUMBERS[:8], 4), 4)
    assert run.train(lambda: Examples(NUMBERS[:12], 4), 6, place={"data": "keep"}).rows()[16:] == [
        *range(8, 12),
        *range(4),
    ]


def test_a_shuffled_dataset_of_another_size_keeps_its_place_only_between_passes():
    run = Run().train(lambda: Examples(NUMBERS[:80], 4, shuffle=True), 10)
    with pytest.raises(BadInput, match=r"--place data=start.* cannot be kept"):
        run.train(lambda: Examples(NUMBERS, 4, shuffle=True), 11)
    with pytest.raises(BadInput, match="second source"):
        run.train(lambda: Examples(NUMBERS, 4, shuffle=True), 11, place={"data": "keep"})
    run.train(lambda: Examples(NUMBERS[:80], 4, shuffle=True), 20)
    run.train(lambda: Examples(NUMBERS, 4, shuffle=True), 45, place={"data": "keep"})
    assert sorted(run.rows()[80:]) == NUMBERS.tolist()


@pytest.mark.parametrize("edit", ["weights", "slice", "seed"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_a_grain_pipeline_over_the_same_records_is_known_by_its_outcome(edit, is_stream):
    grain = pytest.importorskip("grain")

    def build(is_edited):
        share, first, seed = (is_edited and edit == each for each in ("weights", "slice", "seed"))
        corpora = [grain.MapDataset.source(list(range(at, at + 99))).shuffle(int(seed)).repeat() for at in (0, 100)]
        mixed = grain.MapDataset.mix(corpora, [70 if share else 75, 25])[int(first) :].map(np.int32)
        return Stream(mixed.to_iter_dataset(grain.ReadOptions(0)).batch(8)) if is_stream else Examples(mixed, 8)

    run = Run().train(lambda: build(False), 10).train(lambda: build(False), 11, may_change=True)
    with pytest.raises(BadInput, match="--place"):
        run.train(lambda: build(True), 12, may_change=True)


@pytest.mark.parametrize("kind", [list, Counted])
def test_a_stream_whose_later_records_have_changed_is_refused(kind):
    def build(numbers):
        return Feed({"web": Stream(lambda lane, lanes: kind(numbers[lane::lanes]), lanes=2)}, batch_size=4)

    run, edited = Run().train(lambda: build(NUMBERS), 20, machines=2), np.where(NUMBERS == 71, -1, NUMBERS)
    for may_change in (False, True):
        with pytest.raises(BadInput, match="--place web=keep"):
            run.train(lambda: build(edited), 22, may_change=may_change)
    assert sorted(run.train(lambda: build(edited), 22, machines=2, place={"web": "keep"}).rows()) == list(range(88))
    assert run.train(lambda: build(edited), 23, place={"web": "10"}).rows()[88:] == [10, 12, 11, 13]


def test_a_stream_cannot_keep_its_place_in_other_lanes():
    def build(lanes):
        return Feed({"web": Stream(lambda lane, lanes: NUMBERS[lane::lanes], lanes)}, batch_size=4)

    run = Run().train(lambda: build(2), 3)
    for place in ({}, {"web": "keep"}):
        with pytest.raises(BadInput, match="was read in 2 lanes"):
            run.train(lambda: build(4), 4, may_change=True, place=place)


def test_a_source_keeps_its_place_while_it_is_away_and_under_a_new_name():
    def build(**firsts):
        return lambda: Feed({name: Examples(NUMBERS + first) for name, first in firsts.items()}, batch_size=2)

    run = Run().train(lambda: Examples(NUMBERS, 2), 2)
    for steps, firsts in ((4, {"web": 0}), (6, {"code": 1000}), (8, {"web": 0, "again": 0})):
        run.train(build(**firsts), steps, may_change=True)
    assert run.rows()[:12] == [*range(8), *range(1000, 1004)] and sorted(run.rows()[12:]) == [0, 1, 8, 9]
    assert run.notes == ['"web" goes on with example 8.', '"again" begins at its start.']


def test_a_source_that_returns_under_another_name_in_a_later_stage_needs_no_flag():
    def build(weights):
        return lambda: Feed(
            {name: Examples(NUMBERS + (name != "web") * 1000) for name in ("web", "code", "python")}, weights, 2
        )

    run = Run().train(build({"code": 1}), 2).train(build({"web": 1}), 4, may_change=True)
    assert run.train(build({0: {"web": 1}, 5: {"python": 1}}), 6).rows()[-2:] == [1004, 1005]


@pytest.mark.parametrize("kind", [Stream, Examples])
def test_a_new_name_takes_over_no_place_by_a_hash_that_leaves_something_out(kind):
    def build(name):
        paths = [f"/data/{name}/train/{number}" for number in range(50)]
        return lambda: Feed({name: kind(paths)}, batch_size=2, collate=lambda x: np.array([int(y[17:]) for y in x]))

    run = Run().train(build("cats"), 3)
    with pytest.raises(BadInput, match="--place dogs=keep"):
        run.train(build("dogs"), 4, may_change=True)
    assert run.train(build("dogs"), 4, place={"dogs": "start"}).rows()[6:] == [0, 1]


@pytest.mark.parametrize(("taken", "is_kept"), [(8, True), (32, True), (40, False), (44, True)])
def test_a_shuffled_stream_that_has_grown_keeps_its_place_unless_that_is_in_its_last_window(taken, is_kept):
    def build(size):
        return lambda: Feed(Stream(list(NUMBERS[:size]), shuffle=True, window=16), batch_size=4)

    run = Run().train(build(44), taken // 4)
    with contextlib.nullcontext() if is_kept else pytest.raises(BadInput, match="has grown or shrunk"):
        rows = run.train(build(60), 26, place={"data": "keep"}).rows()
        assert sorted(rows[44:] if taken == 44 else rows[:60]) == list(range(60))


def test_a_source_keeps_its_order_whether_it_is_alone_or_in_a_feed(tokens):
    files = tokens(0, 1000)
    builds = [lambda: TokenFiles(files, 4, 4), lambda: Feed({"web": TokenFiles(files, length=4)}, batch_size=4)]
    for first, second in (builds, builds[::-1]):
        run = Run(seed=7).train(first, 8).train(second, 16, may_change=True)
        assert len({row[0] for row in run.rows("inputs")}) == 64


@pytest.mark.parametrize(("answer", "first"), [("keep", 8), ("start", 0)])
def test_unnamed_data_is_not_replaced_by_named_sources_without_an_answer(answer, first):
    def build():
        return Feed({"web": Examples(NUMBERS), "code": Examples(NUMBERS + 1000)}, batch_size=2)

    run = Run().train(lambda: Examples(NUMBERS[:50], 2), 4)
    with pytest.raises(BadInput, match="web=keep to go on with example 8"):
        run.train(build, 5, may_change=True)
    run.train(build, 5, place={"web": answer}).train(build, 6, place={"web": answer}).train(build, 7, may_change=True)
    assert sorted(run.rows()[8:]) == [*range(first, first + 3), 1000, 1001, 1002]


def test_a_name_that_has_no_place_cannot_keep_one():
    run = Run().train(lambda: Feed({"web": Examples(NUMBERS[:50])}, batch_size=2), 4)
    with pytest.raises(BadInput, match=r'has no place to keep\. The commit has "web" at 8'):
        run.train(lambda: Feed({"pages": Examples(NUMBERS)}, batch_size=2), 5, place={"pages": "keep"})


def test_unnamed_data_that_comes_back_goes_on():
    run = Run().train(lambda: Schedule({0: Examples(NUMBERS, 2), 2: Examples(NUMBERS + 1000, 2)}), 4)
    run.train(lambda: Examples(NUMBERS + 1000, 2), 5, may_change=True)
    run.train(lambda: Examples(NUMBERS + 2000, 2), 6, place={"data": "start"})
    for steps, first in ((7, 0), (8, 1000)):
        run.train(lambda first=first: Examples(NUMBERS + first, 2), steps, may_change=True)
    assert run.rows()[8:] == [1004, 1005, 2000, 2001, 4, 5, 1006, 1007]


def test_each_of_many_sources_keeps_its_place():
    def build(size):
        return Feed({f"s{at}": Examples(NUMBERS + 1000 * at) for at in range(80)}, batch_size=size)

    rows = Run().train(lambda: build(80), 5).train(lambda: build(160), 7, may_change=True).rows()
    assert sorted(rows) == [1000 * at + row for at in range(80) for row in range(9)]


@pytest.mark.parametrize("length", [4, 16, 24])
def test_files_that_are_not_shuffled_go_on_at_any_length(tokens, length):
    files = tokens(0, 1000)
    run = Run().train(lambda: TokenFiles(files, 3, 8, seed=None), 6)
    run.train(lambda: TokenFiles(files, 1, length, seed=None), 7, may_change=True)
    assert run.batches[-1]["inputs"][0, 0] == 1000 + -(-16 // length) * length


def test_shuffled_files_cannot_go_on_in_other_blocks(tokens):
    files = tokens(0, 1000)
    run = Run().train(lambda: TokenFiles(files, 2, 8), 3)
    for build in (lambda: TokenFiles(files, 2, 16), lambda: Feed(TokenFiles(files), None, 2, {0: 8, 50: 32})):
        with pytest.raises(BadInput, match="keep the longest length"):
            run.train(build, 4, may_change=True)


def test_files_that_are_added_need_an_answer(tokens):
    run = Run().train(lambda: TokenFiles(tokens(0), 4, 8, seed=None), 3)
    with pytest.raises(BadInput, match="--place data=keep"):
        run.train(lambda: TokenFiles(tokens(0, 1000), 4, 8, seed=None), 5, may_change=True)
    run.train(lambda: TokenFiles(tokens(0, 1000), 4, 8, seed=None), 5, place={"data": "keep"})
    assert [row[0] for row in run.rows("inputs")[12:]] == [96, 104, 112, 120, 1000, 1008, 1016, 1024]


@pytest.mark.parametrize("given", [["web"], ["=keep"], ["web=later"], ["web=-1"], ["web=keep", "web=start"]])
def test_a_malformed_answer_is_refused(given):
    with pytest.raises(BadInput, match="--place"):
        parse_answers(given)


def test_an_answer_must_name_a_source():
    with pytest.raises(BadInput, match='It has "data"'):
        Run().train(lambda: Examples(NUMBERS, 2), 1, place={"web": "start"})
