"""Replays and evaluations of a run that has been resumed with changes, or that goes on meanwhile."""

import contextlib

import pytest
from safetensors.numpy import load_file

import meshcut
from meshcut import commits
from meshcut.runtime.launch.inspecting.evaluating import evaluate
from meshcut.runtime.launch.inspecting.replaying import Replay
from meshcut.runtime.launch.inspecting.scratch import Subject

pytestmark = pytest.mark.processes

JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut

def build(mesh, rate="1"):
    step = lambda w, x: (w + int(rate) * x, {})
    evaluate = lambda w, x: jax.debug.print("{}", x) or {"w": w[0], "rate": int(rate) * x}
    ones = lambda n: np.float32(1)
    return meshcut.Job(mesh, lambda key: jnp.zeros(2), ones, step, evaluate=evaluate, eval_batch=ones)
"""


@pytest.fixture
def subject(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB)
    return Subject(job, tmp_path / "run")


def train(subject, steps, workers=1, **flags):
    meshcut.train(subject.job, mesh={"data": workers}, steps=steps, run_dir=subject.run_dir, observers=[], **flags)


def test_a_step_has_the_settings_and_the_mesh_that_it_had_then(subject):
    train(subject, 3, keep=1, keep_every=2)
    train(subject, 4, workers=2, settings={"rate": "10"}, allow_changes=frozenset({"program", "mesh"}))
    assert [commit.step for commit in subject.log.commits] == [2, 4]
    assert [subject.run_of(step).schema.mesh.size for step in range(6)] == [1, 1, 1, 1, 2, 2]
    assert Replay(subject, print).run(2).passed
    evaluated = evaluate(subject, 2, (events := []).append)
    assert [event["step"] for event in events if event["event"] == "print"] == [2]
    assert (evaluated.metrics, evaluated.mesh) == ({"w": 2, "rate": 1}, {"data": 1})
    with pytest.raises(meshcut.BadInput, match="resumed with another program within steps 3 to 4"):
        Replay(subject, print).run(4)


def test_a_replay_across_a_change_of_mesh_runs_and_explains_what_differs(subject, monkeypatch):
    train(subject, 3, keep=1, keep_every=2)
    train(subject, 4, workers=2, allow_changes=frozenset({"mesh"}))
    subject.job.write_text(JOB.replace("w + int", "w - int"))
    monkeypatch.setattr(f"{Replay.__module__}.numerics_differences", lambda _: ["other kernels"])
    message = Replay(subject, print).run(4).message
    assert "resumed with changes within these steps" in message and "other kernels" in message


def test_steps_before_a_rollback_keep_their_own_settings(subject):
    train(subject, 4, commit_every=2)
    train(subject, 5, from_step=2, keep=1, settings={"rate": "10"}, allow_changes=frozenset({"program"}))
    assert [subject.run_of(step).invocation.settings.get("rate") for step in range(1, 5)] == [None, None, "10", "10"]


def test_saved_values_of_an_edited_job_do_not_pass_for_the_runs(subject, tmp_path):
    job = JOB.replace("x, {})", 'x, {"w": checkpoint_name(w, "w")})') + "from jax.ad_checkpoint import checkpoint_name"
    subject.job.write_text(job)
    train(subject, 3)
    options = {"run_dir": subject.run_dir, "step": 3, "save": ["w"], "out": tmp_path / "out.safetensors"}
    assert meshcut.replay(subject.job, **options).passed
    subject.job.write_text(job.replace("w + int", "w + 2 * int"))
    assert not meshcut.replay(subject.job, **options).passed


SCHEDULED = """
import jax.numpy as jnp, numpy as np, meshcut
from jax.ad_checkpoint import checkpoint_name

def build(mesh):
    step = lambda w, x: (w + checkpoint_name(w + x, "hidden").sum(), {})
    batch = meshcut.data.Schedule({0: lambda n: np.ones(2, "f4"), 3: lambda n: np.ones(4, "f4")})
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, step)
"""


def test_values_are_saved_in_the_shapes_of_their_own_step(subject, tmp_path):
    subject.job.write_text(SCHEDULED)
    train(subject, 5, keep=1, keep_every=2)
    for step, expected in (2, [3] * 2), (4, [27] * 4), (5, [135] * 4):
        meshcut.replay(subject.job, run_dir=subject.run_dir, step=step, save=["hidden"], out=tmp_path / "out")
        assert load_file(tmp_path / "out")["hidden"].tolist() == expected


def test_a_fork_has_no_step_0_to_evaluate(subject, tmp_path):
    train(subject, 1, seed=3)
    train(fork := Subject(subject.job, tmp_path / "fork"), 2, fork_from=subject.run_dir)
    with pytest.raises(meshcut.BadInput, match="Evaluate step 0 there"):
        evaluate(fork, 0, print)


def test_a_commit_may_be_retired_once_it_has_been_chosen(subject, monkeypatch):
    @contextlib.contextmanager
    def reading_while_training(self, step):
        monkeypatch.setattr(Subject, "reading", reading)
        with self.reading(step) as reader:
            train(subject, 3, keep=1)
            yield reader

    train(subject, 2, commit_every=1, keep=2)
    replay, reading = Replay(subject, print), Subject.reading
    monkeypatch.setattr(Subject, "reading", reading_while_training)
    assert evaluate(subject, None, print).metrics["w"] == 2
    assert [commit.step for commit in commits.open_log(subject.run_dir).commits] == [3]
    replayed = replay.run()
    assert (replayed.passed, replayed.from_step, replayed.step) == (True, 0, 2)


def test_a_metric_that_was_nan_only_in_an_earlier_step_is_traced_to_its_line(subject):
    subject.job.write_text(JOB.replace("x, {})", 'x, {"root": jnp.sqrt(abs(w[0] - 1) - 0.5)})'))
    train(subject, 4, commit_every=4)
    replayed = Replay(subject, print).run()
    assert (replayed.passed, replayed.step) == (False, 2) and "job.py:5" in replayed.message
