"""Times what a researcher waits for besides steps: a cold and a warm start, the first resume, and `meshcut check`.

    python benchmarks/waits.py [--meshcut COMMAND] [--model MODEL_DIR]

Each start is from the command to the end of its first step. The resumed state must be that of an unbroken run.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

from runs import EXAMPLES, MESHCUT, Case, WrongAnswer, last_json_line, read_events

SMALL = Case("decoder", "data=4,model=2", "small").arguments()
DEEP = [*Case("decoder", "data=8,model=8", "deep").arguments(), "--workers-per-machine", "8"]


def run(command: list[str], folder: Path) -> dict:
    """Runs a command with the cache in `folder`, and returns its figures."""
    environment = os.environ | {"XDG_CACHE_HOME": str(folder / "cache"), "MESHCUT_REHEARSAL": "1"}
    done = subprocess.run([*command, "--json"], env=environment, capture_output=True, text=True)
    if done.returncode:
        raise WrongAnswer(done.stderr)
    return last_json_line(done.stdout)


def starts(meshcut: str, job: list[str], folder: Path) -> str:
    """Trains one step, resumes for a second, and then trains both again."""

    def train(name: str, steps: int) -> tuple[float, str]:
        began = time.time()
        figures = run([meshcut, "train", *job, "--steps", str(steps), "--run-dir", str(folder / name)], folder)
        times = (each["time"] for each in read_events(folder / name / "events.jsonl") if each["event"] == "step")
        return next(each for each in times if each > began) - began, figures["state_digest"]

    (cold_s, _), (resume_s, resumed), (warm_s, unbroken) = train("a", 1), train("a", 2), train("b", 2)
    if resumed != unbroken:
        raise WrongAnswer(f"the resumed run ended with {resumed}, and the unbroken one with {unbroken}")
    return f"cold {cold_s:.1f} s, first resume {resume_s:.1f} s, warm {warm_s:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--meshcut", default=MESHCUT)
    parser.add_argument("--model", help="a published language model's folder, to fine-tune through PyTorch")
    given = parser.parse_args()
    jobs = {'"small" on 4x2': SMALL, '"deep" on 8x8, on one machine': DEEP}
    if given.model:
        fine_tune = str(EXAMPLES / "pytorch" / "fine_tune.py")
        jobs["the model on 4 workers"] = [fine_tune, "--mesh", "data=4", "--set", f"name={given.model}"]
    for name, job in jobs.items():
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name}: {starts(given.meshcut, job, Path(folder))}", flush=True)
    with tempfile.TemporaryDirectory() as folder:
        began = time.time()
        run([given.meshcut, "check", *SMALL], Path(folder))
        print(f'check of "small", cold: {time.time() - began:.1f} s')


if __name__ == "__main__":
    main()
