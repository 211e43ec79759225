"""Runs XLA's compiler in a child process, and keeps idle ones for reuse.

For CPUs, XLA reads the instruction set and the thread count once, from the environment, and silently ignores the same
options when they are passed with a program. In the user's process it is too late to set them, and the user's own
`XLA_FLAGS` would change the run's bits. The accelerators' compilers abort on some programs, and may claim the devices
of a process in which they stay loaded. Separate processes also let several functions compile at once.

Each platform has a module with two functions that the child calls: `prepare_child()`, and
`compile_in_child(code, **request)`, which returns a dict for JSON and some bytes. The child runs this file.
"""

import importlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Mapping
from multiprocessing.connection import Connection
from typing import Any, ClassVar, NamedTuple

from meshcut.errors import MeshcutError
from meshcut.system.stop_signals import STOP_SIGNALS

IDLE_S = 5.0
"""How long an idle compiler waits for more work before it is ended."""
STILL_BUSY = "still_busy"
"""A child sets this field if it answers before XLA has finished. It is then ended, since XLA cannot be interrupted."""


class Reply(NamedTuple):
    """What a compiler answered. `fields` has only "error" if it rejected the module."""

    fields: dict[str, Any]
    code: bytes
    log: str


class CompilerDied(MeshcutError):
    """The compiler's process ended before it answered."""

    def __init__(self, status: int, log: str) -> None:
        last_words = [line[:700] for line in log.splitlines() if re.match(r"F\d{4} |\w+Error|LLVM ERROR", line)][-3:]
        advice = (
            "If the machine is short of memory, free some and try again. Otherwise please report this with the job."
        )
        super().__init__("\n".join([f"XLA's compiler ended with status {status}.", *last_words, advice]))
        self.status = status


class Compiler:
    """A handle on a child process that compiles one module at a time. The process starts in the background."""

    _idle: ClassVar[list["Compiler"]] = []
    _idle_lock = threading.Lock()

    @classmethod
    def acquire(cls, platform_module: str, environment: Mapping[str, str]) -> "Compiler":
        """Returns an idle compiler of this kind, or starts a new one. Call `compile` or `release` afterwards."""
        with cls._idle_lock:
            for compiler in cls._idle:
                is_alike = (compiler._platform_module, compiler.environment) == (platform_module, environment)
                if is_alike and compiler._process.poll() is None:
                    cls._idle.remove(compiler)
                    return compiler
        return cls(platform_module, environment)

    def __init__(self, platform_module: str, environment: Mapping[str, str]) -> None:
        self._platform_module, self.environment = platform_module, dict(environment)
        self._log = tempfile.TemporaryFile("a+", errors="replace")  # noqa: SIM115
        ours, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, platform_module, str(theirs.fileno())],
                env=os.environ | self.environment,
                stdin=subprocess.DEVNULL,
                stdout=self._log,
                stderr=self._log,
                pass_fds=[theirs.fileno()],
            )
        self._connection = Connection(ours.detach())
        self._timer: threading.Timer | None = None

    def compile(self, code: bytes, deadline_s: float | None = None, **request: Any) -> Reply:
        """Compiles a StableHLO module, and releases the compiler. Raises TimeoutError once the deadline has passed.

        If the process is killed from outside, another takes its place, once.
        """
        try:
            return self._compile(code, deadline_s, request)
        except CompilerDied as died:
            if -died.status not in (signal.SIGKILL, *STOP_SIGNALS):
                raise
        return Compiler(self._platform_module, self.environment)._compile(code, deadline_s, request)

    def _compile(self, code: bytes, deadline_s: float | None, request: dict[str, Any]) -> Reply:
        is_busy = True
        try:
            self._connection.send_bytes(json.dumps(request).encode())
            self._connection.send_bytes(code)
            if self._connection.poll(deadline_s):
                fields = json.loads(self._connection.recv_bytes())
                is_busy = fields.pop(STILL_BUSY, False)
                return Reply(fields, self._connection.recv_bytes(), self._take_log())
        except (EOFError, OSError):
            raise CompilerDied(self._process.wait(), self._take_log()) from None
        finally:
            if is_busy:
                self._process.kill()
                self._process.wait()
            self.release()
        raise TimeoutError

    def release(self) -> None:
        """Makes the compiler available to others, and ends it if nobody wants it within `IDLE_S`."""
        if self._timer:
            self._timer.cancel()
        self._timer = threading.Timer(IDLE_S, self._end_if_idle)
        self._timer.daemon = True
        with self._idle_lock:
            self._idle.append(self)
            self._timer.start()

    def _take_log(self) -> str:
        self._log.seek(0)
        log = self._log.read()
        self._log.truncate(0)
        return log

    def _end_if_idle(self) -> None:
        with self._idle_lock:
            if self not in self._idle:
                return
            self._idle.remove(self)
        self._connection.close()
        self._process.kill()
        self._process.wait()
        self._log.close()


# A forked child must not share its parent's compilers.
os.register_at_fork(after_in_child=Compiler._idle.clear)


def _answer(connection: Connection, platform: Any, code: bytes, request: dict[str, Any]) -> None:
    try:
        fields, compiled = platform.compile_in_child(code, **request)
    except Exception as error:
        fields, compiled = {"error": str(error)}, b""
    connection.send_bytes(json.dumps(fields).encode())
    connection.send_bytes(compiled)


def _serve(platform: Any, connection: Connection) -> None:
    """Answers requests until the parent closes the connection, and then ends the process."""
    platform.prepare_child()
    try:
        while True:
            request = json.loads(connection.recv_bytes())
            code = connection.recv_bytes()
            # This thread keeps listening, so that a compile does not outlive the process that asked for it.
            threading.Thread(target=_answer, args=(connection, platform, code, request)).start()
    except (EOFError, OSError):
        os._exit(0)


if __name__ == "__main__":
    for number in STOP_SIGNALS:  # They reach a whole process group, and are for the command.
        signal.signal(number, signal.SIG_IGN)
    _serve(importlib.import_module(sys.argv[1]), Connection(int(sys.argv[2])))
