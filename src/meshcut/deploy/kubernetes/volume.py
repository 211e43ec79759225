"""Keeps a pod from starting a run over on a node that has not mounted the run's volume.

A kubelet checks only that a nodes' `--volume` is a directory, and a bare mount point is one. The submitting machine
need not have the volume, so a pod may have to create the run's directory. It does so only while nothing speaks against
the run being new. Every other pod waits for that directory, and writes nothing until it is there.
"""

import os
import time
from collections.abc import Callable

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
    while not os.path.isdir(run_dir) or _looks_unmounted(volume):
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


def _looks_unmounted(volume: str) -> bool:
    """Returns whether it is an empty directory of the node's own."""
    return medium_of(volume) is not Medium.UNKNOWN and os.access(volume, os.R_OK) and not os.listdir(volume)
