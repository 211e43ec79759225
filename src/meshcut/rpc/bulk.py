"""Sends one long run of bytes on a channel's connection, for a third of the processor time that TLS takes in Python.

Python's TLS handles 16 kB for each turn at the interpreter lock, which holds a process to about 1 GB/s however many
threads it has (journal/large-saves.md). So TLS only proves the secret, and carries the request:

    receiver                                       sender
        | --- in TLS: the request, and a new random key --> |
        | <-- AES-GCM(key, nonce 0, the first MiB) -------- |
        | <-- AES-GCM(key, nonce 1, the next MiB) --------- |   and so on; then it hangs up

A key serves one request, and both ends know the length. So a record that is changed, moved, repeated or left out fails.
"""

import secrets
import select
import socket
from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated, Protocol

import msgspec

from meshcut.rpc.frames import ChannelClosed

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

RECORD_BYTES = 1 << 20
_LEAST_GATHERED_BYTES, _GATHER_MS = 1 << 17, 50
_KEY_BYTES, _NONCE_BYTES, _TAG_BYTES = 32, 12, 16

Key = Annotated[bytes, msgspec.Meta(min_length=_KEY_BYTES, max_length=_KEY_BYTES)]


class Sender(Protocol):
    """A socket, or what paces one."""

    def sendall(self, data: memoryview, /) -> None:
        """Sends all of the data, or raises OSError."""


def new_key() -> bytes:
    """Returns the key for one request."""
    return secrets.token_bytes(_KEY_BYTES)


def send(sock: Sender, key: bytes, parts: Iterable[memoryview]) -> None:
    """Sends the parts, or raises OSError. All but the last must be multiples of `RECORD_BYTES` long."""
    cipher, sealed = _cipher(key), memoryview(bytearray(RECORD_BYTES + _TAG_BYTES))
    records = (part[start : start + RECORD_BYTES] for part in parts for start in range(0, len(part), RECORD_BYTES))
    for number, record in enumerate(records):
        cipher.encrypt_into(number.to_bytes(_NONCE_BYTES), record, None, out := sealed[: len(record) + _TAG_BYTES])
        sock.sendall(out)


class Receiver:
    """Reads the `length` bytes that `send` sends."""

    def __init__(self, sock: socket.socket, key: bytes, length: int) -> None:
        self._socket = sock
        self._cipher = _cipher(key)
        self._length = length
        self._records = 0
        self._sealed = memoryview(bytearray(RECORD_BYTES + _TAG_BYTES))
        self._plain = memoryview(bytearray(RECORD_BYTES))
        self._unread = self._plain[:0]

    def read_into(self, buffer: memoryview) -> None:
        """Fills the buffer with the next bytes, or raises OSError."""
        while buffer:
            if not self._unread and len(buffer) >= RECORD_BYTES:
                buffer = buffer[len(self._next_record(buffer)) :]
                continue
            self._unread = self._unread or self._next_record(self._plain)
            count = min(len(buffer), len(self._unread))
            buffer[:count] = self._unread[:count]
            buffer, self._unread = buffer[count:], self._unread[count:]

    def close(self) -> None:
        """Closes the connection."""
        self._socket.close()

    def _next_record(self, out: memoryview) -> memoryview:
        from cryptography.exceptions import InvalidTag

        plain = out[: min(max(self._length - self._records * RECORD_BYTES, 0), RECORD_BYTES)]
        sealed = unfilled = self._sealed[: len(plain) + _TAG_BYTES]
        while unfilled:
            if len(unfilled) >= _LEAST_GATHERED_BYTES:
                self._gather(len(unfilled))
            if not (count := self._socket.recv_into(unfilled)):
                raise ChannelClosed("the peer hung up")
            unfilled = unfilled[count:]
        try:
            self._cipher.decrypt_into(self._records.to_bytes(_NONCE_BYTES), sealed, None, plain)
        except InvalidTag:
            raise ChannelClosed("bytes were changed on their way") from None
        self._records += 1
        return plain

    def _gather(self, size: int) -> None:
        """Sleeps briefly until this much has arrived. A wakeup for each packet would cost more than the cipher."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
        (poll := select.poll()).register(self._socket, select.POLLIN)
        poll.poll(_GATHER_MS)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)


def _cipher(key: bytes) -> "AESGCM":
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # Workers do without it, and their memory counts.

    return AESGCM(key)
