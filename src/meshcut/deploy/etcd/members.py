"""Decides how an etcd member may start, so that one with an old or empty disk can never undo a commit.

Raft assumes that a member never forgets a vote or an entry. A member whose disk was restored from a backup has done so,
and cannot tell. So no member trusts its own disk when it starts:

    the others have a majority   it moves its data aside, leaves the cluster, and joins as a new member
    there is no majority         it starts only if enough others are further behind (log_comparison.py)
    most members have no log,    every member waits, and the one with the best log rebuilds the cluster, if only a
    a log has too few voters,    minority have lost theirs
    or there are two histories

While only a minority of disks are old or empty, the best log has every commit, because a member gives its log up only
after the others have committed without it. A member starts from its disk only if a minority stay out behind it and a
majority of its log's voters needs all the rest, which include the best log. A log with fewer voters, as in a backup
from just after a rebuild, could form a majority without the best, so it runs only once every member has shown that it
is the best.

A member that rejoins has left the cluster for a moment. Two of five would leave three voters, and commits on only two
disks, so in a cluster of more than three they take turns (turns.py).

The third case arises when a disk is lost while another member is rejoining, and Raft alone never recovers from it.
Two histories arise when empty members found a cluster while one that has runs is away. Theirs takes no run until that
one has joined, so it has nothing to lose: its members stop, and their logs count as given up. If both have runs, as
when a disk returns from an earlier cluster at the same addresses, none starts until the minority disown theirs. A log
with no run counts as given up beside one that has committed runs, since it may be such a disk too, and holds no commit.
journal/etcd.md explains why etcd's own tools do not suffice for the second.
"""

import base64
import contextlib
import errno
import functools
import re
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from pathlib import Path

from meshcut.commits.etcd.certificates import TlsFiles, tls_files
from meshcut.commits.etcd.client import REQUEST_TIMEOUT_S, EtcdCluster, holds_runs, member_name
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.failures import LogUnavailable
from meshcut.deploy.etcd import turns, wal
from meshcut.deploy.etcd.data_dir import DataDir
from meshcut.deploy.etcd.log_comparison import approve, ask_log_end, ask_origin, greet_founder, serving_log_end
from meshcut.deploy.etcd.moving import Origin, first_to_move, is_moving
from meshcut.deploy.etcd.wal import GIVEN_UP, NO_LOG, LogEnd
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address
from meshcut.rpc.address import is_ip
from meshcut.rpc.trust import HOW_TO_TRUST

QUOTA_BYTES = -1
"""There is no limit on etcd's database but its disk. At a quota, etcd would refuse every later commit."""
ENTRIES_PER_SNAPSHOT = 5000
"""etcd holds up to this many entries in memory, and 5,000 more for members that lag (see snapshots.py)."""

_PROBE_KEY = base64.b64encode(b"meshcut-probe").decode()
_NO_DATA = (
    "This member has no data, and waits for the others. All need the same secret. "
    "If none has ever had data, start all of them with --new."
)
_REBUILDS = "Too few members have data to form a majority. This one has every commit, and the others will join it."
_MOVES = "The cluster has moved to new addresses. This member has every commit, and the others will join it."
_LEFT_OUT = (
    "The others have founded a new cluster, which lacks this member's runs. This member keeps its log, and they will "
    "stop and join it once every member is up."
)
_DIFFERENT_RUNS = (
    "The members' disks hold the runs of different clusters that were founded at these addresses. Those that most "
    "members have count, once every member is up. If there are none, move the unwanted directories away."
)
_OUTNUMBERED = (
    "This directory holds the runs of another cluster than most members have, so it counts as empty. Its data is kept."
)
_UNREADABLE = (
    "This member's write-ahead log cannot be read, so its disk counts as empty. If every member says so, this etcd "
    "writes a format that Meshcut does not know, and no data has been touched: start etcd itself on all of them."
)
_NOT_ITS_OWN = (
    "This directory holds the data of the member at {writer}, and not that of {me}, so it counts as empty. If the "
    "directories or the addresses are mixed up, stop this member, and give the --members and --me that it had before. "
    "If the whole cluster has moved, start every member on its own disk."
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
    credentials: Path | None = None
    """The cluster's secret file, or a directory with ca.pem, cert.pem and key.pem. Without them there is no TLS."""

    @property
    def endpoints(self) -> tuple[str, ...]:
        """The URLs that clients use."""
        return tuple(map(self._url, self.addresses))

    def client(self, addresses: Iterable[Address]) -> EtcdCluster:
        """Returns a client that tries each of these members once."""
        return EtcdCluster(Etcd.of(map(self._url, addresses), "", self.credentials), retry_for_s=0)

    def prepare(
        self, me: Address, data_dir: Path, new: bool, say: Callable[[str], None], has_log: bool = True
    ) -> list[str]:
        """Waits until the member `me` can safely start, and returns the command that runs it.

        With `new`, a member that has no data may found a cluster with a majority that are like it. `say` receives
        messages for the operator. Without `has_log`, the disk counts as empty.
        """
        data = DataDir(data_dir)
        if len(self.addresses) == 1:
            return self._start_from_disk(me, data)
        cluster = self.client(address for address in self.addresses if address != me)
        if wal.is_unreadable(data_dir) and not data.is_rejoining():
            say(_UNREADABLE)
        self.check_data(data_dir)
        writer = wal.writer_url(data_dir)
        origin = Origin(writer, data.log_end()) if writer and has_log else None
        if writer not in (None, self._peer_url(me)):
            has_log = False
            say(_NOT_ITS_OWN.format(writer=writer, me=self._peer_url(me)))
        say = functools.cache(say)  # Each thing is said once, however long this member waits.
        founders = {member_name(me)} if new and data.is_empty() else None
        may_have_data: set[Address] = set()
        was_empty = data.is_empty()
        while True:
            end = self.log_end(data)
            if end.exists and not has_log:
                end = NO_LOG
            with serving_log_end(end, listen_address(me), self.tls, founders, origin) as approvers:
                while True:
                    if was_empty and not data.is_empty() and not data.is_rejoining():
                        raise OSError(errno.ESTALE, "a disk has been mounted there", str(data_dir))
                    if has_majority(cluster):
                        with contextlib.suppress(LogUnavailable):
                            if not (end.has_runs and self._was_founded_without(me, cluster)):
                                break
                            say(_LEFT_OUT)
                    elif founders and self._may_found(me, founders, may_have_data):
                        return self.command(me, data_dir)
                    elif origin and self._moves_first(me, origin):
                        return self._rebuild(me, data, say, _MOVES)
                    elif self._is_outnumbered(me, end):
                        say(_OUTNUMBERED)
                        has_log = False
                        break
                    elif command := self._start_without_a_majority(me, data, end, say, approvers):
                        return command
                    else:
                        say(_MAYBE_OLD if end.exists else _NO_DATA)
                    time.sleep(0.3)
            founders = origin = None  # There is a cluster already.
            with contextlib.suppress(LogUnavailable):
                if command := self._rejoin(cluster, me, data, say, writer):
                    return command
            time.sleep(0.3)

    def log_end(self, data: DataDir) -> LogEnd:
        """Returns what a member with this data tells the others about its log."""
        end = data.log_end()
        if end.has_runs or not end.voters:
            return end
        return end._replace(is_founding=end.voters < len(self.addresses) or bool(wal.never_run(data.path)))

    def check_data(self, data_dir: Path) -> None:
        """Refuses data that was written with TLS if these members have none, and the reverse.

        The log holds each member's URL, so members that were started in the other way would never find each other.
        """
        writer = wal.writer_url(data_dir)
        if len(self.addresses) == 1 or writer is None or writer.startswith("https:") == bool(self.credentials):
            return
        if self.credentials:
            raise BadInput(
                f"{data_dir} holds a member of an etcd without TLS, which lets anyone who reaches it rewrite the log. "
                f"To run it as before, name no secret or certificates, and {HOW_TO_TRUST}, here and for its runs. "
                "For a cluster with TLS, name new directories."
            )
        raise BadInput(f"{data_dir} holds a member of an etcd with TLS. Give the --secret-file or --tls that it had.")

    def finish_rejoining(self, me: Address) -> None:
        """Lets the next member rejoin, now that this one has caught up. It may raise LogUnavailable.

        After a rebuild, it first makes voters of those that are still out, as soon as the rest are a majority of all.
        """
        cluster = self.client([me])
        if is_moving(listed := cluster.call("/cluster/member/list", {}).members, self._peer_urls):
            cluster.call("/cluster/member/update", {"ID": listed[0].id, "peerURLs": [self._peer_url(me)]})
        if not self._takes_turns or not (turn := turns.held_by(cluster, member_name(me))):
            return
        if len(listed) > len(self.addresses) // 2:
            for url in self._peer_urls - {url for each in listed for url in each.peer_urls}:
                cluster.call("/cluster/member/add", {"peerURLs": [url]})
        turns.end(cluster, turn)

    def needs_rebuilding(self, me: Address, data: DataDir) -> bool:
        """Returns whether a running member that has no majority must stop and compare its log with the others'.

        If it need not, it approves of the logs of those that wait.
        """
        others = self._excuse_newcomers(self._ends_of_others(me), data)
        if not others:
            return False
        ends = {**others, me: self.log_end(data)}
        if any(map(self._has_too_few_voters, others.values())):
            return True
        if _are_two_histories(ends.values()) or _have_different_runs(ends.values()):
            return True
        ends = _give_up_logs_without_runs(ends)
        if self._too_few_logs(ends):
            return True
        self._approve(me, ends)
        return False

    def hears_of_runs(self, me: Address) -> bool:
        """Returns whether another member is waiting with a log that has runs."""
        return any(end.has_runs for end in self._ends_of_others(me).values())

    def command(self, me: Address, data_dir: Path, joins: Iterable[Address] = ()) -> list[str]:
        """Returns etcd's command line for a member, without checking that it is safe to start.

        For a member that has just been added, `joins` names all that the cluster then has.
        """
        program = shutil.which("etcd")
        if program is None:
            raise MeshcutError("etcd is not installed. On Debian, run: apt install etcd-server")
        bind, peers = listen_address(me), joins or self.addresses
        flags = {
            "name": member_name(me),
            "data-dir": data_dir.absolute(),
            "listen-client-urls": self._url(bind),
            "advertise-client-urls": self._url(me),
            "listen-peer-urls": self._peer_url(bind),
            "initial-advertise-peer-urls": self._peer_url(me),
            "initial-cluster": ",".join(f"{member_name(member)}={self._peer_url(member)}" for member in peers),
            "initial-cluster-state": "existing" if joins else "new",
            "snapshot-count": ENTRIES_PER_SNAPSHOT,
            "max-wals": 2,
            "quota-backend-bytes": QUOTA_BYTES,
            "strict-reconfig-check": "false",  # It would add no member while another is down.
            "pre-vote": "true",
            "logger": "zap",
            "log-level": "error",
        }
        if self.credentials:
            stage = "experimental-" * (_version_of(program) < (3, 6))
            flags[f"{stage}peer-skip-client-san-verification"] = "true"  # A peer may call from another address.
            for prefix in ("", "peer-"):
                flags[f"{prefix}client-cert-auth"] = "true"
                flags[f"{prefix}trusted-ca-file"] = self.tls.ca
                flags[f"{prefix}cert-file"] = self.tls.cert
                flags[f"{prefix}key-file"] = self.tls.key
        return [str(Path(program).absolute()), *(f"--{flag}={value}" for flag, value in flags.items())]

    def _start_from_disk(self, me: Address, data: DataDir) -> list[str]:
        data.set_database_aside()
        return self.command(me, data.path)

    def _start_without_a_majority(
        self, me: Address, data: DataDir, end: LogEnd, say: Callable[[str], None], approvers: Collection[str] = ()
    ) -> list[str] | None:
        """Compares logs with the other waiting members, and returns the command if this one may start from its disk.

        Members whose logs end alike are ordered by address.
        """
        if not end.exists:
            return None
        ends = {**self._excuse_newcomers(self._ends_of_others(me), data), me: end}
        if _have_different_runs(ends.values()):
            say(_DIFFERENT_RUNS)
            return None
        if are_two := _are_two_histories(ends.values()):
            ends = {address: GIVEN_UP if theirs.is_founding else theirs for address, theirs in ends.items()}
        must_rebuild = are_two or any(map(self._has_too_few_voters, ends.values()))
        ends = _give_up_logs_without_runs(ends)
        behind = [theirs for address, theirs in ends.items() if (theirs, address) < (ends[me], me)]
        if not (must_rebuild or self._too_few_logs(ends)):
            # If this disk were an earlier cluster's, these would be bad too, which is more than a minority in all.
            witnesses = sum(theirs == NO_LOG or 0 != theirs.history == end.history for theirs in behind)
            if end.lacks_runs:  # A running member with runs would stop for this log, and must then find it waiting.
                witnesses = 0
            has_heard_all = all(address in ends or member_name(address) in approvers for address in self.addresses)
            if (len(behind) if has_heard_all else witnesses) < self._minority:
                return None
            self._approve(me, ends)
            return self._start_from_disk(me, data)
        if len(behind) < len(self.addresses) - 1 or self._too_many_lost(ends):
            return None
        if data.is_rejoining() and not end.voters:
            return None  # Its log does not yet reach the entry that added it.
        return self._rebuild(me, data, say, _REBUILDS)

    def _moves_first(self, me: Address, origin: Origin) -> bool:
        if origin.writer in self._peer_urls and origin.end.voters > 1:
            return False
        origins = {at: origin if at == me else ask_origin(self.client([at])) for at in self.addresses}
        return first_to_move(origins, self._peer_urls) == me

    def _rebuild(self, me: Address, data: DataDir, say: Callable[[str], None], news: str) -> list[str]:
        if not wal.mark_all_committed(data.path):
            return self._start_from_disk(me, data)  # etcd mends the torn record, and is then stopped again.
        say(news)
        return [*self._start_from_disk(me, data), "--force-new-cluster"]

    def _approve(self, me: Address, ends: dict[Address, LogEnd]) -> None:
        """Tells each waiting member whose log counts that it may start beside this one."""
        for address, end in ends.items():
            if address != me and end.exists:
                approve(self.client([address]), member_name(me))

    def _may_found(self, me: Address, founders: set[str], may_have_data: set[Address]) -> bool:
        """Greets the others, and returns whether most members are founders and none has been found that may have data.

        A member that has lost its disk is among a majority of founders only if another has never been started. The
        rest may then be running without a majority, or be paused. So one that has been found listening stays in
        `may_have_data` until it shows otherwise, even if it falls silent, as it does between stopping etcd and waiting.
        """
        others = [address for address in self.addresses if address != me]
        may_have_data.update(filter(_is_listening, others))
        ends = self._ends_of_others(me)
        for address in others:
            if address in ends and ends[address].term > 1:  # Founders' logs are in term 1.
                may_have_data.add(address)
            elif address in ends or member_name(address) in founders:
                may_have_data.discard(address)
        if may_have_data:
            return False
        for address in others:
            if greet_founder(self.client([address]), member_name(me)):
                founders.add(member_name(address))
        return sum(member_name(address) in founders for address in self.addresses) > len(self.addresses) // 2

    def _is_outnumbered(self, me: Address, end: LogEnd) -> bool:
        """Returns whether most members are waiting with the runs of one cluster, and this log has another's."""
        if not end.history:
            return False
        others = Counter(each.history for each in self._ends_of_others(me).values())
        return any(others[history] > len(self.addresses) // 2 for history in others.keys() - {0, end.history})

    def _was_founded_without(self, me: Address, cluster: EtcdCluster) -> bool:
        """Returns whether a cluster has no runs, and this member has never run in it. It may raise LogUnavailable."""
        if holds_runs(cluster):
            return False
        listed = cluster.call("/cluster/member/list", {}).members
        return not any(member.client_urls and self._peer_url(me) in member.peer_urls for member in listed)

    def _ends_of_others(self, me: Address) -> dict[Address, LogEnd]:
        """Returns where the log of each other waiting member ends."""
        ends = {address: ask_log_end(self.client([address])) for address in self.addresses if address != me}
        return {address: end for address, end in ends.items() if end is not None}

    def _excuse_newcomers(self, ends: dict[Address, LogEnd], data: DataDir) -> dict[Address, LogEnd]:
        """Counts a member that has never run, by this log, as one that gave its log up. No commit has relied on it."""
        if not self._too_many_lost(ends):
            return ends
        never_run = wal.never_run(data.path)
        return {at: GIVEN_UP if end == NO_LOG and self._peer_url(at) in never_run else end for at, end in ends.items()}

    def _too_few_logs(self, ends: dict[Address, LogEnd]) -> bool:
        """Returns whether too few members have a log for a majority, although only a minority have lost one.

        The rest gave theirs up after a commit without them, and have taken part in none since. So the best log that
        is left still has every commit.
        """
        missing = sum(not end.exists for end in ends.values())
        return missing > self._minority and not self._too_many_lost(ends)

    def _too_many_lost(self, ends: dict[Address, LogEnd]) -> bool:
        return list(ends.values()).count(NO_LOG) > self._minority

    def _has_too_few_voters(self, end: LogEnd) -> bool:
        """Returns whether this log's voters could form a majority without all the members that start from disk."""
        return end.voters > 0 and end.voters // 2 + 1 < len(self.addresses) - self._minority

    @property
    def _minority(self) -> int:
        """One of three, or two of five."""
        return (len(self.addresses) - 1) // 2

    @property
    def _takes_turns(self) -> bool:
        """Whether a second member could leave while one is out. Of three, the last two need each other to commit."""
        return len(self.addresses) > 3

    @property
    def tls(self) -> TlsFiles:
        """The files with which a member proves itself, and checks others."""
        return tls_files(Etcd.of((), "", self.credentials), [address.host for address in self.addresses])

    def _rejoin(
        self, cluster: EtcdCluster, me: Address, data: DataDir, say: Callable[[str], None], writer: str | None = None
    ) -> list[str] | None:
        """Replaces this member by a new one with no data. Returns the command that runs it, or None if it must wait.

        It tries each step once. If the others have lost their majority, they need this member to wait with them.
        """
        listed = cluster.call("/cluster/member/list", {})
        if wal.cluster_id(data.path) not in (None, int(listed.header["cluster_id"])):
            raise BadInput(
                f"{data.path} holds the data of another cluster than the one that the other members have formed, and "
                "may be its only copy. A cluster cannot be grown with --new. To use this data, give the --members that "
                "it had before. To join the others without it, name an empty directory."
            )
        if is_moving(listed.members, self._peer_urls):
            return None
        if self._takes_turns and (holder := turns.take(cluster, member_name(me))) != member_name(me):
            say(f"Members rejoin one at a time, and this one waits for {holder}. Start that one if it is down.")
            return None
        former = next((member for member in listed.members if self._peer_url(me) in member.peer_urls), None)
        unlisted = [member for member in listed.members if self._peer_urls.isdisjoint(member.peer_urls)]
        if not former and len(unlisted) == 1:  # This member is the replacement, at a new address, for a lost machine.
            former, address = unlisted[0], Address.parse(unlisted[0].peer_urls[0].partition("://")[2])
            if writer not in former.peer_urls and _is_listening(address):  # If its data is here, a stranger listens.
                say(f"The member on {address.host} is not among --members, but is running. Stop it to replace it.")
                return None
        say("The other members have gone on without this one. It rejoins as a new member, and catches up.")
        # Until the others have committed something without it, this disk may hold the only good copy of an entry.
        cluster.call("/kv/put", {"key": _PROBE_KEY})
        data.begin_rejoin()
        if former:
            cluster.call("/cluster/member/remove", {"ID": former.id})
        added = cluster.call("/cluster/member/add", {"peerURLs": [self._peer_url(me)]})
        urls = {url for member in added.members for url in member.peer_urls}
        return self.command(me, data.path, [peer for peer in self.addresses if self._peer_url(peer) in urls])

    @property
    def _peer_urls(self) -> set[str]:
        return set(map(self._peer_url, self.addresses))

    def _url(self, address: Address) -> str:
        return f"{'https' if self.credentials else 'http'}://{address}"

    def _peer_url(self, address: Address) -> str:
        return self._url(address._replace(port=address.port + 1))


@functools.cache
def _version_of(program: str) -> tuple[int, ...]:
    said = subprocess.run([program, "--version"], capture_output=True, errors="replace").stdout
    return tuple(map(int, found.groups())) if (found := re.search(r"(\d+)\.(\d+)", said)) else ()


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


def _are_two_histories(ends: Collection[LogEnd]) -> bool:
    """Returns whether some of these logs may be of a second founding. Raft must then never see both kinds."""
    return any(end.has_runs for end in ends) and any(end.is_founding for end in ends)


def _have_different_runs(ends: Iterable[LogEnd]) -> bool:
    """Returns whether these logs have the runs of several clusters, so that their ends cannot be compared."""
    return len({end.history for end in ends} - {0}) > 1


def _give_up_logs_without_runs(ends: dict[Address, LogEnd]) -> dict[Address, LogEnd]:
    """Counts each log that has no committed run as given up, if another has one."""
    if not any(end.history for end in ends.values()):
        return ends
    return {address: GIVEN_UP if end.lacks_runs else end for address, end in ends.items()}


def _is_listening(address: Address) -> bool:
    try:
        socket.create_connection(address, REQUEST_TIMEOUT_S).close()
    except OSError:
        return False
    return True
