"""Decides how an etcd member may start, so that one with an old or empty disk can never undo a commit.

Raft assumes that a member never forgets a vote or an entry. A member whose disk was restored from a backup has done so,
and cannot tell. So no member trusts its own disk when it starts:

    the others have a majority   it moves its data aside, leaves the cluster, and joins as a new member
    there is no majority         it starts only if enough others are further behind (log_comparison.py)
    most members have no log,    every member waits, and the one with the best log rebuilds the cluster, if only a
    or a log has too few voters  minority have lost theirs

While only a minority of disks are old or empty, the best log has every commit, because a member gives its log up only
after the others have committed without it. A member starts from its disk only if a minority stay out behind it and a
majority of its log's voters needs all the rest, which include the best log. A log with fewer voters, as in a backup
from just after a rebuild, could form a majority without the best, so it runs only once every member has shown that it
is the best.

The third case arises when a disk is lost while another member is rejoining, and Raft alone never recovers from it.
journal/etcd.md explains why etcd's own tools do not suffice for the second.
"""

import base64
import contextlib
import itertools
import shutil
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from meshcut.checkpoint.etcd import wal
from meshcut.checkpoint.etcd.certificates import is_ip
from meshcut.checkpoint.etcd.client import EtcdCluster
from meshcut.checkpoint.etcd.data_dir import DataDir
from meshcut.checkpoint.etcd.log_comparison import ask_log_end, serving_log_end
from meshcut.checkpoint.etcd.wal import NO_LOG, LogEnd
from meshcut.checkpoint.etcd_settings import Etcd
from meshcut.checkpoint.failures import LogUnavailable
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address

QUOTA_BYTES = 8 << 30
"""The limit on etcd's database, which is enough for over a million commits of 512 ranks."""
ENTRIES_PER_SNAPSHOT = 1 << 40
"""This is never reached, so each database is built from log entries, which have checksums, and not from a snapshot."""

_PROBE_KEY = base64.b64encode(b"meshcut-probe").decode()
_NO_DATA = "This member has no data, and waits for the others. If none has ever had data, give all of them --new."
_REBUILDS = "Too few members have data to form a majority. This one has every commit, and the others will join it."
_UNREADABLE = (
    "This member's write-ahead log cannot be read, so its disk counts as empty. If every member says so, this etcd "
    "writes a format that Meshcut does not know, and no data has been touched: start etcd itself on all of them."
)
_MAYBE_OLD = (
    "There is no majority, and this member's disk might be old, so it waits for the others. "
    "Start every member that is down; one whose machine is gone, on an empty disk."
)


@dataclass(frozen=True)
class Members:
    """The members of an etcd cluster that `meshcut etcd` runs."""

    addresses: tuple[Address, ...]
    """The address at which each member serves clients. Members talk to each other on the next port up."""
    tls_dir: Path | None = None

    @property
    def endpoints(self) -> tuple[str, ...]:
        """The URLs that clients use."""
        return tuple(map(self._url, self.addresses))

    def client(self, addresses: Iterable[Address]) -> EtcdCluster:
        """Returns a client that tries each of these members once."""
        return EtcdCluster(Etcd.of([self._url(address) for address in addresses], "", self.tls_dir), retry_for_s=0)

    def prepare(
        self, me: Address, data_dir: Path, new: bool, say: Callable[[str], None], has_log: bool = True
    ) -> list[str]:
        """Waits until the member `me` can safely start, and returns the command that runs it.

        With `new`, a member that has no data may found a cluster. `say` receives messages for the operator. Without
        `has_log`, the disk counts as empty.
        """
        data = DataDir(data_dir)
        if len(self.addresses) == 1:
            return self._start_from_disk(me, data)
        cluster = self.client(address for address in self.addresses if address != me)
        if wal.is_unreadable(data_dir) and not data.is_rejoining():
            say(_UNREADABLE)
        if new and data.is_empty() and not has_majority(cluster) and not self._was_founded(me):
            return self.command(me, data_dir)
        while True:
            end = data.log_end()
            if end.exists and not has_log:
                end = NO_LOG
            with serving_log_end(end, listen_address(me), self.tls_dir):
                for attempt in itertools.count():
                    if has_majority(cluster):
                        break
                    if command := self._start_without_a_majority(me, data, end, say):
                        return command
                    if attempt == 0:
                        say(_MAYBE_OLD if end.exists else _NO_DATA)
                    time.sleep(0.3)
            with contextlib.suppress(LogUnavailable):
                return self._rejoin(cluster, me, data, new, say)
            time.sleep(0.3)

    def needs_rebuilding(self, me: Address, data: DataDir) -> bool:
        """Returns whether a running member that has no majority must stop and compare its log with the others'."""
        ends = self._ends_of_others(me)
        if any(map(self._has_too_few_voters, ends.values())):
            return True
        return any(not end.exists for end in ends.values()) and self._too_few_logs({**ends, me: data.log_end()})

    def command(self, me: Address, data_dir: Path, joins: Iterable[Address] = ()) -> list[str]:
        """Returns etcd's command line for a member, without checking that it is safe to start.

        For a member that has just been added, `joins` names all that the cluster then has.
        """
        program = shutil.which("etcd")
        if program is None:
            raise MeshcutError("etcd is not installed. On Debian, run: apt install etcd-server")
        bind, peers = listen_address(me), joins or self.addresses
        flags = {
            "name": _name(me),
            "data-dir": data_dir,
            "listen-client-urls": self._url(bind),
            "advertise-client-urls": self._url(me),
            "listen-peer-urls": self._peer_url(bind),
            "initial-advertise-peer-urls": self._peer_url(me),
            "initial-cluster": ",".join(f"{_name(member)}={self._peer_url(member)}" for member in peers),
            "initial-cluster-state": "existing" if joins else "new",
            "snapshot-count": ENTRIES_PER_SNAPSHOT,
            "quota-backend-bytes": QUOTA_BYTES,
            "strict-reconfig-check": "false",  # It would add no member while another is down.
            "pre-vote": "true",
            "logger": "zap",
            "log-level": "error",
        }
        if self.tls_dir:
            for prefix in ("", "peer-"):
                flags[f"{prefix}client-cert-auth"] = "true"
                flags[f"{prefix}trusted-ca-file"] = self.tls_dir / "ca.pem"
                flags[f"{prefix}cert-file"] = self.tls_dir / "cert.pem"
                flags[f"{prefix}key-file"] = self.tls_dir / "key.pem"
        return [program, *(f"--{flag}={value}" for flag, value in flags.items())]

    def _start_from_disk(self, me: Address, data: DataDir) -> list[str]:
        data.set_database_aside()
        return self.command(me, data.path)

    def _start_without_a_majority(
        self, me: Address, data: DataDir, end: LogEnd, say: Callable[[str], None]
    ) -> list[str] | None:
        """Compares logs with the other waiting members, and returns the command if this one may start from its disk.

        Members whose logs end alike are ordered by address.
        """
        if not end.exists:
            return None
        ends = {**self._ends_of_others(me), me: end}
        behind = sum((theirs, address) < (end, me) for address, theirs in ends.items())
        if not self._too_few_logs(ends) and not any(map(self._has_too_few_voters, ends.values())):
            return self._start_from_disk(me, data) if behind >= self._minority else None
        if behind < len(self.addresses) - 1 or self._too_many_lost(ends):
            return None
        if data.is_rejoining() and not end.voters:
            return None  # Its log does not yet reach the entry that added it.
        if not wal.mark_all_committed(data.path):
            return self._start_from_disk(me, data)  # etcd mends the torn record, and is then stopped again.
        say(_REBUILDS)
        return [*self._start_from_disk(me, data), "--force-new-cluster"]

    def _was_founded(self, me: Address) -> bool:
        """Returns whether a waiting member's log has had a leader. Founders' logs are in term 1 until then."""
        return any(end.term > 1 for end in self._ends_of_others(me).values())

    def _ends_of_others(self, me: Address) -> dict[Address, LogEnd]:
        """Returns where the log of each other waiting member ends."""
        ends = {address: ask_log_end(self._url(address), self.tls_dir) for address in self.addresses if address != me}
        return {address: end for address, end in ends.items() if end is not None}

    def _too_few_logs(self, ends: dict[Address, LogEnd]) -> bool:
        """Returns whether most members have no log, although only a minority have lost one.

        The rest gave theirs up after a commit without them, and have taken part in none since. So the best log that
        is left still has every commit.
        """
        missing = sum(not end.exists for end in ends.values())
        return missing > len(self.addresses) // 2 and not self._too_many_lost(ends)

    def _too_many_lost(self, ends: dict[Address, LogEnd]) -> bool:
        return list(ends.values()).count(NO_LOG) > self._minority

    def _has_too_few_voters(self, end: LogEnd) -> bool:
        """Returns whether this log's voters could form a majority without all the members that start from disk."""
        return end.voters > 0 and end.voters // 2 + 1 < len(self.addresses) - self._minority

    @property
    def _minority(self) -> int:
        """One of three, or two of five."""
        return (len(self.addresses) - 1) // 2

    def _rejoin(
        self, cluster: EtcdCluster, me: Address, data: DataDir, new: bool, say: Callable[[str], None]
    ) -> list[str]:
        """Replaces this member by a new one with no data, and returns the command that runs it.

        It tries each step once. If the others have lost their majority, they need this member to wait with them.
        """
        listed = cluster.call("/cluster/member/list", {})
        if wal.cluster_id(data.path) not in (None, int(listed.header["cluster_id"])):
            raise BadInput(
                f"{data.path} holds the data of another cluster than the one that the other members have formed, and "
                "may be its only copy. A cluster cannot be grown with --new. To use this data, give the --members that "
                "it had before. To join the others without it, name an empty directory."
            )
        former = next((member for member in listed.members if self._peer_url(me) in member.peer_urls), None)
        if new and former and not former.client_urls and not data.is_rejoining():
            return self.command(me, data.path)  # It is a founder that starts late, and has never voted.
        say("The other members have gone on without this one. It rejoins as a new member, and catches up.")
        # Until the others have committed something without it, this disk may hold the only good copy of an entry.
        cluster.call("/kv/put", {"key": _PROBE_KEY})
        data.begin_rejoin()
        if former:
            cluster.call("/cluster/member/remove", {"ID": former.id})
        added = cluster.call("/cluster/member/add", {"peerURLs": [self._peer_url(me)]})
        urls = {url for member in added.members for url in member.peer_urls}
        return self.command(me, data.path, [peer for peer in self.addresses if self._peer_url(peer) in urls])

    def _url(self, address: Address) -> str:
        return f"{'https' if self.tls_dir else 'http'}://{address}"

    def _peer_url(self, address: Address) -> str:
        return self._url(address._replace(port=address.port + 1))


def has_majority(cluster: EtcdCluster) -> bool:
    """Returns whether one of the client's members has caught up with a majority."""
    try:
        cluster.call("/kv/range", {"key": _PROBE_KEY})  # A linearizable read needs a majority.
    except LogUnavailable:
        return False
    return True


def listen_address(me: Address) -> Address:
    """Returns the address to bind, since etcd accepts only an IP address there."""
    return me if is_ip(me.host) else me._replace(host="127.0.0.1" if me.host == "localhost" else "0.0.0.0")


def _name(address: Address) -> str:
    return f"{address.host}-{address.port}"
