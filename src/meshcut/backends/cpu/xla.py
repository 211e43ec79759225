"""Runs XLA's compiler in a process of its own.

XLA reads the instruction set and the thread count once, from the environment, and silently ignores the same options
when they are passed with a program. In the user's process it is too late to set them, and the user's own XLA_FLAGS
would leak into the bits of the run.
"""

import json
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Mapping, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import ClassVar, NamedTuple

from meshcut.backends.cpu.determinism import compiler_environment
from meshcut.errors import MeshcutError

IDLE_S = 5.0
"""How long a compiler that has finished waits for more work."""


class Code(NamedTuple):
    serialized: bytes
    array_bytes: int
    """Arguments and results, counting once those that share memory."""
    temp_bytes: int
    instructions: int
    unfused_instructions: int
    kernels: int
    constant_bytes: int


class Compiler:
    """Starts in the background, so take one before tracing. It compiles one module at a time."""

    _idle: ClassVar[list["Compiler"]] = []
    _idle_lock = threading.Lock()

    @classmethod
    def take(cls, numerics: Mapping[str, str]) -> "Compiler":
        environment = compiler_environment(numerics)
        with cls._idle_lock:
            for compiler in cls._idle:
                if compiler._environment == environment and compiler._process.poll() is None:
                    cls._idle.remove(compiler)
                    return compiler
        return cls(environment)

    def __init__(self, environment: dict[str, str]) -> None:
        self._environment = environment
        ours, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", str(Path(__file__).with_name("compiler_process.py")), str(theirs.fileno())],
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
            )
        self._connection = Connection(ours.detach())
        self._timer: threading.Timer | None = None

    def compile(self, module: bytes, ffi_targets: Sequence[str], devices: int = 1) -> Code:
        try:
            self._connection.send_bytes(json.dumps({"ffi_targets": ffi_targets, "devices": devices}).encode())
            self._connection.send_bytes(module)
            reply, serialized = json.loads(self._connection.recv_bytes()), self._connection.recv_bytes()
        except (EOFError, OSError):
            raise MeshcutError(
                f"XLA's compiler ended with status {self._process.wait()}. If the machine is short of memory, "
                "free some and try again. Otherwise please report this with the job."
            ) from None
        if "error" in reply:
            raise MeshcutError(f"XLA could not compile the per-device program: {reply['error']}")
        return Code(serialized, **reply)

    def give_back(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = threading.Timer(IDLE_S, self._end_if_idle)
        self._timer.daemon = True
        with self._idle_lock:
            self._idle.append(self)
            self._timer.start()

    def _end_if_idle(self) -> None:
        with self._idle_lock:
            if self not in self._idle:
                return
            self._idle.remove(self)
        self._connection.close()
        self._process.kill()
        self._process.wait()


# A forked child must not share its parent's compilers.
os.register_at_fork(after_in_child=Compiler._idle.clear)
