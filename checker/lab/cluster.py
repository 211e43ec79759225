"""A running job on the lab's machines, as its operator sees it: through commands and events."""

import math
import os
import random
import secrets
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from checker import processes
from checker.lab import network, shim
from checker.lab.disks import Disk
from checker.lab.machines import Machine
from checker.lab.store import RUN_URL, Store
from checker.lab.wrong_bits import WrongBits
from checker.record import Line, Log
from checker.recorder import Command, Recorder, record_export
from checker.system import System, Workload
from checker.witness import Witness

CONTROL_PORTS, DATA_PORTS, ETCD_PORTS = range(7000, 7001), range(9000, 9100), range(2379, 2380)
PATIENCE_S = 120.0
SHRINK_AFTER_S = 2.0
ENDLESS = 10**9
NO_PROCESS = 2**31 - 1


class Stuck(Exception):
    """What the driver waited for never came."""


@dataclass(frozen=True)
class Layout:
    machines: int = 1
    spares: int = 0
    local_disks: bool = False
    disk_bytes: int = 256 * 2**20
    job: str = "light"
    """Its name in schedule.py."""
    stall_limit_s: float | None = None
    """None leaves Meshcut's default."""
    mtu: int = 1500
    coordinators: int = 2
    racks: str = ""
    """A letter for each machine's failure domain. Such a run is no rehearsal, and keeps all its commits for good."""
    bucket: bool = False
    """Whether the run is in a bucket. A machine's disk then holds only its temporary files."""
    is_audited: bool = False
    """Whether every step is repeated, and workers can be made to compute wrongly."""
    min_workers: int | None = None
    """The size down to which the run may shrink."""


@dataclass(frozen=True)
class Worker:
    rank: int
    machine: Machine
    pid: int


class Cluster:
    def __init__(self, system: System, workload: Workload, layout: Layout, scratch: Path, out: Path, seed: str):
        self.system, self.workload, self.layout = system, workload, layout
        self.random = random.Random(seed)
        self.log = Log(out / "record.jsonl")
        self.steps = ENDLESS
        self.under_fault = False
        self.swapping_disks = threading.Lock()
        self.scratch, self._out = scratch, out
        self._environment = {**system.environment(), "LD_PRELOAD": str(shim.build(scratch))}
        if layout.racks:
            del self._environment["MESHCUT_REHEARSAL"]
        self.wrong_bits = WrongBits(scratch / "wrong-bits")
        if layout.is_audited:
            self._environment |= self.wrong_bits.environment(self._environment.get("PYTHONPATH"))
        self._secret = scratch / "secret"
        self._secret.touch(0o600)
        self._secret.write_text(secrets.token_hex(32))
        self.witness = Witness(self.log, self._secret.read_text())
        network.become_router()
        shared = None if layout.local_disks or layout.bucket else Disk(scratch / "shared", layout.disk_bytes)
        self.machines = [self._machine(f"m{n}", 1 + n, shared) for n in range(layout.machines + layout.spares)]
        self.coordinators = self.machines[: layout.coordinators]
        self.etcd = [self._machine(f"e{n}", 101 + n, None) for n in range(3 * layout.local_disks)]
        self.recorder = Recorder(self.log, list({machine.run_dir for machine in self.machines}))
        self.store = Store(scratch / "store", self.machines) if layout.bucket else None
        if self.store:
            os.environ.update(self.store.environment)
            self._environment |= self.store.environment
            self.recorder.temporary_folders = [disk.path for disk in self.disks]

    def start(self, machine: Machine, *flags: str) -> None:
        if not machine.is_up:
            machine.command = self.launch(machine, *flags)

    def launch(self, machine: Machine, *flags: str) -> Command:
        argv = [*self.system.command, *self._arguments(machine), *flags]
        temporary = {"TMPDIR": str(machine.disk.path)} if self.store else {}
        return machine.start(argv, self.log, self._out, self._environment | temporary)

    def start_what_is_down(self) -> None:
        for machine in (*self.etcd, *self.machines):
            self.start(machine)

    def export(self, step: int | None = None) -> None:
        """Exports the latest commit, or one that the run's --keep must still hold."""
        if self.layout.local_disks:
            (run_dir := self.scratch / "reader").mkdir(exist_ok=True)
            flags = [*self._etcd_flags(), f"--secret-file={self._secret}"]
        else:
            run_dir, flags = RUN_URL if self.store else self.machines[0].run_dir, []
        flags += [] if step is None else ["--step", str(step)]
        command = [*self.system.command, "export", str(run_dir)]
        record_export(self.log, lambda path: [*command, str(path), *flags], env=self.system.environment())

    def mark(self) -> int:
        """A place in the stream of events. Their order of arrival holds whatever the machines' clocks do."""
        self.recorder.read_events()
        return len(self.recorder.events)

    def events(self, name: str, since: int = 0) -> list[Line]:
        return [event for event in self.recorder.events[since:] if event["event"] == name]

    def wait(self, condition: Callable[[], object], seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not condition() and time.monotonic() < deadline:
            time.sleep(0.02)
        return bool(condition())

    def await_commits(self, count: int) -> None:
        since = self.mark()
        self.wait(lambda: len(self.events("commit", since)) >= count or not self._trains(), PATIENCE_S)
        if len(self.events("commit", since)) < count:
            raise Stuck("a commit")

    def workers(self) -> list[Worker]:
        """Those that hold a rank, and are neither dead nor stopped."""
        self.mark()
        latest = {event["rank"]: event for event in self.events("worker_started")}
        holders = [Worker(rank, self._named(event["host"]), event["pid"]) for rank, event in sorted(latest.items())]
        holders = [worker for worker in holders if worker.machine.has_process(worker.pid)]
        return [worker for worker in holders if worker.rank < self.mesh_size and processes.is_running(worker.pid)]

    @property
    def mesh_size(self) -> float:
        """That of the last resize, if there has been one."""
        return next((math.prod(event["mesh"].values()) for event in reversed(self.events("resized"))), math.inf)

    @property
    def is_shrunk(self) -> bool:
        return self.mesh_size < self.layout.machines * self.workload.workers_per_machine

    def await_mesh(self, *, shrunk: bool) -> None:
        if not self.wait(lambda: self.is_shrunk == shrunk, 3 * PATIENCE_S):  # A probation may take five minutes.
            raise Stuck("the run to shrink" if shrunk else "the run to grow")

    def leader(self) -> Machine:
        self.mark()
        return self._named(max(self.events("leading"), key=lambda event: event["generation"])["host"])

    def rack_of(self, machine: Machine) -> str:
        return self.layout.racks[self.machines.index(machine)]

    def pid_of(self, role: str, machine: Machine) -> int:
        """NO_PROCESS if there has been none, or if it has ended."""
        started = reversed(self.events(f"{role}_started"))
        pid = next((event["pid"] for event in started if event["host"] == machine.name), NO_PROCESS)
        return pid if machine.has_process(pid) else NO_PROCESS

    def has(self, role: str, machine: Machine) -> bool:
        return processes.is_running(self.pid_of(role, machine))

    @property
    def disks(self) -> list[Disk]:
        return list(dict.fromkeys(machine.disk for machine in self.machines))

    def _trains(self) -> bool:
        return any(machine.is_up for machine in self.coordinators)

    def _named(self, name: str) -> Machine:
        return next(machine for machine in self.machines if machine.name == name)

    def _machine(self, name: str, number: int, disk: Disk | None) -> Machine:
        directory = self.scratch / name
        return Machine(name, number, directory, disk or Disk(directory, self.layout.disk_bytes), self.layout.mtu)

    def _arguments(self, machine: Machine) -> list[str]:
        if machine in self.etcd:
            members = _addresses(self.etcd, ETCD_PORTS)
            flags = [f"--members={members}", f"--me={_addresses([machine], ETCD_PORTS)}"]
            return ["etcd", str(machine.run_dir), *flags, f"--secret-file={self._secret}"]
        run_dir = RUN_URL if self.store else machine.run_dir
        common = [f"--run-dir={run_dir}", f"--machine={machine.name}", f"--engine={self.system.engine}"]
        train = ["train", *self.workload.arguments(), *self.system.train_flags(self.workload), "--json"]
        train += [f"--steps={self.steps}", f"--commit-every={self.workload.commit_every}"]
        if self.layout.stall_limit_s:
            train.append(f"--stall-limit={self.layout.stall_limit_s}")
        if self.layout.is_audited:
            mended = self.machines if self.steps < ENDLESS else []  # The last steps have no spares.
            train += ["--audit=1", f"--readmit={','.join(each.name for each in mended)}"]
        if self.layout.min_workers:
            wait_s = SHRINK_AFTER_S if self.steps == ENDLESS else PATIENCE_S  # No machine may miss the last steps.
            train += [f"--min-workers={self.layout.min_workers}", f"--shrink-after={wait_s}"]
        if self.layout.racks:
            common.append(f"--failure-domain={self.rack_of(machine)}")
            train.append(f"--keep-every={self.workload.commit_every}")
        if len(self.machines) == 1:
            return [*train, *common]
        common += [f"--coordinators={_addresses(self.coordinators, CONTROL_PORTS)}", f"--secret-file={self._secret}"]
        common.append(f"--ports={DATA_PORTS[0]}-{DATA_PORTS[-1]}")
        if machine in self.coordinators:
            return [*train, *common, f"--listen={_addresses([machine], CONTROL_PORTS)}", *self._etcd_flags()]
        return ["agent", *common, f"--workers={self.workload.workers_per_machine}"]

    def _etcd_flags(self) -> list[str]:
        urls = ",".join(f"https://{_addresses([member], ETCD_PORTS)}" for member in self.etcd)
        return [f"--etcd={urls}", "--etcd-name=checked"] if self.etcd else []


def _addresses(machines: list[Machine], ports: range) -> str:
    return ",".join(f"{machine.address}:{ports[0]}" for machine in machines)
