"""Workers give up their state on purpose only for a commit that has every reported step, and that needs no base."""

import itertools
from functools import partial

import pytest

from meshcut.commits import Shards
from meshcut.commits.shards.confirmation import Confirmation
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.stopping import STOP_SKEW_S
from tests.simulation import children
from tests.simulation.test_scripted_faults import Scripted, assert_goes_on


def stop_all(world: Scripted) -> None:
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    for agent in filter(None, (machine.agent for machine in world.machines.values())):
        agent.feed(s.Stop())


ENDS = {
    "stop all": stop_all,
    "stop": lambda world: world.coordinator_hosts[0].coordinator.feed(s.Stop()),
    "hand-over": lambda world: world.coordinator_hosts[0].coordinator.feed(s.Stop(hands_over=True)),
    "drain": lambda world: world.machines["host1"].agent.feed(s.Stop()),
    "move": lambda world: setattr(world.machines["host1"], "slowness", 4.0),
}


def run_until(world: Scripted, is_so, patience_s: float = 200) -> None:
    deadline = world.kernel.now + patience_s
    while not is_so():
        assert world.kernel.now < deadline
        world.run(0.002)


def last_step(world: Scripted) -> int:
    return max(event["step"] for event in world.events("step"))


def has_left(world: Scripted) -> bool:
    return any(map(world.events, ("concluded", "agent_quit", "moved")))


def with_spare(**settings) -> Scripted:
    """Returns a run that trains on the first two of three machines."""
    world = Scripted(hosts=3, num_coordinators=2, **settings)
    world.machines["host2"].power_off()
    run_until(world, lambda: world.events("step"))
    world.machines["host2"].power_on()
    return world


@pytest.mark.parametrize("commit_every", [1, 10])
@pytest.mark.parametrize("end", ["hand-over", "drain", "move"])
def test_a_base_that_is_lost_as_the_workers_restart_costs_nothing(end, commit_every):
    with with_spare(periods=(1000,), step_s=0.2, commit_every=commit_every, survives_abort=False) as world:
        world.run(7)
        (base,) = world.open_log().latest.bases
        ENDS[end](world)
        run_until(world, lambda: has_left(world))
        assert world.commits[-1] == last_step(world)
        world.oracle.purged = base.save
        Shards(world.run_dir, world.shared_disk).discard(base.save)
        world.run(15)
        assert_goes_on(world)


@pytest.mark.parametrize("is_lost_first", [True, False])
@pytest.mark.parametrize("end", ["hand-over", "drain"])
def test_a_drain_beside_a_stuck_batch_needs_no_base(end, is_lost_first):
    with with_spare(periods=(1000,), survives_abort=False) as world:
        for machine in world.machines.values():
            machine.stuck_batch = 46
        run_until(world, lambda: last_step(world) == 45)
        ENDS[end](world)
        run_until(world, lambda: world.commits[-1] == 45, patience_s=1)
        if is_lost_first:
            lose_base(world)
        run_until(world, lambda: has_left(world), patience_s=8)
        lose_base(world)
        assert_goes_on_with_batches(world)


def lose_base(world: Scripted) -> None:
    world.oracle.purged = world.open_log().latest.bases[0].save
    Shards(world.run_dir, world.shared_disk).discard(world.oracle.purged)


def assert_goes_on_with_batches(world: Scripted) -> None:
    for machine in world.machines.values():
        machine.stuck_batch = None
    world.run(15)
    assert_goes_on(world)


def idle_on_a_full_disk() -> Scripted:
    """Returns a run whose last step is committed with a base, and whose next batch does not come."""
    world = with_spare(periods=(1000,), survives_abort=False)
    for machine in world.machines.values():
        machine.stuck_batch = 41
    run_until(world, lambda: 40 in world.commits)
    world.shared_disk.full = 1
    return world


def test_a_drain_needs_no_room_while_the_commit_is_whole():
    with idle_on_a_full_disk() as world:
        ENDS["drain"](world)
        run_until(world, lambda: has_left(world), patience_s=1)
        assert not world.events("save_failed") and world.events("agent_quit")[0]["exit_code"] == 0


@pytest.mark.parametrize("is_base_lost", [False, True])
def test_a_drain_that_cannot_make_the_commit_safe_ends_with_an_error(is_base_lost, monkeypatch):
    """With its base whole, the commit lacks only the reserves that a run on several machines is promised."""
    monkeypatch.setattr(children, "Confirmation", partial(Confirmation, needs_reserves=True))
    with idle_on_a_full_disk() as world:
        if is_base_lost:
            lose_base(world)
        ENDS["drain"](world)
        run_until(world, lambda: has_left(world))
        assert [(event["host"], event["exit_code"]) for event in world.events("agent_quit")] == [("host1", 1)]


def test_a_drain_waits_for_the_room_to_write_a_lost_base_again():
    with idle_on_a_full_disk() as world:
        lose_base(world)
        ENDS["drain"](world)
        world.run(3)
        assert world.events("save_failed") and not has_left(world)
        world.shared_disk.full = 0
        run_until(world, lambda: has_left(world), patience_s=3)
        assert_goes_on_with_batches(world)


@pytest.mark.parametrize("has_room", [True, False])
def test_a_stop_ends_well_only_with_a_commit_that_can_be_read(has_room):
    with idle_on_a_full_disk() as world:
        lose_base(world)
        world.shared_disk.full = not has_room
        ENDS["stop all"](world)
        run_until(world, lambda: world.outcome(0), patience_s=10)
        assert bool(world.outcome(0).error) != has_room
        if has_room:
            with Shards(world.run_dir, world.shared_disk).reader(world.open_log().checkpoint()) as reader:
                reader.verify()


@pytest.mark.parametrize(("end", "copies"), [("stop", None), ("drain", 2)])
def test_no_leaf_is_written_again_for_a_stop_or_where_it_has_copies(end, copies):
    with with_spare(periods=(1000,), copies=copies) as world:
        world.run(3)
        ENDS[end](world)
        run_until(world, lambda: has_left(world))
        assert [base.step for base in world.open_log().latest.bases] == [10]
        assert not any(
            Shards(world.run_dir, disk).find_reserves(world.open_log().checkpoint(), None) for disk in world.disks
        )


def replaying_a_nan(copies: int | None = None) -> Scripted:
    world = with_spare(commit_every=100, copies=copies)
    world.nan_changes = {(60, 2): {"w": 1}}
    run_until(world, lambda: "NaN" in str(world.events("waiting")))
    return world


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize(
    ("end", "after_s"),
    [*itertools.product(["stop", "stop all"], [0, 0.05, 0.1, 0.15, 0.2, 0.3, 1]), ("hand-over", 1), ("drain", 1)],
)
def test_the_steps_that_were_reported_before_a_nan_are_committed(end, after_s, copies):
    with replaying_a_nan(copies) as world:
        world.run(after_s)
        ENDS[end](world)
        run_until(world, lambda: has_left(world))
        assert world.commits[-1] == last_step(world) == 59
        assert not any(outcome.error for outcome in world.outcomes)


@pytest.mark.parametrize(("copies", "limit_s"), [(2, STOP_SKEW_S), (None, 20.0)])
@pytest.mark.parametrize("cause", ["crash", "NaN"])
def test_a_drain_waits_for_a_long_replay_only_up_to_its_limit(cause, copies, limit_s):
    with with_spare(step_s=1.0, commit_every=100, copies=copies, stall_limit_s=20.0) as world:
        world.nan_changes = {(60, 2): {"w": 1}} if cause == "NaN" else {}
        run_until(world, lambda: last_step(world) == 59)
        if cause == "crash":
            world.worker(3).kill()
        world.run(8)
        ENDS["drain"](world)
        world.run(limit_s - 0.1)
        assert not world.commits
        run_until(world, lambda: has_left(world), patience_s=4)  # A heartbeat, the granted steps and their commit.
        assert 0 < world.commits[-1] < 59
        run_until(world, lambda: world.outcomes or last_step(world) > 60)
        assert cause == "crash" or ("NaN" in world.outcomes[0].error and world.commits[-1] == 59)


def test_a_stop_fails_if_the_batches_of_that_replay_do_not_come():
    with replaying_a_nan() as world:
        for machine in world.machines.values():
            machine.stuck_batch = 30
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0), patience_s=world.setup.stall_limit_s + 10)
        assert world.commits[-1] == 29 and "Could not commit step 59" in world.outcome(0).error


def test_a_hand_over_waits_for_a_step_that_outlasts_the_stall_limit():
    with with_spare(step_s=12.0, stall_limit_s=7.0) as world:
        ENDS["hand-over"](world)
        run_until(world, lambda: has_left(world))
        assert world.commits == [last_step(world)]


@pytest.mark.parametrize("trouble", ["disk_stalls", "disk_errors"])
def test_a_hand_over_does_not_wait_for_ever_for_a_broken_disk(trouble):
    with with_spare(stall_limit_s=20.0) as world:
        for name in ("host0", "host1"):
            setattr(world.machines[name], trouble, 1)
        ENDS["hand-over"](world)
        run_until(world, lambda: has_left(world), patience_s=25)
