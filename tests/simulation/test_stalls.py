"""Stuck disks and hung saving threads, in the simulator."""

import pytest

from meshcut.runtime.protocol.events import Stop
from tests.simulation.agent import AgentProcess
from tests.simulation.copies import SimulatedPeers
from tests.simulation.kernel import sleep
from tests.simulation.schedules import play_stall_seed
from tests.simulation.test_scripted_faults import Scripted, aborted_ranks, assert_goes_on, running

LIMIT_S = 20.0
STORAGE = pytest.mark.parametrize("copies", [None, 2], ids=["shared disk", "local disks"])


def hosts_at_work(world: Scripted) -> set[str]:
    return {worker.machine.name for worker in world.running_workers()}


def slow_hosts(world: Scripted) -> list[str]:
    return [event["host"] for event in world.events("slow")]


@pytest.mark.parametrize("commit_every", [10, 900], ids=["a save is due", "no save is due"])
def test_a_hung_saving_thread_aborts_everyone_within_ten_seconds(commit_every):
    world = Scripted(commit_every=commit_every)
    world.run(3)
    world.worker(3).saver_hangs, deadline = 1, world.kernel.now + 10
    world.run(10)
    assert aborted_ranks(world, deadline) == [0, 1, 2, 3]
    assert [(event["cause"], event["suspect"]) for event in world.events("failure")] == [("hang", 3)]
    assert [event["rank"] for event in world.events("worker_started")[4:]] == [3]
    assert world.events("resume")


@STORAGE
def test_a_stuck_disk_is_reported_within_ten_seconds_and_then_only_waited_for(copies):
    world = running(hosts=3, copies=copies, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_stalls = 1
    world.run(10)
    assert any(event["host"] == "host1" and "its disk" in event["reason"] for event in world.events("slow"))
    world.run(LIMIT_S - 11)
    world.machines["host1"].disk_stalls = 0
    assert_goes_on(world)
    assert not world.events("abort")


@STORAGE
def test_a_spare_takes_over_at_the_stall_limit(copies):
    world = running(hosts=3, copies=copies, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_stalls = 1
    world.run(LIMIT_S + 2)
    assert hosts_at_work(world) == {"host0", "host2"}
    assert [event["cause"] for event in world.events("failure")] == ["straggler"]
    assert_goes_on(world)


def test_without_a_spare_the_run_says_so_once_and_takes_one_that_joins_later():
    world = Scripted(hosts=3, stall_limit_s=LIMIT_S)
    world.machines["host2"].power_off()
    world.run(3)
    world.machines["host1"].disk_stalls = 1
    world.run(3 * LIMIT_S)
    assert ["No spare" in event["reason"] for event in world.events("slow")] == [False, True]
    assert not world.events("abort")
    world.machines["host2"].power_on()
    world.run(2)
    assert hosts_at_work(world) == {"host0", "host2"}
    assert_goes_on(world)


def test_no_spare_takes_over_when_every_machine_is_stuck_alike():
    world = running(hosts=4, stall_limit_s=LIMIT_S)
    for name in hosts_at_work(world):
        world.machines[name].disk_stalls = 1
    world.run(3 * LIMIT_S)
    assert sorted(slow_hosts(world)) == ["host0", "host1"]
    assert not world.events("abort")


def test_ranks_go_back_to_a_relieved_machine_only_after_a_commit():
    world = running(hosts=3, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_stalls = world.machines["host2"].disk_stalls = 1
    world.run(LIMIT_S + 2)
    world.machines["host1"].disk_stalls = 0
    world.run(3 * LIMIT_S)
    assert hosts_at_work(world) == {"host0", "host2"}

    world.machines["host2"].disk_stalls = 0
    assert_goes_on(world)
    world.machines["host2"].disk_stalls = 1
    world.run(LIMIT_S + 2)
    assert hosts_at_work(world) == {"host0", "host1"}


def test_a_standby_takes_over_from_a_leader_whose_log_is_stuck():
    world = running(num_coordinators=2, stall_limit_s=LIMIT_S)
    world.machines["coordinator0"].disk_stalls = 1
    world.run(10)
    assert slow_hosts(world) == ["coordinator0"]
    world.run(LIMIT_S)
    assert world.events("stepped_down")
    assert_goes_on(world)


@pytest.mark.parametrize("first_seed", [0, 150])
def test_stalls_among_other_faults_break_no_promise(first_seed):
    for seed in range(first_seed, first_seed + 150):
        play_stall_seed(seed)


@pytest.mark.parametrize("seed", [2718, 4112])
def test_a_pause_of_the_process_does_not_add_to_the_timeout_of_a_hung_saving_thread(seed):
    play_stall_seed(seed)


@pytest.mark.parametrize("stuck", [["host0", "host1", "host2"], ["host0", "host1"]], ids=["all", "too many to replace"])
def test_the_last_machine_to_leave_a_shared_stall_gets_the_whole_limit(stuck):
    world = running(ranks=6, hosts=4, stall_limit_s=LIMIT_S)
    for name in stuck:
        world.machines[name].disk_stalls = 1
    world.run(2 * LIMIT_S)
    for name in stuck[:-1]:
        world.machines[name].disk_stalls = 0
    world.run(LIMIT_S - 2)
    assert not world.events("abort")
    world.run(4)
    assert stuck[-1] not in hosts_at_work(world)
    assert_goes_on(world)


@STORAGE
def test_a_spare_takes_over_from_a_machine_whose_saves_keep_failing(copies):
    world = running(hosts=3, copies=copies, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_errors = 1
    world.run(LIMIT_S - 1)
    assert slow_hosts(world) == ["host1"] and not world.events("abort")
    world.run(3)
    assert hosts_at_work(world) == {"host0", "host2"}
    assert_goes_on(world)


def test_one_failed_save_before_a_long_interval_replaces_nobody():
    world = Scripted(hosts=3, step_s=1.0, commit_every=50, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_errors = 1
    world.run(55)
    world.machines["host1"].disk_errors = 0
    world.run(55)
    assert len(world.events("save_failed")) == 1 and world.commits == [100]
    assert not world.events("abort") and not world.events("slow")


@pytest.mark.parametrize("ranks", [4, 2], ids=["two machines write", "one writes"])
def test_no_spare_takes_over_when_the_shared_disk_is_full(ranks):
    world = running(ranks=ranks, hosts=4, stall_limit_s=LIMIT_S, last_step=10_000)
    world.shared_disk.full = 1
    world.run(3 * LIMIT_S)
    world.shared_disk.full = 0
    assert_goes_on(world)
    assert not world.events("abort")


def test_a_spare_saves_the_last_step_if_one_machine_cannot():
    world = Scripted(hosts=3, last_step=10)
    world.machines["host1"].disk_errors = 1
    world.run(20)
    assert world.outcome(0).committed_step == 10 and not world.outcome(0).error


def test_ranks_go_back_in_the_end_from_a_spare_that_can_never_commit():
    world = running(hosts=3, stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_stalls = world.machines["host2"].disk_stalls = 1
    world.run(LIMIT_S + 2)
    world.machines["host1"].disk_stalls = 0
    world.run(6 * LIMIT_S)
    assert hosts_at_work(world) == {"host0", "host1"}
    assert_goes_on(world)


@STORAGE
@pytest.mark.parametrize("has_stuck_batch", [False, True])
@pytest.mark.parametrize("is_mended", [False, True])
def test_a_stop_waits_for_stuck_storage_for_two_stall_limits(copies, has_stuck_batch, is_mended):
    world = Scripted(copies=copies, stall_limit_s=LIMIT_S)
    hosts = [world.machines[name] for name in ("host0", "host1")]
    for host in hosts:
        host.stuck_batch = 18 if has_stuck_batch else None
    world.run(3)
    for host in hosts:
        host.disk_stalls = 1
    world.run(3 * LIMIT_S)
    world.coordinator_hosts[0].coordinator.feed(Stop())
    world.run(2 * LIMIT_S - 2)
    assert not world.outcome(0)
    for host in hosts:
        host.disk_stalls -= is_mended
    world.run(5)
    if is_mended:
        assert world.outcome(0).committed_step == world.events("step")[-1]["step"] and not world.outcome(0).error
    else:
        assert "before stopping" in world.outcome(0).error and "its disk" in world.outcome(0).error


def test_a_stop_waits_no_longer_for_a_log_that_does_not_answer():
    world = running(stall_limit_s=LIMIT_S)
    world.machines["coordinator0"].disk_stalls = 1
    world.coordinator_hosts[0].coordinator.feed(Stop())
    world.run(2 * LIMIT_S + 3)
    assert "before stopping: the coordinator has waited for the commit log" in world.outcome(0).error


def test_an_agent_leaves_at_the_stall_limit_although_every_machine_is_stuck():
    world = running(stall_limit_s=LIMIT_S)
    world.machines["host0"].disk_stalls = world.machines["host1"].disk_stalls = 1
    world.run(2 * LIMIT_S)
    world.machines["host0"].agent.feed(Stop())
    world.run(LIMIT_S - 1)
    assert not world.events("agent_quit")
    world.run(3)
    assert [event["host"] for event in world.events("agent_quit")] == ["host0"]


def test_a_disk_that_is_stuck_as_its_copies_are_counted_only_delays(monkeypatch):
    world, show = running(copies=2), SimulatedPeers.show
    began_at = world.kernel.now

    def show_unless_stuck(peers: SimulatedPeers, machine, request):
        if machine.name == "host1" and world.kernel.now < began_at + 16:
            sleep(5)
            return "host1 does not answer"
        return show(peers, machine, request)

    def disk_call_s(agent: AgentProcess) -> float:
        age_s = world.kernel.now - began_at
        return age_s if agent.machine.name == "host1" and age_s < 16 else 0.0

    monkeypatch.setattr(SimulatedPeers, "show", show_unless_stuck)
    monkeypatch.setattr(AgentProcess, "disk_call_s", property(disk_call_s))
    world.run(25)
    assert not world.events("abort")
    assert_goes_on(world)
