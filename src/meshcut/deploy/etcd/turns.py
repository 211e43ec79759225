"""Lets one member of etcd rejoin at a time, by a key in etcd that names it.

A member takes the turn before it gives up its log, and ends it once it has caught up. Nobody takes a turn away, since
a silent holder may be about to leave. Every write names the revision that it replaces, so one that arrives late fails.
"""

import base64

from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.failures import LogUnavailable

_KEY = base64.b64encode(b"meshcut-rejoining").decode()


def take(cluster: EtcdCluster, name: str) -> str:
    """Takes the turn unless another member holds it, and returns the holder's name."""
    holder, revision = _read(cluster)
    if holder not in ("", name):
        return holder
    if not _replace(cluster, revision, name):
        raise LogUnavailable("Another member has just taken the turn to rejoin.")
    return name


def held_by(cluster: EtcdCluster, name: str) -> int | None:
    """Returns the revision at which this member took the turn, or None if it does not hold it."""
    holder, revision = _read(cluster)
    return revision if holder == name else None


def end(cluster: EtcdCluster, revision: int) -> None:
    """Ends the turn that was taken at this revision."""
    _replace(cluster, revision, "")


def _read(cluster: EtcdCluster) -> tuple[str, int]:
    found = cluster.call("/kv/range", {"key": _KEY}).kvs
    return (found[0].value.decode(errors="replace"), found[0].mod_revision) if found else ("", 0)


def _replace(cluster: EtcdCluster, revision: int, name: str) -> bool:
    unchanged = {"key": _KEY, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
    put = {"request_put": {"key": _KEY, "value": base64.b64encode(name.encode()).decode()}}
    return cluster.call("/kv/txn", {"compare": [unchanged], "success": [put]}).succeeded
