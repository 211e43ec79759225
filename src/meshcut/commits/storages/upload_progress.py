"""Tells whether an upload is getting further, and cuts one short. obstore can do neither, and holds up to 64 MB."""

import contextlib
import os
import re
import socket
import struct
from collections.abc import Callable

from meshcut.rpc import tcp


def watch_uploads() -> Callable[[], bool]:
    """Returns a function that tells whether a store has acknowledged any of the bytes that waited at its last call.

    Small requests never wait to be sent, so those that are repeated during an outage do not count.
    """
    waiting: dict[int, int] = {}

    def is_sending() -> bool:
        nonlocal waiting
        found, ports = {}, _store_ports()
        for sock in tcp.own_connections():
            with contextlib.suppress(OSError):
                if sock.getpeername()[1] in ports:
                    found[tcp.inode(sock)] = tcp.tcp_info(sock)
        before, waiting = waiting, {key: info.acked_bytes for key, info in found.items() if info.unsent_bytes}
        return any(info.acked_bytes > before.get(key, info.acked_bytes) for key, info in found.items())

    return is_sending


def cut_uploads() -> None:
    """Breaks each connection on which this process has bytes waiting for a store."""
    ports = _store_ports()
    for sock in tcp.own_connections():
        with contextlib.suppress(OSError):
            if sock.getpeername()[1] in ports and tcp.tcp_info(sock).unsent_bytes:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # This drops those bytes.
                sock.shutdown(socket.SHUT_RDWR)


def _store_ports() -> set[int]:
    """Returns the ports at which a store or its proxy may listen. A worker's other connections carry its steps."""
    urls = (value for name, value in os.environ.items() if re.search("ENDPOINT|BASE_URL|PROXY", name.upper()))
    return {80, 443, *(int(port) for url in urls for port in re.findall(r":(\d+)(?:/|$)", url))}
