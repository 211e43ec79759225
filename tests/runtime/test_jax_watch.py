"""Which threads the jax engine takes for a sign that a worker is still working."""

import ctypes
import itertools
import threading
import time

import pytest

from meshcut.runtime.os import processes
from meshcut.runtime.protocol import Timing
from meshcut.runtime.worker import jax_sockets
from meshcut.runtime.worker.jax_watch import Watch
from tests.runtime.commands import eventually

TIMING = Timing()
CALLER, GLOO, PEER = 1, 2, "127.0.0.1"


class Kernel:
    """Shows a watch one thread beside the caller, which is always runnable and never sleeps."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, name: str = "python") -> None:
        self.received_bytes = 0
        self._thread = processes.ThreadState(GLOO, name, runnable=True, paused=False, cpu_s=0.0)
        self._watch = Watch(0.0, TIMING, 0, [PEER], CALLER)
        self._clock = itertools.count(TIMING.heartbeat_s, TIMING.heartbeat_s)
        monkeypatch.setattr(processes, "threads", lambda _: [self._thread])
        monkeypatch.setattr(processes, "times_slept", lambda _: 0)
        monkeypatch.setattr(jax_sockets, "links", lambda: [jax_sockets.Link(1, PEER, 0, self.received_bytes, 0)])

    def stuck_s_after(self, seconds: float, share_of_a_core: float, runnable: bool = True) -> float:
        self._thread = self._thread._replace(runnable=runnable)
        for _ in range(round(seconds / TIMING.heartbeat_s)):
            self._thread = self._thread._replace(cpu_s=self._thread.cpu_s + share_of_a_core * TIMING.heartbeat_s)
            waits = self._watch.look(next(self._clock), is_calling=True)
        return waits.stuck_s


@pytest.mark.parametrize("share_of_a_core", [1.0, 0.2, 0.05])
def test_a_thread_that_spins_hides_no_deadlock(monkeypatch, share_of_a_core):
    """Gloo's does, for as long as bytes wait for a receive that has not been posted."""
    assert Kernel(monkeypatch).stuck_s_after(8, share_of_a_core) >= TIMING.deadlock_s


@pytest.mark.parametrize("share_of_a_core", [0.0, 0.002])
def test_a_thread_that_is_starved_is_waited_for(monkeypatch, share_of_a_core):
    assert Kernel(monkeypatch).stuck_s_after(20, share_of_a_core) == 0


def test_a_thread_that_spun_is_waited_for_again_once_it_has_new_bytes_to_read(monkeypatch):
    kernel = Kernel(monkeypatch)
    assert kernel.stuck_s_after(3, share_of_a_core=1) > 0
    kernel.received_bytes += 1
    assert kernel.stuck_s_after(20, share_of_a_core=0) == 0


@pytest.mark.parametrize("name", ["python", "tf_XLAEigen"])
def test_a_thread_that_waited_for_a_core_and_found_nothing_to_do_does_not_restart_the_count(monkeypatch, name):
    kernel = Kernel(monkeypatch, name)
    kernel.stuck_s_after(3, share_of_a_core=0, runnable=False)
    assert kernel.stuck_s_after(2, share_of_a_core=0.005) == 0
    assert kernel.stuck_s_after(2.5, share_of_a_core=0, runnable=False) >= TIMING.deadlock_s


def test_xla_may_compute_for_any_time(monkeypatch):
    assert Kernel(monkeypatch, "tf_XLAEigen").stuck_s_after(20, share_of_a_core=1) == 0


def test_a_real_thread_that_spins():
    libc, lock = ctypes.CDLL(None), ctypes.byref(ctypes.c_int())
    libc.pthread_spin_init(lock, 0)
    libc.pthread_spin_lock(lock)
    spinner = threading.Thread(target=libc.pthread_spin_lock, args=[lock])
    spinner.start()
    try:
        watch = Watch(time.monotonic(), TIMING, 0, [], calling_thread=0)
        eventually(lambda: watch.look(time.monotonic(), is_calling=True).stuck_s > 2)
    finally:
        libc.pthread_spin_unlock(lock)
        spinner.join()
