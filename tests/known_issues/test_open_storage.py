"""Shows the open bugs of storage that is copied, put back or badly spread. docs/limits.md describes each."""

import os
import shutil

import pytest

import meshcut
from meshcut.checkpoint import locks
from meshcut.errors import BadInput
from meshcut.runtime.telemetry.events import append_lines, encode_event, read_events
from tests.checkpoint.test_losses import JOB
from tests.deploy.test_placement import sites
from tests.runtime.commands import train

pytestmark = pytest.mark.processes


def train_until(steps, folder):
    (job := folder / "job.py").write_text(JOB)
    with train(folder / "run", job=job, mesh="data=1", steps=steps) as run:
        run.result()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only the leader's cache knows of later commits.")
def test_another_machine_notices_a_directory_that_is_put_back(tmp_path, monkeypatch):
    train_until(2, tmp_path)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    train_until(4, tmp_path)
    shutil.rmtree(tmp_path / "run")
    (tmp_path / "backup").rename(tmp_path / "run")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "other cache"))
    with pytest.warns(UserWarning, match="has committed step 4"):
        meshcut.export(tmp_path / "run", tmp_path / "out.safetensors")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It is only warned of.")
def test_a_log_that_one_failure_domain_would_take_is_refused():
    with pytest.raises(BadInput):
        sites("abcd", racks="1122").choose(True, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A file that is in use keeps its inode.")
def test_hard_links_to_a_running_run_share_nothing(tmp_path):
    with locks.lock_run(run_dir := tmp_path / "run"):
        append_lines(run_dir, encode_event("step", {"step": 1}))
        backup = shutil.copytree(run_dir, tmp_path / "backup", copy_function=os.link)
        append_lines(run_dir, encode_event("step", {"step": 2}))
        assert len(read_events(backup)) == 1 and not locks.is_live(backup)
