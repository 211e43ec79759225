"""The two arguments of `train`: what to train (`Training`), and this machine's part in it (`Cluster`)."""

import contextlib
import functools
import hashlib
import os
import socket
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from msgspec import UNSET, UnsetType

from meshcut.backends.registry import check_engine
from meshcut.commits import Checkpoint, Etcd, Run, Storage, storage_of
from meshcut.data.answers import parse_answers
from meshcut.errors import BadInput, require_utf8
from meshcut.hardware.target import Target
from meshcut.job.hashes import DataRecord
from meshcut.job.jax_settings import callers_settings
from meshcut.job.weights import Patterns, Renamings, Sources, Weights, parse_sources
from meshcut.project.code import JobCode
from meshcut.project.entering import is_copied, real_path
from meshcut.rpc import Address
from meshcut.runtime.config import JobSource
from meshcut.runtime.history.timeline import Tracing
from meshcut.runtime.protocol.findings import Inspection
from meshcut.runtime.protocol.messages import Timing
from meshcut.sharding import Mesh
from meshcut.storage import kinds as storage
from meshcut.support.plain_numbers import convert_fields

if TYPE_CHECKING:
    from meshcut.compiler import Compiled
    from meshcut.job import Job

CHANGES = ("program", "seed", "numerics", "engine", "mesh", "plan", "data", "state")
"""The changes that `--allow-change` can let a resume make."""
ON_NAN = ("stop", "continue")
ON_SIGTERM = ("stop", "hand-over")
SPARE_PORTS = 4
"""A machine needs this many more ports than workers: for its standby worker, for the service that copies shards between
machines, and for paused workers that still hold theirs."""


def _as_it_is(code: JobCode) -> JobCode:
    return code


class Origin(NamedTuple):
    """A commit of another run, at which a new one is to begin. That run is only read."""

    run_dir: str
    step: int | None = None
    """By default, its latest commit."""
    is_fork: bool = True
    """A fork may differ from its parent, and first commits the state. Otherwise the job must match, as in a resume."""
    held: Checkpoint | None = None
    """The commit, if the caller keeps it from being collected. A run that is training may have retired it since."""

    @staticmethod
    def parse(given: str | Path) -> "Origin":
        """Parses "DIR" or "DIR@STEP". The name of a directory that exists is never split."""
        run_dir, _, step = (text := os.fspath(given)).rpartition("@")
        return Origin(run_dir, int(step)) if run_dir and step.isdecimal() and not os.path.exists(text) else Origin(text)


@dataclass(frozen=True)
class Training:
    """A request to train. A field that is left UNSET keeps the value that the run had, or else takes its default."""

    job: "str | Path | Job"
    """The path of a Python file with `build(mesh, **settings)`. On one machine it may be the job itself."""
    mesh: Mapping[str, int]
    steps: int
    """The step to train up to, counting those that are committed already."""
    run_dir: str | Path
    settings: Mapping[str, str] = field(default_factory=dict)
    seed: int = 0
    engine: str = "native"
    # It tests a GPU run's plan, checks and recovery without a GPU, and has no speed to measure. It is off because CPUs
    # are far slower, and GPUs cannot resume its bits. Turn it on to rehearse a job (journal/gpu-workers.md).
    stand_in: bool = False
    """Whether CPUs stand in for the target's accelerators, to rehearse a run where there are none."""
    compiler_options: Mapping[str, Any] = field(default_factory=dict)
    """Keyword arguments for `compiler.Options`, such as the memory cap, the target, or a plan to replay."""
    commit_every: int | UnsetType | None = UNSET
    """The steps between commits. None, the default, chooses the interval from the measured cost of saving."""
    keep: int | Literal["auto"] | UnsetType | None = UNSET
    """How many commits to keep, or None for all. "auto", the default, keeps 2, and up to 4 older ones."""
    # It shows how the model does on other data while it trains. It is off because each evaluation holds up the steps,
    # for a time that only the job decides. Set it if the job has an evaluation (journal/evaluation.md).
    eval_every: int | UnsetType | None = UNSET
    """The steps between calls of the job's `evaluate`. With None, the default, it is never called."""
    # "continue" lets a run go on through a NaN. It is off because such a run usually learns
    # nothing more, yet exits with 0. Turn it on if the job makes NaNs on purpose (journal/nans.md).
    on_nan: str | UnsetType = UNSET
    """What to do when the state gains a NaN: "stop", the default, or "continue"."""
    init_from: Sources | UnsetType = UNSET
    """Weights that replace what `init` makes, for the leaves that they name: a path, a `Weights`, or several."""
    rename: Renamings = ()
    """Regular expressions and their replacements, for the names in those weights."""
    # It loads weights that have more arrays than the model. It is empty by default because
    # a misnamed array would leave its leaf random. Name the arrays that you mean to drop (journal/initial-weights.md).
    ignore_weights: Patterns = ()
    """Regular expressions for the names of the arrays there that are not to be loaded."""
    from_step: int | None = None
    """A commit to go back to, giving up all later ones. 0 starts afresh."""
    # It lets a run go on after a deliberate edit. It is empty by default because an
    # accidental change would then go unnoticed. Name only what you have changed on purpose (journal/switches.md).
    allow_changes: frozenset[str] = frozenset()
    """The members of CHANGES that may differ from what the run has recorded."""
    place: Mapping[str, str | int] | tuple[str, ...] = ()
    """Where the sources that have changed go on, by name: "keep", "start" or the number of an example."""
    replayed_data: DataRecord | None = None
    """For a replay, what the next commit records of the data, since the run may have gone on from another place."""
    drop_leaves: Patterns = ()
    """Regular expressions for the commit's leaves that a change of state may drop, although it adds others."""
    # A timeline shows which worker or collective holds up a step. It is off because its size grows with the workers and
    # their collectives; its cost in time was not measured. Turn it on when steps are slower than predicted
    # (journal/cluster.md has a use of it).
    tracing: Tracing | None = None
    """Which steps to record a timeline of, and what to do with it."""
    vet_code: Callable[[JobCode], JobCode] = _as_it_is
    """Is given the copy of the job's project before anything is written, and may refuse it."""
    step_deadline_s: float | UnsetType = UNSET
    """A step that keeps a worker busy for longer counts as a fault."""
    stall_limit_s: float | UnsetType = UNSET
    """A machine that is stuck on its disk or on a batch for longer hands its ranks to a spare."""
    # Raising it lets a single GPU operation of over 6.5 s finish. It is off because a hang beside one is then found
    # later than the promised 10 s. Raise it only if an abort names it (journal/gpu-workers.md).
    longest_operation_s: float | UnsetType = UNSET
    """On a GPU, a single operation that takes longer counts as a hang. Raising it delays the abort after a real one."""
    # It keeps milestones to evaluate or go back to. It is off because each takes a whole
    # state's room for good. Set it if you will need those steps later (journal/older-commits.md).
    keep_every: int | UnsetType | None = UNSET
    """Every step that is a multiple of this is committed, and kept for good. With None, the default, none is."""
    audit: float | UnsetType = UNSET
    """The share of the steps that are run twice, to find a machine that computes wrongly. By default 0.01."""
    # It wins back a machine. It is empty by default because that machine has given wrong
    # bits. Name one once it has been repaired (journal/repeats.md).
    readmit: frozenset[str] = frozenset()
    """The names of machines that were barred for that, and have been mended."""
    origin: Origin | None = None
    """Where the run begins, if not at the job's `init`. The run remembers it."""
    caller_port: int | None = None
    """The port at which this process gives orders, if it drives the run (see driven.py)."""
    # It keeps a run going that has used up its spares. It is off because the bits then depend on when machines were
    # lost. Set it if a replacement may take longer than you can wait (journal/resizing.md).
    min_workers: int | UnsetType | None = UNSET
    """The smallest mesh that the run may go on with while it lacks machines. With None, the default, it waits."""
    shrink_after_s: float | UnsetType = UNSET
    """How long it waits for them first."""
    # It reproduces the bits of a run that has shrunk. It is off because the run then uses the smaller meshes even with
    # every machine at hand. Set it to repeat such a run (journal/resizing.md).
    meshes_from: str | Path | None = None
    """Another run, whose changes of mesh this one makes at the same steps and with the same plans."""
    commits_on_signal: bool = True
    """Whether Ctrl-C or SIGTERM waits for a commit. A temporary scratch run has no use for one."""
    uses_slots: bool = True
    """Whether a recovery may go on from slots. `meshcut doctor` needs one that reads a commit and repeats steps."""
    like: Run | None = None
    """A run whose plan and numerics a new one takes, although it begins at none of that run's commits."""
    inspect: Callable[["Compiled"], tuple["Compiled", Inspection]] | None = None
    """Makes the last step an inspection, and adds the functions that it needs (see inspecting/)."""

    @property
    def job_file(self) -> str | None:
        """The absolute path of the job's file, or None if the job was given as an object."""
        return os.path.abspath(self.job) if isinstance(self.job, str | os.PathLike) else None

    @property
    def job_source(self) -> JobSource:
        """What another process needs in order to build the job."""
        accelerator = self.compiler_options.get("target", Target()).accelerator
        path, sizes = self.job_file or "", Mesh.of(self.mesh).sizes
        return JobSource(
            path,
            dict(self.settings),
            sizes,
            accelerator=accelerator,
            jax_settings=callers_settings,
        )

    @property
    def weights(self) -> tuple[Weights, ...] | UnsetType:
        """The sources of weights that the request gives."""
        sources = parse_sources(None if self.init_from is UNSET else self.init_from, self.rename, self.ignore_weights)
        return UNSET if self.init_from is UNSET else sources

    @functools.cached_property
    def request_hash(self) -> str:
        """A hash of everything that can make a resume differ from its run, and is known before the job is built."""
        text = b""
        with contextlib.suppress(OSError):  # Building the job reports it.
            if self.job_file and (is_copied(self.job_file) or os.path.isfile(self.job_file)):
                text = Path(real_path(self.job_file)).read_bytes()
        job = text, sorted(self.settings.items()), self.seed, self.weights, self.eval_every, self.origin
        plan = Mesh.of(self.mesh).axes, self.engine, self.stand_in, sorted(self.compiler_options.items())
        return hashlib.blake2b(repr((job, plan)).encode(), digest_size=8).hexdigest()

    def _check_min_workers(self, fewest: int, workers: int) -> None:
        if fewest > workers:
            raise BadInput(f"--min-workers is {fewest}, and the whole mesh has {workers}. Give at most that many.")
        if fewest < workers and self.meshes_from:
            raise BadInput("--meshes-from fixes the mesh of every step, so the run cannot shrink. Drop --min-workers.")
        if fewest < workers and not self.job_file:
            raise BadInput("A job that exists only here runs on one machine, and cannot shrink. Put it in a file.")

    def __post_init__(self) -> None:
        convert_fields(self)
        for name, setting in self.settings.items():
            if type(setting) is not str:
                raise BadInput(
                    f"The setting `{name}` is {setting!r}. A run records its settings as --set gives them. "
                    "Give a plain string, and convert it in build()."
                )
        storage.bucket_url(self.run_dir)  # It refuses any other URL.
        require_utf8(storage.locate(self.run_dir), *self.settings, *self.settings.values())
        if self.job_file:
            require_utf8(self.job_file, os.path.realpath(self.job_file))
        least = {"steps": 0, "commit_every": 1, "keep": 1, "keep_every": 1, "eval_every": 1, "from_step": 0}
        for name, minimum in (least | {"min_workers": 1}).items():
            if (value := getattr(self, name)) in (None, UNSET) or (name, value) == ("keep", "auto"):
                continue
            if value < minimum:
                raise BadInput(f"--{name.replace('_', '-')} is {value}. It must be at least {minimum}.")
            if value > (most := sys.maxsize if name == "keep" else 2**64 - 1):
                raise BadInput(f"--{name.replace('_', '-')} is {value}. It must be at most {most}.")
        for name in ("allow_changes", "readmit"):
            names = given.split(",") if isinstance(given := getattr(self, name), str) else given or ()
            object.__setattr__(self, name, frozenset(filter(None, names)))
        object.__setattr__(self, "place", parse_answers(self.place or ()))
        if not -(2**63) <= self.seed < 2**63:
            raise BadInput(f"--seed is {self.seed}. It must fit in 64 bits.")
        if self.step_deadline_s is not UNSET and not self.step_deadline_s > 0:
            raise BadInput(f"--step-deadline is {self.step_deadline_s:g}. Give it in seconds, above 0.")
        if self.stall_limit_s is not UNSET and not self.stall_limit_s > 0:
            raise BadInput(f"--stall-limit is {self.stall_limit_s:g}. Give it in seconds, above 0.")
        if self.shrink_after_s is not UNSET and not 0 <= self.shrink_after_s < float("inf"):
            raise BadInput(f"--shrink-after is {self.shrink_after_s:g}. Give it in seconds, 0 or more.")
        if isinstance(self.min_workers, int):
            self._check_min_workers(self.min_workers, Mesh.of(self.mesh).size)
        least_s = Timing().deadlock_s
        if self.longest_operation_s is not UNSET and not self.longest_operation_s >= least_s:
            raise BadInput(f"--longest-operation is {self.longest_operation_s:g}. Give at least {least_s:g} seconds.")
        if self.audit is not UNSET and not (self.audit == 0 or sys.float_info.min <= self.audit <= 1):
            raise BadInput(f"--audit is {self.audit:g}. Give the share of the steps to repeat, from 0 to 1.")
        if self.on_nan not in (UNSET, *ON_NAN):
            raise BadInput(f"--on-nan is {self.on_nan!r}. Choose among: {', '.join(ON_NAN)}.")
        if unknown := sorted(self.allow_changes - set(CHANGES)):
            raise BadInput(f"--allow-change does not know {unknown[0]!r}. Choose among: {', '.join(CHANGES)}.")


@dataclass(frozen=True)
class Cluster:
    """This machine's part in a run. With the defaults, all of the run is on this machine, on loopback."""

    listen: Address = field(default_factory=Address)
    """The address at which this machine's coordinator listens for agents. It may be given as "HOST:PORT"."""
    coordinators: tuple[Address, ...] = ()
    """The addresses of all coordinators, in the same order on every machine. By default there is only this one."""
    secret_file: str | Path | None = None
    """The file with the secret that authenticates the run's connections. One machine can do without."""
    workers: int | None = None
    """How many workers this machine offers. By default it runs the whole mesh."""
    machine: str = field(default_factory=socket.gethostname)
    """This machine's name in events and in the commit log."""
    host: str | None = None
    """The address at which other machines reach this one."""
    ports: tuple[int, int] | None = None
    """The first and last port that workers may listen on. By default any free port will do."""
    etcd: Etcd | None = None
    """The etcd cluster that holds the commit log, if the machines share no file system."""
    has_default_etcd_name: bool = False
    """Whether the log's name was derived from the directory, so that with standbys another run could have it too."""
    copies: int | UnsetType = UNSET
    """The number of failure domains that keep each shard, with etcd. By default the run's earlier value, or else 2."""
    # With 0, a run on several machines may use storage that one loss would take. It is 1 because commits cannot be
    # replaced. Give 0 for a run that may be lost (journal/survival.md).
    survive: int | UnsetType = UNSET
    """How many failure domains a run on several machines must outlast. By default the run's value, or else 1."""
    failure_domain: str | None = None
    """With etcd, what this machine's disk fails together with, such as a rack. By default its host, if it is local."""
    drain_wait_s: float = Timing().drain_s
    """With etcd, how long this machine waits after SIGTERM for another that can take its copies."""
    rehearsal: bool = field(default_factory=storage.is_rehearsal)
    """Whether to accept storage that would not survive: a run directory in memory, or copies that share a host."""
    # "hand-over" lets a coordinator's machine be drained with no step lost. It is off because whoever stops a command
    # by hand means the run. Turn it on where a scheduler drains single machines (journal/launchers.md).
    on_sigterm: str = "stop"
    """Whether SIGTERM to a leader is to "stop" the whole run, or to "hand-over" to a standby."""

    @property
    def has_standbys(self) -> bool:
        """Whether the run has more than one coordinator."""
        return len(self.coordinators) > 1

    def local_workers(self, training: Training) -> int:
        """Returns how many workers this machine offers."""
        return Mesh.of(training.mesh).size if self.workers is None else self.workers

    def needs_other_machines(self, training: Training) -> bool:
        """Returns whether the mesh has more devices than this machine has workers."""
        return self.local_workers(training) < Mesh.of(training.mesh).size

    def storage(self, run_dir: str | Path) -> Storage:
        """Returns where the run is kept, as this machine reaches it."""
        return storage_of(run_dir, self.etcd)

    def check_storage(self, run_dir: str | Path) -> None:
        """Refuses a run directory that cannot be used, or would not keep what is committed there."""
        self.storage(run_dir).check(self.rehearsal)

    def __post_init__(self) -> None:
        convert_fields(self)
        listen, *others = (
            Address.parse(x) if isinstance(x, str) else Address(*x) for x in (self.listen, *self.coordinators)
        )
        object.__setattr__(self, "listen", listen)
        object.__setattr__(self, "coordinators", tuple(others))
        storage.refuse_url(self.secret_file or "")  # Whoever can read a bucket must not be able to join its run.
        if self.copies is not UNSET and not 1 <= self.copies <= sys.maxsize:
            raise BadInput(f"--copies is {self.copies}. It must be at least 1, and fit in 64 bits.")
        if self.survive is not UNSET and not 0 <= self.survive < sys.maxsize:
            raise BadInput(
                f"--survive is {self.survive}. Give the number of failure domains that may be lost, 0 or more."
            )
        if self.failure_domain is not None and not self.failure_domain.strip():
            raise BadInput("--failure-domain is empty. Name what this machine fails together with, such as its rack.")
        if self.on_sigterm not in ON_SIGTERM:
            raise BadInput(f"--on-sigterm is {self.on_sigterm!r}. Choose among: {', '.join(ON_SIGTERM)}.")
        if not self.drain_wait_s >= 0:
            raise BadInput(f"--drain-wait is {self.drain_wait_s:g}. Give it in seconds, 0 or more.")
        if self.workers is not None and self.workers < 0:
            raise BadInput(f"--workers is {self.workers}. It cannot be negative.")
        if self.ports and self.workers and self.ports[1] - self.ports[0] + 1 < self.workers + SPARE_PORTS:
            raise BadInput(
                f"--ports has too few for {self.workers} workers. Give {self.workers + SPARE_PORTS} or more."
            )


def check_request(training: Training, cluster: Cluster) -> None:
    """Refuses a request whose parts contradict each other, or whose run directory cannot be used."""
    is_distributed = cluster.needs_other_machines(training) or cluster.has_standbys
    check_engine(training.engine)
    cluster.check_storage(training.run_dir)
    if not cluster.etcd:
        storage.refuse_if_on_hosts(training.run_dir)
    if not cluster.has_standbys:
        cluster.storage(training.run_dir).refuse_if_live()
    if cluster.coordinators and cluster.listen not in cluster.coordinators:
        raise BadInput(f"--listen {cluster.listen} is not among --coordinators. Write it as it is there.")
    if is_distributed and not (cluster.secret_file and cluster.listen.port):
        raise BadInput("For other machines to join, give --listen HOST:PORT and --secret-file FILE.")
    if is_distributed and training.job_file is None and not training.caller_port:
        raise BadInput("Other machines cannot build a job that exists only here. Put it in a file, and name that.")
    if training.from_step is not None and cluster.has_standbys:
        raise BadInput("A standby that restarted would go back again. Use --from-step with one coordinator.")
