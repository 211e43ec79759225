"""Decides how an etcd member may start, so that one with an old or empty disk can never undo a commit.

Raft assumes that a member never forgets a vote or an entry. A member whose disk was restored from a backup has done so,
and cannot tell. So no member trusts its own disk when it starts:

    the others have a majority   it leaves the cluster, discards its data, and joins as a new member
    there is no majority         it starts only if enough others are further behind (log_comparison.py)

journal/etcd.md explains why etcd's own tools do not suffice for the second case.
"""

import base64
import contextlib
import itertools
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from meshcut.checkpoint.disk import Disk, publish
from meshcut.checkpoint.etcd.certificates import is_ip
from meshcut.checkpoint.etcd.client import EtcdCluster
from meshcut.checkpoint.etcd.log_comparison import ask_log_end, serving_log_end
from meshcut.checkpoint.etcd.wal import NO_LOG, LogEnd, cluster_id, is_unreadable, log_end
from meshcut.checkpoint.etcd_settings import Etcd
from meshcut.checkpoint.failures import LogUnavailable
from meshcut.errors import MeshcutError
from meshcut.rpc import Address

QUOTA_BYTES = 8 << 30
"""The limit on etcd's database, which is enough for over a million commits of 512 ranks."""

_PROBE_KEY = base64.b64encode(b"meshcut-probe").decode()
_NO_DATA = "This member has no data, and waits for the others. To found a cluster, give all of them --new."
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

    def prepare(self, me: Address, data_dir: Path, new: bool, say: Callable[[str], None]) -> list[str]:
        """Waits until the member `me` can safely start, and returns the command that runs it.

        With `new`, a member that has no data may found a cluster. `say` receives messages for the operator.
        """
        others = tuple(self._url(address) for address in self.addresses if address != me)
        if not others:
            return self.command(me, data_dir)
        cluster = EtcdCluster(Etcd.of(others, "", self.tls_dir), retry_for_s=0)
        if is_unreadable(data_dir):
            say(_UNREADABLE)
        while True:
            trusted = not self._rejoin_marker(data_dir).exists()
            end = log_end(data_dir) if trusted else NO_LOG
            is_founder = new and trusted and not (data_dir / "member").exists()
            with serving_log_end(end, _listen_address(me), self.tls_dir):
                for attempt in itertools.count():
                    if _has_majority(cluster):
                        break
                    if is_founder or self._is_ahead_of_a_minority(me, end):
                        return self.command(me, data_dir)
                    if attempt == 0:
                        say(_NO_DATA if end == NO_LOG else _MAYBE_OLD)
                    time.sleep(0.3)
            with contextlib.suppress(LogUnavailable):
                return self._rejoin(cluster, me, data_dir, new, say)

    def mark_for_rejoin(self, data_dir: Path) -> None:
        """Durably notes that this member's identity may be gone, so that it can only start by rejoining."""
        disk = Disk()
        disk.make_directory(data_dir)
        publish(disk, self._rejoin_marker(data_dir), [], replace=True)

    def command(self, me: Address, data_dir: Path, state: str = "new") -> list[str]:
        """Returns etcd's command line for a member, without checking that it is safe to start."""
        program = shutil.which("etcd")
        if program is None:
            raise MeshcutError("etcd is not installed. On Debian, run: apt install etcd-server")
        bind = _listen_address(me)
        flags = {
            "name": _name(me),
            "data-dir": data_dir,
            "listen-client-urls": self._url(bind),
            "advertise-client-urls": self._url(me),
            "listen-peer-urls": self._peer_url(bind),
            "initial-advertise-peer-urls": self._peer_url(me),
            "initial-cluster": ",".join(f"{_name(member)}={self._peer_url(member)}" for member in self.addresses),
            "initial-cluster-state": state,
            "quota-backend-bytes": QUOTA_BYTES,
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

    def _is_ahead_of_a_minority(self, me: Address, end: LogEnd) -> bool:
        """Returns whether enough waiting members are behind this one: one of three, or two of five.

        Members whose logs end alike are ordered by address.
        """
        others = {address: ask_log_end(self._url(address), self.tls_dir) for address in self.addresses if address != me}
        behind = sum(theirs is not None and (theirs, address) < (end, me) for address, theirs in others.items())
        return end != NO_LOG and behind >= (len(self.addresses) - 1) // 2

    def _rejoin(
        self, cluster: EtcdCluster, me: Address, data_dir: Path, new: bool, say: Callable[[str], None]
    ) -> list[str]:
        """Replaces this member by a new one with no data, and returns the command that runs it."""
        reply = cluster.call("/cluster/member/list", {})
        listed, ours = reply.members, cluster_id(data_dir)
        if ours is not None and ours != int(reply.header["cluster_id"]):
            raise MeshcutError(
                f"{data_dir} holds the data of another cluster than the one that the other members have formed, and "
                "may be its only copy. A cluster cannot be grown with --new. To use this data, give the --members that "
                "it had before. To join the others without it, name an empty directory."
            )
        former = next((member for member in listed if self._peer_url(me) in member.peer_urls), None)
        if new and former and not former.client_urls and not self._rejoin_marker(data_dir).exists():
            return self.command(me, data_dir)  # It is a founder that starts late, and has never voted.
        say("The other members have gone on without this one. It rejoins as a new member, and catches up.")
        # Until the others have committed something without it, this disk may hold the only good copy of an entry.
        cluster.call("/kv/put", {"key": _PROBE_KEY})
        self.mark_for_rejoin(data_dir)
        if former:
            cluster.call("/cluster/member/remove", {"ID": former.id})
        shutil.rmtree(data_dir / "member", ignore_errors=True)
        Disk().sync_directory(data_dir)
        for _ in range(20):  # etcd refuses until the others have been connected for five seconds.
            with contextlib.suppress(LogUnavailable):
                cluster.call("/cluster/member/add", {"peerURLs": [self._peer_url(me)]})
                self._rejoin_marker(data_dir).unlink()
                Disk().sync_directory(data_dir)
                return self.command(me, data_dir, "existing")
            time.sleep(0.5)
        raise LogUnavailable("etcd would not add this member.")

    def _rejoin_marker(self, data_dir: Path) -> Path:
        """Returns the file whose existence means that a rejoin has begun and has not finished."""
        return data_dir / "rejoining"

    def _url(self, address: Address) -> str:
        return f"{'https' if self.tls_dir else 'http'}://{address}"

    def _peer_url(self, address: Address) -> str:
        return self._url(address._replace(port=address.port + 1))


def _has_majority(cluster: EtcdCluster) -> bool:
    try:
        cluster.call("/kv/range", {"key": _PROBE_KEY})  # A linearizable read needs a majority.
    except LogUnavailable:
        return False
    return True


def _listen_address(me: Address) -> Address:
    """Returns the address to bind, since etcd accepts only an IP address there."""
    return me if is_ip(me.host) else me._replace(host="127.0.0.1" if me.host == "localhost" else "0.0.0.0")


def _name(address: Address) -> str:
    return f"{address.host}-{address.port}"
