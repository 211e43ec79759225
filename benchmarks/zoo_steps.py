"""Times the steps of the models in zoo/ under Meshcut and in plain PyTorch, in turns. It needs meshcut[torch].

    taskset -c 0-7 python benchmarks/zoo_steps.py lstm convnext [--peers eager ddp] [--builds old=/opt/old/bin/meshcut]

There is one worker or thread for each core that it may use. All start from the same weights, and their losses must
agree. The speed-up is over whichever peer was fastest in each round.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import runs
import turns

ZOO = Path(__file__).resolve().parent / "zoo"
PEERS = {"eager": [], "ddp": ["--ddp"], "compiled": ["--compiled"], "compiled_ddp": ["--ddp", "--compiled"]}
WITH_BATCH_NORM = ("resnet", "mobilenet")
"""DDP normalises each process's share by itself. That is less work, and gives another loss."""


def compare(kind: str, builds: dict[str, str], peers: list[str], seconds: float, rounds: int) -> dict:
    peer = [sys.executable, str(ZOO / "peer.py"), "sparse_recommender" if kind == "recommender" else kind]
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as folder:
        weights = f"{folder}/weights.safetensors"
        subprocess.run([*peer, "--save-weights", weights], check=True)
        job = ["train", str(ZOO / "models.py"), "--set", f"kind={kind}", "--init-from", weights]
        job += ["--mesh", f"data={len(os.sched_getaffinity(0))}", "--commit-every", str(turns.ENDLESS_STEPS)]
        commands = {name: [program, *job] for name, program in builds.items()}
        commands |= {name: [*peer, *PEERS[name]] for name in peers}
        unchecked = [name for name in peers if "ddp" in name and kind in WITH_BATCH_NORM]
        steps_s = turns.steps_s(commands, seconds, rounds, unchecked)
    best = np.min([steps_s[name] for name in peers or list(builds)[:1] if name in steps_s], axis=0)
    return {"kind": kind, "speed_up": {name: (best / steps_s[name]).round(2).tolist() for name in builds}, **steps_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kinds", nargs="+", help="the names in zoo/models.py")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--builds", nargs="*", default=[], metavar="NAME=COMMAND", help="other `meshcut` commands")
    parser.add_argument("--seconds", type=float, default=10, help="of turns for each command in each round")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    builds = dict(each.split("=", 1) for each in args.builds) | {"meshcut": runs.MESHCUT}
    for kind in args.kinds:
        print(json.dumps(compare(kind, builds, args.peers, args.seconds, args.rounds)), flush=True)


if __name__ == "__main__":
    main()
