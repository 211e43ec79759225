"""Commits survive a failed rollback and one lost disk after another, and a command ends well only on an intact one."""

from dataclasses import replace

import msgspec
import pytest

from meshcut.checkpoint import CommitLog, Damaged, Save, SaveFailed, Shards
from meshcut.checkpoint.replication.disks import Location
from meshcut.errors import MeshcutError
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.protocol import CoordinatorConfig
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.machine import VERIFY_PATIENCE_S
from meshcut.runtime.protocol.messages import Outcome
from tests.checkpoint.support import Node
from tests.simulation.kernel import sleep
from tests.simulation.network import Condition
from tests.simulation.oracle import Oracle, Violation
from tests.simulation.test_scripted_faults import Scripted, assert_goes_on
from tests.simulation.world import Machine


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
        while not (lost.agent.alive and lost.agent.core._status.saves):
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


class OnDevices(Scripted):
    """A rank for each copy, and agents whose directories are on these devices."""

    def __init__(self, *devices: str, copies: int = 2) -> None:
        super().__init__(ranks=copies, hosts=len(devices), slots=1, copies=copies, num_coordinators=2)
        for number, device in enumerate(devices):
            self.machines[f"host{number}"].location = Location(device, str(number))
        self.run(3)


@pytest.mark.parametrize("leader_is_lost", [False, True])
def test_a_run_that_has_had_several_hosts_waits_rather_than_commit_on_one_device(leader_is_lost):
    with OnDevices("a:1", "a:1", "b:1") as world:
        world.machines["host2"].power_off()
        if leader_is_lost:
            world.coordinator_hosts[0].power_off()
        world.run(1)
        before = world.commits[-1]
        world.run(60)
        assert world.commits[-1] == before and "share one device" in world.events("waiting")[-1]["reason"]
        world.machines["host2"].power_on()
        world.run(10)
        assert world.commits[-1] > before


def test_a_run_that_has_had_three_hosts_waits_rather_than_keep_three_copies_on_two_devices():
    """The loss of two disks, which three copies must outlast, would take them all."""
    with OnDevices("a:1", "b:1", "c:1", "a:1", copies=3) as world:
        world.machines["host2"].power_off()
        world.run(1)
        before = world.commits[-1]
        world.run(60)
        assert world.commits[-1] == before and "share 2 devices" in world.events("waiting")[-1]["reason"]
        world.machines["host2"].power_on()
        world.run(10)
        assert world.commits[-1] > before


def test_a_rehearsal_on_one_host_goes_on_with_its_spare():
    with OnDevices("a:2", "a:1", "a:1") as world:
        before = world.commits[-1]
        world.machines["host0"].power_off()
        world.run(15)
        assert world.commits[-1] > before + 10


def before_the_last_host_comes(devices: tuple[str, ...], **settings) -> Scripted:
    """A run of two ranks that has committed on the first two agents, while the third was switched off."""
    world = Scripted(ranks=2, hosts=3, copies=2, last_step=10**6, **{"slots": 1, **settings})
    for number, device in enumerate(devices):
        world.machines[f"host{number}"].location = Location(device, str(number))
    world.machines["host2"].power_off()
    world.run(3)
    assert world.commits
    return world


@pytest.mark.parametrize("devices", [("a:1", "a:1", "b:1"), ("a:1", "a:2", "b:1"), ("a:1", "a:1", "a:2")])
@pytest.mark.parametrize("slots", [1, 2])
def test_a_spare_that_comes_late_gets_copies_at_once_if_the_mesh_is_in_one_place(devices, slots):
    with before_the_last_host_comes(devices, slots=slots) as world:
        world.machines["host2"].power_on()
        world.run(20)
        assert "host2" in {machine.name for machine in world.open_log().placement.machines}
        assert len(world.events("moved")) == len(world.events("resume")) == 1 and not world.events("abort")
        steps = [event["step"] for event in world.events("step")]
        assert steps == list(range(1, len(steps) + 1)) and world.commits[-1] > world.events("moved")[0]["step"]


@pytest.mark.parametrize("devices", [("a:1", "b:1", "c:1"), ("a:1", "a:2", "a:3"), ("a:1", "a:1", "a:1")])
def test_a_spare_whose_place_the_copies_do_not_need_disturbs_nobody(devices):
    with before_the_last_host_comes(devices) as world:
        world.machines["host2"].power_on()
        world.run(20)
        assert not world.events("moved") and not world.events("resume")


def test_a_late_spare_in_another_place_waits_for_a_save_that_succeeds_and_the_steps_do_not():
    with before_the_last_host_comes(("a:1", "a:1", "b:1")) as world:
        world.machines["host0"].disk.full = 1
        world.machines["host2"].power_on()
        before = len(world.events("step"))
        world.run(5)
        assert len(world.events("step")) > before + 50 and not world.events("moved")
        world.machines["host0"].disk.full = 0
        world.run(10)
        assert len(world.events("moved")) == 1 and not world.events("abort")


def cut_copies(world: Scripted, spare: Machine) -> None:
    pairs = [pair for name in ("host0", "host1") for pair in ((name, spare.name), (spare.name, name))]
    world.network.conditions = [Condition(*pair, cut=True) for pair in pairs]


FLAWS_OF_A_SPARE = {
    "no data": lambda world, spare: setattr(spare, "has_data", False),
    "another corpus": lambda world, spare: setattr(spare, "corpus", 5),
    "a full disk": lambda world, spare: setattr(spare.disk, "full", 1),
    "cut data links": lambda world, spare: world.data_plane.cut(spare, world.kernel.now),
    "cut copy links": cut_copies,
    "a shared directory": lambda world, spare: setattr(spare, "location", Location("b:1", "0")),
}


def before_a_faulty_host_comes(flaw: str, **settings) -> Scripted:
    world = before_the_last_host_comes(("a:1", "a:1", "b:1"), step_s=0.5, commit_every=2, stall_limit_s=15, **settings)
    FLAWS_OF_A_SPARE[flaw](world, world.machines["host2"])
    world.machines["host2"].power_on()
    return world


@pytest.mark.parametrize("flaw", FLAWS_OF_A_SPARE)
def test_a_run_goes_back_to_its_one_host_if_the_spare_that_came_late_is_of_no_use(flaw):
    with before_a_faulty_host_comes(flaw) as world:
        world.run(100)
        assert world.commits[-1] > 50 and not world.outcomes
        assert len(world.events("failure")) <= len(world.events("moved")) <= 2
        assert_goes_on(world)


@pytest.mark.parametrize("flaw", ["a full disk", "cut copy links"])
def test_a_new_leader_does_not_wait_for_a_late_host_on_which_nothing_was_committed(flaw):
    with before_a_faulty_host_comes(flaw, num_coordinators=2) as world:
        while "host2" not in world.open_log().last_ranks:
            world.run(0.01)
        world.coordinator_hosts[0].power_off()
        world.run(100)
        assert world.commits[-1] > 50 and not world.outcomes


def test_a_late_host_that_has_been_mended_gets_copies_and_is_then_waited_for():
    with before_a_faulty_host_comes("no data", num_coordinators=2) as world:
        world.run(10)
        world.machines["host2"].has_data = True
        world.run(40)
        assert len(world.events("moved")) == 2 and "host2" in world.open_log().last_ranks
        world.machines["host2"].power_off()
        world.coordinator_hosts[0].power_off()
        world.run(1)
        before = world.commits[-1]
        world.run(30)
        assert world.commits[-1] == before and "share one device" in world.events("waiting")[-1]["reason"]


def test_a_spare_that_mounts_a_working_agents_directory_does_not_keep_the_copies_from_another_host():
    with Scripted(ranks=3, hosts=5, slots=1, copies=2, last_step=10**6) as world:
        places = [("a:1", "0"), ("a:1", "1"), ("a:1", "2"), ("b:1", "0"), ("c:1", "4")]
        for number, place in enumerate(places):
            world.machines[f"host{number}"].location = Location(*place)
        late = [world.machines["host3"], world.machines["host4"]]
        for machine in late:
            machine.power_off()
        for machine in late:
            world.run(3)
            machine.power_on()
        world.run(3)
        assert world.open_log().last_ranks.keys() == {"host0", "host1", "host4"}


def test_a_spare_that_shares_a_directory_replaces_a_faulty_machine_if_the_copies_need_no_other_place():
    with Scripted(ranks=2, hosts=3, slots=1, copies=1, last_step=10**6) as world:
        for number, place in enumerate([("a:1", "0"), ("b:1", "1"), ("b:1", "1")]):
            world.machines[f"host{number}"].location = Location(*place)
        world.run(3)
        world.machines["host0"].has_data = False
        world.run(10)
        assert world.open_log().last_ranks.keys() == {"host1", "host2"}
        assert_goes_on(world)


@pytest.mark.parametrize("flaw", ["has no data", "dies"])
def test_a_faulty_agent_does_not_keep_the_copies_from_a_sound_one_on_its_device(flaw):
    with Scripted(ranks=2, hosts=4, slots=1, copies=2, last_step=10**6, step_s=1.0, commit_every=5) as world:
        for number, device in enumerate(["a:1", "a:1", "b:1", "b:1"]):
            world.machines[f"host{number}"].location = Location(device, str(number))
        faulty, sound = world.machines["host2"], world.machines["host3"]
        faulty.has_data = flaw != "has no data"
        faulty.power_off()
        sound.power_off()
        world.run(10)
        faulty.power_on()
        sound.power_on()
        for _ in range(2000):
            if flaw == "dies" and any(worker.machine is faulty for worker in world.running_workers()):
                faulty.power_off()
                world.run(6)
                faulty.power_on()
            world.run(0.1)
        assert "host3" in world.open_log().last_ranks


@pytest.mark.parametrize("away_s", [0.5, 6])
@pytest.mark.parametrize("other", ["dies", "has no data", "has no data and restarts"])
def test_the_agents_of_a_device_take_turns_until_a_move_to_it_succeeds(other, away_s):
    """The sound agent dies too, but only the first time, so it must not stay behind those that always fail."""
    with Scripted(ranks=2, hosts=5, slots=1, copies=2, last_step=10**6, step_s=2.0, commit_every=5) as world:
        for number, device in enumerate(["a:1", "a:1", "b:1", "b:1", "b:1"]):
            world.machines[f"host{number}"].location = Location(device, str(number))
        late = sound, dying, faulty = [world.machines[f"host{number}"] for number in (2, 3, 4)]
        faulty.has_data = other == "dies"
        for machine in late:
            machine.power_off()
        world.run(15)
        for machine in late:
            machine.power_on()
        doomed = {sound, dying, faulty} if other == "dies" else {sound, dying}

        def restart(machine: Machine) -> None:
            machine.power_off()
            world.operator.later(away_s, machine.power_on)

        for tick in range(3000):
            for machine in doomed & {worker.machine for worker in world.running_workers()}:
                restart(machine)
                doomed -= {machine} & {sound}
            if other.endswith("restarts") and tick % 400 == 399:
                restart(faulty)
            world.run(0.25)
        assert len(world.events("moved")) == 4 and "host2" in world.open_log().last_ranks


def test_two_agents_in_one_directory_do_not_end_a_run_that_has_enough_others():
    with Scripted(ranks=2, hosts=4, slots=1, copies=2, last_step=10**6) as world:
        for number, place in enumerate([("a:1", "0"), ("b:1", "0"), ("c:1", "2"), ("d:1", "3")]):
            world.machines[f"host{number}"].location = Location(*place)
        world.run(10)
        assert not world.outcomes and world.commits


def test_a_spare_that_mounts_a_working_agents_directory_does_not_end_a_run_that_loses_two_machines():
    with Scripted(ranks=3, hosts=5, slots=1, copies=2, last_step=10**6, step_s=0.5, commit_every=2) as world:
        for number, place in enumerate([("a:1", "0"), ("b:1", "1"), ("c:1", "2"), ("d:1", "1"), ("e:1", "4")]):
            world.machines[f"host{number}"].location = Location(*place)
        spares = [world.machines["host3"], world.machines["host4"]]
        spares[0].slots = 2
        for spare in spares:
            spare.power_off()
        world.run(4)
        for spare in spares:
            spare.power_on()
        world.run(3)
        for name in ("host0", "host2"):
            before = world.commits[-1]
            world.machines[name].power_off()
            world.run(20)
            assert not world.outcomes and world.commits[-1] > before


def in_places(*places: tuple[str, str], copies: int = 2) -> Scripted:
    """A run that is about to start, with a rank for each copy, and agents on these devices and directories."""
    world = Scripted(ranks=copies, hosts=len(places), slots=1, copies=copies, last_step=10**6, stall_limit_s=15)
    for number, place in enumerate(places):
        world.machines[f"host{number}"].location = Location(*place)
    return world


def test_the_agent_that_makes_way_for_another_directory_is_not_the_only_one_on_its_host():
    with in_places(("a:1", "0"), ("b:1", "0"), ("a:2", "2")) as world:
        world.run(5)
        assert world.commits and world.open_log().last_ranks.keys() == {"host1", "host2"}


def test_three_agents_in_one_directory_make_way_for_two_spares():
    with in_places(("a:1", "0"), ("b:1", "0"), ("c:1", "0"), ("d:1", "3"), ("e:1", "4"), copies=3) as world:
        world.run(5)
        assert world.commits and world.open_log().last_ranks.keys() == {"host0", "host3", "host4"}


@pytest.mark.parametrize("spare", [("c:1", "0"), ("a:1", "2")], ids=["in that directory", "on its device"])
def test_agents_in_one_directory_still_end_a_run_that_has_no_other(spare):
    with in_places(("a:1", "0"), ("b:1", "0"), spare) as world:
        world.run(5)
        assert not world.commits and "use one directory" in world.outcomes[0].error


@pytest.mark.parametrize("has_another_spare", [False, True])
def test_a_run_waits_for_a_spare_with_another_directory_or_takes_the_next(has_another_spare):
    with in_places(("a:1", "0"), ("b:1", "0"), ("c:1", "2"), *[("d:1", "3")] * has_another_spare) as world:
        world.machines["host2"].blocked_stage = "fork"
        world.run(20)
        assert not world.outcomes and world.events("slow")[0]["host"] == "host2"
        assert bool(world.commits) == has_another_spare


KNOWN_ISSUE = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


@KNOWN_ISSUE
def test_two_agents_in_one_directory_make_way_for_a_machine_that_was_blamed_and_has_been_mended():
    with Scripted(ranks=3, hosts=4, slots=1, copies=2, last_step=10**6, step_s=0.5, commit_every=2) as world:
        for number, place in enumerate([("a:1", "0"), ("b:1", "1"), ("c:1", "2"), ("d:1", "1")]):
            world.machines[f"host{number}"].location = Location(*place)
        twin, blamed = world.machines["host3"], world.machines["host2"]
        twin.slots = 2
        twin.power_off()
        world.run(4)
        twin.power_on()
        blamed.has_data = False
        world.run(15)
        blamed.has_data = True
        world.machines["host0"].power_off()
        world.run(20)
        assert not world.outcomes


@KNOWN_ISSUE
def test_two_agents_in_one_directory_make_way_for_a_machine_that_was_away():
    with in_places(("a:1", "0"), ("b:1", "0"), ("c:1", "2")) as world:
        world.run(3)
        world.machines["host2"].power_off()
        world.run(8)
        world.machines["host2"].power_on()
        world.run(5)
        assert not world.outcomes


@pytest.mark.parametrize("device", ["a:1", "a:2"])
def test_agents_in_one_directory_make_way_for_a_spare_on_another_host_first(device):
    with in_places(("a:1", "0"), ("b:1", "0"), (device, "2"), ("c:1", "3")) as world:
        world.run(5)
        assert world.commits and world.open_log().last_ranks.keys() == {"host0", "host3"}


@pytest.mark.parametrize("ranks", [2, 3])
@pytest.mark.parametrize("has_another_spare", [False, True])
def test_a_host_that_mounts_a_directory_of_another_does_not_pass_for_a_second_device(ranks, has_another_spare):
    """Host b mounts a directory of a's device, whose loss would take every copy once c is gone."""
    places = [("c:1", "0"), ("a:1", "1"), ("a:1", "2"), ("b:1", "1"), ("d:1", "4")]
    with Scripted(ranks=ranks, hosts=5, slots=1, copies=2, last_step=10**6, step_s=0.5, commit_every=2) as world:
        for number, place in enumerate(places):
            world.machines[f"host{number}"].location = Location(*place)
        world.machines["host4"].power_off()
        world.run(4)
        world.machines["host0"].power_off()
        if has_another_spare:
            world.machines["host4"].power_on()
        world.run(1)
        before = world.commits[-1]
        world.run(20)
        if has_another_spare:
            assert world.commits[-1] > before and "host4" in world.open_log().last_ranks
        else:
            assert world.commits[-1] == before and "host1 and host3 use one directory" in world.outcomes[0].error


def test_a_mesh_that_starts_on_one_file_system_gives_a_rank_to_a_spare_on_another():
    with Scripted(ranks=3, hosts=4, slots=1, copies=2, last_step=10**6) as world:
        for number, place in enumerate([("a:1", "0"), ("a:1", "1"), ("b:1", "0"), ("c:1", "3")]):
            world.machines[f"host{number}"].location = Location(*place)
        world.run(5)
        assert world.commits and "host3" in world.open_log().last_ranks


@pytest.mark.parametrize(
    "places",
    [
        [("b:1", "0"), ("a:1", "1"), ("a:1", "0"), ("c:1", "3")],
        [("a:1", "0"), ("b:1", "1"), ("c:1", "2"), ("d:1", "3"), ("b:1", "0")],
    ],
    ids=["a working agent shows the mount", "a spare shows it"],
)
def test_a_mesh_with_enough_file_systems_keeps_no_shard_on_only_one_of_them(places):
    """Host b mounts a's device, so the ring must not go from the one to the other."""
    with Scripted(ranks=4, hosts=len(places), slots=1, copies=2, last_step=10**6) as world:
        for number, place in enumerate(places):
            world.machines[f"host{number}"].location = Location(*place)
        world.run(5)
        assert world.commits
        for rank in range(4):
            hosts = {world.machines[one.name].location.host for one in world.open_log().placement.holders(rank)}
            assert len(hosts) == 2 and hosts != {"a", "b"}


def hosts_with_copies(world: Scripted) -> list[set[str]]:
    """For each shard, the hosts of the agents that are to keep it."""
    holders = map(world.open_log().placement.holders, range(world.setup.ranks))
    return [{world.machines[one.name].location.host for one in some} for some in holders]


@KNOWN_ISSUE
def test_a_mount_of_one_device_of_a_host_leaves_no_shard_on_that_host_alone():
    """The spare shows that b:1 and a:1 are one file system, which is then taken to be on b, and a:2 on another host."""
    places = [("b:1", "0"), ("c:1", "1"), ("a:1", "2"), ("a:2", "3"), ("d:1", "4"), ("a:1", "0")]
    with Scripted(ranks=5, hosts=6, slots=1, copies=2, last_step=10**6) as world:
        for number, place in enumerate(places):
            world.machines[f"host{number}"].location = Location(*place)
        world.run(5)
        assert world.commits and all(hosts - {"a", "b"} for hosts in hosts_with_copies(world))


@KNOWN_ISSUE
@pytest.mark.parametrize("spare", ["comes late", "leaves"])
def test_a_mount_that_a_spare_has_shown_keeps_no_second_copy(spare):
    """Host b mounts a's device. The ring is made only as a generation starts, and from the agents that are there."""
    with Scripted(ranks=3, hosts=4, slots=1, copies=2, last_step=10**6, step_s=0.5, commit_every=2) as world:
        for number, place in enumerate([("a:1", "0"), ("b:1", "1"), ("c:1", "2"), ("b:1", "0")]):
            world.machines[f"host{number}"].location = Location(*place)
        if spare == "comes late":
            world.machines["host3"].power_off()
            world.run(4)
            world.machines["host3"].power_on()
        else:
            world.run(4)
            world.machines["host3"].power_off()
            world.run(10)
            world.worker(0).kill()
        world.run(20)
        assert all("c" in hosts for hosts in hosts_with_copies(world))


@KNOWN_ISSUE
def test_a_sound_agent_gets_copies_soon_after_a_move_to_another_on_its_device_has_failed():
    with Scripted(ranks=2, hosts=4, slots=1, copies=2, last_step=10**6, step_s=0.5, commit_every=2) as world:
        for number, device in enumerate(["a:1", "a:1", "b:1", "b:1"]):
            world.machines[f"host{number}"].location = Location(device, str(number))
        late = world.machines["host2"], world.machines["host3"]
        late[0].has_data = False
        for machine in late:
            machine.power_off()
        world.run(4)
        for machine in late:
            machine.power_on()
        world.run(25)
        assert "host3" in world.open_log().last_ranks
