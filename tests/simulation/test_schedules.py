"""The fixed-seed share of the simulation. `python -m tests.simulation` plays 100,000 schedules."""

import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from meshcut.runtime.protocol import Timing
from tests.simulation import faults, schedules
from tests.simulation.faults import Strike
from tests.simulation.network import Condition
from tests.simulation.oracle import ABORT_WITHIN_S
from tests.simulation.schedules import (
    DRAIN_MENU,
    LOCAL_DISK_MENU,
    LOST_DISK_MENU,
    MENU,
    play_at_every_write,
    play_compacted_seed,
    play_crowded_seed,
    play_disk_seed,
    play_drain_seed,
    play_flags_seed,
    play_frozen_seed,
    play_seed,
    play_spares_seed,
)
from tests.simulation.world import Setup, World

SEEDS_IN_A_SHARE = 250


@pytest.mark.parametrize("share", range(8))
def test_no_schedule_breaks_a_promise(share):
    struck = set()
    for seed in range(share * SEEDS_IN_A_SHARE, (share + 1) * SEEDS_IN_A_SHARE):
        try:
            struck |= play_seed(seed).struck.keys()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulation --replay {seed}")
            raise
    assert struck == {kind.__name__ for _, kind, _ in MENU + LOCAL_DISK_MENU}


def test_a_stop_with_the_default_wait_for_heirs_costs_no_more_than_that_wait(monkeypatch):
    """The schedules above stop agents with `--drain-wait 0`. These are the same ones with the default."""
    wait_s, usual_s = Timing().drain_s, schedules.RECOVER_WITHIN_S
    for seed in range(8 * SEEDS_IN_A_SHARE):
        setup, schedule = schedules.draw(seed)
        if setup.copies and any(fault.kind is faults.stop for fault in schedule):
            with monkeypatch.context() as patch:
                patch.setattr(schedules, "RECOVER_WITHIN_S", usual_s + wait_s)
                schedules.play(replace(setup, drain_s=wait_s), schedule, seed)


def test_read_only_dead_and_lost_disks_among_other_faults_break_no_promise():
    struck = {name for seed in range(150) for name in play_disk_seed(seed).struck}
    assert struck >= {kind.__name__ for _, kind, _ in LOST_DISK_MENU}


def test_drains_and_lost_racks_among_other_faults_break_no_promise():
    struck = {name for seed in range(150) for name in play_drain_seed(seed).struck}
    assert struck >= {kind.__name__ for _, kind, _ in DRAIN_MENU}


def test_no_schedule_breaks_a_promise_when_only_spares_have_the_copies():
    for seed in range(150):
        play_spares_seed(seed)


def test_no_schedule_loses_a_file_that_a_later_commit_uses():
    for seed in range(150):
        play_frozen_seed(seed)


def test_no_schedule_breaks_a_promise_while_the_log_is_compacted():
    for seed in range(40):
        play_compacted_seed(seed)


def test_no_schedule_with_a_standby_that_has_other_flags_breaks_a_promise():
    for seed in range(150):
        play_flags_seed(seed)


@pytest.mark.parametrize("share", range(2))
def test_no_schedule_breaks_a_promise_where_statuses_share_a_review(share):
    for seed in range(share * 40, (share + 1) * 40):
        play_crowded_seed(seed)


def test_a_seed_replays_exactly_in_another_process():
    script = "from tests.simulation.schedules import play_seed\nfor seed in range(40): print(play_seed(seed))"

    def histories(hash_seed: str) -> bytes:
        environment = {**os.environ, "PYTHONHASHSEED": hash_seed}
        return subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=Path(__file__).parents[2])

    here = "".join(f"{report}\n" for report in reversed([play_seed(seed) for seed in reversed(range(40))]))
    assert histories("1") == histories("2") == here.encode()


AT_EVERY_WRITE = [
    (faults.kill, 0.0),
    (faults.failed_write, 0.0),
    (faults.power_loss, 1.0),
    (faults.power_loss_everywhere, 1.0),
    (faults.pause_machine, 11.0),
    (faults.read_status, 0.0),
]


@pytest.mark.parametrize("copies", [None, 2], ids=["shared", "local"])
@pytest.mark.parametrize(("kind", "lasts_s"), AT_EVERY_WRITE)
def test_a_fault_at_every_write_and_sync(kind, lasts_s, copies):
    play_at_every_write(kind, lasts_s, copies)


def test_every_worker_of_4096_aborts_in_time_though_each_fault_hides_the_last():
    """A worker freezes. Just before its agent would say so the machine is cut off, and then the leader freezes."""
    setup = Setup(
        ranks=4096, hosts=513, slots=8, num_coordinators=2, last_step=4, commit_every=2, step_s=1.0, drift=0.02
    )
    with World(setup) as world:
        while not world.events("commit"):
            world.run(0.1)
        victim = world.running_workers()[-1]
        leader = next(index.coordinator for index in world.coordinator_hosts if index.coordinator.core.generation)
        began_at = world.kernel.now
        faults.pause(Strike(world, victim, 30))
        world.run(4.0)
        Strike(world, victim, 30).impose(Condition(victim.machine.name, None, cut=True))
        world.run(3.5)
        faults.pause_machine(Strike(world, leader, 30))
        world.run(20)
        aborted_s = {event["rank"]: event["time"] - began_at for event in world.events("abort")}
        print(f"the last of {len(aborted_s)} aborts came after {max(aborted_s.values()):.2f} s")
        assert len(aborted_s) == setup.ranks - 1 and max(aborted_s.values()) < ABORT_WITHIN_S
        assert world.outcomes[-1].committed_step == setup.last_step
