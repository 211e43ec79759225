"""Machines that compute wrongly, in the simulator. Its oracle checks every commit's bits, and whoever is blamed."""

import itertools
from dataclasses import replace
from random import Random

import msgspec
import pytest

from meshcut.commits.records import Bar
from meshcut.runtime.protocol import repeats
from meshcut.runtime.protocol.coordinator.bars import Bars
from meshcut.runtime.protocol.coordinator.corruption import WARY_STEPS
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.messages import Status
from tests.simulation import faults
from tests.simulation.oracle import Violation
from tests.simulation.schedules import draw_audited, draw_driven, play, play_audited_seed
from tests.simulation.test_scripted_faults import Scripted


def spoil(world: Scripted, where: str, step: int, times=(1,), rank: int = 3, host: str = "host1") -> None:
    """Has a worker flip another bit on each of these occasions, counted from 1, on which it comes to a step."""
    visits = itertools.count(1)

    def flips(*place) -> int:
        visit = next(visits) if place == (where, rank, step) else 0
        return 1 << visit if visit in times else 0

    world.machines[host].flips = flips


def blamed(world: Scripted) -> list[tuple]:
    return [(event["step"], event["rank"], event["host"]) for event in world.events("corruption")]


def hosts(world: Scripted) -> set[str]:
    return {worker.machine.name for worker in world.running_workers()}


def configure(world: Scripted, **changes) -> None:
    usual = world.coordinator_config
    world.coordinator_config = lambda index: msgspec.structs.replace(usual(index), **changes)


def count_runs(world: Scripted) -> list[int]:
    """Returns a list that gets each step's number whenever rank 0 runs it."""
    steps = []
    world.machines["host0"].flips = lambda *place: (place[:2] == ("result", 0) and steps.append(place[2])) or 0
    return steps


@pytest.mark.parametrize("commit_every", [None, 1, 10])
@pytest.mark.parametrize(("share", "repeated"), [(0, 0), (0.01, 4), (0.25, 110), (0.9, 396), (1, 440)])
def test_the_share_of_steps_is_repeated_with_no_abort(share, repeated, commit_every):
    world = Scripted(audit=share, last_step=440, commit_every=commit_every)
    runs = count_runs(world)
    world.run(90)
    assert len(runs) - 440 == sum("repeated" in event for event in world.events("step")) == repeated
    assert [event["step"] for event in world.events("step")] == list(range(1, 441))
    assert world.outcome(0).committed_step == 440 and not world.events("abort")


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize(
    ("where", "step", "times"),
    [
        *itertools.product(["message", "result"], [20, 21, 25], [(1,), (2,), (1, 2, 3)]),
        ("memory", 21, (1,)),
        ("memory", 25, (1,)),
        ("snapshot", 20, (1,)),
    ],
)
def test_the_machine_is_named_and_barred_and_a_spare_goes_on_from_the_latest_commit(where, step, times, copies):
    world = Scripted(audit=1, hosts=3, copies=copies)
    spoil(world, where, step, times)
    world.run(8)
    assert blamed(world) == [(step, 3, "host1")]
    assert [bar.machine for bar in world.open_log().bars] == ["host1"]
    assert [event["commits"] for event in world.events("barred")] == [[]]
    assert [event["step"] for event in world.events("resume")] == [(step - 1) // 10 * 10]
    assert hosts(world) == {"host0", "host2"} and world.commits[-1] > step


def test_without_the_audit_the_wrong_bit_is_committed():
    world = Scripted(audit=0)
    spoil(world, "message", 25)
    with pytest.raises(Violation, match="same bits"):
        world.run(8)


def test_two_machines_that_go_wrong_in_one_run_are_both_barred():
    world = Scripted(audit=1, hosts=4)
    spoil(world, "message", 25)
    spoil(world, "message", 25, rank=0, host="host0")
    world.machines["host0"].flips = lambda *place, flips=world.machines["host0"].flips: 8 * flips(*place)
    world.run(8)
    assert blamed(world) == [(25, 0, "host0"), (25, 3, "host1")]
    assert hosts(world) == {"host2", "host3"}


def test_a_step_that_is_random_everywhere_ends_the_run_and_bars_nobody():
    world, random = Scripted(audit=1), Random(0)
    for machine in world.machines.values():
        machine.flips = lambda where, rank, step: random.getrandbits(30) * (where == "message" and step == 25)
    world.run(20)
    assert "three runs of step 25 all ended with different bits" in world.outcome(0).error
    assert world.commits == [10, 20] and not world.open_log().bars


def test_with_no_spare_the_run_ends_and_names_the_machine_and_the_commits_that_it_worked_on():
    world = Scripted(audit=0.5, hosts=3, keep=None)
    world.run(2.5)
    world.machines["host1"].power_off()
    spoil(world, "result", 66, host="host2")
    world.run(30)
    (joined,) = (event["step"] for event in world.events("resume"))
    touched = list(range(joined + 10, 61, 10))
    assert joined and touched and world.events("barred")[0]["commits"] == touched
    assert "worker 3 on host2" in world.outcome(0).error and f"--from-step {joined}." in world.outcome(0).error
    assert world.open_log().latest.step == 60


def test_a_bar_binds_the_next_leader_and_a_new_agent_until_a_command_lifts_it():
    world = Scripted(audit=1, hosts=3)
    spoil(world, "result", 25)
    world.run(6)
    world.machines["host2"].power_off()
    for name in ("coordinator0", "host1"):
        world.machines[name].power_off()
        world.machines[name].power_on()
    world.run(30)
    assert not hosts(world) and "--readmit host1" in world.events("waiting")[-1]["reason"]
    configure(world, lifted_bars=world.open_log().bars)
    faults.restart_command(faults.Strike(world, world.machines["coordinator0"].coordinator, lasts_s=0.0))
    world.run(15)
    assert hosts(world) == {"host0", "host1"} and not world.open_log().bars


def test_a_standbys_command_lifts_a_bar_while_another_leads():
    world = Scripted(audit=1, hosts=3, num_coordinators=2)
    spoil(world, "result", 25)
    world.run(6)
    (bar,) = world.open_log().bars
    configure(world, lifted_bars=(bar,))  # The leader keeps the settings that it was started with.
    faults.restart_command(faults.Strike(world, world.machines["coordinator1"].coordinator, lasts_s=0.0))
    world.cut_off("coordinator1")  # So it never leads.
    world.run(15)
    assert not world.open_log().bars and [event["host"] for event in world.events("readmitted")] == ["host1"]


@pytest.mark.parametrize("seed", range(5))
def test_a_machine_that_spoils_one_step_in_ten_is_found_at_the_default_rate(seed):
    world, random = Scripted(last_step=5000, commit_every=5000), Random(seed)
    world.machines["host1"].flips = lambda *place: place[:2] == ("message", 2) and random.random() < 0.1
    while not world.outcomes:
        world.run(5)
    assert [each[1:] for each in blamed(world)] == [(2, "host1")] and not world.commits


def test_a_machine_that_is_always_wrong_is_outvoted_before_its_first_step_counts():
    world = Scripted(hosts=3)
    world.machines["host0"].flips = lambda where, *_: where in ("self-test", "result")
    world.run(5)
    assert blamed(world) == [(1, 0, "host0"), (1, 1, "host0")]
    assert hosts(world) == {"host1", "host2"} and world.commits


def test_the_self_test_recurs(monkeypatch):
    monkeypatch.setattr(repeats, "SELF_TEST_EVERY", 30)
    world = Scripted(hosts=3, keep=None)
    world.machines["host1"].flips = lambda where, rank, step: (where, rank) == ("self-test", 2) and step > 35
    world.run(6)
    assert blamed(world) == [(60, 2, "host1")]
    assert world.events("barred")[0]["commits"] == [10, 20, 30, 40, 50]


def test_a_step_that_a_recovery_runs_differently_is_reported_and_then_every_step_is_repeated():
    world = Scripted(commit_every=1000, stops_on_nan=False)
    runs, world.nan_changes = count_runs(world), {(12, 3): {"placeholders": -1}}
    world.run(1.5)
    world.nan_changes = {}
    world.worker(3).kill()
    world.run(20)
    assert blamed(world) == [(12, None, None)] and not world.open_log().bars
    assert [runs.count(step) for step in (1, 12 + WARY_STEPS, 13 + WARY_STEPS)] == [4, 2, 1]


@pytest.mark.parametrize("recurs", [False, True])
def test_a_step_with_a_nan_is_repeated_and_only_a_nan_that_recurs_ends_the_run(recurs):
    world = Scripted(last_step=40)
    runs, world.nan_changes = count_runs(world), {(15, 3): {"w": 1}}
    while not any("NaN" in event["reason"] for event in world.events("waiting")):
        world.run(0.01)
    if not recurs:
        world.nan_changes = {}
    world.run(20)
    assert runs.count(15) >= 3 and bool(world.events("nan")) == recurs
    assert (blamed(world), world.commits[-1]) == (([], 14) if recurs else ([(15, None, None)], 40))


def test_each_run_of_a_step_has_the_whole_deadline():
    world = Scripted(audit=1, step_s=20.0, step_deadline_s=30.0, last_step=2)
    world.run(90)
    assert world.commits == [2] and not world.events("abort")


def test_on_accelerators_it_is_only_reported():
    world = Scripted(audit=1, hosts=3, last_step=40)
    configure(world, is_on_accelerators=True)
    spoil(world, "message", 25, times=(2,))
    world.run(10)
    assert blamed(world) == [(25, 3, "host1")]
    assert world.outcome(0).committed_step == 40 and not world.events("abort") and not world.open_log().bars


def test_a_default_audit_never_waits_for_a_slow_save():
    def last_step_s(share: float) -> float:
        world = Scripted(audit=share, commit_every=50, last_step=540, disk_s=0.2)
        world.run(60)
        return world.events("step")[539]["time"]

    assert 0 < last_step_s(0.01) - last_step_s(0) < 5 * 0.06


@pytest.mark.parametrize("run", [1, 2, 3])
def test_a_worker_that_diverges_in_any_run_of_a_long_step_is_found_in_time(run):
    world = Scripted(audit=1, step_s=20.0)
    spoil(world, "result", 1)
    world.run(20 * run - 5)
    world.worker(0).diverges = True
    world.run(20)  # The oracle requires every abort within 10 s.
    assert len(world.events("abort")) == 4


@pytest.mark.parametrize("share", range(2))
def test_no_second_fault_during_an_audit_breaks_a_promise(share):
    reports = [play_audited_seed(seed) for seed in range(share * 100, (share + 1) * 100)]
    assert sum(any(event["event"] == "barred" for event in report.history) for report in reports) > 30


def test_a_run_that_a_caller_drives_is_audited_like_any_other():
    barred = 0
    for seed in range(40):
        (setup, _), (_, schedule) = draw_driven(seed), draw_audited(seed)
        report = play(replace(setup, audit=1, hosts=setup.hosts + 1), schedule[:1], seed)
        barred += any(event["event"] == "barred" for event in report.history)
    assert barred > 10


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_bar_outlasts_a_leader_that_dies_before_the_log_has_it(coordinators):
    world = Scripted(audit=1, hosts=3, num_coordinators=coordinators)
    spoil(world, "result", 25)
    leader = world.coordinator_hosts[0]
    world.on_event = lambda event: event == "corruption" and setattr(leader, "disk_stalls", 1)
    while not leader.disk_stalls:
        world.run(0.1)
    world.run(0.1)
    leader.coordinator.kill()
    leader.disk_stalls = 0
    assert not world.open_log().bars
    leader.start_soon()
    world.run(20)
    assert [bar.machine for bar in world.open_log().bars] == ["host1"] and hosts(world) == {"host0", "host2"}
    assert [(event["host"], event["step"]) for event in world.events("barred")] == [("host1", 25)]


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_bar_is_reported_although_its_leader_dies_once_the_log_has_it(monkeypatch, coordinators):
    world = Scripted(audit=1, hosts=3, num_coordinators=coordinators)
    spoil(world, "result", 25)
    with monkeypatch.context() as unanswered:
        unanswered.setattr(Bars, "recorded", lambda *_: None)
        while not world.open_log().bars:
            world.run(0.01)
        world.coordinator_hosts[0].coordinator.kill()
    world.coordinator_hosts[0].start_soon()
    world.run(20)
    assert [(event["host"], event["commits"]) for event in world.events("barred")] == [("host1", [10, 20])]


def test_an_agent_that_shares_its_machines_name_does_not_escape_its_bar_by_a_restart():
    membership = Membership((0,), 1, True)

    def is_barred(now: float, agent: str) -> bool:
        return membership.hear(now, Status(agent, "host", 1)).computes_wrongly

    assert not any(is_barred(now, agent) for now, agent in enumerate(["faulty", "sound", "faulty"]))
    membership.set_bars((Bar("host", 1, 25, "faulty"),))
    membership.drop(membership.members["faulty"])
    assert is_barred(5, "restarted") and not is_barred(6, "sound")
