"""The open bugs of streams. docs/limits.md describes each."""

import contextlib
import tracemalloc

import numpy as np
import pytest

from meshcut.data import Feed, Stream
from meshcut.errors import DataFault
from tests.support.feeds import Run


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


class Mapped:
    """A stream with a state, over a file that is mapped into memory."""

    def __init__(self, path):
        self.tokens, self.next = np.memmap(path, np.int32, "r"), 0

    def __iter__(self):
        while self.next < len(self.tokens):
            self.next += 1
            yield self.tokens[self.next - 1]

    def state_dict(self):
        return {"next": self.next}

    def load_state_dict(self, state):
        self.next = state["next"]


@open_bug("Each pass reads a deep copy of a dataset that has a state.")
def test_a_stream_with_a_state_leaves_its_mapped_file_on_the_disk(tmp_path):
    size = 1 << 25
    with open(tmp_path / "tokens", "wb") as file:
        file.truncate(size)
    tracemalloc.start()
    try:
        rows = np.asarray(Feed(Stream(Mapped(tmp_path / "tokens")), batch_size=2)(0))
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert rows.tolist() == [0, 0]
    if peak > size // 2:
        pytest.fail(f"two records took {peak} bytes")


@open_bug("Nothing confirms where a pass has ended.")
def test_a_pass_that_ends_early_once_is_not_taken_for_a_whole_one():
    errors = [OSError("the server is away")]

    def numbers(lane, lanes):
        with contextlib.suppress(OSError):  # As a reader does that skips bad files.
            for number in range(1000):
                if number == 500 and errors:
                    raise errors.pop()
                yield np.int32(number)

    with contextlib.suppress(DataFault):
        if Run().train(lambda: Feed(Stream(numbers), batch_size=100), 8).rows() != list(range(800)):
            pytest.fail("the next pass began at record 500")
