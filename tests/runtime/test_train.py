"""`meshcut train` on one machine, when nothing fails but the user."""

import os
import signal

import jax
import numpy as np
import psutil
import pytest
import safetensors.numpy

from meshcut import commits, runtime
from meshcut.errors import MeshcutError
from meshcut.job import JobSpec, load_job
from tests.runtime.commands import JOB, STEPS, eventually, files_of, is_gone, train
from tests.runtime.job import build

pytestmark = pytest.mark.processes


def saved(run_dir, name: str) -> np.ndarray:
    with commits.read_saved(run_dir) as reader:
        return reader.read_whole(name)


def test_training_from_python_matches_one_device_and_reports_as_promised(tmp_path):
    seen = []
    training = runtime.Training(JOB, {"data": 3, "model": 2}, 7, tmp_path, seed=5, commit_every=3, eval_every=4)
    result = runtime.train(training, observers=[seen.append])

    job = load_job(JobSpec(str(JOB)), training.mesh)
    state = job.init(jax.random.key(5))
    for step in range(7):
        state, metrics = jax.jit(job.step)(state, job.batch(step))
    np.testing.assert_allclose(saved(tmp_path, "weights/up"), state["weights"]["up"], atol=1e-5)
    np.testing.assert_array_equal(saved(tmp_path, "key"), jax.random.key_data(state["key"]))
    assert result.metrics["loss"] == pytest.approx(float(metrics["loss"]), rel=1e-4)

    def steps_of(name):
        return [event["step"] for event in seen if event["event"] == name]

    assert (steps_of("step"), steps_of("commit"), steps_of("abort")) == ([1, 2, 3, 4, 5, 6, 7], [3, 6, 7], [])
    assert [event["metrics"]["count"] for event in seen if event["event"] == "eval"] == [4, 7]
    assert seen[1:] == runtime.read_events(tmp_path)
    assert [save.step for save in commits.Shards(tmp_path).saves()] == [3, 6, 7]
    assert result.measured_sent_bytes == result.sent_bytes
    assert result.measured_process_bytes <= result.process_bytes


def test_a_job_that_has_no_file_trains_to_the_same_bits(tmp_path, undisturbed):
    mesh = {"data": 2, "model": 2}
    result = runtime.train(runtime.Training(build(mesh), mesh, STEPS, tmp_path, eval_every=100))
    assert result.state_digest == undisturbed["state_digest"]
    with pytest.raises(MeshcutError, match="no such shard"):
        runtime.train(runtime.Training(build(mesh, fails_at=str(STEPS + 1)), mesh, STEPS + 5, tmp_path))


def test_resuming_going_back_and_the_commit_interval_change_no_bit(tmp_path, undisturbed):
    with train(tmp_path, "--commit-every", 7, steps=30) as run:
        first = run.result()
    with train(tmp_path, "--from-step", 28, steps=30) as run:
        assert run.result()["state_digest"] == first["state_digest"]
    with train(tmp_path, "--workers-per-machine", 2) as run:  # The run keeps the links that it was planned for.
        result = run.result()
        assert [event["step"] for event in run.events("resume")] == [28, 30]
    assert (result["committed_step"], result["state_digest"]) == (STEPS, undisturbed["state_digest"])
    with train(tmp_path) as run:
        assert run.result()["state_digest"] == undisturbed["state_digest"]


def test_a_resume_that_does_not_match_is_refused_unless_asked_for(tmp_path):
    with train(tmp_path, steps=3) as run:
        run.result()
    before, weights = files_of(tmp_path), saved(tmp_path, "weights/up")
    for arguments, mesh, named in [
        (("--seed", 1), "data=2,model=2", "seed: was 0, is now 1"),
        (("--set", "rate=0"), "data=2,model=2", "--allow-change program"),
        ((), "data=3,model=1", "--allow-change mesh"),
    ]:
        with train(tmp_path, *arguments, mesh=mesh) as run:
            assert named in run.refusal()
    assert files_of(tmp_path) == before
    with train(tmp_path, "--set", "rate=0", "--allow-change", "program,mesh", mesh="data=3,model=1", steps=5) as run:
        run.result()
    assert saved(tmp_path, "count") == 5
    np.testing.assert_array_equal(saved(tmp_path, "weights/up"), weights)


def test_a_run_can_start_from_a_file_of_weights(tmp_path):
    weights = np.arange(500, dtype=np.float32).reshape(10, 50)
    safetensors.numpy.save_file({"up": weights}, tmp_path / "up.safetensors")
    with train(tmp_path / "run", "--init-from", f"weights={tmp_path / 'up.safetensors'}", steps=0) as run:
        assert run.result()["committed_step"] == 0
    np.testing.assert_array_equal(saved(tmp_path / "run", "weights/up"), weights)


def test_a_program_over_the_cap_starts_no_worker(tmp_path):
    with train(tmp_path / "run", "--memory", "1kB") as run:
        assert run.result(exit_code=3) == {"fits": False}
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_to_every_process_commits_and_exits(tmp_path, hurry, number):
    with train(tmp_path / "run", "--set", f"hurry={hurry}", "--commit-every", 100_000) as run:
        run.await_event("step")
        family = run.family()
        for process in family:
            process.send_signal(number)
        result = run.result(exit_code=128 + number)
        assert result["committed_step"] == run.events("step")[-1]["step"] == saved(run.run_dir, "count")
        assert not run.events("abort")
        assert all(map(is_gone, family))


def test_a_second_train_is_refused_and_nothing_outlives_a_killed_one(tmp_path, slowly, hurry, undisturbed):
    with train(tmp_path / "run", *slowly) as run:
        run.await_event("commit")
        with train(tmp_path / "run") as second:
            assert "in use" in second.refusal()
        family = run.family()
        os.kill(run.pid("worker_started", rank=1), signal.SIGSTOP)
        run.process.kill()
        eventually(lambda: all(map(is_gone, family)), patience_s=10)
    with train(tmp_path / "run") as run:
        assert run.result()["state_digest"] == undisturbed["state_digest"]


@pytest.mark.parametrize(
    ("setting", "message"), [("fails_at=13", "no such shard"), ("flat_at=13", "[7], not float32[14, 10]")]
)
def test_a_bad_batch_ends_the_run_with_the_work_before_it_committed(tmp_path, setting, message):
    with train(tmp_path, "--set", setting, "--commit-every", 10) as run:
        assert message in run.refusal(exit_code=1)
    assert saved(tmp_path, "count") == 13


def test_damaged_shards_are_named_and_going_back_is_explicit(tmp_path, undisturbed):
    with train(tmp_path, "--commit-every", 5, steps=10) as run:
        run.result()
    shards = commits.Shards(tmp_path)
    missing, corrupt = (shards.path(shards.saves()[-1], rank) for rank in (1, 2))
    missing.unlink()
    corrupt.write_bytes(corrupt.read_bytes()[:-4] + b"oops")
    with train(tmp_path) as run:
        message = run.refusal(exit_code=1)
        assert missing.name in message and corrupt.name in message
        assert run.events("step")[-1]["step"] == 10
    with train(tmp_path, "--from-step", 5) as run:
        assert run.result()["state_digest"] == undisturbed["state_digest"]


def test_a_command_that_has_gone_back_does_not_advise_doing_so_again(tmp_path):
    with train(tmp_path, "--set", "fails_at=2", "--from-step", 0) as run:
        assert "again without --from-step" in run.refusal(exit_code=1)


def test_the_system_limits_each_workers_memory(tmp_path, slowly):
    with train(tmp_path / "run", *slowly) as run:
        run.await_event("step")
        worker = psutil.Process(run.pid("worker_started", rank=0))
        limit_bytes, _ = worker.rlimit(psutil.RLIMIT_DATA)
        assert 0 < limit_bytes - worker.memory_info().data < 300 << 20


def test_equal_states_have_one_digest_however_they_are_laid_out(tmp_path):
    digests = set()
    for mesh in ("data=2,model=2", "data=1,model=3"):
        with train(tmp_path / mesh, mesh=mesh, steps=0) as run:
            digests.add(run.result()["state_digest"])
    assert len(digests) == 1


def test_a_slow_batch_does_not_hold_back_the_quick_ones_before_it(tmp_path):
    late = "--set", f"marker={tmp_path / 'marker'}", "--set", "late_at=5", "--set", "late_s=3600"
    with train(tmp_path / "run", *late, job=JOB.with_name("diverging_job.py")) as run:
        eventually(lambda: len(run.events("step")) == 4, patience_s=60)
