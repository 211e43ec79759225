"""The simulated cluster: its machines, their commands, and the user who restarts commands that have ended."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

import msgspec

from meshcut import commits
from meshcut.commits.log import entries
from meshcut.commits.log.files import FileLog, last_entry
from meshcut.runtime.config import ADMISSION
from meshcut.runtime.history.events import encode_event
from meshcut.runtime.history.known_lines import key_of
from meshcut.runtime.protocol import CoordinatorConfig, Timing
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.leaving import LEFT_UNSAFE
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.calls import NO_LAST_STEP
from meshcut.runtime.protocol.coordinator.config import ExpectedLinks
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.protocol.repeats import DEFAULT_SHARE
from tests.commits.support import Node, run_of
from tests.simulation import arithmetic
from tests.simulation.agent import AgentProcess
from tests.simulation.caller import CallerProcess
from tests.simulation.children import WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.kernel import Clock, Kernel, Process
from tests.simulation.network import Network
from tests.simulation.oracle import Oracle, Violation
from tests.simulation.storage import RUN_DIR, CompactedEtcd, SimulatedDisk, SimulatedEtcd

RERUN_AFTER_S = 1.0


@dataclass(frozen=True)
class Setup:
    """The shape of a simulated cluster and its job, and the durations of what they do."""

    ranks: int = 4
    hosts: int = 2
    slots: int = 2
    num_coordinators: int = 1
    coordinators_have_workers: bool = False
    copies: int | None = None
    """How many machines keep each shard on local disks, with the log in etcd. None means a shared file system."""
    last_step: int = 1000
    commit_every: int | None = 10
    keep: int | str | None = 2
    keep_every: int | None = None
    stops_on_nan: bool = True
    audit: float = DEFAULT_SHARE
    survives_abort: bool = True
    step_s: float = 0.05
    slowness: float = 1.0
    """The factor by which the first host's steps take longer."""
    load_s: float = 0.05
    restart_s: float = 0.3
    tick_s: float = 0.1
    latency_s: float = 0.0005
    disk_s: float = 0.002
    drift: float = 0.0
    """The greatest relative error in the rate of a machine's clock."""
    stall_limit_s: float = m.STALL_LIMIT_S
    step_deadline_s: float = m.STEP_DEADLINE_S
    racks: str = ""
    """A letter for each host's failure domain. By default each host is one."""
    drain_s: float = 0.0
    """The agents' --drain-wait. Unless a machine is to be replaced, a user who stops its agent starts it again."""
    links: ExpectedLinks | None = None
    periods: tuple[int, ...] = ()
    """The state has one more leaf for each of these, which changes only once in that many steps."""
    shard_bytes: int = 0
    """How large the coordinators take a shard to be."""
    compacts: bool = False
    is_metered: bool = False
    """Whether the coordinators' work takes time, as work.py counts it."""
    has_caller: bool = False
    thinks_s: float = 0.0
    """How long that caller sometimes takes between its requests."""
    fill_s: float | None = None
    """How long a worker takes to fill a slot, or None for a job with no room for slots."""
    slot_count: int = 2
    copy_s: float | None = None
    """How long a copy of a machine's slots takes to reach another, or None if there is no room for copies."""
    copy_cost: tuple[float, float] = (0.0, 0.0)
    idle_cores: float = 0.0
    compile_s: float = 0.0
    """How long a command takes over each new shape. With 0, all batches have the same."""
    attended: bool = True
    """Whether a user starts again each command that ends early, and stops watching at the last commit."""


class Machine:
    """A simulated machine, with a clock, a disk, and an agent or a coordinator or both."""

    def __init__(self, world: "World", name: str, slots: int, index: int | None, rack: str = "") -> None:
        self.world, self.name, self.slots, self.coordinator_index = world, name, slots, index
        self.disk = world.shared_disk or SimulatedDisk(world)
        self.failure_domain = rack or name
        self.directory = name
        """The identifier that its agent reports for the run directory."""
        self.agent: AgentProcess | None = None
        self.coordinator: CoordinatorProcess | None = None
        self.generation_at_start: int | None = None
        """The log's generation when its `meshcut train` started, while one runs. That restarts a dead coordinator."""
        self.outages = 0
        self.pauses = 0
        self.disk_stalls = 0
        """While set, this machine's writes do not return. Other machines that share the disk are not affected."""
        self.slowness = world.setup.slowness if name == "host0" else 1.0
        """The factor by which its workers' steps take longer."""
        self.stolen = 0.0
        """The share of its cores' time that it reports as stolen."""
        self.disk_errors = 0
        """While set, this machine's writes fail. Other machines that share the disk are not affected."""
        self.write_s = self.send_s = 0.0
        """How long a worker here takes to write a shard, and the machine to send one, with bytes moving all along."""
        self.cannot_load = False
        """While set, a child that starts on this machine cannot load the program."""
        self.blocked_stage: str | None = None
        """What never ends when workers start on this machine: "fetch", "fork" or "load"."""
        self.stuck_batch: int | None = None
        """The step whose batch does not return on this machine, for as long as this is set."""
        self.has_data = True
        """If this is False, every batch raises an error on this machine."""
        self.crashing_batch: int | None = None
        """The step whose batch kills the process that makes it."""
        self.corpus = 0
        """The hash of this machine's corpus."""
        self.wrong_batches: dict[int, int] = {}
        """For some steps, how many more times this machine is to make another batch than the others."""
        self.flips: Callable[[str, int, int], int] = lambda where, rank, step: 0
        """Returns the bits that a worker gets wrong in a "message", "result", "memory", "snapshot" or "self-test"."""
        self._set_clock()

    def batch_hashes(self, step: int) -> BatchHashes:
        is_wrong = self.wrong_batches.get(step, 0) > 0
        if is_wrong:
            self.wrong_batches[step] -= 1
        return BatchHashes({(("corpus", ""), 0): self.corpus, (("batch", "x"), 0): 2 * step + is_wrong})

    @property
    def powered(self) -> bool:
        return not self.outages

    @property
    def processes(self) -> list[Process]:
        found = [self.coordinator, self.agent, *(self.agent.children.values() if self.agent else ())]
        return [process for process in found if process and process.alive]

    def open_shards(self) -> commits.Shards:
        return commits.Shards(RUN_DIR, self.disk)

    def start(self) -> None:
        """Starts whatever should be running and is not, as the command's supervisor or the user would."""
        if self.outages or self.pauses:
            return
        world = self.world
        if self.coordinator_index == 0 and world.setup.has_caller and not (world.caller and world.caller.alive):
            world.caller = CallerProcess(self)
        if self.coordinator_index is not None and not (self.coordinator and self.coordinator.alive):
            if self.generation_at_start is None:
                self.generation_at_start = world.oracle.generation
            self.coordinator = self.world.coordinator_type(self, self.coordinator_index)
        if self.slots and not (self.agent and self.agent.alive):
            self.agent = AgentProcess(self)

    def start_soon(self, delay_s: float | None = None) -> None:
        self.world.operator.later(delay_s or self.world.setup.restart_s, self.start)

    def power_off(self) -> None:
        self.outages, self.generation_at_start = self.outages + 1, None
        if self.world.caller and self.coordinator_index == 0:
            self.world.caller.kill()
        for process in self.processes:
            process.kill()
        self._set_clock()

    def power_on(self) -> None:
        self.outages -= 1
        self.start()

    def _set_clock(self) -> None:
        random, drift = self.world.random, self.world.setup.drift
        self.clock = Clock(self.world.kernel, random.uniform(0, 1e6), 1 + random.uniform(-drift, drift))


class World:
    """One simulated run."""

    PROGRAM = "program"
    run_dir = RUN_DIR
    timing = Timing()
    worker_type, oracle_type, coordinator_type = WorkerProcess, Oracle, CoordinatorProcess

    def __init__(self, setup: Setup, seed: int = 0) -> None:
        self.setup, self.random = setup, Random(seed)
        self.kernel = Kernel()
        self.operator = Process(Clock(self.kernel))
        """The process that runs whatever no fault can stop."""
        self.pids = itertools.count(1)
        self.network = Network(self.random, setup.latency_s)
        self.data_plane = arithmetic.DataPlane(setup.ranks)
        self.schema = arithmetic.schema(setup.ranks, setup.periods)
        self.oracle = self.oracle_type(self)
        self.caller: CallerProcess | None = None
        self.last_leader: Machine | None = None
        self.leader_died_at: dict[Machine, float] = {}
        self.history: list[dict] = []
        self._commit_keys: set[int] = set()
        self.outcomes: list[m.Outcome] = []
        self.excuses: set[str] = set()
        """Phrases of the errors with which the documents allow a command to end, given the faults so far."""
        self.on_event: Callable[[str], None] | None = None
        self.nan_changes: dict[tuple[int, int], m.NanChanges] = {}
        """What workers report of the state's NaNs, by step and rank."""
        self.may_overrun = True
        """Whether workers say that the step has an operation whose time is hard to predict."""
        self.raises_at: int | None = None
        self.refuses_memory_at: int | None = None
        self.proposal_at: int | None = None
        """The entry in which the command of the coordinators that start from now on proposed a rollback."""
        self.spoiled_hosts: set[Machine] = set()
        self.spoiled_coordinators: set[Machine] = set()
        """The machines whose workers, and those whose coordinator, a lasting fault may have made useless."""
        self.slots_spoiled = False
        self.writes = 0
        self.trap: tuple[int, Callable[[Process], bool]] | None = None
        """A write's number, and the fault that strikes just before that write."""
        self.etcd = (CompactedEtcd if setup.compacts else SimulatedEtcd)(self)
        self.shared_disk = None if setup.copies else SimulatedDisk(self)
        self.machines = {machine.name: machine for machine in self._machines()}
        self.coordinator_hosts = [
            machine for machine in self.machines.values() if machine.coordinator_index is not None
        ]
        self.disks = [self.shared_disk] if self.shared_disk else [machine.disk for machine in self.machines.values()]
        log = self.open_log()
        log.begin_generation(ADMISSION)
        log.record_run(self.run_record())
        self.disks[0].restart(lambda: True)
        for machine in self.machines.values():
            machine.start_soon(self.random.uniform(0.001, 0.1) if setup.attended else 0.001)

    def __enter__(self) -> "World":
        return self

    def __exit__(self, *_) -> None:
        self.kernel.close()

    def _machines(self) -> list[Machine]:
        setup = self.setup
        sharing = min(setup.num_coordinators, setup.hosts) if setup.coordinators_have_workers else 0
        racks = dict(enumerate(setup.racks))
        hosts = [
            Machine(self, f"host{n}", setup.slots, n if n < sharing else None, racks.get(n, ""))
            for n in range(setup.hosts)
        ]
        return hosts + [
            Machine(self, f"coordinator{index}", 0, index) for index in range(sharing, setup.num_coordinators)
        ]

    def coordinator_config(self, index: int) -> CoordinatorConfig:
        setup = self.setup
        return CoordinatorConfig(
            program=self.PROGRAM,
            rank_order=tuple(range(setup.ranks)),
            last_step=NO_LAST_STEP if setup.has_caller else setup.last_step,
            has_caller=setup.has_caller,
            commit_every=setup.commit_every,
            copies=setup.copies,
            index=index,
            num_coordinators=setup.num_coordinators,
            timing=self.timing,
            stall_limit_s=setup.stall_limit_s,
            stops_on_nan=setup.stops_on_nan,
            links=setup.links,
            shard_bytes=setup.shard_bytes,
            machine=self.coordinator_hosts[index].name,
            log_length_at_start=self.log_length,
            generation_at_start=self.coordinator_hosts[index].generation_at_start or 0,
        )

    def function_of(self, step: int) -> str:
        """Returns the name of the function that takes a step's batch. Three shapes recur, and others are new."""
        return f"step//{step if step % 25 == 0 else step % 3}" if self.setup.compile_s and step % 4 == 1 else "step"

    def program_of(self, index: int) -> tuple[str, int]:
        """Returns the id and the last step of the program that a coordinator hands out."""
        return self.PROGRAM, self.setup.last_step

    def run_record(self) -> commits.Run:
        """Returns the record that a command which started now would write, with the policy of its flags."""
        config = self.coordinator_config(0)
        policy = Policy(
            commit_every=config.commit_every,
            keep=self.setup.keep,
            keep_every=self.setup.keep_every,
            on_nan="stop" if config.stops_on_nan else "continue",
            stall_limit_s=config.stall_limit_s,
            longest_operation_s=config.longest_operation_s,
            copies=config.copies or 1,
            audit=self.setup.audit,
            min_workers=config.min_workers,
            shrink_after_s=config.shrink_after_s,
            lifted_bars=config.lifted_bars,
        )
        invocation = commits.Invocation(msgspec.structs.asdict(policy), {}, "")
        return msgspec.structs.replace(run_of(self.schema), invocation=invocation)

    def backend(self) -> entries.EntryStore:
        return FileLog(RUN_DIR / "log", self.shared_disk) if self.shared_disk else self.etcd

    @property
    def log_length(self) -> int:
        """Looking takes no time, and syncs nothing."""
        if self.shared_disk:
            return last_entry(lambda folder: self.shared_disk.names(RUN_DIR / "log" / folder)) + 1
        return max(self.etcd.entries, default=-1) + 1

    def open_log(self) -> commits.CommitLog:
        return commits.CommitLog(self.backend())

    def run(self, seconds: float) -> None:
        """Advances simulated time by this much, or until the last step is reported as committed."""
        self.kernel.run_until(self.kernel.now + seconds)

    def events(self, name: str) -> list[dict]:
        return [event for event in self.history if event["event"] == name]

    def running_workers(self) -> list[WorkerProcess]:
        agents = [machine.agent for machine in self.machines.values() if machine.agent]
        return [worker for agent in agents for worker in agent.workers if worker.generation]

    # What the processes report.

    def record(self, event: str, fields: dict) -> None:
        if event == "commit":
            self.oracle.committed(fields["step"], fields["digest"])
            if (key := key_of(encode_event(event, fields))) in self._commit_keys:
                return  # As an EventWriter does.
            self._commit_keys.add(key)
            fields = fields | {"run": ""}  # The seed does not decide it.
        self.history.append({"time": self.kernel.now, "event": event, **fields})
        if event in ("resume", "step"):
            self.oracle.reported(event, fields["step"])
        if event == "abort":
            self.oracle.aborted(fields["generation"], fields["rank"])
        elif event == "corruption":
            self.oracle.blamed(fields["rank"], fields["host"])
        elif event == "left" and not fields["keep_disk"]:
            self.oracle.left(self.machines[fields["host"]])
        if self.on_event:
            self.on_event(event)

    def concluded(self, coordinator: CoordinatorProcess, outcome: m.Outcome) -> None:
        self.outcomes.append(outcome)
        coordinator.machine.generation_at_start = None
        if self.caller:
            self.caller.kill()
        self.record("concluded", {"host": coordinator.machine.name, "outcome": outcome})
        if not self.setup.attended:
            return
        if outcome.committed_step == self.setup.last_step and not outcome.error:
            self.oracle.finished(outcome)
            self.kernel.stopped = True
            return
        if not any(excuse in (outcome.error or "stopped") for excuse in self.excuses):
            raise Violation("progress", f"the run ended early: {outcome.error}")
        if outcome.committed_step is not None:
            self.oracle.committed(outcome.committed_step, outcome.state_digest)
        coordinator.machine.start_soon(RERUN_AFTER_S)

    def agent_quit(self, agent: AgentProcess, quit: s.Quit) -> None:
        is_left_unsafe = LEFT_UNSAFE in (quit.error or "") and self.events("save_failed")
        if quit.error and not agent.machine.cannot_load and not is_left_unsafe:
            raise Violation("progress", f"an agent gave up: {quit.error}")
        machine = agent.machine
        said = [event for event in self.events("left") if event["host"] == machine.name]
        if agent.is_being_replaced and not (said and said[-1]["keep_disk"]):
            machine.disk.root = Node({})
        self.record("agent_quit", {"host": agent.machine.name, "exit_code": quit.exit_code})
        if self.setup.attended:
            agent.machine.start_soon(RERUN_AFTER_S)
