"""Runs etcd for a run on the hosts' own disks, and lets `status` and `export` reach such a run by its name alone.

No process outlives `meshcut submit`. So it leaves a note, DIR/hosts.json, from which a later command can start etcd
again for as long as it needs it. If the members are running already, it simply uses those.
"""

import contextlib
import os
import queue
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from meshcut.checkpoint import Disk, Etcd, LogUnavailable
from meshcut.checkpoint.disk import publish
from meshcut.deploy.roles import COORDINATORS, Report, is_listening, say
from meshcut.deploy.ssh import survey
from meshcut.deploy.ssh.connection import Connection, kept
from meshcut.deploy.ssh.hosts import Call, Host
from meshcut.deploy.ssh.remote import Orders
from meshcut.errors import BadInput, MeshcutError
from meshcut.permissions import is_trusted, refuse_if_exposed
from meshcut.rpc import Address, Secret
from meshcut.storage import bucket_url

NOTE_NAME = "hosts.json"
START_PATIENCE_S = 120.0
LAST_MEMBER_PATIENCE_S = 60.0
ETCD_PORTS = range(12000, 20000, 2)
"""A run's follows from its path, so that another machine finds the same members if the note is lost."""

_ON_HOST_VARIABLE = "MESHCUT_ON_HOST"
"""It keeps a host from following a copy of the note, back to itself."""


class Member(msgspec.Struct, frozen=True):
    """A host that runs a member of etcd. Its address must stay the same from one command to the next."""

    host: Host
    address: str


class HostedRun(msgspec.Struct, frozen=True):
    """The note on a run whose directory is on other machines."""

    run_dir: str
    hosts: tuple[Host, ...]
    secret_file: str
    settings: dict[str, str]
    """The variables that the run was given and that hold no credentials."""
    members: tuple[Member, ...] = ()
    """It has none if the hosts share the directory."""
    etcd_name: str = "run"

    @staticmethod
    def find(run_dir: str | Path) -> "HostedRun | None":
        """Reads a directory's note. It names programs to run, so one that another user has written is passed over."""
        if bucket_url(run_dir) or not os.path.isfile(path := Path(run_dir, NOTE_NAME)):
            return None
        if _ON_HOST_VARIABLE in os.environ or os.path.exists(Path(run_dir, "log")):
            return None
        refuse_if_exposed(path)
        try:
            return msgspec.json.decode(path.read_bytes(), type=HostedRun) if is_trusted(path.stat().st_uid) else None
        except (OSError, msgspec.DecodeError) as error:
            raise MeshcutError(
                f"Cannot read {path}: {error}. Restore it, or say where the log is with --etcd."
            ) from None

    def write(self) -> None:
        """Stores the note durably."""
        publish(Disk(), Path(self.run_dir, NOTE_NAME), [msgspec.json.format(msgspec.json.encode(self))], replace=True)

    @property
    def etcd(self) -> Etcd:
        """How this machine reaches the log."""
        return Etcd.of((f"https://{one.address}" for one in self.members), self.etcd_name, Path(self.secret_file))

    @property
    def etcd_flags(self) -> list[str]:
        """How a command that has the secret reaches the log."""
        return ["--etcd", ",".join(self.etcd.endpoints), "--etcd-name", self.etcd_name] if self.members else []

    @contextlib.contextmanager
    def running_etcd(self, grace_s: float = 0.0, outlasts: Sequence[str] = ()) -> Iterator[None]:
        """Keeps the members running during the block, which begins once they can take the run's entries."""
        if not self.members:
            yield
            return
        from meshcut.checkpoint.etcd.client import EtcdLog  # These need an extra.
        from meshcut.deploy.etcd.members import Members, has_majority

        cluster = Members(tuple(Address.parse(member.address) for member in self.members), Path(self.secret_file))
        began_at = time.monotonic()

        def is_up() -> bool:
            """The last member rejoins after the others have started, and etcd pauses while it does."""
            enough = any if time.monotonic() > began_at + LAST_MEMBER_PATIENCE_S else all
            with contextlib.suppress(LogUnavailable):
                if enough(has_majority(cluster.client([member])) for member in cluster.addresses):
                    EtcdLog(self.etcd).await_founding()
                    return True
            return False

        everyone = ",".join(member.address for member in self.members)
        command = ["etcd", f"{self.run_dir}/etcd", "--members", everyone, "--new"]
        commands = {member.host: [*command, "--me", member.address] for member in self.members}
        with self._serving("etcd", commands, is_up, grace_s=grace_s, outlasts=tuple(outlasts)):
            yield

    def status(self) -> str:
        """Returns the JSON of `meshcut status` from a coordinator's host, since those have the whole history."""
        arguments, problem = ["status", self.run_dir, "--json", *self.etcd_flags], ""
        with self.running_etcd():
            for host in self.hosts[: COORDINATORS + 1]:
                with Call(host, self._orders(host, arguments, secret_flag="--etcd-tls")) as call:
                    if (report := call.answer(Report)) and report.result:
                        return report.result
                problem = problem or f"{host.name}: {call.last_words}"
        raise MeshcutError(f"The run is on other machines, and none of them gives its status. {problem}")

    @contextlib.contextmanager
    def reached(self) -> Iterator[dict[str, Any]]:
        """Has the hosts offer the log and their shards, and yields the arguments of `read_saved` that lead there."""
        if not self.members:
            raise BadInput(f"{self.run_dir} is on the hosts' file system. Export it on {self.hosts[0].name}.")
        facts, silent = survey.ask(self.hosts, [self.run_dir])
        for host, why in silent.items():
            say(f"{host.name} {why}")
        servers = {host: Address(one.address, one.port) for host, one in facts.items() if self.run_dir in one.paths}
        commands = {host: ["serve", self.run_dir, "--listen", str(address)] for host, address in servers.items()}

        def are_up() -> bool:
            return all(is_listening(str(address)) for address in servers.values())

        with self.running_etcd(), self._serving("`meshcut serve`", commands, are_up):
            yield {"etcd": self.etcd, "secret": Secret.read(self.secret_file), "servers": list(servers.values())}

    def _orders(self, host: Host, arguments: list[str], **more: Any) -> Orders:
        return Orders(
            host.name, arguments, Secret.read(self.secret_file).key, self.settings | {_ON_HOST_VARIABLE: "1"}, **more
        )

    @contextlib.contextmanager
    def _serving(
        self, what: str, commands: dict[Host, list[str]], is_up: Callable[[], bool], **more: Any
    ) -> Iterator[None]:
        """Runs a server on each of these hosts during the block, which begins once `is_up`."""
        failures: queue.SimpleQueue[str] = queue.SimpleQueue()

        def on_end(connection: Connection, report: Report) -> None:
            news = f"{what} on {connection.host.name} {report}: {connection.last_words}"
            if report.is_diagnosis:
                failures.put(news)
            if not report.was_stopped:
                say(news)

        orders = {host: self._orders(host, command, **more) for host, command in commands.items()}
        with kept(Connection(host, each, on_end, is_quiet=True) for host, each in orders.items()) as connections:
            deadline = time.monotonic() + START_PATIENCE_S
            while not is_up():
                if not failures.empty() or time.monotonic() > deadline:
                    words = "".join(f"\n  {one.host.name}: {one.last_words}" for one in connections)
                    raise MeshcutError(
                        f"{what} has not started. These hosts must all be up, and their ports open to each other and "
                        f"to this machine. They last said:{words}"
                    )
                time.sleep(0.1)
            yield


def choose_members(found: survey.Survey, earlier: Sequence[Member]) -> tuple[Member, ...]:
    """Returns the members of etcd: the earlier ones that are still listed, and in place of the rest the first hosts."""
    listed = {host.name: host for host in (*found.hosts, *found.silent)}
    names = {member.host.name for member in earlier}
    port = ETCD_PORTS[zlib.crc32(os.fsencode(found.run_dir)) % len(ETCD_PORTS)]
    fresh = [
        Member(host, str(Address(facts.address, port))) for host, facts in found.facts.items() if host.name not in names
    ]
    staying = [Member(listed[one.host.name], one.address) for one in earlier if one.host.name in listed]
    if earlier and len(staying) <= len(earlier) // 2:
        raise BadInput(f"The run's commit log is on {', '.join(sorted(names))}. List at least two of them in --hosts.")
    if len(members := (*staying, *fresh)[: survey.ETCD_MEMBERS]) < survey.ETCD_MEMBERS:
        raise BadInput(
            f"The hosts do not share {found.run_dir}, and a run on their own disks needs three of them to survive the "
            "loss of one. Add a host, or use a shared directory or a bucket."
        )
    return members
