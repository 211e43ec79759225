"""Tests that every link between two machines is watched, and that only a cut makes one silent."""

import contextlib
import ctypes
import itertools
import queue
import socket
import struct
import time

import pytest

from meshcut.backends.interface import DeviceSetup
from meshcut.backends.jax.device import watch_links
from meshcut.hardware.target import Target
from meshcut.rpc import Address
from meshcut.rpc.links import LibraryLinks, Link, LinkAges, LinkMonitor, ProbeLink, listen_for_probes, watched_peers
from meshcut.rpc.tcp import ESTABLISHED, SendWindows, Share, keep_alive, limits_backoff, tcp_info, tune_for_collectives
from tests.backends.transport.test_faults import SO_ATTACH_FILTER, drop_all_filter
from tests.rpc.test_tcp import NEW, connected_pair

SAMPLE_S = 0.25


@pytest.mark.parametrize(
    "hosts", ["a", "aaaa", "ab", "aabbcc", "abcab", "aaabccd", "".join(8 * x for x in "abcdefghij")]
)
def test_each_machine_watches_every_other_exactly_once(hosts):
    watched = [(hosts[rank], hosts[peer]) for rank in range(len(hosts)) for peer in watched_peers(rank, hosts)]
    assert sorted(watched) == sorted(itertools.permutations(set(hosts), 2))


def test_the_example_in_the_docstring():
    assert [watched_peers(rank, "AABBCC") for rank in range(6)] == [[4], [2], [1, 5], [], [0], [2]]


def silences_s(link: Link, seconds: float) -> list[float]:
    found = []
    for _ in range(round(seconds / SAMPLE_S)):
        time.sleep(SAMPLE_S)
        link.sample(now := time.monotonic())
        found.append(now - link.heard_at)
    return found


def make_deaf(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, drop_all_filter())


@pytest.fixture
def ends():
    """Both ends of a connection, each with the keepalive of a link."""
    with connected_pair() as (near, far):
        yield Link(1, near), Link(0, far)


def test_a_peer_that_does_nothing_is_no_cut_but_one_that_refuses_or_loses_packets_is():
    with socket.socket() as idle, socket.socket() as deaf:
        for listener in (idle, deaf):
            listener.bind(("127.0.0.2", 0))
        keep_alive(idle)
        idle.listen()  # As with a paused worker, nothing accepts. So closing this ends its connections too.
        listen_for_probes(deaf)
        link = ProbeLink(1, Address(*idle.getsockname()))
        assert max(silences_s(link, 3)) < 2.5
        idle.close()  # A firewall that rejects looks the same.
        assert silences_s(link, 3)[-1] >= 2.9
        link.socket.close()

        make_deaf(deaf)
        link = ProbeLink(1, Address(*deaf.getsockname()))
        assert silences_s(link, 3)[-1] >= 3
        link.socket.close()


def test_a_probe_that_cannot_even_be_sent_is_no_sign_of_life():
    link = ProbeLink(1, Address("224.0.0.1", 9))  # TCP to a multicast address fails at once, as unreachable.
    assert silences_s(link, 1)[-1] >= 1
    link.socket.close()


def test_a_cut_keeps_its_true_age_while_the_watcher_is_paused(ends):
    near, far = ends
    near.sample(time.monotonic())
    time.sleep(1.5)  # Packets come during the pause too, and must not be dated at its end.
    make_deaf(near.socket)
    cut_at = time.monotonic()
    time.sleep(2)
    near.sample(time.monotonic())
    far.sample(time.monotonic())
    assert cut_at - 1.3 < near.heard_at <= cut_at + 0.02


def fill_window(sock: socket.socket) -> None:
    while tcp_info(sock).unsent_bytes == 0 or tcp_info(sock).unacked_segments:
        with contextlib.suppress(BlockingIOError):
            sock.send(bytes(1 << 20), socket.MSG_DONTWAIT)


@pytest.mark.parametrize("full_ends", [1, 2])
def test_a_cut_behind_a_full_window_is_found_without_the_kernels_help(ends, full_ends):
    """These sockets back off without limit, as all do before Linux 6.15. After 15 s the next probe is 10 s away."""
    near = ends[0]
    assert not limits_backoff(near.socket)
    with socket.create_server((near.socket.getpeername()[0], 0)) as listener, contextlib.closing(near):
        near.probe_port = listener.getsockname()[1]
        for end in ends[:full_ends]:
            fill_window(end.socket)
        assert max(silences_s(near, 15)) < 2.5
        with listener.accept()[0] if full_ends == 2 else socket.socket() as stand_in:
            for sock in (near.socket, stand_in):
                make_deaf(sock)
            assert silences_s(near, 3)[-1] > 2.9


def test_a_cut_is_found_while_both_ends_have_unread_data(ends):
    """Both workers are in a long kernel, and their background transfers wait for room."""
    SendWindows(lambda: (end.socket for end in ends), Share()).adjust()
    if not limits_backoff(ends[0].socket):
        pytest.skip("before Linux 6.15, a full window is probed too seldom")
    for end in ends:
        fill_window(end.socket)
    assert max(silences_s(ends[0], 4)) < 2.5
    make_deaf(ends[0].socket)
    assert silences_s(ends[0], 3)[-1] > 2.9


def test_the_monitor_names_the_peer_of_the_silent_link(ends):
    make_deaf(ends[0].socket)
    cuts = queue.SimpleQueue()
    monitor = LinkMonitor(ends[:1], SendWindows(list, Share()), 1.5, cuts.put)
    cut = cuts.get(timeout=10)
    assert cut.peer == 1 and 1.5 <= cut.seconds <= monitor.longest_silence().seconds
    monitor.stop()


def test_the_kernel_does_not_give_up_on_a_segment_that_keeps_being_lost(ends):
    """On an overflowing link, one direction can make no progress for a long time while the other shows life."""
    near, far = ends
    tune_for_collectives(near.socket)
    make_deaf(far.socket)
    near.socket.send(b"lost")
    silences_s(near, 17)
    assert tcp_info(near.socket).state == ESTABLISHED


def test_a_connection_that_was_reset_is_silent(ends):
    """A firewall may cut a link in that way, in a kernel so long that nobody reads from it."""
    near, far = ends
    far.socket.close()
    near.socket.send(b"this draws a reset")
    assert silences_s(near, 1)[-1] > 0.7


def test_a_cut_of_one_connection_that_a_library_opened_is_found():
    with (
        socket.create_server(("127.0.0.3", 0)) as server,
        socket.create_connection(server.getsockname()) as hidden,
    ):
        cuts = queue.SimpleQueue()
        links = LibraryLinks(0, [Address("127.0.0.4", 1), Address(*server.getsockname())])
        monitor = LinkMonitor(links, SendWindows(list, Share()), 2.5, cuts.put)
        time.sleep(3)
        assert cuts.empty()
        make_deaf(hidden)
        assert cuts.get(timeout=10).peer == 1
        monitor.stop()


@pytest.mark.parametrize("host", ["127.0.0.3", "::ffff:127.0.0.3"])
def test_a_dial_of_a_library_that_is_never_answered_is_a_cut(host):
    """A firewall may let the announced ports through, and drop those that Gloo chooses."""
    with (
        socket.create_server(("127.0.0.3", 0)) as announced,
        socket.create_server(("127.0.0.3", 0)) as blocked,
        socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as hidden,
    ):
        make_deaf(blocked)
        hidden.setblocking(False)
        hidden.connect_ex((host, blocked.getsockname()[1]))
        cuts = queue.SimpleQueue()
        links = LibraryLinks(0, [Address("127.0.0.4", 1), Address(*announced.getsockname())])
        monitor = LinkMonitor(links, SendWindows(list, Share()), 2.5, cuts.put)
        assert cuts.get(timeout=10).peer == 1
        monitor.stop()


def lose_large_packets(sock: socket.socket) -> None:
    """In classic BPF: load the length, and keep the packet unless that is over 1,000."""
    code = [(0x80, 0, 0, 0), (0x25, 0, 1, 1000), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFF)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in code))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 4, ctypes.addressof(program)))


@pytest.mark.parametrize("loses_large_packets", [True, False])
def test_data_that_is_lost_goes_unanswered_but_data_that_is_not_read_does_not(ends, loses_large_packets):
    near, far = ends
    if loses_large_packets:
        lose_large_packets(far.socket)
    ages, silences = LinkAges([near]), []
    for _ in range(16):
        with contextlib.suppress(BlockingIOError):
            near.socket.send(bytes(1 << 22), socket.MSG_DONTWAIT)
        time.sleep(SAMPLE_S)
        silences.append(ages.sample().seconds)
    assert max(silences) < 2.5
    assert (ages.traffic.unanswered_s > 3 and ages.traffic.calm_s > 3) == loses_large_packets


def test_data_that_arrives_freely_the_other_way_neither_answers_nor_excuses_lost_data(ends):
    near, far = ends
    lose_large_packets(far.socket)
    near.socket.sendall(bytes(5000))
    ages = LinkAges(ends)
    for _ in range(12):
        ages.sample()
        near.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        far.socket.sendall(b"data")
        near.socket.recv(4)
        time.sleep(SAMPLE_S)
    assert ages.traffic.unanswered_s > 2.5 and ages.traffic.calm_s > 2.5


@pytest.mark.parametrize("sign", [{"resent_segments": 1}, {"round_trip_us": 50_000}], ids=["loss", "queue"])
def test_a_link_is_congested_when_it_delivers_what_it_resent_or_what_waited(ends, monkeypatch, sign):
    link, info = ends[0], NEW._replace(state=ESTABLISHED, unacked_segments=1, **sign)
    monkeypatch.setattr("meshcut.rpc.tcp.tcp_info", lambda _: info)
    link.sample(began := time.monotonic())
    assert link.congested_at < began
    info = info._replace(acked_bytes=1)
    link.sample(time.monotonic())
    assert link.congested_at > began


def test_data_that_came_just_before_a_pause_is_not_dated_at_its_end(ends, monkeypatch):
    monkeypatch.setattr("meshcut.rpc.links.QUEUED_ROUND_TRIP_S", -1.0)  # So every delivery counts as congested.
    near, far = ends
    ages, began = LinkAges(ends), time.monotonic()
    ages.sample()
    near.socket.sendall(b"data")
    far.socket.recv(4)
    time.sleep(2)
    ages.sample()
    assert near.congested_at >= began and ages.traffic.calm_s > 1.9


def test_the_jax_engine_watches_the_link_between_machines_that_could_each_hold_the_whole_mesh():
    """Such machines share a mesh when each shard needs two copies."""
    times_s = {"heartbeat_s": 0.5, "silence_s": 5.0, "link_silence_s": 1.0, "wakeup_s": 0.25}
    setup = DeviceSetup("here", b"", "127.0.0.1", "127.0.0.1", ports=None, slots=2, **times_s)
    with socket.create_server(("127.0.0.2", 0)) as peer:
        make_deaf(peer)
        cuts = queue.SimpleQueue()
        monitor = watch_links(
            setup,
            Target(),
            0,
            [Address("127.0.0.1", 1), Address(*peer.getsockname())],
            cuts.put,
            contextlib.ExitStack(),
        )
        assert cuts.get(timeout=10).peer == 1
        monitor.stop()
