"""Scripted steps that can never end, and one that only looks so."""

import pytest
from msgspec.structs import replace

from meshcut.runtime.protocol.coordinator.retry_policy import ALLOWED
from meshcut.runtime.protocol.messages import Cause
from tests.simulation import oracle
from tests.simulation.arithmetic import DataPlane
from tests.simulation.children import LoaderProcess
from tests.simulation.test_scripted_faults import Scripted, aborted_ranks, assert_goes_on, running


@pytest.mark.parametrize("rank", [1, 3])
@pytest.mark.parametrize("slots", [1, 2, 4])
def test_workers_abort_when_the_one_that_diverged_has_nothing_more_to_do(slots, rank):
    world = Scripted(last_step=1, step_s=1.0, hosts=4 // slots, slots=slots)
    world.run(0.9)
    world.worker(rank).diverges = True
    world.run(10)
    assert aborted_ranks(world, 10) == [0, 1, 2, 3]
    assert world.outcome(0).committed_step == 1


@pytest.mark.parametrize("slots", [1, 2, 4])
def test_a_deadlock_before_the_first_step_is_found_although_no_step_is_due(monkeypatch, slots):
    """One worker gets its state, and the others wait for a message that it has left out."""
    contribute = DataPlane.contribute

    def diverging(plane, worker, *arguments):
        collective = contribute(plane, worker, *arguments)
        if worker.rank == 3 and not worker.world.events("failure"):
            collective.diverged = worker
        return collective

    monkeypatch.setattr(DataPlane, "contribute", diverging)
    world = Scripted(last_step=0, hosts=4 // slots, slots=slots)
    world.run(15)
    assert aborted_ranks(world, 10) == [0, 1, 2, 3]
    assert world.outcome(0).committed_step == 0


@pytest.mark.parametrize("victim", ["machine", "coordinator"])
def test_timeouts_do_not_add_up_when_a_fault_hides_a_deadlock(victim):
    world = running()
    began, world.worker(3).diverges = world.kernel.now, True
    world.run(6.2)
    world.machines["host1"].power_off() if victim == "machine" else world.coordinator_hosts[0].coordinator.pause()
    world.run(10)
    assert aborted_ranks(world, began + world.timing.abort_by_s + 0.2)[:2] == [0, 1]


def test_waiting_for_a_machine_whose_batch_is_late_is_no_deadlock():
    world = running()
    loader = next(one for one in world.machines["host1"].agent.children.values() if isinstance(one, LoaderProcess))
    loader.receive = (held_up := []).append
    world.run(60)
    del loader.receive
    for feed in held_up:
        loader.receive(feed)
    assert_goes_on(world)
    assert held_up and not world.events("abort")


def test_on_accelerators_a_second_hang_in_an_earlier_step_is_given_no_more_time(monkeypatch):
    """Only the step that hung may have been merely slow."""
    config = Scripted.coordinator_config
    monkeypatch.setattr(Scripted, "coordinator_config", lambda *given: replace(config(*given), infers_stalls=True))
    world = Scripted(last_step=100, commit_every=100, step_s=1.0, hosts=2, slots=2)
    world.run(20)
    for _ in range(2):
        resumes, began, world.worker(3).diverges = len(world.events("resume")), world.kernel.now, True
        while len(world.events("resume")) == resumes:
            world.run(0.5)
        assert world.kernel.now - began < 10
        world.run(3)


def test_on_accelerators_a_step_without_irregular_operations_aborts_in_time_however_often_it_hangs(monkeypatch):
    config = Scripted.coordinator_config
    monkeypatch.setattr(Scripted, "coordinator_config", lambda *given: replace(config(*given), infers_stalls=True))
    world = Scripted(step_s=1.0)
    world.may_overrun = False
    for failures in (1, 2, 3):
        while len(world.running_workers()) < 4:
            world.run(0.1)
        world.worker(3).diverges = True
        while len(world.events("failure")) < failures:
            world.run(0.1)  # The oracle times each abort.
    assert [event["step"] for event in world.events("failure")] == [1, 1, 1]


def test_a_hang_beside_a_long_operation_aborts_in_time_on_every_try_and_the_run_ends_with_advice(monkeypatch):
    config = Scripted.coordinator_config
    monkeypatch.setattr(Scripted, "coordinator_config", lambda *given: replace(config(*given), infers_stalls=True))
    world = Scripted(step_s=1.0)
    for failures in range(1, ALLOWED[Cause.HANG] + 1):
        while len(world.running_workers()) < 4:
            world.run(0.1)
        began, world.worker(3).diverges = world.kernel.now, True
        while len(world.events("failure")) < failures:
            world.run(0.1)
        assert world.kernel.now - began < 10
    world.run(5)
    assert "--longest-operation" in world.outcome(0).error


@pytest.mark.parametrize(("may_overrun", "limit_s"), [(True, 30), (False, 6.5)])
def test_a_hang_is_found_under_longest_operation_and_later_only_beside_a_long_one(monkeypatch, may_overrun, limit_s):
    config, patient = Scripted.coordinator_config, {"infers_stalls": True, "longest_operation_s": 30}
    monkeypatch.setattr(Scripted, "coordinator_config", lambda *given: replace(config(*given), **patient))
    if may_overrun:  # The user has given up the 10 s, which the oracle would demand.
        monkeypatch.setattr(oracle, "ABORT_WITHIN_S", limit_s + 3.5)
    world = running(step_s=0.1)
    world.may_overrun = may_overrun
    began, world.worker(3).diverges = world.kernel.now, True
    world.run(limit_s + 5)
    assert aborted_ranks(world, began + limit_s - 0.5) == []
    assert aborted_ranks(world, began + limit_s + 3.5) == [0, 1, 2, 3]
    assert_goes_on(world)
