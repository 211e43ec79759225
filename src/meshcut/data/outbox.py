"""Sends a fork's items to its parent. Quick ones go many at a time, since each message may wake the parent.

A frame is a `HEAD`, the sizes of the buffers that its pickle leaves out, the pickle, and those buffers.
"""

import socket
import struct
import threading
import time
from typing import Any

from meshcut.data import crossing

HEAD = struct.Struct("II")
"""The size of a pickle, and the number of its buffers."""
ENOUGH_S = 0.002
"""Items that have taken this long together are worth a message."""
_ENOUGH_BYTES = 1 << 16

Frame = list[Any]


class Outbox:
    """A fork's end of its socket. Its methods raise OSError if the parent has gone."""

    def __init__(self, sending: socket.socket) -> None:
        self._socket, self._pickler, self._lock = sending, crossing.Pickler(), threading.Lock()
        self._held, self._sent_at = bytearray(), -ENOUGH_S

    def frame(self, content: Any) -> Frame:
        """Returns the parts to send. The first is a copy, and the others are the content's own memory."""
        pickled, buffers = self._pickler.dumps(content)
        sizes = struct.pack(f"{len(buffers)}Q", *(each.nbytes for each in buffers)) if buffers else b""
        return [HEAD.pack(len(pickled), len(buffers)) + sizes + pickled, *buffers]

    def put(self, parts: Frame, may_wait: bool = False) -> None:
        """Sends frames. If they `may_wait`, that may be left to a later call."""
        with self._lock:
            for part in parts:
                if isinstance(part, bytes) and len(part) < _ENOUGH_BYTES:
                    self._held += part
                else:
                    self._send_held()
                    self._socket.sendall(part, socket.MSG_NOSIGNAL)
            if not may_wait or len(self._held) >= _ENOUGH_BYTES or time.monotonic() - self._sent_at >= ENOUGH_S:
                self._send_held()

    def send_late_ones(self) -> None:
        """Sends what waits behind a slow item. It is called by another thread."""
        if self._held and not self._lock.locked():
            self.put([])

    def _send_held(self) -> None:
        if self._held:
            try:
                self._socket.sendall(self._held, socket.MSG_NOSIGNAL)
            except TimeoutError:  # Some of it may have gone, so the other thread must not send it again.
                self._socket.shutdown(socket.SHUT_WR)
                raise
            self._held.clear()
        self._sent_at = time.monotonic()
