"""Machines that are slow but not stuck, in the simulator."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshcut.rpc.links import Traffic
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.coordinator.config import ExpectedLinks
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.slow_machines import REST_S, SlowMachines, _Evidence, _link_mismatch
from meshcut.runtime.protocol.events import Stop
from meshcut.runtime.protocol.messages import Cost, Costs, Heartbeat, Status
from tests.simulation.children import ChildProcess, WorkerProcess
from tests.simulation.kernel import current_process, sleep
from tests.simulation.schedules import play_move_seed
from tests.simulation.test_scripted_faults import Scripted, aborted_ranks
from tests.simulation.test_stalls import STORAGE, hosts_at_work, slow_hosts


def training(step_s: float = 1.0, hosts: int = 4, **settings) -> Scripted:
    """Three machines at work, and the rest spare. No save is due for a long time."""
    world = Scripted(ranks=6, hosts=hosts, step_s=step_s, commit_every=5000, last_step=10**6, **settings)
    world.run(5)
    return world


def reported_steps(world: Scripted) -> list[int]:
    return [event["step"] for event in world.events("step")]


def moved_hosts(world: Scripted) -> list[str]:
    return [event["host"] for event in world.events("moved")]


@STORAGE
@pytest.mark.parametrize("step_s", [0.02, 1.0])
def test_a_machine_that_slows_to_a_quarter_gives_way_with_no_step_aborted_or_repeated(step_s, copies):
    world = training(step_s, copies=copies)
    world.machines["host1"].slowness, before = 4.0, reported_steps(world)[-1]
    world.run(40)
    assert slow_hosts(world) == moved_hosts(world) == ["host1"]
    assert hosts_at_work(world) == {"host0", "host2", "host3"}
    assert reported_steps(world) == list(range(1, reported_steps(world)[-1] + 1))
    assert not world.events("abort") and not world.events("failure")
    assert 40 - (reported_steps(world)[-1] - before) * step_s < 15


@pytest.mark.parametrize("stolen", [0.05, 0.15])
def test_the_report_of_a_slow_machine_comes_with_its_move_although_another_lags_a_little(stolen):
    world = training(0.1)
    world.machines["host1"].slowness, world.machines["host2"].stolen = 4.0, stolen
    while not world.events("slow"):
        world.run(0.05)
    world.machines["host1"].slowness = 1.0
    world.run(5)
    assert slow_hosts(world) == moved_hosts(world) == ["host1"]


def test_stolen_time_alone_is_evidence():
    world = training()
    world.machines["host2"].stolen = 0.3
    world.run(30)
    assert moved_hosts(world) == ["host2"] and "host takes its cores" in world.events("slow")[0]["reason"]


def test_without_a_spare_it_is_reported_once_and_moves_when_one_joins():
    world = training()
    world.machines["host3"].power_off()
    world.run(10)
    world.machines["host1"].slowness = 2.0
    world.run(120)
    assert slow_hosts(world) == ["host1"] and not world.commits
    world.machines["host3"].power_on()
    world.run(10)
    assert moved_hosts(world) == ["host1"]


@pytest.mark.parametrize("slow", [["host0", "host1", "host2"], ["host0", "host1"]], ids=["all", "most"])
def test_nothing_moves_when_the_machines_are_slow_alike(slow):
    world = training()
    for name in slow:
        world.machines[name].slowness, world.machines[name].stolen = 4.0, 0.5
    world.run(120)
    assert not world.events("slow") and not world.events("resume")


@pytest.mark.parametrize(("hosts", "moved"), [(6, []), (7, ["host1", "host3"])])
def test_two_slow_machines_move_together_or_not_at_all(hosts, moved):
    world = Scripted(ranks=10, hosts=hosts, step_s=1.0)
    world.run(5)
    world.machines["host1"].slowness = world.machines["host3"].slowness = 3.0
    world.run(60)
    assert sorted(slow_hosts(world)) == ["host1", "host3"] and sorted(moved_hosts(world)) == moved


@pytest.mark.parametrize(("spares", "always_slow"), [(1, []), (6, []), (1, ["host5"])])
def test_machines_that_are_slow_by_turns_stay_and_hide_none_that_is_slower(spares, always_slow):
    """Four of twelve are slow at any time, by varying amounts. Every 5 s one recovers, and another takes its place."""
    world, chance = Scripted(ranks=12, slots=1, hosts=12 + spares, step_s=0.5, last_step=10**6), random.Random(0)
    world.run(5)
    names = sorted(hosts_at_work(world))
    for second in range(120):
        for place, name in enumerate(names):
            slowness = chance.uniform(2, 4) if (place - second // 5) % 12 < 4 else 1.0
            world.machines[name].slowness = 8.0 if name in always_slow else slowness
        world.run(1)
    assert len(slow_hosts(world)) > 3 and moved_hosts(world) == always_slow


def with_a_slow_link(monkeypatch, direction: str) -> Scripted:
    """Runs with a slow link "to" or "from" host1. Each machine sends only to the next, so both its ends look alike."""
    world, tell, sending_s = training(), ChildProcess.tell, Counter()

    def tell_of_links(child, message):
        machines = {worker.rank: worker.machine.name for worker in world.running_workers()}
        if isinstance(message, Heartbeat) and child in world.running_workers():
            peer = (child.rank + 2) % 6
            sending_s[child] += 0.4 * (machines.get(peer if direction == "to" else child.rank) == "host1")
            message = replace(message, sending_s=sending_s[child], traffic=Traffic(busiest=(sending_s[child], peer)))
        tell(child, message)

    monkeypatch.setattr(ChildProcess, "tell", tell_of_links)
    world.run(90)
    return world


@pytest.mark.parametrize(("direction", "moved"), [("from", ["host1"]), ("to", ["host0", "host1"])])
def test_the_machine_at_the_slow_end_of_a_link_is_found_with_one_spare(monkeypatch, direction, moved):
    world = with_a_slow_link(monkeypatch, direction)
    assert slow_hosts(world) == moved_hosts(world) == moved and hosts_at_work(world) == {"host0", "host2", "host3"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a move tells the two ends of a link apart.")
def test_the_healthy_sender_on_a_slow_link_is_not_replaced(monkeypatch):
    assert moved_hosts(with_a_slow_link(monkeypatch, "to")) == ["host1"]


def test_an_occasional_slow_step_is_forgotten():
    world = training()
    for _ in range(10):
        world.machines["host1"].slowness = 4.0
        world.run(1)
        world.machines["host1"].slowness = 1.0
        world.run(20)
    assert not world.events("slow")


def test_ranks_whose_work_is_slow_everywhere_move_ever_more_seldom():
    world = training(step_s=2.0, hosts=6)
    while world.kernel.now < 4 * REST_S:
        holders = {worker.machine for worker in world.running_workers() if worker.rank == 2}
        for machine in world.machines.values():
            machine.slowness = 3.0 if machine in holders else 1.0
        world.run(5)
    assert len(moved_hosts(world)) == 3  # At once, and after one and three times `REST_S`.


def test_a_machine_that_was_slow_does_not_take_over_from_the_next_but_does_from_a_lost_one():
    world = training()
    world.machines["host1"].slowness = 4.0
    world.run(30)
    world.machines["host2"].slowness = 4.0
    world.run(120)
    assert moved_hosts(world) == ["host1"] and slow_hosts(world) == ["host1", "host2"]
    world.machines["host0"].power_off()
    world.run(15)
    assert hosts_at_work(world) == {"host1", "host2", "host3"}


def test_nothing_moves_just_before_the_end():
    world = Scripted(ranks=6, hosts=4, step_s=1.0, last_step=5)
    world.machines["host1"].slowness = 4.0
    world.run(30)
    assert world.outcome(0).committed_step == 5 and not world.events("moved")


def test_a_save_that_fails_calls_the_move_off_and_loses_nothing():
    world = training()
    world.shared_disk.full, world.machines["host1"].slowness = 1, 4.0
    world.run(30)
    assert world.events("save_failed") and not world.events("resume")
    world.shared_disk.full = 0
    world.run(15)
    assert moved_hosts(world) == ["host1"] and not world.events("abort")


@STORAGE
@pytest.mark.parametrize("victim", ["host0", "host1", "host3", "coordinator0"])
@pytest.mark.parametrize("after", ["slow", "moved"])
@pytest.mark.parametrize("delay_s", [0.0, 0.001, 0.003, 0.01, 0.1])
def test_a_machine_may_be_lost_at_any_moment_of_a_move(victim, after, delay_s, copies):
    world = training(hosts=5, num_coordinators=2, copies=copies)
    world.machines["host1"].slowness = 4.0
    struck: list[tuple[float, list[int]]] = []

    def strike() -> None:
        needed = victim in hosts_at_work(world) | {"coordinator0"}
        survivors = [worker.rank for worker in world.running_workers() if worker.machine.name != victim]
        struck.append((world.kernel.now, survivors if needed else []))
        world.machines[victim].power_off()

    def strike_soon(event: str) -> None:
        if event == after:
            world.on_event = None
            world.operator.later(delay_s, strike)

    world.on_event = strike_soon
    world.run(90)
    ((struck_at, survivors),) = struck
    if not any(event["time"] <= struck_at + 10 for event in world.events("moved")):
        assert set(survivors) <= set(aborted_ranks(world, struck_at + 10))
    assert "host1" not in hosts_at_work(world) and len(world.running_workers()) == 6
    assert world.events("step")[-1]["time"] > world.kernel.now - 1.5


def test_moves_among_other_faults_break_no_promise():
    histories = [play_move_seed(seed).history for seed in range(120)]
    assert sum(any(event["event"] == "moved" for event in history) for history in histories) > 60


@pytest.mark.parametrize(
    ("sending_s", "waiting_s", "words"),
    [(0.5, 0.0, None), (0.5, 1.0, None), (5.0, 0.0, "sends at least 500 MB"), (0.5, 3.0, "waits 3 s for the network")],
)
def test_links_that_are_far_from_their_description_are_reported_once(monkeypatch, sending_s, waiting_s, words):
    all_reduce = WorkerProcess._all_reduce
    monkeypatch.setattr(WorkerProcess, "_all_reduce", lambda self, *a: self._compute(waiting_s) or all_reduce(self, *a))
    world = training(links=ExpectedLinks(int(sending_s * 1e8), 1e8, 1 + sending_s, "Measure them."))
    world.run(60)
    assert [words in event["reason"] for event in world.events("links")] == ([True] if words else [])


def test_ranks_return_to_the_slow_machine_from_a_spare_that_cannot_make_batches():
    world = Scripted(ranks=4, hosts=3, step_s=1.0)
    world.machines["host1"].power_off()  # So that it becomes the spare, although its name comes first.
    world.run(3)
    world.machines["host1"].power_on()
    world.machines["host1"].has_data, world.machines["host2"].slowness = False, 4.0
    world.run(60)
    assert moved_hosts(world) == ["host2"] and hosts_at_work(world) == {"host0", "host2"}
    assert world.outcome(0) is None


def test_free_slots_on_a_working_machine_are_no_spare_if_too_few_machines_would_keep_copies():
    world = Scripted(ranks=2, hosts=2, copies=2, step_s=1.0)
    world.run(5)
    assert hosts_at_work(world) == {"host0", "host1"}
    world.machines["host1"].slowness = 4.0
    world.run(60)
    assert slow_hosts(world) == ["host1"] and not world.events("resume")
    world.machines["host1"].power_off()
    world.run(30)
    assert "a copy in 2 failure domains" in world.events("waiting")[-1]["reason"]
    world.machines["host1"].power_on()
    world.run(10)
    assert hosts_at_work(world) == {"host0", "host1"} and world.outcome(0) is None


def test_ranks_return_to_the_slow_machine_from_a_spare_that_is_stuck():
    world = training(stall_limit_s=10.0)
    world.machines["host1"].slowness = 4.0
    while not world.events("moved"):
        # The spare may be asked for its first batch within a millisecond of the move, so the fault must be ready.
        world.machines["host3"].stuck_batch = reported_steps(world)[-1] + 1
        world.run(0.001)
    assert world.machines["host3"].stuck_batch == world.events("moved")[0]["step"] + 1
    world.run(20)
    assert hosts_at_work(world) == {"host0", "host1", "host2"}


@pytest.mark.parametrize(("loading_s", "is_slow"), [(1.0, False), (0.1, True)])
def test_a_machine_that_waits_for_batches_is_slow_only_if_the_others_make_theirs_sooner(
    monkeypatch, loading_s, is_slow
):
    def count_waiting(progress, seconds):
        is_last = 2 in progress.ranks
        progress.spend(Cost.BATCHES, seconds * is_last)
        progress.spend(Cost.LOADING, seconds * (1.0 if is_last else loading_s))

    monkeypatch.setattr(MachineProgress, "count_waiting", count_waiting)
    world = training()
    world.run(30)
    assert slow_hosts(world)[:1] == ["host1"] * is_slow


def test_a_first_machine_that_could_run_the_whole_mesh_waits_for_one_to_keep_the_copies():
    world = Scripted(ranks=2, hosts=2, copies=2)
    world.machines["host1"].power_off()
    world.run(10)
    world.machines["host1"].power_on()
    world.run(3)
    assert world.commits and hosts_at_work(world) == {"host0", "host1"}


def test_waiting_for_the_slowest_loader_is_not_blamed_on_the_links():
    links, idle = ExpectedLinks(1000, 1e9, 0.001, "Measure them."), dict.fromkeys(Cost, 0.0) | {Cost.ONE_WORKER: 0.001}
    idle[Cost.NETWORK] = 0.051
    assert "for the network" in _link_mismatch(links, 0.052, idle)
    assert _link_mismatch(links, 0.052, idle | {Cost.LOADING: 0.05}) is None


def test_a_spare_that_is_still_fetching_the_program_yields_to_the_machine_that_has_the_worker():
    membership = Membership(rank_order=(0,))
    spare = membership.hear(0, Status("spare", "c", slots=1))
    assert membership.assign() == [spare]
    loaded = membership.hear(0, Status("loaded", "b", slots=1, program="program", ranks=(0,)))
    assert membership.assign() == [loaded]
    assert (spare.ranks, loaded.ranks) == ((), (0,))


def test_ranks_return_to_the_slow_machine_however_many_spares_cannot_make_batches():
    world = training(hosts=6)
    for name in ("host3", "host4", "host5"):
        world.machines[name].has_data = False
    world.machines["host1"].slowness = 4.0
    world.run(90)
    assert moved_hosts(world) == ["host1"] and hosts_at_work(world) == {"host0", "host1", "host2"}
    assert world.outcome(0) is None


def test_a_machine_that_is_frozen_between_its_steps_is_slow():
    world = training(step_s=0.01)
    for _ in range(20):
        for process in (processes := world.machines["host1"].processes):
            process.pause()
        world.run(1.5)
        for process in processes:
            process.wake()
        world.run(0.2)
    assert moved_hosts(world) == ["host1"] and not world.events("abort")
    assert "paused" in world.events("slow")[0]["reason"]


@pytest.mark.parametrize(("has_stages", "middle_s", "is_slow"), [(False, 4, True), (True, 4, False), (True, 6, True)])
def test_a_middle_stage_may_keep_its_link_twice_as_busy_as_the_ends(has_stages, middle_s, is_slow):
    membership, effects = Membership(rank_order=(0, 1, 2)), []
    config = SimpleNamespace(program="program", links=None, has_stages=has_stages)
    policy, busy_s = SlowMachines(membership, config, effects), dict.fromkeys(("first", "middle", "last"), 0.0)
    for step in range(1, 12):
        for name in busy_s:
            busy_s[name] += middle_s if name == "middle" else 2
            costs = Costs(step, dict.fromkeys(Cost, 0.0) | {Cost.LINK: busy_s[name]})
            membership.hear(0, Status(name, name, slots=1, costs=costs))
        membership.assign()
        policy.judge(6.0 * step, SimpleNamespace(finished=step), committed=0, price_s=5.0)
    assert [effect.fields["host"] for effect in effects] == ["middle"] * is_slow


def test_a_spare_that_leaves_causes_no_save():
    world = training()
    world.machines["host3"].agent.feed(Stop())
    world.run(10)
    assert [event["host"] for event in world.events("agent_quit")] == ["host3"] and not world.events("commit")


def test_every_machine_may_lag_in_a_way_of_its_own():
    world = Scripted(ranks=4, hosts=4, step_s=1.0, last_step=10**6)
    world.run(5)
    world.machines["host0"].slowness, world.machines["host1"].stolen = 3.0, 0.5
    world.run(40)
    assert sorted(moved_hosts(world)) == ["host0", "host1"] and not world.events("abort")


def test_waiting_for_slow_commits_is_not_blamed_on_the_links():
    world = Scripted(commit_every=1, step_s=0.01, links=ExpectedLinks(1000, 1e9, 0.01, "Measure them."))
    sync_directory = world.shared_disk.sync_directory

    def slowly(directory):
        if (process := current_process()) and process.machine.name == "coordinator0":
            sleep(0.5)
        sync_directory(directory)

    world.shared_disk.sync_directory = slowly
    world.run(60)
    assert world.commits and not world.events("links")


def test_one_long_stall_and_a_little_noise_move_no_machine():
    world = training()
    for slowness, seconds in ((12.0, 1), (1.5, 15), (1.0, 30)):
        world.machines["host1"].slowness = slowness
        world.run(seconds)
    assert not world.events("slow") and not world.events("moved")


def test_a_machine_that_lags_in_every_other_long_step_is_found_slow():
    evidence = _Evidence()
    for _ in range(3):
        evidence.add(share=0.6, period_s=30.0)
        evidence.add(share=0.0, period_s=12.0)
        assert evidence.score_s > 0
    assert evidence.is_enough
