"""Runs etcd for a run on the hosts' own disks, and lets `status` and `export` reach such a run by its name alone.

No process outlives `meshcut submit`. So it leaves a note, DIR/hosts.json, from which a later command can start etcd
again for as long as it needs it. If the members are running already, it simply uses those.

The note says which run it is, by its id, and whom to ask. Where the run is now, only the hosts' disks can say.
"""

import contextlib
import functools
import operator
import os
import queue
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from meshcut.commits import Damaged, Disk, Etcd, Known, LogExtent, LogUnavailable, Unreachable, storage_of
from meshcut.commits.disk import publish
from meshcut.commits.latest import find_latest, open_latest
from meshcut.deploy.mandate import refuse_another_run
from meshcut.deploy.roles import COORDINATORS, Report, is_listening, say
from meshcut.deploy.ssh import survey
from meshcut.deploy.ssh.connection import Connection, kept
from meshcut.deploy.ssh.holdings import holding_of
from meshcut.deploy.ssh.hosts import ANSWER_PATIENCE_S, Call, Host
from meshcut.deploy.ssh.placement import ETCD_MEMBERS, LogSites, Member
from meshcut.deploy.ssh.remote import Facts, HostOrders
from meshcut.errors import BadInput, MeshcutError, no_refusals
from meshcut.rpc import Address, Secret
from meshcut.storage.kinds import HOSTS_NOTE, bucket_url
from meshcut.storage.permissions import is_trusted, refuse_if_exposed

START_PATIENCE_S = 120.0
LAST_MEMBER_PATIENCE_S = 60.0

_ON_HOST_VARIABLE = "MESHCUT_ON_HOST"
"""It keeps a host from following a copy of the note, back to itself."""


class HostedRun(msgspec.Struct, frozen=True):
    """The note on a run whose directory is on other machines."""

    run_dir: str
    hosts: tuple[Host, ...]
    """Those of the latest submission, and then any earlier ones whose shards may still be needed."""
    secret_file: str
    settings: dict[str, str]
    """The variables that the run was given and that hold no credentials."""
    members: tuple[Member, ...] = ()
    """It has none if the hosts share the directory, or use a lab's etcd."""
    etcd_name: str = "run"
    run_id: str = ""
    """The notes of earlier releases lack it. Theirs is the one run that their hosts hold."""
    has_labs_etcd: bool = False
    extent: LogExtent = LogExtent()
    """How far the log in the hosts' etcd had come when a submission from here last looked."""

    @staticmethod
    def read(run_dir: str | Path) -> "HostedRun | None":
        """Reads a directory's note. It names programs to run, so one that another user has written is passed over."""
        if bucket_url(run_dir) or _ON_HOST_VARIABLE in os.environ:
            return None
        if not os.path.isfile(path := Path(run_dir, HOSTS_NOTE)):
            return None
        refuse_if_exposed(path)
        try:
            if not is_trusted(path.stat().st_uid):
                return None
            note = msgspec.json.decode(path.read_bytes(), type=HostedRun)
        except (OSError, msgspec.DecodeError) as error:
            raise MeshcutError(
                f"Cannot read {path}: {error}. Restore it, or say where the log is with --etcd."
            ) from None
        if (secret := Path(note.secret_file)).is_relative_to(note.run_dir):  # The directory may have been renamed.
            return replace(note, secret_file=os.path.abspath(Path(run_dir, secret.relative_to(note.run_dir))))
        return note

    @staticmethod
    def find(run_dir: str | Path) -> "FoundRun | None":
        """Asks the hosts for the run that a directory's note names. It returns None if the run is to be read here."""
        if not (note := HostedRun.read(run_dir)) or note.has_labs_etcd:
            return None
        here = holding_of(path := os.path.abspath(run_dir))
        if here.has_log and note.run_id in here.runs:
            return None
        is_reused = os.path.exists(note.run_dir) and not os.path.samefile(note.run_dir, path)
        places = list(dict.fromkeys([path] if is_reused and not note.run_id else [path, note.run_dir]))
        facts, silent = survey.ask_noted(note.hosts, places)
        held = {place: survey.runs_held(facts, place) for place in places}
        place = next((at for at, runs in held.items() if (note.run_id in runs if note.run_id else runs)), path)
        run_id = note.run_id or survey.only_run(place, held[place])
        if here.has_log:
            if run_id in here.runs or not (run_id or note.members):
                return None
            raise BadInput(
                f"{path} holds a run of its own, and a note of another on {note.hosts[0].name}. To reach that one, "
                f"move {HOSTS_NOTE} and the secret to a new directory, and name that."
            )
        own = {host: each for host, each in facts.items() if set(each.holdings[place].runs) <= {run_id}}
        return FoundRun(replace(note, run_dir=place, run_id=run_id), own, silent)

    def write(self) -> None:
        """Stores the note durably."""
        publish(Disk(), Path(self.run_dir, HOSTS_NOTE), [msgspec.json.format(msgspec.json.encode(self))], replace=True)

    @property
    def etcd(self) -> Etcd:
        """How this machine reaches the log."""
        return Etcd.of((f"https://{one.address}" for one in self.members), self.etcd_name, Path(self.secret_file))

    @property
    def etcd_flags(self) -> list[str]:
        """How a command that has the secret reaches the log."""
        return ["--etcd", ",".join(self.etcd.endpoints), "--etcd-name", self.etcd_name] if self.members else []

    @contextlib.contextmanager
    def running_etcd(
        self, is_running: bool, founds: bool = False, grace_s: float = 0.0, outlasts: list[str] | None = None
    ) -> Iterator[None]:
        """Keeps the members running during the block, which begins once they can take this run's entries.

        Only for a new run may they found a cluster, and only once. Later, empty directories mean missing disks.
        """
        if not self.members:
            yield
            return
        from meshcut.commits.etcd.client import EtcdLog, WrongCredentials, holds_runs  # These need an extra.
        from meshcut.deploy.etcd.members import Members, has_majority

        cluster = Members(tuple(Address.parse(member.address) for member in self.members), Path(self.secret_file))
        began_at = time.monotonic()

        def is_up() -> bool:
            """The last member rejoins after the others have started, and etcd pauses while it does."""
            enough = any if is_running or time.monotonic() > began_at + LAST_MEMBER_PATIENCE_S else all
            try:
                if enough(has_majority(cluster.client([member])) for member in cluster.addresses):
                    EtcdLog(self.etcd).await_founding()
                    return True
                if is_running:
                    holds_runs(cluster.client(cluster.addresses))
            except WrongCredentials:
                raise BadInput(f"{self.run_dir} is in use by a submission with another secret. Stop that.") from None
            except LogUnavailable:
                pass
            return False

        everyone = ",".join(member.address for member in self.members)
        command = ["etcd", f"{self.run_dir}/etcd", "--members", everyone, *["--new"] * founds]
        is_whole = len(self.members) in (1, ETCD_MEMBERS)  # If not, another command is running the rest.
        commands = {member.host: [*command, "--me", member.address] for member in self.members if is_whole}
        more = {"grace_s": grace_s, "outlasts": outlasts or [], "turn": command[:2]}
        with self.serving("etcd", commands, is_up, **more) as connections:
            for each in connections:
                each.orders = replace(each.orders, arguments=[one for one in each.orders.arguments if one != "--new"])
            yield

    def known(self, facts: Mapping[Host, Facts], away: Iterable[Host], loss: str = "") -> Known:
        """Returns what this note and the hosts' own say of the log. `away` are the run's hosts that are not at hand."""
        seen = functools.reduce(
            operator.or_, (one.holdings[self.run_dir].extent for one in facts.values()), self.extent
        )
        names = {Address(one.address, one.port): host.name for host, one in facts.items()}
        return Known(self.run_id, seen, [host.name for host in away], names, loss)

    def find_loss(self, facts: Mapping[Host, Facts]) -> str:
        """Says why etcd, which must be running, does not have the latest log, or returns "" if it has."""
        known = self.known(facts, ())
        if not any(one.holdings[self.run_dir].has_log_copy for one in facts.values()):
            refuse_another_run(storage_of(self.run_dir, self.etcd), self.run_id)
        try:
            open_latest(storage_of(self.run_dir, self.etcd), "--from-step", known)
        except Damaged:
            return "etcd has lost entries of the run's commit log."
        return ""

    @contextlib.contextmanager
    def offering(self, facts: Mapping[Host, Facts]) -> Iterator[list[Address]]:
        """Has those of these hosts that hold the run offer their disks during the block, and yields the addresses."""
        holders = {host: each for host, each in facts.items() if each.holdings[self.run_dir].runs}
        servers = {host: Address(each.address, each.port) for host, each in holders.items()}
        commands = {host: ["serve", self.run_dir, "--listen", str(address)] for host, address in servers.items()}
        with self.serving("`meshcut serve`", commands, lambda: all(is_listening(str(at)) for at in servers.values())):
            yield list(servers.values())

    def orders(self, host: Host, arguments: list[str], **more: Any) -> HostOrders:
        """Returns the orders that run one of Meshcut's commands on a host, with the run's secret and settings."""
        key, variables = Secret.read(self.secret_file).key, self.settings | {_ON_HOST_VARIABLE: "1"}
        return HostOrders(host.name, key, variables, arguments=arguments, **more)

    @contextlib.contextmanager
    def serving(
        self, what: str, commands: dict[Host, list[str]], is_up: Callable[[], bool], **more: Any
    ) -> Iterator[list[Connection]]:
        """Runs a server on each of these hosts during the block, which begins once `is_up`."""
        failures: queue.Queue[str] = queue.Queue()

        def on_end(connection: Connection, report: Report) -> None:
            news = f"{what} on {connection.host.name} {report}: {connection.last_words}"
            if report.is_diagnosis:
                failures.put(news)
            if not report.was_stopped:
                say(news)

        orders = {host: self.orders(host, command, **more) for host, command in commands.items()}
        with kept(Connection(host, each, on_end, is_quiet=True) for host, each in orders.items()) as connections:
            deadline = time.monotonic() + START_PATIENCE_S
            while not is_up():
                if not failures.empty() or time.monotonic() > deadline:
                    words = "".join(f"\n  {one.host.name}: {one.last_words}" for one in connections)
                    raise MeshcutError(
                        f"{what} has not started. These hosts must all be up, and their ports open to each other and "
                        f"to this machine. Mend that, and run the command again. They last said:{words}"
                    )
                time.sleep(0.1)
            yield connections


class FoundRun(msgspec.Struct, frozen=True):
    """A noted run, and what its hosts have just said of it."""

    note: HostedRun
    """Its `run_dir` is the path at which the hosts have the run."""
    facts: dict[Host, Facts]
    """The hosts that have answered, and hold no other run there."""
    silent: dict[Host, str]

    @property
    def is_live(self) -> bool | None:
        """Whether a host is training, or None if only one that is silent could be."""
        is_live = any(facts.holdings[self.note.run_dir].is_live for facts in self.facts.values())
        return is_live or (None if self.silent.keys() & self.note.hosts[:COORDINATORS] else False)

    def status(self) -> tuple[str, str]:
        """Returns the JSON of `meshcut status` from a coordinator's host, since those have the whole history.

        With it comes any doubt about the log's copies, since the host does not know all that the note does.
        """
        doubt = ""
        problem = "".join(f"\n  {host.name} {why}" for host, why in self.silent.items())
        with contextlib.ExitStack() as stack:
            note, loss = stack.enter_context(self._with_log())
            arguments, secret_flag = ["status", note.run_dir, "--json", *note.etcd_flags], "--etcd-tls"
            if loss:
                say(f"{loss}\nSo the log is read from the hosts' copies of it.")
                servers = stack.enter_context(note.offering(self.facts))
                arguments, secret_flag = [*arguments, "--from", ",".join(map(str, servers))], "--secret-file"
                storage, known = storage_of(note.run_dir, note.etcd), note.known(self.facts, self.silent, loss)
                with find_latest(storage, Secret.read(note.secret_file), servers, known) as verdict:
                    doubt = verdict.doubt
            hosts = self._holders() or (list(self.facts) if note.members else [])
            hosts.sort(key=lambda host: not self.facts[host].holdings[note.run_dir].is_live)
            for host in hosts[: COORDINATORS + 1]:
                if release := survey.other_release(self.facts[host]):
                    problem += (
                        f"\n  {host.name} has Meshcut {release} in {host.python}. Install this machine's release there."
                    )
                    continue
                with Call(host, note.orders(host, arguments, secret_flag=secret_flag)) as call:
                    if (report := call.answer(Report, 2 * ANSWER_PATIENCE_S)) and report.result:
                        return report.result, doubt
                problem += f"\n  {host.name}: {call.last_words}"
        problem = problem or f" None holds it at {self.note.run_dir}. Check that their disks are mounted."
        raise MeshcutError(f"The run is on other machines, and none of them gives its status.{problem}")

    @contextlib.contextmanager
    def reached(self) -> Iterator[dict[str, Any]]:
        """Has the hosts offer the log and their shards, and yields the arguments of `read_saved` that lead there."""
        run_dir = self.note.run_dir
        if not self.note.members:
            raise BadInput(f"{run_dir} is on the hosts' file system. Export it on {self.note.hosts[0].name}.")
        for host, why in self.silent.items():
            say(f"{host.name} {why}")
        with self._with_log() as (note, loss), note.offering(self.facts) as servers:
            try:
                yield {
                    "etcd": note.etcd,
                    "secret": Secret.read(note.secret_file),
                    "servers": servers,
                    "known": note.known(self.facts, self.silent, loss),
                }
            except Damaged:
                if not self.silent:
                    raise
                names = ", ".join(host.name for host in self.silent)
                raise Unreachable(f"A shard is on none of the hosts that answer. Bring back {names}.") from None

    def _holders(self) -> list[Host]:
        return [host for host, facts in self.facts.items() if facts.holdings[self.note.run_dir].runs]

    @contextlib.contextmanager
    def _with_log(self) -> Iterator[tuple[HostedRun, str]]:
        """Has etcd running, and yields the note with its members. If only copies have the log, it also says why."""
        note = self.note
        sites = LogSites(note.run_dir, self.facts, note.members, len(note.members) == 1, note.extent)
        with contextlib.ExitStack() as stack:
            with no_refusals():  # No flag of `status` or `export` is at fault.
                loss = ""
                try:
                    if note.members:
                        note = replace(note, members=sites.choose(may_found=False, adds_hosts=False))
                except BadInput as problem:
                    if not sites.have_log_copies:
                        raise
                    loss = str(problem)
                if note.members and not loss:
                    stack.enter_context(note.running_etcd(sites.is_running))
                    if not (loss := note.find_loss(self.facts)):
                        refuse_another_run(storage_of(note.run_dir, note.etcd), note.run_id)
            yield note, loss
