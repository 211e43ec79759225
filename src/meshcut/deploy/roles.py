"""What the machines of a submitted run do, whether Slurm, SSH or Kubernetes starts them.

    machine 0, 1     meshcut train     a coordinator, of which one leads and the other stands by, and workers
    the others       meshcut agent     workers

No machine is named a spare. The leader gives ranks to as many as the mesh needs, and the rest wait.
"""

import argparse
import contextlib
import hashlib
import math
import os
import re
import signal
import socket
import sys
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, field
from pathlib import Path

import msgspec

from meshcut.commits import Etcd, default_etcd_name
from meshcut.errors import BadInput
from meshcut.project.submitted import SubmittedCode
from meshcut.rpc import Address
from meshcut.storage.kinds import bucket_url
from meshcut.storage.permissions import make_own_directory

MESHCUT = (sys.executable, "-P", "-m", "meshcut.cli")
"""The command line that runs this installation of Meshcut."""
COORDINATORS = 2
"""How many of the first machines run `meshcut train`."""
MACHINES_PER_SPARE = 32
MACHINE_OVERHEAD_BYTES = 4 << 30
"""The memory to ask for beyond the workers': for the agent, the batch loader, a coordinator and the compiler."""
HAND_OVER = ("--on-sigterm", "hand-over")
"""For a launcher under which SIGTERM means that one machine is going away. Under Slurm it means that all are."""


class Roles(msgspec.Struct, frozen=True):
    """What the commands of a run's machines have in common."""

    train_arguments: tuple[str, ...]
    """The arguments of `meshcut train`, without those that say where it runs."""
    run_dir: str
    engine: str
    workers_per_machine: int

    def command(self, coordinators: Sequence[str], own_address: str | None, machine: str) -> list[str]:
        """Returns the arguments of `meshcut` for a machine, which has an address only if it is a coordinator.

        The launcher adds what only it knows: the machine's failure domain and the path of the secret.
        """
        if own_address:
            command = ["train", *self.train_arguments, "--listen", own_address, "--json"]
        else:
            ports = flag_value(self.train_arguments, "--ports")
            command = ["agent", *(["--ports", ports] if ports else [])]
        command += ["--coordinators", ",".join(coordinators), "--run-dir", self.run_dir, "--engine", self.engine]
        # A launcher brings no new machine to take a leaving one's copies, and that one's disk stays for its return.
        return [*command, "--workers", str(self.workers_per_machine), "--drain-wait", "0", "--machine", machine]


@dataclass(frozen=True)
class Submission:
    """A run that has been planned, and what it needs of a cluster."""

    run_dir: str | Path
    """An absolute path, or the URL of a bucket."""
    train_arguments: Sequence[str]
    engine: str
    workers: int
    workers_per_machine: int
    process_bytes: int
    """The plan's bound on one worker's resident memory."""
    _: KW_ONLY
    slot_bytes: int = 0
    spares: int | None = None
    """How many spare machines to ask for. By default it is one for every `MACHINES_PER_SPARE`, or part of that."""
    cpus_per_worker: int = 1
    uses_gpus: bool = False
    """Whether each worker needs a GPU."""
    warning_s: int = 120
    """How long a machine gets between SIGTERM and its end, in which the run commits."""
    copies: int = 1
    """How many machines must keep each shard."""
    failure_domain: str | None = None
    """How each machine's failure domain is found: a word that its shell expands, or a label of Kubernetes' nodes."""
    code: SubmittedCode = field(default_factory=SubmittedCode, repr=False)
    """The copy of the project that was planned."""
    run_id: str = ""
    """The run that its machines are to continue, once that is known."""

    @property
    def roles(self) -> Roles:
        """The commands of its machines."""
        return Roles(tuple(self.train_arguments), str(self.run_dir), self.engine, self.workers_per_machine)

    @property
    def machines(self) -> int:
        """How many machines the mesh and the copies of its shards need."""
        return max(math.ceil(self.workers / self.workers_per_machine), self.copies)

    @property
    def fewest_machines(self) -> int:
        """How many machines it can train on, which is fewer if it has --min-workers."""
        given = flag_value(self.train_arguments, "--min-workers") or "all"
        workers = self.workers if given == "all" else int(given)
        return max(math.ceil(workers / self.workers_per_machine), self.copies)

    @property
    def spare_machines(self) -> int:
        """How many idle machines to ask for besides."""
        if self.spares is not None:
            return self.spares
        return 0 if self.workers <= self.workers_per_machine else math.ceil(self.machines / MACHINES_PER_SPARE)

    @property
    def machine_bytes(self) -> int:
        """The memory that each machine needs."""
        # A run can do without slots, so a request does not grow by much for them, which might leave it unmet.
        slot_bytes = self.slot_bytes if self.slot_bytes <= self.process_bytes // 4 else 0
        return self.workers_per_machine * (self.process_bytes + slot_bytes) + MACHINE_OVERHEAD_BYTES

    @property
    def machine_cpus(self) -> int:
        """The cores that each machine needs."""
        return self.workers_per_machine * self.cpus_per_worker


class Progress(msgspec.Struct, frozen=True):
    """The furthest step that a `meshcut train` has reported, and the last commit."""

    step: int = 0
    committed_step: int = 0


class Report(msgspec.Struct, frozen=True):
    """How a machine's command ended. The exit code of srun or ssh cannot tell that from their own failures."""

    exit_code: int | None = None
    """It is None if the machine has gone without a report."""
    was_stopped: bool = False
    result: str = ""
    """The JSON with which `meshcut train` ended."""
    progress: Progress = msgspec.field(default_factory=Progress)
    free_address: str = ""
    """Where a coordinator could listen, if it has failed and another process has its port."""
    is_cancelled: bool = False
    """Whether the user has asked for the job to end once it has committed."""

    @property
    def has_ended_well(self) -> bool:
        """Whether it was told that the run is over, and so is no loss, however long the others take to exit."""
        return self.exit_code == 0 and not self.was_stopped

    @property
    def is_diagnosis(self) -> bool:
        """Whether Meshcut itself has reported a failure."""
        return self.exit_code in (1, 2, 3) and not self.was_stopped

    def __str__(self) -> str:
        if self.was_stopped or self.exit_code == 128 + signal.SIGTERM:
            return "was stopped"
        if self.exit_code is None:
            return "was lost"
        return f"was killed by signal {-self.exit_code}" if self.exit_code < 0 else f"ended with {self.exit_code}"


def job_name(run_dir: str | Path) -> str:
    """Returns a job name that is unique to the run, so that a scheduler never runs two of its jobs at once."""
    place = bucket_url(run_dir) or os.path.realpath(run_dir)
    name = re.sub(r"[^\w.-]", "_", os.path.basename(place))
    return f"meshcut-{name}-{hashlib.blake2b(os.fsencode(place), digest_size=3).hexdigest()}"


def make_run_directory(path: str | Path) -> None:
    """Creates a run's directory on the machine that submits it, or raises BadInput."""
    try:
        make_own_directory(path)
    except OSError as error:
        raise BadInput(f"Cannot create {path}: {error.strerror}. Choose another --run-dir.") from None


def parser_for(description: str) -> argparse.ArgumentParser:
    """Returns a parser of the flags by which a batch script or a manifest, which users may edit, passes `Roles` on."""
    parser = argparse.ArgumentParser(description=f"{description} `meshcut submit` writes the call.")
    for flag, kind in {"--workers": int, "--run-dir": str, "--secret-file": Path, "--engine": str}.items():
        parser.add_argument(flag, type=kind, required=True)
    parser.add_argument("train", nargs="+", help="arguments of `meshcut train`")
    return parser


def flag_value(arguments: Sequence[str], flag: str) -> str | None:
    """Returns the value that a flag has among a command's arguments."""
    parser = argparse.ArgumentParser(prog="meshcut train", add_help=False, allow_abbrev=False)
    parser.add_argument(flag, dest="value")
    value: str | None = parser.parse_known_args(arguments)[0].value
    return value


def etcd_named_by(train_arguments: Sequence[str], run_dir: str | Path, secret_file: Path | None) -> Etcd | None:
    """Returns the etcd that the arguments name, if any."""
    endpoints, name, tls = (flag_value(train_arguments, flag) for flag in ("--etcd", "--etcd-name", "--etcd-tls"))
    if not endpoints:
        return None
    return Etcd.of_flags(endpoints, name or default_etcd_name(run_dir), Path(tls) if tls else None, secret_file)


def storage_choices(train_arguments: Sequence[str]) -> dict[str, int]:
    """Returns what the arguments say of `Policy.copies` and `Policy.survive`. The trial refuses bad values."""
    given = {name: flag_value(train_arguments, f"--{name}") for name in ("copies", "survive")}
    return {name: int(text) for name, text in given.items() if text and text.isdecimal()}


def coordinators_for(train_arguments: Sequence[str]) -> int:
    """Returns how many machines run `meshcut train`. A run goes back to an earlier commit without a standby."""
    return COORDINATORS if flag_value(train_arguments, "--from-step") is None else 1


def is_listening(address: str) -> bool:
    """Returns whether something accepts connections at HOST:PORT, as `meshcut train` does from its start."""
    with contextlib.suppress(OSError), socket.create_connection(Address.parse(address), timeout=3):
        return True
    return False


def say(text: str) -> None:
    """Writes a line to standard error. A full disk or a lost connection must not end the process."""
    with contextlib.suppress(OSError):
        print(f"meshcut: {text}\n", end="", file=sys.stderr, flush=True)
