"""What a move and a recovery cost when the state is large, and who is named for a slow save, in the simulator."""

import itertools
from dataclasses import replace

import pytest

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.restoring import PATIENCE_S
from meshcut.runtime.protocol.coordinator.slow_machines import REST_S
from tests.simulation import schedules
from tests.simulation.copies import Copies
from tests.simulation.test_scripted_faults import Scripted
from tests.simulation.test_slow_machines import moved_hosts, reported_steps, training
from tests.simulation.test_stalls import hosts_at_work, slow_hosts

SEEDS = 15


def with_large_state(send_s: float = 5.0, write_s: float = 0.0, **settings) -> Scripted:
    """Three machines at work, which each take twice `send_s` for the copies of a save, and a spare."""
    defaults = {"ranks": 6, "hosts": 4, "step_s": 1.0, "copies": 2, "commit_every": 30, "last_step": 10**6}
    world = Scripted(**defaults | settings, shard_bytes=10**9)
    for machine in world.machines.values():
        machine.send_s, machine.write_s = send_s, write_s
    return world


def run_until(world: Scripted, event: str, count: int = 1, limit_s: float = 300.0) -> dict:
    ends_at = world.kernel.now + limit_s
    while len(world.events(event)) < count:
        assert world.kernel.now < ends_at, f"no {event}"
        world.run(0.1)
    return world.events(event)[count - 1]


def longest_pause_s(world: Scripted) -> float:
    times = [*(event["time"] for event in world.events("step")), world.kernel.now]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


@pytest.fixture
def orders(monkeypatch) -> list[tuple[float, str, type]]:
    """The time, the machine and the kind of everything that an agent has its disk do."""
    found, tend = [], Copies.tend

    def noting(copies, effect):
        found.append((copies.agent.kernel.now, copies.name, type(effect)))
        tend(copies, effect)

    monkeypatch.setattr(Copies, "tend", noting)
    return found


def test_a_machine_that_has_cost_less_than_a_save_and_a_restore_is_named_and_stays():
    world = with_large_state()
    run_until(world, "commit")
    world.machines["host1"].slowness = 2.0
    world.run(25)
    world.machines["host1"].slowness = 1.0
    world.run(40)
    assert slow_hosts(world) == ["host1"] and not world.events("moved") and longest_pause_s(world) < 3


def test_a_machine_that_stays_slow_moves_once_it_has_cost_that():
    world = with_large_state()
    began_at = run_until(world, "commit")["time"]
    world.machines["host1"].slowness = 2.0
    assert 40 < run_until(world, "moved")["time"] - began_at < 70
    world.run(30)
    assert hosts_at_work(world) == {"host0", "host2", "host3"} and not world.events("abort")
    assert reported_steps(world) == list(range(1, reported_steps(world)[-1] + 1))


@pytest.mark.parametrize("stays_slow", [False, True])
def test_a_pause_that_outlasts_its_price_is_given_up(stays_slow):
    world = with_large_state(send_s=15.0, commit_every=5000)
    world.run(5)
    world.machines["host1"].slowness = 2.0
    assert "is put off" in run_until(world, "waiting")["reason"]
    world.machines["host1"].slowness = 2.0 if stays_slow else 1.0
    world.run(60)
    assert len(world.commits) == 1 and longest_pause_s(world) < 8 and not world.events("moved")
    world.run(120)
    assert moved_hosts(world) == ["host1"] * stays_slow


@pytest.mark.parametrize("keep", [2, None])
def test_a_move_calls_off_an_earlier_slow_save_unless_all_are_to_be_kept(keep):
    world = with_large_state(send_s=3.0, commit_every=3, keep=keep)
    world.machines["host1"].slowness = 2.0
    step = run_until(world, "moved")["step"]
    assert (set(range(3, step, 3)) <= set(world.commits)) == (keep is None)
    assert world.commits[-1] == step and not world.events("save_failed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A move needs a commit, and so waits for every machine.")
def test_a_move_waits_only_for_the_shards_that_move():
    world = with_large_state(send_s=0.25, commit_every=60)
    world.machines["host0"].send_s = 8.0
    run_until(world, "commit")
    world.machines["host1"].slowness = 2.0
    world.run(100)
    assert moved_hosts(world) == ["host1"] and longest_pause_s(world) < 8


def test_no_pause_begins_while_a_machine_is_healing():
    world = with_large_state(send_s=0.0, hosts=5, commit_every=5, keep=4)
    run_until(world, "commit", 4)
    for machine in world.machines.values():
        machine.send_s = 4.0
    world.machines["host0"].power_off()
    run_until(world, "resume")
    world.machines["host1"].slowness = 4.0
    while not world.machines["host3"].agent.core._progress.is_healed:
        world.run(0.5)
        assert not any("is put off" in event["reason"] for event in world.events("waiting"))
    assert slow_hosts(world) == ["host1"]
    run_until(world, "moved")


def test_a_spare_fetches_the_bases_while_the_steps_go_on(orders):
    world = with_large_state(send_s=0.0, commit_every=5, periods=(10**9,))
    run_until(world, "commit", 3)
    base = world.machines["host1"].agent.copies.shards.saves()[0]
    world.machines["host1"].slowness, held_at_move = 4.0, []
    world.on_event = lambda event: event == "moved" and held_at_move.extend(spare.ranks(base))
    spare = world.machines["host3"].agent.copies.shards
    moved = run_until(world, "moved")
    ((fetched_at, name),) = [(time, name) for time, name, kind in orders if kind is s.FetchBases]
    assert name == "host3" and held_at_move == [0, 1, 2, 3]
    assert any(fetched_at < event["time"] < moved["time"] for event in world.events("step"))


@pytest.mark.parametrize("loses_leader", [False, True])
@pytest.mark.parametrize(("slowness", "moved"), [(2.0, ["host1"]), (5.0, ["host1", "host2"])])
def test_a_machine_that_is_still_slow_takes_over_only_from_a_far_slower_one(loses_leader, slowness, moved):
    world = training(step_s=2.0, num_coordinators=2)
    world.machines["host1"].slowness = 2.0
    run_until(world, "moved")
    world.run(5)
    if loses_leader:
        world.machines["coordinator0"].power_off()
    world.run(30 if loses_leader else REST_S)
    world.machines["host2"].slowness = slowness
    world.run(90)
    assert moved_hosts(world) == moved


def test_a_machine_whose_cores_have_recovered_takes_over_again():
    world = training(step_s=2.0)
    world.machines["host1"].slowness = 2.0
    run_until(world, "moved")
    world.run(30)
    world.machines["host1"].slowness = 1.0
    world.run(REST_S)
    world.machines["host2"].slowness = 2.0
    world.run(60)
    assert moved_hosts(world) == ["host1", "host2"] and hosts_at_work(world) == {"host0", "host1", "host3"}


def test_a_spare_is_not_called_slow_for_its_healing():
    world = with_large_state(send_s=0.0, hosts=5, commit_every=10, keep=4)
    run_until(world, "commit", 4)
    for machine in world.machines.values():
        machine.send_s = 2.0
    world.machines["host0"].power_off()
    run_until(world, "resume")
    world.run(1)
    world.machines["host3"].slowness, began_at = 2.0, world.kernel.now
    while not world.machines["host3"].agent.core._progress.is_healed:
        world.run(0.1)
    world.machines["host3"].slowness = 1.0
    assert world.kernel.now - began_at > 20
    world.run(30)
    assert not world.events("slow") and not world.events("moved")


def test_after_a_change_of_leader_a_lost_machine_is_replaced_by_the_spare_that_was_not_slow():
    world = training(hosts=5, num_coordinators=2)
    world.machines["host0"].slowness = 4.0
    run_until(world, "moved")
    world.run(5)
    world.machines["coordinator0"].power_off()
    world.run(20)
    world.machines["host1"].power_off()
    world.run(20)
    assert hosts_at_work(world) == {"host2", "host3", "host4"}


@pytest.mark.parametrize("is_drained", [False, True])
def test_no_other_copy_is_made_until_the_spare_has_run_a_step(orders, is_drained):
    world = with_large_state(send_s=0.0, commit_every=5, drain_s=6.0, keep=100)
    run_until(world, "commit", 3)
    for name in ("host1", "host2"):
        world.machines[name].send_s = 8.0
    orders.clear()
    world.machines["host1"].agent.feed(s.Stop()) if is_drained else world.machines["host1"].power_off()
    run_until(world, "resume")
    first_step = run_until(world, "step", len(world.events("step")) + 1)
    world.run(200)
    copying = [(time, kind) for time, _, kind in orders if kind in (s.Heal, s.HandOver)]
    assert first_step["time"] - world.events("resume")[0]["time"] > PATIENCE_S
    assert all(0 <= time - first_step["time"] < 1 for time, _ in copying)
    assert {kind for _, kind in copying} == ({s.Heal, s.HandOver} if is_drained else {s.Heal})
    assert [event["keep_disk"] for event in world.events("left")] == [False] * is_drained
    assert world.events("commit")[-1]["time"] > first_step["time"]


def test_healing_does_not_wait_for_a_first_step_that_moves_no_shard(orders):
    world = with_large_state(send_s=0.0, commit_every=5)
    run_until(world, "commit")
    world.machines["host0"].slowness = 100.0
    world.worker(3).kill()
    resumed_at = run_until(world, "resume")["time"]
    world.run(PATIENCE_S + 1)
    assert len([time for time, _, kind in orders if kind is s.Heal and time > resumed_at]) == 3


@pytest.mark.parametrize("draw", [schedules.draw_drains, schedules.draw_spares, schedules.draw_frozen])
def test_no_schedule_breaks_a_promise_where_restores_come_first(draw):
    for seed in range(SEEDS):
        setup, faults = draw(seed)
        schedules.play(replace(setup, shard_bytes=10**9), faults, seed, None)


@pytest.mark.parametrize(("copies", "slow"), [(2, {"send_s": 4.0}), (None, {"send_s": 0.0, "write_s": 8.0})])
def test_no_machine_is_named_for_a_save_that_runs_beside_a_long_step(copies, slow):
    world = with_large_state(step_s=10.0, commit_every=2, copies=copies, **slow)
    run_until(world, "commit", 3)
    assert not world.events("slow") and not world.events("waiting")


def test_a_disk_that_delays_no_step_moves_nothing():
    world = with_large_state(send_s=0.0, step_s=3.0, commit_every=1, copies=None)
    world.machines["host1"].write_s = 2.0
    world.run(90)
    assert not world.events("slow") and not world.events("moved")


def test_a_save_that_is_slow_everywhere_names_no_machine():
    world = with_large_state(send_s=10.0, commit_every=2, keep_every=2)
    run_until(world, "commit", 3)
    assert not world.events("slow") and "on 3 of 3 machines" in world.events("waiting")[0]["reason"]


@pytest.mark.parametrize("commit_every", [2, 60], ids=["steps wait", "steps go on"])
def test_the_one_machine_that_is_late_with_its_saves_is_named_and_moves_if_steps_wait(commit_every):
    world = with_large_state(send_s=0.25, commit_every=commit_every, keep_every=commit_every)
    world.machines["host1"].send_s = 8.0
    world.run(200)
    assert set(slow_hosts(world)) == {"host1"} and len(slow_hosts(world)) <= 3
    assert moved_hosts(world) == ["host1"] * (commit_every == 2)
