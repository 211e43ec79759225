"""The sequence of `meshcut submit --hosts`: survey the hosts, plan, start etcd if need be, and see the run to its end.

The command stays in the foreground, with one `ssh` for each host. It only starts processes and starts them again:
faults, spares and a smaller mesh are the leader's business, so no number of lost hosts ends it. It ends when

- a coordinator has finished the run;
- every coordinator has ended, and one of them with an error, which another start would meet again; or
- it gets Ctrl-C or SIGTERM, or a coordinator gets Ctrl-C. The hosts then commit and leave.
"""

import contextlib
import dataclasses
import json
import os
import queue
import shlex
import signal
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from meshcut import commits
from meshcut.commits.locks import in_use
from meshcut.commits.replication import restoration
from meshcut.commits.replication.survivors import Survivors
from meshcut.commits.storages.directories import ROSTER_FILE, LocalDisks
from meshcut.deploy.mandate import Mandate, note_latest, only_submission, refuse_another_run, supersede
from meshcut.deploy.roles import Report, Submission, coordinators_for, flag_value, say, storage_choices
from meshcut.deploy.ssh.connection import Connection, kept
from meshcut.deploy.ssh.holdings import Holding, holding_of
from meshcut.deploy.ssh.hosts import ANSWER_PATIENCE_S, Call, Host
from meshcut.deploy.ssh.placement import ETCD_MEMBERS, LogSites
from meshcut.deploy.ssh.remote import Begin, HostOrders, SetMemberAside
from meshcut.deploy.ssh.services import HostedRun
from meshcut.deploy.ssh.survey import Survey, ask, ask_noted, only_run, refuse, runs_held
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address, Secret
from meshcut.runtime.launch.result import exit_code_of_stop
from meshcut.runtime.launch.survival import Exposure, refuse_unless_survivable
from meshcut.runtime.os.supervisor import Interrupted, Signals
from meshcut.runtime.protocol.coordinator.domains import name_some
from meshcut.runtime.protocol.policy import Policy
from meshcut.storage.kinds import bucket_url, drive_of, is_rehearsal
from meshcut.system.processes import allow_many_files

SETTLE_S = 10.0
"""Once the run is finished, the other hosts get this long to hear of it and exit by themselves."""

Plan = Callable[[Sequence[str], Sequence[str]], Submission]
"""Plans the run with these further arguments of `meshcut train`. The second are for the trial alone, and replace the
first there."""


@dataclasses.dataclass(frozen=True)
class Wishes:
    """What the command line says, before anything is planned."""

    hosts: Sequence[Host]
    run_dir: str
    arguments: Sequence[str] = ()
    """Those of `meshcut train`."""
    variables: Mapping[str, str] = dataclasses.field(default_factory=dict, repr=False)
    settings: Mapping[str, str] = dataclasses.field(default_factory=dict)
    """Those of the variables that are no secret."""
    secret_file: Path | None = None
    labs_etcd: commits.Etcd | None = None
    failure_domain: str | None = None
    grace_s: float = 0.0


class Launch:
    """One run on a list of hosts. Making it surveys them, and refuses those that could not start."""

    def __init__(self, wishes: Wishes) -> None:
        allow_many_files()
        self._wishes, run_dir, has_domains = wishes, wishes.run_dir, wishes.failure_domain is not None
        self._survey = found = Survey.take(wishes.hosts, run_dir, wishes.failure_domain)
        may_shrink = flag_value(wishes.arguments, "--min-workers") is not None
        if not (may_shrink and found.facts):
            refuse(iter(found.silent.items()))
        if found.may_be_local and not wishes.labs_etcd:
            why = f"One host alone cannot show whether the hosts share {run_dir}."
            refuse((host, f"{problem} {why}") for host, problem in found.silent.items())
        self._hosts = (*found.hosts, *found.silent)
        leaders = list(found.facts.items())[: coordinators_for(wishes.arguments)]
        self._coordinators = {host: str(Address(facts.address, facts.port)) for host, facts in leaders}
        self._listening = list(self._coordinators.values())
        """The same addresses, in the one list that the orders of etcd's members hold."""
        has_copies = any(held.has_log_copy for held in found.holdings.values())
        is_local = found.has_local_disks or (has_copies and len(self._hosts) == 1)
        if is_local and not has_domains and not is_rehearsal():
            _refuse_unknown_hypervisors(found)
        self._true_domains = _failure_domains(found) if is_local else {}
        self._domains = _domains_to_declare(found, self._true_domains, has_domains)
        refuse(found.lacks_to_start((), has_domains))

        self._earlier = earlier = HostedRun.read(run_dir)
        self._run_id, self._note = _identify(found, earlier), None
        noted = earlier.members if earlier else ()
        facts = {} if bucket_url(run_dir) else found.with_domains(self._domains)
        seen = _seen_elsewhere(found, earlier, self._run_id) if earlier else commits.LogExtent()
        self._sites = sites = LogSites(run_dir, facts, noted, len(self._hosts) < ETCD_MEMBERS, seen)
        has_runs = any(disk.has_runs for disk in sites.all_disks.values())
        self._is_new = not (self._run_id or has_runs or (earlier and not sites.disks))
        runs_etcd = bool(found.has_local_disks or noted or sites.all_disks or is_local) and not wishes.labs_etcd
        self._loss = ""
        """Why etcd cannot start again, if the log is to be restored into a new one."""
        try:
            members = sites.choose(may_found=self._is_new, adds_hosts=True) if runs_etcd else ()
        except BadInput as problem:
            if not sites.have_log_copies:
                raise
            self._loss, members = str(problem), sites.afresh()
        refuse(found.lacks_to_start([member.host for member in members], has_domains))
        if wishes.labs_etcd:
            refuse_another_run(commits.storage_of(run_dir, wishes.labs_etcd), self._run_id)
        elif earlier and not members and not runs_held(found.facts, run_dir):
            raise BadInput(
                f"The run in {run_dir} was on {', '.join(host.name for host in earlier.hosts)}, and none of these "
                "hosts holds it. List those, with their disks mounted. For a new run, choose another --run-dir."
            )
        if members or earlier or not found.is_seen_here:
            path = wishes.secret_file or (earlier.secret_file if earlier else Path(run_dir, "secret"))
            note = HostedRun(run_dir, self._hosts, os.path.abspath(path), dict(wishes.settings), members)
            self._note = replace(note, run_id=self._run_id, has_labs_etcd=bool(wishes.labs_etcd), extent=seen)

    def run(self, plan: Plan) -> Report:
        """Runs it to its end, and returns the report with which the command is to end."""
        signals = Signals()
        with contextlib.suppress(Interrupted), signals.caught(), self._prepared(plan) as (run, mandate):
            signals.deferred = True
            try:
                return self._keep(run, mandate, signals)
            finally:
                if self._survey.is_own_here and not (self._note and self._note.members):
                    note_latest(commits.storage_of(self._wishes.run_dir, self._wishes.labs_etcd))
        return Report(128 + (signals.received or 0))

    @contextlib.contextmanager
    def _prepared(self, plan: Plan) -> Iterator[tuple[Submission, Mandate]]:
        """Plans the run and has etcd running. A new run is planned first, so that a refusal leaves nothing behind."""
        if (note := self._note) is None:
            planned = self._checked(plan((), ()))
            lock = only_submission(str(planned.run_dir)) if self._survey.is_own_here else contextlib.nullcontext()
            with lock, self._begun(self._wishes.labs_etcd) as mandate:
                yield planned, mandate
            return
        run = None
        if note.has_labs_etcd:
            planned = plan(self._flags_for(note), ())
            run = self._checked(planned, commits.open_log(note.run_dir, self._wishes.labs_etcd, skip_damaged=True))
        elif self._is_new or not note.members:
            with tempfile.TemporaryDirectory() as scratch:
                run = self._checked(plan(self._flags_for(note), ["--run-dir", scratch, "--rehearsal"]))
        with only_submission(note.run_dir):
            if HostedRun.read(note.run_dir) != self._earlier:
                raise BadInput(f"Another submission has used {note.run_dir} meanwhile. Run the command again.")
            Secret.read_or_create(note.secret_file)
            if self._loss:
                self._give_up_etcd(note)
            elif not self._is_new:
                self._set_aside(self._sites.all_disks.keys() - self._sites.disks.keys())
                note = self._with_members_spread(note)
            with self._running_etcd(note):
                if run is None:
                    planned = plan(self._flags_for(note), [*self._flags_for(note), "--secret-file", note.secret_file])
                    run = self._checked(planned, commits.open_log(note.run_dir, note.etcd, skip_damaged=True))
                with self._begun(note.etcd if note.members else self._wishes.labs_etcd) as mandate:
                    self._note = _with_extent(replace(note, run_id=mandate.run_id))
                    _with_hosts(self._note, self._earlier.hosts if self._earlier else ()).write()
                    if note.has_labs_etcd:
                        commits.storage_of(note.run_dir, self._wishes.labs_etcd).remember(mandate.run_id)
                    self._write_roster(note)
                    yield run, mandate

    def _flags_for(self, note: HostedRun) -> list[str]:
        """Returns the flags that `train` gets besides the user's. One domain can still outlast a host."""
        keeps_two = len(self._true_domains) == 1 < len(self._hosts)
        keeps_two &= storage_choices(self._wishes.arguments) == {"survive": 0}
        return [*note.etcd_flags, *["--copies", "2"] * keeps_two]

    def _write_roster(self, note: HostedRun) -> None:
        """Tells whoever may have to restore the log which hosts can have confirmed a commit, spares included."""
        if note.members:
            facts = self._survey.facts
            roster = {host.name: "" for host in (self._earlier.hosts if self._earlier else ())}
            with contextlib.suppress(commits.Damaged):
                roster |= {one.name: "" for one in LocalDisks(note.run_dir, note.etcd).etcd_as_it_is().roster.machines}
            for host in self._hosts:
                roster[host.name] = (
                    self._domains.get(host) or (facts[host].domain if host in facts else "") or host.name
                )
            commits.storage_of(note.run_dir, note.etcd).write_file(ROSTER_FILE, json.dumps(roster).encode())

    @contextlib.contextmanager
    def _survivors(self, note: HostedRun) -> Iterator[tuple[Survivors, int | None]]:
        """Yields the hosts' copies of the log, and the step that the user has named, if any."""
        step = flag_value(self._wishes.arguments, "--from-step") or ""
        noted = self._earlier.hosts if self._earlier else ()
        at_hand = {host.name for host in self._survey.hosts}
        known = note.known(self._survey.facts, [host for host in noted if host.name not in at_hand])
        with note.offering(self._survey.facts) as servers:
            storage, secret = LocalDisks(note.run_dir, note.etcd), Secret.read(note.secret_file)
            with contextlib.closing(Survivors(storage, secret, servers, known)) as survivors:
                try:
                    yield survivors, int(step) if step.isdecimal() else None
                except commits.Unreachable as problem:
                    advice = "List those hosts too. To do without them, first submit with --from-step N --steps N."
                    lines = self._loss or "etcd has lost entries of the run's commit log.", str(problem)
                    raise BadInput("\n".join([*lines, *[advice] * bool(survivors.heard)])) from None

    def _give_up_etcd(self, note: HostedRun) -> None:
        """Clears the way for a new etcd, once the copies are known to have every confirmed commit."""
        with self._survivors(note) as (survivors, step):
            self._check_survival(restoration.require_certain(survivors, step))
        say(f"too little of etcd is left, so a new one begins on {', '.join(one.host.name for one in note.members)}.")
        self._set_aside(self._sites.all_disks)

    def _set_aside(self, hosts: Iterable[Host]) -> None:
        """Renames these hosts' members of etcd, whose cluster has been given up, unless a command still runs them."""
        run_dir = self._wishes.run_dir
        for host in (each for each in hosts if not self._sites.all_disks[each].is_running):
            with Call(host, SetMemberAside(run_dir)) as call:
                if not call.answer(bool, ANSWER_PATIENCE_S):
                    raise MeshcutError(f"{host.name} cannot rename {run_dir}/etcd: {call.last_words}")

    @contextlib.contextmanager
    def _running_etcd(self, note: HostedRun) -> Iterator[None]:
        """A member may be replaced before the run can be checked, so the earlier note must lead to it from now on."""
        if self._earlier and set(note.members) - set(self._earlier.members):
            moved = replace(self._earlier, run_dir=note.run_dir, members=note.members)
            self._earlier = _with_hosts(moved, [member.host for member in note.members])
            self._earlier.write()
        founds = self._is_new or bool(self._loss)
        with note.running_etcd(self._sites.is_running, founds, self._wishes.grace_s, self._listening):
            if note.members and not self._is_new and note.find_loss(self._survey.facts):
                with self._survivors(note) as (survivors, step):
                    log = restoration.restore(LocalDisks(note.run_dir, note.etcd), survivors, step)
                sources = ", ".join(survivors.heard)
                say(f"the commit log is back, {restoration.describe_restored(log)}, from its copies on {sources}.")
                if self._earlier:
                    self._earlier = replace(self._earlier, run_dir=note.run_dir, extent=log.extent)
                    self._earlier.write()
            if note.members:
                refuse_another_run(commits.storage_of(note.run_dir, note.etcd), note.run_id)
            yield

    def _with_members_spread(self, note: HostedRun) -> HostedRun:
        """Moves members of etcd that share a failure domain to free ones, one at a time."""
        for _ in note.members[1:]:
            if members := self._sites.spread(note.members):
                with self._running_etcd(note := replace(note, members=members)):
                    say(f"etcd is now on {', '.join(member.host.name for member in members)}.")
                facts, _ = ask(self._survey.hosts, run_dirs=[note.run_dir], domain=self._wishes.failure_domain)
                facts = dataclasses.replace(self._survey, facts=self._survey.facts | facts).with_domains(self._domains)
                self._sites = LogSites(note.run_dir, facts, members, seen=note.extent)
        return note

    @contextlib.contextmanager
    def _begun(self, etcd: commits.Etcd | None) -> Iterator[Mandate]:
        """Makes the run this submission's, and begins its log if it is new. A host does so if this machine cannot."""
        run_dir, first = self._wishes.run_dir, self._hosts[0]
        if etcd or self._survey.is_own_here:
            storage = commits.storage_of(run_dir, etcd)
            yield supersede(storage, self._run_id)
            return
        with Call(first, Begin(run_dir)) as call:
            if not (mandate := call.answer(Mandate, ANSWER_PATIENCE_S)):
                raise BadInput(f"{first.name} cannot begin the run: {call.last_words}")
            yield mandate

    def _check_survival(self, log: commits.CommitLog | None, workers: int | None = None) -> None:
        """Refuses hosts whose disks could not keep the run. Guests of this very machine make a run on one machine."""
        policy = Policy.of(log.run if log else None).choosing(storage_choices(self._wishes.arguments))
        if self._true_domains and not is_rehearsal():
            domains = None if self._are_guests_here else tuple(self._true_domains)
            refuse_unless_survivable(policy, Exposure(self._wishes.run_dir, True, domains, workers))

    @property
    def _are_guests_here(self) -> bool:
        found = self._survey
        drives = {facts.drives.get(found.run_dir) for facts in found.facts.values() if not facts.domain}
        return len(found.facts) > 1 and bool(self._domains) and drives == {drive_of(found.run_dir)}

    def _checked(self, run: Submission, log: commits.CommitLog | None = None) -> Submission:
        if len(self._survey.facts) < run.fewest_machines:
            refuse(iter(self._survey.silent.items()))
        check_count(run, len(self._hosts))
        self._check_survival(log, run.workers)
        if run.copies > run.workers:
            raise BadInput(f"Only hosts with workers keep copies, and the mesh has {run.workers}. Give fewer --copies.")
        refuse(self._survey.lacks_to_train(run))
        return run

    def _keep(self, run: Submission, mandate: Mandate, signals: Signals) -> Report:
        path = self._note.secret_file if self._note else self._wishes.secret_file
        key = (Secret.read_or_create(path) if path else Secret.generate()).key
        ends: queue.Queue[tuple[Connection, Report]] = queue.Queue()

        reports: list[Report] = []
        moves: dict[Host, str] = {}

        def connect(host: Host) -> Connection:
            arguments = _arguments(run, host, self._coordinators)
            arguments += ["--failure-domain", self._domains[host]] if host in self._domains else []
            variables = dict(self._wishes.variables)
            orders = HostOrders(host.name, key, variables, os.getcwd(), run.warning_s, arguments=arguments)
            if host in self._coordinators:
                orders = replace(orders, code=run.code, mandate=mandate)
            return Connection(host, orders, on_end)

        def on_end(connection: Connection, report: Report) -> None:
            reports.append(report)
            if report.free_address:
                moves[connection.host] = report.free_address
            ends.put((connection, report))

        if len(self._true_domains) == 1:
            say(f"warning: all hosts keep {run.run_dir} in {min(self._true_domains)}. Its loss would take the run.")
        spares = max(len(self._hosts) - run.machines, 0)
        place = "their own disks" if self._true_domains else run.run_dir
        say(f"starting on {len(self._hosts)} hosts, {spares} of them spare, with the commits in {place}.")
        end = None
        while not end:
            self._coordinators |= moves
            self._listening[:] = self._coordinators.values()
            moves.clear()
            with kept(map(connect, self._hosts)) as connections:
                leaders = connections[: len(self._coordinators)]
                while not ((end := verdict([one.report for one in leaders], signals.received)) or moves):
                    with contextlib.suppress(queue.Empty):
                        connection, report = ends.get(timeout=0.1)
                        if not (report.has_ended_well or report.is_diagnosis):
                            say(f"{connection.host.name} {report}, and is started again.")
                if not end:
                    say("another process has a coordinator's port, so the hosts commit, and go on with a free one.")
                deadline = time.monotonic() + SETTLE_S * bool(end and end.has_ended_well)
                while not all(one.report for one in connections) and time.monotonic() < deadline:
                    time.sleep(0.05)
        if self._note and any(report.progress.committed_step for report in reports):
            with contextlib.suppress(OSError):  # A commit follows the copying of all earlier ones to these hosts.
                _with_extent(self._note).write()
        if signals.received and any(one.has_run for one in leaders) and all(one.is_lost for one in leaders):
            raise MeshcutError(
                "The coordinators' hosts are lost, so the last steps may not be saved. `meshcut status` shows the "
                "latest commit. Run the same command to resume from it."
            )
        return conclusion(end, reports)


def _identify(found: Survey, earlier: HostedRun | None) -> str:
    """Returns the id of the run that the hosts, the note and this machine know at the path, or "" if none does."""
    run_dir, holders = found.run_dir, runs_held(found.facts, found.run_dir)
    here = Holding() if found.is_seen_here else holding_of(run_dir)
    if here.has_log:
        raise BadInput(
            f"{run_dir} holds a run on this machine, and the hosts do not see it. "
            "Put it on a file system that they share, or choose another --run-dir."
        )
    if any(held.is_live for held in found.holdings.values()):
        raise in_use(run_dir)
    for run_id in {*here.runs, earlier.run_id if earlier else ""} - {""}:
        holders[run_id].append("this machine")
    if earlier and not earlier.run_id:
        listed = {host.name for host in (*found.hosts, *found.silent)}
        facts, _ = ask_noted([host for host in earlier.hosts if host.name not in listed], [run_dir])
        for run_id, names in runs_held(facts, run_dir).items():
            holders[run_id] += names
    return only_run(run_dir, holders)


def _seen_elsewhere(found: Survey, earlier: HostedRun, run_id: str) -> commits.LogExtent:
    """Returns how far the log has come by the note, and by its hosts that are not listed now. The note may be old."""
    listed, seen = {host.name for host in (*found.hosts, *found.silent)}, earlier.extent
    if earlier.members and (others := [host for host in earlier.hosts if host.name not in listed]):
        for facts in ask_noted(others, [found.run_dir])[0].values():
            if run_id in (held := facts.holdings[found.run_dir]).runs:
                seen |= held.extent
    return seen


def _refuse_unknown_hypervisors(found: Survey) -> None:
    guests = {host.name: facts.boot for host, facts in found.facts.items() if facts.is_virtual}
    if len(set(guests.values())) > 1:
        raise BadInput(
            f"{name_some(list(guests))} are virtual machines, which cannot see whether they keep {found.run_dir} on "
            "one drive. Have each name its hypervisor, as with --failure-domain '$(cat /etc/rack)'. If no two can lose "
            "their disks together, give --failure-domain '$(hostname)'."
        )


def _failure_domains(found: Survey) -> dict[str, list[Host]]:
    """Returns the hosts of each failure domain, by that domain's name in a message."""
    domains: dict[str, list[Host]] = {}
    drives = {host: f"one drive of {hosts[0].name}" for hosts in found.guests for host in hosts}
    for host, facts in found.facts.items():
        name = f"the failure domain {facts.domain}" if facts.domain else drives.get(host, host.name)
        domains.setdefault(name, []).append(host)
    return domains


def _domains_to_declare(found: Survey, domains: Mapping[str, Sequence[Host]], has_domains: bool) -> dict[Host, str]:
    """Returns one failure domain for the hosts of each drive. With only one domain, each host must do for one."""
    if len(domains) == 1:
        return {host: host.name for host in (*found.hosts, *found.silent)}
    return {} if has_domains else {host: f"drive-of-{hosts[0].name}" for hosts in found.guests for host in hosts}


def _with_extent(note: HostedRun) -> HostedRun:
    """Returns the note with how far the log has come, if the hosts' etcd says so."""
    with contextlib.suppress(commits.LogUnavailable, commits.Damaged):
        if note.members:
            return replace(note, extent=note.extent | LocalDisks(note.run_dir, note.etcd).etcd_as_it_is().extent)
    return note


def _with_hosts(note: HostedRun, hosts: Sequence[Host]) -> HostedRun:
    names = {host.name for host in note.hosts}
    return replace(note, hosts=(*note.hosts, *(host for host in hosts if host.name not in names)))


def conclusion(end: Report, reports: Sequence[Report]) -> Report:
    """Returns the command's report, now that all hosts have given theirs. A stop that has lost steps is a failure."""
    results = {json.loads(report.result)["committed_step"] or 0: report.result for report in reports if report.result}
    latest = results[max(results)] if results else ""
    committed = max([0, *results, *(report.progress.committed_step for report in reports)])
    if (signal_number := (end.exit_code or 0) - 128) > 0:
        exit_code_of_stop(signal_number, max(report.progress.step for report in (end, *reports)), committed)
    return Report(end.exit_code, result=end.result or ("" if end.is_diagnosis else latest))


def verdict(coordinators: Sequence[Report | None], received: int | None) -> Report | None:
    """Returns how the command is to end, if it is, from its own signal and the coordinators' reports."""
    reports = [report for report in coordinators if report]
    for report in reports:
        if (report.exit_code == 0 and report.result) or report.exit_code == 128 + signal.SIGINT:
            return report
    if received:
        return Report(128 + received)
    errors = [report for report in reports if report.is_diagnosis and not report.free_address]
    return errors[0] if errors and len(reports) == len(coordinators) else None


def check_count(run: Submission, hosts: int) -> None:
    """Refuses a list that is too short for the run ever to train, or for the spares that were asked for."""
    if hosts < (needed := run.machines + run.spares if run.spares else run.fewest_machines):
        raise BadInput(
            f"The run needs {needed} hosts of {run.workers_per_machine} workers, and --hosts names {hosts}. "
            "Add hosts, or raise --workers-per-machine."
        )


def describe(run: Submission, hosts: Sequence[Host], variables: Mapping[str, str]) -> str:
    """Returns what each host would run. It calls none of them, so their addresses and ports are not known."""
    check_count(run, len(hosts))
    coordinators = {
        host: f"{host.address or host.name}:PORT" for host in hosts[: coordinators_for(run.train_arguments)]
    }
    lines = [
        f"# Each host gets its command, the secret and these variables on standard input: {' '.join(variables) or '-'}",
        "# If the hosts do not share the run directory, the first three also run `meshcut etcd`.",
    ]
    for host in hosts:
        lines += [shlex.join(host.command), f"    meshcut {shlex.join(_arguments(run, host, coordinators))}"]
    return "\n".join(lines)


def _arguments(run: Submission, host: Host, coordinators: Mapping[Host, str]) -> list[str]:
    command = run.roles.command(list(coordinators.values()), coordinators.get(host), host.name)
    return command + (["--failure-domain", run.failure_domain] if run.failure_domain else [])
