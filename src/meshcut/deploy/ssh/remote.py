"""The program that `ssh` runs on a host. It reads one line of JSON from standard input, and answers with one.

A `Question` gets the host's `Facts`. `HostOrders` start a command of Meshcut's, which runs while heartbeats come.
When the input ends or falls silent, the command gets SIGTERM, and so commits and leaves. That is the only way to stop
it, so a lost connection, a killed `meshcut submit` and Ctrl-C all leave no process behind.
"""

import contextlib
import fcntl
import hashlib
import importlib.metadata
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from meshcut import commits
from meshcut.commits.locks import open_lock_file
from meshcut.deploy import roles
from meshcut.deploy.mandate import only_submission, supersede
from meshcut.deploy.orders import Orders, find_result, open_coordinators_port, secret_in_memory, with_own_domain
from meshcut.deploy.roles import Report
from meshcut.deploy.ssh.holdings import Holding, holding_of, set_member_aside, taken_etcd_ports
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import LOOPBACK, Address
from meshcut.runtime.os.addresses import network_towards, open_listener
from meshcut.storage.kinds import Medium, drive_of, is_virtual_machine, medium_of
from meshcut.storage.permissions import make_own_directory
from meshcut.storage.user_cache import cache_folder
from meshcut.system import orphans, processes
from meshcut.system.threads import start_helper

ANSWER_MARK = b"meshcut answers: "
"""It sets the answer apart from whatever the host's login scripts print."""
SILENCE_S = 30.0
PACKAGES = ("meshcut", "jax", "jaxlib", "obstore", "etcd3gw")
POLL_S = 0.05


class Question(msgspec.Struct, frozen=True, tag=True):
    """Asks what a host has. It changes nothing there."""

    paths: tuple[str, ...] = ()
    address: str | None = None
    """The address that the user has given for the host."""
    towards: str | None = None
    """Another host. If SSH has arrived by loopback, the address is the one from which that host is reached."""
    run_dirs: tuple[str, ...] = ()
    domain: str | None = None
    """The word of --failure-domain, for the host's shell to expand."""


class Begin(msgspec.Struct, frozen=True, tag=True):
    """Has a host begin the run in a directory, unless there is one, and keep other submissions out for now.

    The answer is a `Mandate`.
    """

    run_dir: str


class SetMemberAside(msgspec.Struct, frozen=True, tag=True):
    """Has a host give up the member of etcd in a run's directory. The answer is True."""

    run_dir: str


class Mark(msgspec.Struct, frozen=True, tag=True):
    """Has a host keep an empty file until the input ends, as near to a directory as exists. The answer is its path."""

    directory: str


class Facts(msgspec.Struct, frozen=True):
    """What a host has."""

    address: str
    """The user's, or else the one at which SSH has reached it. Behind a cloud's NAT that is its private address."""
    boot: str
    """It is equal for hosts that are really one machine."""
    port: int
    """One that is free, or 0 if the address is not this host's."""
    versions: dict[str, str]
    has_etcd: bool
    memory_bytes: int
    gpus: int
    paths: dict[str, str]
    """Those that exist. Earlier releases, which a survey must be able to read, gave each file a checksum."""
    media: dict[str, Medium]
    holdings: dict[str, Holding] = {}
    """What each of the question's run directories holds."""
    drives: dict[str, str] = {}
    """The file system of each."""
    taken_ports: frozenset[int] = frozenset()
    """The ports that etcd cannot have."""
    host_name: str = ""
    domain: str = ""
    is_virtual: bool = False


class HostOrders(Orders, frozen=True, tag="Orders"):
    """One command for a host to run. The host adds the path of the secret to its arguments."""

    machine: str
    key: bytes
    variables: dict[str, str]
    directory: str = "/"
    grace_s: float = 0.0
    """How long the command gets after SIGTERM."""
    outlasts: list[str] = msgspec.field(default_factory=list)
    """The coordinators that may need this command for a last commit. It gets SIGTERM only once they are gone.
    They may move, so each heartbeat repeats the list."""
    secret_flag: str = "--secret-file"
    turn: list[str] | None = None
    """What it has in common with the commands that must have left before it starts. By default, all its arguments."""

    def __repr__(self) -> str:
        return f"HostOrders({self.machine!r}, {self.arguments!r}, ...)"


def _facts(question: Question) -> Facts:
    _, _, reached_at, _ = os.environ.get("SSH_CONNECTION", f"- - {socket.gethostname()} -").split()
    if question.towards:
        reached_at = network_towards([Address(question.towards, 1)], None, None).advertise
    elif reached_at == "::1":  # Workers on loopback use IPv4.
        reached_at = LOOPBACK
    address, versions = question.address or reached_at, {}
    for package in PACKAGES:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[package] = importlib.metadata.version(package)
    paths = dict.fromkeys(filter(os.path.exists, question.paths), "")
    media = {path: medium_of(path) for path in question.run_dirs}
    has_etcd, gpus = bool(shutil.which("etcd")), len(list(Path("/dev").glob("nvidia[0-9]*")))
    boot, memory_bytes = processes.boot_id(), psutil.virtual_memory().total
    return Facts(
        *(address, boot, _free_port(address), versions, has_etcd, memory_bytes, gpus, paths, media),
        holdings={path: holding_of(path) for path in question.run_dirs},
        drives={path: drive_of(path) for path in question.run_dirs},
        taken_ports=taken_etcd_ports(address) if question.run_dirs else frozenset(),
        host_name=socket.gethostname(),
        domain=with_own_domain(["--failure-domain", question.domain])[1] if question.domain else "",
        is_virtual=is_virtual_machine(),
    )


def _free_port(host: str) -> int:
    with open_coordinators_port(host) or contextlib.nullcontext() as listener:
        return listener.getsockname()[1] if listener else 0


def _keep_mark(mark: Mark) -> None:
    nearest = next(filter(os.path.isdir, (mark.directory, *map(str, Path(mark.directory).parents))))
    try:
        with tempfile.NamedTemporaryFile(dir=nearest, prefix=".meshcut-") as file:
            _answer(file.name)
            processes.wait_readable([0])
    except OSError as error:
        sys.exit(f"cannot write in {nearest}: {error.strerror}")


def _run(orders: HostOrders) -> Report:
    must_leave = threading.Event()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: must_leave.set())

    def listen() -> None:
        with contextlib.suppress(OSError):
            while processes.wait_readable([0], SILENCE_S) and (beats := os.read(0, 4096)):
                with contextlib.suppress(msgspec.DecodeError):
                    orders.outlasts[:] = msgspec.json.decode(beats.splitlines()[-1], type=list[str])
        must_leave.set()

    start_helper("submitter", listen)
    with _turn(orders, must_leave), tempfile.TemporaryFile() as output:
        progress = processes.MemoryFile("progress")
        if orders.is_coordinator:
            _await_paths([orders.directory], must_leave)
        if must_leave.is_set():
            return Report(was_stopped=True)
        orphans.adopt()
        mandate = replace(orders.mandate, progress_path=progress.path)
        process = replace(orders, mandate=mandate).start(
            orders.secret_flag,
            secret_in_memory(orders.key),
            cwd=orders.directory if os.path.isdir(orders.directory) else None,
            env=os.environ | orders.variables,
            stdout=output if "--json" in orders.arguments else sys.stderr,
            preexec_fn=processes.die_with_parent,
        )
        while process.poll() is None and not must_leave.is_set():
            time.sleep(POLL_S)
        was_stopped = process.poll() is None
        _stop(process, orders)
        orphans.end_children()
        output.seek(0)
        result = find_result(output) if orders.is_coordinator else output.read().decode()
        reached = msgspec.json.decode(Path(progress.path).read_bytes() or b"{}", type=roles.Progress)
        report = Report(process.returncode, was_stopped, result, reached)
        if orders.is_coordinator and report.is_diagnosis:
            return replace(report, free_address=_in_place_of_taken(orders.arguments))
        return report


def _in_place_of_taken(arguments: Sequence[str]) -> str:
    """Returns another address for a coordinator that has ended, if its own is taken."""
    address = Address.parse(roles.flag_value(arguments, "--listen") or f"{LOOPBACK}:0")
    with contextlib.suppress(BadInput), open_listener(address):
        return ""
    return str(address._replace(port=port)) if (port := _free_port(address.host)) else ""


def _await_paths(paths: Sequence[str], must_leave: threading.Event) -> None:
    """Waits for the working directory, which may not be mounted yet. Another must not stand in."""
    for path in paths:
        if not os.path.exists(path):
            roles.say(f"waiting for {path}, which was there when the run was submitted.")
        while not (os.path.exists(path) or must_leave.wait(1.0)):
            pass


@contextlib.contextmanager
def _turn(orders: HostOrders, must_leave: threading.Event) -> Iterator[None]:
    """Waits until the same command of an earlier connection has left, by a lock on one byte of a private file.

    If the user has no place for that file, the command starts at once, and is started again if it finds the other.
    """
    name = hashlib.sha256(msgspec.json.encode([orders.key, orders.machine, orders.turn or orders.arguments])).digest()
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError, BadInput):
            make_own_directory(folder := Path(os.environ.get("XDG_RUNTIME_DIR") or cache_folder("turns")), 0o700)
            stack.callback(os.close, file := open_lock_file(folder / "meshcut-turns"))
            while not must_leave.is_set():
                with contextlib.suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, int.from_bytes(name[:7]))
                    break
                time.sleep(POLL_S)
        yield


def _begin(run_dir: str) -> None:
    try:
        with only_submission(run_dir):
            storage = commits.storage_of(run_dir)
            _answer(supersede(storage, min(holding_of(run_dir).runs, default="")))
            processes.wait_readable([0])
    except MeshcutError as error:
        sys.exit(" ".join(str(error).split()))


def _stop(process: subprocess.Popen[bytes], orders: HostOrders) -> None:
    deadline = time.monotonic() + orders.grace_s
    while process.poll() is None and time.monotonic() < deadline and any(map(roles.is_listening, orders.outlasts)):
        time.sleep(0.5)
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(max(deadline - time.monotonic(), 1.0))
    process.kill()
    process.wait()


def _answer(answer: object) -> None:
    with contextlib.suppress(OSError):
        sys.stdout.buffer.write(ANSWER_MARK + msgspec.json.encode(answer) + b"\n")
        sys.stdout.buffer.flush()


def main() -> None:
    """Carries out the one request. A shell that is not interactive has a short PATH, so the environment's is added."""
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), os.environ.get("PATH", os.defpath)])
    match msgspec.json.decode(
        sys.stdin.buffer.readline() or b"null", type=Question | Mark | Begin | SetMemberAside | HostOrders | None
    ):
        case Question() as question:
            _answer(_facts(question))
        case Mark() as mark:
            _keep_mark(mark)
        case Begin(run_dir):
            _begin(run_dir)
        case SetMemberAside(run_dir):
            set_member_aside(run_dir)
            _answer(True)
        case HostOrders() as orders:
            _answer(True)  # The login is through.
            _answer(_run(orders))


if __name__ == "__main__":
    main()
    os._exit(0)  # The connection may be gone, and there is nothing left to flush.
