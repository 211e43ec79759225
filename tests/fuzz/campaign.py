"""Runs the program fuzzer for as long as you like: python -m tests.fuzz --cases 20000 --jobs 10 --seed 1"""

import argparse
import faulthandler
import multiprocessing
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool

import tests.conftest  # noqa: F401  (makes the virtual devices)
from tests.fuzz.checks import MODES
from tests.fuzz.draws import GENERATORS
from tests.fuzz.search import Tally, search

BATCH = 100
"""The number of cases that one process runs. A fresh process drops what JAX has cached."""
ROTATION = (*MODES, *["planned", "compiled_native", "forced"] * 3, "forced_native", "compiled_native", *["planned"] * 3)
"""The modes that successive batches use. Those that find the most faults for their time appear more often."""


def run_batch(mode: str, seed: int, shrink: bool) -> Tally | str:
    """Runs one batch in a process of its own, so that a crash inside XLA ends only that batch."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), initializer=faulthandler.enable) as process:
        try:
            return process.submit(_solver, mode, seed, shrink).result()
        except BrokenProcessPool:
            return "Its process crashed.\n"


def _solver(mode: str, seed: int, shrink: bool) -> Tally | str:
    try:
        return search(mode, BATCH, seed, shrink)
    except Exception:
        return traceback.format_exc()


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
    with ThreadPoolExecutor(flags.jobs) as pool:
        batches = [(flags.mode or ROTATION[seed % len(ROTATION)], seed) for seed in seeds]
        futures = {pool.submit(run_batch, *batch, flags.shrink): batch for batch in batches}
        for future in as_completed(futures):
            (mode, seed), result = futures[future], future.result()
            if isinstance(result, str):
                failures += 1
                print(f"{result}FAILED: --mode {mode} --seed {seed} --cases {BATCH} --shrink", flush=True)
                continue
            total.add(result)
            by_mode[mode] += result.passed
            print(
                f"{time.monotonic() - started:5.0f} s: {total.passed} cases passed, {total.rewritings} rewritings",
                flush=True,
            )

    claimed = {primitive for generator in GENERATORS.values() for primitive in generator.primitives}
    rarest = sorted(claimed, key=lambda name: total.primitives[name])[:5]
    print(f"{total.passed} passed ({len(total.distinct)} distinct, {total.operations} operations): {dict(by_mode)}")
    print(f"{total.without_reference} more could not run on one device. {failures} batches failed.")
    print(f"Rarest of {len(claimed)} primitives:", {name: total.primitives[name] for name in rarest})
    print(f"{total.rewritings} rewritten programs were among them:", dict(total.rewrites))
    return int(failures > 0)
