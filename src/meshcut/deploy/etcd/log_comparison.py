"""Lets etcd members that have no majority compare their Raft logs, to find out which may start from their disks.

Suppose that A and B commit entry 12 while C is down, and that A's disk is then restored from a backup:

    A ends at 11 (old disk)      B ends at 12      C ends at 11 (missed it)

Left to themselves, A and C could elect a leader and erase entry 12. But as long as only a minority of disks are old,
the most advanced log has every committed entry. So the waiting members tell each other where their logs end, and the
minority that is furthest behind stays out. Here that is A, say. Every majority of the rest includes B, so Raft's own
rule elects B. A then rejoins as a new member.

Nothing is elected or agreed here: a member only holds itself back. The price is that every member must be up.

That holds among the logs of one cluster. If C has no run to show, as while it rejoins, A's disk could be from an
earlier cluster at these addresses. So A then starts only once it has heard B too: either B is waiting, or it approves
of A's log. B does so before it starts, and while it runs without a majority.

Members that are to found a cluster meet in the same way. An empty directory may be a lost disk, and --new may be left
over from the first start, so a member founds only together with a majority that say the same of themselves.
"""

import contextlib
import http.server
import socket
import threading
from collections import deque
from collections.abc import Iterator
from typing import Any

import msgspec

from meshcut.commits.etcd.certificates import TlsFiles
from meshcut.commits.etcd.client import REQUEST_TIMEOUT_S, EtcdCluster
from meshcut.commits.failures import LogUnavailable
from meshcut.deploy.etcd.moving import Origin
from meshcut.deploy.etcd.wal import LogEnd
from meshcut.errors import MeshcutError
from meshcut.rpc import Address

_LOG_END_PATH = "/meshcut/log-end"
_ORIGIN_PATH = "/meshcut/origin"
_FOUNDER_PATH = "/meshcut/founder/"
_APPROVAL_PATH = "/meshcut/approval/"
MAX_CONNECTIONS = 64


class _BoundedServer(http.server.ThreadingHTTPServer):
    """Gives each connection a thread, and cuts off the oldest of too many, since any may be a stranger's."""

    request_queue_size = socket.SOMAXCONN

    def __init__(self, *arguments: Any) -> None:
        self._recent: deque[socket.socket] = deque()
        super().__init__(*arguments)

    def process_request(self, request: Any, client_address: Any) -> None:
        self._recent.append(request)
        if len(self._recent) > MAX_CONNECTIONS:
            with contextlib.suppress(OSError):  # Most have closed long ago. An SSLSocket's own method is not for this.
                socket.socket.shutdown(self._recent.popleft(), socket.SHUT_RDWR)
        super().process_request(request, client_address)


@contextlib.contextmanager
def serving_log_end(
    end: LogEnd, address: Address, tls: TlsFiles, founders: set[str] | None, origin: Origin | None = None
) -> Iterator[set[str]]:
    """Tells other members where this one's log ends while the block lasts, and yields the names of those that approve.

    It listens on the port that etcd will take, so an answer also proves that this member's etcd is not running.
    A founder passes `founders`, which gains each that greets it, since that one may start before it is asked in turn.
    """
    approvers: set[str] = set()

    class Answer(http.server.BaseHTTPRequestHandler):
        timeout = REQUEST_TIMEOUT_S
        error_message_format = "%(message)s"

        def handle(self) -> None:
            with contextlib.suppress(OSError):
                super().handle()

        def do_POST(self) -> None:
            if founders is not None and _FOUNDER_PATH in self.path:
                founders.add(self.path.rpartition("/")[2])
            elif _APPROVAL_PATH in self.path:
                approvers.add(self.path.rpartition("/")[2])
            elif not self.path.endswith((_LOG_END_PATH, _ORIGIN_PATH)):
                return self.send_error(503, "This member is waiting for the others")
            self.rfile.read(len(b"{}"))  # Closing with the request unread would reset the connection.
            self.send_response(200)
            self.end_headers()
            told = {"origin": origin} if self.path.endswith(_ORIGIN_PATH) else end._asdict()
            self.wfile.write(msgspec.json.encode({"header": told}))

        def log_message(self, *_: object) -> None:
            pass

    try:
        server = _BoundedServer(address, Answer)
    except OSError as error:
        raise MeshcutError(f"Cannot listen on {address}: {error.strerror}. Choose other --members.") from None
    with server:
        if tls.ca:
            server.socket = tls.server_context().wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.05}, daemon=True).start()
        try:
            yield approvers
        finally:
            server.shutdown()


def ask_log_end(member: EtcdCluster) -> LogEnd | None:
    """Returns where another member's log ends, or None unless that member is waiting too."""
    try:
        return LogEnd(**member.call(_LOG_END_PATH, {}).header)
    except (LogUnavailable, TypeError):
        return None


def ask_origin(member: EtcdCluster) -> Origin | None:
    """Returns whose log another waiting member has on its disk, if any."""
    try:
        return msgspec.convert(member.call(_ORIGIN_PATH, {}).header.get("origin"), Origin)
    except (LogUnavailable, msgspec.ValidationError):
        return None


def approve(member: EtcdCluster, name: str) -> None:
    """Tells a waiting member that its log may meet that of the one called `name`, whose own it cannot ask for."""
    with contextlib.suppress(LogUnavailable):
        member.call(f"{_APPROVAL_PATH}{name}", {})


def greet_founder(member: EtcdCluster, name: str) -> bool:
    """Tells another member that the one called `name` waits to found a cluster, and returns whether it does too."""
    try:
        member.call(f"{_FOUNDER_PATH}{name}", {})
    except LogUnavailable:
        return False
    return True
