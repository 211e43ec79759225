"""Replays the pipeline of a traced run of the main job under other schedules, with the slot times that it measured.

    python benchmarks/phases/schedules.py trace.json.gz

Each worker keeps its own measured times, so slow machines stay slow. Hops are drawn from those that the same worker
waited for. Every figure is an estimate: a schedule's own traffic and its use of the caches are left out.
"""

import gzip
import json
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np

STAGES, CHAINS, MICROBATCHES, LAYERS = 16, 32, 16, 3
HEAD_LAYERS = 1.1
"""The loss's arithmetic, in layers."""
LEAST_SLOT_US = 1000

Task = tuple[str, int, int]
"""A part of a slot, its microbatch and its lap. The parts are forward, recompute, backward and weights' gradients."""


def read_steps(path: Path) -> Iterator[tuple[dict[str, np.ndarray], list[list[float]]]]:
    """Yields each step's times by part, shaped [stage, chain, microbatch], and the hops that each worker waited for."""
    spans = defaultdict(list)
    for span in json.loads(gzip.decompress(path.read_bytes()))["traceEvents"]:
        if span["ph"] == "X" and span["tid"] % 4 == 1:
            spans[span["pid"] - 1].append(span)
    for step in ("step 2", "step 3", "step 4"):
        slots, sent, waited = np.zeros((STAGES * CHAINS, 4 * MICROBATCHES)), defaultdict(list), defaultdict(list)
        for rank, own in spans.items():
            whole = next(each for each in own if each["name"] == step)
            inside = sorted((each for each in own if 0 <= each["ts"] - whole["ts"] < whole["dur"]), key=start_of)
            phases = {each["name"]: each["ts"] for each in inside}
            work = [each for each in inside if each["name"] == "arithmetic" and each["dur"] > LEAST_SLOT_US]
            forward = [each for each in work if each["ts"] > phases["5 x all_gather"]][:MICROBATCHES]
            ended = next(at for name, at in phases.items() if name.startswith("7 x reduce_scatter"))
            backward = [each for each in work if each["ts"] < ended][-3 * MICROBATCHES :]
            slots[rank] = np.resize([each["dur"] / 1e6 for each in (*forward, *backward)], slots.shape[1])
            sent[rank] = [each["ts"] + each["dur"] for each in forward]
            waited[rank] = [(a["ts"] + a["dur"], b["ts"]) for a, b in pairwise(forward)]
        hops = [
            [
                (end - at) / 1e6
                for (idle, end), at in zip(waited[rank], sent[rank - CHAINS][1:], strict=False)
                if at > idle
            ]
            for rank in range(CHAINS, STAGES * CHAINS)
        ]
        shaped = slots.reshape(STAGES, CHAINS, -1)
        parts = {part: shaped[..., MICROBATCHES + n :: 3] for n, part in enumerate("RBW")}
        yield parts | {"F": shaped[..., :MICROBATCHES]}, [each for own in hops for each in own if each > 0]


def start_of(span: dict) -> float:
    return span["ts"]


def one_after_the_other(stage: int, laps: int, parts: str) -> list[Task]:
    slots = [(each, lap) for lap in range(laps) for each in range(MICROBATCHES)]
    return [("F", *slot) for slot in slots] + [(part, each, laps - 1 - lap) for each, lap in slots for part in parts]


def one_forward_one_backward(stage: int, laps: int, parts: str) -> list[Task]:
    tasks = one_after_the_other(stage, laps, parts)
    forward, backward = tasks[: laps * MICROBATCHES], tasks[laps * MICROBATCHES :]
    ahead = 2 * (STAGES - 1 - stage) + (laps - 1) * STAGES
    order = forward[:ahead]
    for number in range(len(forward)):
        order += forward[ahead + number : ahead + number + 1] + backward[number * len(parts) :][: len(parts)]
    return order


def replay(
    times: dict[str, np.ndarray],
    hops: list[float],
    order: Callable,
    laps: int = 1,
    parts: str = "RBW",
    loss: str = "chain",
) -> float:
    """Returns when the last worker ends. The loss waits for the "mesh" or its "chain", or is in the last "stage"."""
    rng, last = np.random.default_rng(0), STAGES * laps - 1
    waiting, now, done = [order(stage, laps, parts) for stage in range(STAGES)], np.zeros((STAGES, CHAINS)), {}
    head = HEAD_LAYERS / LAYERS * (times["F"] + times["B"] + times["W"])
    while any(waiting):
        for stage, tasks in enumerate(waiting):
            while tasks:
                part, microbatch, lap = tasks[0]
                place, seconds = lap * STAGES + stage, times[part][stage, :, microbatch] / laps
                needs = {"F": ("F", microbatch, place - 1), "B": ("B", microbatch, place + 1)}.get(part)
                if part == "B" and place == last:
                    needs = None if loss == "stage" else ("F", MICROBATCHES - 1, last)
                if needs and needs[2] >= 0 and needs not in done:
                    break
                ready = done[needs] + rng.choice(hops, CHAINS) if needs in done else 0
                if part == "B" and place == last and loss == "stage":
                    seconds = seconds + head[stage, :, microbatch]
                elif part == "B" and place == last:
                    ready = done[needs] + (head[:, :, 0] + rng.choice(hops, (2, STAGES, CHAINS)).sum(0))[-1]
                    ready = ready.max() if loss == "mesh" else ready
                now[stage] = np.maximum(now[stage], ready) + seconds
                done[part, microbatch, place] = now[stage].copy()
                del tasks[0]
    return now.max()


SCHEDULES = {
    "As it ran": (one_after_the_other, 1, "RBW", "mesh"),
    "The loss waits only for its own chain": (one_after_the_other, 1, "RBW", "chain"),
    "And nothing is recomputed": (one_after_the_other, 1, "BW", "chain"),
    "Three laps, with recomputation": (one_after_the_other, 3, "RBW", "chain"),
    "1F1B, with the loss in the last stage": (one_forward_one_backward, 1, "RBW", "stage"),
    "1F1B in three laps": (one_forward_one_backward, 3, "RBW", "stage"),
}

if __name__ == "__main__":
    steps = list(read_steps(Path(sys.argv[1])))
    print("Hops: median {:.4f} s, mean {:.4f} s".format(*(f(steps[0][1]) for f in (np.median, np.mean))))
    for name, schedule in SCHEDULES.items():
        seconds = [replay(times, hops, *schedule) for times, hops in steps]
        times, hops = steps[0]
        quiet = replay(
            {part: np.full_like(each, np.median(each)) for part, each in times.items()}, [np.median(hops)], *schedule
        )
        print(f"| {name} | {', '.join(f'{each:.2f}' for each in seconds)} | {quiet:.2f} |")
