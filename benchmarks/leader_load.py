"""The leader's load and its delays with hundreds of machines, on one host.

    python benchmarks/leader_load.py --machines 512

`meshcut train` and `meshcut etcd` are the real commands, with local disks and two copies. The agents are those of
light_agents.py, so this measures the control plane alone: nothing is loaded, computed, restored or copied. The command
and etcd share the first core that this script may use, and the agents get the others.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil
from light_agents import Shape, host_agents, partial_digest
from runs import MESHCUT, WrongAnswer

from meshcut import rpc
from meshcut.commits.shards import digest
from meshcut.runtime.history.events import EventTail, decode_events
from meshcut.system.processes import allow_many_files

LEADER_HOST = "127.0.0.2"
"""Agents reach it from 127.0.0.1, so the leader looks after their connections as it does those of other machines."""
PATIENCE_S = 90.0
JOB = """
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh):
    init = lambda key: {"w": jnp.zeros((mesh["data"], 8), jnp.int32)}
    return meshcut.Job(mesh, init, np.int32, lambda s, x: ({"w": s["w"] * 3 + x}, {}), {"w": P("data")})
"""


class Fleet:
    """The processes that host the light agents, one for each core."""

    def __init__(self, stack: contextlib.ExitStack, shape: Shape, cores: list[int]) -> None:
        self._pipes, self._measurements = [], []
        self.machines = 0
        for core in cores:
            ours, theirs = multiprocessing.Pipe()
            process = multiprocessing.Process(target=host_agents, args=(shape, theirs))
            process.start()
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [core])
            self._pipes.append(ours)

    def tell(self, order: str, number: int) -> None:
        self._pipes[number % len(self._pipes)].send((order, f"m{number}"))

    def add(self) -> None:
        self.tell("start", self.machines)
        self.machines += 1

    def measured(self, kind: str, since: float) -> list[tuple[float, float]]:
        """Returns the time and the value of each measurement of one kind."""
        for pipe in self._pipes:
            pipe.send(("collect", None))
            self._measurements += pipe.recv()
        return [(at, value) for at, found, value in self._measurements if found == kind and at >= since]

    def longest_waits(self, since: float) -> dict[str, float]:
        """Returns the longest time from a status to its answer's sending, and to its arrival at a busy fleet."""
        waits = {kind: [wait for _, wait in self.measured(kind, since)] for kind in ("answered", "received")}
        return {f"{kind}_s": max(seconds, default=0.0) for kind, seconds in waits.items()}


class History:
    """The leader's events."""

    def __init__(self, run_dir: Path) -> None:
        self._tail, self._events = EventTail(run_dir), []

    def of(self, kind: str, since: float = 0.0) -> list[dict]:
        self._events += decode_events(self._tail.read())
        return [event for event in self._events if event["event"] == kind and event["time"] >= since]

    def next(self, kind: str, since: float) -> dict:
        return wait_for(lambda: self.of(kind, since), f"a `{kind}` event")[0]

    @property
    def leader(self) -> psutil.Process:
        return psutil.Process(self.of("coordinator_started")[-1]["pid"])


def wait_for(condition: Callable[[], list], what: str) -> list:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        if time.monotonic() > deadline:
            raise WrongAnswer(f"{what} has not come in {PATIENCE_S:g} s")
        time.sleep(0.2)
    return found


def free_address(host: str) -> rpc.Address:
    """Returns an address whose port is free, as is the next one up, which etcd uses too."""
    for port in range(20000 + os.getpid() % 5000 * 2, 32000, 2):
        with contextlib.suppress(OSError), socket.create_server((host, port)), socket.create_server((host, port + 1)):
            return rpc.Address(host, port)
    raise OSError("There is no free port.")


@contextlib.contextmanager
def command(folder: Path, core: int, *arguments: object) -> Iterator[None]:
    environment = os.environ | {"MESHCUT_REHEARSAL": "1", "XDG_CACHE_HOME": str(folder / "cache")}
    line = ["taskset", "-c", str(core), MESHCUT, *map(str, arguments), "--secret-file", "secret"]
    with subprocess.Popen(line, cwd=folder, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            for each in [*psutil.Process(process.pid).children(recursive=True), process]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    each.kill()


def start(fleet: Fleet, history: History, machines: int) -> dict[str, float]:
    """Starts all the agents at once, and a spare. The row lasts until the first commit, which dials each of them."""
    history.next("leading", 0)
    began_at = time.time()
    for _ in range(machines + 1):
        fleet.add()
    ended_at = history.next("step", began_at)["time"]
    stepping_at = max(at for at, _ in fleet.measured("stepping", began_at) if at < ended_at)
    history.next("commit", began_at)
    connected_at = max(at for at, _ in fleet.measured("connected", began_at) if at < ended_at)
    times = {"first_step_begins_s": stepping_at - began_at, "all_connected_s": connected_at - began_at}
    return times | fleet.longest_waits(began_at)


def run_steadily(fleet: Fleet, history: History, seconds: float) -> dict[str, float]:
    began_at, leader = time.time(), history.leader
    cores = leader.cpu_percent(seconds) / 100
    if history.of("abort", began_at):
        raise WrongAnswer(f"the run aborted with no fault: {history.of('abort', began_at)[0]['reason']}")
    counts = {f"{kind}s": len(history.of(kind, began_at)) for kind in ("step", "commit")}
    return {"cores": cores, "megabytes": leader.memory_info().rss / 1e6} | counts | fleet.longest_waits(began_at)


def recover(fleet: Fleet, history: History, strike: Callable[[], None], survivors: int) -> dict[str, float]:
    """Causes a fault, and times the last abort, and from then the last machine's start of its next step."""
    history.next("commit", time.time())
    struck_at = time.time()
    strike()
    resume = history.next("resume", struck_at)
    history.next("commit", resume["time"])
    aborts = history.of("abort", struck_at)
    if len(aborts) != survivors or len({abort["rank"] for abort in aborts}) != survivors:
        raise WrongAnswer(f"{len(aborts)} aborts were reported for {survivors} workers")
    aborted_at, ended_at = max(abort["time"] for abort in aborts), history.next("step", resume["time"])["time"]
    stepping_at = max(at for at, _ in fleet.measured("stepping", aborted_at) if at < ended_at)
    joined_at = [at for at, _ in fleet.measured("joined", aborted_at) if at < ended_at]
    times = {"abort_s": aborted_at - struck_at, "abort_to_step_s": stepping_at - aborted_at}
    times |= {"first_join_s": min(joined_at) - aborted_at, "last_join_s": max(joined_at) - aborted_at}
    return times | fleet.longest_waits(struck_at)


def check_commits(history: History, ranks: int) -> None:
    for commit in history.of("commit"):
        total = digest.combine(partial_digest(rank, commit["step"]) for rank in range(ranks))
        if commit["digest"] != digest.to_text(total):
            raise WrongAnswer(f"the commit of step {commit['step']} does not hold every rank's part of that step")


def measure(options: argparse.Namespace, folder: Path) -> Iterator[tuple[str, dict[str, float]]]:
    """Yields each row's name and figures."""
    (folder / "job.py").write_text(JOB)
    secret, (first_core, *cores) = rpc.Secret.read_or_create(folder / "secret"), sorted(os.sched_getaffinity(0))
    etcd, leader, ranks = free_address(rpc.LOOPBACK), free_address(LEADER_HOST), options.machines * options.slots
    mesh = "--mesh", f"data={ranks}", "--workers-per-machine", options.slots, "--workers", 0
    run = "--steps", 10**6, "--commit-every", options.commit_every, "--run-dir", "run", "--listen", leader
    with contextlib.ExitStack() as stack:
        fleet = Fleet(
            stack, Shape(leader, secret, options.machines, options.slots, options.step_s), cores or [first_core]
        )
        stack.enter_context(command(folder, first_core, "etcd", "etcd", "--new", "--members", etcd))
        stack.enter_context(command(folder, first_core, "train", "job.py", *mesh, *run, "--etcd", etcd))
        history = History(folder / "run")
        yield "start", start(fleet, history, options.machines)
        yield "steady", run_steadily(fleet, history, options.seconds)
        for fault in options.faults:
            if fault == "leader":
                yield fault, recover(fleet, history, lambda: history.leader.send_signal(signal.SIGKILL), ranks)
                continue
            victim = int(history.of("worker_started")[-1]["host"][1:])
            yield fault, recover(fleet, history, lambda: fleet.tell(fault, victim), ranks - options.slots)  # noqa: B023
            fleet.add()
        check_commits(history, ranks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=512)
    parser.add_argument("--slots", type=int, default=8, help="ranks on each machine")
    parser.add_argument("--step-s", type=float, default=1.0)
    parser.add_argument("--commit-every", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=30.0, help="the length of the steady row")
    faults = ["kill", "pause", "leader"]
    parser.add_argument("--faults", nargs="*", choices=faults, default=faults)
    parser.add_argument("--json", type=Path, help="also write the rows to this file")
    options, rows = parser.parse_args(), {}
    allow_many_files()
    with tempfile.TemporaryDirectory() as folder:
        try:
            for name, figures in measure(options, Path(folder)):
                rows[name] = figures
                print(f"{name:7}", *(f"{key} {value:.3g}" for key, value in figures.items()), sep="  ", flush=True)
        except WrongAnswer as error:
            sys.exit(f"Failed: {error}.")
    if options.json:
        options.json.write_text(json.dumps(rows, indent=1))


if __name__ == "__main__":
    main()
