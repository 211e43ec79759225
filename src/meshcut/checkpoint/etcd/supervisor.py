"""Runs etcd's processes for `meshcut etcd`, and starts a member again when it ends."""

import ctypes
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from meshcut.checkpoint.etcd.members import Members
from meshcut.errors import MeshcutError
from meshcut.rpc import Address

MAX_FAILURES_IN_A_ROW = 5
STEADY_S = 30.0
"""The count of failures starts again once a member has run for this long."""

_FAILED = "etcd has failed, for the reason above. If its ports are taken, choose other --members."
_PR_SET_PDEATHSIG = 1


def run_member(cluster: Members, me: Address, data_dir: Path, new: bool, say: Callable[[str], None]) -> None:
    """Keeps one member running, and raises MeshcutError if it keeps failing.

    etcd exits with 0 only on finding that it has been removed from the cluster, so it then rejoins as a new member.
    It panics if its disk is old and a leader that has just woken from a pause remembers a longer log for it. That
    leader soon steps down, so a failure is worth another try.
    """
    failures = 0
    while failures < MAX_FAILURES_IN_A_ROW:
        command, began_at = cluster.prepare(me, data_dir, new, say), time.monotonic()
        if _run_all([command]):
            cluster.mark_for_rejoin(data_dir)
        else:
            failures = 1 if time.monotonic() - began_at > STEADY_S else failures + 1
            say("etcd has failed, and is started again.")
            time.sleep(1)
        new = new and not (data_dir / "member").exists()
    raise MeshcutError(_FAILED)


def run_trial_cluster(cluster: Members, data_dir: Path) -> None:
    """Runs every member on this machine until they end. They share one disk, so none can be older than the others."""
    if not _run_all([cluster.command(member, data_dir / str(member.port)) for member in cluster.addresses]):
        raise MeshcutError(_FAILED)


def _run_all(commands: list[list[str]]) -> bool:
    """Runs the commands side by side, and returns whether all of them exited with 0."""

    def end_with_parent() -> None:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)

    running = [subprocess.Popen(command, preexec_fn=end_with_parent) for command in commands]
    return not any([member.wait() for member in running])
