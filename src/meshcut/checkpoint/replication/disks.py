"""Tells machines' disks apart, since two copies of a shard on one disk are lost together.

A machine's name is the user's choice, and proves nothing: a host may run two agents, and two hosts may mount the same
directory. So each agent names its host, its device and its directory, and agents that share any get the same
`Machine.disk`. The host counts because its devices may be partitions, volumes or containers' views of one drive.
Only if there are fewer hosts than copies do further devices count as disks, and after those further directories, and
then as few as will do, so that every host and device still gets a copy. On a single host or device, they all do.
"""

import contextlib
import os
import re
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from meshcut.checkpoint.disk import Disk, publish
from meshcut.checkpoint.shards.shards import Shards
from meshcut.errors import MeshcutError

DIRECTORY_ID_FILE = "directory-id"


class Location(NamedTuple):
    """Where an agent keeps its shards. Each name is equal for two agents just if they share that thing."""

    device: str
    directory: str

    @property
    def host(self) -> str:
        """The running kernel, which all the containers and network namespaces of a host share."""
        return self.device.partition(":")[0]


def locate(shards: Shards) -> Location | None:
    """Returns the location of a run directory, or None if its disk does not say.

    A directory is named by a random number that is stored in it, which every host that mounts it reads alike, and by
    its inode, which a copy does not have. One that cannot store the number is named by its device instead.
    """
    path = shards.run_dir / DIRECTORY_ID_FILE
    with contextlib.suppress(OSError, MeshcutError):
        if not path.exists():
            shards.claim()
            publish(Disk(), path, [secrets.token_hex(16).encode()], replace=False)
    try:
        status = os.stat(shards.run_dir)
        name = device = f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}:{status.st_dev}"
    except OSError:
        return None
    with contextlib.suppress(OSError):
        if re.fullmatch(rb"[0-9a-f]{32}", stored := path.read_bytes()):
            name = stored.decode()
    return Location(device, f"{name}:{status.st_ino}")


def name_disks(machines: Sequence[tuple[str, Location | None]], copies: int) -> list[str]:
    """Returns the disk of each named machine, as the name of the first machine that uses it."""
    by_directory: dict[str, str] = {}
    directories = [by_directory.setdefault(place.directory, name) if place else name for name, place in machines]
    places = {name: place for (name, place), first in zip(machines, directories, strict=True) if first == name}
    disks = _first_alike({name: place.host if place else "" for name, place in places.items()})
    devices = _first_alike({name: place.device if place else "" for name, place in places.items()})
    for finer in (devices, {name: name for name in places}):
        if (lacking := copies - len(set(disks.values()))) > 0:
            further = [name for name in places if finer[name] == name != disks[name]]
            chosen = further if lacking == copies - 1 else further[:lacking]
            disks |= {name: first for name, first in finer.items() if first in chosen}
    return [disks[first] for first in directories]


def _first_alike(keys: dict[str, str]) -> dict[str, str]:
    """Maps each name to the first that has the same key, or to itself if its key is empty."""
    firsts: dict[str, str] = {}
    return {name: firsts.setdefault(key, name) if key else name for name, key in keys.items()}
