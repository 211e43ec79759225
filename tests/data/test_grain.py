"""Grain's datasets, loaders and iterators are a job's `batch` as they are, and sources of a feed."""

import grain
import numpy as np
import pytest

from meshcut.data.feed import Feed
from meshcut.data.for_jax import as_batch_function
from meshcut.errors import BadInput
from tests.support.feeds import Run, assert_equal

COUNT = 1003
mapped = []


def example(number):
    return {"id": np.int32(number), "x": np.full(2, number, np.float32)}


def parse(number):
    mapped.append(number)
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
def test_batches_go_on_through_passes_and_resumes(name):
    def build():
        return as_batch_function(BATCHES[name]())

    wanted = np.concatenate([batch["id"] for batch in BATCHES[name]()]).tolist()
    run = Run().train(build, 110, machines=2, faults=[52])
    mapped.clear()
    run.train(build, 111)
    assert name == "map" or len(mapped) < 400  # A MapDataset reads 500 batches ahead.
    assert run.train(build, 140, faults=[128]).rows("id") == (2 * wanted)[: 140 * 8]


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
