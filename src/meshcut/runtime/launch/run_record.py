"""Writes a run's description to its commit log, which is the first change that `train` makes to the run's data."""

import contextlib
import random
import time
from dataclasses import dataclass

from meshcut import checkpoint
from meshcut.runtime.config import ADMISSION, Program
from meshcut.runtime.launch.policy import Policy
from meshcut.runtime.launch.request import Cluster, Training


@dataclass(frozen=True)
class PreparedRun:
    """A job that has been compiled and checked against its run directory, but is not recorded there yet."""

    run: checkpoint.Run
    """The description for the commit log."""
    program: Program
    """What the coordinator sends to every agent."""
    policy: Policy
    replaces: checkpoint.Run | None
    """The description that the log held when this one was prepared."""

    @property
    def job_changes(self) -> list[str]:
        """What differs from the run's last command in the job's settings, source files and data."""
        old, new = self.replaces and self.replaces.invocation, self.run.invocation
        if not old or not new:
            return []
        changes = [
            f"--set {key} was {old.settings.get(key, 'left out')}, and is now {new.settings.get(key, 'left out')}"
            for key in old.settings | new.settings
            if old.settings.get(key) != new.settings.get(key)
        ]
        if old.code_hash != new.code_hash:
            changes.append("its source has been edited")
        if old.data_sample != new.data_sample:
            changes.append("its first batch has other values")
        return changes


def open_run_log(training: Training, cluster: Cluster) -> checkpoint.CommitLog:
    """Opens the run's commit log. A user who names a step to go back to may look past damaged entries."""
    return checkpoint.open_log(training.run_dir, cluster.etcd, skip_damaged=training.from_step is not None)


def record_run(training: Training, cluster: Cluster, prepared: PreparedRun) -> checkpoint.CommitLog | None:
    """Records the run unless the log has it already, goes back to `from_step` if that is set, and returns the log.

    Standby coordinators start together, and may each have planned differently. The log's compare-and-swap lets one
    win. The others get None, and must prepare again, which makes them replay the winner's plan.
    """
    log = open_run_log(training, cluster)
    if training.from_step:
        verify_commit(training, cluster, log.checkpoint(training.from_step))
    if cluster.etcd:
        checkpoint.remember_etcd(training.run_dir, cluster.etcd)
    is_recorded = log.run and not log.run.differences(prepared.run) and log.run.invocation == prepared.run.invocation
    if is_recorded and training.from_step is None:
        return log
    with contextlib.suppress(checkpoint.Fenced):
        if log.run == prepared.replaces:
            log.begin_generation(ADMISSION, "the run was recorded or changed", training.from_step)
        if log.run == prepared.replaces:  # Beginning a generation reads any entries that were added meanwhile.
            log.record_run(prepared.run)
            return log
    time.sleep(random.uniform(0.1, 0.5))  # As in Raft, a random delay keeps two commands from colliding again.
    return None


def verify_commit(training: Training, cluster: Cluster, commit: checkpoint.Checkpoint | None) -> None:
    """Reads every shard of a commit, and raises Damaged naming those that are lost.

    It does nothing for a run on local disks, whose shards are on other machines.
    """
    if commit and not cluster.etcd:
        with checkpoint.Shards(training.run_dir).reader(commit) as reader:
            reader.verify()
