"""`meshcut train` with data loaders that reuse buffers, block or crash."""

import signal

import pytest

from tests.runtime.commands import JOB, Command, eventually, train

pytestmark = pytest.mark.processes


def train_on(run_dir, trouble: str, *arguments, steps: int = 10) -> Command:
    job = JOB.with_name("troubled_input_job.py")
    return train(run_dir, "--set", f"trouble={trouble}", *arguments, job=job, mesh="data=2", steps=steps)


def test_a_loader_may_use_one_buffer_for_training_and_evaluation(tmp_path):
    with train_on(tmp_path, "none", "--eval-every", 2, steps=4) as run:
        run.result()
        assert [event["metrics"]["trained_on"] for event in run.events("step")] == [0, 1, 2, 3]
        assert [event["metrics"]["evaluated_on"] for event in run.events("eval")] == [1002, 1004]


def test_a_signal_commits_the_finished_steps_while_a_batch_is_stalled(tmp_path):
    with train_on(tmp_path, "stalls", "--commit-every", 100) as run:
        eventually(lambda: len(run.events("step")) == 5)
        run.process.terminate()
        assert run.result(exit_code=128 + signal.SIGTERM)["committed_step"] == 5


def test_a_batch_that_crashes_its_process_ends_the_run_with_the_finished_steps_committed(tmp_path):
    with train_on(tmp_path, "crashes", "--commit-every", 100) as run:
        message = run.refusal(exit_code=1)
        assert "batch of step 6" in message and "SIGSEGV" in message
        assert [event["step"] for event in run.events("commit")] == [5]


def test_a_batch_that_holds_the_interpreter_lock_only_delays_its_step(tmp_path):
    with train_on(tmp_path, "holds_the_interpreter_lock") as run:
        assert run.result()["committed_step"] == 10
        assert not run.events("abort")
