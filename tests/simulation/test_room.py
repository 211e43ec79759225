"""Disks of a finite size, and saves that are slow: the run goes on committing, and its stops end."""

import pytest
from msgspec.structs import replace

from meshcut.commits import Shards
from meshcut.runtime.protocol import caller
from meshcut.runtime.protocol.agent.progress import MachineProgress
from meshcut.runtime.protocol.calls import Standing
from meshcut.runtime.protocol.coordinator.room import PATIENCE_S
from meshcut.runtime.protocol.events import Stop
from meshcut.runtime.protocol.messages import Confirm, Confirmed, Grant, Start
from meshcut.runtime.protocol.set_batches import MachineSets, SetOffer
from tests.simulation.kernel import sleep
from tests.simulation.room import limit_disks, play_room_seed, save_bytes, slow_down, strays
from tests.simulation.test_planned_ends import ENDS, last_step, run_until
from tests.simulation.test_scripted_faults import Scripted
from tests.simulation.test_stops import reach

THREE = {"ranks": 3, "hosts": 3, "slots": 1, "copies": 2, "step_s": 0.3, "commit_every": 3, "tick_s": 0.25}


def commit_more(world: Scripted, count: int) -> None:
    wanted, began_at = len(world.commits) + count, world.kernel.now
    while len(world.commits) < wanted:
        assert world.kernel.now - began_at < 200, world.history[-3:]
        world.run(0.25)


@pytest.mark.parametrize("share", range(2))
def test_a_whole_mesh_with_the_documented_room_always_commits_again(share):
    for seed in range(30 * share, 30 * share + 30):
        play_room_seed(seed)


@pytest.mark.parametrize("keep", [4, "auto"])
def test_the_copies_of_a_drain_make_way_and_leave_each_shard_its_own(keep):
    with Scripted(**THREE, keep=keep, drain_s=3) as world:
        limit_disks(world)
        commit_more(world, 8)
        (drained := world.machines["host1"]).agent.feed(Stop())
        run_until(world, lambda: world.events("agent_quit"))
        assert not world.events("left")[-1]["keep_disk"]
        slow_down(world, 0.5, 0.5)
        drained.start()
        commit_more(world, 6)
        assert not world.events("save_failed")
        for commit in world.open_log().commits:
            held = [one.open_shards().held(commit.save, commit.by_rank) for one in world.machines.values()]
            assert sorted(rank for ranks in held for rank in ranks) == [0, 0, 1, 1, 2, 2]


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize(("keep", "saves"), [(2, 3.2), ("auto", 2.2), ("auto", 3.2)])
def test_slow_saves_take_the_room_in_turn_and_none_fails(keep, saves, copies):
    with Scripted(**THREE | {"copies": copies, "commit_every": 1}, keep=keep) as world:
        limit_disks(world, saves)
        slow_down(world, 1.0, 0.5)
        commit_more(world, 8)
        assert not world.events("save_failed") and world.commits == list(range(1, 9))


@pytest.mark.parametrize("copies", [None, 2])
def test_a_run_that_can_commit_no_more_says_so_once_and_keeps_what_its_flag_asks_for(copies):
    with Scripted(**THREE | {"copies": copies}, keep=3) as world:
        limit_disks(world, 3.2)
        world.run(20)
        (notice,) = (event["reason"] for event in world.events("waiting"))
        assert "no step after 9 can be committed" in notice and last_step(world) > 30
        assert [commit.step for commit in world.open_log().commits] == [3, 6, 9]
        for disk in world.disks:
            disk.capacity += save_bytes(world)
        commit_more(world, 3)


def test_a_save_is_called_off_at_its_first_failure():
    with Scripted(**THREE) as world:
        commit_more(world, 2)
        world.machines["host0"].write_s, world.machines["host2"].send_s = 100, 100
        world.machines["host1"].disk.full = 1
        world.run(4)
        assert world.events("save_failed") and all("No space" in one["reason"] for one in world.events("save_failed"))


def test_a_machine_that_was_away_deletes_its_part_of_an_aborted_save():
    with Scripted(**THREE | {"hosts": 4}, keep=None) as world:
        commit_more(world, 2)
        lost = world.worker(1).machine
        lost.send_s = 10
        run_until(world, lambda: lost.open_shards().saves()[-1].step > world.commits[-1])
        lost.power_off()
        lost.send_s = 0
        commit_more(world, 4)
        assert list(strays(world)) == [lost.name]
        lost.power_on()
        commit_more(world, 3)
        assert not strays(world)


@pytest.mark.parametrize("slow", ["write_s", "send_s"])
def test_the_step_deadline_does_not_run_while_a_save_moves_on_any_machine(slow):
    with Scripted(**THREE | {"commit_every": 500}, step_deadline_s=10, stall_limit_s=5) as world:
        reach(world, 5)
        setattr(world.machines["host1"], slow, 60)
        ENDS["stop"](world)
        world.run(70)
        assert world.outcome(0).committed_step == last_step(world) and not world.events("abort")


def test_a_recovery_does_not_wait_for_an_aborted_save():
    with Scripted(**THREE, fill_s=0.003) as world:
        commit_more(world, 2)
        (slow := world.worker(0).machine).write_s = 100
        world.run(2)
        slow.write_s = 0
        world.worker(1).kill()
        before = world.commits[-1]
        world.run(4)
        assert world.commits[-1] > before


def test_a_restore_is_left_at_an_abort():
    with Scripted(**THREE | {"hosts": 5}, stall_limit_s=15) as world:
        commit_more(world, 2)
        survivor = world.worker(0)
        world.worker(1).machine.power_off()
        for machine in world.machines.values():
            machine.send_s = 40
        run_until(world, lambda: world.events("resume"))
        world.run(3)
        survivor.kill()
        world.run(3)
        assert len(world.events("resume")) == 2


@pytest.mark.parametrize("end", ["stop", "drain"])
@pytest.mark.parametrize("slow", ["write_s", "send_s"])
def test_whoever_leaves_waits_for_one_slow_save_and_not_for_two(slow, end):
    with Scripted(**THREE | {"commit_every": 20}) as world:
        for machine in world.machines.values():
            setattr(machine, slow, 30)
        reach(world, 30)
        ENDS[end](world)
        world.run(35)
        assert world.commits == [last_step(world)] and not world.events("save_failed")


@pytest.mark.parametrize("load_s", [3, 10])
def test_a_drained_machine_stays_until_its_kept_step_is_committed(load_s):
    with Scripted(step_s=1.0, commit_every=500, copies=2, fill_s=0.01, load_s=load_s, survives_abort=False) as world:
        reach(world, 40)
        world.worker(3).kill()
        world.run(0.1)
        ENDS["drain"](world)
        world.run(20)
        ENDS["stop"](world)
        world.run(120)
        assert world.outcome(0).committed_step == last_step(world)


def test_an_answer_that_crosses_a_grant_is_kept():
    progress = MachineProgress(0.0, 1, (0,), Start(5, None, None, (b"",)), Grant(5, (), 5, 5))
    assert progress.confirm(Confirmed(1, 1, ""))
    progress.set_grant(0.0, Grant(5, (), 5, 5, confirm=Confirm(1, 5, "", False)))
    assert progress.confirmed == (1, "")


@pytest.mark.parametrize("end", ["stop", "hand-over"])
def test_a_stop_ends_although_an_answer_never_comes(end, monkeypatch):
    monkeypatch.setattr(MachineProgress, "written", lambda *_: None)
    with Scripted(step_s=0.3, commit_every=500, stall_limit_s=10) as world:
        reach(world, 5)
        ENDS[end](world)
        world.run(40)
        assert "Could not commit" in world.outcome(0).error


@pytest.mark.parametrize("request_type", [caller.Commit, caller.Settle])
def test_a_loop_that_is_leaving_does_not_wait_behind_a_step_that_has_no_machines(request_type):
    loop, standing = caller.Caller(), Standing(0, 2, 21, 21, lacks_machines=True)
    loop.hear_leader(standing)
    assert not loop.ask(caller.Step(None))
    actions = loop.ask(request_type(is_impatient=True)) + loop.hear_leader(replace(standing, saves_confirmed=1))
    assert [bool(each.error) for each in actions if isinstance(each, caller.Reply)] == [True, False]
    assert loop.steps_done == 21


def test_a_stop_gives_up_no_reported_step_for_an_evaluation_that_is_being_compiled(monkeypatch):
    with Scripted(step_s=0.3, commit_every=500) as world:
        reach(world, 30)
        world.worker(3).kill()
        monkeypatch.setattr(MachineSets, "offer", lambda *_: SetOffer(stuck_step=10))
        ENDS["stop"](world)
        run_until(world, lambda: world.outcome(0))
        assert world.outcome(0).committed_step == last_step(world) >= 30


def test_a_spare_saves_only_once_it_has_the_bases():
    with Scripted(**THREE | {"hosts": 4}, periods=(1000,)) as world:
        commit_more(world, 4)
        bases = world.open_log().latest.bases
        slow_down(world, 0, 1.0)
        world.worker(2).machine.power_off()
        run_until(world, lambda: world.events("resume"))
        commit_more(world, 1)
        assert bases and world.open_log().latest.bases == bases


@pytest.mark.parametrize("copies", [None, 2])
def test_a_save_that_waits_for_a_slow_deletion_is_no_stuck_step(copies, monkeypatch):
    with Scripted(**THREE | {"copies": copies}, step_deadline_s=5) as world:
        limit_disks(world)
        commit_more(world, 4)
        delete = Shards._delete
        monkeypatch.setattr(Shards, "_delete", lambda *arguments: sleep(14) or delete(*arguments))
        commit_more(world, 4)
        assert not world.events("failure")


@pytest.mark.parametrize("copies", [None, 2])
def test_deletions_that_hang_hold_up_neither_the_steps_nor_a_stop(copies, monkeypatch):
    with Scripted(**THREE | {"copies": copies}) as world:
        limit_disks(world)
        commit_more(world, 4)
        monkeypatch.setattr(Shards, "_delete", lambda *_: sleep(1000))
        world.run(PATIENCE_S + 10)
        assert "has not deleted its old saves" in str(world.events("waiting")) and world.events("save_failed")
        reach(world, last_step(world) + 10)
        ENDS["stop"](world)
        world.run(30)
        assert "Could not save" in world.outcome(0).error
