"""A machine with many connections keeps little in flight on each, unless its links need more."""

import contextlib
import socket

import pytest

from meshcut.backends.cpu.transport.tcp_tuning import LEAST_BYTES, limit_bytes_in_flight
from meshcut.target import Link, Target


@pytest.mark.parametrize(
    ("count", "link", "is_limited"),
    [(14, Link(1e3, 1e-3), True), (2, Link(1e3, 1e-3), False), (14, Link(1e9, 1e-2), False)],
    ids=["many", "few", "long and fast"],
)
def test_only_many_connections_on_short_links_are_limited(count, link, is_limited):
    with socket.create_server(("127.0.0.1", 0), backlog=count) as server, contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(socket.create_connection(server.getsockname())) for _ in range(count)]
        before = connections[0].getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        limit_bytes_in_flight(connections, Target(8, between=link))
        after = {each.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for each in connections}
    assert after == {2 * LEAST_BYTES if is_limited else before}
