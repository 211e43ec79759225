"""Asks every host what it has, and says which host lacks what, before anything is started.

Whether the hosts share the run directory is measured: each keeps a file there for a moment, and the others look.
"""

import collections
import contextlib
import importlib.metadata
import os
import re
import socket
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from meshcut.deploy.roles import COORDINATORS, Submission
from meshcut.deploy.ssh.holdings import Holding
from meshcut.deploy.ssh.hosts import ANSWER_PATIENCE_S, Call, Host
from meshcut.deploy.ssh.remote import Facts, Mark, Question
from meshcut.errors import BadInput
from meshcut.runtime.os.addresses import is_loopback
from meshcut.storage.kinds import HOW_TO_REHEARSE, Medium, bucket_url, is_rehearsal
from meshcut.support.units import describe_bytes

CALLS_AT_ONCE = 64
CALLS_TO_BUSY_SERVER = 4
"""By default sshd hangs up on some callers while ten are logging in, and one jump host may stand before all hosts."""

T = TypeVar("T")
Problems = Iterator[tuple[Host, str]]

_HUNG_UP = re.compile("Connection (reset|closed)")


def ask(
    hosts: Sequence[Host], paths: Sequence[str] = (), run_dirs: Sequence[str] = (), domain: str | None = None
) -> tuple[dict[Host, Facts], dict[Host, str]]:
    """Returns the facts of the hosts that answer, and why each of the others does not."""

    def ask_one(host: Host, towards: str | None = None) -> Facts | str:
        with Call(host, Question(tuple(paths), host.address, towards, tuple(run_dirs), domain)) as call:
            if (facts := call.answer(Facts, ANSWER_PATIENCE_S)) and len(facts.holdings) < len(run_dirs):
                return f"has an older Meshcut in {host.python}. Install this machine's version there."
            return facts or _explain(host, call.last_words)

    answers = _call_each(hosts, ask_one)
    addresses = {host: answer.address for host, answer in answers.items() if isinstance(answer, Facts)}
    if elsewhere := next((address for address in addresses.values() if not is_loopback(address)), None):
        # If this machine is one of the hosts, its own name usually leads to loopback.
        answers |= {host: ask_one(host, elsewhere) for host, address in addresses.items() if is_loopback(address)}
    facts = {host: answer for host, answer in answers.items() if isinstance(answer, Facts)}
    return facts, {host: answer for host, answer in answers.items() if isinstance(answer, str)}


def ask_noted(hosts: Sequence[Host], run_dirs: Sequence[str]) -> tuple[dict[Host, Facts], dict[Host, str]]:
    """Asks the hosts of a note. Where the Python that it names is gone or has another Meshcut, this one's is tried."""
    facts, silent = ask(hosts, run_dirs=run_dirs)
    stale = [host for host, why in silent.items() if host.python != sys.executable and host.python in why]
    stale += [host for host, each in facts.items() if host.python != sys.executable and other_release(each)]
    found = {host.name: (host, each) for host, each in facts.items()}
    upgraded, _ = ask([replace(host, python=sys.executable) for host in stale], run_dirs=run_dirs)
    found |= {host.name: (host, each) for host, each in upgraded.items()}
    silent = {host: why for host, why in silent.items() if host.name not in found}
    return dict(found[host.name] for host in hosts if host.name in found), silent


def other_release(facts: Facts) -> str:
    """Returns a host's release of Meshcut if that is not this machine's, or else ""."""
    theirs = facts.versions.get("meshcut", "unknown")
    return "" if theirs == importlib.metadata.version("meshcut") else theirs


def _call_each(hosts: Sequence[Host], call: Callable[[Host], T | str]) -> dict[Host, T | str]:
    """Calls all hosts at once. A call returns its answer, or a text that says why there is none."""
    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        answers = dict(zip(hosts, pool.map(call, hosts), strict=True))
    dropped = [host for host, why in answers.items() if isinstance(why, str) and _HUNG_UP.search(why)]
    with ThreadPoolExecutor(CALLS_TO_BUSY_SERVER) as pool:
        answers.update(zip(dropped, pool.map(call, dropped), strict=True))
    return answers


def runs_held(facts: Mapping[Host, Facts], run_dir: str) -> dict[str, list[str]]:
    """Returns the id of each run that a host has at this path, with the names of those hosts."""
    holders = collections.defaultdict(list)
    for host, each in facts.items():
        for run_id in each.holdings.get(run_dir, Holding()).runs:
            holders[run_id].append(host.name)
    return holders


def only_run(run_dir: str, holders: Mapping[str, Sequence[str]]) -> str:
    """Returns the id of the one run that is held, or "" if none is. It raises BadInput if there are several."""
    if len(holders) > 1:
        lines = "".join(f"\n  {run_id}: {', '.join(names)}" for run_id, names in holders.items())
        raise BadInput(
            f"{run_dir} is not the same run everywhere:{lines}\n"
            "List only one run's hosts, or move the other's directory away. For a new run, choose another --run-dir."
        )
    return next(iter(holders), "")


def _explain(host: Host, last_words: str) -> str:
    if "No module named" in last_words:
        return f"has no Meshcut of this version in {host.python}. Install it there, or give --python."
    if host.python in last_words:
        return f"cannot run {host.python}. Name the hosts' Python with --python."
    return f"gives no answer ({last_words or 'ssh has ended'}). `ssh HOST true` must work with no password."


def refuse(problems: Problems) -> None:
    """Raises BadInput if there are any problems, with one line for each and the hosts that have it."""
    hosts_by_problem = collections.defaultdict(list)
    for host, problem in problems:
        hosts_by_problem[problem].append(host.name)
    if hosts_by_problem:
        lines = [f"  {', '.join(names)}: {problem}" for problem, names in hosts_by_problem.items()]
        raise BadInput("\n".join(["Nothing was started, because of these hosts:", *lines]))


@dataclass(frozen=True)
class Survey:
    """What the hosts have, for one run."""

    run_dir: str
    facts: dict[Host, Facts]
    """The hosts that have answered, in the user's order. The first are the coordinators."""
    silent: dict[Host, str]
    marks: dict[Host, str]
    """The file that each host kept beside the run directory. A bucket has none."""
    is_seen_here: bool
    """Whether this machine reaches the same run directory as the first host."""
    is_own_here: bool
    """Whether it also writes there as the same user, so that the hosts can use what it creates."""

    @staticmethod
    def take(hosts: Sequence[Host], run_dir: str, domain: str | None) -> "Survey":
        """Asks the hosts."""
        if bucket_url(run_dir):
            return Survey(run_dir, *ask(hosts, [os.getcwd()]), {}, True, True)
        with contextlib.ExitStack() as stack:
            calls: dict[Host, Call] = {}

            def mark(host: Host) -> list[str] | str:
                calls[host] = call = stack.enter_context(Call(host, Mark(run_dir)))
                if path := call.answer(str, ANSWER_PATIENCE_S):
                    return [path]
                return [] if call.last_words.startswith("cannot write") else _explain(host, call.last_words)

            answers = _call_each(hosts, mark)
            silent = {host: why for host, why in answers.items() if isinstance(why, str)}
            marks = {host: paths[0] for host, paths in answers.items() if paths and host not in silent}
            awake = [host for host in hosts if host not in silent]
            facts, lost = ask(awake, [os.getcwd(), *marks.values()], [run_dir], domain)
            if not facts:
                refuse(iter((silent | lost).items()))
            if (first := next(iter(facts))) not in marks:
                refuse(iter([(first, f"{calls[first].last_words}. Choose another --run-dir.")]))
            is_own = os.access(marks[first], os.W_OK) and os.stat(marks[first]).st_uid == os.getuid()
            found = Survey(run_dir, facts, silent | lost, marks, os.path.exists(marks[first]), is_own)
            for call in calls.values():
                call.hang_up()
            return found

    @property
    def hosts(self) -> list[Host]:
        """The hosts that have answered."""
        return list(self.facts)

    @property
    def holdings(self) -> dict[Host, Holding]:
        """What each of them has in the run directory."""
        return {host: facts.holdings.get(self.run_dir, Holding()) for host, facts in self.facts.items()}

    @property
    def has_local_disks(self) -> bool:
        """Whether the run directory is another one on each host."""
        return bool(self.marks) and len(self._sharing_with(self.hosts[0])) < len(self.facts)

    @property
    def may_be_local(self) -> bool:
        """Whether nothing shows that the hosts which are silent share the run directory of the one that is not."""
        if not (self.marks and self.silent) or len(self.facts) > 1 or self.holdings[self.hosts[0]].has_log:
            return False
        is_this_machine = self.facts[self.hosts[0]].host_name == socket.gethostname() and not is_rehearsal()
        return is_this_machine or not self.is_seen_here

    @property
    def guests(self) -> list[list[Host]]:
        """The groups of hosts that have directories of their own, on one drive."""
        by_drive = collections.defaultdict(list)
        for host, facts in self.facts.items() if self.has_local_disks and not is_rehearsal() else ():
            by_drive[facts.drives[self.run_dir] or host].append(host)
        return [hosts for hosts in by_drive.values() if len(hosts) > 1]

    def with_domains(self, domains: Mapping[Host, str]) -> dict[Host, Facts]:
        """Returns the facts, with these failure domains for hosts that have declared none."""
        return {host: replace(each, domain=each.domain or domains.get(host, "")) for host, each in self.facts.items()}

    def lacks_to_start(self, members: Sequence[Host], has_domains: bool) -> Problems:
        """Yields what the hosts lack in software, files and disks. `members` are those that are to run etcd."""
        extras = {"obstore": "cloud"} if bucket_url(self.run_dir) else {"etcd3gw": "etcd"} if members else {}
        machines = len({facts.boot for facts in self.facts.values()})
        for position, (host, facts) in enumerate(self.facts.items()):
            for package in ("meshcut", "jax", "jaxlib"):
                if (theirs := facts.versions.get(package)) != (ours := importlib.metadata.version(package)):
                    yield host, f"has {package} {theirs or 'not at all'}, and this machine has {ours}. Install that."
            for package in extras.keys() - facts.versions.keys():
                yield host, f"lacks {package}. Run there: pip install 'meshcut[{extras[package]}]'"
            if host in members and not facts.has_etcd:
                yield host, "lacks etcd, which a run on local disks needs. Install etcd-server, or use a bucket."
            if not facts.port or (is_loopback(facts.address) and machines > 1):
                yield host, f"cannot be reached at {facts.address}. Give its address, as in --hosts HOST=ADDRESS."
            if position < COORDINATORS and os.getcwd() not in facts.paths:
                yield host, f"lacks {os.getcwd()}. Make that directory there, with any data that the job reads from it."
        yield from self._unfit_disks(has_domains) if self.marks else ()

    def lacks_to_train(self, run: Submission) -> Problems:
        """Yields what the hosts lack for the plan."""
        needed_bytes = run.workers_per_machine * run.process_bytes
        for host, facts in self.facts.items():
            if facts.memory_bytes < needed_bytes:
                has, needs = describe_bytes(facts.memory_bytes), describe_bytes(needed_bytes)
                yield host, f"has {has} of memory, and its workers need {needs}. Lower --workers-per-machine."
            if run.uses_gpus and facts.gpus < run.workers_per_machine:
                yield host, f"has {facts.gpus} GPUs for {run.workers_per_machine} workers. Lower --workers-per-machine."

    def _sharing_with(self, host: Host) -> list[Host]:
        return [other for other, facts in self.facts.items() if self.marks.get(host) in facts.paths]

    def _unfit_disks(self, has_domains: bool) -> Problems:
        with_log = [host for host, held in self.holdings.items() if held.has_log and host in self.marks]
        first = max(with_log or self.hosts, key=lambda host: len(self._sharing_with(host)))
        run_dir, sharing, has_log = self.run_dir, self._sharing_with(first), bool(with_log)
        for host, facts in self.facts.items():
            if host not in sharing and (has_log or len(sharing) > 1):
                yield host, f"does not see the {run_dir} that {first.name} has. Mount it, or use a bucket."
            elif is_rehearsal():
                continue
            elif facts.media[run_dir] is Medium.MEMORY:
                yield host, f"has {run_dir} in memory. Name a directory on a disk. For a trial, {HOW_TO_REHEARSE}."
            elif (
                self.has_local_disks and len(sharing) < 2 and facts.media[run_dir] is Medium.UNKNOWN and not has_domains
            ):
                yield host, f"may have {run_dir} on another machine's disk. Say what fails together: --failure-domain."
