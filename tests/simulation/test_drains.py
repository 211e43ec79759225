"""An agent that is told to stop hands its copies over before it leaves, or says that its disk must be kept."""

import pytest

from meshcut.commits import Reader, Shards
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.protocol import events as s
from tests.commits.support import Node
from tests.simulation import arithmetic
from tests.simulation.test_failure_domains import Racks
from tests.simulation.test_scripted_faults import assert_goes_on


class Drained(Racks):
    """A run that has several kept commits on its first `ranks` machines. Those in `off` have yet to be started."""

    def __init__(self, sites: str, off: tuple[int, ...] = (), ranks: int = 3, **settings) -> None:
        spares = range(ranks, len(sites.split()))
        super().__init__(sites, tuple(spares), **{"ranks": ranks, "keep": 5, "drain_s": 60, **settings})
        self.run(4)
        for number in set(spares) - set(off):
            self.hosts[number].power_on()
        self.run(1)

    def drain(self, *numbers: int) -> None:
        for number in numbers:
            self.hosts[number].agent.is_being_replaced = True
            self.hosts[number].agent.feed(s.Stop())

    def time_to_leave(self, *numbers: int) -> float:
        began_at = self.kernel.now
        while any(self.hosts[number].agent.alive for number in numbers):
            assert self.kernel.now < began_at + 300
            self.run(0.01)
        return self.kernel.now - began_at

    @property
    def kept_disks(self) -> list[str]:
        return sorted(event["host"] for event in self.events("left") if event["keep_disk"])

    def assert_can_export(self) -> None:
        """Every kept commit can be read from the machines that the log names for it."""
        log = self.open_log()
        for commit in log.commits:
            saved = log.checkpoint(commit.step)
            named = (*saved.current.machines, *saved.written.machines, *saved.former)
            disks = [Shards(self.run_dir, self.machines[machine.name].disk) for machine in named]
            reader = Reader(saved, lambda at, rank, on=disks: (one.local_copy(at, rank) for one in on))
            assert reader.read_whole("state").tolist() == arithmetic.undisturbed(self.setup.ranks, commit.step)


@pytest.mark.parametrize("sites", ["a b c d e f", "a a b a a b", "a b b c c a"])
def test_a_rolling_replacement_loses_no_kept_commit_and_no_step(sites):
    with Drained(sites, off=(3, 4, 5)) as world:
        for old in range(3):
            world.drain(old)
            world.operator.later(5, world.hosts[old + 3].power_on)
            assert world.time_to_leave(old) < 7 and not world.kept_disks
            world.assert_is_spread()
        world.run(10)
        assert world.working == [3, 4, 5]
        assert_goes_on(world)
        steps = [event["step"] for event in world.events("step")]
        assert steps == sorted(set(steps))


def test_older_commits_and_those_kept_for_good_are_handed_over_and_healed():
    with Drained("a b c d e", ranks=2, keep="auto", keep_every=7, commit_every=3) as world:
        world.drain(0, 1)
        assert world.time_to_leave(0, 1) < 3 and not world.kept_disks
        world.run(3)
        world.hosts[2].power_off()
        world.hosts[2].disk.root = Node({})
        world.run(12)
        steps = [commit.step for commit in world.open_log().commits]
        assert world.working == [3, 4] and {*range(7, steps[-1], 7)} < {*steps} and steps[-1] > 200
        assert 2 < sum(step % 7 > 0 for step in steps) <= 6
        world.assert_is_spread()
        world.assert_can_export()


@pytest.mark.parametrize("heirs_come_after_s", [0, 50])
@pytest.mark.parametrize("apart_s", [0, 0.02, 0.3])
def test_machines_that_all_leave_at_once_do_not_count_on_each_other(heirs_come_after_s, apart_s):
    with Drained("a b c d e f", off=(3, 4, 5) if heirs_come_after_s else ()) as world:
        for number in range(3):
            world.operator.later(number * apart_s, world.drain, number)
            if heirs_come_after_s:
                world.operator.later(heirs_come_after_s, world.hosts[number + 3].power_on)
        assert world.time_to_leave(0, 1, 2) < heirs_come_after_s + 3 and not world.kept_disks
        world.assert_is_spread()
        world.run(3)
        assert_goes_on(world)


@pytest.mark.parametrize("sites", ["a b", "a b b"])
def test_an_agent_with_no_heir_in_another_domain_waits_a_minute_and_says_that_its_disk_must_be_kept(sites):
    with Drained(sites, ranks=2) as world:
        world.drain(0)
        assert 60 <= world.time_to_leave(0) < 63 and world.kept_disks == ["host0"]
        assert "waits up to 60 s" in world.events("handing_over")[0]["reason"]
        assert "its disk must be kept" in (reason := world.events("left")[0]["reason"]) and "1 of 2 failure" in reason


@pytest.mark.parametrize(("sites", "copies"), [("a:x b a:x", 2), ("a:x b c:x", 2), ("a:x b:x c:x", 1)])
@pytest.mark.parametrize("has_heir", [False, True])
def test_an_agent_in_the_same_directory_is_no_heir(sites, copies, has_heir):
    with Drained(sites + " d" * has_heir, ranks=2, copies=copies) as world:
        world.drain(0)
        assert world.time_to_leave(0) < 2 and world.kept_disks == ["host0"]
        assert "uses the same directory" in world.events("left")[0]["reason"]
        assert bool(Shards(world.run_dir, world.hosts[-1].disk).saves()) or not has_heir


def test_of_two_agents_that_leave_one_directory_only_the_last_to_commit_frees_it():
    with Drained("a:x b a:x c", ranks=2, step_s=1.0, commit_every=1) as world:
        world.drain(0, 2)
        assert world.time_to_leave(0, 2) < 5 and world.kept_disks == ["host2"]
        world.assert_is_spread()


def test_an_export_finds_copies_on_heirs_that_have_never_had_ranks():
    with Drained("a b c d e") as world:
        world.drain(0, 1, 2)
        assert world.time_to_leave(0, 1, 2) < 2 and not world.kept_disks and world.working == [0, 1, 2]
        world.assert_can_export()


@pytest.mark.parametrize("fault", ["dies", "loses its disk", "is full", "is stuck", "leaves too"])
@pytest.mark.parametrize("after_s", [0.1, 0.6, 1.5])
def test_another_heir_takes_over_from_one_that_fails_midway(fault, after_s):
    with Drained("a b c d e", ranks=2, step_s=0.1) as world:
        heir = world.hosts[2]
        for host in world.hosts[2:]:
            host.disk.slow_s = 0.3
        world.drain(0, 1)
        world.run(after_s)
        if fault == "leaves too":
            world.drain(2)
        heir.disk.full, heir.disk_stalls = fault == "is full", fault == "is stuck"
        if fault in ("dies", "loses its disk"):
            heir.power_off()
            heir.disk.root = Node({})
        if fault == "loses its disk":
            heir.power_on()
        assert world.time_to_leave(0, 1) < 40 and not world.kept_disks
        world.assert_is_spread()


def test_a_bad_copy_on_the_machine_that_leaves_is_replaced_by_a_good_one():
    with Drained("a b c d", ranks=2) as world:
        for file in world.hosts[0].disk.files():
            if file.now:
                file.now[-1] ^= 1
                file.synced = file.now.copy()
        world.drain(0)
        assert world.time_to_leave(0) < 2 and not world.kept_disks
        world.hosts[1].power_off()
        world.hosts[1].disk.root = Node({})
        world.run(10)
        world.assert_can_export()


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_hand_over_outlasts_its_leader(coordinators):
    with Drained("a b c d", ranks=2, num_coordinators=coordinators) as world:
        world.drain(0, 1)
        world.coordinator_hosts[0].power_off()
        world.operator.later(30, world.coordinator_hosts[0].power_on)
        assert world.time_to_leave(0, 1) < (35 if coordinators == 1 else 20) and not world.kept_disks
        world.assert_is_spread()


def test_an_agent_that_has_only_just_joined_says_that_its_disk_is_not_needed():
    with Drained("a b c", off=(2,), ranks=2) as world:
        world.hosts[2].blocked_stage = "fetch"
        world.hosts[2].power_on()
        world.run(0.2)
        world.drain(2)
        assert world.time_to_leave(2) < 1 and [event["keep_disk"] for event in world.events("left")] == [False]


def test_with_no_leader_an_agent_waits_only_if_it_has_shards():
    with Drained("a b c", ranks=2) as world:
        world.coordinator_hosts[0].power_off()
        world.run(10)
        world.drain(0, 2)
        assert world.time_to_leave(2) < 1 and 59 < world.time_to_leave(0) < 61 and world.kept_disks == ["host0"]


@pytest.mark.parametrize("agents_hear_after_s", [0, 0.3])
@pytest.mark.parametrize("is_waiting", [False, True])
def test_a_run_that_is_stopped_ends_once_the_machines_that_were_told_too_have_handed_over(
    agents_hear_after_s, is_waiting
):
    with Drained("a b c d e", off=(4,) * is_waiting, coordinators_have_workers=True) as world:
        if is_waiting:
            world.hosts[2].slots = 0
            world.hosts[3].blocked_stage = "fork"
            world.hosts[3].agent.kill()
            world.hosts[3].start()
            world.hosts[1].power_off()
            world.run(10)
        leaving = (0,) if is_waiting else (0, 1, 2)
        world.hosts[0].coordinator.feed(s.Stop())
        world.operator.later(agents_hear_after_s, world.drain, *leaving)
        assert world.time_to_leave(*leaving) < 2 and not world.kept_disks
        assert is_waiting or (world.commits[-1] == world.events("step")[-1]["step"] and not world.events("abort"))
        assert world.outcomes[0].committed_step == world.commits[-1] and not world.outcomes[0].error
        world.assert_can_export()


def test_a_run_that_is_stopped_on_every_machine_waits_for_no_other():
    """That is what Slurm does before the time limit."""
    with Drained("a b c d") as world:
        world.coordinator_hosts[0].coordinator.feed(s.Stop())
        world.drain(0, 1, 2, 3)
        assert world.time_to_leave(0, 1, 2, 3) < 2 and world.kept_disks == ["host0", "host1", "host2"]
        assert world.outcomes[0].committed_step == world.events("step")[-1]["step"]


def test_the_last_commit_of_a_run_is_handed_over_before_the_run_ends():
    with Drained("a b c d", off=(2, 3), ranks=2, last_step=110, num_coordinators=2) as world:
        while world.coordinator_hosts[0].coordinator.core._lead.state.window.run_until < 110:
            world.run(0.01)
        world.drain(0, 1)
        for heir in world.hosts[2:]:
            world.operator.later(20, heir.power_on)
        assert 20 < world.time_to_leave(0, 1) < 23 and not world.kept_disks and not world.events("abort")
        assert (world.outcomes[0].committed_step, world.outcomes[0].error) == (110, None)
        assert world.events("concluded")[0]["time"] >= world.events("left")[-1]["time"]
        world.assert_can_export()


def test_the_commits_that_a_rollback_has_not_yet_given_up_are_handed_over():
    with Drained("a b c d", ranks=2) as world:
        world.coordinator_hosts[0].power_off()
        (log := world.open_log()).begin_generation(ADMISSION)
        log.record_run(log.run, log.commits[0].step)
        world.proposal_at, world.oracle.reported_step = log.proposal_at, -1
        for host in world.hosts:
            host.stuck_batch = log.commits[0].step + 1
        world.coordinator_hosts[0].power_on()
        world.run(10)
        world.drain(0, 1)
        assert world.time_to_leave(0, 1) < 2 and not world.kept_disks and len(world.open_log().commits) == 5
        world.assert_is_spread()


def test_machines_whose_batch_is_stuck_still_take_copies():
    with Drained("a b c") as world:
        for host in world.hosts:
            host.stuck_batch = world.events("step")[-1]["step"] + 30
        world.run(20)
        assert "batch" in str(world.events("slow"))
        world.coordinator_hosts[0].coordinator.feed(s.Stop())
        world.drain(1)
        assert world.time_to_leave(1) < 2 and not world.kept_disks
        world.assert_can_export()
