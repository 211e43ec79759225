"""Shows the open bugs of stops and planned restarts. docs/limits.md describes each."""

import contextlib
import json
import os
import subprocess
import sys
import time

import pytest

from tests.support.ports import free_ports

pytestmark = pytest.mark.processes
PATIENCE_S = 300

JOB = """
import time, jax.numpy as jnp, numpy as np, meshcut
from pathlib import Path

def has_reported(step):
    events = Path("run/events.jsonl")
    return events.exists() and f'"step":{step},' in events.read_text().replace(" ", "")

def build(mesh, nan_at="-1", change_at="0", evaluation_s="0"):
    def batch(n):
        if int(nan_at) > n > 1 and has_reported(nan_at):
            Path("began").touch(), time.sleep(4)
        return np.full(8 if 0 < int(change_at) <= n else 4, np.nan if n == int(nan_at) else 1, np.float32)

    def held_out(n):
        if Path("slow").exists() and has_reported(1):
            Path("began").touch(), time.sleep(float(evaluation_s))
        return np.ones(4, np.float32)

    init = lambda _: {"w": jnp.zeros(()), "frozen": jnp.arange(4_000_000)}
    step = lambda state, x: (state | {"w": state["w"] + x.sum()}, {})
    valid = meshcut.Evaluation(lambda state, x: {"total": x.sum()}, held_out, count=400)
    changes = [int(change_at)] * (change_at != "0")
    return meshcut.Job(mesh, init, batch, step, evaluations={"valid": valid}, shape_changes=changes)
"""
TRAIN = "train job.py --mesh x=1 --run-dir run"


def known_issue(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "job.py").write_text(JOB)
    (tmp_path / "slow").touch()
    with contextlib.ExitStack() as stack:

        def start(words):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-m", "meshcut.cli", *words.split()]))
            stack.callback(process.kill)
            return process

        yield start


def steps_of(kind):
    with contextlib.suppress(FileNotFoundError), open("run/events.jsonl") as file:
        events = [json.loads(line) for line in file.read().split("\n")[:-1] if line.strip()]
        return [event["step"] for event in events if event["event"] == kind]
    return []


def wait_until(is_so):
    deadline = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.002)


def stop_once_slow(process, reported):
    wait_until(lambda: os.path.exists("began") and reported in steps_of("step"))
    time.sleep(2)
    process.terminate()
    process.wait(PATIENCE_S)


@known_issue("Workers drop their state before the commit is read back. The test races that read.", strict=False)
def test_a_base_that_is_lost_at_a_change_of_shapes_costs_no_state(start, tmp_path):
    train = start(f"{TRAIN} --steps 6 --commit-every 2 --keep-every 2 --set change_at=4")
    wait_until(lambda: 4 in steps_of("commit"))
    next(tmp_path.glob("run/shards/step-000000002*/rank-*")).unlink()
    assert train.wait(PATIENCE_S) == 0


@known_issue("A stop commits wherever the replay has got to.")
def test_a_stop_during_the_replay_of_a_nan_commits_the_reported_steps(start):
    stop_once_slow(start(f"{TRAIN} --steps 99 --commit-every 99 --set nan_at=40"), 40)
    assert 40 in steps_of("commit")


@known_issue("A stop gives up an evaluation that waits for a batch, and no resume makes it up.")
def test_an_evaluation_that_a_stop_gives_up_is_made_later(start):
    stop_once_slow(start(words := f"{TRAIN} --steps 90 --eval-every 90 --set evaluation_s=600"), 89)
    os.unlink("slow")
    start(words).wait(PATIENCE_S)
    assert 90 in steps_of("eval")


@known_issue("A hand-over has a fixed deadline, even while an evaluation advances.")
def test_a_hand_over_waits_for_a_long_evaluation(start, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(os.urandom(32).hex())
    shared = f"--secret-file secret --coordinators {(address := f'127.0.0.1:{free_ports(1)}')}"
    flags = "--steps 900 --commit-every 90 --eval-every 90 --stall-limit 10 --set evaluation_s=0.5"
    leader = start(f"{TRAIN} {flags} --workers 0 --on-sigterm hand-over --listen {address} {shared} --machine a")
    start(f"agent --workers 1 --run-dir run {shared} --machine b")
    stop_once_slow(leader, 89)
    assert max(steps_of("commit"), default=0) >= 89
