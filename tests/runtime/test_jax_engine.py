"""`--engine jax`: the same plan, commits and abort promise, with collectives on Gloo."""

import ctypes
import itertools
import os
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import pytest
from jax.sharding import PartitionSpec as P

from checker.lab import shim
from meshcut import _gloo
from meshcut.backends.jax.monitors.paused_threads import PausedThreads
from meshcut.compiler import Options, compile_function
from meshcut.runtime import LocalPool
from meshcut.runtime.protocol import Timing
from meshcut.system.threads import is_runnable, thread_states
from tests.runtime.commands import PATIENCE_S, RANKS, eventually, is_gone, train
from tests.runtime.test_cluster import Lab, ranks_on
from tests.runtime.test_faults import PTRACE_INTERRUPT, PTRACE_SEIZE, WAIT_FOR_THREADS, strike
from tests.runtime.test_pool_aborts import in_workers  # noqa: F401
from tests.support.needs import needs_namespaces

pytestmark = pytest.mark.processes

JAX = ("--engine", "jax")
PTRACE_CONT = 7
FUTEX_CALLS = ("202", "98")
"""The number of that system call on x86-64 and on Arm."""
FUTEX_WAITS = (0, 9)
GATHERING_JOB = """
import jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh):
    init = lambda key: dict.fromkeys(["rows", "all"], jnp.ones((4, 4_000_000)))
    step = lambda state, _: (dict.fromkeys(state, state["rows"]), {})
    return meshcut.Job(mesh, init, np.float32, step, {"rows": P("data"), "all": P()})
"""


@pytest.fixture(scope="module")
def on_jax(tmp_path_factory) -> dict:
    with train(tmp_path_factory.mktemp("on_jax"), *JAX) as run:
        return run.result() | {"losses": [event["metrics"]["loss"] for event in run.events("step")]}


def test_it_trains_as_the_native_engine_does(tmp_path, on_jax):
    with train(tmp_path, steps=20) as run:
        assert run.result()["plan_hash"] == on_jax["plan_hash"]
        np.testing.assert_allclose(
            on_jax["losses"][:20], [step["metrics"]["loss"] for step in run.events("step")], 1e-4
        )
    assert on_jax["measured_process_bytes"] <= on_jax["process_bytes"]
    assert on_jax["measured_sent_bytes"] == on_jax["sent_bytes"] > 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_a_worker_and_then_the_one_that_hosts_jaxs_service(tmp_path, slowly, hurry, on_jax, number):
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        for rank in (2, 0):
            victim = psutil.Process(run.pid("worker_started", rank=rank))
            struck_at = strike(victim.pid, number)
            assert {abort["suspect"] for abort in run.await_aborts(RANKS - {rank}, struck_at)} == {rank}
            run.await_recovery(struck_at)
            if number == signal.SIGSTOP:
                run.await_aborts({rank}, strike(victim.pid, signal.SIGCONT))
                eventually(lambda victim=victim: is_gone(victim))
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]
        assert len(run.events("resume")) == 2


def test_a_thread_that_only_lacked_a_core_is_not_taken_for_blocked(monkeypatch):
    sleeper = threading.Thread(target=(woken := threading.Event()).wait)
    sleeper.start()
    eventually(lambda: not is_runnable(sleeper.native_id))
    overdue = iter([[sleeper.native_id]] * 2)
    monkeypatch.setattr(_gloo, "overdue_threads", lambda: next(overdue, []))
    is_late_one_blocked = PausedThreads().stays_paused(PATIENCE_S)
    overdue = itertools.repeat([sleeper.native_id])
    is_sleeper_blocked = PausedThreads().stays_paused(0.1)
    woken.set()
    assert is_sleeper_blocked and not is_late_one_blocked


@pytest.fixture
def patient_workers(in_workers):  # noqa: F811
    """On a busy machine a worker may be replaced for being slow. These are not, and say why if they are replaced."""
    in_workers(
        "import meshcut.backends.jax.device as d, meshcut.runtime.worker.agent_link as a\n"
        "d.LEAVE_WITHIN_S = a.RESTART_GRACE_S = 60\n"
        "import meshcut.support.logs as logs; logs.show_logs('INFO')"
    )


def test_workers_outlive_an_abort_in_the_middle_of_a_message(tmp_path, patient_workers):
    """Gloo never ends the wait for such a message. This job is nearly always receiving one."""
    (job := tmp_path / "gathering.py").write_text(GATHERING_JOB)
    with train(tmp_path / "run", *JAX, job=job, mesh="data=4", steps=10**6) as run:
        for turn in range(10):
            run.await_event("step", time.time())
            time.sleep(0.011 * turn)
            run.await_event("resume", strike(run.pid("worker_started", rank=3), signal.SIGKILL))
        assert len({event["pid"] for event in run.events("worker_started") if event["rank"] < 3}) == 3


def loader_stacks(process: psutil.Process) -> int:
    """Counts the mappings of native/cpu_kernels/stacks.cc, which are 64 MiB less their guard."""
    return sum(each.size == (64 << 20) - (64 << 10) for each in process.memory_maps(grouped=False))


def test_workers_outlive_aborts_and_gain_no_thread_file_or_stack(tmp_path, slowly, hurry, on_jax, patient_workers):
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        survivors, held = [psutil.Process(run.pid("worker_started", rank=rank)) for rank in (0, 1)], []
        for rank in (2, 3, 2, 3, 2):
            run.await_recovery(strike(run.pid("worker_started", rank=rank), signal.SIGKILL))
            run.await_event("commit", time.time())
            held.append(np.array([(each.num_threads(), each.num_fds(), loader_stacks(each)) for each in survivors]))
        assert (np.minimum(*held[-2:]) <= np.maximum(*held[:2]) + 2).all(), held
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]
        assert {event["pid"] for event in run.events("worker_started") if event["rank"] < 2} == {
            each.pid for each in survivors
        }


def test_a_short_pause_only_delays_and_a_lost_coordinator_or_agent_is_replaced(tmp_path, slowly, hurry, on_jax):
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        strike(pid := run.pid("worker_started", rank=0), signal.SIGSTOP)
        time.sleep(2.5)
        run.await_event("commit", strike(pid, signal.SIGCONT) + 1)
        assert not run.events("abort")
        for role in ("coordinator", "agent"):
            struck_at = strike(run.pid(f"{role}_started"), signal.SIGKILL)
            run.await_aborts(RANKS, struck_at)
            run.await_recovery(struck_at)
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]


def test_a_worker_whose_busiest_thread_freezes_while_its_heartbeats_go_on(tmp_path, slowly, hurry, on_jax):
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        pid = run.pid("worker_started", rank=1)
        others = [psutil.Process(each.id) for each in psutil.Process(pid).threads() if each.id != pid]
        thread = max(others, key=lambda each: each.num_ctx_switches().voluntary).pid  # Gloo's threads have no names.
        libc, struck_at = ctypes.CDLL(None), time.time()
        if libc.ptrace(PTRACE_SEIZE, thread, 0, 0) != 0:
            pytest.skip("this system does not let a test freeze one thread")
        libc.ptrace(PTRACE_INTERRUPT, thread, 0, 0)
        assert {abort["suspect"] for abort in run.await_aborts(RANKS, struck_at)} == {1}
        while os.WIFSTOPPED(os.waitpid(thread, WAIT_FOR_THREADS)[1]):  # Its process cannot go before it is reaped.
            pass
        run.await_recovery(struck_at)
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]


def freeze_while_waiting(libc, pid: int) -> float:
    """Freezes a main thread in a wait, and returns when. Frozen with the GIL, it would pause the whole worker."""
    while True:
        struck_at = time.time()
        libc.ptrace(PTRACE_INTERRUPT, pid, 0, 0)
        os.waitpid(pid, WAIT_FOR_THREADS)
        call, _, operation, *_ = Path(f"/proc/{pid}/syscall").read_text().split()
        if call in FUTEX_CALLS and int(operation, 16) & 0x7F in FUTEX_WAITS:
            return struck_at
        libc.ptrace(PTRACE_CONT, pid, 0, 0)
        time.sleep(0.01)


def test_a_worker_whose_main_thread_stays_frozen_is_replaced(tmp_path, slowly):
    """That thread cannot ask for a restart, and Gloo's and gRPC's threads make the worker look alive to its agent."""
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        pid, libc = run.pid("worker_started", rank=1), ctypes.CDLL(None)
        if libc.ptrace(PTRACE_SEIZE, pid, 0, 0) != 0:
            pytest.skip("this system does not let a test freeze one thread")
        try:
            struck_at = freeze_while_waiting(libc, pid)
            run.await_aborts(RANKS, struck_at)
            eventually(lambda: run.events("resume", struck_at), patience_s=30)
        finally:
            os.kill(pid, signal.SIGKILL)
            while os.WIFSTOPPED(os.waitpid(pid, WAIT_FOR_THREADS)[1]):
                pass


def test_a_thread_that_blocks_for_ever_inside_xla(tmp_path, slowly, hurry, on_jax):
    """It is neither paused nor in a collective: the handler of a signal puts it to sleep."""
    (tmp_path / "sitecustomize.py").write_text(
        "import ctypes, signal\nlibc = ctypes.CDLL(None)\nlibc.signal(signal.SIGUSR1, libc.pause)\n"
    )
    with_handler = "env", f"PYTHONPATH={os.pathsep.join([str(tmp_path), *sys.path])}"
    with train(tmp_path / "run", *JAX, *slowly, prefix=with_handler) as run:
        run.await_event("commit")
        pid, struck_at = run.pid("worker_started", rank=1), time.time()
        in_xla = [thread.id for thread in thread_states(pid) if thread.name.startswith("tf_XLA")]
        assert in_xla and not any(ctypes.CDLL(None).tgkill(pid, thread, signal.SIGUSR1) for thread in in_xla)
        run.await_aborts(RANKS, struck_at)
        run.await_recovery(struck_at)
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]


def test_the_wall_clock_may_jump_back_and_forth(tmp_path, slowly):
    """A jump back makes JAX's heartbeats look overdue, and a jump forward ends the timeout of a wait in Gloo."""
    controls = shim.Controls.create(tmp_path / "controls")
    with_shim = "env", f"LD_PRELOAD={shim.build(tmp_path)}", f"CHECKER_CONTROLS={tmp_path / 'controls'}"
    with train(tmp_path / "run", *JAX, *slowly, prefix=with_shim) as run:
        run.await_event("commit")
        pid = run.pid("worker_started", rank=1)
        controls.clock_offset_s = -24 * 3600
        strike(pid, signal.SIGSTOP)
        time.sleep(2.5)
        controls.clock_offset_s = 0
        run.await_event("commit", strike(pid, signal.SIGCONT) + 1)
        assert not run.events("abort")


def test_a_long_kernel_is_no_deadlock(tmp_path):
    with train(tmp_path, *JAX, "--set", "busy_at=2", "--step-deadline", 20, mesh="data=2,model=1") as run:
        assert "took over 20 s" in run.await_event("abort")["reason"]


def test_it_listens_only_on_loopback(tmp_path, slowly):
    with train(tmp_path / "run", *JAX, *slowly) as run:
        run.await_event("commit")
        sockets = [each for process in run.family() for each in process.net_connections("tcp")]
        assert {each.laddr.ip.removeprefix("::ffff:") for each in sockets} == {"127.0.0.1"}


@needs_namespaces
def test_cut_links_and_an_unplugged_machine(tmp_path, slowly, hurry, on_jax):
    with Lab(tmp_path, hosts=2, coordinators=1, job_flags=slowly, engine="jax") as lab:
        run, _ = lab.start(0), lab.start(1)
        run.await_event("commit")
        assert len(ranks_on(run, 1)) == 2

        cut_at = time.time()  # Only the workers' own links, and only one way. Heartbeats go on.
        lab.hosts[1].drop("tcp sport != 7000")
        run.await_aborts(RANKS, cut_at)
        lab.hosts[1].heal()
        run.await_recovery(cut_at)

        cut_at = time.time()
        lab.hosts.unplug(1)
        run.await_aborts(RANKS, cut_at)
        lab.hosts.plug(1)
        run.await_recovery(cut_at)
        hurry.touch()
        assert run.result()["state_digest"] == on_jax["state_digest"]


@needs_namespaces
def test_timeouts_do_not_add_up_when_machines_are_unplugged_just_before_a_cut_link_is_found(tmp_path, slowly):
    """The cut is between the other two hosts, so the first must have heard of the silence as it grew."""
    with Lab(tmp_path, hosts=3, coordinators=1, job_flags=slowly, engine="jax", mesh="data=3,model=2") as lab:
        run, *_ = map(lab.start, range(3))
        run.await_event("commit")
        lab.hosts[1].drop(f"ip saddr {lab.hosts[2].address}")
        cut_at = time.time()
        time.sleep(4.6)
        lab.hosts.unplug(1)
        lab.hosts.unplug(2)
        aborted_at = max(abort["time"] for abort in run.await_aborts(set(range(6)), cut_at))
        assert aborted_at - cut_at < Timing().abort_by_s + 0.2


def test_plain_functions_on_one_mesh_after_another():
    x = np.arange(35, dtype=np.int32).reshape(7, 5)
    with LocalPool("jax") as workers:
        for size in (3, 1, 2):
            compiled = compile_function(lambda x: x.T @ x, [x], {"a": size}, (P("a"),), None, Options(engine="jax"))
            workers.load(compiled.bundle)
            np.testing.assert_array_equal(workers.call([x])[0], x.T @ x)
