"""Times what a researcher waits for besides steps: a cold and a warm start, the first resume, and `meshcut check`.

    python benchmarks/waits.py [small deep model check] [--meshcut OLD --meshcut NEW] [--model MODEL_DIR]

Each start is from the command to the end of its first step. The resumed state must be that of an unbroken run.
Several builds take turns.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from runs import EXAMPLES, MESHCUT, Case, WrongAnswer, last_json_line, read_events

SMALL = Case("decoder", "data=4,model=2", "small").arguments()
DEEP = [*Case("decoder", "data=8,model=8", "deep").arguments(), "--workers-per-machine", "8"]


class Start(NamedTuple):
    """The seconds from a command until its last worker is started, and until its first step has ended."""

    workers_s: float
    first_step_s: float

    def __str__(self) -> str:
        return f"{self.first_step_s:.1f} s (workers at {self.workers_s:.1f})"


class Starts(NamedTuple):
    cold: Start
    resume: Start
    warm: Start
    step_s: float
    """The length of a later step. Every start includes one."""

    def __str__(self) -> str:
        return f"cold {self.cold}, first resume {self.resume}, warm {self.warm}, a later step {self.step_s:.1f} s"


def fine_tuning(model_dir: str) -> list[str]:
    return [str(EXAMPLES / "pytorch" / "fine_tune.py"), "--mesh", "data=4", "--set", f"name={model_dir}"]


def run(command: list[str], folder: str) -> dict:
    """Runs a command with the cache in `folder`, and returns its figures."""
    environment = os.environ | {"XDG_CACHE_HOME": f"{folder}/cache", "MESHCUT_REHEARSAL": "1"}
    done = subprocess.run([*command, "--json"], env=environment, capture_output=True, text=True)
    if done.returncode:
        raise WrongAnswer(done.stderr)
    return last_json_line(done.stdout)


def cold_s(command: list[str]) -> float:
    """Times a command from an empty cache."""
    with tempfile.TemporaryDirectory() as folder:
        began = time.monotonic()
        run(command, folder)
        return time.monotonic() - began


def starts(meshcut: str, job: list[str]) -> Starts:
    """Trains one step, resumes for a second, and then trains both again."""

    def train(name: str, steps: int) -> tuple[Start, float, str]:
        began = time.time()
        figures = run([meshcut, "train", *job, "--steps", str(steps), "--run-dir", f"{folder}/{name}"], folder)
        events = [each for each in read_events(Path(folder, name, "events.jsonl")) if each["time"] > began]
        workers, ends = (
            [each["time"] - began for each in events if each["event"] == kind] for kind in ("worker_started", "step")
        )
        return Start(workers[-1], ends[0]), ends[-1] - ends[0], figures["state_digest"]

    with tempfile.TemporaryDirectory() as folder:
        (cold, _, _), (resume, _, resumed), (warm, step_s, unbroken) = train("a", 1), train("a", 2), train("b", 2)
    if resumed != unbroken:
        raise WrongAnswer(f"the resumed run ended with {resumed}, and the unbroken one with {unbroken}")
    return Starts(cold, resume, warm, step_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*")
    parser.add_argument("--meshcut", action="append", help="a build's command")
    parser.add_argument("--model", help="a published language model's folder, to fine-tune through PyTorch")
    given = parser.parse_args()
    jobs = {"small": SMALL, "deep": DEEP} | ({"model": fine_tuning(given.model)} if given.model else {})
    if unknown := set(given.rows) - {*jobs, "check"}:
        parser.error(f"there is no row {min(unknown)}. Choose from small, deep, check, and with --model, model")
    for row in given.rows or [*jobs, "check"]:
        for meshcut in given.meshcut or [MESHCUT]:
            found = starts(meshcut, jobs[row]) if row in jobs else f"{cold_s([meshcut, 'check', *SMALL]):.1f} s"
            print(f"{row}, {meshcut}: {found}", flush=True)


if __name__ == "__main__":
    main()
