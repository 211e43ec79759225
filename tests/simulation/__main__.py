"""Deterministic simulation testing of the control protocol: plays many seeded fault schedules, or replays one.

    python -m tests.simulation --schedules 100000
    python -m tests.simulation --stalls --schedules 10000
    python -m tests.simulation --lasting --schedules 10000
    python -m tests.simulation --replay 1234

The state machines, the commit log and the shard files are the real code. Time, processes, the network and the disks are
simulated, so a seed decides everything. world.py builds the cluster, schedules.py draws the faults of faults.py, and
oracle.py checks the promises.
"""

import argparse
import functools
import multiprocessing
import os
import re
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.simulation.resizing import draw_resizing, play_resizing_seed
from tests.simulation.room import draw_room, play_room_seed
from tests.simulation.schedules import (
    STALL_MENU,
    draw,
    draw_audited,
    draw_compacted,
    draw_crowded,
    draw_drains,
    draw_driven,
    draw_frozen,
    draw_lasting,
    draw_spares,
    play_audited_seed,
    play_compacted_seed,
    play_crowded_seed,
    play_drain_seed,
    play_driven_seed,
    play_frozen_seed,
    play_lasting_seed,
    play_seed,
    play_spares_seed,
    play_stall_seed,
)
from tests.simulation.slots import (
    draw_driven_slots,
    draw_partners,
    draw_slots,
    play_driven_slots_seed,
    play_partners_seed,
    play_slots_seed,
)
from tests.simulation.stops import draw_stops, play_stop_seed

BATCH = 50
KINDS = {
    "usual": (draw, play_seed),
    "stalls": (functools.partial(draw, always=STALL_MENU), play_stall_seed),
    "room": (draw_room, play_room_seed),
    "lasting": (draw_lasting, play_lasting_seed),
    "crowded": (draw_crowded, play_crowded_seed),
    "compacted": (draw_compacted, play_compacted_seed),
    "frozen": (draw_frozen, play_frozen_seed),
    "audited": (draw_audited, play_audited_seed),
    "driven": (draw_driven, play_driven_seed),
    "drains": (draw_drains, play_drain_seed),
    "spares": (draw_spares, play_spares_seed),
    "slots": (draw_slots, play_slots_seed),
    "partners": (draw_partners, play_partners_seed),
    "driven-slots": (draw_driven_slots, play_driven_slots_seed),
    "stops": (draw_stops, play_stop_seed),
    "resizing": (draw_resizing, play_resizing_seed),
}
"""For each kind of schedule, the function that draws one and the function that plays it."""


@dataclass
class Tally:
    """Totals over many schedules, and the error of each seed that failed."""

    counts: Counter = field(default_factory=Counter)
    struck: Counter = field(default_factory=Counter)
    slowest_abort: tuple[float, int] = (0.0, 0)
    """The slowest abort's duration in seconds, and its seed."""
    failures: dict[int, str] = field(default_factory=dict)

    def add(self, other: "Tally") -> None:
        self.counts.update(other.counts)
        self.struck.update(other.struck)
        self.slowest_abort = max(self.slowest_abort, other.slowest_abort)
        self.failures |= other.failures


def play_batch(kind: str, seeds: range) -> Tally:
    """Plays each of these seeds, and returns their totals."""
    tally = Tally(Counter(schedules=len(seeds)))
    for seed in seeds:
        try:
            report = KINDS[kind][1](seed)
        except Exception as error:
            tally.failures[seed] = f"{type(error).__name__}: {error}"
            continue
        counts = Counter(event["event"] for event in report.history if event["event"] in ("commit", "abort", "resume"))
        counts.update(seconds=round(report.seconds), writes=report.writes)
        tally.add(Tally(counts, report.struck, (report.slowest_abort_s, seed)))
    return tally


def search(seeds: range, jobs: int, kind: str) -> int:
    """Plays the seeds on `jobs` processes, prints a summary, and returns the exit code."""
    total, began_at = Tally(), time.monotonic()
    with multiprocessing.Pool(jobs) as pool:
        batches = [seeds[at : at + BATCH] for at in range(0, len(seeds), BATCH)]
        for tally in pool.imap(functools.partial(play_batch, kind), batches):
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


def replay(seed: int, kind: str) -> int:
    """Plays one seed, and prints its setup and its events."""
    history: list[dict] = []
    draw_kind, play_kind = KINDS[kind]
    print(draw_kind(seed)[0])
    try:
        play_kind(seed, history)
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
    parser.set_defaults(kind="usual")
    additions = {"stalls": "stuck disks and hung saving threads", "lasting": "faults that are never undone"}
    additions |= {"drains": "drains, rolling replacements and lost racks", "crowded": "machines, up to 32"}
    additions |= {"frozen": "leaves that seldom change, so that commits use earlier saves"}
    additions |= {"compacted": "a log in etcd that is compacted at every commit"}
    additions |= {"driven": "a caller that gives batches and makes calls"}
    additions |= {"audited": "a repeat of every step, and a machine that computes wrongly"}
    additions |= {"resizing": "a machine that is lost for long, in a run that may shrink and change its shapes"}
    additions |= {"spares": "spares, and an outage of all the machines that have the copies"}
    additions |= {"stops": "a signal that ends the run or hands it over"}
    additions |= {"slots": "slots to most other kinds, which are sometimes torn, stale, mixed or missing"}
    additions |= {"partners": "such slots, their copies on partners, and machines that are lost"}
    additions |= {"driven-slots": "a caller and such slots"}
    for name, added in additions.items():
        parser.add_argument(f"--{name}", dest="kind", action="store_const", const=name, help=f"add {added}")
    arguments = parser.parse_args()
    chosen = range(arguments.first_seed, arguments.first_seed + arguments.schedules)
    if arguments.replay is not None:
        sys.exit(replay(arguments.replay, arguments.kind))
    sys.exit(search(chosen, arguments.jobs, arguments.kind))
