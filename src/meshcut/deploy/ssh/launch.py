"""The sequence of `meshcut submit --hosts`: survey the hosts, plan, start etcd if need be, and see the run to its end.

The command stays in the foreground, with one `ssh` for each host. It only starts processes and starts them again:
faults, spares and a smaller mesh are the leader's business, so no number of lost hosts ends it. It ends when

- a coordinator has finished the run;
- every coordinator has ended, and one of them with an error, which another start would meet again; or
- it gets Ctrl-C or SIGTERM, or a coordinator gets Ctrl-C. The hosts then commit and leave.
"""

import contextlib
import json
import os
import queue
import shlex
import signal
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from meshcut import checkpoint
from meshcut.deploy.roles import COORDINATORS, Report, Submission, flag_value, make_run_directory, say
from meshcut.deploy.ssh.connection import Connection, kept
from meshcut.deploy.ssh.hosts import Host
from meshcut.deploy.ssh.remote import Orders
from meshcut.deploy.ssh.services import HostedRun, choose_members
from meshcut.deploy.ssh.survey import Survey, refuse
from meshcut.deploy.variables import SETTINGS
from meshcut.errors import BadInput
from meshcut.rpc import Address, Secret
from meshcut.runtime.os.processes import allow_many_files
from meshcut.runtime.os.supervisor import Interrupted, Signals
from meshcut.storage import bucket_url

SETTLE_S = 10.0
"""Once the run is finished, the other hosts get this long to hear of it and exit by themselves."""

Plan = Callable[[Sequence[str], Sequence[str]], Submission]
"""Plans the run with these further arguments of `meshcut train`. The second are for the trial alone, and replace the
first there."""


class Launch:
    """One run on a list of hosts. Making it surveys them, and refuses those that could not start."""

    def __init__(
        self,
        hosts: Sequence[Host],
        run_dir: str,
        arguments: Sequence[str],
        variables: Mapping[str, str],
        secret_file: Path | None,
        has_domains: bool,
        grace_s: float,
    ) -> None:
        allow_many_files()
        self._variables, self._secret_file, self._grace_s = dict(variables), secret_file, grace_s
        files = [os.path.abspath(word) for word in arguments if word.endswith(".py") and os.path.isfile(word)]
        self._survey = found = Survey.take(hosts, run_dir, files)
        may_shrink = flag_value(arguments, "--min-workers") is not None
        if not (may_shrink and found.facts):
            refuse(iter(found.silent.items()))
        self._hosts = (*found.hosts, *found.silent)
        leaders = list(found.facts.items())[:COORDINATORS]
        self._coordinators = {host: str(Address(facts.address, facts.port)) for host, facts in leaders}

        self._earlier, self._note = HostedRun.find(run_dir), None
        earlier_members = self._earlier.members if self._earlier else ()
        has_labs_etcd = flag_value(arguments, "--etcd") is not None
        runs_etcd = bool(found.has_local_disks or earlier_members) and not has_labs_etcd
        refuse(found.lacks_to_start(files, (), has_domains))
        members = choose_members(found, earlier_members) if runs_etcd else ()
        refuse(found.lacks_to_start(files, [member.host for member in members], has_domains))
        if members or not (found.is_seen_here or has_labs_etcd):
            path = secret_file or (self._earlier.secret_file if self._earlier else Path(run_dir, "secret"))
            settings = {name: value for name, value in variables.items() if name.startswith(SETTINGS)}
            self._note = HostedRun(run_dir, self._hosts, os.path.abspath(path), settings, members)

    def run(self, plan: Plan) -> Report:
        """Runs it to its end, and returns the report with which the command is to end."""
        signals = Signals()
        with contextlib.suppress(Interrupted), signals.caught(), self._prepared(plan) as run:
            signals.deferred = True
            return self._keep(run, signals)
        return Report(128 + (signals.received or 0))

    @contextlib.contextmanager
    def _prepared(self, plan: Plan) -> Iterator[Submission]:
        """Plans the run and has etcd running. A new run is planned first, so that a refusal leaves nothing behind."""
        if (note := self._note) is None:
            planned = self._checked(plan((), ()))
            with _only_submission(str(planned.run_dir)) if self._survey.is_own_here else contextlib.nullcontext():
                yield planned
            return
        run = None
        if not (self._earlier and self._earlier.members):
            with tempfile.TemporaryDirectory() as scratch:
                run = self._checked(plan(note.etcd_flags, ["--run-dir", scratch, "--rehearsal"]))
        with _only_submission(note.run_dir):
            Secret.read_or_create(note.secret_file)
            note.write()
            with note.running_etcd(self._grace_s, list(self._coordinators.values())):
                yield run or self._checked(plan(note.etcd_flags, [*note.etcd_flags, "--secret-file", note.secret_file]))

    def _checked(self, run: Submission) -> Submission:
        if len(self._survey.facts) < run.fewest_machines:
            refuse(iter(self._survey.silent.items()))
        check_count(run, len(self._hosts))
        refuse(self._survey.lacks_to_train(run))
        return run

    def _keep(self, run: Submission, signals: Signals) -> Report:
        path = self._note.secret_file if self._note else self._secret_file
        key = (Secret.read_or_create(path) if path else Secret.generate()).key
        ends: queue.SimpleQueue[tuple[Connection, Report]] = queue.SimpleQueue()
        sources = {file: Path(file).read_bytes() for file in run.sources}

        def connect(host: Host) -> Connection:
            arguments = _arguments(run, host, self._coordinators)
            texts = sources if host in self._coordinators else {}
            orders = Orders(host.name, arguments, key, self._variables, os.getcwd(), run.warning_s, sources=texts)
            return Connection(host, orders, lambda *end: ends.put(end))

        spares = max(len(self._hosts) - run.machines, 0)
        place = "their own disks" if self._survey.has_local_disks else run.run_dir
        say(f"starting on {len(self._hosts)} hosts, {spares} of them spare, with the commits in {place}.")
        with kept(map(connect, self._hosts)) as connections:
            leaders = connections[: len(self._coordinators)]
            while not (end := verdict([one.report for one in leaders], signals.received)):
                with contextlib.suppress(queue.Empty):
                    connection, report = ends.get(timeout=0.1)
                    if not (report.has_ended_well or report.is_diagnosis):
                        say(f"{connection.host.name} {report}, and is started again.")
            deadline = time.monotonic() + SETTLE_S * end.has_ended_well
            while not all(one.report for one in connections) and time.monotonic() < deadline:
                time.sleep(0.05)
        results = [one.report.result for one in leaders if one.report and one.report.result]
        latest = max(results, key=lambda result: json.loads(result)["committed_step"] or 0, default="")
        return Report(end.exit_code, result=end.result or ("" if end.is_diagnosis else latest))


def _only_submission(run_dir: str) -> contextlib.AbstractContextManager[None]:
    """Keeps a second submission out. The coordinators' own locks cannot, since those are shared and taken late."""
    if not bucket_url(run_dir):
        make_run_directory(run_dir)
    return checkpoint.storage_of(f"{run_dir}/submit").lock(shared=False)


def verdict(coordinators: Sequence[Report | None], received: int | None) -> Report | None:
    """Returns how the command is to end, if it is, from its own signal and the coordinators' reports."""
    reports = [report for report in coordinators if report]
    for report in reports:
        if (report.exit_code == 0 and report.result) or report.exit_code == 128 + signal.SIGINT:
            return report
    if received:
        return Report(128 + received)
    errors = [report for report in reports if report.is_diagnosis]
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
    coordinators = {host: f"{host.address or host.name}:PORT" for host in hosts[:COORDINATORS]}
    lines = [
        f"# Each host gets its command, the secret and these variables on standard input: {' '.join(variables) or '-'}",
        "# If the hosts do not share the run directory, the first three also run `meshcut etcd`.",
    ]
    for host in hosts:
        lines += [shlex.join(host.command), f"    meshcut {shlex.join(_arguments(run, host, coordinators))}"]
    return "\n".join(lines)


def _arguments(run: Submission, host: Host, coordinators: Mapping[Host, str]) -> list[str]:
    command = run.roles.command(list(coordinators.values()), coordinators.get(host))
    return [*command, "--machine", host.name, *(["--failure-domain", run.failure_domain] if run.failure_domain else [])]
