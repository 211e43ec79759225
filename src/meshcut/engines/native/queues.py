"""Keeps the queues between machines short.

Left alone, TCP sends more and more until some queue overflows. A machine has dozens of connections that all begin at
once, small collectives then wait behind megabytes, and the whole mesh waits for whatever was lost (journal/streams.md).
"""

import socket
import struct

from meshcut.layout import Link

LEAST_BYTES = 64 << 10
MOST_BYTES = 200 << 10
"""Linux grants no more than this by default, though it goes further by itself."""
_LEAST_ROUND_TRIP_US = struct.Struct("=148xI")
"""tcpi_min_rtt, in `struct tcp_info`."""


def limit_bytes_in_flight(connection: socket.socket, link: Link) -> None:
    """To enough for this connection alone to carry all of a worker's share of the link. The kernel doubles that."""
    needed_bytes = link.bytes_per_s * max(link.latency_s, _round_trip_s(connection))
    if needed_bytes <= MOST_BYTES:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, max(int(needed_bytes), LEAST_BYTES))


def _round_trip_s(connection: socket.socket) -> float:
    """The shortest of the handshake. It keeps a link that is longer than the plan thinks from being throttled."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP_US.size)
    return _LEAST_ROUND_TRIP_US.unpack(info.ljust(_LEAST_ROUND_TRIP_US.size, b"\0"))[0] / 1e6
