"""No phase of a run lasts for ever while a whole mesh is available, and a run that waits says what for."""

import pytest

from meshcut.runtime.protocol.coordinator.leadership import Phase
from meshcut.runtime.protocol.events import Stop
from tests.simulation import faults
from tests.simulation.children import LoaderProcess
from tests.simulation.network import Condition
from tests.simulation.schedules import LASTING_MENU, play_lasting_seed
from tests.simulation.test_scripted_faults import Scripted, assert_goes_on, running
from tests.simulation.test_stalls import LIMIT_S, hosts_at_work, slow_hosts

STAGES = pytest.mark.parametrize("stage", ["fetch", "fork", "load"])


def cut(world: Scripted, one: str, *others: str) -> None:
    pairs = [pair for other in others for pair in ((one, other), (other, one))]
    world.network.conditions += [Condition(*pair, cut=True) for pair in pairs]


def restart_coordinator(world: Scripted) -> None:
    world.coordinator_hosts[0].coordinator.kill()
    world.coordinator_hosts[0].start()


def test_faults_that_are_never_undone_hold_up_no_run_that_has_a_whole_mesh():
    struck = set()
    for seed in range(200):
        try:
            struck |= play_lasting_seed(seed).struck.keys()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulation --lasting --replay {seed}")
            raise
    assert struck >= {kind.__name__ for _, kind, _ in LASTING_MENU}


def test_a_standby_takes_over_if_only_it_reaches_the_machine_that_has_the_last_copies():
    world = running(ranks=2, slots=1, hosts=3, copies=2, num_coordinators=2, last_step=10**6)
    cut(world, "coordinator0", "host1")
    for name, fault in (("host0", faults.empty_disk), ("host1", faults.power_loss)):
        fault(faults.Strike(world, world.machines[name].agent, lasts_s=1.0))
    world.run(40)
    assert_goes_on(world)


@STAGES
def test_a_machine_that_never_becomes_ready_is_named_and_gives_way_to_a_spare_that_joins(stage):
    world = Scripted(hosts=3, stall_limit_s=LIMIT_S)
    world.machines["host1"].blocked_stage = stage
    world.machines["host2"].power_off()
    world.run(3 * LIMIT_S)
    assert ["on host1 are not ready" in event["reason"] for event in world.events("waiting")] == [True]
    world.machines["host2"].power_on()
    world.run(3)
    assert hosts_at_work(world) == {"host0", "host2"} and slow_hosts(world) == ["host1"]
    assert_goes_on(world)


@STAGES
def test_a_lost_machines_ranks_go_to_the_spare_that_is_ready(stage):
    world = Scripted(hosts=4)
    world.machines["host2"].blocked_stage = stage
    world.run(3)
    world.machines["host1"].power_off()
    world.run(7)
    assert hosts_at_work(world) == {"host0", "host3"}


def test_machines_that_all_load_for_longer_than_the_stall_limit_keep_their_ranks():
    world = Scripted(hosts=4, load_s=3 * LIMIT_S, stall_limit_s=LIMIT_S)
    world.run(3 * LIMIT_S + 3)
    assert world.commits and hosts_at_work(world) == {"host0", "host1"} and not world.events("slow")


def test_an_agent_that_is_told_to_stop_waits_for_a_stuck_machines_save_only_until_the_stall_limit():
    world = running(stall_limit_s=LIMIT_S)
    world.machines["host1"].disk_stalls = 1
    world.run(2 * LIMIT_S)
    world.machines["host0"].agent.feed(Stop())
    world.run(LIMIT_S - 1)
    assert not world.events("agent_quit")
    world.run(3)
    assert [event["host"] for event in world.events("agent_quit")] == ["host0"]


def test_a_first_claim_that_the_log_does_not_answer_is_reported():
    world = Scripted()
    world.machines["coordinator0"].disk_stalls = 1
    world.run(10)
    assert ["the commit log" in event["reason"] for event in world.events("slow")] == [True]


def test_a_standby_that_reaches_every_machine_takes_over_from_a_leader_that_does_not():
    world = running(num_coordinators=2, last_step=10**6)
    cut(world, "coordinator0", "host1")
    world.run(20)
    assert world.coordinator_hosts[1].coordinator.core.phase is Phase.RUNNING
    aborts = len(world.events("abort"))
    world.run(60)
    assert len(world.events("abort")) == aborts
    assert_goes_on(world)


def test_a_standby_with_another_whole_mesh_leaves_a_running_leader_alone():
    world = running(hosts=3, num_coordinators=2, last_step=10**6)
    cut(world, "coordinator0", "host2")
    cut(world, "coordinator1", "host1")
    world.run(60)
    assert not world.events("abort")


def test_a_leader_that_was_replaced_while_it_waited_for_machines_ends_with_the_run():
    world = running(num_coordinators=2, last_step=100)
    standby = world.coordinator_hosts[1].coordinator
    standby.pause()
    cut(world, "coordinator0", "host0", "host1")
    world.run(8)
    standby.wake()
    world.run(30)
    assert world.outcome(0) and world.outcome(0).committed_step == world.outcome(1).committed_step == 100


@pytest.mark.parametrize("limits", [2.5, 10])
def test_a_loader_that_needs_several_stall_limits_to_warm_up_gets_them_although_there_is_a_spare(monkeypatch, limits):
    make_batches, began_at = LoaderProcess._make_batches, {}

    def once_warm(loader: LoaderProcess) -> None:
        if loader.kernel.now - began_at.setdefault(loader, loader.kernel.now) >= limits * 7:
            make_batches(loader)

    monkeypatch.setattr(LoaderProcess, "_make_batches", once_warm)
    world = Scripted(ranks=2, hosts=2, last_step=5, stall_limit_s=7.0)
    world.run(10 * limits * 7)
    assert world.commits == [5]


def test_a_restart_of_the_coordinator_moves_no_rank_although_the_spare_finds_it_first():
    world = running(hosts=3)
    world.coordinator_hosts[0].coordinator.kill()
    world.run(0.01)
    world.cut_off("host1")
    world.coordinator_hosts[0].start()
    world.run(1)
    world.cut_off()
    assert_goes_on(world)
    assert len(world.events("worker_started")) == 4


@pytest.mark.parametrize("ranks", [4, 2], ids=["another machine stays", "none stays"])
def test_a_spare_without_the_data_does_not_end_the_run_after_the_coordinator_has_restarted(ranks):
    world = Scripted(ranks=ranks, hosts=ranks // 2 + 1, last_step=10**6)
    world.machines[f"host{ranks // 2}"].has_data = False
    world.run(3)
    world.machines["host0"].power_off()
    restart_coordinator(world)
    world.run(100)
    assert world.outcome(0) is None
    world.machines["host0"].power_on()
    assert_goes_on(world)


@pytest.mark.parametrize("commit_every", [10, 10**5], ids=["with commits since", "without"])
def test_a_new_leader_does_not_report_the_old_fault_that_a_spare_remembers(commit_every):
    world = Scripted(ranks=2, hosts=2, commit_every=commit_every, last_step=10**6)
    world.run(3)
    world.cut_off("host0")
    world.run(8)
    world.cut_off()
    world.run(5)
    assert len(world.events("failure")) == 1
    world.machines["host1"].power_off()
    restart_coordinator(world)
    world.run(5)
    assert hosts_at_work(world) == {"host0"} and len(world.events("failure")) == 1


def test_a_standby_whose_spare_could_run_most_of_the_mesh_leaves_a_running_leader_alone():
    world = running(ranks=3, hosts=3, num_coordinators=2, last_step=10**6)
    cut(world, "coordinator0", "host2")
    cut(world, "coordinator1", "host1")
    world.run(60)
    assert not world.events("abort")


def test_coordinators_that_see_nothing_of_each_others_mesh_let_each_other_commit():
    world = Scripted(ranks=2, hosts=2, num_coordinators=2, step_s=30.0, commit_every=2)
    cut(world, "coordinator0", "host1")
    cut(world, "coordinator1", "host0")
    world.run(1000)
    assert len(world.commits) >= 3


def test_coordinators_that_see_nothing_of_each_others_mesh_commit_although_the_log_is_slower_than_their_heartbeats():
    world = Scripted(ranks=2, hosts=2, num_coordinators=2, step_s=100.0, commit_every=2, disk_s=4.0, stall_limit_s=600)
    cut(world, "coordinator0", "host1")
    cut(world, "coordinator1", "host0")
    world.run(4000)
    assert len(world.commits) >= 3


def test_takeovers_that_the_agents_witness_put_no_heartbeats_in_the_log():
    world = running(num_coordinators=2, commit_every=10, last_step=10**6)
    for host in world.coordinator_hosts:
        host.coordinator.pause()
        world.run(15)
        host.coordinator.wake()
        world.run(15)
    assert len(world.events("stepped_down")) == 2
    for machine in world.machines.values():
        machine.slowness = 1e4
    world.run(5)
    entries = world.backend().last()
    world.run(30)
    assert world.backend().last() == entries


@pytest.mark.parametrize("is_healed", [True, False], ids=["in sight", "out of sight"])
def test_a_coordinator_that_was_often_replaced_takes_over_at_once_when_its_rival_dies(is_healed):
    world = Scripted(ranks=2, hosts=2, num_coordinators=2, step_s=1.0, slowness=10, commit_every=2, last_step=10**6)
    cut(world, "coordinator0", "host1")
    cut(world, "coordinator1", "host0")
    loser, winner = world.coordinator_hosts
    world.run(1)
    while loser.coordinator.core._election._defeats < 6:
        world.run(5)
    assert winner.coordinator.core.phase is Phase.RUNNING
    if is_healed:
        world.cut_off()
        world.run(10)
    resumes = len(world.events("resume"))
    winner.power_off()
    world.run(20)
    assert len(world.events("resume")) > resumes


def test_a_standby_that_reaches_a_spare_takes_over_from_a_leader_that_has_none_for_a_stuck_machine():
    world = running(hosts=3, num_coordinators=2, stall_limit_s=LIMIT_S, last_step=10**6)
    cut(world, "coordinator0", "host2")
    world.machines["host1"].disk_stalls = 1
    world.run(LIMIT_S + 15)
    assert hosts_at_work(world) == {"host0", "host2"}


@pytest.mark.parametrize("last_step", [10**6, 70], ids=["in the middle", "at the last step"])
def test_a_spare_stands_in_when_two_machines_cannot_copy_to_each_other(last_step):
    world = running(hosts=3, copies=2, stall_limit_s=LIMIT_S, last_step=last_step)
    cut(world, "host0", "host1")
    world.run(2 * LIMIT_S)
    assert world.commits[-1] >= 70
