"""The program that slurm_job.py runs on each node. It runs `meshcut train` or `meshcut agent`, and reports its end.

It outlives that command, until the batch script dismisses it or Slurm ends the allocation. So as long as the job has a
node, something is there to requeue it, even if the script's own node is lost. It also kills the command once a later
allocation has begun, since Slurm may have lost touch with this node.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence

import msgspec

from meshcut.errors import MeshcutError
from meshcut.runtime.launch.allocation import RETRY_S, Allocation, Superseded, say
from meshcut.runtime.launch.result import TrainResult
from meshcut.threads import start_helper

ASK_SLURM_EVERY_S = 10.0
"""The second node asks Slurm about the job this often, the third half as often, and so on, to spare the controller."""
_TAIL_BYTES = 1 << 26


class Report(msgspec.Struct, frozen=True):
    """How a node's command ended. srun cannot tell: it exits with 0 for a lost node, and 1 for its own errors."""

    exit_code: int | None = None
    """It is None if the node has gone without a report."""
    was_stopped: bool = False
    result: str = ""
    """The JSON with which `meshcut train` ended well."""

    @property
    def is_diagnosis(self) -> bool:
        """Whether Meshcut itself has reported a failure."""
        return self.exit_code in (1, 2, 3) and not self.was_stopped

    def __str__(self) -> str:
        if self.was_stopped or self.exit_code == 128 + signal.SIGTERM:
            return "was stopped"
        if self.exit_code is None:
            return "was lost"
        return f"was killed by signal {-self.exit_code}" if self.exit_code < 0 else f"ended with {self.exit_code}"


class _Node:
    def __init__(self, allocation: Allocation, position: int, command: Sequence[str]) -> None:
        self._allocation, self._position = allocation, position
        self._output = tempfile.TemporaryFile()  # noqa: SIM115
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=self._output)
        self._was_stopped = False
        self._has_news = threading.Event()
        self._may_leave = threading.Event()

    def run(self) -> None:
        signal.signal(signal.SIGTERM, self._on_signal)
        start_helper("slurm", self._watch_slurm)
        start_helper("successor", self._watch_for_successor)
        start_helper("script", self._await_dismissal)
        code = self._process.wait()
        report = Report(code, self._was_stopped, self._result() if code == 0 else "")
        with contextlib.suppress(OSError):
            print(msgspec.json.encode(report).decode(), flush=True)
        self._may_leave.wait()

    def _on_signal(self, number: int, _: object) -> None:
        """Takes the warning, a preemption, or the allocation's end. Only Slurm's controller can say which it is."""
        self._was_stopped = True
        self._has_news.set()
        self._process.send_signal(number)

    def _result(self) -> str:
        """Finds the command's JSON. The job's own code may print anything before it or after it."""
        self._output.seek(max(os.fstat(self._output.fileno()).st_size - _TAIL_BYTES, 0))
        for line in reversed(
            re.findall(r'\{"fits": .*\}$', self._output.read().decode(errors="replace"), re.MULTILINE)
        ):
            with contextlib.suppress(ValueError, TypeError):
                TrainResult(**json.loads(line))
                return line
        return ""

    def _watch_slurm(self) -> None:
        while True:
            self._has_news.wait(ASK_SLURM_EVERY_S * max(self._position, 1))
            self._has_news.clear()
            if not self._allocation.is_intact():
                break
        with contextlib.suppress(MeshcutError):
            if self._allocation.requeue("its time is up, or its first node is lost"):
                self._allocation.require_holders()
        self._process.terminate()
        self._may_leave.set()

    def _watch_for_successor(self) -> None:
        records = self._allocation.run.open_records()
        try:
            while True:
                self._allocation.check_is_latest(records)
                time.sleep(RETRY_S)
        except Superseded as news:
            self._process.kill()  # A last commit would only race with the successor's first generation.
            say(str(news))
            self._may_leave.set()

    def _await_dismissal(self) -> None:
        if os.read(sys.stdin.fileno(), 1):  # The end of the input says only that srun has gone.
            self._process.kill()
            self._may_leave.set()


if __name__ == "__main__":
    _Node(msgspec.json.decode(sys.argv[1], type=Allocation), int(sys.argv[2]), sys.argv[3:]).run()
    os._exit(0)  # A helper may be waiting for a dead disk.
