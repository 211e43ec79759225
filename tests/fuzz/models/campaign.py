"""Runs many fuzzed models side by side: python -m tests.fuzz.models --seeds 1000000 1004000 --jobs 32 --log FILE

It prints each failure, and ends with a line of totals in JSON. `--replay SEED` runs one seed in this process.
"""

import argparse
import json
import math
import os
import time
import typing
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import asdict, replace
from itertools import takewhile
from pathlib import Path
from typing import Any
from unittest import mock

import tests.conftest  # noqa: F401  (makes the virtual devices)
from meshcut.compiler import allowance
from meshcut.passes import Rewrite
from tests.fuzz.models.cases import FIRST_LATE_SEED, Case, Kind, Outcome, Setup, draw, run_cases
from tests.fuzz.models.model import Model
from tests.support.campaigns import Log, Result, run_in_processes

FAILURES = {Kind.WRONG, Kind.OVER_THE_CAP, Kind.ERROR, Kind.FALSELY_REFUSED, Kind.RUNAWAY}
RUNAWAY_S = 200
"""The core-seconds after which a compilation is a runaway."""
RUNAWAY_OPERATIONS = 800_000
"""The counted work after which it is one. That stands for about 120 core-seconds, and no load changes it."""
SEEDS_PER_PROCESS = 25
MOST_ILL_CONDITIONED = 0.01
"""A larger share of such models, beyond the first two, would mean that the judge excuses faults."""

Record = dict[str, Any]
"""What the log keeps of a seed."""


def run_seed(seed: int) -> Iterator[Outcome]:
    return run_cases(*draw(seed), seed)


def run_part_of_seed(positions: Iterable[int], probes_refusals: bool, seed: int) -> Iterator[Outcome]:
    """Runs only some of a seed's cases, and optionally those that follow from a refusal among them."""
    model, setup, cases = draw(seed)
    outcomes = run_cases(model, setup, [cases[each] for each in positions], seed)
    return takewhile(lambda each: probes_refusals or not each.case.suggested_share, outcomes)


class _TooMuchWork(BaseException):
    """Ends a compilation. The search would pass over an ordinary exception."""


def counting_work(task: Callable[[int], Iterator[Outcome]], seed: int) -> Iterator[Outcome]:
    """Runs a seed, and ends with a runaway once a compilation's passes, solves and builds come to too much."""
    compiling, work, charge = None, 0.0, allowance.charge

    def count(operations: float) -> None:
        nonlocal work
        work += operations
        if compiling and work > RUNAWAY_OPERATIONS:
            raise _TooMuchWork
        charge(operations)

    with mock.patch.object(allowance, "charge", count):
        try:
            for outcome in task(seed):
                compiling, work = outcome if outcome.kind == Kind.COMPILING else None, 0.0
                yield outcome
        except _TooMuchWork:
            yield replace(compiling, kind=Kind.RUNAWAY, detail=f"It took over {RUNAWAY_OPERATIONS:,} operations.")


def record_of(result: Result) -> Record:
    """If the process died, the case that it announced last gets the blame."""
    _, setup, cases = draw(result.item)
    outcomes = [each for each in result.messages if each.kind not in (Kind.COMPILING, Kind.RUNNING)]
    if result.failure:
        last = result.messages[-1] if result.messages else Outcome(Kind.ERROR, cases[0])
        is_runaway = result.timed_out and last.kind == Kind.COMPILING
        outcomes.append(replace(last, kind=Kind.RUNAWAY if is_runaway else Kind.ERROR, detail=result.failure))
    devices = math.prod(setup.mesh.values())
    return {"devices": devices, "engine": setup.engine, "outcomes": [asdict(each) for each in outcomes]}


def totals(records: Mapping[int, Record]) -> dict[str, Any]:
    """Counts what a campaign covered. Only a case that ran and agreed with the reference is clean."""
    outcomes = [(seed, record, each) for seed, record in sorted(records.items()) for each in record["outcomes"]]
    clean = [(seed, record, each) for seed, record, each in outcomes if each["kind"] == Kind.CLEAN]
    on_a_mesh = [each for _, record, each in clean if record["devices"] > 1]

    def by_pass(cases: Iterable[Record]) -> dict[str, int]:
        counts = Counter(name for each in cases for name in each["passes"])
        return {each.__name__: counts[each.__name__] for each in typing.get_args(Rewrite)}

    def seeds_of(kinds: set[Kind]) -> list[int]:
        return sorted({seed for seed, _, each in outcomes if each["kind"] in kinds})

    def is_failure(outcome: Record) -> bool:
        """Ill-conditioning may excuse the test mode's noise. Without that, the results are a user's."""
        is_unexcused = outcome["kind"] == Kind.ILL_CONDITIONED and not outcome["case"]["disturbance"]
        return outcome["kind"] in FAILURES or is_unexcused

    return {
        "models": len(records),
        "cases": dict(Counter(each["kind"] for *_, each in outcomes).most_common()),
        "clean_on_a_mesh": len(on_a_mesh),
        "clean_on_workers": sum(bool(record["engine"]) for _, record, _ in clean),
        "clean_rewritten": sum(bool(each["passes"]) for *_, each in clean),
        "clean_disturbed": sum(bool(each["case"]["disturbance"] and each["passes"]) for *_, each in clean),
        "distinct_clean_plans": len({(seed, each["plan_hash"]) for seed, _, each in clean}),
        "by_pass": by_pass(each for *_, each in clean),
        "by_pass_on_a_mesh": by_pass(on_a_mesh),
        "never_on_a_mesh": [name for name, count in by_pass(on_a_mesh).items() if not count],
        "falsely_refused_seeds": seeds_of({Kind.FALSELY_REFUSED}),
        "ill_conditioned_seeds": seeds_of({Kind.ILL_CONDITIONED}),
        "runaway_seeds": seeds_of({Kind.RUNAWAY}),
        "failed_seeds": sorted({seed for seed, _, each in outcomes if is_failure(each)}),
    }


def replay(seed: int, shrinks: bool) -> int:
    """Prints every outcome of a seed, and optionally the simplest model and setup in which a failure remains."""
    model, setup, cases = draw(seed)
    print(model, setup, sep="\n")
    failures = []
    for outcome in run_cases(model, setup, cases, seed):
        print(outcome.kind, outcome.case, *outcome.passes, outcome.detail, flush=True)
        failures += [outcome] if outcome.kind in FAILURES else []
    if shrinks and failures:
        _shrink(model, setup, cases, seed, failures[0])
    return int(bool(failures))


def _shrink(model: Model, setup: Setup, cases: list[Case], seed: int, failure: Outcome) -> None:
    if failure.kind != Kind.FALSELY_REFUSED and not failure.case.suggested_share:  # Those depend on other cases.
        uncapped = [each for each in cases[: cases.index(failure.case)] if not each.cap_share]
        cases = [uncapped[-1], failure.case] if failure.case.cap_share else [failure.case]
    simpler = [(each, setup) for each in model.smaller()] + [(model, each) for each in setup.smaller()]
    for other in simpler:
        if found := next((each for each in run_cases(*other, cases, seed) if each.kind == failure.kind), None):
            print("Still fails:", *other, found.case, found.detail, sep="\n", flush=True)
            return _shrink(*other, cases, seed, found)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", type=int, nargs=2, default=(FIRST_LATE_SEED, FIRST_LATE_SEED + 100), metavar=("FIRST", "END")
    )
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--log", type=Path, help="record each seed in this file, and skip those that it has already")
    parser.add_argument("--limit", type=float, default=RUNAWAY_S, help="the core-seconds that a compile may take")
    parser.add_argument("--totals", action="store_true", help="run nothing, and count the seeds in the log so far")
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--shrink", action="store_true", help="with --replay, simplify the first failure")
    flags = parser.parse_args()
    if flags.replay is not None:
        return replay(flags.replay, flags.shrink)

    log, started = Log(flags.log), time.monotonic()
    seeds = [seed for seed in range(*flags.seeds) if seed in log.records or not flags.totals]
    left = [seed for seed in seeds if seed not in log.records]
    for done, result in enumerate(run_in_processes(run_seed, left, flags.jobs, flags.limit, SEEDS_PER_PROCESS), 1):
        log.add(result.item, record := record_of(result))
        for each in (each for each in record["outcomes"] if each["kind"] in FAILURES | {Kind.ILL_CONDITIONED}):
            print(f"Seed {result.item}, {each['kind']}: {each['case']}\n{each['detail']}\n", flush=True)
        if done % 50 == 0:
            print(f"{time.monotonic() - started:5.0f} s: {done} of {len(left)} models", flush=True)
    summary = totals({seed: log.records[seed] for seed in seeds})
    spent = {"wall_s": round(time.monotonic() - started), "core_s": round(sum(os.times()[:4]))}
    print(json.dumps(summary | spent))
    excuses_too_many = len(summary["ill_conditioned_seeds"]) > 2 + MOST_ILL_CONDITIONED * len(seeds)
    return int(bool(summary["failed_seeds"] or excuses_too_many or summary["never_on_a_mesh"]))
