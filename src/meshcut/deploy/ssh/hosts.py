"""Reads the list of hosts, and makes calls to them through the system's `ssh`, with the user's own configuration."""

import collections
import contextlib
import os
import re
import shlex
import signal
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from meshcut.deploy.ssh import remote
from meshcut.errors import BadInput
from meshcut.storage.permissions import refuse_if_planted
from meshcut.system.threads import start_helper

T = TypeVar("T")

SSH_OPTIONS = (
    "BatchMode=yes",  # Nobody is there to type a password.
    "RemoteCommand=none",  # A user's configuration may start a shell or tmux at each login.
    "ConnectTimeout=15",
    "ServerAliveInterval=5",  # A dead connection must end about when its host gives up on it.
    "ServerAliveCountMax=6",
)
HEARTBEAT_S = 2.0
ANSWER_PATIENCE_S = 60.0
"""How long a host has for a question. Its SSH server may be well while its login waits for a dead mount."""


class Host(msgspec.Struct, frozen=True):
    """One machine, and how to reach it."""

    destination: str
    """What `ssh` is given, such as "alpha" or "ubuntu@10.0.0.7"."""
    address: str | None
    """How the other hosts reach it, if the user has said so."""
    ssh: tuple[str, ...]
    python: str

    @property
    def name(self) -> str:
        """Its name in messages, events and the commit log."""
        return self.destination.removeprefix("ssh://").rpartition("@")[2]

    @property
    def command(self) -> list[str]:
        """The command line of a call. It is the same for every request, and holds no secret."""
        options = [word for option in SSH_OPTIONS for word in ("-o", option)]
        return [*self.ssh, "-T", *options, self.destination, shlex.join([self.python, "-P", "-m", remote.__name__])]


def parse_hosts(text: str, ssh: str, python: str) -> tuple[Host, ...]:
    """Parses the value of --hosts, which is "A,B,C" or "@FILE". Each may be DESTINATION=ADDRESS.

    A file has a host at the start of each line. The rest is ignored, such as the `slots=8` of a file for MPI.
    """
    if text.startswith("@"):
        try:
            refuse_if_planted(path := Path(text[1:]).expanduser())
            lines = path.read_text(encoding="utf-8-sig", errors="replace").splitlines()
        except OSError as error:
            raise BadInput(f"--hosts {text} cannot be read: {error.strerror}. Check the path.") from None
        text = ",".join(word for line in lines for word in re.sub(r",\s*", ",", line.partition("#")[0]).split()[:1])
    hosts = []
    for word in filter(None, map(str.strip, text.split(","))):
        if not re.fullmatch(r"[\w:][\w.@:/%\[\]-]*(=[\w.:-]+)?", word):
            raise BadInput(f"--hosts has {word!r}, which is no host. Write it like alpha,ubuntu@beta or @FILE.")
        destination, _, address = word.partition("=")
        _refuse_other_notations(destination)
        hosts.append(Host(destination, address or None, tuple(shlex.split(ssh)), python))
    if not hosts:
        raise BadInput("--hosts names no host. Write it like alpha,beta,gamma or @FILE.")
    name, count = collections.Counter(host.name for host in hosts).most_common(1)[0]
    if count > 1:
        raise BadInput(f"--hosts names {name} {count} times. Name each once, and give --workers-per-machine.")
    return tuple(hosts)


def _refuse_other_notations(destination: str) -> None:
    """Refuses what MPICH and Slurm would expand, and `ssh` would take for one name. A URL or IPv6 address passes."""
    name = "" if destination.startswith("ssh://") else destination.rpartition("@")[2]
    if found := re.fullmatch(r"([^:]+):(\d+)", name):
        raise BadInput(
            f"--hosts has {destination!r}, which is no host. If {found[2]} is its number of workers, write {found[1]} "
            f"and give --workers-per-machine. If it is SSH's port, write ssh://{destination}."
        )
    if re.search(r"[\[\]]", name) and ":" not in name:
        raise BadInput(
            f"--hosts has {destination!r}, and takes no ranges. List each host, or give @FILE with the output of "
            "`scontrol show hostnames`."
        )


class Call(contextlib.AbstractContextManager["Call"]):
    """One `ssh` process, which carries one request. Each line of its standard error is passed to `hear`."""

    def __init__(self, host: Host, request: msgspec.Struct, hear: Callable[[str], None] = lambda _: None) -> None:
        self.last_words = ""
        self._is_hung_up = threading.Event()
        pipe = subprocess.PIPE
        try:  # In a session of its own it gets no Ctrl-C, and so can report how its command has ended.
            self._ssh = subprocess.Popen(host.command, stdin=pipe, stdout=pipe, stderr=pipe, start_new_session=True)
        except FileNotFoundError:
            raise BadInput(f"There is no {host.ssh[0]} here. Install OpenSSH's client, or give --ssh.") from None
        start_helper("ssh-send", lambda: self._send(request))
        self._listener = start_helper("ssh-listen", lambda: self._listen(hear))

    def answer(self, kind: type[T], patience_s: float | None = None) -> T | None:
        """Waits for the host's answer, and returns None if the connection ends without one, or the time is up."""
        assert self._ssh.stdout
        is_over, is_late = threading.Event(), threading.Event()

        def watch() -> None:
            if not is_over.wait(patience_s):
                is_late.set()
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._ssh.pid, signal.SIGKILL)  # --ssh may name a script, whose children hold the pipe.

        start_helper("ssh-deadline", watch)
        try:
            for line in self._ssh.stdout:
                with contextlib.suppress(msgspec.DecodeError):
                    return msgspec.json.decode(line.partition(remote.ANSWER_MARK)[2], type=kind)
        finally:
            is_over.set()
        self._listener.join(HEARTBEAT_S)
        if is_late.is_set():
            self.last_words = f"nothing came in {patience_s:.0f} s, so its login or a mount may be stuck"
        return None

    def hang_up(self) -> None:
        """Ends the host's input, which stops its command. The answer still comes."""
        self._is_hung_up.set()

    def kill(self) -> None:
        """Ends the connection at once."""
        self._ssh.kill()

    def __exit__(self, *_: object) -> None:
        self.hang_up()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._ssh.wait(remote.SILENCE_S)
        self.kill()
        self._ssh.wait()
        self._listener.join(HEARTBEAT_S)
        assert self._ssh.stdout
        self._ssh.stdout.close()

    def _send(self, request: msgspec.Struct) -> None:
        assert self._ssh.stdin
        with contextlib.suppress(OSError), self._ssh.stdin as stream:
            stream.write(msgspec.json.encode(request) + b"\n")
            stream.flush()
            while isinstance(request, remote.HostOrders) and not self._is_hung_up.wait(HEARTBEAT_S):
                stream.write(msgspec.json.encode(request.outlasts) + b"\n")
                stream.flush()
            self._is_hung_up.wait()

    def _listen(self, hear: Callable[[str], None]) -> None:
        assert self._ssh.stderr
        with self._ssh.stderr as stream:
            for line in filter(None, (raw.decode(errors="replace").rstrip() for raw in stream)):
                self.last_words = line
                hear(line)
