"""A DataLoader gives PyTorch's own batches, and the same ones on any number of machines and after any resume."""

import collections
import itertools
import os
import random
import signal
from functools import partial

import jax
import numpy as np
import pytest

from meshcut.data.adapters import source_of_batches
from meshcut.data.feed import Feed
from meshcut.data.for_jax import as_batch_function
from meshcut.data.items import END
from meshcut.data.looping import Home
from meshcut.data.reader import Reader
from meshcut.data.rows import Rows
from meshcut.data.schedules import as_feed
from meshcut.errors import BadInput, DataFault, MeshcutError
from meshcut.job.user_code import user_code
from tests.support.feeds import Counted, Noted, Run, assert_equal, only_skip

torch = pytest.importorskip("torch")
LoaderLoop = pytest.importorskip("meshcut.data.loader_loop").LoaderLoop
data = torch.utils.data
COUNT = 22


def seeded(seed):
    return torch.Generator().manual_seed(seed)


class Noisy(data.Dataset):
    """Its examples are augmented by all three global generators."""

    def __init__(self, count=COUNT):
        self.count = count

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        return {"id": index, "noise": torch.tensor([random.random(), np.random.rand(), torch.rand(()).item()])}


def masking(examples):
    batch = data.default_collate(examples)
    return batch | {"mask": torch.rand(len(examples)) < 0.5, "rank": batch["id"].argsort()}


class Remembering(data.Sampler):
    """Each pass depends on all those before it."""

    def __init__(self):
        self.order, self.generator = list(range(COUNT)), np.random.default_rng(3)

    def __len__(self):
        return COUNT

    def __iter__(self):
        self.generator.shuffle(self.order)
        return iter(self.order)


class ByEpoch(data.Sampler):
    epoch = 0

    def __len__(self):
        return COUNT

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter(random.Random(self.epoch).sample(range(COUNT), COUNT))


class Endless(data.Sampler):
    def __iter__(self):
        while True:
            yield from np.random.permutation(COUNT).tolist()


class Buckets(data.Sampler):
    """Each batch has only odd or only even examples, and each of those kinds ends with a short batch."""

    def __iter__(self):
        kinds = [random.sample(range(first, COUNT, 2), COUNT // 2) for first in (0, 1)]
        return iter([kind[at : at + 4] for kind in kinds for at in range(0, len(kind), 4)])


class Sharded(data.IterableDataset):
    def __iter__(self):
        worker = data.get_worker_info()
        ids = list(range(worker.id, 3 * COUNT + 1, worker.num_workers) if worker else range(3 * COUNT + 1))
        random.shuffle(ids)
        return ({"id": each, "noise": torch.rand(2)} for each in ids)


class WithState(Counted, data.IterableDataset):
    pass


LOADERS = {
    "plain": lambda: data.DataLoader(Noisy(), 4),
    "shuffled": lambda: data.DataLoader(Noisy(), 4, shuffle=True, drop_last=True),
    "generator": lambda: data.DataLoader(Noisy(), 4, shuffle=True, generator=seeded(5), collate_fn=masking),
    "weighted": lambda: data.DataLoader(Noisy(), 4, sampler=data.WeightedRandomSampler(range(COUNT), 13)),
    "distributed": lambda: data.DataLoader(Noisy(), 4, sampler=data.DistributedSampler(Noisy(), 1, 0)),
    "remembering": lambda: data.DataLoader(Noisy(), 4, sampler=Remembering(), drop_last=True),
    "by epoch": lambda: data.DataLoader(Noisy(), 4, sampler=ByEpoch()),
    "endless": lambda: data.DataLoader(Noisy(), 4, sampler=Endless()),
    "buckets": lambda: data.DataLoader(Noisy(), batch_sampler=Buckets()),
    "listed batches": lambda: data.DataLoader(Noisy(), batch_sampler=[[3, 1, 4, 5], [9, 2, 6, 8]]),
    "subset": lambda: data.DataLoader(data.Subset(Noisy(), range(5, 20)), 4, shuffle=True),
    "whole items": lambda: data.DataLoader([{"id": np.arange(4) + at} for at in range(7)], None, shuffle=True),
    "iterable": lambda: data.DataLoader(Sharded(), 4, collate_fn=masking),
    "iterable in workers": lambda: data.DataLoader(Sharded(), 4, num_workers=3, drop_last=True),
    "state in workers": lambda: data.DataLoader(WithState([{"id": at} for at in range(99)]), 4, num_workers=2),
}


def job_of(loader):
    return lambda: as_batch_function(loader())


def ids_of(loader, steps, seed=0, **options):
    return Run(seed).train(job_of(loader), steps, **options).rows("id")


@pytest.mark.parametrize("name", LOADERS)
def test_any_history_gives_the_batches_of_one_run(name):
    build = job_of(LOADERS[name])
    disturbed = Run(7).train(build, 3, machines=2).train(build, 33, machines=4, faults=[12, 28]).train(build, 40)
    assert_equal(disturbed.batches, Run(7).train(build, 40).batches)


@pytest.mark.parametrize("name", ["plain", "remembering", "by epoch", "distributed", "listed batches"])
def test_the_order_is_that_of_pytorchs_loop_over_epochs(name):
    loader, wanted = LOADERS[name](), []
    for epoch in range(9):
        getattr(loader.sampler, "set_epoch", int)(epoch)
        wanted += [each for batch in loader for each in batch["id"].tolist()]
    ids = ids_of(LOADERS[name], 18)
    assert ids == wanted[: len(ids)] and len(ids) >= 66


def test_a_seeded_generator_gives_pytorchs_epochs_and_is_not_advanced():
    loader = LOADERS["generator"]()
    torch.rand(3, generator=loader.generator)
    assert ids_of(lambda: loader, 12) == [each for _ in range(2) for batch in loader for each in batch["id"].tolist()]


@pytest.mark.parametrize("name", ["shuffled", "generator", "weighted", "distributed", "endless", "iterable"])
def test_a_shuffle_follows_the_runs_seed(name):
    assert len({tuple(ids_of(LOADERS[name], 4, seed)) for seed in range(3)}) == 3


def test_the_batches_of_a_batch_sampler_stay_as_they_are():
    batches = [batch["id"] for batch in Run().train(job_of(LOADERS["buckets"]), 12).batches]
    assert sorted(np.concatenate(batches)) == sorted(2 * list(range(COUNT)))
    assert all(len(set(batch % 2)) == 1 for batch in batches)


def test_workers_of_an_iterable_dataset_take_turns_as_in_pytorch():
    class Parts(data.IterableDataset):
        def __iter__(self):
            worker = data.get_worker_info()
            return ({"id": worker.dataset.first + at} for at in range(4 + 8 * worker.id))

    def begin(number):
        data.get_worker_info().dataset.first = 100 * number

    loader = data.DataLoader(Parts(), 4, num_workers=2, worker_init_fn=begin)
    assert ids_of(lambda: loader, 8) == 2 * [each for batch in loader for each in batch["id"].tolist()]


@pytest.mark.parametrize("collate", [None, masking])
def test_workers_change_no_bit(collate):
    def build(workers):
        return job_of(lambda: data.DataLoader(Noisy(), 4, shuffle=True, collate_fn=collate, num_workers=workers))

    with_workers = Run(1).train(build(2), 13, machines=2, faults=[7])
    assert_equal(with_workers.batches, Run(1).train(build(0), 13).batches)
    assert len(np.unique(with_workers.rows("noise"))) == (2 * COUNT + 4) * 3


def test_a_dataset_is_read_in_its_workers_after_their_init():
    class Opened(Noisy):
        def __getitem__(self, index):
            return {"id": index + self.offset, "is_apart": os.getpid() != parent}

    def begin(number):
        data.get_worker_info().dataset.offset = 100

    parent = os.getpid()
    run = Run().train(job_of(lambda: data.DataLoader(Opened(), 4, num_workers=2, worker_init_fn=begin)), 2)
    assert run.rows("id") == list(range(100, 108)) and all(run.rows("is_apart"))


def test_a_worker_that_always_dies_is_no_fault_of_the_data():
    class Dying(Noisy):
        def __getitem__(self, index):
            return os._exit(1) if data.get_worker_info() else super().__getitem__(index)

    with pytest.raises(MeshcutError, match="worker has died") as caught:
        ids_of(lambda: data.DataLoader(Dying(), 4, num_workers=1), 1)
    assert not isinstance(caught.value, DataFault)


@pytest.mark.parametrize("kind", [data.Dataset, data.IterableDataset])
@pytest.mark.parametrize("whom", [os.getpid, os.getppid], ids=["worker", "fork"])
def test_a_killed_process_is_replaced_and_no_example_is_lost(kind, whom, tmp_path):
    class Fragile(kind):
        calls = 0

        def __len__(self):
            return 999

        def __getitem__(self, index):
            self.calls += 1
            if index == 70 and (tmp_path / "armed").exists():
                (tmp_path / "armed").unlink()
                os.kill(whom(), signal.SIGKILL)
            return {"id": index, "calls": self.calls, "large": np.zeros(1 << 16)}

        def __iter__(self):
            return map(self.__getitem__, range(999))

    handler, batch = signal.getsignal(signal.SIGCHLD), as_batch_function(data.DataLoader(Fragile(), 2, num_workers=1))
    (tmp_path / "armed").touch()
    batches = [batch(number) for number in range(60)]
    assert not (tmp_path / "armed").exists() and signal.getsignal(signal.SIGCHLD) is handler
    ids, calls = (np.concatenate([each[name] for each in batches]) for name in ("id", "calls"))
    assert ids.tolist() == (calls - 1).tolist() == list(range(120))


def test_an_error_in_an_iterables_worker_is_passed_on():
    class Failing(data.IterableDataset):
        def __iter__(self):
            yield {}["label"]

    with pytest.raises(BadInput, match=r"(?s)KeyError: 'label'.*in __iter__"), user_code("reading"):
        as_batch_function(data.DataLoader(Failing(), 2, num_workers=1))(0)


class Watched(Noisy):
    noted = Noted()

    def __init__(self, generator=None):
        self.count, self.generator = 2000, generator

    def __getitem__(self, index):
        self.noted(index)
        return super().__getitem__(index) | {"own": self.generator.random() if self.generator else 0.0}


class WatchedStream(WithState):
    def __iter__(self):
        worker = data.get_worker_info()
        share = (x for x in super().__iter__() if not worker or x % worker.num_workers == worker.id)
        return map(Watched().__getitem__, share)


def up_to_the_end_of_a_pass(loop):
    """Keeps a fork from reading ahead into the next one."""
    return lambda self, start: itertools.takewhile(lambda item: not item or item.batch is not END, loop(self, start))


SKIPPED = {
    "shuffled": lambda **options: data.DataLoader(Watched(), 8, shuffle=True, **options),
    "seeded": lambda **options: data.DataLoader(Watched(), 8, shuffle=True, generator=seeded(1), **options),
    "kept generator": lambda **options: data.DataLoader(Watched(np.random.default_rng(0)), 8, **options),
    "stream with a state": lambda **options: data.DataLoader(WatchedStream(range(2000)), 8, **options),
    "accelerate's": lambda **options: prepared(data.DataLoader(Watched(), 8, shuffle=True, **options)),
}


@pytest.mark.parametrize("name", SKIPPED)
@pytest.mark.parametrize("options", [{}, {"num_workers": 3}, {"num_workers": 2, "persistent_workers": True}], ids=str)
def test_a_late_resume_skips_to_its_place(name, options, monkeypatch):
    build, step = job_of(partial(SKIPPED[name], **options)), 495
    run, wanted = Run().train(build, step), Run().train(build, step + 1).batches[-1]
    only_skip(monkeypatch)
    monkeypatch.setattr(LoaderLoop, "loop", up_to_the_end_of_a_pass(LoaderLoop.loop))
    reader = Reader(build().inner.stages, run.cursors.now)
    Watched.noted.clear()
    (batch,), _ = reader.lane("data", 0).read(step)
    assert_equal(jax.tree.map(np.asarray, batch), wanted)
    # The generators of several workers make a large mark, which is taken less often.
    is_large = "num_workers" in options and name in ("seeded", "stream with a state")
    skipped = run.batches[253 : 330 if is_large else 450]
    assert not Watched.noted.count(np.concatenate([each["id"] for each in skipped]))


@pytest.mark.parametrize("drop_last", [False, True])
def test_another_batch_size_goes_on_with_the_next_example(drop_last):
    def build(size):
        return job_of(lambda: data.DataLoader(Noisy(26), size, shuffle=True, drop_last=drop_last))

    run = Run().train(build(4), 3).train(build(2), 10, may_change=True)
    assert sorted(run.rows("id")) == list(range(26))


def test_so_it_does_if_a_collator_pads_and_the_place_lies_inside_a_batch():
    def build(size):
        rows = [torch.full((1 + at % 7,), at) for at in range(50)]
        return job_of(lambda: data.DataLoader(rows, size, collate_fn=lambda x: torch.nn.utils.rnn.pad_sequence(x).T))

    run = Run().train(build(4), 5).train(build(8), 8, may_change=True).train(build(8), 11)
    assert [row[0] for row in run.rows()] == [*range(50), *range(8)]


@pytest.mark.parametrize("change", [{"num_workers": 3}, {"batch_size": 2}])
def test_the_place_in_an_iterable_is_not_kept_if_its_workers_take_other_turns(change):
    def build(**options):
        return job_of(lambda: data.DataLoader(Sharded(), **{"batch_size": 4, "num_workers": 2} | options))

    with pytest.raises(BadInput, match="keep their number"):
        Run().train(build(), 3).train(build(**change), 6, place={"data": "keep"})


def test_another_generator_is_other_data():
    def build(seed):
        return job_of(lambda: data.DataLoader(Noisy(), 4, shuffle=True, generator=seeded(seed)))

    with pytest.raises(BadInput, match="--place"):
        Run().train(build(1), 3).train(build(2), 6, may_change=True)


def test_loaders_are_mixed_in_a_feed():
    def build():
        loaders = {"a": data.DataLoader(Noisy(), 2, shuffle=True), "b": data.DataLoader(Noisy(5), 3, num_workers=2)}
        return as_batch_function(Feed(loaders, weights={"a": 3, "b": 1}, batch_size=8))

    assert_equal(Run().train(build, 4, machines=2).train(build, 9).batches, Run().train(build, 9).batches)


def test_fields_are_matched_by_their_keys():
    examples = [{"y": 1, "x": 2}, {"x": 2, "y": 1}] * 4
    for given in (data.DataLoader(examples, 3), Feed(data.DataLoader(examples), batch_size=3)):
        run = Run().train(partial(as_batch_function, given), 2, machines=2)
        assert (set(run.rows("y")), set(run.rows("x"))) == ({1}, {2})


def test_a_batch_keeps_its_classes_and_dtypes():
    pair = collections.namedtuple("Pair", "values ids")
    examples = [pair(torch.ones(2, dtype=torch.bfloat16), {"y": 0.5, "x": torch.ones(2, dtype=torch.int32)})] * 4
    source = source_of_batches(data.DataLoader(examples, 2))
    batch = as_feed(source)(0)
    assert type(batch) is pair and batch.values.dtype == torch.bfloat16 and not source.has_one_iterator
    assert [(name, each.dtype) for name, each in batch.ids.items()] == [("y", torch.float64), ("x", torch.int32)]


class Drawing(Noisy):
    def __getitem__(self, index):
        return {"bits": 2 * np.random.randint(2) + int(torch.randint(2, ())), "noise": random.getrandbits(30)}


class Streaming(data.IterableDataset):
    def __iter__(self):
        return map(Drawing().__getitem__, range(99))


@pytest.mark.parametrize("make", [Drawing, Streaming, lambda: data.DataLoader(Drawing(), 2)])
def test_numpy_and_pytorch_draw_other_numbers_and_so_does_each_source(make):
    run = Run().train(lambda: as_batch_function(Feed({"a": make(), "b": make()}, batch_size=16)), 4)
    assert len(set(run.rows("bits"))) == 4 and len(set(run.rows("noise"))) == 64


def with_jax(ids):
    return jax.random.permutation(jax.random.key(0), jax.numpy.array(ids) + 0)


@pytest.mark.parametrize("collate", [with_jax, lambda ids: Rows((len(ids),), np.int32, lambda row: ids[row])])
def test_a_collator_that_needs_this_process_runs_here(collate):
    """JAX's threads are not in a fork, and a lazy leaf cannot be pickled."""

    def loader():
        return data.DataLoader(range(COUNT), 4, shuffle=True, collate_fn=collate, generator=seeded(1))

    with_jax([1, 2]).block_until_ready()
    run, own = Run().train(job_of(loader), 8).train(job_of(loader), 18), loader()
    assert run.rows() == [each for _ in range(3) for batch in own for each in np.asarray(batch).tolist()]


def test_it_has_the_batches_there_that_it_has_in_a_fork(monkeypatch):
    build = job_of(LOADERS["generator"])
    forked = Run(3).train(build, 15)
    monkeypatch.setattr(LoaderLoop, "home", Home.HERE)
    assert_equal(Run(3).train(build, 8).train(build, 15).batches, forked.batches)


class OwnGenerator(Noisy):
    generator = np.random.default_rng(0)

    def __getitem__(self, index):
        return {"id": self.generator.integers(1 << 30)}


class Unseeded(data.Sampler):
    def __iter__(self):
        return iter(np.random.default_rng().permutation(COUNT))


class Scaling(data.DataLoader):
    def __iter__(self):
        return (2 * batch for batch in super().__iter__())


def with_own_generator(examples, generator=np.random.default_rng(0)):
    return {"id": generator.random(len(examples))}


def counting_calls(examples, calls=itertools.count()):
    return {"id": np.full(len(examples), next(calls))}


class LazilySeeded:
    """Makes its generators in its first call, as Transformers' collators do."""

    def __init__(self, seed=1):
        self.seed, self.own = seed, None

    def __call__(self, examples):
        seed = self.seed + getattr(data.get_worker_info(), "id", 0)
        self.own = self.own or (seeded(seed), random.Random(seed), np.random.RandomState(seed))
        drawn = torch.rand((), generator=self.own[0]).item(), self.own[1].random(), self.own[2].rand()
        return {"id": np.array([sum(drawn) + each["id"] for each in examples])}


def prepared(loader):
    accelerate = pytest.importorskip("accelerate")
    config = accelerate.DataLoaderConfiguration(use_seedable_sampler=True, data_seed=3)
    return accelerate.Accelerator(cpu=True, dataloader_config=config).prepare(loader)


WITH_GENERATORS = {
    "dataset": lambda: data.DataLoader(OwnGenerator(), 4),
    "collator": lambda: data.DataLoader(Noisy(), 4, collate_fn=with_own_generator, num_workers=2),
    "lazy collator": lambda: data.DataLoader(Noisy(), 4, collate_fn=LazilySeeded()),
    "in workers": lambda: data.DataLoader(Noisy(), 4, collate_fn=LazilySeeded(), num_workers=2, worker_init_fn=int),
    "collator in a feed": lambda: Feed(data.DataLoader(Noisy(), 2, collate_fn=LazilySeeded()), batch_size=4),
    "dataset in a feed": lambda: Feed(OwnGenerator(), batch_size=4),
    "collator of a stream": lambda: data.DataLoader(Sharded(), 4, collate_fn=LazilySeeded()),
}


@pytest.mark.parametrize("name", WITH_GENERATORS)
def test_a_generator_that_the_data_keeps_goes_on_after_a_resume(name):
    build = job_of(WITH_GENERATORS[name])
    disturbed = Run(7).train(build, 3, machines=2).train(build, 12, faults=[8])
    assert_equal(disturbed.batches, Run(7).train(build, 12).batches)
    # Two passes have 44 examples. Workers that do not persist begin each with the same copies, as in PyTorch.
    distinct = {"dataset": 44, "collator": 12, "lazy collator": 44, "in workers": 22}
    assert len(set(disturbed.rows("id"))) == distinct.get(name, 48)


def test_the_seed_of_such_a_generator_still_counts():
    one, other = (ids_of(partial(data.DataLoader, Noisy(), 4, collate_fn=LazilySeeded(x)), 2) for x in (1, 2))
    assert one != other


def test_accelerates_loader_gives_its_own_order():
    def loader():
        return prepared(data.DataLoader(Noisy(20), 4, shuffle=True))

    own = loader()
    assert ids_of(loader, 10) == [int(row) for _ in range(2) for batch in own for row in batch["id"]]
    with pytest.raises(DataFault, match="skips batches"):
        ids_of(
            lambda: pytest.importorskip("accelerate").skip_first_batches(prepared(data.DataLoader(Sharded(), 4)), 1), 1
        )


RAGGED = [{"id": torch.ones(1 + at // 6)} for at in range(COUNT)]
REFUSED = {
    "Pad": partial(data.DataLoader, RAGGED, 4),
    "other records each time": partial(data.DataLoader, Noisy(), 4, sampler=Unseeded()),
    "one of 2 parts": partial(data.DataLoader, Noisy(), 4, sampler=data.DistributedSampler(Noisy(), 2, 0)),
    "yields no batch": partial(data.DataLoader, Noisy(3), 4, drop_last=True),
    "its own `__iter__`": lambda: Feed(Scaling(range(8), 4)),
    "collator gives another batch": lambda: Feed(data.DataLoader(Noisy(), 4, collate_fn=counting_calls)),
    "KeyError": partial(data.DataLoader, Noisy(), 4, collate_fn=lambda examples: examples[0]["label"]),
}


@pytest.mark.parametrize("cause", REFUSED)
def test_a_fault_in_the_data_is_named(cause):
    with pytest.raises(DataFault, match=cause):
        ids_of(REFUSED[cause], 3)
