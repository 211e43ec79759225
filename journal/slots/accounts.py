"""Accounts for every second of a run of benchmarks/kept_goodput.py.

    python journal/slots/accounts.py DIR...

Each time between two reported steps is a plain step and an excess, which is booked to what happened in that time.
"""

import itertools
import json
import statistics
import sys
from collections import Counter
from pathlib import Path

SILENCE_S = 5.0


def account(folder: Path) -> None:
    lines = list(map(json.loads, (folder / "record/record.jsonl").read_text().splitlines()))
    events = sorted((line for line in lines if "event" in line), key=lambda event: event["time"])
    steps, commits, resumes, aborts = (
        [e for e in events if e["event"] == k] for k in ("step", "commit", "resume", "abort")
    )
    steps = [step for step in steps if step["time"] <= commits[-1]["time"]]
    ended_at = {step["step"]: step["time"] for step in steps}
    saves = [(ended_at[commit["step"]], commit["time"]) for commit in commits]

    def is_within(spans, earlier, later) -> bool:
        return any(start < later["time"] and earlier["time"] < end for start, end in spans)

    pairs, restarts = list(itertools.pairwise(steps)), [(each["time"], each["time"]) for each in resumes]
    plain = (b["time"] - a["time"] for a, b in pairs if "repeated" not in b and not is_within(saves + restarts, a, b))
    step_s, began_at = statistics.mean(plain), lines[0]["time"]
    lost = Counter(start=steps[0]["time"] - began_at - step_s)
    is_second = True
    for earlier, later in pairs:
        excess_s = later["time"] - earlier["time"] - step_s
        if is_restart := is_within(restarts, earlier, later):
            began = min(e["time"] for e in aborts + resumes if e["time"] > earlier["time"])
            is_silent = began - earlier["time"] > SILENCE_S - 0.5
            lost["detect"] += SILENCE_S * is_silent
            lost["cut short"] += began - earlier["time"] - SILENCE_S * is_silent
            lost["restart"] += excess_s - (began - earlier["time"])
            lost["again"] += (earlier["step"] + 1 - later["step"]) * step_s
        else:
            is_saving = is_within(saves, earlier, later)
            lost[
                "audit" if "repeated" in later else "2nd steps" if is_second else "saves" if is_saving else "rest"
            ] += excess_s
        is_second = is_restart
    wall_s = commits[-1]["time"] - began_at
    lost["rest"] += wall_s - commits[-1]["step"] * step_s - lost.total()
    parts = ", ".join(f"{name} {seconds:.1f}" for name, seconds in sorted(lost.items()))
    kept = f"{1 - lost.total() / wall_s:.1%} of {wall_s:.0f} s"
    print(f"{folder.name}: {kept}, step {step_s:.2f}, {len(commits)} commits; {parts}")


for name in sys.argv[1:]:
    account(Path(name))
