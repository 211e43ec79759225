"""One machine's part in a run on hundreds, with local disks, two copies, a standby coordinator and faults.

Start the same command on every machine, with any launcher, each with its own --me. Do that once without --faults, and
once with them. Then collect every machine's --out, and give those folders to report.py.

    python benchmarks/large_run/machine.py --hosts hosts.txt --me 0 --machines 512 --secret-file secret \\
        --scratch /scratch --out results --faults worker kill pause cut rack leader

To time a start without the planning, first run it with --plan-only on the first two hosts, which fills their caches.

The first two hosts coordinate, and the next three run etcd. Then come the working machines, and the rest are spares,
of which the faults need a rack's worth and two more. The scripts do not talk to each other: a machine that has
something to do at some step reads the run's commit log. Silencing a machine needs root and `ip`.

Without --hosts it plays every machine on this one. Nothing is silenced then, so a cut is only a pause.
"""

import argparse
import contextlib
import datetime
import gzip
import hashlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

import psutil

if TYPE_CHECKING:
    from meshcut.commits import CommitLog

COORDINATORS, ETCD_MEMBERS, FIRST_AGENT = range(2), range(2, 5), 5
FAULTS = ("worker", "kill", "pause", "cut", "rack", "leader")
OUTAGE_S = 15.0
CANDIDATES = 3
"""A fault strikes the first of this many machines that has ranks, since a slow one may have given way to a spare."""
STRIKE_AFTER_S = 2.0
"""By then all the candidates have read the same commit."""
POLL_S = 0.3
SAMPLE_EVERY_S = 10.0
JOB = Path(__file__).resolve().with_name("job.py")
LOG_LINE = re.compile(
    r"(\d\d:\d\d:\d\d\.\d+) \d+ meshcut\S+ (?:The agent|A worker|Worker \d+) (\D+?)"
    r"(?: (?:in )?generation (\d+))?(?: \d+)?\."
)


class Machine:
    """Runs one machine's command, strikes it when its turn comes, and notes what it has done and measured."""

    def __init__(self, args: argparse.Namespace, me: int) -> None:
        self.args, self.me, self.name = args, me, f"m{me}"
        self.folder, self.out = (place.resolve() / args.name / self.name for place in (args.scratch, args.out))
        self.folder.mkdir(mode=0o700, parents=True)
        self.out.mkdir(parents=True)
        self.etcd = ",".join(f"https://{self.address(member)}" for member in ETCD_MEMBERS)
        self.exported_step = args.gap * (len(FAULTS) + 2)
        self.last_step = self.exported_step + args.gap
        self.ends_at = time.monotonic() + args.limit_s

    def address(self, host: int) -> str:
        return f"{socket.gethostbyname(self.args.hosts[host])}:{self.args.port + 2 * host}"

    def note(self, event: str, **fields: object) -> None:
        with (self.out / "notes.jsonl").open("a") as notes:
            notes.write(json.dumps({"time": time.time(), "event": event, "host": self.name, **fields}) + "\n")

    def start(self, *words: object) -> psutil.Popen:
        line = [sys.executable, "-m", "meshcut.cli", *words, "--secret-file", self.args.secret_file.resolve()]
        with (self.out / "output.txt").open("ab") as output:
            environment = os.environ | {"MESHCUT_LOG_LEVEL": "INFO"}
            return psutil.Popen(list(map(str, line)), cwd=self.folder, stdout=output, stderr=output, env=environment)

    def command(self) -> list[object]:
        args = self.args
        if self.me in ETCD_MEMBERS:
            members = ",".join(map(self.address, ETCD_MEMBERS))
            return ["etcd", "etcd", "--new", "--members", members, "--me", self.address(self.me)]
        coordinators = ",".join(map(self.address, COORDINATORS))
        common = ["--run-dir", "run", "--machine", self.name, "--coordinators", coordinators, "--engine", args.engine]
        if self.me in COORDINATORS:
            steps = ["--steps", self.last_step, "--commit-every", args.commit_every, "--keep-every", self.exported_step]
            place = ["--workers", 0, "--listen", self.address(self.me), "--etcd", self.etcd, "--etcd-name", args.name]
            return ["train", JOB, *mesh_flags(args), *steps, *place, *common, "--json"]
        ports = [] if args.is_rehearsal else ["--ports", f"{args.port + 20}-{args.port + 99}"]
        is_doubled = 0 < FIRST_AGENT + args.machines - self.me <= args.doubled
        workers = args.workers * (2 if is_doubled else 1)
        return ["agent", "--workers", workers, "--failure-domain", f"rack{self.rack}", *ports, *common]

    @property
    def rack(self) -> int:
        return (self.me - FIRST_AGENT) // self.args.rack

    def run(self) -> None:
        if self.me >= FIRST_AGENT + self.args.machines:
            self.await_commit(1, poll_s=10 * POLL_S)  # Spares come late, so that it is known who works at first.
        time.sleep(max(self.args.start_at - time.time(), 0))
        self.note("launched", faults=self.args.faults, steps=self.last_step)
        self.process = self.start(*self.command())
        threading.Thread(target=self.keep_sampling, daemon=True).start()
        try:
            for turn, fault in enumerate(self.args.faults):
                if self.me in (candidates := self.candidates(fault, turn)) and self.process.poll() is None:
                    self.strike(fault, candidates, self.await_commit(self.args.gap * (turn + 2)))
            if self.me == ETCD_MEMBERS[0]:
                self.export()
            if self.me in ETCD_MEMBERS:
                self.await_commit(self.last_step, poll_s=10 * POLL_S)
                time.sleep(OUTAGE_S)
            else:
                self.note("exited", exit_code=self.process.wait(max(self.ends_at - time.monotonic(), 0)))
        finally:
            self.signal_all(signal.SIGKILL)
            if (history := self.folder / "run" / "events.jsonl").exists():
                with history.open("rb") as lines, gzip.open(self.out / "events.jsonl.gz", "wb") as copy:
                    shutil.copyfileobj(lines, copy)
            self.note_phases()
            self.note("done")

    def note_phases(self) -> None:
        """Turns what the agent and its workers have logged into notes. The log has only the time of day."""
        now = datetime.datetime.now()
        for clock, phase, generation in LOG_LINE.findall((self.out / "output.txt").read_text(errors="replace")):
            at = datetime.datetime.combine(now, datetime.time.fromisoformat(clock))
            self.note(phase, time=at.timestamp() - 86400 * (at > now), generation=int(generation or 0))

    def await_commit(self, step: int, poll_s: float = POLL_S) -> "CommitLog":
        from meshcut import commits  # Most machines never need it, and have one core on which to start.
        from meshcut.errors import MeshcutError

        etcd, log = commits.Etcd.of(self.etcd.split(","), self.args.name, self.args.secret_file), None
        problem = None
        while time.monotonic() < self.ends_at:
            try:
                log = log or commits.open_log(self.folder / "reader", etcd)
                log.refresh()
                if (latest := log.retained.latest) and latest.step >= step:
                    return log
            except MeshcutError as error:
                problem = error
            time.sleep(poll_s if log and log.retained.latest else max(poll_s, 2.0))
        raise TimeoutError(f"Step {step} was not committed in {self.args.limit_s:g} s. The last error: {problem}")

    def candidates(self, fault: str, turn: int) -> range:
        """Returns the machines that a fault may strike. The rack is the one with rank 0, which saves the scalars."""
        if fault == "leader":
            return COORDINATORS
        if fault == "rack":
            return range(FIRST_AGENT, FIRST_AGENT + self.args.rack)
        return range(FIRST_AGENT + self.args.rack + turn, FIRST_AGENT + self.args.machines, len(FAULTS))[:CANDIDATES]

    def strike(self, fault: str, candidates: range, log: "CommitLog") -> None:
        ranks = {machine.name: machine.ranks for machine in log.last_placement.machines}
        if fault == "leader":
            is_victim = log.leader.partition(":")[0] == self.name
        else:
            is_victim = fault == "rack" or self.me == next((each for each in candidates if f"m{each}" in ranks), None)
        if not is_victim:
            return
        time.sleep(STRIKE_AFTER_S)
        if fault == "worker":
            events = map(json.loads, (self.folder / "run" / "events.jsonl").read_text().splitlines())
            worker = [event for event in events if event["event"] == "worker_started"][-1]
            self.note("struck", fault=fault, excused=[worker["rank"]])
            return os.kill(worker["pid"], signal.SIGKILL)
        is_paused = fault == "pause" or (fault == "cut" and self.args.is_rehearsal)
        self.note("struck", fault=fault, excused=ranks.get(self.name, ()) if is_paused or fault != "cut" else ())
        with self.silenced() if fault in ("cut", "rack", "leader") else contextlib.nullcontext():
            if is_paused or fault != "cut":
                self.signal_all(signal.SIGSTOP if is_paused else signal.SIGKILL)
            time.sleep(OUTAGE_S)
        self.signal_all(signal.SIGCONT)

    @contextlib.contextmanager
    def silenced(self) -> Iterator[None]:
        """Drops all that this machine sends to the others, so that no peer learns of its end from a reset."""
        own = socket.gethostbyname(self.args.hosts[self.me])
        addresses = set(map(socket.gethostbyname, self.args.hosts)) - {own}

        def route(verb: str) -> None:
            lines = "".join(f"route {verb} blackhole {address}\n" for address in addresses)
            if lines:
                subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

        route("add")
        try:
            yield
        finally:
            route("del")

    def processes(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            return [self.process, *self.process.children(recursive=True)]
        return []

    def signal_all(self, number: int) -> None:
        for process in self.processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def export(self) -> None:
        self.await_commit(self.exported_step, poll_s=3 * POLL_S)
        began_at, file = time.monotonic(), self.folder / "state.safetensors"
        (self.folder / "reader").mkdir(exist_ok=True)
        log = "--etcd", self.etcd, "--etcd-name", self.args.name
        if self.start("export", "reader", file, "--step", self.exported_step, *log).wait() == 0:
            self.note(
                "exported", seconds=time.monotonic() - began_at, hash=hashlib.sha256(file.read_bytes()).hexdigest()
            )

    def keep_sampling(self) -> None:
        """Notes what the command's processes use, and the round trip to a machine that this one may never have met."""
        while not time.sleep(SAMPLE_EVERY_S * random.uniform(0.5, 1.5)) and (processes := self.processes()):
            with contextlib.suppress(psutil.Error):
                self.note(
                    "sampled",
                    cpu_s=sum(sum(each.cpu_times()[:2]) for each in processes),
                    megabytes=round(sum(each.memory_full_info().pss for each in processes) / 1e6),
                    files=max(each.num_fds() for each in processes),
                    round_trips_s=[self.round_trip_s(host) for host in [random.choice(self.args.hosts)] * 2],
                )

    def round_trip_s(self, host: str) -> float:
        """Times the refusal of a connection, at a port of this run's on which nothing listens."""
        began_at = time.monotonic()
        with contextlib.suppress(OSError):
            socket.create_connection((host, self.args.port + 19), timeout=SAMPLE_EVERY_S).close()
        return round(time.monotonic() - began_at, 5)


def mesh_flags(args: argparse.Namespace) -> list[str]:
    sizes = f"data={args.machines + args.doubled},model={args.workers}"
    return ["--mesh", sizes, "--workers-per-machine", str(args.workers)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--hosts", type=lambda path: Path(path).read_text().split(), help="a file with each machine's name")
    add("--me", type=int, help="this machine's place among the hosts")
    add("--machines", type=int, required=True, help="how many work")
    add("--workers", type=int, default=8, help="on each machine")
    add("--doubled", type=int, default=0, help="the last so many that work have twice the workers")
    add("--rack", type=int, default=16, help="machines in a failure domain")
    add("--engine", default="native")
    add("--faults", nargs="*", choices=FAULTS, default=[])
    add("--gap", type=int, default=40, help="steps between faults; a run has nine times as many")
    add("--commit-every", type=int, default=10)
    add("--name", help="of this run, which must be new; by default `calm` or `faults`")
    add("--secret-file", type=Path, required=True, help="the same secret on every machine")
    add("--scratch", type=Path, required=True, help="a directory on this machine's own disk")
    add("--out", type=Path, required=True, help="where this machine leaves its events and measurements")
    add("--port", type=int, default=8200, help="this and the next 99")
    add("--limit-s", type=float, default=1500.0, help="everything is ended after this long")
    add("--start-at", type=float, default=0.0, help="a Unix time, so that a slow launcher does not count")
    add("--plan-only", action="store_true", help="fill this machine's cache of plans, and exit")
    args = parser.parse_args()
    if args.plan_only:
        line = [sys.executable, "-m", "meshcut.cli", "plan", str(JOB), *mesh_flags(args), "--engine", args.engine]
        sys.exit(subprocess.call(line, stdout=subprocess.DEVNULL))
    args.name, args.is_rehearsal = args.name or ("faults" if args.faults else "calm"), args.hosts is None
    if args.machines < max(2 * args.rack, args.rack + len(FAULTS)):
        parser.error("The machines must fill two racks, and one rack with six more. Lower --rack.")
    needed = FIRST_AGENT + args.machines + (args.rack + 2 if args.faults else 0)
    if args.is_rehearsal:
        os.environ["MESHCUT_REHEARSAL"], args.hosts = "1", ["127.0.0.1"] * needed
        with ThreadPoolExecutor(needed) as threads:
            list(threads.map(lambda me: Machine(args, me).run(), range(needed)))
    elif args.me is None or len(args.hosts) < needed:
        parser.error(f"--hosts needs --me, and at least {needed} names.")
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        Machine(args, args.me).run()


if __name__ == "__main__":
    main()
