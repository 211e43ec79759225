"""Which commits a run keeps: the recent ones, a few older ones at growing ages, and every Kth step."""

import errno
import itertools
from unittest import mock

import pytest

from meshcut.commits import Disk, Save, open_log, read_saved
from meshcut.commits.log.retention import OLDER_COMMITS, RECENT_COMMITS, thin
from meshcut.errors import BadInput
from tests.commits.support import assert_holds_step, small_schema, write_step
from tests.commits.test_log import entry_path, run_with_steps
from tests.runtime.commands import train

SCHEMA = small_schema()


def kept_after(commits: int, apart: int = 1) -> list[int]:
    older = ()
    for number in range(RECENT_COMMITS + 1, commits + 1):
        retired, recent, latest = (Save(1, (number - age) * apart) for age in (2, 1, 0))
        older = thin([*older, (number, retired)], OLDER_COMMITS, recent, latest)
    return [save.step for _, save in older]


@pytest.mark.parametrize("commits", [30, 100, 777, 10_000, 54_321])
@pytest.mark.parametrize("apart", [1, 250])
def test_the_older_commits_cover_all_ages_however_long_the_run_is(commits, apart):
    ages = [commits - step // apart for step in reversed(kept_after(commits, apart))]
    assert len(ages) == OLDER_COMMITS
    assert max(after / before for before, after in itertools.pairwise([1, *ages, commits])) < commits**0.45


class Saving:
    def __init__(self, run_dir) -> None:
        self.run_dir = run_dir
        self.log, self.shards = run_with_steps(run_dir, 0, keep=2)

    def commit(self, steps, keep=2, **policy) -> list[int]:
        """Returns the kept steps, each of which is on disk and can be read, while no other is on disk."""
        for step in steps:
            checksums = write_step(self.shards, SCHEMA, Save(self.log.generation, step))
            self.log.commit(step, checksums, keep, **policy)
            self.shards.collect(self.log.retained)
        commits = open_log(self.run_dir).commits
        assert self.shards.saves() == [commit.save for commit in commits]
        for commit in commits:
            with read_saved(self.run_dir, commit.step) as reader:
                assert_holds_step(reader)
        return [commit.step for commit in commits]

    def go_back(self, step: int) -> None:
        self.log.begin_generation("leader", back_to_step=step)
        self.shards.collect(self.log.retained)


def test_older_commits_are_kept_until_a_number_is_given_and_can_be_gone_back_to(tmp_path):
    run = Saving(tmp_path)
    kept = run.commit(range(1, 41), older=4)
    assert kept == [*kept_after(40), 39, 40]
    assert run.commit([41], keep=None) == [*kept, 41]
    run.go_back(kept[1])
    assert run.commit([kept[1] + 1, kept[1] + 2], older=4) == [*kept[:2], kept[1] + 1, kept[1] + 2]
    assert run.commit([50], keep=2) == [kept[1] + 2, 50]


def test_every_kth_step_is_kept_whatever_later_commands_ask_for(tmp_path):
    run = Saving(tmp_path)
    assert run.commit(range(1, 13), keep=1, keep_every=5) == [5, 10, 12]
    run.log.begin_generation("another")
    assert run.commit(range(13, 22), keep=1, keep_every=7) == [5, 10, 14, 21]
    assert run.commit(range(22, 30), keep=1) == [5, 10, 14, 21, 29]
    with pytest.raises(BadInput, match="29, 21, 14, 10, 5"):
        run.go_back(15)
    run.go_back(10)
    assert run.commit([14, 15, 16], keep=1, keep_every=5) == [5, 10, 15, 16]
    run.go_back(0)
    assert run.commit([5, 6], keep=1) == [6]


def test_an_entry_does_not_grow_with_the_steps_that_are_kept_for_good(tmp_path):
    log, _ = run_with_steps(tmp_path, 0, keep=2)
    for step in range(1, 301):
        log.commit(step, [1] * SCHEMA.mesh.size, older=4, keep_every=2)
        if step % 10 == 0:
            log.begin_generation("leader")
    assert {*range(2, 301, 2)} < {commit.step for commit in log.commits}
    assert entry_path(tmp_path, log.extent.length - 1).stat().st_size < 1000


@pytest.mark.parametrize(("saves", "older"), [(4, 0), (5, 1), (7, 3), (20, 4)])
def test_older_commits_leave_room_for_two_open_saves(tmp_path, saves, older):
    log, _ = run_with_steps(tmp_path, 0, keep=2)
    for step in range(1, 20):
        log.commit(step, [1] * SCHEMA.mesh.size, older=4, room=saves - len(log.commits) - 1)
        assert len(log.commits) + 2 <= saves
    assert len(log.commits) == 2 + older


@pytest.mark.processes
@pytest.mark.needs("unshare", "mount", "mounts")
def test_a_disk_that_holds_four_saves_is_enough_for_the_default(tmp_path):
    (tmp_path / "job.py").write_text(
        "import jax.numpy as jnp, numpy as np, meshcut\n"
        "def build(mesh):\n"
        "    return meshcut.Job(mesh, lambda key: jnp.zeros(2**20), np.float32, lambda w, x: (w + x, {}))\n"
    )
    (shards := tmp_path / "run/shards").mkdir(parents=True)
    small = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=19m none "$0" && exec "$@"', str(shards)
    flags = {"job": tmp_path / "job.py", "mesh": "data=1", "steps": 3000, "prefix": small}
    with train(tmp_path / "run", "--commit-every", 300, **flags) as run:
        assert run.result()["committed_step"] == 3000 and not run.events("save_failed")


def test_an_older_commit_is_given_up_on_a_disk_with_no_free_block(tmp_path, monkeypatch):
    saving = Saving(tmp_path)
    assert len(saving.commit(range(1, 11), older=OLDER_COMMITS)) == RECENT_COMMITS + OLDER_COMMITS
    monkeypatch.setattr(Disk, "create", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    assert saving.log.retire_older()


@pytest.mark.parametrize("kept", [{"keep": None}, {"keep": 300}, {"keep": 2, "keep_every": 2}], ids=str)
def test_a_commit_costs_no_more_for_the_commits_that_are_kept(tmp_path, monkeypatch, kept):
    log, shards = run_with_steps(tmp_path, 0, keep=2)
    work, names, read_into = [], Disk.names, Disk.read_into
    monkeypatch.setattr(Disk, "sync", lambda *_: None)
    monkeypatch.setattr(Disk, "sync_directory", lambda *_: None)
    monkeypatch.setattr(Disk, "names", lambda *given: work.extend(found := names(*given)) or found)
    monkeypatch.setattr(Disk, "read_into", lambda *given: work.append(given[1]) or read_into(*given))

    def work_of(steps):
        work.clear()
        for step in steps:
            shards.put(Save(log.generation, step), 0, [b"shard"])
            log.commit(step, [1] * SCHEMA.mesh.size, **kept)
            shards.note_log_extent(log.extent)
            shards.collect(log.retained)
        return len(work)

    _, early, _, late = (work_of(steps) for steps in (range(1, 50), range(50, 150), range(150, 600), range(600, 700)))
    assert late < 1.5 * early
    assert shards.saves() == [commit.save for commit in log.commits]
    assert shards.log_extent() == log.extent
