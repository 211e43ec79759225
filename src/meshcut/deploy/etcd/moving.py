"""Lets a cluster move, when all its disks have been attached to machines with new addresses.

A Raft log names its voters by address, so such members would never find each other. Instead the one with the best log
starts a cluster of itself alone, and takes its new address there. The others then join it as after any rebuild.

That needs every voter's disk, each once. While only a minority of those are old, the best of them has every commit.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from meshcut.commits.etcd.client import Member
from meshcut.deploy.etcd.wal import LogEnd
from meshcut.rpc import Address


class Origin(NamedTuple):
    """What a waiting member's disk holds, even if that does not count as the member's own."""

    writer: str
    """The peer URL of the member that wrote it."""
    end: LogEnd


def first_to_move(origins: Mapping[Address, Origin | None], peer_urls: Collection[str]) -> Address | None:
    """Returns the member that is to start, if these are the disks of one whole cluster that has moved."""
    disks = {address: origin for address, origin in origins.items() if origin and origin.end.exists}
    writers, ends = {disk.writer for disk in disks.values()}, [disk.end for disk in disks.values()]
    is_whole = len(writers) == len(peer_urls) and all(end.voters <= len(peer_urls) for end in ends)
    has_moved = len(writers - set(peer_urls)) > len(peer_urls) // 2
    histories = {end.history for end in ends}
    if not (is_whole and has_moved) or len(histories - {0}) > 1:
        return None
    with_runs = (address for address, disk in disks.items() if disk.end.history == max(histories))
    return max(with_runs, key=lambda address: (disks[address].end, address))


def is_moving(listed: Sequence[Member], peer_urls: Collection[str]) -> bool:
    """Returns whether a cluster is that first member, which has yet to take its new address."""
    return len(listed) == 1 and len(peer_urls) > 1 and not set(listed[0].peer_urls) & set(peer_urls)
