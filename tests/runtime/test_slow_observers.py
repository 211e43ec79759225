"""No observer's delay and no view's error reaches a signal, a restart or an exit code."""

import os
import signal
import sys
import threading
import time

import psutil
import pytest

import meshcut
from meshcut import commits
from meshcut.report.dashboard import MOST_WAITING, Dashboard
from meshcut.report.run_metrics import RunMetrics
from tests.weights.support import holding


def blocking_observer(run_dir, fault):
    """Returns an observer that makes a fault at the first step and then blocks until a commit, and what it found."""
    found = []

    def observe(event):
        if event["event"] == "step" and not found:
            fault()
            deadline = time.monotonic() + 60
            while not (latest := commits.open_log(run_dir).latest) and time.monotonic() < deadline:
                time.sleep(0.1)
            found.append(latest)

    return observe, found


def kill_the_coordinator_and_then_stop():
    def coordinators():
        return {child for child in psutil.Process().children() if "services.coordinator" in " ".join(words_of(child))}

    (first,) = coordinators()
    first.kill()
    deadline = time.monotonic() + 60
    while not coordinators() - {first}:
        assert time.monotonic() < deadline, "the coordinator was not replaced"
        time.sleep(0.1)
    raise LookupError("replaced")


def words_of(process):
    try:
        return process.cmdline()
    except psutil.NoSuchProcess:
        return []


def test_a_stop_is_committed_while_an_observer_blocks(tmp_path):
    observe, found = blocking_observer(tmp_path, lambda: os.kill(os.getpid(), signal.SIGTERM))
    flags = {"steps": 10**9, "commit_every": 10**9, "run_dir": tmp_path, "observers": [observe]}
    with pytest.raises(meshcut.StoppedEarly) as stop:
        meshcut.train(holding(lambda _: 0.0, {"x": 1}), **flags)
    result = stop.value.result
    assert (
        stop.value.code == 143
        and result.stopped_by == signal.SIGTERM
        and found[0]
        and found[0].step == result.committed_step
    )


def test_a_coordinator_is_replaced_while_an_observer_blocks(tmp_path):
    observe, _ = blocking_observer(tmp_path, kill_the_coordinator_and_then_stop)
    with pytest.raises(LookupError, match="replaced"):
        meshcut.train(holding(lambda _: 0.0, {"x": 1}), steps=10**9, run_dir=tmp_path, observers=[observe])


def test_the_dashboard_keeps_few_prints_waiting_and_shows_an_endless_run(capsys):
    run, lock = RunMetrics(sys.maxsize), threading.Lock()
    dashboard = Dashboard(run, lock)
    events = [{"event": "step", "step": n, "time": float(n), "metrics": {}, "generation": 1} for n in range(1, 9)]
    events += [{"event": "print", "step": 8, "time": 9.0, "text": "!"}] * (MOST_WAITING + 5)
    with lock:
        for event in events:
            run(event), dashboard(event)
    dashboard.close()
    shown = capsys.readouterr().err
    assert run.remaining_s and f"step 8/{sys.maxsize}" in shown and "5 prints came too quickly" in shown
