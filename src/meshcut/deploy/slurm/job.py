"""The program that a Slurm batch script runs inside its allocation. `slurm.batch_script` writes the call.

It starts one Slurm job step on each node: `meshcut train` on the first two, of which one stands by, and
`meshcut agent` on the others. Then it waits for them. The job ends only if

- the commit log has `--steps`, and a coordinator has ended well;
- the coordinators have reported an error, which another allocation would meet again;
- too many allocations have committed nothing, or a later one has taken over (see allocation.py); or
- it is cancelled. After `scancel --signal=INT` it first commits, however long that takes, and then cancels itself.

Whatever else happens, it goes back to the queue. node.py sees to that if this program's own node is lost.
"""

import argparse
import contextlib
import errno
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Collection, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from meshcut import commits
from meshcut.deploy.mandate import Mandate, create_run
from meshcut.deploy.roles import Report, Roles, coordinators_for, parser_for, say
from meshcut.deploy.slurm import node as slurm_node
from meshcut.deploy.slurm.allocation import RETRY_S, Allocation, SubmittedRun, own_job, restarts_of
from meshcut.deploy.slurm.commands import WAS_KILLED_VARIABLE, ask_slurm, path_hash
from meshcut.deploy.slurm.node import NodeOrders
from meshcut.deploy.slurm.submitted import Submitted
from meshcut.errors import MeshcutError

SETTLE_S = 15.0
"""Job steps that are ending for the same reason all end within this time of each other."""
STOP_PATIENCE_S = 60.0
PREDECESSOR_PATIENCE_S = 30.0
"""Coordinators with a standby share the run's lock, so they wait only this long for old ones, which may be frozen."""
OLD_STEPS_S = 5.0
"""Slurm numbers each allocation's steps from 0, and takes the end of an old one for that of a new one. So the steps of
a predecessor that has just left get this long to end."""
REFUSAL_PATIENCE_S = 60.0
"""A store that refuses the job's keys is waited for only this long, since the job holds its nodes meanwhile."""
POLL_S = 0.05

_STEP_OPTION = re.compile("SLURM_(CPU_BIND|MEM_BIND|GPU_BIND|DISTRIBUTION|LABELIO|STD(IN|OUT|ERR)MODE)")
"""srun takes these variables for options. sbatch passes them on from a shell that another srun has started."""

T = TypeVar("T")


class _Unfinished(Exception):
    """The run is to go on in another allocation. The message says why."""


class _JobStep:
    """A command that srun runs on one node."""

    def __init__(self, node: str, *command: str) -> None:
        self.node = node
        self._output = tempfile.TemporaryFile()  # noqa: SIM115
        cpus = os.environ.get("SLURM_CPUS_PER_TASK", "1")
        place = ["--no-kill", "--nodes=1", "--ntasks=1", f"--nodelist={node}", f"--cpus-per-task={cpus}"]
        environment = {name: value for name, value in os.environ.items() if not _STEP_OPTION.match(name)}
        self._srun = subprocess.Popen(
            ["srun", *place, *command], bufsize=0, stdin=subprocess.PIPE, stdout=self._output, env=environment
        )

    @property
    def has_exited(self) -> bool:
        """Whether srun has."""
        return self._srun.poll() is not None

    @property
    def last_line(self) -> bytes:
        """The last line that it has printed."""
        file = self._output.fileno()
        return os.pread(file, os.fstat(file).st_size, 0).strip().rpartition(b"\n")[2]

    @property
    def address(self) -> str | None:
        """Where its coordinator is to listen, once it has said so. It is empty if the node can open no port."""
        with contextlib.suppress(ValueError):
            return None if self.has_exited else msgspec.json.decode(self.last_line, type=str)
        return None

    def report(self) -> Report | None:
        """Returns how the command under node.py has ended, or None while it runs."""
        has_exited = self.has_exited
        with contextlib.suppress(ValueError):
            return msgspec.json.decode(self.last_line, type=Report)
        return Report() if has_exited else None

    def tell(self, orders: NodeOrders | None) -> None:
        """Tells node.py what to run, or with None to exit."""
        assert self._srun.stdin
        with contextlib.suppress(OSError):
            self._srun.stdin.write(msgspec.json.encode(orders) + b"\n")


def _wait_for(steps: Sequence[_JobStep], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not all(step.has_exited for step in steps) and time.monotonic() < deadline:
        time.sleep(POLL_S)


class _Script:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args, self._was_signalled = args, False
        signal.signal(signal.SIGTERM, self._on_signal)
        job, nodes = own_job(), tuple(ask_slurm("scontrol", "show", "hostnames").split())
        run = SubmittedRun.of(args.train, args.run_dir, args.secret_file)
        self._allocation = Allocation(run, job, restarts_of(job), nodes, bool(run.etcd) and not args.keep_nodelist)
        self._roles = Roles(tuple(args.train), args.run_dir, args.engine, args.workers)
        self._submitted = Submitted()
        self._coordinators: list[_JobStep] = []
        self._steps: list[_JobStep] = []
        self._may_shrink = any(argument.startswith("--min-workers") for argument in args.train)
        self._shrinking: dict[int, tuple[float, float, bool]] = {}
        """For each number of nodes, since when only so many are left, and the log's last answer with its time."""

    def run(self) -> int:
        """Runs the allocation to its end, and returns the batch script's exit code."""
        try:
            self._with_log(self._find_submitted)
            self._with_log(self._allocation.begin)
            if os.environ.get(WAS_KILLED_VARIABLE):
                raise _Unfinished("the program that its batch script runs was killed")
            self._await_predecessor()
            if self._with_log(self._allocation.lacks_shards):
                raise _Unfinished("these nodes do not hold the latest commit")
            self._start_commands()
            report = self._await_end()
        except (_Unfinished, OSError) as why:
            self._go_back(str(why))
            return 128 + signal.SIGTERM
        except MeshcutError:
            self._dismiss()
            raise
        self._dismiss()
        if report.result:
            print(report.result, flush=True)
        return report.exit_code or 0

    def _find_submitted(self) -> None:
        """Reads what was submitted, unless the user has given the script another run directory since.

        A script that has not been through `meshcut submit` creates its run, but only in its first allocation.
        """
        run = self._allocation.run
        if self._args.submitted_as == path_hash(run.run_dir):
            storage = commits.storage_of(run.run_dir, run.etcd)
            self._submitted = Submitted.read(storage, self._args.secret_file, self._allocation.queued_as)
            run.check_is(self._submitted.run_id)
        elif not (run_id := run.open_log().run_id) and self._allocation.restarts:
            raise MeshcutError(
                f"{run.run_dir} holds no run, and a job that has been requeued never begins one. Check that its "
                "disk is mounted, and submit the job again."
            )
        else:  # The user has given this script to sbatch.
            self._submitted = Submitted(run_id or create_run(commits.storage_of(run.run_dir, run.etcd)))

    def _on_signal(self, *_: object) -> None:
        self._was_signalled = True  # Every step gets it too, and needs the time to commit.

    def _pause(self, seconds: float = POLL_S) -> None:
        """Sleeps, and raises _Unfinished if Slurm has ended the allocation."""
        time.sleep(seconds)
        was_signalled, self._was_signalled = self._was_signalled, False
        if was_signalled and not self._allocation.is_intact():
            raise _Unfinished("its time is up")

    def _with_log(self, function: Callable[[], T]) -> T:
        """Calls a function that uses the commit log, and waits out an outage of that."""
        has_failed, give_up_at = False, math.inf
        while True:
            try:
                return function()
            except commits.LogUnavailable as error:
                if not has_failed:
                    say(f"waiting for the commit log. {error}")
                    self._start_steps()  # Only they can requeue the job if this node is lost meanwhile.
                has_failed, is_refused = True, getattr(error.__context__, "errno", None) == errno.EKEYREJECTED
                give_up_at = min(give_up_at, time.monotonic() + REFUSAL_PATIENCE_S) if is_refused else math.inf
                if time.monotonic() > give_up_at:
                    raise MeshcutError(f"{error} If the job's keys have expired, submit the run again.") from None
            self._pause(RETRY_S)

    def _await_predecessor(self) -> None:
        """Waits while an earlier allocation's command holds the run's lock."""
        run_dir, has_standby = self._allocation.run.run_dir, len(self._allocation.nodes) > 1
        deadline = time.monotonic() + (PREDECESSOR_PATIENCE_S if has_standby else math.inf)
        if not (storage := commits.storage_of(run_dir)).is_live():
            return
        say(f"waiting for the command that is still using {run_dir} to leave.")
        while storage.is_live() and time.monotonic() < deadline:
            self._pause()
        self._pause(OLD_STEPS_S)

    def _start_steps(self) -> None:
        """Starts a job step on every node, unless that has been done. Each then waits for its orders."""
        if self._steps:
            return
        on_node = [sys.executable, "-P", "-m", slurm_node.__name__, msgspec.json.encode(self._allocation).decode()]
        for position, node in enumerate(self._allocation.nodes):
            self._steps.append(_JobStep(node, *on_node, str(position)))

    def _coordinator_addresses(self) -> dict[str, str]:
        """Returns the HOST:PORT of each candidate that answers. Each picks its own port, so jobs can share a node."""
        candidates = self._steps[: coordinators_for(self._args.train)]
        deadline = time.monotonic() + STOP_PATIENCE_S
        while any(one.address is None and not one.has_exited for one in candidates) and time.monotonic() < deadline:
            self._pause()
        if addresses := {step.node: address for step in candidates if (address := step.address)}:
            return addresses
        raise _Unfinished(f"{sys.executable} was stopped as it started on {candidates[0].node}, or does not run there")

    def _start_commands(self) -> None:
        """Has every node start its command."""
        self._start_steps()
        addresses = self._coordinator_addresses()
        self._pause()
        args, code = self._args, self._submitted.code
        flags = ["--secret-file", str(args.secret_file)]
        flags += ["--failure-domain", args.failure_domain] if args.failure_domain else []
        mandate = Mandate(self._submitted.run_id, f"{self._allocation.queued_as}-{code.time}", waits=False)
        for step in self._steps:
            command = self._roles.command(list(addresses.values()), addresses.get(step.node), step.node)
            orders = NodeOrders(self._allocation.record_at, arguments=command + flags)
            step.tell(replace(orders, code=code, mandate=mandate) if orders.is_coordinator else orders)
        self._coordinators = [step for step in self._steps if step.node in addresses]

    def _await_end(self) -> Report:
        """Returns the report with which the job is to end, or raises _Unfinished."""
        gone: dict[_JobStep, Report] = {}
        """The steps that have ended, in that order."""
        deadline = math.inf
        while len(gone) < len(self._steps) and time.monotonic() < deadline:
            self._pause()
            gone |= {step: report for step in self._steps if step not in gone and (report := step.report())}
            is_over = all(step in gone for step in self._coordinators) or any(each.result for each in gone.values())
            losses = sum(not report.has_ended_well for report in gone.values())
            if any(step in gone for step in self._coordinators):
                losses = len(gone)  # The other coordinator may be frozen, with nobody left to work for it.
            if is_over or (losses > self._args.spares and not self._goes_on_with(len(self._steps) - losses, gone)):
                deadline = min(deadline, time.monotonic() + SETTLE_S)
        led = [report for step, report in gone.items() if step in self._coordinators]
        finished = next((report for report in led if report.result), None)
        if finished and self._with_log(self._allocation.run.is_done):
            return finished
        # An error on one node that the run has outlived, such as a missing mount, says nothing about the job.
        has_ended_the_run = len(led) == len(self._coordinators) or sum(one.is_diagnosis for one in gone.values()) > 1
        if led and led[-1].is_diagnosis and has_ended_the_run:
            return led[-1]
        raise _Unfinished(", ".join(f"{step.node} {report}" for step, report in gone.items()))

    def _goes_on_with(self, nodes: int, gone: Collection[_JobStep]) -> bool:
        """Returns whether the run has shrunk to fit this many nodes, or may yet. The log is asked once in a while."""
        if not self._may_shrink:
            return False
        now = time.monotonic()
        since, asked_at, answer = self._shrinking.get(nodes, (now, -math.inf, False))
        if now - asked_at >= SETTLE_S:
            with contextlib.suppress(commits.LogUnavailable):
                answer = self._allocation.run.goes_on_with(nodes, nodes * int(self._args.workers), now - since)
                left = [step.node for step in self._steps if step not in gone]
                answer = answer and self._allocation.run.can_restore_on(left, self._allocation.nodes)
            if answer and nodes not in self._shrinking:
                say(f"the job is left with {nodes} nodes, and keeps them for a smaller mesh.")
            self._shrinking[nodes] = since, now, answer
        return answer

    def _dismiss(self) -> None:
        for step in self._steps:
            step.tell(None)
        _wait_for(self._steps, SETTLE_S)

    def _go_back(self, why: str) -> None:
        allocation = self._allocation
        allocation.check_is_latest(allocation.run.open_records())
        if any(report.is_cancelled for step in self._steps if (report := step.report())):
            allocation.cancel()
        allocation.excuse_if_preempted()
        allocation.requeue(why)
        allocation.require_holders()
        _wait_for(self._steps, STOP_PATIENCE_S)


def main() -> int:
    """Runs the job, and returns the batch script's exit code."""
    parser = parser_for("Runs inside a Slurm allocation.")
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--failure-domain", help="a word that the shell of each node expands")
    parser.add_argument("--submitted-as", help="a hash of the --run-dir in which `meshcut submit` has begun the run")
    parser.add_argument("--keep-nodelist", action="store_true", help="do not ask for the nodes that hold the shards")
    try:
        return _Script(parser.parse_args()).run()
    except MeshcutError as error:
        say(str(error))
        return error.exit_code


if __name__ == "__main__":
    sys.exit(main())
