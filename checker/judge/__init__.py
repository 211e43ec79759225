"""Holds a record against the promises. It starts no process, and reads nothing but records."""

from collections import Counter

from checker.judge import aborts, arithmetic, commits, liveness, memory, resizes, results, slots, stalls
from checker.judge.verdict import Verdict
from checker.record import Record


def judge(record: Record, undisturbed: Record | None = None) -> Verdict:
    """`undisturbed` is the record of the same plan and seed without faults."""
    verdict = Verdict(faults=Counter(fault.name for fault in record.faults))
    results.check_against_one_device(record, verdict)
    results.check_same_bits(record, undisturbed or Record([]), verdict)
    arithmetic.check_corruption(record, verdict)
    memory.check_bounds(record, undisturbed, verdict)
    memory.check_growth(record, verdict)
    commits.check_resumes(record, verdict)
    commits.check_one_history(record, verdict)
    commits.check_exports(record, verdict)
    commits.check_other_directories(record, verdict)
    commits.check_witness(record, verdict)
    commits.check_failed_syncs(record, verdict)
    commits.check_lost_holders(record, verdict)
    commits.check_power_losses(record, verdict)
    commits.check_stops(record, verdict)
    commits.check_hand_overs(record, verdict)
    slots.check_rescues(record, verdict)
    slots.check_memory(record, verdict)
    aborts.check_reports(record, verdict)
    aborts.check_no_false_aborts(record, verdict)
    stalls.check_stalls(record, verdict)
    resizes.check_resizes(record, verdict)
    liveness.check_progress(record, verdict)
    liveness.check_exits(record, verdict)
    liveness.check_refusals(record, verdict)
    liveness.check_history(record, verdict)
    verdict.violations.sort(key=lambda violation: violation.time)
    return verdict
