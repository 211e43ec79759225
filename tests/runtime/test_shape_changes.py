"""Jobs whose batch size or length follows a schedule, through the real commands."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import jax
import numpy as np
import pytest

from meshcut import commits
from tests.runtime import scheduled_job
from tests.runtime.commands import eventually, files_of, train

JOB = Path(scheduled_job.__file__)


@pytest.fixture
def corpus(tmp_path) -> str:
    np.save(tmp_path / "tokens.npy", np.arange(scheduled_job.TOKENS + 1, dtype=np.uint16))
    return str(tmp_path / "tokens.npy")


def figures(*arguments) -> dict:
    command = [sys.executable, "-m", "meshcut.cli", *map(str, arguments), "--mesh", "data=2", "--json"]
    return json.loads(subprocess.check_output(command, text=True).splitlines()[-1])


def test_a_run_recovers_and_resumes_across_changes_and_sees_no_token_twice(tmp_path, corpus):
    def start(name: str, steps: int, *flags):
        return train(tmp_path / name, "--set", f"corpus={corpus}", *flags, steps=steps, mesh="data=2", job=JOB)

    with start("undisturbed", 18) as run:
        undisturbed = run.result()
        assert [event["metrics"]["tokens"] for event in run.events("step")] == [32] * 6 + [48] * 4 + [64] * 4 + [32] * 4
        assert [event["step"] for event in run.events("shapes")] == [6, 10, 14]
        assert not run.events("abort") and not run.events("resized")
    job = scheduled_job.build({"data": 1}, corpus)
    state = job.init(jax.random.key(0))
    for number in range(18):
        state, _ = jax.jit(job.step)(state, jax.tree.map(np.asarray, job.batch(number)))
    with commits.read_saved(tmp_path / "undisturbed") as saved:
        np.testing.assert_allclose(saved.read_whole("embed"), state["embed"], atol=1e-5)
        assert np.array_equal(saved.read_whole("seen"), state["seen"]) and state["seen"].max() == 1

    with start("run", 6, "--set", "phases=3") as run:  # It ends at a change, and the last change is added later.
        run.result()
    with start("run", 18, "--set", f"hurry={tmp_path / 'hurry'}", "--commit-every", 100) as run:
        eventually(lambda: any(event["step"] == 12 for event in run.events("step")))
        os.kill(run.pid("worker_started", rank=1), signal.SIGKILL)
        run.await_event("abort")
        (tmp_path / "hurry").touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
    before = files_of(tmp_path / "run")
    with start("run", 20, "--set", "phases=3") as run:
        assert "not those that step 18 has had" in run.refusal()
    with start("run", 20, "--set", "first_change=5") as run:
        assert "not those that step 6 has had" in run.refusal()
    assert files_of(tmp_path / "run") == before


def test_plan_and_check_cover_every_shape_and_a_late_one_that_does_not_fit_is_refused(tmp_path, corpus):
    planned = figures("plan", JOB, "--set", f"corpus={corpus}")
    assert [each["step"] for each in planned["shapes"]] == list(scheduled_job.SHAPES)
    assert planned["peak_bytes"] == max(each["peak_bytes"] for each in planned["shapes"])
    assert (
        figures("check", JOB, "--set", f"corpus={corpus}", "--no-force-rewrites")["plan_hash"] == planned["plan_hash"]
    )

    (late := tmp_path / "late.py").write_text(JOB.read_text().replace("14: (4, 8)", "14: (4_000_000, 8)"))
    with train(tmp_path / "run", "--set", f"corpus={corpus}", "--memory", "30MB", mesh="data=2", job=late) as run:
        assert "With the shapes of batch(14)" in run.refusal(3)
    assert not (tmp_path / "run").exists()


def test_a_pytorch_job_changes_its_batch_size_on_the_jax_engine(tmp_path):
    job = JOB.with_name("scheduled_torch_job.py")
    figures("check", job, "--steps", 2, "--no-force-rewrites")
    with train(tmp_path / "run", "--engine", "jax", steps=4, mesh="data=2", job=job) as run:
        run.result()
        taken = [(event["metrics"]["first"], event["metrics"]["last"]) for event in run.events("step")]
    assert taken == [(0, 1), (2, 3), (4, 9), (10, 15)]
