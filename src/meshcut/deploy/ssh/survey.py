"""Asks every host what it has, and says which host lacks what, before anything is started.

Whether the hosts share the run directory is measured: the first keeps a file there for a moment, and the others look.
"""

import collections
import contextlib
import importlib.metadata
import os
import re
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from meshcut.deploy.roles import COORDINATORS, Submission
from meshcut.deploy.ssh.hosts import Call, Host
from meshcut.deploy.ssh.remote import Facts, Mark, Question, checksum_of
from meshcut.errors import BadInput
from meshcut.runtime.os.addresses import is_loopback
from meshcut.storage import HOW_TO_REHEARSE, Medium, bucket_url, is_rehearsal
from meshcut.units import describe_bytes

CALLS_AT_ONCE = 64
CALLS_TO_BUSY_SERVER = 4
"""By default sshd hangs up on some callers while ten are logging in, and one jump host may stand before all hosts."""
ETCD_MEMBERS = 3

Problems = Iterator[tuple[Host, str]]

_HUNG_UP = re.compile("Connection (reset|closed)")


def ask(hosts: Sequence[Host], paths: Sequence[str] = ()) -> tuple[dict[Host, Facts], dict[Host, str]]:
    """Returns the facts of the hosts that answer, and why each of the others does not."""

    def ask_one(host: Host, towards: str | None = None) -> Facts | str:
        with Call(host, Question(tuple(paths), host.address, towards)) as call:
            return call.answer(Facts) or _explain(host, call.last_words)

    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        answers = dict(zip(hosts, pool.map(ask_one, hosts), strict=True))
    dropped = [host for host, why in answers.items() if isinstance(why, str) and _HUNG_UP.search(why)]
    with ThreadPoolExecutor(CALLS_TO_BUSY_SERVER) as pool:
        answers.update(zip(dropped, pool.map(ask_one, dropped), strict=True))
    addresses = {host: answer.address for host, answer in answers.items() if isinstance(answer, Facts)}
    if elsewhere := next((address for address in addresses.values() if not is_loopback(address)), None):
        # If this machine is one of the hosts, its own name usually leads to loopback.
        answers |= {host: ask_one(host, elsewhere) for host, address in addresses.items() if is_loopback(address)}
    facts = {host: answer for host, answer in answers.items() if isinstance(answer, Facts)}
    return facts, {host: answer for host, answer in answers.items() if isinstance(answer, str)}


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
    mark: str | None
    """The file that the first host kept beside the run directory. A bucket has none."""
    is_seen_here: bool
    """Whether this machine reaches the same run directory as the first host."""
    is_own_here: bool
    """Whether it also writes there as the same user, so that the hosts can use what it creates."""

    @staticmethod
    def take(hosts: Sequence[Host], run_dir: str, files: Sequence[str]) -> "Survey":
        """Asks the hosts. `files` are those of this machine that the coordinators need too."""
        with contextlib.ExitStack() as stack:
            mark = None
            for host in () if bucket_url(run_dir) else hosts[:ETCD_MEMBERS]:
                if mark := (call := stack.enter_context(Call(host, Mark(run_dir)))).answer(str):
                    break
                if call.last_words.startswith("cannot write"):
                    refuse(iter([(host, f"{call.last_words}. Choose another --run-dir.")]))
            places = [mark, run_dir, os.path.join(run_dir, "log")] if mark else []
            facts, silent = ask(hosts, [os.getcwd(), *files, *places])
            if not (mark or bucket_url(run_dir)):
                refuse(iter((silent or {hosts[0]: "has only just begun to answer. Try again."}).items()))
            is_own = mark is None or (os.access(mark, os.W_OK) and os.stat(mark).st_uid == os.getuid())
            return Survey(run_dir, facts, silent, mark, mark is None or os.path.exists(mark), is_own)

    @property
    def hosts(self) -> list[Host]:
        """The hosts that have answered."""
        return list(self.facts)

    @property
    def has_local_disks(self) -> bool:
        """Whether the run directory is another one on each host."""
        return bool(self.mark) and not all(self.mark in facts.paths for facts in self.facts.values())

    def lacks_to_start(self, files: Sequence[str], members: Sequence[Host], has_domains: bool) -> Problems:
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
            if position < COORDINATORS:
                yield from ((host, problem) for problem in _missing_files(facts, files))
        yield from self._unfit_disks(has_domains) if self.mark else ()

    def lacks_to_train(self, run: Submission) -> Problems:
        """Yields what the hosts lack for the plan. Only planning has shown which modules the job imports."""
        if modules := run.sources[1:]:
            coordinators, silent = ask(self.hosts[:COORDINATORS], [os.getcwd(), *modules])
            yield from silent.items()
            for host, facts in coordinators.items():
                yield from ((host, problem) for problem in _missing_files(facts, modules))
        needed_bytes = run.workers_per_machine * run.process_bytes
        for host, facts in self.facts.items():
            if facts.memory_bytes < needed_bytes:
                has, needs = describe_bytes(facts.memory_bytes), describe_bytes(needed_bytes)
                yield host, f"has {has} of memory, and its workers need {needs}. Lower --workers-per-machine."
            if run.uses_gpus and facts.gpus < run.workers_per_machine:
                yield host, f"has {facts.gpus} GPUs for {run.workers_per_machine} workers. Lower --workers-per-machine."

    def _unfit_disks(self, has_domains: bool) -> Problems:
        first, run_dir = self.hosts[0], self.run_dir
        sharing = [host for host, facts in self.facts.items() if self.mark in facts.paths]
        has_log = any(os.path.join(run_dir, "log") in facts.paths for facts in self.facts.values())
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


def _missing_files(facts: Facts, files: Sequence[str]) -> Iterator[str]:
    for path in (os.getcwd(), *files):
        if path not in facts.paths:
            yield f"lacks {path}. Copy the job's folder to the same path there."
            return
        if path in files and facts.paths[path] != checksum_of(path):
            yield f"has another version of {path}. Copy this one there."
