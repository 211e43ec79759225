"""A recovery begins from the kept step if every slot is whole, and otherwise from the commit that the run had."""

from checker.judge.history import between, latest_commit
from checker.judge.verdict import Verdict
from checker.record import Record

MOST_LOST_S = 1.5
"""The steps that a recovery from slots takes again had finished within this long of the fault, or else are only one."""


def check_rescues(record: Record, verdict: Verdict) -> None:
    for fault in record.faults:
        resume = next(iter(between(record.events("resume"), fault.time)), None)
        if resume is None:
            continue
        if fault.name.endswith("-with-slots"):
            steps = between(record.events("step"), 0, fault.time)
            settled = between(steps[:-1], 0, fault.time - MOST_LOST_S)
            least = settled[-1]["step"] if settled else 0
            detail = f"after {fault.name} in step {steps[-1]['step'] + 1}, the run went back to step {resume['step']}"
            verdict.require(resume["step"] >= least, "kept-step", fault.time, detail)
            detail = f"the run resumed from step {resume['step']} before it had committed that"
            verdict.require(latest_commit(record, resume["time"]) == resume["step"], "kept-step", fault.time, detail)
        elif fault.kind.spoils_slots:
            committed = latest_commit(record, fault.time)
            detail = f"after {fault.name} the run resumed from step {resume['step']}, and not from commit {committed}"
            verdict.require(resume["step"] == committed, "kept-step", fault.time, detail)


def check_memory(record: Record, verdict: Verdict) -> None:
    results = [line["result"] for line in record.saw("exit") if "slot_bytes" in (line["result"] or {})]
    for line in record.saw("slots") if results else ():
        bound = min(result["slot_bytes"] for result in results)
        detail = f"{line['host']} held {line['bytes']} bytes of slots for each worker; slot_bytes is {bound}"
        verdict.require(0 < line["bytes"] <= bound, "memory", line["time"], detail)
