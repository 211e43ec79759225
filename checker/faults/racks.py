"""Machines that leave for good, with notice or without. Each comes back under its name with an empty disk."""

from signal import SIGTERM

from checker.faults.injection import Missed, Strike, any_machine, fault
from checker.lab.cluster import PATIENCE_S, Cluster, Layout, Stuck
from checker.lab.machines import Machine


def _has_racks(layout: Layout) -> bool:
    return bool(layout.racks)


@fault("drain", _has_racks)
def drain(cluster: Cluster):
    """Two working machines get SIGTERM at once, as in a pre-emption. Between them they have all copies of a shard."""
    working = dict.fromkeys(worker.machine for worker in cluster.workers())
    machines = [machine for machine in working if machine is not cluster.leader()][:2]
    if len(machines) < 2:
        raise Missed
    strike = Strike(machines, lasts=False)
    _replace_after_notice(cluster, machines)
    _export_an_old_commit(cluster)
    yield strike
    cluster.start_what_is_down()


@fault("rolling-replacement", _has_racks)
def rolling_replacement(cluster: Cluster):
    """Every machine but the leader's is drained in turn. Nobody waits for a replacement to join."""
    machines = [machine for machine in cluster.machines if machine is not cluster.leader()]
    cluster.random.shuffle(machines)
    strike = Strike(machines, lasts=False)
    for machine in machines:
        _replace_after_notice(cluster, [machine])
        cluster.start(machine)
    cluster.await_commits(1)
    _export_an_old_commit(cluster)
    yield strike


@fault("lost-rack", _has_racks)
def lost_rack(cluster: Cluster):
    """All the machines of a rack die together, and their disks with them."""
    rack = cluster.rack_of(any_machine(cluster))
    machines = [machine for machine in cluster.machines if cluster.rack_of(machine) == rack]
    strike = Strike(machines, survivable=True)
    for machine in machines:
        machine.freeze()
    for machine in machines:
        machine.kill()
    cluster.mark()
    for machine in machines:
        machine.disk.replace(with_backup=False)
    _export_an_old_commit(cluster)
    yield strike
    cluster.start_what_is_down()


def _replace_after_notice(cluster: Cluster, machines: list[Machine]) -> None:
    for machine in machines:
        machine.command.process.send_signal(SIGTERM)
    for machine in machines:
        if machine.command.wait(PATIENCE_S) is None:
            raise Stuck(f"the command on {machine.name} to end after SIGTERM")
        cluster.mark()
        machine.disk.replace(with_backup=False)


def _export_an_old_commit(cluster: Cluster) -> None:
    """The run's first commit is kept for good."""
    cluster.export(cluster.workload.commit_every)
