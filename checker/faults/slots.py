"""Faults between two commits, when a recovery should begin from slots, and slots that it must not begin from."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from checker.faults.injection import Missed, Strike, any_machine, any_worker, fault, on_machine
from checker.lab.cluster import PATIENCE_S, Cluster, Layout
from checker.processes import send_signal

STEPS_PAST_COMMIT = {"kept": 10, "guarded": 4}
COPYING_S = 0.5


def has_rare_commits(layout: Layout) -> bool:
    return layout.job == "kept"


def has_partners(layout: Layout) -> bool:
    return layout.job == "guarded"


@fault("kill-worker-with-slots", has_rare_commits)
def kill_worker(cluster: Cluster):
    _await_steps(cluster)
    worker = any_worker(cluster)
    strike = Strike(ranks=[worker.rank], lasts=False)
    send_signal([worker.pid], SIGKILL)
    yield strike


@fault("kill-coordinator-with-slots", has_rare_commits)
def kill_coordinator(cluster: Cluster):
    _await_steps(cluster)
    leader = cluster.leader()
    strike = Strike([leader], lasts=False)
    send_signal([cluster.pid_of("coordinator", leader)], SIGKILL)
    yield strike


@fault("kill-machine-with-slots", has_partners)
def kill_machine(cluster: Cluster):
    _await_steps(cluster)
    time.sleep(COPYING_S)
    machine = any_machine(cluster)
    strike = on_machine(cluster, machine)
    machine.kill()
    yield strike
    cluster.start(machine)


@fault("pause-machine-with-slots", has_partners)
def pause_machine(cluster: Cluster):
    """It stays paused until a spare has its ranks."""
    _await_steps(cluster)
    time.sleep(COPYING_S)
    machine, since = any_machine(cluster), cluster.mark()
    strike = on_machine(cluster, machine)
    machine.freeze()
    yield strike
    cluster.wait(lambda: cluster.events("resume", since), PATIENCE_S)
    machine.wake()


@fault("torn-copies", has_partners)
def torn_copies(cluster: Cluster):
    """A machine is paused, one bit changes in each copy that the others hold, and the machine is killed."""
    _await_steps(cluster)
    machine = any_worker(cluster, beside_leader=False).machine
    strike = on_machine(cluster, machine)
    machine.freeze()
    time.sleep(COPYING_S)
    for other in {*cluster.machines} - {machine}:
        for file in _slot_files(cluster.pid_of("agent", other), "copies"):
            content = bytearray(file.read_bytes())
            content[0] ^= 1
            content[len(content) // 2] ^= 1
            with file.open("r+b") as opened:
                opened.write(content)
    machine.kill()
    yield strike
    cluster.start(machine)


@fault("torn-slots", has_rare_commits)
def torn_slots(cluster: Cluster):
    """One bit changes in each of a worker's slots."""
    yield _spoil(cluster, lambda first, second, _: bytes([first[0] ^ 1, *first[1:], second[0] ^ 1, *second[1:]]))


@fault("stale-slots", has_rare_commits)
def stale_slots(cluster: Cluster):
    """Each slot holds the whole step that the other should."""
    yield _spoil(cluster, lambda first, second, _: second + first)


@fault("mixed-slots", has_rare_commits)
def mixed_slots(cluster: Cluster):
    """The slots hold the right steps of another rank."""
    yield _spoil(cluster, lambda first, second, neighbours: neighbours)


@fault("missing-slots", has_rare_commits)
def missing_slots(cluster: Cluster):
    yield _spoil(cluster, lambda *_: b"")


def _spoil(cluster: Cluster, change: Callable[[bytes, bytes, bytes], bytes]) -> Strike:
    """Pauses a worker, so that no later step can be kept, changes its file, and kills it."""
    _await_steps(cluster)
    worker = any_worker(cluster)
    neighbour = next(each for each in cluster.workers() if each.machine is worker.machine and each != worker)
    strike = Strike(ranks=[worker.rank], lasts=False)
    send_signal([worker.pid], SIGSTOP)
    time.sleep(0.3)
    try:
        own, other = (next(iter(_slot_files(each.pid)), None) for each in (worker, neighbour))
        if own is None or other is None:
            raise Missed
        content = own.read_bytes()
        own.write_bytes(change(content[: len(content) // 2], content[len(content) // 2 :], other.read_bytes()))
        send_signal([worker.pid], SIGKILL)
    finally:
        send_signal([worker.pid], SIGCONT)
    return strike


def _await_steps(cluster: Cluster) -> None:
    """Waits until the run is well past a new commit, and notes how much memory each machine's slots take then."""
    cluster.await_commits(1)
    wanted = cluster.events("commit")[-1]["step"] + STEPS_PAST_COMMIT[cluster.layout.job]
    if not cluster.wait(lambda: cluster.mark() and cluster.events("step")[-1]["step"] >= wanted, PATIENCE_S):
        raise Missed
    for machine in dict.fromkeys(worker.machine for worker in cluster.workers()):
        held_bytes = sum(_slot_files(cluster.pid_of("agent", machine)).values())
        workers = cluster.workload.workers_per_machine
        cluster.log.write({"saw": "slots", "time": time.time(), "host": machine.name, "bytes": held_bytes // workers})


def _slot_files(pid: int, kind: str = "slots") -> dict[Path, int]:
    """Returns the bytes that each file holds. An agent opens a slot again for as long as it sends that to a partner."""
    by_inode: dict[int, tuple[Path, int]] = {}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if (name := os.readlink(path)).startswith(f"/memfd:{kind}"):
                found = path.stat()
                if os.readlink(path) == name:  # Its number may have gone to another file meanwhile.
                    by_inode.setdefault(found.st_ino, (path, 512 * found.st_blocks))
    return dict(by_inode.values())
