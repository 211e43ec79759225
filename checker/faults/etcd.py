"""Members of etcd that die, pause, are cut off or lose their disks."""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterator

from checker.faults.disks import cycle_power
from checker.faults.injection import Strike, fault, local_disks
from checker.lab.cluster import ETCD_PORTS, PATIENCE_S, Cluster, Stuck
from checker.lab.machines import Machine
from checker.lab.network import cut_off

LONG_OUTAGE_S = 90.0
_ROLES = ["keeper", "forgetful", "laggard"]


@fault("kill-etcd", local_disks)
def kill_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    cycle_power(cluster, [member])
    yield strike
    cluster.start(member)


@fault("pause-etcd", local_disks)
def pause_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    member.freeze()
    yield strike
    member.wake()


@fault("partition-etcd", local_disks)
def partition_etcd(cluster: Cluster):
    member = _any_member(cluster)
    strike = Strike([member], survivable=True)
    with cut_off(member):
        yield strike


@fault("replace-etcd-disk", local_disks)
def replace_etcd_disk(cluster: Cluster):
    member, old = _any_member(cluster), cluster.random.random() < 0.5
    member.disk.back_up()
    cluster.await_commits(3)
    strike = Strike([member], survivable=True, details={"disk": "old" if old else "empty"})
    member.kill()
    member.disk.replace(with_backup=old)
    yield strike
    cluster.start(member)


@fault("lose-etcd-majority", local_disks)
def lose_etcd_majority(cluster: Cluster):
    survivor = _any_member(cluster)
    strike = Strike([member for member in cluster.etcd if member is not survivor])
    cycle_power(cluster, strike.hosts)
    yield strike
    cluster.start_what_is_down()


@fault("long-etcd-outage", lambda layout: layout.local_disks and layout.coordinators == 1)
def long_etcd_outage(cluster: Cluster):
    """All members are paused for well over a minute. The coordinator has no standby to give way to, and must wait."""
    strike = Strike(cluster.etcd, lasts=False)
    with contextlib.ExitStack() as paused:
        for member in cluster.etcd:
            paused.enter_context(_paused(cluster, member))
        time.sleep(LONG_OUTAGE_S)
        yield strike


@fault("outvote-etcd", local_disks)
def outvote_etcd(cluster: Cluster):
    """One member misses some commits, and another forgets them. The keeper, which alone has them, may be away too."""
    plot, key = _draw_plot(cluster), f"witness/{time.time()}"
    roles = dict(zip(_ROLES, _cast(cluster), strict=True))
    keeper, forgetful, laggard = members = list(roles.values())
    strike = Strike(members, lasts=False, details={"plot": dataclasses.asdict(plot)})
    away = {member: contextlib.ExitStack() for member in members}

    forgetful.disk.back_up()
    if plot.disk == "before a rejoining":
        with _down(cluster, cluster.random.choice(members)):
            pass
        _any_member(cluster)
    cluster.await_commits(2)
    away[laggard].enter_context(_ABSENCES[plot.laggard](cluster, laggard))
    if plot.disk == "ahead of the laggard":
        cluster.await_commits(2)
        forgetful.disk.back_up()
    _insist("two members to confirm a write", lambda: cluster.witness.put(_endpoint(keeper), key))
    cluster.await_commits(2)
    if plot.keeper in _ABSENCES:
        away[keeper].enter_context(_ABSENCES[plot.keeper](cluster, keeper))
    away[forgetful].enter_context(_down(cluster, forgetful))
    forgetful.disk.replace(with_backup=plot.disk != "empty")
    for role, wait_s in plot.returns:
        away[roles[role]].close()
        time.sleep(wait_s)
        cluster.witness.get(_endpoint(roles[role]), key)
    yield strike
    for member in members:
        _insist(f"{member.name} to answer", lambda m=member: cluster.witness.get(_endpoint(m), key))


@dataclasses.dataclass(frozen=True)
class _Plot:
    disk: str
    """What the forgetful member comes back with."""
    keeper: str
    laggard: str
    returns: list[tuple[str, int]]
    """In order, with the seconds until the next."""


def _draw_plot(cluster: Cluster) -> _Plot:
    """Any order can come, but half of the time the two that lack the commits are left alone together."""
    draws = cluster.random
    returns = [(role, draws.choice([0, 2, 9])) for role in draws.sample(_ROLES, 3)]
    if draws.random() < 0.5:
        returns = [*zip(draws.sample(_ROLES[1:], 2), (0, 12), strict=True), ("keeper", 0)]
    return _Plot(
        disk=draws.choice(["empty", "before a rejoining", "behind the laggard", *["ahead of the laggard"] * 2]),
        keeper=draws.choice([*_ABSENCES, "down", "paused", "present"]),
        laggard=draws.choice([*_ABSENCES, "down"]),
        returns=returns,
    )


def _cast(cluster: Cluster) -> list[Machine]:
    """The keeper is often the leader, which remembers what the others had."""
    _any_member(cluster)
    members = cluster.random.sample(cluster.etcd, 3)
    if cluster.random.random() < 0.5:
        members.sort(key=lambda member: not cluster.witness.leads(_endpoint(member)))
    return members


@contextlib.contextmanager
def _down(cluster: Cluster, member: Machine) -> Iterator[None]:
    member.kill()
    yield
    cluster.start(member)


@contextlib.contextmanager
def _paused(cluster: Cluster, member: Machine) -> Iterator[None]:
    member.freeze()
    yield
    member.wake()


_ABSENCES = {"down": _down, "paused": _paused, "cut off": lambda cluster, member: cut_off(member)}


def _endpoint(member: Machine) -> str:
    return f"{member.address}:{ETCD_PORTS[0]}"


def _insist(what: str, attempt: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not attempt():
        if time.monotonic() > deadline:
            raise Stuck(what)
        time.sleep(0.3)


def _any_member(cluster: Cluster) -> Machine:
    """Only a minority may be lost at once, so the last one to be struck must be back first."""
    endpoints = [_endpoint(member) for member in cluster.etcd]
    _insist("all members of etcd to be healthy", lambda: all(map(cluster.witness.is_healthy, endpoints)))
    return cluster.random.choice(cluster.etcd)
