"""The program that job.py runs on each node. It runs `meshcut train` or `meshcut agent`, and reports its end.

It starts before that command and outlives it, until the batch script dismisses it or Slurm ends the allocation. So as
long as the job has a node, something is there to requeue it, even if the script's own node is lost. It also kills the
command once a later allocation has begun, since Slurm may have lost touch with this node.

On a coordinator's node it first opens a port and prints the address. The command inherits the socket, so that no other
process can take the port in between.
"""

import contextlib
import os
import queue
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import msgspec

from meshcut.deploy.orders import Orders, find_result, open_coordinators_port
from meshcut.deploy.roles import COORDINATORS, Report, say
from meshcut.deploy.slurm.allocation import RETRY_S, Allocation, Superseded, address_of
from meshcut.errors import MeshcutError
from meshcut.rpc import Address
from meshcut.system.threads import start_helper

ASK_SLURM_EVERY_S = 10.0
"""The second node asks Slurm about the job this often, the third half as often, and so on, to spare the controller."""
EXIT_PATIENCE_S = 900.0
"""A command that has finished the run gets at least this long to exit, since the job's own code may upload things."""


class NodeOrders(Orders, frozen=True):
    """What the batch script has a node run."""

    record_at: int | None


class _Node:
    def __init__(self, allocation: Allocation, position: int) -> None:
        self._allocation, self._position = allocation, position
        self._output = tempfile.TemporaryFile()  # noqa: SIM115
        self._process: subprocess.Popen[bytes] | None = None
        self._was_stopped = self._is_cancelled = False
        self._orders: queue.Queue[NodeOrders | None] = queue.Queue()
        self._has_news = threading.Event()
        self._may_leave = threading.Event()

    def run(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, self._on_signal)
        start_helper("slurm", self._watch_slurm)
        start_helper("script", self._listen_to_script)
        listener = self._open_port() if self._position < COORDINATORS else None
        if (orders := self._orders.get()) is None:
            return
        self._allocation.record_at = orders.record_at
        self._process = process = orders.start(listener=listener, stdout=self._output)
        if self._was_stopped or self._may_leave.is_set():
            process.terminate()
        start_helper("successor", lambda: self._watch_for_successor(process))
        code = self._await_exit(process)
        result = find_result(self._output) if code == 0 else ""
        _tell_script(Report(code, self._was_stopped, result, is_cancelled=self._is_cancelled))
        self._may_leave.wait()

    def _open_port(self) -> socket.socket | None:
        """Listens on a free port, and tells the script which."""
        host = address_of(self._allocation.nodes[self._position])
        listener = open_coordinators_port(host)
        if listener is None:
            say(f"no port can be opened on {host}, so no coordinator runs there.")
        _tell_script(str(Address(host, listener.getsockname()[1])) if listener else "")
        return listener

    def _await_exit(self, process: subprocess.Popen[bytes]) -> int:
        """Returns the command's exit code. One that has finished the run and then hangs is killed, and counts as 0."""
        had_finished = False
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return process.wait(EXIT_PATIENCE_S)
            if had_finished:
                say(f"the run is finished, but its command has not exited in {EXIT_PATIENCE_S:.0f} s, and is killed.")
                process.kill()
                return 0
            with contextlib.suppress(MeshcutError):
                had_finished = bool(find_result(self._output)) and self._allocation.run.is_done()

    def _on_signal(self, number: int, _: object) -> None:
        """Takes the warning, a preemption, or the allocation's end. Only Slurm's controller can say which it is.

        SIGINT is the user's `scancel --signal=INT`. The command may have had it too, and would not commit after two.
        """
        self._was_stopped, self._is_cancelled = True, self._is_cancelled or number == signal.SIGINT
        self._has_news.set()
        if self._process:
            self._process.terminate()

    def _leave(self, how: signal.Signals) -> None:
        """Ends the command with this signal, if it has started, and then this program."""
        self._may_leave.set()
        self._orders.put(None)
        if self._process:
            self._process.send_signal(how)

    def _watch_slurm(self) -> None:
        while True:
            self._has_news.wait(ASK_SLURM_EVERY_S * max(self._position, 1))
            self._has_news.clear()
            if not self._allocation.is_intact():
                break
        with contextlib.suppress(MeshcutError):
            if not self._is_cancelled and self._allocation.requeue("its time is up, or its first node is lost"):
                self._allocation.require_holders()
        self._leave(signal.SIGTERM)

    def _watch_for_successor(self, process: subprocess.Popen[bytes]) -> None:
        records = self._allocation.run.open_records()
        try:
            while True:
                self._allocation.check_is_latest(records)
                time.sleep(RETRY_S)
        except Superseded as news:
            process.kill()  # A last commit would only race with the successor's first generation.
            say(str(news))
            self._may_leave.set()

    def _listen_to_script(self) -> None:
        for line in sys.stdin.buffer:  # The end of the input says only that srun has gone.
            if orders := msgspec.json.decode(line, type=NodeOrders | None):
                self._orders.put(orders)
            else:
                self._leave(signal.SIGKILL)


def _tell_script(news: Report | str) -> None:
    with contextlib.suppress(OSError):
        print(msgspec.json.encode(news).decode(), flush=True)


if __name__ == "__main__":
    _Node(msgspec.json.decode(sys.argv[1], type=Allocation), int(sys.argv[2])).run()
    os._exit(0)  # A helper may be waiting for a dead disk.
