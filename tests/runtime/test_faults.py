"""Processes of a run on one machine are killed, paused and frozen. It may cost time, but never a bit."""

import contextlib
import ctypes
import os
import random
import signal
import sys
import time
from pathlib import Path

import psutil
import pytest

from checker.processes import family, send_signal
from tests.runtime.commands import RANKS, eventually, is_gone, train

pytestmark = pytest.mark.processes

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 0x4206, 0x4207, 0x40000000


@pytest.fixture
def run(tmp_path, slowly, hurry, undisturbed):
    """A run that has made a commit. Whatever the test does to it, it must end as an undisturbed one does."""
    with train(tmp_path / "run", *slowly) as command:
        command.await_event("commit")
        yield command
        hurry.touch()
        assert command.result()["state_digest"] == undisturbed["state_digest"]


def loader_of(run) -> psutil.Process:
    """Start times count in hundredths of a second and ids come round, so neither tells it from the first worker."""
    workers = {event["pid"] for event in run.events("worker_started")}
    server = psutil.Process(run.pid("worker_started", rank=0)).parent()
    return min((child for child in server.children() if child.pid not in workers), key=psutil.Process.create_time)


def strike(pid: int, number: int) -> float:
    struck_at = time.time()
    os.kill(pid, number)
    return struck_at


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_only_the_worker_that_failed_is_replaced(run, number):
    victim = run.pid("worker_started", rank=2)
    struck_at = strike(victim, number)
    assert {abort["suspect"] for abort in run.await_aborts(RANKS - {2}, struck_at)} == {2}
    run.await_recovery(struck_at)
    assert [event["rank"] for event in run.events("worker_started", struck_at)] == [2]
    if number == signal.SIGSTOP:
        sleeper = psutil.Process(victim)
        run.await_aborts({2}, strike(victim, signal.SIGCONT))
        eventually(lambda: is_gone(sleeper))
    assert len(run.events("resume")) == 1


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("role", ["coordinator", "agent"])
def test_the_coordinator_and_the_agent_are_replaced(run, role, number):
    struck_at = strike(run.pid(f"{role}_started"), number)
    run.await_aborts(RANKS, struck_at)
    run.await_recovery(struck_at)
    assert bool(run.events("worker_started", struck_at)) == (role == "agent")


def test_the_coordinator_is_replaced_while_steps_come_quickly(tmp_path, hurry):
    """With slow batches, a fault nearly always finds the workers idle."""
    quickly = "--set", f"hurry={hurry}", "--set", "pace_s=0.02", "--commit-every", 10
    with train(tmp_path / "run", *quickly, steps=2000) as run, train(tmp_path / "direct", steps=2000) as direct:
        run.await_event("commit")
        for number in (signal.SIGKILL, signal.SIGSTOP):
            struck_at = strike(run.pid("coordinator_started"), number)
            run.await_aborts(RANKS, struck_at)
            run.await_recovery(struck_at)
            assert not run.events("worker_started", struck_at)
        hurry.touch()
        assert run.result()["state_digest"] == direct.result()["state_digest"]


def test_short_pauses_only_delay(run):
    pids = [run.pid("worker_started", rank=0), run.pid("agent_started"), run.pid("coordinator_started")]
    for group in [*([pid] for pid in pids), [process.pid for process in run.family()]]:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in group:
                os.kill(pid, number)
            time.sleep(2.5 if number == signal.SIGSTOP else 0)
        run.await_event("commit", time.time() + 1)
    assert not run.events("abort")


def test_a_long_pause_of_the_whole_run_costs_one_abort(run):
    family = run.family()
    for process in family:
        process.suspend()
    time.sleep(7)
    woken_at = time.time()
    for process in family:
        process.resume()
    run.await_aborts(RANKS, woken_at)
    run.await_recovery(woken_at)
    assert not run.events("worker_started", woken_at)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_the_fork_server_restarts_the_machine(run, number):
    server = psutil.Process(run.pid("worker_started", rank=0)).parent()
    run.await_recovery(strike(server.pid, number))


def test_a_worker_that_hangs_while_its_heartbeats_go_on_is_replaced(run):
    victim, struck_at = run.pid("worker_started", rank=1), time.time()
    libc = ctypes.CDLL(None)
    if libc.ptrace(PTRACE_SEIZE, victim, 0, 0) != 0:
        pytest.skip("this system does not let a test freeze one thread")
    libc.ptrace(PTRACE_INTERRUPT, victim, 0, 0)
    aborts = run.await_aborts(RANKS - {1}, struck_at)
    assert {abort["suspect"] for abort in aborts} == {1}
    run.await_recovery(struck_at)
    os.kill(victim, signal.SIGKILL)
    while os.WIFSTOPPED(os.waitpid(victim, WAIT_FOR_THREADS)[1]):  # Its parent cannot reap it before its tracer has.
        pass


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_the_batch_loader_aborts_nothing(run, number):
    loader = loader_of(run)
    strike(loader.pid, number)
    eventually(lambda: is_gone(loader))
    run.await_event("commit", time.time() + 1)
    assert not run.events("abort")


def test_a_long_kernel_is_no_fault_until_its_deadline_and_does_not_delay_an_abort(tmp_path):
    with train(tmp_path, "--set", "busy_at=2", "--step-deadline", 15, mesh="data=2,model=1") as run:
        eventually(lambda: len(run.events("step")) == 2)
        time.sleep(8)
        assert not run.events("abort")
        struck_at = strike(run.pid("worker_started", rank=1), signal.SIGKILL)
        run.await_aborts({0}, struck_at)
        resume = run.await_event("resume")
        assert "took over 15 s" in run.await_event("abort", resume["time"])["reason"]


@pytest.mark.needs("unshare", "mount", "mounts")
def test_a_full_disk_fails_saves_and_loses_nothing(tmp_path, slowly, hurry, undisturbed):
    shards = tmp_path / "run" / "shards"
    shards.mkdir(parents=True)
    in_own_mounts = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1m none "$0" && exec "$@"', str(shards)]
    with train(shards.parent, *slowly, prefix=in_own_mounts) as run:
        run.await_event("commit")
        ballast = Path(f"/proc/{run.process.pid}/root{shards}/ballast")

        def saves_fail() -> list[dict]:
            with contextlib.suppress(OSError), open(ballast, "ab", buffering=0) as file:
                file.write(bytes(1 << 20))
            return run.events("save_failed")

        assert "No space left" in eventually(saves_fail)[0]["reason"]
        run.await_event("resume", strike(run.pid("worker_started", rank=0), signal.SIGKILL))
        ballast.unlink()
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
        assert run.events("resume")[0]["step"] > 0


def test_the_decoder_ends_the_same_after_faults_at_random_moments(tmp_path):
    """Every step is saved, and faults come in bursts, so that they land in saves and recoveries too."""
    decoder = {"job": Path(__file__).parents[2] / "examples" / "decoder.py", "mesh": "data=4,model=2"}
    chance = random.Random(0)
    with train(tmp_path / "hit", "--set", "size=tiny", "--commit-every", 1, steps=10**6, **decoder) as run:
        for burst in range(8):
            run.await_event("commit", time.time())
            began_at = time.time()
            for _ in range(3):
                time.sleep(chance.uniform(0, 0.15))
                number = signal.SIGSTOP if burst == 4 else signal.SIGKILL
                pid = run.pid("worker_started", rank=chance.randrange(8))
                if pid in family(run.process.pid):  # The id of one that was just killed may be another test's by now.
                    send_signal([pid], number)
            run.await_event("resume", began_at)  # A commit is no sign of recovery: a finished save survives the fault.
        run.await_event("commit", time.time() + 1)
        run.process.terminate()
        result = run.result(exit_code=143)
    assert result["failures"] >= 8
    with train(tmp_path / "calm", "--set", "size=tiny", steps=result["committed_step"], **decoder) as run:
        assert run.result()["state_digest"] == result["state_digest"]


def test_a_paused_batch_loader_that_is_woken_along_with_the_whole_run_is_kept(run):
    """Signals do not nest: one SIGCONT ends the loader's own pause too, which was then only a brief one."""
    loader = loader_of(run)
    strike(loader.pid, signal.SIGSTOP)
    for process in (family := run.family()):
        process.suspend()
    time.sleep(2.4)
    for process in family:
        process.resume()
    run.await_event("commit", time.time() + 6)
    assert not is_gone(loader) and not run.events("abort")


HOLDING_THE_INTERPRETER = """
import ctypes, os, sys

def block_once():
    from meshcut.commits import Shards
    write = Shards.write

    def blocking_write(self, schema, save, rank, blocks):
        if rank == 1 and save.step == 6 and not os.path.exists({marker!r}):
            open({marker!r}, "w").close()
            sys.setswitchinterval(1e-4)  # Those that wait for the lock then use as much time as on a busy machine.
            ctypes.PyDLL(None).pause()
        return write(self, schema, save, rank, blocks)

    Shards.write = blocking_write

os.register_at_fork(after_in_child=lambda: "meshcut.runtime.worker.snapshot" in sys.modules and block_once())
"""


def test_a_worker_whose_blocked_thread_holds_the_interpreter_lock_is_replaced(tmp_path, slowly, hurry, undisturbed):
    """Its other threads keep waking to ask for the lock, so the kernel shows them at work."""
    (tmp_path / "sitecustomize.py").write_text(HOLDING_THE_INTERPRETER.format(marker=str(tmp_path / "blocked")))
    prefix = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    with train(tmp_path / "run", *slowly, prefix=prefix) as run:
        eventually((tmp_path / "blocked").exists)
        blocked_at = (tmp_path / "blocked").stat().st_mtime
        run.await_aborts(RANKS - {1}, blocked_at)
        eventually(lambda: run.events("resume", blocked_at), patience_s=45)
        hurry.touch()
        assert run.result()["state_digest"] == undisturbed["state_digest"]
