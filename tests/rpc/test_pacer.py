"""The rate at which copies are sent beside the steps, on a path that is played here."""

import math
import socket
import threading
from statistics import fmean

import pytest

from meshcut.rpc import pacer
from meshcut.rpc.pacer import Pacer, PathRate, Period

PERIOD_S = 0.05


def play(rate, seconds, capacity, others=0.0, is_noisy=False):
    """Returns the share of the capacity that was used, and that of the time in which there was a queue."""
    periods = []
    for _ in range(round(seconds / PERIOD_S)):
        delay = 10 if is_noisy or rate.bytes_per_s + others > capacity else 0.5
        periods.append(Period(PERIOD_S, min(rate.bytes_per_s, max(capacity - others, capacity / 2)), delay))
        rate.follow(periods[-1])
    return fmean(each.bytes_per_s for each in periods) / capacity, fmean(each.delay > 1 for each in periods)


@pytest.mark.parametrize("capacity", [1.2e7, 3e8])
def test_most_of_an_idle_link_is_used_and_its_queue_stays_empty_whatever_its_rate_becomes(capacity):
    rate = PathRate()
    for factor in (1, 10, 0.2):
        play(rate, 45, capacity * factor)
        used, queued = play(rate, 20, capacity * factor)
        assert used > 0.8 and queued < 0.05


def test_a_copy_that_gets_little_of_a_slow_link_is_not_slowed_further():
    assert play(PathRate(), 20, 2e6, others=2e6)[0] == 0.5


def test_a_delay_that_is_no_queue_costs_little():
    assert play(PathRate(), 60, 1e8, is_noisy=True)[0] >= 0.94


def test_copies_give_way_to_the_steps_traffic_and_come_back():
    play(rate := PathRate(), 2, 1e8)
    assert play(rate, 0.5, 1e8, others=0.45e8)[0] < 0.56
    assert play(rate, 2, 1e8)[0] > 0.75


def test_a_path_without_a_long_queue_is_never_paced():
    rate = PathRate()
    for delay in (0.5, 2, 3, 3, 9, 3, 9):
        rate.follow(Period(PERIOD_S, 1e9, delay))
        assert math.isinf(rate.bytes_per_s)


@pytest.mark.parametrize("is_needed", [True, False])
def test_a_connection_is_paced_only_while_steps_run_and_loses_no_byte(is_needed, monkeypatch):
    monkeypatch.setattr(PathRate, "follow", lambda *_: None)
    data, received, paces = bytes(range(256)) * 4096, bytearray(), Pacer(lambda: is_needed)
    paces._paths["127.0.0.2"].rate.bytes_per_s = 1e9
    with socket.create_server(("127.0.0.2", 0)) as server, socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))
        sock.connect(server.getsockname())
        with server.accept()[0] as peer, peer.makefile("rb") as file:
            (reading := threading.Thread(target=lambda: received.extend(file.read(len(data))))).start()
            with paces.paced(sock) as sender:
                sender.sendall(memoryview(data))
            reading.join()
        assert sock.getsockopt(socket.SOL_SOCKET, pacer._SO_MAX_PACING_RATE) == (10**9 if is_needed else -1)
    assert received == data
