"""How each kind of fault is produced, always from outside Meshcut."""

from checker.faults import (
    arithmetic,
    bucket,
    directories,
    disks,
    etcd,
    network,
    processes,
    racks,
    resizes,
    room,
    slots,
    stalls,
    steps,
)
from checker.faults.injection import INJECTORS

__all__ = [
    "INJECTORS",
    "arithmetic",
    "bucket",
    "directories",
    "disks",
    "etcd",
    "network",
    "processes",
    "racks",
    "resizes",
    "room",
    "slots",
    "stalls",
    "steps",
]
