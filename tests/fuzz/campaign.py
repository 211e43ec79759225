"""Runs the fuzzer for as long as you like: python -m tests.fuzz --cases 20000 --jobs 10 --seed 1"""

import argparse
import faulthandler
import multiprocessing
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool

import tests.conftest  # noqa: F401  (makes the virtual devices)
from tests.fuzz.checks import WAYS
from tests.fuzz.draws import GENERATORS
from tests.fuzz.search import Tally, search

BATCH = 100
"""Cases for one process. A fresh one drops what JAX has cached."""
ROTATION = (*WAYS, *["planned", "compiled_native", "forced"] * 3, "forced_native", "compiled_native", *["planned"] * 3)


def run_batch(way: str, seed: int, shrink: bool) -> Tally | str:
    """In a pool of its own, so that a crash inside XLA ends only this batch."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), initializer=faulthandler.enable) as process:
        try:
            return process.submit(_solver, way, seed, shrink).result()
        except BrokenProcessPool:
            return "Its process crashed.\n"


def _solver(way: str, seed: int, shrink: bool) -> Tally | str:
    try:
        return search(way, BATCH, seed, shrink)
    except Exception:
        return traceback.format_exc()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0, help="of the first batch; the others count up from it")
    parser.add_argument("--way", choices=WAYS, help="by default, all of them in turn")
    parser.add_argument("--shrink", action="store_true", help="make failing cases small, which takes minutes")
    flags = parser.parse_args()

    total, by_way, failures, started = Tally(), Counter[str](), 0, time.monotonic()
    seeds = range(flags.seed, flags.seed + -(-flags.cases // BATCH))
    with ThreadPoolExecutor(flags.jobs) as pool:
        batches = [(flags.way or ROTATION[seed % len(ROTATION)], seed) for seed in seeds]
        futures = {pool.submit(run_batch, *batch, flags.shrink): batch for batch in batches}
        for future in as_completed(futures):
            (way, seed), result = futures[future], future.result()
            if isinstance(result, str):
                failures += 1
                print(f"{result}FAILED: --way {way} --seed {seed} --cases {BATCH} --shrink", flush=True)
                continue
            total.add(result)
            by_way[way] += result.passed
            print(f"{time.monotonic() - started:5.0f} s: {total.passed} cases passed", flush=True)

    claimed = {primitive for generator in GENERATORS.values() for primitive in generator.primitives}
    rarest = sorted(claimed, key=lambda name: total.primitives[name])[:5]
    print(f"{total.passed} passed ({len(total.distinct)} distinct, {total.operations} operations): {dict(by_way)}")
    print(f"{total.without_reference} more could not run on one device. {failures} batches failed.")
    print(f"Rarest of {len(claimed)} primitives:", {name: total.primitives[name] for name in rarest})
    return int(failures > 0)
