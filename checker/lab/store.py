"""The lab's bucket. Each machine reaches it through a proxy on its own loopback, so a fault can strike just one."""

import contextlib
import ctypes
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGSTOP
from typing import NamedTuple

from checker.lab.bucket import BUCKET, FaultyProxy, minio, variables
from checker.lab.machines import Machine
from checker.processes import is_running, send_signal, usage

RUN_URL = f"s3://{BUCKET}/run"
PORT = 8333
TRAP_PATIENCE_S = 15.0


class StoredObject(NamedTuple):
    """An object, with the methods of `Path` by which a fault damages a file."""

    store: "Store"
    key: str
    name: str

    def read_bytes(self) -> bytes:
        return bytes(self.store.objects.get(self.key).bytes())

    def write_bytes(self, data: bytes) -> None:
        self.store.objects.put(self.key, data)

    def unlink(self) -> None:
        self.store.objects.delete(self.key)


class Store(contextlib.ExitStack):
    def __init__(self, folder: Path, machines: list[Machine]):
        from obstore.store import from_url

        super().__init__()
        port = self.enter_context(minio(folder))
        self.proxies = {machine: self.enter_context(_proxy_on(machine, port)) for machine in machines}
        self.enter_context(FaultyProxy(port, ("127.0.0.1", PORT)))  # For the client that exports.
        self.environment = variables(f"http://127.0.0.1:{PORT}")
        self.objects = from_url(RUN_URL, config=self.environment, client_options={"allow_http": True})

    def shards(self, name: str) -> list[StoredObject]:
        keys = [each["path"] for each in self.objects.list("shards").collect()]
        return [StoredObject(self, key, key.rpartition("/")[2]) for key in keys if name in key]

    def history(self) -> bytes:
        """Returns the run's segments of events, and then events.jsonl."""
        names = sorted(each["path"] for each in self.objects.list("events").collect() if ".jsonl" in each["path"])
        return b"".join(bytes(self.objects.get(name).bytes()) for name in [*names, "events.jsonl"])

    def trap(self, machine: Machine, name: str, pid: int, signal: int, draws: random.Random) -> float | None:
        """Signals a process while its machine writes an object of such a name. Returns when that was, if it came.

        Half of the time the write lands at once. Otherwise it is lost, or lands when its stopped writer wakes.
        """
        proxy, lands, sprung = self.proxies[machine], draws.random() < 0.5, list[float]()

        def spring(method: str, path: str):
            if method != "PUT" or name not in path or sprung:
                return before(method, path)
            sprung.append(time.time())
            send_signal([pid], signal)
            time.sleep(0.1)
            while not lands and signal == SIGSTOP and usage(pid) and not is_running(pid):
                time.sleep(0.02)
            return None if lands or signal == SIGSTOP else "down"

        before, proxy.fault, deadline = proxy.fault, spring, time.monotonic() + TRAP_PATIENCE_S
        while not sprung and time.monotonic() < deadline:
            time.sleep(0.002)
        proxy.fault = before
        return min(sprung, default=None)


def _proxy_on(machine: Machine, server_port: int) -> FaultyProxy:
    """A socket stays in the namespace in which it was made, and only the thread that makes it enters that."""

    def listen() -> FaultyProxy:
        with open(machine.directory / "net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return FaultyProxy(server_port, ("127.0.0.1", PORT))

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(listen).result()
