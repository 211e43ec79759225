"""Slows a process's TCP senders down when they overload a link, so that heartbeats still get through.

TCP's own congestion control leaves two gaps. It never sends less than two segments per round trip on a connection, so
dozens of connections with large segments can overflow a slow link's queue for good, and a quarter of all packets are
lost. And on a link with a deep queue it sees no loss until packets wait for seconds. Either way, heartbeats share the
link with the data, and a machine that is only slow looks dead (journal/slow-links.md).

So each process watches the kernel's statistics of its connections to each other host. Once a connection has come
close to a timeout, and while the link stays overloaded, it caps the connections' pacing rate just below what they
deliver. It raises the cap when the overload has passed, and then removes it. Pacing costs throughput, so loss that
endangers no timeout is left to TCP. Pacing comes too late for what is in flight already, so a process with many
connections also keeps their send buffers small.
"""

import contextlib
import logging
import socket
import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from meshcut.rpc.tcp import MIN_BUFFER_BYTES, limit_bytes_in_flight
from meshcut.runtime.os import processes

logger = logging.getLogger(__name__)

MAX_LOSS = 0.08
"""The fraction of retransmitted bytes above which a link counts as overloaded, if it also has a queue."""
MIN_QUEUE_S = 0.02
"""Loss with less queueing delay than this is not caused by our traffic, so sending less would not cure it."""
MAX_QUEUE_S = 0.5
"""The queueing delay above which a link counts as overloaded without any loss."""
NEAR_TIMEOUT_S = 1.0
"""A connection whose retransmissions have backed off this far is on its way to the five seconds that end a lease."""
ALERT_PERIODS = 20
"""Each such near miss adds this many periods of traffic to the time in which overload lowers the cap."""
LONG_ALERT_PERIODS = 240
"""A second near miss within this many periods of traffic shows that the link stays slow, so the alert lasts as long."""
MAX_ALERT_PERIODS = 600
MANY_CONNECTIONS = 6
"""A process with this many connections to other hosts has enough in flight even if each has a small send buffer."""
BULK_BYTES = 8 << 10
"""A connection that sends less in one period carries only control messages, and says little about the link."""
MIN_BYTES_PER_S = 128 << 10
"""Pacing delays retransmissions too, so with segments of 60 kB a lower cap would itself silence a link for seconds."""
CALM_PERIODS = 20
"""A cap is removed after this many periods of traffic without overload. By then it has grown 2,000-fold."""

_SO_MAX_PACING_RATE = 47
_UNLIMITED = 2**64 - 1
_TCP_INFO = struct.Struct("=2xBB4xI56xI48xQ20xI16xQQ16xQQ")
"""The fields of Linux's `struct tcp_info` that `_read_counters` names. The kernel only ever appends to it."""


class Traffic(NamedTuple):
    """What one or more connections have sent, since they were opened or over one period."""

    sent_bytes: int = 0
    resent_bytes: int = 0
    delivered_bytes: int = 0
    busy_s: float = 0.0
    """The time for which they had something to send and the receiver had room, summed over the connections."""
    queue_s: float = 0.0
    """By how much the round trip now exceeds the shortest ever seen, on the worst connection."""
    is_near_timeout: bool = False
    """Whether some connection is now losing the same segment, or its keepalive probe, again and again."""

    def since(self, earlier: "Traffic") -> "Traffic":
        """Returns the traffic between an earlier reading of the same connection and this one."""
        return Traffic(
            self.sent_bytes - earlier.sent_bytes,
            self.resent_bytes - earlier.resent_bytes,
            self.delivered_bytes - earlier.delivered_bytes,
            self.busy_s - earlier.busy_s,
            self.queue_s,
            self.is_near_timeout,
        )

    @staticmethod
    def total(parts: Sequence["Traffic"]) -> "Traffic":
        """Adds up the traffic of several connections."""
        return Traffic(
            sum(part.sent_bytes for part in parts),
            sum(part.resent_bytes for part in parts),
            sum(part.delivered_bytes for part in parts),
            sum(part.busy_s for part in parts),
            max((part.queue_s for part in parts), default=0.0),
            any(part.is_near_timeout for part in parts),
        )

    @property
    def is_overload(self) -> bool:
        """Whether this traffic shows a link whose queue is overflowing, or is too long."""
        overflows = self.resent_bytes > MAX_LOSS * self.sent_bytes and self.queue_s >= MIN_QUEUE_S
        return overflows or self.queue_s >= MAX_QUEUE_S


class RateCap:
    """Chooses the pacing rate of each connection to one host: multiplicative decrease, and accelerating increase."""

    def __init__(self) -> None:
        self.bytes_per_s: float | None = None
        """The cap, or None if TCP is left alone."""
        self._floor = 0.0
        self._calm_periods = 0
        self._alert_periods = 0
        self._periods_since_danger = LONG_ALERT_PERIODS

    def update(self, traffic: Traffic) -> None:
        """Takes account of one period's traffic."""
        is_in_danger = traffic.is_near_timeout or traffic.queue_s >= MAX_QUEUE_S
        if is_in_danger:
            is_recurring = self._periods_since_danger < LONG_ALERT_PERIODS
            self._alert_periods = max(self._alert_periods, LONG_ALERT_PERIODS if is_recurring else ALERT_PERIODS)
            self._periods_since_danger = 0
        if traffic.delivered_bytes < BULK_BYTES or traffic.busy_s <= 0:
            return  # The link is idle or cut, and neither says how fast it is.
        self._periods_since_danger += 1
        if is_in_danger and self.bytes_per_s:
            self._alert_periods = min(self._alert_periods + ALERT_PERIODS, MAX_ALERT_PERIODS)
        if self._alert_periods and traffic.is_overload:
            # A long queue has to drain, whereas one that overflows only has to stop growing.
            self._decrease(traffic.delivered_bytes / traffic.busy_s, 0.6 if traffic.queue_s >= MAX_QUEUE_S else 0.8)
        elif self.bytes_per_s:
            self._calm_periods += 1
            growth = 1 + 0.05 * self._calm_periods
            self.bytes_per_s = self.bytes_per_s * growth if self._calm_periods < CALM_PERIODS else None
        self._alert_periods = max(self._alert_periods - 1, 0)

    def _decrease(self, goodput: float, factor: float) -> None:
        self._calm_periods = 0
        # The floor follows only what the link itself allowed. If it followed the cap, random loss would drive it to 0.
        if self.bytes_per_s is None or goodput < self.bytes_per_s / 2:
            self._floor = max(goodput / 3, MIN_BYTES_PER_S)
        self.bytes_per_s = max(factor * min(goodput, self.bytes_per_s or goodput), self._floor)


class CongestionGuard:
    """Applies a RateCap for each host to all TCP connections of this process, whichever library has opened them."""

    def __init__(self) -> None:
        self._caps: dict[str, RateCap] = defaultdict(RateCap)
        self._counters: dict[int, Traffic] = {}
        """The last reading of each connection, by inode."""

    def adjust(self) -> None:
        """Reads the kernel's counters and updates the caps. Call it with every heartbeat."""
        earlier, self._counters = self._counters, {}
        periods: dict[str, list[Traffic]] = defaultdict(list)
        for inode, host, connection in _connections():
            with contextlib.suppress(OSError):
                if len(earlier) >= MANY_CONNECTIONS and _send_buffer_bytes(connection) > MIN_BUFFER_BYTES:
                    limit_bytes_in_flight(connection)
                self._counters[inode] = counters = _read_counters(connection)
                period = counters.since(earlier.get(inode, Traffic()))
                if period.sent_bytes >= BULK_BYTES or period.is_near_timeout:
                    periods[host].append(period)
        were_capped = {host for host, cap in self._caps.items() if cap.bytes_per_s}
        for host, parts in periods.items():
            self._caps[host].update(Traffic.total(parts))
        are_capped = {host for host, cap in self._caps.items() if cap.bytes_per_s}
        for host in are_capped ^ were_capped:
            logger.info("%s pacing the connections to %s.", "Started" if host in are_capped else "Stopped", host)
        if hosts := were_capped | are_capped:
            self._apply_caps(hosts)

    def _apply_caps(self, hosts: set[str]) -> None:
        for _, host, connection in _connections():
            if host in hosts:
                rate = struct.pack("=Q", int(self._caps[host].bytes_per_s or _UNLIMITED))
                with contextlib.suppress(OSError):
                    connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)


def _connections() -> Iterator[tuple[int, str, socket.socket]]:
    """Yields the inode, the peer's address and a short-lived duplicate of each open connection to another host."""
    for inode, connection in processes.own_sockets():
        if connection.proto != socket.IPPROTO_TCP:
            continue
        try:
            peer, own = connection.getpeername()[0], connection.getsockname()[0]
        except OSError:
            continue  # It is listening, or has been closed.
        if peer != own:
            yield inode, peer, connection


def _send_buffer_bytes(connection: socket.socket) -> int:
    return connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)


def _read_counters(connection: socket.socket) -> Traffic:
    """Kernels before 4.19 do not count the bytes sent, so their connections look idle and are left alone."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size).ljust(_TCP_INFO.size, b"\0")
    timeouts, probes, rto_us, rtt_us, acked, min_rtt_us, busy_us, blocked_us, sent, resent = _TCP_INFO.unpack(info)
    queue_s = max(rtt_us - min_rtt_us, 0) / 1e6
    is_near_timeout = (timeouts >= 2 and rto_us >= NEAR_TIMEOUT_S * 1e6) or probes >= 2
    return Traffic(sent, resent, acked, (busy_us - blocked_us) / 1e6, queue_s, is_near_timeout)
