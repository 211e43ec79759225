"""Plays many seeded schedules, or replays one.

python -m tests.simulation --schedules 100000
python -m tests.simulation --replay 1234
"""

import argparse
import multiprocessing
import os
import re
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.simulation.schedules import draw, play_seed

BATCH = 50


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    struck: Counter = field(default_factory=Counter)
    slowest_abort: tuple[float, int] = (0.0, 0)
    """Its seconds and its seed."""
    failures: dict[int, str] = field(default_factory=dict)

    def add(self, other: "Tally") -> None:
        self.counts.update(other.counts)
        self.struck.update(other.struck)
        self.slowest_abort = max(self.slowest_abort, other.slowest_abort)
        self.failures |= other.failures


def play_batch(seeds: range) -> Tally:
    tally = Tally(Counter(schedules=len(seeds)))
    for seed in seeds:
        try:
            report = play_seed(seed)
        except Exception as error:
            tally.failures[seed] = f"{type(error).__name__}: {error}"
            continue
        counts = Counter(event["event"] for event in report.history if event["event"] in ("commit", "abort", "resume"))
        counts.update(seconds=round(report.seconds), writes=report.writes)
        tally.add(Tally(counts, report.struck, (report.slowest_abort_s, seed)))
    return tally


def search(seeds: range, jobs: int) -> int:
    total, began_at = Tally(), time.monotonic()
    with multiprocessing.Pool(jobs) as pool:
        for tally in pool.imap(play_batch, [seeds[at : at + BATCH] for at in range(0, len(seeds), BATCH)]):
            total.add(tally)
            for seed, failure in tally.failures.items():
                print(f"seed {seed}: {failure.splitlines()[0]}", file=sys.stderr)
            if total.counts["schedules"] % 5000 == 0:
                print(f"{total.counts['schedules']} schedules, {time.monotonic() - began_at:.0f} s", file=sys.stderr)
    print(f"in all: {dict(total.counts)}\nfaults: {total.struck.total()} {dict(total.struck.most_common())}")
    slowest_s, slowest_seed = total.slowest_abort
    print(f"slowest abort: {slowest_s:.2f} s, with seed {slowest_seed}\nfailed schedules: {len(total.failures)}")
    alike = defaultdict(list)
    for seed, failure in total.failures.items():
        alike[re.sub(r"[0-9.]+", "N", failure.splitlines()[0])].append(seed)
    for failure, failed in alike.items():
        print(f"{len(failed):6} x {failure}; seeds {failed[:8]}")
    return 1 if total.failures else 0


def replay(seed: int) -> int:
    history: list[dict] = []
    print(draw(seed)[0])
    try:
        play_seed(seed, history)
    finally:
        for event in history:
            details = " ".join(f"{key}={value}" for key, value in event.items() if key not in ("time", "event"))
            print(f"{event['time']:8.3f} {event['event']:15} {details}")
    return 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--schedules", type=int, default=100_000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--replay", type=int, metavar="SEED")
    arguments = parser.parse_args()
    chosen = range(arguments.first_seed, arguments.first_seed + arguments.schedules)
    sys.exit(search(chosen, arguments.jobs) if arguments.replay is None else replay(arguments.replay))
