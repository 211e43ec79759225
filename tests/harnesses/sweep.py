"""Runs all of JAX's primitive harnesses with each operand split on each dimension, and lists those that fail."""

import argparse
import functools
import re
import time
import traceback
import warnings
from collections.abc import Iterator
from pathlib import Path

import jax

import tests.conftest  # noqa: F401  (makes the virtual devices)
from tests.harnesses.splitting import all_harnesses, check
from tests.support.campaigns import Log, run_in_processes

HARNESSES_PER_PROCESS = 300
HANG_S = 600
"""A harness that takes this long fails."""


def _check(flags: argparse.Namespace, name: str) -> Iterator[int | str]:
    """Yields the number of splits that passed, or the report of a failure."""
    jax.config.update("jax_enable_x64", flags.x64)
    warnings.simplefilter("ignore")
    try:
        yield check(name, flags.engine, flags.special)
    except Exception:
        yield traceback.format_exc(limit=-3)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", default="", metavar="REGEX", help="run the harnesses whose names match")
    parser.add_argument("--engine", choices=["virtual", "native"], default="virtual", help="native uses real workers")
    parser.add_argument("--x64", action="store_true", help="enable 64-bit types, which adds their harnesses")
    parser.add_argument("--special", action="store_true", help="put zeros, infinities and NaNs among the inputs")
    parser.add_argument("--log", type=Path, help="record each harness in this file, and skip those that it has already")
    flags = parser.parse_args()

    jax.config.update("jax_enable_x64", flags.x64)
    names = [name for name in all_harnesses() if re.search(flags.only, name)]
    log, started = Log(flags.log), time.monotonic()
    left = [name for name in names if name not in log.records]
    results = run_in_processes(functools.partial(_check, flags), left, flags.jobs, HANG_S, HARNESSES_PER_PROCESS)
    for done, result in enumerate(results, 1):
        log.add(result.item, outcome := result.failure or result.messages[0])
        if isinstance(outcome, str):
            print(f"{outcome}\nFAILED: {result.item}", flush=True)
        if done % 500 == 0:
            print(f"{time.monotonic() - started:5.0f} s: {done} of {len(left)}", flush=True)
    splits = [log.records[name] for name in names if isinstance(log.records[name], int)]
    print(f"{len(splits)} harnesses passed in {sum(splits)} splits, and {len(names) - len(splits)} failed.")
    return int(len(splits) < len(names))
