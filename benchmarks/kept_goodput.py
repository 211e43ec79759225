"""Prints the goodput that the main job keeps through 15 minutes with a fault every two, and what that projects to.

    python -m benchmarks.kept_goodput DIR

It needs root, since it uses the checker's machines: four that work and two spares, on a shared disk, with a standby
coordinator. The commit interval and the audit are the defaults. Time counts from submission, and the yardstick is the
same run's steps that met no save, repeat or fault. The checker's judge then holds the record against the promises.
"""

import argparse
import dataclasses
import itertools
import math
import statistics
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.runs import EXAMPLES

from checker import report, scenario
from checker.campaign import ISOLATED
from checker.faults.injection import Strike
from checker.judge import judge
from checker.lab.cluster import PATIENCE_S, Cluster, Layout
from checker.record import Record
from checker.system import System, Workload
from meshcut.runtime.protocol.repeats import DEFAULT_SHARE

FAULTS = ["kill-worker", "pause-machine", "partition", "drain", "kill-machine", "kill-coordinator", "pause-worker"]
AWAY_SHARE = 0.4
"""A machine stays away for this share of the time between faults, so a spare has to take over."""
MACHINES, SPARES = 4, 2

# The 18B decoder on 512 H100s. Nothing has run there, so all of these are estimates.
FAILURE_EVERY_S = 12 * 3600.0
STEP_S = 2.5
SAVE_S = 0.5
"""The pause while a worker copies its 430 MB to the host, and the processor time of writing them."""
REPEAT_EXTRA_S = 0.25
"""What a repeat takes besides the second run: four copies of that state over PCIe, and three hashes of it."""
RESTART_S = 60.0
"""What a recovery takes beyond one here: new CUDA processes, NCCL's connections, and reading a commit of 218 GB."""


@dataclasses.dataclass(frozen=True)
class Decoder(Workload):
    path = EXAMPLES / "decoder.py"


def drain(cluster: Cluster, away_s: float) -> None:
    """Sends SIGTERM to a working machine that has no coordinator."""
    machine = next(each.machine for each in cluster.workers() if each.machine not in cluster.coordinators)
    strike = Strike([machine], lasts=False)
    machine.command.process.terminate()
    machine.command.wait(PATIENCE_S)
    scenario.write_fault(cluster, "stop-command", strike)
    time.sleep(away_s)
    cluster.start(machine)


def train_under_faults(args: argparse.Namespace) -> tuple[float, list[tuple[str, float]], list[dict]]:
    """Returns the time of submission, each fault with its time, and the events."""
    per_machine = math.prod(int(axis.split("=")[1]) for axis in args.mesh.split(",")) // MACHINES
    workload = Decoder(args.mesh, per_machine, "auto", {"size": args.size}, flags=("--memory=none", "--keep=2"))
    (scratch := args.out / "lab").mkdir(parents=True)
    layout = Layout(MACHINES, SPARES, disk_bytes=int(args.disk_gb * 1e9))
    cluster, faults = (
        Cluster(System(engine=args.engine), workload, layout, scratch, args.out / "record", str(args.seed)),
        [],
    )
    with cluster.recorder:
        submitted = time.time()
        cluster.start_what_is_down()
        for number, name in zip(range(int(args.seconds // args.every)), itertools.cycle(FAULTS)):
            time.sleep(max(submitted + (number + 0.75) * args.every - time.time(), 0))
            faults.append((name, time.time()))
            if name == "drain":
                drain(cluster, AWAY_SHARE * args.every)
                continue
            with scenario.recorded(cluster, name) as strike:
                time.sleep(AWAY_SHARE * args.every * strike.lasts)
        time.sleep(max(submitted + args.seconds - time.time(), 0))
        cluster.await_commits(1)
    return submitted, faults, sorted(cluster.recorder.events, key=lambda event: event["time"])


def print_figures(submitted: float, faults: list[tuple[str, float]], events: list[dict]) -> None:
    steps, commits, resumes = (
        [each for each in events if each["event"] == kind] for kind in ("step", "commit", "resume")
    )
    ended_at = {event["step"]: event["time"] for event in steps}
    disturbed = [(ended_at[commit["step"]], commit["time"]) for commit in commits]
    disturbed += [(resume["time"], resume["time"]) for resume in resumes]
    step_s = statistics.mean(
        later["time"] - earlier["time"]
        for earlier, later in itertools.pairwise(steps)
        if "repeated" not in later
        and not any(start < later["time"] and earlier["time"] < end for start, end in disturbed)
    )
    last, repeated = commits[-1], sum("repeated" in step for step in steps)
    wall_s = last["time"] - submitted
    print(
        f"{last['step']} steps of {step_s:.3g} s in {wall_s:.0f} s, with {len(commits)} commits and {repeated} repeats"
    )
    print(f"{'':<18}{'stood still, s':>16}{'steps lost':>12}")
    print(f"{'the start':<18}{steps[0]['time'] - submitted - step_s:>16.1f}")
    standstills_s = []
    for name, began_at in faults:
        resume = next(each for each in resumes if each["time"] > began_at)
        before = [step for step in steps if step["time"] < resume["time"]]
        standstills_s.append(steps[len(before)]["time"] - before[-1]["time"] - step_s)
        print(f"{name:<18}{standstills_s[-1]:>16.1f}{before[-1]['step'] - resume['step']:>12}")
    print(f"Goodput kept: {last['step'] * step_s / wall_s:.1%}. The target is 95%.")
    if standstills_s:
        estimate = project(max(standstills_s))
        print(f"Estimate for the 18B step and a failure every 12 h: {estimate:.1%}. The target is 98%.")


def project(standstill_s: float) -> float:
    """Returns the share of goodput that the large run would keep, with commits as far apart as Young's formula says."""
    interval_s = math.sqrt(2 * SAVE_S * FAILURE_EVERY_S)
    lost_s = standstill_s + RESTART_S + (interval_s + STEP_S) / 2
    overhead = SAVE_S / interval_s + DEFAULT_SHARE * (STEP_S + REPEAT_EXTRA_S) / STEP_S
    return (1 - lost_s / FAILURE_EVERY_S) / (1 + overhead)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=lambda name: Path(name).resolve(), help="a new directory for the record")
    parser.add_argument("--mesh", default="data=4,model=4")
    parser.add_argument("--size", default="small")
    parser.add_argument("--engine", default="native")
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--every", type=float, default=120, help="seconds between faults")
    parser.add_argument("--disk-gb", type=float, default=2.4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        sys.exit(subprocess.call([*ISOLATED, sys.executable, "-m", __spec__.name, *sys.argv[1:], "--isolated"]))
    print_figures(*train_under_faults(arguments))
    verdict = judge(Record.read(arguments.out / "record"))
    print(report.violations(verdict) or "No promise was broken.")
    sys.exit(bool(verdict.violations))
