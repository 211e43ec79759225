"""Batches of new shapes, in the simulator. The command compiles for them while the run goes on."""

import dataclasses

import pytest
from msgspec.structs import replace

from meshcut.runtime.protocol import events as s
from tests.simulation import schedules
from tests.simulation.test_scripted_faults import Scripted


@pytest.mark.parametrize("seed", range(40))
def test_no_schedule_breaks_a_promise(seed):
    setup, faults = schedules.draw(seed)
    schedules.play(dataclasses.replace(setup, compile_s=0.3), faults, seed)


def test_a_compiler_may_take_longer_than_any_deadline_and_no_machine_is_blamed():
    world = Scripted(compile_s=30.0, last_step=12, step_deadline_s=8.0, stall_limit_s=7.0, hosts=3)
    world.run(120)
    assert world.outcome(0).committed_step == 12
    assert not any(map(world.events, ("abort", "slow", "moved", "failure")))


def test_a_stop_commits_the_last_step_without_waiting_for_the_compiler():
    world = Scripted(compile_s=3.0, commit_every=100)
    while not world.events("step") or world.events("step")[-1]["step"] < 24:
        world.run(0.1)
    world.coordinator_hosts[0].coordinator.feed(s.Stop())
    world.run(1.5)
    assert world.outcome(0).committed_step == 24 and not world.events("abort")


def test_no_step_is_granted_for_which_machines_have_other_functions():
    world = Scripted(compile_s=0.1, commit_every=100)
    machine = world.machines["host1"]
    own = machine.batch_hashes
    machine.batch_hashes = lambda step: replace(own(step), functions=int(step == 5))
    world.run(10)
    assert world.outcome(0).committed_step == 4 and "has other shapes on host0 than on host1" in world.outcome(0).error
