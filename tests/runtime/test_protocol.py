"""Scripted faults against the pure protocol, where minutes take milliseconds."""

import pytest

from meshcut.runtime.protocol import signals as s
from meshcut.runtime.protocol.coordinator import Phase
from tests.runtime.world import World


def running(**settings) -> World:
    world = World(**settings)
    world.run(3)
    assert world.commits
    return world


def aborted_ranks(world: World, by: float) -> list[int]:
    return sorted(event["rank"] for event in world.events("abort") if event["time"] <= by)


def assert_goes_on(world: World) -> None:
    before = world.commits[-1]
    world.run(3)
    assert world.commits[-1] > before
    assert world.commits == sorted(world.commits)


def test_an_undisturbed_run_reports_each_step_once_and_commits_its_last():
    world = World(last_step=25)
    world.run(5)
    assert [event["step"] for event in world.events("step")] == list(range(1, 26))
    assert world.commits == [10, 20, 25]
    assert world.seats[0].outcome.committed_step == 25
    assert not world.events("abort") and not world.events("resume")


def test_no_steps_commits_the_initial_state():
    world = World(last_step=0)
    world.run(2)
    assert world.commits == [0]


def test_a_crash_aborts_everyone_and_replaces_only_the_dead():
    world = running()
    committed = world.commits[-1]
    world.kill_worker(3)
    world.run(0.3)
    assert aborted_ranks(world, world.now) == [0, 1, 2]
    assert {event["suspect"] for event in world.events("abort")} == {3}
    assert [event["rank"] for event in world.events("worker_started")[4:]] == [3]
    assert world.events("resume")[0]["step"] == committed
    assert_goes_on(world)


@pytest.mark.parametrize("victim", ["worker", "host", "coordinator"])
def test_a_short_pause_only_delays(victim):
    world = running()
    child = world.worker(2)[2]
    for paused in (True, False):
        child.paused = paused and victim == "worker"
        world.cut = {"host1"} if paused and victim == "host" else set()
        world.seats[0].paused = paused and victim == "coordinator"
        world.run(3.5)
    assert not world.events("abort")
    assert_goes_on(world)


@pytest.mark.parametrize("symptom", ["paused", "hung"])
def test_a_silent_or_hung_worker_is_named_and_replaced(symptom):
    world = running()
    child = world.worker(1)[2]
    setattr(child, symptom, True)
    world.run(6)
    assert set(aborted_ranks(world, world.now)) >= {0, 2, 3}
    assert {event["suspect"] for event in world.events("abort")} == {1}
    assert_goes_on(world)
    child.paused = False
    world.run(0.1)
    assert aborted_ranks(world, world.now) == [0, 1, 2, 3]


def test_a_busy_worker_is_not_hung():
    world = running()
    host, index, child = world.worker(1)
    child.hung = True
    for _ in range(60):
        world.run(1)
        host.feed(s.Probed(index, runnable=True, cpu_s=0.0))
    assert not world.events("abort")


def test_a_spare_takes_over_from_a_machine_that_is_cut_off():
    world = running(hosts=3)
    world.cut = {"host1"}
    world.run(6)
    assert aborted_ranks(world, world.now) == [0, 1, 2, 3]
    assert {event["host"] for event in world.events("worker_started")[4:]} == {"host2"}
    assert_goes_on(world)


def test_without_a_spare_the_run_says_what_is_missing_and_waits():
    world = running()
    world.cut = {"host1"}
    world.run(600)
    assert [event["reason"][:14] for event in world.events("waiting")] == ["2 of 4 workers"]
    world.cut = set()
    assert_goes_on(world)


def test_timeouts_do_not_add_up_when_each_fault_hides_the_last():
    world = running()
    began = world.now
    world.worker(3)[2].paused = True
    world.run(4.4)
    world.cut = {"host1"}
    world.run(4.2)
    world.seats[0].paused = True
    world.run(10)
    assert aborted_ranks(world, began + 10) == [0, 1, 2]


def test_a_standby_takes_over_and_the_old_leader_stands_by():
    world = running(seats=2)
    old, new = world.seats
    old.paused = True
    world.run(7)
    assert aborted_ranks(world, world.now) == [0, 1, 2, 3]
    assert new.coordinator.phase is Phase.RUNNING
    old.paused = False
    world.run(20)
    assert old.coordinator.phase is Phase.STANDBY
    assert len(world.events("abort")) == 4
    assert_goes_on(world)


def test_a_leader_that_was_replaced_cannot_end_the_run():
    world = running(seats=2)
    old = world.seats[0]
    old.paused = True
    world.run(7)
    old.paused = False
    old.feed(s.LogFailed("damaged", permanent=True))
    world.run(1)
    assert old.outcome.error and not any(host.gone for host in world.hosts.values())
    assert_goes_on(world)


def test_standbys_learn_the_outcome():
    world = World(seats=2, last_step=20)
    world.run(5)
    assert world.seats[1].outcome == world.seats[0].outcome is not None


def test_stopping_commits_every_step_that_was_reported():
    world = running(commit_every=None)
    world.seats[0].feed(s.Stop())
    world.run(1)
    assert world.seats[0].outcome.committed_step == world.events("step")[-1]["step"] < 1000


def test_an_agent_that_is_told_to_stop_leaves_after_a_commit():
    world = running(hosts=3, commit_every=50)
    reached = world.events("step")[-1]["step"]
    world.hosts["host0"].feed(s.Stop())
    world.run(2)
    assert world.hosts["host0"].gone
    assert world.events("resume")[0]["step"] >= reached


def test_a_failed_save_is_skipped_and_training_goes_on():
    world = running()
    committed, world.save_error = list(world.commits), "no space"
    world.run(2)
    assert world.commits == committed and world.events("save_failed") and not world.events("abort")
    world.save_error = None
    assert_goes_on(world)


def test_a_last_step_that_cannot_be_saved_fails_the_run():
    world = World(last_step=5)
    world.save_error = "no space"
    world.run(30)
    assert "no space" in world.seats[0].outcome.error


def test_a_recurring_error_ends_the_run_with_the_work_before_it_committed():
    world = World()
    world.raises_at = 17
    world.run(30)
    outcome = world.seats[0].outcome
    assert "boom" in outcome.error and "step 17" in outcome.error
    assert outcome.committed_step == 16
