"""Runs that shrink and grow, through the real commands. Each machine is an agent with one worker, on loopback."""

import contextlib
import math
import signal
import time

import jax
import numpy as np
import pytest

from meshcut import rpc
from meshcut.commits import read_saved
from meshcut.job import named_leaves
from tests.commits.support import meshcut
from tests.runtime import job as job_file
from tests.runtime.commands import JOB, Command, eventually, train
from tests.support.ports import free_ports

STEPS = 3000


class Machines(contextlib.ExitStack):
    def __init__(self, root, mesh: str, *flags, engine: str = "native") -> None:
        super().__init__()
        self.root, self.mesh, self.hurry, self.agents = root, mesh, root / "hurry", {}
        rpc.Secret.generate().write(root / "secret")
        address = f"127.0.0.1:{free_ports(1)}"
        self._common = "--coordinators", address, "--secret-file", root / "secret", "--engine", engine
        self.job_flags = "--set", f"hurry={self.hurry}", "--engine", engine, "--eval-every", 3
        self._flags = (
            *self._common,
            *self.job_flags,
            "--listen",
            address,
            "--workers",
            0,
            "--commit-every",
            5,
            "--keep",
            0,
            *flags,
        )

    def train(self, *flags, steps: int = STEPS, job=JOB) -> Command:
        command = train(self.root / "run", *self._flags, *flags, mesh=self.mesh, steps=steps, job=job)
        self.run = self.enter_context(command)
        return self.run

    def start(self, *hosts: int) -> None:
        for host in hosts:
            flags = *self._common, "--workers", 1, "--machine", f"host{host}"
            self.agents[host] = self.enter_context(Command("agent", *flags, run_dir=self.root / "run"))

    def await_commit_on(self, workers: int) -> None:
        """Waits for a commit on a mesh of this size."""

        def has_one() -> bool:
            assert self.run.process.poll() is None, self.run.errors
            resized, commits = self.run.events("resized"), self.run.events("commit")
            return (
                resized
                and math.prod(resized[-1]["mesh"].values()) == workers
                and commits[-1]["step"] > resized[-1]["step"]
            )

        eventually(has_one)

    def stop(self) -> dict:
        self.run.process.send_signal(signal.SIGTERM)
        return self.run.result(143)


def assert_matches_one_device(run_dir, steps: int) -> None:
    job = job_file.build({"data": 1, "model": 1})
    state, step = jax.jit(job.init)(jax.random.key(0)), jax.jit(job.step)
    for number in range(steps):
        state, _ = step(state, job.batch(number))
    with read_saved(run_dir) as saved:
        assert saved.read_whole("count") == steps
        for name, wanted in named_leaves(state["weights"]).items():
            np.testing.assert_allclose(saved.read_whole(f"weights/{name}"), wanted, atol=1e-4)


@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_run_loses_two_machines_is_resumed_while_shrunk_and_gets_both_back(tmp_path, engine):
    with Machines(tmp_path, "data=3,model=1", engine=engine) as machines:
        machines.start(0, 1, 2)
        machines.train().await_event("commit")
        machines.run.kill_all()  # The machines have all come by now, so the next command does not begin without one.

        began_at = time.time()
        run = machines.train("--min-workers", 1, "--shrink-after", 1)
        run.await_event("commit", run.await_event("step", began_at)["time"])
        for left, host in ((2, 0), (1, 2)):
            machines.agents[host].kill_all()
            machines.await_commit_on(left)
        run.kill_all()
        assert "to data=1,model=1, since step" in meshcut("status", tmp_path / "run")

        began_at = time.time()
        run = machines.train()
        run.await_event("commit", run.await_event("step", began_at)["time"])
        assert "--min-workers 1 --shrink-after 1" in run.errors
        eventually(lambda: "With 2 workers (data=2,model=1): a predicted" in run.errors)
        machines.start(0, 2)
        machines.await_commit_on(3)
        result = machines.stop()

        commits = [event["step"] for event in run.events("commit")]
        last_shrunk_step = run.events("resized")[-1]["step"]
        assert commits == sorted(commits) and {event["step"] for event in run.events("resized")} <= set(commits)
        assert result["measured_process_bytes"] <= result["process_bytes"]

    assert_matches_one_device(tmp_path / "run", steps := result["committed_step"])
    machines.hurry.touch()
    flags = *machines.job_flags, "--meshes-from", tmp_path / "run"
    with train(tmp_path / "again", *flags, mesh=machines.mesh, steps=steps) as again:
        assert again.result()["state_digest"] == result["state_digest"]
    with Command("replay", JOB, "--step", last_shrunk_step, "--json", run_dir=tmp_path / "run") as replay:
        replay.result()
