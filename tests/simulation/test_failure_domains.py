"""A commit has its copies in distinct failure domains and directories, or the run waits and says why."""

import pytest

from meshcut.commits import Shards
from meshcut.runtime.protocol.messages import STALL_LIMIT_S
from tests.commits.support import Node
from tests.simulation.network import Condition
from tests.simulation.test_scripted_faults import Scripted, assert_goes_on
from tests.simulation.world import Machine


class Racks(Scripted):
    """Agents at sites such as "a", "a:x" and ":x". A site names a domain, and a directory if that is shared."""

    def __init__(self, sites: str, off: tuple[int, ...] = (), **settings) -> None:
        defaults = {"ranks": settings.get("copies", 2), "slots": 1, "copies": 2, "last_step": 10**6}
        super().__init__(hosts=len(sites.split()), **{**defaults, "stall_limit_s": 15, **settings})
        self.hosts = [self.machines[f"host{number}"] for number in range(self.setup.hosts)]
        for host, site in zip(self.hosts, sites.split(), strict=True):
            host.failure_domain, _, directory = site.partition(":")
            host.directory = directory or host.name
        for number in off:
            self.hosts[number].power_off()

    @property
    def working(self) -> list[int]:
        return sorted(int(machine.name.removeprefix("host")) for machine in self.open_log().placement.machines)

    def assert_waits(self, reason: str) -> None:
        self.run(1)
        before = list(self.commits)
        self.run(60)
        assert self.commits == before and not self.outcomes and reason in self.events("waiting")[-1]["reason"]

    def assert_is_spread(self) -> None:
        """Every shard of every kept commit is synced in enough domains, and in as many directories."""
        commits = self.open_log().commits
        assert commits
        for commit in commits:
            for rank in commit.shards:
                path = Shards(self.run_dir).path(commit.save, rank)
                holders = [host for host in self.hosts if host.failure_domain and host.disk.is_durable(path)]
                assert len({host.failure_domain for host in holders}) >= self.setup.copies, (commit.step, rank)
                assert len({host.directory for host in holders}) >= self.setup.copies, (commit.step, rank)


@pytest.mark.parametrize(
    ("sites", "copies", "reason"),
    [
        ("a a b", 2, "in 2 failure domains, and the agents are in 1 (a). For a trial on one host, give --rehearsal"),
        ("a b a c", 3, "in 3 failure domains, and the agents are in 2 (a, b)"),
        ("a:x b:x c", 2, "host0 and host1 use one directory"),
        ("a:x b:x d:x c", 2, "host0 and host1 use one directory"),
        ("a:x b:x a c", 2, "host0 and host1 use one directory"),
        ("a : b", 2, "the run directory of host1 is not on a local disk"),
        ("a:x a :x b", 2, "the run directory of host2 is not on a local disk"),
    ],
)
@pytest.mark.parametrize("leader_is_lost", [False, True])
def test_a_run_with_too_few_domains_waits_at_its_start_and_after_a_loss(sites, copies, reason, leader_is_lost):
    with Racks(sites, off=(-1,), copies=copies, num_coordinators=2) as world:
        world.assert_waits(reason)
        assert not world.commits
        world.hosts[-1].power_on()
        world.run(5)
        world.assert_is_spread()
        world.hosts[-1].power_off()
        if leader_is_lost:
            world.coordinator_hosts[0].power_off()
        world.assert_waits(reason)
        before = world.commits[-1]
        world.hosts[-1].power_on()
        world.run(10)
        assert world.commits[-1] > before
        assert_goes_on(world)
        world.assert_is_spread()


@pytest.mark.parametrize(
    ("sites", "ranks", "copies", "working"),
    [
        ("a a b", 2, 2, [0, 2]),
        ("a a a b c", 3, 3, [0, 3, 4]),
        ("a:x b:x c d", 2, 2, [0, 2]),
        ("a:x b:x a c", 2, 2, [0, 3]),
        ("a:x b:x c:x d e", 3, 3, [0, 3, 4]),
        ("a:x a b:x c", 3, 2, [0, 1, 3]),
        (": : a b", 3, 2, [0, 2, 3]),
        (":x a :x b", 4, 2, [0, 1, 2, 3]),
        ("a a a a a b", 6, 2, [0, 1, 2, 3, 4, 5]),
        ("a a a a b c", 6, 3, [0, 1, 2, 3, 4, 5]),
    ],
)
def test_the_mesh_takes_the_machines_that_its_copies_need(sites, ranks, copies, working):
    with Racks(sites, ranks=ranks, copies=copies) as world:
        world.run(5)
        assert world.working == working and not world.events("abort") and not world.events("resume")
        world.assert_is_spread()


@pytest.mark.parametrize("sites", ["a b c", "a b a", "a b a:x c:x"])
def test_a_spare_that_comes_late_disturbs_nobody(sites):
    with Racks(sites, off=(-1,)) as world:
        world.run(3)
        world.hosts[-1].power_on()
        world.run(20)
        assert not world.events("moved") and not world.events("resume")


@pytest.mark.parametrize("sites", ["a a b b c c d d", "a a a a b c d d", "a b a b a b c c"])
@pytest.mark.parametrize("lost", ["a", "b"])
def test_every_kept_commit_outlasts_one_lost_rack_after_another(sites, lost):
    with Racks(f"{sites} e e e e f f f f", off=tuple(range(6, 16)), ranks=6, keep=4, commit_every=20) as world:
        world.run(6)
        for host in world.hosts[6:]:
            host.power_on()
        for _ in range(2):
            world.assert_is_spread()
            for host in (host for host in world.hosts if host.failure_domain == lost):
                host.power_off()
                host.disk.root = Node({})
            world.run(0.5)
            before, deadline = world.commits[-1], world.kernel.now + 30
            while world.commits[-1] == before and world.kernel.now < deadline:
                world.run(0.1)
            assert world.commits[-1] > before
            lost = world.hosts[world.working[0]].failure_domain
        world.assert_is_spread()


def cut_copies(world: Racks, spare: Machine) -> None:
    pairs = [pair for name in ("host0", "host1") for pair in ((name, spare.name), (spare.name, name))]
    world.network.conditions = [Condition(*pair, cut=True) for pair in pairs]


def die_at_work(world: Racks, host: Machine) -> None:
    if any(worker.machine is host for worker in world.running_workers()):
        host.power_off()
        world.operator.later(0.5, host.power_on)
    world.operator.later(0.1, die_at_work, world, host)


FLAWS = {
    "dies whenever it works": die_at_work,
    "no data": lambda world, host: setattr(host, "has_data", False),
    "another corpus": lambda world, host: setattr(host, "corpus", 5),
    "a full disk": lambda world, host: setattr(host.disk, "full", 1),
    "cut data links": lambda world, host: world.data_plane.cut(host, world.kernel.now),
    "cut copy links": cut_copies,
    "no workers": lambda world, host: setattr(host, "blocked_stage", "fork"),
    "no power": lambda world, host: host.power_off(),
}


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_sound_agent_takes_over_from_a_faulty_one_in_its_domain(flaw):
    with Racks("a a b b", step_s=0.5, commit_every=2) as world:
        world.run(3 * (flaw == "another corpus"))  # Of two machines that differ from the start, either may be right.
        FLAWS[flaw](world, world.hosts[2])
        world.run(100)
        assert 3 in world.working and world.commits[-1] > 50 and not world.outcomes
        world.assert_is_spread()


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_run_never_falls_back_on_one_domain_when_its_only_other_is_faulty(flaw):
    with Racks("a a b", step_s=0.5, commit_every=2) as world:
        FLAWS[flaw](world, world.hosts[2])
        world.run(100)
        assert not world.commits
        assert any(map(world.events, ("waiting", "slow", "failure")))
        assert not world.outcomes or flaw in ("no data", "another corpus")  # Those may be the job's own fault.


REPAIRS = {
    "a full disk": lambda world, host: setattr(host.disk, "full", 0),
    "cut copy links": lambda world, host: world.network.conditions.clear(),
    "no power": lambda world, host: host.power_on(),
}


@pytest.mark.parametrize("flaw", REPAIRS)
def test_a_run_commits_once_its_only_other_domain_has_been_mended(flaw):
    with Racks("a a b", step_s=0.5, commit_every=2) as world:
        FLAWS[flaw](world, world.hosts[2])
        world.run(10)
        REPAIRS[flaw](world, world.hosts[2])
        world.run(40)
        assert_goes_on(world)
        world.assert_is_spread()


@pytest.mark.parametrize("has_another_spare", [False, True])
def test_a_run_names_the_spare_with_another_directory_that_it_waits_for_or_takes_the_next(has_another_spare):
    with Racks("a:x b:x c" + " d" * has_another_spare) as world:
        world.hosts[2].blocked_stage = "fork"
        world.run(20)
        assert not world.outcomes and bool(world.commits) == has_another_spare
        if has_another_spare:
            assert world.events("slow")[0]["host"] == "host2"
        else:
            assert "the workers on host2 are not ready" in world.events("waiting")[-1]["reason"]


@pytest.mark.parametrize("away_s", [0.5, 6])
@pytest.mark.parametrize("other", ["dies", "has no data", "has no data and restarts"])
def test_the_agents_of_a_domain_take_turns_until_one_succeeds(other, away_s):
    """The sound agent dies too, but only the first time, so it must not stay behind those that always fail."""
    with Racks("a a b b b", off=(2, 3, 4), step_s=2.0, commit_every=5, stall_limit_s=STALL_LIMIT_S) as world:
        late = sound, dying, faulty = world.hosts[2:]
        faulty.has_data = other == "dies"
        world.run(15)
        for host in late:
            host.power_on()
        doomed = {sound, dying, faulty} if other == "dies" else {sound, dying}

        def restart(host: Machine) -> None:
            host.power_off()
            world.operator.later(away_s, host.power_on)

        for tick in range(3000):
            for host in doomed & {worker.machine for worker in world.running_workers()}:
                restart(host)
                doomed -= {host} & {sound}
            if other.endswith("restarts") and tick % 400 == 399:
                restart(faulty)
            world.run(0.25)
        assert 2 in world.working and not world.outcomes
        world.assert_is_spread()


def test_a_single_copy_may_be_anywhere():
    with Racks(": :x :x", ranks=2, copies=1) as world:
        world.run(3)
        world.hosts[0].has_data = False
        world.run(10)
        assert world.working == [1, 2]
        assert_goes_on(world)


def test_a_spare_that_shares_a_working_agents_directory_does_not_end_a_run_that_loses_two_machines():
    with Racks("a b:x c d:x e", off=(3, 4), ranks=3, step_s=0.5, commit_every=2) as world:
        world.hosts[3].slots = 2
        world.run(4)
        for spare in world.hosts[3:]:
            spare.power_on()
        world.run(3)
        for lost in (0, 2):
            before = world.commits[-1]
            world.hosts[lost].power_off()
            world.run(20)
            assert not world.outcomes and world.commits[-1] > before
            world.assert_is_spread()


def test_two_agents_in_one_directory_make_way_for_a_machine_that_was_blamed_and_has_been_mended():
    with Racks("a b:x c d:x", off=(3,), ranks=3, step_s=0.5, commit_every=2) as world:
        twin, blamed = world.hosts[3], world.hosts[2]
        twin.slots = 2
        world.run(4)
        twin.power_on()
        blamed.has_data = False
        world.run(15)
        blamed.has_data = True
        world.hosts[0].power_off()
        world.run(20)
        assert not world.outcomes and 2 in world.working
        assert_goes_on(world)
