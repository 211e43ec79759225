"""Reads the counters that Linux keeps for each TCP connection, which Python's `socket` module does not decode."""

import socket
import struct
from typing import NamedTuple

ESTABLISHED, SYN_SENT = 1, 2

_TCP_INFO = struct.Struct("B119xQQ4xI")
"""The fields below, within `struct tcp_info` of <linux/tcp.h>. The kernel only ever appends to that struct."""


class TcpCounters(NamedTuple):
    """The state of one connection, and its traffic so far."""

    state: int
    acked_bytes: int
    """The bytes sent that the peer's kernel has acknowledged."""
    received_bytes: int
    received_segments: int
    """All packets received, including bare acknowledgements and keepalive probes."""


def tcp_counters(connection: socket.socket) -> TcpCounters:
    """Returns the counters of a TCP socket."""
    return TcpCounters(*_TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)))
