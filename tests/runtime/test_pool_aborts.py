"""Faults that hide behind a long step or a long message end a call in time, on a pool of workers as in a run."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import jax.numpy as jnp
import numpy as np
import psutil
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends.accelerator import compiler
from meshcut.backends.accelerator.stand_in import with_stand_ins
from meshcut.backends.jax.monitors.gloo_progress import XLA_THREAD_PREFIX
from meshcut.compiler import Options, compile_function
from meshcut.errors import MeshcutError
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Link, Target
from meshcut.runtime import LocalPool
from meshcut.runtime.protocol import events
from meshcut.runtime.protocol.alone import LoneMesh
from meshcut.runtime.protocol.calls import Order, OrderArrived
from meshcut.runtime.protocol.messages import HasState, Heartbeat, Ready
from meshcut.system.threads import HELPER_PREFIX, ThreadState, thread_states
from tests.runtime.commands import ABORT_BOUND_S, eventually
from tests.runtime.diverging_job import spin

pytestmark = pytest.mark.processes

both_engines = pytest.mark.parametrize("engine", ["native", "jax"])
X = np.arange(1 << 16, dtype=np.int32)
MINUTES = np.int32(100_000)
"""A count for which `spin` takes minutes."""
BLOCK_ON_SIGNAL = "import ctypes, signal\nlibc = ctypes.CDLL(None)\nlibc.signal(signal.SIGUSR1, libc.pause)\n"
RANK_1_SKIPS_ITS_SECOND_CALL = """
import itertools
from meshcut.runtime.worker.orders import WorkerOrders
def skipping(self, state, call=WorkerOrders.call, count=itertools.count()):
    return 0 if next(count) == self._join.rank == 1 else call(self, state)
WorkerOrders.call = skipping
"""


@pytest.fixture
def in_workers(tmp_path, monkeypatch):
    """Gives a function that makes each worker run some code as it starts."""

    def run(code: str) -> None:
        hook = f"import os\nos.register_at_fork(after_in_child=lambda: exec({code!r}, {{}}))\n"
        with open(tmp_path / "sitecustomize.py", "a") as file:
            file.write(hook)
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(tmp_path), *sys.path]))

    return run


@pytest.fixture
def rank_1_differs(in_workers):
    """Rank 1 gets the last argument in place of the one before it, although both are replicated."""
    in_workers(
        "from meshcut.runtime.worker.orders import WorkerOrders\n"
        "def altered(self, *given, read=WorkerOrders._arguments):\n"
        "    blocks = read(self, *given)\n"
        "    return [*blocks[:-2], blocks[-1], blocks[-1]] if self._join.rank == 1 else blocks\n"
        "WorkerOrders._arguments = altered"
    )


def bundle_of(engine: str, function, x: np.ndarray = X, scalars: int = 0):
    arguments, specs = [x, *[np.int32(0)] * scalars], [P("a"), *[P()] * scalars]
    return compile_function(function, arguments, {"a": 2}, specs, None, Options(engine=engine)).bundle


@contextmanager
def loaded(engine: str, bundle) -> Iterator[LocalPool]:
    with LocalPool(engine) as workers:
        workers.load(bundle)
        yield workers


@contextmanager
def fails_in_time(reason: str) -> Iterator[None]:
    began_at = time.monotonic()
    with pytest.raises(MeshcutError, match=reason):
        yield
    assert time.monotonic() - began_at < ABORT_BOUND_S


def threads_of(workers: LocalPool, rank: int) -> list[ThreadState]:
    """Returns a worker's threads in the order of their birth, without the helpers."""
    pid = workers.pids[rank]
    return [thread for thread in thread_states(pid) if not thread.name.startswith(HELPER_PREFIX)]


def block(threads: list[ThreadState], chosen: list[ThreadState]) -> None:
    assert chosen and not any(ctypes.CDLL(None).tgkill(threads[0].id, thread.id, signal.SIGUSR1) for thread in chosen)


def add_sum(x, tally):
    return lax.with_sharding_constraint(3 * x + x.sum(), P("a")), 3 * tally + 1


def in_a_loop(x, spins, trips, _):
    x, tally = lax.fori_loop(0, trips, lambda _, carry: add_sum(*carry), (x, 0))
    return x + spin(spins + tally % 2)


def in_a_branch(x, spins, way, _):
    return lax.cond(way > 1, lambda: add_sum(x, 0)[0], lambda: x + spin(spins))


@both_engines
@pytest.mark.parametrize("function", [in_a_loop, in_a_branch])
def test_a_worker_that_leaves_out_a_collective_and_computes_on_is_found(rank_1_differs, engine, function):
    with loaded(engine, bundle_of(engine, function, scalars=3)) as workers:
        (agreed,) = workers.call([X, *np.int32([0, 2, 2])])
        np.testing.assert_array_equal(agreed, summed(2 if function is in_a_loop else 1))
        with fails_in_time("issued collective|the same collectives"):
            workers.call([X, MINUTES, *np.int32([2, 1])])


def summed(times: int) -> np.ndarray:
    x = X
    for _ in range(times):
        x = 3 * x + x.sum(dtype=np.int32)
    return x


def counted_trips(x, _):
    return lax.while_loop(lambda carry: carry[1] < 3, lambda carry: (add_sum(*carry)[0], carry[1] + 1), (x, 0))


@pytest.mark.parametrize("function", [counted_trips, lambda x, way: in_a_branch(x, 0, way, 0)], ids=["while", "cond"])
def test_the_plan_counts_the_bytes_with_which_workers_agree(function):
    bundle = bundle_of("native", function, scalars=1)
    with loaded("native", bundle) as workers:
        workers.call([X, np.int32(2)])
        assert workers.sent_bytes == bundle.sent_bytes


def test_the_jax_engine_counts_the_padding_and_the_checksums_that_it_sends():
    def uneven(x):
        x, _ = lax.scan(lambda x, _: (jnp.roll(x, 5, 0) + x.sum(0), None), x, length=3)
        x, _ = lax.while_loop(
            lambda carry: carry[1] < 2, lambda carry: (carry[0] + carry[0].max(), carry[1] + 1), (x, 0)
        )
        return lax.with_sharding_constraint(x, P(None, "a"))

    x = np.ones((100, 70_001), jnp.bfloat16)
    bundle = compile_function(uneven, [x], {"a": 3}, [P("a")], None, Options(engine="jax")).bundle
    with loaded("jax", bundle) as workers:
        workers.call([x])
        assert workers.sent_bytes == bundle.sent_bytes


def sum_after_spinning(x, spins, _):
    return add_sum(x + spin(spins), 0)


@pytest.mark.parametrize(
    ("engine", "victim"), [("native", "caller"), ("jax", "caller"), ("jax", "gloo"), ("jax", "connecting")]
)
def test_a_thread_that_blocks_while_it_waits_for_a_busy_peer_is_found(in_workers, rank_1_differs, engine, victim):
    in_workers(BLOCK_ON_SIGNAL)
    with ThreadPoolExecutor(1) as caller, loaded(engine, bundle_of(engine, sum_after_spinning, scalars=2)) as workers:
        if victim != "connecting":  # Left to itself, Gloo would connect in the first collective.
            workers.call([X, *np.int32([0, 0])])
        cpu_s = lambda: sum(thread.cpu_s for thread in threads_of(workers, 0))  # noqa: E731
        before_s, call = cpu_s(), caller.submit(workers.call, [X, MINUTES, np.int32(0)])
        eventually(lambda: cpu_s() > before_s + 1 and not any(thread.runnable for thread in threads_of(workers, 1)))
        threads = threads_of(workers, 1)
        in_xla = [thread for thread in threads if thread.name.startswith(XLA_THREAD_PREFIX)]
        unnamed = [thread for thread in threads[1:] if thread.name == threads[0].name]
        if victim == "gloo":
            block(threads, [max(unnamed, key=lambda thread: psutil.Process(thread.id).num_ctx_switches().voluntary)])
        else:
            block(threads, [*in_xla, threads[0] if engine == "native" else unnamed[0]])
        if not wait([call], ABORT_BOUND_S).done:
            os.kill(threads[0].id, signal.SIGKILL)
        with pytest.raises(MeshcutError, match=r"Worker 1 on this machine is hung|worker 1 is paused or blocked"):
            call.result()


def gather_beside_arithmetic(x, weights, spins, _):
    weights = lax.with_sharding_constraint(weights + spin(spins), P("a"))
    matrix = np.eye(512, dtype=np.float32)  # Matmuls keep their place among the collectives, and so pin the loop.
    x = lax.fori_loop(0, 10**5, lambda _, x: jnp.cos(x), x @ matrix) @ matrix
    return lax.with_sharding_constraint(x @ lax.with_sharding_constraint(weights, P()), P("a"))


def test_a_background_thread_that_blocks_while_its_worker_computes_is_found(in_workers, rank_1_differs):
    in_workers(BLOCK_ON_SIGNAL)
    arguments = [np.ones((8192, 512), np.float32), np.ones((512, 512), np.float32), MINUTES, np.int32(0)]
    specs, options = [P("a"), P("a"), P(), P()], Options(target=Target(between=Link(1e8, 1e-4)))
    bundle = compile_function(gather_beside_arithmetic, arguments, {"a": 2}, specs, None, options).bundle
    assert any(bucket.background for bucket in bundle.functions["call"].collectives)
    with ThreadPoolExecutor(1) as caller, loaded("native", bundle) as workers:
        call, (worker, *_) = caller.submit(workers.call, arguments), threads_of(workers, 1)
        lane = lambda: [thread for thread in thread_states(worker.id) if thread.name == "mc-net-lane"]  # noqa: E731
        try:
            eventually(lane)
            block([worker], lane())
            wait([call], ABORT_BOUND_S)
        finally:
            if not call.done():
                os.kill(worker.id, signal.SIGKILL)
        with pytest.raises(MeshcutError, match="transfers for worker 1 is paused or blocked"):
            call.result()


def test_gloo_has_connected_every_group_before_the_first_call():
    """Connecting gives up on a peer that is 30 s late, so no call may be left to do it."""

    def in_several_groupings(x):
        both = lax.with_sharding_constraint(lax.with_sharding_constraint(x + 1, P(("b", "a"))), P())
        return x.sum(0), x.sum(1), both

    def connections() -> list[int]:
        return [len(psutil.Process(threads_of(workers, rank)[0].id).net_connections()) for rank in range(4)]

    x, mesh = np.arange(64, dtype=np.int32).reshape(8, 8), {"a": 2, "b": 2}
    compiled = compile_function(in_several_groupings, [x], mesh, [P("a", "b")], None, Options(engine="jax"))
    with loaded("jax", compiled.bundle) as workers:
        before = connections()
        np.testing.assert_array_equal(workers.call([x])[2], x + 1)
        assert connections() == before


@both_engines
def test_a_deadlock_is_found(in_workers, engine):
    in_workers(RANK_1_SKIPS_ITS_SECOND_CALL)
    with loaded(engine, bundle_of(engine, jnp.sum)) as workers:
        workers.call([X])
        with fails_in_time("No worker can go on"):
            workers.call([X])


def faults_after(beats) -> Iterator[str]:
    """Each beat has the time since the last, and the wait that the one worker reports."""
    mesh = LoneMesh(0.0, generation=1, workers=1, infers_stalls=False)
    (worker,) = (effect.child for effect in mesh.handle(0.0, events.Tick()) if isinstance(effect, events.Spawn))
    mesh.handle(0.0, events.ChildStarted(worker, 1))
    for message in (Ready(b"address"), HasState(1)):
        mesh.handle(0.0, events.ChildSaid(worker, message))
    mesh.handle(0.0, OrderArrived(Order(1, 0, 1, "call")))
    now = 0.0
    for beat, (gap_s, stuck_s) in enumerate(beats, 1):
        now += gap_s
        mesh.handle(now, events.ChildSaid(worker, Heartbeat(beat, now, stuck_s=stuck_s)))
        mesh.handle(now, events.Tick())
        yield mesh.fault.reason if mesh.fault else ""


def test_a_deadlock_is_timed_by_the_workers_own_waits():
    """The one worker briefly waits for a core, and reports no wait for its peers in that heartbeat."""
    *earlier, last = faults_after([*[(0.5, each / 2) for each in range(12)], (0.5, 0.0), (0.5, 6.5)])
    assert not any(earlier) and "no worker can go on" in last


def test_a_minute_in_which_everything_is_stopped_is_no_deadlock():
    beats = [*[(0.5, 0.0)] * 20, (60.0, 60.0), (0.5, 60.0), *[(0.5, 0.0)] * 20]
    assert not any("no worker can go on" in fault for fault in faults_after(beats))


STOPPED_AND_CONTINUED = """
import sys
from tests.runtime.test_pool_aborts import X, bundle_of, jnp, loaded
with loaded("native", bundle_of("native", jnp.sum)) as workers:
    print(workers.pids[0], workers.pids[1], flush=True)
    sys.stdin.readline()
    assert workers.call([X]) == [X.sum()]
"""


def test_a_call_survives_ctrl_z_while_one_worker_waits_for_another():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0, "cwd": Path(__file__).parents[2]}
    with subprocess.Popen([sys.executable, "-c", STOPPED_AND_CONTINUED], start_new_session=True, **pipes) as caller:
        waiting, late = map(psutil.Process, map(int, caller.stdout.readline().split()))
        files = waiting.num_fds()
        late.suspend()
        caller.stdin.write(b"\n")
        eventually(lambda: waiting.num_fds() > files)  # It has opened the call's arguments.
        os.killpg(caller.pid, signal.SIGSTOP)
        time.sleep(ABORT_BOUND_S)
        os.killpg(caller.pid, signal.SIGCONT)
    assert caller.returncode == 0


DAMAGE_AND_THEN_STALL = """
import socket, threading
from meshcut.backends.jax import gloo_client

def forward(source, target, passed=0):
    while passed < 1 << 20 and (data := bytearray(source.recv(1 << 16))):
        if 0 <= 100_000 - passed < len(data):
            data[100_000 - passed] ^= 1
        target.sendall(data)
        passed += len(data)
    threading.Event().wait()

def through_a_proxy(*arguments, pass_gate=gloo_client.pass_gate):
    far = pass_gate(*arguments)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        gloos, near = socket.create_connection(listener.getsockname()), listener.accept()[0]
    far.setblocking(True)
    for ends in ((near, far), (far, near)):
        threading.Thread(target=forward, args=ends, daemon=True).start()
    return gloo_client.Proven(gloos, far.keys)

gloo_client.pass_gate = through_a_proxy
"""


def test_on_gloo_damage_is_found_before_the_end_of_its_message(in_workers):
    in_workers(DAMAGE_AND_THEN_STALL)
    x = np.zeros((2, 1 << 20), np.int32)
    swap = bundle_of("jax", lambda x: lax.with_sharding_constraint(x[::-1], P("a")), x)
    with loaded("jax", swap) as workers, pytest.raises(MeshcutError, match="damaged on the way"):
        workers.call([x])


FORGE_FRAMES = f"""{DAMAGE_AND_THEN_STALL}
import xxhash

def forward(source, target):
    if isinstance(target, gloo_client.Proven):  # The dialer's first bytes are in no frame.
        target.sendall(source.recv(gloo_client.SEQUENCE_NUMBER_BYTES, socket.MSG_WAITALL))
    checksum = xxhash.xxh3_64()
    while header := source.recv(16, socket.MSG_WAITALL):
        checksum.update(frame := source.recv(int.from_bytes(header[:4], "little"), socket.MSG_WAITALL))
        target.sendall(header[:8] + (checksum.digest()[::-1] if len(frame) > 4000 else header[8:]) + frame)
"""


def test_on_gloo_no_call_returns_a_frame_whose_checksum_was_made_without_the_secret(in_workers):
    """The payload is intact, so the program's own checksums match, as they could be made to for another payload."""
    in_workers(FORGE_FRAMES)
    x = np.zeros((2, 1 << 10), np.int32)
    swap = bundle_of("jax", lambda x: lax.with_sharding_constraint(x[::-1], P("a")), x)
    with loaded("jax", swap) as workers, pytest.raises(MeshcutError, match="damaged on the way"):
        workers.call([x])


IN_FRAGMENTS = f"""{DAMAGE_AND_THEN_STALL}
import time

def forward(source, target):
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(8):
        target.sendall(source.recv(1))
        time.sleep(0.1)
    while data := source.recv(1 << 16):
        target.sendall(data)
"""


def test_gloo_connects_although_a_connections_first_bytes_arrive_one_by_one(in_workers):
    in_workers(IN_FRAGMENTS)
    with loaded("jax", bundle_of("jax", jnp.sum)) as workers:
        assert workers.call([X]) == [X.sum()]


AS_NCCL_ON_A_SLOW_LINK = f"""{DAMAGE_AND_THEN_STALL}
import time
gloo_client._gloo.frame_connections = lambda library: None

def forward(source, target, passed=0):
    while data := bytearray(source.recv(1 << 16)):
        if 0 <= 100_000 - passed < len(data):
            data[100_000 - passed] ^= 1
        target.sendall(data)
        passed += len(data)
        time.sleep(len(data) / 350_000)
"""


def test_on_gpus_damage_is_found_in_time_in_a_step_that_is_far_slower_than_predicted(in_workers, monkeypatch):
    """The step is predicted to take under a second, and takes minutes."""
    monkeypatch.setattr(compiler, "compiler_version", lambda target: "none 0")
    monkeypatch.setattr(compiler, "compile_module", lambda *_, **__: compiler.Report(device_bytes=1 << 20))
    in_workers(AS_NCCL_ON_A_SLOW_LINK)

    def swaps(x):
        return lax.fori_loop(0, 600, lambda _, x: lax.with_sharding_constraint(x[::-1], P("a")), x)

    x, options = np.zeros((2, 1 << 15), np.int32), Options(target=TARGETS["h100"], cache=False)
    compiled = compile_function(swaps, [x], {"a": 2}, [P("a")], None, options)
    bundle = with_stand_ins(compiled.bundle, {"call": compiled.main.device_function})
    with loaded("jax", bundle) as workers, fails_in_time("damaged on the way"):
        workers.call([x])


@pytest.mark.xfail(reason="a known issue", strict=True, raises=AssertionError)
def test_without_gloos_frames_as_on_gpus_damage_is_found_in_time(in_workers):
    """GPUs have only the program's own checksums. The message takes at least 12 s."""
    in_workers(AS_NCCL_ON_A_SLOW_LINK)
    x = np.zeros((2, 1 << 20), np.int32)
    swap = bundle_of("jax", lambda x: lax.with_sharding_constraint(x[::-1], P("a")), x)
    with loaded("jax", swap) as workers, fails_in_time("damaged on the way"):
        workers.call([x])


def test_xla_loads_code_on_threads_whose_work_counts_as_progress():
    def long_program(x):
        for _ in range(25):
            x = lax.with_sharding_constraint(lax.with_sharding_constraint(x[:, :-1], P(None, "a")), P("a"))
        return x

    with loaded("jax", bundle_of("jax", long_program, np.ones((8, 80), np.float32))) as workers:
        _, *threads = threads_of(workers, 0)
    caller = next(thread for thread in threads if not thread.name.startswith(XLA_THREAD_PREFIX))
    counted_s = sum(thread.cpu_s for thread in threads if thread is caller or thread.name.startswith(XLA_THREAD_PREFIX))
    assert counted_s > sum(thread.cpu_s for thread in threads) / 2


def test_a_load_that_hangs_is_found(in_workers):
    in_workers("import time, meshcut.backends.jax.gloo_client as c\nc.GlooClient.load = lambda *_: time.sleep(100)")
    with LocalPool("jax") as workers, pytest.raises(MeshcutError, match="No worker can go on"):
        workers.load(bundle_of("jax", jnp.sum))


def test_workers_that_are_slow_to_find_each_other_are_not_deadlocked(in_workers):
    """For 10 s the relays pass on two bytes a second, as they do when they seldom get a core."""
    in_workers(
        "import asyncio, functools, time\n"
        "receive, began = asyncio.SelectorEventLoop.sock_recv, functools.cache(time.monotonic)\n"
        "async def trickle(loop, sock, size):\n"
        "    is_slow = time.monotonic() < began() + 10\n"
        "    return await asyncio.sleep(0.5 * is_slow, await receive(loop, sock, 1 if is_slow else size))\n"
        "asyncio.SelectorEventLoop.sock_recv = trickle"
    )
    with LocalPool("jax") as workers:
        workers.load(bundle_of("jax", jnp.sum))
        assert workers.call([X])[0] == X.sum(dtype=np.int32)


def test_a_worker_that_hangs_before_it_joins_the_others_is_found(in_workers):
    """So the coordination service must send nothing while the others wait."""
    in_workers(
        "import time, meshcut.backends.jax.device as d\n"
        "join = d.join_group\n"
        "d.join_group = lambda place, rank, *rest: time.sleep(100) if rank else join(place, rank, *rest)"
    )
    with LocalPool("jax") as workers, pytest.raises(MeshcutError, match="No worker can go on"):
        workers.load(bundle_of("jax", jnp.sum))
