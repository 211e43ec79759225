"""Stores the commit log's entries as keys in etcd, through etcd's JSON gateway."""

import base64
import contextlib
import functools
import itertools
import math
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any, cast
from urllib.parse import quote, urlsplit

import msgspec
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception
from urllib3.connection import HTTPSConnection
from urllib3.connectionpool import HTTPSConnectionPool

from meshcut.commits.etcd.certificates import tls_files
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.failures import LogUnavailable
from meshcut.commits.log import entries
from meshcut.errors import BadInput
from meshcut.rpc import Address
from meshcut.rpc.trust import HOW_TO_TRUST, trusts_network
from meshcut.support.contexts import setting

REQUEST_TIMEOUT_S = 2.0
RETRY_FOR_S = 8.0
"""How long a request is retried. It is long enough to give up on a silent member and wait for an election."""
SECOND_OPINION_S = 0.5
"""How long a member has for a second opinion before the next is asked. If too few answer, each gets longer."""
FOUNDING_PATIENCE_S = RETRY_FOR_S
"""How long a new cluster's first write waits for the last member, before it says what it waits for."""

_ALL_RUNS, _AFTER_ALL_RUNS = b"meshcut/", b"meshcut0"
_ALARMS = "/maintenance/alarm"
"""Alone among the replies, this one has no header."""
_FAILURES = (Etcd3Exception, OSError, ValueError, msgspec.ValidationError)
_TLS_REFUSALS = ("CERTIFICATE_VERIFY_FAILED", "ALERT_BAD_CERTIFICATE", "ALERT_UNKNOWN_CA", "WRONG_VERSION_NUMBER")
_USER_REFUSALS = ("CommonName of client", "user name is empty", "etcdserver: permission denied")
_HAS_USERS = (
    "This etcd has users and roles, and its JSON gateway, which Meshcut uses, cannot know a user by a certificate. "
    "Use an etcd without them, such as one that `meshcut etcd` runs, or keep the run in a bucket."
)
_IS_FULL = (
    "etcd's database is full, so commits wait. Exports and forks still work. Restart each member of `meshcut etcd` "
    "with this release, which sets no quota. Give a lab's own etcd a higher --quota-backend-bytes, and then run: "
    "etcdctl alarm disarm"
)
_on_outage: ContextVar[Callable[[LogUnavailable], None] | None] = ContextVar("on_outage", default=None)


class WrongCredentials(LogUnavailable):
    """Most members are up, but they refuse this client, so waiting will not help."""


@contextlib.contextmanager
def outlasting_outages(on_outage: Callable[[LogUnavailable], None]) -> Iterator[None]:
    """Has this thread's requests retried for as long as etcd is away. Each that is overdue calls `on_outage` once."""
    with setting(_on_outage, on_outage):
        yield


class _Stored(msgspec.Struct):
    """A key and its value, as etcd returns them."""

    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class _Blob(msgspec.Struct):
    blob: bytes = b""


class _Streamed(msgspec.Struct):
    """One line of a streamed answer."""

    result: _Blob


class Member(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "client_urls": "clientURLs"}):
    """One member of the cluster, as etcd lists it."""

    id: str
    peer_urls: list[str]
    name: str = ""
    client_urls: list[str] = []
    """The URLs at which it serves clients. The list is empty until the member has run for the first time."""


class Reply(msgspec.Struct):
    """The fields that we use of any of etcd's replies. etcd leaves out those that are false, zero or empty."""

    header: dict[str, Any]
    succeeded: bool = False
    count: int = 0
    kvs: list[_Stored] = []
    members: list[Member] = []
    alarms: list[dict[str, Any]] = []


class EtcdCluster:
    """A client that sends each request to the member that last answered, and to the others if that one fails."""

    def __init__(self, etcd: Etcd, retry_for_s: float = RETRY_FOR_S) -> None:
        self._retry_for_s = retry_for_s
        if not etcd.endpoints:
            raise BadInput("No etcd endpoint was given. Name each member, such as --etcd https://host1:2379,...")
        self._members = [(endpoint, _client(endpoint, etcd)) for endpoint in etcd.endpoints]
        self.quorum = (len(self._members) - 1) // 2 + 1
        """How many members include one with an intact disk, while only a minority are damaged."""

    def call(self, path: str, request: dict[str, Any]) -> Reply:
        """Posts a request and returns the reply, or raises LogUnavailable. A retry may carry the request out twice."""
        return next(self._replies(path, request, 1, itertools.repeat(REQUEST_TIMEOUT_S)))

    def ask_each(self, path: str, request: dict[str, Any], timeout_s: float) -> Iterator[Reply]:
        """Yields the reply of each member that answers in time, and raises LogUnavailable rather than end too soon.

        Until a quorum has answered, the silent members are asked again, with twice the time.
        """
        timeouts = (min(timeout_s * 2**attempt, RETRY_FOR_S) for attempt in itertools.count())
        return self._replies(path, request, self.quorum, timeouts)

    def download(self, path: str) -> Iterator[bytes]:
        """Yields the bytes that the first member streams in answer to an empty request, or raises LogUnavailable."""
        endpoint, client = self._members[0]
        try:
            with client.session.post(client.get_url(path), json={}, stream=True, timeout=RETRY_FOR_S) as response:
                for line in filter(None, response.iter_lines(1 << 16)):
                    yield msgspec.json.decode(line, type=_Streamed).result.blob
        except (*_FAILURES, msgspec.DecodeError) as error:
            raise LogUnavailable(f"{endpoint}: {_explain(error)}") from None

    def _replies(self, path: str, request: dict[str, Any], needed: int, timeouts: Iterable[float]) -> Iterator[Reply]:
        deadline, silent = time.monotonic() + self._retry_for_s, list(self._members)
        for timeout_s in timeouts:
            problems, refusals = [], 0
            for member in list(silent):
                endpoint, client = member
                client.timeout = timeout_s
                try:
                    answer = client.post(client.get_url(path), json=request)
                    reply = msgspec.convert({"header": {}} | answer if path == _ALARMS else answer, Reply, strict=False)
                except _FAILURES as error:
                    problems.append(f"  {endpoint}: {_explain(error)}\n")
                    refusals += any(refusal in _text_of(error) for refusal in _TLS_REFUSALS)
                    self._members = [*(each for each in self._members if each is not member), member]
                    continue
                silent.remove(member)
                yield reply
            if len(self._members) - len(silent) >= needed:
                return
            if time.monotonic() > deadline:
                kind = WrongCredentials if 2 * refusals > len(self._members) else LogUnavailable
                outage = kind(f"etcd does not answer:\n{''.join(problems)}Most of its members must be up.")
                if any("database space exceeded" in problem for problem in problems):
                    outage = LogUnavailable(_IS_FULL)
                if any(refusal in problem for problem in problems for refusal in _USER_REFUSALS):
                    outage = WrongCredentials(_HAS_USERS)
                if (on_outage := _on_outage.get()) is None:
                    raise outage
                on_outage(outage)
                deadline = math.inf
            time.sleep(0.1)


class EtcdLog:
    """An `EntryStore` that keeps entry 17 under the key `meshcut/NAME/log/000000017`.

    All its reads are linearizable, so a member that is cut off or behind never answers one. But etcd does not
    checksum its database, so only a quorum of members can say that an entry is absent or damaged.

    It is `Compactable`. A floor of 68 is the key `meshcut/NAME/floor/000000068`, and the highest such key counts.
    """

    def __init__(self, etcd: Etcd) -> None:
        self._cluster = EtcdCluster(etcd)
        self._endpoints = len(set(etcd.endpoints))
        self._etcd = etcd
        self._prefix, self._floor_prefix = (f"meshcut/{quote(etcd.name, safe='')}/{part}/" for part in ("log", "floor"))

    def create(self, index: int, data: bytes) -> bool:
        """Creates the entry in a transaction if it is absent and not below the floor, and returns whether it did."""
        if index == 0:
            self.await_founding()
        key = _text(self._key(index))
        absent = {"key": key, "target": "CREATE", "result": "EQUAL", "create_revision": 0}
        put = {"request_put": {"key": key, "value": _text(data)}}
        no_higher_floor = absent | _range(self._floor_prefix, index + 1)
        return self._cluster.call("/kv/txn", {"compare": [absent, no_higher_floor], "success": [put]}).succeeded

    def put(self, index: int, data: bytes) -> None:
        """Writes an entry whatever is in its place. Only a log that is being restored from its copies may need that."""
        self._cluster.call("/kv/put", {"key": _text(self._key(index)), "value": _text(data)})

    def floor(self) -> int:
        """Returns the index below which entries may have been deleted. A key's value repeats it, in case of damage."""
        found = self._cluster.call("/kv/range", _range(self._floor_prefix, 0)).kvs
        return max(
            (int(each.value) for each in found if each.value.isdigit() and each.key[-9:] == each.value), default=0
        )

    def scan(self, start: int, stop: int, most: int) -> list[tuple[int, bytes]]:
        """Returns the first entries that one member has in a range, with their indices."""
        found = self._hasty.call("/kv/range", _range(self._prefix, start, stop) | {"limit": most}).kvs
        return [(int(each.key[-9:]), each.value) for each in found if each.key[-9:].isdigit()]

    def compact(self, floor: int, unneeded: Sequence[int]) -> None:
        """Raises the floor and deletes these entries, in one transaction.

        etcd keeps deleted values until its own history is compacted. That affects all its clients, so a lab's own etcd
        is left to do it by its own rules.
        """
        digits = f"{floor:09}".encode()
        put = {"request_put": {"key": _text(self._floor_prefix.encode() + digits), "value": _text(digits)}}
        ranges = [_range(self._floor_prefix, 0, floor), *({"key": _text(self._key(index))} for index in unneeded)]
        done = self._hasty.call("/kv/txn", {"success": [put, *({"request_delete_range": each} for each in ranges)]})
        if any(map(_is_run_by_meshcut, self._hasty.call("/cluster/member/list", {}).members)):
            self._hasty.call("/kv/compaction", {"revision": done.header.get("revision")})

    @functools.cached_property
    def _hasty(self) -> EtcdCluster:
        """A client that tries each member once, for work that can be done another time."""
        return EtcdCluster(self._etcd, retry_for_s=0)

    def await_founding(self) -> None:
        """Returns once every member of `meshcut etcd` has run, or raises LogUnavailable.

        A member that has never run is as empty as one that has lost its disk, and the two would found a second cluster.
        So the first run waits for all members.
        """
        deadline = time.monotonic() + FOUNDING_PATIENCE_S
        while not holds_runs(self._cluster):
            members = self._cluster.call("/cluster/member/list", {}).members
            started = [member.client_urls[0] for member in members if member.client_urls]
            if len(started) >= max(len(members), self._endpoints) or not any(map(_is_run_by_meshcut, members)):
                return
            if time.monotonic() > deadline:
                raise LogUnavailable(
                    f"Only these of etcd's members have ever run: {', '.join(started)}. Start the "
                    "rest with `meshcut etcd`. Until each has run once, one lost disk could lose every commit."
                )
            time.sleep(0.1)

    def read(self, index: int) -> bytes | None:
        """Returns the entry, or None if it does not exist."""
        found = self._cluster.call("/kv/range", {"key": _text(self._key(index))}).kvs
        if found and entries.is_intact(found[0].value, index):
            return found[0].value
        return self._second_opinion(index, seems_damaged=bool(found))

    def last(self) -> int:
        """Returns the highest index, or -1 if there are no entries."""
        floor = self.floor()
        last = max(self._last_key(floor), floor or -1)  # The entry at a floor has existed, even if it is lost.
        while entries.is_intact(self._second_opinion(last + 1) or b"", last + 1):
            last += 1
        return last

    def _second_opinion(self, index: int, seems_damaged: bool = False) -> bytes | None:
        """Returns an intact copy of the entry from any member, or else what most of those that answered have.

        A quorum can say that it is absent, but before it is called damaged every member gets time to answer.
        """
        timeout_s = RETRY_FOR_S if seems_damaged else SECOND_OPINION_S
        replies = self._cluster.ask_each("/kv/range", {"key": _text(self._key(index))}, timeout_s)
        absences, damaged = 0, []
        for reply in replies:
            if not reply.kvs:
                absences += 1
            elif entries.is_intact(reply.kvs[0].value, index):
                return reply.kvs[0].value
            else:
                damaged.append(reply.kvs[0].value)
            if absences >= max(self._cluster.quorum, 2):
                break
        return damaged[0] if len(damaged) > absences else None

    def _last_key(self, floor: int) -> int:
        # Counting uses only etcd's index, whereas asking for the highest key loads and sorts every value.
        count = floor + self._from(floor, count_only=True).count
        if not count:
            return -1
        keys = [found.key[-9:] for found in self._from(count - 1, keys_only=True).kvs]
        indices = {int(key) for key in keys if key.isdigit()}
        if indices == {count - 1}:
            return count - 1
        # The log has a gap, or this member has a key with a flipped bit, which may even have been another run's.
        candidates = sorted(indices | {count - 1, max(count - 2, 0)}, reverse=True)
        return next((index for index in candidates if self.read(index) is not None), count - 1)

    def place(self, index: int) -> str:
        """Returns the entry's key, for error messages."""
        return f"etcd's key {self._key(index).decode()}"

    def _key(self, index: int) -> bytes:
        return f"{self._prefix}{index:09}".encode()

    def _from(self, index: int, **options: bool) -> Reply:
        """Queries the range of entries from `index` to the end of the log."""
        return self._cluster.call("/kv/range", _range(self._prefix, index) | options)


def holds_runs(cluster: EtcdCluster) -> bool:
    """Returns whether any run has an entry in the cluster, or raises LogUnavailable."""
    runs = {"key": _text(_ALL_RUNS), "range_end": _text(_AFTER_ALL_RUNS), "count_only": True}
    return bool(cluster.call("/kv/range", runs).count)


def clear_quota_alarms(cluster: EtcdCluster) -> None:
    """Lets a cluster take writes again that was once full. etcd remembers that, even after its quota is gone."""
    for alarm in cluster.call(_ALARMS, {"action": "GET"}).alarms:
        if alarm.get("alarm") == "NOSPACE":
            cluster.call(_ALARMS, alarm | {"action": "DEACTIVATE"})


def refuse_if_open(etcd: Etcd) -> None:
    """Raises BadInput if a member answers a client that has no certificate, as one without --client-cert-auth does."""
    for endpoint in () if trusts_network() else etcd.endpoints:
        stranger = _client(endpoint, etcd)
        stranger.session.cert, stranger.timeout = None, REQUEST_TIMEOUT_S
        try:
            stranger.post(stranger.get_url("/maintenance/status"), json={})
        except _FAILURES:
            continue
        raise BadInput(
            f"The etcd at {endpoint} asks for no client certificate, so anyone who reaches it can rewrite the commit "
            f"log. Start it with --client-cert-auth or, to use it as it is, {HOW_TO_TRUST}."
        )


def member_name(address: Address) -> str:
    """Returns the name that `meshcut etcd` gives to the member at this address."""
    return f"{address.host}-{address.port}"


def _is_run_by_meshcut(member: Member) -> bool:
    urls = map(urlsplit, member.client_urls)
    return any(member.name.lower() == member_name(Address(url.hostname or "", url.port or 0)) for url in urls)


def _client(endpoint: str, etcd: Etcd) -> Etcd3Client:
    """Returns a client of one member. Every connection is made here, so this is where an open etcd is refused."""
    try:
        files = tls_files(etcd)
        url = urlsplit(endpoint if "//" in endpoint else f"{'https' if files.ca else 'http'}://{endpoint}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError
        port = url.port or 2379
    except ValueError:
        raise BadInput(f"{endpoint!r} is not an etcd endpoint. Write it as https://HOST:PORT") from None
    if not (url.scheme == "https" and files.ca and files.cert and files.key) and not trusts_network():
        raise BadInput(
            f"The etcd at {endpoint} would be used without TLS and a client certificate. If it allows that, anyone who "
            "reaches it can rewrite the commit log. Name it by https://, and give its secret file or its directory of "
            f"certificates as --etcd-tls. To resume or export a run whose etcd has no TLS, {HOW_TO_TRUST}."
        )
    client = Etcd3Client(url.hostname, port, url.scheme, files.ca, files.key, files.cert, api_path="/v3/")
    client.session.trust_env = False  # Ignore any web proxy that the environment names.
    if files.priority_token:
        pools = cast(Any, client.session.adapters["https://"]).poolmanager
        pools.pool_classes_by_scheme = pools.pool_classes_by_scheme | {
            "https": functools.partial(_PoolWithToken, token=files.priority_token)
        }
    return client


class _ContextWithToken(ssl.SSLContext):
    """Offers the priority token after the ALPN protocols that urllib3 sets for each connection."""

    _token: str

    @classmethod
    def offering(cls, token: str) -> ssl.SSLContext:
        context = cls(ssl.PROTOCOL_TLS_CLIENT)
        context._token = token
        return context

    def set_alpn_protocols(self, protocols: Iterable[str]) -> None:
        super().set_alpn_protocols([*protocols, self._token])


class _ConnectionWithToken(HTTPSConnection):
    """Has a context of its own, since urllib3 changes it on connecting, and OpenSSL lets only one thread do that."""

    def __init__(self, *arguments: Any, token: str, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.ssl_context = _ContextWithToken.offering(token)


class _PoolWithToken(HTTPSConnectionPool):
    ConnectionCls = _ConnectionWithToken


def _range(prefix: str, start: int, stop: int | None = None) -> dict[str, Any]:
    """Returns the fields that name the numbered keys from `start` up to `stop`, or to the last."""
    end = ":" if stop is None else f"{stop:09}"  # A colon sorts after every digit.
    return {"key": _text(f"{prefix}{start:09}".encode()), "range_end": _text(f"{prefix}{end}".encode())}


def _text(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _text_of(error: Exception) -> str:
    return " ".join(str(getattr(error, "detail_text", None) or error or type(error).__name__).split())


def _explain(error: Exception) -> str:
    text = _text_of(error)
    if "CERTIFICATE_VERIFY_FAILED" in text:
        return "its certificate is not trusted. Give its secret as --etcd-tls, and its address as in its --members."
    return text[:240]
