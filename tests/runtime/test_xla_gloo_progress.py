"""Tests what `GlooProgress` counts as progress, and holds real Gloo to the assumptions that it makes."""

import ctypes
import itertools
import multiprocessing
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut import _gloo
from meshcut.backends.jax.device import is_communication_failure
from meshcut.backends.jax.monitors import gloo_progress
from meshcut.backends.jax.monitors.gloo_progress import GlooProgress
from meshcut.rpc import LOOPBACK, Address
from meshcut.rpc.tcp import TcpInfo
from meshcut.runtime.protocol import Timing
from meshcut.system.threads import ThreadState
from tests.runtime.commands import eventually
from tests.support.ports import free_ports

TIMING = Timing()
CALLER, GLOO = 1, 2
MESSAGE_BYTES = 1 << 20


class Kernel:
    """A fake kernel that shows one thread beside the caller. That thread never sleeps while it is runnable."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, name: str = "python") -> None:
        self.received_bytes = 0
        self._thread = ThreadState(GLOO, name, runnable=True, paused=False, cpu_s=0.0)
        self._progress = GlooProgress([], CALLER)
        monkeypatch.setattr(gloo_progress, "thread_states", lambda _: [self._thread])
        monkeypatch.setattr(gloo_progress, "times_slept", lambda _: 0)
        monkeypatch.setattr(
            self._progress,
            "_connections",
            lambda: [TcpInfo(*[0] * len(TcpInfo._fields))._replace(received_bytes=self.received_bytes)],
        )

    def stuck_s_after(self, seconds: float, share_of_a_core: float, runnable: bool = True, **where: bool) -> float:
        self._thread = self._thread._replace(runnable=runnable)
        for _ in range(round(seconds / TIMING.heartbeat_s)):
            self._thread = self._thread._replace(cpu_s=self._thread.cpu_s + share_of_a_core * TIMING.heartbeat_s)
            stalled_s = self._progress.stalled_s(TIMING.heartbeat_s, call=0, **where)
        return stalled_s


@pytest.mark.parametrize("share_of_a_core", [1.0, 0.2, 0.05])
def test_a_thread_that_spins_hides_no_deadlock(monkeypatch, share_of_a_core):
    """Gloo's thread spins for as long as bytes wait for a receive that has not been posted."""
    assert Kernel(monkeypatch).stuck_s_after(8, share_of_a_core) >= TIMING.deadlock_s


@pytest.mark.parametrize("share_of_a_core", [0.0, 0.002])
def test_a_thread_that_is_starved_is_waited_for(monkeypatch, share_of_a_core):
    assert Kernel(monkeypatch).stuck_s_after(20, share_of_a_core) == 0


@pytest.mark.parametrize(("name", "is_excused"), [("python", False), ("tf_XLAEigen", True)])
def test_outside_a_collective_only_xlas_threads_are_waited_for(monkeypatch, name, is_excused):
    assert (Kernel(monkeypatch, name).stuck_s_after(8, 0.0, may_need_gloo=False) == 0) == is_excused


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


@pytest.mark.parametrize("wakes", [True, False], ids=["it wakes regularly", "it gets no core"])
def test_a_thread_that_is_runnable_in_gloos_wait_hides_a_deadlock_only_if_it_is_starved(monkeypatch, wakes):
    kernel, sleeps = Kernel(monkeypatch, "tf_XLAEigen"), itertools.count(step=wakes)
    monkeypatch.setattr(_gloo, "sleeping_threads", lambda: [GLOO])
    monkeypatch.setattr(gloo_progress, "times_slept", lambda _: next(sleeps))
    assert (kernel.stuck_s_after(8, share_of_a_core=0) >= TIMING.deadlock_s) == wakes


def test_xla_may_compute_for_any_time(monkeypatch):
    assert Kernel(monkeypatch, "tf_XLAEigen").stuck_s_after(20, share_of_a_core=1) == 0


def stalls_for(seconds: float, progress: GlooProgress):
    """Returns a condition that samples `progress` by the real clock."""
    sampled_at = time.monotonic()

    def condition() -> bool:
        nonlocal sampled_at
        before, sampled_at = sampled_at, time.monotonic()
        return progress.stalled_s(sampled_at - before, call=0) > seconds

    return condition


def test_a_real_thread_that_spins():
    libc, lock = ctypes.CDLL(None), ctypes.byref(ctypes.c_int())
    libc.pthread_spin_init(lock, 0)
    libc.pthread_spin_lock(lock)
    spinner = threading.Thread(target=libc.pthread_spin_lock, args=[lock])
    spinner.start()
    try:
        eventually(stalls_for(2, GlooProgress([], calling_thread=0)))
    finally:
        libc.pthread_spin_unlock(lock)
        spinner.join()


def join_gloo(rank: int, service: Address):
    """Joins a group of two, and returns a function that sums an array over the group."""
    jax.config.update("jax_num_cpu_devices", 1)
    jax.config.update("jax_cpu_enable_async_dispatch", False)
    jax.distributed.initialize(str(Address(LOOPBACK, service.port)), 2, rank)
    mesh, spec = jax.sharding.Mesh(jax.devices(), "x"), jax.sharding.PartitionSpec()

    @jax.jit
    @jax.shard_map(mesh=mesh, in_specs=spec, out_specs=spec, check_vma=False)
    def total(block):
        return jax.lax.psum(block, "x")

    sharding, ones = jax.sharding.NamedSharding(mesh, spec), np.ones(MESSAGE_BYTES // 4, np.float32)
    block = jax.make_array_from_callback(ones.shape, sharding, lambda _: ones)
    executable = total.lower(block).compile().runtime_executable()
    # Workers call executables like this. Through `jax.jit`, the same failure is sometimes a ValueError with no code.
    return lambda: jax.block_until_ready(executable.execute_sharded([block]).disassemble_into_single_device_arrays())


def peer(service: Address, pipe) -> None:
    """Makes as many calls as it is told to, and then ends."""
    call = join_gloo(1, service)
    while pipe.recv():
        call()
    os._exit(0)


def check_assumptions(service: Address, pipe) -> None:
    call, caller = join_gloo(0, service), ThreadPoolExecutor(1)
    own_host = Address(socket.gethostname(), service.port)  # JAX has Gloo listen there.
    progress = GlooProgress([service, own_host], caller.submit(threading.get_native_id).result())
    pipe.send(True)
    caller.submit(call).result()

    sent_before, waiting = progress.moved_bytes()[0], caller.submit(call)
    eventually(stalls_for(1, progress), patience_s=60)  # Waiting in a collective does not look like computing.
    pipe.send(True)
    waiting.result()
    eventually(lambda: progress.moved_bytes()[0] - sent_before >= MESSAGE_BYTES, patience_s=60)

    pipe.send(False)
    lost_peer = caller.submit(call).exception()
    assert is_communication_failure(lost_peer), repr(lost_peer)
    assert not is_communication_failure(caller.submit(jnp.ones, 1 << 45).exception()), "that is a lack of memory"

    spin = jax.jit(lambda x: jax.lax.fori_loop(0, 2**30, lambda _, x: jnp.sin(x), x)).lower(np.ones(1 << 18)).compile()
    endless = caller.submit(lambda: spin(np.ones(1 << 18)).block_until_ready())
    for _ in range(8):
        time.sleep(0.25)
        assert progress.stalled_s(0.25, call=1) < 1, "computing looks like a stall"
    assert endless.running()
    os._exit(0)


@pytest.mark.processes
def test_real_gloo_meets_the_assumptions():
    service = Address(LOOPBACK, free_ports(1))
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    checker = context.Process(target=check_assumptions, args=(service, ours))
    other = context.Process(target=peer, args=(service, theirs))
    try:
        checker.start()
        other.start()
        checker.join(200)
        assert checker.exitcode == 0
    finally:
        checker.kill()
        other.kill()
