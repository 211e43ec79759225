"""Sends bulk data a little slower than its path can carry it, so that the steps' messages meet no queue.

TCP finds a path's rate by filling its queue, and every collective would wait in that. So TCP runs free only for a
moment, which measures the rate, and the kernel then paces the data at a share of it (journal/copies-give-way.md):

    rate   free  0.5  0.6  0.7  0.8  0.85  0.85  0.5  0.6 ...  free
    queue  yes   no   no   no   no   no    yes   no   no       yes        the second is the steps' own traffic

A path on which no long queue forms is never paced. Nor, for a while, is one whose delay pacing has failed to remove,
as when it comes from a machine's busy cores.
"""

import contextlib
import math
import socket
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

from meshcut.rpc.tcp import tcp_info

LEAST_SHARE, MOST_SHARE, SHARE_GAIN = 0.5, 0.85, 0.1
MEASURE_EVERY_S = 3.0
MEASUREMENTS = 3
"""The best of this many counts, since the steps' traffic or a busy core may have spoilt some."""
PERIOD_S, PERIOD_BYTES = 0.04, 1 << 19
"""A period has at least this time and these bytes, since acknowledgements come in lumps."""
QUEUE_S = 0.002
"""A round trip that stays this much above twice the least, for a whole period, shows a queue."""
FULL_DELAY = 4
"""A free path counts as full once its round trip has been this many times as long as that, for two periods."""
IN_VAIN_SHARE, REST_S = 0.6, 30.0
"""If a queue has stayed for this share of the paced time, the path is left free for this long."""
LEAST_BYTES_PER_S = 2e6
"""A slower path is neither paced nor written to in small parts. Its send window (tcp.py) keeps the queue short."""
LEAST_WRITE_BYTES, WRITES_A_PERIOD = 1 << 15, 4

_SO_MAX_PACING_RATE, _UNLIMITED, _MOST_RATE = 47, -1, (1 << 31) - 1


class Period(NamedTuple):
    """What the connections to one host have done in some time."""

    seconds: float
    bytes_per_s: float
    delay: float
    """The least round trip in that time, as a multiple of what a path with no queue may have."""


class PathRate:
    """Chooses the rate for all the connections to one host."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._measured: deque[float] = deque(maxlen=MEASUREMENTS)
        self._share = LEAST_SHARE
        self._paced_s = self._queued_s = self._rest_s = 0.0
        self._was_full = False

    def follow(self, period: Period) -> None:
        """Takes the period that has just ended."""
        if math.isinf(self.bytes_per_s):
            self._rest_s -= period.seconds
            was_full, self._was_full = self._was_full, period.delay >= FULL_DELAY
            if was_full and self._was_full and self._rest_s <= 0 and period.bytes_per_s >= LEAST_BYTES_PER_S:
                self._measured.append(period.bytes_per_s)
                self._paced_s, self._queued_s, self._share, self._was_full = 0.0, 0.0, LEAST_SHARE, False
                self.bytes_per_s = self._share * max(self._measured)
            return
        self._paced_s += period.seconds
        self._queued_s += period.seconds * (has_queue := period.delay > 1)
        self._share = LEAST_SHARE if has_queue else min(self._share + SHARE_GAIN, MOST_SHARE)
        self.bytes_per_s = self._share * max(self._measured) if self._paced_s < MEASURE_EVERY_S else math.inf
        if math.isinf(self.bytes_per_s) and self._queued_s > IN_VAIN_SHARE * self._paced_s:
            self._rest_s = REST_S
            self._measured.clear()


class _Path:
    """The connections to one host, and the period that they are in."""

    def __init__(self) -> None:
        self.rate = PathRate()
        self.connections = 0
        self.least_round_trip_s = math.inf
        """That of all its connections so far, since a new one may never have seen the path without a queue."""
        self.write_bytes = LEAST_WRITE_BYTES
        self.begin_period()

    def begin_period(self) -> None:
        self._began_at, self._acked_bytes, self._delay = time.monotonic(), 0, math.inf

    def note(self, acked_bytes: int, delay: float, is_pacing: bool) -> None:
        self._acked_bytes += acked_bytes
        self._delay = min(self._delay, delay)
        if (seconds := time.monotonic() - self._began_at) >= PERIOD_S and self._acked_bytes >= PERIOD_BYTES:
            bytes_per_s = self._acked_bytes / seconds
            if is_pacing:
                self.rate.follow(Period(seconds, bytes_per_s, self._delay))
            self.write_bytes = max(int(bytes_per_s * PERIOD_S / WRITES_A_PERIOD), LEAST_WRITE_BYTES)
            if bytes_per_s < LEAST_BYTES_PER_S and math.isinf(self.rate.bytes_per_s):
                self.write_bytes = PERIOD_BYTES
            self.begin_period()


class PacedSocket:
    """One connection of a `Pacer`."""

    def __init__(self, sock: socket.socket, path: _Path, lock: threading.Lock, is_needed: Callable[[], bool]) -> None:
        self._socket, self._path, self._lock, self._is_needed = sock, path, lock, is_needed
        self._acked_bytes, self._limit = tcp_info(sock).acked_bytes, _UNLIMITED

    def sendall(self, data: memoryview, /) -> None:
        """Sends the data in parts, and looks at the path after each."""
        path = self._path
        while data:
            rate = path.rate.bytes_per_s / path.connections if (is_pacing := self._is_needed()) else math.inf
            if (limit := int(rate) if rate < _MOST_RATE else _UNLIMITED) != self._limit:
                self._limit = limit
                with contextlib.suppress(OSError):  # Some sandboxes do not know the option.
                    self._socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, limit)
            self._socket.sendall(part := data[: path.write_bytes])
            data, info = data[len(part) :], tcp_info(self._socket)
            segment_bytes = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            with self._lock:
                path.least_round_trip_s = min(path.least_round_trip_s, info.least_round_trip_us / 1e6)
                # A receiver acknowledges only every second segment, so a round trip includes the gap to the next.
                usual_s = 2 * path.least_round_trip_s + QUEUE_S + segment_bytes / rate
                path.note(info.acked_bytes - self._acked_bytes, info.round_trip_us / 1e6 / usual_s, is_pacing)
            self._acked_bytes = info.acked_bytes


class Pacer:
    """Paces a process's bulk connections to other hosts whenever `is_needed`, which any thread may call."""

    def __init__(self, is_needed: Callable[[], bool] = lambda: False) -> None:
        self._is_needed = is_needed
        self._paths: defaultdict[str, _Path] = defaultdict(_Path)
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def paced(self, sock: socket.socket) -> Iterator[PacedSocket | socket.socket]:
        """Yields what to send with. It may raise OSError."""
        if (host := sock.getpeername()[0]) == sock.getsockname()[0]:
            yield sock
            return
        with self._lock:
            if not (path := self._paths[host]).connections:
                path.begin_period()
            path.connections += 1
        try:
            yield PacedSocket(sock, path, self._lock, self._is_needed)
        finally:
            with self._lock:
                path.connections -= 1
