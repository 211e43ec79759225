"""Where a pass over a stream ends."""

import contextlib
import itertools
import math

import numpy as np
import psutil
import pytest

from meshcut.data import Feed, Stream, looping, reading
from meshcut.data.adapters import source_of_batches
from meshcut.data.cursor import Cursor
from meshcut.data.schedules import as_feed
from meshcut.errors import DataFault
from tests.support.feeds import Run


class Mapped:
    """A stream with a state, over a file that is mapped into memory."""

    def __init__(self, tokens):
        self.parts, self.next = {"train": [tokens]}, 0

    def __iter__(self):
        while self.next < len(self.parts["train"][0]):
            self.next += 1
            yield np.int32(self.parts["train"][0][self.next - 1])

    def state_dict(self):
        return {"next": self.next}

    def load_state_dict(self, state):
        self.next = state["next"]


MAPPINGS = {
    "memmap": lambda path: np.memmap(path, np.int32, "r"),
    "writable": lambda path: np.memmap(path, np.int32),
    "plain view": lambda path: np.asarray(np.memmap(path, np.int32, "r"))[8::2],
    "tensor": lambda path: pytest.importorskip("torch").from_file(str(path), size=path.stat().st_size // 4),
}


@pytest.mark.parametrize("mapping", MAPPINGS)
def test_a_stream_with_a_state_leaves_its_mapped_file_on_the_disk(tmp_path, mapping):
    size = 1 << 28
    with open(tmp_path / "tokens", "wb") as file:
        file.truncate(size)
    feed, process = Feed(Stream(Mapped(MAPPINGS[mapping](tmp_path / "tokens"))), batch_size=2), psutil.Process()
    before = process.memory_info().rss
    assert np.asarray(feed(0)).tolist() == [0, 0]
    assert process.memory_info().rss - before < size // 4


class Reader:
    """Hides the errors that it meets, as a reader does that skips bad files."""

    has_state = has_met_one = False

    def __init__(self, folder, ends=None):
        self.folder, self.next = folder, 0
        for number, end in enumerate(ends or ()):
            (folder / f"end-{number}-{end}").touch()

    def __iter__(self):
        for number in range(self.next, 1000):
            if number % 100 == 0 and self.meets_error(number):
                self.has_met_one = True  # This fork reads ahead, and leaves the next error to another.
                break
            self.next += self.has_state
            yield np.int32(number)
        self.next = 0

    def meets_error(self, number):
        errors = [] if self.has_met_one else sorted(self.folder.glob("end-*"))
        with contextlib.suppress(FileNotFoundError):  # Another fork has met it first.
            return bool(errors) and errors[0].name.endswith(f"-{number}") and not errors[0].unlink()
        return False


class WithState(Reader):
    has_state, state_dict, load_state_dict = True, Mapped.state_dict, Mapped.load_state_dict


def rows_of(source, steps):
    """Only one fork reads, so it is the one that meets each error."""
    reader = reader_of(source)
    return [int(x) for step in range(steps) for x in np.ravel(reader.lane("data", 0).read(step)[0])]


def reader_of(source):
    return reading.Reader(as_feed(source).stages, Cursor())


@pytest.mark.parametrize("kind", [Reader, WithState])
@pytest.mark.parametrize("shuffle", [False, True])
def test_a_pass_that_ends_early_once_is_not_taken_for_a_whole_one(kind, shuffle, tmp_path):
    def rows(ends):
        return rows_of(Feed(Stream(kind(tmp_path, ends), shuffle=shuffle, window=64), batch_size=100), 25)

    undisturbed, disturbed = rows([]), rows([500, 900])
    assert disturbed == undisturbed and sorted(disturbed[:1000]) == list(range(1000))


def test_neither_is_one_of_whole_batches(tmp_path):
    numbers = Reader(tmp_path, [100])
    assert rows_of(Stream(lambda *_: (np.array([x, x]) for x in numbers)), 108) == np.repeat(range(108), 2).tolist()


def test_nor_one_of_a_data_loader(tmp_path):
    data = pytest.importorskip("torch").utils.data
    loader = data.DataLoader(type("Iterable", (Reader, data.IterableDataset), {})(tmp_path, [500]), 50, num_workers=1)
    assert rows_of(source_of_batches(loader), 25) == [*range(1000), *range(250)]


class Files:
    """Skips a file that it cannot open. Its records are so large that a fork reads only one ahead."""

    def __init__(self, folder):
        self.files = [folder / str(number) for number in range(3)]
        for each in self.files:
            each.touch()

    def __iter__(self):
        for number, file in enumerate(self.files):
            yield from (np.full((1, 1 << 18), 4 * number + at, np.int32) for at in range(4 * file.exists()))


def steps_of(reader, steps):
    return [int(reader.lane("data", 0).read(step)[0][0][0, 0]) for step in steps]


def test_a_second_reading_that_ends_sooner_still_ends_the_run(tmp_path):
    files = Files(tmp_path)
    reader = reader_of(Stream(files))
    files.files[2].unlink()
    assert steps_of(reader, range(8)) == list(range(8))
    files.files[1].unlink()
    with pytest.raises(DataFault, match="does not give the records"):
        steps_of(reader, [8])


@pytest.mark.parametrize("file", [1, 2])
@pytest.mark.parametrize("is_away_first", [False, True])
def test_a_pass_that_lacks_a_file_at_each_reading_is_found_by_the_length_of_another(
    tmp_path, file, is_away_first, monkeypatch
):
    monkeypatch.setattr(looping, "PATIENCE_S", math.inf)
    files = Files(tmp_path)
    reader, first = reader_of(Stream(files)), 8 if is_away_first else 12
    if is_away_first:
        files.files[file].unlink()
    steps_of(reader, range(first + 1))
    files.files[file].touch() if is_away_first else files.files[file].unlink()
    with pytest.raises(DataFault, match="were away"):
        steps_of(reader, range(first + 1, 21))


def test_passes_may_differ_in_their_lengths():
    class Growing:
        def set_epoch(self, epoch):
            self.count = 5 + epoch

        def __iter__(self):
            return iter(np.arange(self.count))

    def build():
        return Feed(Stream(Growing()), batch_size=1)

    assert Run().train(build, 13).train(build, 26).rows() == [*range(5), *range(6), *range(7), *range(8)]


@pytest.mark.parametrize("growth", [2, -1])
def test_so_they_may_if_the_stream_counts_them_itself(growth):
    class Curriculum:
        epoch = 0

        def __iter__(self):
            self.epoch += 1
            return iter(np.arange(6 + growth * self.epoch))

    wanted = [number for epoch in range(1, 5) for number in range(6 + growth * epoch)]
    assert Run().train(lambda: Feed(Stream(Curriculum()), batch_size=1), len(wanted)).rows() == wanted


def test_a_file_that_both_readings_miss_is_noticed_before_the_run_ends(tmp_path):
    def numbers(*_):
        yield from range(10 + 6 * (tmp_path / "second").exists())

    def take(number):
        with run.batch(number, settles=number == 7):
            return np.asarray(feed(number)).tolist()

    run = reading.Reading(feed := Feed(Stream(numbers), batch_size=2), Cursor())
    assert [*map(take, range(6))][-1] == [0, 1]
    (tmp_path / "second").touch()
    with pytest.raises(DataFault, match="ended after 10 records at step 6, and now goes on"):
        [*map(take, (6, 7))]


def test_outside_a_fork_a_longer_second_reading_is_not_believed(monkeypatch):
    monkeypatch.setattr(Stream, "home", looping.Home.HERE)
    tries = itertools.count(6)
    with pytest.raises(DataFault, match="goes on where the first has ended"):
        rows_of(Feed(Stream(lambda *_: np.arange(next(tries))), batch_size=1), 7)


@pytest.mark.parametrize("kind", [Reader, WithState])
def test_only_the_first_of_equally_long_passes_is_read_again(kind, tmp_path, monkeypatch):
    starts, start = [], looping.Looping._start
    monkeypatch.setattr(looping.Looping, "_start", lambda self, at, *more: starts.append(at) or start(self, at, *more))
    assert rows_of(Feed(Stream(kind(tmp_path)), batch_size=500), 7) == [*range(1000)] * 3 + [*range(500)]
    assert [at.read > 800 for at in starts] == [False, kind.has_state]


def test_a_stream_that_never_starts_over_by_itself_is_set_back():
    def build():
        return Feed(Stream(Mapped(np.arange(70))), batch_size=10)

    assert Run().train(build, 13).train(build, 21).rows() == [*range(70)] * 3
