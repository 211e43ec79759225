"""Starts one machine's command from its `Orders`, under every launcher, and reports how the command has ended.

A launcher decides how the orders get to the machine, when the command must stop, and whether to start it again.
"""

import contextlib
import json
import os
import random
import re
import socket
import subprocess
from typing import IO, Any

import msgspec

from meshcut.deploy.mandate import Mandate
from meshcut.deploy.roles import MESHCUT
from meshcut.errors import BadInput
from meshcut.project.submitted import SubmittedCode
from meshcut.rpc import Address
from meshcut.runtime.launch.result import TrainResult
from meshcut.runtime.os.addresses import LISTENER_VARIABLE, open_listener
from meshcut.system.descriptors import memory_file, path_of

COORDINATOR_PORTS = range(20000, 32000)
"""These are below the ephemeral ports, so a dead coordinator's is not given to another of the job's processes."""

_TAIL_BYTES = 1 << 26


class Orders(msgspec.Struct, frozen=True, kw_only=True):
    """What one machine is to run. Only a coordinator needs the code and the mandate."""

    arguments: list[str]
    """The arguments of `meshcut`."""
    code: SubmittedCode = msgspec.field(default_factory=SubmittedCode)
    mandate: Mandate = msgspec.field(default_factory=Mandate)

    @property
    def is_coordinator(self) -> bool:
        """Whether the command is `meshcut train`."""
        return self.arguments[0] == "train"

    def start(self, *flags: str, listener: socket.socket | None = None, **options: Any) -> subprocess.Popen[bytes]:
        """Starts the command with further flags, and with these `options` of `Popen`.

        A coordinator takes over the listener, which is closed here, so that callers are refused once it has ended.
        """
        environment, inherited = dict(options.pop("env", os.environ)), []
        if self.is_coordinator:
            environment |= self.code.offer() | self.mandate.offer()
        if self.is_coordinator and listener:
            inherited = [listener.fileno()]
            environment[LISTENER_VARIABLE] = str(listener.fileno())
        with listener or contextlib.nullcontext():
            command = [*MESHCUT, *with_own_domain([*self.arguments, *flags])]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, env=environment, pass_fds=inherited, **options)


def open_coordinators_port(host: str) -> socket.socket | None:
    """Listens on a free port, or returns None if the address is not this machine's."""
    for port in random.sample(COORDINATOR_PORTS, 100):
        with contextlib.suppress(BadInput):
            return open_listener(Address(host, port))
    return None


def with_own_domain(flags: list[str]) -> list[str]:
    """Returns the flags with the value of --failure-domain, such as `$(cat /etc/rack)`, expanded on this machine."""
    expanded = list(flags)
    if "--failure-domain" in flags:
        at = flags.index("--failure-domain") + 1
        shell = ["sh", "-c", f'printf %s "{flags[at]}"']
        expanded[at] = subprocess.run(shell, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True).stdout
    return expanded


def find_result(output: IO[bytes]) -> str:
    """Finds the JSON in the output of `meshcut train`. The job's own code may print anything before it or after it."""
    file = output.fileno()  # Its offset is the command's too, so it must not be moved.
    size = os.fstat(file).st_size
    tail = os.pread(file, min(size, _TAIL_BYTES), max(size - _TAIL_BYTES, 0)).decode(errors="replace")
    for line in reversed(re.findall(r'\{"fits": .*\}$', tail, re.MULTILINE)):
        with contextlib.suppress(ValueError, TypeError):
            TrainResult(**json.loads(line))
            return str(line)
    return ""


def secret_in_memory(key: bytes) -> str:
    """Returns the path of a secret file that is on no disk, and vanishes with this process."""
    file = memory_file("secret")
    os.fchmod(file, 0o600)
    os.write(file, key)
    return path_of(file)
