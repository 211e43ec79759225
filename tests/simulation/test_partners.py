"""A machine that is lost costs a step where a partner has copied its slots, and spares prepare while it is silent."""

import pytest

from meshcut.commits import Save
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.guard import Guard
from tests.simulation import faults, slots
from tests.simulation.children import WorkerProcess
from tests.simulation.oracle import Violation
from tests.simulation.test_planned_ends import run_until
from tests.simulation.test_planted_bugs import plant
from tests.simulation.test_scripted_faults import Scripted
from tests.simulation.test_slots import kill_worker, resumed_after, with_slots
from tests.simulation.test_stops import reach

SEEDS_IN_A_SHARE = 50


def with_partners(**settings) -> Scripted:
    return with_slots(**{"hosts": 3, "copy_s": 0.3} | settings)


def lose_machine(world: Scripted) -> None:
    world.worker(3).machine.power_off()


def diverge(world: Scripted, worker: WorkerProcess) -> None:
    worker.apply(m.Failed(world.last_leader.coordinator.core.generation, m.Fault(m.Cause.DIVERGENCE, "differs", 3)))


def fetches(world: Scripted) -> bool:
    return any(machine.agent.copy_files for machine in world.machines.values() if machine.agent)


FAULTS = {
    "machine lost": lose_machine,
    "machine cut off": lambda world: faults.partition(faults.Strike(world, world.worker(3).agent, 60.0)),
    "agent killed": lambda world: faults.kill(faults.Strike(world, world.worker(3).agent, 0.0)),
}


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize(("after_s", "step"), [(0.05, 26), (0.7, 27)])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_lost_machine_repeats_only_a_step_that_was_still_being_copied(fault, after_s, step, copies):
    with with_partners(copies=copies) as world:
        reach(world, 27)
        world.run(after_s)
        assert resumed_after(world, FAULTS[fault]) == step == world.commits[-1]
        reach(world, 33)
        world.run(0.7)
        assert resumed_after(world, kill_worker) == 33


def test_an_agent_that_is_restarted_gets_its_own_ranks_back_from_its_partner():
    with with_partners(hosts=2) as world:
        reach(world, 27)
        world.run(0.7)
        assert resumed_after(world, FAULTS["agent killed"]) == 27


@pytest.mark.parametrize(("after_s", "step"), [(0.05, 26), (0.7, 27)])
@pytest.mark.parametrize("kind", [faults.power_loss, faults.pause_machine])
def test_a_successor_finds_the_copies_of_a_machine_that_is_lost_with_the_leader(kind, after_s, step):
    with with_partners(hosts=4, ranks=6, num_coordinators=2, coordinators_have_workers=True) as world:
        reach(world, 27)
        world.run(after_s)
        assert resumed_after(world, lambda world: kind(faults.Strike(world, world.last_leader.agent, 60.0))) == step


@pytest.mark.parametrize("racks", ["aabbcc", "ababcc"])
def test_a_partner_is_in_another_rack(racks):
    with with_partners(hosts=6, slots=1, racks=racks) as world:
        reach(world, 27)
        world.run(0.7)
        rack = [machine for machine in world.machines.values() if machine.failure_domain == "a"]
        assert resumed_after(world, lambda _: [machine.power_off() for machine in rack]) == 27


def test_the_loss_of_a_machine_and_its_partner_goes_back_to_the_latest_commit():
    with with_partners(hosts=4) as world:
        reach(world, 27)
        world.run(0.7)
        both = world.worker(0).machine, world.worker(3).machine
        assert resumed_after(world, lambda _: [machine.power_off() for machine in both]) == 20


@pytest.mark.parametrize("copy_s", [None, 0.6])
def test_a_spare_is_ready_by_the_time_that_a_silent_machine_is_given_up(copy_s):
    with with_partners(copy_s=copy_s, step_s=2.0) as world:
        reach(world, 7)
        world.run(1.5)
        lost, spare = world.worker(3).machine, world.machines["host2"].agent
        ranks = {worker.rank for worker in lost.agent.workers} - {None}
        lost.power_off()
        world.run(3.5)
        prepared = {worker: worker.expected_rank for worker in spare.workers}
        assert set(prepared.values()) == ranks and not world.events("abort")
        run_until(world, lambda: world.events("resume"))
        assert {worker: worker.rank for worker in prepared} == prepared
        assert world.events("resume")[0]["time"] - world.events("abort")[0]["time"] < 0.5
        assert world.events("resume")[0]["step"] == (7 if copy_s else 0)


def test_a_spare_frees_its_copy_if_the_silent_machine_comes_back():
    with with_partners() as world:
        reach(world, 7)
        faults.pause_machine(faults.Strike(world, world.worker(3).agent, 3.0))
        world.run(2.9)
        assert world.machines["host2"].agent.copy_files
        reach(world, 12)
        assert not world.machines["host2"].agent.copy_files and not world.events("abort")


def test_a_spoiled_copy_sends_every_rank_to_the_latest_commit():
    with with_partners() as world:
        reach(world, 27)
        world.run(0.7)
        world.slots_spoiled = True
        for file in world.worker(0).agent.copy_files.values():
            file.update({index: bits ^ 16 for index, bits in file.items()})
        assert resumed_after(world, lose_machine) == 20
        assert world.events("failure")[-1]["cause"] == "slot"


@pytest.mark.parametrize(("silent_s", "step"), [(0.0, 20), (3.0, 20), (60.0, 27)])
def test_a_machines_doubt_prevents_a_rescue_unless_it_is_given_up_before_it_can_say_so(silent_s, step):
    def doubt(world: Scripted) -> None:
        worker = world.worker(3)
        if silent_s:
            faults.partition(faults.Strike(world, worker.agent, silent_s))
        diverge(world, worker)

    with with_partners() as world:
        reach(world, 27)
        world.run(0.7)
        assert resumed_after(world, doubt) == step


def test_a_doubt_that_only_a_standby_has_heard_outlives_its_machine():
    with with_partners(num_coordinators=2) as world:
        reach(world, 27)
        world.run(0.7)
        worker = world.worker(3)
        world.last_leader.power_off()
        diverge(world, worker)
        world.run(0.6)
        assert resumed_after(world, lambda world: faults.kill(faults.Strike(world, worker.agent, 0.0))) == 20


def test_a_doubt_counts_although_it_comes_after_its_machine_was_given_up():
    with with_partners(load_s=4.0) as world:
        reach(world, 27)
        world.run(0.7)
        worker = world.worker(3)
        faults.partition(faults.Strike(world, worker.agent, 6.0))
        diverge(world, worker)
        object.__setattr__(world.setup, "copy_s", 6.0)
        assert resumed_after(world, lambda world: None) == 20


def test_a_leader_that_waits_for_machines_has_the_agents_erase_a_doubted_step():
    with with_partners(ranks=6, num_coordinators=2) as world:
        reach(world, 27)
        world.run(0.7)
        worker, other, generation = world.worker(3), world.worker(0).agent, world.oracle.generation
        kept = m.SlotCopy.of(Save(generation, 27), (0, 1))
        assert other.core.find_slots(kept)
        world.last_leader.power_off()
        diverge(world, worker)
        world.run(0.6)
        worker.machine.power_off()
        run_until(world, lambda: world.oracle.generation > generation)
        world.run(1)
        assert not other.core.find_slots(kept)


def test_copies_that_are_too_slow_hold_up_the_kept_steps_only_briefly():
    with with_partners(copy_s=0.3, commit_every=500) as world:
        reach(world, 10)
        object.__setattr__(world.setup, "copy_s", 30.0)
        reach(world, 20)
        assert resumed_after(world, kill_worker) == 20


@pytest.mark.parametrize(("step_s", "commit_every", "is_copied"), [(1.0, 2, False), (4.0, 1, False), (2.0, 2, True)])
def test_nothing_is_copied_where_commits_are_frequent(step_s, commit_every, is_copied):
    with with_partners(step_s=step_s, commit_every=commit_every) as world:
        reach(world, 20)
        assert fetches(world) == is_copied


@pytest.mark.parametrize(
    ("idle_cores", "link_s", "cpu_s", "is_copied"),
    [(0, 0, 0.02, False), (4, 0, 0.02, True), (4, 0.02, 0, False), (0, 0.004, 0.004, True)],
)
def test_copies_are_made_only_for_under_one_percent(idle_cores, link_s, cpu_s, is_copied):
    with with_partners(copy_cost=(link_s, cpu_s), idle_cores=idle_cores) as world:
        reach(world, 15)
        assert fetches(world) == is_copied


@pytest.mark.parametrize("share", range(4))
def test_no_schedule_with_partners_breaks_a_promise(share):
    for seed in range(share * SEEDS_IN_A_SHARE, (share + 1) * SEEDS_IN_A_SHARE):
        slots.play_partners_seed(seed)


def test_the_simulator_catches_a_copy_that_takes_the_place_of_a_needed_one(monkeypatch):
    plant(monkeypatch, Guard, "_fetch", "- {held[0].index for held in self._held.values()}", "")
    with pytest.raises(Violation, match=r"^slots:"):
        for seed in range(4 * SEEDS_IN_A_SHARE):
            slots.play_partners_seed(seed)
