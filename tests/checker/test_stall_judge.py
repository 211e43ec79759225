"""The judge of stalls accepts a hand-over that is on time, and finds each way of spoiling it."""

import pytest

from checker.judge.stalls import check_stalls
from checker.judge.verdict import Verdict
from checker.record import Record
from tests.checker.test_judge import abort, commit, event


def violations(**changes) -> list[str]:
    """Machine b is stuck from 110 s to 150 s. The limit is 15 s, after which the spare c takes its rank."""
    lines = {
        "worker0": event(101, "worker_started", rank=0, host="a", pid=10),
        "worker1": event(101, "worker_started", rank=1, host="b", pid=11),
        "fault": {"fault": "stalled-save-past-limit", "time": 110, "until": 150, "hosts": ["b"], "stall_limit_s": 15},
        "slow": event(117, "slow", host="b", reason="worker 1 has waited for its disk for 6 s"),
        "abort0": abort(126, 0),
        "abort1": abort(126, 1),
        "spare": event(127, "worker_started", rank=1, host="c", pid=12),
        "commit": commit(130, 4),
    }
    verdict = Verdict()
    check_stalls(Record([line for line in {**lines, **changes}.values() if line]), verdict)
    return [violation.promise for violation in verdict.violations]


SPOILED = {
    "no report": {"slow": None},
    "a late report": {"slow": event(120.1, "slow", host="b", reason="stuck")},
    "a report of another machine": {"slow": event(117, "slow", host="a", reason="stuck")},
    "a report without a reason": {"slow": event(117, "slow", host="b")},
    "an abort before the limit": {"abort0": abort(124, 0)},
    "a late abort": {"abort1": abort(135.1, 1)},
    "a missing abort": {"abort1": None},
    "no spare takes over": {"spare": None},
    "no commit until the stall is over": {"commit": commit(151, 4)},
}


def test_a_stall_that_is_reported_and_handed_over_on_time_passes():
    assert violations() == []


@pytest.mark.parametrize("name", SPOILED)
def test_a_spoiled_stall_is_found(name):
    assert violations(**SPOILED[name]) == ["stall"]
