"""Finds a member of the run's etcd on an agent's disk, which is then still needed when its shards are not."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from meshcut.commits import remembered_etcd
from meshcut.commits.replication.sites import DIRECTORY_ID_FILE
from meshcut.errors import MeshcutError
from meshcut.runtime.os.addresses import is_loopback
from meshcut.storage.kinds import drive_of, is_rehearsal

_USUAL_PLACES = ("/var/lib/etcd", "/var/lib/etcd/default", "/var/lib/meshcut-etcd")


def etcd_on_disk(run_dir: str) -> str:
    """Returns the data directory of a member that is on the run directory's disk, or "" if none is found.

    In a trial all machines are one, and the folder that holds just this agent's directory stands for its disk.
    """
    with contextlib.suppress(OSError, MeshcutError):
        parent, etcd = Path(run_dir).parent, remembered_etcd(run_dir)
        hosts = [urlsplit(f"//{each.rpartition('//')[2]}").hostname or "" for each in (etcd.endpoints if etcd else ())]
        is_trial = is_rehearsal() or any(map(is_loopback, hosts))
        beside = list(parent.glob("*"))
        is_crowded = is_trial and sum(os.path.exists(each / DIRECTORY_ID_FILE) for each in beside) > 1
        places = [Path(run_dir, "etcd"), *(() if is_crowded else beside)]
        places += () if is_trial else (*map(Path, _USUAL_PLACES), *_of_running_members())
        for place in places:
            is_closed = "etcd" in place.name and os.path.isdir(place) and not os.access(place, os.X_OK)
            if (is_closed or os.path.isdir(place / "member" / "wal")) and drive_of(place) == drive_of(run_dir):
                return str(place)
    return ""


def _of_running_members() -> Iterator[Path]:
    for process in psutil.process_iter(["name", "cmdline"]):
        flag = re.search(r"\0--?data-dir[=\0](/[^\0]*)", "\0".join(process.info["cmdline"] or ()))
        if flag and process.info["name"] == "etcd":
            yield Path(flag[1])
