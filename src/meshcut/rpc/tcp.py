"""Socket options that every connection between Meshcut's services gets."""

import contextlib
import socket
import struct

_TCP_THIN_LINEAR_TIMEOUTS = 16
_TCP_RTO_MAX_MS = 44
"""This option caps the retransmission timeout, at one second or more. It exists from Linux 6.15."""
_MIN_RTT_US = struct.Struct("=148xI")
"""The field tcpi_min_rtt of Linux's `struct tcp_info`."""

MIN_BUFFER_BYTES = 128 << 10
MAX_BUFFER_BYTES = 400 << 10
"""By default Linux grants no larger buffer on request, so a connection that needs more is left alone."""
FAST_LINK_BYTES_PER_S = 1.25e9


def limit_bytes_in_flight(sock: socket.socket) -> None:
    """Shrinks a connection's send buffer to what it needs to carry 10 Gbit/s over its shortest round trip.

    Linux lets each connection have 4 MB in flight. If a link turns slow, a few such windows fill its queue with many
    seconds of data before any sender can notice, and heartbeats wait behind them.
    """
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_RTT_US.size).ljust(_MIN_RTT_US.size, b"\xff")
    needed = max(int(_MIN_RTT_US.unpack(info)[0] / 1e6 * FAST_LINK_BYTES_PER_S), MIN_BUFFER_BYTES)
    if needed <= MAX_BUFFER_BYTES:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, needed // 2)  # The kernel doubles it.


def tune_for_low_latency(sock: socket.socket) -> None:
    """Makes TCP send small messages at once, and resend lost ones without exponential backoff.

    With backoff, three losses in a row on a congested link silence a connection for five seconds, which ends a lease.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option, value in ((_TCP_THIN_LINEAR_TIMEOUTS, 1), (_TCP_RTO_MAX_MS, 1000)):
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, option, value)
