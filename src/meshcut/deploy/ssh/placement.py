"""Chooses the hosts that run etcd, and their addresses. Everything here is a function of what the hosts have said.

The disks say who the members are: they are the voters of the best log. A note may be missing, or older than the disks.
A member that is gone is replaced from the failure domain that has the fewest, and one whose address has changed or
whose port is taken moves. `meshcut etcd` then needs two members to be as they were, or all three disks.

A host that was away while etcd was founded anew still has the old cluster's data. That is a stray, and is passed over.
"""

import functools
import random
from collections import Counter
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from meshcut.commits import LogExtent
from meshcut.commits.log.local_copy import era_of
from meshcut.deploy.ssh.holdings import ETCD_PORTS, Holding, MemberDisk
from meshcut.deploy.ssh.hosts import Host
from meshcut.deploy.ssh.remote import Facts
from meshcut.errors import BadInput
from meshcut.rpc import Address

ETCD_MEMBERS = 3

_OTHER_REMEDIES = "If the run has used a lab's etcd, give that --etcd again. For a new run, choose another --run-dir."


class Member(msgspec.Struct, frozen=True):
    """A host that runs a member of etcd."""

    host: Host
    address: str


@dataclass(frozen=True)
class LogSites:
    """The hosts that have answered, as places for one run's commit log."""

    run_dir: str
    facts: Mapping[Host, Facts]
    noted: Sequence[Member] = ()
    """The members of the run's note, which gives names to those that have not answered."""
    is_lone: bool = False
    """Whether etcd has a single member, since the run has only two hosts, or one."""

    seen: LogExtent = LogExtent()
    """How far the log has come by that note. Those of earlier releases do not say."""

    @functools.cached_property
    def disks(self) -> dict[Host, MemberDisk]:
        """The data of the members of the run's present cluster, best first."""
        found = self.all_disks
        clusters = {disk.history: [at for at in found if found[at].history == disk.history] for disk in found.values()}
        standing = {history: self._standing(hosts) for history, hosts in clusters.items() if history}
        present = max(standing, key=standing.__getitem__, default=0)
        if present and self._is_given_up(clusters[present]):
            present = 0
        own = {host: disk for host, disk in found.items() if disk.history in (0, present)}
        return dict(sorted(own.items(), key=lambda each: (bool(each[1].history), each[1].end), reverse=True))

    @property
    def all_disks(self) -> dict[Host, MemberDisk]:
        """The same with the strays."""
        return {host: disk for host, facts in self.facts.items() if (disk := facts.holdings[self.run_dir].member)}

    def _standing(self, hosts: Sequence[Host]) -> tuple[int, bool, int, tuple[int, int]]:
        """Returns how likely the cluster with these disks is to be the present one. Each restoration begins an era."""
        disks = [self.all_disks[host] for host in hosts]
        is_noted = any(disk.address == one.address for disk in disks for one in self.noted)
        lengths = [self.facts[host].holdings[self.run_dir].extent.length for host in hosts]
        return era_of(max(*lengths, self.seen.length * is_noted)), is_noted, len(disks), max(one.end for one in disks)

    def _is_given_up(self, hosts: Sequence[Host]) -> bool:
        era, lengths = (
            self._standing(hosts)[0],
            (one.holdings[self.run_dir].extent.length for one in self.facts.values()),
        )
        is_unknown = self.noted and not {one.host.name for one in self.noted} & {host.name for host in hosts}
        return era < era_of(max(self.seen.length, *lengths)) or bool(is_unknown and not (era or self.seen.length))

    @property
    def is_running(self) -> bool:
        """Whether another command is running most of the members."""
        return sum(disk.is_running for disk in self.disks.values()) > (0 if self.is_lone else ETCD_MEMBERS // 2)

    @property
    def have_log_copies(self) -> bool:
        """Whether any host has a copy of the log, and that log is known to have been in the hosts' own etcd."""
        holdings = [facts.holdings[self.run_dir] for facts in self.facts.values()]
        return bool(self.noted or self.all_disks) and any(held.has_log_copy for held in holdings)

    def choose(self, may_found: bool, adds_hosts: bool) -> tuple[Member, ...]:
        """Returns the members, or raises BadInput if they could not start. Only a submission `adds_hosts`."""
        if self.is_lone:
            return (self._lone_member(may_found),)
        chosen = self._voters()
        if self.is_running and len(chosen) < ETCD_MEMBERS and not adds_hosts:
            return tuple(Member(host, address) for host, address in chosen.items())
        noted = {one.host.name: one.address for one in self.noted}
        former = [host for host in self.facts if host.name in noted] + list(self.disks)
        while len(chosen) < ETCD_MEMBERS:
            others = [host for host in self.facts if host not in chosen and adds_hosts]
            others.sort(key=lambda host: self._domains(chosen)[self._domain(host)])
            if not (host := next((each for each in (*former, *others) if each not in chosen), None)):
                break
            chosen[host] = (host in self.disks and self.disks[host].address) or noted.get(host.name, "")
        port = next((Address.parse(each).port for each in chosen.values() if each), random.choice(ETCD_PORTS))
        members = tuple(Member(host, self._free_address(host, address, port)) for host, address in chosen.items())
        written = {host: disk.address for host, disk in self.disks.items() if host in chosen and disk.address}
        if len(written) == ETCD_MEMBERS and sum(one.address != written[one.host] for one in members) > 1:
            # A member that stayed would start alone, and then not show its disk to the others. So all three move.
            old = {Address.parse(address).port for address in written.values()}
            members = tuple(Member(host, self._free_address(host, "", port, old)) for host in chosen)
        if self.disks or not may_found:
            self._check_has_log(members, may_found)
        if len(members) < ETCD_MEMBERS:
            raise BadInput(
                f"The hosts do not share {self.run_dir}, so three of them are to keep its commit log, and only "
                f"{len(members)} answer. List only hosts that are up, or use a shared directory or a bucket."
            )
        return members

    def spread(self, members: Sequence[Member]) -> tuple[Member, ...] | None:
        """Returns the members with one of them moved to a failure domain that has none, if all are whole."""
        used, voters = self._domains([one.host for one in members]), self._voters()
        crowded = [one for one in members if used[self._domain(one.host)] > 1]
        free = [host for host, facts in self.facts.items() if facts.has_etcd and self._domain(host) not in used]
        written = {host: disk.address for host, disk in self.disks.items()}
        are_whole = all(one.address == voters.get(one.host) == written.get(one.host) for one in members)
        if not (crowded and free and are_whole) or self.is_running:
            return None
        address = self._free_address(free[0], "", Address.parse(crowded[-1].address).port)
        return tuple(Member(free[0], address) if one is crowded[-1] else one for one in members)

    def afresh(self) -> tuple[Member, ...]:
        """Returns the members of a new cluster, on ports at which no member of the lost one would look for them."""
        if any(disk.is_running for disk in self.all_disks.values()):
            raise BadInput(f"Another command is still running what is left of etcd in {self.run_dir}. Stop that first.")
        used = {Address.parse(address).port for address in (*self._addresses(), *(one.address for one in self.noted))}
        used |= {Address.parse(address).port for disk in self.all_disks.values() for address in disk.voters}
        bare = {
            host: replace(facts, holdings={self.run_dir: Holding()}, taken_ports=facts.taken_ports | used)
            for host, facts in self.facts.items()
        }
        return LogSites(self.run_dir, bare, is_lone=self.is_lone).choose(may_found=True, adds_hosts=True)

    def _lone_member(self, may_found: bool) -> Member:
        """Returns the member as it was. With any other disk or address, only the log's copies can go on."""
        if may_found and not self.disks:
            host = next(iter(self.facts))
            return Member(host, self._free_address(host, "", random.choice(ETCD_PORTS)))
        for host, disk in list(self.disks.items())[:1]:
            if disk.voters == (disk.address,) and self._free_address(host, disk.voters[0], 0) == disk.address:
                return Member(host, disk.voters[0])
        advice = "" if self.have_log_copies else f" List those that have {self.run_dir}/etcd. {_OTHER_REMEDIES}"
        raise BadInput(f"Too few of the hosts that keep the run's commit log are at hand.{advice}")

    def _voters(self) -> dict[Host, str]:
        """Returns the hosts of the best log's voters, in the user's order, with the addresses that it has for them."""
        found: dict[Host, str] = {}
        for address in self._addresses():
            hosts = [host for host, disk in self.disks.items() if disk.address == address]
            hosts += [host for host in self.facts if host.name == self._noted_name(address)]
            hosts += [host for host, facts in self.facts.items() if facts.address == Address.parse(address).host]
            if host := next((each for each in hosts if each not in found), None):
                found[host] = address
        return {host: found[host] for host in self.facts if host in found}

    def _addresses(self) -> Sequence[str]:
        by_disks = next((disk.voters for disk in self.disks.values() if disk.voters), None)
        return by_disks or [one.address for one in self.noted]

    def _noted_name(self, address: str) -> str | None:
        return next((one.host.name for one in self.noted if one.address == address), None)

    def _free_address(self, host: Host, earlier: str, usual_port: int, old: Set[int] = frozenset()) -> str:
        facts = self.facts[host]
        if earlier and host in self.disks and self.disks[host].is_running:
            return earlier
        wanted = Address.parse(earlier).port if earlier else usual_port
        ports = (wanted, *(port for port in ETCD_PORTS if port > wanted), *ETCD_PORTS)
        taken = facts.taken_ports | old
        return str(Address(facts.address, next((port for port in ports if port not in taken), wanted)))

    def _check_has_log(self, members: Sequence[Member], may_found: bool) -> None:
        disks, voters = self.disks, self._addresses()
        newcomers = {address for disk in list(disks.values())[:1] for address in disk.never_run}

        def is_as_it_was(member: Member) -> bool:
            if member.address not in voters and len(voters) == ETCD_MEMBERS:
                return False
            if disk := disks.get(member.host):
                return disk.address in (None, member.address)
            return may_found or member.address in newcomers

        written = {disks[one.host].address for one in members if one.host in disks} - {None}
        has_all_disks = len(written) == ETCD_MEMBERS and written >= set(voters)
        if len(members) == ETCD_MEMBERS and (has_all_disks or sum(map(is_as_it_was, members)) > ETCD_MEMBERS // 2):
            return
        hosts = {address: host for host, address in self._voters().items()}

        def describe(address: str) -> str:
            if not (host := hosts.get(address)):
                return f"  {self._noted_name(address) or address}: is not listed, or gives no answer."
            if host not in disks:
                return f"  {host.name}: has no {self.run_dir}/etcd. Check that its disk is mounted."
            is_same = Member(host, address) in members
            return f"  {host.name}: has it{'' if is_same else f', but can no longer listen at {address}'}."

        lines = list(map(describe, voters)) or [f"  None of the hosts has {self.run_dir}/etcd."]
        advice = f"List at least two of them in --hosts, and a third host that is up. {_OTHER_REMEDIES}"
        lines += [] if self.have_log_copies else [advice]
        raise BadInput("\n".join(["Too few of the hosts that keep the run's commit log are at hand:", *lines]))

    def _domain(self, host: Host) -> str:
        return self.facts[host].domain or host.name

    def _domains(self, hosts: Sequence[Host] | Mapping[Host, str]) -> Counter[str]:
        return Counter(map(self._domain, hosts))
