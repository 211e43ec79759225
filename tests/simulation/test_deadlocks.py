"""Scripted steps that can never end, and one that only looks so."""

import pytest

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
