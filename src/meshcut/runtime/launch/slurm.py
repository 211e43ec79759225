"""Runs a job under Slurm, which queues and places it. Detecting faults and recovering stay with Meshcut.

`batch_script` writes what sbatch is given. Its one command is this module's `main`, which starts a job step on
each node of the allocation, and sends the job back to the queue whenever that is the way to go on.
"""

import argparse
import contextlib
import hashlib
import math
import os
import random
import re
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from meshcut.errors import BadInput, MeshcutError

NODE_OVERHEAD_BYTES = 4 << 30
"""For what is not a worker: the agent, the feeder, a coordinator and its compiler."""
MACHINES_PER_SPARE = 32
SETTLE_S = 15.0
"""Steps that are ending for one reason all end within this."""
STOP_PATIENCE_S = 60.0
COORDINATOR_PORTS = range(20000, 32000)
"""Below those that the kernel hands out, so that no connection takes one between its probe and its use."""

_MESHCUT = (sys.executable, "-P", "-m", "meshcut.cli")
_FAILED = (1, 2, 3)


@dataclass(frozen=True)
class Request:
    run_dir: Path
    train_arguments: Sequence[str]
    """Of `meshcut train`, without those that say where it runs."""
    engine: str
    workers: int
    workers_per_machine: int
    process_bytes: int
    secret_file: Path
    spares: int | None = None
    cpus_per_worker: int = 1
    warning_s: int = 120
    has_shared_directory: bool = True
    sbatch_options: Sequence[str] = ()

    @property
    def machines(self) -> int:
        return math.ceil(self.workers / self.workers_per_machine)

    @property
    def spare_machines(self) -> int:
        if self.spares is not None:
            return self.spares
        return 0 if self.machines == 1 else math.ceil(self.machines / MACHINES_PER_SPARE)


def job_name(run_dir: Path) -> str:
    """One for each run directory, which lets Slurm keep two submissions of a run apart."""
    path = run_dir.absolute()
    name = re.sub(r"[^\w.-]", "_", path.name)
    return f"meshcut-{name}-{hashlib.blake2b(os.fsencode(path), digest_size=3).hexdigest()}"


def batch_script(request: Request) -> str:
    memory_mib = (request.workers_per_machine * request.process_bytes + NODE_OVERHEAD_BYTES) >> 20
    output = request.run_dir / "slurm.log" if request.has_shared_directory else Path("slurm-%j.log")
    options = [
        (f"--job-name={job_name(request.run_dir)}", ""),
        (f"--nodes={request.machines + request.spare_machines}", f"{request.spare_machines} of them spare"),
        ("--ntasks-per-node=1", "an agent, which starts the node's workers"),
        (f"--cpus-per-task={request.workers_per_machine * request.cpus_per_worker}", ""),
        (f"--mem={memory_mib}M", "from the plan's bound on each worker"),
        ("--no-kill", "a node that fails is replaced by a spare"),
        ("--requeue", "after preemption, resume from the last commit"),
        (f"--signal=TERM@{request.warning_s}", "commit before the time limit"),
        ("--dependency=singleton", "one job at a time for this run"),
        (f"--output={shlex.quote(str(output))}", ""),
        ("--open-mode=append", ""),
        *((option, "") for option in request.sbatch_options),
    ]
    header = [f"#SBATCH {option:26} # {why}" if why else f"#SBATCH {option}" for option, why in options]
    command = [
        ["exec", sys.executable, "-P", "-m", "meshcut.runtime.launch.slurm"],
        ["--workers", str(request.workers_per_machine), "--spares", str(request.spare_machines)],
        ["--run-dir", str(request.run_dir), "--secret-file", str(request.secret_file), "--engine", request.engine],
        ["--", *request.train_arguments],
    ]
    return "\n".join(
        [
            "#!/bin/sh",
            "# Written by `meshcut submit`. It may be edited, and given to sbatch again to resume the run.",
            *header,
            "",
            f"cd {shlex.quote(os.getcwd())} || exit 2",
            "# With `srun --no-kill`: `meshcut train` on two nodes (one stands by), `meshcut agent` on the others.",
            " \\\n    ".join(map(shlex.join, command)),
            "",
        ]
    )


def submit(script: Path) -> str:
    """Returns the job's number."""
    return _ask_slurm("sbatch", "--parsable", str(script)).partition(";")[0]


def queued_jobs(run_dir: Path) -> list[str]:
    """Such as "1234 PENDING (Resources)". Empty where there is no Slurm to ask."""
    with contextlib.suppress(MeshcutError):
        listed = _ask_slurm("squeue", "--noheader", f"--name={job_name(run_dir)}", "--format=%i %T %R", timeout_s=5)
        return listed.splitlines()
    return []


def _ask_slurm(*command: str, timeout_s: float | None = None) -> str:
    try:
        answer = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    except FileNotFoundError:
        raise BadInput(f"There is no {command[0]} here. Submit from a login node, or use `meshcut train`.") from None
    except subprocess.TimeoutExpired:
        raise MeshcutError(f"{command[0]} does not answer. Try again later.") from None
    if answer.returncode:
        raise MeshcutError(f"{command[0]} failed:\n{answer.stderr.strip()}")
    return answer.stdout.strip()


# Inside the allocation.


class _Step:
    """One node's part. srun exits with 0 when its node is lost, so only a printed result shows success."""

    def __init__(self, node: str, *command: str) -> None:
        self.node = node
        self._output = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
        cpus = os.environ.get("SLURM_CPUS_PER_TASK", "1")
        place = ["--no-kill", "--nodes=1", "--ntasks=1", f"--nodelist={node}", f"--cpus-per-task={cpus}"]
        self._process = subprocess.Popen(["srun", *place, *command], stdin=subprocess.DEVNULL, stdout=self._output)

    @property
    def status(self) -> int | None:
        return self._process.poll()

    @property
    def result(self) -> str:
        """The last line that it printed, if it has ended well."""
        if self.status != 0:
            return ""
        self._output.seek(0)
        return self._output.read().strip().rpartition("\n")[2]


def _wait_for(steps: Sequence[_Step], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while any(step.status is None for step in steps) and time.monotonic() < deadline:
        time.sleep(0.02)


def _coordinator_addresses(nodes: Sequence[str]) -> dict[str, str]:
    """Each node picks its own port, so jobs that share it do not collide."""
    print_port = f"import {__spec__.name} as m; print(m.free_port())"
    probes = [_Step(node, sys.executable, "-P", "-c", print_port) for node in nodes]
    _wait_for(probes, STOP_PATIENCE_S)
    addresses = {}
    for probe in probes:
        host = re.search(r"NodeAddr=(\S+)", _ask_slurm("scontrol", "show", "node", probe.node))
        if probe.result.isdigit():
            addresses[probe.node] = f"{host[1] if host else probe.node}:{probe.result}"
    return addresses


def free_port() -> int:
    while True:
        port = random.choice(COORDINATOR_PORTS)
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("", port))
            return port


def _start(args: argparse.Namespace) -> tuple[list[_Step], list[_Step]]:
    nodes = _ask_slurm("scontrol", "show", "hostnames").split()
    addresses = _coordinator_addresses(nodes[:2])
    if not addresses:
        raise MeshcutError(f"Meshcut does not start on {nodes[0]}. It must be at {sys.executable} on every node.")
    common = ["--coordinators", ",".join(addresses.values()), "--workers", args.workers, "--engine", args.engine]
    common += ["--run-dir", args.run_dir, "--secret-file", args.secret_file]
    coordinators = [
        _Step(node, *_MESHCUT, "train", *args.train, *common, "--machine", node, "--listen", address, "--json")
        for node, address in addresses.items()
    ]
    agents = [_Step(node, *_MESHCUT, "agent", *common, "--machine", node) for node in nodes if node not in addresses]
    return coordinators, agents


def _see_through(job: str, coordinators: list[_Step], agents: list[_Step], spares: int) -> int | None:
    """Returns the job's exit code, or None if it should go on in another allocation."""
    everyone, short_since = coordinators + agents, math.inf
    while not any(step.result for step in coordinators) and any(step.status is None for step in coordinators):
        gone = [step for step in everyone if step.status is not None]
        if len(gone) > spares:
            short_since = min(short_since, time.monotonic())
        if time.monotonic() - short_since > SETTLE_S:
            print(f"meshcut: {', '.join(step.node for step in gone)} left, and too few machines remain.", flush=True)
            subprocess.run(["scancel", "--signal=TERM", job])
            _wait_for(everyone, STOP_PATIENCE_S)
            return _failure(gone)
        time.sleep(0.05)
    _wait_for(everyone, SETTLE_S)
    if result := next((step.result for step in coordinators if step.result), None):
        print(result, flush=True)
        return 0
    return None if any(step.status == 128 + signal.SIGTERM for step in coordinators) else _failure(coordinators)


def _failure(steps: Sequence[_Step]) -> int | None:
    """An error that Meshcut itself reported would come back in the next allocation. A lost node would not."""
    return next((step.status for step in steps if step.status in _FAILED), None)


def main() -> int:
    parser = argparse.ArgumentParser(description="Runs inside a Slurm allocation. `meshcut submit` writes the call.")
    for flag in ("--workers", "--run-dir", "--secret-file", "--engine"):
        parser.add_argument(flag, required=True)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("train", nargs="+", help="arguments of `meshcut train`")
    args, job = parser.parse_args(), os.environ["SLURM_JOB_ID"]
    signal.signal(signal.SIGTERM, lambda *_: None)  # Every step gets it too, and needs the time to commit.
    code = _see_through(job, *_start(args), args.spares)
    if code is not None:
        return code
    # A job that was cancelled must stay so. One that ends within its grace time is not requeued by Slurm itself.
    if _ask_slurm("squeue", "--noheader", f"--jobs={job}", "--format=%T") == "RUNNING":
        print("meshcut: the run is not finished, and goes back to the queue.", flush=True)
        _ask_slurm("scontrol", "requeue", job)
    return 128 + signal.SIGTERM


if __name__ == "__main__":
    try:
        sys.exit(main())
    except MeshcutError as error:
        sys.exit(str(error))
