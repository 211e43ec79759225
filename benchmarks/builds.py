"""Times every example's step on 8 workers of one machine, for two builds of Meshcut in turn.

    python benchmarks/builds.py old=/opt/old/bin/meshcut new=/opt/new/bin/meshcut --examples vit lstm

It checks that the builds' answers agree, and prints the second build's median step as a ratio to the first's.
"""

import argparse
import itertools
import json
import os
import statistics
import tempfile
from pathlib import Path

import runs

MESHES = {
    "corpus_stats": "data=4,model=2",
    "decoder": "data=4,model=2",
    "decoder_unrolled": "data=4,model=2",
    "dropless_moe": "data=2,expert=4",
    "gqa_lm": "data=4,model=2",
    "long_context": "data=2,sequence=4",
    "lstm": "data=4,model=2",
    "moe": "data=2,expert=4,model=1",
    "neural_operator": "data=4,rows=2",
    "recommender": "data=2,model=4",
    "state_space": "data=4,model=2",
    "unet": "data=4,rows=2",
    "vit": "data=4,model=2",
}
WORKERS = 8


def compare(example: str, builds: list[runs.Meshcut], repeats: int, steps: int) -> dict:
    case, cores = runs.Case(example, MESHES[example], "small"), sorted(os.sched_getaffinity(0))[:WORKERS]
    with tempfile.TemporaryDirectory() as cache:
        turns = itertools.product(range(repeats), builds)
        finished = [runs.train(build, case, cores, Path(cache) / build.name, steps) for _, build in turns]
    runs.check_agreement(finished)
    steps_s = {each.name: [round(run.median_step_s, 4) for run in finished if run.system == each] for each in builds}
    old_s, new_s = map(statistics.median, steps_s.values())
    rewrites = finished[-1].summary["rewrites"]
    return {"example": example, "ratio": round(new_s / old_s, 3), "steps_s": steps_s, "rewrites": rewrites}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs=2, metavar="NAME=COMMAND", help="a `meshcut` command on this machine")
    parser.add_argument("--examples", nargs="+", choices=MESHES, default=list(MESHES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--steps", type=int, default=12)
    args = parser.parse_args()
    builds = [runs.Meshcut(name=name, program=path) for name, path in (each.split("=", 1) for each in args.builds)]
    for example in args.examples:
        print(json.dumps(compare(example, builds, args.repeats, args.steps)), flush=True)


if __name__ == "__main__":
    main()
