"""Runs `meshcut train ARGS` for a few steps, ends it before its last save, and prints its times, memory and kernels."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STEPS = int(os.environ.get("STEPS", 8))
with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    log, profile, began = Path(folder, "run/events.jsonl"), Path(folder, "profile"), time.time()
    hooks = f"{Path(__file__).resolve().parent / 'hooks'}:{os.environ['PYTHONPATH']}"
    command = [
        "meshcut",
        "train",
        *sys.argv[1:],
        "--steps",
        "1000",
        "--commit-every",
        "1000",
        "--audit",
        "0",
        "--run-dir",
        log.parent,
    ]
    run = subprocess.Popen(
        command, env=os.environ | {"PYTHONPATH": hooks, "PROFILE_TO": str(profile)}, stdin=subprocess.DEVNULL
    )
    events, steps = [], []
    while run.poll() is None and len(steps) < STEPS and time.time() < began + float(os.environ.get("PATIENCE", 190)):
        time.sleep(0.2)
        events = [json.loads(line) for line in log.read_text().split("\n")[:-1]] if log.exists() else []
        steps = [each for each in events if each["event"] == "step"]
    run.kill()
    for pid in {each["pid"] for each in events if each["event"] == "worker_started"}:
        if os.path.exists(f"/proc/{pid}"):
            os.kill(pid, signal.SIGKILL)
    for each in events:
        if each["event"] != "step":
            print(f"+{each['time'] - began:.1f}", json.dumps(each)[:700])
    print(
        json.dumps(
            {
                "meshcut": sys.argv[1:],
                "first_step_s": steps and round(steps[0]["time"] - began, 1),
                "step_ms": [round((b["time"] - a["time"]) * 1e3) for a, b in zip(steps, steps[1:])],
                "losses": [each["metrics"]["loss"] for each in steps[:3]],
            }
        )
    )
    print(profile.read_text().strip() if profile.exists() else "no profile")
