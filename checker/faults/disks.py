"""Disks that fill, stall, fail, lose power, and come back with the wrong contents."""

import contextlib
import errno
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from checker.faults.injection import (
    Missed,
    Strike,
    any_machine,
    any_worker,
    fault,
    local_disks,
    on_machine,
    trapped,
    trapped_in_save,
)
from checker.lab import shim
from checker.lab.cluster import PATIENCE_S, Cluster, Layout, Stuck
from checker.lab.disks import Disk
from checker.lab.machines import Machine
from checker.lab.network import cut_off
from checker.processes import send_signal

TROUBLE_S = 6.5
"""Longer than it takes Meshcut to call silence a fault."""


@fault("full-disk")
def full_disk(cluster: Cluster):
    machine = any_machine(cluster)
    strike = Strike([machine], lasts=False)
    while time.time() < strike.time + TROUBLE_S:
        machine.disk.fill()
        time.sleep(0.2)
    machine.disk.make_room()
    yield strike


@fault("slow-disk")
def slow_disk(cluster: Cluster):
    machine, delay_ms = any_machine(cluster), cluster.random.choice([200, 700, 2000])
    strike = Strike([machine], details={"sync_delay_ms": delay_ms})
    machine.controls.sync_delay_ms = delay_ms
    yield strike
    machine.controls.sync_delay_ms = 0


@fault("failing-disk")
def failing_disk(cluster: Cluster):
    """Input/output errors: for shards on every machine, or for everything in the run directory on one."""
    everywhere, call = cluster.random.random() < 0.5, cluster.random.choice(["SYNC", "WRITE"])
    machines = cluster.machines if everywhere else [cluster.random.choice([cluster.leader(), any_machine(cluster)])]
    strike = Strike([] if everywhere else machines, details={"call": call})
    for machine in machines:
        machine.controls.failing_only_shards, machine.controls.failing_call = everywhere, getattr(shim, call)
    yield strike
    for machine in machines:
        machine.controls.failing_call = 0


@fault("passing-read-error")
def passing_read_error(cluster: Cluster):
    """A worker dies, and the first few reads of a shard on each machine fail, as they can on NFS."""
    yield from _restore_with_read_errors(cluster, cluster.random.randint(1, 3), hold_s=0)


@fault("lasting-read-errors")
def lasting_read_errors(cluster: Cluster):
    """A worker dies, and every read of a shard fails for longer than any one attempt to restore waits."""
    yield from _restore_with_read_errors(cluster, 2**62, hold_s=TROUBLE_S)


def _restore_with_read_errors(cluster: Cluster, count: int, hold_s: float):
    """The data is intact, so this is judged as a plain kill: no command may end, and no export may fail."""
    worker, code = any_worker(cluster), cluster.random.choice([errno.ESTALE, errno.EIO])
    strike = Strike(ranks=[worker.rank], lasts=False, details={"errno": errno.errorcode[code]})
    send_signal([worker.pid], SIGKILL)
    for machine in cluster.machines:
        machine.controls.read_errno, machine.controls.read_errors_left = code, count
    since = cluster.mark()
    cluster.wait(lambda: any(machine.controls.read_errors_left < count for machine in cluster.machines), PATIENCE_S)
    time.sleep(hold_s)
    if not hold_s:
        cluster.wait(lambda: cluster.mark() and cluster.events("commit", since), PATIENCE_S)
    strike.details["errors"] = sum(count - machine.controls.read_errors_left for machine in cluster.machines)
    for machine in cluster.machines:
        machine.controls.read_errors_left = 0
    yield strike
    if not strike.details["errors"]:
        raise Missed


@fault("stuck-disk")
def stuck_disk(cluster: Cluster):
    machine = any_machine(cluster)
    strike = Strike([machine])
    with machine.disk.frozen():
        yield strike


@fault("power-loss", local_disks)
def power_loss(cluster: Cluster):
    """One machine vanishes in the middle of a save, without closing its connections."""
    worker = any_worker(cluster)
    strike = on_machine(cluster, worker.machine)
    strike.time = trapped(cluster, worker.machine, worker.pid, shim.SYNC, SIGSTOP)
    with cut_off(worker.machine):
        strike.details["unsynced_lost"] = cycle_power(cluster, [worker.machine])
        yield strike
    cluster.start(worker.machine)


@fault("power-loss-everywhere")
def power_loss_everywhere(cluster: Cluster):
    """In a worker's save, on the heels of a commit's report, or in a recovery. etcd goes down too."""
    strike = Strike(lasts=False)
    if cluster.under_fault:
        time.sleep(cluster.random.uniform(0, 1))
        strike.time = time.time()
    elif cluster.random.random() < 0.5:
        worker = any_worker(cluster)
        strike.time = trapped_in_save(cluster, worker, SIGSTOP)
    else:
        cluster.await_commits(1)
        strike.time = time.time()
    strike.details["unsynced_lost"] = cycle_power(cluster, [*cluster.machines, *cluster.etcd])
    if not cluster.etcd:
        cluster.export()
    yield strike
    cluster.start_what_is_down()


def cycle_power(cluster: Cluster, machines: list[Machine]) -> bool:
    disks = list(dict.fromkeys(machine.disk for machine in machines))
    for machine in machines:
        machine.freeze()
    cluster.mark()  # What has been reported so far was seen, though the disk may forget it.
    for disk in disks:
        disk.cut_power()
    for machine in machines:
        machine.kill()
    with cluster.swapping_disks:
        return all([disk.restore_power() for disk in disks])


def _returns_with(cluster: Cluster, machine: Machine, spoil: Callable[[Disk], None]):
    strike = on_machine(cluster, machine)
    machine.kill()
    cluster.mark()
    spoil(machine.disk)
    yield strike
    cluster.start(machine)


@fault("empty-disk", local_disks)
def empty_disk(cluster: Cluster):
    yield from _returns_with(cluster, any_machine(cluster), lambda disk: disk.replace(with_backup=False))


@fault("old-disk", local_disks)
def old_disk(cluster: Cluster):
    machine = any_machine(cluster)
    machine.disk.back_up()
    cluster.await_commits(cluster.random.choice([2, 3, 6]))
    yield from _returns_with(cluster, machine, lambda disk: disk.replace(with_backup=True))


@fault("truncated-disk", local_disks)
def truncated_disk(cluster: Cluster):
    yield from _returns_with(cluster, any_machine(cluster), lambda disk: _spoil_all(cluster, disk, _truncate))


@fault("corrupt-disk", local_disks)
def corrupt_disk(cluster: Cluster):
    spoil = cluster.random.choice([_flip_a_bit, _from_another_step])
    yield from _returns_with(cluster, any_machine(cluster), lambda disk: _spoil_all(cluster, disk, spoil))


def _needs_every_local_disk(layout: Layout) -> bool:
    return layout.local_disks and not layout.spares


@fault("read-only-disk", _needs_every_local_disk)
def read_only_disk(cluster: Cluster):
    """An agent comes back on a disk that it can only read. It cannot save, but the run must resume."""
    machine = cluster.machines[2]
    strike, since = Strike([machine], lasts=False), cluster.mark()
    machine.kill()
    with machine.disk.read_only():
        cluster.start(machine)
        time.sleep(TROUBLE_S)
        if not cluster.wait(lambda: cluster.events("resume", since), PATIENCE_S):
            raise Stuck("a resume beside a read-only disk")
        machine.kill()
    yield strike
    cluster.start(machine)


def _has_quick_spare(layout: Layout) -> bool:
    return layout.local_disks and layout.spares > 0 and layout.stall_limit_s is not None


@fault("dead-leader-disk", _has_quick_spare)
def dead_leader_disk(cluster: Cluster):
    """The leader's disk fails for good. Commits show in the saves that the others collect."""
    leader = cluster.leader()
    strike = Strike([leader], lasts=False)
    leader.disk.cut_power()
    time.sleep(TROUBLE_S)
    others = [machine.disk for machine in cluster.machines if machine is not leader]
    newest = max(step for disk in others for step in _saved_steps(disk))
    if not cluster.wait(lambda: all(min(_saved_steps(disk), default=0) > newest for disk in others), PATIENCE_S):
        raise Stuck("a commit beside the leader's dead disk")
    leader.kill()
    leader.disk.restore_power()
    yield strike
    cluster.start(leader)


@fault("lost-holder", _needs_every_local_disk)
def lost_holder(cluster: Cluster):
    """A machine loses its power and its disk after its part of a save, while another's worker is still in a sync."""
    workers = cluster.workers()
    ring = list(dict.fromkeys(worker.machine for worker in workers))
    # The machine before the late one holds none of its copies. It must not be the leader, which is to be tempted.
    before = {worker: ring[ring.index(worker.machine) - 1] for worker in workers}
    late = cluster.random.choice([worker for worker in workers if before[worker] is not cluster.leader()])
    machine = before[late]
    trapped(cluster, late.machine, late.pid, shim.SYNC, SIGSTOP)
    time.sleep(1.5)
    strike = on_machine(cluster, machine)
    strike.details["open_step"] = _saved_steps(late.machine.disk)[-1]
    with cut_off(machine):
        machine.kill()
        send_signal([late.pid], SIGCONT)
        cluster.mark()
        machine.disk.replace(with_backup=False)
        yield strike
    cluster.start(machine)


def _saved_steps(disk: Disk) -> list[int]:
    return sorted(int(path.stem.removeprefix("step-")) for path in disk.path.glob("run/shards/step-*"))


@fault("damage-every-copy")
def damage_every_copy(cluster: Cluster):
    """One shard of the latest commit is beyond repair. The run must refuse, and go on once the file is put back."""
    worker = any_worker(cluster)
    spoil = cluster.random.choice([_truncate, _flip_a_bit, _from_another_step, _from_another_step, _delete])
    name = f"rank-{worker.rank:05}"
    strike = Strike(lasts=False, details={"how": spoil.__name__, "files": [name]})
    for machine in cluster.machines:
        machine.freeze()
    for machine in cluster.machines:
        machine.kill()
    files = [path for disk in cluster.disks for path in _shards(disk, name)]
    intact = {path: path.read_bytes() for path in (cluster.store.shards(name) if cluster.store else files)}
    _spoil(cluster, intact, spoil)
    cluster.start_what_is_down()
    since = cluster.mark()
    trains = cluster.coordinators
    cluster.wait(lambda: cluster.events("step", since) or not all(each.is_up for each in trains), PATIENCE_S)
    if not cluster.etcd:
        cluster.export()
    for machine in cluster.machines:
        machine.kill()
    for path, data in intact.items():
        with contextlib.suppress(FileNotFoundError):  # A save that was never committed may have been collected.
            path.write_bytes(data)
    for disk in cluster.disks:
        disk.sync()
    yield strike
    cluster.start_what_is_down()


Spoiler = Callable[[Cluster, bytes, list[bytes]], bytes | None]
"""A shard's bytes, and those of the same rank at other steps, to what is left of it."""


def _shards(disk: Disk, name: str = "rank-*") -> list[Path]:
    return sorted(disk.path.glob(f"run/shards/*/{name}.safetensors"))


def _spoil_all(cluster: Cluster, disk: Disk, spoil: Spoiler) -> None:
    _spoil(cluster, {path: path.read_bytes() for path in _shards(disk)}, spoil)


def _spoil(cluster: Cluster, intact: dict[Path, bytes], spoil: Spoiler) -> None:
    for path, data in intact.items():
        others = [other for place, other in intact.items() if place.name == path.name and other != data]
        spoiled = spoil(cluster, data, others)
        if spoiled is None:
            path.unlink()
        else:
            path.write_bytes(spoiled)


def _truncate(cluster: Cluster, data: bytes, others: list[bytes]) -> bytes:
    return data[: cluster.random.choice([0, 4, len(data) // 2, max(0, len(data) - 1)])]


def _flip_a_bit(cluster: Cluster, data: bytes, others: list[bytes]) -> bytes:
    place = cluster.random.randrange(len(data) or 1)
    return data[:place] + bytes(byte ^ 1 for byte in data[place : place + 1]) + data[place + 1 :]


def _from_another_step(cluster: Cluster, data: bytes, others: list[bytes]) -> bytes | None:
    return others[0] if others else None


def _delete(cluster: Cluster, data: bytes, others: list[bytes]) -> None:
    return None
