"""Shows the open bugs of aborts. docs/limits.md describes each."""

import contextlib
import socket

import pytest

from meshcut.rpc import tcp
from meshcut.rpc.links import Link
from tests.rpc.test_links import fill_window, make_deaf, silences_s
from tests.rpc.test_tcp import connected_pair

pytestmark = pytest.mark.processes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Before Linux 6.15, nothing is sent on such a link.")
def test_a_cut_of_one_connection_that_is_full_both_ways_is_found(monkeypatch):
    with connected_pair() as (near, far), socket.create_server((near.getpeername()[0], 0)) as listener:
        for end in (near, far):
            fill_window(end)
        with contextlib.closing(Link(1, near)) as link:
            link.probe_port, read = listener.getsockname()[1], tcp.tcp_info
            make_deaf(near)
            # The kernel's next probe of the window may be two minutes away.
            monkeypatch.setattr(tcp, "tcp_info", lambda sock: read(sock)._replace(unanswered_probes=0))
            assert silences_s(link, 4)[-1] > 3.5
