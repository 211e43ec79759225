"""What each failure of a run on real machines cost, from its record (see docs/internals/checker.md).

python benchmarks/recoveries.py RECORD
"""

import argparse
import itertools
import statistics
import sys
from pathlib import Path

from rich.console import Console
from rich.table import Table

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from checker.judge.history import SKEW_S, between, members
from checker.kinds import Abort, Victims
from checker.record import Fault, Record

COLUMNS = ("fault", "aborts", "median", "worst", "resumed", "next step ended", "replayed", "seconds lost")


def undisturbed_steps_s(record: Record) -> list[float]:
    """The times between the ends of consecutive steps that have no fault or abort between them."""
    upsets = [event["time"] for event in record.events("abort")] + [fault.time for fault in record.faults]
    return [
        later["time"] - earlier["time"]
        for earlier, later in itertools.pairwise(record.events("step"))
        if later["step"] == earlier["step"] + 1 and not any(earlier["time"] < each < later["time"] for each in upsets)
    ]


def cost(record: Record, fault: Fault, step_s: float) -> list[str]:
    """Times are from the fault. What is lost is the wait for a step that had not been reached, less a usual step."""
    resume = between(record.events("resume"), fault.time)[0]
    frozen = {worker.rank for worker in members(record, fault.time) if worker.host in fault.hosts}
    delays_s = [
        abort["time"] - fault.time
        for abort in between(record.events("abort"), fault.time - SKEW_S)
        if abort["generation"] < resume["generation"]
        and not (fault.kind.victims is Victims.FROZEN and abort["rank"] in frozen)
    ]
    last = between(record.events("step"), 0, resume["time"])[-1]
    after = between(record.events("step"), resume["time"])
    ahead = next(event for event in after if event["step"] > last["step"])
    times_s = [statistics.median(delays_s), max(delays_s), resume["time"] - fault.time]
    times_s.append(after[0]["time"] - fault.time)
    lost_s = ahead["time"] - last["time"] - step_s
    replayed = last["step"] - resume["step"]
    return [fault.name, str(len(delays_s)), *(f"{each:.2f}" for each in times_s), str(replayed), f"{lost_s:.1f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    record = Record.read(parser.parse_args().record)
    steps_s = undisturbed_steps_s(record)
    step_s = statistics.mean(steps_s)
    print(f"{len(steps_s)} undisturbed steps: mean {step_s:.2f} s, median {statistics.median(steps_s):.2f} s, ", end="")
    print(f"from {min(steps_s):.2f} to {max(steps_s):.2f} s")
    first, *_, last = record.events("step")
    useful_s, taken_s = (last["step"] - first["step"]) * step_s, last["time"] - first["time"]
    print(f"Steps {first['step']} to {last['step']} took {taken_s:.0f} s, of which {useful_s / taken_s:.1%} was useful")
    table = Table(*COLUMNS, box=None)
    for fault in record.faults:
        if fault.kind.abort is Abort.MUST:
            table.add_row(*cost(record, fault, step_s))
    Console(width=120).print(table)


if __name__ == "__main__":
    main()
