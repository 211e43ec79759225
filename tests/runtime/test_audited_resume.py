"""`meshcut train` makes a resumed run's earlier batches again while it trains. test_audit.py has the logic."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import meshcut
from meshcut.commits import open_log
from meshcut.data.runs import Run
from meshcut.deploy.slurm.allocation import SubmittedRun
from meshcut.report.status import run_status
from meshcut.rpc import Address, Secret
from tests.runtime.commands import Command, eventually, train
from tests.support.feeds import Counted, only_skip
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

JOB = """
import os, pathlib, subprocess, time
import numpy as np, meshcut
from meshcut.data import Rows

folder = pathlib.Path(os.environ["MARKERS"])

def value(n):
    \"""Nothing that could be watched shows the choice: it comes from a process, by a variable with a computed name.\"""
    if n == 20:
        (folder / "maker").write_text(str(os.getpid()))
        while (folder / "hold").exists():
            time.sleep(0.02)
        return 20 + int(subprocess.check_output("echo ${%s:-0}" % "shift".upper(), shell=True))
    with open(folder / "made", "a") as made:
        made.write(f"{n} {os.environ.get('MACHINE')}\\n")
    time.sleep(float(os.environ.get("DELAY_S", 0)))
    return n

def build(mesh):
    batch = lambda n: Rows((1,), "int32", lambda row: value(n))
    return meshcut.Job(mesh, lambda key: np.int32(0), batch, lambda total, x: (total + x[0], {"sum": total + x[0]}))
"""


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts commands on a run that has 40 steps. Keywords become environment variables."""
    (tmp_path / "job.py").write_text(JOB)
    monkeypatch.setenv("MARKERS", str(tmp_path))  # The job runs in a copy of its folder, which they would not reach.
    with contextlib.ExitStack() as stack:

        def start(steps, *flags, mesh="d=1", **variables) -> Command:
            prefix = "env", *(f"{name}={value}" for name, value in variables.items())
            options = {"job": tmp_path / "job.py", "mesh": mesh, "steps": steps, "prefix": prefix}
            return stack.enter_context(train(tmp_path / "run", "--commit-every=5", "--keep=1", *flags, **options))

        start(40).result()
        yield start


def kept(tmp_path) -> list[int]:
    return [commit.step for commit in open_log(tmp_path / "run").commits]


def held_up(tmp_path, start, steps, *flags, **variables) -> Command:
    """Returns a command that has committed its last step, and whose recheck waits in batch 20."""
    (tmp_path / "hold").touch()
    (tmp_path / "maker").unlink()
    run = start(steps, *flags, **variables)
    eventually(
        lambda: (kept(tmp_path)[-1] == steps and (tmp_path / "maker").exists()) or run.process.poll() is not None
    )
    assert run.process.poll() is None, run.errors
    return run


def test_a_late_mismatch_names_the_steps_and_a_commit_from_which_the_run_can_be_repaired(tmp_path, start):
    run = held_up(tmp_path, start, 60, SHIFT=1)
    (tmp_path / "hold").unlink()
    message = run.refusal(exit_code=1)
    assert "batch(20) to batch(21), which steps 21 to 22" in message and "--from-step 40" in message
    status = run_status(tmp_path / "run")
    assert kept(tmp_path) == [40, 60] and (status.held_steps, status.kept_steps) == ([40], [60])
    repaired = start(60, "--from-step=40")
    assert repaired.result()["metrics"] == {"sum": sum(range(60))} and kept(tmp_path) == [60]
    assert "All 40 earlier batches are as they were" in repaired.errors


def test_the_commit_is_held_through_a_stop_and_a_kill_and_a_finished_run_is_audited(tmp_path, start):
    run = held_up(tmp_path, start, 50, SHIFT=1)
    run.process.terminate()
    assert run.result(exit_code=143)["committed_step"] == 50
    assert not SubmittedRun(str(tmp_path / "run"), 50, None, None).is_done()
    held_up(tmp_path, start, 60, SHIFT=1).kill_all()
    (tmp_path / "hold").unlink()
    assert "--from-step 40" in start(60, SHIFT=1).refusal(exit_code=1) and kept(tmp_path) == [40, 60]
    start(60, "--allow-change=data", SHIFT=1).result()
    assert kept(tmp_path) == [60] and SubmittedRun(str(tmp_path / "run"), 60, None, None).is_done()


@pytest.mark.parametrize("victim", ["rechecker", "coordinator_started", "agent_started", "worker_started"])
def test_the_audit_outlives_any_process_and_the_step_deadline(tmp_path, start, victim):
    run = held_up(tmp_path, start, 50, "--step-deadline=3", SHIFT=1)
    os.kill(int((tmp_path / "maker").read_text()) if victim == "rechecker" else run.pid(victim), signal.SIGKILL)
    if victim == "rechecker":
        with pytest.raises(Exception, match="timeout"):
            run.process.wait(5)
        assert not run.events("abort")
    (tmp_path / "hold").unlink()
    assert "steps 21 to 22" in run.refusal(exit_code=1)


def test_machines_share_the_audit_and_a_command_that_has_none_does_it_alone(tmp_path, start):
    Secret.generate().write(tmp_path / "secret")
    address = Address(port=free_ports(1))
    secret, own = ("--secret-file", tmp_path / "secret"), ("env", "MACHINE=b", "DELAY_S=0.1")
    flags = "--listen", address, "--allow-change=mesh", *secret
    with Command("agent", "--coordinators", address, "--workers=1", *secret, run_dir=tmp_path / "run", prefix=own):
        (tmp_path / "made").unlink()
        start(41, *flags, "--workers=1", mesh="d=2", MACHINE="a", DELAY_S=0.1).result()
    made = [line.split() for line in (tmp_path / "made").read_text().splitlines()]
    assert {machine for number, machine in made if 0 < int(number) < 39} == {"a", "b"}
    assert "steps 21 to 22" in start(41, *flags, "--workers=0", mesh="d=2", SHIFT=1).refusal(exit_code=1)


class Numbers:
    def __init__(self, size, changed=None):
        self.size, self.changed = size, changed

    def __iter__(self):

        for first in range(0, 10**6, self.size):
            yield np.arange(first, first + self.size, dtype=np.int32) + (first == self.changed)


def test_a_job_that_its_caller_serves_is_audited_and_keeps_its_place(tmp_path, monkeypatch):
    def run(steps, numbers, **options):
        step = lambda total, x: (total + x.sum(), {"sum": total + x.sum()})  # noqa: E731
        job = meshcut.Job({"d": 1}, lambda key: 0, meshcut.data.Stream(numbers), step)
        return meshcut.train(job, steps=steps, run_dir=tmp_path, observers=[], **options).metrics["sum"]

    run(10, Numbers(4))
    assert run(50, Numbers(6), allow_changes=frozenset({"program", "data"})) == sum(range(40 + 40 * 6))
    taken, take = [], Run.take  # The stream is read in forks, so its batches are counted as they come from there.
    monkeypatch.setattr(Run, "take", lambda self, on_progress: taken.append(None) or take(self, on_progress))
    assert run(150, Numbers(6)) == sum(range(40 + 140 * 6)) and 150 <= len(taken) < 400
    with pytest.raises(meshcut.MeshcutError, match="does not give the records that the run has read"):
        run(151, Numbers(6, changed=600))
    assert open_log(tmp_path).latest.step == 150


def test_the_audit_of_a_served_job_finds_a_change_that_lies_before_its_streams_state(tmp_path, monkeypatch):
    only_skip(monkeypatch)

    def run(steps, changed=None):
        batches = Counted(list(itertools.islice(Numbers(6, changed), 200)))
        job = meshcut.Job({"d": 1}, lambda key: 0, meshcut.data.Stream(batches), lambda total, x: (total + x.sum(), {}))
        meshcut.train(job, steps=steps, run_dir=tmp_path, observers=[])

    run(150)
    with pytest.raises(meshcut.MeshcutError, match="--from-step 150"):
        run(151, changed=60)


LOADER = """
import numpy as np, torch, meshcut

class Numbers(torch.utils.data.Dataset):
    def __len__(self): return 100
    def __getitem__(self, index): return np.int32(index)

def build(mesh, size, context):
    options = {"num_workers": 1, "multiprocessing_context": context, "persistent_workers": True}
    batch = meshcut.data.Stream(torch.utils.data.DataLoader(Numbers(), int(size), collate_fn=np.stack, **options))
    step = lambda total, x: (total + x.sum(), {"sum": total + x.sum()})
    return meshcut.Job(mesh, lambda key: np.int32(0), batch, step)
"""
SWEEP = """
import meshcut, sys
for steps, size, changes in [(3, "4", []), (5, "5", ["program", "data"]), (7, "5", [])]:
    options = {"settings": {"size": size, "context": sys.argv[1]}, "allow_changes": frozenset(changes)}
    print(meshcut.train("job.py", {"d": 1}, steps=steps, run_dir="run", **options).metrics["sum"])
"""


@pytest.mark.parametrize("context", ["fork", "spawn"])
def test_a_pytorch_loader_with_workers_of_its_own_is_resumed_resized_and_audited(tmp_path: Path, context):
    pytest.importorskip("torch")
    (tmp_path / "job.py").write_text(LOADER)
    result = subprocess.run([sys.executable, "-c", SWEEP, context], cwd=tmp_path, capture_output=True, text=True)
    assert list(map(float, result.stdout.split())) == [sum(range(rows)) for rows in (12, 22, 32)], result.stderr
    assert "All 2 earlier batches" in result.stderr and "Traceback" not in result.stderr
