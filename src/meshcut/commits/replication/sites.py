"""Names the place where an agent keeps its shards: its failure domain, which is declared, and its directory."""

import contextlib
import os
import re
import secrets
import socket
from pathlib import Path

from meshcut.commits.disk import Disk, publish
from meshcut.commits.etcd_settings import remembered_etcd
from meshcut.commits.shards.shards import Shards
from meshcut.errors import MeshcutError
from meshcut.storage.kinds import Medium, drive_of, is_virtual_machine, medium_of

DIRECTORY_ID_FILE = "directory-id"
ON_DRIVE = "\0"
"""In an agent's account of its domain, this parts its host's name from its drive's. No flag can hold it."""
VIRTUAL = "virtual "
"""This begins the name of a virtual machine's drive, which does not tell what that is kept on."""


def default_failure_domain(run_dir: str | Path, machine: str, is_rehearsal: bool) -> str:
    """Returns the failure domain of an agent that has declared none, or "" if its disk could be any machine's.

    It is the host's name, and not the machine's, because a host may run several agents under names of their own.
    """
    if is_rehearsal:
        return f"{machine}:{os.path.abspath(run_dir)}"
    return socket.gethostname() if medium_of(Path(run_dir, "shards")) is Medium.LOCAL_DISK else ""


def claimed_domain(declared: str | None, run_dir: str | Path, machine: str, is_rehearsal: bool) -> str:
    """Returns what an agent tells the leader. A host's name comes with its drive, which containers may share."""
    domain = declared or default_failure_domain(run_dir, machine, is_rehearsal)
    is_hosts = domain and not (declared or is_rehearsal)
    return (
        f"{domain}{ON_DRIVE}{VIRTUAL * is_virtual_machine()}{drive_of(Path(run_dir, 'shards'))}" if is_hosts else domain
    )


def has_local_copies(run_dir: str | Path) -> bool:
    """Returns whether a directory is known to hold shards of a run on local disks."""
    with contextlib.suppress(OSError, MeshcutError):
        return bool(remembered_etcd(run_dir) and Shards(run_dir).saves())
    return False


def identify_directory(shards: Shards) -> str:
    """Returns a name that two agents have in common just if they share a run directory, or "" if the disk does not say.

    It holds a random number that is stored in the directory, which every host that mounts it reads alike, and the
    inode, which a copy does not have. A directory that cannot store the number is named by its device instead.
    """
    path = shards.run_dir / DIRECTORY_ID_FILE
    with contextlib.suppress(OSError, MeshcutError):
        if not path.exists():
            shards.claim()
            publish(Disk(), path, [secrets.token_hex(16).encode()], replace=False)
    try:
        status = os.stat(shards.run_dir)
        name = drive_of(shards.run_dir)
    except OSError:
        return ""
    with contextlib.suppress(OSError):
        if re.fullmatch(rb"[0-9a-f]{32}", stored := path.read_bytes()):
            name = stored.decode()
    return f"{name}:{status.st_ino}"
