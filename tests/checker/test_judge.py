"""The judge accepts a good history, and finds each way of spoiling it."""

import pytest

from checker.judge import Verdict, judge
from checker.judge.aborts import check_reports
from checker.judge.commits import check_one_history
from checker.record import Record

PLAN = {"process_bytes": 200, "peak_bytes": 50}


def event(time, name, **keys):
    return {"time": time, "event": name, **keys}


def saw(time, name, **keys):
    return {"time": time, "saw": name, **keys}


def abort(time, rank, generation=1):
    return event(time, "abort", rank=rank, step=3, reason="", generation=generation)


def step(time, number, loss=None):
    return event(time, "step", step=number, metrics={"loss": loss or 1 / number})


def commit(time, number, digest=None):
    return event(time, "commit", step=number, digest=digest or f"digest {number}")


def export(time, number, state=None):
    return saw(time, "export", started=time - 0.5, code=0, output="", step=number, state=state or f"state {number}")


def failed_export(time):
    return saw(time, "export", started=time - 0.5, code=1, output="")


def usage(time, peak_bytes, pid=10, resident_bytes=100, open_files=9):
    figures = {"peak_bytes": peak_bytes, "resident_bytes": resident_bytes, "open_files": open_files}
    return saw(time, "usage", host="a", pid=pid, role="worker", **figures)


def end(time, code=0, committed=4):
    result = {**PLAN, "committed_step": committed, "state_digest": f"digest {committed}"}
    return saw(time, "exit", host="a", started=100, verb="train", code=code, output="", result=result)


def history(**changes):
    """Rank 2 of three is paused for 20 s. The others abort, and the run goes on from step 2 with a new worker."""
    lines = {
        "start": saw(100, "start", started=100, argv=["meshcut", "train", "--steps", "4"]),
        **{f"worker{n}": event(101, "worker_started", rank=n, host="a", pid=10 + n) for n in range(3)},
        "step1": step(102, 1),
        "step2": step(103, 2),
        "commit2": commit(104, 2),
        "export2": export(106, 2),
        "fault": {"fault": "pause-worker", "time": 110, "until": 130, "ranks": [2], "spare": True},
        "abort0": abort(115, 0),
        "abort1": abort(116, 1),
        "new_worker": event(117, "worker_started", rank=2, host="a", pid=13),
        "resume": event(118, "resume", step=2, generation=2),
        "step3": step(119, 3),
        "step4": step(120, 4),
        "commit4": commit(121, 4),
        "woken": abort(130.1, 2),
        "usage": usage(140, 150),
        "end": end(160),
    }
    return Record([line for line in {**lines, **changes}.values() if line])


UNDISTURBED = Record([*(step(n, n) for n in range(1, 5)), commit(5, 2), commit(6, 4), export(7, 2), export(8, 4)])
KILL_AFTER_WAKING = {"fault": "kill-worker", "time": 131, "ranks": [0]}
SOAK = saw(500, "soak", started=100)


def test_a_good_history_passes_and_its_slowest_abort_is_timed():
    verdict = judge(history(), UNDISTURBED)
    assert verdict.violations == []
    assert verdict.abort_s == {"pause-worker": [6]}
    assert not +verdict.unchecked


SPOILED = {
    "late abort": ("abort", {"abort1": abort(120.1, 1)}),
    "missing abort": ("abort", {"abort1": None}),
    "a woken worker carries on": ("abort", {"woken": None, "alive": usage(150, 100, pid=12)}),
    "a woken worker's report hides nothing": ("abort", {"kill": KILL_AFTER_WAKING}),
    "abort for no reason": ("no-false-abort", {"extra": abort(145, 0, generation=2)}),
    "abort after the recovery": ("no-false-abort", {"c": commit(131, 6), "extra": abort(132, 0, generation=2)}),
    "abort for a brief pause": (
        "no-false-abort",
        {"pause": {"fault": "brief-pause", "time": 133, "until": 135}, "extra": abort(134, 0, generation=2)},
    ),
    "abort for an idle thread": (
        "no-false-abort",
        {"hold": {"fault": "hang-spare-thread", "time": 133, "until": 135, "idle": True}, "extra": abort(134, 0, 2)},
    ),
    "resume from too far back": ("no-lost-commit", {"resume": event(118, "resume", step=0, generation=2)}),
    "silent fresh start": ("no-lost-commit", {"again": step(140, 1)}),
    "stale export": ("no-lost-commit", {"stale": export(125, 2)}),
    "a kept commit is gone": (
        "no-lost-commit",
        {
            "old": {**failed_export(125), "chosen_step": True},
            "fault2": {"fault": "full-disk", "time": 124, "until": 126},
        },
    ),
    "etcd forgets": (
        "no-lost-commit",
        {"put": saw(1, "etcd-put", key="k"), "get": saw(3, "etcd-get", started=2, endpoint="e", key="k", found=False)},
    ),
    "mixed export": ("whole-steps", {"export2": export(106, 2, "state 1 and 2")}),
    "failed export": ("readable", {"export2": failed_export(106)}),
    "other metrics": ("same-bits", {"step3": step(119, 3, loss=0.3)}),
    "other digest": ("same-bits", {"commit4": commit(121, 4, "other")}),
    "commit by a replaced leader": ("fencing", {"zombie": commit(131, 3)}),
    "two leaders": ("fencing", {n: event(t, "leading", host=n, generation=2) for n, t in (("a", 117), ("b", 118))}),
    "a late commit that only a later resume matches": (
        "fencing",
        {"zombie": commit(131, 3), "later": event(150, "resume", step=3, generation=3)},
    ),
    "a move that loses a step": ("slow-machine", {"move": event(120.5, "moved", host="a", step=2)}),
    "a step after a move": ("slow-machine", {"move": event(140, "moved", host="a", step=4), "on": step(141, 5)}),
    "another run is changed": ("own-directory", {"other": saw(140, "other-directory", changed=["log"], refused=True)}),
    "another run is joined": ("own-directory", {"other": saw(140, "other-directory", changed=[], refused=False)}),
    "over process_bytes": ("memory", {"usage": usage(140, 201)}),
    "over peak_bytes": ("memory", {"idle": saw(0, "idle", bytes=99)}),
    "commit without a sync": ("synced-first", {"disk": {"fault": "failing-disk", "time": 105, "until": 125}}),
    "commit after a lost holder": (
        "synced-first",
        {"disk": {"fault": "lost-holder", "time": 120.5, "until": 125, "hosts": ["spare"], "open_step": 4}},
    ),
    "commit gone with the power": (
        "synced-first",
        {"power": {"fault": "power-loss-everywhere", "time": 150, "until": 151}, "end": end(160, code=1)},
    ),
    "no progress": ("progress", {"commit4": None, "end": None}),
    "failure": ("exit-codes", {"end": end(160, code=1)}),
    "success too soon": ("exit-codes", {"end": end(160, committed=2)}),
    "no refusal": ("damage", {"harm": {"fault": "damage-every-copy", "time": 150, "until": 155, "files": ["rank"]}}),
    "stop without a commit": ("clean-stop", {"stop": {"fault": "stop-command", "time": 120.2, "until": 120.5}}),
    "leftover process": ("clean-stop", {"left": saw(161, "leftovers", pids=[10])}),
    "leak": ("no-growth", {"soak": SOAK, "early": usage(250, 150), "late": usage(450, 150, resident_bytes=2**22)}),
    "open files": ("no-growth", {"soak": SOAK, "early": usage(250, 150), "late": usage(450, 150, open_files=10)}),
    "wrong integer": ("one-device", {"c": saw(1, "comparison", leaf="n", step=1, exact=True, rtol=1, error=1e-9)}),
    "wrong float": ("one-device", {"c": saw(1, "comparison", leaf="w", step=1, exact=False, rtol=1e-4, error=2e-4)}),
    "NaN": ("one-device", {"c": saw(1, "comparison", leaf="w", step=1, exact=False, rtol=1, error=float("nan"))}),
}


@pytest.mark.parametrize("case", SPOILED)
def test_a_spoiled_history_breaks_its_promise(case):
    promise, changes = SPOILED[case]
    assert promise in {violation.promise for violation in judge(history(**changes), UNDISTURBED).violations}


def test_a_worker_that_a_second_fault_killed_need_not_report_the_first():
    second = {"fault": "kill-worker", "time": 115.5, "ranks": [1]}
    assert judge(history(abort1=None, second=second), UNDISTURBED).violations == []


def test_a_move_excuses_the_reports_of_a_fault_only_if_it_comes_in_time():
    def late(moved_at: float) -> bool:
        move = {"abort0": None, "abort1": None, "step3": None, "step4": None, "commit4": None, "new_worker": None}
        move |= {"move": event(moved_at, "moved", host="a", step=2), "resume": event(125, "resume", step=2)}
        return any(each.promise == "abort" for each in judge(history(**move), UNDISTURBED).violations)

    assert not late(115) and late(121)


def test_a_fault_before_the_first_step_of_a_new_mesh_must_be_reported_too():
    resize = {"resized": event(109, "resized", step=2, mesh={"data": 3}), "began": event(109, "resume", step=2)}
    for changes, is_late in (({}, False), ({"abort1": None}, True)):
        assert any(each.promise == "abort" for each in judge(history(**resize, **changes)).violations) == is_late


def test_reports_are_timed_on_the_true_clock():
    jump = {"fault": "clock-jump", "time": 108, "until": 125, "offset_s": -86_400}
    assert judge(history(jump=jump, abort1=abort(116 - 86_400, 1)), UNDISTURBED).abort_s == {"pause-worker": [6]}
    assert judge(history(jump=jump, abort1=abort(121 - 86_400, 1)), UNDISTURBED).violations


def test_a_recovery_that_is_stamped_just_before_its_crash_counts_only_for_that_crash():
    def late(**changes) -> bool:
        skewed = {
            "fault": {"fault": "kill-worker", "time": 110, "ranks": [2]},
            **{f"abort{rank}": abort(109.9, rank) | {"suspect": 2} for rank in (0, 1)},
            "resume": event(109.95, "resume", step=2, generation=2),
            "woken": None,
        }
        return any(each.promise == "abort" for each in judge(history(**skewed | changes), UNDISTURBED).violations)

    assert not late()
    assert late(abort1=None)
    assert late(abort0=abort(109.9, 0), abort1=abort(109.9, 1))
    assert late(abort0=abort(109, 0))
    assert late(first={"fault": "kill-worker", "time": 109.85, "ranks": [2]})


def test_a_replacement_need_not_report_a_fault_until_it_has_resumed():
    def late(**changes) -> bool:
        quick = {
            "fault": {"fault": "kill-worker", "time": 110, "ranks": [2]},
            **{f"abort{rank}": abort(110.01, rank) for rank in (0, 1)},
            "new_worker": event(110.02, "worker_started", rank=2, host="a", pid=13),
            "second": {"fault": "kill-worker", "time": 110.03, "ranks": [1]},
            "second_replaced": event(110.04, "worker_started", rank=1, host="a", pid=14),
            "woken": None,
        }
        return any(each.promise == "abort" for each in judge(history(**quick | changes), UNDISTURBED).violations)

    resumed = {"resume": event(110.025, "resume", step=2, generation=2), "again0": abort(111, 0, generation=2)}
    assert not late()
    assert late(abort0=None)
    assert late(second_replaced=None)
    assert late(**resumed)
    assert not late(**resumed, again2=abort(111, 2, generation=2))
    assert not late(new_worker=event(110.005, "worker_started", rank=2, host="a", pid=13))

    cut = {"second": {"fault": "partition", "time": 110.03, "until": 110.5, "hosts": ["a"]}, "second_replaced": None}
    assert not late(**cut)
    assert late(**cut, abort0=None)
    assert late(**cut, commit4=None)
    assert late(**cut, again0=abort(119, 0, generation=2))


def test_an_empty_record_proves_nothing():
    assert judge(Record([])).violations


def reported(time, number, entry, digest=None):
    return commit(time, number, digest) | {"run": "run", "entry": entry}


SUCCESSOR = event(11, "leading", host="b", generation=2)
RESCUE = [reported(13, 6, entry=9), event(14, "resume", step=6, generation=2)]


@pytest.mark.parametrize(
    ("lines", "is_sound"),
    [
        ([reported(10, 4, 7), SUCCESSOR, reported(12, 4, 7), *RESCUE], True),
        ([SUCCESSOR, reported(12, 4, 7), *RESCUE, reported(15, 4, 7)], True),
        ([reported(10, 4, 7), SUCCESSOR, reported(12, 4, 8), *RESCUE], False),
        ([reported(10, 4, 7), SUCCESSOR, reported(12, 4, 7, "other"), *RESCUE], False),
        ([reported(10, 4, 7), SUCCESSOR, reported(12, 4, 7), reported(12.5, 4, 7), *RESCUE], False),
        ([reported(10, 4, 7), reported(12, 4, 7), *RESCUE], False),
        ([reported(9, 4, 7), reported(10, 5, 8), SUCCESSOR, reported(12, 4, 7), *RESCUE], False),
        ([SUCCESSOR, event(11.5, "resume", step=2), reported(12, 4, 7), reported(12.5, 4, 7), *RESCUE], False),
    ],
    ids=["again", "late", "other entry", "other digest", "twice by one", "no successor", "not the latest", "its own"],
)
def test_only_a_successor_may_report_the_latest_entry_again(lines, is_sound):
    first = [event(1, "leading", host="a", generation=1), reported(2, 2, entry=5)]
    check_one_history(Record([*first, *lines]), verdict := Verdict())
    assert (not verdict.violations) == is_sound, verdict.violations


@pytest.mark.parametrize(
    ("changes", "is_sound"),
    [
        ({}, True),
        ({"fault": {"fault": "kill-coordinator", "time": 10.2, "hosts": ["a"]}}, False),
        ({"fault": {"fault": "kill-worker", "time": 10.005, "ranks": [0]}}, False),
        ({"begun": step(10.002, 3)}, False),
        ({"stepped": step(21, 3)}, False),
        ({"replaced": event(10.9, "worker_started", rank=1, host="b", pid=99)}, False),
        ({1: event(1, "worker_started", rank=1, host="a", pid=11)}, False),
        ({"late": abort(30, 1, generation=2)}, False),
    ],
    ids=["untold", "later", "another fault", "had stepped", "too late", "replaced", "beside a told one", "told"],
)
def test_a_worker_that_a_dying_leader_has_not_told_to_begin_may_step_in_place_of_an_abort(changes, is_sound):
    lines = {
        **{rank: event(1, "worker_started", rank=rank, host="ab"[rank], pid=10 + rank) for rank in range(2)},
        "resume": event(10, "resume", step=2, generation=2),
        "fault": {"fault": "kill-coordinator", "time": 10.005, "hosts": ["a"]},
        "told": abort(10.02, 0, generation=2),
        "again": event(11, "resume", step=2, generation=3),
        "stepped": step(12, 3),
    }
    check_reports(Record([*(lines | changes).values()]), verdict := Verdict())
    assert (not verdict.violations) == is_sound, verdict.violations
