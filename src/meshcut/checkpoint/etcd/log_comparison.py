"""How etcd members that cannot find a majority decide which of them may start from their disks.

None can tell whether its own disk is old. But if only a minority of disks are, every committed entry is in the
greatest log. So the members that are waiting compare logs, and the least minority stay out. Any majority that
forms without them holds the greatest log, and must elect it. Those left out then join as new members.
"""

import contextlib
import http.server
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path

import msgspec

from meshcut.checkpoint.etcd.client import REQUEST_TIMEOUT_S, EtcdCluster
from meshcut.checkpoint.etcd.wal import LogEnd
from meshcut.checkpoint.etcd_settings import Etcd
from meshcut.checkpoint.failures import LogUnavailable
from meshcut.errors import MeshcutError
from meshcut.rpc import Address

_PATH = "/meshcut/log-end"


@contextlib.contextmanager
def serving_log_end(end: LogEnd, address: Address, tls_dir: Path | None) -> Iterator[None]:
    """Answers the others on the port that etcd will take, so an answer also shows that this member is not voting."""

    class Answer(http.server.BaseHTTPRequestHandler):
        timeout = REQUEST_TIMEOUT_S

        def handle(self) -> None:
            with contextlib.suppress(OSError):
                super().handle()

        def do_POST(self) -> None:
            if not self.path.endswith(_PATH):
                return self.send_error(503, "This member is waiting for the others")
            self.rfile.read(len(b"{}"))  # Closing with the request unread would reset the connection.
            self.send_response(200)
            self.end_headers()
            self.wfile.write(msgspec.json.encode({"header": end._asdict()}))

        def log_message(self, *_: object) -> None:
            pass

    try:
        server = http.server.ThreadingHTTPServer(address, Answer)
    except OSError as error:
        raise MeshcutError(f"Cannot listen on {address}: {error.strerror}. Choose other --members.") from None
    with server:
        if tls_dir:
            server.socket = _context(tls_dir).wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.05}, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def ask_log_end(endpoint: str, tls_dir: Path | None) -> LogEnd | None:
    """None unless that member is waiting too."""
    try:
        reply = EtcdCluster(Etcd.of([endpoint], "", tls_dir), retry_for_s=0).call(_PATH, {})
        return LogEnd(*(int(reply.header[field]) for field in LogEnd._fields))
    except (LogUnavailable, KeyError):
        return None


def _context(tls_dir: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tls_dir / "ca.pem")
    context.load_cert_chain(tls_dir / "cert.pem", tls_dir / "key.pem")
    context.verify_mode = ssl.CERT_REQUIRED
    return context
