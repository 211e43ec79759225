"""Runs XLA's compiler in a child process, and keeps idle ones for reuse.

XLA reads the instruction set and the thread count once, from the environment, and silently ignores the same options
when they are passed with a program. In the user's process it is too late to set them, and the user's own `XLA_FLAGS`
would change the run's bits. Separate processes also let several functions compile at once.
"""

import json
import logging
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import ClassVar, NamedTuple

from meshcut.errors import MeshcutError

logger = logging.getLogger(__name__)

IDLE_S = 5.0
"""How long an idle compiler waits for more work before it is ended."""
WITHOUT_TILING = "--xla_backend_extra_options=xla_cpu_disable_tiled_emitter"


class Code(NamedTuple):
    """A serialized executable, with XLA's own figures about it."""

    serialized: bytes
    array_bytes: int
    """The size of the arguments and the results. Those that share memory count once."""
    temp_bytes: int
    constant_bytes: int | None
    """The size of the arrays in the code, including those that XLA has folded. It is None if it could not be read."""
    instructions: int
    opcodes: dict[str, int]
    """How often each HLO opcode, such as "kSort", occurs."""
    unfused_instructions: int
    """How many of the instructions are outside fusions. The bound on a worker's memory charges more for these."""


class Compiler:
    """A handle on a child process that compiles one module at a time. The process starts in the background."""

    _idle: ClassVar[list["Compiler"]] = []
    _idle_lock = threading.Lock()

    @classmethod
    def acquire(cls, environment: dict[str, str]) -> "Compiler":
        """Returns an idle compiler that has this environment, or starts a new one. Call `release` afterwards."""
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

    def compile(self, bytecode: bytes, num_devices: int, handler_tables: Sequence[str]) -> Code:
        """Compiles a StableHLO module.

        Each of `handler_tables` names a function, as "module:function", that returns FFI handlers by their targets.
        """
        began_at = time.monotonic()
        try:
            request = {"num_devices": num_devices, "handler_tables": handler_tables}
            self._connection.send_bytes(json.dumps(request).encode())
            self._connection.send_bytes(bytecode)
            reply, serialized = json.loads(self._connection.recv_bytes()), self._connection.recv_bytes()
        except (EOFError, OSError):
            if self._process.wait() == -signal.SIGFPE and WITHOUT_TILING not in self._environment["XLA_FLAGS"]:
                return self._compile_without_tiling(bytecode, num_devices, handler_tables)
            raise MeshcutError(
                f"XLA's compiler ended with status {self._process.wait()}. If the machine is short of memory, "
                "free some and try again. Otherwise please report this with the job."
            ) from None
        if "error" in reply:
            raise MeshcutError(f"XLA could not compile the per-device program: {reply['error']}")
        logger.debug("XLA compiled %d instructions in %.1f s", reply["instructions"], time.monotonic() - began_at)
        return Code(serialized, **reply)

    def release(self) -> None:
        """Makes the compiler available to others, and ends it if nobody wants it within `IDLE_S`."""
        if self._timer:
            self._timer.cancel()
        self._timer = threading.Timer(IDLE_S, self._end_if_idle)
        self._timer.daemon = True
        with self._idle_lock:
            self._idle.append(self)
            self._timer.start()

    def _compile_without_tiling(self, bytecode: bytes, num_devices: int, handler_tables: Sequence[str]) -> Code:
        """Works around jaxlib 0.12, whose tiled emitter divides by zero on an array of about 2**35 elements.

        Such a program hardly ever fits, but it must compile for the refusal to say how much memory it needs.
        """
        flags = f"{self._environment['XLA_FLAGS']} {WITHOUT_TILING}"
        other = Compiler.acquire(self._environment | {"XLA_FLAGS": flags})
        try:
            return other.compile(bytecode, num_devices, handler_tables)
        finally:
            other.release()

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
