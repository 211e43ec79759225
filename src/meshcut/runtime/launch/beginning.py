"""Finds the commit that a command goes on from: one of its own run's, or its parent's if it is a fork that has none.

A fork's workers read the parent's commit as they would their own, and save it before their first step. From then on the
parent is not needed. Until then the command keeps that commit from being collected, as an export does. If the
command is killed sooner and the commit goes, the fork has nothing to lose, so `--fork-from` begins it afresh.
"""

import contextlib
from typing import NamedTuple

from meshcut import commits, rpc
from meshcut.commits.records import Checkpoint, Parent, Run
from meshcut.errors import BadInput
from meshcut.runtime.config import ParentCommit
from meshcut.runtime.launch.request import Cluster, Origin, Training
from meshcut.storage.kinds import locate


class Beginning(NamedTuple):
    """Where a command's state comes from."""

    checkpoint: Checkpoint | None
    """The commit, or None if it all comes from the job's `init`."""
    run: Run | None
    """The record that the command is compared with."""
    parent: Parent | None = None
    borrowed: ParentCommit | None = None
    """What workers need in order to read `checkpoint`, if that is the parent's."""

    @property
    def step(self) -> int:
        return self.checkpoint.commit.step if self.checkpoint else 0

    @property
    def leaves(self) -> list[str]:
        """The names of the commit's leaves, or of the run's if it begins with `init`."""
        saved = self.checkpoint or self.run
        return list(saved.schema.by_name) if saved else []


def find_beginning(
    training: Training, cluster: Cluster, log: commits.CommitLog, pins: contextlib.ExitStack
) -> Beginning:
    """Returns where the command begins, or refuses its origin. A parent's commit is kept until `pins` is closed."""
    asked, recorded = training.origin, log.run.parent if log.run else None
    if training.from_step == 0:
        if asked:
            raise BadInput("--from-step 0 starts from `init`, and --fork-from from a commit. Leave one out.")
        return Beginning(None, log.run)
    if log.latest or training.from_step:
        if asked and not _names(asked, recorded):
            was = f"a fork of {recorded.run_dir}@{recorded.save.step}" if recorded else "no fork"
            raise BadInput(
                f"The run in {training.run_dir} has commits of its own, and is {was}. "
                "Give the fork a new --run-dir, or leave out --fork-from to resume this one."
            )
        saved = log.checkpoint(training.from_step)
        if saved and training.from_step:
            if training.steps < training.from_step:
                raise BadInput(
                    f"--steps is {training.steps}, and --from-step goes back to step {training.from_step}. "
                    "Give the total, counted from step 0."
                )
            return Beginning(saved, log.run_of_commit(saved.commit.save), recorded)
        return Beginning(saved, log.run, recorded)  # What has been allowed to change since the commit stays allowed.
    if recorded and (not asked or _names(asked, recorded)):  # The parent may have gone on since.
        origin = (asked or Origin(recorded.run_dir))._replace(step=recorded.save.step)
        if origin.held or _is_kept(recorded):
            return _borrow(origin, training, cluster, pins)._replace(run=log.run)
        if not asked:
            raise BadInput(
                f"This fork ended before its first commit, and {recorded.run_dir} no longer has the commit of step "
                f"{recorded.save.step} at which it began. Name another with --fork-from."
            )
    if asked:
        return _borrow(asked, training, cluster, pins, is_new_fork=asked.is_fork)
    return Beginning(None, log.run or training.like)


def _names(origin: Origin, parent: Parent | None) -> bool:
    return parent is not None and locate(origin.run_dir) == parent.run_dir and origin.step in (None, parent.save.step)


def _is_kept(parent: Parent) -> bool:
    """Returns whether that very commit can still be read. Another run may have saved the same step in that place."""
    with commits.storage_of(parent.run_dir).reading():
        log = commits.open_log(parent.run_dir, skip_damaged=True)
        return log.run_id == parent.run and any(commit.save == parent.save for commit in log.commits)


def _borrow(
    origin: Origin, training: Training, cluster: Cluster, pins: contextlib.ExitStack, is_new_fork: bool = False
) -> Beginning:
    run_dir, secret = locate(origin.run_dir), rpc.Secret.read(cluster.secret_file) if cluster.secret_file else None
    if saved := origin.held:
        run = commits.open_log(run_dir, skip_damaged=True).run_of_commit(saved.commit.save)
    else:
        reader = pins.enter_context(commits.read_saved(run_dir, origin.step, secret=secret))
        saved, run = reader.checkpoint, reader.run
        if is_new_fork and "data" not in training.allow_changes:
            reader.doubt_about_data()
        if is_new_fork and saved.current:
            reader.reach()  # Its workers would wait for ever for machines that nobody has been asked to start.
    if training.steps < (commit := saved.commit).step:
        raise BadInput(
            f"--steps is {training.steps}, and the fork begins at step {commit.step} of {run_dir}. "
            "Give the total, counted from the parent's step 0."
        )
    parent = Parent(run_dir, saved.run, commit.save, ())
    if run.parent and not commit.data:  # It is itself a fork, at its first commit.
        parent = parent._replace(places=run.parent.places, encoded_cursor=run.parent.encoded_cursor)
    return Beginning(saved, training.like or run, parent, ParentCommit(run_dir, saved, origin.is_fork))
