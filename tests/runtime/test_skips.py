"""A loop that has skipped to its place is proved by a replay, and a difference ends the run before any export."""

import os
import signal
import subprocess
import sys
from unittest.mock import Mock

import pytest

import meshcut
from meshcut.commits import open_log
from meshcut.data.looping import StreamChanged
from meshcut.runtime.protocol.coordinator.rechecking import Rechecking
from meshcut.runtime.protocol.messages import Cause, Fault
from meshcut.runtime.protocol.recheck import RecheckRequest
from tests.runtime.commands import eventually, train

JOB = """
import math, os, time
from pathlib import Path
import jax.numpy as jnp, numpy as np, meshcut
from meshcut.data import looping

# The replay is as slow as can be, and catches up only once the last step waits for it.
hear = looping.Looping._hear_prover
looping.Looping._hear_prover = lambda self, patience_s: patience_s == math.inf and hear(self, patience_s)

class Late:
    "Its state lacks how many records it has given, which shows once those are `limit`."

    def __init__(self, limit):
        self.limit, self.calls, self.next = limit, 0, 0

    def __iter__(self):
        while True:
            self.calls, self.next = self.calls + 1, self.next + 1
            yield np.int32(self.next + 1000 * (self.calls > self.limit))

    def state_dict(self):
        return self.next

    def load_state_dict(self, state):
        self.next = state

def gated(batch, generator):
    if batch[0] == 1 + 4 * 65 and (gate := os.environ.get("GATE")):
        Path(gate + ".pid").write_text(str(os.getpid()))
        while os.path.exists(gate):
            time.sleep(0.02)
    return batch

def build(mesh, limit):
    feed = meshcut.data.Feed(meshcut.data.Stream(Late(int(limit))), batch_size=4, transform=gated)
    step = lambda total, x: (total + x.sum(), {"sum": total + x.sum()})
    return meshcut.Job(mesh, lambda key: jnp.int32(0), feed, step)
"""


@pytest.fixture
def start(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB)

    def command(steps, *flags, limit=300, prefix=()):
        flags = "--set", f"limit={limit}", "--commit-every", 10, "--keep", 1, *flags
        return train(tmp_path / "run", *flags, steps=steps, mesh="data=1", job=job, prefix=prefix)

    return command


def sum_of(steps, limit=300):
    return sum(number + 1000 * (number > limit) for number in range(1, 4 * steps + 1))


def assert_is_refused_and_goes_on(run, start, tmp_path):
    assert "--from-step 60" in run.refusal(exit_code=1)
    with pytest.raises(meshcut.BadInput, match="Name step 60"):
        meshcut.export(tmp_path / "run", tmp_path / "weights.safetensors")
    with start(100, "--from-step", 60) as again:
        assert again.result()["metrics"]["sum"] == sum_of(100)


def test_a_wrong_skip_at_a_resume_is_never_exported_and_the_next_command_replays(start, tmp_path):
    with start(60) as run:
        run.result()
    with start(100) as run:
        assert_is_refused_and_goes_on(run, start, tmp_path)


def test_so_is_that_of_a_batch_loader_which_replaces_another(start, tmp_path):
    (gate := tmp_path / "gate").touch()
    with start(100, prefix=("env", f"GATE={gate}")) as run:
        eventually(lambda: 60 in (event["step"] for event in run.events("commit")))
        pid = int(eventually(lambda: (file := tmp_path / "gate.pid").exists() and file.read_text()))
        os.kill(pid, signal.SIGKILL)
        gate.unlink()
        assert_is_refused_and_goes_on(run, start, tmp_path)


def test_a_later_loader_that_cannot_reach_an_unproven_place_fails_the_recheck_too():
    asked = []
    rechecking = Rechecking(RecheckRequest(generation=1), Mock(ask=asked.append, has=lambda kind: False), [])
    fault = Fault(Cause.DATA, str(StreamChanged("data")), 0)
    rechecking.hear_fault(fault)
    assert not rechecking.failure
    rechecking.follow_skips(is_unproven=True, committed=60, is_trained=False)
    rechecking.hear_fault(fault)
    assert rechecking.failure and len(asked) == 1


def test_a_right_skip_holds_its_commit_only_until_it_is_proved(start, tmp_path):
    for steps in (60, 100):
        with start(steps, limit=10**6) as run:
            assert run.result()["metrics"]["sum"] == sum_of(steps, 10**6)
    log = open_log(tmp_path / "run")
    assert not log.recheck.is_open and not log.latest.data.cursors.is_unproven


OPEN = """
import meshcut
with meshcut.open("job.py", {"data": 1}, run_dir="run", settings={"limit": "300"}) as run:
    for _ in range(20):
        run.step()
"""


def test_an_open_run_that_closes_before_the_proof_has_its_batches_rechecked(start, tmp_path):
    with start(60) as run:
        run.result()
    done = subprocess.run([sys.executable, "-c", OPEN], cwd=tmp_path, capture_output=True, text=True, timeout=240)
    recheck = open_log(tmp_path / "run").recheck
    assert "--from-step 60" in done.stderr and recheck.failure and recheck.steps_held[0] == 60
