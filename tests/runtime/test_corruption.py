"""Real workers that compute wrongly. tests/simulation/test_corruption.py has the protocol's other cases."""

import os

import pytest

from checker.lab.wrong_bits import WrongBits
from tests.runtime.commands import train
from tests.runtime.test_resizing import Machines, assert_matches_one_device

STEPS = 1500
"""The job is slow until it is told to hurry, so these outlast any wait."""


@pytest.fixture
def wrong_bits(tmp_path, monkeypatch):
    orders = WrongBits(tmp_path / "orders")
    for name, value in orders.environment(os.environ.get("PYTHONPATH")).items():
        monkeypatch.setenv(name, value)
    return orders


def slowly(tmp_path, *flags, steps=STEPS):
    return train(tmp_path / "run", f"--set=hurry={tmp_path / 'hurry'}", "--commit-every=2", *flags, steps=steps)


def undisturbed_digest(tmp_path, steps, *flags):
    with train(tmp_path / "undisturbed", "--audit=0", *flags, steps=steps) as run:
        return run.result()["state_digest"]


@pytest.mark.parametrize("engine", ["--engine=native", "--engine=jax"])
def test_a_wrong_number_that_reaches_every_rank_is_traced_to_its_own_and_never_committed(tmp_path, wrong_bits, engine):
    with slowly(tmp_path, "--audit=1", "--machine=ailing", engine) as run:
        run.await_event("commit")
        wrong_bits.order(run.pid("worker_started", rank=2), "state", nan=True)
        assert "worker 2 on ailing computed other bits" in run.refusal(1)
        assert "No commit holds any unchecked work" in run.errors
        (event,) = run.events("corruption")
        assert (event["rank"], event["host"]) == (2, "ailing")
        assert max(each["step"] for each in run.events("step") + run.events("commit")) < event["step"]
    (tmp_path / "hurry").touch()
    with slowly(tmp_path, "--machine=ailing", engine, steps=event["step"] + 5) as run:
        assert run.result()["state_digest"] == undisturbed_digest(tmp_path, event["step"] + 5, engine)
        assert [each["host"] for each in run.events("readmitted")] == ["ailing"]


def test_a_run_that_may_shrink_goes_on_without_the_machine_and_without_a_spare(tmp_path, wrong_bits):
    with Machines(tmp_path, "data=3,model=1") as machines:
        machines.start(0, 1, 2)
        run = machines.train("--audit=1", "--min-workers=2", "--shrink-after=5")
        run.await_event("commit")
        wrong_bits.order(run.pid("worker_started", rank=1), "state", nan=True)
        machines.await_commit_on(2)
        assert [event["rank"] for event in run.events("corruption")] == [1]
        steps = machines.stop()["committed_step"]
    assert_matches_one_device(tmp_path / "run", steps)


def test_a_processor_that_always_rounds_wrongly_is_outvoted(tmp_path, wrong_bits):
    with slowly(tmp_path, "--commit-every=100") as run:
        run.await_event("step")
        wrong_bits.order(run.pid("worker_started", rank=1), "rounding")
        (tmp_path / "hurry").touch()
        assert "another answer to the self-test" in run.refusal(1)
        assert "--from-step 0" in run.errors
        assert [(event["step"], event["rank"]) for event in run.events("corruption")] == [(1000, 1)]


@pytest.mark.parametrize("share", ["-0.1", "1.5", "nan"])
def test_a_share_that_is_none_is_refused(tmp_path, share):
    with train(tmp_path / "run", f"--audit={share}") as run:
        assert f"--audit is {share}" in run.refusal()
    assert not (tmp_path / "run").exists()
