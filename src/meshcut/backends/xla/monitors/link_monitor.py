"""Finds a cut between two machines by heartbeats between their workers, whatever carries the collectives.

The coordinator cannot see such a cut, because both machines still reach it. So each machine keeps one TCP connection to
every other, and the heartbeats are that connection's keepalive probes. The kernels send and answer them, so a worker
that is busy or starved of a core never looks like a cut link. No data travels, and the connections are never even
accepted, so a stranger at the port has nothing to talk to.

A machine's workers share out its connections. With ranks 0-1 on machine A, 2-3 on B and 4-5 on C:

    rank 0 (A) watches rank 4 (C)      rank 2 (B) watches ranks 1 (A) and 5 (C)      rank 4 (C) watches rank 0 (A)
    rank 1 (A) watches rank 2 (B)      rank 3 (B) watches nobody                     rank 5 (C) watches rank 2 (B)
"""

import contextlib
import socket
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from meshcut.backends.xla.monitors.tcp_counters import ESTABLISHED, SYN_SENT, tcp_counters
from meshcut.rpc import Address

PROBE_INTERVAL_S = 1
"""The shortest keepalive interval that Linux allows."""
PROBES_BEFORE_CLOSING = 127
"""The most that Linux allows. The kernel must not give up on a silent connection before the monitor has reported it."""


class Silence(NamedTuple):
    """The time for which nothing has come from a peer's machine."""

    seconds: float
    peer: int


class LinkMonitor:
    """Watches one worker's share of the links from its machine to the others."""

    def __init__(self, rank: int, addresses: Sequence[Address]) -> None:
        """`addresses` holds, for each rank, the address of a socket that was set up by `listen_for_probes`."""
        hosts = [address.host for address in addresses]
        self._links = {peer: _Link(addresses[peer]) for peer in watched_peers(rank, hosts)}

    def longest_silence(self, elapsed_s: float) -> Silence | None:
        """Samples every link, and returns the silence of the quietest. It never blocks.

        The caller passes the time since the last sample, so that it can leave out a pause of this process itself.
        """
        return max((Silence(link.sample(elapsed_s), peer) for peer, link in self._links.items()), default=None)


def watched_peers(rank: int, hosts: Sequence[str]) -> list[int]:
    """Returns the ranks that `rank` watches. On each machine, worker `m mod workers` looks after machine number m."""
    by_host: dict[str, list[int]] = defaultdict(list)
    for each, host in enumerate(hosts):
        by_host[host].append(each)
    machines, neighbours = list(by_host.values()), by_host[hosts[rank]]
    own = machines.index(neighbours)
    return [
        ranks[own % len(ranks)]
        for other, ranks in enumerate(machines)
        if other != own and neighbours[other % len(neighbours)] == rank
    ]


def listen_for_probes(bound: socket.socket) -> None:
    """Lets the monitors of other machines connect to a bound socket. The kernel then does the rest."""
    _enable_keepalive(bound)  # Connections inherit it. With probes from both ends, a lossy link is seldom silent.
    bound.listen(socket.SOMAXCONN)


class _Link:
    """An idle connection to one peer, and the time for which no packet has arrived on it."""

    def __init__(self, address: Address) -> None:
        family, _, _, _, resolved = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)[0]
        self._family, self._address = family, resolved
        self._segments, self._silent_s = 0, 0.0
        self._connect()

    def sample(self, elapsed_s: float) -> float:
        """Returns the silence so far."""
        counters = tcp_counters(self._socket)
        if counters.state not in (ESTABLISHED, SYN_SENT):
            # The connection was refused or closed. The peer may not be listening yet, or be dead, which its agent
            # reports. Or it is rank 0, whose port belongs to JAX's coordination service, which drops idle connections.
            self._socket.close()
            self._connect()
            self._segments, self._silent_s = 0, 0.0
        elif counters.received_segments == self._segments:
            self._silent_s += elapsed_s
        else:
            self._segments, self._silent_s = counters.received_segments, 0.0
        return self._silent_s

    def _connect(self) -> None:
        self._socket = socket.socket(self._family)
        self._socket.setblocking(False)
        _enable_keepalive(self._socket)
        with contextlib.suppress(OSError):  # The outcome shows in the connection's state.
            self._socket.connect(self._address)


def _enable_keepalive(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_INTERVAL_S)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_INTERVAL_S)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, PROBES_BEFORE_CLOSING)
