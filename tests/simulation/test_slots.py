"""A recovery commits the step that is kept in slots and goes on from there, unless anything speaks against it."""

import itertools
from dataclasses import replace

import pytest

from meshcut.runtime.config import ADMISSION
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.slots import MachineSlots
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.pacing import MIN_STEPS_AHEAD
from meshcut.runtime.protocol.coordinator.transitions import Transitions
from tests.simulation import faults, schedules, slots
from tests.simulation.caller import Desk
from tests.simulation.oracle import Violation
from tests.simulation.test_planned_ends import ENDS, last_step, run_until
from tests.simulation.test_planted_bugs import plant
from tests.simulation.test_scripted_faults import Scripted
from tests.simulation.test_stops import reach
from tests.simulation.world import Setup, World

SEEDS_IN_A_SHARE = 80


def with_slots(**settings) -> Scripted:
    return Scripted(**{"step_s": 1.0, "fill_s": 0.005, "commit_every": 20} | settings)


def resumed_after(world: Scripted, fault) -> int:
    before = len(world.events("resume"))
    fault(world)
    run_until(world, lambda: world.events("resume")[before:])
    return world.events("resume")[-1]["step"]


def kill_worker(world: Scripted) -> None:
    world.worker(3).kill()


def kill_leader(world: Scripted) -> None:
    faults.kill(faults.Strike(world, world.last_leader.coordinator, 0.0))


FAULTS = {
    "worker killed": kill_worker,
    "worker paused": lambda world: world.worker(3).pause(),
    "leader killed": kill_leader,
    "leader lost": lambda world: world.last_leader.power_off(),
    "machine cut off": lambda world: faults.partition(faults.Strike(world, world.machines["host1"].agent, 8.0)),
}


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("survives_abort", [True, False])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_repeats_no_reported_step(fault, survives_abort, copies):
    with with_slots(num_coordinators=2, survives_abort=survives_abort, copies=copies) as world:
        reach(world, 27)
        world.run(0.3)
        assert resumed_after(world, FAULTS[fault]) == 27 == world.commits[-1]
        reach(world, 41)
        assert [event["step"] for event in world.events("step")] == list(range(1, 42))
        assert world.open_log().checkpoint(40).commit.data.chain.last == 40


@pytest.mark.parametrize(("fault", "is_taken_over"), [("worker killed", True), ("worker paused", False)])
def test_a_new_worker_takes_over_the_file_of_one_that_has_exited(fault, is_taken_over):
    with with_slots() as world:
        reach(world, 7)
        file = world.worker(3)._join.slot_file
        assert resumed_after(world, FAULTS[fault]) == 7
        heir = next(worker for worker in world.running_workers() if worker.rank == 3 and not worker.pauses)
        assert (heir._join.slot_file == file) == is_taken_over


def test_a_lone_coordinator_that_is_restarted_takes_over_the_kept_step():
    with with_slots() as world:
        reach(world, 7)
        world.run(0.3)
        assert resumed_after(world, kill_leader) == 7


def test_one_slot_is_enough_unless_the_fault_comes_while_it_is_filled():
    with with_slots(slot_count=1) as world:
        reach(world, 27)
        world.run(0.3)
        assert resumed_after(world, kill_worker) == 27
        reach(world, 31)
        file = world.worker(3).agent.slot_files[world.worker(3)._join.slot_file]
        whole = dict(file)
        while file == whole:
            world.run(0.001)
        assert resumed_after(world, kill_worker) == 27 and list(file) == [0]
        reach(world, 41)
        assert world.commits == [20, 27, 40]


def test_no_schedule_with_one_slot_breaks_a_promise():
    for seed in range(40):
        setup, schedule = slots.draw_slots(seed, slots.DRAWS[:-1])
        schedules.play(replace(setup, slot_count=1, shard_bytes=10**9), schedule, seed, None)


def test_steps_go_on_for_as_long_as_a_rescue_takes():
    with with_slots() as world:
        reach(world, 27)
        world.shared_disk.slow_s = 3.0
        assert resumed_after(world, kill_worker) == 27
        assert last_step(world) > 27 + 2 * MIN_STEPS_AHEAD


def test_steps_run_during_a_rescue_and_are_reported_only_after_its_commit():
    with with_slots() as world:
        reach(world, 27)
        world.shared_disk.slow_s = 1.0
        assert resumed_after(world, kill_worker) == 27
        assert [(event["event"], event["step"]) for event in world.history[-4:]] == [
            ("commit", 27),
            ("resume", 27),
            ("step", 28),
            ("step", 29),
        ]


@pytest.mark.parametrize("second", [kill_worker, kill_leader])
def test_a_rescue_survives_a_second_fault(second):
    with with_slots(survives_abort=False) as world:
        reach(world, 27)
        world.run(0.3)
        world.shared_disk.slow_s = 0.2
        kill_worker(world)
        run_until(world, lambda: world.oracle.rescues and len(world.running_workers()) == 4)
        assert resumed_after(world, second) == 27 and len(world.oracle.rescues) == 2


@pytest.mark.parametrize("spoil", slots.SPOILERS)
def test_a_spoiled_slot_sends_every_rank_to_the_latest_commit(spoil):
    with with_slots(hosts=4, slots=1) as world:
        reach(world, 27)
        agent = world.machines["host1"].agent
        assert resumed_after(world, lambda world: spoil(faults.Strike(world, agent, 0.0))) == 20
        assert world.events("failure")[-1]["cause"] == "slot"
        reach(world, 41)
        assert world.commits == [20, 40]


def test_a_lost_machine_sends_every_rank_to_the_latest_commit():
    with with_slots(hosts=3) as world:
        reach(world, 27)
        assert resumed_after(world, lambda world: world.worker(3).machine.power_off()) == 20
        assert not world.oracle.rescues


def test_a_kept_step_that_cannot_be_saved_is_given_up():
    with with_slots(copies=2) as world:
        reach(world, 27)
        world.machines["host1"].disk.full = 1
        assert resumed_after(world, kill_worker) == 20
        assert [event["step"] for event in world.events("save_failed")] == [27]


def test_nothing_is_rescued_after_a_divergence():
    with with_slots() as world:
        reach(world, 27)
        assert resumed_after(world, lambda world: setattr(world.worker(3), "diverges", True)) == 20


@pytest.mark.parametrize("where", ["result", "message", "memory"])
def test_nothing_is_rescued_after_a_corruption(where):
    with with_slots(audit=1, hosts=3) as world:
        reach(world, 27)
        flips = iter([16])

        def flip_once(world: Scripted) -> None:
            world.worker(3).machine.flips = lambda at, rank, step: next(flips, 0) if at == where else 0

        assert resumed_after(world, flip_once) == 20 and world.events("corruption")


def test_an_audited_step_whose_bits_change_on_their_way_to_a_slot_is_not_kept():
    with with_slots(audit=1) as world:
        world.machines["host1"].flips = lambda where, rank, step: 16 * (where == "slot" and step == 27)
        reach(world, 27)
        assert resumed_after(world, kill_worker) == 26


def test_a_nan_is_run_again_from_the_latest_commit():
    with with_slots() as world:
        world.nan_changes = {(27, 2): {"w": 1}}
        run_until(world, lambda: world.outcome(0))
        assert world.commits == [20, 26] and not world.oracle.rescues


def test_a_rescued_commit_has_the_nans_of_its_step():
    with with_slots(stops_on_nan=False) as world:
        world.nan_changes = {(23, 2): {"w": 5}, (25, 1): {"w": 2}}
        reach(world, 27)
        world.run(0.3)
        assert resumed_after(world, kill_leader) == 27
        assert world.open_log().latest.nans == (("w", 7),)


def test_a_rescue_passes_over_no_step_that_is_to_be_kept_for_good():
    with with_slots(keep_every=25) as world:
        reach(world, 24)
        world.machines["host1"].disk_stalls = 1
        reach(world, 27)
        world.worker(3).kill()
        world.machines["host1"].disk_stalls = 0
        reach(world, 30)
        assert world.commits[:2] == [20, 25]


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_new_command_rescues_nothing(goes_back):
    with with_slots(commit_every=10, keep=None) as world:
        reach(world, 27)
        world.last_leader.power_off()
        world.run(10)
        if goes_back:
            (log := world.open_log()).begin_generation(ADMISSION)
            log.record_run(log.run, 10)
            world.proposal_at, world.oracle.reported_step = log.proposal_at, -1
        assert resumed_after(world, lambda world: world.last_leader.power_on()) == (10 if goes_back else 20)


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("end", ["stop", "stop all", "hand-over"])
def test_a_stop_commits_the_kept_step_and_runs_none_again(end, copies):
    with with_slots(commit_every=500, copies=copies) as world:
        reach(world, 60)
        kill_worker(world)
        world.run(0.01)
        ENDS[end](world)
        world.run(2)
        assert world.outcome(0) and not world.outcome(0).unsaved
        assert world.commits == [60] == [last_step(world)] and len(world.events("step")) == 60


@pytest.mark.parametrize(("step_s", "fill_s"), [(0.002, 0.0001), (0.05, 0.002), (0.05, 0.02), (1.0, 0.05), (1.0, 0.01)])
def test_slots_take_under_one_and_a_half_percent_of_a_run_without_faults(step_s, fill_s):
    def seconds(fill_s: float | None) -> float:
        with Scripted(step_s=step_s, fill_s=fill_s, commit_every=10**6, last_step=1000, audit=0) as world:
            while not world.outcomes:
                world.run(1)
            assert bool(world.machines["host0"].agent.slot_files.get("1")) == bool(fill_s)
            return world.events("step")[-1]["time"] - world.events("step")[0]["time"]

    assert seconds(fill_s) < 1.015 * seconds(None)


@pytest.mark.parametrize("share", range(8))
def test_no_schedule_with_slots_breaks_a_promise(share):
    causes = set()
    for seed in range(share * SEEDS_IN_A_SHARE, (share + 1) * SEEDS_IN_A_SHARE):
        causes |= {event.get("cause") for event in slots.play_slots_seed(seed).history}
    assert "slot" in causes


def test_no_schedule_with_slots_and_a_caller_breaks_a_promise():
    rescues = 0
    for seed in range(3 * SEEDS_IN_A_SHARE):
        history = [event for event in slots.play_driven_slots_seed(seed).history if "step" in event]
        rescues += sum((a["event"], b["event"]) == ("commit", "resume") for a, b in itertools.pairwise(history))
    assert rescues > SEEDS_IN_A_SHARE


@pytest.mark.parametrize("fault", [kill_worker, kill_leader])
def test_a_caller_gives_no_kept_step_again(fault):
    with World(Setup(has_caller=True, last_step=30, step_s=1.0, fill_s=0.005, commit_every=500, audit=0)) as world:
        while len(world.events("step")) - (world.oracle.reported_step + 1) < 2 or len(world.events("step")) < 5:
            world.run(0.05)
        world.run(0.1)
        reached, before = len(world.events("step")), len(world.events("resume"))
        (world.running_workers()[0] if fault is kill_worker else world.last_leader.coordinator).kill()
        world.last_leader.start_soon(0.3)
        world.run(5)
        assert world.events("resume")[before]["step"] == reached in world.oracle.rescues.values()


def test_a_kept_step_whose_results_the_caller_lacks_is_run_again(monkeypatch):
    send, lost = Desk.send_results, []

    def losing_the_first_of_step_2(desk, order):
        if (order.step, order.call) == (2, 0) and lost in ([], [order]):
            lost[:] = [order]
        else:
            send(desk, order)

    monkeypatch.setattr(Desk, "send_results", losing_the_first_of_step_2)
    with World(Setup(has_caller=True, last_step=3, step_s=1.0, fill_s=0.005, commit_every=500)) as world:
        world.run(15)
        assert world.last_leader.coordinator.core._training.keeping.kept.save.step == 2
        world.running_workers()[0].kill()
        world.run(20)
    assert world.kernel.stopped and not world.oracle.rescues


def test_a_run_gets_round_a_dead_disk_and_a_machine_that_its_leader_cannot_reach():
    """The spare that takes over from the dead disk must not be blamed for it, and so lose its rank again."""
    for seed in range(20):
        schedules.play(*slots.draw_slots(493), seed=seed)


BUGS = {
    "the kept step's slot is filled again": (
        (MachineSlots, "allot", "- {label.index for label in taken}", ""),
        "slots",
    ),
    "a file is freed with its worker": (
        (MachineSlots, "sweep", "if self._owners[child].file not in named", ""),
        "slots",
    ),
    "a rescue reports steps before its commit": (
        (GenerationState, "take_finished", "if self.rescue:", "if False:"),
        "resume",
    ),
    "a rescue resumes before its commit": ((Transitions, "start", "is_silent or state.rescue", "is_silent"), "resume"),
    "a successor commits no batches": ((Commits, "write", "if state.rescue:", "if False:"), "same data"),
}


@pytest.mark.parametrize("name", [*BUGS, "every fault leaves the state sound"])
def test_the_simulator_catches_among_slots(name, monkeypatch):
    patch, promise = BUGS.get(name, (None, "slots"))
    if patch:
        plant(monkeypatch, *patch)
    else:
        monkeypatch.setattr(m.Fault, "leaves_state_sound", property(lambda fault: fault.cause is not m.Cause.SLOT))
    with pytest.raises(Violation, match=f"^{promise}:"):
        for seed in range(8 * SEEDS_IN_A_SHARE):
            slots.play_slots_seed(seed)
