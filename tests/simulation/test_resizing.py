"""A run that may shrink goes on without its lost machines, takes them back, and resizes no more often than it must."""

import itertools
import statistics
from dataclasses import replace

import pytest

from meshcut.commits import Unreachable
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.resizing import Resizing
from meshcut.runtime.services import log_requests
from tests.simulation import faults
from tests.simulation.children import LoaderProcess
from tests.simulation.faults import Strike
from tests.simulation.network import Condition
from tests.simulation.oracle import Violation
from tests.simulation.resizing import ResizingSetup, ResizingWorker, ResizingWorld, play_resizing_seed

FOUR = ResizingSetup(ranks=4, hosts=4, slots=1, min_workers=2, step_s=1.0, commit_every=5, tick_s=0.25)
DETECTION_S = 5.5


def is_committing(world: ResizingWorld, seconds: float = 20) -> bool:
    before = len(world.events("commit"))
    world.run(seconds)
    return len(world.events("commit")) > before


def strike(world: ResizingWorld, kind, host: int, seconds: float) -> None:
    kind(Strike(world, world.machines[f"host{host}"].agent, seconds))


@pytest.mark.parametrize("seeds", [range(start, start + 15) for start in range(0, 60, 15)], ids=str)
def test_random_faults_during_resizes_and_changes_of_shapes(seeds):
    histories = [play_resizing_seed(seed).history for seed in seeds]
    assert sum(event["event"] == "resized" for history in histories for event in history) >= len(seeds)


def test_a_resize_that_the_log_has_at_another_step_is_caught(monkeypatch):
    monkeypatch.setattr(log_requests, "Resize", lambda step, mesh, real=log_requests.Resize: real(step - 1, mesh))
    with ResizingWorld(FOUR) as world, pytest.raises(Violation, match="same bits"):
        world.run(10)
        strike(world, faults.power_loss, 3, 60)
        world.run(30)


@pytest.mark.parametrize("copies", [None, 2])
def test_it_loses_two_machines_and_gets_both_back(copies):
    with ResizingWorld(replace(FOUR, copies=copies, last_step=90, keep="auto")) as world:
        for host, seconds in ((1, 60), (3, 40)):
            world.run(20)
            strike(world, faults.power_loss, host, seconds)
        world.run(30)
        aborts = len(world.events("abort"))
        world.run(100)
        assert world.sizes == [3, 2, 4] and world.kernel.stopped
        assert len(world.events("abort")) == aborts, "growing has aborted a step"
        assert FOUR.shrink_after_s < world.events("resized")[0]["time"] - 20 < DETECTION_S + FOUR.shrink_after_s + 2


@pytest.mark.parametrize("has_plan", [True, False])
def test_a_bar_during_planning_ends_the_run_only_if_no_smaller_mesh_gets_a_plan(has_plan):
    with ResizingWorld(replace(FOUR, planning_s=30 if has_plan else 1000)) as world:
        world.run(10)
        leader = world.coordinator_hosts[0].coordinator
        core = leader.core
        core._training.corruption.bars.impose([(core._membership.working[3], "wrong")], core.generation, 9, False)
        core._transitions.fail(m.Fault(m.Cause.CORRUPTION, "wrong", 3))
        world.run(15)
        assert not world.kernel.stopped
        if has_plan:
            assert is_committing(world, 30) and world.sizes == [3]
        else:
            effects = core.handle(core._lead.now, s.SmallerPlans())
            (ending,) = (each for each in effects if isinstance(each, s.Conclude))
            assert "No spare can take its place" in ending.outcome.error


def test_without_the_flag_it_waits():
    with ResizingWorld(replace(FOUR, min_workers=None)) as world:
        world.run(10)
        strike(world, faults.power_loss, 3, 1000)
        assert not is_committing(world, 100) and world.open_log().run.course.resizes == ()


@pytest.mark.parametrize(("hosts", "away_s"), [(5, 1000), (4, 20)], ids=["a spare", "a return in time"])
def test_it_does_not_shrink_if_it_need_not(hosts, away_s):
    with ResizingWorld(replace(FOUR, hosts=hosts, shrink_after_s=30)) as world:
        world.run(10)
        strike(world, faults.power_loss, 1, away_s)
        world.run(60)
        assert is_committing(world) and not world.sizes


def test_it_takes_the_smallest_mesh_that_is_as_fast_and_the_others_become_spares():
    with ResizingWorld(replace(FOUR, ranks=8, hosts=8, rows=16)) as world:  # 7 and 6 workers both have up to 3 rows.
        for host in (0, 1):
            world.run(20)
            strike(world, faults.power_loss, host, 1000)
        world.run(20)
        assert is_committing(world) and world.sizes == [6]


def test_a_run_that_must_shrink_anyway_uses_a_machine_on_probation():
    with ResizingWorld(replace(FOUR, hosts=5, shrink_after_s=20)) as world:
        world.run(10)
        strike(world, faults.power_loss, 4, 30)
        world.run(15)
        for host in (0, 1):
            strike(world, faults.power_loss, host, 1000)
        world.run(80)
        assert world.sizes == [3]


def test_it_gives_up_no_machine_because_the_links_are_said_to_be_slow():
    with ResizingWorld(replace(FOUR, peer_s=1000)) as world:
        world.run(10)
        strike(world, faults.power_loss, 0, 1000)
        world.run(20)
        assert world.sizes == [3]


def test_it_never_goes_below_the_minimum_and_says_so():
    with ResizingWorld(replace(FOUR, min_workers=3)) as world:
        world.run(10)
        for host in (0, 1):
            strike(world, faults.power_loss, host, 1000)
        assert not is_committing(world, 60)
        assert "too few for a smaller mesh, which needs 3" in world.events("waiting")[-1]["reason"]


@pytest.mark.parametrize(("up_s", "down_s"), [(1, 6), (3, 15), (20, 15), (60, 15)])
def test_a_flapping_machine_is_taken_back_once_at_most_until_it_stays(up_s, down_s):
    with ResizingWorld(replace(FOUR, step_s=2.0, shrink_after_s=5)) as world:
        world.run(15)
        for _ in range(6):
            strike(world, faults.power_loss, 3, down_s)
            world.run(down_s + up_s)
        assert world.sizes in ([3], [3, 4, 3])
        world.run(up_s + 30)
        assert world.sizes[-1] == 4


@pytest.mark.parametrize("trouble", ["data link", "load", "batch", "no data"])
def test_it_does_without_a_machine_that_is_there_and_cannot_work(trouble):
    with ResizingWorld(replace(FOUR, stall_limit_s=7.0, step_s=2.0)) as world:
        world.run(15)
        host = world.machines["host1"]
        if trouble == "data link":
            strike(world, faults.cut_data_link, 1, 1000)
        elif trouble == "batch":
            host.stuck_batch = 25
        else:
            host.power_off()
            host.name, host.has_data, host.blocked_stage = "host9", trouble != "no data", trouble
            world.machines["host9"] = world.machines.pop("host1")
            host.power_on()
        world.run(200)
        assert world.sizes in ([3], [3, 4, 3]) and is_committing(world)


@pytest.mark.parametrize("min_workers", [1, 3])
def test_a_standby_goes_on_with_the_smaller_mesh_at_once(min_workers):
    with ResizingWorld(replace(FOUR, num_coordinators=2, min_workers=min_workers, shrink_after_s=40)) as world:
        world.run(10)
        strike(world, faults.power_loss, 3, 1000)
        world.run(60)
        next(host for host in world.coordinator_hosts if host.coordinator.core.generation).power_off()
        world.run(1)
        assert is_committing(world, 25) and world.sizes == [3]


def spans_after_a_partition(with_leader: int) -> tuple[bool, list[tuple[float, float]], list[int]]:
    """Cuts four machines in two, each side with a coordinator. A span is when one generation trained."""
    setup = replace(FOUR, num_coordinators=2, min_workers=1, commit_every=30, shrink_after_s=1)
    with ResizingWorld(setup) as world:
        world.run(10)
        near = ["coordinator0", *(f"host{host}" for host in range(with_leader))]
        for one, other in itertools.product(near, world.machines.keys() - near):
            world.network.conditions += [Condition(one, other, cut=True), Condition(other, one, cut=True)]
        world.run(100)
        return is_committing(world, 40), sorted(world.oracle.spans.values()), world.sizes


@pytest.mark.parametrize(("with_leader", "size"), [(1, 3), (2, 2), (3, 3)])
def test_only_one_side_of_a_partition_trains(with_leader, size):
    commits, (before, after), sizes = spans_after_a_partition(with_leader)
    assert commits and before[1] < after[0] and sizes == [size]


def test_both_sides_would_train_without_the_log_between_them(monkeypatch):
    monkeypatch.setattr(Resizing, "may_have_rival", False)
    _, spans, _ = spans_after_a_partition(2)
    assert any(later[0] < earlier[1] for earlier, later in itertools.pairwise(spans))


def test_the_leaders_work_grows_only_as_the_machines_do():
    def lines(machines: int) -> tuple[float, float]:
        setup = replace(FOUR, ranks=machines, hosts=machines, min_workers=machines - 1, is_metered=True)
        with ResizingWorld(setup) as world:
            world.run(6)
            strike(world, faults.power_loss, 3, 12)
            world.run(24)
            assert world.sizes == [machines - 1, machines]
            charges = world.coordinator_hosts[0].coordinator.meter.charges
        usual = statistics.median(charge.own_lines for charge in charges if charge.kind is m.Status)
        return usual, sum(charge.lines for charge in charges) / machines

    for few, many in zip(lines(21), lines(85), strict=True):
        assert many <= 1.1 * few


def test_it_goes_on_without_a_machine_that_cannot_read_the_commit(monkeypatch):
    run_generation = ResizingWorker._run_generation

    def unless_on_host3(worker: ResizingWorker, *arguments) -> None:
        if worker.machine.name == "host3":
            raise Unreachable("its mount has died")
        run_generation(worker, *arguments)

    with ResizingWorld(FOUR) as world:
        world.run(20)
        monkeypatch.setattr(ResizingWorker, "_run_generation", unless_on_host3)
        world.running_workers()[0].kill()
        world.run(20)
        assert world.sizes == [3] and is_committing(world)


def test_a_batch_that_a_smaller_mesh_cannot_take_waits_for_the_machines(monkeypatch):
    def make_batches(loader, make=LoaderProcess._make_batches):
        feed = loader._feed
        if loader.world.sizes[-1:] in ([2], [3]) and feed.last >= 30:
            loader._feed = None
            loader.tell(m.BatchesReady(feed.generation, feed.first - 1, "it does not fit", cause=m.Cause.MESH))
        else:
            make(loader)

    monkeypatch.setattr(LoaderProcess, "_make_batches", make_batches)
    with ResizingWorld(replace(FOUR, last_step=60)) as world:
        world.run(10)
        strike(world, faults.power_loss, 3, 150)
        world.run(140)
        assert world.sizes == [3] and "No smaller mesh" in world.events("waiting")[-1]["reason"]
        world.run(150)
        assert world.sizes == [3, 4] and world.events("commit")[-1]["step"] == 60
        assert [each["cause"] for each in world.events("failure")].count("mesh") == 1
