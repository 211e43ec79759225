"""`meshcut train` with data loaders that reuse buffers, block, crash or change."""

import contextlib
import os
import signal
import subprocess
import sys

import psutil
import pytest

from meshcut.rpc import Address, Secret
from tests.runtime.commands import JOB, Command, eventually, files_of, is_gone, train
from tests.support.ports import free_ports
from tests.support.processes import kill_all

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


def test_a_new_loader_tries_again_if_it_cannot_build_the_job(tmp_path, monkeypatch):
    monkeypatch.setenv("MARKS", str(tmp_path))
    with train_on(tmp_path / "run", "dies_once") as run:
        assert run.result()["committed_step"] == 10
        assert (tmp_path / "died").exists() and not run.events("abort")


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_processes_that_the_job_starts_end_with_their_loader_and_with_the_command(tmp_path, number):
    def named(name: str) -> list[psutil.Process]:
        found = []
        for process in run.family():
            with contextlib.suppress(psutil.NoSuchProcess):
                found += [process] if process.name() == name and not is_gone(process) else []
        return found

    with train_on(tmp_path, "stalls", "--set", "starts_processes=yes") as run:
        eventually(lambda: len(run.events("step")) == 5)
        of_the_command, of_the_loader = sorted(named("sleep"), key=lambda process: len(process.parents()))
        of_the_loader.parent().parent().kill()
        eventually(lambda: is_gone(of_the_loader), patience_s=30)
        eventually(lambda: len(named("sleep")) == 2 and len(named("tail")) == 2)
        assert not is_gone(of_the_command)
        family = run.family()
        run.process.send_signal(number)
        eventually(lambda: all(map(is_gone, family)), patience_s=30)


def test_a_resume_that_would_train_on_other_data_is_refused_unless_asked_for(tmp_path):
    with train_on(tmp_path, "none", "--set", "first=100", steps=2) as run:
        run.result()
    before = files_of(tmp_path)
    with train_on(tmp_path, "none", steps=4) as run:
        message = run.refusal()
        assert "--set first=100" in message and "--allow-change data" in message
    assert files_of(tmp_path) == before
    with train_on(tmp_path, "none", "--allow-change", "data", steps=4) as run:
        run.result()
        assert "--set first was 100" in run.events("job_changed")[0]["reason"]


EDITABLE_JOB = """
import os, pathlib, time
import jax.numpy as jnp, numpy as np, meshcut
import beside_the_job

here = pathlib.Path(__file__).parent
configured = int((here / "config").read_text())

def batch(number):
    if number == 5 and not (here / "edited").exists():
        (here / "pid").write_text(str(os.getpid()))
        time.sleep(3600)
    return np.int32(configured + number * 1 * beside_the_job.FACTOR)

def build(mesh):
    return meshcut.Job(mesh, lambda key: jnp.zeros(2, jnp.int32), batch, lambda x, b: (x + b, {"batch": b}))
"""


@pytest.fixture
def editable_run(tmp_path):
    """A run that has finished five steps. Calling the second value replaces its batch loader."""
    (tmp_path / "job.py").write_text(EDITABLE_JOB)
    (tmp_path / "beside_the_job.py").write_text("FACTOR = 1")
    (tmp_path / "config").write_text("0")
    (tmp_path / ".meshcutignore").write_text("config\nedited")

    def replace_loader() -> None:
        (tmp_path / "edited").touch()
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)

    with train(tmp_path / "run", job=tmp_path / "job.py", mesh="data=1", steps=8) as run:
        eventually(lambda: len(run.events("step")) == 5 and (tmp_path / "pid").exists())
        yield run, replace_loader


def test_editing_the_jobs_source_does_not_change_a_run_in_progress(tmp_path, editable_run):
    run, replace_loader = editable_run
    (tmp_path / "job.py").write_text(EDITABLE_JOB.replace("* 1 *", "* 700 *"))
    (tmp_path / "beside_the_job.py").unlink()
    replace_loader()
    run.result()
    assert [event["metrics"]["batch"] for event in run.events("step")] == list(range(8))


def test_a_run_ends_rather_than_switch_to_other_data(tmp_path, editable_run):
    run, replace_loader = editable_run
    (tmp_path / "config").write_text("1000")
    replace_loader()
    assert "batch(0) has other values" in run.refusal(exit_code=1)
    assert run.events("step")[-1]["step"] == run.events("commit")[-1]["step"] == 5


def test_allowing_another_mesh_does_not_excuse_a_forgotten_setting_that_changes_the_data(tmp_path):
    with train_on(tmp_path, "none", "--set", "first=100", steps=2) as run:
        run.result()
    with train_on(tmp_path, "none", "--mesh", "data=3", "--allow-change", "mesh", steps=4) as run:
        assert "--set first=100" in run.refusal()


STUCK_IN_BUILD = """
import os, pathlib, subprocess, sys, time
def build(mesh):
    if "train" in sys.argv:
        subprocess.run("(trap '' TERM; exec setsid env -i tail -f /dev/null) &", shell=True)
        if os.fork():
            pathlib.Path(__file__).with_name("started").touch()
    time.sleep(3600)
"""


def test_what_build_has_started_ends_with_a_command_that_is_killed_before_build_returns(tmp_path):
    (tmp_path / "job.py").write_text(STUCK_IN_BUILD)
    with train(tmp_path / "run", job=tmp_path / "job.py", mesh="data=1") as run:
        family = eventually(lambda: run.family() if (tmp_path / "started").exists() else None)
        run.process.kill()
        try:
            eventually(lambda: all(map(is_gone, family)), 60)
        finally:
            kill_all(family)


def test_a_command_leaves_alone_the_children_that_it_inherits_from_a_shell():
    script = f"sleep 60 >/dev/null & echo $!; exec {sys.executable} -m meshcut.cli --version"
    server = psutil.Process(int(subprocess.check_output(script, shell=True).split()[0]))
    assert not is_gone(server)
    server.kill()


@pytest.mark.parametrize(("secret", "stays"), [("run/secret", False), ("secret-of-a-sweep", True)])
def test_a_refusal_takes_back_the_secret_that_it_made_unless_another_run_may_share_it(tmp_path, secret, stays):
    (tmp_path / "run").mkdir()
    with train_on(tmp_path / "run", "none", "--set", "unknown=1", "--secret-file", tmp_path / secret) as run:
        run.refusal()
    assert (tmp_path / secret).exists() == stays
    assert not any((tmp_path / "run").iterdir())


def test_a_run_goes_on_when_the_agent_of_its_command_gives_up(tmp_path, monkeypatch):
    monkeypatch.setenv("MARKS", str(tmp_path))
    Secret.generate().write(tmp_path / "secret")
    address = Address(port=free_ports(1))
    shared = "--secret-file", tmp_path / "secret", "--workers", 2
    with train_on(tmp_path / "run", "breaks_the_loader", "--listen", address, *shared) as run:
        eventually(lambda: "have left the run" in run.errors)
        assert [event["step"] for event in run.events("commit")][-1:] == [5]
        (tmp_path / "broken").unlink()
        with Command("agent", "--coordinators", address, *shared, run_dir=run.run_dir):
            assert run.result()["committed_step"] == 10
