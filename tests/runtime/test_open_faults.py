"""A loop around `meshcut.open` ends with the same bits, whatever is killed on the way."""

import contextlib
import json
import re
import runpy
import signal
import socket
import subprocess
import sys

import jax
import numpy as np
import pytest

import meshcut
from meshcut import rpc
from meshcut.runtime import read_events
from meshcut.runtime.protocol import caller
from tests.runtime import disturbed_caller
from tests.runtime.commands import PATIENCE_S, Command, eventually
from tests.runtime.disturbed_caller import COMMITTED, EXAMPLE, FAULTS, open_run
from tests.support.ports import free_ports

ROUNDS = 60


def python(*arguments) -> subprocess.CompletedProcess:
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S, cwd=EXAMPLE.parents[2])


def is_free(port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def steps_of(name: str, run_dir) -> list[int]:
    return [event["step"] for event in read_events(run_dir) if event["event"] == name]


def test_grpo_learns_and_ends_the_same_on_three_agents_with_a_death_in_each_phase(tmp_path):
    output = python(EXAMPLE, "--run-dir", tmp_path / "undisturbed", "--rounds", ROUNDS).stdout
    rewards = [float(each) for each in re.findall(r"reward ([\d.]+),", output)]
    assert len(rewards) == 3 and rewards[0] + 0.2 < rewards[-1] > 0.7

    port = free_ports(1)
    rpc.Secret.generate().write(tmp_path / "secret")
    flags = "agent", "--coordinators", f"127.0.0.1:{port}", "--secret-file", tmp_path / "secret", "--workers", 1
    with contextlib.ExitStack() as stack:
        start = lambda host: stack.enter_context(Command(*flags, "--machine", host, run_dir=tmp_path / "run"))  # noqa: E731
        agents = [start("host1"), start("host2")]
        assert python("-m", disturbed_caller.__name__, tmp_path, port).returncode == -signal.SIGKILL
        eventually(lambda: is_free(port))  # The caller's coordinator dies just after it.
        grpo = runpy.run_path(str(EXAMPLE))
        with open_run(grpo, tmp_path, port) as run:
            assert run.steps_done == COMMITTED
            grpo["train"](run, ROUNDS)
        assert [agent.wait() for agent in agents] == [0, 0]
    assert [event["generation"] for event in read_events(tmp_path / "run") if event["event"] == "resume"][-1] > len(
        FAULTS
    ) + 2
    assert json.loads(output.splitlines()[-1]) == {"committed_step": ROUNDS, "state_digest": run.result.state_digest}


def summing_job(size: int) -> meshcut.Job:
    step = lambda total, batch: (3 * total + batch.sum(), total)  # noqa: E731
    return meshcut.Job(
        {"a": 2}, lambda _: np.int32(0), lambda _: np.ones(size, np.int32), step, batch_rules={"": jax.P("a")}
    )


def test_the_caller_commits_before_it_holds_too_many_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(caller.Caller.__init__, "__defaults__", (8 << 20,))
    with meshcut.open(summing_job(1 << 20), run_dir=tmp_path, commit_every=1000) as run:
        totals = [run.step(np.full(1 << 20, number, np.int32)) >> 20 for number in range(5)]
    assert totals == [0, 0, 1, 5, 18] and steps_of("commit", tmp_path) == [2, 4, 5]


ENDED = """
import os, signal, sys, time, meshcut
from tests.runtime.test_open_faults import summing_job
signal.signal(signal.SIGINT, signal.default_int_handler)
run = meshcut.open(summing_job(4), run_dir=sys.argv[1], commit_every=1000)
run.step()
if number := int(sys.argv[2]):
    with run:
        os.kill(os.getpid(), number)
        time.sleep(1000)
"""


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 143), (signal.SIGINT, -signal.SIGINT), (0, 0)])
def test_a_signal_commits_and_so_does_the_end_of_a_program_that_never_closes_its_run(tmp_path, number, code):
    assert python("-c", ENDED, tmp_path, int(number)).returncode == code
    assert steps_of("commit", tmp_path) == [1]
