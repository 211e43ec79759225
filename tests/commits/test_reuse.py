"""Saves that leave out what has not changed. tests/simulation puts them through the faults of a whole run."""

import errno
import random

import numpy as np
import pytest
import xxhash

from meshcut.commits import Damaged, Save, SaveFailed, Schema, locks, open_log, read_saved, storage_of
from meshcut.commits.log.retention import MAX_BASES
from meshcut.commits.records import bases_of
from meshcut.commits.shards import reuse
from meshcut.sharding import Mesh
from tests.commits.support import blocks_of, flip_byte, leaf, run_of, start_run, state_at

LAYERS = [f"layer{index}" for index in range(7)]


def schema_on(**axes):
    mesh = Mesh.of(axes)
    layers = [leaf(mesh, name, (130, 401), "float32", None, "model") for name in LAYERS]
    return Schema.of(mesh, [*layers, leaf(mesh, "adapter", (9,), "float32", "model")])


class Run:
    """A leader and its workers, with a record of the state at each commit."""

    def __init__(self, run_dir):
        self.dir, self.shards, self.schema = run_dir, storage_of(run_dir).shards(), schema_on(model=2)
        self.state, self.states, self.damage = state_at(self.schema, 0), {}, []
        self.log = start_run(run_dir, self.schema)
        self.resume()

    def resume(self, schema=None, back_to_step=None):
        self.log, self.schema = open_log(self.dir), schema or self.schema
        self.log.begin_generation("leader")
        self.log.record_run(run_of(self.schema), back_to_step)
        self.log.roll_back()
        resumed = self.log.checkpoint()
        self.step = resumed.commit.step if resumed else 0
        self.state = self.states.get(self.step, self.state)
        hooks = lambda save: save == self.log.retained.new_base, lambda save, _: self.damage.append(save.step)
        ranks = range(self.schema.mesh.size)
        self.writers = [reuse.ShardWriter(self.shards, self.schema, rank, resumed, *hooks) for rank in ranks]

    def write(self):
        save = Save(self.log.generation, self.step)
        return [writer.write(save, blocks_of(self.schema, self.state, writer.rank)) for writer in self.writers]

    def train(self, *layers):
        """Flips one bit in the adapter and in each rank's part of these layers, so a second time changes them back."""
        self.step, self.state = self.step + 1, dict(self.state)
        for name in ("adapter", *layers):
            self.state[name] = self.state[name].copy()
            self.state[name].reshape(-1).view(np.uint32)[[0, -1]] ^= 1 << 31

    def commit(self, *layers, keep=2, **retention):
        """Trains and commits a step, and returns the steps of its bases."""
        self.train(*layers)
        checksums, reused = zip(*self.write(), strict=True)
        bases = bases_of(sum(reused, ()), len(checksums))
        self.log.commit(self.step, checksums, keep, bases=bases, **retention)
        self.states[self.step] = self.state
        self.shards.collect(self.log.retained)
        return [base.step for base in bases]

    def check(self, reader):
        for name, expected in self.states[reader.commit.step].items():
            assert reader.read_whole(name).tobytes() == expected.tobytes(), name

    def check_step(self, step=None):
        with read_saved(self.dir, step) as reader:
            self.check(reader)

    def file(self, step, rank=0):
        return self.shards.path(next(save for save in self.shards.saves() if save.step == step), rank)

    @property
    def steps_on_disk(self):
        return [save.step for save in self.shards.saves()]


@pytest.fixture
def run(tmp_path):
    return Run(tmp_path)


def test_frozen_leaves_are_written_once_even_across_a_resume_and_go_with_their_last_user(run):
    assert [run.commit() for _ in range(3)] == [[], [1], [1]]
    run.resume()
    assert run.commit() == [1] and run.file(4).stat().st_size < 1000 and run.steps_on_disk == [1, 3, 4]
    run.check_step()
    run.resume(schema_on(data=2, model=3))
    assert run.commit() == [] and run.steps_on_disk == [1, 4, 5]
    run.check_step(4)
    assert run.commit() == [5] and run.steps_on_disk == [5, 6]
    run.check_step()


@pytest.mark.parametrize("seed", range(6))
def test_every_kept_commit_stays_whole_and_nothing_else_stays(run, seed):
    rng = random.Random(seed)
    for _ in range(6):
        retention = {"keep": rng.choice((1, 2, 3, None)), "older": rng.choice((0, 2)), "keep_every": rng.choice((0, 7))}
        for _ in range(rng.randint(1, 7)):
            if rng.random() < 0.15:  # This save fails on another machine.
                run.train(*rng.sample(LAYERS, 3))
                run.write()
                run.shards.discard(Save(run.log.generation, run.step))
            run.commit(*rng.sample(LAYERS, rng.choice((0, 0, 1, 2, 5, 7))), **retention)
        if rng.random() < 0.3:
            run.log.retire_older()
        run.resume(back_to_step=rng.choice((None, rng.choice(run.log.commits).step)))
        run.shards.collect(run.log.retained)
        for commit in run.log.commits:
            run.check_step(commit.step)
    run.commit(keep=1)
    assert set(run.shards.saves()) == {save for commit in run.log.commits for save in commit.saves}
    assert not run.damage


def test_layers_that_are_frozen_one_by_one_take_the_room_of_only_one_more_save(run):
    sizes = []
    for frozen in range(len(LAYERS) + 1):
        run.commit(*LAYERS[frozen:], keep=1)
        sizes.append(sum(path.stat().st_size for path in run.dir.rglob("*.safetensors")))
        run.check_step()
    assert sizes[0] < max(sizes) <= 2.01 * sizes[0]


def test_layers_that_change_one_by_one_give_a_commit_only_a_few_bases(run):
    counts = [len(run.commit(layer)) for layer in LAYERS]
    assert counts == [min(count, MAX_BASES) for count in range(len(LAYERS))]
    run.check_step()


def test_a_running_export_keeps_the_bases_of_its_commit(run):
    locks.allow_pins(run.dir)
    run.commit()
    run.commit()
    with read_saved(run.dir) as reader:
        for _ in range(3):
            run.commit(*LAYERS, keep=1)
        assert run.steps_on_disk == [1, 2, 5]
        run.check(reader)


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("damage", [lambda path: flip_byte(path, 5000), lambda path: flip_byte(path, 20), "unlink"])
def test_damage_to_a_base_is_reported_and_spoils_no_later_commit(run, damage, is_resumed):
    run.commit()
    run.commit()
    if is_resumed:
        run.resume()
    run.file(1).unlink() if damage == "unlink" else damage(run.file(1))
    with pytest.raises(Damaged, match="step-000000001"):
        run.check_step()
    assert [run.commit(), run.commit()] == [[1], [3, 1]] and run.damage == [1]
    run.check_step(3)
    run.check_step(4)


def test_decay_is_found_by_the_next_save(run, monkeypatch):
    monkeypatch.setattr(run.shards.store, "version", lambda _: "the same")
    for _ in range(12):
        run.commit()
    flip_byte(run.file(1), 5000)
    run.commit()
    assert run.damage == [1]
    run.check_step()


def test_a_change_is_saved_even_if_the_files_checksums_miss_it(run, monkeypatch):
    monkeypatch.setattr(xxhash, "xxh3_64_hexdigest", lambda _: "0" * 16)
    run = Run(run.dir / "blind")
    run.commit()
    run.resume()
    assert run.commit("layer3") == [1]
    run.check_step()


def test_a_save_waits_only_for_a_commit_that_can_help_and_not_as_work_on_the_store(run, monkeypatch):
    calls, patiently = [], run.shards.patiently
    monkeypatch.setattr(run.shards, "patiently", lambda work: calls.append("store") or patiently(work))
    writer = reuse.ShardWriter(run.shards, run.schema, 0, None, lambda _: calls.append("wait") or True, print)
    run.writers = [writer]
    for layers, first_call in (LAYERS, "store"), (LAYERS, "store"), ((), "wait"):
        calls.clear()
        run.train(*layers)
        run.write()
        assert calls[0] == first_call and "wait" not in calls[1:]


def test_another_try_at_a_save_does_without_a_base_whose_only_copy_is_lost(run):
    run.commit()
    run.train()
    first = run.write()
    run.file(1).unlink()
    assert [each.reused for each in run.write()] == [(), first[1].reused] and run.damage == [1]


def test_a_replaced_worker_does_not_call_a_collected_base_damaged(run):
    run.commit()
    run.commit()
    stale, save, blocks = run.writers[0], Save(run.log.generation, 3), blocks_of(run.schema, run.state, 0)
    run.resume()
    assert run.commit(*LAYERS, keep=1) == [] and run.steps_on_disk == [3]
    stale.write(save, blocks)
    assert run.damage == []


@pytest.mark.parametrize("has_other_copies", [True, False])
def test_another_try_at_a_save_writes_the_same_bytes(run, monkeypatch, has_other_copies):
    run.shards.is_shared = not has_other_copies
    run.commit()
    run.train()
    first = run.write()
    if has_other_copies:
        run.file(1).unlink()
    with monkeypatch.context() as patch, pytest.raises(SaveFailed):
        patch.setattr(run.shards.store, "put", lambda *_: open(run.dir))  # noqa: SIM115
        run.write()
    assert run.write() == first


def test_the_log_refuses_a_base_that_the_latest_commit_does_not_use(run):
    run.commit()
    first = run.log.latest
    run.commit(*LAYERS)
    with pytest.raises(ValueError, match="uses a file that the latest commit does not"):
        run.log.commit(3, first.by_rank, bases=(first,))


@pytest.mark.parametrize(("errors", "damage"), [(2, []), (100, [1])])
def test_a_base_that_stays_unreadable_is_reported(run, monkeypatch, errors, damage):
    run.commit()
    read_into, left = run.shards.store.read_into, iter(range(1, errors + 1))

    def failing(name, *arguments):
        if str(run.file(1)).endswith(name) and next(left, 0):
            raise OSError(errno.EIO, "Input/output error")
        return read_into(name, *arguments)

    monkeypatch.setattr(run.shards.store, "read_into", failing)
    run.commit()
    assert run.damage == damage
    run.check_step()
