"""A machine that computes wrongly in a repeated step is named and gets no more work, and no other machine is named."""

import math

from checker.judge.history import between
from checker.judge.verdict import Verdict
from checker.record import Record


def check_corruption(record: Record, verdict: Verdict) -> None:
    culprits = {(fault.ranks[0], fault.hosts[0]): fault for fault in record.faults if fault.kind.computes_wrongly}
    named = {(event["rank"], event["host"]): event for event in record.events("corruption")}
    if repeated := sum("repeated" in event for event in record.events("step")):
        verdict.checked["audit"] += repeated
    for worker, event in named.items():
        verdict.require(worker in culprits, "audit", event["time"], f"a false alarm: {event['reason']}")
    for (rank, host), fault in culprits.items():
        verdict.require((rank, host) in named, "audit", fault.time, f"rank {rank} on {host} was never named")
    for bar in record.events("barred"):
        lifted = (event["time"] for event in record.events("readmitted") if event["host"] == bar["host"])
        started = between(record.events("worker_started"), bar["time"], min(lifted, default=math.inf))
        has_worked = any(event["host"] == bar["host"] for event in started)
        verdict.require(not has_worked, "audit", bar["time"], f"{bar['host']} got ranks although it was barred")
