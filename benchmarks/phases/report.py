"""Prints where the time of one of machine.py's runs went: each phase's median, 90% and last machine, and why.

    python benchmarks/phases/report.py FOLDER

The folder holds the machines' --out for one run, at any depth. Times count from the first machine's launch.
"""

import gzip
import itertools
import json
import re
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

CORE_STATES = {
    "computing": ["user", "nice"],
    "in the kernel": ["system", "irq", "softirq"],
    "on disk": ["iowait"],
    "taken by the host": ["steal"],
    "idle": ["idle"],
}


class Run:
    """The notes, samples and events of all machines, and the workers' spans if the run was traced."""

    def __init__(self, folder: Path) -> None:
        self.notes = {path.parent.name: json.loads(path.read_text()) for path in folder.rglob("notes.json")}
        self.samples = {
            path.parent.name: [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
            for path in folder.rglob("samples.jsonl")
        }
        lines = {line for path in folder.rglob("events.jsonl.gz") for line in unzipped(path).splitlines()}
        self.events = sorted(map(json.loads, lines), key=lambda event: event["time"])
        self.began_at = min(notes["launched_at"] for notes in self.notes.values())
        self.machine_of = {event["rank"]: event["host"] for event in self.of("worker_started")}
        self.spans = [span for path in folder.rglob("trace.json.gz") for span in self._read_spans(path)]

    def of(self, kind: str, since: float = 0) -> list[dict]:
        return [event for event in self.events if event["event"] == kind and event["time"] >= since]

    def _read_spans(self, path: Path) -> list[dict]:
        """Returns the spans on the events' clock, on which the first step is reported as its last worker ends it."""
        spans = [span for span in json.loads(unzipped(path))["traceEvents"] if span["ph"] == "X"]
        ended_us = max(span["ts"] + span["dur"] for span in spans if span["name"] == "step 1")
        origin = self.of("step")[0]["time"] - ended_us / 1e6
        for span in spans:
            span["rank"], span["start"], span["seconds"] = span["pid"] - 1, origin + span["ts"] / 1e6, span["dur"] / 1e6
        return spans

    def ends_of_spans(self, name: str) -> dict[str, float]:
        """Returns when each machine's last worker ended its first span of that name."""
        first = {span["rank"]: span["start"] + span["seconds"] for span in self.spans[::-1] if span["name"] == name}
        return latest_of_each((self.machine_of[rank], at) for rank, at in first.items())

    def shares(self, machines: list[str], since: float, until: float) -> dict[str, float]:
        """Returns the share of those machines' cores in each state."""
        totals = dict.fromkeys(CORE_STATES, 0.0)
        for machine, (state, fields) in itertools.product(machines, CORE_STATES.items()):
            times = [sample["time"] for sample in self.samples[machine]]
            counts = [sum(sample["cores"][field] for field in fields) for sample in self.samples[machine]]
            totals[state] += np.interp(until, times, counts) - np.interp(since, times, counts)
        return {state: seconds / max(sum(totals.values()), 1e-9) for state, seconds in totals.items()}


def unzipped(path: Path) -> bytes:
    return gzip.decompress(path.read_bytes())


def latest_of_each(pairs) -> dict[str, float]:
    return dict(sorted(pairs, key=lambda pair: pair[1]))


def phases(run: Run) -> dict[str, dict[str, float]]:
    """Returns when each machine finished each phase. What only the leader sees ends on all machines at once."""
    steps, everywhere = run.of("step"), lambda event: dict.fromkeys(run.notes, event["time"])
    first_ranks = [event for event in run.of("worker_started") if event["time"] < steps[0]["time"]]
    found = {
        "launched": {machine: notes["launched_at"] for machine, notes in run.notes.items()},
        "agent started": {event["host"]: event["time"] for event in run.of("agent_started")[::-1]},
        "leader has the program": everywhere(run.of("leading")[0]),
        "workers have ranks": latest_of_each((event["host"], event["time"]) for event in first_ranks),
        "workers connected": run.ends_of_spans("connect"),
        "state initialised": run.ends_of_spans("initialise or restore"),
        "first step": run.ends_of_spans("step 1") or everywhere(steps[0]),
    }
    for struck_at in (notes["struck_at"] for notes in run.notes.values() if "struck_at" in notes):
        resumed = run.of("resume", struck_at)[0]
        found["a worker is killed"] = everywhere({"time": struck_at})
        found["aborted"] = latest_of_each((run.machine_of[each["rank"]], each["time"]) for each in run.of("abort"))
        found[f"resumed from step {resumed['step']}"] = everywhere(resumed)
        found["next step"] = everywhere(run.of("step", resumed["time"])[0])
        furthest = max(event["step"] for event in steps if event["time"] < resumed["time"])
        found[f"step {furthest + 1}, the first new one"] = everywhere(next(e for e in steps if e["step"] > furthest))
    found["last step"], found["last commit"] = everywhere(steps[-1]), everywhere(run.of("commit")[-1])
    found["exited"] = {machine: notes["ended_at"] for machine, notes in run.notes.items()}
    return {name: ends for name, ends in found.items() if ends}


def print_phases(run: Run) -> None:
    print("| Phase | Half, s | 90%, s | Last, s | Last machine |", " | ".join(CORE_STATES), "|")
    since = run.began_at
    for name, ends in sorted(phases(run).items(), key=lambda phase: np.percentile([*phase[1].values()], 90)):
        half, most, last = np.percentile(list(ends.values()), [50, 90, 100])
        times = " | ".join(f"{at - run.began_at:.2f}" for at in (half, most, last))
        shares = " | ".join(f"{share:.0%}" for share in run.shares(list(run.samples), since, most).values())
        print(f"| {name} | {times} | {max(ends, key=ends.get) if last > half else ''} | {shares} |")
        since = most


def print_steps(run: Run) -> None:
    pairs = itertools.pairwise(run.of("step"))
    periods = [b["time"] - a["time"] for a, b in pairs if b["step"] == a["step"] + 1]
    print("\nSteps: median {:.3f} s, 90% {:.3f} s, worst {:.3f} s".format(*np.percentile(periods, [50, 90, 100])))
    print("Model flops a step:", run.of("usage")[0].get("model_flops"), "Digest:", run.of("commit")[-1]["digest"])
    step_at = {event["step"]: event["time"] for event in run.of("step")}
    print("From a step to its commit, s:", [round(e["time"] - step_at[e["step"]], 2) for e in run.of("commit")])
    since, until = run.of("step")[0]["time"], run.of("step")[-1]["time"]
    stolen = {machine: run.shares([machine], since, until)["taken by the host"] for machine in run.samples}
    print(
        "Taken by the host: median {:.1%}, 90% {:.1%}, most {:.1%}".format(
            *np.percentile([*stolen.values()], [50, 90, 100])
        )
    )
    if run.spans:
        print_workers(run, stolen)


def print_workers(run: Run, stolen: dict[str, float]) -> None:
    """Prints what a worker does in a traced step, after the first, and which machines compute for longest."""
    steps = {span["name"] for span in run.spans if re.fullmatch(r"step \d+", span["name"])} - {"step 1"}
    first_ended = {span["rank"]: span["start"] + span["seconds"] for span in run.spans if span["name"] == "step 1"}
    seconds = defaultdict(lambda: dict.fromkeys(run.machine_of, 0.0))
    for span in run.spans:
        is_work = (span["tid"] - 1_000_000) % 4 == 1
        if is_work and span["start"] >= first_ended[span["rank"]] - 1e-6:
            kind = (
                "waiting for other workers" if span["name"].startswith("waiting") and not span["args"] else span["cat"]
            )
            seconds[kind][span["rank"]] += span["seconds"] / len(steps)
    print("\n| A worker's step | Median, s | 90%, s | Most, s |")
    for kind, by_rank in seconds.items():
        print("| {} | {:.3f} | {:.3f} | {:.3f} |".format(kind, *np.percentile([*by_rank.values()], [50, 90, 100])))
    busiest = latest_of_each((run.machine_of[rank], busy_s) for rank, busy_s in seconds["arithmetic"].items())
    for machine in sorted(busiest, key=busiest.get)[-5:]:
        print(f"{machine} computes for {busiest[machine]:.3f} s a step, and its host takes {stolen[machine]:.1%}")


if __name__ == "__main__":
    measured = Run(Path(sys.argv[1]))
    print_phases(measured)
    print_steps(measured)
