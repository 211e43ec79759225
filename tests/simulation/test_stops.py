"""A run that ends commits the steps that it has reported, although a fault or a failed save has come in between."""

import pytest

from meshcut.runtime.protocol.coordinator.stopping import ABSENCE_S
from meshcut.runtime.protocol.events import Stop
from meshcut.runtime.protocol.messages import Outcome
from meshcut.runtime.protocol.set_batches import MeshSets
from tests.simulation.children import LoaderProcess
from tests.simulation.kernel import sleep
from tests.simulation.stops import SignalledWorld, play_stop_seed
from tests.simulation.test_planned_ends import ENDS, last_step, run_until
from tests.simulation.test_scripted_faults import Scripted
from tests.simulation.world import Setup


def reach(world: Scripted, step: int) -> None:
    run_until(world, lambda: world.events("step") and last_step(world) >= step)


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("end", ["stop", "stop all", "hand-over"])
@pytest.mark.parametrize("after_s", [0, 0.05, 0.2, 1, 3])
def test_a_stop_commits_the_steps_that_were_reported_before_a_crash(end, after_s, copies):
    with Scripted(step_s=0.1, commit_every=500, copies=copies) as world:
        reach(world, 60)
        world.worker(3).kill()
        world.run(after_s)
        ENDS[end](world)
        run_until(world, lambda: world.outcome(0))
        assert world.commits[-1:] == [last_step(world)]
        assert not (world.outcome(0).error or world.outcome(0).unsaved)
        assert "run again" in str(world.events("waiting"))


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("after_s", [0.2, 3])
@pytest.mark.parametrize("skew_s", [0.3, 1.5])
def test_so_does_a_stop_that_reaches_an_agent_before_the_leader(skew_s, after_s, copies):
    with Scripted(step_s=0.1, commit_every=500, copies=copies) as world:
        reach(world, 60)
        world.worker(3).kill()
        world.run(after_s)
        ENDS["drain"](world)
        world.run(skew_s)
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0))
        assert world.commits[-1:] == [last_step(world)]


@pytest.mark.parametrize(("copies", "fill_s"), [(None, None), (None, 0.01), (2, 0.01)])
def test_a_stop_that_reaches_the_leader_much_later_commits_the_reported_steps(copies, fill_s):
    with Scripted(step_s=1.0, commit_every=500, copies=copies, fill_s=fill_s) as world:
        reach(world, 60)
        world.worker(3).kill()
        world.run(3)
        ENDS["drain"](world)
        world.run(10)
        ENDS["stop"](world)
        world.run(120)
        assert world.outcome(0).committed_step == last_step(world)


def test_with_no_slots_a_local_disk_is_not_kept_waiting_for_such_a_stop_which_names_the_steps():
    with Scripted(step_s=1.0, commit_every=500, copies=2) as world:
        reach(world, 60)
        world.worker(3).kill()
        world.run(3)
        ENDS["drain"](world)
        world.run(10)
        ENDS["stop"](world)
        world.run(120)
        assert world.outcome(0).committed_step < world.outcome(0).unsaved == 60


def test_a_stop_with_no_machines_for_that_waits_a_few_seconds_and_says_what_is_not_committed():
    with Scripted(step_s=0.1, commit_every=50) as world:
        reach(world, 60)
        world.machines["host1"].power_off()
        world.run(10)
        ENDS["stop"](world)
        world.run(ABSENCE_S - 0.5)
        assert not world.outcome(0)
        world.run(1)
        assert (world.outcome(0).error, world.outcome(0).committed_step, world.outcome(0).unsaved) == (None, 50, 60)


@pytest.mark.parametrize("end", ["stop", "hand-over"])
def test_a_crash_during_a_stop_loses_no_step(end):
    with Scripted(step_s=1.0, commit_every=500) as world:
        reach(world, 20)
        ENDS[end](world)
        world.run(0.1)
        world.worker(3).kill()
        run_until(world, lambda: world.outcome(0))
        assert world.commits[-1:] == [last_step(world)]


def test_that_replay_does_not_queue_behind_a_later_batch_that_is_stuck():
    with Scripted(step_s=4.0, commit_every=500) as world:
        world.machines["host1"].stuck_batch = 5
        reach(world, 3)
        (stuck,) = (one for one in world.machines["host1"].agent.children.values() if isinstance(one, LoaderProcess))
        ENDS["stop"](world)
        world.run(1)
        world.worker(3).kill()
        world.run(1)
        assert not stuck.alive
        world.run(25)
        assert world.commits[-1:] == [last_step(world)]


@pytest.mark.parametrize("after_s", [20, 45])
def test_a_stop_commits_what_an_earlier_coordinator_has_reported(after_s):
    """The command has seen those steps, and tells its coordinator."""
    with Scripted(step_s=1.0, commit_every=500, num_coordinators=2) as world:
        reach(world, 60)
        world.machines["coordinator0"].power_off()
        world.run(after_s)
        world.coordinator_hosts[1].coordinator.feed(Stop(reported=60))
        world.run(90)
        assert world.outcome(1).committed_step >= 60


def test_a_stop_commits_a_step_that_its_command_has_not_heard_of():
    with Scripted(step_s=1.0, commit_every=500, num_coordinators=2) as world:
        reach(world, 60)
        world.machines["coordinator0"].power_off()
        world.run(20)
        world.coordinator_hosts[1].coordinator.feed(Stop(reported=59))
        world.run(90)
        assert world.outcome(1).committed_step >= 60


def test_a_stop_just_after_a_coordinators_death_commits_its_steps():
    with Scripted(step_s=1.0, commit_every=500, num_coordinators=2) as world:
        reach(world, 60)
        world.machines["coordinator0"].power_off()
        world.run(0.2)
        world.coordinator_hosts[1].coordinator.feed(Stop(reported=60))
        world.run(90)
        assert max(world.commits, default=0) >= 60


def test_a_stop_commits_undone_steps_although_a_machine_is_away():
    with Scripted(step_s=0.1, commit_every=50) as world:
        reach(world, 60)
        world.machines["host1"].power_off()
        world.run(10)
        ENDS["stop"](world)
        world.machines["host1"].power_on()
        run_until(world, lambda: world.outcome(0))
        assert world.commits[-1] >= 60


@pytest.mark.parametrize(("end", "coordinators"), [("stop", 1), ("stop", 2), ("hand-over", 2)])
@pytest.mark.parametrize("outage_s", [40, 200])
def test_a_stop_waits_for_the_commit_log_up_to_its_limit(end, coordinators, outage_s):
    with Scripted(step_s=0.1, commit_every=500, copies=2, num_coordinators=coordinators) as world:
        reach(world, 60)
        world.etcd.down += 1
        ENDS[end](world)
        world.run(outage_s)
        if outage_s > 2 * world.setup.stall_limit_s:
            assert world.outcome(0) and not world.commits
            return
        world.etcd.down -= 1
        run_until(world, lambda: world.outcome(0))
        assert world.commits == [last_step(world)] and not world.outcome(0).error


def fail_the_next_save(world: Scripted) -> None:
    world.shared_disk.full = 1
    run_until(world, lambda: world.events("save_failed"))
    world.shared_disk.full = 0


def test_a_stop_in_an_evaluation_saves_again_the_step_whose_save_had_failed(monkeypatch):
    with Scripted(step_s=1.0, commit_every=10) as world:
        reach(world, 15)
        fail_the_next_save(world)
        monkeypatch.setattr(
            MeshSets, "give_up_if_stuck", lambda _, step, *__: step == 21 and not world.events("resume")
        )
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0))
        assert (world.outcome(0).committed_step, world.outcome(0).error) == (20, None)


@pytest.mark.parametrize("trouble", ["NaN", "batch"])
def test_the_save_before_a_step_that_ends_the_run_is_tried_again(trouble):
    with Scripted(step_s=0.1, commit_every=15) as world:
        if trouble == "NaN":
            world.nan_changes = {(25, 2): {"w": 1}}
            run_until(world, lambda: world.events("waiting"))
            run_until(world, lambda: world.open_log().generation == 2)
            world.run(0.3)  # The replay has begun.
        else:
            world.machines["host1"].crashing_batch = 25
            reach(world, 20)
        fail_the_next_save(world)
        run_until(world, lambda: world.outcome(0))
        assert trouble in world.outcome(0).error and world.commits == [15, 24]
        assert [event["step"] for event in world.events("step")].count(24) == 1


@pytest.mark.parametrize("are_agents_left", [True, False])
def test_a_standby_that_is_about_to_lead_does_not_leave_its_agents_to_audit_alone(are_agents_left):
    with Scripted(step_s=0.1, num_coordinators=2) as world:
        reach(world, 20)
        standby, unchecked = world.coordinator_hosts[1].coordinator.core, Outcome(20, unchecked="no machines")
        for name, machine in world.machines.items():
            if name == "coordinator0" or not (are_agents_left or name == "coordinator1"):
                machine.power_off()
        run_until(world, lambda: not standby.hears_of_leader)
        assert not standby.generation and standby.may_end_as_logged(Outcome(20))
        assert standby.may_end_as_logged(unchecked) != are_agents_left


def test_a_stop_commits_nothing_to_a_disk_that_is_no_longer_needed():
    with Scripted(hosts=3, copies=2, step_s=0.1, commit_every=50) as world:
        spare = world.machines["host2"]
        spare.power_off()
        reach(world, 1)
        spare.power_on()
        reach(world, 60)
        world.machines["host1"].power_off()
        ENDS["stop all"](world)
        run_until(world, lambda: world.outcome(0))
        last_word = [event for event in world.events("left") if event["host"] == "host2"][-1]
        assert last_word["keep_disk"] or world.open_log().latest.save not in spare.open_shards().saves()
        assert world.commits[-1] == last_step(world)


@pytest.mark.parametrize("coordinators", [1, 2])
@pytest.mark.parametrize("trouble", ["full disk", "log"])
def test_a_hand_over_that_cannot_commit_ends_with_an_error(trouble, coordinators):
    copies = 2 if trouble == "log" else None
    with Scripted(step_s=0.1, commit_every=50, num_coordinators=coordinators, copies=copies) as world:
        reach(world, 60)
        if trouble == "log":
            world.etcd.down += 1
        else:
            world.shared_disk.full = 1
        ENDS["hand-over"](world)
        run_until(world, lambda: world.outcome(0))
        assert f"Could not commit step {last_step(world)}" in (world.outcome(0).error or "")


def test_a_hand_over_with_no_machines_for_a_replay_says_what_is_not_committed():
    with Scripted(step_s=0.1, commit_every=50) as world:
        reach(world, 60)
        world.machines["host1"].power_off()
        world.run(10)
        ENDS["hand-over"](world)
        run_until(world, lambda: world.outcome(0))
        assert (world.commits, world.outcome(0).unsaved) == ([50], 60)


@pytest.mark.parametrize("has_successor", [False, True])
def test_a_stop_to_a_leader_that_has_given_way_ends_the_run_unless_another_leads(has_successor):
    with Scripted(step_s=0.1, commit_every=50, num_coordinators=2, copies=2) as world:
        reach(world, 60)
        world.etcd.down += 1
        run_until(world, lambda: world.events("stepped_down"))
        if has_successor:
            world.etcd.down = 0
            (former := world.coordinator_hosts[0].coordinator).pause()
            world.run(30)
            former.wake()
            world.run(1)
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0))
        assert bool(world.outcome(0).error) != has_successor
        world.etcd.down, reported = 0, last_step(world)
        world.run(60)
        assert (last_step(world) > reported) == has_successor


def test_a_hand_over_by_a_leader_that_has_given_way_ends_with_an_error_and_the_run_goes_on():
    with Scripted(step_s=0.1, commit_every=50, num_coordinators=2, copies=2) as world:
        reach(world, 60)
        world.etcd.down += 1
        run_until(world, lambda: world.events("stepped_down"))
        ENDS["hand-over"](world)
        run_until(world, lambda: world.outcome(0))
        assert "Could not commit before handing over" in (world.outcome(0).error or "")
        world.etcd.down, reported = 0, last_step(world)
        run_until(world, lambda: last_step(world) > reported)


def test_a_replay_gives_no_ranks_to_an_agent_that_has_been_let_go():
    with Scripted(hosts=4, step_s=0.1, commit_every=500, copies=2, drain_s=5, load_s=1) as world:
        reach(world, 12)
        ENDS["drain"](world)
        world.run(0.01)
        world.worker(0).kill()
        for name in ("host3", "host0", "host2"):
            world.run(0.01)
            world.machines[name].agent.feed(Stop())
        world.run(0.01)
        ENDS["hand-over"](world)
        run_until(world, lambda: world.outcome(0))
        assert "was told to stop" not in str(world.events("failure"))


def test_a_leader_that_is_stopping_does_not_give_way_for_a_log_that_hangs(monkeypatch):
    with Scripted(step_s=0.1, commit_every=500, num_coordinators=2, copies=2, stall_limit_s=8) as world:
        reach(world, 60)
        monkeypatch.setattr(world.etcd, "create", lambda *_, **__: sleep(1000))
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0))
        assert "Could not commit" in (world.outcome(0).error or "") and not world.events("stepped_down")


@pytest.mark.parametrize("after_s", [0.6, 3])
def test_a_standby_finishes_the_stop_of_a_leader_whose_machine_is_lost(after_s):
    with Scripted(step_s=4.0, commit_every=500, num_coordinators=2) as world:
        reach(world, 5)
        ENDS["stop"](world)
        world.run(after_s)
        world.machines["coordinator0"].power_off()
        run_until(world, lambda: world.outcome(1))
        assert world.outcome(1).committed_step == last_step(world) <= 7 and not world.outcome(1).unsaved


@pytest.mark.parametrize("signal_s", [0.0, 0.7, 3.0])
@pytest.mark.parametrize("restart_s", [0.3, 1.0, 6.0])
def test_a_stop_as_the_leaders_coordinator_dies_ends_the_standby_too(restart_s, signal_s):
    setup = Setup(attended=False, latency_s=0.0, step_s=0.1, commit_every=500, last_step=10_000, num_coordinators=2)
    with SignalledWorld(setup) as world:
        reach(world, 20)
        leader = world.last_leader
        leader.coordinator.kill()
        leader.start_soon(restart_s)
        world.run(signal_s)
        world.signal("stop", leader)
        world.run(20)
        assert len(world.events("concluded")) == 2, f"the standby has trained on, to step {world.furthest}"
        assert world.committed == world.furthest


@pytest.mark.parametrize("signal_s", [0.1, 1.0, 4.0, 5.2])
def test_a_spare_stays_for_the_stop_that_follows_the_loss_of_the_leaders_machine(signal_s):
    settings = {"num_coordinators": 2, "coordinators_have_workers": True, "hosts": 4, "ranks": 6, "commit_every": 500}
    with SignalledWorld(Setup(attended=False, step_s=0.1, last_step=10_000, **settings)) as world:
        reach(world, 20)
        assert any(worker.rank is not None for worker in world.last_leader.agent.workers)
        world.last_leader.power_off()
        world.run(signal_s)
        world.signal("stop all")
        world.run(30)
        assert world.committed == world.furthest


def test_a_stop_is_not_inherited_by_the_next_command():
    with Scripted(step_s=4.0, commit_every=500) as world:
        reach(world, 5)
        ENDS["stop"](world)
        world.run(1)
        world.machines["coordinator0"].power_off()
        world.run(10)
        world.machines["coordinator0"].power_on()
        reach(world, 10)
        assert not world.outcomes


@pytest.mark.parametrize("hands_over", [False, True])
def test_a_standby_leaves_within_a_second_if_the_leader_is_alive(hands_over):
    with Scripted(step_s=0.1, commit_every=500, num_coordinators=2) as world:
        reach(world, 60)
        world.coordinator_hosts[1].coordinator.feed(Stop(hands_over, reported=60))
        world.run(1)
        assert world.outcome(1) == Outcome()
        reach(world, 100)
        assert not world.events("abort")


def test_a_hand_over_commits_what_an_earlier_leader_has_reported():
    with Scripted(step_s=1.0, commit_every=500, num_coordinators=2) as world:
        reach(world, 60)
        world.machines["coordinator0"].power_off()
        world.run(20)
        world.coordinator_hosts[1].coordinator.feed(Stop(hands_over=True))
        run_until(world, lambda: world.outcome(1))
        assert world.commits[-1] >= 60 and world.outcome(1) == Outcome()


@pytest.mark.parametrize("share", range(4))
def test_no_schedule_breaks_an_invariant_of_stopping(share):
    for seed in range(share * 100, (share + 1) * 100):
        play_stop_seed(seed)
