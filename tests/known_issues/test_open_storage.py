"""Shows the open bugs of storage that is copied. docs/limits.md describes each."""

import os
import shutil

import pytest

from meshcut.commits import locks
from meshcut.runtime.history.events import append_lines, encode_event, read_events

pytestmark = pytest.mark.processes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A file that is in use keeps its inode.")
def test_hard_links_to_a_running_run_share_nothing(tmp_path):
    with locks.lock_run(run_dir := tmp_path / "run"):
        append_lines(run_dir, encode_event("step", {"step": 1}))
        backup = shutil.copytree(run_dir, tmp_path / "backup", copy_function=os.link)
        append_lines(run_dir, encode_event("step", {"step": 2}))
        assert len(read_events(backup)) == 1 and not locks.is_live(backup)
