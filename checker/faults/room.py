"""Disks that have only the room which the manual asks for, while saves are slow and copies move about."""

import contextlib
import os
import shutil
from signal import SIGTERM

from checker.faults.injection import Strike, fault
from checker.lab.cluster import PATIENCE_S, Cluster, Layout, Stuck
from checker.lab.disks import Disk
from checker.lab.network import throttled

DOCUMENTED_SAVES = 4
OTHER_BYTES = 1 << 20
"""For the events and the copy of the log."""
SYNC_DELAY_MS, SLOW_SENDER_KBIT_S = 100, 100_000


def _has_large_local_saves(layout: Layout) -> bool:
    return layout.local_disks and layout.job == "heavy"


@fault("tight-disks", _has_large_local_saves)
def tight_disks(cluster: Cluster):
    """A machine is drained and comes back, which leaves the others with its copies too. Commits must go on."""
    sender, _, drained = cluster.machines
    strike = Strike([drained], lasts=False)
    limits = {disk: DOCUMENTED_SAVES * max(_saves(disk).values()) + OTHER_BYTES for disk in cluster.disks}
    while not all([_shrink(disk, limit) for disk, limit in limits.items()]):
        cluster.await_commits(1)  # Older commits make way.
    for machine in cluster.machines:
        machine.controls.sync_delay_ms = SYNC_DELAY_MS
    with throttled(sender, SLOW_SENDER_KBIT_S):
        cluster.await_commits(2)
        drained.command.process.send_signal(SIGTERM)
        if drained.command.wait(PATIENCE_S) is None:
            raise Stuck(f"the command on {drained.name} to end after SIGTERM")
        cluster.start(drained)
        cluster.await_commits(4)
    for machine in cluster.machines:
        machine.controls.sync_delay_ms = 0
        machine.disk.make_room()
    yield strike


def _saves(disk: Disk) -> dict[str, int]:
    sizes: dict[str, int] = {}
    for folder in disk.path.glob("run/shards/step-*"):
        with contextlib.suppress(FileNotFoundError):
            sizes[folder.name] = sum(file.stat().st_size for file in folder.iterdir())
    return sizes


def _shrink(disk: Disk, limit_bytes: int) -> bool:
    """Takes free space until the saves have no more room than this, and returns whether there was enough to take."""
    used, free = sum(_saves(disk).values()), shutil.disk_usage(disk.path).free
    taken = min(used + free - limit_bytes, free - OTHER_BYTES)
    with (disk.path / "filler").open("ab") as filler, contextlib.suppress(OSError):
        if taken > 0:
            os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, taken)
    return used + OTHER_BYTES <= limit_bytes
