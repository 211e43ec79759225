"""Socket options that every connection between Meshcut's services gets."""

import contextlib
import socket

_TCP_THIN_LINEAR_TIMEOUTS = 16
_TCP_RTO_MAX_MS = 44
"""This option caps the retransmission timeout, at one second or more. It exists from Linux 6.15."""


def tune_for_low_latency(sock: socket.socket) -> None:
    """Makes TCP send small messages at once, and resend lost ones without exponential backoff.

    With backoff, three losses in a row on a congested link silence a connection for five seconds, which ends a lease.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for option, value in ((_TCP_THIN_LINEAR_TIMEOUTS, 1), (_TCP_RTO_MAX_MS, 1000)):
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, option, value)
