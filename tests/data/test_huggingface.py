"""Hugging Face's datasets come in the library's own order, and a late resume of a stream reads little."""

import json
import random
import subprocess
import sys

import numpy as np
import pytest

from meshcut.data.feed import Feed
from meshcut.data.for_jax import as_batch_function
from meshcut.data.reader import Reader
from meshcut.data.streams import Stream
from meshcut.errors import BadInput
from tests.support.feeds import Noted, Run, assert_equal, only_skip, stay_in_the_pass

datasets = pytest.importorskip("datasets")
FILES, ROWS = 4, 300
mapped = Noted()


def noted(example):
    mapped(int(example["id"]))
    return example


def generate(firsts):
    return ({"id": first + row} for first in firsts for row in range(ROWS))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shards")
    for number in range(FILES):
        lines = (json.dumps(row) + "\n" for row in generate([number * ROWS]))
        (folder / f"{number}.jsonl").write_text("".join(lines))
    return folder


@pytest.fixture(params=["files", "generator"])
def load(request, folder):
    """The library reads files as Arrow tables, and a generator record by record."""
    if request.param == "generator":
        firsts = list(range(0, FILES * ROWS, ROWS))
        return lambda: datasets.IterableDataset.from_generator(generate, gen_kwargs={"firsts": firsts})
    options = {"data_files": f"{folder}/*.jsonl", "cache_dir": f"{folder}/cache", "chunksize": 512}
    return lambda: datasets.load_dataset("json", split="train", streaming=True, **options)


def doubled(batch):
    return {"id": [each + half for each in batch["id"] for half in (0, 10_000)]}


def mixture(stream):
    parts = [stream.shard(2, 0).shuffle(1, buffer_size=8), stream.shard(2, 1)]
    return datasets.interleave_datasets(parts, [0.7, 0.3], seed=3, stopping_strategy="all_exhausted")


PIPELINES = {
    "plain": lambda stream: stream,
    "filtered": lambda stream: stream.filter(lambda example: example["id"] % 3),
    "batched map": lambda stream: stream.map(doubled, batched=True, batch_size=7),
    "shuffled": lambda stream: stream.shuffle(0, buffer_size=16),
    "shuffled twice": lambda stream: stream.shuffle(0, buffer_size=9).map(lambda x: x).shuffle(1, buffer_size=4),
    "filtered and shuffled": lambda stream: stream.filter(lambda x: x["id"] % 3).shuffle(0, buffer_size=15),
    "shuffled and skipped": lambda stream: stream.shuffle(0, buffer_size=16).skip(100),
    "interleaved": mixture,
    "formatted": lambda stream: stream.shuffle(0, buffer_size=16).with_format("numpy"),
}


def feed_of(make, **options):
    return lambda: Feed(Stream(make(), **options), batch_size=8)


def read_again(run, build):
    """Returns how many of the records that a run has had are read on the way to its next batch."""
    reader = Reader(build().stages, run.cursors.now)
    mapped.clear()
    with pytest.MonkeyPatch.context() as patch:
        stay_in_the_pass(patch)
        reader.lane("data", 0).read(run.cursors.step)
    return mapped.count(np.unique(run.rows("id")))


@pytest.mark.parametrize("name", PIPELINES)
def test_a_stream_resumes_exactly_and_without_reading_its_pass_again(load, name, monkeypatch):
    only_skip(monkeypatch)

    def make():
        return PIPELINES[name](load()).map(noted)

    wanted, run = [int(example["id"]) for example in make()], Run()
    for steps in (3, 41, 77, 90):
        run.train(feed_of(make), steps, faults=[steps - 1])
    assert read_again(run, feed_of(make)) < 300
    assert run.train(feed_of(make), 91).rows("id") == wanted[: 91 * 8]


@pytest.mark.parametrize("name", ["shuffled", "interleaved"])
def test_later_passes_have_a_new_order_and_resume_too(load, name):
    build = feed_of(lambda: PIPELINES[name](load()))
    count = len(list(PIPELINES[name](load())))
    steps = count // 8 + 20
    run = Run().train(build, count // 8).train(build, steps - 9).train(build, steps)
    assert_equal(run.batches, Run().train(build, steps).batches)
    assert run.rows("id")[:100] != run.rows("id")[count : count + 100]


def test_only_a_shuffled_stream_follows_the_seed_and_a_split_of_one_stays_apart(load):
    def ids(name, seed, steps=4):
        return Run(seed).train(feed_of(lambda: PIPELINES[name](load())), steps).rows("id")

    assert ids("plain", 0) == ids("plain", 1)
    assert len({tuple(ids("shuffled", seed)) for seed in range(3)}) == 3
    held_out = {example["id"] for example in load().shuffle(0, buffer_size=16).take(100)}
    assert held_out.isdisjoint(ids("shuffled and skipped", 5, steps=160))


def test_a_part_that_is_held_out_by_its_indices_stays_apart(load):
    def make():
        return load().shuffle(0, buffer_size=16).filter(lambda _, index: index % 5, with_indices=True)

    assert set(Run(5).train(feed_of(make), 140).rows("id")) == {example["id"] for example in make()}


def test_lanes_share_out_the_shards_and_the_users_dataset_is_not_changed(load):
    stream = load().shuffle(0, buffer_size=16)
    build = feed_of(lambda: stream, lanes=4)
    run = Run(3).train(build, 70, machines=4).train(build, 150, machines=2)
    assert sorted(run.rows("id")) == list(range(FILES * ROWS))
    assert stream.epoch == 0
    with pytest.raises(BadInput, match="4 shards"):
        Stream(stream, lanes=8)


@pytest.mark.parametrize(
    "hold_out",
    [lambda x: x.skip(40), lambda x: x.take(900), lambda x: x.filter(lambda _, at: at % 9, with_indices=True)],
)
def test_lanes_are_refused_if_each_would_count_records_for_itself(load, hold_out):
    with pytest.raises(BadInput, match="by their numbers"):
        Stream(hold_out(load()).map(noted), lanes=4)


def test_each_lane_of_a_mixture_draws_its_own_corpora():
    def corpus(first):
        return datasets.Dataset.from_dict({"id": range(first, first + 800)}).to_iterable_dataset(num_shards=8)

    mixed = datasets.interleave_datasets([corpus(0), corpus(1000)], probabilities=[0.5, 0.5], seed=0)
    ids = Run().train(feed_of(lambda: mixed, lanes=8), 20).train(feed_of(lambda: mixed, lanes=8), 40).rows("id")
    assert np.isin((np.reshape(ids, (40, 8)) >= 1000).sum(1), (0, 8)).sum() < 5 and len(set(ids)) == 320


def test_the_lanes_of_a_generator_function_agree_on_a_shuffle_of_the_files():
    def lane_of(lane, lanes):
        firsts = list(range(0, 8 * ROWS, ROWS))
        random.shuffle(firsts)
        yield from generate(firsts[lane::lanes])

    run = Run().train(lambda: Feed(Stream(lane_of, lanes=4), batch_size=ROWS), 8, machines=2)
    assert sorted(run.rows("id")) == list(range(8 * ROWS))


@pytest.mark.parametrize("change", [{"seed": 1}, {"buffer_size": 20}])
def test_the_place_is_not_kept_in_another_shuffle(load, change):
    def build(**options):
        return feed_of(lambda: load().shuffle(**{"seed": 0, "buffer_size": 16} | options))

    with pytest.raises(BadInput, match="another order"):
        Run().train(build(), 3).train(build(**change), 6, place={"data": "keep"})


def test_a_map_may_draw_from_the_global_generators(load, monkeypatch):
    only_skip(monkeypatch)
    build = feed_of(lambda: load().map(noted).map(lambda _: {"noise": random.random() + np.random.rand()}))
    run = Run().train(build, 120)
    assert read_again(run, build) < 900
    run.train(build, 121)
    assert_equal(run.batches, Run().train(build, 121).batches)


def test_a_stream_in_a_data_loaders_workers_has_pytorchs_order_and_resumes(load):
    torch = pytest.importorskip("torch")

    def loader():
        return torch.utils.data.DataLoader(load().shuffle(0, buffer_size=16), 8, num_workers=2)

    def build():
        return as_batch_function(loader())

    wanted = [each for batch in loader() for each in batch["id"].tolist()]
    assert Run().train(build, 31).train(build, 80, faults=[66]).rows("id") == wanted[:640]


@pytest.mark.parametrize("format", [None, "numpy", "custom"])
def test_a_table_is_read_by_index(format):
    table = datasets.Dataset.from_dict({"id": range(20), "ids": [[at, at + 1] for at in range(20)]})
    if format == "custom":
        table = table.with_transform(lambda rows: rows | {"noise": np.random.rand(len(rows["id"]))})
    else:
        table = table.with_format(format)

    def build():
        return Feed(table.shuffle(seed=0), batch_size=8)

    run = Run().train(build, 2, machines=4).train(build, 5, machines=2)
    assert run.rows("ids") == 2 * [[at, at + 1] for at in map(int, np.random.default_rng(0).permutation(20))]
    assert_equal(run.batches, Run().train(build, 5).batches)


def test_a_dict_of_splits_is_refused():
    splits = datasets.DatasetDict(train=datasets.Dataset.from_dict({"id": [1]}))
    with pytest.raises(BadInput, match="one of its splits"):
        Feed({"web": splits}, batch_size=1)


@pytest.mark.processes
def test_a_process_exits_in_the_middle_of_a_parquet_file(tmp_path):
    for number in range(2):
        table = datasets.Dataset.from_dict({"x": np.zeros((50_000, 16))})
        table.to_parquet(tmp_path / f"{number}.parquet", batch_size=1000)
    script = """if True:
        import datasets
        from meshcut.data.feed import Feed
        stream = datasets.load_dataset("parquet", data_files="*.parquet", split="train", streaming=True, cache_dir=".")
        feed = Feed({"shuffled": stream.shuffle(0), "plain": stream}, batch_size=4)
        feed(0)["x"][:]
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True, timeout=240)


def test_a_feed_is_not_given_all_the_splits_of_a_dataset():
    splits = datasets.DatasetDict({name: datasets.Dataset.from_dict({"x": [1]}) for name in ("train", "test")})
    with pytest.raises(BadInput, match="would train on all of them"):
        Feed(splits, batch_size=2)
    assert len(Feed(dict(splits), batch_size=2).given) == 2
