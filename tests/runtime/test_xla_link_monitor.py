"""Tests that every link between two machines is watched, and that only a cut makes one silent."""

import itertools
import socket
import time

import pytest

from meshcut.backends.xla.monitors.link_monitor import LinkMonitor, listen_for_probes, watched_peers
from meshcut.rpc import Address
from tests.backends.transport.test_faults import SO_ATTACH_FILTER, drop_all_filter

SAMPLE_S = 0.25


@pytest.mark.parametrize(
    "hosts", ["a", "aaaa", "ab", "aabbcc", "abcab", "aaabccd", "".join(8 * x for x in "abcdefghij")]
)
def test_each_machine_watches_every_other_exactly_once(hosts):
    watched = [(hosts[rank], hosts[peer]) for rank in range(len(hosts)) for peer in watched_peers(rank, hosts)]
    assert sorted(watched) == sorted(itertools.permutations(set(hosts), 2))


def test_the_example_in_the_docstring():
    assert [watched_peers(rank, "AABBCC") for rank in range(6)] == [[4], [2], [1, 5], [], [0], [2]]


def silences_s(monitor: LinkMonitor, seconds: float) -> list[float]:
    found = []
    for _ in range(round(seconds / SAMPLE_S)):
        time.sleep(SAMPLE_S)
        found.append(monitor.longest_silence(SAMPLE_S).seconds)
    return found


def test_a_peer_that_does_nothing_or_is_gone_is_no_cut_but_one_that_loses_packets_is():
    with socket.socket() as idle, socket.socket() as deaf:
        for listener in (idle, deaf):
            listener.bind(("127.0.0.2", 0))
            listen_for_probes(listener)
        own, idle_address = Address("127.0.0.1", 1), Address(*idle.getsockname())
        monitor = LinkMonitor(0, [own, idle_address])
        assert max(silences_s(monitor, 3)) < 2.5
        idle.close()
        assert max(silences_s(monitor, 3)) < 2.5

        deaf.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all_filter())
        assert silences_s(LinkMonitor(0, [own, Address(*deaf.getsockname())]), 3)[-1] == 3
