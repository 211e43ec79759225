"""Keeps a small file of a run's in etcd, so that it outlasts every machine's disk, as the commit log does.

etcd takes only small values, so the file is cut into chunks, each under its hash. One more key lists them, and is
written last. A file that is stored again adds only the chunks that differ.
"""

import base64
import hashlib
import zlib
from urllib.parse import quote

from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.etcd_settings import Etcd
from meshcut.commits.failures import Damaged

CHUNK_BYTES = 1 << 19


class Attachment:
    """One file of one run."""

    def __init__(self, etcd: Etcd, name: str) -> None:
        self._cluster, self._prefix = EtcdCluster(etcd), f"meshcut/{quote(etcd.name, safe='')}/files/{name}/"

    def write(self, content: bytes) -> None:
        """Replaces the file in one step, or raises LogUnavailable."""
        chunks = [zlib.compress(content[at : at + CHUNK_BYTES], 1) for at in range(0, len(content), CHUNK_BYTES)]
        hashes = [_hash(chunk) for chunk in chunks]
        for key, value in (*zip(hashes, chunks, strict=True), ("chunks", " ".join(hashes).encode())):
            if self._get(key) != value:
                self._cluster.call("/kv/put", {"key": self._key(key), "value": base64.b64encode(value).decode()})

    def read(self) -> bytes | None:
        """Returns the file, or None if it was never stored."""
        chunks = []
        for key in self._get("chunks").decode(errors="replace").split():
            if _hash(chunk := self._get(key)) != key:
                raise Damaged(f"etcd's key {self._prefix}{key} is damaged. Run `meshcut train` to store it again.")
            chunks.append(zlib.decompress(chunk))
        return b"".join(chunks) if chunks else None

    def _get(self, key: str) -> bytes:
        return b"".join(each.value for each in self._cluster.call("/kv/range", {"key": self._key(key)}).kvs)

    def _key(self, key: str) -> str:
        return base64.b64encode(f"{self._prefix}{key}".encode()).decode()


def _hash(chunk: bytes) -> str:
    return hashlib.sha256(chunk).hexdigest()
