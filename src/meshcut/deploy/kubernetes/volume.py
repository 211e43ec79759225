"""Keeps a pod from starting a run over, or from beginning one on a node that has not mounted the run's volume.

A kubelet checks only that a nodes' `--volume` is a directory, and a bare mount point is one. Nothing in it tells the
two apart, so no pod creates a run there: `meshcut submit` does, or `meshcut init` on a machine that has the volume.
"""

import contextlib
import itertools
import os
import time

from meshcut import commits
from meshcut.deploy.mandate import LOOK_EVERY_S, create_run
from meshcut.deploy.roles import say
from meshcut.errors import BadInput
from meshcut.storage.kinds import Medium, bucket_url, is_rehearsal, medium_of


def create_here(run_dir: str, volume: str) -> str:
    """Creates the run if the submitting machine has the volume. It returns the run's id if that is surely the nodes'.

    A directory on this machine's own disk may only have the same name.
    """
    has_volume = os.path.isdir(volume)
    if has_volume:
        with contextlib.suppress(BadInput, commits.LogUnavailable):  # It may be read-only here.
            create_run(commits.storage_of(run_dir))
    run_id = commits.open_log(run_dir).run_id
    if run_id and has_volume and medium_of(volume) is Medium.UNKNOWN and os.stat(volume).st_dev != os.stat("/").st_dev:
        return run_id
    say(f"the pods begin no run in {run_dir}. If the nodes have none there, they wait for {_how_to_create(run_dir)}")
    return ""


def await_run(run_dir: str) -> str:
    """Returns the id of the run once there is one. Until then it writes nothing."""
    storage = commits.storage_of(run_dir)
    for attempt in itertools.count():
        with storage.awaited(say), contextlib.suppress(commits.LogUnavailable):
            storage.check(is_rehearsal())
            if run_id := storage.open_log(skip_damaged=True).run_id:
                break
        if not attempt:
            check = "" if bucket_url(run_dir) else " Check that the node has mounted its volume."
            say(f"{run_dir} holds no run, so this pod waits.{check} A new run needs {_how_to_create(run_dir)}")
        time.sleep(LOOK_EVERY_S)
    return run_id


def _how_to_create(run_dir: str) -> str:
    return f"this, on a machine that has its storage: meshcut init {run_dir}"
