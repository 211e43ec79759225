"""Times every example's step on 8 workers of one machine, for two builds of Meshcut in turn.

    python benchmarks/builds.py old=/opt/old/bin/meshcut new=/opt/new/bin/meshcut --examples vit lstm

A virtual machine's speed drifts by tens of percent from one run to the next. So both builds train at once on the same
cores, and each is paused while the other has its turn. It checks that their answers agree, and prints the second
build's mean step as a ratio to the first's.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import psutil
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
TURN_S = 0.5
"""This is far below the pause that counts as a fault, and far above the time in which the caches fill again."""
ENDLESS_STEPS = 1_000_000


@dataclass
class Training:
    """A running `meshcut train`, and the turns that it has had."""

    build: runs.Meshcut
    command: psutil.Popen
    log: Path
    turns: list[tuple[float, float]] = field(default_factory=list)

    def so_far(self) -> runs.Run:
        return runs.Run(self.build, submitted=0, events=runs.read_events(self.log))

    def await_first_steps(self) -> None:
        while len(self.so_far().select("step")) < runs.COMPARED_STEPS:
            if self.command.poll() is not None:
                raise subprocess.CalledProcessError(self.command.returncode, self.command.args)
            time.sleep(runs.POLL_S)

    def processes(self) -> list[psutil.Process]:
        return [self.command, *self.command.children(recursive=True)]

    def mean_step_s(self) -> float:
        """Returns the time in its turns for each step that began and ended among them."""
        began, ended = np.transpose(self.turns)
        if any(began[0] < event["time"] < ended[-1] for event in self.so_far().select("resume")):
            raise RuntimeError(f"{self.build.name} took a pause for a fault.")
        ends = [step["time"] for step in self.so_far().select("step") if began[0] < step["time"] < ended[-1]]
        return float(np.sum(ended.clip(ends[0], ends[-1]) - began.clip(ends[0], ends[-1])) / (len(ends) - 1))


def send(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@contextlib.contextmanager
def training(build: runs.Meshcut, case: runs.Case, cache: Path) -> Iterator[Training]:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:WORKERS]))
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as folder:
        run_dir = Path(folder) / "run"
        command = ["taskset", "-c", cores, *build.command(cache, None, ENDLESS_STEPS, False), *case.arguments()]
        command += ["--steps", str(ENDLESS_STEPS), "--run-dir", str(run_dir)]
        environment = os.environ | {"XDG_CACHE_HOME": str(cache), "MESHCUT_REHEARSAL": "1"}
        with psutil.Popen(command, stdout=subprocess.DEVNULL, env=environment) as process:
            try:
                yield Training(build, process, run_dir / "events.jsonl")
            finally:
                send([process], signal.SIGTERM)


def take_turns(pair: list[Training], seconds: float) -> None:
    trees = [each.processes() for each in pair]
    everything = [process for tree in trees for process in tree]
    try:
        send(everything, signal.SIGSTOP)
        for _ in range(round(seconds / TURN_S)):
            for each, tree in zip(pair, trees, strict=True):
                began = time.time()
                send(tree, signal.SIGCONT)
                time.sleep(TURN_S)
                send(tree, signal.SIGSTOP)
                each.turns.append((began, time.time()))
    finally:
        send(everything, signal.SIGCONT)


def time_pair(case: runs.Case, builds: list[runs.Meshcut], cache: Path, seconds: float) -> list[float]:
    with contextlib.ExitStack() as stack:
        pair = [stack.enter_context(training(build, case, cache / build.name)) for build in builds]
        for each in pair:
            each.await_first_steps()
        take_turns(pair, seconds)
        runs.check_agreement([each.so_far() for each in pair])
        return [each.mean_step_s() for each in pair]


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
