"""How each kind of fault is produced, always from outside Meshcut."""

from checker.faults import bucket, directories, disks, etcd, network, processes, racks, resizes, stalls, steps
from checker.faults.injection import INJECTORS

__all__ = [
    "INJECTORS",
    "bucket",
    "directories",
    "disks",
    "etcd",
    "network",
    "processes",
    "racks",
    "resizes",
    "stalls",
    "steps",
]
