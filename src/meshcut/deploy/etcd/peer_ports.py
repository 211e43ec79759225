"""Refuses a lab's etcd whose members take Raft's messages from anyone. A false member can rewrite every commit log."""

import contextlib
import http.client
import ssl
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from meshcut.commits import Etcd, LogUnavailable
from meshcut.commits.etcd.client import REQUEST_TIMEOUT_S, EtcdCluster
from meshcut.deploy.roles import say
from meshcut.errors import BadInput
from meshcut.rpc.trust import HOW_TO_TRUST, trusts_network
from meshcut.runtime.os.addresses import is_loopback


def refuse_open_peer_ports(etcd: Etcd) -> None:
    """Raises BadInput if a member's peer port answers this machine without a certificate."""
    if trusts_network():
        return
    try:
        listed = EtcdCluster(etcd, retry_for_s=0).call("/cluster/member/list", {})
    except LogUnavailable:  # Whoever needs the log says so.
        return
    urls, cluster = [url for member in listed.members for url in member.peer_urls], int(listed.header["cluster_id"])
    with ThreadPoolExecutor() as pool:
        answers = dict(zip(urls, pool.map(_cluster_at, urls), strict=True))
    for url in (url for url, answer in answers.items() if answer == f"{cluster:x}"):
        problem = (
            f"The peer port of the etcd at {url} asks for no certificate, so anyone who reaches it can rewrite the "
            f"commit log. Give its members TLS and --peer-client-cert-auth or, to use it as it is, {HOW_TO_TRUST}."
        )
        if len(listed.members) > 1 or url.startswith("https:") or not is_loopback(urlsplit(url).hostname or ""):
            raise BadInput(problem)
        say(f"warning: {problem}")  # This is etcd's default for a lone member, and no other machine reaches it.


def _cluster_at(url: str) -> str | None:
    """Returns the id of the cluster that answers a stranger at this URL. A stranger checks no certificate either."""
    anyone = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
    with contextlib.suppress(OSError, http.client.HTTPException):
        parts = urlsplit(url)
        connection = http.client.HTTPConnection(parts.netloc, timeout=REQUEST_TIMEOUT_S)
        if parts.scheme == "https":
            connection = http.client.HTTPSConnection(parts.netloc, timeout=REQUEST_TIMEOUT_S, context=anyone)
        with contextlib.closing(connection):
            connection.request("GET", "/members")
            return connection.getresponse().getheader("X-Etcd-Cluster-ID")
    return None
