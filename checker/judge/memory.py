"""Memory, as the kernel counts it."""

import math
from statistics import median

from checker.judge.history import between
from checker.judge.verdict import Verdict
from checker.record import Line, Record

GROWTH_ALLOWED_BYTES = 2 * 2**20


def check_bounds(record: Record, undisturbed: Record | None, verdict: Verdict) -> None:
    plans = _plans(record) or (_plans(undisturbed) if undisturbed else [])
    workers = [samples[-1] for samples in _by_process(record) if samples[-1]["role"] == "worker"]
    if not plans:
        verdict.unchecked["memory of a worker, for lack of a --json result"] += len(workers)
        return
    bounds = {"process_bytes": min(plan["process_bytes"] for plan in plans)}
    # process_bytes has slack for the idle process, which could hide a peak_bytes that is too low.
    for idle in record.saw("idle"):
        bounds["an idle worker plus peak_bytes"] = idle["bytes"] + min(plan["peak_bytes"] for plan in plans)
    for worker in workers:
        for name, bound in (bounds | _bound_after_resize(record, worker)).items():
            detail = f"worker {worker['pid']} on {worker['host']} held {worker['peak_bytes']}; {name} is {bound}"
            verdict.require(worker["peak_bytes"] <= bound, "memory", worker["time"], detail)


def _bound_after_resize(record: Record, worker: Line) -> dict[str, int]:
    """A worker serves one mesh, which is that of the first step after it has got a rank."""
    started = (
        one["time"]
        for one in record.events("worker_started")
        if (one["host"], one["pid"]) == (worker["host"], worker["pid"])
    )
    began = min((one["time"] for one in between(record.events("step"), min(started, default=0))), default=math.inf)
    resized = between(record.events("resized"), 0, began)
    return {"process_bytes": resized[-1]["process_bytes"]} if resized else {}


def check_growth(record: Record, verdict: Verdict) -> None:
    """Compare the second quarter of a soak with the last. The first is left for caches and allocators to warm up."""
    for soak in record.saw("soak"):
        quarter_s = (soak["time"] - soak["started"]) / 4
        for samples in _by_process(record):
            early, late = (
                [s for s in samples if n <= (s["time"] - soak["started"]) / quarter_s < n + 1] for n in (1, 3)
            )
            if not (early and late):
                verdict.unchecked["growth of a process with too few samples"] += 1
                continue
            for quantity, allowed in (("resident_bytes", GROWTH_ALLOWED_BYTES), ("open_files", 0)):
                # A save holds a file or two for a moment, so open files are judged at their fewest.
                typical = min if quantity == "open_files" else median
                before, after = (typical(sample[quantity] for sample in part) for part in (early, late))
                detail = f"{quantity} of {late[-1]['role']} {late[-1]['pid']} grew from {before} to {after}"
                verdict.require(after <= before + allowed, "no-growth", late[-1]["time"], detail)


def _plans(record: Record) -> list[Line]:
    return [line["result"] for line in record.saw("exit") if "process_bytes" in (line["result"] or {})]


def _by_process(record: Record) -> list[list[Line]]:
    samples: dict[tuple[str, int], list[Line]] = {}
    for line in record.saw("usage"):
        samples.setdefault((line["host"], line["pid"]), []).append(line)
    return list(samples.values())
