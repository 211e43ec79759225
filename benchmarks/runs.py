"""Runs one job under Meshcut or a peer, from the outside, and reads what happened from its events."""

import contextlib
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
PEER = Path(__file__).resolve().parent / "peer"
MESHCUT = str(Path(sys.executable).with_name("meshcut"))
CHANCE = random.Random(0)
POLL_S = 0.05
STALL_LIMIT_S = 600
COMPARED_STEPS = 3
"""Two correct systems round differently, and training amplifies that, so only the first steps are compared."""


class WrongAnswer(Exception):
    """A run that breaks a promise scores nothing."""


@dataclass(frozen=True)
class Case:
    example: str
    mesh: str
    size: str | None = None

    def arguments(self) -> list[str]:
        settings = ["--set", f"size={self.size}"] if self.size else []
        return [str(EXAMPLES / f"{self.example}.py"), "--mesh", self.mesh, *settings]


@dataclass(frozen=True)
class Meshcut:
    flags: tuple[str, ...] = ()
    name: str = "meshcut"
    program: str = MESHCUT

    def command(self, cache: Path, commit_every: int | None, steps: int, faulty: bool) -> list[str]:
        return [self.program, "train", "--json", "--commit-every", str(commit_every or steps), *self.flags]


@dataclass(frozen=True)
class Jax:
    expert: str | None = None

    @property
    def name(self) -> str:
        return f"jax {self.expert}" if self.expert else "jax"

    def command(self, cache: Path, commit_every: int | None, steps: int, faulty: bool) -> list[str]:
        command = [sys.executable, str(PEER / "jax_train.py"), "--compilation-cache", str(cache / "jax")]
        command += ["--expert", self.expert] if self.expert else []
        command += ["--commit-every", str(commit_every)] if commit_every else []
        return command + (["--restarts", "1000"] if faulty else [])


@dataclass(frozen=True)
class Torch:
    name = "pytorch"

    def command(self, cache: Path, commit_every: int | None, steps: int, faulty: bool) -> list[str]:
        return [sys.executable, str(PEER / "torch_train.py"), "--use", "compile", "onednn"]


System = Meshcut | Jax | Torch


@dataclass
class Run:
    system: System
    submitted: float
    finished: float = 0
    events: list[dict] = field(default_factory=list)
    kills: list[float] = field(default_factory=list)
    summary: dict = field(default_factory=dict)

    def select(self, kind: str) -> list[dict]:
        return [event for event in self.events if event["event"] == kind]

    @property
    def wall_s(self) -> float:
        return self.finished - self.submitted

    @property
    def first_step_s(self) -> float:
        return self.select("step")[0]["time"] - self.submitted

    @property
    def periods_s(self) -> list[float]:
        return [later["time"] - earlier["time"] for earlier, later in itertools.pairwise(self.select("step"))]

    @property
    def median_step_s(self) -> float:
        return statistics.median(self.periods_s)

    @property
    def recoveries_s(self) -> list[float]:
        """From each kill to the start of the next step: that step's end, less one ordinary step."""

        def next_time(kind: str, after: float) -> float:
            return next(event["time"] for event in self.select(kind) if event["time"] > after)

        return [next_time("step", next_time("resume", kill)) - kill - self.median_step_s for kill in self.kills]

    def lost_s(self, commit_every: int) -> float:
        """What saves and failures added between the first step and the last.

        Two runs of one command can differ by 15%, so the yardstick is this run's own steps that met neither.
        """
        steps = self.select("step")
        disturbances = [event["time"] for event in self.events if event["event"] in ("commit", "resume")]
        quiet_s = [
            later["time"] - earlier["time"]
            for earlier, later in itertools.pairwise(steps)
            if earlier["step"] % commit_every and not any(earlier["time"] < t < later["time"] for t in disturbances)
        ]
        return sum(self.periods_s) - (steps[-1]["step"] - 1) * statistics.mean(quiet_s)

    @property
    def metrics(self) -> dict[int, dict]:
        return {event["step"]: event["metrics"] for event in self.select("step")}


def last_json_line(text: str) -> dict:
    return json.loads(text.strip().splitlines()[-1])


def read_events(path: Path) -> list[dict]:
    whole_lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in whole_lines]


def watch(process: subprocess.Popen, run: Run, log: Path, steps: int, kill_every_s: float | None):
    """Waits for the run to end. Kills a worker about half an interval after the first step, then once an interval."""
    phase = CHANCE.uniform(0.3, 0.7)
    while process.poll() is None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(POLL_S if kill_every_s else 5)
        run.events = read_events(log)
        if time.time() - (run.events[-1]["time"] if run.events else run.submitted) > STALL_LIMIT_S:
            raise TimeoutError(f"no event for {STALL_LIMIT_S} s from {process.args}")
        done = run.select("step")
        if not kill_every_s or not done or done[-1]["step"] >= steps - 1:
            continue
        recovered = not run.kills or any(run.kills[-1] < e["time"] < done[-1]["time"] for e in run.select("resume"))
        if recovered and time.time() > done[0]["time"] + (len(run.kills) + phase) * kill_every_s:
            pids = {event["rank"]: event["pid"] for event in run.select("worker_started")}
            run.kills.append(time.time())
            os.kill(pids[CHANCE.randrange(len(pids))], signal.SIGKILL)
    run.finished = time.time()
    run.events = read_events(log)


def train(
    system: System,
    case: Case,
    cores: list[int],
    cache: Path,
    steps: int,
    commit_every: int | None = None,
    kill_every_s: float | None = None,
    seed: int = 0,
) -> Run:
    """Both systems get the same cores. Without `commit_every`, Meshcut saves only its last step and JAX nothing."""
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as folder, tempfile.TemporaryFile("w+") as output:
        run_dir = Path(folder) / "run"
        command = ["taskset", "-c", ",".join(map(str, cores))]
        command += system.command(cache, commit_every, steps, faulty=kill_every_s is not None)
        command += [*case.arguments(), "--steps", str(steps), "--seed", str(seed), "--run-dir", str(run_dir)]
        run = Run(system, submitted=time.time())
        environment = os.environ | {"XDG_CACHE_HOME": str(cache), "MESHCUT_REHEARSAL": "1"}
        with subprocess.Popen(command, stdout=output, env=environment) as process:
            try:
                watch(process, run, run_dir / "events.jsonl", steps, kill_every_s)
            finally:
                process.terminate()
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        output.seek(0)
        run.summary = last_json_line(output.read())
    if isinstance(system, Meshcut):
        check_promises(run, steps)
    return run


def check_promises(run: Run, steps: int):
    summary = run.summary
    if summary["committed_step"] != steps:
        raise WrongAnswer(f"step {summary['committed_step']} was committed, not step {steps}")
    if summary["measured_process_bytes"] > summary["process_bytes"]:
        raise WrongAnswer(f"a worker held {summary['measured_process_bytes']} bytes of {summary['process_bytes']}")


def check_agreement(runs: list[Run]):
    """Runs of one job must agree: closely between the systems, and bit for bit among Meshcut's."""
    for one, other in itertools.combinations(runs, 2):
        if one.system == other.system and one.summary.get("state_digest") != other.summary.get("state_digest"):
            raise WrongAnswer(f"two runs of {one.system.name} ended in different states")
    for run, step in itertools.product(runs[1:], range(1, COMPARED_STEPS + 1)):
        for name, want in runs[0].metrics[step].items():
            got = run.metrics[step][name]
            if not np.allclose(got, want, rtol=1e-3, atol=0):
                raise WrongAnswer(f"{name} at step {step} is {got} in one run and {want} in another")
