"""Whatever its parts remember, a run has the batches of the library's own loop, through resumes and faults."""

import contextlib
import itertools
import math
import multiprocessing
import random
import select
import shutil
import tempfile
import threading
from pathlib import Path

import numpy as np
import pytest

from meshcut.data import Feed, Stream, looping, unsharing
from meshcut.data.for_jax import as_batch_function
from meshcut.data.lending import on_loan
from meshcut.data.reading import Reading
from meshcut.data.records import digests_of_rows, hash_record
from meshcut.data.schedules import as_feed
from meshcut.errors import DataFault
from tests.support.feeds import Counted, Run, assert_equal, only_skip

torch = pytest.importorskip("torch")
data = torch.utils.data
PASSES = 3


class Memory:
    """Gives numbers that depend on what its owner has done so far, in one of the ways in which users' code does."""

    KINDS = ("nothing", "calls", "generator", "epoch", "shared epoch", "file", "globals")

    def __init__(self, kind):
        self.kind, self.calls, self.epoch, self.generator = kind, 0, 0, np.random.default_rng(1)
        self.shared = multiprocessing.Value("i", 0) if kind == "shared epoch" else None

    def set_epoch(self, epoch):
        self.epoch = epoch
        if self.shared:
            self.shared.value = epoch

    def __call__(self):
        self.calls += 1
        if self.kind == "file":
            self.file = getattr(self, "file", None) or open(__file__, "rb")  # noqa: SIM115
            return self.file.read(1)[0]
        if self.kind == "globals":
            return random.randrange(99) + np.random.randint(99) + int(torch.randint(99, ()))
        known = {
            "nothing": 0,
            "calls": self.calls,
            "epoch": self.epoch,
            "shared epoch": self.shared and self.shared.value,
        }
        return int(self.generator.integers(99)) if self.kind == "generator" else known[self.kind]


class Indexed(data.Dataset):
    def __init__(self, count, memory):
        self.count, self.memory, self.set_epoch = count, memory, memory.set_epoch

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        fields = [("id", index), ("mark", self.memory())]
        return dict(fields[:: 1 if index % 2 else -1])


class Iterated(data.IterableDataset):
    """It counts its own passes, which differ in their lengths. Its workers shuffle alike, and each takes a share."""

    def __init__(self, count, memory):
        self.examples, self.passes, self.at, self.set_epoch = Indexed(count, memory), 0, 0, memory.set_epoch

    def __iter__(self):
        order, worker = list(range(self.examples.count + self.passes)), data.get_worker_info()
        random.Random(self.passes + (worker.seed - worker.id if worker else 0)).shuffle(order)
        order = order[worker.id :: worker.num_workers] if worker else order
        while self.at < len(order):
            self.at += 1
            yield self.examples[order[self.at - 1]]
        self.passes, self.at = self.passes + 1, 0


class WithState(Iterated):
    def state_dict(self):
        return {"passes": self.passes, "at": self.at}

    def load_state_dict(self, state):
        vars(self).update(state)


class Drawing(data.Sampler):
    """It takes another part of the data in each `set_epoch`, and begins to shuffle only in its third."""

    def __init__(self, count):
        self.count, self.generator = count, random.Random(2)

    def set_epoch(self, epoch):
        self.chosen = self.generator.sample(range(self.count), self.count // 2 + epoch)
        self.chosen = self.chosen if epoch >= 2 else sorted(self.chosen)

    def __iter__(self):
        return iter(self.chosen)


class Uneven(data.Sampler):
    def __init__(self, count):
        self.count, self.generator = count, np.random.default_rng(3)

    def __iter__(self):
        cuts = np.sort(self.generator.choice(np.arange(1, self.count), self.count // 6, replace=False))
        return (each.tolist() for each in np.split(self.generator.permutation(self.count), cuts))


class Collator:
    def __init__(self, memory):
        self.memory = memory

    def __call__(self, examples):
        batch = data.default_collate(examples)
        return batch | {"mark": 100 * batch["mark"] + self.memory()}


class Echoing(data.DataLoader):
    def __iter__(self):
        return (batch for batch in super().__iter__() for _ in range(2))


def draw_loader(seed):
    """Returns a function that makes the data anew, and what a job makes of that."""
    draws = random.Random(seed)
    use = draws.choice(["loader"] * 4 + ["feed", "stream"])
    count, size, workers = draws.randint(40, 130), draws.choice([4, 7, 16]), draws.choice([0, 0, 1, 2, 3])
    kinds = Memory.KINDS[: -1 if not workers or use == "stream" else None]  # Only the workers' seeds are the user's.
    kind, remembers = draws.choice([Indexed, Indexed, Iterated, WithState]), draws.choice(kinds)
    order = draws.choice(["in order", "shuffled", "drawing", "uneven", "distributed"]) if kind is Indexed else ""
    collates = use == "loader" and draws.choice([None, "calls", "generator"])
    is_persistent, drops_last = draws.random() < 0.5 and workers > 0, draws.random() < 0.3
    loader_class = Echoing if use == "loader" and draws.random() < 0.15 else data.DataLoader

    def make():
        if use == "stream":
            return (Iterated if kind is Indexed else kind)(count, Memory(remembers))
        dataset = kind(count, Memory(remembers))
        options = {"batch_size": size, "drop_last": drops_last}
        options |= {
            "shuffled": {"shuffle": True},
            "drawing": {"sampler": Drawing(count)},
            "distributed": {"sampler": data.DistributedSampler(range(count), 1, 0)},
        }.get(order, {})
        return loader_class(
            dataset,
            **{"batch_sampler": Uneven(count)} if order == "uneven" else options,
            collate_fn=Collator(Memory(collates)) if collates else None,
            num_workers=workers,
            persistent_workers=is_persistent,
            generator=torch.Generator().manual_seed(seed),
        )

    return make, (lambda given: given) if use == "loader" else lambda given: Feed(given, batch_size=5)


def own_loop(given):
    """Returns the batches, or a dataset's examples, of each pass."""
    passes = []
    for epoch in range(PASSES):
        for part in (given, *(getattr(given, name, None) for name in ("dataset", "sampler"))):
            getattr(part, "set_epoch", int)(epoch)
        passes += [{name: np.asarray(value) for name, value in each.items()} for each in given]
    return passes


@pytest.mark.filterwarnings("ignore:.*fork", "ignore:This DataLoader will create")
@pytest.mark.parametrize("seed", range(48))
def test_a_drawn_loader_gives_the_batches_of_its_own_loop(seed, monkeypatch):
    """With no patience, each resume skips. A skip that is wrong must then be found, and a replay be right."""
    monkeypatch.setattr(looping, "PATIENCE_S", 0 if seed % 3 else math.inf)
    (make, use), draws = draw_loader(seed), random.Random(seed)
    wanted = own_loop(make())
    if isinstance(use(make()), Feed):
        rows = {name: np.concatenate([np.ravel(each[name]) for each in wanted]) for name in ("id", "mark")}
        wanted = [{name: x[at : at + 5] for name, x in rows.items()} for at in range(0, len(rows["id"]) - 4, 5)]

    def build():
        return as_batch_function(use(make()))

    run = Run()
    for steps in [*sorted(draws.sample(range(1, len(wanted)), 2)), len(wanted)]:
        before = run.fork()
        try:
            run.train(build, steps, faults=[draws.randint(run.cursors.step + 1, steps)])
        except looping.Disproved:
            assert not looping.PATIENCE_S
            run = before.replaying().train(build, steps)
    assert [{name: x.tolist() for name, x in each.items()} for each in run.batches] == [
        {name: x.tolist() for name, x in each.items()} for each in wanted
    ]


class Late(data.Dataset):
    """How many examples it has given shows only once those are 300."""

    calls = 0

    def __len__(self):
        return 1000

    def __getitem__(self, index):
        self.calls += 1
        return index + 1000 * (self.calls > 300)


def test_a_skip_that_goes_wrong_only_later_is_found(monkeypatch):
    def build():
        return as_batch_function(data.DataLoader(Late(), 4))

    run, hear = Run().train(build, 60), looping.Looping._hear_prover
    wanted = [*range(300), *range(1300, 1400)]
    assert run.fork().replaying().train(build, 100).rows() == wanted
    # The replay is as slow as can be, and catches up only at the end.
    monkeypatch.setattr(looping.Looping, "_hear_prover", lambda self, s: s == math.inf and hear(self, s))
    with pytest.raises(looping.Disproved):
        run.fork().train(build, 100)


def test_a_replay_that_has_caught_up_takes_over(monkeypatch):
    monkeypatch.setattr(looping, "PATIENCE_S", 0)
    run = Run().train(build := lambda: as_batch_function(data.DataLoader(Late(), 4)), 60)
    reading = Reading(feed := build(), run.cursors.now)
    rows = []
    for step in range(60, 100):
        with reading.batch(step):
            rows += feed(step).tolist()
        reading.settle()
    assert rows == [*range(240, 300), *range(1300, 1400)]


def test_a_state_that_outlasts_its_pass_does_not_shorten_the_next(monkeypatch):
    monkeypatch.setattr(looping, "PATIENCE_S", 0)
    hear = looping.Looping._hear_prover
    monkeypatch.setattr(looping.Looping, "_hear_prover", lambda self, s: s == math.inf and hear(self, s))

    def build():
        return Feed(Stream(Counted(np.arange(200))), batch_size=10)

    assert Run().train(build, 15).train(build, 50).rows() == [*range(200)] * 2 + [*range(100)]


def test_a_stream_of_batches_is_told_its_epoch():
    class Told:
        def set_epoch(self, epoch):
            self.epoch = epoch

        def __iter__(self):
            return iter([np.full(2, self.epoch)])

    assert_equal([*map(as_feed(Stream(Told())), range(3))], [np.full(2, epoch) for epoch in range(3)])


def test_each_worker_has_its_share_of_a_datapipe():
    pipe = torch.utils.data.datapipes.iter.IterableWrapper(range(64)).sharding_filter()
    rows = Run().train(lambda: as_batch_function(data.DataLoader(pipe, 8, num_workers=2)), 8).rows()
    assert sorted(rows) == list(range(64))


def test_forks_share_no_offset_of_an_open_file():
    with open(__file__, "rb", buffering=0) as file:
        stream = Stream(lambda *_: (np.int32(file.read(1)[0]) for _ in itertools.repeat(None, 500)))
        assert bytes(Run().train(lambda: Feed(stream, batch_size=4), 3, machines=2).rows()) == file.read(12)


def test_a_fork_that_dies_with_a_shared_lock_spoils_no_later_one():
    lock = multiprocessing.Lock()

    def numbers(*_):
        assert lock.acquire(block=False)  # Each fork keeps it, as one does that is killed.
        return itertools.count()

    assert Run().train(lambda: Feed(Stream(numbers), batch_size=4), 3, machines=2).rows() == list(range(12))
    assert lock.acquire(block=False)


class Asking(data.Dataset):
    def __init__(self, ask):
        self.ask, self.generator = ask, np.random.default_rng(0)

    def __len__(self):
        return 12

    def __getitem__(self, index):
        return self.ask(index) + 100 * int(self.generator.integers(100))


def assert_has_own_loop(make):
    own = make()
    wanted = [number for _ in range(3) for batch in own for number in batch.tolist()]
    assert Run().train(build := lambda: as_batch_function(make()), 7).train(build, 9).rows() == wanted


def test_a_dataset_with_an_open_connection_gets_its_own_answers():
    near, far = multiprocessing.Pipe()

    def echo():
        with contextlib.suppress(EOFError):
            while True:
                far.send(far.recv())

    threading.Thread(target=echo, daemon=True).start()
    with near:
        assert_has_own_loop(lambda: data.DataLoader(Asking(lambda index: near.send(index) or near.recv()), 4))


@pytest.mark.filterwarnings("ignore:.*fork")
def test_so_does_one_over_a_managers_list():
    with multiprocessing.get_context("fork").Manager() as manager:
        numbers = manager.list(range(12))
        assert_has_own_loop(lambda: data.DataLoader(Asking(numbers.__getitem__), 4))


class KeepsItsIterator(data.DataLoader):
    """Its sampler never ends, and an epoch is three of its batches."""

    def __init__(self, **options):
        super().__init__(Asking(int), batch_sampler=itertools.cycle([[0, 1], [2, 3], [4, 5], [6, 7]]), **options)
        self.iterator = super().__iter__()

    def __iter__(self):
        return itertools.islice(self.iterator, 3)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_subclass_whose_epoch_is_not_its_samplers_is_replayed(monkeypatch):
    only_skip(monkeypatch)
    assert_has_own_loop(KeepsItsIterator)
    with pytest.raises(DataFault, match="persistent_workers=True"):
        as_batch_function(KeepsItsIterator(num_workers=1))


@pytest.fixture
def first_forks():
    """Has forks begin by copying only small blocks."""
    before, unsharing._most_copied[0] = unsharing.most_copied_bytes(), 1 << 24
    yield
    unsharing._most_copied[0] = before


@pytest.mark.parametrize("mebibytes", [2, 65])
def test_forks_share_no_memory(mebibytes, first_forks):
    order = torch.zeros(mebibytes << 20, dtype=torch.int8).share_memory_()

    def numbers(*_):
        order[0] = 1
        return itertools.count()

    assert Stream(numbers).first() == 0 and order[0] == 0


class LateOrder(data.Dataset):
    """From its second epoch on, it writes to the end of a large block. It only reads a larger one."""

    def __init__(self, writer):
        self.writer, self.epoch = writer, multiprocessing.Value("i", 0)
        self.order, self.examples = (torch.zeros(size << 20, dtype=torch.int8).share_memory_() for size in (65, 70))

    def __len__(self):
        return 8

    def set_epoch(self, epoch):
        self.epoch.value = epoch
        if epoch and self.writer == "set_epoch":
            self.order[-1] += 1
        if epoch and self.writer == "kernel":
            with open(__file__, "rb", buffering=0) as file:
                file.readinto(self.order.numpy()[-1:])

    def __getitem__(self, index):
        if self.epoch.value and self.writer == "worker":
            self.order[-1] += 1
        return index + 100 * int(self.order[-1] + self.examples[0])


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("writer", ["set_epoch", "worker", "kernel"])
def test_a_fork_copies_only_the_large_block_that_it_writes_to(writer, first_forks, capfd):
    def make(dataset):
        return data.DataLoader(dataset, 4, num_workers=1, persistent_workers=True)

    own, dataset, wanted = make(LateOrder(writer)), LateOrder(writer), []
    for epoch in range(3):
        own.dataset.set_epoch(epoch)
        wanted += [number for batch in own for number in batch.tolist()]
    assert Run().train(lambda: as_batch_function(make(dataset)), 6).rows() == wanted
    assert dataset.order[-1] == 0 and unsharing.most_copied_bytes() < 70 << 20
    assert not capfd.readouterr().err


def filled_by_the_kernel():
    cache = torch.zeros(24 << 20, dtype=torch.int8).share_memory_().numpy()

    def numbers(*_):
        with contextlib.suppress(OSError), open(__file__, "rb", buffering=0) as file:
            file.readinto(cache[:1])
        yield int(cache[0])

    return Stream(numbers).first()


def test_a_file_may_be_read_into_a_shared_cache():
    assert filled_by_the_kernel() == ord('"')


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The kernel's write fails with no signal.")
def test_so_it_may_if_that_is_too_large_to_copy(first_forks):
    assert filled_by_the_kernel() == ord('"')


def test_a_fork_on_loan_copies_all(first_forks):
    order = torch.zeros(24 << 20, dtype=torch.int8).share_memory_()
    assert list(on_loan(None, lambda: (int(order[:1].add_(1)) for _ in "ab"))) == [1, 2] and not order[0]


def test_killed_workers_leave_no_files(monkeypatch, request):
    folder = Path(tempfile.mkdtemp())  # A socket's path has to be short.
    request.addfinalizer(lambda: shutil.rmtree(folder, ignore_errors=True))
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.delitem(multiprocessing.current_process()._config, "tempdir", raising=False)
    assert Run().train(lambda: as_batch_function(data.DataLoader(range(8), 8, num_workers=1)), 1).rows() == [*range(8)]
    assert not list(folder.glob("pymp*"))


def test_a_record_does_not_wait_behind_a_stuck_one():
    def numbers(*_):
        yield from range(8)
        select.select([], [], [])

    assert Run().train(lambda: Feed(Stream(numbers), batch_size=4), 2).rows() == [*range(8)]


@pytest.mark.parametrize("shapes", [[(3,), ()], [(), (2, 0), (2, 2)], [(), (3,), ()], [()]])
@pytest.mark.parametrize("dtype", ["?", "<i8", ">f4", "c8", "S3"])
def test_rows_have_the_hashes_that_commits_hold(shapes, dtype):
    batch, wanted = [np.random.default_rng(0).integers(3, size=(*x, 5)).astype(dtype).T for x in shapes], [7]
    for row in range(5):
        wanted.append(hash_record([column[row] for column in batch], wanted[-1]))
    assert digests_of_rows(batch, 7) == wanted[1:]
