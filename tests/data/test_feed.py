"""What a Feed's batches hold, and what it reads to make them."""

import itertools
import random

import numpy as np
import pytest

from meshcut.data import Examples, Feed, Stream, TokenFiles, cursor, reader
from meshcut.data.cursor import Cursor
from meshcut.data.placing import for_shapes
from meshcut.data.reading import Reading
from meshcut.errors import BadInput, DataFault
from tests.support.feeds import Counted, Forgetful, Noted, Run, assert_equal, only_skip

NUMBERS = np.arange(20_000, dtype=np.int32)


def in_lanes(kind=Counted, lanes=4, **options):
    return Stream(lambda lane, lanes: kind(NUMBERS[lane::lanes]), lanes, **options)


def test_each_count_is_within_one_of_its_share_and_the_roundings_cancel_out():
    weights = {"a": 0.7, "b": 0.29, "c": 0.01}
    feed = Feed({name: Examples([at]) for at, name in enumerate(weights)}, weights, 16)
    batches = np.array([feed(step) for step in range(2000)])
    for at, weight in enumerate(weights.values()):
        assert abs((batches == at).sum(1) - 16 * weight).max() < 1
        assert abs((batches == at).sum() - 2000 * 16 * weight) < 5
        assert abs((batches == at).sum(0) - 2000 * weight).max() < 15


def test_a_late_batch_of_indexed_sources_needs_no_earlier_one():
    feed = Feed({"a": Examples(range(10**15)), "b": Examples(range(10**15))}, {"a": 1, "b": 2}, 3, collate=sorted)
    assert feed(10**12) == [10**12, 2 * 10**12, 2 * 10**12 + 1]


def test_packing_marks_each_document_and_loses_no_token():
    feed = Feed([[1, 2, 3], [], [4, 5], [6, 7, 8, 9, 10]], batch_size=2, length=4)
    assert {name: np.asarray(leaf).tolist() for name, leaf in feed(0).items()} == {
        "inputs": [[1, 2, 3, 4], [5, 6, 7, 8]],
        "targets": [[2, 3, 4, 5], [6, 7, 8, 9]],
        "segments": [[1, 1, 1, 2], [1, 2, 2, 2]],
        "positions": [[0, 1, 2, 0], [0, 0, 1, 2]],
    }
    assert np.asarray(feed(1)["inputs"])[0].tolist() == [9, 10, 1, 2]


def test_a_documents_labels_become_its_targets():
    feed = Feed(Stream([{"input_ids": [1, 2, 3], "labels": [-100, -100, 3], "text": "abc"}]), batch_size=1, length=4)
    assert np.asarray(feed(0)["targets"]).tolist() == [[-100, 3, -100, -100]]


def test_a_separator_ends_a_document_of_token_files(tmp_path):
    np.save(tmp_path / "a.npy", np.array([5, 0, 6, 7, 0, 8, 9]))
    batch = TokenFiles(tmp_path / "a.npy", 1, 6, separator=0)(0)
    assert np.asarray(batch["segments"]).tolist() == [[1, 1, 2, 2, 2, 3]]
    assert np.asarray(batch["positions"]).tolist() == [[0, 1, 0, 1, 2, 0]]


def test_a_machine_opens_only_the_lanes_of_its_rows(tmp_path):
    def part(lane, lanes):
        with open(tmp_path / "opened", "a") as log:
            print(lane, file=log)
        return ([lane] * 5 for _ in itertools.count())

    feed = Feed(Stream(part, lanes=8), batch_size=16, length=4)
    for step in range(5):
        assert set(feed(step)["inputs"][4:8].ravel()) == {2, 3}
    assert sorted((tmp_path / "opened").read_text().split()) == ["2", "3"]


class Watched(Counted):
    noted = Noted()

    def __iter__(self):
        for number in super().__iter__():
            self.noted(number)
            yield number


@pytest.mark.parametrize("shuffle", [False, True])
def test_a_late_resume_reads_little_of_each_lane(shuffle, monkeypatch):
    def build():
        return Feed(in_lanes(Watched, shuffle=shuffle, window=64), batch_size=64)

    run = Run().train(build, 300, machines=2)
    only_skip(monkeypatch)
    Watched.noted.clear()
    run.train(build, 301, machines=2)
    assert 0 < Watched.noted.count(slice(5000, 301 * 64)) < 4 * 4 * 64  # The fingerprint's fork reads the first ones.
    assert len(set(run.rows())) == 301 * 64


def test_a_state_that_gives_other_records_is_not_trusted_and_catching_up_is_progress(monkeypatch):
    only_skip(monkeypatch)
    run, progress = Run().train(lambda: Feed(in_lanes(Forgetful), batch_size=64), 20), []
    feed = Feed(in_lanes(Forgetful), batch_size=64)
    with Reading(feed, run.cursors.now, progress.append).batch(20):
        assert sorted(np.asarray(feed(20))) == list(range(20 * 64, 21 * 64))
    assert progress.count(True) == 20 * 64


@pytest.mark.parametrize(("room", "is_read_again"), [(1 << 20, False), (1 << 10, True)])
def test_a_recovery_takes_the_last_rows_of_a_stream_that_has_no_state_from_memory(room, is_read_again, monkeypatch):
    monkeypatch.setattr(reader, "KEPT_BYTES", room)
    feed, cursors, progress = Feed(in_lanes(list), batch_size=8), [Cursor()], []
    reading = Reading(feed, Cursor(), progress.append)
    for step in [*range(30), *range(20, 40)]:
        reading.go_on_from(cursors[step]) if step == 20 else None
        with reading.batch(step) as made:
            assert sorted(np.asarray(feed(step))) == list(range(8 * step, 8 * step + 8))
        cursors[step + 1 :] = [cursors[step].after([made.reached()])]
    assert any(progress) == is_read_again
    assert cursors[-1] == Run().train(lambda: Feed(in_lanes(list), batch_size=8), 40).cursors.now


def test_the_shapes_of_a_late_batch_cost_no_reading():
    feed = Feed(in_lanes(), batch_size={0: 4, 100_000: 8})
    with for_shapes():
        assert sorted(np.asarray(feed(100_000))) == list(range(8))


def test_two_readings_of_a_stream_that_has_one_iterator_do_not_disturb_each_other():
    class Rewound:
        def __iter__(self):
            self.next = 0
            while True:
                self.next += 1
                yield self.next

    feed = Feed(Stream(Rewound()), batch_size=2)
    readings = Reading(feed, Cursor()), Reading(feed, Cursor())
    for step in range(3):
        for reading, number in zip(readings, (step, 10 + step), strict=True):
            with reading.batch(number):
                assert np.asarray(feed(number)).tolist() == [2 * number + 1, 2 * number + 2]


def test_a_stream_may_reuse_its_buffer():
    def part(lane, lanes):
        buffer = np.zeros(1, np.int32)
        for buffer[0] in range(8):
            yield {"x": buffer}

    assert sorted(np.ravel(Feed(Stream(part, shuffle=True), batch_size=8)(0)["x"])) == list(range(8))


def test_a_batch_has_the_fields_of_its_examples_in_their_order():
    assert list(Feed(Stream([{"y": 1, "x": [2, 3]}]), batch_size=2)(0)) == ["y", "x"]


@pytest.mark.parametrize("parts", [1, 4])
def test_a_transform_draws_the_same_on_any_number_of_machines_and_other_numbers_in_each_batch(parts):
    def build():
        def noisy(batch, rng):
            return {"x": batch, "noise": rng.random(len(batch), np.float32)}

        return Feed(in_lanes(), batch_size=8, transform=noisy, parts=parts)

    run = Run().train(build, 3, machines=4).train(build, 6, machines=3, faults=[4])
    assert_equal(run.batches, Run().train(build, 6).batches)
    assert len({*run.rows("noise"), *Run(seed=1).train(build, 6).rows("noise")}) == 2 * 6 * 8


def test_with_parts_a_machine_collates_only_its_own():
    collated = []

    def collate(records):
        collated.append(records)
        return np.array(records)

    batch = Feed(Examples(NUMBERS), batch_size=8, collate=collate, parts=4)(1)
    collated.clear()
    assert batch[2:6].tolist() == [10, 11, 12, 13] and collated == [[10, 11], [12, 13]]


def test_shuffles_follow_the_runs_seed(tmp_path):
    np.save(tmp_path / "a.npy", NUMBERS)
    for source in (Examples(NUMBERS[:, None], shuffle=True), TokenFiles(tmp_path / "a.npy")):
        orders = [Run(seed).train(lambda x=source: Feed(x, None, 8, 1), 1).rows("inputs") for seed in (0, 1, 1)]
        assert orders[0] != orders[1] == orders[2]
    assert len({str(Run(x).train(lambda: Feed(in_lanes(shuffle=True), None, 8), 1).rows()) for x in (0, 1, 1)}) == 2


def test_a_run_goes_on_rightly_if_a_commit_has_no_room_for_the_streams_states(monkeypatch):
    monkeypatch.setattr(cursor, "MOST_PACKED_BYTES", 1200)

    def build():
        return Feed(in_lanes(lanes=16), batch_size=1280)

    run = Run().train(build, 3).train(build, 4)
    assert len(set(run.rows())) == 4 * 1280
    assert not any(place.bookmark for place in run.cursors.now.sources["data"].places.values())


@pytest.mark.parametrize(
    ("sources", "lanes", "state_bytes"), [(4600, 1, 0), (200, 64, 0), (200, 64, 30), (4, 64, 5000)]
)
def test_the_cursors_of_any_feed_that_etcd_admits_fit_in_a_commit(sources, lanes, state_bytes):
    draws = random.Random(0)

    def place():
        bookmark = cursor.Bookmark(draws.getrandbits(30), draws.getrandbits(64), draws.randbytes(state_bytes))
        taken = draws.getrandbits(30)
        return cursor.Place(10**6, 1, taken, draws.getrandbits(12), taken + 1, draws.getrandbits(64), bookmark)

    def standings():
        form = cursor.Form(lanes=lanes)
        return {name: cursor.Standing(len(name), form, {lane: place() for lane in range(lanes)}) for name in names}

    names = [f"source {draws.getrandbits(32)}" for _ in range(sources)]
    Feed({name: in_lanes(lanes=lanes) for name in names}, batch_size=64).require_room_in_etcd()
    cursors = cursor.Cursors(1, Cursor(sources=standings()), Cursor(sources=standings()), standings())
    assert len(cursors.packed()) < cursor.MOST_PACKED_BYTES
    with pytest.raises(BadInput, match="fewer lanes"):
        Feed({name: in_lanes(lanes=4096) for name in names}, batch_size=4096).require_room_in_etcd()


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda: Feed({}, batch_size=2), "needs a source"),
        (lambda: Feed({"a": 7}, batch_size=2), "is a int"),
        (lambda: Feed({"a": [1]}), "batch_size="),
        (lambda: Feed({"a": [1]}, {"b": 1}, 2), "a weight for 'b'"),
        (lambda: Feed({"a": [1]}, {"a": -1}, 2), "at least 0"),
        (lambda: Feed({"a": [1]}, {"a": float("nan")}, 2), "at least 0"),
        (lambda: Feed({"a": [1]}, {0: {"a": 1}, 5: {"a": 0}}, 2), "are 0"),
        (lambda: Feed({"a": [1]}, batch_size={5: 2}), "from 0 on"),
        (lambda: Feed({"a": [1]}, batch_size=0), "above 0"),
        (lambda: Feed({"a": in_lanes()}, batch_size={0: 4, 9: 6}), "multiple of the lanes"),
        (lambda: Feed({"a": [1]}, batch_size=4, parts=3), "3 parts"),
        (lambda: Feed({"a": [1]}, batch_size=4, transform=lambda batch, rng: None)(0), "return the batch"),
    ],
)
def test_bad_arguments_are_refused(make, message):
    with pytest.raises(BadInput, match=message):
        make()


@pytest.mark.parametrize(
    ("records", "length", "message"),
    [
        ([[1, 2], [3]], None, "Pad examples alike"),
        ([{"x": 1}, {"y": 1}], None, "other fields"),
        ([{"text": "abc"}], None, "cannot be a row"),
        ([{"text": "abc"}], 4, "has the fields"),
        (["abc"], 4, "is text"),
        ([[0.5]], 4, "cannot be packed"),
        ([[], []], 4, "are empty"),
        ([], 4, "no records"),
    ],
)
def test_data_that_cannot_make_a_batch_is_a_fault_in_the_data(records, length, message):
    with pytest.raises(DataFault, match=message):
        batch = Feed(Stream(records), batch_size=2, length=length)(0)
        np.asarray(next(iter(batch.values())) if isinstance(batch, dict) else batch)
