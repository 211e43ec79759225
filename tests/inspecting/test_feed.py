"""Both ends of the feed of evaluation batches, in one process and in a chosen order."""

from types import SimpleNamespace

import numpy as np
import pytest

from meshcut import MeshcutError
from meshcut.backends.executable import Leaf
from meshcut.runtime.input.evaluation_feed import DEPTH, MOST_TRIES, FeedReader, FeedWriter
from meshcut.sharding import Mesh, Sharding

LENGTHS, RANKS = {"a": 7, "b": 2}, (1, 0)
LEAF = Leaf("x", (2,), "int32", Sharding((Mesh.of({"data": 2}).sub_axes,)))
FUNCTIONS = ["evaluate/a", "evaluate/b"]
BUNDLE = SimpleNamespace(plan_hash="plan", functions=FUNCTIONS, evaluations=FUNCTIONS, batch_of=lambda _: [LEAF])


def make(batch, _):
    return {"x": np.int32([batch.number, -batch.number])}


@pytest.fixture
def ends(tmp_path):
    (path := tmp_path / "feed").touch()
    return FeedWriter(path, 2, LENGTHS), [FeedReader(path, 2, LENGTHS) for _ in RANKS]


def test_each_worker_gets_every_batch_in_order_and_a_new_generation_starts_again(ends):
    (writer, readers), random = ends, np.random.default_rng(0)
    for generation in (1, 2, 5):
        got = [[], []]
        for turn in random.choice(3, 300, p=[0.15, 0.45, 0.4]).tolist():
            if turn == 2:
                writer.serve([BUNDLE], make)
            elif blocks := readers[turn].poll(generation, BUNDLE, RANKS, turn):
                got[turn].append(blocks[0].item())
        wanted = [*range(7), *range(2)] * 20
        assert got[0] == wanted[: len(got[0])] and got[1] == [-each for each in wanted[: len(got[1])]]
        assert 18 < len(got[0]) <= len(got[1]) + DEPTH and len(got[1]) <= len(got[0]) + DEPTH


@pytest.mark.parametrize(("error", "text"), [(OSError("no such file"), "no such file"), (SystemExit(), "died 3 times")])
def test_a_batch_that_cannot_be_made_fails_in_the_worker(ends, error, text):
    def fail(*_):
        raise error

    writer, readers = ends
    assert readers[1].poll(1, BUNDLE, RANKS, 1) is None
    for _ in range(MOST_TRIES if isinstance(error, SystemExit) else 0):
        with pytest.raises(SystemExit):
            writer.serve([BUNDLE], fail)
    writer.serve([BUNDLE], fail)
    with pytest.raises(MeshcutError, match=f'batch 0 of the evaluation "a".*{text}'):
        readers[1].poll(1, BUNDLE, RANKS, 1)
