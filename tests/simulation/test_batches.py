"""Batches that block or crash, in the simulator. No step that was reported may be lost to them."""

import pytest

from meshcut.commits.shards.shard_file import ShardFile
from meshcut.runtime.protocol import events as s
from tests.simulation.agent import BATCHES_AHEAD
from tests.simulation.children import LoaderProcess
from tests.simulation.test_scripted_faults import Scripted, assert_goes_on


def reported_steps(world: Scripted) -> list[int]:
    return [event["step"] for event in world.events("step")]


def block_on_batch(world: Scripted, host: str, step: int) -> None:
    """Runs until the host's loader has begun to make this step's batch, which then does not return."""
    machine = world.machines[host]
    machine.stuck_batch = step
    while not any(isinstance(one, LoaderProcess) and one.stuck_on == step for one in machine.agent.children.values()):
        world.run(0.1)


def test_a_stop_commits_the_last_step_while_one_machine_waits_for_a_batch():
    world = Scripted(commit_every=100)
    world.machines["host1"].stuck_batch = 18
    world.run(3)
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(1)
    assert reported_steps(world)[-1] == world.outcome(0).committed_step == 17
    assert not world.outcome(0).error and not world.events("abort")


def test_a_machine_can_leave_while_another_waits_for_a_batch():
    world = Scripted(commit_every=100, hosts=3)
    world.machines["host0"].stuck_batch = world.machines["host1"].stuck_batch = 18
    world.run(3)
    leaving = world.worker(0).machine
    leaving.agent.feed(s.Stop())
    world.run(2)
    assert world.commits == [17]
    assert [event["host"] for event in world.events("agent_quit")] == [leaving.name]


def test_a_batch_that_crashes_ends_the_run_with_every_step_committed_and_none_replayed():
    world = Scripted(commit_every=100)
    world.machines["host1"].crashing_batch = 18
    world.run(30)
    assert reported_steps(world) == list(range(1, 18))
    assert world.outcome(0).committed_step == 17
    assert "batch of step 18" in world.outcome(0).error and "host1" in world.outcome(0).error


def test_a_batch_that_silences_its_process_for_a_while_only_delays_the_step():
    world = Scripted(last_step=25)
    machine = world.machines["host1"]
    machine.stuck_batch = 18
    world.run(2)
    loaders = [child for child in machine.agent.children.values() if child not in machine.agent.workers]
    world.run(20)
    machine.stuck_batch = None
    assert all(loader.alive for loader in loaders)
    world.run(3)
    assert world.outcome(0).committed_step == 25
    assert not world.events("abort")


def test_without_a_spare_a_stuck_loader_is_restarted_less_and_less_often():
    world = Scripted(last_step=25, stall_limit_s=10.0)
    machine = world.machines["host1"]
    machine.stuck_batch = 18
    loaders = set()
    for _ in range(60):
        world.run(1)
        loaders |= {child for child in machine.agent.children.values() if child not in machine.agent.workers}
    assert len(loaders) == 3  # The first, and those started after 10 and 30 seconds.
    first_report = world.events("slow")[0]
    assert first_report["host"] == "host1" and first_report["time"] - world.events("step")[-1]["time"] < 10
    machine.stuck_batch = None
    world.run(3)
    assert world.outcome(0).committed_step == 25
    assert not world.events("abort")


def test_a_stuck_batch_is_reported_within_ten_seconds_while_the_steps_use_those_made_ahead():
    world = Scripted(step_s=5.0)
    world.run(1)
    block_on_batch(world, "host1", BATCHES_AHEAD + 1)
    world.run(9.9)
    assert [event["host"] for event in world.events("slow")] == ["host1"]
    assert reported_steps(world)[-1] < BATCHES_AHEAD and not world.events("abort")


def test_a_stuck_batch_is_reported_within_ten_seconds_although_a_recovery_comes_between():
    world = Scripted(commit_every=10)
    world.run(0.6)
    block_on_batch(world, world.worker(3).machine.name, 41)
    world.run(5)
    world.worker(0).kill()
    world.run(4.9)
    assert [event["step"] for event in world.events("resume")] == [40]
    assert [event["host"] for event in world.events("slow")] == [world.worker(3).machine.name]


def test_a_batch_that_arrives_between_two_generations_is_not_held_against_the_next():
    world = Scripted(commit_every=10)
    world.run(0.6)
    block_on_batch(world, "host1", 41)
    world.run(1)
    world.machines["host0"].agent.kill()
    world.machines["host0"].power_off()
    world.run(2)
    world.machines["host1"].stuck_batch = None
    world.run(100)
    world.machines["host1"].stuck_batch = 41
    world.machines["host0"].power_on()
    world.run(4)
    assert world.events("resume") and not world.events("slow")


def test_a_source_that_stalls_while_the_ring_is_full_is_asked_for_a_batch_after_the_next_step():
    world = Scripted(step_s=2.0)
    world.run(1)
    world.machines["host1"].stuck_batch = BATCHES_AHEAD + 1
    world.run(10)
    assert [event["host"] for event in world.events("slow")] == ["host1"]


def test_the_stall_limit_counts_from_when_the_batch_was_begun():
    world = Scripted(step_s=5.0, hosts=3, stall_limit_s=12.0)
    world.run(1)
    block_on_batch(world, world.worker(3).machine.name, BATCHES_AHEAD + 1)
    world.run(11)
    assert not world.events("abort")
    world.run(3)
    assert sorted(event["rank"] for event in world.events("abort")) == [0, 1, 2, 3]
    world.run(10)
    assert [event["cause"] for event in world.events("failure")] == ["straggler"]


def test_no_spare_takes_over_when_the_batches_of_all_machines_are_stuck():
    world = Scripted(step_s=5.0, hosts=3, stall_limit_s=12.0)
    world.run(1)
    for machine in world.machines.values():
        machine.stuck_batch = BATCHES_AHEAD + 1
    world.run(100)
    assert reported_steps(world)[-1] == BATCHES_AHEAD and not world.events("abort")


def test_batches_that_are_always_slow_but_keep_ahead_of_the_steps_are_reported_only_once():
    world = Scripted(step_s=20.0)
    world.run(1)
    for step in range(BATCHES_AHEAD + 1, 3 * BATCHES_AHEAD):
        block_on_batch(world, "host1", step)
        world.run(8)
    assert len(world.events("slow")) == 1


def test_a_spare_takes_over_from_a_stuck_batch_and_the_stuck_loader_is_replaced():
    world = Scripted(last_step=25, hosts=3, stall_limit_s=10.0)
    world.run(0.6)
    machine = world.worker(3).machine
    (loader,) = (child for child in machine.agent.children.values() if child not in machine.agent.workers)
    machine.stuck_batch = 25
    world.run(11)
    assert loader.alive and not world.events("abort")
    world.run(3)
    assert world.outcome(0).committed_step == 25
    assert not loader.alive


@pytest.mark.parametrize("is_loader", [True, False], ids=["the loader", "the standby worker"])
def test_an_agent_whose_new_child_cannot_load_commits_every_step_before_it_gives_up(is_loader):
    world = Scripted(commit_every=900)
    world.run(3)
    machine = world.machines["host1"]
    machine.cannot_load = True
    idle = [child for child in machine.agent.children.values() if child not in world.running_workers()]
    next(child for child in idle if isinstance(child, LoaderProcess) == is_loader).kill()
    world.run(5)
    assert world.commits == reported_steps(world)[-1:]
    assert [(event["host"], event["exit_code"]) for event in world.events("agent_quit")] == [("host1", 1)]


def assert_latest_commit_is_whole(world: Scripted, step: int) -> None:
    """Each of the two machines must be able to read every shard from its own disk, or from the shared one."""
    commit = world.open_log().latest
    assert commit.step == step == reported_steps(world)[-1]
    for host in ("host0", "host1"):
        for rank, checksum in commit.shards.items():
            ShardFile(world.machines[host].open_shards().local_copy(commit.save, rank), checksum).verify()


def failed_at_step_5(copies: int | None) -> Scripted:
    """Returns a world in which the save of step 5 has failed on one machine, and the next batch does not come."""
    world = Scripted(commit_every=5, copies=copies)
    world.machines["host1"].stuck_batch, world.machines["host1"].disk_errors = 6, 1
    world.run(3)
    assert len(world.events("save_failed")) == 1
    return world


@pytest.mark.parametrize("copies", [None, 2])
def test_a_stop_just_after_a_failed_save_saves_that_step_again(copies):
    world = failed_at_step_5(copies)
    world.machines["host1"].disk_errors = 0
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(1)
    assert len(world.events("save_failed")) == 1
    assert (world.outcome(0).committed_step, world.outcome(0).error) == (5, None)
    assert_latest_commit_is_whole(world, 5)


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("stopped", ["coordinator", "agent"])
def test_a_last_save_that_fails_is_tried_until_the_disk_is_back(stopped, copies):
    world = failed_at_step_5(copies)
    (world.machines["host0"].agent if stopped == "agent" else world.coordinator_hosts[0].coordinator).feed(s.Stop())
    world.run(3)
    assert len(world.events("save_failed")) == 3 and not world.events("agent_quit")
    world.machines["host1"].disk_errors, world.machines["host1"].stuck_batch = 0, None
    world.run(2)
    assert world.commits == [5] and world.events("agent_quit")
    assert_latest_commit_is_whole(world, 5)


@pytest.mark.parametrize("copies", [None, 2])
def test_a_failed_save_is_deleted_only_once_it_cannot_be_tried_again(copies):
    world = failed_at_step_5(copies)
    shards = world.machines["host0"].open_shards()
    (save,) = shards.saves()
    world.machines["host1"].disk_errors, world.machines["host1"].stuck_batch = 0, 7
    world.run(1)
    assert save not in shards.saves()


def test_a_stop_just_after_a_failed_save_ends_with_an_error_if_no_batch_comes():
    world = Scripted(commit_every=5)
    world.machines["host1"].stuck_batch, world.machines["host1"].disk_errors = 6, 1
    world.run(3)
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(7)
    assert "Could not save step 5" in world.outcome(0).error


def test_an_agent_that_is_stopped_just_after_a_failed_save_leaves_even_if_no_batch_comes():
    world = Scripted(commit_every=5)
    world.machines["host1"].stuck_batch, world.machines["host1"].disk_errors = 6, 1
    world.run(3)
    world.machines["host1"].agent.feed(s.Stop())
    world.run(8)
    assert [event["host"] for event in world.events("agent_quit")] == ["host1"]


def with_broken_spares() -> Scripted:
    """Returns a world in which one working machine has just gone, and neither spare has the data."""
    world = Scripted(hosts=4, last_step=10**6)
    world.machines["host2"].has_data = world.machines["host3"].has_data = False
    world.run(3)
    world.machines["host1"].power_off()
    return world


@pytest.mark.parametrize("away_s", [6, 7, 8, 900])
def test_spares_without_the_data_do_not_end_a_run_that_would_have_waited(away_s):
    world = with_broken_spares()
    world.run(away_s)
    assert 2 <= len([event for event in world.events("failure") if event["cause"] == "error"]) < 50
    world.machines["host1"].power_on()
    assert_goes_on(world)


def test_a_spare_that_is_given_its_data_later_is_used():
    world = with_broken_spares()
    world.run(200)
    assert "the job raised on host2, host3" in world.events("waiting")[-1]["reason"]
    committed, world.machines["host3"].has_data = world.commits[-1], True
    world.run(65)
    assert world.commits[-1] > committed


def test_a_batch_that_raises_everywhere_ends_the_run_even_while_a_machine_is_away():
    world = with_broken_spares()
    world.machines["host0"].has_data = False
    world.run(60)
    assert "no data" in world.outcome(0).error


def test_a_batch_on_which_machines_disagree_once_aborts_and_is_made_again():
    world = Scripted(commit_every=100, last_step=60)
    world.machines["host1"].wrong_batches = {18: 1}
    world.run(15)
    assert reported_steps(world) == list(range(1, 61)) and world.commits == [17, 60]
    assert sorted(event["rank"] for event in world.events("abort")) == [0, 1, 2, 3]


def test_machines_that_keep_disagreeing_end_the_run_with_every_earlier_step_committed():
    world = Scripted(commit_every=100)
    world.machines["host1"].wrong_batches = {18: 100}
    world.run(15)
    assert reported_steps(world) == list(range(1, 18)) and world.outcome(0).committed_step == 17
    assert 'the leaf "x" of batch(17) has other values on host0 than on host1' in world.outcome(0).error


def test_a_step_is_not_replayed_with_another_batch_even_if_all_machines_agree_on_it():
    world = Scripted(commit_every=1000)
    world.run(3)
    assert reported_steps(world)[-1] > 9
    for machine in world.machines.values():
        machine.wrong_batches = {9: 100}
    world.worker(1).kill()
    world.run(20)
    assert reported_steps(world).count(9) == 1 and world.outcome(0).committed_step == 8
    assert 'the leaf "x" of batch(8) has other values than it had before' in world.outcome(0).error


def test_a_spare_with_another_corpus_runs_no_step_and_does_not_end_the_run():
    world = Scripted(hosts=3, last_step=10**6)
    world.machines["host2"].corpus = 1
    world.run(3)
    world.machines["host1"].power_off()
    stopped_at = reported_steps(world)[-1]
    world.run(60)
    assert reported_steps(world)[-1] <= stopped_at + 2
    assert "on host2, the corpus has other values" in world.events("failure")[-1]["reason"]
    world.machines["host1"].power_on()
    assert_goes_on(world)


def test_a_standby_that_takes_over_knows_the_corpus_from_the_commit():
    world = Scripted(num_coordinators=2, last_step=10**6)
    world.run(3)
    world.coordinator_hosts[0].power_off()
    for machine in world.machines.values():
        machine.corpus = 1
    world.run(60)
    assert "the corpus has other values than it had before" in world.outcome(1).error
