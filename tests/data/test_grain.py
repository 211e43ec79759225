"""Grain's datasets, loaders and iterators are a job's `batch` as they are, and sources of a feed."""

import grain
import numpy as np
import pytest

from meshcut.data.feed import Feed
from meshcut.data.for_jax import as_batch_function
from meshcut.data.reader import Reader
from meshcut.errors import BadInput
from tests.support.feeds import Noted, Run, assert_equal, only_skip, stay_in_the_pass

COUNT = 1003
mapped = Noted()


def example(number):
    return {"id": np.int32(number), "x": np.full(2, number, np.float32)}


def parse(number):
    mapped(number)
    return example(number)


def examples(function=example):
    """Its calls are not counted, since Grain's threads go on reading ahead during later tests."""
    return grain.MapDataset.range(COUNT).shuffle(seed=1).map(function)


def iterable():
    return examples(parse).to_iter_dataset(grain.ReadOptions(0, 0))


class Parse(grain.transforms.Map):
    def map(self, number):
        return parse(number)


def loader():
    sampler = grain.samplers.IndexSampler(COUNT, shuffle=True, seed=1, num_epochs=1)
    source, operations = grain.sources.RangeDataSource(0, COUNT, 1), [Parse(), grain.transforms.Batch(8)]
    return grain.DataLoader(
        data_source=source, sampler=sampler, operations=operations, read_options=grain.ReadOptions(0, 0)
    )


BATCHES = {
    "map": lambda: examples().batch(8),
    "iterable": lambda: iterable().batch(8),
    "iterator": lambda: iter(iterable().batch(8)),
    "loader": loader,
    "loader's iterator": lambda: iter(loader()),
}


@pytest.mark.parametrize("name", BATCHES)
def test_batches_go_on_through_passes_and_resumes(name, monkeypatch):
    def build():
        return as_batch_function(BATCHES[name]())

    wanted = [batch["id"].tolist() for batch in BATCHES[name]()]
    run = Run().train(build, 110, machines=2, faults=[52])
    with monkeypatch.context() as patch:
        only_skip(patch)
        stay_in_the_pass(patch)
        feed = build()
        reader = Reader(feed.stages, run.cursors.now)
        mapped.clear()
        assert reader.lane("data", 0).read(110)[0][0]["id"].tolist() == wanted[110]
        assert not mapped.count(np.ravel(wanted[:95]))
    run.train(build, 140, faults=[128])
    assert [batch["id"].tolist() for batch in run.batches] == (2 * wanted)[:140]


def test_batches_of_any_sizes_stay_as_they_are():
    sizes = [(4, 3), (3, 5), (6, 2), (2, 2)]
    pipeline = grain.MapDataset.source(sizes).map(np.ones)
    run = Run().train(lambda: as_batch_function(pipeline), 3).train(lambda: as_batch_function(pipeline), 8)
    assert [batch.shape for batch in run.batches] == 2 * sizes


def test_batches_that_are_more_than_rows_pass_as_they_are():
    def build():
        return as_batch_function(iterable().batch(8).map(lambda batch: batch | {"table": np.arange(3)}))

    assert Run().train(build, 2).rows("table") == [0, 1, 2, 0, 1, 2]


def test_a_feed_mixes_every_kind_of_dataset():
    def build():
        odd = grain.MapDataset.range(40).filter(lambda number: number % 2).map(parse)
        return Feed({"map": examples(), "odd": odd, "iterable": iterable(), "iterator": iter(iterable())}, batch_size=8)

    run = Run().train(build, 17, machines=2).train(build, 40, machines=4, faults=[33])
    assert_equal(run.batches, Run().train(build, 40).batches)


@pytest.mark.parametrize("given", [[1, 2], np.arange(4), iter([1])])
def test_other_data_needs_a_batch_size(given):
    with pytest.raises(BadInput, match="batch_size=N"):
        as_batch_function(given)
