"""Splits the seconds that each kind of fault costs a job with 432 MB of state on each worker. It needs root and `ip`.

    python benchmarks/fault_costs.py NEW_DIR [--engine jax] [--faults kill pause cut lost leader leaderkill]
    python benchmarks/fault_costs.py DIR --report

Two coordinators, four machines of one worker and a spare are network namespaces, with the run on this machine's disk.
`kill` and `pause` strike a worker. `cut` takes a machine's link away until the run has gone on, and `lost` silences it
for good. `leader` does that to the leader's machine, and `leaderkill` kills its process.

A fault's loss is the time from the last step before it to the report of the next new step, less the mean step. The
target is one step and 1.5 s, and 5 s more for a fault that is silent. It exits with 1 if a fault has missed that.
"""

import argparse
import contextlib
import datetime
import itertools
import json
import math
import os
import random
import re
import secrets
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh, rows):
    def init(key):
        w = jnp.sin(jnp.arange(float(rows)))[:, None] * jnp.cos(jnp.arange(4000.0)) / 60
        return dict(w=w, m=jnp.zeros_like(w), v=jnp.zeros_like(w))

    def step(s, x):
        loss, g = jax.value_and_grad(lambda w: jnp.mean((jnp.tanh(x @ w.T) - 0.5) ** 2))(s["w"])
        m, v = 0.9 * s["m"] + 0.1 * g, 0.99 * s["v"] + 0.01 * g * g
        return dict(w=s["w"] - 1e-4 * m / (jnp.sqrt(v) + 1e-8), m=m, v=v), dict(loss=loss)

    batch = lambda n: np.random.default_rng(n).random((768, 4000), np.float32)
    return meshcut.Job(mesh, init, batch, step, {"w|m|v": P("data")})
"""
FAULTS = ("kill", "pause", "cut", "lost", "leader", "leaderkill")
ALLOWED_S = dict.fromkeys(FAULTS, 6.5) | {"kill": 1.5, "leaderkill": 1.5}
COORDINATORS, AGENTS = ("c0", "c1"), ("m0", "m1", "m2", "m3", "m4")
NETWORKS = {machine: f"10.78.{number}." for number, machine in enumerate((*COORDINATORS, *AGENTS), 1)}
ISOLATED = "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"
LOG_LINE = re.compile(r"(\d\d:\d\d:\d\d\.\d+) \d+ meshcut\S+ Worker \d+ (\D+?) (?:in )?generation (\d+)\.")
PHASES = ("joins", "has connected", "has its state")


def events(kind: str | None = None, since: float = 0.0) -> list[dict]:
    path = Path("run/events.jsonl")
    found = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else ())
    return sorted((e for e in found if kind in (None, e["event"]) and e["time"] > since), key=lambda e: e["time"])


def wait_for(condition: Callable[[], list], patience_s: float = 240.0) -> list:
    deadline = time.monotonic() + patience_s
    while not (found := condition()):
        if time.monotonic() > deadline:
            sys.exit("The run has not gone on.")
        time.sleep(0.2)
    return found


class Lab:
    """The machines. It runs as the first process of a private namespace, so it sees and routes for no others."""

    def __init__(self, args: argparse.Namespace) -> None:
        self._args, self._commands = args, dict[str, subprocess.Popen]()
        Path("job.py").write_text(JOB)
        Path("secret").touch(0o600)
        Path("secret").write_text(secrets.token_hex(32))
        script = ["ip link set lo up", "echo 1 > /proc/sys/net/ipv4/ip_forward"]
        for machine, network in NETWORKS.items():
            inside = f"nsenter --net={machine}.net ip"
            script += [f"touch {machine}.net", f"unshare --net={machine}.net true"]
            script += [f"ip link add to-{machine} up type veth peer name eth0 netns ./{machine}.net"]
            script += [f"ip address add {network}1/24 dev to-{machine}", f"{inside} link set lo up"]
            script += [f"{inside} link set eth0 up", f"{inside} address add {network}2/24 dev eth0"]
            script += [f"{inside} route add 10.78.0.0/16 via {network}1"]
        subprocess.run(["sh", "-ec", "\n".join(script)], check=True)
        for machine in NETWORKS:
            self.start(machine)

    def start(self, machine: str) -> None:
        addresses = ",".join(f"{NETWORKS[each]}2:7000" for each in COORDINATORS)
        common = f"--run-dir=run --machine={machine} --engine={self._args.engine} --coordinators={addresses}"
        line = f"agent --workers=1 {common}"
        if machine in COORDINATORS:
            line = f"train job.py --set=rows={self._args.rows} --mesh=data=4 --workers=0 --workers-per-machine=1"
            line += f" --steps=100000 --keep=1 --listen={NETWORKS[machine]}2:7000 {common}"
        command = ["nsenter", f"--net={machine}.net", sys.executable, "-m", "meshcut.cli", *line.split()]
        settings = {"MESHCUT_REHEARSAL": "1", "MESHCUT_LOG_LEVEL": "INFO", "JAX_PLATFORMS": "cpu"}
        with open(f"{machine}.log", "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self._commands[machine] = subprocess.Popen(
                [*command, "--secret-file=secret"], env=os.environ | settings, **streams
            )

    def signal_all(self, machine: str, number: int, word: str = "") -> None:
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (folder / "ns/net").samefile(f"{machine}.net") and word in (folder / "cmdline").read_text():
                    os.kill(int(folder.name), number)

    def blackhole(self, verb: str, machine: str) -> None:
        pairs = (pair for pair in itertools.permutations(NETWORKS, 2) if machine in pair)
        rules = "".join(f"rule {verb} from {NETWORKS[a]}2 to {NETWORKS[b]}2 blackhole\n" for a, b in pairs)
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)

    def strike(self, fault: str, rank: int) -> float:
        """Causes a fault, mends its cause once the run has got further, and returns when it struck."""
        worker = [event for event in events("worker_started") if event["rank"] == rank][-1]
        machine = events("leading")[-1]["host"] if fault.startswith("leader") else worker["host"]
        is_for_good, reached, struck_at = fault in ("lost", "leader"), events("step")[-1]["step"], time.time()
        if fault in ("kill", "pause"):
            os.kill(worker["pid"], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        if fault == "leaderkill":
            self.signal_all(machine, signal.SIGKILL, "services.coordinator")
        if is_for_good:
            self.signal_all(machine, signal.SIGSTOP)
        if is_for_good or fault == "cut":
            self.blackhole("add", machine)
        resumed_at = wait_for(lambda: events("resume", struck_at))[0]["time"]
        wait_for(lambda: [event for event in events("step", resumed_at) if event["step"] > reached + 1])
        if fault == "pause":
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker["pid"], signal.SIGKILL)
        if is_for_good:
            self.signal_all(machine, signal.SIGKILL)
            self._commands[machine].wait()
        if is_for_good or fault == "cut":
            self.blackhole("del", machine)
        if is_for_good:
            self.start(machine)
            wait_for(lambda: events("agent_started" if fault == "lost" else "coordinator_started", struck_at))
        return struck_at


def play(args: argparse.Namespace) -> None:
    """Strikes at random moments between commits, and writes the record."""
    lab, chance = Lab(args), random.Random(args.seed)
    wait_for(lambda: events("step")[3:] and events("commit"))
    record = {"calm_since": time.time(), "faults": []}
    time.sleep(args.calm_s)
    for fault in args.faults:
        time.sleep(chance.uniform(*args.gap_s))
        record["faults"].append({"kind": fault, "time": lab.strike(fault, chance.randrange(4))})
    now, logged = datetime.datetime.now(), []
    for clock, phase, generation in LOG_LINE.findall("".join(Path(f"{each}.log").read_text() for each in AGENTS)):
        at = datetime.datetime.combine(now, datetime.time.fromisoformat(clock))
        logged.append({"event": phase, "time": at.timestamp() - 86400 * (at > now), "generation": int(generation)})
    Path("record.json").write_text(json.dumps(record | {"events": events() + logged}))


def report(record: dict) -> bool:
    """Prints the table, and returns whether every fault has met its target and every repeated step had its loss."""

    def of(kind: str, since: float = 0.0, until: float = math.inf) -> list[dict]:
        return [event for event in record["events"] if event["event"] == kind and since <= event["time"] < until]

    calm = of("step", record["calm_since"], min((fault["time"] for fault in record["faults"]), default=math.inf))
    periods_s = [later["time"] - earlier["time"] for earlier, later in itertools.pairwise(calm)]
    step_s, has_passed = statistics.mean(periods_s), True
    print(f"{len(periods_s)} calm steps: mean {step_s:.3f} s, median {statistics.median(periods_s):.3f} s")
    print("fault       detect regroup connect restore  report  repeated    lost  target")
    for fault in record["faults"]:
        first_resume = of("resume", fault["time"])[0]
        last, later = of("step", until=first_resume["time"])[-1], of("step", first_resume["time"])
        resume = of("resume", until=later[0]["time"] + 1e-6)[-1]
        lost_s = next(step for step in later if step["step"] > last["step"])["time"] - last["time"] - step_s
        ends = [max(e["time"] for e in of(phase) if e["generation"] == resume["generation"]) for phase in PHASES]
        moments = [fault["time"], of("abort", fault["time"])[0]["time"], *ends, later[0]["time"] - step_s]
        parts = " ".join(f"{end - start:7.2f}" for start, end in itertools.pairwise(moments))
        target_s = step_s + ALLOWED_S[fault["kind"]]
        figures = f"{last['step'] - resume['step']:3} steps {lost_s:7.2f} {target_s:7.2f}"
        print(f"{fault['kind']:10} {parts} {figures}{'  missed' * (lost_s > target_s)}")
        has_passed &= lost_s <= target_s
    seen: dict[int, dict] = {}
    is_same = all(seen.setdefault(step["step"], step["metrics"]) == step["metrics"] for step in of("step"))
    print("`report` is what the first step took beyond the mean. Every repeated step gave the same loss:", is_same)
    return has_passed and is_same


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=lambda name: Path(name).resolve())
    parser.add_argument("--engine", default="native")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    parser.add_argument("--rows", type=int, default=36000, help="each is 12 kB of state on a worker")
    parser.add_argument("--calm-s", type=float, default=45.0)
    parser.add_argument("--gap-s", type=float, nargs=2, default=(8.0, 30.0), help="the range of time before a fault")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--report", action="store_true", help="only print the table of an earlier run")
    args = parser.parse_args()
    if os.getpid() == 1:
        os.chdir(args.out)
        return play(args)
    if not args.report:
        args.out.mkdir(mode=0o700, parents=True)
        try:
            subprocess.run([*ISOLATED, sys.executable, __file__, *sys.argv[1:]], check=True)
        finally:
            shutil.rmtree(args.out / "run", ignore_errors=True)
    sys.exit(not report(json.loads((args.out / "record.json").read_text())))


if __name__ == "__main__":
    main()
