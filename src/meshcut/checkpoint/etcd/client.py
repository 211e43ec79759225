"""Log entries as keys in etcd, for machines that share no file system."""

import base64
import time
from typing import Any
from urllib.parse import quote, urlsplit

import msgspec
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from meshcut.checkpoint.etcd_settings import Etcd
from meshcut.checkpoint.failures import LogUnavailable
from meshcut.errors import BadInput

REQUEST_TIMEOUT_S = 2.0
RETRY_FOR_S = 8.0
"""Long enough to pass over a silent member and sit through an election."""


class _Stored(msgspec.Struct):
    key: bytes
    value: bytes = b""


class Member(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "client_urls": "clientURLs"}):
    id: str
    peer_urls: list[str]
    client_urls: list[str] = []
    """Empty until the member has run."""


class Reply(msgspec.Struct):
    """The fields of all the replies that we use. etcd leaves out those that are false, zero or empty."""

    header: dict[str, Any]
    succeeded: bool = False
    count: int = 0
    kvs: list[_Stored] = []
    members: list[Member] = []


class EtcdCluster:
    """Sends each request to the member that last answered, and to the others when that one fails."""

    def __init__(self, etcd: Etcd, retry_for_s: float = RETRY_FOR_S) -> None:
        self._retry_for_s = retry_for_s
        if not etcd.endpoints:
            raise BadInput("No etcd endpoint was given. Name each member, such as --etcd http://host1:2379,...")
        self._members = [(endpoint, _client(endpoint, etcd)) for endpoint in etcd.endpoints]

    def call(self, path: str, request: dict[str, Any]) -> Reply:
        """The request may be carried out more than once."""
        deadline = time.monotonic() + self._retry_for_s
        while True:
            problems = []
            for _ in self._members:
                endpoint, client = self._members[0]
                try:
                    return msgspec.convert(client.post(client.get_url(path), json=request), Reply, strict=False)
                except (Etcd3Exception, OSError, ValueError, msgspec.ValidationError) as error:
                    problems.append(f"  {endpoint}: {_explain(error)}\n")
                    self._members.append(self._members.pop(0))
            if time.monotonic() > deadline:
                raise LogUnavailable(f"etcd does not answer:\n{''.join(problems)}Most of its members must be up.")
            time.sleep(0.1)


class EtcdLog:
    """All reads are linearizable, so a member that is cut off or behind never answers one."""

    def __init__(self, etcd: Etcd) -> None:
        self._cluster = EtcdCluster(etcd)
        self._prefix = f"meshcut/{quote(etcd.name, safe='')}/log/"

    def create(self, index: int, data: bytes) -> bool:
        key = _text(self._key(index))
        absent = {"key": key, "target": "CREATE", "result": "EQUAL", "create_revision": 0}
        put = {"request_put": {"key": key, "value": _text(data)}}
        return self._cluster.call("/kv/txn", {"compare": [absent], "success": [put]}).succeeded

    def read(self, index: int) -> bytes | None:
        found = self._cluster.call("/kv/range", {"key": _text(self._key(index))}).kvs
        return found[0].value if found else None

    def last(self) -> int:
        # Counting uses only etcd's index, whereas asking for the highest key loads and sorts every value.
        count = self._from(0, count_only=True).count
        if not count:
            return -1
        keys = [found.key for found in self._from(count - 1, keys_only=True).kvs]
        return max((int(key[-9:]) for key in keys if key[-9:].isdigit()), default=count - 1)

    def place(self, index: int) -> str:
        return f"etcd's key {self._key(index).decode()}"

    def _key(self, index: int) -> bytes:
        return f"{self._prefix}{index:09}".encode()

    def _from(self, index: int, **options: bool) -> Reply:
        after_digits = f"{self._prefix}:".encode()
        return self._cluster.call(
            "/kv/range", {"key": _text(self._key(index)), "range_end": _text(after_digits), **options}
        )


def _client(endpoint: str, etcd: Etcd) -> Etcd3Client:
    try:
        url = urlsplit(endpoint if "//" in endpoint else f"{'https' if etcd.ca_file else 'http'}://{endpoint}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError
        port = url.port or 2379
    except ValueError:
        raise BadInput(f"{endpoint!r} is not an etcd endpoint. Write it as http://HOST:PORT or https://...") from None
    client = Etcd3Client(
        url.hostname, port, url.scheme, etcd.ca_file, etcd.key_file, etcd.cert_file, REQUEST_TIMEOUT_S, "/v3/"
    )
    client.session.trust_env = False  # A web proxy in the environment has no business between us and the log.
    return client


def _text(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _explain(error: Exception) -> str:
    return " ".join(str(getattr(error, "detail_text", None) or error or type(error).__name__).split())[:240]
