"""Runs many fuzzed jobs side by side: python -m tests.fuzz.jobs --cases 2000 --jobs 8"""

import argparse
import math
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path

from tests.fuzz.jobs.case import Case, draw_case
from tests.fuzz.jobs.commands import NoReference, Workspace
from tests.fuzz.jobs.history import History
from tests.fuzz.jobs.judge import Finding

CLEAN, NO_REFERENCE = "clean", "no reference"


@dataclass
class Verdict:
    """The result of one case."""

    case: Case
    kind: str
    """`CLEAN`, `NO_REFERENCE` or the kind of a finding."""
    report: str = ""
    notes: set[str] = field(default_factory=set)


def run_case(
    case: Case,
    python: str = sys.executable,
    preamble: str = "",
    keep: Path | None = None,
    other_jax: Path | None = None,
) -> Verdict:
    """Runs a case in a temporary directory. If it is not clean, the directory is copied under `keep`."""
    with tempfile.TemporaryDirectory(prefix="fuzzed-job-") as directory:
        workspace = Workspace(Path(directory), case, python, preamble, other_jax)
        try:
            history = History(case, workspace)
            history.run()
            return Verdict(case, CLEAN, notes=history.notes)
        except Exception as error:
            kind, detail = _explain(error)
            lines = [f"Seed {case.seed}: {detail}", *(f"# {part}" for part in case.parts if part), *workspace.script]
            if keep:
                shutil.rmtree(keep / str(case.seed), ignore_errors=True)
                shutil.copytree(directory, keep / str(case.seed))
            return Verdict(case, kind, "\n".join(lines))


def _explain(error: Exception) -> tuple[str, str]:
    if isinstance(error, Finding):
        return error.kind, str(error)
    if isinstance(error, NoReference):
        return NO_REFERENCE, f"{NO_REFERENCE}: {error}"
    return "unexpected output", "".join(traceback.format_exception(error))


def shrink(verdict: Verdict, python: str, keep: Path | None, other_jax: Path | None) -> Verdict:
    """Drops each part of a failing case without which it still fails in the same way."""
    seed, dropped = verdict.case.seed, frozenset[int]()
    for index in range(len(verdict.case.parts)):
        if len(dropped) + 1 < len(verdict.case.parts):
            smaller = run_case(draw_case(seed, dropped | {index}), python, keep=keep, other_jax=other_jax)
            if smaller.kind == verdict.kind:
                verdict, dropped = smaller, dropped | {index}
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0, help="of the first case; the others count up from it")
    parser.add_argument("--only", type=int, nargs="+", metavar="SEED", help="run these seeds instead")
    parser.add_argument("--minutes", type=float, default=math.inf, help="begin no case after this long")
    parser.add_argument("--jobs", type=int, default=4, help="how many cases run at once")
    parser.add_argument("--shrink", action="store_true", help="drop the parts that a failure does not need")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="copy the directories of failing cases here")
    parser.add_argument("--python", default=sys.executable, help="the interpreter that has the Meshcut to test")
    parser.add_argument("--other-jax", type=Path, metavar="DIR", help="from pip install --no-deps --target DIR")
    flags = parser.parse_args()
    other_jax = flags.other_jax and flags.other_jax.resolve()

    def run_seed(seed: int) -> Verdict | None:
        if time.monotonic() - started > 60 * flags.minutes:
            return None
        verdict = run_case(draw_case(seed), flags.python, keep=flags.keep, other_jax=other_jax)
        if flags.shrink and verdict.kind != CLEAN:
            return shrink(verdict, flags.python, flags.keep, other_jax)
        return verdict

    kinds, notes, started = Counter[str](), Counter[str](), time.monotonic()
    with ThreadPoolExecutor(flags.jobs) as pool:
        seeds = flags.only or range(flags.seed, flags.seed + flags.cases)
        for future in as_completed([pool.submit(run_seed, seed) for seed in seeds]):
            if (verdict := future.result()) is None:
                continue
            kinds[verdict.kind] += 1
            notes.update(verdict.notes)
            if verdict.report:
                print(f"{verdict.report}\n", flush=True)
            if kinds.total() % 25 == 0:
                print(f"{time.monotonic() - started:5.0f} s: {kinds[CLEAN]} of {kinds.total()} are clean", flush=True)
    print(f"{kinds.total()} cases in {time.monotonic() - started:.0f} s: {dict(kinds.most_common())}")
    print(f"Among the clean ones: {dict(notes.most_common())}")
    return int(bool(kinds.keys() - {CLEAN, NO_REFERENCE}))
