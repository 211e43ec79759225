"""Times a job on several machines, for several builds of Meshcut in turn, before and after a machine is lost.

Start the same command on every machine, with any launcher, each with its own --me:

    python benchmarks/machines.py alpha,beta,gamma,spare --me 0 --secret-file secret --interface eth0 \
        --build old=/opt/old/bin/meshcut --build new=/opt/new/bin/meshcut --megabytes-per-s 100 45 --lose-a-machine

Every machine works out the same list of runs from its own arguments. The first leads, and tells the others only when
to go on, with one byte that has no content. It checks every answer, and prints each build's step time as a ratio to
the first build's. It needs etcd; capping links and losing a machine need root and `tc`.
"""

import argparse
import contextlib
import itertools
import json
import os
import shlex
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import runs
from link_speed import dial

MAIN_JOB = f"{Path(__file__).resolve().with_name('scaled_decoder.py')} --memory none"
OUTAGE_S = 12.0
"""The lost machine is silent for this long before its processes are killed, so that no peer is told by a reset."""


class Barrier:
    """Lets the first machine decide when all go on. It returns there only once all the others are waiting."""

    def __init__(self, hosts: list[str], me: int, port: int) -> None:
        self._leads = me == 0
        if self._leads:
            with socket.create_server(("", port), backlog=len(hosts)) as server:
                self._peers = [server.accept()[0] for _ in hosts[1:]]
        else:
            self._peers = [dial(hosts[0], port)]

    def meet(self) -> None:
        for peer in [] if self._leads else self._peers:
            peer.sendall(b".")
        if not all(peer.recv(1) for peer in self._peers):
            raise ConnectionError("Another machine has left the benchmark. See its output.")
        for peer in self._peers if self._leads else []:
            peer.sendall(b".")


def tc(*commands: str) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


@contextlib.contextmanager
def capped(interface: str, megabytes_per_s: float | None) -> Iterator[None]:
    """Caps this machine's link in both directions, behind queues of 100 ms."""
    if megabytes_per_s is None:
        yield
        return
    limit = f"root tbf rate {8 * megabytes_per_s:g}mbit burst 256kb latency 100ms"
    subprocess.run(["ip", "link", "add", "meshcut-in", "mtu", "65000", "up", "type", "ifb"], check=True)
    try:
        tc(f"qdisc add dev {interface} {limit}", f"qdisc add dev meshcut-in {limit}")
        redirect = "u32 match u32 0 0 action mirred egress redirect dev meshcut-in"
        tc(f"qdisc add dev {interface} clsact", f"filter add dev {interface} ingress {redirect}")
        yield
    finally:
        subprocess.run(["ip", "link", "del", "meshcut-in"], check=False)
        tc(f"qdisc del dev {interface} root", f"qdisc del dev {interface} clsact")


@contextlib.contextmanager
def silenced(hosts: list[str]) -> Iterator[None]:
    """Drops all that this machine sends to these hosts."""
    addresses = [socket.gethostbyname(host) for host in hosts]
    for address in addresses:
        subprocess.run(["ip", "route", "add", "blackhole", address], check=True)
    try:
        yield
    finally:
        for address in addresses:
            subprocess.run(["ip", "route", "del", "blackhole", address], check=True)


@contextlib.contextmanager
def started(command: list[str], **options) -> Iterator[subprocess.Popen]:
    """Runs a command, and in the end kills whatever is left of it."""
    environment = os.environ | {"MESHCUT_REHEARSAL": "1"}  # Every run is in a temporary folder.
    with subprocess.Popen(command, start_new_session=True, env=environment, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


class Machine:
    """One machine's part in each run. They all meet at its start, after its first step, at the loss, and at its end."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.barrier = args, Barrier(args.hosts, args.me, args.port)
        self.address = socket.gethostbyname(args.hosts[0])

    def flags(self, folder: Path) -> list[str]:
        """Returns the flags that every command takes."""
        args = self.args
        names = "--machine", f"machine{args.me}", "--failure-domain", f"machine{args.me}"
        return ["--secret-file", args.secret_file, "--run-dir", str(folder / "run"), *names]

    def worker_flags(self) -> list[str]:
        return ["--coordinators", f"{self.address}:{self.args.port + 1}", "--workers", str(self.args.workers)]

    def follow(self, build: runs.Meshcut, folder: Path) -> None:
        args = self.args
        is_spare = args.lose_a_machine and args.me == len(args.hosts) - 1
        command = [build.program, "agent", *self.flags(folder), *self.worker_flags()]
        agent = started(command, stdout=subprocess.DEVNULL)
        with contextlib.ExitStack() as running:
            self.barrier.meet()
            if not is_spare:
                running.enter_context(agent)
            self.barrier.meet()
            if is_spare:  # It comes late, so that every run begins on the same machines.
                running.enter_context(agent)
            self.barrier.meet()
            if args.lose_a_machine and args.me == 1:
                with silenced([args.hosts[0], *args.hosts[2:]]):
                    time.sleep(OUTAGE_S)
                    running.close()
            self.barrier.meet()

    @contextlib.contextmanager
    def leading(self, build: runs.Meshcut, folder: Path) -> Iterator[list[str]]:
        """Starts etcd and the other machines' agents, and yields the flags of the command that coordinates them."""
        coordinator, member = (f"{self.address}:{self.args.port + offset}" for offset in (1, 2))
        etcd = [build.program, "etcd", str(folder / "etcd"), "--new", "--members", member]
        etcd += ["--secret-file", self.args.secret_file]
        with started(etcd, stdout=subprocess.DEVNULL):
            self.barrier.meet()
            yield [*self.flags(folder), "--listen", coordinator, "--etcd", f"https://{member}"]
        self.barrier.meet()

    def calibrate(self, build: runs.Meshcut, folder: Path, links: Path) -> None:
        """Leads `meshcut calibrate`, which the other machines follow like any run."""
        sizes = ["--machines", str(len(self.args.hosts)), "--workers-per-machine", str(self.args.workers)]
        with self.leading(build, folder) as flags:
            self.barrier.meet()
            self.barrier.meet()
            subprocess.run([build.program, "calibrate", links, *sizes, *flags], check=True, stdout=sys.stderr)

    def lead(self, build: runs.Meshcut, folder: Path, job: list[str]) -> runs.Run:
        """Trains a job, which is given as its file and flags, with its mesh and target."""
        args, log, last_step = self.args, folder / "run" / "events.jsonl", self.args.steps + 1
        command = [*build.command(folder, None, last_step, faulty=False), *job, "--steps", str(last_step)]
        with self.leading(build, folder) as flags, (folder / "output").open("w") as output:
            run = runs.Run(build, submitted=time.time())
            with started([*command, *flags, *self.worker_flags()], stdout=output) as train:
                for step in (1, args.steps):
                    await_step(train, run, log, step)
                    self.barrier.meet()
                runs.watch(train, run, log, last_step, kill_every_s=None)
        if train.returncode:
            raise subprocess.CalledProcessError(train.returncode, command)
        run.summary = runs.last_json_line((folder / "output").read_text())
        runs.check_promises(run, last_step)
        return run


def measure_links(machine: Machine, build: runs.Meshcut, links: Path) -> None:
    """Takes this machine's part in `meshcut calibrate`. Only the first machine gets the file."""
    with tempfile.TemporaryDirectory(dir=machine.args.scratch, ignore_cleanup_errors=True) as folder:
        if machine.args.me:
            machine.follow(build, Path(folder))
        else:
            machine.calibrate(build, Path(folder), links)


def await_step(train: subprocess.Popen, run: runs.Run, log: Path, step: int) -> None:
    while train.poll() is None and step not in run.metrics:
        time.sleep(runs.POLL_S)
        run.events = runs.read_events(log)
        if time.time() - (run.events[-1]["time"] if run.events else run.submitted) > runs.STALL_LIMIT_S:
            raise TimeoutError(f"no event for {runs.STALL_LIMIT_S} s from {train.args}")


def measurements(run: runs.Run, steps: int, lost_a_machine: bool) -> dict:
    """Returns the times between consecutive steps, before and after the loss, and the reason for every failure."""
    lost_at = next(event["time"] for event in run.select("step") if event["step"] == steps)
    periods_s: dict[str, list[float]] = {"undisturbed": []}
    for earlier, later in itertools.pairwise(run.select("step")):
        if later["step"] == earlier["step"] + 1:
            phase = "after a loss" if lost_a_machine and later["time"] > lost_at else "undisturbed"
            periods_s.setdefault(phase, []).append(round(later["time"] - earlier["time"], 3))
    failures = [event["reason"] for event in run.select("failure")]
    if lost_a_machine and not failures:
        raise runs.WrongAnswer("the run did not notice that it lost a machine")
    return {"periods_s": periods_s, "failures": failures, "plan_hash": run.summary["plan_hash"]}


def summarize(results: list[dict], builds: list[runs.Meshcut]) -> Iterator[dict]:
    """Yields, for each speed, phase and build, the median over its runs of each run's median step."""
    for speed in dict.fromkeys(result["megabytes_per_s"] for result in results):
        for phase in results[0]["periods_s"]:
            medians_s = {build.name: [] for build in builds}
            for result in results:
                if result["megabytes_per_s"] == speed:
                    medians_s[result["build"]].append(statistics.median(result["periods_s"][phase]))
            for name, seconds in medians_s.items():
                median_s = statistics.median(seconds)
                ratio = median_s / statistics.median(medians_s[builds[0].name])
                figures = {"median_s": median_s, "best_s": min(seconds), "worst_s": max(seconds), "ratio": ratio}
                figures = {key: round(value, 3) for key, value in figures.items()}
                yield {"megabytes_per_s": speed, "phase": phase, "build": name, **figures}


def parser_of_machines(description: str) -> argparse.ArgumentParser:
    """Returns a parser of the arguments that describe the machines and their links."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("hosts", type=lambda text: text.split(","))
    add("--me", type=int, required=True, help="this machine's place among the hosts")
    add("--secret-file", required=True, help="the same secret on every machine")
    add("--workers", type=int, default=8, help="on each machine")
    add("--megabytes-per-s", type=float, nargs="+", default=[None], help="by default the links are left as they are")
    add("--interface", help="the network interface to cap")
    add("--steps", type=int, default=6, help="in each run; with a loss, before it and again after it")
    add("--port", type=int, default=8200, help="this and the next three")
    add("--scratch", help="a directory on this machine's own disk")
    add("--json", type=Path, help="where the first machine writes the figures")
    parser.set_defaults(lose_a_machine=False)
    return parser


def parse(parser: argparse.ArgumentParser) -> argparse.Namespace:
    args = parser.parse_args()
    if args.megabytes_per_s != [None] and not args.interface:
        parser.error("--megabytes-per-s needs --interface")
    return args


def main() -> None:
    parser = parser_of_machines(__doc__)
    add = parser.add_argument
    add("--build", action="append", required=True, metavar="NAME=COMMAND", help="a `meshcut` command on this machine")
    add("--job", default=MAIN_JOB, help="the job's file and flags; by default the main job, with 8 sequences a machine")
    add("--mesh", help="by default data=MACHINES,model=WORKERS")
    add("--lose-a-machine", action="store_true", help="the second host falls silent, and the last is the spare")
    add("--repeats", type=int, default=5)
    add("--calibrate", type=Path, metavar="FILE", help="the first build measures the links, and all plan for those")
    args = parse(parser)
    mesh = args.mesh or f"data={len(args.hosts) - args.lose_a_machine},model={args.workers}"
    job = [*shlex.split(args.job), "--mesh", mesh, "--workers-per-machine", str(args.workers)]
    builds = [runs.Meshcut(name=name, program=path) for name, path in (each.split("=", 1) for each in args.build)]
    job += ["--links", str(args.calibrate)] if args.calibrate else []
    machine, finished, results = Machine(args), [], []
    for speed in args.megabytes_per_s:
        with capped(args.interface, speed):
            if args.calibrate:
                measure_links(machine, builds[0], args.calibrate)
            for _, build in itertools.product(range(args.repeats), builds):
                with tempfile.TemporaryDirectory(dir=args.scratch, ignore_cleanup_errors=True) as folder:
                    if args.me:
                        machine.follow(build, Path(folder))
                        continue
                    finished.append(machine.lead(build, Path(folder), job))
                runs.check_agreement(finished)
                measured = measurements(finished[-1], args.steps, args.lose_a_machine)
                results.append({"megabytes_per_s": speed, "build": build.name, **measured})
                print(json.dumps(results[-1]), file=sys.stderr, flush=True)
    if args.me == 0:
        figures = list(summarize(results, builds))
        print(*map(json.dumps, figures), sep="\n")
        if args.json:
            args.json.write_text(json.dumps({"figures": figures, "runs": results}, indent=1) + "\n")


if __name__ == "__main__":
    main()
