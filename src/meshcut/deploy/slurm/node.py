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
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence

import msgspec

from meshcut.deploy.mandate import Mandate
from meshcut.deploy.roles import COORDINATOR_PORTS, COORDINATORS, MESHCUT, Report, find_result, say, with_own_domain
from meshcut.deploy.slurm.allocation import RETRY_S, Allocation, Superseded, address_of
from meshcut.deploy.slurm.submitted import Submitted
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address
from meshcut.runtime.os.addresses import LISTENER_VARIABLE, open_listener
from meshcut.system.threads import start_helper

ASK_SLURM_EVERY_S = 10.0
"""The second node asks Slurm about the job this often, the third half as often, and so on, to spare the controller."""
EXIT_PATIENCE_S = 900.0
"""A command that has finished the run gets at least this long to exit, since the job's own code may upload things."""


class Orders(msgspec.Struct, frozen=True):
    """What the batch script has a node run."""

    arguments: list[str]
    """Those of `meshcut`, to which the node adds its own."""
    record_at: int | None
    submitted: Submitted | None
    """Only a coordinator needs it."""


class _Node:
    def __init__(self, allocation: Allocation, position: int, flags: Sequence[str]) -> None:
        self._allocation, self._position, self._flags = allocation, position, flags
        self._output = tempfile.TemporaryFile()  # noqa: SIM115
        self._process: subprocess.Popen[bytes] | None = None
        self._was_stopped = False
        self._orders: queue.Queue[Orders | None] = queue.Queue()
        self._has_news = threading.Event()
        self._may_leave = threading.Event()

    def run(self) -> None:
        signal.signal(signal.SIGTERM, self._on_signal)
        start_helper("slurm", self._watch_slurm)
        start_helper("script", self._listen_to_script)
        listener = self._open_port() if self._position < COORDINATORS else None
        if (orders := self._orders.get()) is None:
            return
        self._allocation.record_at = orders.record_at
        process = self._start(orders, listener)
        start_helper("successor", lambda: self._watch_for_successor(process))
        code = self._await_exit(process)
        _tell_script(Report(code, self._was_stopped, find_result(self._output) if code == 0 else ""))
        self._may_leave.wait()

    def _open_port(self) -> socket.socket | None:
        """Listens on a free port, and tells the script which."""
        host = address_of(self._allocation.nodes[self._position])
        for port in random.sample(COORDINATOR_PORTS, len(COORDINATOR_PORTS)):
            with contextlib.suppress(BadInput):
                listener = open_listener(Address(host, port))
                _tell_script(str(Address(host, port)))
                return listener
        say(f"no port can be opened on {host}, so no coordinator runs there.")
        _tell_script("")
        return None

    def _start(self, orders: Orders, listener: socket.socket | None) -> subprocess.Popen[bytes]:
        """Starts the command. Only it keeps the port, so that callers are refused once it has ended."""
        arguments, submitted = orders.arguments, orders.submitted
        given = {}
        if submitted:
            mark = f"{self._allocation.queued_as}-{submitted.code.time}"
            given = submitted.code.offer() | Mandate(submitted.run_id, mark, waits=False).offer()
        with listener or contextlib.nullcontext():
            fds = [listener.fileno()] if listener and arguments[0] == "train" else []
            self._process = subprocess.Popen(
                [*MESHCUT, *arguments, *with_own_domain(self._flags)],
                stdin=subprocess.DEVNULL,
                stdout=self._output,
                pass_fds=fds,
                env=os.environ | given | ({LISTENER_VARIABLE: str(fds[0])} if fds else {}),
            )
        if self._was_stopped or self._may_leave.is_set():
            self._process.terminate()
        return self._process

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
        """Takes the warning, a preemption, or the allocation's end. Only Slurm's controller can say which it is."""
        self._was_stopped = True
        self._has_news.set()
        if self._process:
            self._process.send_signal(number)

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
            if self._allocation.requeue("its time is up, or its first node is lost"):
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
            if orders := msgspec.json.decode(line, type=Orders | None):
                self._orders.put(orders)
            else:
                self._leave(signal.SIGKILL)


def _tell_script(news: Report | str) -> None:
    with contextlib.suppress(OSError):
        print(msgspec.json.encode(news).decode(), flush=True)


if __name__ == "__main__":
    _Node(msgspec.json.decode(sys.argv[1], type=Allocation), int(sys.argv[2]), sys.argv[3:]).run()
    os._exit(0)  # A helper may be waiting for a dead disk.
