"""A channel on a blocking socket, for threads and processes that run no event loop."""

import contextlib
import socket
import threading
from typing import Any

from meshcut.rpc import frames
from meshcut.rpc.address import Address
from meshcut.rpc.channel import connection_failure
from meshcut.rpc.frames import ChannelClosed
from meshcut.rpc.secret import Secret, tls_context
from meshcut.rpc.tcp import tune_for_control

GROWTH_BYTES = 1 << 22
"""A frame gets memory in steps of this size as it arrives, whatever length it announces."""


class BlockingChannel:
    """Sends any msgspec value, and receives values of the type `incoming`. Failures raise `ChannelClosed`.

    Any thread may send, and one may receive. Over TLS, only one thread may use it at a time.
    """

    def __init__(self, sock: socket.socket, incoming: Any) -> None:
        self._socket = sock
        self._incoming = incoming
        self._sending = threading.Lock()

    def send(self, message: Any) -> None:
        """Sends one message, and waits until the kernel has taken all of it."""
        frame = frames.encode(message)
        try:
            with self._sending:
                self._socket.sendall(frame)
        except OSError as error:
            self.close()
            raise ChannelClosed(str(error)) from None

    def receive(self) -> Any:
        """Waits for the next message, and returns it."""
        try:
            size = frames.body_bytes(self._read(frames.LENGTH.size))
            return frames.decode(self._read(size), self._incoming)
        except OSError as error:
            self.close()
            raise ChannelClosed(str(error)) from None

    def close(self) -> None:
        """Closes the connection. A thread that is receiving gets `ChannelClosed`."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # Wakes a thread that is receiving.
        self._socket.close()

    def detach(self) -> socket.socket:
        """Ends the channel without a word to the peer, and returns its connection (see bulk.py)."""
        timeout_s = self._socket.gettimeout()
        connection = socket.socket(fileno=self._socket.detach())
        connection.settimeout(timeout_s)
        return connection

    def _read(self, size: int) -> bytearray:
        data, filled = bytearray(min(size, GROWTH_BYTES)), 0
        while filled < size:
            if filled == len(data):
                data += bytes(min(size - filled, GROWTH_BYTES))
            count = self._socket.recv_into(memoryview(data)[filled:])
            if not count:
                raise ChannelClosed("the peer hung up")
            filled += count
        return data


def connect_blocking(address: Address, secret: Secret, incoming: Any, timeout_s: float) -> BlockingChannel:
    """Connects to a server that knows the secret. The channel closes if any wait for the peer lasts `timeout_s`."""
    try:
        with socket.create_connection(address, timeout_s) as plain:
            tune_for_control(plain)
            return BlockingChannel(tls_context(secret, server=False).wrap_socket(plain), incoming)
    except OSError as error:
        raise connection_failure(address, error) from None
