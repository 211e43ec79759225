"""Runs `meshcut train ARGS --run-dir DIR`, signals one of its workers after a given step, and prints what it cost."""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run_dir", type=Path)
parser.add_argument("--fault", action="append", default=[], metavar="SIGNAL:RANK:STEP", help="such as KILL:1:12")
parser.add_argument("--timeout", type=float, default=200)
args, rest = parser.parse_known_args()


def events():
    path = args.run_dir / "events.jsonl"
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


began, faults, hits = time.time(), [each.split(":") for each in args.fault], []
run = subprocess.Popen(
    ["meshcut", "train", *rest, "--run-dir", args.run_dir, "--json"], stdout=subprocess.PIPE, text=True
)
while run.poll() is None and time.time() < began + args.timeout:
    seen = events()
    reached = max((e["step"] for e in seen if e["event"] == "step"), default=-1)
    if faults and reached >= int(faults[0][2]):
        name, rank, _ = faults.pop(0)
        pid = [e["pid"] for e in seen if e["event"] == "worker_started" and e["rank"] == int(rank)][-1]
        os.kill(pid, signal.Signals["SIG" + name])
        hits.append((name, time.time(), reached))
    time.sleep(0.02)
if run.poll() is None:
    print("timed out")
    run.kill()
print("exit code", run.wait(), "after", round(time.time() - began, 1), "s:", run.stdout.read()[-1200:].strip())
seen = events()
steps = [e for e in seen if e["event"] == "step"]
print("losses", [(e["step"], e["metrics"].get("loss")) for e in steps[:2] + steps[-1:]])
for name, at, reached in hits:
    past = next((e["time"] for e in steps if e["step"] > reached + 1), None)
    print(name, "at step", reached, "- seconds until the run was past it:", past and round(past - at, 1))
for e in seen:
    if e["event"] not in ("step", "commit"):
        since = (
            e.pop("time") - max([at for _, at, _ in hits if at < seen_time] or [began])
            if (seen_time := e["time"])
            else 0
        )
        print(f"  +{since:.2f}", json.dumps(e)[:260])
