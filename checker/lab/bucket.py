"""A real MinIO on loopback, and a proxy in front of it that fails as a cloud's store does."""

import contextlib
import http.client
import http.server
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

BUCKET = "lab"
KEY_ID, SECRET_KEY = "dummy-access-key", "dummy-secret-key"

Fault = Literal["down", "silent", "throttle", "slow", "lose", "cut", "ignore conditions", "read only", "no route"]


def variables(endpoint: str) -> dict[str, str]:
    """Returns the environment in which a client of S3 looks nowhere but at this endpoint."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_REGION": "us-east-1",
    }


@contextlib.contextmanager
def minio(folder: Path, port: int = 0) -> Iterator[int]:
    """Runs a server that has the one bucket, and yields its port. It calls out to nobody.

    Name a port if the network is shared, because one that the kernel picks can be taken while the server starts.
    """
    (folder / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
    with socket.create_server(("127.0.0.1", port)) as probe:
        port = probe.getsockname()[1]
    settings = {"ROOT_USER": KEY_ID, "ROOT_PASSWORD": SECRET_KEY, "UPDATE": "off", "BROWSER": "off"}
    command = ["minio", "server", "--quiet", "--certs-dir", folder / "certs", "--address", f"127.0.0.1:{port}"]
    environment = os.environ | {f"MINIO_{name}": value for name, value in settings.items()}
    with open(folder / "minio.log", "ab") as log:
        server = subprocess.Popen([*command, folder / "data"], env=environment, stdout=log, stderr=log)
    try:
        while not _is_ready(port):
            assert server.poll() is None, (folder / "minio.log").read_text()
            time.sleep(0.05)
        yield port
    finally:
        server.kill()
        server.wait()


def _is_ready(port: int) -> bool:
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as server:
        server.request("GET", "/minio/health/cluster")
        return server.getresponse().status == 200
    return False


class FaultyProxy(http.server.ThreadingHTTPServer):
    """Passes requests on to a server. `fault` is asked about each, by its method and path, and may answer:

    down                 the connection is closed, and the server hears nothing
    silent               the same, but only once `fault` answers something else
    throttle             the answer is 503 SlowDown, and like a cloud's errors it quotes the request's credentials
    slow                 the request and then its answer are each held for `delay_s`
    lose                 the server carries out the request, and its answer is lost
    cut                  only half of the answer's body arrives
    ignore conditions    a write that fails its condition is reported as done
    read only            the answer is 403 AccessDenied
    no route             the answer is 404 with no code, as from a gateway whose store is down
    """

    daemon_threads = True
    request_queue_size = 512

    def __init__(self, server_port: int, address: tuple[str, int] = ("127.0.0.1", 0)) -> None:
        super().__init__(address, _Handler)
        self.upstream_port = server_port
        self.fault: Callable[[str, str], Fault | None] = lambda method, path: None
        self.delay_s = 1.0
        self.on_bytes: Callable[[], object] = bool
        """It is called for each 64 KiB of a request's body, and so can slow an upload down."""
        self.more_headers: list[tuple[str, str]] = []
        self.requests: list[tuple[str, str, Fault | None]] = []
        self.endpoint = "http://{}:{}".format(*self.server_address)

    def server_bind(self) -> None:
        http.server.socketserver.TCPServer.server_bind(self)  # The HTTP server would look up its own name.

    def __enter__(self) -> "FaultyProxy":
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.fail("down")
        self.shutdown()
        self.server_close()

    def fail(self, fault: Fault | None) -> None:
        """Treats all requests alike from now on."""
        self.fault = lambda method, path: fault

    def handle_error(self, request: object, client_address: object) -> None:
        """Stays quiet, since clients are killed in the middle of requests."""


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FaultyProxy

    def relay(self) -> None:
        proxy, length = self.server, int(self.headers.get("content-length", 0))
        parts = []
        for at in range(0, length, 1 << 16):
            parts.append(self.rfile.read(min(length - at, 1 << 16)))
            proxy.on_bytes()
        body = b"".join(parts)
        fault = proxy.fault(self.command, self.path) if len(body) == length else "down"
        proxy.requests.append((self.command, self.path, fault))
        self.close_connection = fault in ("down", "silent", "lose", "cut")
        while fault == "silent" and proxy.fault(self.command, self.path) == "silent":
            time.sleep(0.05)
        if fault in ("throttle", "read only"):
            status, code = (503, "SlowDown") if fault == "throttle" else (403, "AccessDenied")
            error = f"<Error><Code>{code}</Code><Message>{self.headers}</Message></Error>".encode()
            self.answer(status, [("content-length", str(len(error)))], error * (self.command != "HEAD"))
        elif fault == "no route":
            self.answer(404, [("content-length", "0")], b"")
        elif fault not in ("down", "silent"):
            self.forward(body, fault)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay

    def forward(self, body: bytes, fault: Fault | None) -> None:
        time.sleep(delay_s := self.server.delay_s * (fault == "slow"))
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.upstream_port)) as upstream:
            upstream.request(self.command, self.path, body or None, dict(self.headers))
            answer = upstream.getresponse()
            data = answer.read()
        time.sleep(delay_s)
        if fault == "ignore conditions" and answer.status == 412:
            self.answer(200, [("etag", '"0"'), ("content-length", "0")], b"")
        elif fault != "lose":
            self.answer(answer.status, answer.getheaders(), data[: len(data) // 2] if fault == "cut" else data)

    def answer(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.send_response_only(status)
        for name, value in (*headers, *self.server.more_headers):
            self.send_header(name, value)
        self.end_headers()
        is_chunked = ("Transfer-Encoding", "chunked") in headers and self.command != "HEAD"
        self.wfile.write(b"%x\r\n%s\r\n" % (len(body), body) * bool(body) + b"0\r\n\r\n" if is_chunked else body)

    def log_message(self, *_: object) -> None:
        pass
