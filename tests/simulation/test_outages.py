"""A fault that names no machine gets the spare tried for each, and a log that is away or full is waited for."""

import math

import pytest
from msgspec.structs import replace

from meshcut.rpc.links import Traffic
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from tests.simulation.children import ChildProcess, WorkerProcess
from tests.simulation.network import Condition
from tests.simulation.test_scripted_faults import BEYOND_THE_LEASES, Scripted, aborted_ranks, assert_goes_on, running


def fail_while(world: Scripted, is_faulty, fault: m.Fault) -> None:
    """Has every generation end with this fault before its first step, if `is_faulty` holds for one of its workers."""
    for _ in range(1500):
        if worker := next(filter(is_faulty, world.running_workers()), None):
            worker.apply(m.Failed(worker.generation, fault))
        world.run(0.01)


@pytest.mark.parametrize("cause", [m.Cause.LINK, m.Cause.HANG, m.Cause.DEADLINE, m.Cause.DIVERGENCE])
@pytest.mark.parametrize("faulty", ["host0", "host3"])
def test_the_spare_is_tried_for_each_machine_before_the_run_gives_up(cause, faulty):
    world = running(hosts=5, slots=1)
    fail_while(world, lambda worker: worker.machine.name == faulty, m.Fault(cause, "somewhere"))
    assert faulty not in {worker.machine.name for worker in world.running_workers()}
    assert_goes_on(world)


def test_a_fault_that_no_spare_cures_still_ends_the_run():
    world = running(hosts=5, slots=1)
    fail_while(world, lambda _: True, m.Fault(m.Cause.DIVERGENCE, "everywhere"))
    assert "failed 7 times" in world.outcome(0).error  # Twice as it was, and once without each machine.


def test_a_missed_deadline_that_recurs_first_moves_the_machine_that_the_others_waited_for():
    world = running(ranks=12, hosts=13, slots=1, step_deadline_s=20.0, last_step=10**6)
    world.machines["host11"].slowness = 1e6
    world.run(70)
    assert [event["cause"] for event in world.events("failure")] == ["deadline"] * 2
    assert "host11" not in {worker.machine.name for worker in world.running_workers()}
    assert_goes_on(world)


def test_a_deadline_that_is_missed_before_the_stall_limit_first_moves_the_machine_whose_batch_is_stuck():
    world = running(ranks=12, hosts=13, slots=1, step_deadline_s=10.0, last_step=10**6)
    world.machines["host11"].stuck_batch = 100
    world.run(30)
    assert [event["cause"] for event in world.events("failure")] == ["deadline"] * 2
    assert "host11" not in {worker.machine.name for worker in world.running_workers()}
    assert_goes_on(world)


def test_a_step_that_is_too_long_everywhere_is_not_tried_without_each_machine_of_a_large_mesh():
    world = Scripted(ranks=12, hosts=13, slots=1, step_deadline_s=20.0, step_s=1e6)
    world.run(400)
    assert "failed 10 times" in world.outcome(0).error and "raise --step-deadline" in world.outcome(0).error


def test_two_machines_that_are_wrongly_blamed_for_a_link_do_not_take_turns_for_ever():
    world = running(hosts=5, slots=1)

    def needs_host3(worker: WorkerProcess) -> bool:
        return worker.rank == 0 and any(other.machine.name == "host3" for other in world.running_workers())

    fail_while(world, needs_host3, m.Fault(m.Cause.LINK, "worker 0 cannot look up a name", suspect=0))
    assert_goes_on(world)


def lose_data(world: Scripted, monkeypatch, others_deliver_s: float) -> float:
    """From now on, which it returns, rank 0's data for rank 3 goes unanswered. Others are congested a while."""
    began, tell = world.kernel.now, ChildProcess.tell

    def tell_of_traffic(child: ChildProcess, message: m.FromChild) -> None:
        if isinstance(message, m.Heartbeat):
            age_s = world.kernel.now - began
            others = Traffic(max(age_s - others_deliver_s, 0.0))
            message = replace(
                message, traffic=Traffic(age_s, age_s, 3) if getattr(child, "rank", None) == 0 else others
            )
        tell(child, message)

    monkeypatch.setattr(ChildProcess, "tell", tell_of_traffic)
    return began


@pytest.mark.parametrize("while_s", [4, pytest.param(7, marks=BEYOND_THE_LEASES)])
def test_lost_data_aborts_in_time_although_other_links_go_on_for_a_while(monkeypatch, while_s):
    world = Scripted(step_s=40.0)
    world.run(3)
    began = lose_data(world, monkeypatch, others_deliver_s=while_s)
    world.run(15)
    assert aborted_ranks(world, began + 10) == [0, 1, 2, 3]


@pytest.mark.parametrize("second", ["leader is cut off", "leader pauses", "sender pauses", "its agent pauses"])
def test_lost_data_aborts_in_time_although_a_second_fault_delays_the_news(monkeypatch, second):
    world = Scripted(step_s=40.0)
    world.run(3)
    began = lose_data(world, monkeypatch, others_deliver_s=0)
    world.run(6)
    sender = world.worker(0)
    if second == "leader is cut off":
        world.cut_off("coordinator0")
    else:
        leader = world.coordinator_hosts[0].coordinator
        {"leader pauses": leader, "sender pauses": sender, "its agent pauses": sender.machine.agent}[second].pause()
    world.run(4)
    assert aborted_ranks(world, began + 10) == [0, 1, 2, 3][second == "sender pauses" :]


def test_lost_data_aborts_other_machines_in_time_although_the_senders_last_reports_came_late(monkeypatch):
    world = Scripted(step_s=40.0)
    world.run(3)
    began, sender = lose_data(world, monkeypatch, others_deliver_s=0), world.worker(0).machine
    world.run(2)
    world.network.conditions = [Condition(sender.name, None, delay_s=2.5)]
    world.run(3)
    sender.power_off()
    world.run(10)
    assert aborted_ranks(world, began + 10) == [2, 3]


def test_lost_data_aborts_in_time_although_congestion_and_then_the_loss_of_the_leader_delay_it(monkeypatch):
    world = Scripted(step_s=40.0)
    world.run(3)
    began = lose_data(world, monkeypatch, others_deliver_s=3)
    world.run(6)
    world.cut_off("coordinator0")
    world.run(4)
    assert aborted_ranks(world, began + 10) == [0, 1, 2, 3]


@pytest.mark.parametrize(("lost_s", "congested_s"), [(3, 0), (30, math.inf)], ids=["briefly lost", "starved"])
def test_data_that_is_only_late_leaves_a_lease_room_for_a_pause_of_the_leader(monkeypatch, lost_s, congested_s):
    world = Scripted(step_s=40.0)
    world.run(3)
    lose_data(world, monkeypatch, others_deliver_s=congested_s)
    world.run(lost_s)
    monkeypatch.undo()
    world.coordinator_hosts[0].coordinator.pause()
    world.run(4)
    world.coordinator_hosts[0].coordinator.wake()
    world.run(10)
    assert not world.events("abort")


@pytest.mark.parametrize("is_silent", [True, False], ids=["silent", "only unanswered"])
@pytest.mark.parametrize("round_trip_s", [3.0, pytest.param(4.5, marks=BEYOND_THE_LEASES)])
def test_a_queue_in_which_the_workers_data_waits_too_only_delays(monkeypatch, round_trip_s, is_silent):
    """Rank 0 sends to host1, and waits one round trip for the answer. Leases wait in the same queue."""
    world = Scripted(step_s=60.0)
    for delay_s in (0.0, 1.0, round_trip_s / 2, round_trip_s / 2):
        world.network.conditions = [Condition(*ends, delay_s=delay_s) for ends in (("host1", None), (None, "host1"))]
        world.run(3)
    began = lose_data(world, monkeypatch, others_deliver_s=-world.kernel.now)  # The others have sent nothing so far.
    if is_silent:
        world.data_plane.cut(world.machines["host0"], began)
    world.run(round_trip_s)
    monkeypatch.undo()
    if is_silent:
        world.data_plane.mend(world.machines["host0"])
    world.run(15)
    assert not world.events("abort")


def test_lost_data_is_not_excused_by_another_link_that_seems_silent_after_a_pause():
    silent, lost = m.Fault(m.Cause.LINK, "silent"), m.Fault(m.Cause.LINK, "lost")
    stall = m.Stall(1, 0.0, 0.0, silent, traffic=Traffic(7.0, 7.0, 3), unanswered_link=lost)
    assert stall.failed_link(m.Timing()) is None
    assert replace(stall, traffic=Traffic(7.5, 7.5, 3)).failed_link(m.Timing()) is lost


@pytest.mark.parametrize("others_are_idle", [True, False])
def test_lost_data_aborts_in_time_during_a_long_kernel_unless_other_links_are_busy(monkeypatch, others_are_idle):
    world = Scripted(step_s=40.0)
    world.run(3)
    began = lose_data(world, monkeypatch, others_deliver_s=0 if others_are_idle else math.inf)
    world.run(6)
    assert not world.events("abort")
    world.run(4)
    assert aborted_ranks(world, began + 9) == [0, 1, 2, 3] * others_are_idle
    assert all("has reached rank 3" in event["reason"] and event["suspect"] == 3 for event in world.events("abort"))


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_run_waits_for_etcd_and_says_so(coordinators):
    world = running(copies=2, num_coordinators=coordinators)
    world.etcd.down += 1
    world.run(900)
    assert "commit log" in world.events("waiting")[-1]["reason"] and not world.events("concluded")
    world.etcd.down -= 1
    world.run(30)
    assert_goes_on(world)


def test_a_crash_while_the_shared_disk_is_full_waits_for_room():
    world = running()
    world.shared_disk.full += 1
    world.worker(3).kill()
    world.run(300)
    assert "commit log" in world.events("waiting")[-1]["reason"] and not world.events("concluded")
    world.shared_disk.full -= 1
    assert_goes_on(world)


def test_a_log_that_is_another_runs_is_not_waited_for_for_ever():
    core = (coordinator := running().coordinator_hosts[0].coordinator).core
    core._log_queue.ask(s.CheckLog())
    failure, now = s.LogFailed("another run's", is_wrong_directory=True), coordinator.clock.read()
    effects = core.handle(now, failure) + core.handle(now + 61, failure)
    assert any(isinstance(effect, s.Conclude) and "another run's" in effect.outcome.error for effect in effects)


def test_a_spare_that_cannot_load_is_not_tried_for_a_fault_that_names_no_machine():
    world = Scripted(hosts=3, step_s=1.0)
    world.machines["host2"].blocked_stage = "load"
    world.run(3)
    for _ in range(1200):
        for worker in world.running_workers():
            worker.diverges = worker.rank == 0
        world.run(0.1)
    assert world.outcome(0) and "failed 10 times" in world.outcome(0).error


def test_an_agent_that_is_told_to_stop_waits_for_the_log_only_until_the_stall_limit():
    world = running(copies=2, stall_limit_s=20.0)
    world.etcd.down = 1
    world.run(40)
    world.machines["host0"].agent.feed(s.Stop())
    world.run(19)
    assert not world.events("agent_quit")
    world.run(3)
    assert [event["host"] for event in world.events("agent_quit")] == ["host0"]


def test_a_machine_that_dies_whenever_it_works_and_is_back_before_it_is_missed_gives_way_to_a_spare():
    world = running(hosts=3)
    machine = world.worker(0).machine
    for _ in range(2000):
        if any(worker.machine is machine for worker in world.running_workers()):
            machine.power_off()
            machine.power_on()
        world.run(0.01)
    assert len(world.events("failure")) == 2
    assert_goes_on(world)


def test_a_spare_that_never_loads_does_not_give_the_ranks_back_to_a_machine_whose_links_are_cut():
    world = Scripted(ranks=2, hosts=4, slots=1, step_s=0.5, commit_every=2, stall_limit_s=10)
    world.machines["host2"].blocked_stage = "load"
    world.machines["host3"].power_off()
    world.run(3)
    world.data_plane.cut(world.machines["host1"], world.kernel.now)
    world.run(20)
    world.machines["host3"].power_on()
    world.run(15)
    assert {worker.machine.name for worker in world.running_workers()} == {"host0", "host3"}
    assert_goes_on(world)
