"""Counts failure domains, and chooses which machines keep copies for which. Everything here is a pure function.

A failure domain is whatever its agents declare to fail together. Two copies of a shard count as two only if they are in
distinct domains and in distinct directories. With two copies, racks a and b, and a machine that has no domain:

    machine    a1     a2     b1     b2     x
    partners   b1     b2     a1     a2     a1, b1
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from meshcut.commits import Machine, Placement
from meshcut.commits.replication.sites import DIRECTORY_ID_FILE, ON_DRIVE, VIRTUAL
from meshcut.storage.kinds import HOW_TO_REHEARSE

MOST_NAMED = 4


class Site(NamedTuple):
    """Where an agent keeps its shards, by its own account."""

    machine: str
    domain: str
    """Its failure domain, or "" if it has none. A host's name is followed by `ON_DRIVE` and its drive's."""
    directory: str
    """The identifier of its run directory, or "" if that is not known."""


def counted_domains(sites: Sequence[Site], copies: int) -> list[str]:
    """Returns the domain for which each site's copies count, or "" if they do not.

    Agents that share a directory all count for one of their domains. A single copy is safe from no loss, and so may be
    anywhere.
    """
    sites = _joined_by_drives(sites)
    claims = sorted(((site.domain, site.directory) for site in sites if site.domain and site.directory), reverse=True)
    by_directory = {directory: domain for domain, directory in claims}
    return [by_directory.get(site.directory, site.domain) or (site.machine if copies == 1 else "") for site in sites]


def _joined_by_drives(sites: Sequence[Site]) -> list[Site]:
    """Gives hosts that share a drive, or may, one domain, which has the first of their names."""
    if not any(ON_DRIVE in site.domain for site in sites):
        return list(sites)
    parts = [site.domain.partition(ON_DRIVE) for site in sites]
    if _guests(sites):
        parts = [(host, mark, VIRTUAL if drive.startswith(VIRTUAL) else drive) for host, mark, drive in parts]
    joined_to: dict[str, str] = {}
    first_on: dict[str, str] = {}

    def root(host: str) -> str:
        while host in joined_to:
            host = joined_to[host]
        return host

    for host, _, drive in sorted(parts):
        if drive and len(pair := {root(host), root(first_on.setdefault(drive, host))}) == 2:
            joined_to[max(pair)] = min(pair)
    return [site._replace(domain=root(host)) for site, (host, _, _) in zip(sites, parts, strict=True)]


def _guests(sites: Sequence[Site]) -> list[str]:
    """Returns the machines that have declared no domain and are virtual, if they are not all one virtual machine."""
    drives = {site.machine: site.domain.partition(ON_DRIVE)[2] for site in sites}
    kernels = {name: drive.partition(":")[0] for name, drive in drives.items() if drive.startswith(VIRTUAL)}
    return list(kernels) if len(set(kernels.values())) > 1 else []


def count(domains: Iterable[str]) -> int:
    """Returns how many distinct domains these are."""
    return len(set(domains) - {""})


def explain_lack(sites: Sequence[Site], copies: int) -> str:
    """Returns why these sites are too few for the copies, and what to do about it."""
    sites = sorted(sites)
    found = sorted(set(counted_domains(sites, copies)) - {""})
    text = f"each shard needs a copy in {copies} failure domains, and the agents are in {len(found)}"
    text += f" ({name_some(found)})" if found else ""
    if homeless := [site.machine for site in sites if not site.domain]:
        return (
            f"{text}: the run directory of {name_some(homeless)} is not on a local disk, and counts only if its "
            "agent is given a --failure-domain. On a shared file system, give --copies 1"
        )
    directory, users = max(_tally(site.directory for site in sites), key=lambda each: each[1], default=("", 0))
    if users > 1:
        twins = [site.machine for site in sites if site.directory == directory]
        return (
            f"{text}: {twins[0]} and {twins[1]} use one directory. Give each agent a --run-dir on its own disk. On a "
            f"shared file system, give --copies 1. If the disks are clones, delete {DIRECTORY_ID_FILE} there on each"
        )
    if guests := _guests(sites):
        return (
            f"{text}: {name_some(guests)} are virtual machines, which cannot see whether they share a drive. Give each "
            "agent a --failure-domain: its hypervisor's name, or its own if no two can lose their disks together"
        )
    drive, users = max(_tally(site.domain.partition(ON_DRIVE)[2] for site in sites), key=itemgetter(1), default=("", 0))
    if users > 1:
        text += f": {name_some([site.machine for site in sites if site.domain.endswith(drive)])} use one drive"
    if len(sites) < copies:
        return text
    return (
        f"{text}. For a trial on one host, {HOW_TO_REHEARSE}, for every agent. "
        "Agents that do not fail together can each be given a --failure-domain. A run that need not survive the loss "
        "of one can be given --survive 0 --copies 1"
    )


def choose_partners(machines: Sequence[Machine], copies: int, previous: Placement | None = None) -> Placement:
    """Returns a placement in which each machine's shards go to the least loaded machines of other domains.

    Of those it takes the next in the ring. If the same groups of ranks had partners before, they keep them where they
    can, so that replacing one machine does not make all the others fetch new copies.
    """
    partners: list[list[int]] = [[] for _ in machines]
    covered = [{machine.domain, ""} for machine in machines]
    load = [0] * len(machines)

    def add(index: int, partner: int) -> None:
        if machines[partner].domain not in covered[index] and count(covered[index]) < copies:
            partners[index].append(partner)
            covered[index].add(machines[partner].domain)
            load[partner] += 1

    if previous and [set(one.ranks) for one in previous.machines] == [set(one.ranks) for one in machines]:
        for index, machine in enumerate(previous.machines):
            for partner in machine.partners:
                add(index, partner)
    for _ in range(copies):
        for index in (each for each in range(len(machines)) if count(covered[each]) < copies):
            ring = chain(range(index + 1, len(machines)), range(index))
            others = (other for other in ring if machines[other].domain not in covered[index])
            if (best := _least_loaded(others, load)) is not None:
                add(index, best)
    paired = (replace(machine, partners=tuple(chosen)) for machine, chosen in zip(machines, partners, strict=True))
    return Placement(tuple(paired), copies)


def _least_loaded(candidates: Iterable[int], load: Sequence[int]) -> int | None:
    """Returns the first candidate with the lowest load. It looks no further than one that no machine undercuts."""
    best, floor = None, min(load)
    for candidate in candidates:
        if best is None or load[candidate] < load[best]:
            best = candidate
        if load[best] == floor:
            break
    return best


def _tally(names: Iterable[str]) -> Iterable[tuple[str, int]]:
    return Counter(filter(None, names)).items()


def name_some(names: Sequence[str]) -> str:
    """Lists the first few names, and counts the others."""
    more = len(names) - MOST_NAMED
    return ", ".join(names[:MOST_NAMED]) + (f" and {more} more" if more > 0 else "")
