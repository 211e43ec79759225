"""Runs all of JAX's primitive harnesses with each operand split on each dimension, and lists those that fail."""

import argparse
import faulthandler
import multiprocessing
import re
import time
import traceback
import warnings
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool

import jax

import tests.conftest  # noqa: F401  (makes the virtual devices)
from tests.harnesses.splitting import all_harnesses, check

BATCH = 100
"""Harnesses for one process. A fresh process drops what JAX has cached."""

HANG_S = 600
"""A harness that takes this long ends its process, and so fails."""

Outcomes = dict[str, int | str]
"""For each harness, the number of splits that passed, or the report of a failure."""


def run_batch(names: Sequence[str], flags: argparse.Namespace) -> Outcomes:
    """Runs harnesses in a process of their own. If XLA crashes it, the batch is halved until the cause is alone."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), initializer=faulthandler.enable) as process:
        try:
            return process.submit(_check_each, names, flags).result()
        except BrokenProcessPool:
            if len(names) == 1:
                return {names[0]: "Its process crashed.\n"}
    return run_batch(names[::2], flags) | run_batch(names[1::2], flags)


def _check_each(names: Sequence[str], flags: argparse.Namespace) -> Outcomes:
    jax.config.update("jax_enable_x64", flags.x64)
    warnings.simplefilter("ignore")
    outcomes: Outcomes = {}
    for name in names:
        faulthandler.dump_traceback_later(HANG_S, exit=True)
        try:
            outcomes[name] = check(name, flags.engine, flags.special)
        except Exception:
            outcomes[name] = traceback.format_exc(limit=-3)
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", default="", metavar="REGEX", help="run the harnesses whose names match")
    parser.add_argument("--engine", choices=["virtual", "native"], default="virtual", help="native uses real workers")
    parser.add_argument("--x64", action="store_true", help="enable 64-bit types, which adds their harnesses")
    parser.add_argument("--special", action="store_true", help="put zeros, infinities and NaNs among the inputs")
    flags = parser.parse_args()

    jax.config.update("jax_enable_x64", flags.x64)
    names = [name for name in all_harnesses() if re.search(flags.only, name)]
    batches = max(-(-len(names) // BATCH), min(flags.jobs, len(names)))
    passed, splits, failed, started = 0, 0, 0, time.monotonic()
    with ThreadPoolExecutor(flags.jobs) as pool:
        for future in as_completed(pool.submit(run_batch, names[first::batches], flags) for first in range(batches)):
            for name, outcome in future.result().items():
                if isinstance(outcome, str):
                    failed += 1
                    print(f"{outcome}FAILED: {name}")
                else:
                    passed, splits = passed + 1, splits + outcome
            elapsed = time.monotonic() - started
            print(f"{elapsed:5.0f} s: of {len(names)}, {passed} passed in {splits} splits, {failed} failed", flush=True)
    return int(failed > 0)
