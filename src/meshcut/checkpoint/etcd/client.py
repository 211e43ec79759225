"""Stores the commit log's entries as keys in etcd, through etcd's JSON gateway."""

import base64
import time
from typing import Any
from urllib.parse import quote, urlsplit

import msgspec
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from meshcut.checkpoint.etcd_settings import Etcd
from meshcut.checkpoint.failures import LogUnavailable
from meshcut.checkpoint.log import entries
from meshcut.errors import BadInput

REQUEST_TIMEOUT_S = 2.0
RETRY_FOR_S = 8.0
"""How long a request is retried. It is long enough to give up on a silent member and wait for an election."""
SECOND_OPINION_S = 0.5
"""How long a member has to show an entry that another one lacks. A silent one is asked again only about damage."""

_FAILURES = (Etcd3Exception, OSError, ValueError, msgspec.ValidationError)


class _Stored(msgspec.Struct):
    """A key and its value, as etcd returns them."""

    key: bytes
    value: bytes = b""


class Member(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "client_urls": "clientURLs"}):
    """One member of the cluster, as etcd lists it."""

    id: str
    peer_urls: list[str]
    client_urls: list[str] = []
    """The URLs at which it serves clients. The list is empty until the member has run for the first time."""


class Reply(msgspec.Struct):
    """The fields that we use of any of etcd's replies. etcd leaves out those that are false, zero or empty."""

    header: dict[str, Any]
    succeeded: bool = False
    count: int = 0
    kvs: list[_Stored] = []
    members: list[Member] = []


class EtcdCluster:
    """A client that sends each request to the member that last answered, and to the others if that one fails."""

    def __init__(self, etcd: Etcd, retry_for_s: float = RETRY_FOR_S) -> None:
        self._retry_for_s = retry_for_s
        if not etcd.endpoints:
            raise BadInput("No etcd endpoint was given. Name each member, such as --etcd http://host1:2379,...")
        self._members = [(endpoint, _client(endpoint, etcd)) for endpoint in etcd.endpoints]

    def call(self, path: str, request: dict[str, Any]) -> Reply:
        """Posts a request and returns the reply, or raises LogUnavailable. A retry may carry the request out twice."""
        deadline = time.monotonic() + self._retry_for_s
        while True:
            problems = []
            for _ in self._members:
                endpoint, client = self._members[0]
                try:
                    return msgspec.convert(client.post(client.get_url(path), json=request), Reply, strict=False)
                except _FAILURES as error:
                    problems.append(f"  {endpoint}: {_explain(error)}\n")
                    self._members.append(self._members.pop(0))
            if time.monotonic() > deadline:
                raise LogUnavailable(f"etcd does not answer:\n{''.join(problems)}Most of its members must be up.")
            time.sleep(0.1)


class EtcdLog:
    """An `EntryStore` that keeps entry 17 under the key `meshcut/NAME/log/000000017`.

    All its reads are linearizable, so a member that is cut off or behind never answers one. But etcd does not
    checksum its database, so an entry that one member lacks or has damaged is also looked for on the others.
    """

    def __init__(self, etcd: Etcd) -> None:
        self._cluster = EtcdCluster(etcd)
        self._etcd = etcd
        self._witnesses = self._all_witnesses(SECOND_OPINION_S)
        self._prefix = f"meshcut/{quote(etcd.name, safe='')}/log/"

    def create(self, index: int, data: bytes) -> bool:
        """Creates the entry in a transaction if it is absent, and returns whether it did."""
        key = _text(self._key(index))
        absent = {"key": key, "target": "CREATE", "result": "EQUAL", "create_revision": 0}
        put = {"request_put": {"key": key, "value": _text(data)}}
        return self._cluster.call("/kv/txn", {"compare": [absent], "success": [put]}).succeeded

    def read(self, index: int) -> bytes | None:
        """Returns the entry, or None if it does not exist."""
        found = self._cluster.call("/kv/range", {"key": _text(self._key(index))}).kvs
        data = found[0].value if found else None
        if data is None:
            return self._second_opinion(index, self._witnesses)
        if _is_intact(data, index):
            return data
        return self._second_opinion(index, self._all_witnesses(RETRY_FOR_S)) or data

    def last(self) -> int:
        """Returns the highest index, or -1 if there are no entries."""
        last = self._last_key()
        while self._second_opinion(last + 1, self._witnesses):
            last += 1
        return last

    def _all_witnesses(self, timeout_s: float) -> list[Etcd3Client]:
        endpoints = self._etcd.endpoints if len(self._etcd.endpoints) > 1 else ()
        return [_client(endpoint, self._etcd, timeout_s) for endpoint in endpoints]

    def _second_opinion(self, index: int, witnesses: list[Etcd3Client]) -> bytes | None:
        """Returns an intact copy of the entry from any member's own database, which holds only what was committed.

        It removes from `witnesses` those that are silent.
        """
        request = {"key": _text(self._key(index)), "serializable": True}
        for client in list(witnesses):
            try:
                reply = msgspec.convert(client.post(client.get_url("/kv/range"), json=request), Reply, strict=False)
            except _FAILURES:
                witnesses.remove(client)
                continue
            if reply.kvs and _is_intact(reply.kvs[0].value, index):
                return reply.kvs[0].value
        return None

    def _last_key(self) -> int:
        # Counting uses only etcd's index, whereas asking for the highest key loads and sorts every value.
        count = self._from(0, count_only=True).count
        if not count:
            return -1
        keys = [found.key for found in self._from(count - 1, keys_only=True).kvs]
        return max((int(key[-9:]) for key in keys if key[-9:].isdigit()), default=count - 1)

    def place(self, index: int) -> str:
        """Returns the entry's key, for error messages."""
        return f"etcd's key {self._key(index).decode()}"

    def _key(self, index: int) -> bytes:
        return f"{self._prefix}{index:09}".encode()

    def _from(self, index: int, **options: bool) -> Reply:
        """Queries the range of entries from `index` to the end of the log."""
        after_digits = f"{self._prefix}:".encode()
        return self._cluster.call(
            "/kv/range", {"key": _text(self._key(index)), "range_end": _text(after_digits), **options}
        )


def _is_intact(data: bytes | None, index: int) -> bool:
    try:
        return data is not None and bool(entries.decode(data, index))
    except ValueError:
        return False


def _client(endpoint: str, etcd: Etcd, timeout_s: float = REQUEST_TIMEOUT_S) -> Etcd3Client:
    try:
        url = urlsplit(endpoint if "//" in endpoint else f"{'https' if etcd.ca_file else 'http'}://{endpoint}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError
        port = url.port or 2379
    except ValueError:
        raise BadInput(f"{endpoint!r} is not an etcd endpoint. Write it as http://HOST:PORT or https://...") from None
    client = Etcd3Client(url.hostname, port, url.scheme, etcd.ca_file, etcd.key_file, etcd.cert_file, timeout_s, "/v3/")
    client.session.trust_env = False  # Ignore any web proxy that the environment names.
    return client


def _text(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _explain(error: Exception) -> str:
    return " ".join(str(getattr(error, "detail_text", None) or error or type(error).__name__).split())[:240]
