"""One allocation of a submitted job: its record beside the commit log, and its way back to Slurm's queue.

Slurm may start a job again while the processes of its last allocation are alive, on nodes that it cannot reach. So
every allocation first appends a record to a list that is kept where the commit log is, in `DIR/allocations` or in etcd.
Each node reads on from its own allocation's record, and leaves once it finds a later allocation's. The records also
count the allocations that have committed nothing:

    record 0   job 17, restart 0, no commit, 0 wasted
    record 1   job 17, restart 1, step 400, 0 wasted      whatever is left of restart 0 now leaves
    record 2   job 17, restart 2, step 400, 1 wasted
    record 3   job 17, restart 2, step 400, excused       it was preempted, which is not the job's fault
    record 4   job 17, restart 3, step 400, 1 wasted

No commit depends on this list. The commit log fences an old coordinator in any case.
"""

import argparse
import contextlib
import itertools
import os
import re
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from meshcut import commits
from meshcut.commits.log.entries import EntryStore
from meshcut.commits.storages.directories import etcd_log
from meshcut.deploy.mandate import describe_absence, is_for_lack_of_room, side_log
from meshcut.deploy.roles import etcd_named_by, say, storage_choices
from meshcut.deploy.slurm import commands as slurm
from meshcut.deploy.slurm.holders import Holders, describe_wait
from meshcut.errors import MeshcutError
from meshcut.runtime.protocol.policy import Policy

MOST_WASTED = 5
"""A job ends once this many allocations in a row have committed nothing."""
PLANNING_PATIENCE_S = 600.0
"""A run that should have shrunk has this long to find a plan. Then its job goes back to the queue."""
RETRY_S = 2.0

_QUEUED_FILE = "queued"

T = TypeVar("T")


class SubmittedRun(msgspec.Struct, frozen=True):
    """What the arguments of `meshcut train` say of where a run is kept and when it is done."""

    run_dir: str
    steps: int
    etcd: commits.Etcd | None
    choices: tuple[tuple[str, int], ...]
    """The flags that decide the number of copies, by name. They are pairs, since the watcher hashes this record."""

    @staticmethod
    def of(train_arguments: Sequence[str], run_dir: str | Path, secret_file: Path) -> "SubmittedRun":
        """Reads the arguments. Each allocation does so afresh, since the user may have edited the batch script."""
        parser = argparse.ArgumentParser(prog="meshcut train", add_help=False, allow_abbrev=False)
        parser.add_argument("--steps", type=int, required=True)
        given, _ = parser.parse_known_args(train_arguments)
        etcd = etcd_named_by(train_arguments, run_dir, secret_file) or commits.remembered_etcd(run_dir)
        return SubmittedRun(str(run_dir), given.steps, etcd, tuple(storage_choices(train_arguments).items()))

    def open_log(self) -> commits.CommitLog:
        """Opens the commit log. One in etcd is read without this node's disk, which the run can do without."""
        if self.etcd:
            return commits.CommitLog(etcd_log(self.etcd), etcd_name=self.etcd.name)
        return commits.open_log(self.run_dir)

    def check_is(self, run_id: str) -> None:
        """Raises MeshcutError if a run was submitted, and the log is not that run's."""
        if run_id and (found := self.open_log().run_id) != run_id:
            raise MeshcutError(describe_absence(commits.storage_of(self.run_dir, self.etcd), run_id, found))

    def open_records(self) -> EntryStore:
        """Opens the list of allocations."""
        if self.etcd:
            return etcd_log(msgspec.structs.replace(self.etcd, name=f"{self.etcd.name} under Slurm"))
        return side_log(self.run_dir, "allocations")

    def job_elsewhere(self) -> str | None:
        """Describes the job that last had this run's log in etcd, if it is still queued with another directory."""
        if self.etcd is None:
            return None
        claims = [_read(records, index)] if (index := (records := self.open_records()).last()) >= 0 else []
        with contextlib.suppress(OSError, ValueError):
            queued = commits.storage_of(self.run_dir, self.etcd).read_file(_QUEUED_FILE)
            claims.append(msgspec.json.decode(queued, type=_Record))
        for claim in (each for each in claims if each and each.run_dir not in ("", self.run_dir)):
            for job in slurm.queued_jobs(Path(claim.run_dir)):
                if job.split()[0] == claim.job:
                    return f"{job}, in {claim.run_dir}"
        return None

    def reserve_for(self, job: str) -> None:
        """Notes in etcd that a job which has yet to start has this run's log."""
        if self.etcd:
            record = _Record(job, 0, None, 0, run_dir=self.run_dir)
            commits.storage_of(self.run_dir, self.etcd).write_file(_QUEUED_FILE, msgspec.json.encode(record))

    def committed_step(self) -> int | None:
        """Returns the step of the log's latest commit."""
        latest = self.open_log().latest
        return latest.step if latest else None

    def is_done(self) -> bool:
        """Returns whether the log has `--steps`, and no recheck that has yet to pass."""
        step = self.committed_step()
        return step is not None and step >= self.steps and self.rechecked_step() is None

    def rechecked_step(self) -> int | None:
        """Returns how far an open recheck has come, or None if there is none."""
        recheck = self.open_log().recheck
        return recheck.checked if recheck and recheck.is_open else None

    def goes_on_with(self, nodes: int, workers: int, waited_s: float) -> bool:
        """Returns whether the run has taken a mesh that fits what is left of its allocation, or may yet."""
        run = self.open_log().run
        policy = Policy.of(run)
        if not (run and policy.min_workers and policy.min_workers <= workers and nodes >= self.copies()):
            return False
        return run.saved_schema.mesh.size <= workers or waited_s < policy.shrink_after_s + PLANNING_PATIENCE_S

    def can_restore_on(self, left: Sequence[str], nodes: Sequence[str]) -> bool:
        """Returns whether those that are left of an allocation's nodes can read the latest commit."""
        return not self.etcd or Holders(self.open_log(), dict.fromkeys(nodes, True)).are_among(left)

    def copies(self) -> int:
        """Returns how many machines must keep each shard."""
        if not self.etcd:
            return 1
        choices = dict(self.choices)
        return choices.get("copies") or Policy.of(self.open_log().run).choosing(choices).copies


class _Record(msgspec.Struct, frozen=True):
    job: str
    restarts: int
    step: int | None
    """The latest commit when the allocation began."""
    wasted: int
    """How many of the job's allocations before this one have ended at that same commit."""
    is_excused: bool = False
    run_dir: str = ""
    rechecked: int = msgspec.field(default=0, name="audited")
    """How far the recheck had come, if nothing else was left to do."""


class Superseded(MeshcutError):
    """A later allocation has the run."""

    def __init__(self, by: _Record) -> None:
        super().__init__(
            f"Slurm job {by.job}, restart {by.restarts}, has taken over the run, so this allocation leaves."
        )


class Allocation(msgspec.Struct):
    """The nodes that Slurm has given a job until it next requeues it. The batch script and each node have a copy."""

    run: SubmittedRun
    job: str
    restarts: int
    nodes: tuple[str, ...]
    follows_shards: bool
    """Whether the job's list of required nodes is Meshcut's to set."""
    record_at: int | None = None

    @property
    def queued_as(self) -> str:
        """The number that sbatch gave, which all tasks of an array share."""
        return self.job.partition("_")[0]

    def begin(self) -> None:
        """Appends this allocation's record. It raises MeshcutError if the job must end instead."""
        records, step = self.run.open_records(), self.run.committed_step()
        rechecked = (self.run.rechecked_step() or 0) if step is not None and step >= self.run.steps else 0
        while self.record_at is None:
            index = records.last()
            last, wasted = _read(records, index) if index >= 0 else None, 0
            if last and last.job == self.job and last.restarts == self.restarts and last.step == step:
                self.record_at = index  # An attempt whose answer was lost has landed.
                return
            if last and last.job == self.job and last.step == step and rechecked <= last.rechecked:
                wasted = last.wasted + (not last.is_excused)
            if wasted >= MOST_WASTED:
                raise MeshcutError(
                    f"{wasted} allocations in a row have committed nothing, so the job ends "
                    f"{'with no commit' if step is None else f'at step {step}'}. Their output above says how each "
                    "ended. Mend that, or raise --sbatch=--time or --sbatch=--mem, and submit it again."
                )
            if (state := _ask(self.job)) is None or state.restarts != self.restarts:
                raise MeshcutError("Slurm has requeued the job meanwhile, so this allocation leaves.")
            own = _Record(self.job, self.restarts, step, wasted, run_dir=self.run.run_dir, rechecked=rechecked)
            try:
                if records.create(index + 1, msgspec.json.encode(own)):
                    self.record_at = index + 1
            except commits.LogUnavailable as error:
                if is_for_lack_of_room(error):
                    return
                raise

    def check_is_latest(self, records: EntryStore) -> None:
        """Raises Superseded if a later allocation has begun. A list that cannot be read says nothing."""
        if self.record_at is None:
            return
        with contextlib.suppress(commits.LogUnavailable):
            for index in itertools.count(self.record_at + 1):
                if (record := _read(records, index)) is None:
                    return
                if (record.job, record.restarts) != (self.job, self.restarts):
                    raise Superseded(record)

    def is_intact(self) -> bool:
        """Asks Slurm whether this allocation is still running, with its batch script."""
        state = self._state()
        return state is not None and state.is_running and not state.has_lost_its_script

    def lacks_shards(self) -> bool:
        """Returns whether the job must wait for other nodes, because these cannot restore the latest commit."""
        if not self.follows_shards:
            return False
        return not Holders(self.run.open_log(), _insist(slurm.cluster_nodes)).are_among(self.nodes)

    def excuse_if_preempted(self) -> None:
        """Keeps this allocation out of the count of wasted ones, if a more urgent job has ended it."""
        if self.record_at is not None and (state := _ask(self.job)) and state.was_preempted:
            with contextlib.suppress(commits.LogUnavailable):
                if own := _read(records := self.run.open_records(), self.record_at):
                    excused = msgspec.structs.replace(own, is_excused=True)
                    records.create(self.record_at + 1, msgspec.json.encode(excused))

    def cancel(self) -> None:
        """Ends the job for good. Like `requeue`, it keeps trying."""
        say("the run has stopped as asked, and the job is cancelled.")
        _insist(lambda: slurm.ask_slurm("scancel", self.job))

    def requeue(self, why: str) -> bool:
        """Sends the job back to the queue unless it was cancelled, and returns whether it was this call that did.

        It keeps trying for as long as Slurm lets the process live. Slurm never requeues a job that has timed out, but
        accepts the request while it gives that job's processes time to exit.
        """
        has_asked = False
        while (state := self._state()) and (state.is_running or state.has_timed_out):
            if not state.may_be_requeued:
                raise MeshcutError(f"The run is not finished: {why}. The job has --no-requeue, so submit it again.")
            if has_asked:
                time.sleep(RETRY_S)
            else:
                say(f"the run is not finished, and goes back to the queue: {why}.")
            has_asked = True
            with contextlib.suppress(MeshcutError):
                slurm.requeue(self.job, state)
        return has_asked

    def require_holders(self) -> None:
        """Has the requeued job wait for the nodes that hold its shards, and no longer for any that has been lost.

        Without an accounting database, Slurm refuses to change a job that has lost a node until all its processes have
        exited. The change is then left to a job of its own, which runs this module.
        """
        if self.follows_shards and not self.try_to_require_holders():
            command = [sys.executable, "-P", "-m", __name__, msgspec.json.encode(self).decode()]
            try:
                slurm.submit_errand(self.job, command)
            except MeshcutError as error:
                say(f"{error}\nIf the job waits for a node that is down, cancel it and submit it again.")

    def try_to_require_holders(self) -> bool:
        """Sets the job's required nodes if it is still waiting, and returns False if Slurm refuses that.

        If the log cannot be read it asks for none, and the next allocation finds out whether it has the shards.
        """
        cluster, holders = _insist(slurm.cluster_nodes), []
        with contextlib.suppress(MeshcutError):
            holders = Holders(self.run.open_log(), cluster).choose(len(self.nodes))
        if (state := _ask(self.job)) is None or state.restarts != self.restarts + 1 or not state.is_waiting:
            return True  # A job that is running would shrink to the list.
        if holders:
            say(describe_wait(holders, cluster))
        with contextlib.suppress(MeshcutError):
            slurm.require_nodes(self.job, holders)
            return True
        return False

    def _state(self) -> slurm.JobState | None:
        """Returns the job's state, or None if it has left this allocation behind."""
        state = _ask(self.job)
        return state if state and state.restarts == self.restarts else None


def own_job() -> str:
    """Returns this job's number, or "17_2" in an array, whose last task has the number that also stands for all."""
    job = os.environ["SLURM_JOB_ID"]
    if "SLURM_ARRAY_TASK_ID" not in os.environ:  # If it is there, sbatch may merely have inherited it.
        return job
    listed = _insist(lambda: slurm.ask_slurm("squeue", "--noheader", f"--jobs={job}", "--format=%A %i"))
    return dict(line.split() for line in listed.splitlines()).get(job, job)


def restarts_of(job: str) -> int:
    """Returns how often a job has been requeued. Slurm's variable for that may be one that sbatch merely inherited."""
    state = _ask(job)
    return state.restarts if state else 0


def address_of(node: str) -> str:
    """Returns the name or number by which other nodes reach this one."""
    found = re.search(r"NodeAddr=(\S+)", _insist(lambda: slurm.ask_slurm("scontrol", "show", "node", node)))
    return found[1] if found else node


def _read(records: EntryStore, index: int) -> _Record | None:
    """Returns a record, or None if it is absent or damaged."""
    with contextlib.suppress(ValueError):
        return msgspec.json.decode(records.read(index) or b"", type=_Record)
    return None


def _ask(job: str) -> slurm.JobState | None:
    return _insist(lambda: slurm.job_state(job))


def _insist(question: Callable[[], T]) -> T:
    """Asks Slurm's controller until it answers. While it is away no job ends, and none can take these nodes."""
    for attempt in itertools.count():
        try:
            return question()
        except MeshcutError as error:
            if not attempt:
                say(f"waiting for Slurm's controller, since {error}")
        time.sleep(RETRY_S)
    raise AssertionError("it asks for ever")


if __name__ == "__main__":
    while not msgspec.json.decode(sys.argv[1], type=Allocation).try_to_require_holders():
        time.sleep(RETRY_S)
