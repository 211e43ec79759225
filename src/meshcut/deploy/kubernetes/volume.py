"""Keeps a pod from starting a run over on a node that has not mounted the run's volume.

A kubelet checks only that a nodes' `--volume` is a directory, and a bare mount point is one. The submitting machine
need not have the volume, so a pod may have to create the run's directory. It does so only while nothing speaks against
the run being new. Every other pod waits for that directory, and writes nothing until it is there.
"""

import os
import re
import time
from collections.abc import Callable
from pathlib import Path

from meshcut.deploy.kubernetes.image import IMAGES_FOLDER
from meshcut.deploy.mandate import LOOK_EVERY_S
from meshcut.deploy.roles import make_run_directory, say
from meshcut.errors import BadInput
from meshcut.storage import Medium, medium_of


def prepare_here(run_dir: str, volume: str) -> bool:
    """Creates the run's directory if the submitting machine has the volume, and returns whether that is the nodes'.

    A directory on this machine's own disk may only have the same name.
    """
    if not os.path.isdir(volume):
        return False
    try:
        _create(run_dir)
    except BadInput:  # It may be read-only here. The pods judge it as they find it.
        return False
    return medium_of(volume) is Medium.UNKNOWN and os.stat(volume).st_dev != os.stat("/").st_dev


def await_run_directory(run_dir: str, volume: str, may_be_new: Callable[[], bool]) -> None:
    """Returns once the volume has the run's directory. `may_be_new` says that no earlier pod can have made it."""
    has_said = False
    while not _has_run(run_dir, volume):
        if not _looks_unmounted(volume) and may_be_new():
            _create(run_dir)
            return
        if not has_said:
            say(
                f"this node does not have the run in {run_dir}, so this pod waits for it. Check that the node has "
                f"mounted {volume}. If it has, and the run is new, run there: mkdir -p {run_dir}/{IMAGES_FOLDER}"
            )
            has_said = True
        time.sleep(LOOK_EVERY_S)


def _create(run_dir: str) -> None:
    """Leaves the run's directory with something in it, since it may be the volume itself."""
    make_run_directory(os.path.join(run_dir, IMAGES_FOLDER))


def _has_run(run_dir: str, volume: str) -> bool:
    """Where nothing seems to be mounted, the directory is not enough. It may be the mount point itself."""
    signs = (IMAGES_FOLDER, "log") if _looks_unmounted(volume) else ("",)
    return any(os.path.isdir(os.path.join(run_dir, sign)) for sign in signs)


def _looks_unmounted(volume: str) -> bool:
    """Returns whether it is a directory of the node's own that is empty, or is on its root file system."""
    is_empty = os.access(volume, os.R_OK) and not os.listdir(volume)
    return medium_of(volume) is not Medium.UNKNOWN and (is_empty or _is_on_nodes_root(volume))


def _is_on_nodes_root(volume: str) -> bool:
    """Linux gives a bind mount's path within its file system. That is the whole path only if no mount lies above it."""
    escaped = re.sub(r"[ \t\n\\]", lambda found: f"\\{ord(found[0]):03o}", volume)
    mounts = [line.split(" ") for line in os.fsdecode(Path("/proc/self/mountinfo").read_bytes()).splitlines()]
    own = [each for each in mounts if each[4] == escaped][-1:]
    return any(each[3].endswith(escaped) for each in own)
