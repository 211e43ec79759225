"""Times every example's step on 8 workers of one machine, for two builds of Meshcut in turn.

    python benchmarks/builds.py old=/opt/old/bin/meshcut new=/opt/new/bin/meshcut --examples vit lstm

It checks that their answers agree, and prints the second build's mean step as a ratio to the first's (turns.py).
"""

import argparse
import json
import os
import statistics
import tempfile
from pathlib import Path

import numpy as np
import runs
import turns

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


def time_pair(case: runs.Case, builds: list[runs.Meshcut], cache: Path, seconds: float) -> list[float]:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:WORKERS]))
    commands = {
        build.name: [
            *("env", f"XDG_CACHE_HOME={cache / build.name}", "taskset", "-c", cores),
            *build.command(cache, None, turns.ENDLESS_STEPS, False),
            *case.arguments(),
        ]
        for build in builds
    }
    return [step_s for (step_s,) in turns.steps_s(commands, seconds).values()]


def compare(example: str, builds: list[runs.Meshcut], repeats: int, seconds: float) -> dict:
    case = runs.Case(example, MESHES[example], "small")
    with tempfile.TemporaryDirectory() as cache:
        pairs = [time_pair(case, builds, Path(cache), seconds) for _ in range(repeats)]
    ratios = [round(new_s / old_s, 3) for old_s, new_s in pairs]
    steps_s = {build.name: column for build, column in zip(builds, np.round(pairs, 4).T.tolist(), strict=True)}
    return {"example": example, "ratio": statistics.median(ratios), "ratios": ratios, "steps_s": steps_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs=2, metavar="NAME=COMMAND", help="a `meshcut` command on this machine")
    parser.add_argument("--examples", nargs="+", choices=MESHES, default=list(MESHES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20, help="of turns for each build in each repeat")
    args = parser.parse_args()
    builds = [runs.Meshcut(name=name, program=path) for name, path in (each.split("=", 1) for each in args.builds)]
    for example in args.examples:
        print(json.dumps(compare(example, builds, args.repeats, args.seconds)), flush=True)


if __name__ == "__main__":
    main()
