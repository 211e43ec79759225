"""A later command keeps what the user means it to keep, and changes no backup."""

import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from meshcut.commits import locks
from meshcut.report.status import run_status
from meshcut.runtime.history.events import append_lines, encode_event, read_events
from tests.commits.test_reuse import LAYERS, Run


@pytest.mark.parametrize("older", [0, 2])
def test_keep_every_also_keeps_the_multiples_that_were_committed_before_it_was_given(tmp_path, older):
    run = Run(tmp_path)
    for _ in range(7):
        run.commit(keep=None)
    run.resume()
    for _ in range(6):
        run.commit(*LAYERS, keep=1, older=older, keep_every=3)
    run.commit(*LAYERS, keep=1)
    assert [commit.step for commit in run.log.commits] == [3, 6, 9, 12, 14]
    run.resume(back_to_step=6)
    run.shards.collect(run.log.retained)
    run.commit(*LAYERS, keep=1)
    assert run.steps_on_disk == [1, 3, 6, 7]
    for step in (3, 6):
        run.check_step(step)


def test_a_backup_of_hard_links_shares_neither_the_lock_nor_the_history(tmp_path):
    with locks.lock_run(run_dir := tmp_path / "run"):
        append_lines(run_dir, encode_event("step", {"step": 1}))
    backup = shutil.copytree(run_dir, tmp_path / "backup", copy_function=os.link)
    with locks.lock_run(run_dir):
        append_lines(run_dir, encode_event("step", {"step": 2}))
        assert locks.is_live(run_dir) and not locks.is_live(backup)
    assert [len(read_events(each)) for each in (run_dir, backup)] == [2, 1]


def test_status_shows_no_step_that_was_given_up(tmp_path):
    run = Run(tmp_path)
    for step in (1, 2, 3):
        run.commit(keep=None)
        append_lines(tmp_path, encode_event("step", {"step": step, "metrics": {"loss": step}}))
    run.resume(back_to_step=2)
    append_lines(tmp_path, encode_event("resume", {"step": 2}))
    assert (run_status(tmp_path).step, run_status(tmp_path).metrics) == (2, None)
    append_lines(tmp_path, encode_event("step", {"step": 3, "metrics": {"loss": 4}}))
    assert (run_status(tmp_path).step, run_status(tmp_path).metrics) == (3, {"loss": 4})


def test_a_lock_on_a_disk_that_has_been_remounted_is_given_up_quietly(tmp_path, monkeypatch):
    def close(file, close=os.close):
        close(file)
        raise OSError(errno.ENOTCONN, os.strerror(errno.ENOTCONN))

    with monkeypatch.context() as patch, locks.lock_run(tmp_path):
        pin = locks.SavePin(tmp_path)
        patch.setattr(locks, "os", SimpleNamespace(close=close))
        pin.close()
    assert not pin.holds and not locks.is_live(tmp_path)
