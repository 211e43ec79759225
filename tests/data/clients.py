"""Clients that are already in use when a job hands over its data. Each yields a function that echoes a number."""

import contextlib
import http.client
import http.server
import queue
import socket
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def plain_socket(answers=1):
    """Each request gets so many answers, of which the function reads one."""
    near, far = socket.socketpair()

    def echo():
        with far, contextlib.suppress(OSError):
            while request := far.recv(1):
                far.sendall(request * answers)

    def ask(number):
        near.sendall(bytes([number]))
        return near.recv(1)[0]

    threading.Thread(target=echo, daemon=True).start()
    with near:
        yield ask


class _Echo(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle(self):
        with contextlib.suppress(OSError):  # A fork may be ended at any time.
            super().handle()

    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n" + bytes([int(self.path[1:])]))


@contextlib.contextmanager
def http_connection():
    def ask(number):
        connection.request("GET", f"/{number}")
        return connection.getresponse().read()[0]

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Echo) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        with contextlib.closing(connection := http.client.HTTPConnection(*server.server_address)):
            try:
                ask(0)
                yield ask
            finally:
                server.shutdown()


@contextlib.contextmanager
def thread_pool():
    with ThreadPoolExecutor(2) as pool:
        pool.submit(int).result()
        yield lambda number: pool.submit(int, number).result()


@contextlib.contextmanager
def own_thread():
    def echo():
        for number in iter(requests.get, None):
            answers.put(number)

    requests, answers = queue.SimpleQueue(), queue.SimpleQueue()
    threading.Thread(target=echo, daemon=True).start()
    try:
        yield lambda number: requests.put(number) or answers.get()
    finally:
        requests.put(None)
