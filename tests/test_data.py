import copy
import dataclasses
import os

import numpy as np
import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshcut import data
from meshcut.data import corpus
from meshcut.errors import BadInput


@given(st.integers(1, 300), st.text(max_size=3, alphabet="abc"))
def test_the_shuffle_is_a_permutation(count, key):
    assert sorted(data.shuffled(index, count, key) for index in range(count)) == list(range(count))


def test_each_pass_over_token_files_takes_every_sequence_once_in_a_new_order(tmp_path):
    np.arange(0, 83, dtype=np.uint16).tofile(tmp_path / "a.bin")
    np.arange(100, 103, dtype=np.uint16).tofile(tmp_path / "b.bin")
    np.arange(200, 241, dtype=np.uint16).tofile(tmp_path / "c.bin")
    batch = data.TokenFiles(tmp_path / "*", batch_size=6, length=4, dtype=np.uint16)
    inputs, targets = (np.concatenate([batch(step)[name] for step in range(10)]) for name in ("inputs", "targets"))
    assert inputs.dtype == np.int32 and (targets == inputs + 1).all()
    first, second = inputs[:30, 0].tolist(), inputs[30:, 0].tolist()
    assert sorted(first) == sorted(second) == [*range(0, 80, 4), *range(200, 240, 4)]
    assert sorted(first) != first != second
    assert (data.TokenFiles(tmp_path / "*", 6, 4, dtype=np.uint16)(7)["inputs"][2:4, 1:] == inputs[44:46, 1:]).all()


def test_missing_token_files_are_bad_input(tmp_path):
    with pytest.raises(BadInput, match="Check the path"):
        data.TokenFiles(tmp_path / "*.npy", 2, 4)


def test_only_the_rows_that_are_asked_for_are_loaded_and_only_once():
    grain = pytest.importorskip("grain")
    loaded = []

    def parse(number):
        loaded.append(number)
        return {"image": np.full((2, 3), number, np.float32), "label": number}

    batch = data.Examples(grain.MapDataset.range(100).repeat().map(parse), batch_size=8)(13)
    loaded.clear()
    assert (batch["label"].shape, batch["label"].dtype, batch["label"][2:4].tolist()) == ((8,), np.int32, [6, 7])
    assert batch["image"][2:4, :1].tolist() == [[[6] * 3], [[7] * 3]]
    assert loaded == [6, 7]


def test_a_stream_gives_the_same_batches_in_any_order():
    grain = pytest.importorskip("grain")
    dataset = grain.MapDataset.range(4000).shuffle(seed=1).filter(lambda number: number % 3)
    batches = dataset.to_iter_dataset(grain.ReadOptions(num_threads=0)).batch(4)
    expected, stream = list(batches), data.Stream(batches)
    for step in (0, 0, 1, 600, 599, 300, 3, 601):
        assert (stream(step) == expected[step]).all()
    assert len(expected) == 667 and (stream(700) == expected[33]).all()
    with pytest.raises(BadInput, match="not an iterator"):
        data.Stream(iter(expected))(0)


@pytest.mark.parametrize("later", [0.5, 1 << 40])
def test_an_example_is_never_truncated_to_the_type_of_the_first(later):
    batch = data.Examples([{"label": 0}, {"label": 1.0}, {"label": later}], batch_size=2)
    assert np.asarray(batch(0)["label"]).tolist() == [0, 1]
    with pytest.raises(BadInput, match="int32 cannot hold"):
        np.asarray(batch(1)["label"])


def test_a_dataset_may_reuse_one_buffer_for_every_example():
    class Reusing:
        buffer = np.zeros(2, np.int32)

        def __len__(self):
            return 8

        def __getitem__(self, position):
            self.buffer[:] = position
            return {"x": self.buffer[:1], "y": self.buffer[1:]}

    batch = data.Examples(Reusing(), batch_size=4)(1)
    assert [np.asarray(batch[name]).ravel().tolist() for name in "xy"] == [[4, 5, 6, 7]] * 2


def test_token_files_keep_few_files_open(tmp_path):
    for number in range(300):
        np.save(tmp_path / f"{number:03}.npy", np.arange(5) + number)
    before = psutil.Process().num_fds()
    batch = data.TokenFiles(tmp_path / "*", batch_size=300, length=4)(0)
    assert sorted(batch["inputs"][:, 0]) == list(range(300))
    assert psutil.Process().num_fds() - before < 100


def test_a_token_file_may_be_touched_but_not_changed_while_it_is_in_use(tmp_path):
    np.save(file := tmp_path / "a.npy", np.arange(9))
    batch = data.TokenFiles(file, batch_size=2, length=4, seed=None)
    batch.hash_corpus()
    os.utime(file, (0, 0))
    assert batch(0)["inputs"][:, 0].tolist() == [0, 4]
    np.save(file, np.arange(9) + 1)
    with pytest.raises(BadInput, match="has changed"):
        np.asarray(batch(1)["inputs"])


def test_the_cached_hash_of_a_file_serves_only_while_the_file_and_the_entry_are_unchanged(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(corpus, "SETTLED_AFTER_S", -1)
    (file := tmp_path / "tokens").write_bytes(bytes(corpus.LEAST_CACHED_BYTES))
    first = corpus.hash_file(str(file))
    (entry,) = (tmp_path / "cache/meshcut/file-hashes").iterdir()
    entry.write_text("a" * 64)
    assert corpus.hash_file(str(file)) == "a" * 32
    entry.write_text("a" * 40)
    assert corpus.hash_file(str(file)) == first
    file.write_bytes(b"x" * corpus.LEAST_CACHED_BYTES)
    os.utime(file, (0, 0))
    assert corpus.hash_file(str(file)) != first


@pytest.mark.parametrize("kind", ["list", "array", "grain", "stream"])
def test_a_source_identifies_every_record_that_it_has_in_memory(kind):
    def hash_of(numbers: list[int]) -> int:
        if kind in ("list", "array"):
            records = np.array(numbers) if kind == "array" else [{"label": number} for number in numbers]
            return data.Examples(records, batch_size=2).hash_corpus()
        dataset = pytest.importorskip("grain").MapDataset.source(numbers).shuffle(seed=0).repeat().map(np.int32)
        source = data.Examples(dataset, 2) if kind == "grain" else data.Stream(dataset.to_iter_dataset().batch(2))
        return source.hash_corpus()

    numbers = list(range(1000))
    assert hash_of(numbers) == hash_of(numbers.copy())
    assert len({hash_of(each) for each in (numbers, numbers[:-1], [*numbers[:501], 0, *numbers[502:]])}) == 3


@dataclasses.dataclass
class Record:
    text: str


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ([[1, 23]], [[12, 3]]),
        ([[1], [2, 3]], [[1, 2], [3]]),
        ([np.ones(1), np.ones(2)], [np.ones(2), np.ones(1)]),
        ([Record("a")], [Record("b")]),
    ],
)
def test_corpora_that_differ_have_other_hashes(one, other):
    assert corpus.hash_dataset(one) == corpus.hash_dataset(copy.deepcopy(one)) != corpus.hash_dataset(other)


def test_a_mapped_file_may_have_been_deleted(tmp_path):
    (mapped := np.memmap(tmp_path / "scratch", np.int32, "w+", shape=4)).fill(7)
    os.unlink(tmp_path / "scratch")
    assert corpus.hash_dataset(mapped) == corpus.hash_dataset(np.full(4, 7, np.int32))
