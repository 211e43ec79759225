"""NaNs in the simulator: which are reported, and that the commit before one survives any fault."""

import pytest

from meshcut.commits import Shards
from tests.simulation.test_scripted_faults import Scripted


def reported(world: Scripted) -> list[tuple[int, str]]:
    return [(event["step"], event["leaf"]) for event in world.events("nan")]


def kept_steps(world: Scripted) -> list[int]:
    """The steps that the log keeps, each of which must have all its shards on some disk."""
    commits = world.open_log().commits
    for commit in commits:
        for rank in commit.shards:
            path = Shards(world.run_dir).path(commit.save, rank)
            assert any(disk.is_durable(path) for disk in world.disks), f"{path} is lost"
    return [commit.step for commit in commits]


@pytest.mark.parametrize(("nan_at", "kept"), [(20, [10, 19]), (21, [10, 20]), (3, [2]), (1, [])])
def test_a_nan_ends_the_run_with_a_commit_of_the_step_before_it_and_no_later_one(nan_at, kept):
    world = Scripted(disk_s=0.05)
    world.nan_changes = {(nan_at, 3): {"w": 1}}
    world.run(10)
    assert reported(world) == [(nan_at, "w")]
    assert [event["step"] for event in world.events("step")] == list(range(1, nan_at + 1))
    assert not [event for name in ("abort", "failure", "resume") for event in world.events(name)]
    assert world.commits == kept_steps(world) == kept
    assert f"step {nan_at}" in world.outcome(0).error


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("victim", ["leader", "worker"])
@pytest.mark.parametrize("delay_s", [0.0, 0.02, 0.1, 0.2, 0.3, 0.4])
def test_the_last_good_step_is_committed_despite_a_death_while_it_is_replayed(delay_s, victim, copies):
    world = Scripted(last_step=60, commit_every=10, num_coordinators=2, copies=copies)
    world.nan_changes = {(18, 2): {"w": 1}}

    def kill() -> None:
        if not world.events("nan"):
            (world.coordinator_hosts[0].coordinator if victim == "leader" else world.worker(1)).kill()

    def kill_soon(event: str) -> None:
        if event == "waiting" and world.commits:
            world.on_event = None
            world.operator.later(delay_s, kill)

    world.on_event = kill_soon
    world.run(40)
    assert reported(world) == [(18, "w")]
    assert kept_steps(world) == [10, 17]


def test_a_nan_that_does_not_come_back_stops_nothing():
    world = Scripted(last_step=30)
    world.nan_changes = {(15, 2): {"w": 1}}
    world.on_event = lambda event: event == "waiting" and world.commits and world.nan_changes.clear()
    world.run(20)
    assert not reported(world)
    assert world.outcome(0).committed_step == 30


def test_only_a_net_gain_in_a_leaf_is_reported_and_only_when_it_begins():
    world = Scripted(last_step=60, stops_on_nan=False)
    world.nan_changes = {
        (5, 0): {"placeholders": -1},
        (5, 3): {"placeholders": 1},  # It only moved to another machine.
        (15, 1): {"w": 2},
        (16, 2): {"w": 5},
        (17, 2): {"w": -7},
        (35, 0): {"w": 1, "v": 1},
    }
    world.run(10)
    assert reported(world) == [(15, "w"), (35, "v")]
    assert kept_steps(world) == [10, 30, 50, 60]


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("delay_s", [0.0, 0.002, 0.005, 0.01, 0.02, 0.05, 0.2, 1.0])
def test_the_commit_before_a_nan_survives_the_death_of_the_leader_at_any_moment(delay_s, copies):
    world = Scripted(last_step=60, commit_every=5, keep=1, num_coordinators=2, copies=copies, stops_on_nan=False)
    world.nan_changes = {(15, 2): {"w": 1}}

    def kill_the_leader_soon(event: str) -> None:
        if event == "nan":
            world.on_event = None
            world.operator.later(delay_s, world.coordinator_hosts[0].coordinator.kill)

    world.on_event = kill_the_leader_soon
    world.run(40)
    assert world.outcome(1).committed_step == 60
    assert kept_steps(world) == [10, 60]


@pytest.mark.parametrize("recovers_at", [None, 38])
def test_nans_that_go_on_spreading_after_a_recovery_are_not_reported_again(recovers_at):
    world = Scripted(last_step=80, keep=1, stops_on_nan=False)
    world.nan_changes = {(step, 1): {"w": 1} for step in range(15, 81)}
    if recovers_at:
        world.nan_changes[recovers_at, 1] = {"w": 15 - recovers_at}
    for commit in (20, 50):
        while commit not in world.commits:
            world.run(0.01)
        world.worker(0).kill()
    world.run(20)
    assert len(world.events("resume")) == 2
    assert reported(world) == ([(15, "w"), (39, "w")] if recovers_at else [(15, "w")])
    assert kept_steps(world) == ([10, 30, 80] if recovers_at else [10, 80])


def test_an_error_of_pytorchs_ends_a_run_that_goes_on_after_nans():
    world = Scripted(last_step=30, stops_on_nan=False)
    world.nan_changes = {(5, 0): {"checks/own_leaf": 1}, (15, 0): {"a": 1, "checks/an index is out of range": 1}}
    world.run(10)
    assert world.commits == [10, 14] and "step 15: an index is out of range" in world.outcome(0).error
