"""Limits the bytes that each TCP connection keeps in flight, so that queues between machines stay short.

Left alone, TCP sends more and more until some queue overflows. A machine has dozens of connections that all begin at
once. Small collectives then wait behind megabytes, and the whole mesh waits for whatever was lost (journal/streams.md).
"""

import socket
import struct
from collections.abc import Sequence

from meshcut.target import Target

MACHINE_BYTES = 4 << 20
"""The budget that a machine's connections share. If they are few, their shares exceed `MOST_BYTES` and are not set."""
LEAST_BYTES = 64 << 10
MOST_BYTES = 200 << 10
"""The largest send buffer that Linux grants on request by default. Its own autotuning goes further."""
_LEAST_ROUND_TRIP_US = struct.Struct("=148xI")
"""The field `tcpi_min_rtt`, within `struct tcp_info`."""


def limit_bytes_in_flight(connections: Sequence[socket.socket], target: Target) -> None:
    """Sets the send buffers of one queue's connections to other machines. The kernel doubles what it is asked for."""
    for connection in connections:
        share_bytes = MACHINE_BYTES / (target.devices_per_machine * len(connections))
        # One connection alone must be able to carry all of its worker's share of the link.
        needed_bytes = target.between.bytes_per_s * max(target.between.latency_s, _round_trip_s(connection))
        if (limit_bytes := int(max(share_bytes, needed_bytes, LEAST_BYTES))) <= MOST_BYTES:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, limit_bytes)


def _round_trip_s(connection: socket.socket) -> float:
    """Returns the shortest round trip so far, so that a link that is longer than the plan assumed is not throttled."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP_US.size)
    return _LEAST_ROUND_TRIP_US.unpack(info.ljust(_LEAST_ROUND_TRIP_US.size, b"\0"))[0] / 1e6
