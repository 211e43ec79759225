"""A run that a caller drives keeps the promises, and the caller gets the right answers, under any faults."""

import dataclasses
import itertools

import pytest
from msgspec.structs import replace

from meshcut.runtime.protocol.agent import reports
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.agent.saves import MachineSaves
from meshcut.runtime.protocol.caller import Caller
from meshcut.runtime.protocol.coordinator.pacing import RETRY_SAVE_AFTER_S, CheckpointInterval, StepWindow
from tests.simulation.caller import Desk
from tests.simulation.oracle import Violation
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
    setup = dataclasses.replace(setup, load_s=0.001)
    history = [event for event in play(setup, [], seed=0).history if event["event"] in ("step", "resume")]
    pairs = itertools.pairwise(history)
    gaps_s = [after["time"] - before["time"] for before, after in pairs if before["event"] == after["event"] == "step"]
    assert len(gaps_s) == 59 and max(gaps_s) < 0.04


def test_no_step_is_granted_before_the_next_try_of_a_save_is():
    """A caller that asked for the save only to free its batches goes on as soon as an earlier save is committed."""
    window = StepWindow(0, last_step=9, every=100, interval=CheckpointInterval(0.0))
    assert window.extend(0.0, batches_until=1)
    window.finish(0.0, 1)
    window.settle(0.0, window.save_soon(), is_committed=False)
    window.save_soon()
    assert not window.extend(0.0, batches_until=2)
    assert window.grant_retry(RETRY_SAVE_AFTER_S) and window.extend(RETRY_SAVE_AFTER_S, batches_until=2)


def test_a_commit_with_no_new_step_waits_for_its_copies_although_their_first_repair_fails(monkeypatch):
    setup = Setup(has_caller=True, copies=2, last_step=2, commit_every=1, attended=False)
    with World(setup) as world:
        world.run(20)
        failures, healed = ["a write failed"], MachineSaves.healed

        def failing_once(saves, now, progress, result, has_steps):
            return healed(
                saves, now, progress, replace(result, error=failures.pop()) if failures else result, has_steps
            )

        monkeypatch.setattr(MachineSaves, "healed", failing_once)
        for machine in world.machines.values():
            machine.start()
        world.run(20)
    assert not failures and [(each.committed_step, each.error) for each in world.outcomes] == [(2, None)] * 2


def test_a_step_is_not_committed_until_the_caller_has_its_results(monkeypatch):
    """Otherwise the next generation would begin after that step, and nothing could make them again."""
    send, lost = Desk.send_results, []

    def losing_the_first_of_step_2(desk, order):
        if (order.step, order.call) == (2, 0) and lost in ([], [order]):
            lost[:] = [order]
        else:
            send(desk, order)

    monkeypatch.setattr(Desk, "send_results", losing_the_first_of_step_2)
    with World(Setup(has_caller=True, last_step=3, commit_every=1)) as world:
        world.run(10)
        assert (world.events("step")[-1]["step"], world.events("commit")[-1]["step"]) == (2, 1)
        world.running_workers()[0].kill()
        world.run(20)
    assert world.kernel.stopped


BUGS = {
    "a replay takes the wrong batch": ((Caller, "_begin_order", "[-behind]", "[-1]"), "same bits"),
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
    with pytest.raises(Violation, match=f"^{promise}"):
        for seed in range(2 * SEEDS_IN_A_SHARE):
            try:
                play_driven_seed(seed)
            except Violation as violation:  # A silent hang in a short run may pass the run's deadline first.
                if promise != "explanation" or not str(violation).startswith("progress: the run is not over"):
                    raise
