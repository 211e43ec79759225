"""Runs the program fuzzer for as long as you like: python -m tests.fuzz --cases 20000 --jobs 10 --seed 1"""

import argparse
import functools
import time
from collections import Counter
from collections.abc import Iterator

import tests.conftest  # noqa: F401  (makes the virtual devices)
from tests.fuzz.checks import MODES
from tests.fuzz.draws import GENERATORS
from tests.fuzz.search import Tally, search
from tests.support.campaigns import run_in_processes

BATCH = 100
"""The number of cases that one process runs. A fresh process drops what JAX has cached."""
ROTATION = (*MODES, *["planned", "compiled_native", "forced"] * 3, "forced_native", "compiled_native", *["planned"] * 3)
"""The modes that successive batches use. Those that find the most faults for their time appear more often."""
HANG_S = 3600
"""A batch that takes this long fails."""


def run_batch(shrink: bool, batch: tuple[str, int]) -> Iterator[Tally]:
    mode, seed = batch
    yield search(mode, BATCH, seed, shrink)


def main() -> int:
    """Runs the batches, prints how to repeat each one that fails, and returns the exit code."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0, help="of the first batch; the others count up from it")
    parser.add_argument("--mode", choices=MODES, help="by default, all of them in turn")
    parser.add_argument("--shrink", action="store_true", help="make failing cases small, which takes minutes")
    flags = parser.parse_args()

    total, by_mode, failures, started = Tally(), Counter[str](), 0, time.monotonic()
    seeds = range(flags.seed, flags.seed + -(-flags.cases // BATCH))
    batches = [(flags.mode or ROTATION[seed % len(ROTATION)], seed) for seed in seeds]
    for result in run_in_processes(functools.partial(run_batch, flags.shrink), batches, flags.jobs, HANG_S, reuses=1):
        mode, seed = result.item
        if result.failure:
            failures += 1
            print(f"{result.failure}\nFAILED: --mode {mode} --seed {seed} --cases {BATCH} --shrink", flush=True)
            continue
        (tally,) = result.messages
        total.add(tally)
        by_mode[mode] += tally.passed
        print(f"{time.monotonic() - started:5.0f} s: {total.passed} passed, {total.rewritings} rewritings", flush=True)

    claimed = {primitive for generator in GENERATORS.values() for primitive in generator.primitives}
    rarest = sorted(claimed, key=lambda name: total.primitives[name])[:5]
    print(f"{total.passed} passed ({len(total.distinct)} distinct, {total.operations} operations): {dict(by_mode)}")
    print(f"{total.without_reference} more could not run on one device. {failures} batches failed.")
    print(f"Rarest of {len(claimed)} primitives:", {name: total.primitives[name] for name in rarest})
    print(f"{total.rewritings} rewritten programs were among them:", dict(total.rewrites))
    return int(failures > 0)
