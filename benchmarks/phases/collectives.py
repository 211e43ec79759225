"""Prints when the workers of a traced run enter and leave each collective that occurs once a step, in milliseconds.

    python benchmarks/phases/collectives.py trace.json.gz

The figures are for the first, the median and the last worker, and each is the median over the steps after the first.
"""

import gzip
import json
import re
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

spans = defaultdict(list)
for span in json.loads(gzip.decompress(Path(sys.argv[1]).read_bytes()))["traceEvents"]:
    if span["ph"] == "X" and span["tid"] % 4 == 1:
        spans[span["pid"]].append(span)
steps = {each["name"] for own in spans.values() for each in own if re.fullmatch(r"step \d+", each["name"])}
rows = defaultdict(list)
for step in steps - {"step 1"}:
    wholes = {worker: next(each for each in own if each["name"] == step) for worker, own in spans.items()}
    origin, found = np.median([each["ts"] for each in wholes.values()]), defaultdict(lambda: defaultdict(list))
    for worker, whole in wholes.items():
        for each in spans[worker]:
            if 0 <= each["ts"] - whole["ts"] < whole["dur"] and (each is whole or "largest" in each["args"]):
                name = "the step" if each is whole else f"{each['name']}: {each['args']['largest']}"
                found[name][worker].append([each["ts"] - origin, each["ts"] + each["dur"] - origin])
    for name, by_worker in found.items():
        if all(len(each) == 1 for each in by_worker.values()):
            rows[name].append(np.percentile(np.concatenate(list(by_worker.values())), [0, 50, 100], axis=0).T / 1e3)
for name, each in sorted(rows.items(), key=lambda row: np.median(row[1], axis=0)[1, 1]):
    enter, leave = (" ".join(f"{ms:.0f}" for ms in times) for times in np.median(each, axis=0))
    print(f"{name[:44]:44} | {enter} | {leave}")
