"""Commits survive a failed rollback and one lost disk after another, and a command ends well only on an intact one."""

from dataclasses import replace

import msgspec
import pytest

from meshcut.commits import CommitLog, Damaged, Save, SaveFailed, Shards
from meshcut.commits.failures import DiskFull
from meshcut.errors import MeshcutError
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.protocol import CoordinatorConfig
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.gathering import VERIFY_PATIENCE_S
from meshcut.runtime.protocol.messages import Outcome
from tests.commits.support import Node
from tests.simulation.kernel import sleep
from tests.simulation.oracle import Oracle, Violation
from tests.simulation.test_scripted_faults import Scripted


class Rerun(Scripted):
    """A run that has committed steps 5 and 10, and whose commands are then given again."""

    verifies = False

    def __init__(self, **settings) -> None:
        super().__init__(**{"ranks": 2, "slots": 1, "copies": 2, "last_step": 10, "commit_every": 5, **settings})
        self.run(5)
        assert self.kept == [5, 10]

    @property
    def kept(self) -> list[int]:
        return [commit.step for commit in self.open_log().commits]

    def save(self, step: int) -> Save:
        return self.open_log().checkpoint(step).commit.save

    def coordinator_config(self, index: int) -> CoordinatorConfig:
        return msgspec.structs.replace(super().coordinator_config(index), verifies_last_commit=self.verifies)

    def copies_of(self, save: Save) -> list[int]:
        paths = [Shards(self.run_dir).path(save, rank) for rank in range(self.setup.ranks)]
        return [sum(disk.is_durable(path) for disk in self.disks) for path in paths]

    def lose_shard(self, step: int, rank: int) -> None:
        path = Shards(self.run_dir).path(self.save(step), rank)
        for disk in (disk for disk in self.disks if disk.is_durable(path)):
            disk.remove(path)
            disk.restart(lambda: True)

    def again(self, steps: int, from_step: int | None = None, absent: str = "") -> None:
        """Does what `meshcut train` does before its coordinator starts, and starts every machine's command."""
        log = self.open_log()
        log.begin_generation(ADMISSION)
        log.record_run(log.run, from_step)
        latest, self.proposal_at = log.as_proposed().latest, log.proposal_at
        self.setup, self.outcomes = replace(self.setup, last_step=steps), []
        self.verifies = bool(self.setup.copies and latest and latest.step >= steps)
        self.oracle.reported_step = latest.step if latest else -1
        for machine in self.machines.values():
            if machine.name != absent:
                machine.start_soon()

    def end(self, seconds: float = 30) -> Outcome:
        self.run(seconds)
        return self.outcomes[-1]


@pytest.mark.parametrize("copies", [None, 2])
def test_a_step_that_cannot_be_restored_costs_no_later_commit(copies):
    with Rerun(copies=copies) as world:
        world.lose_shard(5, rank=1)
        world.again(20, from_step=5)
        outcome = world.end()
        assert "shard 1" in outcome.error and "still that of step 10" in outcome.note
        assert world.copies_of(world.save(10)) == [copies or 1] * 2
        world.again(20)
        assert world.end().committed_step == 20 and world.events("resume")[-1]["step"] == 10


@pytest.mark.parametrize("from_step", [0, 5])
def test_a_first_step_that_fails_costs_no_commit(from_step):
    with Rerun() as world:
        world.raises_at = from_step + 1
        world.again(20, from_step)
        assert "boom" in world.end().error
        assert [world.copies_of(world.save(step)) for step in world.kept] == [[2, 2], [2, 2]]


@pytest.mark.parametrize(("from_step", "steps", "kept"), [(5, 5, [5]), (5, 7, [5, 7]), (0, 0, [0]), (0, 3, [3])])
def test_a_rollback_happens_once_wherever_its_writer_is_killed(from_step, steps, kept):
    def play(kills_at: int | None) -> int:
        with Rerun() as world:
            world.again(steps, from_step)
            began_at = world.writes

            def kill(writer) -> bool:
                for process in writer.machine.processes:
                    process.kill()
                writer.machine.start_soon()
                return False

            world.trap = (began_at + kills_at, kill) if kills_at else None
            outcome = world.end(15)
            assert (outcome.committed_step, outcome.error, world.kept) == (steps, None, kept), kills_at
            return world.writes - began_at

    for write in range(1, play(None) + 1):
        play(write)


@pytest.mark.parametrize("from_step", [0, 5])
def test_a_coordinator_withdraws_a_rollback_that_its_own_command_did_not_propose(from_step):
    with Rerun(keep=5) as world:
        world.again(20, from_step)
        old, world.proposal_at = [world.save(5), world.save(10)], None
        assert world.end().committed_step == 20 and world.events("resume")[-1]["step"] == 10
        assert [world.save(5), world.save(10)] == old


def test_a_command_whose_rollback_was_withdrawn_does_not_go_on_from_the_latest_commit():
    with Rerun() as world:
        world.again(20, from_step=5)
        (standby := world.open_log()).begin_generation("standby")
        standby.withdraw_proposal()
        with pytest.raises(MeshcutError, match="before it had gone back"):
            world.end()
        assert world.kept == [5, 10]


def test_a_spare_takes_over_from_a_machine_that_cannot_restore_an_older_copy(monkeypatch):
    with Rerun(hosts=3, keep=1000, stall_limit_s=10.0) as world:
        older, put, faulty = world.save(5), Shards.put, world.machines["host1"].disk
        faulty.root = Node({})

        def failing_put(shards: Shards, save: Save, *args) -> None:
            if shards._disk is faulty and save == older:
                raise SaveFailed("Input/output error")
            put(shards, save, *args)

        monkeypatch.setattr(Shards, "put", failing_put)
        world.again(400)
        world.run(16)
        assert [(event["cause"], event["suspect"]) for event in world.events("failure")] == [("straggler", 1)]
        assert world.commits[-1] > 10 and world.copies_of(older) == [2, 2]


def test_going_back_to_the_last_step_verifies_it_first():
    with Rerun() as world:
        world.lose_shard(5, rank=0)
        world.again(5, from_step=5)
        assert "shard 0" in world.end().error
        assert world.kept == [5, 10] and world.copies_of(world.save(10)) == [2, 2]


@pytest.mark.parametrize("fault", ["none", "slow disk", "full disk", "paused source"])
def test_every_kept_commit_has_all_its_copies_when_the_next_is_reported(fault):
    with Rerun(keep=5) as world:
        old, emptied = [world.save(5), world.save(10)], world.machines["host0"].disk
        emptied.root = Node({})
        emptied.slow_s, emptied.full = (0.5 if fault == "slow disk" else 0.0), int(fault == "full disk")
        world.operator.later(3, setattr, emptied, "full", 0)

        def check(event: str) -> None:
            if event == "commit" and [world.copies_of(save) for save in old] != [[2, 2], [2, 2]]:
                raise Violation("durability", "an older commit is still on one disk")
            if event == "resume" and fault == "paused source" and len(world.events("resume")) == 1:
                world.machines["host1"].agent.pause()
                world.operator.later(7, world.machines["host1"].agent.wake)

        world.on_event = check
        world.again(15)
        assert world.end(60).committed_step == 15


def test_an_older_commit_that_is_beyond_repair_holds_nothing_up():
    with Rerun(keep=5) as world:
        world.lose_shard(5, rank=0)
        world.again(15)
        assert world.end().committed_step == 15 and not world.events("save_failed")


def test_a_command_with_nothing_to_do_verifies_and_restores_the_copies():
    with Rerun() as world:
        world.machines["host0"].disk.root = Node({})
        world.again(10)
        outcome = world.end()
        assert (outcome.committed_step, outcome.error, outcome.note) == (10, None, None)
        assert [world.copies_of(world.save(step)) for step in (5, 10)] == [[2, 2], [2, 2]]
        world.lose_shard(10, rank=1)
        world.again(10)
        assert "shard 1" in world.end().error


def test_a_command_with_nothing_to_do_says_so_if_it_cannot_verify():
    with Rerun() as world:
        world.again(10, absent="host1")
        outcome = world.end(VERIFY_PATIENCE_S + 2)
        assert outcome.error is None and "host1" in outcome.unverified


@pytest.mark.parametrize("absent", ["", "host1"])
def test_an_end_reports_the_commit_that_it_has_found_only_if_that_is_verified(absent):
    with Rerun() as world:
        world.again(15)
        leader = world.coordinator_hosts[0]
        with pytest.MonkeyPatch.context() as patch:
            feed = type(leader.coordinator).feed

            def end_everything(process, event) -> None:
                if not isinstance(event, s.Committed):
                    return feed(process, event)
                for machine in world.machines.values():
                    machine.power_off()

            patch.setattr(type(leader.coordinator), "feed", end_everything)
            world.run(10)
        assert world.kept[-1] == 15 and 15 not in world.commits
        world.verifies = True
        for machine in world.machines.values():
            if machine.name != absent:
                machine.power_on()
        outcome = world.end(VERIFY_PATIENCE_S + 20)
        assert bool(outcome.unverified) == bool(absent) and (15 in world.commits) == (not absent)


@pytest.mark.parametrize("meanwhile", ["a slow disk", "an outage of etcd", "a slow write to etcd"])
def test_a_commit_is_not_reported_while_a_holder_that_was_lost_after_its_sync_is_away(meanwhile, monkeypatch):
    with Rerun(ranks=3, hosts=3) as world:
        lost, write = world.machines["host1"], Shards.write

        def slow_write(shards: Shards, schema, save: Save, rank: int, blocks) -> int:
            sleep(2.0 * (rank == 2))
            return write(shards, schema, save, rank, blocks)

        if meanwhile == "a slow disk":
            monkeypatch.setattr(Shards, "write", slow_write)
        if meanwhile == "a slow write to etcd":
            commit = CommitLog.commit
            monkeypatch.setattr(CommitLog, "commit", lambda *args: sleep(7) or commit(*args))
        world.again(15)
        while not (lost.agent.alive and lost.agent.core._uplink.status.saves):
            world.run(0.001)
            world.etcd.down = int(meanwhile == "an outage of etcd" and world.events("step")[-1]["step"] > 12)
            assert world.kernel.now < 60
        world.run(0.5)
        lost.power_off()
        lost.disk.root = Node({})
        world.operator.later(3, setattr, world.etcd, "down", 0)
        world.run(VERIFY_PATIENCE_S + 10)
        assert world.commits[-1] == 10 and not world.outcomes
        lost.power_on()
        assert world.end().committed_step == world.commits[-1] == 15 and world.copies_of(world.save(15)) == [2, 2, 2]


def test_the_steps_go_on_while_the_commits_wait_for_a_long_history_to_be_healed():
    with Rerun(keep=1000) as world:
        world.again(300)
        assert world.end(60).committed_step == 300
        old, emptied = [world.save(step) for step in world.kept], world.machines["host0"].disk
        emptied.root, emptied.slow_s = Node({}), 0.2
        world.again(2000)
        world.run(20)
        assert world.commits[-1] == 300 and world.events("step")[-1]["step"] > 500
        assert "being copied again" in world.events("waiting")[-1]["reason"]
        while world.commits[-1] == 300 and world.kernel.now < 200:
            world.run(0.1)
        assert world.commits[-1] > 300 and all(world.copies_of(save) == [2, 2] for save in old)


@pytest.mark.parametrize("copies", [None, 2])
@pytest.mark.parametrize("stopped", ["coordinator", "agent"])
def test_a_stop_before_the_first_step_from_step_0_costs_no_commit(copies, stopped):
    with Rerun(copies=copies) as world:
        old = [world.save(5), world.save(10)]
        for machine in world.machines.values():
            machine.stuck_batch = 1
        world.again(20, from_step=0)
        world.run(2)
        victim = world.coordinator_hosts[0].coordinator if stopped == "coordinator" else world.machines["host0"].agent
        victim.later(0, victim.feed, s.Stop())
        world.run(5)
        assert not victim.alive and world.kept == [5, 10]
        assert [world.copies_of(save) for save in old] == [[copies or 1] * 2] * 2


@pytest.mark.parametrize("coordinators", [1, 2])
@pytest.mark.parametrize("earlier_commands", [0, 20])
def test_a_log_that_has_lost_a_commit_ends_the_command_and_nothing_is_deleted(coordinators, earlier_commands):
    with Rerun(num_coordinators=coordinators) as world:
        old, last_commit_at = [world.save(5), world.save(10)], max(world.etcd.entries)
        world.again(10)
        world.end()
        world.etcd.entries = {index: world.etcd.entries[index] for index in range(last_commit_at)}
        for machine in world.coordinator_hosts:
            machine.disk.root = Node({})
        for _ in range(earlier_commands):  # Each makes the log longer, and soon longer than it ever was.
            world.open_log().begin_generation(ADMISSION)
        world.oracle = Oracle(world)
        world.again(20)
        with pytest.raises(Damaged, match="missing"):
            world.end()
        assert [world.copies_of(save) for save in old] == [[2, 2], [2, 2]]


def test_a_leader_takes_the_whole_policy_from_the_log():
    with Scripted(ranks=3, hosts=3, slots=1, copies=2, num_coordinators=2, keep=1, commit_every=10) as world:
        world.run(3)
        world.setup = replace(world.setup, keep=None, copies=3, commit_every=7)
        log = world.open_log()
        log.begin_generation(ADMISSION)
        log.record_run(world.run_record())
        world.run(15)
        assert len(world.commits) > 10 and all(step % 7 == 0 for step in world.commits[-5:])
        log = world.open_log()
        assert log.placement.copies == 3 and len(log.commits) > 5


@pytest.mark.parametrize("copies", [None, 2])
def test_older_commits_make_room_when_something_else_has_filled_a_disk(copies, monkeypatch):
    with Scripted(ranks=2, slots=1, copies=copies, keep="auto", commit_every=20) as world:
        world.run(10)
        disk, put, kept = world.machines["host0"].disk, Shards.put, len(world.open_log().commits)

        def put_if_there_is_room(shards: Shards, save: Save, *args) -> None:
            if shards._disk is disk and len({*shards.saves(), save}) > kept - 1:
                raise DiskFull("No space left on device")
            put(shards, save, *args)

        monkeypatch.setattr(Shards, "put", put_if_there_is_room)
        before = world.commits[-1]
        world.run(20)
        assert kept == 6 and len(world.events("retired")) == 2 and world.commits[-1] > before
