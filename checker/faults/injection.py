"""What all faults have in common: how they are registered, choose their targets, and are written down."""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from checker.lab import shim
from checker.lab.cluster import Cluster, Layout, Worker
from checker.lab.machines import Machine
from checker.record import Line


class Missed(Exception):
    """The fault found nothing to strike, so it did not happen and does not count."""


@dataclass
class Strike:
    """A fault that has begun."""

    hosts: list[Machine] = field(default_factory=list)
    ranks: list[int] = field(default_factory=list)
    time: float = field(default_factory=time.time)
    lasts: bool = True
    """It goes on until it is undone, unlike a kill."""
    survivable: bool = False
    """The documents say that the run goes on while it lasts."""
    details: Line = field(default_factory=dict)


Injector = Callable[[Cluster], contextlib.AbstractContextManager[Strike]]
INJECTORS: dict[str, tuple[Injector, Callable[[Layout], bool]]] = {}


def fault(name: str, applies: Callable[[Layout], bool] = lambda layout: True):
    """Register a generator that injects a fault, yields its Strike, and then removes the cause."""

    def register(function: Callable[[Cluster], Iterator[Strike]]) -> Injector:
        INJECTORS[name] = contextlib.contextmanager(function), applies
        return INJECTORS[name][0]

    return register


def several_machines(layout: Layout) -> bool:
    return layout.machines > 1


def local_disks(layout: Layout) -> bool:
    return layout.local_disks


def any_worker(cluster: Cluster, *, beside_leader: bool = True) -> Worker:
    workers = [worker for worker in cluster.workers() if beside_leader or worker.machine is not cluster.leader()]
    if not workers:
        raise Missed
    return cluster.random.choice(workers)


def any_machine(cluster: Cluster) -> Machine:
    """One that works for the mesh."""
    return any_worker(cluster).machine


def on_machine(cluster: Cluster, machine: Machine) -> Strike:
    """A fault that puts a whole machine out of action."""
    return Strike([machine], survivable=cluster.layout.spares > 0)


def trapped(cluster: Cluster, machine: Machine, pid: int, call: int, action: int, ports: range = range(1)) -> float:
    """Act on a process at one of its next few system calls of some kind, and return the time."""
    sprung = machine.controls.trap(pid, call, action, cluster.random.randrange(6), ports)
    if sprung is None:
        raise Missed
    return sprung


def trapped_in_save(cluster: Cluster, worker: Worker, signal: int) -> float:
    """Signal a worker while it makes its shard durable, and return the time."""
    if cluster.store:
        return trapped_in_upload(cluster, worker.machine, f"rank-{worker.rank:05}", worker.pid, signal)
    return trapped(cluster, worker.machine, worker.pid, shim.SYNC, signal)


def trapped_in_upload(cluster: Cluster, machine: Machine, name: str, pid: int, signal: int) -> float:
    sprung = cluster.store.trap(machine, name, pid, signal, cluster.random)
    if sprung is None:
        raise Missed
    return sprung
