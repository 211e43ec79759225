"""A corpus that was edited goes on from its place, and any other begins at its start."""

import numpy as np
import pytest
from msgspec.structs import replace

import meshcut
from meshcut.data import Examples, Schedule, Stream, TokenFiles
from meshcut.errors import BadInput
from meshcut.places import Offset, record_of
from tests.support.places import PaperRun


def numbers(count: int, size: int, first: int = 0) -> Examples:
    return Examples(np.arange(first, first + count, dtype=np.int32), size)


def firsts(*sources) -> list[int]:
    """Returns the first example that each source gives, if one run takes five batches from each in turn."""
    run = PaperRun()
    return [int(run.train(source, 5)[0][0]) for source in sources]


class Augmented:
    def __init__(self, folder: str, noise: int, seed: int = 0):
        self.samples, self.noise, self.seed = [(f"/data/{folder}/{n}.jpg", n) for n in range(100)], noise, seed
        self.noise = float(noise)

    def __len__(self):
        return len(self.samples)

    def __getitem__(self, index):
        return np.int32(self.samples[(index + self.seed) % 100][1] + self.noise)


class Subset:
    def __init__(self, dataset, indices):
        self.dataset, self.indices = dataset, indices

    def __len__(self):
        return len(self.indices)

    def __getitem__(self, index):
        return self.dataset[self.indices[index]]


@pytest.mark.parametrize("corrected", [1, 30])
def test_the_first_examples_may_be_corrected(corrected):
    examples = np.where(np.arange(100) < corrected, 999, np.arange(100)).astype(np.int32)
    assert firsts(numbers(100, 8), Examples(examples, 2)) == [0, 40]


def test_the_first_example_of_a_stream_may_be_corrected():
    rows = np.arange(400)
    assert firsts(Stream(list(rows.reshape(-1, 10))), Stream(list(np.maximum(rows, 1).reshape(-1, 20)))) == [0, 50]


@pytest.mark.parametrize("wrap", [lambda dataset: dataset, lambda dataset: Subset(dataset, list(range(90)))])
def test_the_same_records_go_on_under_each_augmentation(wrap):
    sources = (Examples(wrap(Augmented("cats", noise)), 2) for noise in (0, 1000, 2000, 0, 1000))
    assert firsts(*sources) == [0, 1010, 2020, 30, 1040]


def test_other_records_another_seed_and_another_subset_begin_anew():
    datasets = Augmented("cats", 0), Augmented("dogs", 1000), Augmented("cats", 0, seed=7)
    subsets = (Subset(Augmented("birds", 2000), range(first, first + 50)) for first in (0, 50))
    assert firsts(*(Examples(each, 2) for each in (*datasets, *subsets))) == [0, 1000, 7, 2000, 2050]


def test_a_dataset_may_grow_again_and_again():
    assert firsts(numbers(100, 2), numbers(120, 4), numbers(140, 2), numbers(100, 2)) == [0, 10, 30, 40]


def test_another_slice_or_shuffle_of_a_grain_source_begins_at_its_start():
    records = pytest.importorskip("grain").MapDataset.source(np.arange(200))
    for other, first in [(records[150:], 150), (records[::2], 0), (records[:180].map(lambda x: x + 1000), 1010)]:
        assert firsts(Examples(records[:150], 2), Examples(other, 2)) == [0, first]
    one, other = records.shuffle(seed=1), records.shuffle(seed=2)
    datasets = one, other, one.map(lambda x: x + 1000)
    assert firsts(*(Examples(each, 2) for each in datasets)) == [one[0], other[0], one[10] + 1000]
    assert firsts(*(Stream(each.to_iter_dataset().batch(2)) for each in (records[:150], records[150:]))) == [0, 150]


def test_a_commit_that_knows_a_grain_dataset_only_by_its_source_still_hands_it_over():
    records = pytest.importorskip("grain").MapDataset.source(np.arange(200)).shuffle(seed=1)
    (run := PaperRun()).train(source := Examples(records, 2), 5)
    (place,) = run.places.reached
    run.places = replace(run.places, reached=(replace(place, order=replace(place.order, kin=source.former_kin())),))
    assert run.train(Examples(records.map(lambda x: x + 1000), 4), 1)[0][0] == records[10] + 1000


@pytest.mark.parametrize("count", [90, 120, 5000])
def test_each_dataset_may_have_another_length_than_in_format_2(count):
    stored = (Offset(*numbers(100, 2, first).key_in_format_2(), calls=8) for first in (0, 9000))
    run, sources = PaperRun(tuple(stored), step=8), (numbers(count, 4), numbers(count + 1, 1, 9000))
    assert run.train(lambda n: np.concatenate([each(n) for each in sources]), 1)[0].tolist() == [16, 17, 18, 19, 9016]
    assert run.train(numbers(count, 1), 1)[0].tolist() == [20]


def test_files_that_are_not_shuffled_may_have_grown_since_format_2(tmp_path):
    np.save(tmp_path / "0.npy", np.arange(101))
    run = PaperRun((Offset(*TokenFiles(tmp_path, 2, 1, None).key_in_format_2(), calls=8),), step=8)
    np.save(tmp_path / "1.npy", np.arange(100, 201))
    assert run.train(TokenFiles(tmp_path, 1, 1, None), 1)[0]["inputs"].tolist() == [[16]]


@pytest.mark.processes
@pytest.mark.parametrize(("size", "is_found"), [(2, True), (4, True), (4, False)])
def test_a_dataset_that_has_grown_since_format_2_is_not_begun_again(tmp_path, monkeypatch, size, is_found):
    def train(source, steps):
        job = meshcut.Job({"data": 1}, lambda key: 0, source, lambda total, x: (total + x.sum(), {"first": x[0]}))
        return meshcut.train(job, steps=steps, run_dir=tmp_path / "run", allow_changes={"program", "data"})

    train(numbers(100, 2), 3)
    stored = record_of((Offset(*numbers(100, 2).key_in_format_2(), calls=3),))
    monkeypatch.setattr("meshcut.runtime.launch.data_check.record_of", lambda places: stored)
    if is_found:
        assert train(numbers(120, size), 4).metrics["first"] == 6
    else:
        monkeypatch.setattr("meshcut.corpus._MOST_LENGTHS", 5, raising=False)
        with pytest.raises(BadInput, match="does not record the place"):
            train(numbers(120, size), 4)


def test_a_mixture_whose_places_have_no_room_in_a_commit_goes_on_only_as_it_was(monkeypatch):
    def mixture(size):
        common, rare = numbers(9000, size), [numbers(50 + n, size, 10_000 * (n + 1)) for n in range(200)]
        return lambda n: rare[n // 2 % 200](n // 400) if n % 2 else common(n // 2)

    for name in ("places.MOST_PLACES", "job.hand_over.MOST_PLACES", "turns.MOST_PROBED"):
        monkeypatch.setattr(f"meshcut.{name}", 128)
    (run := PaperRun()).train(mixture(1), 400)
    with pytest.raises(BadInput, match="holds the places of only"):
        run.train(mixture(2), 2)
    assert np.concatenate(run.train(mixture(1), 2)).tolist() == [200, 10_001]


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_a_shared_index_or_first_example_does_not_make_two_datasets_one(is_scheduled):
    def shard(first):
        source = Examples([{"x": np.int32(n and first + n), "index": np.int32(n)} for n in range(100)], 2)
        return lambda n: source(n)["x"]

    stages = {0: shard(1000), 5: shard(5000)}
    assert firsts(*(Schedule(stages) if is_scheduled else each for each in stages.values())) == [0, 0]


def test_records_with_another_name_are_new_and_with_another_integer_must_be_told():
    def source(noise, **attributes):
        vars(dataset := Augmented("cats", noise)).update(attributes)
        return Examples(dataset, attributes.get("size", 2))

    assert firsts(source(0, shard="a"), source(1000, shard="b")) == [0, 1000]
    before, after = source(0, size=2), source(1000, size=1)
    with pytest.raises(BadInput, match=r"source\(n \+5\) goes on.*source\(n - 5\) begins"):
        firsts(before, after)
    assert [firsts(before, lambda n, shift=shift: after(n + shift))[1] for shift in (5, -5)] == [1010, 1000]


@pytest.mark.parametrize("edited", ["image", "tokens"])
def test_a_dataset_with_one_leaf_edited_must_be_told(edited):
    data = [{"image": np.int32([3 * n, 7 + n]), "tokens": np.int32([1000 + n, 2000 + n])} for n in range(100)]
    (run := PaperRun()).train(Examples(data, 2), 5)
    data = [each | {edited: -each[edited]} for each in data]
    with pytest.raises(BadInput, match="may be that one or a new one"):
        run.train(Examples(data, 1), 1)
    assert abs(run.train(Examples(data, 2), 1)[0]["tokens"][0, 0]) == 1010  # Its calls already lie at the place.


def test_a_dataset_with_every_third_example_corrected_is_not_begun_again():
    data = np.arange(800).reshape(100, 8)
    (run := PaperRun()).train(Examples(data, 2), 5)
    data = np.where(data[:, :1] % 3, data, -data)
    with pytest.raises(BadInput, match=r"source\(n \+5\) goes on"):
        run.train(Examples(data, 1), 1)
    assert run.train(Examples(data, 2), 1)[0][0, 0] == 80
