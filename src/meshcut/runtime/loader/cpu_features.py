"""Keeps NumPy from using the features of a processor that other machines of the run lack, since it rounds by them.

NumPy chooses its kernels when it is imported, which is before a batch loader knows its run. So a loader that is told to
leave some features unused starts Python again in place, and goes on with the same connection.
"""

import importlib
import os
import signal
import socket
import sys
from collections.abc import Iterable
from typing import Any, NoReturn

import msgspec
import numpy as np

from meshcut.project import entering
from meshcut.rpc import BlockingChannel, frames
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.protocol.messages import Load, MakeAgain, MakeBatches
from meshcut.system import processes
from meshcut.system.descriptors import memory_file

VARIABLE = "NPY_DISABLE_CPU_FEATURES"
IN_USE = tuple(np.show_config("dicts")["SIMD Extensions"].get("found", ()))
"""The features for which NumPy has chosen kernels in this process."""

_unanswered: list[bytes] = []
"""The requests that this process had received before it started again."""


def environment_without(features: Iterable[str]) -> dict[str, str]:
    """Returns the variables with which a new process leaves these features unused too."""
    if not (used := sorted(set(features) & set(IN_USE))):
        return {}
    unused = np.show_config("dicts")["SIMD Extensions"].get("not found", ())
    return {VARIABLE: " ".join([*used, *unused]), "NPY_ENABLE_CPU_FEATURES": ""}


class RestartingChannel(BlockingChannel):
    """The connection to the agent of a process that runs the `main` of `module`, and makes batches."""

    def __init__(self, sock: socket.socket, incoming: Any, module: str, setup: ChildSetup) -> None:
        super().__init__(sock, incoming)
        self._module, self._setup = module, setup
        self._load: Load | None = None
        self._disabled = set(os.environ.get(VARIABLE, "").split())

    def receive(self) -> Any:
        request = frames.decode(_unanswered.pop(0), self._incoming) if _unanswered else super().receive()
        if isinstance(request, Load):
            self._load = request
        elif isinstance(request, MakeBatches | MakeAgain):
            features = (request.record if isinstance(request, MakeAgain) else request).disabled_features
            if variables := environment_without(set(features) - self._disabled):
                self._start_again(variables, request)
        return request

    def _start_again(self, variables: dict[str, str], request: object) -> NoReturn:
        """Any earlier requests are of a generation that has ended, since the features stay the same within one."""
        bodies = [bytes(frames.encode(each)[frames.LENGTH.size :]) for each in (self._setup, self._load, request)]
        os.write(file := memory_file("requests", inheritable=True), msgspec.msgpack.encode(bodies))
        self._socket.set_inheritable(True)
        signal.pthread_sigmask(signal.SIG_BLOCK, processes.STOP_SIGNALS)
        code = f"import {__name__} as own; own.go_on({self._module!r}, {self._socket.fileno()}, {file})"
        entering.leave()
        with self._sending:
            os.execve(sys.executable, [sys.executable, "-P", "-c", code], os.environ | variables)


def go_on(module: str, descriptor: int, file: int) -> None:
    """Runs a process that has started again."""
    processes.die_with_parent()
    os.set_inheritable(descriptor, False)
    with open(file, "rb") as requests:
        requests.seek(0)
        setup, *_unanswered[:] = msgspec.msgpack.decode(requests.read())
    importlib.import_module(module).main(socket.socket(fileno=descriptor), frames.decode(setup, ChildSetup))
    os._exit(0)  # It must not wait for threads that the job has started.
