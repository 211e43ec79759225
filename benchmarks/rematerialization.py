"""Trains examples without their checkpoints, under a cap that refuses them as written, beside the originals.

The cap leaves up to a quarter more room than the original needs when it recomputes everything. Both versions run under
that cap, alternately. A run fails if its loss differs from the original's, or if a worker exceeds its memory bound.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from runs import COMPARED_STEPS, EXAMPLES, MESHCUT, WrongAnswer, last_json_line, read_events

MESHES = {
    "decoder": "data=4,model=4",
    "gqa_lm": "data=4,model=4",
    "moe": "data=4,expert=4,model=1",
    "vit": "data=4,model=4",
}
ROOMS = (1.25, 1.1, 1.0, 0.9)
REFUSED = 3


def meshcut(*arguments: object) -> dict:
    """Runs a command, and returns its JSON."""
    result = subprocess.run([MESHCUT, *map(str, arguments), "--json"], capture_output=True, text=True)
    if result.returncode != 0:
        raise WrongAnswer(f"meshcut {arguments} ended with {result.returncode}:\n{result.stdout}{result.stderr}")
    return last_json_line(result.stdout)


def train(job: list[object], steps: int) -> tuple[dict, list[float]]:
    """Returns a run's summary and the losses of its first steps."""
    with tempfile.TemporaryDirectory() as folder:
        run = "--run-dir", f"{folder}/run", "--rehearsal"
        summary = meshcut("train", *job, "--steps", steps, "--commit-every", steps, *run)
        events = read_events(Path(folder) / "run" / "events.jsonl")
    if summary["measured_process_bytes"] > summary["process_bytes"]:
        raise WrongAnswer(f"A worker of {job} exceeded its memory bound.")
    return summary, [event["metrics"]["loss"] for event in events if event["event"] == "step"][:COMPARED_STEPS]


def refusing_cap(by_hand: list[object], plain: list[object]) -> int:
    """Returns the most generous of a few caps under which the plain version is refused as written."""
    needed = meshcut("plan", *by_hand, "--memory", "none")["peak_bytes"]
    for cap in (int(room * needed) for room in ROOMS):
        command = [MESHCUT, "plan", *map(str, plain), "--as-written", "--memory", str(cap)]
        if subprocess.run(command, capture_output=True).returncode == REFUSED:
            return cap
    raise WrongAnswer(f"{plain} fits as written under every cap, so it shows nothing.")


def compare(example: str, rounds: int, steps: int, check: bool) -> dict:
    """Returns the automatic version's step time over the hand-checkpointed one's, for each round."""
    common = ["--set", "size=small", "--mesh", MESHES[example]]
    by_hand = [EXAMPLES / f"{example}.py", *common]
    plain = [Path(__file__).with_name("without_checkpoints.py"), "--set", f"example={example}", *common]
    cap = ["--memory", refusing_cap(by_hand, plain)]
    plain += cap
    if check:
        meshcut("check", *plain)
    ratios = []
    for _ in range(rounds):
        (hand, hand_losses), (automatic, losses) = train([*by_hand, *cap], steps), train(plain, steps)
        if not all(math.isclose(*pair, rel_tol=1e-4) for pair in zip(losses, hand_losses, strict=True)):
            raise WrongAnswer(f"{example} has losses {losses} without checkpoints, and {hand_losses} with them.")
        ratios.append(round(automatic["median_step_s"] / hand["median_step_s"], 3))
    return {"example": example, "cap_bytes": cap[1], "median": statistics.median(ratios), "ratios": ratios}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("examples", nargs="*", default=list(MESHES))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--check", action="store_true", help="also compare each with one device")
    args = parser.parse_args()
    failed = False
    for example in args.examples:
        try:
            print(json.dumps(compare(example, args.rounds, args.steps, args.check)), flush=True)
        except WrongAnswer as error:
            print(error, flush=True)
            failed = True
    sys.exit(failed)


if __name__ == "__main__":
    main()
