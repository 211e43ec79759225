"""The rate cap engages only on an overloaded link, and lets go afterwards. The checker tests it on real queues."""

import socket

from meshcut.runtime.os.congestion import CALM_PERIODS, LONG_ALERT_PERIODS, RateCap, Traffic, _read_counters

MB = 10**6


def period(bytes_per_s: float, loss: float = 0.0, queue_s: float = 0.0, is_near_timeout: bool = False) -> Traffic:
    sent = bytes_per_s / (1 - loss)
    return Traffic(int(sent), int(sent * loss), int(bytes_per_s), 1.0, queue_s, is_near_timeout)


def cap_after(*periods: Traffic) -> float | None:
    cap = RateCap()
    for traffic in periods:
        cap.update(traffic)
    return cap.bytes_per_s


def test_loss_is_left_to_tcp_if_it_endangers_no_timeout_or_comes_without_a_queue():
    assert cap_after(*[period(MB, 0.3, 0.1)] * 50) is None
    assert cap_after(*[period(MB, 0.3, 0.001, is_near_timeout=True)] * 50) is None


def test_one_near_miss_does_not_slow_a_lossy_link_for_good():
    assert cap_after(period(MB, 0.3, 0.1, is_near_timeout=True), *[period(MB, 0.3, 0.1)] * 40) is None


def test_a_link_that_keeps_nearing_a_timeout_is_paced_without_waiting_for_the_next_time():
    near_miss, lossy = period(MB, 0.3, 0.1, is_near_timeout=True), period(MB, 0.3, 0.1)
    recurring = [near_miss, *[period(MB)] * 60] * 2
    assert cap_after(*recurring) is None
    assert cap_after(*recurring, lossy) < MB
    assert cap_after(*recurring, *[lossy] * LONG_ALERT_PERIODS) is None


def test_the_cap_lets_two_large_segments_through_each_second():
    assert cap_after(*[period(20_000, 0.3, 0.1, is_near_timeout=True)] * 10) >= 2 * 60_000


def test_an_overflowing_or_a_long_queue_caps_the_rate_below_what_is_delivered():
    for overload in (period(MB, 0.3, 0.1, is_near_timeout=True), period(MB, 0.0, 2.0)):
        assert MB / 2 < cap_after(overload) < MB


def test_loss_that_sending_less_does_not_cure_costs_at_most_two_thirds_of_the_rate():
    cap = RateCap()
    for _ in range(100):
        cap.update(period(cap.bytes_per_s or 30 * MB, 0.2, 0.05, is_near_timeout=True))
    assert cap.bytes_per_s == 10 * MB


def test_the_cap_outlasts_idle_periods_and_is_removed_once_the_link_has_recovered():
    overload = [period(MB, 0.3, 0.1, is_near_timeout=True)] * 2
    assert cap_after(*overload, *[Traffic()] * 100) == cap_after(*overload)
    assert cap_after(*overload, *[period(MB)] * CALM_PERIODS) is None


def test_the_kernels_counters_are_read_from_the_right_places():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as sender:
        receiver, _ = listener.accept()
        with receiver:
            before = _read_counters(sender)
            sender.sendall(bytes(20_000))
            receiver.recv(20_000, socket.MSG_WAITALL)
            receiver.sendall(b"!")  # It carries the acknowledgement.
            sender.recv(1)
            traffic = _read_counters(sender).since(before)
    assert traffic.delivered_bytes == traffic.sent_bytes - traffic.resent_bytes == 20_000
    assert 0 <= traffic.busy_s < 60 and 0 <= traffic.queue_s < 60
