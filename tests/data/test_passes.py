"""Where a pass over a stream ends, and what is copied for it."""

import numpy as np
import psutil
import pytest

from meshcut.data import Feed, Stream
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


class Counting:
    """Hides the errors that it meets, as a reader does that skips bad files."""

    def __init__(self, ends, opened):
        self.ends, self.opened, self.next = lambda: ends, lambda: opened, 0  # A copy shares these.

    def __iter__(self):
        self.opened().append(self.next)
        for number in range(self.next, 1000):
            if self.ends()[:1] == [number]:
                self.ends().pop(0)
                return
            self.next += self.has_state
            yield np.int32(number)

    has_state = False


class WithState(Counting):
    has_state, state_dict, load_state_dict = True, Mapped.state_dict, Mapped.load_state_dict


@pytest.mark.parametrize("kind", [Counting, WithState])
@pytest.mark.parametrize("shuffle", [False, True])
def test_a_pass_that_ends_early_once_is_not_taken_for_a_whole_one(kind, shuffle):
    def rows(ends):
        return Run().train(lambda: Feed(Stream(kind(ends, []), shuffle=shuffle, window=64), batch_size=100), 25).rows()

    assert rows([500, 900]) == rows([])
    assert sorted(rows([500])[:1000]) == list(range(1000))


def test_neither_is_one_of_whole_batches():
    def batches(lane, lanes):
        return (np.array([number, number]) for number in Counting(ends, []))

    ends = [5]
    assert Run().train(lambda: Stream(batches), 8).rows() == np.repeat(range(8), 2).tolist()


def test_a_second_reading_that_ends_sooner_still_ends_the_run():
    with pytest.raises(DataFault, match="does not give the records"):
        Run().train(lambda: Feed(Stream(Counting([500, 400], [])), batch_size=100), 8)


def test_only_the_first_of_equally_long_passes_is_read_again_and_a_state_makes_that_short():
    opened = {Counting: [], WithState: []}
    for kind, starts in opened.items():
        feed = Feed(Stream(kind([], starts)), batch_size=500)
        np.asarray(feed(0))
        starts.clear()
        assert [np.asarray(feed(step))[0] for step in range(1, 7)] == [500, 0] * 3
    assert opened[Counting] == [0] * 4
    assert opened[WithState][0] > 800 and opened[WithState][1:] == [0] * 3
