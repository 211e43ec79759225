"""A resume that leaves out a flag goes on as the run was started."""

import time

import numpy as np
import pytest
import safetensors.numpy

from meshcut import commits
from meshcut.hardware.target import Link, Target
from meshcut.runtime.launch.prepare import prepare_run
from meshcut.runtime.launch.request import Cluster, Training
from meshcut.runtime.launch.run_record import record_run
from tests.runtime.commands import JOB, STEPS, eventually, train
from tests.runtime.test_wrong_directory import Machines

pytestmark = pytest.mark.processes


def test_a_resume_keeps_saving_and_evaluating_as_before_until_it_is_told_otherwise(tmp_path):
    def kept_after(steps: int, *arguments) -> list[int]:
        with train(tmp_path, *arguments, mesh="data=1,model=1", steps=steps) as run:
            run.result()
            evaluated[:] = [event["step"] for event in run.events("eval")]
        return [commit.step for commit in commits.open_log(tmp_path).commits]

    evaluated: list[int] = []
    assert kept_after(6, "--keep", 0, "--commit-every", 2, "--eval-every", 3) == [2, 4, 6]
    assert kept_after(10) == [2, 4, 6, 8, 10]
    assert evaluated == [3, 6, 9, 10]
    assert kept_after(13, "--keep", 3, "--commit-every", "auto", "--eval-every", "never") == [8, 10, 13]
    assert evaluated == [3, 6, 9, 10]


def test_only_a_resume_for_other_machines_is_told_that_the_plan_was_not_made_for_them(tmp_path):
    def notes_for(workers_per_machine: int) -> list[str]:
        notes: list[str] = []
        # Bytes decide on these links, so that the planner clearly prefers "data" inside machines, and records that.
        options = {"target": Target(workers_per_machine, between=Link(1e5, 0))}
        training = Training(JOB, {"data": 2, "model": 2}, 1, tmp_path, compiler_options=options)
        record_run(training, Cluster(), prepare_run(training, Cluster(), training.job_source, notes.append))
        return [note for note in notes if "keeps the plan" in note]

    assert not notes_for(2) and commits.open_log(tmp_path).run.target.inner_axis
    assert not notes_for(2)
    assert notes_for(4)


def test_a_run_that_ended_before_its_first_commit_still_starts_from_its_weights(tmp_path):
    weights = np.arange(500, dtype=np.float32).reshape(10, 50)
    safetensors.numpy.save_file({"weights/up": weights}, tmp_path / "up.safetensors")
    job = "--set", "rate=0", "--set", f"hurry={tmp_path / 'hurry'}"
    first_flags = "--init-from", tmp_path / "up.safetensors", "--commit-every", 100_000
    with train(tmp_path / "run", *job, *first_flags, mesh="data=1,model=1") as run:
        run.await_event("step")
    with train(tmp_path / "run", *job, mesh="data=1,model=1", steps=1) as run:
        run.result()
    with commits.read_saved(tmp_path / "run") as reader:
        np.testing.assert_array_equal(reader.read_whole("weights/up"), weights)


def test_a_leader_ships_the_program_under_the_policy_in_the_log(tmp_path, slowly, hurry, undisturbed):
    with Machines(tmp_path, coordinators=2) as machines:
        stale, _ = machines.train(tmp_path / "run", *slowly), machines.agent(tmp_path / "run")
        stale.await_event("commit")
        later = machines.train(tmp_path / "run", *slowly, "--eval-every", 100, "--keep", 0, index=1)
        eventually(lambda: len(later.events("coordinator_started")) == 2)
        later.kill_all()
        first = stale.await_event("commit", time.time())["step"]
        hurry.touch()
        assert stale.result()["state_digest"] == undisturbed["state_digest"]
        assert stale.events("eval")[-1]["step"] == STEPS
    assert first in [commit.step for commit in commits.open_log(tmp_path / "run").commits]
