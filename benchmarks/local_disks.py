"""A run on local disks, rehearsed on one host: etcd, a leader with no workers, and agents with a directory each."""

import contextlib
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from meshcut import rpc
from meshcut.runtime import read_events


def free_address() -> str:
    """Returns an address whose port is free, as is the next, which etcd uses too. No connection draws these ports."""
    while True:
        port = random.randrange(10000, 30000, 2)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            socket.create_server(("127.0.0.1", port + 1)).close()
            return f"127.0.0.1:{port}"


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.05)


class LocalDisks(contextlib.ExitStack):
    """Starts etcd at once. Leaving the block ends every process that it has started."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self.etcd, self._leader = folder, free_address(), free_address()
        rpc.Secret.generate().write(folder / "secret")
        self.member = self.start("etcd", "etcd", "--members", self.etcd, "--me", self.etcd, "--new")

    def start(self, *words: object) -> subprocess.Popen:
        command = [sys.executable, "-m", "meshcut.cli", *map(str, words), "--secret-file=secret", "--rehearsal"]
        with open(self.folder / "output", "ab") as output:
            process = subprocess.Popen(command, cwd=self.folder, stdout=output, stderr=output)
        self.callback(lambda: (process.kill(), process.wait()))
        return process

    def agent(self, name: str, workers: int = 1) -> subprocess.Popen:
        return self.start(
            "agent", "--coordinators", self._leader, "--run-dir", name, "--machine", name, "--workers", workers
        )

    def train(self, *words: object) -> subprocess.Popen:
        place = ["--run-dir=leader", "--listen", self._leader, "--etcd", f"https://{self.etcd}"]
        return self.start("train", *words, "--workers=0", *place)

    def finish(self, process: subprocess.Popen) -> None:
        """Waits for a command, which must succeed."""
        assert process.wait() == 0, (self.folder / "output").read_text()

    def events(self, kind: str) -> list[dict]:
        return [each for each in read_events(self.folder / "leader") if each["event"] == kind]

    def times(self, kind: str) -> list[float]:
        return [each["time"] for each in self.events(kind)]
