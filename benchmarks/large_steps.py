"""Times 40 steps of large_state.py with a commit every 10, through the command, and shows where the time went.

python benchmarks/large_steps.py DIR [--workers 16] [--megabytes 430] [--meshcut PATH]

It needs room for five times the state in DIR. `--meshcut` names the command of another release.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

STEPS, EVERY = 40, 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--megabytes", type=int, default=430)
    parser.add_argument("--meshcut", default="meshcut")
    args = parser.parse_args()
    job = Path(__file__).with_name("large_state.py"), f"--mesh=data={args.workers}", f"--set=megabytes={args.megabytes}"
    commits = f"--steps={STEPS}", f"--commit-every={EVERY}", f"--keep-every={EVERY}"  # So that no save is left out.
    with tempfile.TemporaryDirectory(dir=args.folder) as folder:
        began_at = time.time()
        subprocess.run(
            [args.meshcut, "train", *job, *commits, f"--run-dir={folder}/run"], check=True, capture_output=True
        )
        total_s = time.time() - began_at
        events = list(map(json.loads, Path(folder, "run/events.jsonl").read_text().splitlines()))
    ended_at, committed_at = (
        {e["step"]: e["time"] for e in events if e["event"] == kind} for kind in ("step", "commit")
    )
    step_s = {step: ended_at[step] - ended_at[step - 1] for step in range(2, STEPS + 1)}
    median_s = statistics.median(step_s.values())
    print("digest", [e["digest"] for e in events if e["event"] == "commit"][-1])
    print(f"start {ended_at[1] - began_at:.1f} s, median step {median_s:.2f} s, all steps {sum(step_s.values()):.1f} s")
    print("long steps", {step: round(s, 1) for step, s in step_s.items() if s > 1.5 * median_s})
    print("commits", [round(at - ended_at[step], 1) for step, at in committed_at.items()])
    print(f"total {total_s:.1f} s")


if __name__ == "__main__":
    main()
