"""Tells machines' disks apart, since two copies of a shard on one disk are lost together.

A machine's name is the user's choice, and proves nothing: a host may run two agents, and two hosts may mount the same
directory. So each agent names its device and its directory, and agents that share either get the same `Machine.disk`.
Only if there are fewer devices than copies do further directories count as disks, and then as few as will do, so that
every device still gets a copy. With a single device, as in a trial on one host, they all do.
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
    by_device: dict[str, str] = {}
    directories, devices = [], {}
    for name, location in machines:
        first = by_directory.setdefault(location.directory, name) if location else name
        directories.append(first)
        if first == name:
            devices[name] = by_device.setdefault(location.device, name) if location else name
    if (lacking := copies - len(set(devices.values()))) > 0:
        further = [first for first, device in devices.items() if first != device]
        devices |= {first: first for first in (further if lacking == copies - 1 else further[:lacking])}
    return [devices[first] for first in directories]
