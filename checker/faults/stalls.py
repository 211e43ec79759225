"""Saves and batches that are stuck: for less than the stall limit, and until a spare has taken over.

A machine that is only slow is here too, because a spare takes over from it as well.
"""

import contextlib
import time
from collections.abc import Callable, Iterator

from checker.faults.injection import Strike, any_machine, any_worker, fault
from checker.lab.cluster import Cluster, Layout
from checker.lab.machines import Machine

SHORT_STALL_S = 11.0
"""Longer than the report may take, so that the end of the fault is never what brings it."""
REASSIGNMENT_PATIENCE_S = 60.0

Stall = Callable[[Machine], contextlib.AbstractContextManager[None]]


def _has_stall_limit(layout: Layout) -> bool:
    return layout.stall_limit_s is not None


def _has_stall_limit_and_local_disks(layout: Layout) -> bool:
    """A shared disk that is frozen is frozen for the spare too."""
    return _has_stall_limit(layout) and layout.local_disks


@fault("stalled-save", _has_stall_limit)
def stalled_save(cluster: Cluster):
    machine = any_machine(cluster)
    yield from _for_a_while(_frozen_disk, machine, [machine] if cluster.layout.local_disks else cluster.machines)


@fault("stalled-batch", _has_stall_limit)
def stalled_batch(cluster: Cluster):
    machine = any_machine(cluster)
    yield from _for_a_while(blocked_loader, machine, [machine])


@fault("stalled-save-past-limit", _has_stall_limit_and_local_disks)
def stalled_save_past_limit(cluster: Cluster):
    yield from _until_replaced(_frozen_disk, cluster)


@fault("stalled-batch-past-limit", _has_stall_limit)
def stalled_batch_past_limit(cluster: Cluster):
    yield from _until_replaced(blocked_loader, cluster)


def _frozen_disk(machine: Machine) -> contextlib.AbstractContextManager[None]:
    return machine.disk.frozen()


@contextlib.contextmanager
def blocked_loader(machine: Machine) -> Iterator[None]:
    """The job's `batch` does not return on this machine while the note exists."""
    (note := machine.directory / "stall-batches").touch()
    try:
        yield
    finally:
        note.unlink()


def _for_a_while(stall: Stall, machine: Machine, affected: list[Machine]) -> Iterator[Strike]:
    strike = Strike(affected, lasts=False)
    with stall(machine):
        time.sleep(SHORT_STALL_S)
        yield strike


def _until_replaced(stall: Stall, cluster: Cluster) -> Iterator[Strike]:
    machine, limit_s = any_machine(cluster), cluster.layout.stall_limit_s
    strike = Strike([machine], lasts=False, details={"stall_limit_s": limit_s})
    with stall(machine):
        time.sleep(limit_s)
        since = cluster.mark()
        cluster.wait(lambda: len(cluster.events("commit", since)) >= 2, REASSIGNMENT_PATIENCE_S)
        yield strike


@fault("slow-machine", lambda layout: layout.spares > 0)
def slow_machine(cluster: Cluster):
    """A machine runs for a quarter of the time until it is reported. A second fault then meets the move."""
    machine = any_worker(cluster, beside_leader=False).machine
    strike, since = Strike([machine], lasts=False), cluster.mark()
    while not cluster.events("slow", since) and time.time() < strike.time + REASSIGNMENT_PATIENCE_S:
        machine.freeze()
        time.sleep(0.3)
        machine.wake()
        cluster.wait(lambda: cluster.mark() and cluster.events("slow", since), 0.1)
    yield strike
