"""Writes a run's Slurm batch script, and talks to Slurm's commands.

Slurm only queues and places the run. Detecting faults and recovering stay with Meshcut, which does it in seconds
where Slurm takes minutes. The script only runs job.py, which starts Meshcut on every node.
"""

import os
import re
import secrets
import shlex
import signal
import subprocess
import sys
import zlib
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from pathlib import Path
from typing import NamedTuple

from meshcut.deploy.roles import Submission, job_name
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc.trust import TRUST_VARIABLE, trusts_network
from meshcut.storage.kinds import REHEARSAL_VARIABLE, SLURM_SCRIPT, bucket_url, is_rehearsal
from meshcut.storage.permissions import may_write_to

SCRIPT_NAME = SLURM_SCRIPT
WAS_KILLED_VARIABLE = "MESHCUT_SCRIPT_WAS_KILLED"
"""The script sets this when it runs job.py a second time, only to send the job back to the queue."""

MARK_VARIABLE = "MESHCUT_SCRIPT_ARGUMENT"

_MARK = "submission-"
_ERRAND_NAME = "meshcut-nodes-for-"
_FILTERS = ("SQUEUE_", "SINFO_", "SCANCEL_")
"""Variables with these prefixes hold a user's own filters and formats."""
_OF_CLIENT = ("SLURM_CONF", "SLURM_CLUSTERS", "SLURM_JWT", "SLURM_SACK_")
"""These say how to reach Slurm. Inside a job, the other SLURM_* describe that job, and a new one must not get them."""
_RUNNING_STATES = ("RUNNING", "CONFIGURING", "RESIZING", "SIGNALING", "STOPPED", "SUSPENDED")
_UP_STATE = re.compile(r"(idle|mixed|allocated|completing|planned|reserved|maint|blocked|degraded)[-+~#%!$@^?]*")
"""The states, as sinfo spells them, of a node that will take jobs with nobody's help. A `*` marks a silent one."""


@dataclass(frozen=True)
class Request(Submission):
    """Everything that goes into a batch script."""

    secret_file: Path
    _: KW_ONLY
    has_shared_directory: bool = True
    """Whether all nodes see the same `run_dir`. With etcd, each may have its own."""
    holders: Sequence[str] = ()
    """The nodes that the first allocation must include, because the latest commit is on their disks."""
    sbatch_options: Sequence[str] = ()

    @property
    def nodes(self) -> int:
        """How many nodes the job is sure to get. The user's own --nodes has the last word."""
        asked = re.match(r"\d+", self.option("--nodes", "-N"))
        return int(asked[0]) if asked else self.machines + self.spare_machines

    @property
    def named_nodes(self) -> str:
        """The user's own choice of nodes, which Meshcut never changes."""
        return self.option("--nodelist", "-w") or self.option("--nodefile", "-F")

    def option(self, long: str, short: str = "") -> str:
        """Returns the value that the user has given one of sbatch's options, or else an empty string."""
        spellings = "|".join(filter(None, (f"{long}[= ]", short)))
        return ["", *re.findall(rf"(?:^|\s)(?:{spellings})\s*(\S+)", " ".join(self.sbatch_options))][-1]


def folder_of(run_dir: str | Path) -> Path:
    """Returns where a run's script, secret and output are kept. For a bucket that is in the working directory."""
    return Path.cwd() / job_name(run_dir) if bucket_url(run_dir) else Path(run_dir)


def path_hash(run_dir: str | Path) -> str:
    """Returns a word that follows from the path alone, whatever is mounted there."""
    return f"{zlib.crc32(os.fsencode(run_dir)):08x}"


def batch_script(request: Request) -> str:
    """Returns the text of the script to give to sbatch."""
    # Slurm refuses these beside our own ways of asking for the same.
    has_memory = any(map(request.option, ("--mem-per-cpu", "--mem-per-gpu")))
    has_gpus = "gpu" in request.option("--gres") or request.option("--gpus", "-G") or request.option("--gpus-per-task")
    asks_for_gpus = request.uses_gpus and not has_gpus
    options = [
        (f"--job-name={job_name(request.run_dir)}", ""),
        (f"--nodes={request.machines + request.spare_machines}", f"{request.spare_machines} of them spare"),
        *[(f"--nodelist={','.join(request.holders)}", "they hold the latest commit")] * bool(request.holders),
        ("--ntasks-per-node=1", "an agent, which starts the node's workers"),
        (f"--cpus-per-task={request.machine_cpus}", ""),
        *[(f"--gpus-per-node={request.workers_per_machine}", "one for each worker")] * asks_for_gpus,
        *[(f"--mem={request.machine_bytes >> 20}M", "from the plan's bound on each worker")] * (not has_memory),
        ("--no-kill", "a node that fails is replaced by a spare"),
        ("--requeue", "after preemption, resume from the last commit"),
        (f"--signal=TERM@{request.warning_s}", "commit before the time limit"),
        ("--dependency=singleton", "one job at a time for this run"),
        (f"--output={shlex.quote(_output_pattern(request))}", ""),
        ("--open-mode=append", ""),
        *((option, "") for option in request.sbatch_options),
    ]
    header = [f"#SBATCH {option:26} # {why}" if why else f"#SBATCH {option}" for option, why in options]
    command = [
        ["set", "--", sys.executable, "-P", "-m", "meshcut.deploy.slurm.job"],
        ["--workers", str(request.workers_per_machine), "--spares", str(request.nodes - request.machines)]
        + ["--keep-nodelist"] * bool(request.named_nodes)
        + [f"--failure-domain={request.failure_domain}"] * bool(request.failure_domain),
        ["--run-dir", str(request.run_dir), "--secret-file", str(request.secret_file), "--engine", request.engine],
        *[["--submitted-as", path_hash(request.run_dir)]] * bool(request.run_id),
        ["--", *request.train_arguments],
    ]
    return "\n".join(
        [
            "#!/bin/sh",
            "# Written by `meshcut submit`. It may be edited, and given to sbatch again to resume the run.",
            *header,
            "",
            "trap '' TERM  # Until Python has a handler for it.",
            f"cd {shlex.quote(os.getcwd())} || exit 2",
            f'export {MARK_VARIABLE}="${{1-}}"',
            "export SLURM_EXPORT_ENV=ALL  # Otherwise srun would follow sbatch's --export.",
            *[f"export {TRUST_VARIABLE}=1"] * trusts_network(),
            *[f"export {REHEARSAL_VARIABLE}=1"] * is_rehearsal(),
            *_sentinel_lines() * (request.nodes > 1),
            "# With `srun --no-kill`: `meshcut train` on two nodes (one stands by), `meshcut agent` on the others.",
            " \\\n    ".join(map(shlex.join, command)),
            f'{WAS_KILLED_VARIABLE}= "$@"',
            "status=$?",
            f'[ $status -ne {128 + signal.SIGKILL} ] || {WAS_KILLED_VARIABLE}=1 exec "$@"  # It requeues the job.',
            "exit $status",
            "",
        ]
    )


def _sentinel_lines() -> list[str]:
    """Returns the lines that start sentinel.py. The job does not depend on it, so its failure is not shown."""
    place = "--overlap --no-kill --nodes=1 --ntasks=1 --relative=1 --mem=0 --gres=none --cpu-bind=none"
    program = shlex.join([sys.executable, "-P", "-m", "meshcut.deploy.slurm.sentinel"])
    return [
        "# Until the job has started on the other nodes, the second one requeues it if this one is lost.",
        f"srun {place} \\\n    {program} </dev/null >/dev/null 2>&1 &",
    ]


def _output_pattern(request: Request) -> str:
    """Returns where the job's output goes, in the notation of sbatch's --output."""
    folder = folder_of(request.run_dir)
    directory, name = (folder, "slurm.log") if request.has_shared_directory else (Path.cwd(), "slurm-%j.log")
    if re.search(r"[\\\n]", str(directory)) and not request.option("--output", "-o"):
        raise BadInput(
            f"Slurm cannot write its output in {directory}, whose path has a backslash or a line break. "
            "Use another directory, or name a file with --sbatch=--output=FILE."
        )
    return os.path.join(str(directory).replace("%", "%%"), name)


def new_mark() -> str:
    """Returns an argument for a batch script, by which its job is known even if sbatch's answer is lost."""
    return f"{_MARK}{secrets.token_hex(8)}"


def submit(script: Path, mark: str) -> str:
    """Queues a batch script, and returns the Slurm job's number."""
    return ask_slurm("sbatch", "--parsable", str(script), mark).partition(";")[0]


def _script_of(command: str) -> str:
    return re.sub(f" {_MARK}[0-9a-f]+$", "", command)


def submit_errand(job: str, command: Sequence[str]) -> None:
    """From inside a job, queues a command that needs one core for a moment, under the same account."""
    inherited = {flag: os.environ.get(f"SLURM_JOB_{flag.upper()}") for flag in ("partition", "account", "qos")}
    options = [f"--{flag}={value}" for flag, value in inherited.items() if value]
    options += [f"--job-name={_ERRAND_NAME}{job}", "--nodes=1", "--mem=500M", "--time=10", f"--output={os.devnull}"]
    ask_slurm("sbatch", *options, f"--wrap={shlex.join(command)}")


def cancel_errands(job: str) -> None:
    """Cancels those of a job's errands that are still queued."""
    ask_slurm("scancel", f"--user={os.getuid()}", f"--name={_ERRAND_NAME}{job}")


def queued_jobs(run_dir: str | Path, timeout_s: float | None = None) -> list[str]:
    """Describes the run's jobs, such as "1234 PENDING (Resources)". One that was renamed is known by its script.

    Any user can give a job that name, so only the jobs of those who may write to the run count. A name may also
    hold what looks like another row, so each field ends with a mark that no other user can see.
    """
    end = secrets.token_hex()
    row_format = f"%i %T %R{end}%U{end}%j{end}%o{end}"
    listed = ask_slurm("squeue", "--noheader", "--all", timeout_s=timeout_s, SQUEUE_FORMAT=row_format)
    name, script = job_name(run_dir), os.path.realpath(folder_of(run_dir) / SCRIPT_NAME)
    fields = listed.split(end)
    rows = (fields[first : first + 4] for first in range(0, len(fields) - 4, 4))
    return [
        description.strip()
        for description, user, its_name, command in rows
        if its_name == name or (SCRIPT_NAME in command and os.path.realpath(_script_of(command)) == script)
        if may_write_to(folder_of(run_dir), int(user))
    ]


class JobState(NamedTuple):
    """What Slurm's controller says of a job."""

    restarts: int
    """How often it has been requeued. With the job's number, this names an allocation."""
    is_running: bool
    is_waiting: bool
    """Whether it is pending, or may be once its last processes have exited."""
    has_timed_out: bool
    was_preempted: bool
    may_be_requeued: bool
    has_lost_its_script: bool
    """Whether it runs on without the node of its batch script, as `--no-kill` lets it."""
    required_nodes: str
    """The nodes without which it does not start, such as "cpu[0-2]"."""
    script: str
    """The path that was given to sbatch."""


def job_state(job: str) -> JobState | None:
    """Returns a job's state, or None if it ended so long ago that Slurm has forgotten it."""
    fields = "RestartCnt:|,State:|,Reason:|,PreemptTime:|,Requeue:|,BatchHost:|,NodeList:|,ReqNodes:|,Command:|"
    try:
        line = ask_slurm("squeue", "--noheader", "--states=all", f"--jobs={job}", f"--Format={fields}")
    except MeshcutError as error:
        if "Invalid job id" in str(error):
            return None
        raise
    if not line:
        return None
    restarts, state, reason, preempted_at, requeue, first, nodes, required, script = line.split("|", 8)
    is_running = state in _RUNNING_STATES
    return JobState(
        restarts=int(restarts),
        is_running=is_running,
        is_waiting=state in ("PENDING", "COMPLETING", "REQUEUED", "REQUEUE_HOLD", "EXPEDITING"),
        has_timed_out=reason == "TimeLimit",
        was_preempted=preempted_at not in ("N/A", "None"),
        may_be_requeued=requeue != "0",
        has_lost_its_script=is_running and first not in ["n/a", *host_names(nodes)],  # n/a: they are booting.
        required_nodes=required,
        script=_script_of(script.removesuffix("|")),
    )


def tasks_of(job: str) -> list[str]:
    """Returns those of an array's queued tasks that have ever started, and the first of all, such as ["17_2"]."""
    try:
        listed = ask_slurm("squeue", "--noheader", "--array", f"--jobs={job}", "--Format=JobArrayID,State,RestartCnt")
    except MeshcutError as error:
        if "Invalid job id" in str(error):
            return []
        raise
    rows = [line.split() for line in listed.splitlines()]
    return [task for task, *rest in rows if rest != ["PENDING", "0"]] + [task for task, *_ in rows[:1]]


def requeue(job: str, state: JobState) -> None:
    """Asks for a job to go back to the queue. `Incomplete` leaves one alone that has just been cancelled."""
    ask_slurm("scontrol", "requeue", *["Incomplete"] * state.is_running, job)


def require_nodes(job: str, nodes: Sequence[str]) -> None:
    """Sets the nodes without which a pending job does not start. One that is running would shrink to them."""
    ask_slurm("scontrol", "update", f"JobId={job}", f"ReqNodeList={','.join(nodes)}")


def host_names(nodes: str) -> list[str]:
    """Expands a list such as "cpu[0-2]"."""
    return ask_slurm("scontrol", "show", "hostnames", nodes).split()


def cluster_nodes() -> dict[str, bool]:
    """Returns whether each of the cluster's nodes is up."""
    rows = map(str.split, ask_slurm("sinfo", "--noheader", "--all", "--Node", "--format=%N %T").splitlines())
    return {node: bool(_UP_STATE.fullmatch(state)) for node, state in rows}


def ask_slurm(*command: str, timeout_s: float | None = None, **variables: str) -> str:
    """Runs one of Slurm's commands with these variables set, and returns what it printed."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith(_FILTERS)} | variables
    if command[0] == "sbatch" and "SLURM_JOB_ID" in environment:
        inherited = {name for name in environment if name.startswith(("SLURM_", "SRUN_"))}
        environment = {
            name: environment[name] for name in environment if name not in inherited or name.startswith(_OF_CLIENT)
        }
    # A job that is requeued gets SIGTERM in every process. The command inherits this mask, and so is not cut short.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    try:
        answer = subprocess.run(command, env=environment, capture_output=True, errors="replace", timeout=timeout_s)
    except FileNotFoundError:
        raise BadInput(f"There is no {command[0]} here. Submit from a login node, or use `meshcut train`.") from None
    except subprocess.TimeoutExpired:
        raise MeshcutError(f"{command[0]} does not answer. Try again later.") from None
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    if answer.returncode:
        raise MeshcutError(f"{command[0]} failed:\n{answer.stderr.strip()}")
    return answer.stdout.strip()
