"""Watches a Slurm job from the machine that submitted it, and does what none of the job's own processes is there to do.

- While the job is pending, a node that it requires may fail. The watcher then asks for those with the other copies.
- The first node may be lost before a job step has started. With `--no-kill`, only a request sends the job back.
- Once the job has ended, its errand (see allocation.py) may still be queued. The watcher cancels that, and exits.

A second Slurm job could not do this: one that may start while the first is pending cannot also be cancelled with it.
Nothing else depends on the watcher, so a job goes on without it.
"""

import contextlib
import functools
import os
import subprocess
import sys
import time

import msgspec

from meshcut.deploy.roles import say
from meshcut.deploy.slurm import commands as slurm
from meshcut.deploy.slurm.allocation import SubmittedRun
from meshcut.deploy.slurm.holders import Holders
from meshcut.errors import MeshcutError

ASK_EVERY_S = 10.0
CONTROLLER_PATIENCE_S = 24 * 3600.0
"""It exits once Slurm has not answered for this long."""


class Watcher(msgspec.Struct, frozen=True):
    """What the watcher knows of its job."""

    run: SubmittedRun
    job: str
    nodes: int
    follows_shards: bool
    """Whether the job's list of required nodes is Meshcut's to set."""
    script: str
    is_array: bool = False

    def start(self) -> None:
        """Starts the watcher as a process that outlives this one and its terminal, if the job has a use for it."""
        if self.nodes == 1:
            return  # Slurm itself requeues a job that has lost its only node, and no other node has a copy.
        command, quiet = [sys.executable, "-P", "-m", __name__, msgspec.json.encode(self).decode()], subprocess.DEVNULL
        try:
            subprocess.run(command, stdin=quiet, stdout=quiet, stderr=quiet, start_new_session=True, check=True)
        except (OSError, subprocess.CalledProcessError):
            say("the job is queued, but its watcher cannot start here. docs/submit.md says what that is for.")
        else:
            say(f"one small process, {__name__}, stays on this machine to watch the job, and exits when that ends.")

    def watch(self) -> None:
        """Returns when the job has ended. Whatever Slurm or the commit log refuses is tried again."""
        answered_at, earlier = time.monotonic(), dict[str, slurm.JobState | None]({self.job: None})
        while time.monotonic() < answered_at + CONTROLLER_PATIENCE_S:
            with contextlib.suppress(MeshcutError, OSError):
                states = {job: self._state(job) for job in (slurm.tasks_of(self.job) if self.is_array else [self.job])}
                live = {job: state for job, state in states.items() if state and (state.is_running or state.is_waiting)}
                answered_at = time.monotonic()
                for job in earlier.keys() - live.keys():
                    slurm.cancel_errands(job)
                if not live:
                    return
                for job, state in live.items():
                    if state.has_lost_its_script and state == earlier.get(job):  # Its own nodes have had their turn.
                        slurm.requeue(job, state)
                    if state.is_waiting and state.required_nodes and self.follows_shards:
                        self._do_without_failed_nodes(job, slurm.host_names(state.required_nodes), state.restarts)
                earlier = dict(live)
            time.sleep(ASK_EVERY_S)

    def _state(self, job: str) -> slurm.JobState | None:
        """Returns None if Slurm has forgotten the job, even if it has since given the number to another."""
        state = slurm.job_state(job)
        return state if state and state.script == self.script else None

    def _do_without_failed_nodes(self, job: str, required: list[str], restarts: int) -> None:
        """Chooses afresh if a required node is down. Then the job cannot start meanwhile, and shrink to the list."""
        if all(map((cluster := slurm.cluster_nodes()).get, required)):
            return
        holders = _choose(self, restarts, tuple(cluster.items()))
        state = self._state(job)  # Reading the log may have taken long.
        if set(holders) != set(required) and state and state.is_waiting and state.restarts == restarts:
            slurm.require_nodes(job, holders)


@functools.lru_cache(maxsize=1)
def _choose(watcher: Watcher, _restarts: int, cluster: tuple[tuple[str, bool], ...]) -> list[str]:
    """Returns the nodes to ask for. The log stands still while the job waits, and a wait for repairs may take days."""
    return Holders(watcher.run.open_log(), dict(cluster)).choose(watcher.nodes)


if __name__ == "__main__":
    watcher = msgspec.json.decode(sys.argv[1], type=Watcher)
    os.chdir("/")  # It must not keep a file system busy for weeks.
    if not os.fork():  # The command ends its own children as it exits.
        watcher.watch()
