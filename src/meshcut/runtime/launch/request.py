"""What a user asks `train` for."""

import os
import socket
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec import UNSET, UnsetType

from meshcut.checkpoint import Etcd
from meshcut.errors import BadInput
from meshcut.rpc import Address
from meshcut.runtime.telemetry.timeline import Tracing

if TYPE_CHECKING:
    from meshcut.frontend import Job

CHANGES = ("program", "seed", "numerics", "engine", "mesh", "plan", "data")
ON_NAN = ("stop", "continue")
SPARE_PORTS = 4
"""For the standby worker, the shard copies, and paused workers that have been replaced."""


@dataclass(frozen=True)
class Training:
    """A request to train. A field that is left UNSET keeps the value that the run had, or else takes its default."""

    job: "str | Path | Job"
    """A Python file with `build(mesh, **settings)`. On one machine, the job itself will also do."""
    mesh: Mapping[str, int]
    steps: int
    """The total, not an increment."""
    run_dir: str | Path
    settings: Mapping[str, str] = field(default_factory=dict)
    seed: int = 0
    engine: str = "native"
    compiler_options: Mapping[str, Any] = field(default_factory=dict)
    """Fields of compiler.Options, such as memory, links, or a plan to replay."""
    commit_every: int | UnsetType | None = UNSET
    """None, the default, chooses the interval from the measured cost of saving."""
    keep: int | UnsetType | None = UNSET
    """How many commits to keep, by default 2. None keeps all."""
    eval_every: int | UnsetType | None = UNSET
    on_nan: str | UnsetType = UNSET
    """What to do when the state gains a NaN: "stop", the default, or "continue"."""
    init_from: str | UnsetType | None = UNSET
    """Weights that replace what `init` makes, for the leaves that they name."""
    from_step: int | None = None
    """Go back to this commit, and give up all later ones. 0 starts afresh."""
    allow_changes: frozenset[str] = frozenset()
    """Which of CHANGES may differ from what the run has recorded."""
    tracing: Tracing | None = None
    step_deadline_s: float | UnsetType = UNSET
    """A step that keeps a worker busy for longer counts as a fault."""
    stall_limit_s: float | UnsetType = UNSET
    """A machine that is stuck on its disk or on a batch for longer hands its ranks to a spare."""

    @property
    def job_file(self) -> str | None:
        return os.path.abspath(self.job) if isinstance(self.job, str | os.PathLike) else None

    def __post_init__(self) -> None:
        least = {"steps": 0, "commit_every": 1, "keep": 1, "eval_every": 1, "from_step": 0}
        for name, minimum in least.items():
            if (value := getattr(self, name)) not in (None, UNSET) and value < minimum:
                raise BadInput(f"--{name.replace('_', '-')} is {value}. It must be at least {minimum}.")
        if not -(2**63) <= self.seed < 2**63:
            raise BadInput(f"--seed is {self.seed}. It must fit in 64 bits.")
        if self.step_deadline_s is not UNSET and not self.step_deadline_s > 0:
            raise BadInput(f"--step-deadline is {self.step_deadline_s:g}. Give it in seconds, above 0.")
        if self.stall_limit_s is not UNSET and not self.stall_limit_s > 0:
            raise BadInput(f"--stall-limit is {self.stall_limit_s:g}. Give it in seconds, above 0.")
        if self.on_nan not in (UNSET, *ON_NAN):
            raise BadInput(f"--on-nan is {self.on_nan!r}. Choose among: {', '.join(ON_NAN)}.")
        if unknown := sorted(self.allow_changes - set(CHANGES)):
            raise BadInput(f"--allow-change does not know {unknown[0]!r}. Choose among: {', '.join(CHANGES)}.")


@dataclass(frozen=True)
class Cluster:
    """This machine's part in a job. The defaults run all of it here, on loopback."""

    listen: Address = field(default_factory=Address)
    """For this coordinator."""
    coordinators: tuple[Address, ...] = ()
    """All of them, in the same order on every machine. By default there is only this one."""
    secret_file: str | Path | None = None
    workers: int | None = None
    """How many this machine offers. By default the whole mesh."""
    machine: str = field(default_factory=socket.gethostname)
    host: str | None = None
    """The address at which other machines reach this one."""
    ports: tuple[int, int] | None = None
    etcd: Etcd | None = None
    """For machines that share no file system."""
    copies: int | UnsetType = UNSET
    """With etcd: how many machines keep each shard. By default as the run had it, or else 2."""

    def __post_init__(self) -> None:
        if self.copies is not UNSET and self.copies < 1:
            raise BadInput(f"--copies is {self.copies}. It must be at least 1.")
        if self.workers is not None and self.workers < 0:
            raise BadInput(f"--workers is {self.workers}. It cannot be negative.")
        if self.ports and self.workers and self.ports[1] - self.ports[0] + 1 < self.workers + SPARE_PORTS:
            raise BadInput(
                f"--ports has too few for {self.workers} workers. Give {self.workers + SPARE_PORTS} or more."
            )
