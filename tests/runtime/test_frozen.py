"""Leaves that do not change, through the real commands."""

import os
import signal
import time
from pathlib import Path

from safetensors.numpy import load_file

from meshcut import commits
from tests.commits.support import flip_byte, meshcut
from tests.runtime import frozen_job
from tests.runtime.commands import train

JOB, STEPS = Path(frozen_job.__file__), 1000


def test_frozen_weights_are_written_once_through_a_kill_and_again_after_damage(tmp_path):
    run_dir, hurry = tmp_path / "run", tmp_path / "hurry"
    flags = "--commit-every=10", "--keep=2", f"--set=slow_until={hurry}"
    with train(run_dir, *flags, steps=STEPS, mesh="model=2", job=JOB) as run:
        run.await_event("commit")
        killed_at = time.time()
        os.kill(run.pid("worker_started", rank=1), signal.SIGKILL)
        run.await_recovery(killed_at)
        (base,) = commits.open_log(run_dir).latest.bases
        assert base.save == (run.events("leading")[0]["generation"], 10) and len(base.shards) == 2
        flip_byte(commits.Shards(run_dir).path(base.save, 0), 100_000)
        run.await_event("damaged")
        hurry.touch()
        assert run.result()["committed_step"] == STEPS and "may need that file" in run.errors
    assert sum(file.stat().st_size for file in run_dir.glob(f"shards/step-{STEPS:09}*/*")) < 10_000
    assert len(commits.Shards(run_dir).saves()) == 4
    meshcut("export", run_dir, tmp_path / "out")
    frozen_job.assert_is_state_after(STEPS, load_file(tmp_path / "out"))
