"""Times the partners' copies inside one run: every step is kept, none is saved, and copying is on for every other turn.

export PYTHONPATH=$PWD/journal/slots/copy_cost COPY_COST=/tmp/steps
python benchmarks/fault_costs.py DIR --faults --calm-s 200
python journal/slots/copy_cost/sitecustomize.py /tmp/steps
"""

import itertools
import json
import math
import os
import statistics
import sys
from pathlib import Path

TURN, SETTLING = 8, 3
"""The first steps of a turn are left out, since they allocate or free the copies' memory."""


def patch_the_leader() -> None:
    from meshcut.runtime.protocol.coordinator import keeping, pacing, partners

    take, interval_s = keeping.Keeping.take, pacing.CheckpointInterval.interval_s

    def take_and_log(self, now, config, state, step, is_sound):
        working, is_on = self._membership.working, step // TURN % 2 == 1
        wards = (self.partners.wards or partners._pair(working)) if is_on else {}
        was_copied = bool(self.kept) and self.partners.have_copied(self.kept.save)
        self.partners.decide = lambda *_: setattr(self.partners, "wards", wards)
        take(self, now, config, state, step, is_sound)
        estimates = [member.status.slot_offer.copy_s for member in working]
        with open(os.environ["COPY_COST"], "a") as file:
            print(json.dumps([step, now, was_copied, estimates, state.fill_s]), file=file)

    keeping.Keeping.take, pacing.KEEPING_SHARE = take_and_log, 1.0
    pacing.CheckpointInterval.interval_s = lambda self, now: math.inf if self.duration_s else interval_s(self, now)
    pacing.Repeating.grant = lambda *_: None


def report(path: str) -> None:
    rows = list(map(json.loads, Path(path).read_text().splitlines()))
    turns: dict[int, list[float]] = {}
    for before, after in itertools.pairwise(rows):
        if after[0] > TURN and after[0] % TURN >= SETTLING:
            turns.setdefault(after[0] // TURN, []).append(after[1] - before[1])
    means = {turn: statistics.mean(each) for turn, each in turns.items() if len(each) == TURN - SETTLING}
    sign = {turn: 1 if turn % 2 else -1 for turn in means if turn - 1 in means and turn + 1 in means}
    added = [sign[turn] * (means[turn] - (means[turn - 1] + means[turn + 1]) / 2) for turn in sign]
    step_s = statistics.mean(mean for turn, mean in means.items() if turn % 2 == 0)
    error_s = statistics.stdev(added) / math.sqrt(len(added) / 2)  # Neighbours share turns.
    on = [row for row in rows if row[0] // TURN % 2 and row[0] % TURN >= SETTLING]
    estimate_s, fill_s = (statistics.median(each) for each in zip(*((max(row[3]), row[4]) for row in on), strict=True))
    cost = f"{statistics.mean(added) / step_s:+.2%} +- {error_s / step_s:.2%}, estimated {estimate_s / step_s:.2%}"
    copied = f"{sum(row[2] for row in on)}/{len(on)} copied"
    print(f"{Path(path).name}: step {step_s:.3f} s, fill {1000 * fill_s:.0f} ms, {copied}, a copy adds {cost}")


if __name__ == "__main__":
    for each in sys.argv[1:]:
        report(each)
elif "COPY_COST" in os.environ and "services.coordinator" in " ".join(sys.orig_argv):
    patch_the_leader()
