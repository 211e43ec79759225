"""Measures Meshcut beside JAX on this machine, in alternating runs on the same cores, and checks every answer.

Goodput's three parts are the rows "step" (fault-free step time as a ratio to JAX) and "faults" (seconds lost per
failure, and the fraction kept). Only ratios within one run of this script mean anything.
"""

import argparse
import dataclasses
import json
import os
import shlex
import sys
import tempfile
from pathlib import Path

import rows
import runs

# Not neural_operator: JAX's partitioned program for it fails a check in XLA's FFT when it runs.
OTHER_EXAMPLES = [
    *("gqa_lm", "long_context", "moe", "dropless_moe", "vit", "unet", "recommender"),
    *("lstm", "state_space", "corpus_stats", "decoder_unrolled"),
]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--rows", nargs="+", choices=rows.ROWS, default=list(rows.ROWS), help="what to measure")
    add("--repeats", type=int, default=3, help="runs of each system")
    add("--steps", type=int, default=12, help="in a run that measures the median step")
    add("--long-steps", type=int, default=200, help="in a run with commits or faults")
    add("--kill-every-s", type=float, default=60, help="between the killings of one worker")
    add("--fault-commit-every", type=int, default=2, help="2 or more steps between commits in the row 'faults'")
    add("--experts", nargs="+", default=["one-line", "sequence"], help="JAX's styles; most rows use only the first")
    add("--examples", nargs="+", default=OTHER_EXAMPLES, help="for the row 'examples'")
    add(
        "--cores", nargs="+", type=int, default=sorted(os.sched_getaffinity(0))[: rows.WORKERS], help="for both systems"
    )
    add("--meshcut-flags", default="", help="added to every `meshcut train`")
    add("--baseline", help="an earlier version's `meshcut` command, to time as well in the row 'step'")
    add("--json", type=Path, help="write the figures here, for plot.py")
    return parser.parse_args()


def describe(figure: rows.Figure) -> str:
    line = f"{figure.name:<58}{figure.median:>10.3g}{figure.worst:>10.3g}"
    if figure.target is None:
        return line
    target = f"{'>=' if figure.higher_is_better else '<='} {figure.target:g}"
    return f"{line}{target:>10}  {'met' if figure.met else 'MISSED'}"


def main():
    args = parse_arguments()
    sys.path.insert(0, str(runs.EXAMPLES))
    settings = {name: value for name, value in vars(args).items() if name not in ("rows", "json", "meshcut_flags")}
    result = {
        "settings": settings | {"baseline": bool(args.baseline)},
        "load_before": os.getloadavg()[0],
        "figures": [],
    }
    print(f"{len(args.cores)} cores, {args.repeats} alternating runs, load {result['load_before']:.1f} at the start")
    print(f"{'':<58}{'median':>10}{'worst':>10}{'target':>10}")
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as scratch:
        meshcut = runs.Meshcut(tuple(shlex.split(args.meshcut_flags)))
        bench = rows.Bench(scratch=Path(scratch), meshcut=meshcut, **settings)
        for row in args.rows:
            for figure in rows.ROWS[row](bench):
                print(describe(figure), flush=True)
                derived = {"row": row, "median": figure.median, "worst": figure.worst, "met": figure.met}
                result["figures"].append(dataclasses.asdict(figure) | derived)
                if args.json:
                    args.json.write_text(json.dumps(result, indent=1) + "\n")


if __name__ == "__main__":
    main()
