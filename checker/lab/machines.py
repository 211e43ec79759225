"""One machine: a network namespace behind the lab's router, a disk, its own clocks, and one command."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from checker import processes
from checker.lab import shim
from checker.lab.disks import Disk
from checker.lab.shell import run
from checker.record import Log
from checker.recorder import Command


class Machine:
    def __init__(self, name: str, number: int, directory: Path, disk: Disk, mtu: int = 1500):
        self.name, self.disk = name, disk
        self.address, self._router, self.link = f"10.213.{number}.2", f"10.213.{number}.1", f"link{number}"
        self.run_dir = disk.path / "run"
        self.command: Command | None = None
        self._number, self.directory, self._starts = number, directory, 0
        self._namespace = directory / "net"
        directory.mkdir(exist_ok=True)
        self.controls = shim.Controls.create(directory / "controls")
        self._connect(mtu)

    @property
    def enter(self) -> list[str]:
        return ["nsenter", f"--net={self._namespace}"]

    def start(self, argv: list[str], log: Log, outputs: Path, environment: dict[str, str]) -> Command:
        self._starts += 1
        # Real machines were booted at different times, so their monotonic clocks have nothing in common.
        booted = ["unshare", "--time", f"--monotonic={100_000 * self._number}"]
        environment = {**environment, "CHECKER_CONTROLS": str(self.directory / "controls")}
        output = outputs / f"{self.name}-{self._starts}.out"
        return Command(log, self.name, [*self.enter, *booted, *argv], output, env=environment, start_new_session=True)

    @property
    def is_up(self) -> bool:
        return self.command is not None and self.command.running

    def pids(self) -> list[int]:
        """Every process on this machine, whoever its parent is by now."""
        return list(filter(self.has_process, map(int, filter(str.isdigit, os.listdir("/proc")))))

    def has_process(self, pid: int) -> bool:
        """On a busy host, the id of a process that has ended is another's within seconds, or a thread's."""
        with contextlib.suppress(OSError):
            if self._namespace.samefile(f"/proc/{pid}/ns/net"):
                return f"\nTgid:\t{pid}\n" in Path(f"/proc/{pid}/status").read_text()
        return False

    def freeze(self) -> None:
        for _ in range(2):  # Again, for any child that was born meanwhile.
            processes.send_signal(self.pids(), signal.SIGSTOP)

    def wake(self) -> None:
        processes.send_signal(self.pids(), signal.SIGCONT)

    def kill(self) -> None:
        self.freeze()  # So that none of them sees another die.
        while pids := self.pids():
            processes.send_signal(pids, signal.SIGKILL)
            time.sleep(0.02)
        if self.command:
            self.command.wait()

    @contextlib.contextmanager
    def without_address(self) -> Iterator[None]:
        """As when a cable is out, and the network manager withdraws the address and its routes."""
        run(*self.enter, "ip", "addr", "flush", "dev", "eth0")
        try:
            yield
        finally:
            self._take_address()

    def _connect(self, mtu: int) -> None:
        self._namespace.touch()
        run("unshare", f"--net={self._namespace}", "true")
        outside = f"""link add {self.link} type veth peer name eth0 netns {self._namespace}
            addr add {self._router}/24 dev {self.link}
            link set {self.link} mtu {mtu} up"""
        run("ip", "-batch", "-", stdin=outside)
        run(*self.enter, "ip", "-batch", "-", stdin=f"link set lo up\nlink set eth0 mtu {mtu} up")
        self._take_address()

    def _take_address(self) -> None:
        commands = f"addr add {self.address}/24 dev eth0\nroute add 10.213.0.0/16 via {self._router}"
        run(*self.enter, "ip", "-batch", "-", stdin=commands)
