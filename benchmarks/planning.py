"""Prints every target for large plans and for the waits around them, with today's figure and whether it is met.

    python benchmarks/planning.py --model MODEL_DIR --fuzz-log models.jsonl     # all; about two hours on 32 cores
    python benchmarks/planning.py gate ratios                                   # these and `large` need meshcut[cuda]

Steps are predictions, and nothing runs on a GPU. Two floors stand beside each: the model's arithmetic at 750 TFLOP/s,
and a roofline over the kernels that XLA compiled, with communication free, which shares no code with Meshcut.
It exits with 1 if the gate is missed.
"""

import argparse
import math
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import waits
from runs import EXAMPLES, MESHCUT, Case, last_json_line

sys.path.insert(0, str(EXAMPLES.parent / "benchmarks" / "large"))
import table

MOST_RATIOS = {"dense-70b": 2, "dense-70b-wide": 2, "long-8b": 2.5, "dropless-235b": 3}


class Row(NamedTuple):
    case: str
    figure: float
    target: float
    note: str = ""

    def __str__(self) -> str:
        verdict = "met" if self.figure <= self.target else "**missed**"
        return f"| {self.case} | {self.figure:.3g} | {self.target:g} | {verdict} | {self.note} |"


class Targets:
    """Measures the rows. Each public method is one part of the table."""

    def __init__(self, flags: argparse.Namespace) -> None:
        self._flags = flags

    def _plan(self, name: str, way: tuple[str, ...] = ()) -> table.Figures:
        return table.plan(MESHCUT, name, way, self._flags.limit, with_floor=not way)

    def gate(self) -> Iterator[Row]:
        with ThreadPoolExecutor(self._flags.jobs) as pool:
            plans = list(pool.map(lambda way: self._plan("dense-72b", way), [(), *table.rival_flags("dense-72b")]))
        is_decided = plans[0]["fits"] and all(each["exit_code"] in (0, 3) for each in plans)
        rivals = "; ".join(f"{' '.join(each['flags'])}: {table.step_text(each)}" for each in plans[1:])
        regret, note = table.regret(*plans) if is_decided else math.inf, f"{_floors('dense-72b', plans[0])}; {rivals}"
        yield Row("the 72B's default step over the best that a flag gives", regret, table.MOST_REGRET, note)

    def ratios(self) -> Iterator[Row]:
        with ThreadPoolExecutor(self._flags.jobs) as pool:
            for (name, most), plan in zip(MOST_RATIOS.items(), pool.map(self._plan, MOST_RATIOS), strict=True):
                ratio = plan.get("predicted_step_s", math.inf) / table.arithmetic_s(name)
                yield Row(f"{name}: step over arithmetic", ratio, most, _floors(name, plan))

    def plans(self) -> Iterator[Row]:
        for example, data, most_s in ("decoder", 64, 5), ("decoder_unrolled", 64, 10), ("decoder", 512, 8):
            seconds = waits.cold_s([MESHCUT, "plan", *Case(example, f"data={data},model=8", "full").arguments()])
            yield Row(f"plan the 18B {example} on {data}x8, s", seconds, most_s)

    def large(self) -> Iterator[Row]:
        plans = {name: table.plan(MESHCUT, name, (), self._flags.limit) for name in self._flags.large_job or table.JOBS}
        for title, key, most_s in ("first figures", "first_s", 15), ("certified", "certified_s", 180):
            seconds = {name: each[key] if each["fits"] else math.inf for name, each in plans.items()}
            slowest, met = max(seconds, key=seconds.__getitem__), sum(each <= most_s for each in seconds.values())
            note = f"{slowest}; {met} of {len(plans)} meet it"
            yield Row(f"the slowest large job: {title}, s", seconds[slowest], most_s, note)

    def fuzz(self) -> Iterator[Row]:
        first, log = self._flags.first_seed, self._flags.fuzz_log
        command = [sys.executable, "-m", "tests.fuzz.models", "--seeds", str(first), str(first + self._flags.seeds)]
        command += ["--jobs", str(self._flags.jobs), *(["--log", log] if log else [])]
        found = last_json_line(subprocess.run(command, cwd=EXAMPLES.parent, stdout=subprocess.PIPE, text=True).stdout)
        slow, refused = found["runaway_seeds"], found["falsely_refused_seeds"]
        others = sum(found["cases"].get(kind, 0) for kind in ("wrong", "over the cap"))
        yield Row(f"of {found['models']} fuzzed models: over 200 core-seconds", len(slow), 0, str(slow))
        yield Row("the same: falsely refused", len(refused), 0, str(refused))
        yield Row("the same: cases that are wrong or over the cap", others, 0)

    def starts(self) -> Iterator[Row]:
        for name, job, most_s in ('"small"', waits.SMALL, 3), ('"deep", with 64 workers on this host', waits.DEEP, 6):
            found = waits.starts(MESHCUT, job)
            yield Row(f"warm start of {name}, s", found.warm.first_step_s, most_s, str(found))
        if self._flags.model:
            found = waits.starts(MESHCUT, waits.fine_tuning(self._flags.model))
            yield Row("resume of the published model, s", found.resume.first_step_s, 6, str(found))

    def check(self) -> Iterator[Row]:
        yield Row('`check` of "small", s', waits.cold_s([MESHCUT, "check", *waits.SMALL]), 40)


def _floors(name: str, plan: table.Figures) -> str:
    floors = f"arithmetic {table.arithmetic_s(name):.2f} s, kernels {plan.get('kernels_s', math.nan):.2f} s"
    return f"step {table.step_text(plan)} s, {floors}"


def main() -> int:
    parts = [name for name in vars(Targets) if not name.startswith("_")]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", default=parts, help=", ".join(parts))
    parser.add_argument("--jobs", type=int, default=8, help="how many of the things that are not timed run at once")
    parser.add_argument("--limit", type=int, default=1200, help="the seconds that one plan may take")
    parser.add_argument("--model", help="the folder of SmolLM2-135M, or of another published language model")
    parser.add_argument("--large-job", action="append", choices=table.JOBS, help="what `large` plans, in place of all")
    parser.add_argument("--first-seed", type=int, default=2_100_000)
    parser.add_argument("--seeds", type=int, default=500, help="how many models to fuzz")
    parser.add_argument("--fuzz-log", help="the fuzzer's log. Seeds that it has already are not run again")
    flags = parser.parse_args()
    if unknown := set(flags.parts) - set(parts):
        parser.error(f"there is no part called {min(unknown)}. Choose from {', '.join(parts)}")
    print("| case | figure | target | | |\n|---|--:|--:|---|---|")
    targets, misses_gate = Targets(flags), False
    for part in flags.parts:
        for row in getattr(targets, part)():
            print(row, flush=True)
            misses_gate |= part == "gate" and row.figure > row.target
    return int(misses_gate)


if __name__ == "__main__":
    sys.exit(main())
