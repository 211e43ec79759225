"""Reads what one machine's run directory holds. It changes nothing there, and the run may be training."""

import contextlib
import errno
import importlib.util
import os
import socket
import time
from pathlib import Path

import msgspec

from meshcut import commits
from meshcut.commits.log import local_copy
from meshcut.rpc import Address
from meshcut.rpc.address import is_ip

ETCD_PORTS = range(12000, 20000, 2)
"""Each member also uses the next port up."""


class MemberDisk(msgspec.Struct, frozen=True):
    """The data of a member of etcd. Its addresses are those for clients."""

    address: str | None
    """The member that wrote it, or None if it has given its log up in order to rejoin."""
    voters: tuple[str, ...]
    """All members, by this log."""
    never_run: tuple[str, ...]
    end: tuple[int, int]
    """The term and the index of its last entry."""
    history: int
    """A number that the members of one cluster share, or 0 if it is not known to have committed a run."""
    has_runs: bool
    is_running: bool


class Holding(msgspec.Struct, frozen=True):
    """What is in a run directory."""

    runs: tuple[str, ...] = ()
    """The ids of the runs that have claimed it."""
    has_log: bool = False
    """Whether the commit log is in the directory itself."""
    is_live: bool = False
    member: MemberDisk | None = None
    has_log_copy: bool = False
    """Whether it has a copy of a commit log that is kept in etcd."""
    extent: commits.LogExtent = commits.LogExtent()
    """How far the log has come, by the notes beside its shards."""


def holding_of(run_dir: str) -> Holding:
    """Reads a directory. One that cannot be read holds nothing, like a lost disk."""
    runs, has_log, member, storage = set[str](), False, None, commits.storage_of(run_dir)
    with contextlib.suppress(OSError):
        runs, has_log = storage.shards().ownership.labels(), bool(commits.Disk().names(Path(run_dir, "log")))
    with contextlib.suppress(OSError):
        member = _member_disk(Path(run_dir, "etcd"))
    has_copy, extent = os.path.exists(Path(run_dir, local_copy.FILE_NAME)), storage.shards().log_extent()
    return Holding(tuple(sorted(runs)), has_log, bool(storage.is_live()), member, has_copy, extent)


def set_member_aside(run_dir: str) -> None:
    """Renames the data of a member whose cluster is lost, so that the host can found another. It may raise OSError."""
    if (path := Path(run_dir, "etcd")).exists():
        path.rename(path.with_name(f"etcd-lost-{time.time_ns()}"))
        commits.Disk().sync_directory(path.parent)


def _member_disk(path: Path) -> MemberDisk | None:
    if not (path.is_dir() and importlib.util.find_spec("etcd3gw")):
        return None
    from meshcut.deploy.etcd import wal  # These need an extra.
    from meshcut.deploy.etcd.data_dir import DataDir

    if (data := DataDir(path)).is_empty():
        return None
    end, writer = data.log_end(), wal.writer_url(path)
    return MemberDisk(
        address=_for_clients(writer) if writer else None,
        voters=tuple(sorted(map(_for_clients, wal.voter_urls(path)))),
        never_run=tuple(map(_for_clients, wal.never_run(path))),
        end=(end.term, end.position),
        history=end.history,
        has_runs=end.has_runs,
        is_running=data.is_in_use(),
    )


def _for_clients(peer_url: str) -> str:
    peer = Address.parse(peer_url.partition("://")[2])
    return str(peer._replace(port=peer.port - 1))


def taken_etcd_ports(host: str) -> frozenset[int]:
    """Returns those of `ETCD_PORTS` on which a member could not listen at this address."""
    family, bound = socket.AF_INET6 if ":" in host else socket.AF_INET, host if is_ip(host) else ""

    def is_taken(port: int) -> bool:
        with socket.socket(family) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind((bound, port))
            except OSError as error:
                return error.errno == errno.EADDRINUSE
        return False

    return frozenset(port for port in ETCD_PORTS if is_taken(port) or is_taken(port + 1))
