"""A bit that flips between two machines ends the collective with a fault, wherever in a message it is."""

import contextlib
import socket
import threading
from collections.abc import Iterator

import msgspec
import numpy as np
import pytest
import xxhash
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from meshcut.backends.executable import Bucket, Move
from meshcut.backends.native.transport import kept
from meshcut.rpc.gate import KEY_BYTES, link_keys
from meshcut.sharding import Sharding, Transfer
from tests.backends.transport.test_faults import PAIR, PROMISE_S, add_ones, fault_of, summing
from tests.support.ranks import Ranks

HEADER_BYTES = 64
MARK_BYTES = 256 << 10
"""The distance between the marks of native/transport/tcp_channel.cc."""


class DamagingLink:
    """Forwards rank 1's connections to rank 0, and flips chosen bits of what rank 1 sends."""

    def __init__(self, listener: socket.socket, target: tuple[str, int]) -> None:
        self._position, self._flips = 0, {}
        self.stalls_after = float("inf")
        self.rewrite = lambda data: None
        threading.Thread(target=self._accept, args=(listener, target), daemon=True).start()

    def flip(self, masks: dict[int, int]) -> None:
        """Takes a mask for each byte to damage. The next byte that is sent is number 0."""
        self._position, self._flips = 0, masks

    def _accept(self, listener: socket.socket, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(target)
                threading.Thread(target=self._forward, args=(near, far, True), daemon=True).start()
                threading.Thread(target=self._forward, args=(far, near, False), daemon=True).start()

    def _forward(self, source: socket.socket, target: socket.socket, damages: bool) -> None:
        with source, contextlib.suppress(OSError):
            while data := bytearray(source.recv(1 << 16)):
                if damages and self._position > self.stalls_after:
                    continue
                if damages:
                    for position, mask in self._flips.items():
                        if 0 <= position - self._position < len(data):
                            data[position - self._position] ^= mask
                    self._position += len(data)
                    self.rewrite(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)  # As on a real link, the other end learns of the close.


@contextlib.contextmanager
def over_a_damaging_link(bucket: Bucket) -> Iterator[tuple[Ranks, DamagingLink]]:
    with Ranks(PAIR, 1) as ranks, socket.create_server(("127.0.0.1", 0)) as listener:
        real = ranks.addresses[0]
        ranks.addresses[0] = msgspec.structs.replace(real, port=listener.getsockname()[1])
        ranks.load([bucket])
        yield ranks, DamagingLink(listener, (real.host, real.port))


def assert_found(ranks: Ranks, link: DamagingLink, work, masks: dict[int, int]) -> None:
    link.flip({})
    ranks.connect()
    link.flip(masks)
    receiver, sender = ranks.start(0, work), ranks.start(1, work)
    fault = fault_of(receiver)
    ranks.transports[1].abort("as its agent would")
    sender.exception(timeout=PROMISE_S)
    assert (fault.kind, fault.suspect) == ("corrupt", 1), masks


def gathering(size: int) -> Bucket:
    return Bucket((Move(Transfer((2 * size,), Sharding((PAIR.sub_axes,)), Sharding.replicated(1)), "int32"),))


def test_every_byte_of_a_message_is_checked():
    bucket, block = gathering(3), np.ones(3, np.int32)
    with over_a_damaging_link(bucket) as (ranks, link):
        for position in range(HEADER_BYTES + 32):  # The payload and the trailer, with its zeros, take 32 bytes.
            assert_found(ranks, link, lambda _, end: end.transfer(bucket, [block]), {position: 1 << position % 8})


@pytest.mark.parametrize("position", [0, 700_001, (4 << 20) - 1])
def test_a_large_payload_that_is_received_in_place_is_checked(position):
    bucket, block = gathering(1 << 20), np.ones(1 << 20, np.int32)
    with over_a_damaging_link(bucket) as (ranks, link):
        assert_found(ranks, link, lambda _, end: end.transfer(bucket, [block]), {HEADER_BYTES + position: 0x10})


@pytest.mark.parametrize("position", [HEADER_BYTES, MARK_BYTES - 1, MARK_BYTES, MARK_BYTES + 8, 3 * MARK_BYTES])
@pytest.mark.parametrize("bucket", [gathering(1 << 21), summing(PAIR.sub_axes, 1 << 21)], ids=["in place", "summed"])
def test_damage_is_found_long_before_the_end_of_a_large_message(bucket, position):
    """The rest of the message never arrives, as if the link were very slow."""
    block = np.ones(1 << 21, np.int32)
    with over_a_damaging_link(bucket) as (ranks, link):
        link.stalls_after = 5 * MARK_BYTES
        assert_found(ranks, link, lambda _, end: end.transfer(bucket, [block]), {position: 0x10})


def test_terms_of_a_sum_are_checked_even_if_the_errors_cancel_in_tcps_checksum():
    bucket = summing(PAIR.sub_axes, 100_000)
    with over_a_damaging_link(bucket) as (ranks, link):
        assert_found(ranks, link, add_ones(bucket), {HEADER_BYTES + 400: 1, HEADER_BYTES + 402: 1})
        link.flip({})
        ranks.connect()
        assert all((total == 2).all() for total in ranks.each(add_ones(bucket)))


def test_a_message_is_refused_if_it_was_altered_together_with_its_checksum():
    """Whoever sees the traffic can compute any checksum that takes no key."""
    bucket, block = gathering(2), np.ones(2, np.int32)

    def forge(message: bytearray) -> None:
        assert len(message) == HEADER_BYTES + 16
        message[HEADER_BYTES] = 7
        message[-8:] = xxhash.xxh3_64_digest(bytes(message[:-8]))[::-1]

    with over_a_damaging_link(bucket) as (ranks, link):
        ranks.connect()
        link.rewrite = forge
        receiver, _ = (ranks.start(rank, lambda _, end: end.transfer(bucket, [block])) for rank in (0, 1))
        assert fault_of(receiver).kind == "corrupt"


@pytest.mark.parametrize("length", [2, 102, 20_002])
def test_trailers_are_chained_gmacs_under_a_key_of_their_own_connection_and_direction(length, monkeypatch):
    bucket, block, keys, seen = gathering(length), np.arange(length, dtype=np.int32), [], bytearray()

    def noting_keys(secret, challenges, is_dialer):
        made = link_keys(secret, challenges, is_dialer)
        keys.extend([made[:KEY_BYTES], made[KEY_BYTES:]] * is_dialer)
        return made

    monkeypatch.setattr(kept, "link_keys", noting_keys)
    with over_a_damaging_link(bucket) as (ranks, link):
        ranks.connect()
        ranks.connect()
        link.rewrite = seen.extend
        ranks.each(lambda _, end: [end.transfer(bucket, [block]) for _ in range(2)])
    assert len(set(keys)) == len(keys) >= 4
    tag, size = bytes(16), HEADER_BYTES + block.nbytes + 8
    for number, (start, end) in enumerate([(0, size - 8), (size - 8, 2 * size - 8)]):
        tag = AESGCM(keys[-2]).encrypt(number.to_bytes(12, "little"), b"", tag + seen[start:end])
        assert seen[end : end + 8] == tag[:8]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Arrays are not encrypted.")
def test_arrays_cannot_be_read_on_the_wire():
    bucket, block, seen = gathering(8), np.full(8, 0x12345678, np.int32), bytearray()
    with over_a_damaging_link(bucket) as (ranks, link):
        ranks.connect()
        link.rewrite = seen.extend
        ranks.each(lambda _, end: end.transfer(bucket, [block]))
    if block.tobytes() in seen:
        pytest.fail("the block has crossed the link in the clear")
