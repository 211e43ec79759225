"""A cut between workers aborts in time whatever other faults join it, and an outage that ends in time only delays."""

import pytest

from meshcut.runtime.protocol.agent.process_table import Child
from tests.simulation.oracle import Violation
from tests.simulation.schedules import play_cut_seed, play_driven_seed
from tests.simulation.test_planted_bugs import plant
from tests.simulation.test_scripted_faults import Scripted, aborted_ranks, assert_goes_on, running

SEEDS, SHARES = 400, 4


@pytest.mark.parametrize("share", range(SHARES))
def test_no_combination_of_faults_delays_the_abort(share):
    for seed in range(share, SEEDS, SHARES):
        try:
            play_cut_seed(seed)
        except Exception as error:
            error.add_note(f"Replay it with play_cut_seed({seed}).")
            raise


def test_those_schedules_catch_leases_that_ignore_the_links(monkeypatch):
    plant(monkeypatch, Child, "heartbeat", "max(heartbeat.link_silence_s, ", "max(0.0, ")
    with pytest.raises(Violation, match="abort"):
        for seed in range(SEEDS):
            play_cut_seed(seed)


def test_overlapping_cuts_and_a_lost_link_to_the_leader_do_not_add_up():
    assert play_driven_seed(677).struck["cut_data_link"] > 1


def test_a_deadlock_that_is_found_while_a_link_is_silent_names_that_link():
    world = running(step_s=0.05)
    world.data_plane.cut(world.machines["host1"], world.kernel.now)
    world.run(world.timing.link_silence_s - 0.05)
    aborts = world.events("abort")
    assert len(aborts) == 4
    assert all("nothing came over the link" in event["reason"] and event["suspect"] in (2, 3) for event in aborts)


@pytest.mark.parametrize("step_s", [0.3, 20.0])
def test_an_outage_of_six_seconds_only_delays(step_s):
    for tenths in range(10):
        with Scripted(step_s=step_s, commit_every=1) as world:
            world.run(3 + tenths / 10)
            world.data_plane.cut(world.machines["host1"], world.kernel.now)
            world.run(6)
            world.data_plane.mend(world.machines["host1"])
            world.run(20)
            assert world.commits and not world.events("abort"), tenths


def test_timeouts_do_not_add_up_when_a_machine_dies_in_a_long_kernel_just_before_it_finds_the_cut():
    world = Scripted(step_s=20.0)
    world.run(3)
    began, machine = world.kernel.now, world.machines["host1"]
    world.data_plane.cut(machine, began)
    world.run(world.timing.link_silence_s - 0.1)
    machine.power_off()
    world.run(10)
    assert aborted_ranks(world, began + world.timing.abort_by_s + 0.1) == [0, 1]


def test_a_deadlock_is_not_timed_afresh_when_a_waiting_thread_is_held_up():
    world = running()
    began, world.worker(3).diverges, waiting = world.kernel.now, True, world.worker(0)
    for _ in range(3):
        world.run(0.5)
        waiting.hangs = 1
        world.run(3.5)
        waiting.hangs = 0
        waiting.thread.unpark()
    assert aborted_ranks(world, began + 10) == [0, 1, 2, 3]
    assert_goes_on(world)
