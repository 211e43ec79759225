"""A run that a caller drives keeps the promises, and the caller gets the right answers, under any faults."""

import itertools

import pytest

from meshcut.runtime.protocol.agent import reports
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.caller import Caller
from meshcut.runtime.protocol.coordinator.driving import Driving
from tests.simulation.schedules import play, play_driven_seed
from tests.simulation.test_planted_bugs import plant
from tests.simulation.world import Setup, World

SEEDS_IN_A_SHARE = 120


@pytest.mark.parametrize("share", range(2))
def test_no_schedule_breaks_a_promise(share):
    for seed in range(share * SEEDS_IN_A_SHARE, (share + 1) * SEEDS_IN_A_SHARE):
        try:
            play_driven_seed(seed)
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulation --driven --replay {seed}")
            raise


def test_a_caller_may_think_for_longer_than_any_deadline():
    setup = Setup(has_caller=True, last_step=12, thinks_s=25.0, step_deadline_s=8.0, stall_limit_s=7.0, hosts=3)
    with World(setup) as world:
        world.run(400)
    assert world.kernel.stopped and world.kernel.now > setup.thinks_s
    assert not any(map(world.events, ("abort", "slow", "moved", "waiting")))


@pytest.mark.parametrize("hosts", [1, 3, 24])
def test_no_message_of_a_step_or_a_call_waits_for_a_tick(hosts):
    """A step takes 1 ms and a message at most as long, and ticks are 250 ms apart."""
    setup = Setup(
        hosts, hosts, 1, has_caller=True, last_step=60, commit_every=None, step_s=0.001, tick_s=0.25, disk_s=1e-5
    )
    history = [event for event in play(setup, [], seed=0).history if event["event"] in ("step", "resume")]
    pairs = itertools.pairwise(history)
    gaps_s = [after["time"] - before["time"] for before, after in pairs if before["event"] == after["event"] == "step"]
    assert len(gaps_s) > 40 and max(gaps_s) < 0.04


BUGS = {
    "a replay takes the wrong batch": ((Caller, "_begin_order", "[-behind]", "[-1]"), "same bits"),
    "a step is committed whose results the caller has not heard": (
        (Driving, "review", "window.run_until if is_stopping else wishes.heard", "window.run_until"),
        "the run stands at",
    ),
    "lost results are not sent again": ((MachineProgress, "take_order", "self.orders.repeat()", "pass"), "explanation"),
    "a worker that has returned hides a deadlock": (
        (reports, "stall", "processes.stall(now, judged, call)", "processes.stall(now, step)"),
        "abort",
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_simulator_catches(name, monkeypatch):
    patch, promise = BUGS[name]
    plant(monkeypatch, *patch)
    with pytest.raises(AssertionError, match=f"^{promise}"):
        for seed in range(2 * SEEDS_IN_A_SHARE):
            play_driven_seed(seed)
