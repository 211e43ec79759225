"""What the shells hand to each other: the program that the coordinator ships, and how each process is set up."""

import msgspec

from meshcut.backends.executable import Bundle
from meshcut.checkpoint import Etcd
from meshcut.rpc import LOOPBACK, Address, Secret
from meshcut.runtime.input.job_code import JobCode
from meshcut.runtime.protocol import CoordinatorConfig
from meshcut.runtime.protocol.messages import Message, Timing

ADMISSION = "meshcut train"
"""The log's leader while a command records a run, before any coordinator starts."""


class JobSource(msgspec.Struct, frozen=True):
    """Enough for a feeder to build the job. Any data that it reads must be on every machine."""

    path: str
    settings: dict[str, str]
    mesh: dict[str, int]
    served_at: Address | None = None
    """In place of a file: the process that has the job, and makes its batches."""


class Program(Message, frozen=True):
    id: str
    """Equal for coordinators of one run, even if each compiled for itself."""
    bundle: Bundle
    job: JobSource
    last_step: int
    seed_key: bytes
    """The data of `jax.random.key(seed)`."""
    step_deadline_s: float
    eval_every: int | None = None
    init_from: str | None = None
    traced_steps: tuple[int, int] | None = None
    etcd: Etcd | None = None
    """Set when machines share no file system."""
    code: JobCode | None = None
    """The job's source as it was when the command started. A job that has no file has none."""
    data_sample: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Values of `batch(0)` that every feeder must reproduce."""

    def evaluates_after(self, step: int) -> bool:
        return self.eval_every is not None and (step % self.eval_every == 0 or step == self.last_step)


class FetchProgram(Message, frozen=True):
    """Sent on a connection of its own, so that heartbeats never queue behind the answer."""


class PackedProgram(Message, frozen=True):
    data: bytes
    compressed: bool


class EventLines(Message, frozen=True):
    lines: list[bytes]


class Network(msgspec.Struct, frozen=True):
    bind: str = LOOPBACK
    advertise: str = LOOPBACK
    ports: tuple[int, int] | None = None
    """The first and the last that may be listened on. None takes any."""

    @property
    def port_range(self) -> range | None:
        return range(self.ports[0], self.ports[1] + 1) if self.ports else None


class ChildSetup(Message, frozen=True):
    """For the workers and the feeder of one agent."""

    agent: str
    secret: Secret
    engine: str
    slots: int
    network: Network = Network()
    timing: Timing = Timing()
    run_dir: str = ""
    program_path: str = ""
    batches_path: str = ""
    cores_path: str = ""
    """Where workers note which cores they are using."""
    workers_per_core: float = 1.0
    likely_job: JobSource | None = None
    """The feeder builds it while the compiler is still at work."""


class AgentSetup(msgspec.Struct, frozen=True):
    coordinators: tuple[Address, ...]
    secret: Secret
    machine: str
    slots: int
    run_dir: str
    engine: str = "native"
    host: str | None = None
    ports: tuple[int, int] | None = None
    timing: Timing = Timing()
    patience_s: float | None = None
    """Give up when no coordinator has answered for this long."""
    likely_job: JobSource | None = None


class CoordinatorSetup(msgspec.Struct, frozen=True):
    config: CoordinatorConfig
    program: bytes
    """An encoded Program. The coordinator only passes it on."""
    secret: Secret
    machine: str
    run_dir: str
    keep: int | None
    etcd: Etcd | None
    others: tuple[Address, ...]
    """The other coordinators."""
    timeline_path: str | None = None
