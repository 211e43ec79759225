"""Scripted faults in the simulator, where minutes take milliseconds."""

import itertools
from unittest.mock import Mock

import pytest

from meshcut.commits import Damaged, SaveFailed, Shards
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.leadership import Phase
from meshcut.runtime.protocol.messages import Finish, Outcome, OverBound
from tests.commits.support import Node
from tests.simulation import faults
from tests.simulation.arithmetic import Collective
from tests.simulation.children import WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.kernel import current_process, sleep
from tests.simulation.network import Condition
from tests.simulation.world import Setup, World


class Scripted(World):
    def __init__(self, **settings) -> None:
        super().__init__(Setup(attended=False, latency_s=0.0, **settings))

    @property
    def commits(self) -> list[int]:
        return [event["step"] for event in self.events("commit")]

    def worker(self, rank: int) -> WorkerProcess:
        return next(worker for worker in self.running_workers() if worker.rank == rank)

    def cut_off(self, *names: str) -> None:
        """These machines, and no others."""
        ends = [pair for name in names for pair in ((name, None), (None, name))]
        self.network.conditions = [Condition(*pair, cut=True) for pair in ends]

    def outcome(self, index: int) -> Outcome | None:
        return next(
            (event["outcome"] for event in self.events("concluded") if event["host"] == f"coordinator{index}"), None
        )


def running(**settings) -> Scripted:
    world = Scripted(**settings)
    world.run(3)
    assert world.commits
    return world


def aborted_ranks(world: Scripted, by: float) -> list[int]:
    return sorted(event["rank"] for event in world.events("abort") if event["time"] <= by)


def assert_goes_on(world: Scripted) -> None:
    before = world.commits[-1]
    world.run(3)
    assert world.commits[-1] > before
    assert world.commits == sorted(world.commits)


def test_an_undisturbed_run_reports_each_step_once_and_commits_its_last():
    world = Scripted(last_step=25)
    world.run(5)
    assert [event["step"] for event in world.events("step")] == list(range(1, 26))
    assert world.commits == [10, 20, 25]
    assert world.outcome(0).committed_step == 25
    assert not world.events("abort") and not world.events("resume")


def test_no_steps_commits_the_initial_state():
    world = Scripted(last_step=0)
    world.run(2)
    assert world.commits == [0]


def test_a_crash_aborts_everyone_and_replaces_only_the_dead():
    world = running()
    committed = world.commits[-1]
    world.worker(3).kill()
    world.run(0.3)
    assert aborted_ranks(world, world.kernel.now) == [0, 1, 2]
    assert {event["suspect"] for event in world.events("abort")} == {3}
    assert [event["rank"] for event in world.events("worker_started")[4:]] == [3]
    assert world.events("resume")[0]["step"] == committed
    assert_goes_on(world)


@pytest.mark.parametrize("victim", ["worker", "host", "coordinator"])
def test_a_short_pause_only_delays(victim):
    world = running()
    process = world.worker(2) if victim == "worker" else world.coordinator_hosts[0].coordinator
    begin, end = (lambda: world.cut_off("host1"), world.cut_off) if victim == "host" else (process.pause, process.wake)
    for change in (begin, end):
        change()
        world.run(3.5)
    assert not world.events("abort")
    assert_goes_on(world)


@pytest.mark.parametrize("step_s", [0.3, 6.0])
@pytest.mark.parametrize("victim", ["worker", "agent", "coordinator"])
def test_a_pause_of_four_seconds_only_delays_whenever_it_begins(victim, step_s):
    for tenths in range(20):
        with Scripted(step_s=step_s, commit_every=2) as world:
            world.run(6.5 + tenths / 10)
            worker = world.worker(3)
            process = {"worker": worker, "agent": worker.agent, "coordinator": world.coordinator_hosts[0].coordinator}[
                victim
            ]
            process.pause()
            world.run(4.0)
            process.wake()
            world.run(6)
            assert not world.events("abort"), tenths


@pytest.mark.parametrize("step_s", [0.05, 6.0])
@pytest.mark.parametrize("order", [("host1", "coordinator0"), ("coordinator0", "host1")], ids=" then ".join)
def test_overlapping_brief_pauses_of_a_machine_and_the_leader_only_delay(order, step_s):
    for tenths in range(10):
        with Scripted(step_s=step_s, num_coordinators=2) as world:
            world.run(3 + tenths / 10)
            for name in order:
                faults.pause_machine(faults.Strike(world, world.machines[name].processes[0], lasts_s=3.2))
                world.run(3)
            world.run(8)
            assert not world.events("abort"), tenths


@pytest.mark.parametrize("step_s", [0.05, 6.0])
@pytest.mark.parametrize(
    "order", list(itertools.permutations(["worker", "agent", "coordinator"], 2)), ids=" then ".join
)
def test_overlapping_brief_pauses_of_single_processes_only_delay(order, step_s):
    for tenths in range(0, 10, 2):
        with Scripted(step_s=step_s, num_coordinators=2) as world:
            world.run(3 + tenths / 10)
            worker = world.worker(3)
            processes = {"worker": worker, "agent": worker.agent, "coordinator": world.coordinator_hosts[0].coordinator}
            first, second = (processes[name] for name in order)
            first.pause()
            world.run(3)
            second.pause()
            first.wake()
            world.run(3)
            second.wake()
            world.run(8)
            assert not world.events("abort"), tenths


def test_a_long_pause_of_every_machine_is_a_fault_although_all_wake_together():
    for hundredths in range(10):
        with running() as world:
            world.run(hundredths / 100)
            for machine in world.machines.values():
                faults.pause_machine(faults.Strike(world, machine.processes[0], lasts_s=5.5))
            world.run(7)
            assert aborted_ranks(world, world.kernel.now) == [0, 1, 2, 3]


BEYOND_THE_LEASES = pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)


@BEYOND_THE_LEASES
def test_a_chain_of_brief_pauses_only_delays():
    world = running()
    for name in ("host1", "coordinator0", "host1"):
        faults.pause_machine(faults.Strike(world, world.machines[name].processes[0], lasts_s=3.5))
        world.run(3.4)
    world.run(8)
    assert not world.events("abort")


@pytest.mark.parametrize("step_s", [0.05, 6.0])
@pytest.mark.parametrize("full_s", [3.0, pytest.param(5.0, marks=BEYOND_THE_LEASES)])
def test_a_queue_that_holds_a_machines_packets_for_seconds_each_way_only_delays(full_s, step_s):
    world = Scripted(step_s=step_s, commit_every=2)
    world.run(3)
    for delay_s in (1.0, 2.0, 3.0, *[full_s] * 9):  # The queue takes a while to fill.
        world.network.conditions = [Condition(*ends, delay_s=delay_s) for ends in (("host1", None), (None, "host1"))]
        world.run(4)
    assert world.commits and not world.events("abort")


@pytest.mark.parametrize("symptom", ["pauses", "hangs"])
def test_a_silent_or_hung_worker_is_named_and_replaced(symptom):
    world = running()
    child = world.worker(1)
    setattr(child, symptom, 1)
    world.run(6)
    assert set(aborted_ranks(world, world.kernel.now)) >= {0, 2, 3}
    assert {event["suspect"] for event in world.events("abort")} == {1}
    assert_goes_on(world)
    if child.pauses:
        child.wake()
    world.run(0.1)
    assert aborted_ranks(world, world.kernel.now) == [0, 1, 2, 3]


def test_a_busy_worker_is_not_hung():
    world = running()
    child = world.worker(1)
    child.hangs = 1
    for _ in range(60):
        world.run(1)
        child.agent.feed(s.Probed(child.number, runnable=True, cpu_s=0.0))
    assert not world.events("abort")


def test_a_spare_takes_over_from_a_machine_that_is_cut_off():
    world = running(hosts=3)
    world.cut_off("host1")
    world.run(6)
    assert aborted_ranks(world, world.kernel.now) == [0, 1, 2, 3]
    assert {event["host"] for event in world.events("worker_started")[4:]} == {"host2"}
    assert_goes_on(world)


def test_without_a_spare_the_run_says_what_is_missing_and_waits():
    world = running()
    world.cut_off("host1")
    world.run(600)
    assert [event["reason"][:14] for event in world.events("waiting")] == ["2 of 4 workers"]
    world.cut_off()
    assert_goes_on(world)


def test_timeouts_do_not_add_up_when_each_fault_hides_the_last():
    world = running()
    began = world.kernel.now
    world.worker(3).pause()
    world.run(4.4)
    world.cut_off("host1")
    world.run(4.2)
    world.coordinator_hosts[0].coordinator.pause()
    world.run(10)
    assert aborted_ranks(world, began + 10) == [0, 1, 2]


def test_a_standby_takes_over_and_the_old_leader_stands_by():
    world = running(num_coordinators=2)
    old, new = (index.coordinator for index in world.coordinator_hosts)
    old.pause()
    world.run(7)
    assert aborted_ranks(world, world.kernel.now) == [0, 1, 2, 3]
    assert new.core.phase is Phase.RUNNING
    old.wake()
    world.run(20)
    assert old.core.phase is Phase.STANDBY
    assert len(world.events("abort")) == 4
    assert_goes_on(world)


def test_a_leader_that_was_replaced_cannot_end_the_run():
    world = running(num_coordinators=2)
    old = world.coordinator_hosts[0].coordinator
    old.pause()
    world.run(7)
    old.wake()
    old.feed(s.LogFailed("damaged", permanent=True))
    world.run(1)
    assert world.outcome(0).error and not world.events("agent_quit")
    assert_goes_on(world)


def test_agents_that_still_hear_a_replaced_leader_ignore_its_end():
    """Above they have hung up by then, so its last word never arrives. Here it is handed to them."""
    world = running(num_coordinators=2)
    old = world.coordinator_hosts[0].coordinator
    old.pause()
    world.run(7)
    effects = old.core.handle(old.clock.read(), s.LogFailed("damaged", permanent=True))
    finish = next(each.message for each in effects if isinstance(each, s.ToAgent) and isinstance(each.message, Finish))
    assert finish.outcome.error
    for host in ("host0", "host1"):
        world.machines[host].agent.feed(s.CoordinatorSaid(0, finish))
    world.run(1)
    assert not world.events("agent_quit")
    assert_goes_on(world)


def test_standbys_learn_the_outcome():
    world = Scripted(num_coordinators=2, last_step=20)
    world.run(5)
    assert world.outcome(1) == world.outcome(0) is not None


@pytest.mark.parametrize("copies", [None, 2])
def test_every_commit_is_reported_although_two_leaders_in_a_row_die_just_after_one(copies, monkeypatch):
    world, committed, feed = running(copies=copies, last_step=10**6), [], CoordinatorProcess.feed

    def die_before_hearing_of_two_commits(leader, event) -> None:
        if isinstance(event, s.Committed):
            committed.append(event.log.step)
            if len(committed) <= 2:
                leader.kill()
                leader.machine.start_soon(0.1)
                return
        feed(leader, event)

    with world:
        before = list(world.commits)
        monkeypatch.setattr(CoordinatorProcess, "feed", die_before_hearing_of_two_commits)
        world.run(15)
        assert len(committed) > 2 and world.commits == before + committed


def test_a_new_leader_reports_the_commit_that_it_finds_only_once_that_has_its_copies():
    """The lead may have changed because a disk was lost, and a reported commit must outlast the loss of another."""
    with running(copies=2, last_step=10**6) as world:
        leader, lost, found = world.coordinator_hosts[0].coordinator, world.machines["host1"], []
        feed = leader.feed

        def die_with_a_disk(event) -> None:
            if not isinstance(event, s.Committed):
                return feed(event)
            found.append(event.log.step)
            lost.power_off()
            lost.disk.root = Node({})
            leader.kill()
            leader.machine.start_soon(0.1)

        leader.feed = die_with_a_disk
        world.run(20)
        assert found[0] not in world.commits
        lost.power_on()
        world.run(10)
        assert found[0] in world.commits  # The oracle has counted two copies at that moment.


@pytest.mark.parametrize("copies", [None, 2])
def test_a_leader_that_slept_between_a_commit_and_its_event_reports_none_after_a_later_one(copies):
    with running(num_coordinators=2, copies=copies, last_step=10**6) as world:
        leader = world.coordinator_hosts[0].coordinator
        feed = leader.feed

        def sleep_before_hearing_of_a_commit(event) -> None:
            if isinstance(event, s.Committed):
                leader.feed = feed
                leader.later(0, feed, event)
                leader.pause()
            else:
                feed(event)

        leader.feed = sleep_before_hearing_of_a_commit
        world.run(12)
        leader.wake()
        world.run(1)
        assert world.commits == sorted(world.commits)


def test_a_standby_that_is_cut_off_as_the_run_is_stopped_ends_too():
    world = running(num_coordinators=2)
    world.cut_off("coordinator1")
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(20)
    world.cut_off()
    world.run(60)
    assert world.outcome(1) == world.outcome(0) is not None


def test_a_standby_that_is_still_starting_as_the_run_is_stopped_ends_too():
    world = Scripted(num_coordinators=2)
    leader, standby = world.coordinator_hosts
    standby.power_off()
    world.run(3)
    standby.power_on()
    standby.coordinator.pause()
    leader.coordinator.feed(s.Stop())
    world.run(3)
    standby.coordinator.wake()
    world.run(60)
    assert world.outcome(1) == world.outcome(0) is not None


def test_stopping_commits_every_step_that_was_reported():
    world = running(commit_every=None)
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(1)
    assert world.outcome(0).committed_step == world.events("step")[-1]["step"] < 1000


def test_an_agent_that_is_told_to_stop_leaves_after_a_commit():
    world = running(hosts=3, commit_every=50)
    reached = world.events("step")[-1]["step"]
    world.machines["host0"].agent.feed(s.Stop())
    world.run(2)
    assert not world.machines["host0"].agent.alive
    assert world.events("resume")[0]["step"] >= reached


@pytest.mark.parametrize("delay_s", [0.02, 0.05, 0.1, 0.15, 0.2, 0.3])
def test_a_signal_that_reaches_an_agent_before_the_coordinator_saves_once(delay_s):
    world = Scripted(commit_every=10**6)
    world.run(3)
    world.machines["host1"].agent.feed(s.Stop())
    world.run(delay_s)
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(2)
    assert world.commits == [world.events("step")[-1]["step"]]


def test_a_failed_save_is_skipped_and_training_goes_on():
    world = running()
    committed, world.shared_disk.full = list(world.commits), 1
    world.run(2)
    assert world.commits == committed and world.events("save_failed") and not world.events("abort")
    world.shared_disk.full = 0
    assert_goes_on(world)


def test_a_failed_save_is_not_committed_though_the_log_can_be_written(monkeypatch):
    world = running()
    committed = list(world.commits)
    with monkeypatch.context() as patch:
        patch.setattr(Shards, "put", Mock(side_effect=SaveFailed("no space")))
        world.run(2)
    assert world.commits == committed and world.events("save_failed") and not world.events("abort")
    assert world.open_log().latest.step == committed[-1]
    assert_goes_on(world)


def test_a_last_step_that_cannot_be_saved_fails_the_run(monkeypatch):
    world = Scripted(last_step=5)
    monkeypatch.setattr(Shards, "put", Mock(side_effect=SaveFailed("no space")))
    world.run(30)
    assert "no space" in world.outcome(0).error


def test_a_recurring_error_ends_the_run_with_the_work_before_it_committed():
    world = Scripted()
    world.raises_at = 17
    world.run(30)
    outcome = world.outcome(0)
    assert "boom" in outcome.error and "step 17" in outcome.error
    assert outcome.committed_step == 16


def test_two_live_agents_with_one_name_end_the_run():
    world = Scripted(copies=2)
    world.machines["host1"].name = "host0"
    world.run(7)
    assert "same name" in world.outcome(0).error and not world.events("step")


def test_a_dead_coordinators_last_write_does_not_end_the_run_by_landing_late():
    world = running(copies=2)
    index, etcd = world.coordinator_hosts[0], world.etcd
    predecessor = world.open_log()
    index.coordinator.kill()
    create = etcd.create

    def overtaken(index: int, data: bytes) -> bool:
        etcd.create = create
        world.operator.later(0, predecessor.begin_generation, "a coordinator that has died since")
        sleep(0.01)
        return create(index, data)

    etcd.create = overtaken
    index.start()
    assert_goes_on(world)


def test_a_standby_with_an_empty_disk_does_not_build_on_a_log_that_has_gone_back():
    world = running(copies=2, num_coordinators=2)
    world.coordinator_hosts[0].coordinator.kill()
    del world.etcd.entries[max(world.etcd.entries)]
    with pytest.raises(Damaged, match="is missing"):
        world.run(7)


def test_a_spare_that_cannot_hear_the_leader_does_not_depose_it():
    world = running(hosts=4, num_coordinators=2)
    world.network.conditions = [Condition("coordinator0", spare, cut=True) for spare in ("host2", "host3")]
    world.run(20)
    assert not world.events("abort")


def test_a_standby_that_wakes_does_not_act_on_old_news():
    world = Scripted(num_coordinators=2)
    world.coordinator_hosts[0].power_off()
    world.run(0.3)
    world.coordinator_hosts[1].coordinator.pause()
    world.coordinator_hosts[0].power_on()
    world.run(3)
    world.coordinator_hosts[1].coordinator.wake()
    assert_goes_on(world)
    assert not world.events("abort")


def test_timeouts_do_not_add_up_when_a_machine_dies_just_before_it_finds_a_data_link_cut():
    world = running(step_s=0.3, commit_every=2)
    world.run(0.03)  # Just after a heartbeat, so that the cut is found as late as it can be.
    began, machine = world.kernel.now, world.machines["host1"]
    world.data_plane.cut(machine, began)
    world.run(5.4)
    machine.power_off()
    world.run(10)
    assert aborted_ranks(world, began + world.timing.abort_by_s + 0.1) == [0, 1]


def test_timeouts_do_not_add_up_when_a_machine_stops_hearing_the_leader_and_then_dies():
    """So a status cannot vouch for any time after the last assignment that the agent got."""
    world = running(step_s=0.3, commit_every=2)
    began = world.kernel.now
    world.network.conditions = [Condition("coordinator0", "host1", cut=True)]
    world.run(4)
    world.machines["host1"].power_off()
    world.run(4.4)  # The leader is about to find the machine silent.
    world.cut_off("coordinator0")
    world.run(10)
    assert aborted_ranks(world, began + world.timing.abort_by_s + 0.1) == [0, 1]


def test_workers_that_all_wait_for_each_other_abort():
    world = running()
    began, contribute = world.kernel.now, world.data_plane.contribute

    def lost_once(*_) -> Collective:
        world.data_plane.contribute = contribute
        return Collective()

    world.data_plane.contribute = lost_once
    world.run(10)
    assert aborted_ranks(world, began + 10) == [0, 1, 2, 3]
    assert_goes_on(world)


def test_a_claim_that_was_held_up_by_a_partition_does_not_depose_a_later_leader():
    world = running(copies=2, hosts=3, num_coordinators=2, coordinators_have_workers=True)
    first = world.coordinator_hosts[0]
    first.coordinator.kill()
    world.etcd.down = 1
    first.start()
    world.run(0.3)
    world.cut_off(first.name)
    world.etcd.down = 0
    world.run(7)
    healed_at = world.kernel.now
    assert world.events("resume")
    world.cut_off()
    world.run(10)
    assert all(event["time"] < healed_at for event in world.events("abort"))


def test_a_rank_that_goes_back_to_its_old_worker_is_recorded_again():
    world = running(hosts=3)
    first = world.worker(2)
    for absent in ("host1", "host2"):
        world.cut_off(*{"host1", absent})
        world.run(7)
    world.coordinator_hosts[0].coordinator.kill()
    world.cut_off("host2")
    world.coordinator_hosts[0].start()
    world.run(3)
    assert world.worker(2) is first
    assert [event["pid"] for event in world.events("worker_started") if event["rank"] == 2][-1] == first.pid


@pytest.mark.parametrize("sync_s", [0.06, 0.07, 0.08, 0.09, 0.1])
def test_a_standby_does_not_take_over_from_a_leader_whose_first_claim_is_slow(sync_s):
    world = Scripted(num_coordinators=2)
    sync_directory = world.shared_disk.sync_directory

    def slowly(directory):  # Meanwhile the claim can be read, though its maker has not heard that it succeeded.
        if (process := current_process()) and process.machine.name == "coordinator0":
            sleep(sync_s)
        sync_directory(directory)

    world.shared_disk.sync_directory = slowly
    world.run(30)
    assert world.commits
    assert not world.events("resume") and not world.events("stepped_down")


@pytest.mark.parametrize("survives_abort", [True, False])
@pytest.mark.parametrize(("step", "committed"), [(1, None), (7, 6), (11, 10)])
def test_a_step_that_is_refused_memory_twice_ends_the_run(step, committed, survives_abort):
    world = Scripted(commit_every=10, survives_abort=survives_abort)
    world.refuses_memory_at = step
    world.run(30)
    assert (world.outcome(0).committed_step, world.outcome(0).error) == (committed, "refused")
    assert [event["cause"] for event in world.events("failure")] == ["memory"] * 2


def test_a_step_that_is_refused_memory_once_is_tried_again():
    world = Scripted(commit_every=10)
    world.refuses_memory_at = 17
    world.on_event = lambda event: event == "abort" and setattr(world, "refuses_memory_at", None)
    world.run(10)
    assert not world.outcome(0) and world.commits[-1] > 17
    assert [event["cause"] for event in world.events("failure")] == ["memory"]


@pytest.mark.parametrize("then_crashes", [False, True])
def test_an_overrun_ends_the_run_with_every_finished_step_committed(then_crashes):
    world = running()
    worker = world.worker(1)
    worker.tell(OverBound(worker.generation, "over"))
    if then_crashes:
        worker.kill()
    world.run(30)
    assert world.outcome(0).error.endswith("over")
    assert world.outcome(0).committed_step == max(event["step"] for event in world.events("step"))
