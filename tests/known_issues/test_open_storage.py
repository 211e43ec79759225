"""Shows the open bugs of storage that is copied. docs/limits.md describes each."""

import os
import shutil

import pytest

from meshcut.commits import locks
from meshcut.runtime.history.events import append_lines, encode_event, read_events
from tests.runtime.test_audit import Run

pytestmark = pytest.mark.processes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A file that is in use keeps its inode.")
def test_hard_links_to_a_running_run_share_nothing(tmp_path):
    with locks.lock_run(run_dir := tmp_path / "run"):
        append_lines(run_dir, encode_event("step", {"step": 1}))
        backup = shutil.copytree(run_dir, tmp_path / "backup", copy_function=os.link)
        append_lines(run_dir, encode_event("step", {"step": 2}))
        assert len(read_events(backup)) == 1 and not locks.is_live(backup)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A commit cannot keep its record without its shards.")
def test_a_second_resume_during_a_recheck_needs_no_more_room(tmp_path):
    (run := Run(tmp_path)).commit(100)
    for step in (110, 120):
        run.lead(run.request())
        run.commit(step)
    assert run.kept == [100, 120]
