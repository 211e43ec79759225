"""The transport under faults: it stops at once, names the right rank, and never returns a wrong answer."""

import contextlib
import ctypes
import os
import select
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import jax
import msgspec
import numpy as np
import pytest

from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.transport.connect import CHALLENGE_BYTES, GREETING, SIGNATURE_BYTES
from meshcut.backends.native.transport.ops import TOKEN, Collectives
from meshcut.backends.native.transport.transport import Aborted, Transport, TransportFault
from meshcut.hardware.target import Target
from meshcut.rpc import tcp
from meshcut.rpc.tcp import own_connections
from meshcut.sharding import Mesh, Sharding, SubAxes, Transfer, Window
from meshcut.system.threads import is_runnable, times_slept
from tests.support.ports import free_ports
from tests.support.ranks import SECRET, Ranks

PAIR, FOUR = Mesh.of({"x": 2}), Mesh.of({"x": 2, "y": 2})
PROMISE_S = 10
SO_ATTACH_FILTER, BPF_RETURN = 26, 0x06
TCPI_PROBES = 3
"""The offset of the number of unanswered probes in Linux's `struct tcp_info`."""
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
both_channels = pytest.mark.parametrize("per_machine", [1, 4], ids=["tcp", "shared"])


def summing(sub_axes: SubAxes, size: int) -> Bucket:
    return Bucket((Move(Transfer((size,), Sharding(((),), sub_axes), Sharding.replicated(1)), "int32"),))


def add_ones(bucket: Bucket, collective: int = 0) -> Callable[[int, Transport], np.ndarray]:
    ones = np.ones(bucket.moves[0].transfer.shape, np.int32)
    return lambda _, transport: transport.transfer(bucket, [ones], collective)[0]


@contextlib.contextmanager
def connected(mesh: Mesh, per_machine: int, *buckets: Bucket) -> Iterator[Ranks]:
    with Ranks(mesh, per_machine) as ranks:
        ranks.load(buckets)
        ranks.connect()
        yield ranks


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PROMISE_S
    while not condition():
        assert time.monotonic() < deadline, f"not within {PROMISE_S} s"
        time.sleep(0.005)


def fault_of(future) -> TransportFault:
    error = future.exception(timeout=PROMISE_S)
    assert isinstance(error, Aborted), error
    return error.fault


def drop_all_filter() -> bytes:
    """Returns a socket filter, as `struct sock_fprog`, that drops every packet."""
    return struct.pack("HP", 1, ctypes.addressof(DROP_ALL))


@contextlib.contextmanager
def deaf(port: int) -> Iterator[None]:
    """Makes the kernel silently drop all that arrives on this process's accepted connections to `port`."""
    with contextlib.ExitStack() as cleanup:
        seen = set()
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError):
                if not (name := os.readlink(f"/proc/self/fd/{descriptor}")).startswith("socket:") or name in seen:
                    continue
                seen.add(name)
                sock = cleanup.enter_context(socket.socket(fileno=os.dup(descriptor)))
                if sock.family == socket.AF_INET and sock.getsockname()[1] == port and sock.getpeername():
                    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all_filter())
                    cleanup.callback(sock.setsockopt, socket.SOL_SOCKET, SO_ATTACH_FILTER + 1, 0)
        yield


@both_channels
def test_an_abort_interrupts_a_wait_and_the_next_generation_works(per_machine):
    bucket = summing(PAIR.sub_axes, 1 << 20)
    with connected(PAIR, per_machine, bucket) as ranks:
        waiting, transport = ranks.start(0, add_ones(bucket, collective=7)), ranks.transports[0]
        wait_until(lambda: transport.progress().waited_s > 0.3)
        before = transport.progress()
        assert (before.sequence, before.collective, before.waiting_for) == (1, 7, 1)
        wait_until(lambda: transport.progress().wakeups > before.wakeups)
        transport.abort("rank 1 is hung", suspect=1)
        assert fault_of(waiting) == TransportFault("aborted", "rank 1 is hung", 1)
        ranks.connect()
        assert all((total == 2).all() for total in ranks.each(add_ones(bucket)))


@contextlib.contextmanager
def blocked(thread: int) -> Iterator[None]:
    """The handler of one signal blocks a thread of this process, until another comes."""
    libc = ctypes.CDLL(None)

    def is_in_handler() -> bool:
        with contextlib.suppress(OSError):  # The thread may end.
            return bool(int(Path(f"/proc/self/task/{thread}/status").read_text().split("SigBlk:")[1].split()[0], 16))
        return False

    with contextlib.ExitStack() as cleanup:
        for number, handler in {signal.SIGUSR1: libc.pause, signal.SIGUSR2: libc.getpid}.items():
            cleanup.callback(signal.signal, number, signal.getsignal(number))
            cleanup.callback(signal.signal, number, signal.SIG_IGN)  # This discards one that is still on its way.
            libc.signal(number, handler)
        libc.tgkill(os.getpid(), thread, signal.SIGUSR1)
        try:
            wait_until(is_in_handler)
            yield
        finally:
            wait_until(lambda: not is_in_handler() or libc.tgkill(os.getpid(), thread, signal.SIGUSR2))


def stays_asleep(thread: int) -> bool:
    before = times_slept(thread)
    time.sleep(0.2)
    return not is_runnable(thread) and times_slept(thread) == before


def test_an_abort_returns_although_a_thread_has_blocked_inside_a_collective():
    """Otherwise the worker could not report it."""
    bucket, unknown, threads = summing(PAIR.sub_axes, 8), summing(PAIR.sub_axes, 9), []
    with connected(PAIR, 1, bucket) as ranks:
        waiting = ranks.start(0, lambda *ends: threads.append(threading.get_native_id()) or add_ones(bucket)(*ends))
        wait_until(lambda: ranks.transports[0].progress().waited_s > 0)
        with blocked(threads[0]):
            ranks.start(0, lambda _, transport: transport.abort("it is hung")).result(timeout=PROMISE_S)
            assert not waiting.done()
            # Whoever needs the buffers back must wait, and without waking, or its worker would never count as hung.
            caller = ranks.start(0, lambda *ends: threads.append(threading.get_native_id()) or add_ones(unknown)(*ends))
            wait_until(lambda: len(threads) == 2 and stays_asleep(threads[1]))
            assert not caller.done()
        assert fault_of(waiting).reason == "it is hung"


def test_an_abort_returns_although_the_background_thread_blocked_while_it_was_idle():
    move, collectives = summing(PAIR.sub_axes, 8).moves[0], Collectives(PAIR, Target())

    @jax.jit
    def function(token, block):
        return collectives.finish(*collectives.begin(token, [(move.transfer, block + 1)]))[1][0]

    def call(rank, transport):
        return np.asarray(function(*jax.device_put((transport.token, block), jax.devices()[rank])))

    block = np.ones(8, np.int32)
    function.lower(TOKEN, block)
    with connected(PAIR, 1, *collectives.buckets) as ranks:
        first, transport = ranks.start(0, call), ranks.transports[0]
        wait_until(transport.busy_thread)
        thread = transport.busy_thread()
        assert (ranks.start(1, call).result(PROMISE_S) == first.result(PROMISE_S)).all()
        wait_until(lambda: stays_asleep(thread))
        with blocked(thread):
            second = ranks.start(0, call)
            wait_until(lambda: transport.busy_thread() and stays_asleep(thread))
            ranks.start(0, lambda *_: transport.abort("it is hung")).result(timeout=PROMISE_S)
        assert "it is hung" in str(second.exception(timeout=PROMISE_S))


@pytest.mark.parametrize("per_machine", [1, 2, 4])
def test_aborts_at_random_moments_never_give_a_wrong_sum(per_machine):
    bucket, rng = summing(FOUR.sub_axes, 300_000), np.random.default_rng(0)

    def sum_until_aborted(rank, transport):
        for step in range(1 << 30):
            block = np.full(300_000, step + rank, np.int32)
            try:
                [total] = transport.transfer(bucket, [block])
            except Aborted:
                block[:] = -1  # As if XLA had freed it. A peer that is still reading it must notice.
                return
            assert (total == 4 * step + 6).all()

    with connected(FOUR, per_machine, bucket) as ranks:
        descriptors = len(os.listdir("/proc/self/fd"))
        for _ in range(60):
            running = [ranks.start(rank, sum_until_aborted) for rank in range(4)]
            for rank in rng.permutation(4):
                time.sleep(rng.random() * 0.004)
                ranks.transports[rank].abort("test")
            for future in running:
                future.result(timeout=PROMISE_S)
            ranks.connect()
        assert len(os.listdir("/proc/self/fd")) <= descriptors


@both_channels
def test_what_an_aborted_worker_offered_cannot_be_taken_any_more(per_machine):
    size = 1 << 24  # More than the kernel buffers.
    halves, first_half = Sharding((PAIR.sub_axes,)), Window((0, 0), size // 2)  # Only rank 0 has anything to send.
    bucket = Bucket((Move(Transfer((size,), halves, halves, (first_half,)), "int32"),))
    block = np.ones(size // 2, np.int32)
    with connected(PAIR, per_machine, bucket) as ranks:
        first = ranks.start(0, lambda _, transport: transport.transfer(bucket, [block]))
        wait_until(lambda: ranks.transports[0].progress().waited_s > 0.1)
        ranks.transports[0].abort("test")
        fault_of(first)
        second = ranks.start(1, lambda _, transport: transport.transfer(bucket, [block]))
        wait_until(lambda: ranks.transports[1].progress().waited_s > 0.5)
        assert not second.done()


@both_channels
def test_a_worker_whose_lease_ran_out_sends_nothing(per_machine):
    bucket = Bucket((Move(Transfer((2,), Sharding((PAIR.sub_axes,)), Sharding.replicated(1)), "int32"),))

    def gather(_, transport):
        return transport.transfer(bucket, [np.ones(1, np.int32)])

    with connected(PAIR, per_machine, bucket) as ranks:
        ranks.transports[0].lease_until(time.monotonic() - 1e-3)
        healthy = ranks.start(1, gather)
        assert fault_of(ranks.start(0, gather)).kind == "lease"
        wait_until(lambda: ranks.transports[1].progress().waited_s > 0.5)
        assert not healthy.done()


@both_channels
def test_a_dead_peer_is_named_but_only_once_it_is_needed(per_machine):
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, per_machine, bucket) as ranks:
        ranks.transports[1].close()
        time.sleep(0.5)
        assert ranks.transports[0].fault() is None
        assert fault_of(ranks.start(0, add_ones(bucket))) == TransportFault("closed", "rank 1 closed its connection", 1)


@both_channels
def test_a_peer_in_another_collective_is_named(per_machine):
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, per_machine, bucket) as ranks:
        first, _ = ranks.start(0, add_ones(bucket, collective=3)), ranks.start(1, add_ones(bucket, collective=4))
        reason = (
            "rank 1 issued collective 4 of the program (sequence number 1), "
            "but rank 0 is in collective 3 of the program (sequence number 1)"
        )
        assert fault_of(first) == TransportFault("diverged", reason, 1)


@both_channels
def test_divergence_is_found_when_everyone_waits_for_someone_else(per_machine):
    along_x, along_y = (summing((sub_axis,), 1000) for sub_axis in FOUR.sub_axes)
    with connected(FOUR, per_machine, along_x, along_y) as ranks:
        # 0 waits for 2, which waits for 3, which waits for 1, which waits for 0.
        futures = [
            ranks.start(rank, add_ones(bucket)) for rank, bucket in enumerate([along_x, along_y, along_y, along_x])
        ]
        assert [(fault.kind, fault.suspect) for fault in map(fault_of, futures)] == [
            ("diverged", n) for n in (1, 3, 0, 2)
        ]


@pytest.mark.parametrize("busy", [False, True], ids=["while computing", "while sending"])
def test_a_cut_link_is_found(busy):
    bucket = summing(PAIR.sub_axes, 1 << 22)
    with connected(PAIR, 1, bucket) as ranks, deaf(ranks.addresses[0].port):
        for rank in range(2 * busy):
            ranks.start(rank, add_ones(bucket))
        wait_until(ranks.transports[0].fault)
        assert ranks.transports[0].fault()[::2] == ("cut", 1)
        assert ranks.transports[0].longest_silence().seconds > 3, (
            "the lease must have been told of the silence as it grew"
        )


def test_an_idle_link_that_loses_its_probes_is_probed_many_times_before_it_is_taken_for_cut():
    """The kernel alone sends five probes in that time, and an overloaded link can lose them all."""

    def unanswered_probes(port: int) -> Iterator[int]:
        for sock in own_connections():
            with contextlib.suppress(OSError):
                if sock.family == socket.AF_INET and sock.getpeername()[1] == port:
                    yield sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCPI_PROBES + 1)[TCPI_PROBES]

    with connected(PAIR, 1, summing(PAIR.sub_axes, 8)) as ranks:
        time.sleep(0.5)  # A connection is idle only once its greeting has been acknowledged.
        with deaf(port := ranks.addresses[0].port):
            wait_until(lambda: max(unanswered_probes(port), default=0) >= 12)


def test_a_short_outage_only_delays():
    bucket = summing(PAIR.sub_axes, 1 << 16)
    with connected(PAIR, 1, bucket) as ranks:
        with deaf(ranks.addresses[0].port):
            futures = [ranks.start(rank, add_ones(bucket)) for rank in range(2)]
            time.sleep(1.5)
        assert all((future.result(timeout=60) == 2).all() for future in futures)


def do_without_linux_6_15(monkeypatch) -> None:
    for option in ("_TCP_RTO_MAX_MS", "_TCP_RTO_MIN_US"):
        monkeypatch.setattr(tcp, option, 9999)


def test_a_cut_is_found_on_an_older_kernel_although_both_windows_are_full(monkeypatch):
    do_without_linux_6_15(monkeypatch)
    with connected(PAIR, 1, summing(PAIR.sub_axes, 8)) as ranks:
        for (link,) in (transport._links for transport in ranks.transports):
            while (info := tcp.tcp_info(link.socket)).unsent_bytes == 0 or info.unacked_segments:
                with contextlib.suppress(BlockingIOError):
                    link.socket.send(bytes(1 << 20), socket.MSG_DONTWAIT)
        time.sleep(16)  # The kernel's next probe of the window is then 10 s away.
        assert not any(transport.fault() for transport in ranks.transports)
        for sock in own_connections():
            with contextlib.suppress(OSError):
                if {sock.getsockname()[1], sock.getpeername()[1]} & {address.port for address in ranks.addresses}:
                    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all_filter())
        wait_until(lambda: all(transport.fault() for transport in ranks.transports))


@pytest.mark.parametrize("is_kernel_old", [False, True])
def test_a_peer_that_computes_for_long_is_not_taken_for_a_cut_link(monkeypatch, is_kernel_old):
    if is_kernel_old:
        do_without_linux_6_15(monkeypatch)
    bucket = summing(
        FOUR.sub_axes, 1 << 24
    )  # The others' windows fill in both directions while they wait for its terms.
    with connected(FOUR, 1, bucket) as ranks:
        futures = [ranks.start(rank, add_ones(bucket)) for rank in range(3)]
        time.sleep(15)
        futures.append(ranks.start(3, add_ones(bucket)))
        assert all((future.result(timeout=60) == 4).all() for future in futures)


@both_channels
def test_an_abort_stops_a_background_transfer_inside_xla(per_machine):
    move, collectives = summing(PAIR.sub_axes, 1 << 20).moves[0], Collectives(PAIR, Target())

    @jax.jit
    def function(token, block):
        token, pending = collectives.begin(token, [(move.transfer, block + 1)])
        token, [early] = collectives.transfer(token, [(move.transfer, block)])
        return early + collectives.finish(token, pending)[1][0]

    def call(rank, transport):
        return np.asarray(function(*jax.device_put((transport.token, block), jax.devices()[rank])))

    block = np.ones(1 << 20, np.int32)
    function.lower(TOKEN, block)
    with connected(PAIR, per_machine, *collectives.buckets) as ranks:
        alone = ranks.start(0, call)
        wait_until(lambda: ranks.transports[0].progress().sequence == 2)
        ranks.transports[0].abort("the test says so")
        assert "the test says so" in str(alone.exception(timeout=PROMISE_S))
        ranks.connect()
        assert all((total == 6).all() for total in ranks.each(call))


@both_channels
def test_a_background_transfer_does_not_wait_for_an_earlier_ones_silent_peer(per_machine):
    stuck, free = (summing((sub_axis,), 1 << 16).moves[0].transfer for sub_axis in FOUR.sub_axes)
    collectives = Collectives(FOUR, Target())

    @jax.jit
    def function(token, block):
        token, first = collectives.begin(token, [(stuck, block + 1)])
        token, second = collectives.begin(token, [(free, block + 2)])
        token, [early] = collectives.finish(token, first)
        return early + collectives.finish(token, second)[1][0]

    def call(rank, transport):
        return np.asarray(function(*jax.device_put((transport.token, block), jax.devices()[rank])))

    block = np.ones(1 << 16, np.int32)
    function.lower(TOKEN, block)
    with connected(FOUR, per_machine, *collectives.buckets) as ranks:
        calls = [ranks.start(rank, call) for rank in (0, 1)]
        wait_until(lambda: ranks.sent_bytes().tolist() == [block.nbytes, block.nbytes, 0, 0])
        calls += [ranks.start(rank, call) for rank in (2, 3)]
        assert all((each.result(timeout=PROMISE_S) == 10).all() for each in calls)


def test_an_abort_reaches_a_connect_whether_it_comes_before_or_during_it():
    with Ranks(PAIR, 1) as ranks:
        ranks.load([summing(PAIR.sub_axes, 8)])
        transport = ranks.transports[0]
        transport.abort("early", generation=1)
        assert fault_of(ranks.start(0, lambda *_: transport.connect("run", 1, ranks.addresses))).reason == "early"
        connecting = ranks.start(0, lambda *_: transport.connect("run", 2, ranks.addresses, timeout_s=60))
        time.sleep(0.2)
        transport.abort("stale", generation=1)
        transport.abort("during", generation=2)
        assert fault_of(connecting).reason == "during"


@pytest.mark.parametrize(
    ("what", "why"), [("secret", "it has not called"), *((n, n) for n in ("run", "plan", "generation"))]
)
@both_channels
def test_a_worker_that_does_not_belong_is_not_connected(what, why, per_machine):
    def join(rank: int, transport: Transport) -> None:
        odd = {what: rank}
        transport.load_buckets([summing(PAIR.sub_axes, 8)], PAIR, Target(), rank, f"plan{odd.get('plan')}")
        transport.connect(
            f"run{odd.get('run')}", odd.get("generation", 0), [each.address for each in pair], timeout_s=2
        )

    pair = [Transport(SECRET + b"!" * rank * (what == "secret"), str(rank // per_machine)) for rank in range(2)]
    with ThreadPoolExecutor(2) as threads:
        listener, dialer = map(fault_of, [threads.submit(join, rank, pair[rank]) for rank in range(2)])
    assert (listener.kind, listener.suspect, dialer.kind, dialer.suspect) == ("connect", 1, "connect", 0)
    assert why in listener.reason
    for transport in pair:
        transport.close()


def test_a_recorded_greeting_is_useless():
    with Ranks(PAIR, 1) as ranks, socket.create_server(("127.0.0.1", 0)) as tap:
        ranks.load([summing(PAIR.sub_axes, 8)])
        real = ranks.addresses[0]
        tapped = [msgspec.structs.replace(real, port=tap.getsockname()[1]), ranks.addresses[1]]
        for rank in range(2):
            ranks.start(rank, lambda _, transport: transport.connect("run", 1, tapped))
        with tap.accept()[0] as dialer, socket.create_connection((real.host, real.port)) as first:
            dialer.sendall(first.recv(CHALLENGE_BYTES))
            greeting = dialer.recv(GREETING.size + SIGNATURE_BYTES, socket.MSG_WAITALL)
            assert SECRET not in greeting
            with socket.create_connection((real.host, real.port)) as second:
                second.recv(CHALLENGE_BYTES)
                second.sendall(greeting)
                assert second.recv(1) == b""
            first.sendall(greeting)
            assert first.recv(1), "the same greeting is good on the connection that it was made for"


def test_garbage_and_half_open_connections_disturb_nothing():
    bucket, rng, done = summing(FOUR.sub_axes, 1000), np.random.default_rng(0), threading.Event()

    def pester(address) -> None:
        with contextlib.ExitStack() as kept:
            for attempt in range(300):
                sock = kept.enter_context(socket.socket(socket.AF_UNIX if attempt % 2 else socket.AF_INET))
                with contextlib.suppress(OSError):
                    sock.settimeout(1)
                    sock.connect("\0" + address.local_name if attempt % 2 else (address.host, address.port))
                    sock.sendall(rng.bytes(int(rng.choice([0, 1, 50, GREETING.size + SIGNATURE_BYTES, 5000]))))
                time.sleep(0.002)
            done.set()

    with connected(FOUR, 2, bucket) as ranks, ThreadPoolExecutor(1) as stranger:
        pestering = stranger.submit(pester, ranks.addresses[0])
        while not done.is_set() and not pestering.done():
            ranks.connect()
            assert all((total == 4).all() for total in ranks.each(add_ones(bucket)))
        pestering.result()


def test_it_listens_on_loopback_at_the_first_free_port():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        transport = Transport(SECRET, "here", ports=[port, 0])
        assert transport.address.host == "127.0.0.1" and transport.address.port != port
        transport.close()
        with pytest.raises(OSError, match="in use"):
            Transport(SECRET, "here", ports=[port])


def test_spans_say_whom_a_collective_waited_for():
    bucket = summing(PAIR.sub_axes, 8)
    with connected(PAIR, 2, bucket) as ranks:
        ranks.transports[0].record_spans(2)
        for collective in range(3):
            first = ranks.start(0, add_ones(bucket, collective))
            wait_until(lambda: ranks.transports[0].progress().waited_s > 0.05)
            ranks.start(1, add_ones(bucket, collective)).result()
            first.result()
        spans = ranks.transports[0].take_spans()
    assert [(span.collective, span.waited_for) for span in spans] == [(1, 1), (2, 1)]
    assert all(0.05 < span.waited_s <= span.end_s - span.start_s for span in spans)


def test_a_peer_that_cannot_be_reached_is_given_up_early_however_long_the_timeout_has_become():
    with Ranks(PAIR, 1) as ranks:
        ranks.load([Bucket((Move(Transfer((8,), Sharding((PAIR.sub_axes,)), Sharding(((),))), "int32"),))])
        gone = msgspec.structs.replace(ranks.addresses[0], host="127.0.0.1", port=free_ports(1))
        began_at = time.monotonic()
        with pytest.raises(Aborted, match="no connection to rank 0"):
            ranks.transports[1].connect("run", 1, [gone, ranks.addresses[1]], timeout_s=16, silence_s=0.5)
        assert time.monotonic() - began_at < PROMISE_S


def start_connecting(ranks: Ranks, rank: int, addresses: list) -> Future:
    """Connects with the timeout that three failures lead to."""
    return ranks.start(rank, lambda _, transport: transport.connect("run", 1, addresses, timeout_s=64, silence_s=4))


def test_a_link_that_is_cut_between_a_dial_and_its_greeting_is_found_in_time():
    with Ranks(PAIR, 1) as ranks, socket.create_server(("127.0.0.1", 0)) as peer:
        ranks.load([summing(PAIR.sub_axes, 8)])
        address = msgspec.structs.replace(ranks.addresses[0], port=peer.getsockname()[1])
        connecting = start_connecting(ranks, 1, [address, ranks.addresses[1]])
        with peer.accept()[0], deaf(address.port):
            wait_until(lambda: (silence := ranks.transports[1].longest_silence()) and silence.seconds > 1)
            assert fault_of(connecting)[::2] == ("connect", 0)


def test_a_cut_is_found_by_the_end_that_waits_to_be_called():
    with Ranks(PAIR, 1) as ranks, socket.create_server(("127.0.0.1", 0)) as peer:
        ranks.load([summing(PAIR.sub_axes, 8)])
        peer.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all_filter())
        address = msgspec.structs.replace(ranks.addresses[1], port=peer.getsockname()[1])
        assert fault_of(start_connecting(ranks, 0, [ranks.addresses[0], address]))[::2] == ("connect", 1)


def test_a_finished_connection_is_watched_while_another_peer_is_late():
    mesh = Mesh.of({"x": 3})
    with Ranks(mesh, 1) as ranks:
        ranks.load([summing(mesh.sub_axes, 8)])
        connecting = [start_connecting(ranks, rank, ranks.addresses) for rank in range(2)]
        time.sleep(6)
        assert not any(each.done() for each in connecting), "a peer that is only late is no cut"
        with deaf(ranks.addresses[0].port):
            assert fault_of(connecting[0])[::2] == ("connect", 1)


def test_a_worker_that_dials_a_late_peer_waits_for_it_and_shows_that_it_is_not_hung():
    with Ranks(PAIR, 1) as ranks:
        ranks.load([summing(PAIR.sub_axes, 8)])
        early = start_connecting(ranks, 1, ranks.addresses)
        time.sleep(6)
        wakeups = ranks.transports[1].progress().wakeups
        wait_until(lambda: ranks.transports[1].progress().wakeups > wakeups)
        start_connecting(ranks, 0, ranks.addresses).result(timeout=60)
        early.result(timeout=60)


def test_idle_connections_on_both_of_a_workers_sockets_are_bounded():
    """They wait in the queues until the worker connects, and both queues are then emptied at once."""
    with Ranks(PAIR, 1) as ranks, contextlib.ExitStack() as stack:
        ranks.load([summing(PAIR.sub_axes, 8)])
        address, strangers = ranks.addresses[0], []
        places = {socket.AF_UNIX: "\0" + address.local_name, socket.AF_INET: (address.host, address.port)}
        for family, place in places.items():
            for _ in range(400):
                strangers.append(stack.enter_context(socket.socket(family)))
                strangers[-1].connect(place)
        ranks.start(0, lambda _, transport: transport.connect("run", 1, ranks.addresses))
        assert all(stranger.recv(CHALLENGE_BYTES) for stranger in strangers[-1:] + strangers[399:400])
        assert sum(map(is_open, strangers)) < 300


def is_open(sock: socket.socket) -> bool:
    poller = select.poll()
    poller.register(sock, select.POLLRDHUP)
    return not poller.poll(0)
