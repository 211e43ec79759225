"""Prints the figures of the runs that machine.py has made, and exits with 1 if one of them broke a promise.

    python benchmarks/large_run/report.py FOLDER...

The folders hold the machines' --out, at any depth.
"""

import gzip
import itertools
import json
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

ABORT_WITHIN_S = 10.0
CLOCK_SKEW_S = 0.5
"""By another machine's clock, an abort may come this long before its cause."""
WORKER_PHASES = {
    "joins": "told to join",
    "has connected": "connected",
    "has its state": "has the state",
    "begins to step": "begins its first step",
}
"""What each worker logs in a generation, and the name of that phase."""


class Row(NamedTuple):
    name: str
    text: str
    is_broken: bool = False


class Run:
    """The events and the notes of all machines, in the order of their times."""

    def __init__(self, events: Iterable[dict]) -> None:
        self._by_kind = defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            self._by_kind[event["event"]].append(event)
        self.ranks = {event["rank"] for event in self.of("worker_started")}
        self.periods_s = [
            later["time"] - earlier["time"]
            for earlier, later in itertools.pairwise(self.of("step"))
            if later["step"] == earlier["step"] + 1 and not self.of("resume", earlier["time"], later["time"])
        ]

    def of(self, kind: str, since: float = 0.0, until: float = math.inf) -> list[dict]:
        return [event for event in self._by_kind[kind] if since <= event["time"] < until]

    def next_time(self, kind: str, since: float = 0.0) -> float:
        return next((event["time"] for event in self.of(kind, since)), math.inf)


def read_runs(folders: Iterable[Path]) -> dict[str, Run]:
    """Returns each run by its name. Machines mirror lines to each other, so equal ones count once."""
    lines = defaultdict(set)
    for folder in folders:
        for path in (*folder.rglob("notes.jsonl"), *folder.rglob("events.jsonl.gz")):
            data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
            lines[path.parents[1].name].update(line.strip() for line in data.splitlines() if line.endswith(b"}"))
    return {name: Run(map(json.loads, lines[name])) for name in sorted(lines)}


def phase_row(name: str, events: Iterable[dict], since: float) -> Row:
    """Returns when half of the machines had finished a phase, when 90% had, and when which had as the last."""
    ends_s = sorted((at - since, host) for host, at in {each.get("host", ""): each["time"] for each in events}.items())
    if not ends_s:
        return Row(f"    {name}", "not measured")
    times = "; ".join(f"{ends_s[math.ceil(share * len(ends_s)) - 1][0]:.2f}" for share in (0.5, 0.9, 1))
    return Row(f"    {name}", f"{times} s ({ends_s[-1][1]})" if len(ends_s) > 1 else f"{ends_s[0][0]:.2f} s")


def generation_rows(run: Run, generation: int, since: float) -> Iterator[Row]:
    for kind, name in WORKER_PHASES.items():
        yield phase_row(name, (event for event in run.of(kind) if event["generation"] == generation), since)


def start_rows(run: Run) -> Iterator[Row]:
    stepped_at = run.next_time("step")
    launches, last_join = run.of("launched", until=stepped_at), run.of("joins", until=stepped_at)[-1]
    since = launches[0]["time"]
    yield Row("the start, from the first launch: median; 90%; last machine", "")
    yield phase_row("launched", launches, since)
    yield phase_row("a coordinator leads", run.of("leading")[:1], since)
    yield phase_row("agent has reached one", run.of("has reached coordinator", until=stepped_at)[::-1], since)
    yield phase_row("has the program", run.of("has the program", until=stepped_at), since)
    yield phase_row("has loaded it", run.of("has loaded the program", until=last_join["time"]), since)
    yield from generation_rows(run, last_join["generation"], since)
    yield phase_row("the first step is reported", run.of("step")[:1], since)
    yield phase_row("the first commit", run.of("commit")[:1], since)


def training_rows(run: Run) -> Iterator[Row]:
    stepped_at, step_s = run.next_time("step"), statistics.median(run.periods_s)
    launched_at, led_at = run.of("launched", until=stepped_at)[-1]["time"], run.next_time("leading")
    waited = f", of which {led_at - launched_at:.1f} s waiting for the compiler" if led_at > launched_at else ""
    yield Row("workers", f"{len(run.ranks):,}")
    yield Row("last agent's start to the first step's end", f"{stepped_at - launched_at:.1f} s{waited}")
    yield Row("step: median; worst", f"{step_s:.3f} s; {max(run.periods_s):.3f} s")
    lags_s = [
        commit["time"] - steps[-1]["time"]
        for commit in run.of("commit")
        if (steps := [each for each in run.of("step", until=commit["time"]) if each["step"] == commit["step"]])
    ]
    yield Row("step's end to its commit: median; worst", spread(lags_s, "s"))
    struck_at = [event["time"] for event in run.of("struck")]
    firsts = {abort["generation"]: abort for abort in reversed(run.of("abort"))}.values()
    unasked = [
        each for each in firsts if not any(-CLOCK_SKEW_S <= each["time"] - at <= ABORT_WITHIN_S for at in struck_at)
    ]
    yield Row("aborts with no fault", "; ".join([str(len(unasked)), *(each["reason"] for each in unasked[:3])]))
    yield Row("slow machines replaced; saves failed", f"{len(run.of('moved'))}; {len(run.of('save_failed'))}")


def fault_rows(run: Run) -> Iterator[Row]:
    strikes = defaultdict(list)
    for event in run.of("struck"):
        strikes[event["fault"]].append(event)
    for fault in run.of("launched")[0]["faults"]:
        if not strikes[fault]:
            yield Row(fault, "it never struck", is_broken=True)
            continue
        struck_at = strikes[fault][0]["time"]
        expected = run.ranks - {rank for strike in strikes[fault] for rank in strike["excused"]}
        aborted_at = {abort["rank"]: abort["time"] for abort in reversed(run.of("abort", struck_at - CLOCK_SKEW_S))}
        last_at = max(aborted_at.get(rank, math.inf) for rank in expected)
        text = f"{last_at - struck_at:.2f} s"
        yield Row(f"{fault}: the last of {len(expected):,} aborts", text, last_at - struck_at > ABORT_WITHIN_S)
        if not (resumes := run.of("resume", struck_at)) or not (steps := run.of("step", resumes[0]["time"])):
            yield Row("  the next step", "it never came", is_broken=True)
            continue
        resume = run.of("resume", until=steps[0]["time"] + 1e-6)[-1]
        repeated = run.of("step", until=resumes[0]["time"])[-1]["step"] - resume["step"]
        yield Row("  from there: median; 90%; last machine", f"({repeated} steps are repeated)")
        yield from generation_rows(run, resume["generation"], last_at)
        yield phase_row("the resume is reported", [resume], last_at)
        yield phase_row("the next step is reported", steps[:1], last_at)


def resource_rows(run: Run) -> Iterator[Row]:
    """Yields what the machines used between the first commit and the first fault, or the last step."""
    by_host = defaultdict(list)
    for sample in run.of("sampled", run.next_time("commit"), min(run.next_time("struck"), run.of("step")[-1]["time"])):
        by_host[sample["host"]].append(sample)
    leader = run.of("leading", until=run.next_time("commit"))[-1]["host"]
    for name, hosts in ("the leader", [leader]), ("a machine", {each["host"] for each in run.of("worker_started")}):
        ends = [(samples[0], samples[-1]) for host in hosts if len(samples := by_host[host]) > 1]
        cores = [(last["cpu_s"] - first["cpu_s"]) / (last["time"] - first["time"]) for first, last in ends]
        yield Row(f"{name}: cores", spread(cores, ""))
        yield Row("  memory", spread([last["megabytes"] for _, last in ends], "MB"))
        yield Row("  open files of one process", spread([last["files"] for _, last in ends], ""))
    trips_s = [sample["round_trips_s"] for samples in by_host.values() for sample in samples]
    for turn, name in enumerate(["round trip to a new peer: median; worst", "  the next"]):
        yield Row(name, spread([1e3 * each[turn] for each in trips_s], "ms"))


def agreement_rows(runs: Iterable[Run]) -> Iterator[Row]:
    """Every run must have finished, with the same digests and the same export. One of them must have had no fault."""
    digests, exports, are_finished, has_calm = defaultdict(set), [], True, False
    for run in runs:
        for commit in run.of("commit"):
            digests[commit["step"]].add(commit["digest"])
        exports.append(next((event["hash"] for event in run.of("exported")), None))
        are_finished &= run.of("launched")[0]["steps"] in (commit["step"] for commit in run.of("commit"))
        has_calm |= not run.of("struck")
    differing = sum(len(each) > 1 for each in digests.values())
    yield Row("every run committed its last step", str(are_finished), not are_finished)
    yield Row("one run had no fault", str(has_calm), not has_calm)
    yield Row("steps whose digests differ", f"{differing} of {len(digests)}", differing > 0)
    are_equal = len(set(exports)) == 1 and None not in exports
    yield Row("the exports are equal", str(are_equal), not are_equal)


def spread(values: list[float], unit: str) -> str:
    """Returns the median and the largest."""
    shown = [statistics.median(values), max(values)][: len(values)] if values else []
    return "; ".join(f"{value:,.{0 if value >= 10 else 2}f} {unit}".strip() for value in shown) or "not measured"


def main() -> None:
    runs, sections = read_runs(map(Path, sys.argv[1:])), {}
    for name, run in runs.items():
        sections[name] = [Row("commits", "none", is_broken=True)]
        if run.periods_s and run.of("commit"):
            export = Row("export while training", spread([each["seconds"] for each in run.of("exported")], "s"))
            sections[name] = [*start_rows(run), *training_rows(run), *fault_rows(run), export, *resource_rows(run)]
    sections["all runs"] = list(agreement_rows(runs.values()))
    for name, rows in sections.items():
        print(name, *(f"  {row.name:60}{row.text}{'   BROKEN' * row.is_broken}" for row in rows), sep="\n")
    sys.exit(any(row.is_broken for rows in sections.values() for row in rows))


if __name__ == "__main__":
    main()
