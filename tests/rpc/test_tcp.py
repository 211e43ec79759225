"""The kernel's counters are read correctly, and connections keep little in flight unless their links need more."""

import contextlib
import math
import socket

import pytest

from meshcut.rpc import tcp
from meshcut.rpc.tcp import MIN_WINDOW_BYTES, USUAL_WINDOW_BYTES, SendWindows, Share, TcpInfo, window_on_slow_link

NEW = TcpInfo(*[0] * len(TcpInfo._fields))._replace(round_trip_us=100, least_round_trip_us=100)
MAX_QUEUE_S = 0.25
BACKING_OFF = {"unacked_segments": 1, "timeouts": 3, "timeout_us": 1_000_000}
QUEUED = {"unacked_segments": 1, "round_trip_us": 900_000}


def after_a_period(window: float, bytes_per_s: float, **symptoms: int) -> float:
    after = NEW._replace(busy_us=500_000, acked_bytes=bytes_per_s / 2, **symptoms)
    return window_on_slow_link(window, [(NEW, after)], MAX_QUEUE_S)


@pytest.mark.parametrize("symptoms", [BACKING_OFF, QUEUED], ids=["overflowing", "bloated"])
def test_an_overload_limits_the_window_to_a_short_queue_but_never_to_nothing(symptoms):
    assert after_a_period(math.inf, 100e3, **symptoms) == pytest.approx(100e3 * MAX_QUEUE_S, rel=0.01)
    assert (Share(4).smallest_window(8), Share(8).smallest_window(126)) == (32 << 10, MIN_WINDOW_BYTES)


def test_a_slow_link_shows_in_its_own_machines_sending_time_and_not_in_its_peers():
    fast, slow = (NEW._replace(acked_bytes=10**6, busy_us=busy_us) for busy_us in (100_000, 900_000))
    idle, unread = [NEW] * 20, slow._replace(blocked_us=800_000)

    def sending_s(*connections):
        return tcp.usual_sending_s((NEW, each) for each in connections)

    assert sending_s(slow, slow, *idle) == 0.9
    assert sending_s(fast, slow, *idle) == sending_s(unread, unread) == 0.1
    assert sending_s() == 0


def test_the_sending_time_does_not_jump_when_another_connection_becomes_the_usual_one():
    quick, busy = NEW._replace(acked_bytes=10**6, busy_us=10**6), NEW._replace(acked_bytes=10**6, busy_us=9 * 10**6)
    later = busy._replace(acked_bytes=2 * 10**6, busy_us=95 * 10**5)
    assert tcp.usual_sending_s([(quick, quick), (busy, later)]) == 0.5


def test_little_traffic_and_ordinary_loss_limit_nothing():
    assert after_a_period(math.inf, 100) == math.inf
    assert after_a_period(math.inf, 1e6, unacked_segments=2, timeouts=2, timeout_us=200_000) == math.inf


def test_the_limit_is_gone_one_period_after_the_link_is_fast_again():
    assert after_a_period(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES / 2e-3) > tcp.MAX_WINDOW_BYTES


@pytest.mark.parametrize(
    ("count", "share", "round_trip_s", "expected"),
    [
        (14, Share(8, 1e3, 1e-3), 1e-3, USUAL_WINDOW_BYTES),
        (8, Share(4, 1e3, 1e-3), 1e-5, 32 << 10),
        (2, Share(8, 1e3, 1e-3), 1e-5, 512 << 10),
        (14, Share(8, 1e9, 1e-2), 1e-5, 1e7),
        (14, Share(8, 1e8, 1e-3), 1e-2, 2e6),
    ],
    ids=["many", "many and short", "few", "long and fast", "longer than planned"],
)
def test_only_many_connections_on_short_links_are_limited(count, share, round_trip_s, expected):
    assert share.largest_window(count, round_trip_s) == expected


def test_windows_are_set_on_connections_as_they_appear_and_are_lifted_again():
    with socket.create_server(("127.0.0.1", 0), backlog=16) as server, contextlib.ExitStack() as cleanup:
        opened = [cleanup.enter_context(socket.create_connection(server.getsockname())) for _ in range(14)]
        connections = opened[:2]
        windows = SendWindows(lambda: connections, Share(8, 1e3, 1e-3))

        def buffer_bytes() -> set[int]:
            windows.adjust()
            return {each.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for each in connections}

        untouched = opened[-1].getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        assert buffer_bytes() == {untouched}
        connections[:] = opened
        assert max(buffer_bytes()) <= USUAL_WINDOW_BYTES
        del connections[2:]
        assert min(buffer_bytes()) >= tcp.MAX_WINDOW_BYTES


@contextlib.contextmanager
def connected_pair():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):
        yield near, far


def test_the_kernels_counters_are_read_from_the_right_places():
    with connected_pair() as (near, far):
        near.sendall(bytes(1000))
        far.recv(1000, socket.MSG_WAITALL)
        far.sendall(bytes(300))
        near.recv(300, socket.MSG_WAITALL)
        info = tcp.tcp_info(near)
        assert near.getsockname() in [each.getsockname() for each in tcp.own_connections()]
    assert (info.state, info.acked_bytes, info.received_bytes) == (tcp.ESTABLISHED, 1001, 300)
    assert (info.unacked_segments, info.unsent_bytes, info.timeouts, info.blocked_us) == (0, 0, 0, 0)
    assert 0 < info.least_round_trip_us <= info.round_trip_us < info.timeout_us
    assert 2 <= info.received_segments <= 4 and not info.is_overloaded(MAX_QUEUE_S)


def test_retransmissions_wait_for_a_queue_only_if_every_sending_connection_shows_it():
    quick = NEW._replace(unacked_segments=1)
    queued = quick._replace(round_trip_us=1_000_000, round_trip_deviation_us=500_000)
    assert tcp.timeout_limit_ms([queued] * 3 + [NEW], longest_ms=4000) == 3000
    assert tcp.timeout_limit_ms([queued] * 3, longest_ms=2000) == 2000
    assert tcp.timeout_limit_ms([queued] * 3 + [quick], 4000) == tcp.timeout_limit_ms([queued] * 2, 4000) == 1000
