"""The controls of shim.c, in memory that is shared with every process of one machine."""

import contextlib
import ctypes
import mmap
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

SYNC, WRITE, SEND, GLOO_HEADER, GLOO_PAYLOAD, LOG_SYNC = 1, 2, 3, 4, 5, 6
DROP, REPEAT, FLIP = -1, -2, -3
_FIELDS = """clock_offset_s sync_delay_ms failing_call failing_only_shards
    trap_pid trap_call trap_first_port trap_last_port trap_action trap_countdown trap_sprung_ns blocks
    read_errors_left read_errno flipped_bit"""


def build(directory: Path) -> Path:
    library = directory / "shim.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return library


class Controls(ctypes.Structure):
    _fields_ = tuple((name, ctypes.c_int64) for name in _FIELDS.split())

    @classmethod
    def create(cls, path: Path) -> "Controls":
        path.write_bytes(bytes(ctypes.sizeof(cls)))
        with path.open("r+b") as file:
            return cls.from_buffer(mmap.mmap(file.fileno(), 0))

    def trap(self, pid: int, call: int, action: int, countdown: int, ports: range = range(1)) -> float | None:
        """Let `countdown` such calls of a process pass, and act at the next. Returns when that was, if it came."""
        self._arm(pid, call, action, countdown, ports)
        return self._await_spring()

    def flip_bit(self, pid: int, call: int, bit: int, countdown: int, ports: range) -> float | None:
        """Like `trap`, but flips a bit of what is sent. It is counted modulo the size of the message."""
        self.flipped_bit = bit
        return self.trap(pid, call, FLIP, countdown, ports)

    def trap_last_of_burst(self, pid: int, call: int, action: int, ports: range) -> float | None:
        """A worker that waits for its batches sends in bursts of one step each. Learn their length first."""
        self._arm(pid, call, action, 2**62, ports)
        rests, deadline = [], time.monotonic() + 15
        while len(rests) < 12 and time.monotonic() < deadline:
            left = self.trap_countdown
            time.sleep(0.015)
            if left == self.trap_countdown and left not in rests:
                rests.append(left)
        bursts = [before - after for before, after in pairwise(rests)]
        self.trap_countdown = statistics.mode(bursts or [1]) - 1  # If it never rests, any message has to do.
        return self._await_spring()

    @contextlib.contextmanager
    def blocking(self, pid: int, thread: int) -> Iterator[None]:
        self.blocks = True
        ctypes.CDLL(None).tgkill(pid, thread, signal.SIGRTMAX)
        try:
            yield
        finally:
            self.blocks = False

    def _arm(self, pid: int, call: int, action: int, countdown: int, ports: range) -> None:
        self.trap_sprung_ns, self.trap_countdown, self.trap_action = 0, countdown, action
        self.trap_first_port, self.trap_last_port = ports[0], ports[-1]
        self.trap_call, self.trap_pid = call, pid

    def _await_spring(self) -> float | None:
        deadline = time.monotonic() + 15
        while not self.trap_sprung_ns and time.monotonic() < deadline:
            time.sleep(0.002)
        self.trap_pid = 0
        return self.trap_sprung_ns / 1e9 or None
