"""Connections between machines outlive a generation, and nothing that an old generation sent reaches a new one."""

import asyncio
import contextlib
import socket

import numpy as np
import pytest

from meshcut.backends.native.transport import kept
from meshcut.backends.native.transport.transport import Aborted, Transport, TransportFault
from meshcut.hardware.target import Target
from meshcut.rpc import tcp
from tests.backends.transport.test_faults import FOUR, PAIR, add_ones, connected, deaf, fault_of, summing, wait_until
from tests.support.ranks import SECRET, Ranks


def sockets_of(transport: Transport) -> dict[int, int]:
    return {link.peer: tcp.inode(link.socket) for link in transport._links}


def assert_sums(ranks: Ranks, bucket) -> None:
    assert all((total == ranks.mesh.size).all() for total in ranks.each(add_ones(bucket)))


def test_only_the_worker_that_is_new_is_dialled():
    bucket = summing(FOUR.sub_axes, 1 << 22)
    with connected(FOUR, 1, bucket) as ranks:
        before = sockets_of(ranks.transports[0])
        sevens = np.full(1 << 22, 7, np.int32)  # The survivors fill each other's buffers with these.
        stuck = [ranks.start(rank, lambda _, transport: transport.transfer(bucket, [sevens])) for rank in (0, 1, 3)]
        wait_until(lambda: all(ranks.transports[rank].progress().waited_s > 0.1 for rank in (0, 1, 3)))
        for transport in ranks.transports:
            transport.abort("rank 2 is hung")
        assert {fault_of(each).kind for each in stuck} == {"aborted"}
        ranks.transports[2].close()
        ranks.transports[2] = Transport(SECRET, "spare")
        ranks.addresses[2] = ranks.transports[2].address
        ranks.load([bucket])
        ranks.connect()
        assert_sums(ranks, bucket)
        after = sockets_of(ranks.transports[0])
        assert {peer for peer in after if after[peer] != before[peer]} == {2}


def test_workers_that_swap_their_ranks_keep_their_connection():
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, 1, bucket) as ranks:
        [before] = sockets_of(ranks.transports[0]).values()
        ranks.transports.reverse()
        ranks.addresses.reverse()
        ranks.load([bucket])
        ranks.connect()
        assert_sums(ranks, bucket)
        assert sockets_of(ranks.transports[1]) == {0: before}


@pytest.mark.parametrize("finder", [0, 1], ids=["the listener", "the dialer"])
def test_a_connection_on_which_one_end_found_the_fault_is_replaced(finder):
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, 1, bucket) as ranks:
        before = sockets_of(ranks.transports[0])
        ranks.transports[finder].fail(TransportFault("corrupt", "a bit has flipped", 1 - finder), None)
        ranks.connect()
        assert_sums(ranks, bucket)
        assert sockets_of(ranks.transports[0]) != before


def test_a_connection_that_loses_all_its_packets_is_replaced_without_waiting_for_it():
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, 1, bucket) as ranks, deaf(ranks.addresses[0].port):
        wait_until(lambda: not kept.is_sound(ranks.transports[0]._links[0].socket))
        ranks.connect()
        assert_sums(ranks, bucket)


@pytest.mark.parametrize("lonely", [0, 1])
def test_a_generation_that_only_one_end_has_joined_does_no_harm(lonely):
    bucket = summing(PAIR.sub_axes, 1000)
    with connected(PAIR, 1, bucket) as ranks:
        ranks.generation += 1
        with pytest.raises(Aborted):
            ranks.transports[lonely].connect("run", ranks.generation, ranks.addresses, timeout_s=0.1)
        ranks.connect()
        assert_sums(ranks, bucket)


def test_each_generation_has_keys_of_its_own():
    with connected(PAIR, 1, summing(PAIR.sub_axes, 8)) as ranks:
        keys = set()
        for _ in range(3):
            keys |= {each.keys for transport in ranks.transports for each in transport._kept.values()}
            ranks.connect()
        assert len(keys) == 6


def test_the_marker_of_another_plan_is_not_accepted():
    bucket = summing(PAIR.sub_axes, 8)
    with connected(PAIR, 1, bucket) as ranks:
        ranks.transports[1].load_buckets([bucket], PAIR, Target(), 1, "another plan")
        joins = [ranks.start(rank, lambda _, each: each.connect("run", 2, ranks.addresses, 0.5)) for rank in range(2)]
        assert [fault_of(each).kind for each in joins] == ["connect", "connect"]


@pytest.mark.parametrize("stale_bytes", [0, 1, 31, 32, 63, 64, 65, 100, 1000])
def test_skipping_ends_exactly_after_the_marker(monkeypatch, stale_bytes):
    monkeypatch.setattr(kept, "SKIPPED_BYTES", 64)
    marker = bytes(range(32))
    near, far = socket.socketpair()
    with near, far:
        near.setblocking(False)
        far.sendall((marker[:31] * 40)[:stale_bytes] + marker + b"new")
        asyncio.run(kept.exchange_markers(near, b"ours", marker))
        assert (near.recv(100), far.recv(100)) == (b"new", b"ours")


def test_markers_pass_although_both_directions_are_full():
    async def exchange(one: socket.socket, other: socket.socket) -> None:
        both = kept.exchange_markers(one, b"a" * 32, b"b" * 32), kept.exchange_markers(other, b"b" * 32, b"a" * 32)
        await asyncio.wait_for(asyncio.gather(*both), 60)

    near, far = socket.socketpair()
    with near, far:
        for sock in near, far:
            sock.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    sock.send(bytes(4096))
        asyncio.run(exchange(near, far))
