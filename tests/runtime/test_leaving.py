"""Stops, drains, hand-overs and planned restarts lose no reported step, no evaluation and no commit."""

import contextlib
import os
import runpy
import signal

import jax.numpy as jnp
import numpy as np
import psutil
import pytest

import meshcut
from meshcut import commits, rpc
from tests.runtime.commands import Command, eventually, train
from tests.support.ports import free_ports

JOB = """
import time, jax.numpy as jnp, numpy as np, meshcut
from pathlib import Path

def build(mesh, change_at="0", evaluation_s="0"):
    def held_out(n):
        if Path("slow").exists():
            Path("began").touch(), time.sleep(float(evaluation_s))
        return np.ones(4, np.float32)

    def batch(n):
        while n == 20 and float(evaluation_s) and not Path("slow").exists():
            time.sleep(0.02)
        return np.ones(8 if 0 < int(change_at) <= n else 4, np.float32)

    init = lambda _: {"w": jnp.zeros(()), "frozen": jnp.arange(1_000_000)}
    step = lambda state, x: (state | {"w": state["w"] + x.sum()}, {})
    valid = meshcut.Evaluation(lambda state, x: {"total": x.sum()}, held_out, count=40)
    changes = [int(change_at)] * (change_at != "0")
    return meshcut.Job(mesh, init, batch, step, evaluations={"valid": valid}, shape_changes=changes)
"""


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (path := tmp_path / "job.py").write_text(JOB)
    (tmp_path / ".meshcutignore").write_text("slow")
    return path


def committed_w(run: Command) -> float:
    with commits.read_saved(run.run_dir) as reader:
        return float(reader.read_whole("w"))


def test_the_commit_at_a_change_of_shapes_needs_no_earlier_file(job, tmp_path):
    flags = "--commit-every=2", "--keep-every=2", "--set=change_at=6"
    with train(tmp_path / "run", *flags, steps=8, mesh="x=1", job=job) as run:
        eventually(lambda: 6 in (event["step"] for event in run.events("commit")))
        next(tmp_path.glob("run/shards/step-000000002*/rank-*")).unlink()
        run.result()
        assert committed_w(run) == 6 * 4 + 2 * 8 and not run.events("failure")
    with commits.read_saved(run.run_dir, 6) as reader:
        assert np.array_equal(reader.read_whole("frozen"), np.arange(1_000_000))


@pytest.mark.parametrize("is_committed", [True, False])
def test_a_new_function_keeps_the_state_although_a_base_is_lost(tmp_path, is_committed):
    def init(key):
        return {"w": 0, "frozen": jnp.arange(100_000), "empty": jnp.zeros(0)}

    job = meshcut.Job({"x": 2}, init, np.int32, lambda state, x: (state | {"w": state["w"] + x}, {}))
    with meshcut.open(job, run_dir=tmp_path, commit_every=100) as run:
        for _ in range(2):
            run.step()
            run.commit()
        assert run.call(lambda state: state["w"]) == 1
        run.step()
        if is_committed:
            run.commit()
        for base in tmp_path.glob("shards/step-000000001*/rank-*"):
            base.unlink()
        assert run.call(lambda state: state["w"] + state["frozen"][-1]) == 3 + 99_999
        run.step()
    with commits.read_saved(tmp_path) as reader:
        assert reader.read_whole("w") == 6 and np.array_equal(reader.read_whole("frozen"), np.arange(100_000))


def close_after_losing_a_base(job) -> None:
    """Leaves a run at step 2, whose only whole state is in its reserve."""
    with meshcut.open(job, mesh={"x": 1}, run_dir="run") as run:
        for _ in range(2):
            run.step()
            run.commit()
        next(job.parent.glob("run/shards/step-000000001*/rank-*")).unlink()
        run.call(lambda state: state["w"])


def test_a_run_that_ends_on_its_reserve_can_be_exported(job):
    close_after_losing_a_base(job)
    with commits.read_saved(job.with_name("run")) as reader:
        assert np.array_equal(reader.read_whole("frozen"), np.arange(1_000_000))


def test_a_later_command_goes_on_from_the_reserve(job):
    close_after_losing_a_base(job)
    with train(job.with_name("run"), steps=3, mesh="x=1", job=job) as run:
        run.result()
        assert committed_w(run) == 3 * 4


@contextlib.contextmanager
def evaluating_step_30(job, batch_s: float, *flags):
    """Yields a leader and its only agent, once they have begun an evaluation whose batches each take this long."""
    address, run_dir = f"127.0.0.1:{free_ports(1)}", job.with_name("run")
    rpc.Secret.read_or_create(secret := job.with_name("secret"))
    shared = "--secret-file", secret, "--coordinators", address
    flags += "--commit-every=30", "--eval-every=30", f"--set=evaluation_s={batch_s}", "--on-sigterm=hand-over"
    with (
        train(run_dir, *shared, *flags, "--listen", address, "--workers=0", mesh="x=2", job=job) as leader,
        Command("agent", *shared, "--workers=2", run_dir=run_dir) as agent,
    ):
        leader.await_event("step")
        job.with_name("slow").touch()
        eventually(lambda: job.with_name("began").exists() and len(leader.events("step")) == 29)
        yield leader, agent


def test_a_hand_over_waits_for_an_evaluation_that_outlasts_the_stall_limit(job):
    with evaluating_step_30(job, 0.3, "--stall-limit=7") as (leader, _):
        leader.process.terminate()
        assert leader.result(exit_code=143)["committed_step"] == leader.events("step")[-1]["step"] >= 30


@pytest.mark.parametrize(("leaver", "audit"), [(0, 0), (1, 1)], ids=["leader", "agent"])
def test_whoever_leaves_in_a_stuck_evaluation_commits_the_step_before(job, leaver, audit):
    with evaluating_step_30(job, 600, f"--audit={audit}") as commands:
        commands[leaver].process.terminate()
        assert commands[leaver].wait() == 143
        assert [event["step"] for event in commands[0].events("commit")] == [29] and committed_w(commands[0]) == 29 * 4
        assert commands[0].events("step")[-1]["step"] == 29


NAN_JOB = """
import time, jax, jax.numpy as jnp, numpy as np, meshcut

def step(w, x):  # The bad step takes about a second.
    slow = jax.lax.fori_loop(0, 300 * jnp.isnan(x[0]), lambda _, y: jnp.sin(y), jnp.arange(1e6) + w)
    return w + x.sum(), {"y": slow.sum()}

def build(mesh):
    batch = lambda n: time.sleep(0.1 * (n < 20)) or np.full(4, np.nan if n == 20 else 1, np.float32)
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, step)
"""


@pytest.mark.parametrize("is_nan_seen", [False, True])
def test_a_stop_around_a_nan_commits_the_reported_steps(job, is_nan_seen):
    job.write_text(NAN_JOB)
    with train(job.with_name("run"), "--commit-every=100", mesh="x=1", job=job) as run:
        eventually(lambda: "NaN" in str(run.events("waiting")) if is_nan_seen else len(run.events("step")) >= 20)
        run.process.terminate()
        assert run.wait() == 143 or run.events("nan")  # On a busy machine the replay may be over by then.
        assert run.events("commit")[-1]["step"] == 20


CUT_SHORT_JOB = """
import os, numpy as np, meshcut

def batch(n):
    wait = "test -e began || { touch began; sleep 600; };" * (n == 5)
    return np.int32(len(os.popen(f"echo a; {wait} echo b").read().split()))

def build(mesh):
    return meshcut.Job(mesh, lambda key: 0, batch, lambda w, x: (w + x, {"w": w + x}))
"""


@pytest.mark.parametrize("has_handler", [False, True])
def test_a_batch_that_a_stop_signal_has_cut_short_is_made_again(job, has_handler):
    """The command itself gets no signal here, so that the short batch would certainly outrun the stop."""
    job.write_text(CUT_SHORT_JOB + has_handler * "import signal; signal.signal(signal.SIGTERM, lambda *_: None)")
    with train(job.with_name("run"), mesh="x=1", job=job, steps=9) as run:
        eventually(job.with_name("began").exists)
        for process in run.family()[1:]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
        assert run.result()["metrics"]["w"] == 18


@pytest.mark.parametrize("is_ignored", [False, True], ids=["plain", "nohup"])
def test_a_closed_terminal_commits_unless_the_command_is_to_ignore_that(tmp_path, is_ignored):
    prefix = "setsid", "env", "--ignore-signal=HUP" if is_ignored else "--default-signal=HUP"
    with train(tmp_path, "--commit-every", 10**9, steps=10**9, mesh="data=1,model=1", prefix=prefix) as run:
        run.await_event("step")
        os.killpg(run.process.pid, signal.SIGHUP)
        if is_ignored:
            run.await_event("step", since=run.events("step")[-1]["time"] + 3)
            run.process.terminate()
        assert run.result(exit_code=143 if is_ignored else 129)["committed_step"] == run.events("step")[-1]["step"]
        assert not run.events("abort")


@pytest.mark.parametrize("lost", ["agent", "coordinator"])
def test_a_stop_that_cannot_commit_a_reported_step_exits_with_1(job, lost):
    with evaluating_step_30(job, 600) as (leader, agent):
        agent.kill_all()
        leader.await_event("waiting", leader.events("step")[-1]["time"])
        if lost == "coordinator":
            os.kill(leader.pid("coordinator_started"), signal.SIGKILL)
            eventually(lambda: len(leader.events("leading")) == 2)
        leader.process.send_signal(signal.SIGINT)
        assert "it had reached step 29, and no step after 0 is committed" in leader.refusal(exit_code=1)


SLOW_JOB = """
import time, numpy as np, meshcut

def batch(step):
    time.sleep(0.05)
    return np.int32(1)

def build(mesh):
    return meshcut.Job(mesh, lambda key: 0, batch, lambda w, x: (w + x, {}))
"""


def test_a_stop_commits_the_steps_that_a_dead_coordinator_has_reported(job):
    """The cap leaves no room for slots, so the steps have to be run again."""
    job.write_text(SLOW_JOB)
    cap = meshcut.plan(runpy.run_path(str(job))["build"]({"x": 1})).peak_bytes
    with train(job.with_name("run"), "--commit-every", 10**9, "--memory", cap, mesh="x=1", job=job, steps=10**9) as run:
        eventually(lambda: len(run.events("step")) >= 100)
        os.kill(run.pid("coordinator_started"), signal.SIGKILL)
        eventually(lambda: [event["step"] for event in run.events("step")].count(1) == 2)
        run.process.terminate()
        assert run.result(exit_code=143)["committed_step"] >= 100
