"""A gate admits only those who prove the key, and strangers who wait at it cost little and keep nobody out."""

import asyncio
import contextlib
import queue
import socket
import threading

import pytest

from meshcut.rpc import Address, gate
from meshcut.rpc.links import ProbeLink, listen_for_probes
from meshcut.rpc.tcp import own_connections
from tests.rpc.test_links import silences_s

KEY = b"k" * 32


@pytest.fixture
def gated():
    admitted = queue.SimpleQueue()

    async def admit(sock):
        admitted.put(sock)

    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        gate.start_gate(listener, KEY, admit)
        yield Address(*listener.getsockname()), admitted


def test_only_a_fresh_proof_of_the_key_is_admitted(gated):
    address, admitted = gated
    with socket.create_connection(address) as first, socket.create_connection(address) as second:
        ours = bytes(gate.PART_BYTES)
        answer = ours + gate._proof(KEY, b"dial", ours + first.recv(gate.PART_BYTES))
        second.recv(gate.PART_BYTES)
        second.sendall(answer)
        assert second.recv(1) == b"" and admitted.empty()
        first.sendall(answer + b"x")
        with admitted.get(timeout=60) as far:
            far.settimeout(60)
            assert far.recv(100) == b"x"


def test_a_dialer_sends_nothing_more_to_an_impostor():
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        threading.Thread(target=lambda: stack.enter_context(listener.accept()[0]).sendall(bytes(64))).start()
        with pytest.raises(ConnectionError, match="does not know"):
            gate.pass_gate(Address(*listener.getsockname()), KEY)


def test_idle_strangers_are_bounded_and_are_not_taken_for_peers(gated, monkeypatch):
    monkeypatch.setattr(gate, "MAX_UNPROVEN", 10)
    address, admitted = gated
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(50)]
        stack.enter_context(gate.pass_gate(address, KEY))
        stack.enter_context(admitted.get(timeout=60))
        for stranger in strangers[:40]:
            assert len(stranger.recv(100)) == gate.PART_BYTES and stranger.recv(1) == b""
        assert sum(sock.getsockname() == address for sock in own_connections()) == 1


def test_strangers_who_would_fill_a_ports_queue_do_not_make_its_link_look_cut(monkeypatch):
    monkeypatch.setattr(socket, "SOMAXCONN", 4)
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.socket())
        listener.bind(("127.0.0.2", 0))
        listen_for_probes(listener)
        for _ in range(10):
            stack.enter_context(socket.create_connection(listener.getsockname(), 10))
        link = ProbeLink(1, Address(*listener.getsockname()))
        assert max(silences_s(link, 3)) < 2.5
        link.socket.close()


def test_a_gate_closes_in_the_turn_in_which_its_last_caller_ends():
    """The caller's task has then ended, but the gate has not yet been told."""
    has_stopped = threading.Event()

    async def admit(sock):
        sock.close()
        loop = asyncio.get_running_loop()
        loop.call_soon_threadsafe = lambda stop: None  # The order to stop comes in this very turn.
        loop.stop()
        has_stopped.set()

    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        close = gate.start_gate(listener, KEY, admit)
        with gate.pass_gate(Address(*listener.getsockname()), KEY):
            assert has_stopped.wait(60)
        close()
        assert close.__self__.loop.is_closed()
