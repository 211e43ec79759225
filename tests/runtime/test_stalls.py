"""A saving thread that stops is a hang, and one that is stuck in the disk is reported. These use real processes."""

import contextlib
import os
import queue
import signal
import socket
import subprocess
import sys
import threading
import time

import pytest

from checker.lab import shim, threads
from meshcut.commits import Disk
from meshcut.runtime.os.disk_watch import DiskTimer, WriterWatchdog
from tests.runtime.commands import ABORT_BOUND_S, RANKS, eventually, train

pytestmark = pytest.mark.processes

HEARTBEAT_S = 0.05


def test_the_watchdog_counts_only_time_that_is_spent_asleep_outside_the_disk(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    timer, jobs, release = DiskTimer(Disk()), queue.SimpleQueue(), threading.Event()
    watchdog = WriterWatchdog(timer, HEARTBEAT_S)

    def work() -> None:
        while job := watchdog.take(jobs):
            job()

    def wait_for_the_disk() -> None:
        with contextlib.suppress(OSError):  # Opening a pipe blocks until it has a writer, and seeking in it fails.
            timer.disk.read_into(pipe, 0, memoryview(bytearray(1)))

    def hung_s_after_ten_heartbeats() -> float:
        for _ in range(10):
            time.sleep(HEARTBEAT_S)
            hung_s = watchdog.hung_s()
        return hung_s

    threading.Thread(target=work, daemon=True).start()
    assert hung_s_after_ten_heartbeats() < 5 * HEARTBEAT_S
    jobs.put(wait_for_the_disk)
    eventually(timer.longest_call_s)
    assert hung_s_after_ten_heartbeats() < 5 * HEARTBEAT_S < timer.longest_call_s()
    pipe.write_bytes(b"")
    jobs.put(release.wait)
    eventually(lambda: hung_s_after_ten_heartbeats() > 5 * HEARTBEAT_S, patience_s=10)
    assert timer.longest_call_s() == 0
    jobs.put(None)
    release.set()


@pytest.fixture
def shimmed(tmp_path, slowly, hurry, undisturbed):
    """A run that has made a commit, and the controls of the checker's shim in it. It must end with the right bits."""
    controls = shim.Controls.create(tmp_path / "controls")
    prefix = ["env", f"LD_PRELOAD={shim.build(tmp_path)}", f"CHECKER_CONTROLS={tmp_path / 'controls'}"]
    with train(tmp_path / "run", *slowly, prefix=prefix) as run:
        run.await_event("commit")
        yield run, controls
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]


def test_a_saving_thread_that_stops_aborts_everyone_even_if_a_disk_call_was_interrupted(shimmed):
    run, controls = shimmed
    victim = run.pid("worker_started", rank=2)
    controls.blocks = True
    struck_at = controls.trap(victim, shim.SYNC, signal.SIGRTMAX, countdown=0)  # Its handler runs inside fsync.
    aborts = run.await_aborts(RANKS, struck_at)
    assert all(abort["suspect"] == 2 and "the thread that saves" in abort["reason"] for abort in aborts)
    run.await_recovery(struck_at)


def test_a_saving_thread_that_a_debugger_holds_aborts_everyone(shimmed):
    run, _ = shimmed
    struck_at = time.time()
    with threads.frozen(threads.named(run.pid("worker_started", rank=2), "mc-save")):
        run.await_aborts(RANKS - {2}, struck_at)
    run.await_recovery(struck_at)


def test_a_save_that_is_stuck_in_the_disk_is_reported_and_aborts_nothing(shimmed):
    run, controls = shimmed
    controls.sync_delay_ms, struck_at = 9000, time.time()
    slow = run.await_event("slow", struck_at)
    controls.sync_delay_ms = 0
    assert slow["time"] - struck_at <= ABORT_BOUND_S
    assert slow["host"] == socket.gethostname() and "has waited for" in slow["reason"]
    run.await_event("commit", slow["time"])
    assert not run.events("abort")


def test_a_real_time_signal_kills_only_its_worker(tmp_path, slowly):
    with train(tmp_path / "run", *slowly) as run:
        run.await_event("commit")
        struck_at = time.time()
        os.kill(run.pid("worker_started", rank=2), signal.SIGRTMIN + 3)
        run.await_recovery(struck_at)
        assert [event["rank"] for event in run.events("worker_started", struck_at)] == [2]
        assert "Traceback" not in run.errors


@pytest.mark.parametrize("closing", ["<&-", "<&- >&- 2>&-"])
def test_training_works_with_standard_streams_closed(tmp_path, closing):
    with train(tmp_path, steps=2, mesh="data=1,model=1", prefix=["sh", "-c", f'exec "$@" {closing}', "sh"]) as run:
        assert run.wait() == 0, run.errors
        assert run.events("commit")[-1]["step"] == 2


BROKEN_CONTROL_THREAD = """
import socket, time
from meshcut import rpc
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.worker.agent_link import AgentLink

AgentLink._send_heartbeat = lambda self: 1 / 0
ours, theirs = socket.socketpair()
AgentLink(theirs, ChildSetup("agent", rpc.Secret.of(b"x" * 32), "native", slots=1))
time.sleep(60)
"""


def test_an_exception_in_a_workers_control_thread_is_a_crash_with_a_traceback():
    worker = subprocess.run([sys.executable, "-c", BROKEN_CONTROL_THREAD], capture_output=True, text=True, timeout=120)
    assert worker.returncode == 1
    assert "ZeroDivisionError" in worker.stderr
