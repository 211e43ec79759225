"""Workers on two hosts issue different collectives, on both engines. Waiting for a late one is no such fault."""

import time
from pathlib import Path

import jax
import pytest

from tests.runtime.commands import RANKS, train
from tests.runtime.diverging_job import spin
from tests.runtime.test_cluster import Lab
from tests.support.needs import needs_namespaces

pytestmark = [pytest.mark.processes, needs_namespaces, pytest.mark.parametrize("engine", ["native", "jax"])]

STEPS = 6
TRAINING = {"job": Path(__file__).with_name("diverging_job.py"), "steps": STEPS}


@pytest.fixture(scope="module")
def digest(tmp_path_factory) -> str:
    with train(tmp_path_factory.mktemp("calm"), **TRAINING) as run:
        return run.result()["state_digest"]


@pytest.mark.parametrize("where", ["batch", "memory"])
@pytest.mark.parametrize("step", [3, STEPS])
def test_a_machine_that_leaves_out_a_collective_aborts_the_step(tmp_path, digest, engine, step, where):
    """In the last step it then has nothing more to do. In another, its next collective could pass for that one."""
    flags = "--set", f"marker={tmp_path / 'marker'}", "--set", f"diverges_at={step}", "--commit-every", 1
    flags += "--set", f"diverges_in={where}"
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=flags, engine=engine, **TRAINING) as lab:
        run, _ = lab.start(0), lab.start(1)
        run.await_event("step")
        began_at = run.events("step")[0]["time"]
        run.await_aborts(RANKS, began_at - 1)
        assert run.result()["state_digest"] == digest
        assert ('the leaf "trips"' in run.events("failure")[0]["reason"]) == (where == "batch")
        resumed_at = run.events("resume")[0]["time"]
        assert all(event["step"] < step for event in run.events("step") if event["time"] < resumed_at)


@pytest.mark.parametrize("step", [1, 3])
def test_waiting_long_for_a_late_batch_aborts_nothing(tmp_path, digest, engine, step):
    flags = "--set", f"marker={tmp_path / 'marker'}", "--set", f"late_at={step}", "--set", "late_s=40"
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=flags, engine=engine, **TRAINING) as lab:
        began_at = time.monotonic()
        run, _ = lab.start(0), lab.start(1)
        assert run.result()["state_digest"] == digest
        assert time.monotonic() - began_at > 40 and not run.events("abort")


def spins_that_take(seconds: float) -> int:
    """Returns a count for `spin` that needs at least this much processor time, even at its fastest."""
    compiled, times_s = jax.jit(spin), []
    for _ in range(8):
        began_s = time.process_time()
        compiled(100).block_until_ready()
        times_s.append(time.process_time() - began_s)
    return int(100 * 1.3 * seconds / min(times_s))


def test_waiting_long_in_a_collective_for_a_machine_that_still_computes_aborts_nothing(tmp_path, digest, engine):
    late = "--set", "late_at=3", "--set", f"late_spins={spins_that_take(40)}"
    flags = "--set", f"marker={tmp_path / 'marker'}", *late
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=flags, engine=engine, **TRAINING) as lab:
        began_at = time.monotonic()
        run, _ = lab.start(0), lab.start(1)
        assert run.result()["state_digest"] == digest
        assert time.monotonic() - began_at > 40 and not run.events("abort")
