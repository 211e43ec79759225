"""Prints what the saves and the faults of one of machine.py's runs cost, and the share of throughput that it kept.

    python benchmarks/phases/goodput.py FOLDER [--from-s 200 --for-s 600]

The folder holds the machines' --out. Whoever causes a fault adds a line to a faults.jsonl there, with its `time`,
`fault` and `host`. Steps that the run went back over count once, and those that it has yet to repeat do not count.
"""

import argparse
import itertools
import json
from pathlib import Path

import numpy as np
from report import CORE_STATES, Run


def step_reached(run: Run, at: float) -> int:
    """Returns the step at which the run stands, which a resume sets back."""
    return [0, *(e["step"] for e in run.events if e["event"] in ("step", "resume") and e["time"] <= at)][-1]


def periods(run: Run, since: float, until: float) -> list[tuple[float, float]]:
    """Returns when each step began and ended, if the one before it was its predecessor."""
    pairs = itertools.pairwise(
        e for e in run.events if e["event"] in ("step", "resume") and since <= e["time"] <= until
    )
    return [(a["time"], b["time"]) for a, b in pairs if a["event"] == b["event"] == "step"]


def megabytes_a_second(run: Run, machine: str, since: float, until: float) -> float:
    """Returns what the machine sent over its busiest link to others."""
    samples = run.samples[machine]
    times = [sample["time"] for sample in samples]
    sent = ([sample["links"][link][0] for sample in samples] for link in samples[0]["links"] if link != "lo")
    return max(np.diff(np.interp([since, until], times, each))[0] for each in sent) / max(until - since, 0.1) / 1e6


def saves(run: Run) -> list[dict]:
    """Returns each save's step, its beginning, its commit if it had one, and when each machine had its last shard."""
    found, commits = [], {e["step"]: e["time"] for e in run.of("commit")}
    for name in {name for samples in run.samples.values() for sample in samples for name in sample["saves"]}:
        step = int(name.removeprefix("step-").partition(".")[0])
        seen = {
            m: [(s["time"], s["saves"][name][0]) for s in own if name in s["saves"]] for m, own in run.samples.items()
        }
        first_file_at = min(own[0][0] for own in seen.values() if own)
        began = [e["time"] for e in run.of("step") if e["step"] == step and e["time"] < first_file_at + 5]
        began_at = max([*began, *(e["time"] for e in run.of("failure") if e["time"] < first_file_at)])
        aborts = [e["time"] for e in run.of("failure", first_file_at)]
        committed_at = commits.get(step) if began_at < commits.get(step, 0) < min(aborts, default=np.inf) + 1 else None
        until = (committed_at or min(aborts, default=np.inf)) + 1
        before = {m: [each for each in own if each[0] <= until] for m, own in seen.items()}
        done = {m: max(own, key=lambda each: each[1])[0] for m, own in before.items() if len(own) > 3}
        found.append({"step": step, "began_at": began_at, "committed_at": committed_at, "done": done})
    return sorted(found, key=lambda save: save["began_at"])


def print_saves(run: Run, found: list[dict]) -> None:
    print(
        "| Save of step | Begins, s | Half, s | 90%, s | Last, s | Commit, s | Steps to the 90%: median, worst, s |",
        end="",
    )
    print("", " | ".join(CORE_STATES), "| The last machines | Slowest senders: MB/s until then, taken by the host |")
    for save in found:
        began_at, done = save["began_at"], save["done"]
        half, most, last = np.percentile([*done.values()], [50, 90, 100])
        times = " | ".join(f"{at - began_at:.1f}" for at in (half, most, last))
        commit = f"{save['committed_at'] - began_at:.1f}" if save["committed_at"] else "none"
        steps = [b - a for a, b in periods(run, began_at, np.inf) if a < most] or [np.nan]
        shares = " | ".join(f"{share:.0%}" for share in run.shares(list(done), began_at, most).values())
        rates = {machine: megabytes_a_second(run, machine, began_at, most) for machine in done}
        slowest = ", ".join(
            f"{m} {rates[m]:.0f} {run.shares([m], began_at, most)['taken by the host']:.0%}"
            for m in sorted(rates, key=rates.get)[:3]
        )
        print(
            f"| {save['step']} | {began_at - run.began_at:.0f} | {times} | {commit} | {np.median(steps):.2f}, "
            f"{max(steps):.2f} | {shares} | {', '.join(sorted(done, key=done.get)[:-4:-1])} | {slowest}; "
            f"median {np.median([*rates.values()]):.0f} |"
        )


def print_faults(run: Run, faults: list[dict], until: float, usual_s: float) -> None:
    print(
        "\n| Fault | At, s | At step | Back to | To the next step, s | To a new one, s | Lost until the next fault, s |"
    )
    for fault, end in zip(faults, [*(each["time"] for each in faults[1:]), until], strict=False):
        at, step = fault["time"], step_reached(run, fault["time"])
        resume = next((e for e in run.of("resume", at) if e["time"] < end), None)
        later = run.of("step", resume["time"] if resume else at)
        waits = [next((f"{e['time'] - at:.1f}" for e in later if e["step"] > past), "never") for past in (0, step)]
        lost_s = end - at - (step_reached(run, end) - step) * usual_s
        print(
            f"| {fault['fault']}: {fault['host']} | {at - run.began_at:.0f} | {step} | "
            f"{resume['step'] if resume else ''} | {' | '.join(waits)} | {lost_s:.0f} |"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--from-s", type=float, help="when the disturbed time begins; by default at the first fault")
    parser.add_argument("--for-s", type=float, default=600)
    args = parser.parse_args()
    run = Run(args.folder)
    lines = (line for path in args.folder.rglob("faults.jsonl") for line in path.read_text().splitlines())
    faults = sorted((f for f in map(json.loads, lines) if f["fault"] != "stop"), key=lambda fault: fault["time"])
    first_at, last_at = run.of("step")[0]["time"], run.of("step")[-1]["time"]
    since = run.began_at + args.from_s if args.from_s else faults[0]["time"] if faults else last_at
    until, found = min(since + args.for_s, last_at), saves(run)
    print_saves(run, found)
    calm = periods(run, first_at, since)
    open_saves = [(save["began_at"], save["committed_at"] or max(save["done"].values())) for save in found]
    clear = [b - a for a, b in calm if not any(a < end and b > begin + 0.01 for begin, end in open_saves)]
    mean_s = (calm[-1][1] - first_at) / (step_reached(run, since) - run.of("step")[0]["step"])
    print(f"\nUndisturbed, for {since - first_at:.0f} s: a step takes {mean_s:.3f} s in the mean, with all its saves.")
    print(f"The {len(clear)} steps outside saves take {np.median(clear or [np.nan]):.3f} s at the median.")
    if until > since:
        print_faults(run, faults, until, mean_s)
        steps = step_reached(run, until) - step_reached(run, since)
        kept = [steps * each / (until - since) for each in (mean_s, np.median(clear or [np.nan]))]
        print(f"\n{steps} steps in {until - since:.0f} s keep {kept[0]:.1%} of the first, {kept[1]:.1%} of the second.")
    stolen = [run.shares([machine], first_at, last_at)["taken by the host"] for machine in run.samples]
    print("Taken by the host: median {:.1%}, 90% {:.1%}, most {:.1%}".format(*np.percentile(stolen, [50, 90, 100])))


if __name__ == "__main__":
    main()
